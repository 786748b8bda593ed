//! Where objects are kept: a directory, or a prefix of an S3 bucket.

use bytes::Bytes;
use url::Url;

use crate::Error;

mod local;
mod s3;

pub use s3::S3Settings;

/// The entries directly in a directory.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Each object's name and size.
    pub files: Vec<(String, u64)>,
    /// Each directory's name.
    pub directories: Vec<String>,
}

impl Listing {
    /// The size of a pack, an index or a table that is there and cannot be examined.
    pub(crate) const UNKNOWN_SIZE: u64 = u64::MAX;
}

/// Storage for a [`Repository`](crate::Repository). Each call sees the effect of every call that ended before it began,
/// as in S3. Paths are relative, with `/` between their parts.
pub trait Objects: Sync {
    /// Stores all of an object or nothing, durably.
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error>;

    /// The same, but leaves an object that exists as it is.
    fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<(), Error>;

    /// Stores an object whose bytes are never read. If there is no room, it may become another name of `neighbour`.
    fn put_marker(&self, path: &str, _neighbour: &str) -> Result<(), Error> {
        self.put(path, Bytes::new())
    }

    /// Fails with [`Error::Missing`], or with [`Error::Damaged`] if it is longer than `max_bytes`.
    fn get(&self, path: &str, max_bytes: u64) -> Result<Bytes, Error>;

    /// Gives every entry that is not foreign, or fails. It may or may not show what is added or removed during the call.
    fn list(&self, directory: &str) -> Result<Listing, Error>;

    /// Makes the objects in a directory durable. One whose `put` failed or was killed may be listed before it is.
    fn sync(&self, _directory: &str) -> Result<(), Error> {
        Ok(())
    }

    /// The objects are all in one directory. Those that are already gone are no error.
    fn delete(&self, paths: Vec<String>) -> Result<(), Error>;

    /// Removes what a killed `put` has left of the objects whose names pass the test, if that can happen.
    fn delete_partial(&self, _directory: &str, _test: &dyn Fn(&str) -> bool) {}
}

/// What a `file:///PATH` or `s3://BUCKET/PREFIX` URL names.
pub struct Bucket(Box<dyn Objects>);

impl Bucket {
    /// Calls no server yet. With `may_create`, it makes a directory that is missing.
    pub fn open(url: &str, settings: &S3Settings, may_create: bool) -> Result<Self, Error> {
        let parsed = Url::parse(url).map_err(|_| bad_url())?;
        let has_extras = parsed.query().or(parsed.fragment()).or(parsed.password()).is_some();
        if has_extras || !parsed.username().is_empty() || parsed.port().is_some() {
            return Err(bad_url());
        }
        Ok(Self(match (parsed.scheme(), parsed.host_str()) {
            // The parser would take `file:backups` for `/backups`.
            ("file", None) if url.starts_with("file:///") => {
                Box::new(local::Local::open(parsed.to_file_path().map_err(|()| bad_url())?, may_create)?)
            }
            ("s3", Some(bucket)) => Box::new(s3::S3::open(bucket, parsed.path(), settings)?),
            _ => return Err(bad_url()),
        }))
    }
}

fn bad_url() -> Error {
    Error::Invalid("the URL must be file:///PATH or s3://BUCKET/PREFIX".into())
}

impl Objects for Bucket {
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        self.0.put(path, bytes)
    }

    fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        self.0.put_if_absent(path, bytes)
    }

    fn put_marker(&self, path: &str, neighbour: &str) -> Result<(), Error> {
        self.0.put_marker(path, neighbour)
    }

    fn get(&self, path: &str, max_bytes: u64) -> Result<Bytes, Error> {
        self.0.get(path, max_bytes)
    }

    fn list(&self, directory: &str) -> Result<Listing, Error> {
        self.0.list(directory)
    }

    fn sync(&self, directory: &str) -> Result<(), Error> {
        self.0.sync(directory)
    }

    fn delete(&self, paths: Vec<String>) -> Result<(), Error> {
        self.0.delete(paths)
    }

    fn delete_partial(&self, directory: &str, test: &dyn Fn(&str) -> bool) {
        self.0.delete_partial(directory, test);
    }
}
