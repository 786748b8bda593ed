//! C11: what a group owes while its hosts are full, once the faults have ended. No disk is enlarged.

use parvol_consensus::Group;
use parvol_types::Range;
use parvol_types::limits::{REPLICAS, SECTOR_BYTES};

use super::{HostId, Step, World};
use crate::disk::HEADROOM;
use crate::host::payloads_in;
use crate::{Job, Violation};

impl World {
    /// Tells a host how much room every disk has, less what its own group has reserved there. Other
    /// leaders, copies and [`Step::Shrink`] may still take that room before an entry arrives.
    pub(super) fn tell_rooms(&mut self, at: HostId) {
        if let Some(process) = &mut self.hosts[at].process {
            process.links.has_least_standby_room = self.has_least_standby_room;
        }
        if !self.setup.is_short_of_space() {
            return;
        }
        let mut rooms: Vec<usize> = self.hosts.iter().map(|host| host.disk.room()).collect();
        let Some(process) = &mut self.hosts[at].process else { return };
        for (node, bytes) in process.group.reservations() {
            rooms[node.0 as usize] = rooms[node.0 as usize].saturating_sub(payloads_in(bytes));
        }
        process.links.rooms = rooms;
    }

    /// Demands the writes that a majority has room for, the changes of members, a takeover and its
    /// reads. Then the new owner trims everything, after which every host must take a write again.
    pub(super) fn serve_while_full(&mut self) -> Result<(), Violation> {
        self.run_until(Self::owed_while_full)?;
        self.take_over_and_read()?;
        let chunk_bytes = self.setup.settings.chunk_bytes;
        for job in [|chunk| Job::Zero(chunk), |chunk: Range| Job::Write(Range { len: SECTOR_BYTES, ..chunk })]
        {
            for chunk in 0..self.setup.chunks as u64 {
                self.step(Step::Issue(
                    self.owners.latest(),
                    job(Range::new(chunk * chunk_bytes, chunk_bytes)),
                ))?;
            }
            self.run_until(Self::unrest)?;
        }
        Ok(())
    }

    /// Whether a group may be stalled because it needs a host that has no room for the writes that were
    /// in flight. It needs that host if another is untrusted, if two of four voters are full, or if
    /// damage keeps the followers from electing one of themselves.
    pub(super) fn lacks_headroom(&self, chunk: usize) -> bool {
        let hosts = self.hosts_of(chunk);
        let groups = || hosts.iter().filter_map(|&at| self.group(at));
        let in_flight = groups().map(|group| payloads_in(group.unapplied_bytes())).max().unwrap_or(0);
        let full = || hosts.iter().copied().filter(|&at| self.hosts[at].disk.room() < in_flight);
        let is_untrusted = |at| self.group(at).is_some_and(Group::is_untrusted);
        let is_damaged = |at: HostId| self.hosts[at].disk.live.records.values().any(|record| record.damaged);
        let has_four_voters = groups().any(|group| group.latest_members().voters.len() > REPLICAS);
        // No second copy is cut short, nor that of a host that may hold the only other copy of a write.
        let cannot_be_cut_short = |at: HostId| {
            let holds_a_write = self.group(at).is_some_and(|group| group.unapplied_bytes() > 0);
            self.hosts[at].disk.room() <= HEADROOM
                && (holds_a_write || groups().any(|it| it.is_log_only() && it.id() != self.hosts[at].id))
        };
        let mut unusable = full().chain(hosts.iter().copied().filter(|&at| cannot_be_cut_short(at)));
        unusable.any(|unusable| hosts.iter().any(|&at| at != unusable && is_untrusted(at)))
            || full().count() > 1 && (has_four_voters || full().any(is_damaged))
    }

    /// Whether a group is at one of the limits of C11 that `docs/guarantees.md` states.
    pub(super) fn is_at_a_limit(&self) -> bool {
        (0..self.setup.chunks).any(|chunk| {
            self.lacks_headroom(chunk)
                || self.awaits_rolled_back_voter(chunk)
                || self.keeps_diverged_voter(chunk)
        })
    }

    /// Whether a voter that has diverged really has the only second copy of an acknowledged write, which C1 forbids
    /// erasing, and the third voter is an old disk without the room to catch up, which C9 keeps from voting.
    fn keeps_diverged_voter(&self, chunk: usize) -> bool {
        let hosts = self.hosts_of(chunk);
        let held = |at: HostId| self.acknowledged_sectors(at, &self.hosts[at].disk.live);
        let cannot_catch_up = |&&at: &&HostId| {
            (self.hosts[at].forgetful || self.hosts[at].lost_its_blocks)
                && self.hosts[at].disk.room() <= HEADROOM
        };
        let is_needed = |at: HostId, full: HostId| {
            let holders = |sector| hosts.iter().filter(|&&other| held(other).contains(&sector)).count();
            self.group(at).is_some_and(Group::awaits_reset)
                && held(at).difference(&held(full)).any(|&sector| holders(sector) <= 2)
        };
        hosts.iter().filter(cannot_catch_up).any(|&full| hosts.iter().any(|&at| is_needed(at, full)))
    }

    /// Whether a leader keeps an overgrown term history for a voter that was rolled back and has no room to catch up.
    /// This is an open bug, which `scenarios/known_issues.rs` shows.
    fn awaits_rolled_back_voter(&self, chunk: usize) -> bool {
        let mut leaders = self.leaders(chunk).filter_map(|at| self.group(at));
        leaders.any(|leader| {
            let mut voters = leader.latest_members().voters.iter().map(|id| &self.hosts[id.serial as usize]);
            leader.must_not_lengthen_term_history()
                && voters.any(|host| host.forgetful && host.disk.room() <= HEADROOM)
        })
    }

    /// The first thing that is missing although it needs no room on a host of finite capacity.
    fn owed_while_full(&self) -> Option<String> {
        let is_finite = |&at: &usize| self.hosts[at].disk.capacity.is_some();
        let is_full = |&at: &usize| self.hosts[at].disk.room() <= HEADROOM;
        let may_stall = |chunk| self.hosts_of(chunk).into_iter().filter(is_full).count() > REPLICAS / 2;
        if !(0..self.setup.chunks).any(may_stall) && self.unserved().is_some() {
            return self.unserved();
        }
        (0..self.setup.chunks).find_map(|chunk| {
            let Some(leader) = self.leaders(chunk).next() else {
                return Some(format!("chunk {chunk} has no leader"));
            };
            let members = &self.group(leader)?.chunk_state().members;
            let mut joining = self.targets[chunk].voters.iter().filter(|&&id| !members.has_voter(id));
            // A group rightly keeps a voter whose removal would leave one complete replica.
            let ample = self.targets[chunk].voters.iter().filter(|id| !is_finite(&(id.serial as usize)));
            let fits = !joining.any(|id| is_finite(&(id.serial as usize))) && ample.count() > REPLICAS / 2;
            (fits && !self.is_on_target(leader))
                .then(|| format!("chunk {chunk} is off target while it is full"))
        })
    }
}
