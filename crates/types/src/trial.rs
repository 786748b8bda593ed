//! Switches for a comparison, read from `PARVOL_TRIAL`.

use std::sync::LazyLock;

fn is_chosen(name: &str) -> bool {
    std::env::var("PARVOL_TRIAL").is_ok_and(|names| names.split(',').any(|chosen| chosen == name))
}

/// All traffic between two processes shares one connection.
pub static ONE_CONNECTION: LazyLock<bool> = LazyLock::new(|| is_chosen("one-connection"));
/// Nodes leave lost packets to TCP.
pub static NO_DETOURS: LazyLock<bool> = LazyLock::new(|| is_chosen("no-detours"));
/// Pages take turns on two connections.
pub static STRIPED_PAGES: LazyLock<bool> = LazyLock::new(|| is_chosen("striped-pages"));
/// A slow disk gets no more batches at once than a fast one.
pub static SHALLOW_DISK: LazyLock<bool> = LazyLock::new(|| is_chosen("shallow-disk"));
