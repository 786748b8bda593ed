//! Mounting a snapshot of a file system that was in use.

use super::*;

fn mount_snapshot(cluster: &Cluster, name: &str) -> Mount {
    let mut mount = Mount::begin_named(as_root(PARVOL), cluster, name, "");
    mount.await_words("is mounted at");
    mount
}

fn with_files() -> (Cluster, Mount) {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 256M --chunk-size 64M");
    let live = Mount::start(&cluster, "--format");
    // Only the journal knows of these files for now.
    (0..20u8).for_each(|number| drop(live.save(&number.to_string(), &[number; 50_000]).unwrap()));
    cluster.run("snapshot create db@then");
    (0..20u8).for_each(|number| drop(live.save(&number.to_string(), b"later").unwrap()));
    (cluster, live)
}

#[test]
fn its_journal_is_replayed_in_memory_that_outlives_the_gateway_and_nothing_can_be_written() {
    let (cluster, live) = with_files();
    let mut mount = mount_snapshot(&cluster, "db@then");
    mount.kill_gateway();
    (0..20u8).for_each(|number| assert!(mount.load(&number.to_string()) == [number; 50_000]));
    assert_eq!(mount.save("new", b"x").unwrap_err().kind(), std::io::ErrorKind::ReadOnlyFilesystem);
    let write =
        format!("mount -o remount,rw '{0}' && echo x > '{0}/new' && sync '{0}/new'", mount.point.display());
    assert!(!as_root("sh").args(["-c", &write]).output().unwrap().status.success());
    assert_eq!(live.load("0"), b"later");
    mount.signal("TERM");
    mount.process.wait();

    let mut again = mount_snapshot(&cluster, "db@then");
    assert!(again.load("7") == [7; 50_000] && !again.point.join("new").exists());
    again.signal("TERM");
    again.process.assert_succeeds();
    cluster.run("volume verify db");
}

#[test]
fn a_mount_ends_when_its_snapshot_is_deleted_although_the_name_is_used_again() {
    let (cluster, _live) = with_files();
    let mut mount = mount_snapshot(&cluster, "db@then");
    let gateway = mount.gateway();
    succeed(as_root("kill").arg("-STOP").arg(gateway.file_name().unwrap()));
    cluster.run("snapshot delete db@then --yes");
    cluster.run("snapshot create db@then");
    mount.kill_gateway();
    mount.ends(false, "snapshot db@then has been deleted");
}

#[test]
fn what_would_change_a_snapshot_is_refused_at_once() {
    let cluster = Cluster::start("");
    for arguments in ["--format", "--force", "-o noatime,rw"] {
        Mount::begin_named(as_root(PARVOL), &cluster, "db@then", arguments).ends(false, "is a snapshot");
    }
}
