//! The slow, obvious twin of a store: a tag for each sector, and a list of what is not yet certain.

use std::collections::BTreeMap;
use std::ops::Range;

use parvol_store::LayerName;
use parvol_types::{ChunkId, EntryId};

/// Stands for any tag in what was read back.
pub const DAMAGED: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub header: Vec<u8>,
    pub tags: Range<u64>,
}

#[derive(Clone, Debug)]
pub enum Op {
    Append(EntryId, Entry),
    /// The first sector, the tags, and the stamp.
    Put(u64, Range<u64>, u64),
    Zero(Range<u64>, u64),
    Release(EntryId),
    Remove,
    Save(Vec<u8>),
    Freeze(LayerName),
    Delete(LayerName),
}

#[derive(Clone, Debug, Default)]
pub struct Chunk {
    pub state: Vec<u8>,
    pub held: BTreeMap<EntryId, Entry>,
    /// By sector, from the start of the part that the test uses.
    pub tags: Vec<u64>,
    pub stamps: Vec<u64>,
    /// A whole copy of `tags` for each, oldest first.
    pub snapshots: Vec<(LayerName, Vec<u64>)>,
}

pub const SECTORS: u64 = 4096;

pub type Chunks = BTreeMap<ChunkId, Chunk>;

fn change(chunks: &mut Chunks, id: ChunkId, op: &Op) {
    let blank = || vec![0; SECTORS as usize];
    let chunk =
        chunks.entry(id).or_insert_with(|| Chunk { tags: blank(), stamps: blank(), ..Chunk::default() });
    let mut set = |sector: u64, tag, stamp: u64| {
        chunk.tags[sector as usize] = tag;
        chunk.stamps[sector as usize] = stamp.max(chunk.stamps[sector as usize]);
    };
    match op.clone() {
        Op::Put(first, tags, stamp) => (first..).zip(tags).for_each(|(sector, tag)| set(sector, tag, stamp)),
        Op::Zero(sectors, stamp) => sectors.for_each(|sector| set(sector, 0, stamp)),
        Op::Append(id, entry) => _ = chunk.held.insert(id, entry),
        Op::Release(id) => _ = chunk.held.remove(&id),
        Op::Save(state) => chunk.state = state,
        Op::Freeze(id) => {
            if chunk.snapshots.iter().all(|(other, _)| *other != id) {
                chunk.snapshots.push((id, chunk.tags.clone()));
            }
        }
        Op::Delete(id) => chunk.snapshots.retain(|(other, _)| *other != id),
        Op::Remove => _ = chunks.remove(&id),
    }
}

#[derive(Clone, Debug)]
struct Step {
    chunk: ChunkId,
    op: Op,
    /// For an append: that it was reported.
    appended: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Twin {
    pub now: Chunks,
    /// As of the last save that was reported, and all that was issued since.
    certain: Chunks,
    steps: Vec<Step>,
    steps_before: usize,
}

impl Twin {
    pub fn starting_from(chunks: Chunks) -> Self {
        Self { now: chunks.clone(), certain: chunks, ..Self::default() }
    }

    /// Gives the number of the step.
    pub fn issue(&mut self, chunk: ChunkId, op: Op) -> usize {
        change(&mut self.now, chunk, &op);
        self.steps.push(Step { chunk, op, appended: false });
        self.steps_before + self.steps.len() - 1
    }

    pub fn appended(&mut self, step: usize) {
        if let Some(place) = step.checked_sub(self.steps_before) {
            self.steps[place].appended = true;
        }
    }

    pub fn saved(&mut self, step: usize) {
        for step in self.steps.drain(..=step - self.steps_before) {
            change(&mut self.certain, step.chunk, &step.op);
        }
        self.steps_before = step + 1;
    }

    /// The shortest prefix of the steps that explains `found`, and how many steps that leaves out.
    /// Damage may take reported appends with it only if `forgetful`.
    pub fn explain(&self, found: &Chunks, forgetful: bool) -> Option<(Chunks, usize)> {
        let mut chunks = self.certain.clone();
        for kept in 0..=self.steps.len() {
            let later = &self.steps[kept..];
            if same_blocks(&chunks, found) && entries_fit(&chunks, later, found, forgetful) {
                chunks.iter_mut().for_each(|(id, chunk)| chunk.held = found[id].held.clone());
                return Some((chunks, later.len()));
            }
            later.first().inspect(|step| change(&mut chunks, step.chunk, &step.op));
        }
        None
    }
}

fn same_blocks(expected: &Chunks, found: &Chunks) -> bool {
    let same_tags =
        |expected: &[u64], found: &[u64]| expected.iter().zip(found).all(|(a, b)| a == b || *b == DAMAGED);
    expected.keys().eq(found.keys())
        && expected.values().zip(found.values()).all(|(expected, found)| {
            expected.state == found.state
                && same_tags(&expected.tags, &found.tags)
                && expected.snapshots.len() == found.snapshots.len()
                && expected
                    .snapshots
                    .iter()
                    .zip(&found.snapshots)
                    .all(|(a, b)| a.0 == b.0 && same_tags(&a.1, &b.1))
        })
}

/// Each entry is as the prefix left it or as a later append made it, and no older than the last reported.
fn entries_fit(prefix: &Chunks, later: &[Step], found: &Chunks, forgetful: bool) -> bool {
    let held = |chunks: &Chunks, (chunk, id): (ChunkId, EntryId)| chunks.get(&chunk)?.held.get(&id).cloned();
    let mut allowed = BTreeMap::new();
    for (&chunk, contents) in prefix.iter().chain(found) {
        allowed.extend(contents.held.keys().map(|&id| ((chunk, id), vec![held(prefix, (chunk, id))])));
    }
    for step in later {
        if let Op::Append(id, entry) = &step.op {
            let options = allowed.entry((step.chunk, *id)).or_insert_with(|| vec![None]);
            if step.appended && !forgetful {
                options.clear();
            }
            options.push(Some(entry.clone()));
        }
    }
    allowed.into_iter().all(|(key, options)| options.contains(&held(found, key)))
}
