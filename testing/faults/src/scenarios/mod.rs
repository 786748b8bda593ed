//! The promises that chance does not pin down, each as a short story. Every one ends like a round of
//! random faults: the cluster must heal, its replicas must be equal, and its history must pass.

mod control;
mod damage;
mod health;
mod majority;
mod owners;
mod restarts;
mod restores;
mod rollbacks;
mod strangers;

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::Tally;
use crate::lab::{admin, pass, wait_for};
use crate::load::Tickets;
use crate::nemesis::{Length, round_with_snapshots};
use crate::rig::{Rig, VOLUME};

/// How long a request must go unanswered to count as stalled. Many times what a failover takes.
const STALL: Duration = Duration::from_secs(3);
/// The same for a stall that no vouch may end. Longer than the 5 s in which one should.
const NO_VOUCH: Duration = Duration::from_secs(6);
/// Longer than a leader stays before it hands over to the one that the manager prefers.
const HAND_OVER: Duration = Duration::from_secs(4);

/// One story.
pub struct Scenario {
    /// As on the command line and in `docs/guarantees.md`.
    pub name: &'static str,
    /// Whether it is in the short run: it is brief, and a busy machine cannot fail it.
    pub short: bool,
    /// Must be called in a sandbox.
    pub run: fn() -> Result<Tally>,
}

const fn scenario(name: &'static str, short: bool, run: fn() -> Result<Tally>) -> Scenario {
    Scenario { name, short, run }
}

/// All of them.
pub const ALL: &[Scenario] = &[
    scenario("holes", false, majority::holes),
    scenario("deposed-leader", true, owners::deposed_leader),
    scenario("longest-writes", false, owners::longest_writes),
    scenario("takeover-waits", true, owners::takeover_waits),
    scenario("snapshots", true, || round_with_snapshots(2, Length::Faults(4))),
    scenario("snapshots-under-every-fault", false, || round_with_snapshots(4, Length::EveryKind)),
    // This seed has an encrypted volume, and a reader.
    scenario("encrypted-under-every-fault", false, || round_with_snapshots(112, Length::EveryKind)),
    scenario("groups-and-rollbacks", false, rollbacks::groups_and_rollbacks),
    scenario("no-majority", true, majority::no_majority),
    scenario("dead-connections", true, majority::dead_connections),
    scenario("io-timeout", false, majority::io_timeout),
    scenario("returning-node", false, majority::returning_node),
    scenario("interrupted-catch-up", false, majority::interrupted_catch_up),
    scenario("old-disk", true, restores::old_disk),
    scenario("old-disk-and-metadata", false, restores::old_disk_and_metadata),
    scenario("forgotten-takeover", true, restores::forgotten_takeover),
    scenario("crash-and-shutdown", true, restarts::crash_and_shutdown),
    scenario("power-loss", true, restarts::power_loss),
    scenario("second-fault", false, restarts::second_fault),
    scenario("node-and-gateway", true, restarts::node_and_gateway),
    scenario("nobody-vouches", true, restarts::nobody_vouches),
    scenario("repair-on-read", true, damage::repair_on_read),
    scenario("scrub", true, damage::scrub),
    scenario("every-copy-damaged", false, damage::every_copy_damaged),
    scenario("failed-disk", true, damage::failed_disk),
    scenario("full-store", true, damage::full_store),
    scenario("full-file-system", false, damage::full_file_system),
    scenario("no-manager", true, control::no_manager),
    scenario("no-etcd", true, control::no_etcd),
    scenario("any-manager", false, control::any_manager),
    scenario("random-on-etcd", false, control::random_on_etcd),
    scenario("interrupted-repair", false, control::interrupted_repair),
    scenario("health-of-cut-off-manager", true, health::cut_off_manager),
    scenario("health-of-cut-off-gateway", true, health::cut_off_gateway),
    scenario("health-of-damaged-volume", false, health::damaged_volume),
    scenario("strangers", true, strangers::strangers),
];

fn expect_stall(tickets: &mut Tickets) -> Result<()> {
    expect_silence(tickets, STALL)
}

fn expect_no_vouch(tickets: &mut Tickets) -> Result<()> {
    expect_silence(tickets, NO_VOUCH)
}

fn expect_silence(tickets: &mut Tickets, time: Duration) -> Result<()> {
    let ended = tickets.ended_within(time);
    ensure!(ended.is_empty(), "a request should have stalled: {}", ended[0]);
    Ok(())
}

/// The takeover that has begun must name all the chunks, and go on waiting.
fn expect_takeover_to_wait(rig: &mut Rig) -> Result<()> {
    let chunks = (0..rig.shape.chunks).map(|chunk| chunk.to_string()).collect::<Vec<_>>().join(",");
    pass(NO_VOUCH)?;
    ensure!(!rig.is_attached()?, "C6: a takeover returned although no chunk had a majority that may vote");
    wait_for("the takeover names its chunks", || Ok(rig.gateway()?.output().contains(&chunks)))
}

/// Each chunk's leader, for a story that depends on it. Any replica may win the first election, so for
/// a few seconds a node may lead nothing, or be about to lose what it leads.
fn lasting_leaders() -> Result<Vec<u32>> {
    let look =
        || anyhow::Ok(admin::chunks(VOLUME)?.iter().map(|chunk| chunk.leader).collect::<Option<Vec<_>>>());
    let mut leaders = None;
    wait_for("the leaders stay as they are", || {
        leaders = look()?;
        pass(HAND_OVER)?;
        Ok(leaders.is_some() && leaders == look()?)
    })?;
    leaders.context("a chunk has no leader")
}

/// The leader of a chunk, then its other replicas.
fn replicas(chunk: usize) -> Result<Vec<u32>> {
    let mut replicas = Vec::new();
    // The manager may have heard of it in the middle of a hand-over.
    wait_for("the chunk has a leader", || {
        let chunk = admin::chunks(VOLUME)?.swap_remove(chunk);
        replicas = chunk.replicas;
        replicas.sort_by_key(|&node| Some(node) != chunk.leader);
        Ok(chunk.leader.is_some())
    })?;
    Ok(replicas)
}
