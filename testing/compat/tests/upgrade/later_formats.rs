//! What a later release has stored is refused and left alone, with no advice that would destroy it.

use std::fs;

use anyhow::Result;
use crc_fast::crc32_iscsi;
use parvol_io::Reactor;
use parvol_manager::metadata::{Embedded, Entry, MetadataStore as _, Op, Transaction};
use parvol_store::{Options, Store};
use parvol_types::limits::MIB;

use crate::image::{Image, for_each_release};

const LATER: u8 = 200;

#[track_caller]
fn assert_refusal(outcome: Result<String>) {
    assert_refusal_advises("run th", outcome);
}

#[track_caller]
pub fn assert_refusal_advises(remedy: &str, outcome: Result<String>) {
    let error = outcome.expect_err("it was accepted").to_string();
    let advice = error.lines().last().unwrap();
    assert!(advice.contains("version") && advice.contains(remedy), "{error}");
    assert!(
        !["damaged", "node format", "manager recover", "erase"].iter().any(|it| advice.contains(it)),
        "{error}"
    );
}

/// A later release may have crashed between raising one superblock and the other.
#[test]
fn a_store_is_refused_if_either_superblock_is_later() {
    for_each_release("crashed", |image| {
        image.allow_volatile_store("node-1")?;
        let path = image.path("node-1/store");
        let original = fs::read(&path)?;
        for offset in [0, (4 << 20) - 4096] {
            let mut store = original.clone();
            let (checksum, rest) = store[offset..][..4096].split_at_mut(4);
            rest[8] = LATER;
            checksum.copy_from_slice(&crc32_iscsi(rest).to_le_bytes());
            fs::write(&path, &store)?;
            assert_refusal(image.run("node run --config node-1.toml"));
            assert_refusal(image.run("node format --config node-1.toml"));
            assert!(fs::read(&path)? == store);
        }
        Ok(())
    });
}

/// Changes the saved state of node 1's first replica.
fn edit_replica_state(image: &Image, edit: impl FnOnce(&mut [u8])) -> Result<()> {
    let mut reactor = Reactor::new()?;
    let disk = reactor.open_disk(&image.path("node-1/store"))?;
    let (mut store, found) = Store::open(disk, Options::new(256 * MIB, 1))?;
    let mut state = found.chunks[0].state.to_vec();
    edit(&mut state);
    store.save(found.chunks[0].chunk, state.into(), true);
    Ok(store.stop()?)
}

#[test]
fn a_replicas_state_in_a_later_format_is_refused() {
    for_each_release("crashed", |image| {
        image.allow_volatile_store("node-1")?;
        edit_replica_state(&image, |state| state[0] = LATER)?;
        assert_refusal(image.run("node run --config node-1.toml"));
        edit_replica_state(&image, |state| assert_eq!(state[0], LATER))
    });
}

#[test]
fn a_recovery_refuses_a_nodes_record_in_a_later_format() {
    for_each_release("crashed", |image| {
        fs::remove_file(image.path("manager.redb"))?;
        edit_replica_state(&image, |state| {
            // The record begins with the volume's name, after a zero and its version if it has one.
            let name = state.windows(3).rposition(|bytes| bytes == b"\x02db").unwrap();
            let start = if state[name - 2] == 0 { name - 2 } else { name };
            state[start..][..2].copy_from_slice(&[0, LATER]);
        })?;
        let _nodes = image.start_nodes()?;
        assert_refusal(image.run("manager recover --config manager.toml --wait 90s"));
        assert!(!image.path("manager.redb").exists());
        Ok(())
    });
}

#[test]
fn metadata_with_any_record_in_a_later_format_is_neither_used_nor_recovered_over() {
    for prefix in ["seat", "head", "state/volume/"] {
        for_each_release("crashed", |image| {
            let open = || Embedded::open(&image.path("manager.redb"));
            let Entry { key, value, .. } = open()?.scan(prefix)?.remove(0);
            let checksum = crc32_iscsi(&[&[LATER], key.as_bytes(), &value[5..]].concat()).to_le_bytes();
            let ops = vec![Op::Put(key, [&[LATER][..], &checksum, &value[5..]].concat())];
            open()?.commit(&Transaction { guards: Vec::new(), ops })?;
            let contents = || ["head", "seat", "state/"].map(|prefix| open().unwrap().scan(prefix).unwrap());
            let before = contents();

            let _nodes = image.start_nodes()?;
            assert_refusal(image.run("manager recover --config manager.toml"));
            // A later manager writes these two with any other, so `manager run` looks no further before it starts.
            if !prefix.starts_with("state/") {
                assert_refusal(image.run("manager run --config manager.toml"));
            }
            assert_eq!(contents(), before);
            Ok(())
        });
    }
}
