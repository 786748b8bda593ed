//! The disk, with a note of what each operation in flight is for.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use parvol_io::{Buffer, Completion, Disk, DiskOp, Task};
use parvol_types::Time;
use parvol_types::limits::DISK_WORKER_BYTES;

use crate::index::LeafKey;
use crate::layout::{BLOCK_BYTES, Run, blocks_for};
use crate::superblock::COPIES;
use crate::waits::Waits;
use crate::{OpenError, ReadId};

/// How often a block must fail again before recovery takes it for a bad sector.
const BAD_SECTOR_RETRIES: usize = 4;
/// How many of recovery's writes run together.
const GROUP_OPS: usize = 64;

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Batch(u64),
    Commit,
    Superblock,
    Growth,
    Read(ReadId, Run),
    Assembly(ReadId),
    /// A read of one of the superblocks, which shows whether the disk fails everywhere, or only at the page of this leaf.
    Probe(LeafKey, usize),
}

pub type Outcome = io::Result<Option<Buffer>>;

/// A run of blocks as recovery has read it.
pub struct Blocks {
    pub run: Run,
    /// An unreadable block is [`Device::filler`] here, which no checksum expects.
    pub bytes: Buffer,
    /// The unreadable blocks, each with the disk's error.
    errors: Vec<(u32, String)>,
    /// Whether they are bad sectors: each failed at every retry, while another block never did.
    pub are_errors_damage: bool,
}

impl Blocks {
    pub fn new(run: Run, bytes: Buffer) -> Self {
        Self { run, bytes, errors: Vec::new(), are_errors_damage: false }
    }

    /// Fails if the disk gave an error for any of `part`. Recovery must ask this before it concludes that
    /// something is not there, since it goes on to overwrite whatever it has not found.
    pub fn check_read(&self, part: Run) -> Result<(), OpenError> {
        match self.errors.iter().find(|(block, _)| (part.start..part.end()).contains(block)) {
            Some((block, cause)) => Err(OpenError::unreadable(Run::block(*block).offset_bytes(), cause)),
            None => Ok(()),
        }
    }
}

pub fn probe_op(copy: usize) -> DiskOp {
    DiskOp::Read { offset: COPIES[copy], buffer: Buffer::to_fill(BLOCK_BYTES as usize) }
}

pub struct Device<D> {
    pub disk: D,
    /// What an unreadable block is filled with. No client may be able to guess it.
    pub filler: u64,
    /// Whether recovery may take unreadable blocks for bad sectors, if a block near them or a superblock can be read.
    pub skips_bad_sectors: bool,
    next_token: u64,
    in_flight: BTreeMap<u64, Purpose>,
    pub waits: Waits,
}

/// A write of `parts`, each padded to whole blocks, from `block` on.
pub fn write_op<'a>(block: u32, parts: impl Iterator<Item = &'a [u8]> + Clone, sync: bool) -> DiskOp {
    let buffer = Buffer::padded(parts, BLOCK_BYTES as usize);
    DiskOp::Write { offset: Run::block(block).offset_bytes(), bytes: Bytes::from_owner(buffer), sync }
}

/// Groups parts that follow each other on the disk.
pub fn joined(parts: &[(u32, Bytes)]) -> impl Iterator<Item = &[(u32, Bytes)]> {
    parts.chunk_by(|a, b| u64::from(a.0) + blocks_for(a.1.len() as u64) == u64::from(b.0))
}

pub fn zeroes_op(offset: u64, len: u64) -> DiskOp {
    DiskOp::Write { offset, bytes: Bytes::from_owner(Buffer::zeroed(len as usize)), sync: true }
}

pub fn read_op(run: Run) -> DiskOp {
    DiskOp::Read { offset: run.offset_bytes(), buffer: Buffer::to_fill(run.len_bytes()) }
}

/// Where each write of these parts goes.
fn runs_of(parts: &[(u32, Bytes)]) -> impl Iterator<Item = Run> {
    joined(parts).map(|parts| {
        let len = parts.iter().map(|(_, bytes)| blocks_for(bytes.len() as u64) as u32).sum();
        Run { start: parts[0].0, len }
    })
}

/// Copies the parts into aligned memory.
pub fn write_ops(parts: &[(u32, Bytes)], sync: bool) -> impl Iterator<Item = DiskOp> {
    let buffer = Buffer::padded(parts.iter().map(|(_, bytes)| &bytes[..]), BLOCK_BYTES as usize);
    let mut rest = Bytes::from_owner(buffer);
    runs_of(parts).map(move |run| DiskOp::Write {
        offset: run.offset_bytes(),
        bytes: rest.split_to(run.len_bytes()),
        sync,
    })
}

impl<D: Disk> Device<D> {
    pub fn new(disk: D) -> Self {
        Self {
            disk,
            filler: u64::MAX,
            skips_bad_sectors: false,
            next_token: 0,
            in_flight: BTreeMap::new(),
            waits: Waits::default(),
        }
    }

    /// `started` is absent for a read.
    pub fn submit(&mut self, op: DiskOp, purpose: Purpose, started: Option<Time>) {
        let bytes = match &op {
            DiskOp::Read { buffer, .. } => buffer.len() as u64,
            DiskOp::Write { bytes, .. } => bytes.len() as u64,
            DiskOp::Allocate { .. } | DiskOp::Sync => 0,
        };
        let token = self.track(bytes, purpose, started);
        self.disk.submit(token, op);
    }

    /// Gives the token of an operation that is about to be submitted.
    fn track(&mut self, bytes: u64, purpose: Purpose, started: Option<Time>) -> u64 {
        match started {
            Some(started) => self.waits.write_started(self.next_token, started, bytes),
            None => self.waits.read_started(self.next_token, bytes),
        }
        self.in_flight.insert(self.next_token, purpose);
        self.next_token += 1;
        self.next_token - 1
    }

    /// See [`Disk::offload`]. The disk is not blamed for the time that it takes.
    pub fn offload(&mut self, purpose: Purpose, task: Task) -> bool {
        let is_pending = self.disk.offload(self.next_token, task);
        if is_pending {
            self.in_flight.insert(self.next_token, purpose);
            self.next_token += 1;
        }
        is_pending
    }

    pub fn read(&mut self, id: ReadId, run: Run) {
        self.submit(read_op(run), Purpose::Read(id, run), None);
    }

    /// Writes each part at its block, joining neighbours. Gives the number of writes.
    pub fn write(&mut self, parts: &[(u32, Bytes)], sync: bool, purpose: Purpose, now: Time) -> usize {
        write_ops(parts, sync).map(|op| self.submit(op, purpose, Some(now))).count()
    }

    /// Like [`Self::write`], but another thread may do the copying.
    pub fn write_bulk(&mut self, parts: &[(u32, Bytes)], sync: bool, purpose: Purpose, now: Time) -> usize {
        if parts.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < DISK_WORKER_BYTES {
            return self.write(parts, sync, purpose, now);
        }
        let tokens =
            Vec::from_iter(runs_of(parts).map(|run| self.track(run.len_bytes() as u64, purpose, Some(now))));
        let (writes, parts) = (tokens.len(), parts.to_vec());
        self.disk
            .submit_prepared(Box::new(move || tokens.into_iter().zip(write_ops(&parts, sync)).collect()));
        writes
    }

    pub fn poll(&mut self) -> Option<(Purpose, Outcome)> {
        self.disk.poll().map(|completion| self.identify(completion))
    }

    pub fn wait(&mut self) -> Option<(Purpose, Outcome)> {
        self.disk.wait().map(|completion| self.identify(completion))
    }

    fn identify(&mut self, Completion { token, result }: Completion) -> (Purpose, Outcome) {
        let purpose = self.in_flight.remove(&token).expect("the disk completes only what was submitted");
        if !matches!(purpose, Purpose::Assembly(_)) {
            self.waits.ended(token);
        }
        (purpose, result)
    }

    /// Blocks for `ops`, which run together. Nothing else may be in flight.
    pub fn run_all(&mut self, ops: impl IntoIterator<Item = DiskOp>) -> Vec<Outcome> {
        self.run_all_during(ops, || {})
    }

    fn run_all_during(&mut self, ops: impl IntoIterator<Item = DiskOp>, work: impl FnOnce()) -> Vec<Outcome> {
        assert!(self.in_flight.is_empty());
        (0..).zip(ops).for_each(|(token, op)| self.disk.submit(token, op));
        self.disk.hurry();
        work();
        let mut completions: Vec<_> = std::iter::from_fn(|| self.disk.wait()).collect();
        completions.sort_by_key(|completion| completion.token);
        completions.into_iter().map(|completion| completion.result).collect()
    }

    pub fn run(&mut self, op: DiskOp) -> io::Result<()> {
        self.run_in_groups([op])
    }

    /// Blocks for any number of `ops`, a few of which run together.
    pub fn run_in_groups(&mut self, ops: impl IntoIterator<Item = DiskOp>) -> io::Result<()> {
        let mut ops = ops.into_iter().peekable();
        while ops.peek().is_some() {
            self.run_all(ops.by_ref().take(GROUP_OPS)).into_iter().try_for_each(|it| it.map(drop))?;
        }
        Ok(())
    }

    /// Blocks to read `runs`.
    pub fn read_all(&mut self, runs: &[Run]) -> Vec<Blocks> {
        self.read_all_during(runs, || {})
    }

    /// Like [`Self::read_all`], and does `work` while the disk reads.
    pub fn read_all_during(&mut self, runs: &[Run], work: impl FnOnce()) -> Vec<Blocks> {
        let outcomes = self.run_all_during(runs.iter().map(|&run| read_op(run)), work);
        let buffers = runs.iter().zip(outcomes).map(|(&run, outcome)| match outcome {
            Ok(Some(buffer)) => Blocks::new(run, buffer),
            _ => self.read_singly(run),
        });
        buffers.collect()
    }

    /// Retries a block whose read has failed. Gives `None` for a bad sector: it fails each time, and a superblock can be
    /// read after each. Fails if the disk answers neither.
    pub fn read_again(&mut self, block: u32) -> Outcome {
        for _ in 0..BAD_SECTOR_RETRIES {
            if let Some(read @ Ok(_)) = self.run_all([read_op(Run::block(block))]).pop() {
                return read;
            }
            self.run(probe_op(0)).or_else(|_| self.run(probe_op(1)))?;
        }
        Ok(None)
    }

    fn read_singly(&mut self, run: Run) -> Blocks {
        let mut found = Blocks::new(run, Buffer::zeroed(run.len_bytes()));
        let outcomes = self.run_all((run.start..run.end()).map(|block| read_op(Run::block(block))));
        for ((block, bytes), outcome) in
            (run.start..).zip(found.bytes.chunks_mut(BLOCK_BYTES as usize)).zip(outcomes)
        {
            match outcome {
                Ok(read) => bytes.copy_from_slice(&read.expect("a read gives its buffer back")),
                Err(error) => {
                    bytes.as_chunks_mut().0.fill(self.filler.to_le_bytes());
                    found.errors.push((block, error.to_string()));
                }
            }
        }
        let failed: Vec<u32> = found.errors.iter().map(|&(block, _)| block).collect();
        let near = (run.start..run.end()).find(|block| !failed.contains(block));
        let mut fails_alone = |block| {
            self.run(read_op(Run::block(block))).is_err()
                && self.skips_bad_sectors
                && match near {
                    Some(near) => self.run(read_op(Run::block(near))).is_ok(),
                    None => (0..COPIES.len()).any(|copy| self.run(probe_op(copy)).is_ok()),
                }
        };
        found.are_errors_damage = !failed.is_empty()
            && (0..BAD_SECTOR_RETRIES).all(|_| failed.iter().all(|&block| fails_alone(block)));
        found
    }
}
