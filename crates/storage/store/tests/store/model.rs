//! Random operations and faults, checked against the twin. `STORE_SEEDS=FROM..TO` runs other seeds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops;

use parvol_io::virt::{DriveConfig, Failure, Image, Latency};
use parvol_store::{Event, LayerName, OpenError, ReadId, Recovered, Ticket, View};
use parvol_types::limits::{GIB, KIB, MIB, STORE_MARGIN_BYTES};
use parvol_types::{ChunkId, DiskId, EntryId, Index, Range, TrafficClass, TrustId};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{BLOCK, Rig, SECTOR, chunk, id, payload, sector, tags};
use crate::twin::{Chunk, Chunks, DAMAGED, Entry, Op, SECTORS, Twin};

/// The part of each chunk that is used lies across a border between two leaves of the map.
const BASE: u64 = 3 * MIB;

/// Some seeds, and what their runs do beyond the operations and faults that every run has.
#[derive(Clone, Copy)]
pub struct Scope {
    seeds: (u64, u64),
    lost_pages: bool,
    layers: bool,
    /// Whether a payload's traffic class is independent of its size.
    classes: bool,
}

pub const PLAIN: Scope = Scope { seeds: (0, 60), lost_pages: false, layers: false, classes: false };
pub const LOST_PAGES: Scope = Scope { seeds: (100, 120), lost_pages: true, ..PLAIN };
pub const LAYERS: Scope = Scope { seeds: (200, 230), layers: true, ..PLAIN };
const BOTH: Scope = Scope { seeds: (300, 316), lost_pages: true, layers: true, ..PLAIN };
const CLASSES: Scope = Scope { seeds: (400, 430), classes: true, ..PLAIN };

#[test]
fn the_store_matches_its_twin_through_every_fault() {
    let Some(reached) = run(PLAIN) else { return };
    assert!(reached.len() == 11 && reached.values().all(|&count| count >= 3));
}

#[test]
fn the_store_matches_its_twin_and_comes_to_rest_when_index_pages_are_lost() {
    run_and_reach(LOST_PAGES, &["a read met a lost page", "pages gave errors", "full"]);
}

#[test]
fn the_store_matches_its_twin_with_layers() {
    run_and_reach(
        LAYERS,
        &["three snapshots", "damaged snapshots", "crash in a merge", "leaves read again", "full"],
    );
}

#[test]
fn the_store_matches_its_twin_with_layers_whose_pages_are_lost() {
    run_and_reach(
        BOTH,
        &["a read met a lost page", "pages gave errors", "damaged snapshots", "crash in a merge"],
    );
}

#[test]
fn the_store_matches_its_twin_when_long_payloads_are_urgent_and_short_ones_bulk() {
    run_and_reach(CLASSES, &["full", "grown"]);
}

fn run_and_reach(scope: Scope, cases: &[&str]) {
    let Some(reached) = run(scope) else { return };
    assert!(cases.iter().all(|case| reached.get(case).is_some_and(|&count| count >= 3)));
}

/// Gives how often each case was reached, unless the environment chose other seeds.
pub fn run(scope: Scope) -> Option<BTreeMap<&'static str, u32>> {
    let chosen = std::env::var("STORE_SEEDS").ok().map(|seeds| {
        let (from, to) = seeds.split_once("..").expect("STORE_SEEDS is FROM..TO");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let mut reached = BTreeMap::new();
    for seed in chosen.clone().unwrap_or(scope.seeds.0..scope.seeds.1) {
        println!("seed {seed}");
        let mut run = Run::new(seed, scope);
        (0..25).for_each(|_| run.round());
        run.remove_everything();
        run.reached.into_iter().for_each(|case| *reached.entry(case).or_insert(0) += 1);
    }
    println!("{reached:#?}");
    chosen.is_none().then_some(reached)
}

struct Run {
    scope: Scope,
    rig: Rig,
    rng: ChaCha8Rng,
    twin: Twin,
    disk: DiskId,
    trusts: BTreeSet<TrustId>,
    images: Vec<(Image, Twin)>,
    serial: u64,
    /// The steps of the appends of each entry, and how many of them have not been reported.
    appends: BTreeMap<(ChunkId, EntryId), (Vec<usize>, usize)>,
    saves: VecDeque<(Ticket, usize)>,
    /// The tags that each read must give, and their first sector unless it reads an entry.
    reads: BTreeMap<ReadId, (Vec<u64>, Option<u64>)>,
    failed: bool,
    /// Whether both copies of some index pages have been damaged in this round, and made to give errors.
    has_lost_pages: bool,
    has_bad_sectors: bool,
    /// The highest tag that those pages can have cost.
    lost_up_to_tag: u64,
    reached: Vec<&'static str>,
}

fn range(sectors: &ops::Range<u64>) -> Range {
    Range::new(BASE + sectors.start * SECTOR, (sectors.end - sectors.start) * SECTOR)
}

fn sectors(range: Range) -> ops::Range<usize> {
    let sector = |offset: u64| (offset.saturating_sub(BASE) / SECTOR).min(SECTORS) as usize;
    sector(range.offset)..sector(range.end())
}

fn tags_of(bytes: &[u8]) -> Vec<u64> {
    let tag = |bytes: &[u8]| {
        let tag = u64::from_le_bytes(bytes[..8].try_into().unwrap());
        assert!(bytes == sector(tag), "a sector is garbled");
        tag
    };
    bytes.chunks(SECTOR as usize).map(tag).collect()
}

impl Run {
    fn new(seed: u64, scope: Scope) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let tail = std::time::Duration::from_millis(*[1, 50].choose(&mut rng).unwrap());
        let config = DriveConfig {
            sector_bytes: *[512, 4096].choose(&mut rng).unwrap(),
            latency: Latency::micros(30, 300).with_tail(0.02, tail),
            room_bytes: *[6 * MIB + STORE_MARGIN_BYTES, u64::MAX].choose(&mut rng).unwrap(),
        };
        let mut rig = Rig::closed(seed, *[4 * MIB, 8 * MIB, 32 * MIB].choose(&mut rng).unwrap(), config);
        // With the least memory, nearly every change goes to a page and every read needs one.
        rig.options.index_memory_bytes = [GIB, 0, 8 * KIB, 64 * KIB][seed as usize % 4];
        rig.drive.set_can_allocate(!seed.is_multiple_of(5));
        rig.drive.open();
        rig.drive.lose_power_after(Some(rng.random_range(0..8)));
        let found = rig.try_open();
        rig.drive.lose_power_after(None);
        let Recovered { disk, trust, .. } = found.unwrap_or_else(|_| rig.reopen());
        Self {
            scope,
            rig,
            rng,
            twin: Twin::default(),
            disk,
            trusts: [trust].into(),
            images: Vec::new(),
            serial: 0,
            appends: BTreeMap::new(),
            saves: VecDeque::new(),
            reads: BTreeMap::new(),
            failed: false,
            has_lost_pages: false,
            has_bad_sectors: false,
            lost_up_to_tag: 0,
            reached: Vec::new(),
        }
    }

    fn round(&mut self) {
        let pace = *[0.1, 0.6, 0.9].choose(&mut self.rng).unwrap();
        for _ in 0..self.rng.random_range(1..600) {
            self.operate();
            while self.rng.random_bool(pace) {
                self.turn();
            }
            if self.rng.random_bool(0.003) && !self.has_lost_pages {
                self.images.push((self.rig.drive.snapshot(), self.twin.clone()));
            }
            if self.scope.lost_pages && self.rng.random_bool(0.002) {
                self.lose_pages();
            }
            if self.has_bad_sectors && self.rng.random_bool(0.01) {
                self.heal();
            }
        }
        self.fault();
    }

    fn span(&mut self) -> ops::Range<u64> {
        let most = *[1, 8, 8, 16, 32, 32, 32, 32, 100, 500, 2000].choose(&mut self.rng).unwrap();
        let aligned = self.rng.random_bool(0.5);
        let len = if aligned { most } else { self.rng.random_range(1..=most) };
        let start = self.rng.random_range(0..=SECTORS - len);
        let start = if aligned { start - start % len } else { start };
        start..start + len
    }

    fn operate(&mut self) {
        self.serial += 1;
        let chunk = chunk(self.rng.random_range(0..3));
        let span = self.span();
        // Not always rising, as in a replay, and at times too far apart for 32 bits.
        let stamp =
            (self.serial / 3000) << 33 | self.serial.saturating_sub(self.rng.random_range(0..20)).max(1);
        let Some(contents) = self.twin.now.get(&chunk) else { return self.save(chunk) };
        if self.scope.layers && self.rng.random_bool(0.1) {
            return self.operate_on_snapshots(chunk, span);
        }
        let held = contents.held.iter().choose(&mut self.rng).map(|(id, entry)| (*id, entry.tags.clone()));
        let (store, bytes) = (self.rig.store(), range(&span).len);
        let op = match (self.rng.random_range(0..1000), held) {
            (0..300, _) => return self.append(chunk, bytes),
            (300..500, Some((id, tags))) => {
                let start = span.start.min(SECTORS - (tags.end - tags.start));
                store.apply(chunk, id, BASE + start * SECTOR, Index(stamp));
                Op::Put(start, tags, stamp)
            }
            (500..740, Some((id, _))) => {
                store.release(chunk, id);
                Op::Release(id)
            }
            (740..780, _) if store.has_room(bytes) => {
                store.install(chunk, range(&span).offset, payload(self.serial, bytes), Index(stamp));
                Op::Put(span.start, tags(self.serial, bytes), stamp)
            }
            (780..810, _) => {
                store.zero(chunk, range(&span), Index(stamp));
                Op::Zero(span, stamp)
            }
            (810..812, _) => {
                store.remove(chunk);
                Op::Remove
            }
            (812..815, _) => return store.scrub_metadata(),
            (815..850, _) => return self.save(chunk),
            (850..890, Some((id, tags))) => {
                self.reads.insert(store.read_entry(chunk, id).unwrap(), (tags.collect(), None));
                return;
            }
            (890..910, _) => return self.check_maps(chunk),
            _ => {
                let expected = contents.tags[sectors(range(&span))].to_vec();
                self.reads.insert(store.read(chunk, range(&span)), (expected, Some(span.start)));
                return;
            }
        };
        self.twin.issue(chunk, op);
    }

    fn operate_on_snapshots(&mut self, chunk: ChunkId, span: ops::Range<u64>) {
        let snapshot = LayerName(self.rng.random_range(0..5));
        let tags = self.twin.now[&chunk].snapshots.iter().find(|(id, _)| *id == snapshot);
        let expected = tags.map(|(_, tags)| tags[sectors(range(&span))].to_vec());
        match self.rng.random_range(0..100) {
            0..20 => {
                let state = self.serial.to_le_bytes().to_vec();
                self.rig.store().freeze(chunk, &[snapshot]);
                self.twin.issue(chunk, Op::Freeze(snapshot));
                let ticket = self.rig.store().save(chunk, state.clone().into(), true);
                self.saves.push_back((ticket, self.twin.issue(chunk, Op::Save(state))));
            }
            20..40 => {
                self.rig.store().delete_snapshot(chunk, snapshot);
                self.twin.issue(chunk, Op::Delete(snapshot));
            }
            40..50 => _ = expected.map(|tags| self.repair(chunk, snapshot, span.start, &tags)),
            _ => {
                let exists = self.rig.store().layer_names(chunk).any(|name| name == snapshot);
                let view = View { chunk, snapshot: Some(snapshot) };
                let read = exists.then(|| self.rig.store().read(view, range(&span)));
                assert_eq!(read.is_some(), expected.is_some());
                self.reads.extend(read.zip(expected.map(|tags| (tags, Some(span.start)))));
            }
        }
    }

    /// Gives a snapshot what it should hold from a sector on, which changes nothing else. False if it lacks room.
    fn repair(&mut self, chunk: ChunkId, snapshot: LayerName, mut start: u64, tags: &[u64]) -> bool {
        let view = View { chunk, snapshot: Some(snapshot) };
        for tags in tags.chunk_by(|a, b| (*a == 0) == (*b == 0)) {
            let (range, store) = (range(&(start..start + tags.len() as u64)), self.rig.store());
            start += tags.len() as u64;
            if tags[0] == 0 {
                store.zero(view, range, Index(0));
            } else if store.has_room(range.len) {
                store.install(
                    view,
                    range.offset,
                    tags.iter().flat_map(|&tag| sector(tag)).collect(),
                    Index(0),
                );
            } else {
                return false;
            }
        }
        true
    }

    fn append(&mut self, chunk: ChunkId, mut bytes: u64) {
        if !self.rig.store().has_room(bytes) {
            self.reached.extend(self.rig.store().usage().full.then_some("full"));
            bytes = 0;
        }
        let id = id(self.rng.random_range(1..60));
        let mut header = [self.serial, bytes].map(u64::to_le_bytes).concat();
        header.resize(self.rng.random_range(16..300), 9);
        let class = if self.scope.classes {
            [TrafficClass::Urgent, TrafficClass::Bulk][self.rng.random_range(0..2)]
        } else {
            TrafficClass::by_size(bytes)
        };
        self.rig.store().append_as(class, chunk, id, header.clone().into(), payload(self.serial, bytes));
        let step = self.twin.issue(chunk, Op::Append(id, Entry { header, tags: tags(self.serial, bytes) }));
        let (steps, unreported) = self.appends.entry((chunk, id)).or_default();
        steps.push(step);
        *unreported += 1;
    }

    fn save(&mut self, chunk: ChunkId) {
        let state = self.serial.to_le_bytes().repeat(if self.rng.random_bool(0.02) { 1500 } else { 20 });
        let ticket = self.rig.store().save(chunk, state.clone().into(), self.rng.random_bool(0.3));
        self.saves.push_back((ticket, self.twin.issue(chunk, Op::Save(state))));
    }

    fn turn(&mut self) -> bool {
        let busy = self.rig.turn();
        for event in std::mem::take(&mut self.rig.events) {
            assert!(!self.failed || matches!(event, Event::Read { .. }), "{event:?} after a failure");
            match event {
                Event::Appended { chunk, id } => {
                    let (steps, unreported) = self.appends.get_mut(&(chunk, id)).expect("it was appended");
                    *unreported = unreported.checked_sub(1).expect("one event for each append");
                    if *unreported == 0 {
                        steps.drain(..).for_each(|step| self.twin.appended(step));
                    }
                }
                Event::Saved { ticket, .. } => {
                    let (expected, step) = self.saves.pop_front().expect("one event for each save");
                    assert_eq!(ticket, expected);
                    self.twin.saved(step);
                }
                Event::Read { id, result: Err(damage), .. } if self.has_lost_pages => {
                    let (tags, first) = self.reads.remove(&id).expect("one event for each read");
                    let first = first.expect("a lost page has damaged an entry") as usize;
                    let mut damaged = damage.0.into_iter().flat_map(sectors);
                    let is_old = |sector: usize| tags[sector - first] <= self.lost_up_to_tag;
                    assert!(damaged.all(is_old), "a lost page has damaged a later write");
                    self.reached.push("a read met a lost page");
                }
                Event::Read { id, result, crc } => {
                    assert!(crc.is_none() || crc == result.as_deref().ok().map(crc_fast::crc32_iscsi));
                    assert!(Some(tags_of(&result.unwrap())) == self.reads.remove(&id).map(|read| read.0))
                }
                Event::Failed(error) => {
                    assert_eq!(error.raw_os_error(), Some(5), "{error}");
                    self.failed = true;
                }
            }
        }
        busy
    }

    fn settle(&mut self) {
        // Each page that gives errors is read 3,000 times before it is given up.
        let turns = if self.has_bad_sectors { 2_000_000 } else { 100_000 };
        assert!((0..turns).any(|_| !self.turn()), "the store never rests");
        let unreported =
            self.appends.values().map(|(_, unreported)| unreported).sum::<usize>() + self.saves.len();
        assert!(self.reads.is_empty() && (self.failed || unreported == 0));
    }

    fn check_maps(&mut self, chunk: ChunkId) {
        let twin = self.twin.now[&chunk].clone();
        let mut written = vec![false; SECTORS as usize];
        let mut next = Some(0);
        while let Some(from) = next {
            let walk = self.rig.store().extents(chunk, Range::new(from, u64::MAX));
            assert!(walk.resume != Some(from) || self.turn());
            walk.found.into_iter().for_each(|range| written[sectors(range)].fill(true));
            next = walk.resume;
        }
        assert!(twin.tags.iter().zip(&written).all(|(&tag, &written)| tag == 0 || written));

        let since = twin.stamps.choose(&mut self.rng).unwrap().saturating_sub(1);
        let mut changed = vec![since; SECTORS as usize];
        let mut next = Some(0);
        while let Some(from) = next {
            let walk = self.rig.store().changed_since(chunk, Index(since), from);
            assert!(walk.resume != Some(from) || self.turn());
            walk.found.into_iter().for_each(|change| changed[sectors(change.range)].fill(change.stamp.0));
            next = walk.resume;
        }
        assert!(twin.stamps.iter().zip(&changed).all(|(stamp, reported)| stamp <= reported));
        for start in (0..SECTORS).step_by(64) {
            let highest = *twin.stamps[start as usize..][..64].iter().max().unwrap();
            assert!(self.rig.store().max_stamp(chunk, range(&(start..start + 64))).0 >= highest);
        }
        if self.scope.layers {
            self.check_layers(chunk, &twin);
        }
    }

    /// The extents of each layer must turn the snapshot before it into its own, as a backup needs.
    fn check_layers(&mut self, chunk: ChunkId, twin: &Chunk) {
        let snapshots = twin.snapshots.iter().map(|(id, tags)| (Some(*id), tags));
        let mut restored = vec![0; SECTORS as usize];
        for (snapshot, tags) in snapshots.chain([(None, &twin.tags)]) {
            let mut next = Some(0);
            while let Some(from) = next {
                let walk =
                    self.rig.store().layer_extents(View { chunk, snapshot }, Range::new(from, u64::MAX));
                assert!(walk.resume != Some(from) || self.turn());
                for extent in walk.found {
                    sectors(extent.range)
                        .for_each(|at| restored[at] = if extent.is_zero { 0 } else { tags[at] });
                }
                next = walk.resume;
            }
            assert!(restored == *tags, "the extents of {snapshot:?} miss a change");
        }
    }

    fn fault(&mut self) {
        let (mut damaged, mut older) = (false, None);
        self.reached.extend((self.rig.store().meters().index_reads > 10).then_some("leaves read again"));
        match self.rng.random_range(0..9) {
            0 => self.settle(),
            1 => {
                self.rig.lose_power();
            }
            2 => {
                self.save(chunk(0));
                self.rig.close();
                self.twin.saved(self.saves.pop_back().unwrap().1);
                self.rig.lose_power();
            }
            3 if !self.images.is_empty() => {
                let recent = self.images.len().saturating_sub(*[1, 9].choose(&mut self.rng).unwrap());
                let (image, twin) = self.images[recent..].choose(&mut self.rng).unwrap().clone();
                self.rig.crash();
                self.heal();
                self.rig.drive.restore(&image);
                older = Some(twin);
            }
            4 | 5 => {
                self.flip_bits();
                damaged = true;
            }
            6 => {
                self.rig.drive.fail([Failure::Writes, Failure::Syncs].choose(&mut self.rng).unwrap().clone());
                self.save(chunk(0));
                self.settle();
                assert!(self.failed);
                self.heal();
            }
            _ => {}
        }
        self.rig.crash();
        while self.rng.random_bool(0.3) {
            self.rig.drive.lose_power_after(Some(self.rng.random_range(0..40)));
            match self.rig.try_open() {
                Err(OpenError::Io(_) | OpenError::Unreadable { .. }) => self.reached.push("open cut short"),
                result => _ = result.unwrap(),
            }
            self.rig.drive.lose_power_after(None);
        }
        let recovered = self.rig.reopen();
        self.judge(&recovered, damaged, older);
    }

    fn heal(&mut self) {
        self.rig.drive.heal();
        self.has_bad_sectors = false;
    }

    /// Damages both copies of some pages of the index, or makes them unreadable, under the running store.
    fn lose_pages(&mut self) {
        let image = self.rig.drive.snapshot();
        let mut copies: BTreeMap<Vec<u8>, Vec<u64>> = BTreeMap::new();
        for page in image.written() {
            let mut block = vec![0; BLOCK as usize];
            image.read(page.start, &mut block);
            let is_payload = block.starts_with(&sector(u64::from_le_bytes(block[..8].try_into().unwrap())));
            let is_journal = &block[8..16] == b"parvoljp" || &block[4..12] == b"parvolst";
            if !is_payload && !is_journal {
                copies.entry(block).or_default().push(page.start);
            }
        }
        let (share, gives_errors) = (*[0.3, 1.0].choose(&mut self.rng).unwrap(), self.rng.random_bool(0.3));
        let pages = copies.into_values().filter(|copies| copies.len() > 1 && self.rng.random_bool(share));
        let offsets: Vec<_> = pages.flatten().collect();
        if offsets.is_empty() {
            return;
        }
        for offset in offsets {
            if gives_errors {
                self.rig.drive.fail(Failure::BadSectors(offset..offset + SECTOR));
            } else {
                self.rig.drive.flip_bit(offset + 9, 0);
            }
        }
        self.has_lost_pages = true;
        self.has_bad_sectors |= gives_errors;
        self.lost_up_to_tag = tags(self.serial + 1, 0).start - 1;
        self.reached.extend(gives_errors.then_some("pages gave errors"));
    }

    /// Damages many blocks, but never both copies of one.
    fn flip_bits(&mut self) {
        self.rig.crash();
        let image = self.rig.drive.snapshot();
        let mut hit = BTreeSet::new();
        let count = *[1, 20, 400].choose(&mut self.rng).unwrap();
        for page in image.written().choose_multiple(&mut self.rng, count) {
            let mut block = vec![0; BLOCK as usize];
            image.read(page.start, &mut block);
            let name = if &block[4..10] == b"parvol" { Vec::new() } else { block[..32].to_vec() };
            if hit.insert(name) {
                let reach = *[64, BLOCK].choose(&mut self.rng).unwrap();
                self.rig
                    .drive
                    .flip_bit(page.start + self.rng.random_range(0..reach), self.rng.random_range(0..8));
            }
        }
    }

    /// Without damage, nothing that was reported may be missing. With it, the disk must still be as it was
    /// at some moment.
    fn judge(&mut self, recovered: &Recovered, damaged: bool, older: Option<Twin>) {
        assert_eq!(recovered.disk, self.disk);
        assert!(self.trusts.insert(recovered.trust), "an old trust came back");
        let is_merging = recovered.chunks.iter().any(|found| self.rig.store().is_merging(found.chunk));
        let (found, bad_entries) = self.read_back(recovered);
        let snapshots = || found.values().flat_map(|chunk| &chunk.snapshots);
        let bad_snapshots = snapshots().any(|(_, tags)| tags.contains(&DAMAGED));
        let bad_blocks = bad_snapshots || found.values().any(|chunk| chunk.tags.contains(&DAMAGED));
        assert!(
            damaged || ((self.has_lost_pages || !bad_blocks) && bad_entries.is_empty()),
            "damage without a cause"
        );

        let twin = older.as_ref().unwrap_or(&self.twin);
        let whole = twin.explain(&found, false);
        let is_whole = whole.is_some();
        let (chunks, lost) =
            whole.or_else(|| twin.explain(&found, damaged)).expect("the store is in no state that it was in");
        if !damaged && older.is_none() {
            self.check_damage_is_old(&found, &chunks);
        }
        let cases = [
            (lost > 0, "ordered operations lost"),
            (older.is_some(), "rolled back"),
            (!is_whole, "damage lost what was reported"),
            (damaged && is_whole, "damage survived"),
            (bad_blocks, "damaged blocks"),
            (!bad_entries.is_empty(), "damaged entries"),
            (self.rig.drive.size_bytes() > 4 * MIB + STORE_MARGIN_BYTES, "grown"),
            (self.failed, "failed"),
            (found.values().any(|chunk| chunk.snapshots.len() > 2), "three snapshots"),
            (bad_snapshots, "damaged snapshots"),
            (is_merging, "crash in a merge"),
        ];
        self.reached.extend(cases.into_iter().filter(|case| case.0).map(|case| case.1));
        self.twin = Twin::starting_from(chunks);
        (self.appends, self.saves, self.reads, self.failed) = Default::default();
        found.keys().for_each(|&chunk| self.check_maps(chunk));
        if damaged || self.has_lost_pages || !bad_entries.is_empty() {
            self.drop_damage(&found, bad_entries);
        }
        if std::mem::take(&mut self.has_lost_pages) {
            self.heal();
            self.lost_up_to_tag = 0;
        }
    }

    /// A lost page costs only what was written before it was lost.
    fn check_damage_is_old(&self, found: &Chunks, expected: &Chunks) {
        let layers = |chunk: &Chunk| {
            chunk.snapshots.iter().flat_map(|(_, tags)| tags).chain(&chunk.tags).copied().collect::<Vec<_>>()
        };
        let mut sectors = found.values().flat_map(layers).zip(expected.values().flat_map(layers));
        assert!(
            sectors.all(|(found, tag)| found != DAMAGED || tag <= self.lost_up_to_tag),
            "a lost page has damaged a later write"
        );
    }

    /// Whatever has happened, no block may have leaked.
    fn remove_everything(&mut self) {
        (0..3).for_each(|index| self.rig.store().remove(chunk(index)));
        self.settle();
        assert_eq!(self.rig.store().usage().used_bytes, self.rig.store().journal_bytes(), "space has leaked");
    }

    fn read_back(&mut self, recovered: &Recovered) -> (Chunks, Vec<(ChunkId, EntryId)>) {
        let (mut found, mut bad_entries) = (Chunks::new(), Vec::new());
        for contents in &recovered.chunks {
            let mut chunk = Chunk { state: contents.state.to_vec(), ..Chunk::default() };
            for entry in &contents.entries {
                let [serial, bytes] =
                    [0, 8].map(|at| u64::from_le_bytes(entry.header[at..at + 8].try_into().unwrap()));
                assert_eq!(entry.payload_bytes, bytes);
                let read = self.rig.store().read_entry(contents.chunk, entry.id).unwrap();
                assert!(self.rig.answer(read).ok() == (!entry.damaged).then(|| payload(serial, bytes)));
                bad_entries.extend(entry.damaged.then_some((contents.chunk, entry.id)));
                chunk
                    .held
                    .insert(entry.id, Entry { header: entry.header.to_vec(), tags: tags(serial, bytes) });
            }
            chunk.tags = self.read_tags(contents.chunk, None);
            for snapshot in self.rig.store().snapshots(contents.chunk).iter().rev() {
                chunk.snapshots.push((snapshot.id, self.read_tags(contents.chunk, Some(snapshot.id))));
            }
            found.insert(contents.chunk, chunk);
        }
        (found, bad_entries)
    }

    fn read_tags(&mut self, chunk: ChunkId, snapshot: Option<LayerName>) -> Vec<u64> {
        let mut read = |range: Range| {
            let read = match snapshot {
                Some(_) => self.rig.store().read(View { chunk, snapshot }, range),
                None => self.rig.store().read(chunk, range),
            };
            self.rig.answer(read)
        };
        let damage = read(range(&(0..SECTORS))).err().map_or(Vec::new(), |damage| damage.0);
        let mut tags = Vec::new();
        for bad in damage.into_iter().chain([range(&(SECTORS..SECTORS))]) {
            tags.extend(tags_of(&read(range(&(tags.len() as u64..sectors(bad).start as u64))).unwrap()));
            tags.resize(sectors(bad).end, DAMAGED);
        }
        tags
    }

    /// Leaves no damage behind, so that the next rounds can be strict again.
    fn drop_damage(&mut self, found: &Chunks, bad_entries: Vec<(ChunkId, EntryId)>) {
        for (chunk, id) in bad_entries {
            self.rig.store().release(chunk, id);
            self.twin.issue(chunk, Op::Release(id));
        }
        for (&chunk, contents) in found {
            for ((snapshot, found), (_, tags)) in
                contents.snapshots.iter().zip(self.twin.now[&chunk].snapshots.clone())
            {
                let mut start = 0;
                let is_repaired = found.chunk_by(|a, b| (*a == DAMAGED) == (*b == DAMAGED)).all(|run| {
                    let places = start..start + run.len();
                    start = places.end;
                    run[0] != DAMAGED || self.repair(chunk, *snapshot, places.start as u64, &tags[places])
                });
                if !is_repaired {
                    self.rig.store().delete_snapshot(chunk, *snapshot);
                    self.twin.issue(chunk, Op::Delete(*snapshot));
                }
            }
            for sector in (0..SECTORS).filter(|&sector| contents.tags[sector as usize] == DAMAGED) {
                self.rig.store().zero(chunk, range(&(sector..sector + 1)), Index(1));
                self.twin.issue(chunk, Op::Zero(sector..sector + 1, 1));
            }
        }
        self.save(chunk(0));
        self.settle();
    }
}
