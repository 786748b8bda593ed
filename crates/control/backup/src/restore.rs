//! Reads a backup, to restore or to verify it. Every object is checked against its hash before it is used.

use std::sync::Mutex;

use bytes::Bytes;
use parvol_types::Range;

use crate::data::Directory;
use crate::fill::fill;
use crate::format::{BLOCK_BYTES, Extent, Pack, Record, SEGMENT_BYTES, Table, segment_range};
use crate::workers::{Workers, for_each_segment};
use crate::{Backup, Error, Progress, Sink};

/// What verifying a backup has found. It is sound if nothing is lost.
#[derive(Debug, Default)]
pub struct Verdict {
    /// How many objects were read and found sound.
    pub sound_objects: u64,
    /// Those that are damaged or missing. What only they name is not among them.
    pub losses: Vec<Error>,
}

impl Backup<'_> {
    /// Writes its data into a volume of its size, from where the sink says that an earlier run stopped.
    pub fn restore(&self, sink: &impl Sink, progress: &Progress) -> Result<(), Error> {
        let table = self.table()?;
        fill(self.snapshot().size_bytes, sink, progress, |workers, number, segment| {
            let directory = self.directory(number);
            let index = table.indexes.get(&number).map(|&index| directory.get_index(index)).transpose()?;
            let packs = index.unwrap_or_default().packs;
            workers.run(segment, &packs, |pack| {
                let raw = Bytes::from(directory.get_pack(pack)?);
                let pieces: Vec<_> = pack.extents.iter().filter_map(|it| piece(segment, &raw, it)).collect();
                progress.transfer(pieces.iter().map(|(_, data)| data.len() as u64).sum());
                Ok(sink.write(pieces)?)
            })?;
            Ok(!packs.is_empty())
        })
    }

    /// Reads every object that it has, or shares with other backups.
    pub fn verify(&self, progress: &Progress) -> Result<Verdict, Error> {
        let (size_bytes, workers) = (self.snapshot().size_bytes, Workers::start(progress)?);
        // The manifest was read when the backup was opened.
        let verdict = Mutex::new(Verdict { sound_objects: 1, ..Verdict::default() });
        judge(&verdict, self.entry.start(self.objects))?;
        self.key_records()?.into_iter().try_for_each(|read| judge(&verdict, read).map(drop))?;
        let table = judge(&verdict, self.table())?.unwrap_or_default();
        for_each_segment(0..size_bytes.div_ceil(SEGMENT_BYTES) as u32, |number| {
            let directory = self.directory(number);
            let index = table.indexes.get(&number).map(|&index| judge(&verdict, directory.get_index(index)));
            let packs = index.transpose()?.flatten().unwrap_or_default().packs;
            let check = |pack: &Pack| {
                let raw = judge(&verdict, directory.get_pack(pack))?;
                progress.transfer(raw.map_or(0, |raw| raw.len() as u64));
                Ok(())
            };
            workers.run(segment_range(number, size_bytes), &packs, check).map(drop)
        })?;
        Ok(verdict.into_inner().expect("no panic"))
    }

    /// Fails unless every object is there and durable. It reads all but the packs, of which it sees only the sizes.
    pub(crate) fn check_stored(&self) -> Result<(), Error> {
        let volume = self.entry.name.volume();
        self.entry.start(self.objects)?;
        for_each_segment(self.table()?.indexes.into_iter(), |(number, index)| {
            let directory = self.directory(number);
            directory.check_listed(&directory.get_index(index)?.packs)?;
            directory.sync()
        })?;
        Directory::of_tables(self.objects, volume).sync()?;
        self.objects.sync(&Record::directory(volume))
    }

    fn table(&self) -> Result<Table, Error> {
        Directory::of_tables(self.objects, self.entry.name.volume()).get_table(self.manifest.table)
    }

    fn directory(&self, segment: u32) -> Directory<'_> {
        Directory::of_segment(self.objects, self.entry.name.volume(), segment)
    }
}

/// Where an extent goes, and its bytes. The volume may end within its last block.
fn piece(segment: Range, pack: &Bytes, extent: &Extent) -> Option<(u64, Bytes)> {
    let [offset, start, len] =
        [extent.in_segment, extent.in_pack, extent.blocks].map(|it| u64::from(it) * BLOCK_BYTES);
    let len = len.min(segment.len.saturating_sub(offset));
    (len > 0).then(|| (segment.offset + offset, pack.slice(start as usize..(start + len) as usize)))
}

/// Counts an object. Only a failure that says nothing about the object is an error.
fn judge<T>(verdict: &Mutex<Verdict>, read: Result<T, Error>) -> Result<Option<T>, Error> {
    let mut verdict = verdict.lock().expect("no panic");
    match read {
        Err(loss) if loss.is_loss() => {
            verdict.losses.push(loss);
            Ok(None)
        }
        read => read.map(Some).inspect(|_| verdict.sound_objects += 1),
    }
}
