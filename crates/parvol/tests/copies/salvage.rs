//! `parvol volume salvage`.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use parvol_backup::{Progress, Source};
use parvol_copy::{Doubts, Salvage};
use parvol_types::Range;
use serde_json::{Value, json};

use crate::MIB;
use crate::clients::Load;
use crate::harness::{Cluster, LIMIT, Signal, qemu_io, succeed, try_qemu_io};

fn ranges(ranges: impl IntoIterator<Item = (u64, u64)>) -> Value {
    ranges.into_iter().map(|(offset, len)| json!({ "offset": offset, "len": len })).collect()
}

/// Each is stopped already.
pub fn replace_disks(cluster: &mut Cluster, nodes: &[&str]) {
    for node in nodes {
        fs::remove_dir_all(cluster.path(node)).unwrap();
        cluster.restart(node);
    }
}

pub fn wait_until_up(cluster: &Cluster, nodes: u64) {
    cluster.wait_for_status("the nodes are up", |status| status["nodes"]["up"] == nodes);
}

/// Flips a byte in each block of the node's store that holds only this one.
fn damage(cluster: &Cluster, node: &str, byte: u8) {
    let files = fs::read_dir(cluster.path(node)).unwrap().map(|entry| entry.unwrap().path());
    let path = files.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let (bytes, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    let blocks =
        Vec::from_iter((0..).step_by(4096).zip(bytes.chunks(4096)).filter(|(_, it)| *it == [byte; 4096]));
    assert!(!blocks.is_empty());
    blocks.iter().for_each(|&(at, _)| file.write_all_at(&[!byte], at + 100).unwrap());
}

#[test]
fn the_last_replica_gives_every_write_that_it_acknowledged_and_tears_none() {
    let mut cluster = Cluster::start("");
    cluster.run("volume create db --size 256M --chunk-size 64M");
    let mut disk = cluster.attach("db", "");
    cluster.wait_healthy();
    // So node 1 has stored each write that is acknowledged. It dies before it has applied the last ones.
    cluster.signal("node-3", Signal::KILL);
    let mut load = Load::start(&cluster, &disk);
    load.wait_for_progress();
    ["node-1", "node-2"].into_iter().for_each(|node| cluster.signal(node, Signal::KILL));
    disk.process.kill();
    load.wait_for_failure();
    // A manager that has restarted hands out no layout of such a volume.
    cluster.signal("manager", Signal::KILL);
    ["manager", "node-1"].into_iter().for_each(|name| cluster.restart(name));
    replace_disks(&mut cluster, &["node-2", "node-3"]);
    cluster.wait_for_status("status advises it", |it| {
        it["problems"].to_string().contains("parvol volume salvage")
    });
    wait_until_up(&cluster, 3);

    assert!(cluster.fail("volume salvage db new").contains("add --yes"));
    assert!(cluster.fail("volume salvage db db --yes").contains("exists already"));
    assert!(cluster.fail("volume salvage missing new --yes").contains("no volume named missing"));
    let report = cluster.json("volume salvage db new --yes");
    assert_eq!((&report["may_be_old"], &report["lost"]), (&ranges([(0, 256 * MIB)]), &ranges([])));
    load.check(&cluster.attach("new", ""));
    cluster.run("volume delete db --force --yes");
    cluster.wait_healthy();
}

#[test]
fn each_chunk_is_called_current_old_or_lost_by_the_replicas_that_it_has_left() {
    let cluster = Cluster::start("--nodes 6 --tls --rebalance false");
    cluster.run("volume create db --size 1536M --chunk-size 64M");
    let mut disk = cluster.attach("db", "");
    let io = |verb: &str, chunk: u64, byte: u64| format!("{verb} -P {byte} {}M 1M", chunk * 64 + 3);
    let writes = Vec::from_iter((0..24).map(|chunk| io("write", chunk, chunk + 1)));
    qemu_io(&disk.uri, &Vec::from_iter(writes.iter().map(String::as_str)));
    disk.process.stop();
    cluster.wait_healthy();
    cluster.run("volume verify db");
    assert!(cluster.run("volume salvage db whole --yes").contains("nothing is missing"));

    let chunks = cluster.json("volume show db")["chunks"].as_array().unwrap().clone();
    let gone = chunks[0]["replicas"].as_array().unwrap().clone();
    gone.iter().for_each(|node| cluster.signal(&format!("node-{node}"), Signal::KILL));
    wait_until_up(&cluster, 3);
    let left =
        |chunk: &Value| chunk["replicas"].as_array().unwrap().iter().filter(|it| !gone.contains(it)).count();
    let without_majority = chunks.iter().filter(|chunk| left(chunk) < 2).count();
    crate::harness::wait_until("the chunks with a majority have leaders", || {
        let now = cluster.json("volume show db")["chunks"].as_array().unwrap().clone();
        let is_led = |chunk: &&Value| !chunk["leader"].is_null() && !gone.contains(&chunk["leader"]);
        now.iter().filter(is_led).count() == 24 - without_majority
    });
    let report = cluster.json("volume salvage db new --yes");
    let covers = |list: &Value, offset: u64| {
        let bounds = |it: &Value| {
            it["offset"].as_u64().unwrap()..it["offset"].as_u64().unwrap() + it["len"].as_u64().unwrap()
        };
        list.as_array().unwrap().iter().any(|range| bounds(range).contains(&offset))
    };
    let mut reads = Vec::new();
    for (index, chunk) in (0..).zip(&chunks) {
        let said = [&report["lost"], &report["may_be_old"]].map(|list| covers(list, index * 64 * MIB));
        assert_eq!(said, [left(chunk) == 0, left(chunk) == 1], "chunk {index}: {report}");
        reads.push(io("read", index, if left(chunk) == 0 { 0 } else { index + 1 }));
    }
    assert!(chunks.iter().any(|chunk| left(chunk) == 1) && without_majority < 24);
    qemu_io(&cluster.attach("new", "").uri, &Vec::from_iter(reads.iter().map(String::as_str)));
}

#[test]
fn damage_is_read_from_another_replica_or_listed() {
    let mut cluster = Cluster::start("--node-capacity 256M --rebalance false");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    let mut disk = cluster.attach("db", "");
    qemu_io(
        &disk.uri,
        &["write -P 0x61 0 1M", "write -P 0x62 1M 1M", "write -P 0x63 2M 1M", "write -P 0x64 3M 1M"],
    );
    disk.process.stop();
    cluster.run("volume verify db");
    ["node-1", "node-2", "node-3"].into_iter().for_each(|node| cluster.signal(node, Signal::TERM));
    for (node, byte) in [("node-1", 0x61), ("node-2", 0x62), ("node-1", 0x63), ("node-2", 0x63)] {
        damage(&cluster, node, byte);
    }
    ["node-1", "node-2"].into_iter().for_each(|name| cluster.restart(name));
    replace_disks(&mut cluster, &["node-3"]);
    wait_until_up(&cluster, 3);
    let report = cluster.json("volume salvage db new --yes");
    assert_eq!(report["lost"], ranges([(2 * MIB, MIB)]), "{report}");
    let reads = ["read -P 0x61 0 1M", "read -P 0x62 1M 1M", "read -P 0 2M 1M", "read -P 0x64 3M 1M"];
    qemu_io(&cluster.attach("new", "").uri, &reads);
}

#[test]
fn a_node_that_has_lost_every_peer_is_read_and_one_that_is_down_is_no_empty_volume() {
    let mut cluster = Cluster::start("--rebalance false");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    qemu_io(&cluster.attach("db", "").uri, &["write -P 7 1M 5M"]);
    cluster.run("volume verify db");
    cluster.stop();
    cluster.start_again("--nodes 6");
    ["node-1", "node-2", "node-3"].into_iter().for_each(|node| cluster.signal(node, Signal::TERM));
    let output = cluster.command("volume salvage db new --yes").output().unwrap();
    assert!(
        !output.status.success()
            && String::from_utf8_lossy(&output.stderr).contains("no replica of db answers")
    );
    cluster.restart("node-1");
    wait_until_up(&cluster, 4);
    assert!(cluster.run("volume salvage db new --yes").contains("may be old"));
    qemu_io(&cluster.attach("new", "").uri, &["read -P 0 0 1M", "read -P 7 1M 5M"]);
}

#[test]
fn a_volume_that_is_being_written_is_not_salvaged() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 256M --chunk-size 64M");
    let disk = cluster.attach("db", "");
    let mut load = Load::start(&cluster, &disk);
    let output = cluster.command("volume salvage db new --yes").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.matches("changed while it was copied").count() == 1, "{said}");
    assert!(!cluster.json("volume show new")["fill"].is_null());
    load.stop();
    cluster.run("volume salvage db new --yes");
    load.check(&cluster.attach("new", ""));
}

/// Node 1 gets a new disk, and node 2's is destroyed before that rebuild has ended. Node 3 has the first 100 MiB,
/// and with `fills_up` has no room for the next. `meanwhile` runs while all are stopped. Afterwards all have room.
fn with_a_half_built_replica(fills_up: bool, meanwhile: impl FnOnce(&Cluster)) -> Cluster {
    let mut cluster = Cluster::with_capacities(&[512, 512, 176]);
    let set_capacity = |cluster: &Cluster, node: &str, capacity: &str| {
        let path = cluster.path(&format!("{node}.toml"));
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config["capacity"] = capacity.into();
        fs::write(path, config.to_string()).unwrap();
    };
    cluster.run("volume create db --size 256M --chunk-size 256M");
    ["write -P 0x61 0 99M", "write -P 0x62 99M 1M"].into_iter().for_each(|it| write(&cluster, it));
    cluster.wait_healthy();
    cluster.run("volume verify db");
    if fills_up {
        write(&cluster, "write -P 0x63 100M 100M");
    }
    cluster.signal("node-1", Signal::KILL);
    // A rebuild that has ended before the signal is begun again.
    crate::harness::wait_until("a rebuild is interrupted", || {
        replace_disks(&mut cluster, &["node-1"]);
        let files =
            || fs::read_dir(cluster.path("node-1")).into_iter().flatten().map(|it| it.unwrap().path());
        let began = Instant::now();
        let store = loop {
            match files().find(|it| it.metadata().is_ok_and(|it| it.len() > 80 * MIB)) {
                Some(store) => break store,
                None => assert!(began.elapsed() < LIMIT, "no rebuild begins"),
            }
            std::thread::sleep(Duration::from_millis(1));
        };
        cluster.signal("node-1", Signal::KILL);
        !fs::read(store).unwrap().chunks(4096).any(|it| it == [0x62; 4096])
    });
    cluster.signal("node-2", Signal::KILL);
    cluster.signal("node-3", Signal::TERM);
    meanwhile(&cluster);
    for node in ["node-1", "node-3"] {
        set_capacity(&cluster, node, "512M");
        cluster.restart(node);
    }
    replace_disks(&mut cluster, &["node-2"]);
    crate::harness::wait_until("the nodes have started", || {
        cluster.json("node list").as_array().unwrap().iter().all(|it| it["capacity_bytes"] == 512 * MIB)
    });
    wait_until_up(&cluster, 3);
    cluster
}

/// Bug 763.
#[test]
fn a_half_built_replica_does_not_hide_the_damage_of_the_last_one() {
    let cluster = with_a_half_built_replica(false, |cluster| damage(cluster, "node-3", 0x62));
    let report = cluster.json("volume salvage db new --yes");
    assert_eq!(report["lost"], ranges([(99 * MIB, MIB)]), "{report}");
    qemu_io(&cluster.attach("new", "").uri, &["read -P 0x61 0 99M", "read -P 0 99M 1M"]);
}

/// Bug 763.
#[test]
fn a_half_built_replica_does_not_hide_the_data_of_one_that_had_filled_up() {
    let cluster = with_a_half_built_replica(true, |_| {});
    let report = cluster.json("volume salvage db new --yes");
    qemu_io(&cluster.attach("new", "").uri, &["read -P 0x61 0 99M", "read -P 0x62 99M 1M"]);
    let bytes =
        |list: &str| report[list].as_array().unwrap().iter().map(|it| it["len"].as_u64().unwrap()).sum();
    let [outdated, lost]: [u64; 2] = ["outdated", "lost"].map(bytes);
    assert!((100 * MIB..176 * MIB).contains(&outdated) && outdated + lost == 256 * MIB, "{report}");
}

/// Bug 764.
#[test]
fn a_volume_that_grows_meanwhile_is_not_salvaged() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    let disk = cluster.attach("db", "");
    qemu_io(&disk.uri, &["write -P 7 0 4k"]);
    let salvage = survey(&cluster);
    cluster.run("volume resize db --size 128M");
    crate::harness::wait_until("the owner has the new space", || {
        try_qemu_io(&disk.uri, &["write -P 8 100M 4k"])
    });
    assert!(finish(&cluster, salvage).unwrap_err().contains("resized or replaced"));
    assert!(!cluster.json("volume show new")["fill"].is_null());
}

/// Bug 765.
#[test]
fn the_copy_is_unusable_until_its_list_has_been_printed() {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    write(&cluster, "write -P 7 0 1M");
    let unread = std::io::pipe().unwrap().1;
    for output in [Stdio::from(unread), fs::File::create("/dev/full").unwrap().into()] {
        assert!(!cluster.command("volume salvage db new --yes").stdout(output).status().unwrap().success());
        assert!(!cluster.json("volume show new")["fill"].is_null());
    }
    assert!(cluster.run("volume salvage db new --yes").contains("Copied db to new"));
    qemu_io(&cluster.attach("new", "").uri, &["read -P 7 0 1M"]);
}

/// The first half of the command. A test then changes the cluster before anything is read.
fn survey(cluster: &Cluster) -> Salvage {
    let managers = crate::fills::managers(cluster);
    Salvage::survey(&managers, &managers.volume("db").unwrap()).unwrap()
}

/// The second half, with any error as the command prints it.
fn finish(cluster: &Cluster, salvage: Salvage) -> Result<Doubts, String> {
    let (sender, doubts) = std::sync::mpsc::channel();
    let (managers, publish) = (crate::fills::managers(cluster), |doubts| Ok(sender.send(doubts)?));
    let filled = salvage.fill(&managers, "new", "a test", &Progress::default(), publish);
    filled.map(|()| doubts.try_recv().unwrap()).map_err(|error| format!("{:#}", anyhow::anyhow!(error)))
}

/// `db` has one chunk, on nodes 1 to 3. Three more have room for the copy.
fn with_spare_nodes() -> Cluster {
    let mut cluster = Cluster::start("--node-capacity 256M --rebalance false");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    write(&cluster, "write -P 7 1M 5M");
    cluster.run("volume verify db");
    cluster.stop();
    cluster.start_again("--nodes 6");
    cluster.wait_healthy();
    cluster
}

fn write(cluster: &Cluster, command: &str) {
    let mut disk = cluster.attach("db", "");
    qemu_io(&disk.uri, &[command]);
    disk.process.stop();
}

const HOLDERS: [&str; 3] = ["node-1", "node-2", "node-3"];

#[test]
fn a_salvage_follows_a_replica_that_is_moved() {
    let cluster = with_spare_nodes();
    let (salvage, source) = (survey(&cluster), cluster.first_leader("db"));
    cluster.run(&format!("node drain {source}"));
    crate::harness::wait_until("the replica is destroyed", || salvage.allocated(Range::new(0, MIB)).is_err());
    cluster.wait_healthy();
    assert_eq!(finish(&cluster, salvage), Ok(Doubts::default()));
    qemu_io(&cluster.attach("new", "").uri, &["read -P 0 0 1M", "read -P 7 1M 5M"]);
}

#[test]
fn a_chunk_that_loses_its_majority_meanwhile_is_listed() {
    let cluster = with_spare_nodes();
    let (salvage, source) = (survey(&cluster), cluster.first_leader("db"));
    [source, source % 3 + 1].iter().for_each(|node| cluster.signal(&format!("node-{node}"), Signal::KILL));
    wait_until_up(&cluster, 4);
    let doubts = Doubts { may_be_old: vec![Range::new(0, 64 * MIB)], ..Doubts::default() };
    assert_eq!(finish(&cluster, salvage), Ok(doubts));
    qemu_io(&cluster.attach("new", "").uri, &["read -P 0 0 1M", "read -P 7 1M 5M"]);
}

#[test]
fn a_source_that_restarts_still_gives_the_writes_that_it_must_apply_again() {
    let mut cluster = with_spare_nodes();
    let source = format!("node-{}", cluster.first_leader("db"));
    let disk = cluster.attach("db", "");
    qemu_io(&disk.uri, &["write -P 8 1M 4k"]);
    let salvage = survey(&cluster);
    HOLDERS.into_iter().for_each(|node| cluster.signal(node, Signal::KILL));
    wait_until_up(&cluster, 3);
    cluster.restart(&source);
    wait_until_up(&cluster, 4);
    finish(&cluster, salvage).unwrap();
    qemu_io(&cluster.attach("new", "").uri, &["read -P 8 1M 4k", "read -P 7 2M 4M"]);
}

#[test]
fn nothing_is_read_from_a_source_that_has_gone_back_to_older_data() {
    let mut cluster = with_spare_nodes();
    cluster.stop();
    let old = |cluster: &Cluster, node: &str| cluster.path(&format!("old-{node}"));
    for node in HOLDERS {
        succeed(Command::new("cp").arg("-a").args([cluster.path(node), old(&cluster, node)]));
    }
    cluster.start_again("");
    write(&cluster, "write -P 8 1M 1M");
    cluster.wait_healthy();
    let (salvage, source) = (survey(&cluster), cluster.first_leader("db"));
    HOLDERS.into_iter().for_each(|node| cluster.signal(node, Signal::KILL));
    wait_until_up(&cluster, 3);
    let node = format!("node-{source}");
    fs::remove_dir_all(cluster.path(&node)).unwrap();
    fs::rename(old(&cluster, &node), cluster.path(&node)).unwrap();
    cluster.restart(&node);
    crate::harness::wait_until("the old disk answers", || {
        let managers = crate::fills::managers(&cluster);
        Salvage::survey(&managers, &managers.volume("db").unwrap()).is_ok()
    });

    // A check at the end would not do: by then the replica may have caught up.
    let first_byte = salvage.read(&[Range::new(MIB, 4096)]).map(|read| read[0][0]);
    assert!(first_byte.is_err(), "{first_byte:?}");
    let advice = "bring that node back if you can, and repeat the command";
    let said = format!("no replica now serves what node {source} had of chunk db/0; {advice}");
    assert_eq!(finish(&cluster, salvage), Err(said));
}

#[test]
fn the_failure_of_a_copy_is_printed_once() {
    let error = parvol_backup::Error::Volume("the source is gone".into());
    assert_eq!(format!("{:#}", anyhow::anyhow!(error)), "the source is gone");
}
