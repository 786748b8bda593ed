//! The loop device under a mount.

use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::{as_root, succeed, wait_until};

pub struct Device {
    pub path: PathBuf,
    /// Changes when the device is detached.
    sequence: String,
}

impl Device {
    /// The one that some of these processes have as their standard output.
    pub fn held_by(processes: &[String]) -> Self {
        let links = processes.iter().map(|process| format!("/proc/{process}/fd/1"));
        let outputs = String::from_utf8(as_root("readlink").args(links).output().unwrap().stdout).unwrap();
        let path = outputs.lines().find(|output| output.starts_with("/dev/loop")).expect("no device is held");
        Self { sequence: read(path.as_ref(), "diskseq"), path: path.into() }
    }

    pub fn read(&self, attribute: &str) -> String {
        read(&self.path, attribute)
    }

    /// Ends the FUSE connection under it, as an operator can.
    pub fn abort_connection(&self) {
        const SCRIPT: &str = r#"number=$(losetup --noheadings --output BACK-MAJ:MIN "$0" | tr -d ' ')
            at=/sys/fs/fuse/connections
            mountpoint -q $at || mount -t fusectl none $at
            echo 1 >"$at/${number#0:}/abort""#;
        succeed(as_root("unshare").args(["--mount", "sh", "-ec", SCRIPT]).arg(&self.path));
    }

    pub fn is_attached(&self) -> bool {
        self.read("diskseq") == self.sequence
    }

    #[track_caller]
    pub fn await_release(&self) {
        wait_until("the loop device is free", || !self.is_attached());
    }
}

fn read(device: &Path, attribute: &str) -> String {
    let file = Path::new("/sys/block").join(device.file_name().unwrap()).join(attribute);
    fs::read_to_string(file).unwrap().trim().to_owned()
}
