//! The NBD clients of others: fio, qemu, and libnbd with the scripts beside this file.

#![allow(dead_code, reason = "each test file uses a part")]

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::harness::{Attachment, Cluster, Process, Signal, succeed, wait_until};

/// A program, with arguments that are split at spaces.
pub fn program(line: &str) -> Command {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words);
    command
}

/// One of the scripts here, in the Python that Debian's libnbd is made for.
pub fn script(name: &str) -> Command {
    let mut command = Command::new("/usr/bin/python3");
    command.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients").join(name));
    command
}

/// Runs fio, which reads back and checks all that it writes, and says how many bytes that was.
#[track_caller]
pub fn fio(cluster: &Cluster, disk: &Attachment, arguments: &str) -> u64 {
    let report = cluster.path("fio.json");
    let mut command = program(&format!(
        "fio --name=test --ioengine=nbd --verify=crc32c --verify_fatal=1 --verify_state_save=0 \
         --group_reporting --output-format=json {arguments}"
    ));
    succeed(command.arg(format!("--uri={}", disk.uri)).arg(format!("--output={}", report.display())));
    let report: Value = serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    let bytes = |direction: &str| report["jobs"][0][direction]["io_bytes"].as_u64().unwrap();
    assert!(bytes("write") > 0 && bytes("read") >= bytes("write"), "fio did not verify what it wrote");
    bytes("write")
}

/// A running `ledger.py`: reads and writes that are checked as they go, and remembered.
pub struct Load {
    process: Process,
    ledger: PathBuf,
}

impl Load {
    /// The volume must be blank, with chunks of 64 MiB.
    pub fn start(cluster: &Cluster, disk: &Attachment) -> Self {
        let ledger = cluster.path("ledger.json");
        let mut command = script("ledger.py");
        let process =
            Process::spawn(command.args(["run", &disk.uri]).arg(&ledger), cluster.path("ledger.log"));
        let mut load = Self { process, ledger };
        load.wait_for_progress();
        load
    }

    /// Waits for many more answers than can be in flight, so that every chunk must have given some.
    #[track_caller]
    pub fn wait_for_progress(&mut self) {
        let goal = self.process.log().lines().count() + 5;
        wait_until("the load makes progress", || {
            assert!(self.process.is_running(), "the load ended:\n{}", self.process.log());
            self.process.log().lines().count() >= goal
        });
    }

    /// Ends a load that must have met no error.
    #[track_caller]
    pub fn stop(&mut self) {
        self.process.signal(Signal::TERM);
        assert!(self.process.wait().success(), "the load failed:\n{}", self.process.log());
    }

    /// Waits for a load to end with an I/O error, and not with a wrong answer.
    #[track_caller]
    pub fn wait_for_failure(&mut self) {
        assert_eq!(self.process.wait().code(), Some(3), "the load said:\n{}", self.process.log());
    }

    /// Every acknowledged write is there, no write is torn, and nothing has changed since the last check.
    #[track_caller]
    pub fn check(&self, disk: &Attachment) {
        succeed(script("ledger.py").args(["check", &disk.uri]).arg(&self.ledger));
    }
}
