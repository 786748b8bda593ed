//! Takes, reads and deletes snapshots beside a load, and adds what they hold to its history.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::recorder::Recorder;
use crate::history::{Moment, Record, Request, Snapshot, Verb};
use crate::lab::network::Host;
use crate::lab::process::start_on;
use crate::lab::{admin, pass, wait_for};
use crate::nbd::header;
use crate::rig::VOLUME;
use crate::{Connection, MIB, SECTOR_BYTES, Tally};

const KEPT: usize = 3;
const PAUSE: Duration = Duration::from_millis(300);

/// Runs on its own thread, through whatever faults there are.
pub struct SnapshotTaker {
    stopping: Arc<AtomicBool>,
    thread: JoinHandle<Result<Tally>>,
}

impl SnapshotTaker {
    pub(super) fn start(recorder: Arc<Recorder>) -> Self {
        let stopping = Arc::new(AtomicBool::new(false));
        let flag = stopping.clone();
        Self { stopping, thread: thread::spawn(move || run(&recorder, &flag)) }
    }

    /// The cluster must be well. Takes a last snapshot, repeats the deletions that failed, and reads those that are left.
    pub fn finish(self) -> Result<Tally> {
        self.stopping.store(true, Relaxed);
        self.thread.join().expect("the load does not panic")
    }
}

/// Each is read when it is new, and again just before it is deleted.
fn run(recorder: &Recorder, stopping: &AtomicBool) -> Result<Tally> {
    let (mut kept, mut tally) = (VecDeque::new(), Tally::default());
    let (mut undeleted, mut is_last) = (Vec::new(), false);
    while !is_last {
        is_last = stopping.load(Relaxed);
        let asked = recorder.now();
        let output = admin::attempt(&format!("snapshot create {}", name(asked)))?;
        if output.status.success() {
            tally.add("snapshots made", 1);
            kept.push_back((asked, recorder.now()));
            read(recorder, kept[kept.len() - 1])?;
        } else {
            ensure!(
                !is_last,
                "C21: a sound cluster took no snapshot: {}",
                String::from_utf8_lossy(&output.stderr)
            );
            tally.add("snapshots refused or given up", 1);
        }
        if kept.len() > KEPT {
            // The older ones must outlast the deletion of their neighbours on both sides.
            let (asked, made) = kept.remove(asked.0 as usize % KEPT).expect("there are more");
            read(recorder, (asked, made))?;
            if !admin::attempt(&deletion(asked))?.status.success() {
                undeleted.push(asked);
            }
        }
        pass(PAUSE)?;
    }
    // A deletion whose answer was lost has taken effect.
    let listed = String::from_utf8(admin::run(&format!("snapshot list {VOLUME}"))?)?;
    for asked in undeleted.into_iter().filter(|asked| listed.contains(&asked.0.to_string())) {
        admin::run(&deletion(asked))?;
    }
    kept.into_iter().try_for_each(|moments| read(recorder, moments)).map(|()| tally)
}

fn deletion(asked: Moment) -> String {
    format!("snapshot delete {} --yes", name(asked))
}

fn name(asked: Moment) -> String {
    format!("{VOLUME}@{}", asked.0)
}

/// Reads all that has ever been written.
fn read(recorder: &Recorder, (asked, made): (Moment, Moment)) -> Result<()> {
    let (name, socket) = (name(asked), format!("snapshot-{}.sock", recorder.now().0));
    let mut gateway =
        start_on(Host::Gateway(0), &format!("attach {name} --config client.toml --socket {socket}"))?;
    let (address, mut connection) = (format!("nbd+unix:///{name}?socket={socket}").parse()?, None);
    wait_for("a snapshot is attached", || {
        gateway.ensure_running()?;
        connection = Connection::open(&address).ok();
        Ok(connection.is_some())
    })?;
    let (connection, mut runs) = (connection.expect("it has just been opened"), Vec::new());
    for mut start in recorder.touched().into_iter().map(|mib| mib * MIB).filter(|&it| it < connection.sectors)
    {
        let span = start..connection.sectors.min(start + MIB);
        let mut data = vec![0; (span.end - start) as usize * SECTOR_BYTES];
        connection.send(&header(0, &Request(Verb::Read, span)))?;
        let (_, error) = connection.receive()?;
        ensure!(error == 0, "C21: a read of {name} got error {error}");
        connection.receive_data(&mut data)?;
        for (sectors, content) in recorder.salt.describe(start, &data) {
            runs.push((start..start + sectors, content));
            start += sectors;
        }
    }
    recorder.record(&Record::Snapshot(Snapshot { asked, made, runs }));
    Ok(())
}
