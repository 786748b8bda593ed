//! Snapshots of volumes, taken, read and deleted among the faults (C21).
//!
//! A cut has a turn among its owner's requests, so a read of the snapshot is judged as if that owner had made it
//! then. That is more than C21 promises.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parvol_api::{CreateSnapshot, CreateSnapshots, Rejection, SnapshotName};
use parvol_client::{Failure, Reply, Request, RequestId, Volume};
use parvol_io::virt::VirtNet;
use parvol_manager::cluster::Cluster;
use parvol_types::{Range, SnapshotId, Time, VolumeId};
use parvol_wire::{RequestBody, SnapshotQuery};
use rand::Rng as _;
use rand::seq::IteratorRandom;

use crate::control::Control;
use crate::probe::Probe;
use crate::process::Process;
use crate::reader::ask_manager;
use crate::recorder::{act_as, count};
use crate::{History, Simulation, Violation};

/// A volume with this many loses one before it gets another.
const MOST_KEPT: usize = 5;
/// An audit reads a sample of a longer chain.
const MOST_AUDITED: usize = 32;
const MOST_READERS: usize = 2;
const READS_IN_FLIGHT: usize = 2;

/// What the operator has asked for and been told.
#[derive(Default)]
pub(crate) struct Snapshots {
    asked: Vec<(VolumeId, CreateSnapshot)>,
    /// Those that were reported as made and have not been deleted, with their names and sizes.
    ready: BTreeMap<(VolumeId, SnapshotId), (String, u64)>,
    /// Every one that was ever reported as made.
    made: BTreeSet<(VolumeId, SnapshotId)>,
    /// Those that the manager last listed, in any state, if space is short.
    stored: BTreeSet<(VolumeId, SnapshotId)>,
    /// Why the last one was refused or given up.
    pub last_rejection: Option<Rejection>,
    readers: Vec<Reader>,
}

struct Reader {
    of: (VolumeId, SnapshotId),
    volume: Volume,
    net: VirtNet,
    process: Process,
    unread: VecDeque<Request>,
    in_flight: BTreeMap<RequestId, Request>,
}

impl Reader {
    fn step(
        &mut self,
        now: Time,
        history: &mut History,
        mut manager: Option<&mut Control>,
        may_be_gone: bool,
    ) -> Result<(), Violation> {
        act_as("reader", self.of.0.0);
        let clock = self.process.clock(now);
        loop {
            while self.in_flight.len() < READS_IN_FLIGHT
                && let Some(request) = self.unread.pop_front()
            {
                self.in_flight
                    .extend(self.volume.submit(clock, request.clone()).ok().map(|id| (id, request)));
            }
            self.volume.step(clock, &mut self.net);
            ask_manager(&mut self.volume, (now, clock), manager.as_deref_mut());
            let Some(completion) = self.volume.poll() else { break };
            let request = self.in_flight.remove(&completion.id).expect("a read ends once");
            match completion.result {
                Err(Failure::SnapshotDeleted) if may_be_gone => count("reads of a deleted snapshot", 1),
                Err(failure) => return Err(Violation::SnapshotLost(self.of.1, failure.to_string())),
                Ok(Reply::Extents { written, through }) => {
                    let Request::Changes { since, range } = request else { panic!("a read got no data") };
                    let span = Range::new(range.offset, through - range.offset);
                    history.check_changes([since, self.of.1], span, &written)?;
                    let range = Range::new(through, range.end() - through);
                    self.unread.extend((range.len > 0).then_some(Request::Changes { since, range }));
                }
                answer => history.answer_in_snapshot(self.of.1, request.range(), &answer)?,
            }
        }
        self.process
            .stepped(now, self.volume.deadline().into_iter().chain(self.volume.manager_deadline()).min());
        Ok(())
    }
}

impl Snapshots {
    /// Those of a volume that were made and have not been deleted.
    pub fn kept(&self, volume: VolumeId) -> Vec<SnapshotId> {
        self.ready.keys().filter(|key| key.0 == volume).map(|key| key.1).collect()
    }

    pub fn name(&self, volume: VolumeId, snapshot: SnapshotId) -> String {
        self.ready[&(volume, snapshot)].0.clone()
    }

    /// A rollback deletes them.
    pub fn forget_later(&mut self, volume: VolumeId, snapshot: SnapshotId) {
        self.ready.retain(|key, _| key.0 != volume || key.1 <= snapshot);
    }

    pub fn taking_space(&self, volume: VolumeId) -> impl Iterator<Item = SnapshotId> {
        self.stored.iter().filter(move |key| key.0 == volume).map(|key| key.1)
    }

    pub fn is_any_under_way(&self) -> bool {
        !self.asked.is_empty()
    }

    pub fn next_step(&mut self) -> Option<Time> {
        self.readers.iter_mut().filter_map(|reader| reader.process.next_step(reader.net.has_news())).min()
    }

    pub fn step_readers(
        &mut self,
        now: Time,
        histories: &mut BTreeMap<VolumeId, History>,
        mut manager: Option<&mut Control>,
    ) -> Result<(), Violation> {
        self.readers.retain(|reader| histories.contains_key(&reader.of.0));
        for reader in &mut self.readers {
            if reader.process.next_step(reader.net.has_news()).is_some_and(|due| due <= now) {
                let history = histories.get_mut(&reader.of.0).expect("it was just seen");
                reader.step(now, history, manager.as_deref_mut(), !self.ready.contains_key(&reader.of))?;
            }
        }
        self.readers.retain(|reader| !reader.unread.is_empty() || !reader.in_flight.is_empty());
        Ok(())
    }
}

impl Simulation {
    /// Asks for a snapshot of a volume, unless the manager refuses.
    pub fn ask_for_snapshot(&mut self, volume: VolumeId) {
        self.ask_for_snapshots(&[volume]);
    }

    fn ask_for_snapshots(&mut self, volumes: &[VolumeId]) {
        let (now, token) = (self.now(), self.rng.random::<u64>());
        let name = format!("{token:x}");
        let of = |volume: &VolumeId| SnapshotName {
            volume: volume.to_string(),
            name: name.clone(),
            volume_id: None,
        };
        let request = CreateSnapshots { snapshots: volumes.iter().map(of).collect(), token };
        let create = |cluster: &Cluster| {
            let changes = cluster.create_snapshots(now, &request, 0);
            changes.inspect_err(|rejection| self.snapshots.last_rejection = Some(rejection.clone()))
        };
        if self.control.decide(create).is_some() {
            let single = CreateSnapshot { name, token };
            self.snapshots.asked.extend(volumes.iter().map(|&volume| (volume, single.clone())));
        }
    }

    /// Deletes every snapshot of a volume that has been made, unless the manager refuses.
    pub fn delete_snapshots(&mut self, volume: VolumeId) {
        let keys: Vec<_> = self.snapshots.ready.keys().copied().filter(|key| key.0 == volume).collect();
        keys.into_iter().for_each(|key| self.delete_snapshot(key));
    }

    pub(crate) fn delete_snapshot(&mut self, key: (VolumeId, SnapshotId)) {
        let (name, _) = &self.snapshots.ready[&key];
        if self.control.decide(|cluster| cluster.delete_snapshot(&key.0.to_string(), name, None)).is_some() {
            count("snapshots deleted", 1);
            self.snapshots.ready.remove(&key);
        }
    }

    /// Takes, deletes or starts to read one.
    pub(crate) fn use_snapshots(&mut self) {
        let Some(volume) = self.volumes().into_iter().choose(&mut self.rng) else { return };
        let kept = self.snapshots.ready.iter().filter(|(key, _)| key.0 == volume);
        let (is_crowded, any) =
            (kept.clone().count() >= MOST_KEPT + self.plan.chain_length, kept.choose(&mut self.rng));
        match (any.map(|(&key, _)| key), self.rng.random_range(0..5)) {
            (Some(key), 0) if self.snapshots.readers.len() < MOST_READERS => self.start_reader(key),
            (Some(_), 2) if self.plan.chain_length > 0 => self.prune_chain(volume),
            (Some(key), draw) if draw == 1 || is_crowded => self.delete_snapshot(key),
            (_, 3) => self.ask_for_snapshots(&self.volumes()),
            _ => self.ask_for_snapshot(volume),
        }
    }

    /// Hears what has come of the requests, and gives the readers their layouts.
    pub(crate) fn follow_snapshots(&mut self, now: Time) {
        let (Snapshots { asked, ready, made, stored, last_rejection, readers }, Some(cluster)) =
            (&mut self.snapshots, &self.control.cluster)
        else {
            return;
        };
        if cluster.check_metadata(now).is_err() {
            return;
        }
        ready.retain(|key, _| self.histories.contains_key(&key.0));
        if self.plan.is_short_of_space() {
            *stored = cluster.all_snapshots().iter().map(|view| (view.volume_id, view.id)).collect();
        }
        asked.retain(|(volume, request)| {
            match cluster.created_snapshot(&volume.to_string(), request) {
                Err(Rejection::SnapshotUnderWay(_)) => return true,
                Err(rejection) => {
                    count("snapshots given up", 1);
                    *last_rejection = Some(rejection);
                }
                Ok(view) => {
                    count("snapshots made", 1);
                    count("snapshots made in groups", (!view.group.is_empty()).into());
                    made.insert((*volume, view.id));
                    ready.insert((*volume, view.id), (view.name, view.size));
                }
            }
            false
        });
        for reader in readers {
            let latest = cluster.attachment(now, reader.of.0).ok().map(|attachment| attachment.layout);
            if latest.is_some_and(|layout| reader.volume.set_layout(layout).is_ok()) {
                reader.process.wake();
            }
        }
    }

    fn start_reader(&mut self, of: (VolumeId, SnapshotId)) {
        let size_bytes = self.snapshots.ready[&of].1;
        let Some(attachment) = self.control.attachment(self.now(), of.0) else { return };
        let Ok(volume) = Volume::open_snapshot(attachment.layout, of.1, size_bytes, Default::default())
        else {
            return;
        };
        let volume = crate::encryption::unlock(volume, &attachment.wrapped_key);
        let (net, process) = (self.new_host().start(), Process::start(&self.plan, &mut self.rng));
        let arenas = || self.plan.workload.arenas(size_bytes);
        // As in an incremental backup, whose base may have been deleted since.
        let earlier = self.snapshots.made.range((of.0, SnapshotId(0))..of).rev().take(MOST_KEPT);
        let base = earlier.choose(&mut self.rng).into_iter();
        let changes =
            base.flat_map(|&(_, since)| arenas().map(move |range| Request::Changes { since, range }));
        let unread = arenas().map(Request::Read).chain(changes).collect();
        self.snapshots.readers.push(Reader { of, volume, net, process, unread, in_flight: BTreeMap::new() });
    }

    /// Every snapshot that was made reads right, is the same on all replicas, and no other is left anywhere.
    pub(crate) fn audit_snapshots(&mut self) -> Result<(), Violation> {
        if !self.plan.takes_snapshots {
            return Ok(());
        }
        self.await_snapshots()?;
        if let Some(volume) = self.volumes().into_iter().choose(&mut self.rng) {
            self.demand_snapshot(volume)?;
        }
        let audited = self.snapshots.ready.keys().copied().choose_multiple(&mut self.rng, MOST_AUDITED);
        audited.iter().for_each(|&of| self.start_reader(of));
        self.demand("the reads of snapshots", |simulation| simulation.snapshots.readers.is_empty())?;
        self.demand("deleted snapshots to go", |simulation| simulation.holds_only_listed_snapshots())?;
        for (chunk, group) in self.groups() {
            let start = u64::from(chunk.index) * self.plan.workload.chunk_bytes;
            let held = self
                .snapshots
                .ready
                .iter()
                .filter(|(of, (_, size))| audited.contains(of) && of.0 == chunk.volume && start < *size);
            let (held, mut probe) =
                (held.map(|(of, _)| of.1).collect::<Vec<_>>(), Probe::new(self, chunk.volume));
            for (snapshot, range) in held.into_iter().flat_map({
                let ranges = self.plan.workload.ends_of_a_chunk();
                move |snapshot| ranges.map(|range| (snapshot, range))
            }) {
                let ask = RequestBody::Snapshot(snapshot, SnapshotQuery::Digest(range));
                self.compare_digests(&mut probe, chunk, &group, &ask)?;
            }
        }
        Ok(())
    }

    pub(crate) fn holds_only_listed_snapshots(&self) -> bool {
        let Some(cluster) = &self.control.cluster else { return false };
        let listed = cluster.all_snapshots();
        let is_listed = |id| listed.iter().any(|view| view.id == id);
        let replicas = self.groups().into_values().flatten();
        listed.iter().all(|view| view.state == parvol_api::SnapshotState::Ready)
            && self.snapshots.ready.keys().all(|of| is_listed(of.1))
            && replicas
                .filter_map(|replica| replica.leading)
                .flat_map(|it| it.snapshots)
                .all(|held| is_listed(held.0))
    }
}
