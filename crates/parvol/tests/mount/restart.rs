//! A mount outlives its gateway (C23).

use std::fs;
use std::os::unix::fs::symlink;
use std::thread;

use crate::harness::{PARVOL, Signal, as_root, qemu_io, wait_until};
use crate::{Mount, await_end, cluster, kill, noise, signal};

#[test]
fn requests_that_a_killed_gateway_had_taken_are_answered_by_the_next() {
    let (cluster, data) = (cluster(), noise());
    let mut mount = Mount::start(&cluster, "--format");
    let shown = || format!("/proc/{}", cluster.json("volume show db")["gateway_pid"]);
    let majority = |signal| ["node-1", "node-2"].map(|node| cluster.signal(node, signal));
    wait_until("the manager names the gateway", || mount.gateway().as_os_str() == &*shown());
    majority(Signal::STOP);
    thread::scope(|scope| {
        let saving = scope.spawn(|| mount.save("data", &data).map(drop));
        wait_until("the gateway has the writes", || {
            cluster.json("top --once")["volumes"][0]["in_flight"].as_u64() > Some(0)
        });
        // The second has inherited the requests, and waits for its takeover.
        mount.kill_gateway();
        wait_until("the manager names the next", || mount.gateway().as_os_str() == &*shown());
        mount.kill_gateway();
        assert!(!saving.is_finished());
        majority(Signal::CONT);
        saving.join().unwrap().unwrap();
    });
    mount.await_words("that the last gateway left unanswered");
    mount.signal("TERM");
    mount.ends(true, "");
    assert!(Mount::start(&cluster, "").load("data") == data);
}

#[test]
fn what_a_killed_gateway_was_promised_is_handed_on_even_if_the_next_finds_no_manager() {
    for has_manager in [true, false] {
        let mut cluster = cluster();
        let mut mount = Mount::start(&cluster, "--format");
        mount.save("data", &noise()).unwrap();
        let managers = cluster.api();
        let volume = managers.volume("db").unwrap().summary;
        let watermark = || managers.floors(volume.id, &[0]).ok()?.watermarks?.by_chunk().remove(&0);
        assert_eq!(watermark(), None);
        signal(&mount.gateway(), "STOP");
        if !has_manager {
            cluster.signal("manager", Signal::KILL);
        }
        mount.kill_gateway();
        if has_manager {
            mount.await_words("is the gateway now");
            assert!(watermark().is_some(), "the next gateway has fenced without it");
        } else {
            mount.await_words("the nodes will tell the managers");
            signal(&mount.gateway(), "STOP");
            cluster.restart("manager");
            wait_until("the nodes have relayed it", || watermark().is_some());
            signal(&mount.gateway(), "CONT");
        }
        assert!(watermark().is_some_and(|it| it.epoch == volume.epoch && it.acked.prefix().0 > 0));
    }
}

/// Even one that has come and gone has made the page cache stale.
#[test]
fn a_new_gateway_never_takes_the_volume_back_from_a_later_owner() {
    for has_left in [false, true] {
        let cluster = cluster();
        let mut mount = Mount::start(&cluster, "--format");
        mount.signal("STOP");
        kill(&mount.gateway());
        let mut owner = cluster.attach("db", "--force --host-is-off");
        if has_left {
            owner.process.stop();
        }
        let epoch = cluster.json("volume show db")["epoch"].clone();
        mount.signal("CONT");
        mount.ends(false, "was fenced");
        assert_eq!(cluster.json("volume show db")["epoch"], epoch);
        if !has_left {
            qemu_io(&owner.uri, &["read 0 4k"]);
        }
    }
}

#[test]
fn without_a_manager_a_reload_is_refused_and_a_crash_is_waited_out() {
    let (mut cluster, data) = (cluster(), noise());
    let mut mount = Mount::start(&cluster, "--format");
    cluster.signal("manager", Signal::KILL);
    mount.signal("USR1");
    mount.await_words("was not replaced");
    mount.save("before", &data).unwrap();

    mount.kill_gateway();
    mount.await_words("the attachment waits");
    cluster.restart("manager");
    mount.save("after", &data).unwrap();
}

#[test]
fn only_a_reload_starts_the_installed_program_and_only_if_that_works() {
    let (cluster, data) = (cluster(), noise());
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (installed, upgrade) = (directory.path().join("parvol"), directory.path().join("upgrade"));
    let install = |program: &str| {
        fs::remove_file(&installed).ok();
        symlink(program, &installed).unwrap();
    };
    install(PARVOL);
    let mut mount = Mount::begin_with(as_root(installed.to_str().unwrap()), &cluster, "--format");
    mount.await_mount();
    let program =
        |mount: &Mount| crate::harness::succeed(as_root("readlink").arg(mount.gateway().join("exe")));

    let first = mount.gateway();
    install("/bin/false");
    mount.signal("USR1");
    mount.await_words("was not replaced");
    assert_eq!(mount.gateway(), first);
    mount.kill_gateway();
    mount.save("crashed", &data).unwrap();

    let second = mount.gateway();
    fs::hard_link(PARVOL, &upgrade).unwrap();
    install("upgrade");
    mount.signal("USR1");
    await_end(&second);
    mount.save("reloaded", &data).unwrap();
    assert!(program(&mount).ends_with("/upgrade\n"));
    mount.kill_gateway();
    mount.save("crashed again", &data).unwrap();
    assert!(program(&mount).ends_with("/upgrade\n"));
}

/// Keeps other tests from being given a device.
fn hold(cluster: &crate::harness::Cluster, device: &std::path::Path, log: &str) -> crate::harness::Process {
    let (mut holder, log) = (as_root("sh"), cluster.path(log));
    holder.args(["-c", r#"exec 3<"$0"; echo ready; while [ -e "$1" ]; do sleep 0.02; done"#]).arg(device);
    let holder = crate::harness::Process::spawn(holder.arg(&log), log.clone());
    wait_until("the device is held", || holder.log().contains("ready"));
    holder
}

/// Bug 2805. The detach takes effect at the last close. It comes first, so that no other test's mount frees the device.
#[test]
#[should_panic(expected = "its next user would lose its flushes")]
fn known_issue_a_device_that_is_detached_by_hand_stays_write_through() {
    let cluster = cluster();
    let mut killed = Mount::start(&cluster, "--format");
    let (device, guard) = (killed.device(), killed.child("sh").unwrap());
    let _holder = hold(&cluster, &device.path, "holder.log");
    crate::harness::succeed(as_root("losetup").arg("--detach").arg(&device.path));
    killed.signal("STOP");
    kill(&guard);
    await_end(&guard);
    killed.signal("KILL");
    killed.process.wait();
    drop(killed);
    let setting = device.read("queue/write_cache");
    let undo = r#"echo write back > "/sys/block/${0#/dev/}/queue/write_cache""#;
    crate::harness::succeed(as_root("sh").args(["-c", undo]).arg(&device.path));
    assert_eq!(setting, "write back", "its next user would lose its flushes");
}

/// The device's next user would lose its flushes.
#[test]
fn the_device_is_write_through_only_until_the_mount_ends_however_it_does() {
    let cluster = cluster();
    for (victim, signal) in [("mount", "TERM"), ("mount", "KILL"), ("guard", "KILL")] {
        let mut mount = Mount::start(&cluster, "--format --force");
        let device = mount.device();
        assert_eq!(device.read("queue/write_cache"), "write through");
        assert_eq!(device.read("queue/wbt_lat_usec"), "0");
        let _holder = hold(&cluster, &device.path, &format!("holder-{victim}-{signal}.log"));
        match victim {
            "guard" => kill(&mount.child("sh").unwrap()),
            _ => mount.signal(signal),
        }
        mount.process.wait();
        wait_until("the setting is undone", || device.read("queue/write_cache") == "write back");
    }
}

#[test]
fn a_mount_frees_the_device_of_one_that_was_killed_with_its_guard_and_no_other() {
    let (cluster, neighbour) = (cluster(), cluster());
    let (mut killed, alive) = (Mount::start(&cluster, "--format"), Mount::start(&neighbour, "--format"));
    let (device, guard) = (killed.device(), killed.child("sh").unwrap());
    killed.signal("STOP");
    kill(&guard);
    await_end(&guard);
    killed.signal("KILL");
    killed.process.wait();
    drop(killed);
    let _next = Mount::start(&cluster, "--force");
    device.await_release();
    assert_eq!(alive.device().read("queue/write_cache"), "write through");
}

/// Bug 779.
#[test]
fn a_request_to_reload_may_go_to_all_its_processes() {
    let cluster = cluster();
    let mut mount = Mount::start(&cluster, "--format --on-fence wait");
    let first = mount.gateway();
    crate::harness::succeed(
        as_root("sh").args(["-c", &format!("kill -USR1 {}", mount.children().join(" "))]),
    );
    mount.signal("USR1");
    await_end(&first);
    mount.save("later", &noise()).unwrap();
    mount.signal("TERM");
    mount.ends(true, "");
}

/// Bug 782.
#[test]
fn a_reload_follows_the_link_by_which_the_mount_was_found_in_the_path() {
    let (cluster, directory) = (cluster(), tempfile::tempdir().unwrap());
    let link = directory.path().join("parvol");
    symlink(PARVOL, &link).unwrap();
    let mut command = as_root("env");
    command.arg(format!("PATH={}:/usr/bin:/bin", directory.path().display())).arg("parvol");
    let mut mount = Mount::begin_with(command, &cluster, "--format");
    mount.await_mount();
    fs::remove_file(&link).and_then(|()| symlink("/bin/false", &link)).unwrap();
    assert!(!reloads(&mount), "it ran the old program");
}

/// Bug 782.
#[test]
fn a_snapshot_that_is_mounted_with_a_read_only_credential_can_be_reloaded() {
    let cluster = crate::cluster_with("--tls");
    let _owner = Mount::start(&cluster, "--format");
    cluster.run("snapshot create db@first");
    let (_, config) = crate::issue(&cluster, "--read-only");
    let mut mount = Mount::begin_named(as_root(PARVOL), &cluster, "db@first", &config);
    mount.await_words("is mounted at");
    assert!(reloads(&mount), "{}", mount.process.log());
}

/// Bug 873.
#[test]
fn a_reload_is_refused_while_etcd_is_at_its_quota() {
    let etcd = crate::harness::Etcd::start_with_flags(&["--quota-backend-bytes=4000000"]);
    let cluster = crate::cluster_with(&format!("--etcd {}", etcd.urls()));
    let mount = Mount::start(&cluster, "--format");
    let first = mount.gateway();
    crate::harness::etcd_quota::fill(&etcd);
    mount.signal("USR1");
    wait_until("it has tried", || !first.exists() || mount.process.log().contains("was not replaced"));
    assert!(first.exists() && mount.process.log().contains("quota"), "{}", mount.process.log());
    mount.save("later", &noise()).unwrap();
}

/// Asks for the mount's first reload, and gives whether that replaced the gateway.
fn reloads(mount: &Mount) -> bool {
    mount.signal("USR1");
    let has_said = |words| mount.process.log().contains(words);
    wait_until("it has tried", || has_said("is the gateway now") || has_said("was not replaced"));
    has_said("is the gateway now")
}
