//! A read-only attachment beside a volume's owners (C22). It lasts through all their takeovers.

use std::collections::BTreeMap;

use parvol_api::Attachment;
use parvol_client::{Options, Reply, Request, RequestId, Volume};
use parvol_io::virt::{Host, VirtNet};
use parvol_types::control::Layout;
use parvol_types::ownership::OwnerReply;
use parvol_types::{Time, VolumeId};
use rand::seq::IndexedMutRandom;
use rand::{Rng as _, SeedableRng};

use crate::control::Control;
use crate::history::LiveRead;
use crate::process::Process;
use crate::recorder::{act_as, count};
use crate::workload::cost;
use crate::{Fault, History, Plan, Rng, Simulation, Violation, Workload, WriteId};

pub(crate) struct Reader {
    pub id: VolumeId,
    /// How much more it wants to read, in units of [`cost`].
    pub appetite: u64,
    host: Host,
    /// Cut off from the nodes and the manager.
    is_isolated: bool,
    volume: Volume,
    net: VirtNet,
    process: Process,
    rng: Rng,
    workload: Workload,
    in_flight: BTreeMap<RequestId, LiveRead>,
}

impl Reader {
    fn open(
        Attachment { epoch, layout, wrapped_key, .. }: Attachment,
        host: &Host,
        plan: &Plan,
        rng: &mut Rng,
    ) -> Self {
        let id = layout.volume;
        let mut volume = Volume::open_read_only(layout, Options::default()).expect("the layout is sound");
        volume.set_opened_in(epoch);
        #[allow(unused_mut, reason = "only a planted fault changes it")]
        let mut volume = crate::encryption::unlock(volume, &wrapped_key);
        #[cfg(feature = "planted-faults")]
        plan.owner_mistake.into_iter().for_each(|fault| volume.plant(fault));
        let workload = Workload { kinds: [0, 10, 0, 1], crossing: 0.3, depth: 8, ..plan.workload };
        let (process, rng) = (Process::start(plan, rng), Rng::from_rng(rng));
        Self {
            id,
            appetite: 0,
            host: host.clone(),
            is_isolated: false,
            volume,
            net: host.start(),
            process,
            rng,
            workload,
            in_flight: BTreeMap::new(),
        }
    }

    pub fn follow(&mut self, layout: Layout) {
        if !self.is_isolated && !self.process.is_paused && layout != *self.volume.layout() {
            self.volume.set_layout(layout).expect("a volume only grows");
            self.process.wake();
        }
    }

    fn set_faults(&mut self, (is_paused, is_isolated): (bool, bool)) {
        (self.process.is_paused, self.is_isolated) = (is_paused, is_isolated);
        self.host.isolate(is_isolated);
    }

    pub fn next_step(&mut self) -> Option<Time> {
        self.process.next_step(self.net.has_news() || self.may_submit())
    }

    fn may_submit(&self) -> bool {
        self.appetite > 0 && self.in_flight.len() < self.workload.depth
    }

    pub fn step(
        &mut self,
        now: Time,
        history: &mut History,
        manager: Option<&mut Control>,
    ) -> Result<(), Violation> {
        act_as("reader", 0);
        let clock = self.process.clock(now);
        while self.may_submit() {
            let request =
                self.workload.request(&mut self.rng, self.id, self.volume.layout().size_bytes, WriteId(0));
            self.appetite = self.appetite.saturating_sub(cost(&request));
            let (range, chunk_bytes) = (request.range(), self.workload.chunk_bytes);
            let crosses = matches!(request, Request::Read(_))
                && range.offset / chunk_bytes < (range.end() - 1) / chunk_bytes;
            count("reads across a border by readers", crosses.into());
            let id = self.volume.submit(clock, request).expect("the request is valid");
            self.in_flight.insert(id, history.begin_live_read(range));
        }
        self.volume.step(clock, &mut self.net);
        ask_manager(&mut self.volume, (now, clock), manager.filter(|_| !self.is_isolated));
        while let Some(completion) = self.volume.poll() {
            let read = self.in_flight.remove(&completion.id).expect("a request ends once");
            let reply: Reply = completion.result.expect("a reader's request only waits");
            history.end_live_read(read, &reply)?;
            count("answers to readers", 1);
        }
        self.process
            .stepped(now, self.volume.deadline().into_iter().chain(self.volume.manager_deadline()).min());
        if self.process.is_spinning() { Err(Violation::Spinning("a reader".into())) } else { Ok(()) }
    }
}

/// Carries a reader's query to the manager, if one is due. `clock` is the reader's.
pub(crate) fn ask_manager(volume: &mut Volume, (now, clock): (Time, Time), manager: Option<&mut Control>) {
    let Some(query) = volume.poll_manager_query(clock) else { return };
    let id = volume.layout().volume;
    let reply = manager.and_then(|control| {
        control.store_positions(Some(id));
        let manager = control.cluster.as_mut()?;
        let floors = manager.floors(now, id, &query.chunks).ok()?;
        Some(OwnerReply { floors, positions: manager.positions_under(id), ..Default::default() })
    });
    count("floors confirmed to readers", reply.is_some().into());
    volume.handle_manager_reply(clock, reply);
}

impl Simulation {
    /// Attaches a volume read-only, unless the manager is down. [`burst`](Self::burst) gives it work too.
    pub fn attach_reader(&mut self, volume: VolumeId) -> Option<()> {
        let attachment = self.control.attachment(self.now(), volume)?;
        let host = self.new_host();
        self.readers.push(Reader::open(attachment, &host, &self.plan, &mut self.rng));
        Some(())
    }

    /// Gives only the readers about this many small requests' worth of work.
    pub fn burst_readers(&mut self, requests: u64) {
        self.readers.iter_mut().for_each(|reader| reader.appetite = reader.appetite.max(requests));
    }

    /// Pauses one reader, cuts it off, or ends that.
    pub(crate) fn disturb_a_reader(&mut self) {
        if let Some(reader) = self.readers.choose_mut(&mut self.rng) {
            reader.set_faults((self.rng.random_ratio(1, 4), self.rng.random_ratio(1, 4)));
            count("readers paused or cut off", (reader.process.is_paused || reader.is_isolated).into());
        }
    }

    pub(crate) fn heal_readers(&mut self) {
        self.readers.iter_mut().for_each(|reader| reader.set_faults((false, false)));
    }

    /// With a manager, readers are served beside a broken node, once the owners have vouched where that is needed.
    /// But a leader that turns away only new connections may go on serving the owner alone (C22).
    pub(crate) fn demand_answers_to_readers_beside(&mut self, outage: Fault) -> Result<(), Violation> {
        if self.readers.is_empty() || matches!(outage, Fault::BlockPort | Fault::ExhaustDescriptors) {
            return Ok(());
        }
        self.burst_readers(20);
        count("outages that readers outlasted", 1);
        self.demand_answers_to_readers()
    }

    /// Every reader must get all its answers.
    pub fn demand_answers_to_readers(&mut self) -> Result<(), Violation> {
        let is_idle = |reader: &Reader| reader.appetite == 0 && reader.in_flight.is_empty();
        self.demand_with_operator(self.plan.answer_within(), "the answers to readers", |simulation| {
            simulation.readers.iter().all(is_idle)
        })
    }
}
