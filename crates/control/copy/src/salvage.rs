//! Reads a volume without owning it, each chunk from the best replica that answers. It changes nothing.
//!
//! A replica's data is its blocks and the *patches* that are only in its log. Replicas go on being moved, repaired
//! and restarted meanwhile. So each read names the state that was surveyed, and a refusal leads to a new survey.

use std::sync::Mutex;

use bytes::Bytes;
use parvol_api::remote::Managers;
use parvol_api::{LastRollback, VolumeView};
use parvol_backup::{Error, Extents, Progress, Sink, Source, VolumeError};
use parvol_types::control::{Layout, NodeAddress};
use parvol_types::salvage::SalvageRequest;
use parvol_types::version::Level;
use parvol_types::{Epoch, NodeId, Range, WrappedKey};
use parvol_wire::ResponseBody;

use self::nodes::{Nodes, Unserved};
use self::ranges::overlap;
use self::reader::ChunkReader;
use self::survey::{Chunk, Replica};
use crate::{NewVolume, Origin};

mod doubts;
mod nodes;
mod ranges;
mod reader;
mod survey;

pub use doubts::Doubts;

/// How many times in a row a copy may lose a replica without having come any further.
const FRUITLESS_ATTEMPTS: u32 = 8;

/// What is left of a volume.
pub struct Salvage {
    name: String,
    layout: Layout,
    wrapped_key: Option<WrappedKey>,
    nodes: Nodes,
    chunks: Vec<Chunk>,
    /// The end of the volume, if that was itself being filled and may not have come so far.
    unfilled: Option<Range>,
    /// Whether it is being rolled back, and the nodes cannot be asked for the snapshot, as below level 4.
    may_be_mixed: bool,
    /// What the copy has found damaged or absent on the best replica.
    damage: Mutex<Doubts>,
}

impl Salvage {
    /// Asks every replica what it holds. The managers need only know where they are.
    pub fn survey(managers: &Managers, volume: &VolumeView) -> Result<Self, VolumeError> {
        let addresses =
            managers.nodes()?.into_iter().map(|it| NodeAddress { node: it.id, address: it.location.address });
        let addresses: Vec<_> = addresses.collect();
        let is_known = |node: &NodeId| addresses.iter().any(|it| it.node == *node);
        let members =
            volume.chunks.iter().map(|it| it.replicas.iter().chain(&it.leaving).copied().filter(is_known));
        let layout = Layout {
            level: Level::OLDEST,
            cluster: managers.cluster()?,
            volume: volume.summary.id,
            size_bytes: volume.summary.size,
            chunk_bytes: volume.summary.chunk_size,
            chunks: members.map(Iterator::collect).collect(),
            floors: volume.chunks.iter().map(|chunk| (chunk.index, chunk.floor)).collect(),
            watermarks: None,
            positions: Vec::new(),
            nodes: addresses,
        };
        let target = volume.summary.owner.as_deref().and_then(parvol_api::rollback_target);
        let snapshot = match target {
            Some(target) if managers.status()?.level >= Level::FOURTH => {
                Some(managers.snapshot(&volume.summary.name, target)?)
            }
            _ => None,
        };
        let may_be_mixed = target.is_some() && snapshot.is_none();
        // No replica is past one that has not ended.
        let unfinished =
            snapshot.map(|it| LastRollback { epoch: Epoch::new(u64::MAX), snapshot: it.id, size: it.size });
        let mut nodes =
            Nodes::connect(&layout, unfinished.or(volume.last_rollback), managers.credential().cloned())?;
        let (name, chunks) = (volume.summary.name.clone(), survey::survey(&mut nodes, &layout)?);
        if chunks.iter().all(|chunk| chunk.replicas.is_empty()) {
            return Err(format!("no replica of {name} answers; start the nodes that are left").into());
        }
        let filled = volume.summary.fill.as_ref().map(|it| it.filled_bytes);
        let unfilled = filled.map(|filled| Range::new(filled, layout.size_bytes.saturating_sub(filled)));
        let wrapped_key = volume.summary.wrapped_key.clone();
        Ok(Self {
            name,
            layout,
            wrapped_key,
            nodes,
            chunks,
            unfilled,
            may_be_mixed,
            damage: Mutex::default(),
        })
    }

    /// For the new volume.
    fn origin(&self) -> Origin {
        let Layout { cluster, volume, size_bytes, chunk_bytes, .. } = self.layout;
        let versions = Vec::from_iter(self.chunks.iter().map(|it| it.replicas.first().map(Replica::version)));
        let snapshot = self.nodes.rollback.map(|it| format!(" {}", it.snapshot.0)).unwrap_or_default();
        let contents = format!("{cluster} {volume} {versions:?}{snapshot}");
        let (description, wrapped_key) = (format!("the replicas of {}", self.name), self.wrapped_key.clone());
        Origin { description, contents, size_bytes, chunk_bytes, wrapped_key, data_key: None }
    }

    /// Copies it into the volume `new`, and fails if it has been written meanwhile.
    ///
    /// If a replica stops serving, it resumes from any that has the same data. It never falls back on older data. So all
    /// that is copied is what the last survey found, and the doubts are that survey's.
    ///
    /// They are kept nowhere, so `new` becomes usable only after `publish` has taken them. Until then it can be repeated.
    pub fn fill(
        mut self,
        managers: &Managers,
        new: &str,
        owner: &str,
        progress: &Progress,
        publish: impl Fn(Doubts) -> Result<(), VolumeError> + Sync,
    ) -> Result<(), VolumeError> {
        let mut fruitless = 0;
        loop {
            let target = NewVolume::open(managers, new, &self.origin(), owner.into())?;
            let resumed_at = target.filled_bytes();
            let before_end = || {
                self.check_unchanged()?;
                self.look_up(managers, new)?;
                publish(self.doubts())
            };
            let sink = Guarded { salvage: &self, sink: &target, before_end: &before_end };
            let error = match parvol_backup::copy(&self, &sink, progress) {
                Ok(()) => return Ok(()),
                Err(Error::Volume(error)) if error.is::<Unserved>() => error,
                Err(error) => return Err(error.into()),
            };
            fruitless = if target.filled_bytes() > resumed_at { 0 } else { fruitless + 1 };
            if fruitless == FRUITLESS_ATTEMPTS {
                return Err(error);
            }
            self = self.survey_again(managers, &self.look_up(managers, new)?)?;
            progress.restart();
        }
    }

    /// The volume as it is now. Fails if it has chunks that were not surveyed.
    fn look_up(&self, managers: &Managers, new: &str) -> Result<VolumeView, VolumeError> {
        let (name, volume) = (&self.name, managers.volume(&self.name)?);
        if (volume.summary.id, volume.summary.size) != (self.layout.volume, self.layout.size_bytes) {
            let advice = format!("delete {new}, and repeat the command");
            return Err(format!("{name} was resized or replaced while it was copied; {advice}").into());
        }
        Ok(volume)
    }

    /// Fails unless it finds the same data.
    fn survey_again(&self, managers: &Managers, volume: &VolumeView) -> Result<Self, VolumeError> {
        let name = &self.name;
        let again = Self::survey(managers, volume)?;
        if again.origin().contents == self.origin().contents {
            return Ok(again);
        }
        let lost = (0..).zip(self.chunks.iter().zip(&again.chunks)).find_map(|(index, (before, now))| {
            let before = before.replicas.first()?;
            let is_as_good = |now: &Replica| now.version() == before.version() || now.is_ahead_of(before);
            (!now.replicas.first().is_some_and(is_as_good)).then_some((index, before.node))
        });
        Err(match lost {
            Some((index, node)) => format!(
                "no replica now serves what node {node} had of chunk {name}/{index}; \
                 bring that node back if you can, and repeat the command"
            ),
            None => {
                format!("{name} changed while it was copied; stop whatever uses it, and repeat the command")
            }
        }
        .into())
    }

    fn doubts(&self) -> Doubts {
        let mut doubts = self.damage.lock().expect("no panic").clone();
        for (index, chunk) in (0..).zip(&self.chunks) {
            let extent = self.extent_of(index);
            if chunk.replicas.is_empty() {
                doubts.lost.push(extent);
            } else if self.may_be_mixed {
                doubts.outdated.push(extent);
            } else if !chunk.is_current {
                doubts.may_be_old.push(extent);
            }
        }
        doubts.may_be_old.extend(self.unfilled);
        doubts.normalized()
    }

    fn extent_of(&self, chunk: u32) -> Range {
        let offset = u64::from(chunk) * self.layout.chunk_bytes;
        Range::new(offset, self.layout.chunk_bytes.min(self.layout.size_bytes - offset))
    }

    /// The parts of a range of the volume, each as a chunk and a range of that.
    fn split(&self, range: Range) -> impl Iterator<Item = (u32, Range)> {
        let chunks = range.offset / self.layout.chunk_bytes..range.end().div_ceil(self.layout.chunk_bytes);
        chunks.map(move |chunk| {
            let extent = self.extent_of(chunk as u32);
            let part = overlap(range, extent).expect("the range reaches this chunk");
            (chunk as u32, Range::new(part.offset - extent.offset, part.len))
        })
    }

    fn reader(&self, index: u32) -> ChunkReader<'_> {
        ChunkReader { nodes: &self.nodes, index, replicas: &self.chunks[index as usize].replicas }
    }

    /// Keeps the doubts that came with something of a chunk.
    fn note<T>(&self, chunk: u32, (value, doubts): (T, Doubts)) -> T {
        self.damage.lock().expect("no panic").add(self.extent_of(chunk).offset, doubts);
        value
    }

    fn check_unchanged(&self) -> Result<(), Unserved> {
        let best: Vec<_> =
            (0..).zip(&self.chunks).filter_map(|(at, it)| Some((at, it.replicas.first()?))).collect();
        let answers =
            self.nodes.ask_all(best.iter().map(|&(chunk, it)| (it.node, chunk, SalvageRequest::Holdings)));
        for ((_, replica), answer) in best.into_iter().zip(answers) {
            if !matches!(answer?.0, ResponseBody::Holdings(now) if survey::version(&now) == replica.version())
            {
                return Err(Unserved(replica.node));
            }
        }
        Ok(())
    }
}

impl Source for Salvage {
    fn size_bytes(&self) -> u64 {
        self.layout.size_bytes
    }

    fn allocated(&self, range: Range) -> Result<Extents, VolumeError> {
        let (chunk, part) = self.split(range).next().expect("no range is empty");
        let base = self.extent_of(chunk).offset;
        let reader = self.reader(chunk);
        // The survey alone lists a chunk without replicas, so a later run may resume beyond it.
        let found =
            if reader.replicas.is_empty() { Vec::new() } else { self.note(chunk, reader.allocated(part)?) };
        let found = found.into_iter().map(|it| Range::new(base + it.offset, it.len)).collect();
        Ok(Extents { found, through: base + part.end() })
    }

    fn read(&self, ranges: &[Range]) -> Result<Vec<Bytes>, VolumeError> {
        let replicas = |chunk: u32| &self.chunks[chunk as usize].replicas;
        let parts = ranges.iter().flat_map(|&range| self.split(range));
        // Only what is allocated is read, and a chunk without replicas has none.
        let request = |(chunk, part)| {
            let best = &replicas(chunk)[0];
            best.etag().map(|etag| (best.node, chunk, SalvageRequest::Blocks(etag, part)))
        };
        let requests = parts.map(request).collect::<Result<Vec<_>, _>>()?;
        let mut answers = self.nodes.ask_all(requests.into_iter()).into_iter();
        let read = |&range: &Range| {
            let read_part = |(chunk, part)| {
                let answer = answers.next().expect("each part was asked for")?;
                Ok(self.note(chunk, self.reader(chunk).read(part, answer)?))
            };
            let parts = self.split(range).map(read_part).collect::<Result<Vec<Bytes>, VolumeError>>()?;
            Ok(if let [only] = &parts[..] { only.clone() } else { parts.concat().into() })
        };
        ranges.iter().map(read).collect()
    }
}

/// Keeps a new volume from being finished wrongly.
struct Guarded<'a, S> {
    salvage: &'a Salvage,
    sink: &'a S,
    before_end: &'a (dyn Fn() -> Result<(), VolumeError> + Sync),
}

impl<S: Sink> Sink for Guarded<'_, S> {
    fn filled_bytes(&self) -> u64 {
        self.sink.filled_bytes()
    }

    fn write(&self, pieces: Vec<(u64, Bytes)>) -> Result<(), VolumeError> {
        self.sink.write(pieces)
    }

    fn set_filled_bytes(&self, offset: u64) -> Result<(), VolumeError> {
        if offset == self.salvage.size_bytes() {
            (self.before_end)()?;
        } else if self.salvage.damage.lock().expect("no panic").has_any_before(offset) {
            // A run that resumes must meet the damage again, to report it.
            return Ok(());
        }
        self.sink.set_filled_bytes(offset)
    }
}
