//! Snapshots of the measured volume, their deletion, and a backup.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_testbed::{Dev, pass};

use super::load::Window;
use super::nodes::await_that;
use crate::cluster::VOLUME;

const COUNT: u32 = 20;
/// The load runs meanwhile, so each snapshot has pages of its own.
const APART: Duration = Duration::from_millis(100);
const BACKUP_BYTES_PER_SECOND: u64 = 100_000_000;

/// Takes the snapshots, does `work`, and deletes them. Also gives the time from the first deletion until all
/// their space was free.
pub fn kept_during<T>(dev: &Dev, work: impl FnOnce() -> Result<T>) -> Result<(T, Window)> {
    keep(dev, COUNT, work)
}

/// Backs up the whole volume into `directory`, and removes that again.
pub fn back_up(dev: &Dev, directory: &Path) -> Result<Window> {
    fs::create_dir(directory)?;
    let (window, _) = keep(dev, 1, || {
        let (start, to) = (Instant::now(), directory.display());
        dev.ask(&format!(
            "backup create {VOLUME}@s0 --to file://{to} --bandwidth {BACKUP_BYTES_PER_SECOND}"
        ))?;
        Ok(start..Instant::now())
    })?;
    fs::remove_dir_all(directory)?;
    Ok(window)
}

fn keep<T>(dev: &Dev, count: u32, work: impl FnOnce() -> Result<T>) -> Result<(T, Window)> {
    for number in 0..count {
        dev.ask(&format!("snapshot create {VOLUME}@s{number}"))?;
        pass(APART)?;
    }
    await_that("the snapshots hold space", || hold_space(dev))?;
    let (done, start) = (work()?, Instant::now());
    for number in 0..count {
        dev.ask(&format!("snapshot delete {VOLUME}@s{number} --yes"))?;
    }
    await_that("their space is free", || Ok(!hold_space(dev)?))?;
    Ok((done, start..Instant::now()))
}

/// Whether the volume takes more than its size. Nodes report a chunk's size only when it has changed by a few percent.
fn hold_space(dev: &Dev) -> Result<bool> {
    let volume = dev.ask(&format!("volume show {VOLUME}"))?;
    Ok(volume["used_bytes"].as_u64() > volume["size"].as_u64().map(|size| size + size / 15))
}
