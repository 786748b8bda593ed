//! C11 on a real cluster: replicas move off nodes that fill up, so writes go on while the cluster has room.

mod harness;

use std::cmp::Reverse;

use harness::{Attachment, Cluster, qemu_io, wait_until};
use serde_json::Value;

fn chunks(cluster: &Cluster) -> Vec<Value> {
    cluster.json("volume show db")["chunks"].as_array().unwrap().clone()
}

/// The sum of a field over all nodes.
fn total(cluster: &Cluster, field: &str) -> u64 {
    cluster.json("node list").as_array().unwrap().iter().map(|node| node[field].as_u64().unwrap()).sum()
}

/// Writes or reads the first `pieces` times 8 MiB of each chunk, each piece with a pattern of its own.
#[track_caller]
fn sweep(attachment: &Attachment, verb: &str, chunks: &[Value], pieces: u64) {
    for index in chunks.iter().map(|chunk| chunk["index"].as_u64().unwrap()) {
        let command =
            |piece| format!("{verb} -P {} {}M 8M", (index * 8 + piece) % 255 + 1, index * 64 + piece * 8);
        let commands: Vec<_> = (0..pieces).map(command).collect();
        qemu_io(&attachment.uri, &commands.iter().map(String::as_str).collect::<Vec<_>>());
    }
}

/// Every chunk has three equal copies of what was written, and no node is full.
#[track_caller]
fn assert_relieved(cluster: &Cluster, attachment: &Attachment, chunks: &[Value], pieces: u64) {
    wait_until("no node is full", || {
        cluster.json("node list").as_array().unwrap().iter().all(|node| node["full"] == false)
    });
    cluster.wait_healthy();
    sweep(attachment, "read", chunks, pieces);
    cluster.run("volume verify db");
}

#[test]
fn one_full_node_does_not_stall_a_half_empty_cluster() {
    let cluster = Cluster::start("--nodes 6 --node-capacity 200M");
    cluster.run("volume create db --size 2G --chunk-size 64M");
    let attachment = cluster.attach("db", "");
    cluster.wait_healthy();
    // Any replica may win the first election, and hands over to the preferred one a few seconds later.
    let mut led = Vec::new();
    wait_until("node 1 leads four chunks", || {
        led = chunks(&cluster).into_iter().filter(|chunk| chunk["leader"] == 1).take(4).collect();
        led.len() == 4
    });
    sweep(&attachment, "write", &led, 6);
    assert_relieved(&cluster, &attachment, &led, 6);
}

#[test]
fn unequal_nodes_fill_to_three_quarters_through_the_chunks_of_the_smallest() {
    const CAPACITIES_MIB: [u64; 6] = [192, 192, 256, 320, 384, 384];
    let cluster = Cluster::with_capacities(&CAPACITIES_MIB);
    let on_smallest = |chunk: &Value| {
        chunk["replicas"].as_array().unwrap().iter().filter(|id| id.as_u64() <= Some(2)).count()
    };
    // Without moves, two replicas of such a chunk would have no room. How many of them a volume
    // has depends on its random identity.
    let stalling = || chunks(&cluster).iter().filter(|chunk| on_smallest(chunk) == 2).count();
    wait_until("a new volume has nine chunks on both of the smallest nodes", || {
        cluster.run("volume create db --size 6G --chunk-size 64M");
        let is_skewed = stalling() >= 9;
        if !is_skewed {
            cluster.run("volume delete db --yes");
        }
        is_skewed
    });
    let attachment = cluster.attach("db", "");
    cluster.wait_healthy();
    let mut skewed = chunks(&cluster);
    skewed.sort_by_key(|chunk| Reverse(on_smallest(chunk)));
    skewed.truncate(18);
    let stalling = skewed.iter().filter(|chunk| on_smallest(chunk) == 2).count();
    assert!(stalling >= 9, "without moves, two replicas of these chunks would have no room");

    sweep(&attachment, "write", &skewed, 3);
    assert_relieved(&cluster, &attachment, &skewed, 3);
    assert!(4 * total(&cluster, "used_bytes") >= 3 * total(&cluster, "capacity_bytes"));
}
