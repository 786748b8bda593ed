//! One more client, which only commits: a receipt at a time. pgbench and sysbench time whole
//! transactions, locks and reads included; this shows how long a commit takes beside them.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_testbed::wait_until;

use crate::database::Database;

/// Its name on receipts. The load's clients count from 0.
pub const CLIENT: u32 = 1000;

pub struct Probe {
    shell: Child,
    commits: Receiver<Duration>,
}

impl Probe {
    pub fn start(database: &Database, round: u32) -> Result<Self> {
        let mut shell = database.engine.shell(&database.home);
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (mut input, output) = shell.stdin.take().zip(shell.stdout.take()).expect("both are piped");
        let (tell, commits) = mpsc::channel();
        thread::spawn(move || {
            let mut answers = BufReader::new(output).lines().map_while(Result::ok);
            for number in 1.. {
                // The shell ends if the insert fails, so an answer to the second statement confirms it.
                let sql = format!("INSERT INTO receipts VALUES ({round}, {CLIENT}, {number}); SELECT 1;\n");
                let start = Instant::now();
                let confirmed = input.write_all(sql.as_bytes()).is_ok() && answers.next().is_some();
                if !confirmed || tell.send(start.elapsed()).is_err() {
                    return;
                }
            }
        });
        Ok(Self { shell, commits })
    }

    /// How long each commit took that was confirmed since the last look, once `more` have been added
    /// to those there are now.
    pub fn await_commits(&mut self, more: usize) -> Result<Vec<Duration>> {
        let mut waits: Vec<_> = self.commits.try_iter().collect();
        let wanted = waits.len() + more;
        wait_until("commits go on", || {
            ensure!(self.shell.try_wait()?.is_none(), "a commit failed");
            waits.extend(self.commits.try_iter());
            Ok(waits.len() >= wanted)
        })?;
        Ok(waits)
    }

    /// The last ones, after the server has died.
    pub fn finish(mut self) -> Result<Vec<Duration>> {
        wait_until("the probe ends", || Ok(self.shell.try_wait()?.is_some()))?;
        Ok(self.commits.iter().collect())
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.shell.kill().ok();
        self.shell.wait().ok();
    }
}

pub fn p99(mut waits: Vec<Duration>) -> Result<Duration> {
    waits.sort_unstable();
    waits.get(waits.len() * 99 / 100).copied().context("nothing was committed")
}
