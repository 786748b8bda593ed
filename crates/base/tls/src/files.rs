//! Keys and certificates on disk, under the names that libnbd and qemu look for.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parvol_types::limits::MAX_PEM_BYTES;

pub const AUTHORITY_CERTIFICATE: &str = "ca-cert.pem";
pub const AUTHORITY_KEY: &str = "ca-key.pem";
pub const CERTIFICATE: &str = "client-cert.pem";
pub const KEY: &str = "client-key.pem";

/// Why an authority or a credential could not be read or made.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The file system refused.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    /// The key is not private.
    #[error("others can read or change the key {0}; run chmod 600 on it")]
    Exposed(PathBuf),
    /// The contents are wrong.
    #[error("cannot use {0}, since {1}; make it again with `parvol tls`")]
    Unsound(PathBuf, String),
    /// Nobody would accept what this authority signed.
    #[error(
        "{AUTHORITY_KEY} in {0} is not the key of the first certificate in {AUTHORITY_CERTIFICATE}; put the key's own certificate first"
    )]
    WrongKey(PathBuf),
    /// Making an authority would destroy one.
    #[error("{0} holds an authority already; choose another directory")]
    Exists(PathBuf),
    /// No certificate may have this name.
    #[error("{0:?} cannot be a credential's host; give a DNS name or an IP address")]
    Host(String),
}

impl FileError {
    pub(crate) fn unsound<E: ToString>(path: &Path) -> impl Fn(E) -> Self {
        move |reason| Self::Unsound(path.to_owned(), reason.to_string())
    }

    fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io(path.to_owned(), error)
    }
}

pub fn read(path: &Path) -> Result<String, FileError> {
    let mut text = String::new();
    let file = File::open(path).map_err(FileError::io(path))?;
    file.take(MAX_PEM_BYTES).read_to_string(&mut text).map_err(FileError::io(path))?;
    Ok(text)
}

/// A directory that is missing is empty.
pub fn list(dir: &Path) -> Result<Vec<PathBuf>, FileError> {
    match fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        paths => paths.map_err(FileError::io(dir)),
    }
}

pub fn read_key(path: &Path) -> Result<String, FileError> {
    if fs::metadata(path).map_err(FileError::io(path))?.mode() & 0o077 != 0 {
        return Err(FileError::Exposed(path.to_owned()));
    }
    read(path)
}

/// Each file is private from its first byte, and replaces its predecessor whole.
pub fn write(dir: &Path, files: &[(&str, &str)]) -> Result<(), FileError> {
    let write_all = || {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        for (name, text) in files {
            let draft = dir.join(name).with_extension("draft");
            fs::remove_file(&draft).ok();
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
        }
        for (name, _) in files {
            fs::rename(dir.join(name).with_extension("draft"), dir.join(name))?;
        }
        File::open(dir)?.sync_all()
    };
    write_all().map_err(FileError::io(dir))
}
