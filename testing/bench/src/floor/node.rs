//! A node of the floor. The leader is the one that has followers.

use std::collections::BTreeMap;

use anyhow::Result;

use super::link::Link;
use super::log::Log;

/// Acknowledges a write once `quorum` of this node and its followers have synced it, or all if they are fewer.
pub fn run(mut upstream: Link, mut followers: Vec<Link>, mut log: Log, quorum: usize) -> Result<()> {
    let members = followers.len() + 1;
    // Every member reports each write once, and libnbd never uses a cookie twice.
    let (mut copies, mut synced) = (BTreeMap::new(), Vec::new());
    loop {
        let arrived = upstream.receive()?;
        followers.iter().try_for_each(|follower| follower.send(arrived))?;
        let is_quiet = arrived.is_empty();

        log.collect_synced(&mut synced)?;
        for follower in &mut followers {
            synced.extend(follower.receive_cookies()?);
        }
        synced.retain(|&cookie| {
            let count = *copies.entry(cookie).and_modify(|count| *count += 1).or_insert(1);
            if count == members {
                copies.remove(&cookie);
            }
            count == quorum.min(members)
        });
        upstream.send(synced.as_flattened())?;
        synced.clear();

        log.write_from(&mut upstream)?;
        if is_quiet {
            std::thread::yield_now();
        }
    }
}
