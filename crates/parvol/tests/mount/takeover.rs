//! A mount notices a takeover, whatever state its managers, its gateway and its credential are in.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, thread};

use crate::harness::{Cluster, as_root, succeed, wait_until};
use crate::loss::{WRITE, assert_killed, python, user};
use crate::{Mount, cluster, cluster_with, issue, signal};

/// Passes connections on to the manager until `hung` is set. From then on it accepts them and passes nothing.
fn relay(manager: String, hung: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let pass = move |from: &TcpStream, to: &TcpStream| {
        let (mut from, mut to, hung) = (from.try_clone().unwrap(), to.try_clone().unwrap(), hung.clone());
        thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = from.read(&mut buffer) {
                if !hung.load(Ordering::SeqCst) {
                    to.write_all(&buffer[..length]).ok();
                }
            }
        });
    };
    thread::spawn(move || {
        while let (Ok((client, _)), Ok(server)) = (listener.accept(), TcpStream::connect(&manager)) {
            pass(&client, &server);
            pass(&server, &client);
        }
    });
    address
}

/// Copies a configuration so that it leads through a [`relay`]. Gives the option that uses the copy, and `hung`.
pub fn relayed(direct: &Path) -> (String, Arc<AtomicBool>) {
    let (hung, copy) = (Arc::<AtomicBool>::default(), direct.with_file_name("relayed.toml"));
    let mut config: toml::Table = fs::read_to_string(direct).unwrap().parse().unwrap();
    let relay = relay(config["managers"][0].as_str().unwrap().into(), hung.clone());
    config["managers"] = vec![relay.to_string()].into();
    fs::write(&copy, config.to_string()).unwrap();
    (format!("--config {}", copy.display()), hung)
}

/// The mount has so many managers that one call to them all outlasts this test. Only the nodes can tell it.
#[test]
fn an_idle_mount_notices_a_takeover_while_its_managers_hang() {
    let (cluster, hung) = (cluster(), Arc::<AtomicBool>::default());
    let direct = fs::read_to_string(cluster.path("client.toml")).unwrap();
    let mut config: toml::Table = direct.parse().unwrap();
    let relay = relay(config["managers"][0].as_str().unwrap().into(), hung.clone());
    config["managers"] = vec![relay.to_string(); 200].into();
    fs::write(cluster.path("client.toml"), config.to_string()).unwrap();
    let mount = Mount::start(&cluster, "--format");
    fs::write(cluster.path("client.toml"), direct).unwrap();
    mount.save("data", b"").unwrap();
    let mut writer = user(&cluster, python(), &mount.point, WRITE);
    // Freezing empties the journal too, so the kernel has nothing left to write.
    for step in ["--freeze", "--unfreeze"] {
        succeed(as_root("fsfreeze").arg(step).arg(&mount.point));
    }
    hung.store(true, Ordering::SeqCst);
    wait_until("its reports are missed", || cluster.json("volume show db")["gateway"] == "silent");
    let _successor = cluster.attach("db", "--force --host-is-off");
    assert_killed(&mut writer);
}

/// Bug 773. After a kill, the next gateway waits for a manager.
#[test]
fn a_mount_notices_a_takeover_while_its_gateway_is_paused_or_waits() {
    for (options, fault, managers_hang) in [("--tls", "KILL", true), ("", "STOP", true), ("", "STOP", false)]
    {
        let (cluster, hung) = (cluster_with(options), Arc::<AtomicBool>::default());
        let mut config: toml::Table =
            fs::read_to_string(cluster.path("client.toml")).unwrap().parse().unwrap();
        let relay = relay(config["managers"][0].as_str().unwrap().into(), hung.clone());
        config["managers"] = vec![relay.to_string()].into();
        fs::write(cluster.path("relayed"), config.to_string()).unwrap();
        let mut mount =
            Mount::start(&cluster, &format!("--format --config {}", cluster.path("relayed").display()));
        mount.kill_gateway();
        mount.save("data", b"").unwrap();
        let mut writer = user(&cluster, python(), &mount.point, WRITE);
        hung.store(managers_hang, Ordering::SeqCst);
        signal(&mount.gateway(), fault);
        let _successor = cluster.attach("db", "--force --host-is-off");
        assert_killed(&mut writer);
        mount.ends(false, "was fenced");
    }
}

/// Bug 773.
#[test]
fn a_revocation_stops_the_writers_unless_there_is_a_new_credential() {
    let cluster = cluster_with("--tls");
    let (first, config) = issue(&cluster, "");
    let mut mount = Mount::start(&cluster, &format!("--format {config}"));
    mount.save("data", b"").unwrap();
    let mut writer = user(&cluster, python(), &mount.point, WRITE);
    let (second, _) = issue(&cluster, "");
    cluster.run(&format!("tls revoke {first}"));
    mount.save("later", b"").unwrap();
    assert!(writer.is_running());

    cluster.run(&format!("tls revoke {second}"));
    let _successor = cluster.attach("db", "--force --host-is-off");
    assert_killed(&mut writer);
    mount.ends(false, "");
}

/// Bug 786.
#[test]
fn a_new_credential_saves_the_writers_although_the_configuration_has_gone() {
    let cluster = cluster_with("--tls");
    let (first, config) = issue(&cluster, "");
    let mut mount = Mount::start(&cluster, &format!("--format {config}"));
    mount.signal("STOP");
    issue(&cluster, "");
    fs::remove_file(cluster.path("tls/host.toml")).unwrap();
    mount.signal("CONT");
    cluster.run(&format!("tls revoke {first}"));
    // Nothing is meant to happen in this time, so there is no condition to wait for.
    thread::sleep(std::time::Duration::from_secs(3));
    mount.signal("TERM");
    mount.ends(true, "");
}

/// Bug 786.
#[test]
fn a_mount_that_reaches_no_manager_hears_of_its_revocation_from_the_nodes() {
    let (cluster, hung) = (cluster_with("--tls"), Arc::<AtomicBool>::default());
    let ((id, option), path) = (issue(&cluster, ""), cluster.path("tls/host.toml"));
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let relay = relay(config["managers"][0].as_str().unwrap().into(), hung.clone());
    config["managers"] = vec![relay.to_string()].into();
    fs::write(path, config.to_string()).unwrap();
    let mut mount = Mount::start(&cluster, &format!("--format {option}"));
    mount.save("data", b"").unwrap();
    let mut writer = user(&cluster, python(), &mount.point, WRITE);
    hung.store(true, Ordering::SeqCst);
    cluster.run(&format!("tls revoke {id}"));
    assert_killed(&mut writer);
    mount.ends(false, "revoked");
}

/// Bug 1802.
#[test]
fn a_takeover_takes_options_of_btrfs_beside_another_mount() {
    let (other, cluster) = (cluster(), Cluster::with_file_system("btrfs"));
    let _beside = Mount::start(&other, "--format");
    Mount::start(&cluster, "--force -o compress=zstd").save("data", b"kept").unwrap();
}
