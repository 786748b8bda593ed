//! What the machine around a cluster does to it: names, addresses, file systems and etcd, and the text that
//! passes between it and other programs. It needs root, or sudo without a password.

mod addresses;
mod etcd;
#[path = "../harness/mod.rs"]
mod harness;
mod names;
mod space;
mod spellings;

use std::process::Command;
use std::{env, fs, thread};

use harness::{Cluster, as_root, succeed};

/// Runs the calling test again, as root with a network and mounts of its own, and there runs its body.
fn in_namespaces(body: impl FnOnce()) {
    const INSIDE: &str = "PARVOL_TEST_IN_NAMESPACES";
    if env::var_os(INSIDE).is_some() {
        shell("ip link set lo up");
        release_other_tests_mounts();
        return body();
    }
    let mut command = as_root("unshare");
    command.args(["--net", "--mount", "env", &format!("{INSIDE}=1")]).arg(env::current_exe().unwrap());
    let output = succeed(command.args(["--exact", thread::current().name().unwrap()]));
    assert!(output.contains("1 passed"), "{output}");
}

/// A new namespace has a copy of each, which would keep their devices busy.
fn release_other_tests_mounts() {
    for mount in fs::read_to_string("/proc/self/mounts").unwrap().lines() {
        let point = mount.split(' ').nth(1).unwrap().replace("\\040", " ");
        if ["/dev/shm/", "/run/parvol-", concat!(env!("CARGO_TARGET_TMPDIR"), "/")]
            .iter()
            .any(|it| point.starts_with(it))
        {
            Command::new("umount").args(["--lazy", "--no-canonicalize", &point]).output().unwrap();
        }
    }
}

#[track_caller]
fn shell(script: &str) -> String {
    succeed(Command::new("sh").args(["-ec", script]))
}

impl Cluster {
    /// Replaces some text in the configuration `name`.
    #[track_caller]
    fn edit(&self, name: &str, from: &str, to: &str) {
        let path = self.path(&format!("{name}.toml"));
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(from), "{text}");
        fs::write(path, text.replace(from, to)).unwrap();
    }
}
