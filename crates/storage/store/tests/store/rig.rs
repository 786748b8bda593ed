//! A store on a virtual drive, with the event loop that a node would run.

use std::ops;
use std::time::Duration;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use parvol_io::virt::{Drive, DriveConfig, VirtDisk, World};
use parvol_store::{Damage, Event, OpenError, Options, ReadId, Recovered, Store};
use parvol_types::limits::MIB;
use parvol_types::{ChunkId, EntryId, Index, Range, Term, VolumeId};

pub const SECTOR: u64 = 512;
pub const BLOCK: u64 = 4096;
pub const PAGE: u64 = 16 << 10;
pub const CHUNK: ChunkId = chunk(0);

/// The number of the store's block at an offset in its file.
pub fn block_number(offset: u64) -> u32 {
    ((offset - 5 * MIB) / BLOCK) as u32
}

pub const fn chunk(index: u32) -> ChunkId {
    ChunkId { volume: VolumeId(1), index }
}

pub fn id(index: u64) -> EntryId {
    EntryId { index: Index(index), term: Term(1) }
}

/// One sector that can be told from every other. Tag 0 is zeroes.
pub fn sector(tag: u64) -> [u8; SECTOR as usize] {
    let mut bytes = [0; SECTOR as usize];
    for (word, odd) in bytes.chunks_mut(8).zip((1..).step_by(2)) {
        word.copy_from_slice(&tag.wrapping_mul(odd).to_le_bytes());
    }
    bytes
}

/// The tags of the sectors of payload number `serial`, which is not 0.
pub fn tags(serial: u64, bytes: u64) -> ops::Range<u64> {
    serial << 20..(serial << 20) + bytes / SECTOR
}

pub fn payload(serial: u64, bytes: u64) -> Bytes {
    tags(serial, bytes).map(sector).collect::<Vec<_>>().concat().into()
}

pub struct Rig {
    pub world: World,
    pub drive: Drive,
    pub options: Options,
    pub events: Vec<Event>,
    store: Option<Store<VirtDisk>>,
    serial: u64,
}

impl Rig {
    pub fn closed(seed: u64, capacity_bytes: u64, config: DriveConfig) -> Self {
        let world = World::new(seed);
        let options = Options { initial_bytes: 4 * MIB, ..Options::new(capacity_bytes, seed << 20) };
        let drive = world.drive(config);
        Self { world, drive, options, events: Vec::new(), store: None, serial: 0 }
    }

    /// A new store in which [`CHUNK`] exists.
    pub fn new(capacity_bytes: u64) -> (Self, Recovered) {
        Self::seeded(1, capacity_bytes)
    }

    pub fn seeded(seed: u64, capacity_bytes: u64) -> (Self, Recovered) {
        let mut rig = Self::closed(seed, capacity_bytes, DriveConfig::default());
        let recovered = rig.reopen();
        rig.store().save(CHUNK, Bytes::from_static(b"first"), true);
        rig.settle();
        (rig, recovered)
    }

    /// The same, and a recovery appends "!" to the chunk's "state" if that may have lost something.
    pub fn marking(seed: u64, capacity_bytes: u64) -> Self {
        let (mut rig, _) = Self::seeded(seed, capacity_bytes);
        rig.options.loss_mark = b"!";
        rig.store().save(CHUNK, "state".into(), true);
        rig.settle();
        rig
    }

    pub fn store(&mut self) -> &mut Store<VirtDisk> {
        self.store.as_mut().expect("the store is open")
    }

    pub fn crash(&mut self) {
        self.store = None;
        self.events.clear();
    }

    pub fn lose_power(&mut self) {
        self.crash();
        self.drive.lose_power();
    }

    pub fn close(&mut self) {
        self.store.take().expect("the store is open").stop().unwrap();
    }

    pub fn try_open(&mut self) -> Result<Recovered, OpenError> {
        self.crash();
        self.options.seed += 1;
        let (store, recovered) = Store::open(self.drive.open(), self.options)?;
        self.store = Some(store);
        Ok(recovered)
    }

    /// Crashes the store if it is open, and opens it.
    pub fn reopen(&mut self) -> Recovered {
        self.try_open().unwrap()
    }

    /// Flushes, waits for the next thing to happen, and collects the news. False if the store is idle.
    pub fn turn(&mut self) -> bool {
        let store = self.store.as_mut().expect("the store is open");
        store.flush(self.world.now());
        let busy = self.world.wait(store.deadline());
        self.events.extend(std::iter::from_fn(|| store.poll()));
        busy
    }

    /// Runs until the store is idle, which it must become.
    pub fn settle(&mut self) -> Vec<Event> {
        assert!((0..1_000_000).any(|_| !self.turn()), "the store never rests");
        std::mem::take(&mut self.events)
    }

    /// Runs for this long, or until the store is idle.
    pub fn run_for(&mut self, time: Duration) {
        let end = self.world.now() + time;
        while self.world.now() < end && self.turn() {}
    }

    /// Runs until there is a matching event, and takes it.
    pub fn until(&mut self, matches: impl Fn(&Event) -> bool) -> Event {
        loop {
            if let Some(place) = self.events.iter().position(&matches) {
                return self.events.remove(place);
            }
            assert!(self.turn(), "the event never came");
        }
    }

    pub fn until_appended(&mut self, wanted: EntryId) {
        self.until(|event| matches!(event, Event::Appended { id, .. } if *id == wanted));
    }

    pub fn answer(&mut self, read: ReadId) -> Result<Bytes, Damage> {
        match self.until(|event| matches!(event, Event::Read { id, .. } if *id == read)) {
            Event::Read { result, .. } => result,
            _ => unreachable!(),
        }
    }

    pub fn read(&mut self, chunk: ChunkId, offset: u64, len: u64) -> Result<Bytes, Damage> {
        let read = self.store().read(chunk, Range::new(offset, len));
        self.answer(read)
    }

    /// Appends a new payload to [`CHUNK`], without waiting.
    pub fn append(&mut self, len: u64) -> (EntryId, Bytes) {
        self.serial += 1;
        let (id, payload) = (id(self.serial), payload(self.serial, len));
        assert!(self.store().has_room(len));
        self.store().append(CHUNK, id, Bytes::from(vec![7; 100]), payload.clone());
        (id, payload)
    }

    /// Writes to [`CHUNK`] as a node does, or gives `None` if the store is full for good.
    pub fn try_write(&mut self, offset: u64, len: u64) -> Option<Bytes> {
        if !self.store().has_room(len) {
            self.settle();
            self.store().has_room(len).then_some(())?;
        }
        let (id, payload) = self.append(len);
        self.until_appended(id);
        self.store().apply(CHUNK, id, offset, id.index);
        self.store().release(CHUNK, id);
        Some(payload)
    }

    pub fn write(&mut self, offset: u64, len: u64) -> Bytes {
        self.try_write(offset, len).expect("there is room")
    }

    /// The offsets of the blocks that contain `needle`.
    pub fn find(&self, needle: &[u8]) -> Vec<u64> {
        let image = self.drive.snapshot();
        let mut block = [0; BLOCK as usize];
        let holds = |&start: &u64| {
            image.read(start, &mut block);
            block.windows(needle.len()).any(|window| window == needle)
        };
        image.written().map(|page| page.start).filter(holds).collect()
    }

    /// A keyed checksum, as `docs/internals/format.md` defines it.
    pub fn checksum(&self, role: u8, place: u64, bytes: &[u8]) -> [u8; 8] {
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &self.options.secret).unwrap());
        let nonce = Nonce::try_assume_unique_for_key(&[&place.to_le_bytes()[..], &[role, 0, 0, 0]].concat());
        let tag = key.seal_in_place_separate_tag(nonce.unwrap(), Aad::from(bytes), &mut []).unwrap();
        *tag.as_ref().first_chunk().unwrap()
    }

    /// The offsets of both copies of the leaf page whose first extent is the first 16 KiB of `data`.
    pub fn page_copies(&self, data: &[u8]) -> [u64; 2] {
        // An extent begins with the block of its piece, and then that piece's checksum.
        let block = block_number(self.place_of(data));
        let checksum = self.checksum(0, block.into(), &data[..PAGE as usize]);
        self.find(&[&block.to_le_bytes()[..], &checksum].concat()).try_into().expect("a page has two copies")
    }

    /// The offset of the one block that holds the first sector of `payload`.
    pub fn place_of(&self, payload: &[u8]) -> u64 {
        let [offset] = self.find(&payload[..32])[..] else { panic!("a payload is on the disk just once") };
        offset
    }
}
