//! A mount needs an encrypted volume's key only at its start (C23, C25, C27).

use std::fs;

use crate::harness::{Cluster, PARVOL, as_root};
use crate::{Mount, noise};

/// Gives the option with the right key, and the file of another.
pub fn encrypted() -> (Cluster, String, String) {
    let cluster = Cluster::start("");
    let [right, other] = ["right.key", "other.key"].map(|name| cluster.path(name).display().to_string());
    [&right, &other].iter().for_each(|path| fs::write(path, rand::random::<[u8; 32]>()).unwrap());
    cluster.run(&format!("volume create db --size 256M --chunk-size 64M --encrypt --key-file {right}"));
    (cluster, format!("--key-file {right}"), other)
}

/// After this, nothing that a running mount was told of would open the volume.
fn replace_key(cluster: &Cluster, right: &str, other: &str) {
    cluster.run(&format!("volume rekey db {right} --new-key-file {other}"));
    fs::remove_file(cluster.path("right.key")).unwrap();
}

#[test]
fn a_restarted_gateway_needs_no_key_and_a_wrong_one_stops_no_mount() {
    let ((cluster, right, other), data) = (encrypted(), noise());
    let mut mount = Mount::start(&cluster, &format!("--format {right}"));
    mount.save("before", &data).unwrap();
    Mount::begin(&cluster, "--force").ends(false, "no key was given");
    Mount::begin(&cluster, &format!("--force --key-file {other}")).ends(false, "is not the key of db");
    replace_key(&cluster, &right, &other);
    mount.kill_gateway();
    mount.save("after", &data).unwrap();

    cluster.run("snapshot create db@then");
    let mut snapshot =
        Mount::begin_named(as_root(PARVOL), &cluster, "db@then", &format!("--key-file {other}"));
    snapshot.await_words("is mounted at");
    fs::remove_file(other).unwrap();
    snapshot.kill_gateway();
    assert!(snapshot.load("before") == data && snapshot.load("after") == data);
    [&mut snapshot, &mut mount].into_iter().for_each(Mount::stop);
}

#[test]
fn a_standby_checks_its_key_at_once_and_takes_over_although_that_has_changed() {
    let (cluster, right, other) = encrypted();
    let mut first = Mount::begin(
        &cluster,
        &format!(r#"--standby --format {right} -- echo kept >"$0/file"; echo up; exec sleep 600"#),
    );
    first.await_words("up\n");
    Mount::begin(&cluster, &format!("--standby --key-file {other} -- true"))
        .ends(false, "is not the key of db");
    let mut second =
        Mount::begin(&cluster, &format!(r#"--standby {right} -- cat "$0/file"; exec sleep 600"#));
    second.await_words("standing by");
    replace_key(&cluster, &right, &other);
    cluster.run("volume move db");
    second.await_words("kept");
    [&mut first, &mut second].into_iter().for_each(Mount::stop);
}
