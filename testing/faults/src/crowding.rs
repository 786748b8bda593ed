//! The faults of a crowded machine, where nothing is broken: a process that gets its core only now and then,
//! and a volume that takes all it can.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::fault::{Cure, cure};
use crate::history::History;
use crate::lab::process::start_here;
use crate::lab::{admin, wait_for};
use crate::load::{FLAT_OUT, Load, Mix, Workload};
use crate::rig::Rig;
use crate::{MIB, check};

/// Milliseconds stopped, and milliseconds running.
const STUTTERS: [[u64; 2]; 4] = [[20, 20], [20, 5], [100, 20], [400, 100]];
const GREEDS: [Mix; 3] = [Mix::Everything, Mix::LargeReads, Mix::LargeWrites];

pub fn stutter(rig: &mut Rig, node: u32, rng: &mut impl Rng) -> Result<Cure> {
    let [stopped, running] = STUTTERS.choose(rng).expect("there are some").map(Duration::from_millis);
    let process = pidfd_open(rig.cluster.node(node)?.pid(), PidfdFlags::empty())?;
    let (lasting, ended) = mpsc::channel::<()>();
    let stutterer = thread::spawn(move || {
        while ended.recv_timeout(running) == Err(RecvTimeoutError::Timeout) {
            pidfd_send_signal(&process, Signal::STOP)?;
            thread::sleep(stopped);
            pidfd_send_signal(&process, Signal::CONT)?;
        }
        Ok(())
    });
    cure(move |_| {
        drop(lasting);
        stutterer.join().expect("it only sleeps and signals")
    })
}

/// The neighbour has a history of its own, which the cure judges. No fault of the network reaches its gateway.
pub fn add_greedy_neighbour(rig: &Rig, rng: &mut impl Rng) -> Result<Cure> {
    let name = format!("neighbour-{}", rig.tally.get("faults"));
    let (mix, record) =
        (*GREEDS.choose(rng).expect("there are some"), PathBuf::from(format!("{name}.jsonl")));
    admin::run(&format!("volume create {name} --size 256M --chunk-size 64M"))?;
    let mut gateway =
        start_here(&name, &format!("attach {name} --config client.toml --socket {name}.sock --shared"))?;
    let address = format!("nbd+unix:///{name}?socket={name}.sock").parse()?;
    let workload = Workload { mix, chunk: 64 * MIB, reach: 2 * MIB, seed: rng.random() };
    let mut load = Load::start(vec![address], workload, &record)?;
    load.set_rate(FLAT_OUT);
    wait_for("the neighbour is served", || gateway.ensure_running().map(|()| load.totals().written > 0))?;
    cure(move |rig| {
        load.set_rate(0);
        wait_for("C24: the neighbour is answered", || Ok(load.in_flight() == 0))?;
        load.sweep()?;
        load.stop()?;
        gateway.stop(Signal::TERM)?;
        let history = History::read(&record)?;
        let judged = check::judge(&history).and_then(|tally| check::judge_errors(&history).map(|()| tally));
        rig.tally
            .add("a neighbour's reads judged", judged.with_context(|| name.clone())?.get("reads judged"));
        fs::remove_file(record)?;
        // The manager may only just have been started again.
        let delete = format!("volume delete {name} --yes --force");
        wait_for("the neighbour is deleted", || Ok(admin::attempt(&delete)?.status.success()))
    })
}
