//! A sparse volume in memory, with snapshots.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parvol_backup::{Description, Extents, Sink, Snapshot, Source, VolumeError};
use parvol_types::{Range, WrappedKey};

use crate::{GIB, KIB, MIB};

const SECTOR: u64 = 512;
/// Few enough that answers stop short.
const EXTENTS_AT_ONCE: usize = 50;

/// One state of a volume. Its data does not compress.
#[derive(Clone, Default)]
pub struct Image {
    size_bytes: u64,
    /// For each sector that was ever written or trimmed: in which generation, and with what.
    sectors: BTreeMap<u64, (usize, Option<Bytes>)>,
    /// The name of each generation. The last is this one's.
    names: Vec<String>,
    /// Those that can no longer be compared with.
    pub deleted: Vec<String>,
    pub cluster: u32,
    pub is_unreadable: bool,
    /// The snapshots that are recorded as taken with it.
    pub group: Vec<String>,
    /// Its volume's when a backup begins.
    pub key: Option<WrappedKey>,
    /// What that is changed to during the backup.
    pub later_key: Option<WrappedKey>,
}

impl Image {
    pub fn new(name: &str, size_bytes: u64) -> Self {
        Self { size_bytes, names: vec![name.into()], ..Self::default() }
    }

    /// Three generations with a little data in each of three segments.
    pub fn three() -> [Self; 3] {
        let a = Self::new("a", 2 * GIB + MIB).write(0, 16 * KIB).write(GIB, 8 * KIB).write(2 * GIB, 4 * KIB);
        let b = a.next("b").write(4 * KIB, 4 * KIB).write(2 * GIB, 4 * KIB);
        let c = b.next("c").write(8 * KIB, 4 * KIB);
        [a, b, c]
    }

    /// Three generations that each add one pack, so a command makes its calls one by one, in the same order every time.
    pub fn three_small() -> [Self; 3] {
        let a = Self::new("a", 64 * KIB).write(0, 16 * KIB);
        let b = a.next("b").write(0, 4 * KIB);
        let c = b.next("c").write(32 * KIB, 4 * KIB);
        [a, b, c]
    }

    pub fn name(&self) -> &str {
        self.names.last().unwrap()
    }

    pub fn next(&self, name: &str) -> Self {
        let mut next = self.clone();
        next.names.push(name.into());
        next
    }

    pub fn grow(self, size_bytes: u64) -> Self {
        Self { size_bytes, ..self }
    }

    pub fn write(self, offset: u64, len: u64) -> Self {
        let mut data = vec![0; len as usize];
        let seed = format!("{} {offset} {len}", self.name());
        blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut data);
        self.write_bytes(offset, data.into())
    }

    pub fn write_bytes(mut self, offset: u64, data: Bytes) -> Self {
        let generation = self.names.len() - 1;
        self.sectors.extend(sectors_of(offset, &data).map(|(at, sector)| (at, (generation, Some(sector)))));
        self
    }

    pub fn trim(mut self, offset: u64, len: u64) -> Self {
        let generation = self.names.len() - 1;
        self.sectors.range_mut(offset..offset + len).for_each(|(_, sector)| *sector = (generation, None));
        self
    }

    fn identity(&self, name: &str) -> String {
        format!("{}/{name}", self.cluster)
    }

    fn extents(&self, range: Range, test: impl Fn(&(usize, Option<Bytes>)) -> bool) -> Extents {
        let mut found: Vec<Range> = Vec::new();
        for (&at, _) in self.sectors.range(range.offset..range.end()).filter(|(_, sector)| test(sector)) {
            let is_full = found.len() == EXTENTS_AT_ONCE;
            match found.last_mut() {
                Some(last) if last.end() == at => last.len += SECTOR,
                _ if is_full => return Extents { found, through: at },
                _ => found.push(Range::new(at, SECTOR)),
            }
        }
        Extents { found, through: range.end() }
    }
}

fn sectors_of(offset: u64, data: &Bytes) -> impl Iterator<Item = (u64, Bytes)> {
    assert!(Range::new(offset, data.len() as u64).is_sectors_within(u64::MAX));
    let step = SECTOR as usize;
    (0..data.len()).step_by(step).map(move |at| (offset + at as u64, data.slice(at..at + step)))
}

fn assert_is_batch(lengths: impl ExactSizeIterator<Item = u64>) {
    assert!(lengths.len() <= 1024 && lengths.sum::<u64>() <= 4 * MIB);
}

impl Source for Image {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn allocated(&self, range: Range) -> Result<Extents, VolumeError> {
        assert!(range.is_sectors_within(self.size_bytes));
        Ok(self.extents(range, |(_, data)| data.is_some()))
    }

    fn read(&self, ranges: &[Range]) -> Result<Vec<Bytes>, VolumeError> {
        assert_is_batch(ranges.iter().map(|range| range.len));
        if self.is_unreadable {
            return Err("the snapshot is gone".into());
        }
        let read = |range: &Range| {
            assert!(range.is_sectors_within(self.size_bytes));
            let mut bytes = vec![0; range.len as usize];
            for (at, (_, data)) in self.sectors.range(range.offset..range.end()) {
                let data = data.as_deref().unwrap_or_default();
                bytes[(at - range.offset) as usize..][..data.len()].copy_from_slice(data);
            }
            bytes.into()
        };
        Ok(ranges.iter().map(read).collect())
    }
}

impl Snapshot for Image {
    fn describe(&self) -> Description {
        let (identity, taken_at) = (self.identity(self.name()), 1_800_000_000 + self.names.len() as u64);
        Description {
            identity,
            size_bytes: self.size_bytes,
            chunk_bytes: 64 * MIB,
            taken_at,
            wrapped_key: self.key.clone(),
            group: self.group.clone(),
        }
    }

    fn present_key(&self) -> Option<WrappedKey> {
        self.later_key.clone().or(self.key.clone())
    }

    fn earlier(&self) -> Vec<String> {
        self.names.iter().rev().skip(1).map(|name| self.identity(name)).collect()
    }

    fn changed_since(&self, earlier: &str, range: Range) -> Result<Option<Extents>, VolumeError> {
        let since = self.names.iter().position(|name| self.identity(name) == earlier).unwrap();
        let is_gone = self.deleted.contains(&self.names[since]);
        Ok((!is_gone).then(|| self.extents(range, |&(generation, _)| generation > since)))
    }
}

/// A new volume.
#[derive(Default)]
pub struct Target {
    sectors: Mutex<BTreeMap<u64, Bytes>>,
    filled: AtomicU64,
    pub written_bytes: AtomicU64,
    /// Writes from this offset on fail.
    pub fails_from: Option<u64>,
}

impl Target {
    /// The same volume, as the next run finds it.
    pub fn resumed(self) -> Self {
        self.sectors.lock().unwrap().split_off(&self.filled_bytes());
        Self { written_bytes: 0.into(), fails_from: None, ..self }
    }

    #[track_caller]
    pub fn assert_holds(&self, image: &Image) {
        assert_eq!(self.filled_bytes(), image.size_bytes);
        let sectors = self.sectors.lock().unwrap();
        assert!(sectors.keys().all(|&at| at < image.size_bytes), "a write beyond the end");
        let expected = image.sectors.iter().filter_map(|(at, (_, data))| Some((at, data.as_ref()?)));
        let is_data = |(_, data): &(&u64, &Bytes)| data.iter().any(|&byte| byte != 0);
        assert!(sectors.iter().filter(is_data).eq(expected.filter(is_data)), "{} differs", image.name());
    }
}

impl Sink for Target {
    fn filled_bytes(&self) -> u64 {
        self.filled.load(Ordering::Relaxed)
    }

    fn write(&self, pieces: Vec<(u64, Bytes)>) -> Result<(), VolumeError> {
        assert_is_batch(pieces.iter().map(|(_, data)| data.len() as u64));
        for (offset, data) in pieces {
            assert!(offset >= self.filled_bytes(), "a write to what is in place");
            if self.fails_from.is_some_and(|from| offset >= from) {
                return Err("the volume failed".into());
            }
            self.written_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
            self.sectors.lock().unwrap().extend(sectors_of(offset, &data));
        }
        Ok(())
    }

    fn set_filled_bytes(&self, offset: u64) -> Result<(), VolumeError> {
        assert!(self.filled.swap(offset, Ordering::Relaxed) <= offset);
        Ok(())
    }
}
