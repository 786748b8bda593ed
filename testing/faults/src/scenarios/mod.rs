//! The promises that chance does not pin down, each as a short story. Every one ends like a round of
//! random faults: the cluster must heal, its replicas must be equal, and its history must pass.

mod control;
mod damage;
mod health;
mod majority;
mod memory;
mod owners;
mod strangers;

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::Tally;
use crate::lab::{admin, pass, wait_for};
use crate::load::Tickets;
use crate::rig::VOLUME;

/// How long a request must go unanswered to count as stalled. Many times what a failover takes.
const STALL: Duration = Duration::from_secs(3);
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
    scenario("no-majority", true, majority::no_majority),
    scenario("dead-connections", true, majority::dead_connections),
    scenario("io-timeout", false, majority::io_timeout),
    scenario("returning-node", false, majority::returning_node),
    scenario("interrupted-catch-up", false, majority::interrupted_catch_up),
    scenario("old-disk", true, memory::old_disk),
    scenario("crash-and-shutdown", true, memory::crash_and_shutdown),
    scenario("power-loss", true, memory::power_loss),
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
    let ended = tickets.ended_within(STALL);
    ensure!(ended.is_empty(), "a request should have stalled: {}", ended[0]);
    Ok(())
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
