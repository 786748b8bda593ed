//! Reads one chunk. Each byte comes from the best replica that *has* it, and is lost if none does.
//!
//! A replica has what its log or its blocks hold undamaged. Space that it has not written counts as zeroes only if it
//! is complete, and is the best or equal to it. In any other, such space may be data that has yet to reach it.

use bytes::Bytes;
use parvol_backup::VolumeError;
use parvol_types::Range;
use parvol_types::salvage::{Etag, SalvageRequest};
use parvol_wire::ResponseBody;

use super::Doubts;
use super::nodes::{Answer, AskReplica, Unserved, nonsense};
use super::ranges::{merged, overlap, within, without};
use super::survey::Replica;

/// Its ranges are relative to the chunk.
pub(super) struct ChunkReader<'a> {
    pub nodes: &'a dyn AskReplica,
    pub index: u32,
    /// The best first.
    pub replicas: &'a [Replica],
}

/// The bytes of a range, while they are gathered.
struct Buffer {
    range: Range,
    bytes: Vec<u8>,
    /// What no replica has given yet.
    missing: Vec<Range>,
    outdated: Vec<Range>,
}

impl Buffer {
    /// Takes these parts of some data that begins at `offset`.
    fn take(&mut self, parts: &[Range], offset: u64, data: &[u8]) {
        for part in parts {
            let source = &data[(part.offset - offset) as usize..][..part.len as usize];
            self.bytes[(part.offset - self.range.offset) as usize..][..source.len()].copy_from_slice(source);
        }
        self.mark_found(parts);
    }

    fn mark_found(&mut self, parts: &[Range]) {
        self.missing = without(&self.missing, parts);
    }
}

impl ChunkReader<'_> {
    /// The parts of a range that must be read, and what is lost of the rest.
    pub fn allocated(&self, range: Range) -> Result<(Vec<Range>, Doubts), VolumeError> {
        let (mut data, mut zeroes) = (Vec::new(), Vec::new());
        for replica in self.replicas {
            data.extend(self.written(replica, range)?);
            for patch in &replica.patches {
                if patch.payload.is_some() { &mut data } else { &mut zeroes }
                    .extend(overlap(patch.range, range));
            }
            if self.is_authoritative(replica) {
                return Ok((merged(data), Doubts::default()));
            }
        }
        let lost = without(&[range], &merged(data.iter().copied().chain(zeroes)));
        Ok((merged(data), Doubts { lost, ..Doubts::default() }))
    }

    /// `answer` is the best replica's to a request for these blocks.
    pub fn read(&self, range: Range, answer: Answer) -> Result<(Bytes, Doubts), VolumeError> {
        let mut buffer =
            Buffer { range, bytes: vec![0; range.len as usize], missing: vec![range], outdated: Vec::new() };
        let mut answer = Some(answer);
        for (rank, replica) in self.replicas.iter().enumerate() {
            if buffer.missing.is_empty() {
                break;
            }
            let has_twin = self.replicas[rank + 1..].iter().any(|it| it.is_twin_of(replica));
            let is_authoritative = self.is_authoritative(replica);
            if !is_authoritative {
                buffer.outdated.extend(&buffer.missing);
            }
            let mut wanted = self.read_log(replica, has_twin, &mut buffer)?;
            if !is_authoritative {
                wanted =
                    self.written(replica, range)?.into_iter().flat_map(|it| within(&wanted, it)).collect();
            }
            self.read_blocks(replica, &wanted, answer.take(), &mut buffer)?;
        }
        let Buffer { bytes, missing: lost, outdated, .. } = buffer;
        Ok((bytes.into(), Doubts { lost, outdated, ..Doubts::default() }))
    }

    /// Takes what the replica's patches have, the latest first. Gives the parts that are left to its blocks.
    fn read_log(
        &self,
        replica: &Replica,
        has_twin: bool,
        buffer: &mut Buffer,
    ) -> Result<Vec<Range>, Unserved> {
        let mut wanted = buffer.missing.clone();
        for &patch in replica.patches.iter().rev() {
            let parts = within(&wanted, patch.range);
            if parts.is_empty() {
                continue;
            }
            let payload =
                patch.payload.map(|_| self.ask(replica, |etag| SalvageRequest::Payload(etag, patch)));
            match payload.transpose()? {
                None => buffer.mark_found(&parts),
                Some((ResponseBody::Data, data)) if data.len() as u64 == patch.range.len => {
                    buffer.take(&parts, patch.range.offset, &data);
                }
                // The payload is damaged. A twin has the same write. Without one, what was there before must do.
                Some(_) if has_twin => {}
                Some(_) => {
                    buffer.outdated.extend(parts);
                    continue;
                }
            }
            wanted = without(&wanted, &parts);
        }
        Ok(wanted)
    }

    /// Takes what is not damaged of these parts. `answer` is about the whole of the buffer's range.
    fn read_blocks(
        &self,
        replica: &Replica,
        wanted: &[Range],
        mut answer: Option<Answer>,
        buffer: &mut Buffer,
    ) -> Result<(), VolumeError> {
        let mut unread = if answer.is_some() { vec![buffer.range] } else { wanted.to_vec() };
        while let Some(range) = unread.pop() {
            let ask = || self.ask(replica, |etag| SalvageRequest::Blocks(etag, range));
            match answer.take().map_or_else(ask, Ok)? {
                (ResponseBody::Data, data) if data.len() as u64 == range.len => {
                    buffer.take(&within(wanted, range), range.offset, &data);
                }
                (ResponseBody::Damaged(damaged), _) => {
                    // If it names no part, all of it is damaged.
                    let damaged = merged(damaged.into_iter().filter_map(|it| overlap(it, range)));
                    unread.extend(range.gaps(&damaged).filter(|&sound| sound != range));
                }
                _ => return Err(nonsense(replica.node)),
            }
        }
        Ok(())
    }

    fn is_authoritative(&self, replica: &Replica) -> bool {
        let best = &self.replicas[0];
        replica.is_complete() && (replica.node == best.node || replica.is_twin_of(best))
    }

    /// The parts of a range that the replica's blocks hold.
    fn written(&self, replica: &Replica, range: Range) -> Result<Vec<Range>, VolumeError> {
        let (mut all, mut offset) = (Vec::new(), range.offset);
        while offset < range.end() {
            let rest = Range::new(offset, range.end() - offset);
            match self.ask(replica, |etag| SalvageRequest::Extents(etag, rest))?.0 {
                ResponseBody::Extents { written, through } if through > offset => {
                    all.extend(written.into_iter().filter_map(|it| overlap(it, rest)));
                    offset = through;
                }
                _ => return Err(nonsense(replica.node)),
            }
        }
        Ok(merged(all))
    }

    fn ask(
        &self,
        replica: &Replica,
        request: impl FnOnce(Etag) -> SalvageRequest,
    ) -> Result<Answer, Unserved> {
        self.nodes.ask(replica.node, self.index, request(replica.etag()?))
    }
}
