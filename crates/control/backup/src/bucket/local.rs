//! Objects as files in a directory.
//!
//! The directory is opened once, and every path is resolved from that handle. So its file system cannot be unmounted
//! meanwhile, and nothing lands in whatever else comes to have its path. Only `ENOENT` and `ENOTDIR`
//! mean that something is absent.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::fs::{
    AtFlags, Dir, FileType, Mode, OFlags, fstatvfs, linkat, mkdirat, openat, renameat, statat, unlinkat,
};
use rustix::io::Errno;

use crate::format::{Object, is_foreign};
use crate::{Error, Listing, Objects};

/// An object is written to `NAME#NUMBER` first.
const PARTIAL: char = '#';
/// What backups leave free, because a deletion must write its record before it can remove anything.
const RESERVE_BYTES: u64 = 2 << 20;

pub(super) struct Local {
    root: File,
    /// Only for messages.
    path: PathBuf,
}

impl Local {
    pub fn open(path: PathBuf, may_create: bool) -> Result<Self, Error> {
        let open = || -> io::Result<File> {
            if may_create {
                let missing = path.ancestors().take_while(|it| !it.exists()).count();
                fs::create_dir_all(&path)?;
                path.ancestors().skip(1).take(missing).try_for_each(|it| File::open(it)?.sync_all())?;
            }
            Ok(rustix::fs::open(&path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into())
        };
        Ok(Self { root: open().map_err(|error| failure("open", &path, &error))?, path })
    }

    /// Names the object in the error of `work`.
    fn attempt<T>(
        &self,
        verb: &'static str,
        path: &str,
        work: impl FnOnce() -> io::Result<T>,
    ) -> Result<T, Error> {
        work().map_err(|error| failure(verb, &self.path.join(path), &error))
    }

    fn open_at(&self, path: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
        let path = Path::new(".").join(path);
        Ok(openat(&self.root, path, flags | OFlags::CLOEXEC, Mode::from(0o666))?.into())
    }

    fn make_directories(&self, directory: &Path) -> io::Result<()> {
        let Some(parent) = directory.parent() else { return Ok(()) };
        if self.exists(directory)? {
            return Ok(());
        }
        self.make_directories(parent)?;
        match mkdirat(&self.root, directory, Mode::from(0o777)) {
            Err(Errno::EXIST) => Ok(()),
            made => Ok(made?),
        }
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(if_present(statat(&self.root, path, AtFlags::empty()))?.is_some())
    }

    /// Also syncs those above it, since whoever made them may not have come to that.
    fn sync_directories(&self, directory: &Path) -> io::Result<()> {
        directory.ancestors().try_for_each(|it| self.open_at(it, OFlags::DIRECTORY)?.sync_all())
    }

    /// Syncs the bytes under a temporary name, which `publish` turns into the object's.
    fn write(&self, path: &str, bytes: &[u8], publish: impl Fn(&str) -> io::Result<()>) -> io::Result<()> {
        let directory = Path::new(path).parent().expect("an object has a name");
        self.make_directories(directory)?;
        let partial = format!("{path}{PARTIAL}{}", rand::random::<u64>());
        let mut file = self.open_at(&partial, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        let written = file.write_all(bytes).and_then(|()| file.sync_all());
        // Some network file systems store a file only when it is closed.
        drop(file);
        let published = written.and_then(|()| publish(&partial));
        self.remove(&partial).ok();
        published.and_then(|()| self.sync_directories(directory))
    }

    /// Called once an object has taken its room, so it holds for any number of writers.
    fn check_reserve(&self) -> io::Result<()> {
        // Some file systems do not tell their size.
        match fstatvfs(&self.root) {
            Ok(it) if it.f_blocks > 0 && it.f_bavail.saturating_mul(it.f_frsize) < RESERVE_BYTES => {
                Err(Errno::NOSPC.into())
            }
            _ => Ok(()),
        }
    }

    /// On a file system that ignores case, `DB` would list and delete the backups of `db`.
    fn check_spelling(&self, directory: &str) -> io::Result<()> {
        let Some((volume, _)) = directory.split_once('/') else { return Ok(()) };
        let mut names = if self.exists(volume.as_ref())? { self.names("")? } else { Vec::new() };
        names.retain(|name| name.eq_ignore_ascii_case(volume));
        match &names[..] {
            [other] if other != volume => Err(io::Error::other(format!(
                "this file system ignores case, and holds {other} under that name; use another URL for {volume}"
            ))),
            _ => Ok(()),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.root, from, &self.root, to)?)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        if_present(unlinkat(&self.root, path, AtFlags::empty())).map(drop)
    }

    /// Leaves out names that are not UTF-8, which no object has.
    fn names(&self, directory: &str) -> io::Result<Vec<String>> {
        let Some(directory) = if_present(self.open_at(directory, OFlags::DIRECTORY))? else {
            return Ok(Vec::new());
        };
        let mut names = Vec::new();
        for entry in Dir::new(directory)? {
            names.extend(
                entry?.file_name().to_str().ok().filter(|it| ![".", ".."].contains(it)).map(String::from),
            );
        }
        Ok(names)
    }
}

impl Objects for Local {
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        let publish = |partial: &str| self.check_reserve().and_then(|()| self.rename(partial, path));
        self.attempt("write", path, || self.write(path, &bytes, publish))
    }

    fn put_marker(&self, path: &str, neighbour: &str) -> Result<(), Error> {
        self.attempt("write", path, || match self.write(path, &[], |partial| self.rename(partial, path)) {
            // Something else has used the reserve. A link needs no inode, and seldom a block.
            Err(full) if matches!(full.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                linkat(&self.root, neighbour, &self.root, path, AtFlags::empty()).map_err(|_| full)?;
                self.sync_directories(Path::new(path).parent().expect("an object has a name"))
            }
            written => written,
        })
    }

    fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        let publish = |partial: &str| match linkat(&self.root, partial, &self.root, path, AtFlags::empty()) {
            Err(Errno::EXIST) => Ok(()),
            // The file system has no hard links.
            Err(Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS) => {
                if self.exists(path.as_ref())? {
                    Ok(())
                } else {
                    self.rename(partial, path)
                }
            }
            linked => Ok(linked?),
        };
        self.attempt("write", path, || self.write(path, &bytes, publish))
    }

    fn get(&self, path: &str, max_bytes: u64) -> Result<Bytes, Error> {
        let file = self.attempt("read", path, || if_present(self.open_at(path, OFlags::RDONLY)))?;
        let (file, mut bytes) = (file.ok_or_else(|| Error::Missing(path.into()))?, Vec::new());
        self.attempt("read", path, || {
            bytes.reserve(file.metadata()?.len().min(max_bytes) as usize);
            file.take(max_bytes.saturating_add(1)).read_to_end(&mut bytes)
        })?;
        if bytes.len() as u64 > max_bytes { Err(Error::Damaged(path.into())) } else { Ok(bytes.into()) }
    }

    fn list(&self, directory: &str) -> Result<Listing, Error> {
        let mut listing = Listing::default();
        let names = || self.names(directory).and_then(|names| self.check_spelling(directory).map(|()| names));
        for name in
            self.attempt("list", directory, names)?.into_iter().filter(|it| !is_foreign(directory, it))
        {
            let path = Path::new(directory).join(&name);
            let status = if_present(statat(&self.root, &path, AtFlags::empty()));
            if status.is_err() && Object::parse(&name).is_some() {
                listing.files.push((name, Listing::UNKNOWN_SIZE));
                continue;
            }
            let status = status.map_err(|error| failure("list", &self.path.join(path), &error))?;
            match status.map(|it| (FileType::from_raw_mode(it.st_mode), it.st_size)) {
                Some((FileType::Directory, _)) => listing.directories.push(name),
                Some((_, bytes)) => listing.files.push((name, bytes as u64)),
                None => {}
            }
        }
        Ok(listing)
    }

    fn sync(&self, directory: &str) -> Result<(), Error> {
        self.attempt("sync", directory, || self.sync_directories(directory.as_ref()))
    }

    fn delete(&self, paths: Vec<String>) -> Result<(), Error> {
        paths.iter().try_for_each(|path| self.attempt("delete", path, || self.remove(path)))?;
        // Records are removed in an order that a power cut must not change.
        paths
            .first()
            .and_then(|path| path.rsplit_once('/'))
            .map_or(Ok(()), |(directory, _)| self.sync(directory))
    }

    fn delete_partial(&self, directory: &str, test: &dyn Fn(&str) -> bool) {
        for file in self.names(directory).unwrap_or_default() {
            if file
                .split_once(PARTIAL)
                .is_some_and(|(name, number)| number.parse::<u64>().is_ok() && test(name))
            {
                self.remove(&format!("{directory}/{file}")).ok();
            }
        }
    }
}

fn if_present<T>(result: Result<T, impl Into<io::Error>>) -> io::Result<Option<T>> {
    match result.map_err(Into::into) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}

fn failure(verb: &'static str, path: &Path, error: &io::Error) -> Error {
    let mut reason = error.to_string();
    if error.kind() == ErrorKind::StorageFull {
        reason += "; to make room delete backups, also unfinished ones, which keep their base's data";
    }
    Error::Storage { verb, object: path.display().to_string(), reason }
}
