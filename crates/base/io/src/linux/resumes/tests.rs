use std::cell::Cell;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, symlink};
use std::sync::atomic::AtomicU64;

use parvol_types::resumes::Waiver;
use rustix::time::ClockId;
use tempfile::TempDir;

use super::sleep::Sleep;
use super::{ResumeSignals, kernel_log};

const CPUINFO: &str = "proc/cpuinfo";
const BRIDGE: &str = "sys/bus/pci/devices/0000:00:00.0";

/// The files of a machine.
struct Root(TempDir);

impl Root {
    fn bare_metal() -> Self {
        let root = Self(TempDir::new().unwrap());
        root.write(CPUINFO, "processor\t: 0\nflags\t\t: fpu aperfmperf sse4_2\n");
        root.write(&format!("{BRIDGE}/vendor"), "0x8086\n");
        root.write(&format!("{BRIDGE}/subsystem_vendor"), "0x1028\n");
        root.enter_pid_namespace(4_026_531_836);
        root
    }

    /// The offsets are those of the specification.
    fn with_vmclock(flags: u64) -> (Self, File) {
        let root = Self::bare_metal();
        root.write(CPUINFO, "flags\t\t: fpu hypervisor\n");
        let mut page = vec![0; 4096];
        page[..10].copy_from_slice(b"VCLK\x00\x10\x00\x00\x01\x00");
        (page[0x10], page[0x68]) = (7, 3);
        page[0x18..0x20].copy_from_slice(&flags.to_le_bytes());
        root.write("dev/vmclock0", page);
        let device = File::options().write(true).open(root.0.path().join("dev/vmclock0")).unwrap();
        (root, device)
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        let path = self.0.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }

    fn remove(&self, name: &str) {
        let path = self.0.path().join(name);
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
    }

    fn enter_pid_namespace(&self, number: u64) {
        let links = self.0.path().join("proc/self/ns");
        fs::remove_dir_all(&links).ok();
        fs::create_dir_all(&links).unwrap();
        symlink(format!("pid:[{number}]"), links.join("pid")).unwrap();
    }

    fn signals(&self) -> ResumeSignals {
        ResumeSignals::open(self.0.path())
    }
}

#[test]
fn any_doubt_about_bare_metal_waives_nothing() {
    assert_eq!(Root::bare_metal().signals().waiver(None), Ok(Waiver::BareMetal));
    assert!(Root::bare_metal().signals().waiver(Some(false)).is_err());
    type Doubt = (&'static str, fn(&Root));
    let doubts: [Doubt; 13] = [
        ("a hypervisor", |it| it.write(CPUINFO, "flags\t\t: aperfmperf hypervisor\n")),
        ("a hidden one", |it| it.write(CPUINFO, "flags\t\t: fpu sse4_2\n")),
        ("its devices", |it| it.write(&format!("{BRIDGE}/vendor"), "0x15ad\n")),
        ("its chipset", |it| it.write(&format!("{BRIDGE}/subsystem_vendor"), "0x1af4\n")),
        ("Xen", |it| it.write("sys/hypervisor/type", "xen\n")),
        ("Arm", |it| it.write(CPUINFO, "processor\t: 0\nFeatures\t: fp asimd\n")),
        ("no processor", |it| it.remove(CPUINFO)),
        ("no device", |it| it.remove(BRIDGE)),
        ("no sysfs", |it| it.remove("sys")),
        ("an unreadable device", |it| it.remove(&format!("{BRIDGE}/vendor"))),
        ("a container", |it| it.enter_pid_namespace(4_026_532_201)),
        ("no namespaces", |it| it.remove("proc/self")),
        ("an unusable VMClock", |it| it.write("dev/vmclock0", "")),
    ];
    for (name, arrange) in doubts {
        let root = Root::bare_metal();
        arrange(&root);
        assert!(root.signals().waiver(None).is_err(), "{name}");
        assert_eq!(root.signals().waiver(Some(true)), Ok(Waiver::NeverRestored), "{name}");
    }
}

#[test]
fn vmclock_waives_only_if_it_counts_resumes() {
    assert!(Root::with_vmclock(0xff).0.signals().waiver(None).is_err());
    let (root, _) = Root::with_vmclock(1 << 8);
    assert_eq!(root.signals().waiver(None), Ok(Waiver::Vmclock));
    root.enter_pid_namespace(4_026_532_201);
    assert!(root.signals().waiver(None).is_err());
    for (name, offset, bytes) in [("magic", 0, b"XX"), ("size", 4, b"\x68\0"), ("version", 8, b"\x02\0")] {
        let (root, device) = Root::with_vmclock(1 << 8);
        device.write_all_at(bytes, offset).unwrap();
        assert!(root.signals().waiver(None).is_err(), "{name}");
    }
}

#[test]
fn each_of_vmclocks_counters_is_a_signal_and_its_time_is_not() {
    let (root, device) = Root::with_vmclock(1 << 8);
    let mut watch = Box::leak(Box::new(root.signals())).watch();
    for offset in [0x0c, 0x28, 0x48, 0x60] {
        device.write_all_at(&[9], offset).unwrap();
    }
    assert!(!watch.has_resumed());
    for (count, offsets) in [(10, &[0x10][..]), (11, &[0x68]), (12, &[0x10, 0x68])] {
        offsets.iter().for_each(|&offset| device.write_all_at(&[count], offset).unwrap());
        assert!(watch.has_resumed() && watch.take() && !watch.has_resumed(), "{offsets:?}");
    }
}

#[test]
fn sleep_is_a_signal_and_neither_a_delay_between_readings_nor_setting_the_time_is() {
    const SECOND: i64 = 1_000_000_000;
    let (awake, asleep, delays) = (Cell::new(SECOND), Cell::new(5 * SECOND), Cell::new(0_u32));
    let boot_time = Cell::new(1000 * SECOND);
    let clock = |id| {
        // Each bit holds the thread up before one reading.
        awake.set(awake.get() + i64::from(delays.replace(delays.get() >> 1) & 1) * SECOND);
        match id {
            ClockId::Boottime => awake.get() + asleep.get(),
            ClockId::RealtimeCoarse => awake.get() + asleep.get() + boot_time.get(),
            _ => awake.get(),
        }
    };
    let sleep = Sleep::by(clock);
    for pattern in 0..256 {
        boot_time.set(boot_time.get() - SECOND / 3);
        delays.set(pattern);
        assert_eq!(sleep.count_by(clock), u64::from(pattern));
        asleep.set(asleep.get() + SECOND / 2);
        delays.set(pattern);
        assert_eq!(sleep.count_by(clock), u64::from(pattern) + 1);
    }
}

#[test]
fn only_the_kernels_own_line_counts_also_after_lost_records() {
    struct Records(std::vec::IntoIter<io::Result<&'static str>>);
    impl Read for Records {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.next().unwrap_or(Ok(""))?.as_bytes().read(buffer)
        }
    }
    let records = vec![
        Ok("13,1,10,-;random: crng reseeded due to virtual machine fork\n"),
        Ok("6,2,20,-;a process named ;random: crng reseeded due to virtual machine fork\n"),
        Err(io::ErrorKind::BrokenPipe.into()),
        Ok("5,9,30,-;random: crng reseeded due to virtual machine fork\n"),
    ];
    let resumes = AtomicU64::new(0);
    kernel_log::count(Records(records.into_iter()), &resumes);
    assert_eq!(resumes.into_inner(), 1);
}
