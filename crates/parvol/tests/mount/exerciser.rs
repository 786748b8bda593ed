//! Random reads, writes, truncations and holes, as in fsx, while nodes and gateways are killed.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use crate::harness::{Signal, wait_until};
use crate::{Mount, cluster};

const FILE_BYTES: usize = 4 << 20;

#[derive(Default)]
struct Progress {
    operations: AtomicU64,
    is_over: AtomicBool,
}

/// Gives what the file must hold in the end.
fn exercise(path: &Path, seed: u64, progress: &Progress) -> Vec<u8> {
    let (file, mut random, mut model) =
        (File::create_new(path).unwrap(), StdRng::seed_from_u64(seed), Vec::new());
    while !progress.is_over.load(Ordering::Relaxed) {
        let (start, longest) = (random.random_range(0..FILE_BYTES), 1 << random.random_range(8..20));
        let end = start + random.random_range(1..longest);
        let present = start.min(model.len())..end.min(model.len());
        match random.random_range(0..16) {
            0 => {
                file.set_len(end as u64).unwrap();
                model.resize(end, 0);
            }
            1 => {
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&file, punch, start as u64, (end - start) as u64).unwrap();
                model[present].fill(0);
            }
            2..10 => {
                model.resize(model.len().max(end), 0);
                random.fill(&mut model[start..end]);
                file.write_all_at(&model[start..end], start as u64).unwrap();
            }
            _ => {
                // So that the volume answers, and not the page cache.
                file.sync_data().unwrap();
                fadvise(&file, 0, None, Advice::DontNeed).unwrap();
                let mut found = vec![0; present.len()];
                file.read_exact_at(&mut found, start as u64).unwrap();
                assert!(found == model[present], "seed {seed}: {start}..{end} reads wrongly");
            }
        }
        progress.operations.fetch_add(1, Ordering::Relaxed);
    }
    model
}

#[test]
fn files_stay_right_while_nodes_and_gateways_are_killed() {
    let (mut cluster, progress) = (cluster(), Arc::<Progress>::default());
    let mut mount = Mount::start(&cluster, "--format -o discard");
    let workers = ["a", "b", "c", "d"].map(|name| {
        let (path, progress, seed) =
            (mount.point.join(name), progress.clone(), parvol_testbed::rng().random());
        (name, thread::spawn(move || exercise(&path, seed, &progress)))
    });
    let go_on = || {
        let goal = progress.operations.load(Ordering::Relaxed) + 200;
        wait_until("the files are worked on", || {
            assert!(!workers.iter().any(|(_, worker)| worker.is_finished()), "{}", mount.process.log());
            progress.operations.load(Ordering::Relaxed) >= goal
        });
    };
    for node in ["node-1", "node-2", "node-3"] {
        for _ in 0..5 {
            go_on();
            mount.kill_gateway();
        }
        // This one dies while it takes over.
        mount.kill_gateway();
        go_on();
        mount.signal("USR1");
        go_on();
        cluster.signal(node, Signal::KILL);
        mount.kill_gateway();
        go_on();
        cluster.restart(node);
        mount.kill_gateway();
        cluster.wait_healthy();
    }
    progress.is_over.store(true, Ordering::Relaxed);
    let models = workers.map(|(name, worker)| (name, worker.join().unwrap()));
    assert!(mount.process.log().contains("that the last gateway left unanswered"));
    mount.signal("TERM");
    mount.ends(true, "");

    let mount = Mount::start(&cluster, "");
    models.iter().for_each(|(name, model)| assert!(mount.load(name) == *model, "{name} has changed"));
    cluster.run("volume verify db");
}
