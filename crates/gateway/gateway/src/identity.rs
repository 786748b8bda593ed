//! Names this host and its processes, in a way that the host can check after a crash or a reboot.

use std::fs;

use parvol_api::OwnerProcess;

/// A copy of a disk keeps the first two, but its hardware or its hypervisor usually changes the third. Only root can read that.
const HOST_FILES: [&str; 3] =
    ["/etc/machine-id", "/proc/sys/kernel/hostname", "/sys/class/dmi/id/product_uuid"];
/// How Linux names the host's own PID namespace.
const FIRST_NAMESPACE: &str = "pid:[4026531836]";

/// This process, for [`Config::process`](crate::Config::process). `None` without `/proc`.
pub fn this_process() -> Option<OwnerProcess> {
    running_process("self", namespace_of("self"))
}

/// Whether the process is one of this host's, and has not ended. It may be paused.
pub(crate) fn is_running_here(process: OwnerProcess) -> bool {
    let entry = process.pid.to_string();
    // Another user's namespace cannot be read, and 0.3.0 names none.
    let namespaces = [namespace_of(&entry), namespace_of("self"), None];
    namespaces.into_iter().any(|namespace| running_process(&entry, namespace) == Some(process))
}

/// Its PID namespace, unless that is the host's. Processes of two containers can have the same pid and start time.
fn namespace_of(entry: &str) -> Option<String> {
    let link = fs::read_link(format!("/proc/{entry}/ns/pid")).ok()?;
    link.into_os_string().into_string().ok().filter(|name| name != FIRST_NAMESPACE)
}

/// `entry` is its name in `/proc`.
fn running_process(entry: &str, namespace: Option<String>) -> Option<OwnerProcess> {
    let stat = read(&format!("/proc/{entry}/stat"));
    let pid = stat.split(' ').next()?.parse().ok()?;
    // The program's name comes second, and may hold anything.
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    let (state, start_ticks) = (fields.next()?, fields.nth(18)?);
    let start =
        digest([read("/proc/sys/kernel/random/boot_id"), start_ticks.into()].into_iter().chain(namespace));
    (!matches!(state, "Z" | "X")).then(|| OwnerProcess { host: digest(HOST_FILES.map(read)), pid, start })
}

fn read(path: &str) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).trim().into()
}

/// A machine's id is not meant to leave it. Digests are stored, so this must not change.
fn digest(parts: impl IntoIterator<Item = String>) -> u64 {
    let key = blake3::derive_key("parvol owner identity", Vec::from_iter(parts).join("\n").as_bytes());
    u64::from_le_bytes(*key.first_chunk().expect("a key has 32 bytes"))
}
