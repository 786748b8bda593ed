//! Reads a volume without owning it, each chunk from the best replica that answers. It changes nothing.
//!
//! A replica's data is its blocks and the *patches* that are only in its log. Replicas go on being moved, repaired
//! and restarted meanwhile. So each read names the state that was surveyed, and a refusal leads to a new survey.

use std::sync::Mutex;

use bytes::Bytes;
use parvol_api::VolumeView;
use parvol_api::remote::Managers;
use parvol_backup::{Error, Extents, Progress, Sink, Source, VolumeError};
use parvol_types::control::{Layout, NodeAddress};
use parvol_types::salvage::SalvageRequest;
use parvol_types::version::Level;
use parvol_types::{NodeId, Range};
use parvol_wire::ResponseBody;
use serde::Serialize;

use self::nodes::{Answer, Nodes, Unserved};
use self::survey::{Chunk, Replica};
use crate::{NewVolume, Origin};

mod nodes;
mod survey;

/// How many times in a row a copy may lose a replica without having come any further.
const FRUITLESS_ATTEMPTS: u32 = 8;

/// Where a salvaged volume may differ from what was acknowledged. The ranges are in order, and relative to the volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Doubts {
    /// Copied from a replica that no majority confirmed. It may lack acknowledged writes.
    pub may_be_old: Vec<Range>,
    /// No sound copy was found, so these are zeroes.
    pub lost: Vec<Range>,
}

/// What is left of a volume.
pub struct Salvage {
    name: String,
    layout: Layout,
    nodes: Nodes,
    chunks: Vec<Chunk>,
    /// What reads have found damaged on the best replica.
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
            nodes: addresses,
        };
        let nodes = Nodes::connect(&layout, managers.credential().cloned())?;
        let (name, chunks) = (volume.summary.name.clone(), survey::survey(&nodes, &layout)?);
        if chunks.iter().all(|chunk| chunk.replicas.is_empty()) {
            return Err(format!("no replica of {name} answers; start the nodes that are left").into());
        }
        Ok(Self { name, layout, nodes, chunks, damage: Mutex::default() })
    }

    /// For the new volume.
    fn origin(&self) -> Origin {
        let Layout { cluster, volume, size_bytes, chunk_bytes, .. } = self.layout;
        let versions = Vec::from_iter(self.chunks.iter().map(|it| it.replicas.first().map(Replica::version)));
        let contents = format!("{cluster} {volume} {versions:?}");
        Origin { description: format!("the replicas of {}", self.name), contents, size_bytes, chunk_bytes }
    }

    /// Copies it into the volume `new`, and fails if it has been written meanwhile.
    ///
    /// If a replica stops serving, it resumes from any that has the same data. It never falls back on older data. So all
    /// that is copied is what the last survey found, and the doubts are that survey's.
    pub fn fill(
        mut self,
        managers: &Managers,
        new: &str,
        owner: &str,
        progress: &Progress,
    ) -> Result<Doubts, VolumeError> {
        let mut fruitless = 0;
        loop {
            let target = NewVolume::open(managers, new, &self.origin(), owner.into())?;
            let resumed_at = target.filled_bytes();
            let error = match parvol_backup::copy(&self, &Guarded { salvage: &self, sink: &target }, progress)
            {
                Ok(()) => return Ok(self.doubts()),
                Err(Error::Volume(error)) if error.is::<Unserved>() => error,
                Err(error) => return Err(error.into()),
            };
            fruitless = if target.filled_bytes() > resumed_at { 0 } else { fruitless + 1 };
            if fruitless == FRUITLESS_ATTEMPTS {
                return Err(error);
            }
            self = self.survey_again(managers)?;
            progress.restart();
        }
    }

    /// Fails unless it finds the same data.
    fn survey_again(&self, managers: &Managers) -> Result<Self, VolumeError> {
        let name = &self.name;
        let again = Self::survey(managers, &managers.volume(name)?)?;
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
        for (index, chunk) in (0..).zip(&self.chunks).filter(|(_, chunk)| !chunk.is_current) {
            let list = if chunk.replicas.is_empty() { &mut doubts.lost } else { &mut doubts.may_be_old };
            list.push(self.extent_of(index));
        }
        Doubts { may_be_old: merged(doubts.may_be_old), lost: merged(doubts.lost) }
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

    /// Reads part of a chunk from the first of `replicas`, and what is damaged there from the next.
    fn read_part(
        &self,
        chunk: u32,
        replicas: &[Replica],
        range: Range,
        answer: Option<Answer>,
    ) -> Result<Bytes, VolumeError> {
        let in_volume = |part: Range| Range::new(self.extent_of(chunk).offset + part.offset, part.len);
        let Some((replica, others)) = replicas.split_first() else {
            self.damage.lock().expect("no panic").lost.push(in_volume(range));
            return Ok(vec![0; range.len as usize].into());
        };
        let etag = replica.etag()?;
        let ask = |request| self.nodes.ask(replica.node, chunk, request);
        let blocks = match answer.map_or_else(|| ask(SalvageRequest::Blocks(etag, range)), Ok)? {
            (ResponseBody::Data, blocks) if blocks.len() as u64 == range.len => blocks,
            (ResponseBody::Damaged(damaged), _) => {
                let damaged = merged(damaged.into_iter().filter_map(|it| overlap(it, range)).collect());
                let damaged = if damaged.is_empty() { vec![range] } else { damaged };
                if others.first().is_some_and(|other| other.version() != replica.version()) {
                    self.damage
                        .lock()
                        .expect("no panic")
                        .may_be_old
                        .extend(damaged.iter().copied().map(in_volume));
                }
                let mut blocks = vec![0; range.len as usize];
                let parts = range
                    .gaps(&damaged)
                    .map(|it| (it, replicas))
                    .chain(damaged.iter().map(|&it| (it, others)));
                for (part, replicas) in parts {
                    slice_of(&mut blocks, range, part)
                        .copy_from_slice(&self.read_part(chunk, replicas, part, None)?);
                }
                blocks.into()
            }
            _ => return Err(nodes::nonsense(replica.node)),
        };
        let mut patches =
            replica.patches.iter().filter_map(|it| Some((it, overlap(it.range, range)?))).peekable();
        if patches.peek().is_none() {
            return Ok(blocks);
        }
        let mut blocks = Vec::from(blocks);
        for (patch, part) in patches {
            match patch.payload.map(|_| ask(SalvageRequest::Payload(etag, *patch))).transpose()? {
                None => slice_of(&mut blocks, range, part).fill(0),
                Some((ResponseBody::Data, data)) if data.len() as u64 == patch.range.len => {
                    let data = &data[(part.offset - patch.range.offset) as usize..][..part.len as usize];
                    slice_of(&mut blocks, range, part).copy_from_slice(data);
                }
                Some(_) => self.damage.lock().expect("no panic").may_be_old.push(in_volume(part)),
            }
        }
        Ok(blocks.into())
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
        let Some(replica) = self.chunks[chunk as usize].replicas.first() else {
            return Ok(Extents { found: Vec::new(), through: base + part.end() });
        };
        let answer = self.nodes.ask(replica.node, chunk, SalvageRequest::Extents(replica.etag()?, part))?;
        let (ResponseBody::Extents { written, through }, _) = answer else {
            return Err(nodes::nonsense(replica.node));
        };
        let told = Range::new(part.offset, through.min(part.end()).saturating_sub(part.offset));
        let patched = replica.patches.iter().filter(|patch| patch.payload.is_some()).map(|patch| patch.range);
        let found = written.into_iter().chain(patched).filter_map(|it| overlap(it, told));
        let found = merged(found.map(|it| Range::new(base + it.offset, it.len)).collect());
        Ok(Extents { found, through: base + told.end() })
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
            let read_part =
                |(chunk, part)| self.read_part(chunk, replicas(chunk), part, answers.next().transpose()?);
            let parts = self.split(range).map(read_part).collect::<Result<Vec<_>, _>>()?;
            Ok(if let [only] = &parts[..] { only.clone() } else { parts.concat().into() })
        };
        ranges.iter().map(read).collect()
    }
}

/// Keeps a new volume from being finished wrongly.
struct Guarded<'a, S> {
    salvage: &'a Salvage,
    sink: &'a S,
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
            self.salvage.check_unchanged()?;
        } else {
            // A run that resumes must meet the damage again, to report it.
            let Doubts { may_be_old, lost } = &*self.salvage.damage.lock().expect("no panic");
            if may_be_old.iter().chain(lost).any(|range| range.offset < offset) {
                return Ok(());
            }
        }
        self.sink.set_filled_bytes(offset)
    }
}

fn overlap(a: Range, b: Range) -> Option<Range> {
    let offset = a.offset.max(b.offset);
    a.overlaps(b).then(|| Range::new(offset, a.end().min(b.end()) - offset))
}

/// The bytes of `part`, in a buffer that holds `whole`.
fn slice_of(buffer: &mut [u8], whole: Range, part: Range) -> &mut [u8] {
    &mut buffer[(part.offset - whole.offset) as usize..][..part.len as usize]
}

/// In order, with those that touch joined.
fn merged(mut ranges: Vec<Range>) -> Vec<Range> {
    ranges.sort();
    ranges.dedup_by(|next, kept| {
        let touches = next.offset <= kept.end();
        if touches {
            kept.len = kept.end().max(next.end()) - kept.offset;
        }
        touches
    });
    ranges
}
