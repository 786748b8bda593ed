//! Backups of made-up snapshots: in memory, in a directory, and in a real S3 server.

mod damage;
mod golden;
mod increments;
mod interleavings;
mod interruptions;
mod memory;
mod storage;
mod volume;

use parvol_backup::{Created, Error, Name, Objects, Progress, Repository};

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
