//! Uses the volume, and checks what it holds.

use std::time::Duration;

use bytes::Bytes;
use parvol_client::{Reply, Request, Verifier, Volume};
use parvol_io::virt::Host;
use parvol_types::{ChunkId, Epoch, Range, VolumeId};
use rand::RngCore;

use super::{Cluster, PAGE, TIMEOUT, behind, layout};

impl Cluster {
    pub fn submit(&mut self, request: Request) {
        let now = behind(&self.world, self.gateway_lag);
        self.volume.submit(now, request).unwrap();
        self.volume.step(now, &mut self.net);
    }

    pub fn gateway_clock(&self) -> parvol_types::Time {
        behind(&self.world, self.gateway_lag)
    }

    pub fn reply_within(&mut self, limit: Duration) -> Option<Reply> {
        let mut reply = None;
        self.run_within(limit, |cluster| {
            reply = cluster.volume.poll().map(|completion| completion.result.unwrap());
            reply.is_some()
        });
        reply
    }

    /// Submits a write to chunk 0. The leader is cut off from the gateway once that has been its witness, and before it
    /// has answered.
    pub fn submit_unanswered(&mut self, request: Request, leader: usize, follower: usize) {
        let chunk = ChunkId { volume: VolumeId(1), index: 0 };
        let slot = self.node(leader).group(chunk).unwrap().held_slots().end;
        self.submit(request);
        self.run_until(|cluster| cluster.node(follower).group(chunk).unwrap().holds(slot));
        self.machines[leader].host.cut_to(&self.gateway());
    }

    /// Writes new bytes to these pages, 32 at a time.
    pub fn write(&mut self, pages: impl IntoIterator<Item = u64>) {
        let mut in_flight = 0;
        for page in pages {
            let mut data = vec![0; PAGE as usize];
            self.rng.fill_bytes(&mut data);
            self.pages.insert(page * PAGE, data.into());
            self.submit(Request::Write { offset: page * PAGE, data: self.pages[&(page * PAGE)].clone() });
            in_flight += 1;
            if in_flight == 32 {
                assert_eq!(self.reply_within(TIMEOUT), Some(Reply::Done));
                in_flight -= 1;
            }
        }
        (0..in_flight).for_each(|_| assert_eq!(self.reply_within(TIMEOUT), Some(Reply::Done)));
    }

    pub fn trim(&mut self, pages: std::ops::Range<u64>) {
        let range = Range::new(pages.start * PAGE, (pages.end - pages.start) * PAGE);
        let zeroes = Bytes::from(vec![0; PAGE as usize]);
        self.pages.range_mut(range.offset..range.end()).for_each(|(_, page)| *page = zeroes.clone());
        self.submit(Request::Zero(range));
        assert_eq!(self.reply_within(TIMEOUT), Some(Reply::Done));
    }

    /// Drops the gateway with whatever it waits for, and attaches another.
    pub fn take_over(&mut self) {
        self.owners += 1;
        let (layout, epoch) = (self.layout(), Epoch::new(self.owners));
        self.volume = Volume::attach(layout, epoch, Default::default()).unwrap();
        self.net = self.world.host([10, 0, 2, self.owners as u8]).start();
    }

    /// Puts the gateway of an identical, shorter run in this one's place, with the clock that it has there.
    pub fn resume_gateway(&mut self, mut snapshot: Self) {
        // Dropping the handle ends its process, which may be the one that is resumed.
        self.gateway().lose_power();
        self.net = self.world.host([10, 0, 2, 0]).start();
        self.net = self.gateway().resume(&snapshot.net.suspend());
        self.gateway_lag = self.world.now() - snapshot.world.now();
        self.volume = snapshot.volume;
        let fresh_seed = self.world.now().nanos;
        self.volume.set_fresh_seeds(move || fresh_seed);
    }

    /// Puts a reader on another machine in the gateway's place.
    pub fn attach_reader(&mut self) {
        self.volume = Volume::open_read_only(self.layout(), Default::default()).unwrap();
        self.net = self.world.host([10, 0, 1, 3]).start();
    }

    /// The machine of the first gateway.
    pub fn gateway(&self) -> Host {
        self.world.host([10, 0, 1, 1])
    }

    pub fn page(&self, page: u64) -> Bytes {
        self.pages[&(page * PAGE)].clone()
    }

    /// Flips a bit in the copy of a page that one machine holds.
    pub fn damage(&self, at: usize, page: u64) {
        let (drive, wanted) = (&self.machines[at].drive, self.page(page));
        let (image, mut sector) = (drive.snapshot(), [0; 512]);
        let found = (0..image.size_bytes()).step_by(512).find(|&offset| {
            image.read(offset, &mut sector);
            sector == wanted[..512]
        });
        drive.flip_bit(found.expect("the page is on the disk"), 3);
    }

    /// Every page reads back right.
    pub fn read_back(&mut self) {
        for (offset, data) in self.pages.clone() {
            self.submit(Request::Read(Range::new(offset, PAGE)));
            let reply = self.reply_within(TIMEOUT).expect("a read is answered");
            assert!(reply == Reply::Data(data), "the page at {offset} is wrong");
        }
    }

    /// Every page reads back right, and the replicas are equal.
    pub fn check(&mut self) {
        self.settle();
        self.read_back();
        self.compare_replicas();
    }

    /// Does what `parvol volume verify` does, and expects no finding.
    pub fn compare_replicas(&mut self) {
        let mut verifier = Verifier::new(layout(&self.machines, self.chunks, self.level)).unwrap();
        let mut net = self.world.host([10, 0, 1, 2]).start();
        self.run_until(|cluster| {
            verifier.step(cluster.world.now(), &mut net);
            verifier.is_done()
        });
        assert_eq!(verifier.findings(), []);
    }
}
