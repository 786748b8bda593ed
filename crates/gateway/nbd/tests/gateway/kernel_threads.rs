//! The order of the kernel's requests holds while other threads read and answer them (C3, C23).

use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::thread;

use parvol_client::Reply;
use parvol_gateway::FrontEnd;
use parvol_gateway::kernel::{Connection, Kind, Session, Slot};
use parvol_nbd::kernel::Session as Nbd;
use parvol_types::Range;
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::kernel_rig::Rig;
use crate::rig::write;

const PAGE: u32 = 16384;

thread_local! {
    /// The thread that answers for this test waits while the test holds this.
    static GATE: Arc<Mutex<()>> = Arc::default();
}

/// NBD, with answers that another thread may send, as those of FUSE are.
struct Shared {
    session: Arc<Mutex<Nbd>>,
    gate: Option<Arc<Mutex<()>>>,
}

impl Session for Shared {
    type Slot = <Nbd as Session>::Slot;
    type Intake = <Nbd as Session>::Intake;

    fn open(connection: Connection) -> io::Result<(Self, Self::Intake, Vec<Self::Slot>)> {
        let (session, intake, left) = Nbd::open(connection)?;
        Ok((Self { session: Arc::new(session.into()), gate: None }, intake, left))
    }

    fn device(&self) -> Arc<OwnedFd> {
        self.session.lock().unwrap().device()
    }

    fn decode(&mut self, slot: Self::Slot, size_bytes: u64) -> Option<(Self::Slot, Kind, Range)> {
        self.session.lock().unwrap().decode(slot, size_bytes)
    }

    fn answer(&mut self, slot: Self::Slot, result: Result<Reply, Errno>) {
        self.gate.iter().for_each(|gate| drop(gate.lock()));
        let mut session = self.session.lock().unwrap();
        session.answer(slot, result);
        session.flush();
    }

    fn for_another_thread(&self) -> Option<Self> {
        Some(Self { session: self.session.clone(), gate: Some(GATE.with(Arc::clone)) })
    }
}

fn replies<S: Session>(rig: &mut Rig<S>, count: usize) -> Vec<u64> {
    let mut cookies = Vec::new();
    rig.run_until("all are answered", |rig| {
        cookies.extend(std::iter::from_fn(|| rig.try_reply()));
        cookies.len() >= count
    });
    cookies
}

#[test]
fn what_conflicts_with_a_page_waits_until_the_thread_has_answered_that_and_nothing_else_does() {
    let (page, rewrite) = (write(1, 0, PAGE, 1), write(2, 512, 512, 2));
    let (across, apart) = (write(3, 16384 - 512, 1024, 3), write(4, 65536, 512, 4));
    let mut rig = Rig::<Shared>::holding(0, &[page, rewrite, across, apart]);
    let gate = GATE.with(Arc::clone);
    let closed = gate.lock();
    rig.gateway.front_end.set_threaded(true);
    rig.release();
    assert_eq!((rig.writes_sent(), rig.try_reply(), rig.try_reply()), (3, Some(4), None));
    assert!(rig.gateway.front_end.has_unsent_replies(&rig.script.world.host([10, 0, 1, 2]).start()));

    drop(closed);
    assert_eq!(replies(&mut rig, 3), [1, 2, 3]);
    assert_eq!(rig.script.chunks[0].read(Range::new(16384 - 1024, 1024)), [[1; 512], [3; 512]].concat());
}

/// There are more of them than slots, so the thread also has to wait for room.
#[test]
fn rewrites_keep_their_order_while_the_reading_changes_hands() {
    const WRITES: u64 = 2000;
    for replies_in_each_spell in [1, 7, 200, WRITES] {
        let mut rig = Rig::<Nbd>::holding(0, &[]);
        rig.release();
        let driver = rig.driver.try_clone().unwrap();
        let writer = thread::spawn(move || {
            for request in (0..WRITES).map(|it| write(it, 0, 512, it as u8)) {
                let mut rest = &request[..];
                while !rest.is_empty() {
                    rest = &rest[(&driver).write(rest).unwrap_or_default()..];
                    thread::yield_now();
                }
            }
        });
        let mut cookies = Vec::new();
        for is_threaded in [true, false].into_iter().cycle() {
            let left = WRITES - cookies.len() as u64;
            if left == 0 {
                break;
            }
            rig.gateway.front_end.set_threaded(is_threaded);
            cookies.extend(replies(&mut rig, left.min(replies_in_each_spell) as usize));
        }
        writer.join().unwrap();
        assert_eq!(cookies, Vec::from_iter(0..WRITES));
        assert_eq!(rig.script.chunks[0].read(Range::new(0, 512)), [(WRITES - 1) as u8; 512].to_vec());
    }
}

/// The limit is the whole process's, and nextest gives each test its own.
#[test]
fn the_loop_reads_on_if_a_thread_gets_too_few_descriptors() {
    let mut rig = Rig::<Nbd>::holding(0, &[]);
    rig.release();
    let usual = getrlimit(Resource::Nofile);
    let lowest_free = rig.driver.try_clone().unwrap().as_raw_fd() as u64;
    for spare in 0..3 {
        setrlimit(Resource::Nofile, Rlimit { current: Some(lowest_free + spare), ..usual }).unwrap();
        rig.gateway.front_end.set_threaded(true);
        setrlimit(Resource::Nofile, usual).unwrap();
        rig.send(&[write(spare, 0, 512, 1)]);
        assert_eq!(replies(&mut rig, 1), [spare]);
        rig.gateway.front_end.set_threaded(false);
    }
}

#[test]
fn what_the_thread_has_read_at_a_shutdown_is_left_to_the_next_server_in_order() {
    let mut rig = Rig::<Nbd>::holding(0, &[write(0, 0, 512, 0)]);
    rig.gateway.front_end.set_threaded(true);
    rig.driver.write_all(&Vec::from_iter((1..9).map(|it| write(it, 0, 512, it as u8))).concat()).unwrap();
    // The loop takes no step meanwhile.
    while rustix::io::ioctl_fionread(&rig.connection.device).unwrap() > 0 {
        thread::yield_now();
    }
    rig.gateway.front_end.shut_down();
    rig.release();
    assert_eq!((rig.try_reply(), rig.try_reply()), (Some(0), None));

    rig.driver.write_all(&write(9, 0, 512, 9)).unwrap();
    let (_, _, left) = Nbd::open(rig.connection.try_clone().unwrap()).unwrap();
    assert_eq!(Vec::from_iter(left.iter().map(|slot| slot.data()[0])), Vec::from_iter(1..9));
    assert!(rustix::io::ioctl_fionread(&rig.connection.device).unwrap() > 0, "the thread reads on");
}
