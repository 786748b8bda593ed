//! Looks inside the images' stores, to show that each has the state that it is named for.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result};
use parvol_consensus::{Action, HardState, Recovered};
use parvol_io::virt::{self, Drive, DriveConfig, World};
use parvol_store::{Options, Store};
use parvol_types::limits::MIB;
use parvol_types::request::{CrossChunkId, Op};

use crate::image::{Image, for_each_release};

type Replica = (HardState, Vec<Recovered>);

/// A copy of a node's store, on a virtual drive.
fn drive(image: &Image, node: u32) -> Result<Drive> {
    let (drive, mut contents) = (World::new(1).drive(DriveConfig::default()), virt::Image::default());
    contents.write(0, &fs::read(image.path(&format!("node-{node}/store")))?);
    drive.restore(&contents);
    Ok(drive)
}

/// The replicas of each chunk of the only volume.
fn chunks(image: &Image) -> Result<Vec<Vec<Replica>>> {
    let mut chunks = BTreeMap::<_, Vec<_>>::new();
    for node in 1..=3 {
        let (_, found) = Store::open(drive(image, node)?.open(), Options::new(256 * MIB, 1))?;
        // The last index holds the volume's handover, which is no replica.
        for replica in found.chunks.into_iter().filter(|it| it.chunk.index != u32::MAX) {
            chunks
                .entry(replica.chunk)
                .or_default()
                .push(parvol_node::inspect(&replica).context("unreadable")?);
        }
    }
    Ok(chunks.into_values().collect())
}

/// The latest cross-chunk write for which any of these replicas holds an entry of one kind.
fn latest(replicas: &[Replica], kind: fn(Op) -> Option<CrossChunkId>) -> Option<CrossChunkId> {
    let entries = replicas.iter().flat_map(|(_, entries)| entries);
    entries
        .filter_map(|it| if let Action::Command(_, op, _) = it.entry.action { kind(op) } else { None })
        .max()
}

/// The crash comes at a random moment. If a new release's image fails this, make that image again.
#[test]
fn the_crashed_stores_hold_uncommitted_writes_and_cross_chunk_writes_in_both_phases() {
    for_each_release("crashed", |image| {
        let chunks = chunks(&image)?;
        let has_uncommitted_write = |replicas: &Vec<Replica>| {
            let entries = || replicas.iter().flat_map(|(_, entries)| entries).map(|it| &it.entry);
            entries().any(|entry| {
                entry.payload_bytes() > 0
                    && entries().filter(|other| other.id == entry.id).count() == 1
                    && replicas.iter().all(|(state, _)| state.checkpoint.index < entry.id.index)
            })
        };
        assert!(chunks.iter().any(has_uncommitted_write));

        let (mut undecided, mut unresolved) = (0, 0);
        for pair in chunks.windows(2) {
            let prepared = latest(&pair[0], |op| if let Op::Prepare(id, _) = op { Some(id) } else { None });
            let resolved = latest(&pair[0], |op| if let Op::Resolve(id, _) = op { Some(id) } else { None });
            let decided = latest(&pair[1], |op| if let Op::Decide(id, _) = op { Some(id) } else { None });
            let saved = pair[1].iter().filter_map(|(state, _)| state.checkpoint.chunk_state.decision);
            let decided = decided.max(saved.map(|(id, _)| id).max());
            undecided += usize::from(prepared > decided);
            unresolved += usize::from(prepared == decided && prepared > resolved);
        }
        assert!(undecided > 0 && unresolved > 0, "{undecided} undecided, {unresolved} unresolved");
        assert!(!image.manifest.histories["db"].undecided.is_empty());
        Ok(())
    });
}

#[test]
fn the_small_node_holds_a_log_only_replica() {
    for_each_release("incomplete", |image| {
        assert!(
            chunks(&image)?[0]
                .iter()
                .map(|(state, _)| state.log_only_after.is_some())
                .eq([false, false, true])
        );
        Ok(())
    });
}

#[test]
fn the_full_stores_had_refused_a_write() {
    for_each_release("full", |image| {
        assert!(image.manifest.nodes.iter().filter(|node| node["full"] == true).count() >= 2);
        assert_eq!(image.manifest.histories["db"].undecided.len(), 1);
        Ok(())
    });
}
