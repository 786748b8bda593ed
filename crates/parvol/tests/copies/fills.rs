//! A volume that is half filled. The test plays the command, so that it can stop exactly there.

use std::fs;

use parvol_api::remote::Managers;
use parvol_backup::Sink;
use parvol_copy::{NewVolume, Origin};

use crate::harness::{Cluster, LIMIT, Process, Signal, qemu_io, wait_until};
use crate::{GIB, MIB};

pub fn managers(cluster: &Cluster) -> Managers {
    cluster.api().with_retry_for(LIMIT)
}

fn open(cluster: &Cluster, description: &str, contents: &str) -> Result<NewVolume, String> {
    let (description, contents) = (description.into(), contents.into());
    let origin = Origin {
        description,
        contents,
        size_bytes: 4 * GIB,
        chunk_bytes: 3 * GIB,
        wrapped_key: None,
        data_key: None,
    };
    NewVolume::open(&managers(cluster), "new", &origin, "the test".into()).map_err(|error| error.to_string())
}

/// It has noted the first GiB, and written beyond it.
fn half_filled(cluster: &Cluster) -> NewVolume {
    let volume = open(cluster, "a test", "one").unwrap();
    volume.write(vec![(0, vec![1; 4096].into()), (3 * GIB - MIB, vec![2; 2 * MIB as usize].into())]).unwrap();
    volume.set_filled_bytes(GIB).unwrap();
    volume
}

#[track_caller]
fn assert_unusable(cluster: &Cluster) {
    let attach = format!("attach new --socket {}", cluster.path("socket").display());
    for command in [&attach, &format!("{attach} --force"), "volume resize new --size 5G"] {
        assert!(cluster.fail(command).contains("volume new is not yet filled from a test"), "{command}");
    }
}

#[test]
fn a_half_filled_volume_cannot_be_attached_and_its_fill_resumes() {
    let cluster = Cluster::start("");
    let first = half_filled(&cluster);
    assert_unusable(&cluster);
    assert!(cluster.run("status").contains("Filling volume new from a test: 25% is in place."));
    assert!(cluster.run("volume list").contains("new is 25% filled from a test"));
    let metrics = managers(&cluster).page("/metrics").unwrap().into_body();
    assert!(
        String::from_utf8(metrics)
            .unwrap()
            .contains("parvol_cluster_volume_filled_ratio{volume=\"new\"} 0.25")
    );
    assert!(open(&cluster, "something else", "two").err().unwrap().contains("not yet filled from a test"));

    let second = open(&cluster, "a test", "one").unwrap();
    assert_eq!(second.filled_bytes(), GIB);
    assert!(first.write(vec![(2 * GIB, vec![3; 4096].into())]).is_err());
    assert!(first.set_filled_bytes(4 * GIB).unwrap_err().to_string().contains("taken over"));
    assert_unusable(&cluster);
    second.set_filled_bytes(4 * GIB).unwrap();
    // It is released even if the command dies now.
    let disk = cluster.attach("new", "");
    qemu_io(&disk.uri, &["read -P 1 0 4k", "read -P 0 2G 4k", "read -P 0 3071M 2M"]);
    assert!(open(&cluster, "a test", "one").err().unwrap().contains("exists already"));
    assert!(cluster.json("volume show new")["fill"].is_null());
}

#[test]
fn a_fill_starts_again_if_its_source_has_changed_and_can_be_deleted() {
    let cluster = Cluster::start("");
    drop(half_filled(&cluster));
    cluster.wait_for_status("the fill is said to be interrupted", |status| {
        status["health"] == "ok"
            && status["warnings"].to_string().contains("new is only 25% filled from a test")
    });
    let volume = open(&cluster, "a test", "two").unwrap();
    assert_eq!(volume.filled_bytes(), 0);
    volume.set_filled_bytes(4 * GIB).unwrap();
    qemu_io(&cluster.attach("new", "").uri, &["read -P 0 0 4k"]);

    cluster.run("volume delete new --force --yes");
    let volume = half_filled(&cluster);
    cluster.run("volume delete new --yes");
    assert!(volume.set_filled_bytes(4 * GIB).unwrap_err().to_string().contains("deleted"));
}

/// Loses the metadata, and rebuilds it.
pub fn recover(cluster: &mut Cluster) {
    cluster.signal("manager", Signal::KILL);
    fs::remove_file(cluster.path("manager.redb")).unwrap();
    cluster.run(&format!("manager recover --config {}", cluster.path("manager.toml").display()));
    cluster.restart("manager");
    cluster.wait_healthy();
}

#[test]
fn metadata_that_is_rebuilt_knows_whether_a_fill_has_ended() {
    let mut cluster = Cluster::start("");
    drop(half_filled(&cluster));
    recover(&mut cluster);
    assert_unusable(&cluster);
    let volume = open(&cluster, "a test", "one").unwrap();
    volume.write(vec![(0, vec![4; 4096].into())]).unwrap();
    volume.set_filled_bytes(4 * GIB).unwrap();
    let mut disk = cluster.attach("new", "");
    qemu_io(&disk.uri, &["write -P 5 4k 4k"]);
    disk.process.stop();
    recover(&mut cluster);
    assert!(open(&cluster, "a test", "one").is_err());
    qemu_io(&cluster.attach("new", "--force").uri, &["read -P 4 0 4k", "read -P 5 4k 4k"]);
}

/// Bug 763.
#[test]
fn a_salvage_lists_what_its_source_may_not_have_been_filled_with() {
    let cluster = Cluster::start("");
    drop(half_filled(&cluster));
    cluster.wait_healthy();
    let report = cluster.json("volume salvage new copy --yes");
    assert_eq!(report["may_be_old"], serde_json::json!([{ "offset": GIB, "len": 3 * GIB }]));
}

/// Bug 2623.
#[test]
fn a_clone_resumes_after_its_source_is_renamed_unless_it_is_to_get_another_data_key() {
    let cluster = Cluster::start("");
    let key = cluster.path("db.key").display().to_string();
    fs::write(&key, format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>())).unwrap();
    let with_key = &format!("--key-file {key}");
    cluster.run(&format!("volume create db --size 64M --encrypt {with_key}"));
    let mut owner = cluster.attach("db", with_key);
    qemu_io(&owner.uri, &["write -P 1 0 16M"]);
    owner.process.stop();
    cluster.run("snapshot create db@a");
    let slowly = &mut cluster.command("volume clone db@a new --bandwidth 64K");
    let mut clone = Process::spawn(slowly, cluster.path("clone.log"));
    wait_until("it has begun", || cluster.api().volume("new").is_ok());
    clone.kill();

    cluster.run("volume rename db db-old");
    assert!(
        cluster.fail(&format!("volume clone db-old@a new --encrypt {with_key}")).contains("not yet filled")
    );
    cluster.run("volume clone db-old@a new");
    qemu_io(&cluster.attach("new", with_key).uri, &["read -P 1 0 16M"]);
}
