//! Opening a file that no other process has.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, Mode, OFlags};
use rustix::io::Errno;

use super::OpenError;

/// How long a killed predecessor is given to disappear.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Opens and locks a file for reading and writing.
///
/// The lock belongs to the open file, and each operation in the kernel holds that open. So a killed
/// process's lock lasts until the last of its writes has ended, and none can land on top of ours.
///
/// With `EXCL`, the kernel's claim on a block device is the lock, and lasts as long. An exclusive `flock`
/// on a device would make udev put off all its events.
pub fn open_exclusive(path: &Path, flags: OFlags) -> Result<File, OpenError> {
    let flock = |fd| rustix::fs::flock(&fd, FlockOperation::NonBlockingLockExclusive).map(|()| fd);
    let start = Instant::now();
    loop {
        let locked = rustix::fs::open(path, flags | OFlags::RDWR | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)
            .and_then(|fd| if flags.contains(OFlags::EXCL) { Ok(fd) } else { flock(fd) });
        match locked {
            Ok(fd) => return Ok(fd.into()),
            Err(Errno::WOULDBLOCK | Errno::BUSY) if start.elapsed() < TIMEOUT => {
                std::thread::sleep(Duration::from_millis(2));
            }
            Err(Errno::WOULDBLOCK | Errno::BUSY) => return Err(OpenError::InUse(path.to_owned())),
            Err(Errno::INVAL) if flags.contains(OFlags::DIRECT) => {
                return Err(OpenError::NoDirectIo(path.to_owned()));
            }
            Err(errno) => return Err(OpenError::at(path)(errno)),
        }
    }
}
