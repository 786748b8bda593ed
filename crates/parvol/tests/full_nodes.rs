//! C11 on a real cluster: all but writes goes on while nodes are full, and freed space comes back.
//! No test makes a node larger once it has filled.

mod clients;
mod harness;

use clients::program;
use harness::{Attachment, Cluster, LIMIT, Process, Signal, qemu_io, succeed, wait_until};
use serde_json::Value;

const MIB: u64 = 1 << 20;
/// Written before the nodes fill, below all that the tests trim.
const WRITE_EARLY_DATA: &str = "write -P 42 0 64k";
const READ_EARLY_DATA: &str = "read -P 42 0 64k";

/// A cluster whose nodes have these capacities. Only the first three may be given replicas.
fn start(capacities_mib: &[u64]) -> Cluster {
    let cluster = Cluster::with_capacities(capacities_mib);
    (4..=capacities_mib.len()).for_each(|id| drop(cluster.run(&format!("node drain {id}"))));
    cluster
}

/// Makes and attaches a volume of one chunk.
fn attach_new_volume(cluster: &Cluster) -> Attachment {
    cluster.run("volume create db --size 256M --chunk-size 256M");
    let attachment = cluster.attach("db", "");
    qemu_io(&attachment.uri, &[WRITE_EARLY_DATA]);
    cluster.wait_healthy();
    attachment
}

fn node(cluster: &Cluster, id: usize) -> Value {
    cluster.json("node list")[id - 1].clone()
}

fn chunk(cluster: &Cluster) -> Value {
    cluster.json("volume show db")["chunks"][0].clone()
}

fn fio(attachment: &Attachment, arguments: &str) -> std::process::Command {
    let limit = LIMIT.as_secs();
    let mut command =
        program(&format!("timeout -s KILL {limit} fio --name=full --ioengine=nbd --thread {arguments}"));
    command.arg(format!("--uri={}", attachment.uri));
    command
}

/// Writes from 4 MiB on until these nodes are full and the writes have stalled. They stay in flight.
fn fill(cluster: &Cluster, attachment: &Attachment, block: &str, nodes: &[usize]) -> Process {
    let job = format!(
        "--name=fill --ioengine=nbd --thread --rw=write --offset=4M --size=200M --iodepth=16 --bs={block}"
    );
    let mut command = program(&format!("fio {job}"));
    let mut writer =
        Process::spawn(command.arg(format!("--uri={}", attachment.uri)), cluster.path("fio.log"));
    wait_until("the nodes are full", || {
        assert!(writer.is_running(), "the writes ended:\n{}", writer.log());
        nodes.iter().all(|&id| node(cluster, id)["full"] == true)
    });
    writer
}

/// Node 1 has room and leads. Nodes 2 and 3 are full, and writes wait.
fn with_full_followers(capacities_mib: &[u64], block: &str) -> (Cluster, Attachment, Process) {
    let cluster = start(capacities_mib);
    let attachment = attach_new_volume(&cluster);
    wait_until("node 1 leads", || chunk(&cluster)["leader"] == 1);
    let writer = fill(&cluster, &attachment, block, &[2, 3]);
    (cluster, attachment, writer)
}

/// Writes MiB by MiB, since a small node may have no room for one large write.
fn write(attachment: &Attachment, pattern: u8, mebibytes: std::ops::Range<u64>) {
    let commands: Vec<_> = mebibytes.map(|at| format!("write -P {pattern} {at}M 1M")).collect();
    qemu_io(&attachment.uri, &commands.iter().map(String::as_str).collect::<Vec<_>>());
}

fn assert_converged(cluster: &Cluster, attachment: &Attachment) {
    cluster.wait_healthy();
    qemu_io(&attachment.uri, &[READ_EARLY_DATA]);
    cluster.run("volume verify db");
}

#[test]
fn scattered_trims_do_not_kill_full_nodes() {
    let mut cluster = start(&[16, 16, 16]);
    cluster.run("volume create db --size 320G");
    let attachment = cluster.attach("db", "");
    qemu_io(&attachment.uri, &[WRITE_EARLY_DATA]);
    let _writer = fill(&cluster, &attachment, "1M", &[1, 2, 3]);

    // One block of every other MiB, in chunks that hold nothing: each trim adds metadata and frees no space.
    succeed(&mut fio(
        &attachment,
        "--rw=trim:2044k --bs=4k --offset=10G --size=300G --number_ios=150000 --iodepth=128",
    ));
    for name in ["node-1", "node-2", "node-3"] {
        cluster.signal(name, Signal::KILL);
        cluster.restart(name);
    }
    qemu_io(&attachment.uri, &[READ_EARLY_DATA]);
}

#[test]
fn full_followers_do_not_block_a_takeover() {
    let (cluster, old_owner, writer) = with_full_followers(&[256, 32, 32], "16k");
    drop((writer, old_owner));
    let attachment = cluster.attach("db", "--force");
    qemu_io(&attachment.uri, &[READ_EARLY_DATA, "discard 4M 200M", "write -P 7 1M 1M", "read -P 7 1M 1M"]);
    assert_converged(&cluster, &attachment);
}

#[test]
fn full_followers_do_not_block_an_election() {
    let (mut cluster, attachment, _writer) = with_full_followers(&[256, 32, 32], "1M");
    ["node-2", "node-3"].iter().for_each(|name| cluster.signal(name, Signal::KILL));
    cluster.wait_for_status("node 1 has stepped down", |status| status["chunks"]["leaderless"] == 1);
    for name in ["node-2", "node-3"] {
        cluster.restart(name);
        qemu_io(&attachment.uri, &[READ_EARLY_DATA]);
    }
    cluster.signal("node-1", Signal::KILL);
    qemu_io(&attachment.uri, &[READ_EARLY_DATA]);
}

#[test]
fn full_followers_do_not_block_a_drain() {
    let (cluster, attachment, mut writer) = with_full_followers(&[256, 32, 32, 256, 256], "1M");
    cluster.run("node resume 4");
    cluster.run("node drain 2 --no-wait");
    // If node 3 filled first, its replica moves first, and node 2's needs another place.
    let is_empty = |id| node(&cluster, id)["replicas"] == 0;
    wait_until("a full follower has been replaced", || is_empty(2) || is_empty(3));
    if !is_empty(2) {
        cluster.run("node resume 5");
    }
    wait_until("node 2 holds nothing", || is_empty(2));
    assert!(writer.wait().success(), "two voters have room, and the writes failed:\n{}", writer.log());
    qemu_io(&attachment.uri, &["discard 4M 200M"]);
    assert_converged(&cluster, &attachment);
}

#[test]
fn a_full_follower_applies_the_trim_that_frees_it() {
    let cluster = start(&[256, 256, 32]);
    let attachment = attach_new_volume(&cluster);
    write(&attachment, 1, 4..44);
    wait_until("node 3 is full", || node(&cluster, 3)["full"] == true);
    qemu_io(&attachment.uri, &["discard 4M 200M"]);
    wait_until("node 3 has its space back", || node(&cluster, 3)["used_bytes"].as_u64() < Some(12 * MIB));
    assert_converged(&cluster, &attachment);
}

/// The returning node has room for the old data or for the new, which lies below it, and not for both.
#[test]
fn a_resync_trims_before_it_writes() {
    let mut cluster = start(&[64, 64, 64]);
    let attachment = attach_new_volume(&cluster);
    write(&attachment, 1, 128..166);
    cluster.run("volume verify db");
    let away = format!("node-{}", cluster.first_leader("db") % 3 + 1);
    cluster.signal(&away, Signal::TERM);
    cluster.wait_for_status("it is missed", |status| status["chunks"]["degraded"] == 1);
    qemu_io(&attachment.uri, &["discard 128M 38M"]);
    write(&attachment, 2, 4..42);
    cluster.restart(&away);
    assert_converged(&cluster, &attachment);
}
