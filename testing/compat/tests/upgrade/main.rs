//! What any release stored opens whole (C19). `make-images` had each release write the images in `images/`.
//!
//! These tests run the `parvol` that is built beside them, so build it too: `cargo test -p parvol -p parvol-compat`.

mod contents;
mod first_level;
mod image;
mod later_formats;
mod nbd_clients;
mod stores;

use std::fs;
use std::process::Command;

use anyhow::Result;
use parvol_api::remote::CallError;
use parvol_testbed::{Process, run};

use crate::image::{Image, for_each_release};

/// Checks all that the image holds. Then changes it, crashes, and checks the mixture of old and new records.
fn upgrade(mut image: Image) -> Result<()> {
    image.start()?;
    image.check_metadata(true)?;
    image.check_volumes()?;
    image.check_replicas_agree()?;

    image.write("db", 4096, 1 << 20)?;
    image.run("volume create new --size 64M --chunk-size 64M")?;
    image.crash();
    image.start()?;
    image.run("volume show new")?;
    image.check_volumes()?;
    image.check_replicas_agree()
}

#[test]
fn a_cluster_that_stopped_cleanly() {
    for_each_release("clean", upgrade);
}

#[test]
fn a_cluster_that_crashed_with_undecided_and_cross_chunk_writes() {
    for_each_release("crashed", upgrade);
}

#[test]
fn a_cluster_with_its_metadata_in_etcd() {
    for_each_release("etcd", upgrade);
}

#[test]
fn full_stores_serve_and_take_writes_after_a_trim() {
    for_each_release("full", |mut image| {
        image.start()?;
        image.check_metadata(true)?;
        image.check_volumes()?;
        image.trim("db", 0, 4 << 20)?;
        image.write("db", 32 << 20, 64 << 10)?;
        image.check_volumes()
    });
}

#[test]
fn a_log_only_replica_is_not_read_and_catches_up_once_it_has_room() {
    for_each_release("incomplete", |mut image| {
        image.start()?;
        image.check_metadata(true)?;
        image.check_volumes()?;
        image.crash();
        let config = image.path("node-3.toml");
        fs::write(&config, fs::read_to_string(&config)?.replace("\"16M\"", "\"256M\""))?;
        image.start()?;
        image.check_volumes()?;
        image.check_replicas_agree()
    });
}

#[test]
fn lost_metadata_is_rebuilt_from_the_records_on_the_nodes() {
    for name in ["clean", "crashed"] {
        for_each_release(name, |mut image| {
            fs::remove_file(image.path("manager.redb"))?;
            let nodes = image.start_nodes()?;
            image.run("manager recover --config manager.toml --wait 90s")?;
            drop(nodes);
            image.start()?;
            image.check_metadata(false)?;
            image.check_volumes()?;
            image.check_replicas_agree()
        });
    }
}

/// The other tests of this image use the credentials of the admin, the manager and the nodes.
#[test]
fn credentials_keep_their_rights_and_their_authority_issues_more() {
    for_each_release("clean", |mut image| {
        image.start()?;
        image.run("tls issue viewer --authority tls/authority --out tls/new")?;
        for viewer in ["viewer", "new"] {
            image.managers(viewer)?.status()?;
            assert!(matches!(image.managers(viewer)?.delete("db", true), Err(CallError::Rejected(..))));
        }
        assert!(matches!(image.managers("client")?.volume("unwritten"), Err(CallError::Rejected(..))));
        let config = image.path("client.toml");
        fs::write(&config, fs::read_to_string(&config)?.replace("tls/admin", "tls/client"))?;
        image.check_volume("db")
    });
}

#[test]
fn the_backup_of_an_encrypted_volume_is_restored() -> Result<()> {
    let mut image =
        Image::unpack(concat!(env!("CARGO_MANIFEST_DIR"), "/images/0.4.0/clean.tar.xz").as_ref())?;
    image.start()?;
    image.run("volume rename secret original")?;
    image.run(&format!(
        "backup restore secret@group secret --from file://{}",
        image.path("backups").display()
    ))?;
    image.check_volume("secret")
}

#[test]
#[ignore = "needs the last release's program: set PREVIOUS_PARVOL to its path"]
fn the_last_release_refuses_what_this_one_has_raised_and_does_not_harm_it() {
    let previous = std::env::var("PREVIOUS_PARVOL").expect("PREVIOUS_PARVOL is set");
    for_each_release("clean", |mut image| {
        image.allow_volatile_store("node-1")?;
        fs::copy(image.path("node-1.toml"), image.path("old.toml"))?;
        image.start()?;
        image.run("status --wait 80s")?;
        image.run("cluster upgrade")?;
        image.crash();
        let store = fs::read(image.path("node-1/store"))?;
        for command in ["node run --config old.toml", "manager run", "manager recover"] {
            let mut old = Command::new(&previous);
            old.args(command.split(' ')).env("PARVOL_CONFIG", "manager.toml").current_dir(image.path(""));
            let outcome = Process::spawn(&mut old, &image.path("old.log"))?.finish();
            later_formats::assert_refusal_advises("install the newer", outcome);
        }
        let mut format = Command::new(&previous);
        assert!(run(format.args(["node", "format", "--config"]).arg(image.path("old.toml"))).is_err());
        assert!(fs::read(image.path("node-1/store"))? == store);
        upgrade(image)
    });
}
