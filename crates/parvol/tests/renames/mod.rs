//! Old or lost metadata, after a name has gone from one volume to another.

use crate::SMALL;
use crate::harness::{Cluster, Signal, qemu_io, wait_until};

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

fn with_attached(cluster: &Cluster, volume: &str, command: &str) {
    let mut owner = cluster.attach(volume, "");
    qemu_io(&owner.uri, &[command]);
    owner.process.stop();
}

/// Bug 2621.
#[test]
fn old_metadata_does_not_delete_a_volume_by_its_former_name() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create staging {SMALL}"));
    let backup = cluster.back_up_metadata();
    cluster.run("volume rename staging db");
    with_attached(&cluster, "db", "write -P 0x22 0 8k");
    cluster.run(&format!("volume create staging {SMALL}"));
    NODES.iter().for_each(|node| cluster.signal(node, Signal::KILL));
    cluster.restore_metadata(&backup);
    wait_until("the manager no longer waits for the nodes", || cluster.api().identify("staging").is_ok());
    assert!(cluster.fail("volume delete staging --force --yes").contains("has not heard from node 1"));

    NODES.iter().for_each(|node| cluster.restart(node));
    cluster.wait_for_problem("the metadata is older");
    cluster.recover("");
    cluster.run("volume delete staging --force --yes");
    with_attached(&cluster, "db", "read -P 0x22 0 8k");
}

/// Bug 2760.
#[test]
fn old_metadata_does_not_prune_a_volume_by_its_former_name() {
    let mut cluster = Cluster::start("");
    let url = format!("file://{}", cluster.path("backups").display());
    cluster.run(&format!("volume create staging {SMALL}"));
    let backup = cluster.back_up_metadata();
    cluster.run("volume rename staging db");
    for night in ["db@a", "db@b"] {
        cluster.run(&format!("snapshot create {night}"));
        cluster.run(&format!("backup create {night} --to {url}"));
    }
    NODES.iter().for_each(|node| cluster.signal(node, Signal::KILL));
    cluster.restore_metadata(&backup);
    wait_until("the manager no longer waits for the nodes", || cluster.api().identify("staging").is_ok());
    let refusal = cluster.fail(&format!("backup prune staging --keep 1 --from {url} --yes"));
    assert!(refusal.contains("nothing was deleted") && refusal.contains("not yet heard"), "{refusal}");

    NODES.iter().for_each(|node| cluster.restart(node));
    cluster.wait_for_problem("the metadata is older");
    cluster.recover("");
    let pruned = cluster.json(&format!("backup prune db --keep 1 --from {url} --yes"));
    assert_eq!(pruned["deleted"], serde_json::json!(["db@a"]));
}

/// Bug 2622.
#[test]
fn a_deleted_volume_does_not_get_the_name_of_an_older_one() {
    let mut cluster = Cluster::start("");
    cluster.run(&format!("volume create db-old {SMALL}"));
    cluster.run(&format!("volume create db {SMALL}"));
    cluster.wait_healthy();
    let deleted = cluster.json("volume show db")["id"].clone();
    cluster.signal("node-3", Signal::TERM);
    cluster.run("volume delete db --yes");
    cluster.run("volume rename db-old db");
    with_attached(&cluster, "db", "write -P 0x22 0 8k");
    cluster.lose_metadata();
    cluster.restart("node-3");

    let renamed = format!("db.{deleted}");
    assert_eq!(cluster.recover("")["found"]["renamed_volumes"], serde_json::json!([renamed]));
    cluster.wait_for_status("the nodes report", |status| status["nodes"]["up"] == 3);
    cluster.run(&format!("volume delete {renamed} --force --yes"));
    qemu_io(&cluster.attach("db", "--force").uri, &["read -P 0x22 0 8k"]);
}
