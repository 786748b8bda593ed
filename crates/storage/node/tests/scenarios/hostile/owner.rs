//! The owner of a second volume, who sends whatever a test wants while the first volume is in use.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parvol_client::{Reply, Request, Volume};
use parvol_io::virt::VirtNet;
use parvol_io::{Conn, Net, NetEvent};
use parvol_node::Node;
use parvol_types::control::Layout;
use parvol_types::limits::{KIB, MIB, MIN_CHUNK_BYTES, URGENT_WRITE_BYTES};
use parvol_types::ownership::OwnerReply;
use parvol_types::request::{Command, Op, RequestError};
use parvol_types::vouch::Receipts;
use parvol_types::{ChunkId, Epoch, Range, Seq, Time, TrafficClass, VolumeId};
use parvol_wire::{Caller, Hello, Payload, RequestBody, Response, ResponseBody};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};

/// No request of the first volume may wait longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(20);

static DATA: [u8; MIB as usize] = [2; MIB as usize];

pub type Answers = Vec<Option<Result<ResponseBody, RequestError>>>;

pub struct HostileOwner {
    pub cluster: Cluster,
    pub layout: Layout,
    pub epoch: Epoch,
    /// It is a witness like any owner, for which it needs these two.
    fenced: Epoch,
    receipts: BTreeMap<u32, Receipts>,
    net: VirtNet,
    connections: BTreeMap<usize, Conn>,
    next_tag: u64,
    is_full: bool,
    /// When the first volume's unanswered request was issued, when its next is due, and how many it has had.
    issued_at: Option<Time>,
    due: Time,
    served: u64,
}

impl HostileOwner {
    /// Makes the second volume, beside a first one of one chunk, and fences it.
    pub fn start(capacities_mib: [u64; 3], size_bytes: u64) -> Self {
        let mut cluster = Cluster::with_capacities(1, capacities_mib);
        cluster.write([0]);
        let mut owner = Self {
            layout: Layout { volume: VolumeId(2), ..cluster.layout() },
            epoch: Epoch::new(0),
            fenced: Epoch::new(0),
            receipts: BTreeMap::new(),
            net: cluster.world.host([10, 0, 3, 1]).start(),
            cluster,
            connections: BTreeMap::new(),
            next_tag: 1,
            is_full: false,
            issued_at: None,
            due: Time::default(),
            served: 0,
        };
        owner.resize(size_bytes, 0..3);
        let replicas = owner.layout.chunks.len() + 1;
        owner.cluster.run_until(|cluster| (0..3).all(|at| cluster.report(at).replicas.len() == replicas));
        owner.cluster.settle();
        owner.fence();
        owner
    }

    pub fn flush(&mut self) {
        self.net.flush();
    }

    pub fn chunks(&self) -> std::ops::Range<u32> {
        0..self.layout.chunks.len() as u32
    }

    pub fn node(&self, at: usize) -> Option<&Node> {
        self.cluster.machines[at].running.as_deref()
    }

    /// Grows the volume, and tells these machines.
    pub fn resize(&mut self, size_bytes: u64, told: impl IntoIterator<Item = usize>) {
        self.layout.size_bytes = size_bytes;
        self.layout
            .chunks
            .resize(size_bytes.div_ceil(MIN_CHUNK_BYTES) as usize, self.layout.chunks[0].clone());
        told.into_iter().for_each(|at| self.give_node_spec(at));
    }

    /// Takes the next epoch. As after a real attach, every replica is sent a record that names the new owner.
    pub fn attach(&mut self) {
        self.epoch = self.epoch.next();
        (0..3).for_each(|at| self.give_node_spec(at));
    }

    fn give_node_spec(&mut self, at: usize) {
        let Some(mut node_spec) = self.cluster.node_spec(at, &self.layout) else { return };
        let record = self.epoch.number.to_le_bytes().repeat(64);
        node_spec.assignments.iter_mut().for_each(|assignment| assignment.record = record.clone());
        self.cluster.reconcile(at, node_spec);
    }

    /// Attaches, and fences every chunk.
    pub fn fence(&mut self) {
        self.attach();
        let fences: Vec<_> = self.chunks().map(|chunk| (chunk, RequestBody::Fence(self.epoch))).collect();
        let answers = self.insist(&fences, 60 * SECOND);
        assert!(answers.iter().all(|answer| matches!(answer, Some(Ok(_)))), "a fence failed: {answers:?}");
        self.fenced = self.epoch;
    }

    /// Writes to the first volume until the nodes take no more.
    pub fn fill_nodes(&mut self) {
        self.await_first_volume();
        for offset in (MIB..MIN_CHUNK_BYTES - MIB).step_by(64 * KIB as usize) {
            self.cluster.submit(Request::Write { offset, data: vec![1; 64 * KIB as usize].into() });
            if self.cluster.reply_within(2 * SECOND).is_none() {
                self.is_full = true;
                return self.cluster.take_over();
            }
        }
        panic!("the nodes are larger than the first volume");
    }

    /// Grows the volume on full nodes, until its new replicas have left these machines no spare room either.
    pub fn use_up_spare_room(&mut self, machines: std::ops::Range<usize>) {
        while machines.clone().any(|at| self.node(at).unwrap().spare_bytes() > 0) {
            self.resize(self.layout.size_bytes + MIN_CHUNK_BYTES, 0..3);
            self.wait(SECOND / 2);
        }
    }

    pub fn command(&self, seq: u64, op: Op) -> RequestBody {
        RequestBody::Command(Command {
            epoch: self.epoch,
            seq: Seq(seq),
            after: Default::default(),
            op,
            fingerprint: Default::default(),
        })
    }

    /// Sends requests all at once, and repeats those that a gateway would, for at most this long.
    pub fn insist(&mut self, asks: &[(u32, RequestBody)], limit: Duration) -> Answers {
        let deadline = self.cluster.world.now() + limit;
        let mut answers: Answers = vec![None; asks.len()];
        loop {
            let is_open = |at: &usize| !matches!(answers[*at], Some(Ok(_) | Err(RequestError::Invalid)));
            let open: Vec<usize> = (0..asks.len()).filter(is_open).collect();
            if open.is_empty() || self.cluster.world.now() >= deadline {
                return answers;
            }
            let again: Vec<_> = open.iter().map(|&at| asks[at].clone()).collect();
            let new = self.ask(&again, deadline - self.cluster.world.now());
            open.into_iter().zip(new).for_each(|(at, answer)| answers[at] = answer.or(answers[at].take()));
            self.wait(PAUSE);
        }
    }

    /// Sends each request once, to its chunk's leader, and gives the answers that come in time.
    pub fn ask(&mut self, asks: &[(u32, RequestBody)], limit: Duration) -> Answers {
        let first_tag = self.next_tag;
        asks.iter().for_each(|(index, ask)| self.send(self.leader(*index), *index, ask.clone()));
        let (mut answers, mut missing): (Answers, _) = (vec![None; asks.len()], asks.len());
        self.run(limit, |responses| {
            for Response { tag, answer, .. } in responses {
                if let Some(at) = tag.checked_sub(first_tag) {
                    answers[at as usize] = Some(answer);
                    missing -= 1;
                }
            }
            missing == 0
        });
        answers
    }

    /// The machine that leads a chunk, or else one that runs.
    fn leader(&self, index: u32) -> usize {
        let chunk = ChunkId { volume: self.layout.volume, index };
        let leads = |at: usize| self.node(at).map(|node| node.group(chunk).is_some_and(|it| it.is_leader()));
        (0..3).rev().max_by_key(|&at| leads(at)).unwrap()
    }

    pub fn send(&mut self, at: usize, index: u32, ask: RequestBody) {
        let chunk = ChunkId { volume: self.layout.volume, index };
        let conn = *self.connections.entry(at).or_insert_with(|| {
            let conn = self.net.connect(self.layout.nodes[at].address);
            let hello = Hello::new(self.layout.cluster, Caller::Client { volume: chunk.volume });
            parvol_wire::send(&mut self.net, conn, &hello);
            conn
        });
        let bytes = if let RequestBody::Command(command) = &ask { command.op.payload_bytes() } else { 0 };
        let payload = Payload::new(Bytes::from_static(&DATA[..bytes as usize]));
        // Whatever may be marked as urgent is.
        let is_urgent = (1..=URGENT_WRITE_BYTES).contains(&bytes);
        let payload = if is_urgent { payload.with_class(TrafficClass::Urgent) } else { payload };
        let request = parvol_wire::Request::new(self.next_tag, chunk, ask);
        parvol_wire::send_with(&mut self.net, conn, &request, &payload);
        self.next_tag += 1;
    }

    pub fn wait(&mut self, time: Duration) {
        self.run(time, |_| false);
    }

    /// Lets time pass, in which the first volume must be served: reads, trims and, while there is room, writes.
    fn run(&mut self, limit: Duration, mut is_done: impl FnMut(Vec<Response>) -> bool) {
        let Self { cluster, net, is_full, issued_at, due, served, layout, epoch, fenced, receipts, .. } =
            self;
        net.flush();
        let deadline = cluster.world.now() + limit;
        let mut step = |cluster: &mut Cluster| {
            let now = cluster.world.now();
            if let Some(reply) = cluster.reply_within(Duration::ZERO) {
                assert!(reply == Reply::Done || reply == Reply::Data(cluster.page(0)));
                (*issued_at, *due, *served) = (None, now + PAUSE, *served + 1);
            }
            assert!(issued_at.is_none_or(|at| now - at < LONGEST_WAIT), "the other volume is not served");
            if issued_at.is_none() && now >= *due {
                *issued_at = Some(now);
                cluster.submit(match *served % 3 {
                    0 if !*is_full => Request::Write { offset: 0, data: cluster.page(0) },
                    1 => Request::Zero(Range::new(MIN_CHUNK_BYTES - MIB, MIB)),
                    _ => Request::Read(Range::new(0, PAGE)),
                });
            }
            let mut responses = Vec::new();
            while let Some(event) = net.poll() {
                let NetEvent::Received(conn) = event else { continue };
                while let Some(frame) = parvol_wire::receive::<Response>(net, conn).unwrap() {
                    let Ok(ResponseBody::Announcement(_, index, announcement)) = &frame.header.answer else {
                        responses.push(frame.header);
                        continue;
                    };
                    let owner = (*epoch, epoch == fenced);
                    if let Some(echo) =
                        receipts.entry(*index).or_default().echo(owner, frame.header.term, announcement)
                    {
                        let chunk = ChunkId { volume: layout.volume, index: *index };
                        parvol_wire::send(
                            net,
                            conn,
                            &parvol_wire::Request::new(0, chunk, RequestBody::Echo(Box::new(echo))),
                        );
                        net.flush();
                    }
                }
            }
            is_done(responses)
        };
        while cluster.world.now() < deadline
            && !cluster.run_within(PAUSE.min(deadline - cluster.world.now()), &mut step)
        {}
    }

    pub fn await_first_volume(&mut self) {
        if self.issued_at.take().is_some() {
            assert!(self.cluster.reply_within(LONGEST_WAIT).is_some(), "the other volume is not served");
        }
    }

    /// Kills a node, unless it is down, and starts it again.
    pub fn restart(&mut self, at: usize) {
        self.connections.remove(&at);
        self.cluster.kill(at);
        self.cluster.boot(at);
        self.give_node_spec(at);
    }

    /// What must hold whatever was sent: every node opens its disk again, and the next owner attaches, reads
    /// on both sides of every border and, while there is room, writes across it.
    pub fn check(mut self) {
        self.await_first_volume();
        (0..3).for_each(|at| self.restart(at));
        self.attach();
        let mut next = Volume::attach(self.layout.clone(), self.epoch, Default::default()).unwrap();
        let mut net = self.cluster.world.host([10, 0, 3, 2]).start();
        let borders = self.chunks().skip(1).map(|chunk| u64::from(chunk) * MIN_CHUNK_BYTES - 512);
        let writes = borders.clone().filter(|_| !self.is_full);
        let writes = writes.map(|offset| Request::Write { offset, data: Bytes::from_static(&[3; 1024]) });
        let reads =
            borders.chain([0, self.layout.size_bytes - 1024]).map(|at| Request::Read(Range::new(at, 1024)));
        for request in writes.chain(reads).collect::<Vec<_>>() {
            next.submit(self.cluster.world.now(), request).expect("the next owner is refused");
        }
        let has_finished = (0..1000).any(|_| {
            self.cluster.run_within(PAUSE, |cluster| {
                if let Some(query) = next.poll_manager_query(cluster.world.now()) {
                    next.handle_manager_reply(cluster.world.now(), Some(OwnerReply::confirming(&query)));
                }
                next.step(cluster.world.now(), &mut net);
                std::iter::from_fn(|| next.poll())
                    .for_each(|it| _ = it.result.expect("the next owner fails"));
                next.is_idle()
            })
        });
        assert!(has_finished, "the next owner waits for chunks {:?}", next.awaited_chunks());
        self.cluster.read_back();
    }
}
