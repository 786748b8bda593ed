//! What an owner hands on, from its gateway to the next owner's fence (C8, bug 1470).

mod harness;

use std::time::Instant;

use harness::{Attachment, Cluster, Process, Signal, qemu_io};
use parvol_api::GatewayReport;
use parvol_api::remote::Managers;
use parvol_types::watermark::{HANDOVER_WAIT, Handover, Watermark};
use parvol_types::{Epoch, IndexSet, Seq, VolumeId};

/// The owner of `db` has made three writes to chunk 0, and none to chunk 1.
fn with_three_writes() -> (Cluster, Managers, VolumeId, Epoch, Attachment) {
    let cluster = Cluster::start("");
    cluster.run("volume create db --size 128M --chunk-size 64M");
    let owner = cluster.attach("db", "");
    qemu_io(&owner.uri, &["write -P 1 0 4k", "write -P 2 0 4k", "write -P 3 0 4k"]);
    let managers = cluster.api();
    let volume = managers.volume("db").unwrap().summary;
    (cluster, managers, volume.id, volume.epoch, owner)
}

fn has_watermarks(managers: &Managers, volume: VolumeId, epoch: Epoch) -> bool {
    let through = |last| Watermark { epoch, acked: IndexSet::through(Seq(last)), voter_serial: 0 };
    managers.floors(volume, &[0, 1]).unwrap().watermarks.unwrap().by_chunk()
        == [(0, through(3)), (1, through(0))].into()
}

#[test]
fn a_release_hands_on_the_answered_writes_and_the_next_manager_has_them() {
    let (mut cluster, managers, volume, epoch, mut owner) = with_three_writes();
    assert!(!has_watermarks(&managers, volume, epoch));
    owner.process.stop();
    cluster.signal("manager", Signal::KILL);
    cluster.restart("manager");
    cluster.wait_healthy();
    assert!(has_watermarks(&managers, volume, epoch));
}

#[test]
fn so_has_one_whose_metadata_was_rebuilt_from_the_nodes() {
    let (mut cluster, managers, volume, epoch, mut owner) = with_three_writes();
    owner.process.stop();
    cluster.signal("manager", Signal::KILL);
    std::fs::remove_file(cluster.path("manager.redb")).unwrap();
    cluster.run(&format!("manager recover --config {}", cluster.path("manager.toml").display()));
    cluster.restart("manager");
    cluster.wait_for_status("the handover", |status| {
        status["health"] != "unknown" && has_watermarks(&managers, volume, epoch)
    });
}

#[test]
fn so_does_an_owner_that_is_replaced_whether_or_not_a_client_stays() {
    for has_client in [false, true] {
        let (cluster, managers, volume, epoch, owner) = with_three_writes();
        let _client = has_client.then(|| {
            let mut command = std::process::Command::new("qemu-io");
            command.args(["-f", "raw", "-c", "read 0 4k", "-c", "sleep 600000", &owner.uri]);
            let client = Process::spawn(&mut command, cluster.path("client.log"));
            let reads = || {
                cluster
                    .json("node list")
                    .as_array()
                    .unwrap()
                    .iter()
                    .any(|it| it["counters"]["read_bytes"] != 0)
            };
            cluster.wait_for_status("the client is connected", |_| reads());
            client
        });
        let _next = cluster.attach("db", "--force");
        cluster.wait_for_status("the handover", |_| has_watermarks(&managers, volume, epoch));
    }
}

/// Bug 2680. The owner has just been heard, and is slow to hand over. The wait has no upper bound here.
#[test]
fn a_forced_detach_gives_an_owner_that_lives_as_long_to_hand_over_as_a_takeover_does() {
    let (cluster, managers, volume, epoch, mut owner) = with_three_writes();
    owner.process.signal(Signal::STOP);
    let before_its_last_call = Instant::now();
    managers.report(volume, &GatewayReport { epoch, ..Default::default() }).unwrap();
    cluster.run("volume detach db --force");
    assert!(before_its_last_call.elapsed() >= HANDOVER_WAIT, "the volume was fenced without the handover");
}

/// Bug 2681. An accepted loss gives up only what the manager has been told of. The owner reaches most of the nodes.
#[test]
fn an_owner_that_stays_hands_on_the_chunks_that_stall() {
    let (mut cluster, managers, volume, epoch, _owner) = with_three_writes();
    ["node-1", "node-2"].into_iter().for_each(|node| cluster.signal(node, Signal::KILL));
    std::fs::remove_file(cluster.path("node-2/store")).unwrap();
    cluster.restart("node-2");
    cluster.wait_for_status("the handover", |_| has_watermarks(&managers, volume, epoch));
}

#[test]
fn the_next_owner_waits_for_a_write_that_no_replica_has_until_its_loss_is_accepted() {
    let (cluster, managers, volume, epoch, mut owner) = with_three_writes();
    owner.process.stop();
    // To the nodes this is a fourth write that they have all forgotten.
    let acked = vec![(0, IndexSet::through(Seq(4)))];
    managers.hand_over(volume, &Handover { epoch, acked, is_last: true, ..Default::default() }).unwrap();

    let mut next = cluster.begin_attach("db", "");
    cluster.wait_for_status("the wait is named", |status| {
        assert!(!next.is_ready(), "the next owner is served without the last write");
        status["health"] == "unavailable"
            && status["problems"].to_string().contains("an earlier owner was promised")
    });
    cluster.run(&format!("node trust {} --accept-loss", cluster.first_leader("db")));
    next.wait_ready();
    qemu_io(&next.uri, &["read -P 3 0 4k", "write -P 5 0 4k"]);
    next.process.stop();
    qemu_io(&cluster.attach("db", "").uri, &["read -P 5 0 4k"]);
}
