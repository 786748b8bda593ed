//! What the node's disk takes on next, and what must wait (C24).
//!
//! A request is admitted at its leader, where a refusal holds up only a connection of its own volume. It needs three
//! things: room in its flow's window (`window`), its turn among the tenants that wait (`flows`), and the time that its
//! pace allows, if it has been slowed for the sake of another volume's log (`steering`). A follower takes what leaders
//! send, and tells them whom to slow.
//!
//! The order of requests is never a matter of safety here. Each connection keeps its order, a write names the
//! writes that it must follow, and a read chooses its blocks and its round only once it is admitted.
//!
//! The [`Scheduler`] also knows every read in flight, counts the memory that waiting work holds, and says when
//! whatever was held back tries again.

mod background;
mod cost;
mod flow;
mod flows;
mod log;
mod memory;
mod precedence;
mod reads;
mod scrub;
mod steering;
mod unwritten;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use parvol_store::{ReadId, WriteQueue};
use parvol_types::limits::{
    DISK_BACKLOG_BYTES, KIB, LONG_READ_BYTES, QUEUE_SHARE_BYTES, STEP_RETRIES, URGENT_WRITE_BYTES,
};
use parvol_types::timing::{BEAT, HICCUP, POLL, TICK};
use parvol_types::{ChunkId, NodeId, Time, TrafficClass, VolumeId};
use parvol_wire::Payload;

pub(crate) use self::background::{BackgroundPace, BackgroundWork};
pub(crate) use self::flow::Tenant;
use self::flows::Flows;
use self::memory::HeldMemory;
pub(crate) use self::precedence::Precedence;
pub(crate) use self::reads::{PendingRead, ReadPurpose};
pub(crate) use self::scrub::{Scrub, ScrubProgress};
use self::steering::{MOST_SLOWDOWN, Steering};
use self::unwritten::{Unwritten, Write};
use self::window::Windows;
use crate::Slowdown;
use crate::context::Store;

/// How often usage is measured and limits are steered.
const PERIOD: Duration = BEAT.saturating_mul(2);
/// With this much waiting for the disk, pages a second matter more than the wait of any one page.
const STREAM_BYTES: u64 = 64 * KIB;

/// Why a request may not start yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wait {
    /// The disk has enough to do.
    Disk,
    /// Its tenant has been slowed.
    Pace,
}

pub(crate) struct Scheduler {
    node: NodeId,
    read_flows: Flows,
    write_flows: Flows,
    windows: Windows,
    steering: Steering,
    pub background: BackgroundPace,
    period_began: Time,
    unwritten: Unwritten,
    reads: BTreeMap<ReadId, PendingRead>,
    /// The length of all reads that have started, and of those that have ended.
    read_totals: (u64, u64),
    pub memory: HeldMemory,
    /// Groups that have entries for a peer whose backlog is full, or that wait for credit.
    blocked: BTreeSet<ChunkId>,
    /// The last of them to have tried again.
    last_retried: ChunkId,
    retry_at: Option<Time>,
    /// When the first request that waits for its pace may start.
    paced_until: Option<Time>,
    last_awaited: Time,
}

impl Scheduler {
    pub fn new(node: NodeId, copy_bytes_per_second: u64, now: Time) -> Self {
        Self {
            node,
            read_flows: Flows::default(),
            write_flows: Flows::default(),
            windows: Windows::default(),
            steering: Steering::default(),
            background: BackgroundPace::new(copy_bytes_per_second),
            period_began: now,
            unwritten: Unwritten::default(),
            reads: BTreeMap::new(),
            read_totals: (0, 0),
            memory: HeldMemory::default(),
            blocked: BTreeSet::new(),
            last_retried: ChunkId::default(),
            retry_at: None,
            paced_until: None,
            last_awaited: Time::default(),
        }
    }

    /// Called in each step, once the disk's completions have been handled. Returns what to ask of which leaders.
    pub fn advance(&mut self, store: &mut Store, now: Time) -> Vec<(NodeId, Slowdown)> {
        let (started_bytes, read_bytes) = self.read_totals;
        self.unwritten.update(store, &mut self.write_flows, now);
        self.read_flows.cost.note_outstanding(started_bytes - read_bytes);
        let is_busy = self.has_reads() || self.unwritten.bytes() > 0;
        self.windows.measure((read_bytes, store.written_bytes()), store.disk_latency(), is_busy, now);
        self.paced_until = None;
        self.read_flows.begin_step(now);
        self.write_flows.begin_step(now);
        let elapsed = now - self.period_began;
        if elapsed < PERIOD {
            return Vec::new();
        }
        self.period_began = now;
        self.memory.forget_idle();
        self.steering.end_period(
            &mut self.read_flows,
            &mut self.write_flows,
            &mut self.background,
            elapsed,
            now,
        );
        store.set_long_read_window(self.steering.read_window_bytes);
        let active: Vec<_> = self.read_flows.active(now).chain(self.write_flows.active(now)).collect();
        self.windows.flows = active.len() as u64;
        self.windows.has_several_tenants = active.iter().any(|tenant| *tenant != active[0]);

        let mut requests = Vec::new();
        for (&tenant, flow) in self.read_flows.by_tenant.iter_mut().chain(&mut self.write_flows.by_tenant) {
            if let Some(slowdown) = flow.slowdown {
                flow.set_pace(self.node, slowdown, now);
                if let Tenant::Owner(volume) = tenant {
                    let request = Slowdown { volume, percent: (100.0 * slowdown) as u16 };
                    requests.extend(flow.leaders.iter().map(|&leader| (leader, request)));
                }
            }
            flow.leaders.clear();
        }
        requests
    }

    /// A follower asks for a volume's writes to be slowed. They are priced by this node's disk, so one that is slower
    /// cannot hold the volume to its own speed (C7).
    pub fn on_slowdown(&mut self, from: NodeId, Slowdown { volume, percent }: Slowdown, now: Time) {
        if let Some(flow) = self.write_flows.by_tenant.get_mut(&Tenant::Owner(volume)) {
            flow.set_pace(from, (f64::from(percent) / 100.0).min(MOST_SLOWDOWN), now);
        }
    }

    /// Whether a volume's urgent writes are treated as bulk: it is slowed, and they are more than any log's.
    pub fn demotes(&self, volume: VolumeId) -> bool {
        let flow = self.write_flows.by_tenant.get(&Tenant::Owner(volume));
        flow.is_some_and(|flow| flow.is_paced() && flow.log.is_over_budget())
    }

    /// Takes on a gateway's write, or a piece of a resync. `is_follower` picks the other nodes that will store it.
    pub fn admit_write(
        &mut self,
        store: &Store,
        tenant: Tenant,
        payload: &Payload,
        is_follower: impl Fn(NodeId) -> bool,
        now: Time,
    ) -> Result<(), Wait> {
        let (bytes, node) = (payload.len() as u64, self.node);
        let (queue, window_bytes, least_bytes) = match tenant {
            Tenant::Background => (WriteQueue::Background, self.windows.install_bytes(self.entry_bytes()), 1),
            _ => (
                store.queue_for(payload.class(), bytes),
                self.windows.write_bytes(self.entry_bytes()),
                self.windows.least_bytes(),
            ),
        };
        let is_urgent = payload.class() == TrafficClass::Urgent && tenant != Tenant::Background;
        // A log is not paced, and runs up no debt that could shut out its volume's pages.
        let uses = |other| !is_urgent && (other == node || is_follower(other));
        let flow = self.write_flows.flow(tenant, now);
        let (due, outstanding_bytes) = (flow.due(uses), flow.outstanding_bytes);
        self.await_pace(due, now)?;
        // A log does not wait for the turn that its volume's pages have used up. They wait the longer for it.
        let may_overdraw = is_urgent && outstanding_bytes[queue as usize] + bytes < URGENT_WRITE_BYTES;
        let has_room = self.has_room(store, outstanding_bytes, queue, (window_bytes, least_bytes));
        if !has_room {
            // The disk has work for longer than that, so it loses nothing while the others wait for this tenant.
            self.write_flows.flow(tenant, now).backlogged_until = now + POLL;
        }
        if !has_room || !(self.write_flows.has_turn(tenant, now) || may_overdraw) || is_growing(store, bytes)
        {
            self.write_flows.note_refused(tenant, now);
            return Err(Wait::Disk);
        }
        let flow = self.write_flows.charge(tenant, bytes, uses, now);
        if payload.class() != TrafficClass::Bulk {
            flow.log.note_claim(bytes);
        }
        let write = Write { tenant, bytes, is_entry: false, urgent_since: is_urgent.then_some(now) };
        self.unwritten.push(queue, write, &mut self.write_flows, now);
        Ok(())
    }

    /// Takes on a piece of a resync.
    pub fn admit_piece(&mut self, store: &Store, payload: &Payload, now: Time) -> Result<(), Wait> {
        self.await_pace(self.background.due(BackgroundWork::Receive), now)?;
        self.admit_write(store, Tenant::Background, payload, |_| false, now)?;
        self.background.pay(BackgroundWork::Receive, payload.len() as u64, now);
        Ok(())
    }

    /// Takes on a payload that a leader has admitted, unless this disk is far behind.
    pub fn admit_entry(
        &mut self,
        store: &Store,
        leader: NodeId,
        volume: VolumeId,
        payload: &Payload,
        now: Time,
    ) -> Result<(), Wait> {
        let (tenant, bytes) = (Tenant::Owner(volume), payload.len() as u64);
        let queue = store.queue_for(payload.class(), bytes);
        let own_bytes = self.unwritten.bytes() - self.entry_bytes();
        let window_bytes = self.windows.entry_bytes() - own_bytes.min(self.windows.entry_bytes() / 2);
        if !self.has_room(store, self.unwritten.entry_bytes, queue, (window_bytes, QUEUE_SHARE_BYTES)) {
            self.steering.has_held_entries = true;
            return Err(Wait::Disk);
        }
        if is_growing(store, bytes) {
            return Err(Wait::Disk);
        }
        let time = self.write_flows.cost.time(bytes);
        let flow = self.write_flows.flow(tenant, now);
        flow.used += time;
        if !flow.leaders.contains(&leader) {
            flow.leaders.push(leader);
        }
        if payload.class() != TrafficClass::Bulk {
            flow.log.note_claim(bytes);
        }
        let urgent_since = (payload.class() == TrafficClass::Urgent).then_some(now);
        self.unwritten.push(
            queue,
            Write { tenant, bytes, is_entry: true, urgent_since },
            &mut self.write_flows,
            now,
        );
        Ok(())
    }

    /// Whether a client's read may start. It is charged when it does.
    pub fn admit_read(&mut self, tenant: Tenant, now: Time) -> Result<(), Wait> {
        let flow = self.read_flows.flow(tenant, now);
        let (due, outstanding_bytes) = (flow.due(|_| true), flow.outstanding_bytes[0]);
        self.await_pace(due, now)?;
        if outstanding_bytes >= self.windows.read_bytes(self.entry_bytes())
            || !self.read_flows.has_turn(tenant, now)
        {
            self.read_flows.note_refused(tenant, now);
            return Err(Wait::Disk);
        }
        Ok(())
    }

    fn await_pace(&mut self, due: Time, now: Time) -> Result<(), Wait> {
        if due <= now {
            return Ok(());
        }
        self.paced_until = Some(self.paced_until.map_or(due, |other| other.min(due)));
        Err(Wait::Pace)
    }

    /// Whether one more payload may join a queue. Urgent ones have a window of their own.
    fn has_room(
        &self,
        store: &Store,
        outstanding_bytes: [u64; 4],
        queue: WriteQueue,
        (window_bytes, least_bytes): (u64, u64),
    ) -> bool {
        let (queued_bytes, metadata_bytes) =
            (outstanding_bytes[queue as usize], store.metadata_backlog_bytes());
        let (bytes, all_bytes) = match queue {
            WriteQueue::Urgent => (queued_bytes, store.queued_bytes(queue)),
            _ => (outstanding_bytes.iter().sum(), self.unwritten.bytes()),
        };
        // Each flow may exceed its window by one request, which many flows would add up to too much.
        all_bytes < 4 * DISK_BACKLOG_BYTES
            && (bytes + metadata_bytes < window_bytes
                || queued_bytes < least_bytes && metadata_bytes < DISK_BACKLOG_BYTES)
    }

    fn entry_bytes(&self) -> u64 {
        self.unwritten.entry_bytes.iter().sum()
    }

    /// How much all resyncs together may have waiting for the disk.
    pub fn resync_queue_bytes(&self) -> u64 {
        self.windows.background_bytes(self.entry_bytes())
    }

    /// Records a read that the store has been given. Its bytes count as held until it ends.
    pub fn track_read(&mut self, id: ReadId, read: PendingRead, now: Time) {
        self.memory.hold(read.tenant().unwrap_or(Tenant::Background), read.bytes);
        self.read_totals.0 += read.bytes;
        self.steering.has_long_reads |= read.bytes > LONG_READ_BYTES;
        if let Some(tenant) = read.tenant() {
            self.read_flows.charge(tenant, read.bytes, |_| true, now).outstanding_bytes[0] += read.bytes;
        }
        let earlier = self.reads.insert(id, read);
        assert!(earlier.is_none(), "two reads in flight have the same id");
    }

    pub fn has_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn finish_read(&mut self, id: ReadId, now: Time) -> PendingRead {
        let read = self.reads.remove(&id).expect("every read is tracked");
        self.memory.release(read.tenant().unwrap_or(Tenant::Background), read.bytes);
        self.read_totals.1 += read.bytes;
        self.read_flows.cost.note_ended(read.bytes, 1);
        if let Some(tenant) = read.tenant() {
            self.read_flows.flow(tenant, now).outstanding_bytes[0] -= read.bytes;
        }
        read
    }

    /// Has a group advanced again soon, because it waits for something that causes no event.
    pub fn block(&mut self, chunk: ChunkId) {
        self.blocked.insert(chunk);
    }

    /// Sets the time of the next retry, if any group is blocked or any connection is held.
    pub fn plan_retry(&mut self, is_any_connection_held: bool, now: Time) {
        if is_any_connection_held || !self.blocked.is_empty() {
            self.retry_at.get_or_insert(now + TICK);
        }
    }

    /// The blocked groups that are to try again now. They take turns, since the first to try gets what room there is.
    pub fn take_due_retries(&mut self, now: Time) -> Option<Vec<ChunkId>> {
        self.retry_at.take_if(|due| *due <= now)?;
        let in_turn = self.blocked.range((Excluded(self.last_retried), Unbounded)).chain(&self.blocked);
        let due = Vec::from_iter(in_turn.copied().take(self.blocked.len().min(STEP_RETRIES)));
        due.iter().for_each(|chunk| _ = self.blocked.remove(chunk));
        if !self.blocked.is_empty() {
            self.last_retried = due[STEP_RETRIES - 1];
        }
        Some(due)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.retry_at.into_iter().chain(self.paced_until).min()
    }

    /// The node has taken on an urgent write or a read, which a client is likely to be waiting for.
    pub fn note_awaited(&mut self, now: Time) {
        self.last_awaited = now;
    }

    /// Whether all the node's work is a queue of pages.
    pub fn is_streaming(&self, store: &Store, now: Time) -> bool {
        store.backlog_bytes() >= STREAM_BYTES && now - self.last_awaited >= HICCUP
    }

    /// The size of the reads in flight that `wanted` picks. It looks at all of them.
    pub fn read_bytes(&self, wanted: impl Fn(&PendingRead) -> bool) -> u64 {
        self.reads.values().filter(|read| wanted(read)).map(|read| read.bytes).sum()
    }

    pub fn is_reading(&self, id: ReadId) -> bool {
        self.reads.contains_key(&id)
    }

    /// `request_bytes` is the memory that all replicas' waiting requests hold.
    pub fn check_invariants(&self, request_bytes: u64) {
        assert_eq!(
            self.memory.bytes(),
            self.read_bytes(|_| true) + request_bytes,
            "the count of held memory"
        );
        assert!(self.blocked.is_empty() || self.retry_at.is_some(), "a blocked group will never try again");
        self.unwritten.check_invariants(&self.write_flows);
        for (&tenant, flow) in &self.read_flows.by_tenant {
            let bytes = self.read_bytes(|read| read.tenant() == Some(tenant));
            assert_eq!(flow.outstanding_bytes[0], bytes, "the count of the reads of {tenant:?}");
        }
    }
}

/// Whether the store is making room for a payload. A full one is no reason to wait, since that would hold up the trims
/// and reads behind the payload.
fn is_growing(store: &Store, bytes: u64) -> bool {
    !store.has_room(bytes) && store.room_bytes() >= bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2861.
    #[test]
    fn groups_that_stay_blocked_try_again_a_few_at_a_time_and_in_turn() {
        let mut scheduler = Scheduler::new(NodeId(1), 1, Time::default());
        let chunk = |index| ChunkId { volume: VolumeId(1), index };
        (0..5 * STEP_RETRIES as u32 / 2).for_each(|index| scheduler.block(chunk(index)));
        let mut tries = BTreeMap::new();
        for now in (0..5).map(|ticks| Time::default() + ticks * TICK) {
            scheduler.plan_retry(false, now);
            let due = scheduler.take_due_retries(now + TICK).unwrap();
            assert_eq!(due.len(), STEP_RETRIES);
            for chunk in due {
                *tries.entry(chunk).or_insert(0) += 1;
                scheduler.block(chunk);
            }
        }
        assert!(tries.values().all(|&count| count == 2), "{tries:?}");
    }
}
