//! A node in a guest that is really resumed from an image of its memory, or suspended (C8, bug 1470).

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use crate::harness::{Cluster, Signal, free_port, qemu_io, wait_until};
use crate::machine::Guest;

const SIGNALS: &str = "grep -c 'this machine has been resumed' /tmp/log";

/// The hypervisor does not name itself.
fn options(monitor: &Path) -> String {
    format!("-m 512 -cpu max,-hypervisor -device vmgenid -monitor unix:{},server,nowait", monitor.display())
}

/// Gives QEMU's monitor a command, and returns the machine's status once that has ended.
fn tell(monitor: &Path, command: &str) -> String {
    let mut socket = UnixStream::connect(monitor).unwrap();
    writeln!(socket, "{command}\ninfo status").unwrap();
    BufReader::new(socket).lines().map(Result::unwrap).find(|line| line.contains("VM status")).expect(command)
}

fn await_status(monitor: &Path, status: &str) {
    wait_until(status, || {
        UnixStream::connect(monitor).is_ok() && tell(monitor, "").trim_end().ends_with(status)
    });
}

/// A cluster whose third node runs in a guest, with its store in the guest's memory.
struct Lab {
    guest: Guest,
    cluster: Cluster,
    sockets: tempfile::TempDir,
    port: u16,
}

impl Lab {
    fn start(prepare: &str) -> Self {
        let (cluster, sockets) = (Cluster::start(""), tempfile::tempdir_in("/dev/shm").unwrap());
        let guest = Guest::boot_with_vmgenid(&cluster, &options(&sockets.path().join("monitor")));
        let port = free_port();
        let mut lab = Self { guest, cluster, sockets, port };
        lab.forward_port();
        lab.cluster.signal("node-3", Signal::KILL);
        lab.guest.run(prepare);
        lab.guest.run(&format!(
            "mount -t tmpfs none /mnt; cp /client.toml /node.toml; printf '%s\\n' 'id = 4' 'listen = \"10.0.2.15:7200\"' \
             'advertise = \"127.0.0.1:{port}\"' 'data = \"/mnt/data\"' 'capacity = \"128M\"' 'initial_size = \"8M\"' \
             'allow_volatile_store = true' >>/node.toml"
        ));
        lab.guest.run(": >/tmp/log; parvol node run --config /node.toml --insecure >>/tmp/log 2>&1 & true");
        wait_until("the guest's node is up", || lab.cluster.json("node list")[3]["state"] == "up");
        lab.cluster.run("node remove 3");
        lab.cluster.run("volume create db --size 64M --chunk-size 64M");
        lab.cluster.wait_healthy();
        lab
    }

    fn tell(&self, command: &str) {
        tell(&self.sockets.path().join("monitor"), command);
    }

    fn forward_port(&self) {
        self.tell(&format!("hostfwd_add tcp:127.0.0.1:{}-:7200", self.port));
        TcpStream::connect(("127.0.0.1", self.port)).expect("QEMU forwards the port");
    }

    /// The node has seen its first signal. It then holds what the others do.
    fn assert_catches_up(&mut self) {
        self.guest.await_that(SIGNALS);
        self.guest.await_that("grep -q 'it will catch up before it votes' /tmp/log");
        wait_until("the replicas are equal", || {
            self.cluster.command("volume verify db").output().unwrap().status.success()
        });
    }
}

#[test]
fn a_node_sees_a_new_generation_id_and_catches_up() {
    let mut lab = Lab::start("! grep -q hypervisor /proc/cpuinfo");
    lab.guest.run("grep 'running in the safe mode, since it is on a virtual machine' /tmp/log");
    let attachment = lab.cluster.attach("db", "");
    qemu_io(&attachment.uri, &["write -P 1 0 64k"]);
    let image = lab.cluster.path("memory");
    lab.tell("stop");
    lab.tell(&format!("migrate \"exec:cat >{}\"", image.display()));
    lab.tell("cont");
    qemu_io(&attachment.uri, &["write -P 2 0 64k"]);
    assert_eq!(lab.guest.fail(SIGNALS), "0", "a pause is no resume");

    let (options, Lab { guest, cluster, sockets, port }) =
        (options(&lab.sockets.path().join("monitor")), lab);
    drop(guest);
    let guest = Guest::resume_with_vmgenid(&cluster, &options, &image);
    let mut lab = Lab { guest, cluster, sockets, port };
    await_status(&lab.sockets.path().join("monitor"), "paused");
    lab.tell("cont");
    lab.forward_port();
    lab.assert_catches_up();
    qemu_io(&attachment.uri, &["read -P 2 0 64k"]);
}

#[test]
fn a_node_sees_that_its_machine_has_slept() {
    let mut lab = Lab::start("true");
    lab.guest.fail(SIGNALS);
    let monitor = lab.sockets.path().join("monitor");
    let alarm = std::thread::spawn(move || {
        await_status(&monitor, "(suspended)");
        // The kernel learns how long it has slept from a clock that counts whole seconds.
        std::thread::sleep(Duration::from_secs(2));
        tell(&monitor, "system_wakeup");
    });
    lab.guest.run("echo mem >/sys/power/state");
    alarm.join().unwrap();
    lab.assert_catches_up();
}

/// Neither this QEMU nor this kernel has VMClock, so a file stands in for the device.
#[test]
fn vmclock_selects_the_waived_mode_and_its_counter_is_a_signal() {
    let put =
        |offset, bytes| format!("printf '{bytes}' | dd of=/dev/vmclock0 bs=1 seek={offset} conv=notrunc");
    let header = put(0, r"VCLK\0\20\0\0\1");
    let mut lab = Lab::start(&format!("truncate -s 4096 /dev/vmclock0; {header}; {}", put(25, r"\1")));
    lab.guest.run("grep 'running in the waived mode (VMClock)' /tmp/log");
    wait_until("it is listed as waived", || lab.cluster.run("node list").contains("waived (VMClock)"));
    lab.guest.fail(SIGNALS);
    lab.guest.run(&put(104, r"\1"));
    lab.assert_catches_up();
}
