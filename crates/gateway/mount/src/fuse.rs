//! For a kernel without NBD: nbdfuse shows the export as a file, and a loop device makes that a disk.
//!
//! Each layer is kept alive only by the one above it, and by this process. So `umount` takes all of them away, even after
//! this process was killed.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Error, Result, anyhow, bail, ensure};
use tracing::warn;

use crate::tool::{self, LOSETUP, NBDFUSE, UMOUNT, run};
use crate::{Device, Guard};

const POLL: Duration = Duration::from_millis(5);
/// How long nbdfuse has to end by itself once nothing should be using it.
const GRACE: Duration = Duration::from_secs(3);

pub fn check() -> Result<()> {
    for device in ["/dev/fuse", "/dev/loop-control"] {
        ensure!(
            Path::new(device).exists(),
            "there is no {device}; load the kernel module nbd, or both fuse and loop"
        );
    }
    let limit = fs::read_to_string("/proc/sys/fs/fuse/max_request_timeout").unwrap_or_default();
    if limit.trim().parse().is_ok_and(|seconds: u32| seconds > 0) {
        warn!("a long stall will fail the file system; set the sysctl fs.fuse.max_request_timeout to 0");
    }
    NBDFUSE.find().and(LOSETUP.find()).map(drop)
}

pub struct Loop {
    path: PathBuf,
    /// It keeps the device and nbdfuse beyond the unmount, so that they can show that they worked to the end.
    /// It is dropped first.
    guard: Guard,
    server: Server,
}

impl Loop {
    pub fn connect(socket: &Path) -> Result<Self> {
        // nbdfuse lets everybody write its file, so the file is where only root can reach it.
        let private = tempfile::tempdir()?;
        fs::set_permissions(&private, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        let file = private.path().join("volume");
        File::create(&file)?;
        let mut server = Server::start(socket, &file)?;

        let held = server.await_mount(&file, private.path()).and_then(|()| {
            let path = run(LOSETUP.command()?.args(["--find", "--show", "--direct-io=on"]).arg(&file))?;
            Ok((Self::hold(path.as_ref())?, path))
        });
        let hidden = run(UMOUNT.command()?.args(["--lazy", "--no-canonicalize"]).arg(&file));
        let (guard, path) = held?;
        let device = Self { path: path.into(), guard, server };
        hidden?;
        // Otherwise the device would answer writes from a page cache, and cut them up on their way out.
        let direct = Path::new("/sys/block").join(device.path.strip_prefix("/dev")?).join("loop/dio");
        ensure!(
            fs::read_to_string(direct)?.trim() == "1",
            "this kernel's loop devices cannot do direct I/O on FUSE; load the kernel module nbd"
        );
        Ok(device)
    }

    /// The kernel detaches a loop device that is open when its last user goes.
    fn hold(path: &Path) -> Result<Guard> {
        let guard = Guard::holding(path, None);
        run(LOSETUP.command()?.arg("--detach").arg(path))?;
        guard
    }
}

impl Device for Loop {
    fn path(&self) -> &Path {
        &self.path
    }

    fn check(&mut self) -> Result<()> {
        self.server.check()?;
        self.guard.check_holding(&self.path)
    }

    fn explain_disconnection(&mut self) -> Error {
        // A process that is ending closes its socket before it has an exit status.
        self.server.check().err().unwrap_or_else(|| anyhow!("nbdfuse ended or lost its connection"))
    }

    fn is_held(&mut self) -> bool {
        self.guard.check_holding(&self.path).is_ok()
    }

    fn disconnect(&mut self) {
        self.server.process.kill().ok();
    }
}

/// A running nbdfuse.
struct Server {
    process: Child,
    /// It complains of every failed request, which would bury what the operator needs to read.
    log: File,
}

impl Server {
    fn start(socket: &Path, file: &Path) -> Result<Self> {
        let log = tempfile::tempfile()?;
        let mut command = NBDFUSE.command()?;
        command.arg(file).arg("--unix").arg(socket).stdout(Stdio::null()).stderr(log.try_clone()?);
        Ok(Self { process: command.spawn()?, log })
    }

    fn await_mount(&mut self, file: &Path, directory: &Path) -> Result<()> {
        while fs::metadata(file)?.dev() == fs::metadata(directory)?.dev() {
            self.check()?;
            thread::sleep(POLL);
        }
        Ok(())
    }

    fn has_ended(&mut self) -> bool {
        !matches!(self.process.try_wait(), Ok(None))
    }

    fn check(&mut self) -> Result<()> {
        let Some(status) = self.process.try_wait()? else { return Ok(()) };
        let mut words = [0; 512];
        let length = self.log.read_at(&mut words, 0)?;
        bail!("{}", format!("nbdfuse ended with {status} {}", tool::line(&words[..length])).trim_end())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let start = Instant::now();
        while !self.has_ended() && start.elapsed() < GRACE {
            thread::sleep(POLL);
        }
        self.process.kill().ok();
        self.process.wait().ok();
    }
}
