//! Each call of a command to S3 goes wrong in each way, in turn, beside a second command.
//!
//! A seed gives the call and the fault, and draws the second command and the call before which it runs.
//! Whatever happens, a backup whose command succeeded restores until someone deletes that backup.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use parvol_backup::{Error, Objects, Repository, State};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::memory::Memory;
use crate::mock_s3::{MockS3, Request, Response, WEB_PAGE, refusal};
use crate::retention::prune;
use crate::volume::Image;
use crate::{assert_sound, create, create_full, delete, with};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Fail,
    /// It is carried out, and reported as failed.
    FailAfterwards,
    /// It is carried out, and again before a later call.
    Repeat,
    /// A write is acknowledged and dropped. A read finds nothing.
    Hide,
    /// Half of an object is stored or returned. A listing stops after one entry, and gives no token.
    Truncate,
    Redirect,
    Conflict,
    WebPage(u16),
}

impl Fault {
    const ALL: [Self; 9] = {
        use Fault::*;
        [Fail, FailAfterwards, Repeat, Hide, Truncate, Redirect, Conflict, WebPage(200), WebPage(404)]
    };

    fn answer(self, request: &mut Request, memory: &Memory) -> Response {
        match self {
            Self::Fail => refusal(403, "AccessDenied"),
            Self::FailAfterwards => (request.serve(memory), refusal(400, "RequestTimeout")).1,
            Self::Repeat => request.serve(memory),
            Self::Hide => request.serve(&Memory::default()),
            Self::Truncate if request.is_listing() => request.page(memory, 1, false),
            Self::Truncate => {
                request.body.truncate(request.body.len() / 2);
                let (status, body) = request.serve(memory);
                (status, body.slice(..body.len() / 2))
            }
            Self::Redirect => (303, WEB_PAGE),
            Self::Conflict => refusal(409, "ConditionalRequestConflict"),
            Self::WebPage(status) => (status, WEB_PAGE),
        }
    }
}

/// `a` and `b` have backups, and `c` is the new snapshot.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Create,
    CreateFull,
    Delete(&'static str),
    KeepTwo,
    List,
}

impl Command {
    const ALL: [Self; 7] = {
        use Command::*;
        [Create, CreateFull, Delete("a"), Delete("b"), Delete("c"), KeepTwo, List]
    };

    fn run(self, objects: &dyn Objects, c: &Image) -> Result<(), Error> {
        match self {
            Self::Create => create(objects, c).map(drop),
            Self::CreateFull => create_full(objects, c).map(drop),
            Self::Delete(snapshot) => delete(objects, snapshot).map(drop),
            Self::KeepTwo => prune(objects, 2, "").map(drop),
            Self::List => Repository::new(objects).list().map(drop),
        }
    }
}

/// One run's repository, and what has happened to it.
#[derive(Default)]
struct World {
    memory: Memory,
    images: [Image; 3],
    calls: AtomicUsize,
    is_c_confirmed: AtomicBool,
}

impl World {
    fn run(&self, command: Command, objects: &dyn Objects) -> bool {
        let has_succeeded = command.run(objects, &self.images[2]).is_ok();
        self.is_c_confirmed
            .fetch_or(has_succeeded && matches!(command, Command::Create | Command::CreateFull), SeqCst);
        has_succeeded
    }

    fn is_complete(&self, snapshot: &str) -> bool {
        let listed = Repository::new(&self.memory).list().unwrap();
        listed.iter().any(|it| (it.name.snapshot(), it.state) == (snapshot, State::Complete))
    }

    fn check(&self, commands: [Command; 2]) {
        for (image, snapshot) in self.images.iter().zip(["a", "b", "c"]) {
            let may_have_expired = snapshot == "a"
                && commands.contains(&Command::KeepTwo)
                && self.memory.all().keys().any(|it| it.contains("/c.") && it.ends_with(".manifest"));
            let is_confirmed = snapshot != "c" || self.is_c_confirmed.load(SeqCst);
            let is_owed = is_confirmed && !commands.contains(&Command::Delete(snapshot)) && !may_have_expired;
            if is_owed || self.is_complete(snapshot) {
                assert_sound(&self.memory, image);
            }
        }
        // Nothing is stuck, and nothing leaks.
        if let Err(error) = create(&self.memory, &self.images[2]) {
            assert!(error.to_string().contains("delete that backup, and repeat the command"), "{error}");
            delete(&self.memory, "c").unwrap();
            create(&self.memory, &self.images[2]).unwrap();
        }
        assert_sound(&self.memory, &self.images[2]);
        for image in &self.images {
            assert!(matches!(delete(&self.memory, image.name()), Ok(_) | Err(Error::NotFound(_))));
        }
        assert_eq!(self.memory.all_but_tombstone_of("c"), [""; 0]);
    }
}

fn fault_each_call(first: Command, backups: usize) {
    let (server, images) = (MockS3::start(), Image::three_small());
    let before = with(&Vec::from_iter(&images[..backups]));
    let new_world = || Arc::new(World { memory: before.copy(), images: images.clone(), ..World::default() });
    let (calm, shared) = {
        let world = new_world();
        (world.clone(), world)
    };
    assert!(calm.run(
        first,
        server.answering(move |it| (shared.calls.fetch_add(1, SeqCst), it.serve(&shared.memory)).1)
    ));
    let calls = calm.calls.load(SeqCst);
    assert!(calls > 10);
    // Four rounds, for more of the second commands.
    for seed in 0..4 * calls * Fault::ALL.len() {
        let (faulty_call, fault) = (seed % calls, Fault::ALL[seed / calls % Fault::ALL.len()]);
        let rng = &mut ChaCha8Rng::seed_from_u64(seed as u64);
        let (second, second_at) = (*Command::ALL.choose(rng).unwrap(), rng.random_range(0..calls));
        let repeat_at = rng.random_range(faulty_call..calls) + 1;
        println!("seed {seed}: {fault:?} at call {faulty_call}, {second:?} before call {second_at}");
        let (world, mut repeated) = (new_world(), None::<Request>);
        let shared = world.clone();
        let bucket = server.answering(move |mut request| {
            let (call, memory) = (shared.calls.fetch_add(1, SeqCst), &shared.memory);
            if call == second_at {
                shared.run(second, memory);
            }
            if let Some(earlier) = repeated.take_if(|_| call == repeat_at) {
                earlier.serve(memory);
            }
            if call != faulty_call {
                return request.serve(memory);
            }
            let response = fault.answer(&mut request, memory);
            repeated = matches!(fault, Fault::Repeat).then_some(request);
            response
        });
        if let (true, Command::Delete(snapshot)) = (world.run(first, bucket), first) {
            assert!(!world.is_complete(snapshot));
        }
        world.check([first, second]);
    }
}

#[test]
fn each_call_of_a_backup_goes_wrong() {
    fault_each_call(Command::Create, 2);
}

#[test]
fn each_call_of_a_full_backup_goes_wrong() {
    fault_each_call(Command::CreateFull, 2);
}

#[test]
fn each_call_of_a_deletion_goes_wrong() {
    ["a", "b"].into_iter().for_each(|snapshot| fault_each_call(Command::Delete(snapshot), 2));
}

#[test]
fn each_call_of_a_pruning_goes_wrong() {
    [2, 3].into_iter().for_each(|backups| fault_each_call(Command::KeepTwo, backups));
}
