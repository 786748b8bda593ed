//! Processes are killed under a load that checks every answer.

mod clients;
mod harness;

use clients::Load;
use harness::{Attachment, Cluster, Signal};

fn loaded() -> (Cluster, Attachment, Load) {
    let cluster = Cluster::start_on_disk("");
    cluster.run("volume create disk --size 384M --chunk-size 64M");
    let disk = cluster.attach("disk", "");
    let load = Load::start(&cluster, &disk);
    (cluster, disk, load)
}

#[test]
fn the_death_of_any_one_node_costs_a_pause_and_no_error() {
    let (mut cluster, disk, mut load) = loaded();
    for id in 1..=3 {
        cluster.wait_healthy();
        harness::wait_until("the node leads a chunk, so that its death is a failover", || {
            let volume = cluster.json("volume show disk");
            volume["chunks"].as_array().unwrap().iter().any(|chunk| chunk["leader"] == id)
        });
        cluster.signal(&format!("node-{id}"), Signal::KILL);
        load.wait_for_progress();
        cluster.restart(&format!("node-{id}"));
        load.wait_for_progress();
    }
    cluster.wait_healthy();
    cluster.run("volume verify disk");
    load.stop();
    load.check(&disk);
    cluster.run("volume verify disk");
}

#[test]
fn the_death_of_every_process_loses_no_acknowledged_write() {
    let (mut cluster, mut disk, mut load) = loaded();
    // The second crash shows that what was found after the first is final (C5).
    for _ in 0..2 {
        cluster.kill_all();
        disk.process.signal(Signal::KILL);
        load.wait_for_failure();
        cluster.start_again("");
        disk = cluster.attach("disk", "--force");
        load.check(&disk);
    }
    cluster.wait_healthy();
    cluster.run("volume verify disk");
}

#[test]
fn an_attachment_waits_out_the_death_of_the_whole_cluster() {
    let (mut cluster, disk, mut load) = loaded();
    cluster.kill_all();
    cluster.start_again("");
    load.wait_for_progress();
    load.stop();
    load.check(&disk);
}

#[test]
fn a_paused_owner_is_taken_over_with_writes_in_flight_and_none_lands_later() {
    let (cluster, mut old, mut load) = loaded();
    old.process.signal(Signal::STOP);
    let new = cluster.attach("disk", "--force");
    let before = cluster.path("before");
    harness::succeed(clients::program("nbdcopy").arg(&new.uri).arg(&before));
    old.process.signal(Signal::CONT);
    load.wait_for_failure();
    load.check(&new);
    harness::succeed(clients::program("qemu-img compare -f raw -F raw").arg(&before).arg(&new.uri));
    cluster.run("volume verify disk");
}
