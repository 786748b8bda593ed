//! Whether anything but hibernation can take an image of this process. What cannot be read counts as a yes.

use std::fs;
use std::path::Path;

/// The kernel gives its first PID namespace this number.
const HOST_PID_NAMESPACE: &str = "pid:[4026531836]";

/// The PCI vendors of virtual devices: virtio, QEMU's two, VMware, Hyper-V, Xen, VirtualBox, Parallels and bhyve's two.
const VIRTUAL_VENDORS: [&str; 10] =
    ["0x1af4", "0x1b36", "0x1234", "0x15ad", "0x1414", "0x5853", "0x80ee", "0x1ab8", "0x1275", "0xfb5d"];

/// A container's runtime can checkpoint it alone, and no signal of the machine shows that.
pub(super) fn may_be_container(root: &Path) -> bool {
    !fs::read_link(root.join("proc/self/ns/pid")).is_ok_and(|it| it == Path::new(HOST_PID_NAMESPACE))
}

/// A hypervisor can clear the flag that names it. So the processor must also show counters that hypervisors keep to
/// themselves, and no device may be a virtual one.
pub(super) fn check_bare_metal(root: &Path) -> Result<(), &'static str> {
    const VIRTUAL: &str = "it is on a virtual machine without VMClock";
    const UNKNOWN: &str = "it cannot tell whether it is on a virtual machine";
    let processors = fs::read_to_string(root.join("proc/cpuinfo")).map_err(|_| UNKNOWN)?;
    // Only x86 has this line.
    let flags = processors.lines().find(|line| line.starts_with("flags")).ok_or(UNKNOWN)?;
    let has = |flag| flags.split_whitespace().any(|it| it == flag);
    if has("hypervisor") || root.join("sys/hypervisor/type").exists() {
        return Err(VIRTUAL);
    }
    let mut vendors = Vec::new();
    for device in fs::read_dir(root.join("sys/bus/pci/devices")).map_err(|_| UNKNOWN)? {
        let device = device.map_err(|_| UNKNOWN)?.path();
        for file in ["vendor", "subsystem_vendor"] {
            vendors.push(fs::read_to_string(device.join(file)).map_err(|_| UNKNOWN)?);
        }
    }
    if vendors.iter().any(|vendor| VIRTUAL_VENDORS.contains(&vendor.trim())) {
        return Err(VIRTUAL);
    }
    if vendors.is_empty() || !has("aperfmperf") { Err(UNKNOWN) } else { Ok(()) }
}
