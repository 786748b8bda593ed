//! Leaves holes in the logs of a leader's followers, on purpose.
//!
//! On a healthy network entries arrive nearly in order, and an election almost never meets a hole. But
//! pages and log appends travel on different connections. If one follower stops getting the one and the
//! other follower the other, every write is still acknowledged, and neither follower has a whole log.

use anyhow::{Result, ensure};

use crate::fault::{Cure, lose};
use crate::history::{Request, Verb};
use crate::lab::network::{self, Host, Loss, Share};
use crate::lab::wait_for;
use crate::load::Tickets;
use crate::rig::Rig;
use crate::{PAGE, SECTOR_BYTES};

/// The size of a log append.
pub const APPEND: u64 = 8;
/// The size of a write that is too large for the connections that carry pages.
const LARGE: u64 = 9 * PAGE;
/// How many writes of one size it takes to see which connections carry them.
const SAMPLES: usize = 256;
const LARGE_SAMPLES: usize = 32;

/// A leader in a cluster of three nodes.
pub struct Holes {
    leader: Host,
    followers: Vec<Host>,
    chunks: Vec<u64>,
    /// For each follower, the losses that stop pages, and those that stop appends.
    pages: Vec<Vec<Loss>>,
    appends: Vec<Vec<Loss>>,
}

impl Holes {
    /// Finds the connections of the node that leads these chunks. The load must be idle.
    pub fn survey(rig: &Rig, leader: u32, chunks: &[u64]) -> Result<Self> {
        let followers: Vec<_> =
            rig.cluster.ids().into_iter().filter(|&id| id != leader).map(Host::Node).collect();
        let leader = Host::Node(leader);
        let channels =
            |size| followers.iter().map(|&to| carriers(rig, leader, to, chunks, size)).collect::<Result<_>>();
        let (pages, appends) = (channels(PAGE)?, channels(APPEND)?);
        Ok(Self { leader, followers, chunks: chunks.to_vec(), pages, appends })
    }

    /// Afterwards each follower lacks acknowledged writes that the other has, in every chunk, unless the
    /// leader repairs that. It repeats a late append on a spare connection, and replaces a dead one in a second or two.
    pub fn interleave(&self, rig: &mut Rig) -> Result<Cure> {
        let cure = lose(rig, [&self.pages[0][..], &self.appends[1]].concat())?;
        for (place, size) in [(1, PAGE), (2, APPEND), (3, PAGE)] {
            write(rig, self.chunks.iter(), place, size)?.served()?;
        }
        Ok(cure)
    }

    /// The same in a way that the leader cannot repair, however long it takes. The second follower also misses
    /// a large write, for which there is no spare connection, and the leader can open no new one.
    pub fn interleave_for_good(&self, rig: &mut Rig) -> Result<[Cure; 2]> {
        let mut losses = carriers(rig, self.leader, self.followers[1], &self.chunks, LARGE)?;
        let refuse = |&to| Loss { from: Some(self.leader), to: Some(to), share: Share::NewConnections };
        losses.extend(self.followers.iter().map(refuse));
        let cures = [lose(rig, losses)?, self.interleave(rig)?];
        write(rig, self.chunks.iter(), 6, LARGE)?.served()?;
        Ok(cures)
    }

    /// Afterwards no page gets through to either follower, though pings and all else do.
    pub fn stop_pages(&self, rig: &mut Rig) -> Result<Cure> {
        lose(rig, self.pages.concat())
    }

    /// Afterwards only the leader has a page in every chunk. The followers have a later append that
    /// overlaps it, and so cannot have been acknowledged, and yet later ones that have been.
    pub fn strand(&self, rig: &mut Rig) -> Result<(Cure, [Tickets; 2])> {
        let cure = lose(rig, self.pages[1].clone())?;
        let stranded = [write(rig, self.chunks.iter(), 4, PAGE)?, write(rig, self.chunks.iter(), 4, APPEND)?];
        for _ in 0..3 {
            write(rig, self.chunks.iter(), 5, APPEND)?.served()?;
        }
        Ok((cure, stranded))
    }
}

/// Writes to that page after the middle of each chunk.
fn write<'a>(rig: &Rig, chunks: impl Iterator<Item = &'a u64>, place: u64, size: u64) -> Result<Tickets> {
    let starts = chunks.map(|&chunk| rig.middle(chunk, place * PAGE).end);
    rig.load.submit(starts.map(|start| Request(Verb::Write, start..start + size)))
}

fn carriers(rig: &Rig, from: Host, to: Host, chunks: &[u64], size: u64) -> Result<Vec<Loss>> {
    let before = network::traffic(from, to)?;
    let samples = if size == LARGE { LARGE_SAMPLES } else { SAMPLES };
    write(rig, chunks.iter().cycle().take(samples), 1, size)?.served()?;
    let (bytes, mut gains) = ((samples * SECTOR_BYTES) as u64 * size, Vec::new());
    wait_for("the follower has been sent most of the writes", || {
        let gain = |(ports, sent): (_, u64)| (ports, sent - before.get(&ports).unwrap_or(&0));
        gains = network::traffic(from, to)?.into_iter().map(gain).collect();
        Ok(gains.iter().map(|(_, gain)| gain).sum::<u64>() >= bytes / 2)
    })?;
    gains.retain(|&(_, gain)| gain >= bytes / 8);
    ensure!(!gains.is_empty(), "no connection from {from} to {to} stands out");
    let loss = |(ports, _)| Loss { from: Some(from), to: Some(to), share: Share::Connection(ports) };
    Ok(gains.into_iter().map(loss).collect())
}
