//! Metadata that is damaged, old or lost, and `parvol manager recover` (C16).

mod harness;
mod renames;
mod returning_nodes;

use std::fs;
use std::time::Duration;

use harness::{Attachment, Cluster, Etcd, Process, Signal, qemu_io, wait_until};
use parvol_api::remote::Managers;
use parvol_api::{Health, WatchCursor};
use parvol_manager::metadata::{self, MetadataStore, Op, Transaction};
use parvol_types::NodeId;
use serde_json::Value;

const SMALL: &str = "--size 64M --chunk-size 64M";

impl Cluster {
    fn back_up_metadata(&mut self) -> Vec<u8> {
        self.signal("manager", Signal::TERM);
        let backup = fs::read(self.path("manager.redb")).unwrap();
        self.restart("manager");
        self.wait_healthy();
        backup
    }

    fn restore_metadata(&mut self, backup: &[u8]) {
        self.signal("manager", Signal::KILL);
        fs::write(self.path("manager.redb"), backup).unwrap();
        self.restart("manager");
    }

    #[track_caller]
    fn wait_for_problem(&self, words: &str) {
        self.wait_for_status(words, |status| {
            status["health"] != "ok" && status["problems"].to_string().contains(words)
        });
    }

    /// Stops the manager if it runs, and starts it again afterwards.
    #[track_caller]
    fn recover(&mut self, arguments: &str) -> Value {
        if self.pid("manager").is_some() {
            self.signal("manager", Signal::TERM);
        }
        let found = self
            .json(&format!("manager recover --config {} {arguments}", self.path("manager.toml").display()));
        self.restart("manager");
        found
    }

    #[track_caller]
    fn fail_to_recover(&self) -> String {
        self.fail(&format!("manager recover --wait 5s --config {}", self.path("manager.toml").display()))
    }

    fn fail_to_attach(&self, arguments: &str) -> String {
        self.fail(&format!("attach {arguments} --socket {}", self.path("unused.sock").display()))
    }

    fn lose_metadata(&self) {
        self.signal("manager", Signal::KILL);
        fs::remove_file(self.path("manager.redb")).unwrap();
    }

    /// The nodes of one chunk of the volume `db`.
    fn holders(&self, chunk: usize) -> Vec<String> {
        let ids = &self.json("volume show db")["chunks"][chunk]["replicas"];
        ids.as_array().unwrap().iter().map(|id| format!("node-{id}")).collect()
    }

    fn managers(&self) -> Managers {
        let config = fs::read_to_string(self.path("client.toml")).unwrap();
        Managers::new(vec![config.split('"').nth(1).unwrap().into()]).with_retry_for(Duration::from_secs(60))
    }

    fn replicas(&self) -> u64 {
        self.json("node list").as_array().unwrap().iter().map(|node| node["replicas"].as_u64().unwrap()).sum()
    }
}

/// The new owner's first command has the number that the old owner's first had.
#[track_caller]
fn take_over_and_overwrite(cluster: &Cluster, options: &str) -> Attachment {
    let owner = cluster.attach("db", &format!("--force {options}"));
    qemu_io(&owner.uri, &["write -P 0x22 0 4k", "read -P 0x22 0 4k", "read -P 0x11 4k 4k"]);
    owner
}

#[test]
fn a_flipped_bit_in_the_last_commit_does_not_repeat_an_epoch() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    let mut owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 0x11 0 4k", "write -P 0x11 4k 4k"]);
    let name = cluster.json("volume show db")["owner"].as_str().unwrap().to_owned();
    cluster.signal("manager", Signal::KILL);
    owner.process.signal(Signal::KILL);
    let mut file = fs::read(cluster.path("manager.redb")).unwrap();
    let at = file.windows(name.len()).position(|bytes| bytes == name.as_bytes()).unwrap();
    file[at] ^= 1;
    fs::write(cluster.path("manager.redb"), &file).unwrap();

    let run = format!("manager run --config {}", cluster.path("manager.toml").display());
    let mut manager = harness::Process::spawn(&mut cluster.command(&run), cluster.path("damaged.log"));
    assert!(!manager.wait().success());
    assert!(manager.log().contains("damaged") && manager.log().contains("parvol manager recover"));
    cluster.recover("");
    assert!(cluster.path("manager.redb.before-recovery").exists());
    take_over_and_overwrite(&cluster, "");
}

#[test]
fn a_file_that_makes_redb_panic_is_refused_and_rebuilt() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    qemu_io(&cluster.attach("db", "").uri, &["write -P 0x11 0 8k"]);
    cluster.signal("manager", Signal::TERM);
    let mut file = fs::read(cluster.path("manager.redb")).unwrap();
    // The offsets at the head of every page.
    file.chunks_mut(4096).skip(1).for_each(|page| page[4..12].fill(0xff));
    fs::write(cluster.path("manager.redb"), &file).unwrap();
    let copy = cluster.path("copy.redb");
    fs::write(&copy, &file).unwrap();
    assert!(std::panic::catch_unwind(|| metadata::Embedded::open(&copy)).is_err());

    let run = format!("manager run --config {}", cluster.path("manager.toml").display());
    assert!(cluster.fail(&run).contains("parvol manager recover"));
    cluster.recover("");
    take_over_and_overwrite(&cluster, "");
}

#[test]
fn old_metadata_gives_out_no_epoch_and_leaves_the_owner_working() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    let backup = cluster.back_up_metadata();
    let owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 0x11 0 4k", "write -P 0x11 4k 4k"]);
    cluster.restore_metadata(&backup);

    cluster.wait_for_problem("the metadata is older");
    assert!(cluster.fail_to_attach("db --force").contains("parvol manager recover"));
    assert!(cluster.fail("volume delete db --force --yes").contains("parvol manager recover"));
    qemu_io(&owner.uri, &["write -P 0x33 8k 4k"]);
    cluster.recover("");
    cluster.wait_healthy();
    qemu_io(&owner.uri, &["read -P 0x33 8k 4k"]);
    assert!(cluster.fail_to_attach("db").contains("is attached by process"));
    take_over_and_overwrite(&cluster, "");
}

/// The volume `db` is attached while no node hears the manager, whose metadata then goes back.
fn with_an_owner_that_only_the_logs_remember() -> (Cluster, Attachment) {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    cluster.wait_healthy();
    let restart_nodes = |cluster: &mut Cluster, from: &str, to: &str| {
        for node in ["node-1", "node-2", "node-3"] {
            let path = cluster.path(&format!("{node}.toml"));
            cluster.signal(node, Signal::KILL);
            fs::write(&path, fs::read_to_string(&path).unwrap().replace(from, to)).unwrap();
            cluster.restart(node);
        }
    };
    let elsewhere = "managers = [\"127.0.0.1:1\"] # [";
    restart_nodes(&mut cluster, "managers = [", elsewhere);
    let backup = fs::read(cluster.path("manager.redb")).unwrap();
    let owner = cluster.attach("db", "--force");
    qemu_io(&owner.uri, &["write -P 0x11 0 4k", "write -P 0x11 4k 4k"]);
    cluster.restore_metadata(&backup);
    restart_nodes(&mut cluster, elsewhere, "managers = [");
    cluster.wait_for_status("the nodes report", |status| status["nodes"]["up"] == 3);
    (cluster, owner)
}

#[test]
fn an_owner_that_only_the_logs_remember_is_shown_and_can_be_detached() {
    let (cluster, owner) = with_an_owner_that_only_the_logs_remember();
    let volume = &cluster.json("volume list")[0];
    assert!(volume["owner"].is_string() && volume["epoch"]["number"] == 1, "{volume}");
    cluster.wait_healthy();
    assert!(cluster.fail("volume detach db").contains("is running"));
    qemu_io(&owner.uri, &["write -P 0x11 0 4k"]);

    assert!(cluster.fail("volume detach db --force").contains("may be a mount"));
    cluster.run("volume detach db --force --host-is-off");
    assert!(!harness::try_qemu_io(&owner.uri, &["write -P 0x22 0 4k"]));
    qemu_io(&cluster.attach("db", "").uri, &["read -P 0x11 0 8k"]);
}

#[test]
fn an_epoch_that_only_the_logs_remember_is_not_repeated() {
    let (cluster, owner) = with_an_owner_that_only_the_logs_remember();
    drop(owner);
    assert!(cluster.fail_to_attach("db --force").contains("may be a mount"));
    take_over_and_overwrite(&cluster, "--host-is-off");
    assert_eq!(cluster.json("volume show db")["epoch"]["number"], 2);
}

/// Bug 1961.
#[test]
fn a_change_succeeds_only_if_it_would_outlast_the_metadata() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    let nodes = cluster.holders(0);
    nodes.iter().for_each(|node| cluster.signal(node, Signal::KILL));
    assert!(cluster.fail("volume set db --iops 5000").contains("a loss of the metadata would undo it"));

    nodes.iter().for_each(|node| cluster.restart(node));
    cluster.run("volume set db --iops 7000");
    cluster.lose_metadata();
    cluster.recover("");
    assert_eq!(cluster.json("volume show db")["limits"]["iops"], 7000);
}

#[test]
fn old_metadata_gives_a_new_volume_none_of_anothers_data() {
    let mut cluster = Cluster::start("");
    let backup = cluster.back_up_metadata();
    cluster.run(&format!("volume create secret {SMALL}"));
    let owner = cluster.attach("secret", "");
    qemu_io(&owner.uri, &["write -P 2 0 1M"]);
    cluster.restore_metadata(&backup);

    cluster.wait_for_problem("the metadata is older");
    assert!(cluster.fail(&format!("volume create new {SMALL}")).contains("parvol manager recover"));
    cluster.recover("");
    cluster.wait_healthy();
    cluster.run(&format!("volume create new {SMALL}"));
    qemu_io(&cluster.attach("new", "").uri, &["read -P 0 0 1M"]);
    qemu_io(&cluster.attach("secret", "--force").uri, &["read -P 2 0 1M"]);
}

#[test]
fn lost_metadata_is_rebuilt_over_tls_with_a_node_down() {
    let mut cluster = Cluster::start("--tls --nodes 4");
    cluster.run("volume create db --size 100M --chunk-size 64M");
    cluster.run(&format!("volume create gone {SMALL}"));
    cluster.run("volume set db --iops 50000");
    cluster.run("volume resize db --size 300M");
    let owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 0x11 0 8k", "write -P 5 299M 1M"]);
    cluster.wait_healthy();
    let describe = |cluster: &Cluster| {
        let volume = cluster.json("volume show db");
        let members: Vec<_> =
            volume["chunks"].as_array().unwrap().iter().map(|it| it["replicas"].clone()).collect();
        (["id", "size", "chunk_size", "epoch", "owner", "limits"].map(|field| volume[field].clone()), members)
    };
    let before = describe(&cluster);
    cluster.signal("node-4", Signal::KILL);
    cluster.signal("manager", Signal::KILL);
    fs::remove_file(cluster.path("manager.redb")).unwrap();
    cluster.restart("manager");

    cluster.wait_for_problem("the metadata is empty, but node");
    assert!(cluster.fail("volume list").contains("parvol manager recover"));
    let found = cluster.recover("--wait 5s");
    assert_eq!(found["found"]["silent_nodes"], serde_json::json!([4]));
    assert_eq!(describe(&cluster), before);
    qemu_io(&owner.uri, &["read -P 5 299M 1M"]);
    let _new_owner = take_over_and_overwrite(&cluster, "");
    cluster.run("volume delete gone --yes");
    cluster.restart("node-4");
    cluster.wait_healthy();
    assert_eq!(cluster.replicas(), 15);
    cluster.run("volume verify db");
    assert_eq!(cluster.recover("")["rebuilt"], false);
}

#[test]
fn a_volume_whose_nodes_all_missed_a_recovery_is_kept_for_the_next() {
    let mut cluster = Cluster::start("--nodes 6");
    cluster.run(&format!("volume create db {SMALL}"));
    qemu_io(&cluster.attach("db", "").uri, &["write -P 0x11 0 8k"]);
    cluster.wait_healthy();
    let holders = cluster.holders(0);
    holders.iter().for_each(|node| cluster.signal(node, Signal::KILL));
    cluster.signal("manager", Signal::KILL);
    fs::remove_file(cluster.path("manager.redb")).unwrap();

    assert_eq!(cluster.recover("")["found"]["volumes"], serde_json::json!([]));
    holders.iter().for_each(|node| cluster.restart(node));
    cluster.wait_for_problem("a volume that the last recovery did not find");
    cluster.recover("");
    take_over_and_overwrite(&cluster, "");
}

#[test]
fn records_in_etcd_that_go_back_or_are_damaged_are_rebuilt() {
    let etcd = Etcd::start(1);
    let mut cluster = Cluster::start(&format!("--etcd {}", etcd.urls()));
    let config = fs::read_to_string(cluster.path("manager.toml")).unwrap();
    let prefix = config
        .lines()
        .find(|line| line.starts_with("etcd_prefix"))
        .map_or("/parvol", |line| line.split('"').nth(1).unwrap());
    let store = metadata::Etcd::new(&[etcd.urls()], prefix, None);
    let put = |ops| store.commit(&Transaction { guards: Vec::new(), ops }).unwrap().unwrap();
    cluster.run(&format!("volume create db {SMALL}"));
    cluster.wait_healthy();
    let backup = [store.scan("state/").unwrap(), store.scan("head").unwrap()].concat();
    let owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 0x11 0 8k"]);
    cluster.run("volume resize db --size 128M");
    wait_until("the owner has the new chunk", || harness::try_qemu_io(&owner.uri, &["write -P 5 127M 1M"]));

    // The manager goes on running, and must find out with its next decision.
    put(vec![Op::Clear("state/".into()), Op::Put("head".into(), Vec::new())]);
    put(backup.into_iter().map(|entry| Op::Put(entry.key, entry.value)).collect());
    cluster.fail(&format!("volume create new {SMALL}"));
    cluster.wait_for_problem("the metadata is older");
    cluster.recover("");
    assert_eq!(cluster.json("volume show db")["size"], 128 << 20);

    cluster.signal("manager", Signal::TERM);
    let mut record = store.scan("state/volume/").unwrap().remove(0);
    *record.value.last_mut().unwrap() ^= 1;
    put(vec![Op::Put(record.key, record.value)]);
    cluster.restart("manager");
    assert!(cluster.fail("status").contains("parvol manager recover"));
    assert!(cluster.fail("status --json").contains("parvol manager recover"));
    cluster.recover("");
    qemu_io(&owner.uri, &["read -P 5 127M 1M"]);
    take_over_and_overwrite(&cluster, "");
}

#[test]
fn a_deleted_volume_that_a_recovery_finds_does_not_get_its_name_back() {
    let mut cluster = Cluster::start("--nodes 6");
    cluster.run(&format!("volume create db {SMALL}"));
    qemu_io(&cluster.attach("db", "").uri, &["write -P 1 0 8k"]);
    let holders = cluster.holders(0);
    holders.iter().for_each(|node| cluster.signal(node, Signal::TERM));
    cluster.run("volume delete db --force --yes");
    cluster.run(&format!("volume create db {SMALL}"));
    qemu_io(&cluster.attach("db", "").uri, &["write -P 2 0 8k"]);
    cluster.lose_metadata();
    holders.iter().for_each(|node| cluster.restart(node));

    let found = cluster.recover("");
    qemu_io(&cluster.attach("db", "--force").uri, &["read -P 2 0 8k"]);
    assert_eq!(found["found"]["renamed_volumes"].as_array().unwrap().len(), 1);
}

#[test]
fn an_attached_volume_whose_nodes_missed_a_recovery_goes_on_working() {
    let mut cluster = Cluster::start("--nodes 6");
    cluster.run(&format!("volume create db {SMALL}"));
    let owner = cluster.attach("db", "");
    let holders = cluster.holders(0);
    cluster.lose_metadata();
    holders.iter().for_each(|node| cluster.signal(node, Signal::KILL));
    cluster.recover("");
    holders.iter().for_each(|node| cluster.restart(node));
    cluster.wait_for_status("the nodes report", |status| status["nodes"]["up"] == 6);

    let holder = NodeId(holders[0].trim_start_matches("node-").parse().unwrap());
    let (_, node_spec) = cluster.managers().node_spec(holder, WatchCursor::default()).unwrap().unwrap();
    assert!(node_spec.peers.is_empty() && node_spec.keep_peers);
    qemu_io(&owner.uri, &["write -P 1 0 8k", "read -P 1 0 8k"]);
}

#[test]
fn a_chunk_that_a_recovery_did_not_find_is_not_blamed_on_other_disks() {
    let mut cluster = Cluster::start("--nodes 6");
    cluster.run("volume create db --size 128M --chunk-size 64M");
    cluster.wait_healthy();
    let holders = cluster.holders(1);
    cluster.lose_metadata();
    holders.iter().for_each(|node| cluster.signal(node, Signal::KILL));
    cluster.recover("--wait 5s");

    cluster.wait_for_problem("Chunk db/1 is on no node that reported");
    let status = cluster.json("status");
    assert!(!status["problems"].to_string().contains("disk") && status["repair"].is_null(), "{status}");
}

#[test]
fn old_metadata_calls_every_volume_unknown() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    let backup = cluster.back_up_metadata();
    cluster.restore_metadata(&backup);
    cluster.wait_for_problem("the metadata is older");
    assert_eq!(cluster.json("status")["chunks"]["unknown"], 1);
    let overview = cluster.managers().overview().unwrap();
    assert_eq!(overview.volumes[0].volume.health, Health::Unknown);
}

#[test]
fn a_node_that_starts_during_a_needless_recovery_serves_afterwards() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    cluster.wait_healthy();
    cluster.signal("node-2", Signal::TERM);
    cluster.signal("manager", Signal::TERM);
    cluster.restart("node-2");
    let found = cluster.json(&format!("manager recover --config {}", cluster.path("manager.toml").display()));
    assert_eq!(found["rebuilt"], false);
    cluster.restart("manager");
    cluster.wait_healthy();
}

#[test]
fn metadata_that_is_lost_while_every_node_is_stopped_is_noticed_and_rebuilt() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    qemu_io(&cluster.attach("db", "").uri, &["write -P 0x11 0 8k"]);
    let nodes = ["node-1", "node-2", "node-3"];
    nodes.iter().for_each(|node| cluster.signal(node, Signal::TERM));
    cluster.lose_metadata();
    cluster.restart("manager");
    nodes.iter().for_each(|node| cluster.restart(node));
    cluster.wait_for_problem("the metadata is empty, but node");
    cluster.recover("");
    take_over_and_overwrite(&cluster, "");
}

#[test]
fn detach_spares_a_running_owner_that_a_new_manager_has_not_heard_yet() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    let mut owner = cluster.attach("db", "");
    owner.process.signal(Signal::STOP);
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    cluster.wait_for_problem("has not reported");
    let mut detach =
        harness::Process::spawn(&mut cluster.command("volume detach db"), cluster.path("detach.log"));
    wait_until("detach has had its first look", || {
        detach.log().contains("does not report") || !detach.is_running()
    });
    owner.process.signal(Signal::CONT);
    assert!(!detach.wait().success());
    qemu_io(&owner.uri, &["write -P 1 0 4k"]);
}

#[test]
fn a_recovery_names_what_the_old_metadata_has_and_it_did_not_find() {
    let mut cluster = Cluster::start("--nodes 6");
    cluster.run(&format!("volume create db {SMALL}"));
    let holders = cluster.holders(0);
    let backup = cluster.back_up_metadata();
    holders.iter().for_each(|node| cluster.signal(node, Signal::KILL));
    cluster.restore_metadata(&backup);
    cluster.wait_for_problem("the metadata is older");

    let found = &cluster.recover("--wait 5s")["found"];
    let silent = found["silent_nodes"].as_array().unwrap().iter().map(|id| format!("node-{id}"));
    assert_eq!(Vec::from_iter(silent), holders);
    assert_eq!(found["missing_volumes"], serde_json::json!(["db"]));
}

#[test]
fn a_recovery_does_not_replace_the_metadata_of_another_cluster() {
    let (mut other, cluster) = (Cluster::start(""), Cluster::start(""));
    other.run(&format!("volume create db {SMALL}"));
    other.signal("manager", Signal::TERM);
    cluster.signal("manager", Signal::TERM);
    fs::rename(other.path("manager.redb"), cluster.path("manager.redb")).unwrap();

    assert!(cluster.fail_to_recover().contains("another cluster"));
    fs::rename(cluster.path("manager.redb"), other.path("manager.redb")).unwrap();
    other.restart("manager");
    other.run("volume show db");
}

#[test]
fn a_second_recovery_keeps_the_file_that_the_first_saved() {
    let mut cluster = Cluster::start("");
    for damaged in ["first", "second"] {
        cluster.signal("manager", Signal::TERM);
        fs::write(cluster.path("manager.redb"), damaged).unwrap();
        cluster.recover("");
        cluster.wait_healthy();
    }
    let saved = |name| fs::read_to_string(cluster.path(name)).unwrap();
    assert_eq!(saved("manager.redb.before-recovery"), "first");
    assert_eq!(saved("manager.redb.before-recovery-2"), "second");
}

#[test]
fn a_file_that_cannot_be_opened_is_not_taken_for_a_damaged_one() {
    let cluster = Cluster::start("");
    let path = cluster.path("manager.redb");
    cluster.signal("manager", Signal::TERM);
    let in_use = metadata::Embedded::open(&path).unwrap();
    assert!(cluster.fail_to_recover().contains("another process has"));
    drop(in_use);

    // Unlike a permission, these errors also stop root.
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(cluster.fail_to_recover().contains("cannot open"));
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(cluster.fail_to_recover().contains("cannot open"));
    assert!(!cluster.path("manager.redb.before-recovery").exists());
}

#[test]
fn a_volume_is_attached_at_a_new_manager_while_a_move_of_its_first_chunk_has_lost_two_nodes() {
    let mut cluster = Cluster::start("--nodes 4");
    cluster.run(&format!("volume create db {SMALL}"));
    let mut owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 0x11 0 8k"]);
    owner.process.stop();
    cluster.wait_healthy();
    let holders = cluster.holders(0);
    let newcomer = (1..=4).map(|id| format!("node-{id}")).find(|it| !holders.contains(it)).unwrap();

    // The manager takes a paused node to be up for a few seconds, so the move begins and cannot end.
    cluster.signal(&newcomer, Signal::STOP);
    cluster.run(&format!("node drain {} --no-wait", &holders[0]["node-".len()..]));
    wait_until("the move has begun", || cluster.holders(0) != holders);
    cluster.signal(&newcomer, Signal::KILL);
    cluster.signal(&holders[1], Signal::KILL);
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");

    let _owner = take_over_and_overwrite(&cluster, "");
}

/// A small file system, for as long as this lives.
struct Tmpfs(std::path::PathBuf);

impl Drop for Tmpfs {
    fn drop(&mut self) {
        harness::as_root("umount").arg("--lazy").arg(&self.0).output().unwrap();
    }
}

#[test]
fn a_manager_works_again_by_itself_once_its_file_system_has_room() {
    let mut cluster = Cluster::start("");
    let small = Tmpfs(cluster.path("small"));
    fs::create_dir(&small.0).unwrap();
    harness::succeed(harness::as_root("mount").args(["-t", "tmpfs", "-o", "size=8m", "none"]).arg(&small.0));
    cluster.run("volume create kept --size 64M");
    cluster.signal("manager", Signal::TERM);
    fs::copy(cluster.path("manager.redb"), small.0.join("manager.redb")).unwrap();
    let config = fs::read_to_string(cluster.path("manager.toml")).unwrap();
    fs::write(cluster.path("manager.toml"), config.replace("manager.redb", "small/manager.redb")).unwrap();
    cluster.restart("manager");
    cluster.wait_healthy();

    fs::write(small.0.join("junk"), vec![1; 8 << 20]).unwrap_err();
    let succeeds = |arguments: &str| cluster.command(arguments).output().unwrap().status.success();
    let create = |number| succeeds(&format!("volume create v{number} --size 1G --chunk-size 64M"));
    assert!(!(0..100).all(create), "the manager needed no space");
    fs::remove_file(small.0.join("junk")).unwrap();
    wait_until("the manager answers again", || succeeds("volume show kept"));
    cluster.run("volume create later --size 64M");
    cluster.wait_healthy();
}

#[test]
fn an_idle_manager_says_that_it_has_lost_etcd() {
    let mut etcd = harness::Etcd::start(1);
    let cluster = Cluster::start(&format!("--etcd {}", etcd.urls()));
    cluster.wait_healthy();
    etcd.kill(0);
    cluster.wait_for_status("status tells", |status| {
        status["health"] == "degraded" && status["problems"].to_string().contains("cannot reach its metadata")
    });
    etcd.restart(0);
    wait_until("all is well", || cluster.command("status --wait 1s").output().unwrap().status.success());
}

#[test]
fn a_node_restarts_under_old_metadata_and_its_chunks_wait_for_the_third_voter() {
    let mut cluster = Cluster::start("");
    let backup = cluster.back_up_metadata();
    cluster.run(&format!("volume create db {SMALL}"));
    let owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 0x11 0 8k"]);
    cluster.wait_healthy();
    cluster.restore_metadata(&backup);
    cluster.wait_for_problem("the metadata is older");
    cluster.signal("node-3", Signal::KILL);
    cluster.signal("node-2", Signal::TERM);
    cluster.restart("node-2");
    let mut read = cluster.stalled_io(&owner, "read -P 0x11 0 8k");
    cluster.restart("node-3");
    read.assert_succeeds();
}

#[test]
fn a_node_restarts_during_a_recovery_and_its_chunks_wait_for_the_third_voter() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db {SMALL}"));
    let owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 0x11 0 8k"]);
    cluster.wait_healthy();
    ["node-3", "manager"].into_iter().for_each(|name| cluster.signal(name, Signal::KILL));
    // It goes on waiting for node 3.
    let mut command = cluster.command("manager recover --wait 1h --config");
    let _recovery = Process::spawn(command.arg(cluster.path("manager.toml")), cluster.path("recovery.log"));
    let managers = cluster.managers().with_retry_for(Duration::ZERO);
    wait_until("it has begun", || {
        managers.cluster().is_err_and(|it| it.to_string().contains("being recovered"))
    });
    cluster.signal("node-2", Signal::TERM);
    cluster.restart("node-2");
    let mut read = cluster.stalled_io(&owner, "read -P 0x11 0 8k");
    cluster.restart("node-3");
    read.assert_succeeds();
}

#[test]
fn metadata_of_another_version_is_refused_and_not_recovered_over() {
    let cluster = Cluster::start("");
    cluster.signal("manager", Signal::TERM);
    // A record with no body in format 2: the format, and the CRC-32C of the key.
    let seat = [&[2][..], &0x8720_0b65_u32.to_le_bytes()].concat();
    let open = || metadata::Embedded::open(&cluster.path("manager.redb")).unwrap();
    let ops = vec![Op::Put("seat".into(), seat)];
    open().commit(&Transaction { guards: Vec::new(), ops }).unwrap();
    let contents = || ["head", "seat", "state/"].map(|prefix| open().scan(prefix).unwrap());
    let before = contents();
    assert!(cluster.fail_to_recover().contains("another version of parvol"));
    let run = format!("manager run --config {}", cluster.path("manager.toml").display());
    assert!(cluster.fail(&run).contains("another version of parvol"));
    assert_eq!(contents(), before);
}

/// Bug 2729. Only they could tell the manager that it was resumed from an image of its memory.
#[test]
fn a_detached_volume_is_neither_taken_nor_deleted_until_its_nodes_have_answered() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M");
    cluster.run("volume create empty --size 64M");
    cluster.wait_healthy();
    cluster.signal("node-1", Signal::STOP);
    cluster.run("volume rename empty blank");
    cluster.run("volume rename blank empty");
    let before = ["db", "empty"].map(|name| cluster.json(&format!("volume show {name}"))["epoch"].clone());
    cluster.signal("node-2", Signal::STOP);
    cluster.wait_for_status("their last requests have arrived", |status| status["nodes"]["up"] == 1);
    let mut disk = cluster.begin_attach("db", "");
    let (managers, id) =
        (cluster.api().with_retry_for(Duration::ZERO), cluster.api().identify("empty").unwrap().id);
    let snapshot =
        managers.create_snapshot("empty", id, &parvol_api::CreateSnapshot { name: "a".into(), token: 1 });
    let [deletion, rename] =
        ["volume delete empty --yes", "volume rename empty new"].map(|it| cluster.fail(it));
    for refusal in [snapshot.unwrap_err().to_string(), deletion, rename] {
        assert!(refusal.contains("has not yet heard from two"), "{refusal}");
    }
    assert_eq!(
        ["db", "empty"].map(|name| cluster.json(&format!("volume show {name}"))["epoch"].clone()),
        before
    );
    ["node-1", "node-2"].iter().for_each(|node| cluster.signal(node, Signal::CONT));
    disk.wait_ready();
}
