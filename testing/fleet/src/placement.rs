//! Places every chunk with the manager's own decisions, and no processes, and says what failures would do.

use std::collections::{BTreeSet, HashMap};
use std::thread;

use anyhow::{Context, Result, ensure};
use parvol_api::Create;
use parvol_manager::cluster::{Cluster, Policy};
use parvol_types::limits::REPLICAS;
use parvol_types::{ClusterId, NodeId, Time};

use crate::Options;
use crate::risk::Risk;
use crate::servers::first_heartbeat;
use crate::world::CHUNK_BYTES;

/// The disks of one chunk.
type Disks = [NodeId; REPLICAS];

pub fn run(options: &Options) -> Result<()> {
    // The cells depend on the order in which the servers first report.
    let across = Vec::from_iter(0..options.servers);
    let mut along = across.clone();
    along.sort_by_key(|&server| options.rack_of(server));
    thread::scope(|scope| {
        let orders = [("one from each rack in turn", across), ("rack by rack", along)];
        for (name, placer) in orders.map(|(name, order)| (name, scope.spawn(move || place(options, &order))))
        {
            let placement = placer.join().expect("no thread panics")?;
            check(options, &placement)?;
            println!("{} chunks, on servers that were started {name}:\n", placement.len());
            print_risks(options, &placement);
        }
        Ok(())
    })
}

/// Fails unless each chunk is in three racks, and so on three servers.
pub fn check(options: &Options, placement: &[Disks]) -> Result<()> {
    for disks in placement {
        let racks = BTreeSet::from(disks.map(|disk| options.rack_of(options.server_of(disk))));
        ensure!(racks.len() == REPLICAS, "a chunk is on nodes {disks:?}, in {} racks", racks.len());
    }
    Ok(())
}

fn place(options: &Options, servers: &[u32]) -> Result<Vec<Disks>> {
    let (now, mut placement) = (Time::default(), Vec::new());
    let mut cluster = Cluster::new(ClusterId(1), Policy::default(), now);
    cluster.apply(1, cluster.begin_timeline(parvol_types::TimelineId(1)));
    for id in servers.iter().flat_map(|&server| options.disks_of(server)) {
        let beat = first_heartbeat(options, id);
        cluster.apply(cluster.version().revision + 1, cluster.admit(now, &beat)?);
        cluster.hear(now, beat);
    }
    for token in 1..=u64::from(options.volumes()) {
        let size = u64::from(options.chunks) * CHUNK_BYTES;
        let request =
            Create { name: format!("db-{token}"), size, chunk_size: CHUNK_BYTES, token, wrapped_key: None };
        cluster.apply(cluster.version().revision + 1, cluster.create(now, &request)?);
        for chunk in cluster.volume_view(now, &request.name)?.chunks {
            placement.push(chunk.replicas.try_into().ok().context("a chunk lacks a replica")?);
        }
    }
    Ok(placement)
}

fn print_risks(options: &Options, placement: &[Disks]) {
    println!(
        "| Failures at once, of | Two stall a chunk | Three stall one | Three lose one | Peers | Most shared with a disk |"
    );
    println!("|---|---:|---:|---:|---:|---:|");
    let print = |name: &str, parts: u32, part_of: &dyn Fn(NodeId) -> u32| {
        let risk = Risk::of(placement.iter().map(|disks| disks.map(part_of)), parts);
        let [two, three, lose] = [risk.two_stall, risk.three_stall, risk.three_lose].map(|it| 100.0 * it);
        let ((least, most), shared) = (risk.peers, most_shared(placement, part_of));
        println!("| {parts} {name} | {two:.2}% | {three:.2}% | {lose:.4}% | {least} to {most} | {shared} |");
    };
    print("disks", options.servers * options.disks, &|disk| disk.0);
    print("servers", options.servers, &|disk| options.server_of(disk));
    print("racks", options.racks.min(options.servers), &|disk| options.rack_of(options.server_of(disk)));
    println!();
}

/// The most chunks that any part has in common with one disk outside it. That disk sends about half of them in a rebuild.
fn most_shared(placement: &[Disks], part_of: &dyn Fn(NodeId) -> u32) -> usize {
    let mut shared = HashMap::<_, usize>::new();
    for &[a, b, c] in placement {
        for (lost, other) in [(a, b), (a, c), (b, a), (b, c), (c, a), (c, b)] {
            *shared.entry((part_of(lost), other)).or_default() += 1;
        }
    }
    shared.into_values().max().unwrap_or(0)
}
