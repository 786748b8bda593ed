//! One more client, which only commits: a receipt at a time. pgbench and sysbench time whole
//! transactions, locks and reads included; this shows how long a commit takes beside them.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_testbed::{Process, wait_until};

use crate::database::Database;

/// Its name on receipts. The load's clients count from 0.
pub const CLIENT: u32 = 1000;

pub struct Probe {
    shell: Process,
    commits: Receiver<Duration>,
}

impl Probe {
    pub fn start(database: &Database, round: u32) -> Result<Self> {
        let (shell, mut input, output) =
            Process::piped(database.engine.shell(&database.home).stderr(Stdio::null()))?;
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
            ensure!(self.shell.is_running(), "a commit failed");
            waits.extend(self.commits.try_iter());
            Ok(waits.len() >= wanted)
        })?;
        Ok(waits)
    }

    /// The last ones, after the server has died.
    pub fn finish(mut self) -> Result<Vec<Duration>> {
        self.shell.wait()?;
        Ok(self.commits.iter().collect())
    }
}

pub fn p99(mut waits: Vec<Duration>) -> Result<Duration> {
    waits.sort_unstable();
    waits.get(waits.len() * 99 / 100).copied().context("nothing was committed")
}
