//! The parent of a machine's mounts. They die with its container, so it does as little as it can, and is replaced only on
//! a drained node.
//!
//! It may be several versions older than the plugin. A request and its answer are one line of JSON each, and only fields
//! with a default may be added.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result, anyhow, ensure};
use parvol_mount::json_line::{receive, send};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGTERM;

use crate::cluster;

/// At most one gateway is replaced in this time.
const PERIOD: Duration = Duration::from_secs(1);
const ANSWER_WAIT: Duration = Duration::from_secs(30);

/// The places on the host that the holder and the plugin share.
#[derive(Clone, clap::Args)]
pub struct Paths {
    /// A directory that a reboot empties
    #[arg(long, default_value = "/run/parvol-csi")]
    pub runtime: PathBuf,
    /// Where the plugin installs `parvol` for the holder
    #[arg(long, default_value = "/var/lib/parvol-csi/parvol")]
    pub program: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Runs `parvol` as the volume's mount, unless that runs.
    Start {
        volume: String,
        arguments: Vec<String>,
        key: Option<String>,
    },
    /// Asks the mount to end. Repeats are not passed on, since a second signal would cut its disk off.
    Stop {
        volume: String,
    },
    /// Runs `parvol` to its end, in the mounts' namespaces.
    Run {
        arguments: Vec<String>,
    },
    List,
}

/// The answer to every request: each volume's latest mount, until that has been stopped and has ended.
pub type Mounts = BTreeMap<String, Mount>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Mount {
    pub is_mounted: bool,
    pub is_stopping: bool,
    pub has_ended: bool,
    /// The signal that has ended it, if one has.
    pub killed_by: Option<i32>,
    /// The last line of its log.
    pub last_words: String,
}

impl Paths {
    fn socket(&self) -> PathBuf {
        self.runtime.join("holder.sock")
    }

    /// `None` if no holder runs, and so no mount does.
    pub fn ask(&self, request: &Request) -> Result<Option<Mounts>> {
        let holder = match UnixStream::connect(self.socket()) {
            Err(error)
                if [io::ErrorKind::NotFound, io::ErrorKind::ConnectionRefused].contains(&error.kind()) =>
            {
                return Ok(None);
            }
            holder => holder?,
        };
        holder.set_read_timeout(Some(ANSWER_WAIT))?;
        send(&holder, request)?;
        receive::<Result<_, String>>(&holder)
            .context("the holder did not answer")?
            .map(Some)
            .map_err(|why| anyhow!(why))
    }

    fn program_version(&self) -> Option<(u64, i64)> {
        fs::metadata(&self.program).ok().map(|it| (it.ino(), it.mtime()))
    }
}

struct Job {
    child: Child,
    /// Its log's reader keeps this too.
    mount: Arc<Mutex<Mount>>,
    program_version: Option<(u64, i64)>,
}

struct Holder {
    paths: Paths,
    jobs: Mutex<BTreeMap<String, Job>>,
}

/// After SIGTERM it ends once it has no mounts.
pub fn run(paths: Paths) -> Result<()> {
    let is_ending = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(SIGTERM, is_ending.clone())?;
    ensure!(
        paths.ask(&Request::List)?.is_none(),
        "another holder runs on this node; install the chart only once"
    );
    fs::remove_file(paths.socket()).ok();
    let listener = UnixListener::bind(paths.socket())?;
    let holder = Arc::new(Holder { paths, jobs: Mutex::default() });
    let server = holder.clone();
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let server = server.clone();
            let serve = move || send(&caller, &server.answer(&caller).map_err(|error| format!("{error:#}")));
            thread::Builder::new().spawn(serve).ok();
        }
    });
    loop {
        thread::sleep(PERIOD);
        let (mut jobs, installed) = (holder.jobs(), holder.paths.program_version());
        let mut running = jobs.values_mut().filter(|it| !it.mount().has_ended).peekable();
        if running.peek().is_none() && is_ending.load(Ordering::Relaxed) {
            return Ok(());
        } else if let Some(job) = running.find(|it| it.program_version != installed && it.mount().is_mounted)
        {
            job.program_version = installed;
            job.signal(Signal::USR1);
        }
    }
}

impl Holder {
    fn answer(&self, caller: &UnixStream) -> Result<Mounts> {
        match receive(caller)
            .context("the holder is too old for this request; drain the node, and delete the holder's pod")?
        {
            Request::Start { volume, arguments, key } => {
                ensure!(
                    self.sees_host(),
                    "the holder cannot see the host's processes, so a lost volume might not stop its users; give it hostPID"
                );
                let mut jobs = self.jobs();
                if jobs.get(&volume).is_none_or(|it| it.mount().has_ended) {
                    jobs.insert(volume.clone(), self.start(volume, &arguments, key.as_deref())?);
                }
            }
            Request::Stop { volume } => {
                if let Some(job) = self.jobs().get_mut(&volume)
                    && !std::mem::replace(&mut job.mount().is_stopping, true)
                {
                    job.signal(Signal::TERM);
                }
            }
            Request::Run { arguments } => {
                cluster::run(Command::new(&self.paths.program).args(arguments), None)?
            }
            Request::List => {}
        }
        Ok(self.jobs().iter().map(|(volume, job)| (volume.clone(), job.mount().clone())).collect())
    }

    /// Whether the first process is the host's, which has the shared directory at the same path.
    fn sees_host(&self) -> bool {
        std::process::id() != 1
            && fs::exists(format!("/proc/1/root/{}", self.paths.socket().display())).unwrap_or(false)
    }

    fn start(&self, volume: String, arguments: &[String], key: Option<&str>) -> Result<Job> {
        let (mount, program_version) = (Arc::<Mutex<Mount>>::default(), self.paths.program_version());
        let mut child =
            cluster::spawn(Command::new(&self.paths.program).args(arguments).stderr(Stdio::piped()), key)?;
        follow(child.stdout.take().expect("it is piped"), mount.clone(), |mount, line| {
            mount.is_mounted |= line.contains("\"mountpoint\":");
        })?;
        follow(child.stderr.take().expect("it is piped"), mount.clone(), move |mount, line| {
            eprintln!("{volume}: {line}");
            mount.last_words = line;
        })?;
        Ok(Job { child, mount, program_version })
    }

    /// With the ends of their processes noted.
    fn jobs(&self) -> MutexGuard<'_, BTreeMap<String, Job>> {
        let mut jobs = lock(&self.jobs);
        jobs.retain(|_, job| {
            let status = job.child.try_wait().ok().flatten();
            let mut mount = job.mount();
            (mount.has_ended, mount.killed_by) = (status.is_some(), status.and_then(|it| it.signal()));
            !(mount.has_ended && mount.is_stopping)
        });
        jobs
    }
}

impl Job {
    fn mount(&self) -> MutexGuard<'_, Mount> {
        lock(&self.mount)
    }

    /// Until the process has been waited for, its id is no other's.
    fn signal(&mut self, signal: Signal) {
        if matches!(self.child.try_wait(), Ok(None)) {
            kill_process(Pid::from_child(&self.child), signal).ok();
        }
    }
}

fn follow(
    output: impl Read + Send + 'static,
    mount: Arc<Mutex<Mount>>,
    hear: impl Fn(&mut Mount, String) + Send + 'static,
) -> io::Result<()> {
    let lines = BufReader::new(output).split(b'\n').map_while(Result::ok);
    let read = move || lines.for_each(|line| hear(&mut lock(&mount), String::from_utf8_lossy(&line).into()));
    thread::Builder::new().spawn(read).map(drop)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
