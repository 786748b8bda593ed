//! A node's disk: where its store is, and whether it may be opened.

use std::fs::{self, File};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use parvol_io::{
    AllocationError, DirectDisk, Disk, Reactor, Volatility, is_on_supported_file_system, volatile_backing,
};
use parvol_mount::signatures;
use parvol_store::{Label, Options, Store, advice};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};
use tracing::warn;

use super::mount_table::check_mounted;
use crate::config::{DiskConfig, ServerConfig};

const STORE_FILE: &str = "store";

/// The block device, or the file in the data directory, held by this process alone.
pub struct NodeDisk {
    pub path: PathBuf,
    /// Whether it is in memory.
    pub is_volatile: bool,
    pub disk: DirectDisk,
    pub options: Options,
}

impl NodeDisk {
    /// Writes nothing to a device or a file that exists. A missing directory is made, with an empty file.
    pub fn claim(server: &ServerConfig, config: &DiskConfig, reactor: &mut Reactor) -> Result<Self> {
        let data = &config.data;
        let cannot = || format!("cannot use {}", data.display());
        let is_device = is_device(data).with_context(cannot)?;
        let is_volatile = check_medium(server, data)?;
        let path = if is_device { data.clone() } else { store_file(data).with_context(cannot)? };
        let disk = reactor.open_disk(&path)?;
        let options = options(server, config, disk.is_device().then(|| disk.size_bytes()));
        let options = options.with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self { path, is_volatile, disk, options })
    }

    /// Fails on a device that is read-only or too small.
    pub fn check_can_hold_store(&self) -> Result<()> {
        ensure!(!(self.disk.is_device() && is_read_only(&self.path)), "it is read-only; make it writable");
        Ok(Store::check_size(&self.disk)?)
    }

    /// The label of this node's store. A blank file is formatted first, and a device never is (C17).
    pub fn identify(&mut self) -> Result<Label> {
        let label = match Label::read(&mut self.disk)? {
            Some(label) => label,
            None if self.disk.is_device() => bail!(
                "it has no superblock of a store, and a block device is never formatted unasked; check that it is \
                 the right one, and run `parvol node format {}` with this configuration",
                self.options.node
            ),
            None => self.format(false)?,
        };
        let owner = label.node;
        ensure!(
            owner == self.options.node,
            "it belongs to node {owner}; give the node that id, or another disk"
        );
        // Making a file system or a partition table overwrites the first superblock, and may miss the second.
        // Signatures are sought only in the store's margins, so none comes from a client.
        if label.is_damaged
            && let [kind, ..] = &signatures::find(&self.path)?[..]
        {
            bail!(
                "it once held a store and now holds {kind}; check that it is the right one, and if so erase it with \
                 `parvol node format --force`"
            );
        }
        Ok(label)
    }

    /// Gives a store that was copied its reserve back, without which it could not work on a full file system (C11).
    /// That ends with a sync, and `failed` is told of any error of the disk.
    pub fn restore_allocation(&self, failed: impl FnOnce(&std::io::Error) -> anyhow::Error) -> Result<()> {
        self.disk.restore_allocation().map_err(|error| match error {
            AllocationError::Io(error) => failed(&error),
            AllocationError::Shared | AllocationError::Sparse => anyhow!(
                "{error}, and its file system has no room for all {} bytes of it; its data is intact, so free some \
                 space there and start the node again",
                self.disk.size_bytes()
            ),
        })
    }

    /// Makes an empty store. Without `overwrite`, every byte must be zero.
    pub fn format(&mut self, overwrite: bool) -> Result<Label> {
        let disk = &mut self.disk;
        let options = Options { seed: rand::random(), ..self.options };
        let opened = if overwrite { Store::format(disk, options) } else { Store::open(disk, options) };
        opened?.0.stop().map_err(|error| anyhow!(advice(&error)))?;
        Label::read(&mut self.disk)?.context("it does not keep what is written to it; replace it")
    }
}

/// The store's options, if they are valid. A block device's size limits its capacity.
pub fn options(server: &ServerConfig, config: &DiskConfig, device_bytes: Option<u64>) -> Result<Options> {
    let capacity_bytes = config.capacity.0.min(device_bytes.unwrap_or(u64::MAX));
    let mut options = Options {
        node: config.id,
        secret: rand::random(),
        capacity_bytes,
        ..Options::new(config.capacity.0, rand::random())
    };
    options.initial_bytes = server.initial_size.map_or(options.initial_bytes, |size| size.0);
    options.index_memory_bytes = server.index_memory.map_or(options.index_memory_bytes, |size| size.0);
    options.check()?;
    Ok(options)
}

/// What a `data` leads to. While that is open, no replacement has the same numbers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Backing {
    Device(u64),
    File { device: u64, inode: u64 },
}

impl Backing {
    /// On a hung disk this may never return.
    pub fn of(data: &Path) -> Option<Self> {
        match Self::place_of(data)? {
            device @ Self::Device(_) => Some(device),
            Self::File { .. } => Self::place_of(&data.join(STORE_FILE)),
        }
    }

    /// The device, directory or file that a path itself leads to.
    pub fn place_of(path: &Path) -> Option<Self> {
        fs::metadata(path).ok().map(Self::from)
    }
}

impl From<fs::Metadata> for Backing {
    fn from(found: fs::Metadata) -> Self {
        match found.file_type().is_block_device() {
            true => Self::Device(found.rdev()),
            false => Self::File { device: found.dev(), inode: found.ino() },
        }
    }
}

/// Whether `data` is a block device. Fails unless it is one, or is a directory or could become one.
pub fn is_device(data: &Path) -> Result<bool> {
    match fs::metadata(data) {
        Ok(found) if found.file_type().is_block_device() => return Ok(true),
        Ok(found) => ensure!(found.is_dir(), "it is not a directory or a block device; correct `data`"),
        Err(_) => ensure!(
            !data.starts_with("/dev") || data.starts_with("/dev/shm"),
            "there is no such device; attach it, or correct `data`"
        ),
    }
    Ok(false)
}

/// Fails unless the server may keep a store at `data`. Gives whether that is in memory.
pub fn check_medium(server: &ServerConfig, data: &Path) -> Result<bool> {
    let cannot = || format!("cannot use {}", data.display());
    let is_device = is_device(data).with_context(cannot)?;
    // The file may be a link to another file system.
    let file = data.join(STORE_FILE);
    ensure!(
        !file.is_symlink() || file.exists(),
        "{} leads nowhere; correct or remove that link",
        file.display()
    );
    if !is_device && !file.exists() {
        check_mounted(data).with_context(cannot)?;
    }
    let data = if file.is_symlink() { &file } else { data };
    let backing = volatile_backing(data);
    let is_volatile = check_volatility(backing, server.allow_volatile_store).with_context(cannot)?;
    let is_allowed = server.allow_any_file_system || server.allow_volatile_store;
    ensure!(
        is_allowed || backing != Some(Volatility::HiddenLoopFile),
        "{}: it is on a loop device whose file cannot be found on ext4 or XFS, so it may be in memory; move `data` to \
         a disk, or set `allow_any_file_system = true`",
        cannot()
    );
    if !is_device && !is_volatile {
        check_file_system(data, is_allowed).with_context(cannot)?;
    }
    Ok(is_volatile)
}

/// Whether `data` is in memory. Fails if so, unless that is allowed: an acknowledged write must be durable (C1).
fn check_volatility(backing: Option<Volatility>, is_allowed: bool) -> Result<bool> {
    let Some(Volatility::Memory(backing)) = backing else { return Ok(false) };
    ensure!(
        is_allowed,
        "it is in memory ({backing}), so acknowledged writes would be lost when this machine stops; set `data` to a \
         disk, or set `allow_volatile_store = true` if the data does not matter"
    );
    Ok(true)
}

/// Fails on a file system that may lose a synced write (C1) or stop a full node (C11), unless that is allowed.
fn check_file_system(data: &Path, is_allowed: bool) -> Result<()> {
    const RISK: &str =
        "is not ext4 or XFS, so the node may stop when it fills up, and cannot check that it is durable";
    if !is_on_supported_file_system(data)? {
        ensure!(
            is_allowed,
            "its file system {RISK}; move `data` to one of those or to a block device, or set \
             `allow_any_file_system = true`"
        );
        warn!("the file system of {} {RISK}", data.display());
    }
    Ok(())
}

/// If root is to make a store in `data`, makes its empty file as the directory's owner, who is to run the node.
/// Unlike a later `chown`, this cannot be led by a link to give away another file.
pub fn make_file_as_directory_owner(data: &Path) -> Result<()> {
    let data = std::path::absolute(data)?;
    let directory = data.ancestors().find_map(|it| it.metadata().ok()).filter(fs::Metadata::is_dir);
    let Some(directory) = directory.filter(|it| geteuid().is_root() && it.uid() != 0) else { return Ok(()) };
    let make = move || {
        set_thread_groups(&[])?;
        set_thread_gid(Gid::from_raw(directory.gid()))?;
        set_thread_uid(Uid::from_raw(directory.uid()))?;
        File::options().write(true).create_new(true).mode(0o600).open(store_file(&data)?)?;
        anyhow::Ok(())
    };
    // The file may exist, or be out of its owner's reach. Claiming the disk reports any error that matters.
    std::thread::spawn(make).join().ok();
    Ok(())
}

/// The store's file in the directory `data`, which is made if it is missing.
fn store_file(data: &Path) -> Result<PathBuf> {
    let missing = data.ancestors().take_while(|dir| !dir.as_os_str().is_empty() && !dir.exists()).count();
    fs::create_dir_all(data)?;
    let data = data.canonicalize()?;
    // What is synced into a new directory is durable only once the directory's own name is.
    for parent in data.ancestors().skip(1).take(missing) {
        File::open(parent)?.sync_all()?;
    }
    Ok(data.join(STORE_FILE))
}

pub fn sysfs_directory(device: &Path) -> Option<PathBuf> {
    let number = device.metadata().ok()?.rdev();
    Some(format!("/sys/dev/block/{}:{}", rustix::fs::major(number), rustix::fs::minor(number)).into())
}

/// The kernel lets such a device be opened for writing, and fails only the writes.
fn is_read_only(device: &Path) -> bool {
    sysfs_directory(device).is_some_and(|it| fs::read(it.join("ro")).is_ok_and(|flag| flag.starts_with(b"1")))
}
