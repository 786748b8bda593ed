//! A slow link: the firewall queues all that one group of users sends, and a thread lets each packet go on later.
//! Unlike netem, that picks out one process on the loopback, and needs no queueing discipline in the kernel.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nfq::{Queue, Verdict};

use super::repeat_during;

const DELAY: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_micros(200);
const MOST_PACKETS: u32 = 1 << 20;

/// Delays what the processes of this group send while `work` runs. Also gives how many packets waited.
pub fn during<T>(group_id: u32, work: impl FnOnce() -> Result<T>) -> Result<(T, u64)> {
    let mut queue = Queue::open().context("this kernel cannot queue packets")?;
    queue.bind(0)?;
    queue.set_copy_range(0, 0)?;
    queue.set_recv_gso(0, true)?;
    queue.set_queue_max_len(0, MOST_PACKETS)?;
    queue.set_nonblocking(true);
    let (mut held, mut delayed) = (VecDeque::new(), 0);
    let relay = || {
        match queue.recv() {
            Ok(packet) => held.push_back((Instant::now(), packet)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(POLL),
            Err(error) => return Err(error.into()),
        }
        let due = held.partition_point(|(since, _)| since.elapsed() >= DELAY);
        for (_, mut packet) in held.drain(..due) {
            packet.set_verdict(Verdict::Accept);
            queue.verdict(packet)?;
            delayed += 1;
        }
        Ok(())
    };
    let rule = |verb| {
        let rule = format!("{verb} OUTPUT -m owner --gid-owner {group_id} -j NFQUEUE");
        parvol_testbed::run(Command::new("iptables").args(rule.split(' ')))
    };
    let done = repeat_during(relay, || {
        rule("-A")?;
        let done = work();
        rule("-D")?;
        // Packets that were still held would be lost.
        thread::sleep(2 * DELAY);
        done
    })?;
    ensure!(delayed > 0, "no packet was delayed");
    Ok((done, delayed))
}
