//! C21 and C26: two volumes are snapshotted as one instant under load, and rolled back while something fails.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use parvol_testbed::Process;
use rand::Rng;
use rustix::process::Signal;

use crate::fault::Fault;
use crate::history::{Request, Verb};
use crate::lab::cluster::Plan;
use crate::lab::network::Host;
use crate::lab::process::start_on;
use crate::lab::{admin, pass, wait_for};
use crate::nbd::header;
use crate::rig::{Rig, Shape};
use crate::{Connection, MIB, SECTOR_BYTES, Tally};

const VOLUMES: [&str; 2] = ["data", "log"];
/// Write n goes to place n of a ring that leads through every chunk of both volumes in turn.
const PLACES: u64 = 64;
const CHUNKS: u64 = 4;

pub fn groups_and_rollbacks() -> Result<Tally> {
    use Fault::{CutOff, HungDisk, Kill, KillEveryNode, KillManager, Pause, PowerLoss, PowerLossEverywhere};
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        for name in VOLUMES {
            admin::run(&format!("volume create {name} --size {}M --chunk-size 64M", 64 * CHUNKS))?;
        }
        let faults =
            [Kill, KillManager, PowerLoss, Pause, PowerLossEverywhere, CutOff, KillEveryNode, HungDisk];
        let mut next = 1;
        for (round, fault) in (0..).zip(faults) {
            let names = VOLUMES.map(|volume| format!("{volume}@{round}"));
            snapshot_under_load(next, &names)?;
            let in_snapshots = last_write_in(names.each_ref().map(String::as_str))?;
            let (node, command) = (round % 3 + 1, format!("volume rollback {} --yes", names.join(" ")));
            rig.note(format_args!("{fault:?} (node {node}) during a rollback"));
            thread::scope(|scope| {
                let rollback = scope.spawn(|| admin::attempt(&command));
                pass(Duration::from_millis(parvol_testbed::rng().random_range(0..150)))?;
                let cure = fault.inflict(rig, node, node % 3 + 1, &mut parvol_testbed::rng())?;
                pass(Duration::from_secs(3))?;
                cure(rig)?;
                rollback.join().expect("it does not panic")
            })?;
            rig.settle()?;
            // It does nothing if the first has ended.
            admin::run(&command)?;
            let in_volumes = last_write_in(VOLUMES)?;
            ensure!(
                in_volumes == in_snapshots,
                "C26: the volumes have {in_volumes} writes, and their snapshots {in_snapshots}"
            );
            VOLUMES.iter().try_for_each(|name| admin::run(&format!("volume verify {name}")).map(drop))?;
            rig.tally.add("rollbacks", 1);
            next = in_volumes + 1;
        }
        Ok(())
    })
}

fn snapshot_under_load(first: u64, names: &[String; 2]) -> Result<()> {
    let (volumes, stopping) = (Attached::open(VOLUMES)?, AtomicBool::new(false));
    let write = |number: u64| {
        volumes.exchange(Verb::Write, number % PLACES, &mut number.to_le_bytes().repeat(SECTOR_BYTES / 8))
    };
    (first..first + PLACES).try_for_each(write)?;
    thread::scope(|scope| {
        let writer =
            scope.spawn(|| (first + PLACES..).take_while(|_| !stopping.load(Relaxed)).try_for_each(write));
        let created = admin::run(&format!("snapshot create {}", names.join(" ")));
        let passed = pass(Duration::from_millis(500));
        stopping.store(true, Relaxed);
        writer.join().expect("it does not panic").and(created).and(passed)
    })?;
    volumes.close()
}

/// Fails unless the two hold exactly the writes up to that one.
fn last_write_in(names: [&str; 2]) -> Result<u64> {
    let (volumes, mut numbers) = (Attached::open(names)?, Vec::new());
    for place in 0..PLACES {
        let mut sector = [0; SECTOR_BYTES];
        volumes.exchange(Verb::Read, place, &mut sector)?;
        numbers.push(u64::from_le_bytes(*sector.first_chunk().expect("a sector is longer")));
    }
    volumes.close()?;
    numbers.sort_unstable();
    ensure!(
        numbers.windows(2).all(|it| it[0] + 1 == it[1]),
        "C21: {names:?} are not one instant: {numbers:?}"
    );
    Ok(numbers[numbers.len() - 1])
}

struct Attached(Vec<(Process, Connection)>);

impl Attached {
    fn open(names: [&str; 2]) -> Result<Self> {
        let attach = |name: &str| {
            let socket = format!("{}.sock", rand::random::<u32>());
            let mut gateway =
                start_on(Host::Gateway(0), &format!("attach {name} --config client.toml --socket {socket}"))?;
            let (address, mut connection) = (format!("nbd+unix:///{name}?socket={socket}").parse()?, None);
            wait_for("a volume is attached", || {
                gateway.ensure_running()?;
                connection = Connection::open(&address).ok();
                Ok(connection.is_some())
            })?;
            anyhow::Ok((gateway, connection.expect("it has just been opened")))
        };
        names.into_iter().map(attach).collect::<Result<_>>().map(Self)
    }

    fn exchange(&self, verb: Verb, place: u64, sector: &mut [u8]) -> Result<()> {
        let (connection, start) = (&self.0[place as usize % 2].1, place / 2 % CHUNKS * 64 * MIB + place);
        let payload = if verb == Verb::Write { &*sector } else { &[] };
        connection.send(&[&header(0, &Request(verb, start..start + 1)), payload].concat())?;
        ensure!(connection.receive()?.1 == 0, "a request failed");
        if verb == Verb::Read {
            connection.receive_data(sector)?;
        }
        Ok(())
    }

    fn close(self) -> Result<()> {
        self.0.into_iter().try_for_each(|(mut gateway, connection)| {
            connection.close();
            gateway.stop(Signal::TERM).map(drop)
        })
    }
}
