//! Backups of made-up snapshots: in memory, in a directory, and in a real S3 server.

mod damage;
mod directories;
mod faults;
mod golden;
mod increments;
mod interleavings;
mod interruptions;
mod keys;
mod memory;
mod mock_s3;
mod retention;
mod s3;
mod storage;
mod volume;

use parvol_backup::{Created, Error, Name, Objects, Progress, Repository};

use crate::memory::Memory;
use crate::volume::{Image, Target};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

fn name(snapshot: &str) -> Name {
    format!("db@{snapshot}").parse().unwrap()
}

fn create(objects: &dyn Objects, snapshot: &Image) -> Result<Created, Error> {
    Repository::new(objects).create(&name(snapshot.name()), snapshot, false, &Progress::default())
}

/// Backs it up under another name of its volume.
fn create_as(objects: &dyn Objects, volume: &str, snapshot: &Image) -> Result<Created, Error> {
    let name = format!("{volume}@{}", snapshot.name()).parse().unwrap();
    Repository::new(objects).create(&name, snapshot, false, &Progress::default())
}

fn create_full(objects: &dyn Objects, snapshot: &Image) -> Result<Created, Error> {
    Repository::new(objects).create(&name(snapshot.name()), snapshot, true, &Progress::default())
}

/// A repository with a backup of each.
fn with(images: &[&Image]) -> Memory {
    let memory = Memory::default();
    images.iter().for_each(|image| _ = create(&memory, image).unwrap());
    memory
}

/// Leaves a backup that was killed just after its start record.
fn start_only(memory: &Memory, snapshot: &Image) {
    let before = memory.all().len();
    let hook = |_| if memory.all().len() > before { Err(Error::Invalid("killed".into())) } else { Ok(()) };
    create(&memory.hooked(hook), snapshot).unwrap_err();
}

/// Gives the bytes that it has freed.
fn delete(objects: &dyn Objects, snapshot: &str) -> Result<u64, Error> {
    Repository::new(objects).delete(&name(snapshot))?.freed_bytes
}

fn restore(objects: &dyn Objects, snapshot: &str, target: &Target) -> Result<(), Error> {
    Repository::new(objects).open(&name(snapshot))?.restore(target, &Progress::default())
}

fn losses(objects: &dyn Objects, snapshot: &str) -> Vec<String> {
    match Repository::new(objects).open(&name(snapshot)) {
        Ok(backup) => {
            backup.verify(&Progress::default()).unwrap().losses.iter().map(Error::to_string).collect()
        }
        Err(error) => vec![error.to_string()],
    }
}

#[track_caller]
fn assert_sound(objects: &dyn Objects, snapshot: &Image) {
    assert_eq!(losses(objects, snapshot.name()), [""; 0], "of {}", snapshot.name());
    let target = Target::default();
    restore(objects, snapshot.name(), &target).unwrap();
    target.assert_holds(snapshot);
}
