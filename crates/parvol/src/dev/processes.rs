//! Starting and stopping the processes of a `parvol dev` directory.
//!
//! They are found by their pid files, so one that was restarted by hand, or that outlived an earlier
//! `parvol dev`, is part of the cluster like any other.

use std::collections::BTreeMap;
use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};

use crate::process::PidFile;

/// How long a process has to stop by itself.
const GRACE: Duration = Duration::from_secs(15);

pub struct Processes {
    dir: PathBuf,
    /// Those started here that have not been seen to end.
    children: BTreeMap<String, Child>,
    /// Those that have, and how.
    ended: BTreeMap<String, ExitStatus>,
    /// How much of each child's log earlier processes wrote.
    inherited_bytes: BTreeMap<String, usize>,
}

impl Processes {
    pub fn new(dir: &Path) -> Self {
        let (children, ended, inherited_bytes) = Default::default();
        Self { dir: dir.to_owned(), children, ended, inherited_bytes }
    }

    /// Starts `parvol ARGUMENTS --config DIR/NAME.toml`, unless it runs or has run.
    pub fn ensure(&mut self, name: &str, arguments: &[&str]) -> Result<()> {
        if self.ended.contains_key(name) || self.pid(name).is_some() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(self.file(name, "log"))?;
        self.inherited_bytes.insert(name.to_owned(), log.metadata()?.len() as usize);
        let child = Command::new(env::current_exe()?)
            .args(arguments)
            .arg("--config")
            .arg(self.file(name, "toml"))
            .arg("--supervised")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        self.children.insert(name.to_owned(), child);
        Ok(())
    }

    /// Collects the processes that have ended, and names them.
    pub fn reap(&mut self) -> Vec<String> {
        let mut names = Vec::new();
        self.children.retain(|name, child| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            self.ended.insert(name.clone(), status);
            names.push(name.clone());
            false
        });
        names
    }

    /// Fails, with its last words, if the process has been seen to end.
    pub fn check(&self, name: &str) -> Result<()> {
        let Some(status) = self.ended.get(name) else { return Ok(()) };
        let log = fs::read_to_string(self.file(name, "log")).unwrap_or_default();
        match log.lines().last().and_then(|line| line.strip_prefix("parvol: ")) {
            Some(words) => bail!("{name} has ended: {words}"),
            None => bail!("{name} has ended ({status})"),
        }
    }

    /// The rest of the last line in which the process has logged these words.
    pub fn logged_after(&self, name: &str, words: &str) -> Option<String> {
        let log = fs::read(self.file(name, "log")).ok()?;
        let own = String::from_utf8_lossy(log.get(self.inherited_bytes.get(name).copied().unwrap_or(0)..)?);
        Some(own.rsplit_once(words)?.1.lines().next()?.to_owned())
    }

    /// Stops these together, and waits until they have gone.
    pub fn stop(&mut self, names: &[String]) {
        self.reap();
        self.signal(names, Signal::TERM);
        self.signal(names, Signal::CONT);
        let deadline = Instant::now() + GRACE;
        while names.iter().any(|name| self.pid(name).is_some()) && Instant::now() < deadline + GRACE {
            if Instant::now() > deadline {
                self.signal(names, Signal::KILL);
            }
            thread::sleep(Duration::from_millis(10));
            self.reap();
        }
    }

    fn signal(&self, names: &[String], signal: Signal) {
        for pid in names.iter().filter_map(|name| self.pid(name)) {
            kill_process(pid, signal).ok();
        }
    }

    fn pid(&self, name: &str) -> Option<Pid> {
        self.children.get(name).map(Pid::from_child).or_else(|| PidFile::holder(&self.file(name, "pid")))
    }

    fn file(&self, name: &str, extension: &str) -> PathBuf {
        self.dir.join(format!("{name}.{extension}"))
    }
}
