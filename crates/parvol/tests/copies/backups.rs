//! `parvol backup` and `parvol volume clone`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use parvol_testbed::{S3Server, memory_dir};
use serde_json::Value;

use crate::clients::program;
use crate::harness::{Cluster, PARVOL, Process, qemu_io, succeed, wait_until};
use crate::{GIB, MIB};

fn files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn stored_bytes(directory: &Path) -> u64 {
    files(directory).iter().map(|path| path.metadata().unwrap().len()).sum()
}

/// Writes data that does not compress to so many of the region's 16 KiB pages, chosen at random.
fn write_pages(uri: &str, (offset, len): (u64, u64), pages: u64) {
    let script = format!(
        "import nbd, os, random\n\
         disk = nbd.NBD(); disk.connect_uri('{uri}')\n\
         for at in random.sample(range({offset}, {offset} + {len}, 16384), {pages}): disk.pwrite(os.urandom(16384), at)"
    );
    succeed(Command::new("/usr/bin/python3").args(["-c", &script]));
}

#[track_caller]
fn assert_equal((a, a_name): (&Cluster, &str), (b, b_name): (&Cluster, &str)) {
    let mut disks = [a.attach(a_name, ""), b.attach(b_name, "")];
    succeed(program("qemu-img compare -f raw -F raw").args(disks.iter().map(|disk| &disk.uri)));
    disks.iter_mut().for_each(|disk| disk.process.stop());
}

/// A place for backups. Every command gets the variables that keep it to the test's own S3 server.
struct Place {
    url: String,
    dir: PathBuf,
    server: S3Server,
    _temporary: tempfile::TempDir,
}

impl Place {
    fn new(is_s3: bool) -> Self {
        let (server, temporary) = (S3Server::start(), memory_dir("backups").unwrap());
        let dir = if is_s3 { server.bucket_dir() } else { temporary.path().into() }.join("nightly");
        let url = if is_s3 {
            format!("s3://{}/nightly", S3Server::BUCKET)
        } else {
            format!("file://{}", dir.display())
        };
        Self { url, dir, server, _temporary: temporary }
    }

    fn command(&self, cluster: Option<&Cluster>, arguments: &str) -> Command {
        let mut command = Command::new(PARVOL);
        command
            .env_clear()
            .envs(self.server.variables())
            .envs(cluster.map(|it| ("PARVOL_CONFIG", it.path("client.toml"))));
        let flag = if arguments.starts_with("create") { "--to" } else { "--from" };
        command.arg("backup").args(arguments.split(' ')).args([flag, &self.url]);
        command
    }

    #[track_caller]
    fn json(&self, cluster: Option<&Cluster>, arguments: &str) -> Value {
        serde_json::from_str(&succeed(self.command(cluster, arguments).arg("--json"))).unwrap()
    }
}

#[track_caller]
fn fail(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(!status.success(), "{command:?} succeeded");
    String::from_utf8([stdout, stderr].concat()).unwrap()
}

fn back_up_and_restore_elsewhere(place: &Place, arguments: &str, mib: u64) {
    let cluster = Cluster::start(arguments);
    cluster.run("volume create db --size 1100M --chunk-size 64M");
    let disk = cluster.attach("db", "");
    // The data lies across the borders of a chunk and of a segment.
    let (region, pages) = ((GIB - mib * MIB / 2, mib * MIB), mib * 64);
    write_pages(&disk.uri, region, pages);
    qemu_io(&disk.uri, &["write -P 1 512 1536", "write -P 2 8M 1M"]);
    cluster.run("snapshot create db@a");
    assert!(place.json(Some(&cluster), "create db@a")["base"].is_null());
    let full = stored_bytes(&place.dir);
    assert!(full > mib * MIB);

    write_pages(&disk.uri, region, pages / 100);
    qemu_io(&disk.uri, &["discard 8M 512k"]);
    cluster.run("volume resize db --size 1200M");
    wait_until("the owner has the new space", || {
        crate::harness::try_qemu_io(&disk.uri, &["write -P 3 1199M 4k"])
    });
    cluster.run("snapshot create db@b");
    assert_eq!(place.json(Some(&cluster), "create db@b")["base"], "db@a");
    let added = stored_bytes(&place.dir) - full;
    assert!(added < mib * MIB * 3 / 100, "{added} bytes");
    assert_eq!(cluster.json("volume show db")["last_backup"], cluster.json("snapshot list")[1]["created"]);

    assert!(fail(&mut place.command(None, "delete db@a")).contains("add --yes"));
    place.json(None, "delete db@a --yes");
    assert_eq!(place.json(None, "verify db@b")["ok"], true);
    let listed = place.json(None, "list");
    assert_eq!((listed.as_array().unwrap().len(), &listed[0]["name"]), (1, &"db@b".into()));

    let other = Cluster::start("");
    place.json(Some(&other), "restore db@b new");
    assert_equal((&cluster, "db@b"), (&other, "new"));
    assert_eq!(other.json("volume show new")["chunk_size"], 64 * MIB);
    assert!(fail(&mut place.command(Some(&other), "restore db@b new")).contains("exists already"));
    place.json(None, "delete db@b --yes");
    assert_eq!(files(&place.dir), [] as [PathBuf; 0]);
}

#[test]
fn an_incremental_backup_in_a_directory_restores_into_another_cluster() {
    back_up_and_restore_elsewhere(&Place::new(false), "", 64);
}

#[test]
fn so_does_one_in_s3_from_a_cluster_with_tls() {
    back_up_and_restore_elsewhere(&Place::new(true), "--tls", 16);
}

#[test]
fn a_damaged_backup_is_found_and_its_restore_resumes_once_it_is_sound() {
    let (cluster, place) = (Cluster::start(""), Place::new(false));
    cluster.run("volume create db --size 8G");
    qemu_io(&cluster.attach("db", "").uri, &["write -P 1 0 1M", "write -P 2 1G 1M", "write -P 3 7G 1M"]);
    cluster.run("volume detach db --force");
    cluster.run("snapshot create db@a");
    place.json(Some(&cluster), "create db@a");
    let is_last_pack =
        |path: &PathBuf| path.parent().unwrap().ends_with("7") && path.extension().unwrap() == "pack";
    let pack = files(&place.dir).into_iter().find(is_last_pack).unwrap();
    let sound = fs::read(&pack).unwrap();
    fs::write(&pack, [&sound[..sound.len() - 1], &[!sound[sound.len() - 1]]].concat()).unwrap();

    for command in
        [&mut place.command(None, "verify db@a"), &mut place.command(Some(&cluster), "restore db@a new")]
    {
        assert!(fail(command).contains(".pack is damaged"));
    }
    let attach = format!("attach new --socket {}", cluster.path("socket").display());
    for command in [&attach, &format!("{attach} --read-only"), "snapshot create new@a"] {
        assert!(cluster.fail(command).contains("not yet filled from backup db@a"), "{command}");
    }
    assert!(cluster.json("volume show new")["fill"]["filled_bytes"].as_u64().unwrap() >= 2 * GIB);
    fs::write(&pack, sound).unwrap();
    assert_eq!(place.json(Some(&cluster), "restore db@a new")["written_bytes"], MIB);
    assert_equal((&cluster, "db@a"), (&cluster, "new"));
}

#[test]
fn a_backup_and_a_clone_that_are_killed_resume_and_a_backup_without_its_base_snapshot_is_full() {
    let (cluster, place) = (Cluster::start(""), Place::new(false));
    cluster.run("volume create db --size 200G --chunk-size 8G");
    let disk = cluster.attach("db", "");
    // Far apart, or the short read could come second and wait for the bandwidth that the long one uses.
    qemu_io(&disk.uri, &["write -P 1 0 64k"]);
    write_pages(&disk.uri, (199 * GIB, 40 * MIB), 40 * 64);
    cluster.run("snapshot create db@a");
    qemu_io(&disk.uri, &["write -P 2 0 4k"]);

    let mut backup = Process::spawn(
        &mut place.command(Some(&cluster), "create db@a --bandwidth 1M"),
        cluster.path("backup.log"),
    );
    let mut clone = Process::spawn(
        &mut cluster.command("volume clone db@a copy --bandwidth 1M"),
        cluster.path("clone.log"),
    );
    wait_until("both have come some way, and are shown", || {
        let volumes = cluster.json("volume list");
        files(&place.dir).iter().any(|path| path.extension().unwrap() == "index")
            && volumes[0]["fill"]["filled_bytes"].as_u64().is_some_and(|bytes| bytes > 0)
            && volumes[1]["readers"].as_array().unwrap().len() == 2
    });
    [&mut backup, &mut clone].into_iter().for_each(|process| process.kill());
    assert_eq!(place.json(None, "list")[0]["state"], "unfinished");
    assert!(fail(&mut place.command(Some(&cluster), "restore db@a new")).contains("unfinished"));
    assert_eq!(place.json(Some(&cluster), "create db@a")["read_bytes"], 40 * MIB);
    assert_eq!(cluster.json("volume clone db@a copy")["written_bytes"], 40 * MIB);
    assert_equal((&cluster, "db@a"), (&cluster, "copy"));

    cluster.run("snapshot create db@b");
    cluster.run("snapshot delete db@a --yes");
    assert!(place.json(Some(&cluster), "create db@b")["base"].is_null());
    place.json(Some(&cluster), "restore db@b new");
    assert_equal((&cluster, "db@b"), (&cluster, "new"));
}

/// `testing/compat/make-backups` has the writes (C19).
#[test]
fn the_backups_that_each_release_wrote_are_restored() {
    let cluster = Cluster::start("");
    let archives = files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/compat/backups"));
    assert!(!archives.is_empty());
    let a = ["truncate 1100M", "write -P 1 512 5M", "write -P 2 1023M 2M"];
    let c = [
        "write -P 3 1M 4k",
        "write -z 2M 64k",
        "truncate 1200M",
        "write -P 4 1199M 1M",
        "write -P 5 1024M 512",
    ];
    for (number, archive) in archives.iter().enumerate() {
        let (place, expected) = (Place::new(false), cluster.path("expected"));
        fs::create_dir(&place.dir).and_then(|()| fs::write(&expected, "")).unwrap();
        succeed(Command::new("tar").arg("-xf").arg(archive).current_dir(&place.dir));
        for (snapshot, changes) in [("a", &a[..]), ("c", &c)] {
            qemu_io(expected.to_str().unwrap(), changes);
            place.json(Some(&cluster), &format!("restore db@{snapshot} {snapshot}{number}"));
            let disk = cluster.attach(&format!("{snapshot}{number}"), "");
            succeed(program("qemu-img compare -f raw -F raw").arg(&expected).arg(&disk.uri));
            place.json(None, &format!("delete db@{snapshot} --yes"));
        }
        assert_eq!(files(&place.dir), [] as [PathBuf; 0]);
    }
}

/// Runs the nightly block of the manual with a `date` that gives this day, and says whether it succeeded.
fn run_nightly(cluster: &Cluster, place: &Place, day: u32) -> bool {
    let page = include_str!("../../../../docs/backups.md").split_once("every night\n").unwrap().1;
    let recipe = page.split_once("```sh").unwrap().1.split_once("```").unwrap().0;
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("date() {{ echo 202701{day:02}; }} {recipe}")]);
    shell.env("PATH", format!("{}:/usr/bin:/bin", Path::new(PARVOL).parent().unwrap().display()));
    shell.env("PARVOL_CONFIG", cluster.path("client.toml")).env("VOLUME", "db").env("URL", &place.url);
    shell.status().unwrap().success()
}

/// Bugs 740 and 749.
#[test]
fn the_nightly_recipe_keeps_seven_complete_backups_and_those_of_another_cluster() {
    let ([other, cluster], place) = ([(); 2].map(|()| Cluster::start("")), Place::new(false));
    [&other, &cluster].into_iter().for_each(|it| _ = it.run("volume create db --size 64M"));
    assert!(run_nightly(&other, &place, 1));
    cluster.run("snapshot create db@before-upgrade");
    (2..=8).for_each(|day| assert!(run_nightly(&cluster, &place, day)));
    let (tables, aside) = (place.dir.join("db/tables"), place.dir.join("db/aside"));
    fs::rename(&tables, &aside).and_then(|()| fs::write(&tables, "in the way")).unwrap();
    (9..=14).for_each(|day| assert!(!run_nightly(&cluster, &place, day)));
    fs::remove_file(&tables).and_then(|()| fs::rename(&aside, &tables)).unwrap();
    assert!(run_nightly(&cluster, &place, 15));

    let names = |list: Value, state: &str| {
        let wanted = list.as_array().unwrap().iter().filter(|it| it["state"] == state);
        BTreeSet::from_iter(wanted.map(|it| it["name"].as_str().unwrap().to_owned()))
    };
    let kept = [1, 3, 4, 5, 6, 7, 8, 15].map(|day| format!("db@202701{day:02}"));
    assert_eq!(names(place.json(None, "list"), "complete"), kept.into());
    assert_eq!(Vec::from_iter(names(cluster.json("snapshot list"), "ready")), ["20270115", "before-upgrade"]);
    assert!(fail(&mut place.command(Some(&cluster), "prune db --keep 1")).contains("add --yes"));
    assert!(fail(&mut place.command(Some(&cluster), "prune db --keep 0 --yes")).contains("--keep"));
    let unset_variable = "prune db --keep 9 --snapshots --prefix= --yes";
    assert!(fail(&mut place.command(Some(&cluster), unset_variable)).contains("--prefix"));
}

/// Bug 759. The second server would serve what a proxy is sent.
#[test]
fn a_backup_to_loopback_goes_through_no_proxy() {
    let (cluster, place, proxy) = (Cluster::start(""), Place::new(true), S3Server::start());
    cluster.run("volume create db --size 64M");
    cluster.run("snapshot create db@a");
    let (_, proxy_url) = proxy.variables().into_iter().find(|(name, _)| name == "AWS_ENDPOINT_URL").unwrap();
    for variable in ["http_proxy", "ALL_PROXY", "AWS_PROXY_URL"] {
        let mut create = place.command(Some(&cluster), "create db@a");
        succeed(
            create.env_remove("AWS_PROXY_URL").env_remove("AWS_PROXY_EXCLUDES").env(variable, &proxy_url),
        );
        assert_eq!(files(&proxy.bucket_dir()), [] as [PathBuf; 0], "{variable}");
    }
}

#[test]
fn mistakes_get_one_sentence_and_leave_nothing() {
    let (cluster, place) = (Cluster::start(""), Place::new(true));
    cluster.run("volume create db --size 64M");
    cluster.run("snapshot create db@a");
    let refuses = |command: &mut Command, words: &str| {
        let said = fail(command);
        assert!(said.contains(words) && said.lines().count() == 1, "{said}");
    };
    refuses(&mut place.command(Some(&cluster), "create db"), "VOLUME@SNAPSHOT");
    refuses(&mut place.command(Some(&cluster), "create db@other"), "snapshot");
    refuses(&mut place.command(Some(&cluster), "create db@a --bandwidth 1K"), "at least 64K");
    refuses(place.command(Some(&cluster), "create db@a").env_remove("AWS_ACCESS_KEY_ID"), "no credentials");
    refuses(
        place.command(Some(&cluster), "create db@a").env("AWS_SECRET_ACCESS_KEY", "wrong"),
        "SignatureDoesNotMatch",
    );
    refuses(&mut place.command(Some(&cluster), "restore db@a new"), "there is no backup db@a");
    refuses(&mut place.command(None, "delete db@a --yes"), "there is no backup db@a");
    refuses(&mut cluster.command("volume clone db@a db"), "exists already");
    refuses(&mut cluster.command("volume clone db@other new"), "snapshot");
    assert_eq!((files(&place.dir).len(), cluster.json("volume list").as_array().unwrap().len()), (0, 1));
}
