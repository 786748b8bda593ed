//! Hosts, the network between them, the owners, and every step that can happen to them.

mod clones;
mod copies;
mod full;
mod heal;
mod loss;
mod manager;
mod play;
mod reductions;
mod standby;
mod two_faults;
mod vouching;
mod watch;
mod witnesses;

use std::panic::{AssertUnwindSafe, catch_unwind};

use parvol_consensus::{Body, Expected, Group, HardState, Message, Settings};
use parvol_types::control::{InitialConfig, Target};
use parvol_types::limits::{REPLICAS, SECTOR_BYTES};
use parvol_types::{EntryId, Epoch, NodeId, Range, ReplicaId, Term};

use self::clones::Cloned;
use self::vouching::Vouching;
use self::watch::History;
use crate::host::{Host, Outbox, Process};
use crate::oracle::Oracle;
use crate::owners::Owners;
use crate::shared::Shared;
use crate::{Job, Link, Packet, Promise, RequestId, Sights, Violation};

/// Numbers the hosts from 0: three founders for each chunk, then those that join. Each is a disk
/// that holds one replica, whose serial is that number. So is its node's id, but after [`Step::ReplaceDisk`].
pub type HostId = usize;

/// `count` sectors from the `first`.
pub const fn sectors(first: u64, count: u64) -> Range {
    Range::new(first * SECTOR_BYTES, count * SECTOR_BYTES)
}

/// What stays the same throughout a run.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Setup {
    /// One or two.
    pub chunks: usize,
    /// Those of every replica.
    pub settings: Settings,
    /// Whether to judge by answers and final disks alone, without looking inside the replicas.
    pub black_box: bool,
    /// How many writes' payloads each host's disk has room for, repeating for later hosts. `None` never fills.
    pub capacities: [Option<usize>; 5],
}

/// A packet in flight.
#[derive(Clone, Debug, Hash)]
pub struct Envelope {
    /// The sender.
    pub from: HostId,
    /// The receiver.
    pub to: HostId,
    /// The contents.
    pub packet: Packet,
}

/// One thing that can happen. Packets, changes and completions are named by their place in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A packet arrives.
    Deliver(usize),
    /// A packet vanishes.
    Lose(usize),
    /// A packet gets a twin.
    Duplicate(usize),
    /// A change becomes durable, and the group is not told yet.
    Land(HostId, usize),
    /// The group is told of one.
    Report(HostId, usize),
    /// A change becomes durable, and the group is told at once.
    Sync(HostId, usize),
    /// The group is polled.
    Poll(HostId),
    /// Its timer, if it has one, runs out.
    Timeout(HostId),
    /// So much time passes that its roll calls give up on the silent. No timer runs out.
    Deadline(HostId),
    /// Somebody needs a leader.
    Wake(HostId),
    /// It stands in this term, whatever a pre-vote would have said.
    Stand(HostId, Term),
    /// The first is told to hand over to the second.
    Transfer(HostId, HostId),
    /// It gives way.
    Withdraw(HostId),
    /// The operator trusts its disk.
    Trust(HostId),
    /// The operator gives up the lost writes that a host keeps.
    Discard(HostId),
    /// The operator tells the first that the voter which the second replaces is a disk that no longer runs.
    Waive(HostId, HostId),
    /// It asks to lead.
    RequestLead(HostId),
    /// It is short of space.
    Compact(HostId),
    /// Its file system fills, whatever room it has promised.
    Shrink(HostId),
    /// The first changes its mind about the way to the second.
    Link(HostId, HostId, Link),
    /// Whether peers now fail to confirm its decisions.
    Unconfirmed(HostId, bool),
    /// It takes the receivers of its copies to have no room, rightly or not.
    PauseResyncs(HostId),
    /// Its copies fail.
    BreakResyncs(HostId),
    /// It stops, and what has not landed is lost.
    Crash(HostId),
    /// It starts, or reopens its replica after [`Step::Resume`]. See [`World::distrust_every_start`].
    Start(HostId),
    /// It starts as untrusted.
    StartUntrusted(HostId),
    /// Its peers notice that it has restarted.
    Announce(HostId),
    /// An image is taken of its disk.
    Backup(HostId),
    /// It stops, and its disk goes back to the image.
    Restore(HostId),
    /// The same, and the disk that it had becomes the image. So two copies of a host take turns.
    SwapDisks(HostId),
    /// A snapshot is taken of its disk and its memory.
    Snapshot(HostId),
    /// It goes back to the snapshot. Its peers notice, and hear nothing from it until it starts again.
    Resume(HostId),
    /// The same, but no peer notices.
    ResumeUnnoticed(HostId),
    /// A copy of its disk starts while it runs, and meets this peer. From then on the others reach the clone.
    StartClone(HostId, Option<HostId>),
    /// They reach the other of those two instead.
    SwitchCopies,
    /// The manager tells a host the term of its chunk's last vouch.
    TellFloor(HostId),
    /// An image is taken of the manager's metadata.
    BackUpMetadata,
    /// The metadata goes back to the image.
    RestoreMetadata,
    /// An owner asks the host for its chunk's status.
    Check(Epoch, HostId),
    /// An owner learns the host's incarnation.
    Identify(Epoch, HostId),
    /// An owner asks the manager about a chunk, and makes a vouch for the hosts that it has identified if it may.
    AskManager(Epoch, usize),
    /// An owner gives the manager what each chunk has answered it. Later fences carry that.
    HandOver(Epoch),
    /// One of the [vouches](World::vouches) reaches a host.
    Vouch(usize, HostId),
    /// An entry's payload rots, which shows when it is next read.
    Rot(HostId, EntryId),
    /// The host reads all its payloads.
    Scrub(HostId),
    /// The manager wants a new replica in the place of this one.
    Replace(HostId),
    /// The same, on a new disk of the same node.
    ReplaceDisk(HostId),
    /// It wants the one back that this one was to replace.
    Reinstate(HostId),
    /// Whether the owners answer no announcement, and the manager says that they are gone.
    OwnerGone(bool),
    /// The next owner starts to attach.
    TakeOver,
    /// The same with an epoch from metadata that has forgotten this many attachments.
    TakeOverFromBackup(u64),
    /// An owner makes a job's first request, unless it has to wait.
    Issue(Epoch, Job),
    /// An owner cancels a write, unless it is answered.
    Cancel(RequestId),
    /// A request reaches a host.
    Submit(RequestId, HostId),
    /// The same, but it was sent before its owner had any answer, or had vouched.
    SubmitLate(RequestId, HostId),
    /// The same, and the answer will be lost.
    SubmitUnheard(RequestId, HostId),
    /// An owner's read of a range of the host's chunk reaches it.
    Read(Epoch, Range, HostId),
    /// The same for a reader's, which has no epoch.
    ReadLive(Range, HostId),
}

/// A volume of one or two chunks, and all around it.
#[derive(Clone, Debug, Hash)]
pub struct World {
    /// Whether debts must fit the headroom alone. Otherwise they count on free space that may be gone when they fall due.
    pub has_least_standby_room: bool,
    pub(crate) setup: Shared<Setup>,
    pub(crate) hosts: Vec<Shared<Host>>,
    pub(crate) network: Vec<Shared<Envelope>>,
    pub(crate) owners: Shared<Owners>,
    pub(crate) targets: Shared<Vec<Target>>,
    pub(crate) vouching: Option<Shared<Vouching>>,
    pub(crate) cloned: Option<Cloned>,
    oracle: Shared<Oracle>,
    histories: Shared<Vec<History>>,
    /// Whether events wait for a [`Step::Poll`], and so share one.
    pub(crate) batching: bool,
    /// Whether replicas compare their logs.
    calls_rolls: bool,
    pub(crate) has_witnesses: bool,
    keeps_objections: bool,
    has_pages: bool,
    is_owner_gone: bool,
    /// The host on whose machine the owners run.
    owners_host: Option<HostId>,
    /// Whether a peer may miss a restore. A silent host is then never lost, and an unheard request names what its owner
    /// has been answered, as each does that a gateway sends.
    pub(crate) may_fork: bool,
    /// Whether a host has been resumed without every peer noticing.
    has_missed_resume: bool,
    pub(crate) sights: Sights,
}

fn replica(host: HostId) -> ReplicaId {
    ReplicaId { node: NodeId(host as u32), serial: host as u32 }
}

fn initial_config(chunk: usize) -> InitialConfig {
    InitialConfig {
        voters: (chunk * REPLICAS..(chunk + 1) * REPLICAS).map(replica).collect(),
        epoch: Epoch::new(1),
    }
}

impl Setup {
    pub(crate) fn is_short_of_space(&self) -> bool {
        self.capacities.iter().any(Option::is_some)
    }
}

impl World {
    /// A new volume that is attached to the owner of epoch 1 and has no leaders yet.
    pub fn new(setup: Setup) -> Self {
        let Setup { chunks, settings, .. } = setup;
        let targets = (0..chunks).map(|chunk| Target { generation: 0, voters: initial_config(chunk).voters });
        let mut world = Self {
            setup: Shared::new(setup),
            hosts: Vec::new(),
            network: Vec::new(),
            owners: Shared::new(Owners::new(chunks, settings.chunk_bytes)),
            targets: Shared::new(targets.collect()),
            oracle: Shared::new(Oracle::new(chunks, settings.chunk_bytes, Epoch::new(1))),
            histories: Shared::new((0..chunks).map(History::new).collect()),
            vouching: None,
            cloned: None,
            has_least_standby_room: false,
            batching: false,
            calls_rolls: false,
            has_witnesses: false,
            keeps_objections: false,
            has_pages: false,
            is_owner_gone: false,
            owners_host: None,
            may_fork: false,
            has_missed_resume: false,
            sights: Sights::default(),
        };
        (0..chunks * REPLICAS).for_each(|host| world.add_host(host / REPLICAS));
        world
    }

    /// From now on replicas compare their logs, as they must if [`Step::ResumeUnnoticed`] can happen. Until then
    /// every roll call ends at once, as if all who have not answered were lost.
    pub fn call_rolls(&mut self) {
        self.calls_rolls = true;
    }

    /// Takes a step. A panic in a group is a violation too.
    pub fn step(&mut self, step: Step) -> Result<(), Violation> {
        // A replica gives up data only at another's word.
        let receiver = match step {
            Step::Deliver(n) => Some(self.network[n].to),
            Step::Poll(at) => Some(at),
            _ => None,
        };
        let held = receiver.map(|at| (at, self.acknowledged_sectors(at, &self.hosts[at].disk.live)));
        catch_unwind(AssertUnwindSafe(|| self.take(step)))
            .unwrap_or_else(|_| Promise::Invariant.require(false, || format!("{step:?} panicked")))?;
        held.map_or(Ok(()), |(at, held)| self.check_what_was_given_up(at, &held))?;
        if self.setup.black_box {
            return Ok(());
        }
        (0..self.setup.chunks).try_for_each(|chunk| self.count_copies(chunk))
    }

    /// A step in words, before it is taken.
    pub fn describe(&self, step: Step) -> String {
        match step {
            Step::Deliver(n) | Step::Lose(n) | Step::Duplicate(n) => {
                let Envelope { from, to, packet } = &*self.network[n];
                format!("{step:?} {from} to {to}: {packet:?}")
            }
            Step::Submit(id, _) | Step::SubmitLate(id, _) | Step::SubmitUnheard(id, _) => {
                format!("{step:?} {:?}", self.owners.requests[id])
            }
            _ => format!("{step:?}"),
        }
    }

    /// A host's group, if it runs.
    pub fn group(&self, host: HostId) -> Option<&Group> {
        self.hosts[host].group()
    }

    /// Every group that runs.
    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.hosts.iter().filter_map(|host| host.group())
    }

    /// The packets in flight, oldest first.
    pub fn network(&self) -> impl Iterator<Item = &Envelope> {
        self.network.iter().map(|envelope| &**envelope)
    }

    /// What has been reached so far.
    pub fn sights(&self) -> Sights {
        self.sights
    }

    fn take(&mut self, step: Step) -> Result<(), Violation> {
        // An image lacks the entries that a host has yet to write, as after a crash.
        if let Step::Backup(at) | Step::SwapDisks(at) | Step::Snapshot(at) = step
            && self.hosts[at].is_unproved
        {
            self.on_host(at, Host::crash)?;
        }
        if let Step::Crash(at) | Step::Restore(at) | Step::SwapDisks(at) | Step::Resume(at) = step
            && self.cloned.as_ref().is_some_and(|cloned| cloned.at == at)
        {
            return self.erase_original();
        }
        // Metadata that forgets a vouch for a clone is a limit of C9.
        if let Step::RestoreMetadata | Step::TakeOverFromBackup(1..) = step {
            self.erase_original()?;
        }
        self.carry_out(step)
    }

    fn carry_out(&mut self, step: Step) -> Result<(), Violation> {
        match step {
            Step::Deliver(n) => return self.deliver(n),
            Step::Lose(n) => drop(self.network.remove(n)),
            Step::Duplicate(n) => self.network.push(self.network[n].clone()),
            Step::Land(at, n) => self.hosts[at].disk.land(n),
            Step::Report(at, n) => return self.on_host(at, |host, out| host.report(n, out)),
            Step::Sync(at, n) => {
                return self.on_host(at, |host, out| {
                    host.disk.land(n);
                    (0..host.disk.unreported.len()).for_each(|_| host.report(0, out));
                });
            }
            Step::Crash(at) => return self.on_host(at, Host::crash),
            Step::Start(at) => return self.start(at, self.vouching.is_some()),
            Step::StartUntrusted(at) => return self.start(at, true),
            Step::Announce(at) => {
                self.hosts[at].unannounced = false;
                for peer in self.hosts_of(self.hosts[at].chunk).into_iter().filter(|&peer| peer != at) {
                    self.on_process(peer, |process| process.group.handle_disconnect(replica(at).node))?;
                }
            }
            Step::Backup(at) => self.hosts[at].backup = Some(self.hosts[at].disk.survivors()),
            Step::Restore(at) => {
                return self.on_host(at, |host, out| {
                    host.crash(out);
                    host.restore(out);
                });
            }
            Step::SwapDisks(at) => {
                let other = self.hosts[at].disk.survivors();
                self.take(Step::Restore(at))?;
                self.hosts[at].backup = Some(other);
            }
            Step::Snapshot(at) => {
                self.poll(at, Outbox::default())?;
                if self.owners_host == Some(at) {
                    self.image_owners();
                }
                let host = &mut *self.hosts[at];
                host.snapshot = host.process.clone().map(|process| Shared::new((host.disk.clone(), process)));
            }
            Step::Resume(at) | Step::ResumeUnnoticed(at) => {
                self.has_missed_resume |= step == Step::ResumeUnnoticed(at);
                return self.resume(at, step == Step::Resume(at));
            }
            Step::StartClone(at, known_to) => return self.start_clone(at, known_to),
            Step::SwitchCopies => self.switch_copies(),
            Step::TellFloor(_)
            | Step::BackUpMetadata
            | Step::RestoreMetadata
            | Step::Identify(..)
            | Step::AskManager(..)
            | Step::HandOver(_)
            | Step::Vouch(..) => {
                return self.take_vouching_step(step);
            }
            Step::Rot(at, id) => self.hosts[at].rot(id),
            Step::Shrink(at) => self.hosts[at].disk.shrink(0),
            Step::Replace(at) => return self.replace(at, false),
            Step::ReplaceDisk(at) => return self.replace(at, true),
            Step::Reinstate(at) => return self.reinstate(at),
            Step::OwnerGone(is_so) => self.is_owner_gone = is_so,
            Step::TakeOver => return self.take(Step::TakeOverFromBackup(0)),
            Step::TakeOverFromBackup(forgotten) => {
                let epoch = self.owners.take_over(forgotten);
                self.name_owner(epoch, forgotten > 0);
            }
            Step::Issue(epoch, job) => drop(self.owners.issue(epoch, job, &mut self.oracle)),
            Step::Cancel(id) => self.owners.cancel(id, &mut self.oracle),
            Step::Submit(id, at) | Step::SubmitLate(id, at) | Step::SubmitUnheard(id, at) => {
                let (request, heard) =
                    (self.owners.requests[id].clone(), step != Step::SubmitUnheard(id, at));
                let is_fresh = step == Step::Submit(id, at) || self.may_fork && !heard;
                let expected =
                    if is_fresh { self.expected(request.epoch, request.chunk) } else { Expected::default() };
                return self.on_host(at, |host, out| host.submit(&request, &expected, heard, out));
            }
            Step::ReadLive(range, at) => {
                let base = self.hosts[at].chunk as u64 * self.setup.settings.chunk_bytes;
                let reading = self.oracle.begin_live_read(Range::new(base + range.offset, range.len));
                return self.on_host(at, |host, _| host.read_live(reading, range));
            }
            Step::Read(epoch, range, at) => return self.read(epoch, range, at, None),
            Step::Check(epoch, at) => {
                let session = self.vouching.as_ref().map_or(0, |vouching| vouching.session);
                return self.read(epoch, sectors(0, 1), at, Some(session));
            }
            _ => return self.prompt(step),
        }
        Ok(())
    }

    fn deliver(&mut self, n: usize) -> Result<(), Violation> {
        let envelope = (*self.network.remove(n)).clone();
        match &envelope.packet {
            Packet::ToOwner(epoch, term, it) => self.reach_owner(envelope.to, *epoch, *term, it),
            Packet::ToManager(question) => self.reach_manager(envelope.to, *question),
            _ => {}
        }
        // `Step::Stand` speaks in the name of host 0, which must not learn another chunk's era from a reply.
        let is_astray = self.hosts[envelope.from].chunk != self.hosts[envelope.to].chunk;
        if is_astray && self.vouching.is_some()
            || envelope.from != envelope.to && !self.passes_disk_history(&envelope)
        {
            return Ok(());
        }
        let Envelope { from, to, packet } = envelope;
        let from = self.hosts[from].id;
        self.on_host(to, |host, out| host.receive(from, packet, out))
    }

    fn resume(&mut self, at: HostId, is_noticed: bool) -> Result<(), Violation> {
        let writes_at_once = planted!(self.setup, WriteUnconfirmed);
        let is_noticed = is_noticed && !planted!(self.setup, UntrustedVotes);
        // Some connection is out of step, and breaks in the end.
        if self.may_fork {
            self.hosts.iter_mut().for_each(|host| host.unannounced = true);
        }
        if self.owners_host == Some(at) {
            self.resume_owners();
        }
        let is_new_life = !is_noticed && !planted!(self.setup, RepeatRoundTags);
        self.on_host(at, |host, out| {
            host.crash(out);
            host.resume(out);
            host.process.iter_mut().for_each(|process| process.links.lives += u64::from(is_new_life));
            host.is_unproved &= is_noticed;
            host.made_before_setback.take_if(|_| !is_noticed || writes_at_once);
        })
    }

    fn read(
        &mut self,
        epoch: Epoch,
        range: Range,
        at: HostId,
        session: Option<u64>,
    ) -> Result<(), Violation> {
        if !self.owners.is_attached(epoch) {
            return Ok(());
        }
        let chunk = self.hosts[at].chunk;
        let base = chunk as u64 * self.setup.settings.chunk_bytes;
        let reading = self.oracle.begin_read(epoch, Range::new(base + range.offset, range.len));
        let expected = self.expected(epoch, chunk);
        self.on_host(at, |host, _| host.read(reading, range, &expected, session))
    }

    /// The steps that are one call on a running group.
    fn prompt(&mut self, step: Step) -> Result<(), Violation> {
        match step {
            Step::Poll(at) => self.poll(at, Outbox::default()),
            Step::Timeout(at) => self.on_process(at, |Process { group, links, question, .. }| {
                (*question, links.awaits_echoes) = (None, false);
                links.clock = links.clock.map(|clock| clock + 1);
                if group.timer(links).is_some() {
                    group.handle_timeout(links);
                }
            }),
            Step::Deadline(at) => self.on_process(at, |Process { links, .. }| {
                links.clock = links.clock.map(|clock| clock + crate::host::LOST_AFTER_TIMEOUTS)
            }),
            Step::Wake(at) => self.on_process(at, |process| process.group.wake()),
            Step::Stand(at, term) => {
                self.on_process(at, |Process { group, links, .. }| {
                    let message = Message { term: Term(term.0 - 1), body: Body::TimeoutNow };
                    group.handle_message(replica(usize::from(at == 0)), message, links);
                })?;
                // No leader has really told it to.
                self.network.retain(|it| it.from != at || it.body() != Some(&Body::TimeoutNowReply));
                Ok(())
            }
            Step::Transfer(at, to) => self.on_process(at, |process| process.group.transfer(replica(to))),
            Step::Withdraw(at) => self.on_process(at, |process| process.group.withdraw()),
            Step::Discard(at) => self.on_process(at, |process| process.group.discard_lost_writes()),
            Step::Trust(at) => self.on_process(at, |process| process.group.trust()),
            Step::Waive(at, new) => {
                let new = self.hosts[new].id;
                self.on_process(at, |process| process.group.waive_predecessor(new))
            }
            Step::RequestLead(at) => self.on_process(at, |process| process.group.request_lead()),
            Step::Compact(at) => self.on_process(at, |process| {
                process.group.compact();
                if process.group.may_be_removed() && !process.links.rooms.is_empty() {
                    process.group.make_room(&process.links);
                }
            }),
            Step::Link(at, to, link) => {
                self.on_process(at, |process| process.links.set(replica(to).node, link))
            }
            // No peer hears it, so none can confirm a decision that was open in its snapshot.
            Step::Unconfirmed(at, false) if self.hosts[at].is_unproved => Ok(()),
            Step::Unconfirmed(at, is_so) => {
                self.on_process(at, |process| process.links.is_unconfirmed = is_so)
            }
            Step::PauseResyncs(at) => self.on_process(at, |process| process.pause_resyncs(None)),
            Step::BreakResyncs(at) => self.on_process(at, Process::break_resyncs),
            Step::Scrub(at) => {
                let disk = self.hosts[at].disk.live.clone();
                let damaged = disk.records.iter().filter(|(_, record)| record.damaged);
                self.on_process(at, |process| damaged.for_each(|(&id, _)| process.group.handle_damaged(id)))
            }
            _ => unreachable!("{step:?} is more than a call"),
        }
    }

    fn on_host(&mut self, at: HostId, act: impl FnOnce(&mut Host, &mut Outbox)) -> Result<(), Violation> {
        let mut out = Outbox::default();
        self.tell_rooms(at);
        self.prepare_for_roll_calls(at);
        act(&mut self.hosts[at], &mut out);
        if self.batching { self.take_outbox(at, out) } else { self.poll(at, out) }
    }

    pub(crate) fn on_process(&mut self, at: HostId, act: impl FnOnce(&mut Process)) -> Result<(), Violation> {
        self.on_host(at, |host, _| host.process.iter_mut().next().map_or((), act))
    }

    fn poll(&mut self, at: HostId, mut out: Outbox) -> Result<(), Violation> {
        self.tell_rooms(at);
        self.prepare_for_roll_calls(at);
        self.ask_about_copies(at);
        self.hosts[at].poll(&mut out);
        self.tell_of_copies(at);
        self.take_outbox(at, out)?;
        self.note_blocks_before_joining(at);
        self.watch_follower(at)?;
        self.watch_leader(at)
    }

    fn prepare_for_roll_calls(&mut self, at: HostId) {
        if !self.calls_rolls {
            return;
        }
        let present = self.hosts.iter().filter(|host| !host.retired);
        let gone = present.fold(u64::MAX, |gone, host| gone & !(1 << host.id.node.0));
        if let Some(process) = &mut self.hosts[at].process {
            process.links.clock.get_or_insert(0);
            (process.links.gone, process.links.loses_the_silent) = (gone, !self.may_fork);
            (process.links.has_witnesses, process.links.has_pages) = (self.has_witnesses, self.has_pages);
            process.links.keeps_objections = self.keeps_objections && !self.is_owner_gone;
            process.links.is_owner_beside_a_voter = self.owners_host.is_some();
        }
    }

    fn add_host(&mut self, chunk: usize) {
        let (id, settings) = (replica(self.hosts.len()), self.setup.settings);
        let capacity = self.setup.capacities[self.hosts.len() % self.setup.capacities.len()];
        let mut host =
            Host::new(id, chunk, HardState::initial_config(&initial_config(chunk)), settings, capacity);
        host.start(settings, false);
        self.hosts.push(Shared::new(host));
    }

    fn start(&mut self, at: HostId, untrusted: bool) -> Result<(), Violation> {
        if self.hosts[at].is_unproved {
            self.take(Step::Crash(at))?;
        }
        if self.hosts[at].process.is_some() || self.hosts[at].retired {
            return Ok(());
        }
        self.hosts[at].start(self.setup.settings, untrusted);
        self.tell_target(at)
    }

    pub(crate) fn hosts_of(&self, chunk: usize) -> Vec<HostId> {
        (0..self.hosts.len()).filter(|&at| self.hosts[at].chunk == chunk && !self.hosts[at].retired).collect()
    }

    /// The hosts that believe that they serve a chunk.
    pub(crate) fn leaders(&self, chunk: usize) -> impl Iterator<Item = HostId> {
        (0..self.hosts.len())
            .filter(move |&at| self.hosts[at].chunk == chunk && self.group(at).is_some_and(Group::is_serving))
    }

    /// Whether a host may lose synced data now. The promises cover one such loss at a time.
    pub(crate) fn may_lose_data(&self, at: HostId) -> bool {
        self.cloned.is_none()
            && self
                .hosts_of(self.hosts[at].chunk)
                .into_iter()
                .all(|other| other == at || self.hosts[other].is_whole())
    }
}
