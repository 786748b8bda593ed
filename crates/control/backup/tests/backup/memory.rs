//! Objects in memory, and a view of them that lets a test step in before any call.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bytes::Bytes;
use parvol_backup::{Error, Listing, Objects};

#[derive(Default)]
pub struct Memory {
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// Since the last `take_uploaded_bytes`.
    uploaded_bytes: AtomicU64,
}

impl Memory {
    pub fn copy(&self) -> Self {
        Self { objects: self.all().into(), ..Self::default() }
    }

    pub fn all(&self) -> BTreeMap<String, Bytes> {
        self.objects.lock().unwrap().clone()
    }

    /// Every object but the empty `deleted` record of this backup, which stays if it never finished.
    pub fn all_but_tombstone_of(&self, snapshot: &str) -> Vec<String> {
        let is_tombstone =
            |it: &str| it.starts_with(&format!("db/records/{snapshot}.")) && it.ends_with(".deleted");
        self.all().into_keys().filter(|path| !is_tombstone(path)).collect()
    }

    /// Damages every pack in a way that only reading it shows.
    pub fn rot_packs(&self) {
        for (path, bytes) in self.all().into_iter().filter(|(path, _)| path.ends_with(".pack")) {
            self.put(&path, vec![0; bytes.len()].into()).unwrap();
        }
    }

    pub fn stored_bytes(&self) -> u64 {
        self.all().values().map(|bytes| bytes.len() as u64).sum()
    }

    pub fn take_uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes.swap(0, Ordering::Relaxed)
    }

    /// `hook` runs before each step, and is given its number. A listing of records takes a step for each record, and a
    /// deletion one for each object, since neither is atomic.
    pub fn hooked<F: Fn(usize) -> Result<(), Error> + Sync>(&self, hook: F) -> Hooked<'_, F> {
        Hooked { memory: self, hook, steps: AtomicUsize::new(0) }
    }

    /// As for a process that is killed after so many steps.
    pub fn failing_after(&self, steps: usize) -> Hooked<'_, impl Fn(usize) -> Result<(), Error> + Sync> {
        let killed = || Error::Storage { verb: "reach", object: "anything".into(), reason: "killed".into() };
        self.hooked(move |step| if step < steps { Ok(()) } else { Err(killed()) })
    }
}

impl Objects for Memory {
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        self.uploaded_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.objects.lock().unwrap().insert(path.into(), bytes);
        Ok(())
    }

    fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        self.uploaded_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.objects.lock().unwrap().entry(path.into()).or_insert(bytes);
        Ok(())
    }

    fn get(&self, path: &str, _: u64) -> Result<Bytes, Error> {
        self.objects.lock().unwrap().get(path).cloned().ok_or(Error::Missing(path.into()))
    }

    fn list(&self, directory: &str) -> Result<Listing, Error> {
        let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
        let (mut files, mut directories) = (Vec::new(), BTreeSet::new());
        for (path, bytes) in &*self.objects.lock().unwrap() {
            match path.strip_prefix(&prefix).map(|rest| (rest, rest.split_once('/'))) {
                Some((_, Some((directory, _)))) => _ = directories.insert(directory.to_owned()),
                Some((file, None)) => files.push((file.to_owned(), bytes.len() as u64)),
                None => {}
            }
        }
        Ok(Listing { files, directories: directories.into_iter().collect() })
    }

    fn delete(&self, paths: Vec<String>) -> Result<(), Error> {
        self.objects.lock().unwrap().retain(|path, _| !paths.contains(path));
        Ok(())
    }
}

pub struct Hooked<'a, F> {
    memory: &'a Memory,
    hook: F,
    steps: AtomicUsize,
}

impl<F: Fn(usize) -> Result<(), Error> + Sync> Hooked<'_, F> {
    pub fn steps(&self) -> usize {
        self.steps.load(Ordering::Relaxed)
    }

    fn step(&self) -> Result<&Memory, Error> {
        (self.hook)(self.steps.fetch_add(1, Ordering::Relaxed)).map(|()| self.memory)
    }
}

impl<F: Fn(usize) -> Result<(), Error> + Sync> Objects for Hooked<'_, F> {
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        self.step()?.put(path, bytes)
    }

    fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        self.step()?.put_if_absent(path, bytes)
    }

    fn get(&self, path: &str, max_bytes: u64) -> Result<Bytes, Error> {
        self.step()?.get(path, max_bytes)
    }

    fn list(&self, directory: &str) -> Result<Listing, Error> {
        if !directory.ends_with("records") {
            return self.step()?.list(directory);
        }
        // Backwards, so that a successor with a later name appears where the listing has already been.
        let mut files: Vec<(String, u64)> = Vec::new();
        loop {
            let is_next = |file: &(String, u64)| files.last().is_none_or(|last| file < last);
            match self.step()?.list(directory)?.files.into_iter().rfind(is_next) {
                Some(file) => files.push(file),
                None => return Ok(Listing { files, directories: Vec::new() }),
            }
        }
    }

    fn delete(&self, paths: Vec<String>) -> Result<(), Error> {
        paths.into_iter().try_for_each(|path| self.step()?.delete(vec![path]))
    }
}
