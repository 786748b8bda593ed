//! What the simulated disks hold. An election takes no time, and a copy takes a fixed time.
//!
//! A group's lock is taken before a disk's, and never after it.

use std::collections::{BTreeSet, HashMap};
use std::mem;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize};
use std::sync::mpsc::{Receiver, Sender};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parvol_types::control::{Assignment, LeaderReport, Newest, NodeSpec, ReplicaReport, Target};
use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, ClusterId, Index, MetadataVersion, NodeId, ReplicaId, Term};

use crate::lock;

/// Every chunk is full.
pub const CHUNK_BYTES: u64 = 10 << 30;
const SHARDS: usize = 4096;

/// A copy, and when it began.
pub type Copy = (Instant, ChunkId, ReplicaId);

pub struct World {
    /// By id, from 1.
    disks: Vec<Disk>,
    groups: Vec<Mutex<HashMap<ChunkId, Group>>>,
    copies: Sender<Copy>,
    /// How many groups have three running voters.
    whole: AtomicIsize,
}

#[derive(Default)]
pub struct Disk {
    is_lost: AtomicBool,
    /// The thread that reports for it.
    pub reporter: OnceLock<Thread>,
    pub state: Mutex<DiskState>,
}

#[derive(Default)]
pub struct DiskState {
    pub cluster: Option<ClusterId>,
    pub version: MetadataVersion,
    pub peers: Vec<NodeId>,
    pub held: HashMap<ChunkId, ReplicaId>,
    /// This and the next two are since its last report.
    pub has_news: bool,
    pub changed: BTreeSet<ChunkId>,
    pub gone: Vec<(ChunkId, ReplicaId)>,
}

struct Group {
    /// The members that their disks have made.
    made: Vec<ReplicaId>,
    reached: Target,
    target: Target,
    preferred: Option<ReplicaId>,
    leader: Option<ReplicaId>,
    learner: Option<ReplicaId>,
    term: u64,
    volume_bytes: u64,
    is_whole: bool,
}

impl Disk {
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }

    fn announce(&self, state: &mut DiskState) {
        if !mem::replace(&mut state.has_news, true) {
            self.reporter.get().map(Thread::unpark);
        }
    }
}

impl World {
    pub fn new(disks: u32, copies: Sender<Copy>) -> Self {
        Self {
            disks: (0..disks).map(|_| Disk::default()).collect(),
            groups: (0..SHARDS).map(|_| Mutex::default()).collect(),
            copies,
            whole: AtomicIsize::new(0),
        }
    }

    pub fn disk(&self, id: NodeId) -> &Disk {
        &self.disks[id.0 as usize - 1]
    }

    pub fn whole_chunks(&self) -> usize {
        self.whole.load(Relaxed) as usize
    }

    /// The nodes of each chunk's voters.
    pub fn placement(&self) -> Vec<[NodeId; REPLICAS]> {
        let nodes = |group: &Group| std::array::from_fn(|place| group.reached.voters[place].node);
        self.groups.iter().flat_map(|shard| Vec::from_iter(lock(shard).values().map(nodes))).collect()
    }

    /// Stops these disks for good.
    pub fn lose(&self, ids: &[NodeId]) {
        ids.iter().for_each(|&id| self.disk(id).is_lost.store(true, Relaxed));
        for &id in ids {
            let chunks = Vec::from_iter(lock(&self.disk(id).state).held.keys().copied());
            for chunk in chunks {
                self.shard(chunk).entry(chunk).and_modify(|group| self.settle(chunk, group));
            }
        }
    }

    pub fn obey(&self, id: NodeId, spec: NodeSpec) {
        let disk = self.disk(id);
        for (chunk, replica) in spec.removals {
            let mut shard = self.shard(chunk);
            let group = shard.get_mut(&chunk).expect("only what was reported is removed");
            assert!(!group.reached.voters.contains(&replica), "the manager destroys a voter of {chunk:?}");
            group.made.retain(|&made| made != replica);
            let mut state = lock(&disk.state);
            if state.held.get(&chunk) == Some(&replica) {
                state.held.remove(&chunk);
                state.gone.push((chunk, replica));
            }
        }
        spec.assignments.into_iter().for_each(|assignment| self.assign(disk, assignment));
        let mut state = lock(&disk.state);
        (state.cluster, state.version) = (Some(spec.cluster), spec.version);
        state.peers = spec.peers.iter().map(|peer| peer.node).collect();
        disk.announce(&mut state);
    }

    fn assign(&self, disk: &Disk, assignment: Assignment) {
        let Assignment { chunk, replica, initial_config, target, preferred_leader, volume_bytes, .. } =
            assignment;
        let mut shard = self.shard(chunk);
        let group = shard.entry(chunk).or_insert_with(|| Group {
            made: Vec::new(),
            reached: Target { generation: 0, voters: initial_config.voters },
            target: target.clone(),
            preferred: preferred_leader,
            leader: None,
            learner: None,
            term: 0,
            volume_bytes,
            is_whole: false,
        });
        let is_new = *lock(&disk.state).held.entry(chunk).or_insert(replica) == replica
            && !group.made.contains(&replica);
        let has_changed = target.generation >= group.target.generation
            && (&target, preferred_leader) != (&group.target, group.preferred);
        group.made.extend(is_new.then_some(replica));
        if has_changed {
            (group.target, group.preferred) = (target, preferred_leader);
        }
        if is_new || has_changed {
            self.settle(chunk, group);
        }
    }

    /// Ends each copy when it is due, for ever.
    pub fn finish_copies(&self, begun: Receiver<Copy>, takes: Duration) {
        for (began, chunk, learner) in begun {
            thread::sleep(takes.saturating_sub(began.elapsed()));
            let mut shard = self.shard(chunk);
            if let Some(group) = shard.get_mut(&chunk).filter(|group| group.learner == Some(learner)) {
                group.reached = group.target.clone();
                self.settle(chunk, group);
            }
        }
    }

    pub fn describe(&self, chunk: ChunkId, replica: ReplicaId) -> ReplicaReport {
        let shard = self.shard(chunk);
        let group = &shard[&chunk];
        let leading = (group.leader == Some(replica)).then(|| LeaderReport {
            members_index: Index(group.reached.generation),
            generation: group.reached.generation,
            voters: group.reached.voters.clone(),
            learners: group.learner.into_iter().collect(),
            in_sync: self.running(group, &group.reached).collect(),
            stuck: Vec::new(),
            copy_bytes_left: group.learner.map_or(0, |_| CHUNK_BYTES),
            snapshots: Vec::new(),
            last_deleted_snapshot: Default::default(),
        });
        let (generation, volume_bytes) = (group.target.generation, group.volume_bytes);
        let newest = Newest { generation, volume_bytes, ..Newest::default() };
        let term = Term(group.term);
        ReplicaReport {
            chunk,
            replica,
            term,
            untrusted: false,
            marks: Default::default(),
            data_bytes: CHUNK_BYTES,
            leading,
            newest,
        }
    }

    /// Elects a leader and begins a copy as the group now needs, and has its members report.
    fn settle(&self, chunk: ChunkId, group: &mut Group) {
        let running = Vec::from_iter(self.running(group, &group.reached));
        let candidates = [group.preferred, group.leader, running.first().copied()].into_iter().flatten();
        let leader = candidates.filter(|_| running.len() > REPLICAS / 2).find(|it| running.contains(it));
        group.term += u64::from(mem::replace(&mut group.leader, leader) != leader);
        let is_newcomer = |member: &ReplicaId| leader.is_some() && !group.reached.voters.contains(member);
        let learner = self.running(group, &group.target).find(is_newcomer);
        if mem::replace(&mut group.learner, learner) != learner
            && let Some(learner) = learner
        {
            self.copies.send((Instant::now(), chunk, learner)).expect("copies are finished for ever");
        }
        let is_whole = running.len() == REPLICAS;
        self.whole.fetch_add(isize::from(is_whole) - isize::from(group.is_whole), Relaxed);
        group.is_whole = is_whole;
        for member in &group.made {
            let disk = self.disk(member.node);
            let mut state = lock(&disk.state);
            state.changed.insert(chunk);
            disk.announce(&mut state);
        }
    }

    fn running(&self, group: &Group, among: &Target) -> impl Iterator<Item = ReplicaId> {
        among.voters.iter().copied().filter(|it| group.made.contains(it) && !self.disk(it.node).is_lost())
    }

    fn shard(&self, chunk: ChunkId) -> MutexGuard<'_, HashMap<ChunkId, Group>> {
        lock(&self.groups[(chunk.volume.0 as usize * 211 + chunk.index as usize) % SHARDS])
    }
}
