//! Snapshots of several volumes are one instant, and are backed up and restored together (C21).

use crate::clients::script;
use crate::harness::{Attachment, Cluster, Process, Signal, succeed, wait_until};

pub fn with_two_volumes(arguments: &str) -> Cluster {
    let cluster = Cluster::start(arguments);
    for name in ["db", "wal"] {
        cluster.run(&format!("volume create {name} --size 192M --chunk-size 64M"));
    }
    cluster
}

/// Has a gateway for each volume, and a client that counts on both.
pub struct Counter {
    gateways: [Attachment; 2],
    client: Process,
}

impl Counter {
    pub fn start(cluster: &Cluster) -> Self {
        let gateways = ["db", "wal"].map(|name| cluster.attach(name, ""));
        std::fs::remove_file(cluster.path("stop")).ok();
        let mut command = script("two_volumes.py");
        command.arg(cluster.path("stop")).args(gateways.iter().map(|it| &it.uri));
        let client =
            Process::spawn(&mut command, cluster.path(&format!("counter-{}.log", rand::random::<u32>())));
        wait_until("it counts", || client.log().contains("counting"));
        Self { gateways, client }
    }

    pub fn stop(mut self, cluster: &Cluster) {
        std::fs::write(cluster.path("stop"), "").unwrap();
        self.client.assert_succeeds();
        self.gateways.iter_mut().for_each(|it| it.process.stop());
    }
}

/// The count in two volumes or snapshots, which must be those of one instant.
#[track_caller]
pub fn count_in(cluster: &Cluster, names: [&str; 2]) -> u64 {
    let mut gateways = names.map(|name| cluster.attach(name, ""));
    let counts = succeed(script("two_volumes.py").arg("read").args(gateways.iter().map(|it| &it.uri)));
    gateways.iter_mut().for_each(|it| it.process.stop());
    let counts = Vec::from_iter(counts.split_whitespace().map(|it| it.parse::<u64>().unwrap()));
    assert!([counts[1], counts[1] + 1].contains(&counts[0]), "{names:?} are two instants: {counts:?}");
    counts[0]
}

#[test]
fn snapshots_that_are_taken_together_are_one_instant_and_are_restored_as_one() {
    let cluster = with_two_volumes("--tls");
    let counter = Counter::start(&cluster);
    (0..6).for_each(|n| _ = cluster.run(&format!("snapshot create db@{n} wal@{n}")));
    counter.stop(&cluster);
    let counts =
        Vec::from_iter((0..6).map(|n| count_in(&cluster, [&format!("db@{n}"), &format!("wal@{n}")])));
    assert!(counts.is_sorted() && counts[0] < counts[5], "{counts:?}");
    assert_eq!(cluster.json("snapshot list db")[0]["group"][0], "wal@0");

    let url = format!("file://{}", cluster.path("backups").display());
    assert_eq!(cluster.json(&format!("backup create db@4 --to {url}"))[1]["name"], "wal@4");
    assert_eq!(cluster.json(&format!("backup create wal@5 --alone --to {url}"))["base"], "wal@4");
    for (backups, words) in [
        ("db@4 db2 wal@5 wal2", "not taken together"),
        ("db@4 db2 db@5 wal2", "db@5"),
        ("db@4 db2 wal@4 db2", "two backups"),
        ("db@4 db2 wal@4", "a new volume after each"),
    ] {
        assert!(cluster.fail(&format!("backup restore {backups} --from {url}")).contains(words), "{backups}");
    }
    assert_eq!(cluster.json("volume list").as_array().unwrap().len(), 2);
    cluster.run(&format!("backup restore db@4 db2 wal@4 wal2 --from {url}"));
    assert_eq!(count_in(&cluster, ["db2", "wal2"]), counts[4]);
    let half = cluster.command(&format!("backup restore wal@5 half --from {url}")).output().unwrap();
    assert!(
        half.status.success() && String::from_utf8_lossy(&half.stderr).contains("taken together with db@5")
    );
}

#[test]
fn if_a_part_fails_there_is_no_snapshot() {
    let cluster = with_two_volumes("");
    cluster.run("snapshot create wal@taken");
    for (names, words) in [
        ("db@a db@b", "each of another volume"),
        ("db@a other@a", "no volume named other"),
        ("db@taken wal@taken", "wal@taken exists"),
    ] {
        assert!(cluster.fail(&format!("snapshot create {names}")).contains(words), "{names}");
    }
    let mut gateway = cluster.attach("wal", "");
    gateway.process.signal(Signal::STOP);
    cluster.fail("snapshot create db@a wal@a");
    wait_until("nothing of it is left", || cluster.json("snapshot list").as_array().unwrap().len() == 1);
    gateway.process.signal(Signal::CONT);
    wait_until("its owner is heard", || cluster.json("volume show wal")["gateway"] != "silent");
    cluster.run("snapshot create db@a wal@a");
}

#[test]
fn a_restore_of_a_group_that_has_failed_in_its_second_volume_is_repeated_as_typed() {
    assert_a_restore_is_repeated(|_| {});
}

/// Bug 2625.
#[test]
fn a_restore_of_a_group_is_repeated_after_a_recovery_of_the_metadata() {
    assert_a_restore_is_repeated(crate::fills::recover);
}

fn assert_a_restore_is_repeated(meanwhile: fn(&mut Cluster)) {
    let mut cluster = with_two_volumes("");
    Counter::start(&cluster).stop(&cluster);
    cluster.run("snapshot create db@a wal@a");
    let url = format!("file://{}", cluster.path("backups").display());
    cluster.run(&format!("backup create db@a --to {url}"));
    assert!(cluster.fail(&format!("backup restore db@a db2 wal@a wal --from {url}")).contains("wal exists"));
    assert!(cluster.api().volume("db2").is_err());

    let restore = format!("backup restore db@a db2 wal@a wal2 --from {url} --log error");
    let (data, away) = (cluster.path("backups/wal/segments"), cluster.path("away"));
    std::fs::rename(&data, &away).unwrap();
    assert!(cluster.fail(&restore).contains("wal2 stays unusable"));
    std::fs::rename(away, data).unwrap();
    meanwhile(&mut cluster);
    let restored = cluster.json(&restore);
    assert!(restored[0]["written_bytes"] == 0 && restored[1]["written_bytes"] != 0, "{restored}");
    cluster.run(&restore);
    assert!(
        cluster.fail(&format!("backup restore db@a wal2 wal@a db2 --from {url}")).contains("wal2 exists")
    );
    assert_eq!(count_in(&cluster, ["db2", "wal2"]), count_in(&cluster, ["db@a", "wal@a"]));
    assert!(cluster.fail(&restore).contains("db2 exists"), "it may have been written since");
}
