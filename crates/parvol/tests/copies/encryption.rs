//! Encrypted volumes and all their copies (C27).

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::harness::{Cluster, Signal, qemu_io, succeed, wait_until};

const SHAPE: &str = "--size 128M --chunk-size 64M";
/// It has a write across a border, single sectors, and holes of each kind within a block.
const WRITES: &[&str] =
    &["write -P 0x5e 63M 2M", "write -P 0x5e 512 3584", "discard 1024 512", "write -z 2048 512"];
const READS: &[&str] = &[
    "read -P 0x5e 63M 2M",
    "read -P 0 0 512",
    "read -P 0x5e 512 512",
    "read -P 0 1024 512",
    "read -P 0x5e 1536 512",
    "read -P 0 2048 512",
    "read -P 0x5e 2560 1536",
    "read -P 0 65M 1M",
];

/// Makes a key, and gives its file.
fn key(cluster: &Cluster, name: &str) -> String {
    let path = cluster.path(&format!("{name}.key"));
    fs::write(&path, succeed(Command::new("openssl").args(["rand", "-hex", "32"]))).unwrap();
    path.display().to_string()
}

#[track_caller]
fn with_attached(cluster: &Cluster, name: &str, options: &str, commands: &[&str]) {
    let mut gateway = cluster.attach(name, options);
    let mut qemu_io = Command::new("qemu-io");
    qemu_io.args((name.contains('@') || options.contains("--read-only")).then_some("-r"));
    succeed(qemu_io.args(["-f", "raw", &gateway.uri]).args(commands.iter().flat_map(|it| ["-c", it])));
    gateway.process.stop();
}

#[track_caller]
fn assert_reads(cluster: &Cluster, name: &str, key: &str) {
    with_attached(cluster, name, &format!("--key-file {key}"), READS);
}

/// A cluster with the volume `db`, which has had [`WRITES`] and then the snapshot `a`, and its key.
fn encrypted(arguments: &str) -> (Cluster, String) {
    let cluster = Cluster::start(arguments);
    let key = key(&cluster, "first");
    cluster.run(&format!("volume create db {SHAPE} --encrypt --key-file {key}"));
    with_attached(&cluster, "db", &format!("--key-file {key}"), WRITES);
    cluster.run("snapshot create db@a");
    (cluster, key)
}

#[track_caller]
fn assert_refused(cluster: &Cluster, command: &str, words: &str) {
    let socket = format!("--socket {}", cluster.path("unused").display());
    let complaint =
        cluster.fail(&format!("{command} {}", if command.starts_with("attach") { &socket } else { "" }));
    assert!(complaint.contains(words), "`{command}` said: {complaint}");
}

/// The files that hold this text, other than keys.
fn files_with(directory: &Path, text: &str) -> String {
    let mut grep = Command::new("grep");
    let found =
        grep.env("LC_ALL", "C").args(["-rlF", "--exclude=*.key", text]).arg(directory).output().unwrap();
    String::from_utf8(found.stdout).unwrap()
}

#[test]
fn only_its_gateways_see_an_encrypted_volume_and_cloning_encrypts_a_plain_one() {
    let (cluster, key) = encrypted("--node-capacity 128M");
    assert_reads(&cluster, "db", &key);
    assert_reads(&cluster, "db@a", &key);
    with_attached(&cluster, "db", &format!("--read-only --key-file {key}"), READS);
    assert!(cluster.run("volume show db").contains("db is encrypted"));
    cluster.wait_healthy();
    cluster.run("volume verify db");
    let (all, pattern) = (cluster.path(""), "\x5e".repeat(32));
    assert_eq!(files_with(&all, &pattern) + &files_with(&all, fs::read_to_string(&key).unwrap().trim()), "");

    cluster.run(&format!("volume create plain {SHAPE}"));
    with_attached(&cluster, "plain", "", WRITES);
    assert!(files_with(&all, &pattern).contains("store"), "the search would find nothing anyway");
    cluster.run("snapshot create plain@a");
    assert_refused(&cluster, "volume clone plain@a sealed --encrypt", "needs a key");
    assert_refused(&cluster, &format!("volume clone plain@a sealed --key-file {key}"), "is not encrypted");
    cluster.run(&format!("volume clone plain@a sealed --encrypt --key-file {key}"));
    assert_refused(&cluster, "attach sealed", "no key was given");
    assert_reads(&cluster, "sealed", &key);
}

#[test]
fn a_wrong_or_missing_key_changes_nothing_and_disturbs_no_owner() {
    let (cluster, right) = encrypted("");
    let (wrong, owner) = (key(&cluster, "wrong"), cluster.attach("db", &format!("--key-file {right}")));
    cluster.run(&format!("volume create plain {SHAPE}"));
    let state = || {
        let volumes = cluster.api().volumes().unwrap().into_iter();
        Vec::from_iter(volumes.map(|it| (it.name, it.epoch, it.owner, it.wrapped_key)))
    };
    let (before, backups) = (state(), cluster.path("backups"));
    for command in
        ["attach db", "attach db --force", "attach db --resume", "attach db --read-only", "attach db@a"]
    {
        assert_refused(&cluster, command, "no key was given");
        assert_refused(&cluster, &format!("{command} --key-file {wrong}"), "is not the key of db");
    }
    for command in [
        "volume clone db@a new".into(),
        "volume clone db@a new --encrypt".into(),
        "volume salvage db new --yes".into(),
        format!("backup create db@a --to file://{}", backups.display()),
        format!("volume rekey db --new-key-file {wrong}"),
        format!("volume create db {SHAPE} --encrypt --if-not-exists"),
    ] {
        assert_refused(&cluster, &format!("{command} --key-file {wrong}"), "is not the key of db");
    }
    for (command, words) in [
        (format!("attach plain --key-file {right}"), "plain is not encrypted"),
        (format!("volume rekey plain --new-key-file {right}"), "plain is not encrypted"),
        (format!("volume create new {SHAPE} --key-file {right}"), "--encrypt"),
        (format!("volume create new {SHAPE} --encrypt"), "needs a key"),
        (format!("volume create new {SHAPE} --encrypt --key-file /dev/null"), "/dev/null is empty"),
        (format!("volume create new {SHAPE} --encrypt --key-file /dev/urandom"), "too long"),
        (format!("volume create new {SHAPE} --encrypt --key-file /absent"), "cannot read the key file"),
        (format!("volume create db {SHAPE} --if-not-exists"), "not what was asked for"),
        (format!("volume create plain {SHAPE} --if-not-exists --encrypt --key-file {right}"), "not what was"),
    ] {
        assert_refused(&cluster, &command, words);
    }
    cluster.run(&format!("volume create db {SHAPE} --if-not-exists --encrypt --key-file {right}"));
    assert!(state() == before && !backups.exists());
    qemu_io(&owner.uri, READS);
}

#[test]
fn a_new_key_disturbs_no_owner_and_outlasts_a_rollback_and_a_loss_of_the_metadata() {
    let (mut cluster, old) = encrypted("");
    let (new, mut owner) = (key(&cluster, "new"), cluster.attach("db", &format!("--key-file {old}")));
    let rekey = format!("volume rekey db --key-file {old} --new-key-file {new}");
    assert!(cluster.run(&rekey).contains("Changed") && cluster.run(&rekey).contains("already"));
    qemu_io(&owner.uri, &[READS, &["write -P 1 0 64k"]].concat());
    owner.process.stop();
    cluster.run("volume rollback db@a --yes");

    cluster.signal("manager", Signal::KILL);
    fs::remove_file(cluster.path("manager.redb")).unwrap();
    cluster.run(&format!("manager recover --config {}", cluster.path("manager.toml").display()));
    cluster.restart("manager");
    wait_until("the manager answers", || cluster.api().volume("db").is_ok());
    assert_refused(&cluster, "attach db", "no key was given");
    assert_refused(&cluster, &format!("attach db --key-file {old}"), "is not the key");
    assert_reads(&cluster, "db", &new);
    assert_reads(&cluster, "db@a", &new);
}

#[test]
fn a_clone_or_a_salvage_needs_no_key_unless_it_is_to_have_a_data_key_of_its_own() {
    let (cluster, first) = encrypted("--tls");
    let id = |name| cluster.json(&format!("volume show {name}"))["wrapped_key"]["id"].clone();
    cluster.run("volume clone db@a clone");
    cluster.wait_healthy();
    cluster.run("volume salvage db salvaged --yes");
    let second = key(&cluster, "second");
    cluster.run(&format!("volume clone db@a anew --encrypt --key-file {first} --new-key-file {second}"));
    assert!(id("clone") == id("db") && id("salvaged") == id("db") && id("anew") != id("db"));
    assert_reads(&cluster, "clone", &first);
    assert_reads(&cluster, "salvaged", &first);
    assert_reads(&cluster, "anew", &second);
}

#[test]
fn an_interrupted_clone_resumes_only_with_the_key_that_it_began_with() {
    let (cluster, key) = encrypted("");
    let command = format!("volume clone db@a new --encrypt --key-file {key}");
    let slowly = &mut cluster.command(&format!("{command} --bandwidth 64K"));
    let mut clone = crate::harness::Process::spawn(slowly, cluster.path("clone.log"));
    wait_until("it has begun", || cluster.api().volume("new").is_ok());
    clone.signal(Signal::KILL);
    clone.wait();
    let begun = cluster.api().volume("new").unwrap().summary;
    assert_refused(&cluster, "volume clone db@a new", "encrypted anew");
    let other = self::key(&cluster, "other");
    assert_refused(&cluster, &format!("{command} --new-key-file {other}"), "is not the key of new");
    cluster.run(&command);
    assert_eq!(cluster.api().volume("new").unwrap().summary.wrapped_key, begun.wrapped_key);
    assert_reads(&cluster, "new", &key);
}

#[test]
fn backups_are_made_without_a_key_and_restore_in_another_cluster_with_the_key_alone() {
    let (cluster, old) = encrypted("");
    let other = Cluster::start("");
    let (url, new) = (format!("file://{}", other.path("backups").display()), key(&cluster, "new"));
    cluster.run(&format!("backup create db@a --to {url}"));
    cluster.run(&format!("volume rekey db --key-file {old} --new-key-file {new}"));
    assert_refused(
        &other,
        &format!("backup restore db@a early --from {url} --key-file {new}"),
        "is not the key",
    );
    assert!(other.api().volumes().unwrap().is_empty());
    with_attached(&cluster, "db", &format!("--key-file {new}"), &["write -P 2 100M 512"]);
    cluster.run("snapshot create db@b");
    let increment = cluster.json(&format!("backup create db@b --to {url}"));
    assert!(increment["base"] == "db@a" && increment["read_bytes"] == 4096, "{increment}");

    other.run(&format!("backup restore db@a as-it-was --from {url} --key-file {old}"));
    other.run(&format!("backup restore db@a by-default --from {url}"));
    other.run(&format!("backup restore db@a with-new-key --from {url} --key-file {new}"));
    other.run(&format!("backup restore db@b later --from {url}"));
    assert_refused(&other, "attach later", "no key was given");
    assert_reads(&other, "as-it-was", &old);
    assert_reads(&other, "with-new-key", &new);
    assert_reads(&other, "by-default", &new);
    let later = [READS, &["read -P 2 100M 512", "read -P 0 104858112 3584"]].concat();
    with_attached(&other, "later", &format!("--key-file {new}"), &later);
}

/// Bugs 2601 to 2603.
#[test]
fn the_new_key_opens_a_backup_from_before_a_rename_when_all_later_ones_are_gone() {
    let (cluster, old) = encrypted("");
    let (url, new) = (format!("file://{}", cluster.path("backups").display()), key(&cluster, "new"));
    let restore = |name: &str, options: &str| {
        cluster.run(&format!("backup restore db@a {name} --from {url} {options}"));
        assert_reads(&cluster, name, &new);
    };
    cluster.run(&format!("backup create db@a --to {url}"));
    cluster.run("volume rename db orders");
    // The key changes while the backup runs, which takes seconds at this rate.
    let slowly = &mut cluster.command(&format!("backup create orders@a --to {url} --bandwidth 512K"));
    let mut backup = crate::harness::Process::spawn(slowly, cluster.path("backup.log"));
    wait_until("it has begun", || cluster.path("backups/orders/records").exists());
    backup.signal(Signal::STOP);
    cluster.run(&format!("volume rekey orders --key-file {old} --new-key-file {new}"));
    let was_too_late = cluster.path("backups/orders/tables").exists();
    backup.signal(Signal::CONT);
    assert!(backup.wait().success());
    if was_too_late {
        println!("the upload had ended before the key changed");
        cluster.run(&format!("backup create orders@a --to {url}"));
    }
    restore("first", "");

    // As release 0.4.0 would have left it.
    fs::remove_dir_all(cluster.path("backups/_keys")).unwrap();
    restore("second", &format!("--key-file {new}"));
    restore("second-by-default", "");
    cluster.run(&format!("backup delete orders@a --from {url} --yes"));
    restore("third", &format!("--key-file {new}"));
}

/// Bug 2764.
#[test]
fn a_restore_of_a_group_is_repeated_after_its_source_has_got_a_new_key() {
    let (cluster, old) = encrypted("");
    let (url, new) = (format!("file://{}", cluster.path("backups").display()), key(&cluster, "new"));
    cluster.run(&format!("volume create wal {SHAPE} --encrypt --key-file {old}"));
    with_attached(&cluster, "wal", &format!("--key-file {old}"), WRITES);
    cluster.run("snapshot create db@b wal@b");
    cluster.run(&format!("backup create db@b --to {url}"));
    let restore = format!("backup restore db@b db2 wal@b wal2 --from {url}");
    let (data, away) = (cluster.path("backups/wal/segments"), cluster.path("away"));
    fs::rename(&data, &away).unwrap();
    assert!(cluster.fail(&format!("{restore} --log error")).contains("wal2 stays unusable"));
    fs::rename(away, data).unwrap();

    for name in ["db", "wal"] {
        cluster.run(&format!("volume rekey {name} --key-file {old} --new-key-file {new}"));
    }
    cluster.run(&format!("backup create db@b --to {url}"));
    assert_refused(&cluster, &format!("{restore} --key-file {new}"), "is not the key of db2");
    let output = cluster.command(&restore).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("db2 is restored already, and keeps"), "{said}");
    assert_reads(&cluster, "db2", &old);
    assert_reads(&cluster, "wal2", &new);
}

#[test]
fn a_command_in_the_configuration_gives_each_volume_its_key() {
    let cluster = Cluster::start("");
    let (path, key) = (cluster.path("client.toml"), key(&cluster, "db"));
    let config = fs::read_to_string(&path).unwrap();
    let configure = |command| fs::write(&path, format!("key_command = {command}\n{config}")).unwrap();
    configure("['openssl', 'rand', '32']");
    assert_refused(&cluster, &format!("volume create db {SHAPE} --encrypt"), "another key each time");
    configure("7");
    assert_refused(&cluster, "volume list", "must be a command line");
    configure("'cat $PARVOL_VOLUME.key'");
    cluster.run(&format!("volume create db {SHAPE} --encrypt"));
    cluster.run(&format!("volume create plain {SHAPE}"));
    for name in ["db", "plain"] {
        with_attached(&cluster, name, "", WRITES);
    }
    assert_reads(&cluster, "db", &key);
    configure("'exit 3'");
    assert_refused(&cluster, "attach db", "exit status: 3");
    assert_reads(&cluster, "db", &key);
}

/// Bug 2605.
#[test]
fn no_manager_presents_a_volume_as_plain_to_a_client_that_has_opened_it_with_its_command() {
    let (cluster, _) = encrypted("");
    let config = fs::read_to_string(cluster.path("client.toml")).unwrap();
    fs::write(cluster.path("host.toml"), format!("key_command = 'cat first.key'\n{config}")).unwrap();
    let host = format!("--config {}", cluster.path("host.toml").display());
    with_attached(&cluster, "db", &host, READS);
    // To that client, this is the same as managers that leave the key out of their answers.
    cluster.run("volume delete db --force --yes");
    cluster.run(&format!("volume create db {SHAPE}"));
    for options in ["", "--force", "--resume", "--read-only"] {
        assert_refused(
            &cluster,
            &format!("attach db {options} {host}"),
            "was encrypted when this host last used it",
        );
    }
    assert_eq!(cluster.api().volume("db").unwrap().summary.epoch.number, 0);

    // Bug 2762. A copy would be noted as plain, and could then be given the name.
    cluster.run("snapshot create db@b");
    let backup = format!("backup create db@b --to file://{}", cluster.path("backups").display());
    for copy in
        ["volume clone db@b new", "volume clone db@b new --encrypt", "volume salvage db new --yes", &backup]
    {
        assert_refused(&cluster, &format!("{copy} {host}"), "was encrypted when this host last used it");
    }
    assert!(cluster.api().volume("new").is_err() && !cluster.path("backups").exists());
    cluster.run("volume delete db --force --yes");
    cluster.run(&format!("volume create db {SHAPE} {host}"));
    with_attached(&cluster, "db", &host, WRITES);
}

/// Bugs 2601, 2602 and 2604.
#[test]
fn keys_outlast_going_back_and_forth_between_the_last_release_and_this_one() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    succeed(Command::new(root.join("scripts/build-version")).arg("0.4.0"));
    let cluster = Cluster::start("");
    let last = parvol_testbed::DevDir::new(root.join("target/versions/parvol-0.4.0"), cluster.path("last"));
    let _dev =
        last.start_all(parvol_testbed::Process::start, "", &cluster.path("last.log")).unwrap().with_grace();
    let in_last = format!("--config {}", last.path("client.toml").display());
    let by_last = |command: String| succeed(&mut last.command(&command));
    let url = format!("file://{}", cluster.path("backups").display());
    let [text, second, third] = ["text", "second", "third"].map(|name| key(&cluster, name));
    fs::write(&text, fs::read_to_string(&text).unwrap() + "\0").unwrap();

    assert_refused(&cluster, &format!("volume create db {SHAPE} --encrypt --key-file {text}"), "is text");
    by_last(format!("volume create db {SHAPE} --encrypt --key-file {text}"));
    cluster.run(&format!("volume create db {SHAPE} --if-not-exists --encrypt --key-file {text} {in_last}"));
    by_last("snapshot create db@a".into());
    by_last(format!("backup create db@a --to {url}"));
    cluster.run(&format!("volume rename db orders {in_last}"));
    cluster.run(&format!("volume rekey orders --key-file {text} --new-key-file {second} {in_last}"));
    by_last(format!("backup create orders@a --to {url}"));
    cluster.run(&format!("backup restore db@a found --from {url} --key-file {second}"));
    cluster.run(&format!("backup delete orders@a --from {url} --yes"));

    by_last(format!("volume rekey orders --key-file {second} --new-key-file {third}"));
    cluster.run(&format!("backup create orders@a --to {url} {in_last}"));
    assert_eq!(by_last(format!("backup list --from {url}")).matches("complete").count(), 2);
    by_last(format!("backup restore orders@a copy --from {url} --key-file {third}"));
    by_last(format!("backup delete orders@a --from {url} --yes"));
    for (name, key) in [("first", text), ("second", second), ("third", third)] {
        cluster.run(&format!("backup restore db@a {name} --from {url} --key-file {key}"));
    }
}

#[test]
fn a_release_without_encryption_can_neither_attach_nor_restore_an_encrypted_volume() {
    let ((cluster, key), binary) = (encrypted(""), crate::harness::release("0.3.0"));
    let last = parvol_testbed::DevDir::new(&binary, cluster.path(""));
    let url = format!("file://{}", cluster.path("backups").display());
    cluster.run(&format!("backup create db@a --to {url}"));
    let attach = format!("attach db --force --socket {}", cluster.path("unused").display());
    for (command, words) in
        [(attach, "level 4"), (format!("backup verify db@a --from {url}"), "backup format 2")]
    {
        let output = last.command(&command).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains(words), "{complaint}");
    }

    let old = parvol_testbed::DevDir::new(binary, cluster.path("old"));
    let _dev =
        old.start_all(parvol_testbed::Process::start, "", &cluster.path("old.log")).unwrap().with_grace();
    let config = format!("--config {}", old.path("client.toml").display());
    for command in
        [format!("volume create db {SHAPE} --encrypt"), format!("backup restore db@a db --from {url}")]
    {
        assert_refused(&cluster, &format!("{command} --key-file {key} {config}"), "needs level 3");
    }
}
