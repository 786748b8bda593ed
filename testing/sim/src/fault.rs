//! Every fault, and its cure.

use std::time::Duration;

use parvol_api::AdminState;
use parvol_io::Net;
use parvol_io::virt::{Failure, Host, Image, Latency};
use parvol_types::control::ReplicaReport;
use parvol_types::limits::{MIB, MIN_STORE_BYTES, STORE_MARGIN_BYTES};
use parvol_types::{ChunkId, NodeId, VolumeId};
use parvol_wire::{Caller, Request, RequestBody};
use rand::Rng as _;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::gateway::Gateway;
use crate::machine::{Machine, PORT};
use crate::process::Stutter;
use crate::recorder::{act_as, count};
use crate::verification::Verification;
use crate::{Probe, Simulation, sectors};

const MOST_GATEWAYS: usize = 8;
const FLOOD_DEPTH: usize = 512;

macro_rules! faults {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Something that goes wrong, or that an operator does. It is done to a node, or else to a
        /// volume drawn at random.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Fault {
            $($(#[$doc])* $name,)*
        }

        impl Fault {
            /// Every fault.
            pub const ALL: [Self; [$(Self::$name),*].len()] = [$(Self::$name),*];
        }
    };
}

faults! {
    /// The process dies. Writes in flight land in part.
    Kill,
    /// The process stops running.
    Pause,
    /// The machine loses what its drive had not synced.
    PowerLoss,
    /// So does every machine, at one instant.
    Blackout,
    /// The process dies, and power is lost while the next one recovers.
    PowerLossInRecovery,
    /// The node stops in good order, and the machine is rebooted.
    Shutdown,
    /// Nothing gets in or out.
    Isolate,
    /// Nothing gets in.
    Deafen,
    /// Nothing gets out.
    Mute,
    /// One other host is lost to it, one way or both.
    Cut,
    /// Large packets are lost on their way to it, from it, or both.
    DropLargePackets,
    /// Nothing passes on the connections that others open to it.
    BlockPort,
    /// It can neither open nor accept a connection.
    ExhaustDescriptors,
    /// Some of its connections break.
    Reset,
    /// Some of its connections wait, as after a lost packet.
    HoldUp,
    /// Its disk finishes nothing.
    StallDisk,
    /// Its disk finishes no read.
    HangReads,
    /// Its disk takes a hundred times as long.
    SlowDisk,
    /// Its disk transfers a few MiB a second.
    ThrottleDisk,
    /// Writes get EIO.
    FailWrites,
    /// Syncs get EIO, and lose what they should have kept.
    FailSyncs,
    /// Its file cannot grow. If the plan is short of space, that is for good.
    FillFileSystem,
    /// Reads get EIO.
    FailReads,
    /// Some blocks cannot be read until they are written.
    BadSectors,
    /// Bits flip in clients' data.
    FlipData,
    /// Bits flip in anything else.
    FlipMetadata,
    /// Its disk is replaced by an empty one.
    Wipe,
    /// An image of its disk is taken.
    BackUp,
    /// Its disk is replaced by the last image.
    RollBack,
    /// A snapshot of its disk and its memory is taken, if it runs.
    SaveMemory,
    /// It goes on from the last snapshot, as soon as its peers can notice that (C8).
    RestoreMemory,
    /// It is gone until its replicas have been rebuilt elsewhere.
    Lose,
    /// The operator drains it.
    Drain,
    /// It is asked for digests, which makes it find its damage as a scrub would.
    Inspect,
    /// The operator verifies a volume.
    Verify,
    /// The manager is down.
    StopManager,
    /// A gateway dies, and another takes over.
    KillGateway,
    /// Another gateway takes over from one that runs on.
    TakeOver,
    /// The same from one that is paused.
    TakeOverFromPaused,
    /// The same from one that is cut off.
    TakeOverFromIsolated,
    /// A snapshot is taken of each gateway's memory.
    SaveGateways,
    /// Each gateway that has a snapshot goes on from it, as soon as the manager can notice that (C8).
    RestoreGateways,
    /// A volume gains a chunk.
    Grow,
    /// A volume is deleted and another is made.
    ReplaceVolume,
    /// The process is stopped again and again, mostly too briefly to be taken for dead.
    Stutter,
    /// A volume's client sends a long burst, with a very deep queue.
    Flood,
}

impl Fault {
    /// Whether it can cost a disk something that was acknowledged. The guarantees cover that for one
    /// replica of a chunk at a time.
    pub fn loses_data(self) -> bool {
        self.damages()
            || matches!(
                self,
                Self::Wipe
                    | Self::BackUp
                    | Self::RollBack
                    | Self::Lose
                    | Self::SaveMemory
                    | Self::RestoreMemory
            )
    }

    fn damages(self) -> bool {
        matches!(self, Self::FailReads | Self::BadSectors | Self::FlipData | Self::FlipMetadata)
    }
}

impl Simulation {
    /// Starts a fault.
    pub fn inflict(&mut self, fault: Fault, node: NodeId) {
        if fault.loses_data() {
            self.copies.note_loss(node);
        }
        act_as("fault", node.0.into());
        tracing::trace!(?fault, "begins");
        count("faults", 1);
        let (now, others, gap) = (self.now(), self.other_hosts(node), self.rng.random_range(1..400));
        let (machine, rng) = (&mut self.machines[node.0 as usize - 1], &mut self.rng);
        machine.is_damaged |= fault.damages();
        match fault {
            Fault::Kill | Fault::Lose => machine.kill(),
            Fault::Pause => machine.pause(true),
            Fault::Stutter => machine.stutter = Some(Stutter::draw(rng)),
            Fault::Flood => self.flood(),
            Fault::PowerLoss => machine.lose_power(),
            Fault::Blackout => self.machines.iter_mut().for_each(Machine::lose_power),
            Fault::PowerLossInRecovery => {
                machine.kill();
                machine.drive.lose_power_after(Some(rng.random_range(0..40)));
            }
            Fault::Shutdown => self.shut_down(node),
            Fault::Isolate => {
                machine.host.isolate(true);
                machine.is_isolated = true;
            }
            Fault::Deafen => others.iter().for_each(|other| other.cut_to(&machine.host)),
            Fault::Mute => others.iter().for_each(|other| machine.host.cut_to(other)),
            Fault::Cut => {
                let (other, ways) = (others.choose(rng).expect("there are others"), rng.random_range(1..=3));
                (ways & 1 != 0).then(|| machine.host.cut_to(other));
                (ways & 2 != 0).then(|| other.cut_to(&machine.host));
            }
            Fault::DropLargePackets => {
                let ways = rng.random_range(1..=3);
                self.drop_large_packets(node, ways & 1 != 0, ways & 2 != 0);
            }
            Fault::BlockPort => machine.host.block_port(PORT, true),
            Fault::ExhaustDescriptors => machine.host.exhaust_descriptors(true),
            Fault::Reset => (0..rng.random_range(1..6)).for_each(|_| _ = machine.host.reset_one()),
            Fault::HoldUp => (0..rng.random_range(1..12))
                .for_each(|_| _ = machine.host.stall_one(Duration::from_millis(gap))),
            Fault::StallDisk => machine.drive.stall(true),
            Fault::SlowDisk => machine.drive.set_latency(Latency::micros(1000, 60_000)),
            Fault::HangReads => machine.drive.hang_reads(true),
            Fault::ThrottleDisk => machine.drive.set_bytes_per_second(Some(rng.random_range(2..=16) * MIB)),
            Fault::FailWrites => machine.drive.fail(Failure::Writes),
            Fault::FailSyncs => machine.drive.fail(Failure::Syncs),
            Fault::FailReads => machine.drive.fail(Failure::Reads),
            Fault::FillFileSystem if self.plan.is_short_of_space() => {
                let bytes =
                    machine.drive.size_bytes().saturating_sub(STORE_MARGIN_BYTES).max(MIN_STORE_BYTES);
                machine.capacity.file_system_bytes = machine.capacity.file_system_bytes.min(bytes);
                machine.drive.set_room_bytes(machine.capacity.room_bytes());
            }
            Fault::FillFileSystem => machine.drive.set_room_bytes(0),
            Fault::BadSectors | Fault::FlipData | Fault::FlipMetadata => self.damage(fault, node),
            Fault::Wipe => replace_disk(machine, &Image::default(), rng.random()),
            Fault::BackUp => machine.backup = machine.drive.snapshot(),
            Fault::RollBack => replace_disk(machine, &machine.backup.clone(), rng.random()),
            Fault::SaveMemory if self.plan.restores_memory() => {
                machine.save_memory(now);
                self.gateways_on(Some(node)).for_each(|gateway| gateway.save_memory(now));
            }
            Fault::SaveGateways if self.plan.restores_gateways() => {
                self.gateways_on(None).for_each(|gateway| gateway.save_memory(now))
            }
            Fault::SaveMemory | Fault::SaveGateways => {}
            Fault::RestoreGateways => self.gateways_on(None).for_each(|gateway| gateway.restore_memory(now)),
            Fault::RestoreMemory => machine.restore_memory(),
            Fault::Drain => {
                _ = self.control.decide(|cluster| cluster.set_admin_state(node, AdminState::Drain))
            }
            Fault::StopManager => self.control.cluster = None,
            Fault::KillGateway
            | Fault::TakeOver
            | Fault::TakeOverFromPaused
            | Fault::TakeOverFromIsolated => {
                self.take_over(fault);
            }
            Fault::Inspect => self.inspect(node),
            Fault::Verify => _ = self.verify(),
            Fault::Grow => _ = self.grow(),
            Fault::ReplaceVolume => {
                let old = self.any_volume();
                self.replace_volume(old);
            }
        }
    }

    /// Ends a fault, and any other that has the same cure.
    pub fn cure(&mut self, fault: Fault, node: NodeId) {
        act_as("fault", node.0.into());
        tracing::trace!(?fault, "ends");
        let (now, others) = (self.now(), self.other_hosts(node));
        let machine = &mut self.machines[node.0 as usize - 1];
        match fault {
            Fault::Kill | Fault::PowerLoss | Fault::PowerLossInRecovery | Fault::Shutdown => {
                machine.revive(now)
            }
            Fault::Wipe | Fault::RollBack | Fault::RestoreMemory | Fault::Lose => machine.revive(now),
            Fault::Blackout => {
                for machine in &mut self.machines {
                    machine.revive(now + Duration::from_millis(self.rng.random_range(0..300)));
                }
            }
            Fault::Pause => machine.pause(false),
            Fault::Stutter => machine.stutter = None,
            Fault::Isolate => {
                machine.host.isolate(false);
                machine.is_isolated = false;
            }
            Fault::Deafen | Fault::Mute | Fault::Cut | Fault::DropLargePackets => {
                others.iter().for_each(|other| {
                    other.reconnect_to(&machine.host);
                    machine.host.reconnect_to(other);
                })
            }
            Fault::BlockPort => machine.host.block_port(PORT, false),
            Fault::ExhaustDescriptors => machine.host.exhaust_descriptors(false),
            Fault::StallDisk => machine.drive.stall(false),
            Fault::HangReads => machine.drive.hang_reads(false),
            Fault::ThrottleDisk => machine.drive.set_bytes_per_second(None),
            Fault::SlowDisk => machine.drive.set_latency(self.plan.drive.latency),
            Fault::FailWrites | Fault::FailSyncs | Fault::FailReads => machine.drive.heal(),
            Fault::FillFileSystem => machine.drive.set_room_bytes(machine.capacity.room_bytes()),
            Fault::Drain => {
                _ = self.control.decide(|cluster| cluster.set_admin_state(node, AdminState::Serve))
            }
            Fault::StopManager => self.control.restart(now),
            Fault::TakeOverFromPaused | Fault::TakeOverFromIsolated => {
                for gateway in &mut self.gateways {
                    gateway.process.is_paused = false;
                    gateway.isolate(false);
                }
            }
            Fault::Reset | Fault::HoldUp | Fault::BadSectors | Fault::FlipData | Fault::FlipMetadata => {}
            Fault::Inspect
            | Fault::Flood
            | Fault::Verify
            | Fault::SaveMemory
            | Fault::SaveGateways
            | Fault::RestoreGateways => {}
            Fault::BackUp | Fault::KillGateway | Fault::TakeOver | Fault::Grow | Fault::ReplaceVolume => {}
        }
    }

    pub(crate) fn drop_large_packets(&self, node: NodeId, outbound: bool, inbound: bool) {
        let host = self.host(node);
        for other in self.other_hosts(node) {
            outbound.then(|| host.cut_large_packets_to(&other));
            inbound.then(|| other.cut_large_packets_to(&host));
        }
    }

    /// Those on this server, or those that have a machine of their own.
    fn gateways_on(&mut self, server: Option<NodeId>) -> impl Iterator<Item = &mut Gateway> {
        self.gateways.iter_mut().filter(move |gateway| gateway.server() == server)
    }

    fn other_hosts(&self, node: NodeId) -> Vec<Host> {
        let machines = self.machines.iter().filter(|machine| machine.id != node).map(|machine| &machine.host);
        machines.chain(self.gateways.iter().map(|gateway| &gateway.host)).cloned().collect()
    }

    pub(crate) fn shut_down(&mut self, id: NodeId) {
        if self.machine(id).take_node().is_some_and(|node| node.stop().is_ok()) {
            count("clean shutdowns", 1);
        }
    }

    /// Most of a store is stale, so it takes several hits to find something that matters.
    fn damage(&mut self, fault: Fault, node: NodeId) {
        let drive = self.drive(node);
        let image = drive.snapshot();
        let blocks = image.written().filter(|block| {
            let mut head = [0; 8];
            image.read(block.start, &mut head);
            // Encrypted data cannot be told from the rest.
            fault == Fault::BadSectors
                || self.plan.is_encrypted
                || sectors::is_data(&head) == (fault == Fault::FlipData)
        });
        let hits = self.rng.random_range(1..if fault == Fault::FlipData { 60 } else { 12 });
        let blocks = blocks.choose_multiple(&mut self.rng, hits);
        for block in blocks.clone() {
            if fault == Fault::BadSectors {
                drive.fail(Failure::BadSectors(block));
            } else {
                drive.flip_bit(self.rng.random_range(block), self.rng.random_range(0..8));
            }
        }
        let damaged = drive.snapshot();
        blocks.into_iter().for_each(|block| self.machine(node).damage.note(block, &image, &damaged));
    }

    fn take_over(&mut self, fault: Fault) {
        let volume = self.any_volume();
        let old = self.gateways.iter().rposition(|gateway| gateway.id == volume);
        let io_timeout = self.plan.io_timeout.filter(|_| self.rng.random());
        if self.attach(volume, io_timeout).is_none() {
            return;
        }
        let Some(old) = old else { return };
        self.gateways.last_mut().expect("it was just attached").appetite = self.gateways[old].appetite;
        match fault {
            _ if fault == Fault::KillGateway || self.gateways.len() > MOST_GATEWAYS => {
                drop(self.gateways.remove(old))
            }
            Fault::TakeOverFromPaused => self.gateways[old].process.is_paused = true,
            Fault::TakeOverFromIsolated => self.gateways[old].isolate(true),
            _ => {}
        }
    }

    fn flood(&mut self) {
        let volume = self.any_volume();
        if let Some(owner) = self.gateways.iter_mut().rfind(|gateway| gateway.id == volume) {
            owner.flood(FLOOD_DEPTH);
            count("floods", 1);
        }
    }

    fn inspect(&mut self, node: NodeId) {
        let Some(report) = self.report(node) else { return };
        let Some(&ReplicaReport { chunk, .. }) = report.replicas.choose(&mut self.rng) else { return };
        self.inspect_chunk(node, chunk);
    }

    /// Does what [`Fault::Inspect`] does, to one chunk.
    pub fn inspect_chunk(&mut self, node: NodeId, chunk: ChunkId) {
        let mut probe = Probe::new(self, chunk.volume);
        let conn = probe.connect(self, node, Some(Caller::Client { volume: chunk.volume }));
        for range in self.plan.workload.ends_of_a_chunk() {
            parvol_wire::send(&mut probe.net, conn, &Request::new(0, chunk, RequestBody::Digest { range }));
        }
        probe.net.flush();
    }

    /// A verification digests whole stretches of zeroes, so there is time for only one.
    fn verify(&mut self) -> Option<()> {
        let (volume, host) = (self.any_volume(), self.new_host());
        let layout = self.control.attachment(self.now(), volume)?.layout;
        (self.verification.is_none() && layout.chunks.len() <= 2).then(|| {
            self.verification = Some(Verification::start(layout, &host, &self.plan, &mut self.rng));
        })
    }

    fn grow(&mut self) -> Option<()> {
        let (now, volume) = (self.now(), self.any_volume());
        let size_bytes =
            self.control.attachment(now, volume)?.layout.size_bytes + self.plan.workload.chunk_bytes;
        let most_chunks = self.plan.volumes.iter().max()? + 2;
        (size_bytes <= most_chunks * self.plan.workload.chunk_bytes).then_some(())?;
        self.control.decide(|cluster| cluster.resize(now, &volume.to_string(), size_bytes)).map(drop)
    }

    pub(crate) fn replace_volume(&mut self, old: VolumeId) -> Option<()> {
        let chunks = *self.plan.volumes.choose(&mut self.rng)?;
        self.control.attachment(self.now(), old)?;
        self.create_volume(chunks)?;
        self.delete(old);
        Some(())
    }

    fn any_volume(&mut self) -> VolumeId {
        *self.volumes().choose(&mut self.rng).expect("there is a volume")
    }
}

/// Either only the file is replaced, or the whole machine.
fn replace_disk(machine: &mut Machine, image: &Image, keeps_machine: bool) {
    if keeps_machine {
        machine.kill()
    } else {
        machine.lose_power()
    }
    machine.drive.restore(image);
    (machine.is_restoring, machine.has_witness, machine.was_set_back) = (false, false, true);
}
