//! Disks and a network in memory, on one virtual clock, all decided by one seed.
//!
//! A [`Drive`] and a [`Host`] are hardware: they outlive the process, and faults are done to them.
//! A [`VirtDisk`] and a [`VirtNet`] are a process's handles: dropping them is its crash.
//!
//! ```
//! use parvol_io::virt::{DriveConfig, World};
//! use parvol_io::{Disk, DiskOp, Net, NetEvent};
//!
//! let world = World::new(7);
//! let drive = world.drive(DriveConfig::default());
//! let mut disk = drive.open();
//! let mut server = world.host([10, 0, 0, 1]).listen(7000);
//! let mut client = world.host([10, 0, 0, 2]).start();
//!
//! disk.submit(1, DiskOp::Sync);
//! let conn = client.connect("10.0.0.1:7000".parse().unwrap());
//! client.send_copy(conn, b"hello");
//! while world.wait(None) {}
//!
//! assert!(disk.poll().is_some());
//! assert!(matches!(server.poll(), Some(NetEvent::Accepted(_))));
//! ```

mod drive;
mod host;
mod image;
mod medium;
mod network;
mod replay;

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

pub use drive::{Drive, DriveConfig, DriveCounts, Failure, SuspendedDrive, VirtDisk};
pub use host::{Host, VirtNet};
pub use image::Image;
use network::Network;
pub use network::{NetConfig, SuspendedNet};
use parvol_types::Time;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub use replay::{Inputs, Recorded, RecordedNet, Recording};

type Clock = Rc<Cell<Time>>;

/// How long something takes.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    /// Usually it takes between this...
    pub least: Duration,
    /// ...and this.
    pub most: Duration,
    /// The chance that it is a straggler.
    pub tail_chance: f64,
    /// The most that a straggler takes on top.
    pub tail: Duration,
}

impl Latency {
    /// Between two numbers of microseconds, with no stragglers.
    pub const fn micros(least: u64, most: u64) -> Self {
        Self {
            least: Duration::from_micros(least),
            most: Duration::from_micros(most),
            tail_chance: 0.0,
            tail: Duration::ZERO,
        }
    }

    /// The same with stragglers.
    pub const fn with_tail(self, tail_chance: f64, tail: Duration) -> Self {
        Self { tail_chance, tail, ..self }
    }

    fn draw(&self, rng: &mut ChaCha8Rng) -> Duration {
        let tail = if rng.random_bool(self.tail_chance) { self.tail } else { Duration::ZERO };
        rng.random_range(self.least..=self.most + tail)
    }
}

/// The clock, the network and every drive. Clones are the same world.
#[derive(Clone)]
pub struct World {
    clock: Clock,
    rng: Rc<RefCell<ChaCha8Rng>>,
    drives: Rc<RefCell<Vec<Drive>>>,
    network: Rc<RefCell<Network>>,
}

impl World {
    /// An empty world at time zero.
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let clock = Clock::default();
        let network = Network::new(clock.clone(), ChaCha8Rng::from_rng(&mut rng));
        Self {
            clock,
            rng: Rc::new(RefCell::new(rng)),
            drives: Rc::default(),
            network: Rc::new(RefCell::new(network)),
        }
    }

    /// Adds an empty drive.
    pub fn drive(&self, config: DriveConfig) -> Drive {
        let rng = ChaCha8Rng::from_rng(&mut *self.rng.borrow_mut());
        let drive = Drive::new(config, self.clock.clone(), rng);
        self.drives.borrow_mut().push(drive.clone());
        drive
    }

    /// The machine at an address. Every address has one.
    pub fn host(&self, ip: impl Into<IpAddr>) -> Host {
        Host::new(ip.into(), self.network.clone())
    }

    /// Changes how the network treats what is sent from now on.
    pub fn configure_net(&self, config: NetConfig) {
        self.network.borrow_mut().config = config;
    }

    /// Changes what [`Host::cut_large_packets_to`] lets through.
    pub fn set_small_packet_bytes(&self, bytes: usize) {
        self.network.borrow_mut().small_packet_bytes = bytes;
    }

    /// Limits each direction of every connection. Its socket then takes bytes in bursts, as a real one does.
    pub fn set_connection_bytes_per_second(&self, bytes_per_second: Option<u64>) {
        self.network.borrow_mut().bytes_per_second = bytes_per_second;
    }

    /// Ends every fault of the network.
    pub fn heal_net(&self) {
        self.network.borrow_mut().heal();
    }

    /// The time.
    pub fn now(&self) -> Time {
        self.clock.get()
    }

    /// Turns every process's event loop, which flushes what it queued, and tells when a drive or
    /// the network next does something. News that is already there to be polled does not count.
    pub fn next_event(&self) -> Option<Time> {
        let network = self.network.borrow_mut().turn();
        self.drives.borrow().iter().filter_map(Drive::next_event).chain(network).min()
    }

    /// Moves to the next event or the deadline, whichever is first, as a real event loop's wait
    /// does. False if there is neither, so that nothing will ever happen.
    pub fn wait(&self, deadline: Option<Time>) -> bool {
        let Some(next) = self.next_event().into_iter().chain(deadline).min() else { return false };
        self.clock.set(next.max(self.now()));
        self.drives.borrow().iter().for_each(Drive::run);
        self.network.borrow_mut().run();
        true
    }
}
