//! Servers with several disks: each disk fails, hangs, is replaced or is added by itself, under a checked load.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;

use serde_json::{Value, json};

use crate::clients::Load;
use crate::devices::{Device, format, without_node_3};
use crate::harness::{Attachment, Cluster, Process, Signal, free_port, wait_until};
use crate::space_and_failure::{FileSystem, start_node_3};

const TWO_DISKS: &str = "--disks 2 --node-capacity 200M";

impl Cluster {
    /// Reloads server 3, and waits until it has logged these words once more.
    #[track_caller]
    fn reload(&self, words: &str) {
        let count = || self.log("node-3").matches(words).count();
        let before = count();
        self.signal("node-3", Signal::HUP);
        wait_until(words, || count() > before);
    }

    /// Reloads server 3 with one key changed, which it must refuse for this reason, and puts its file back.
    #[track_caller]
    fn refuses_reload(&self, key: &str, value: &str, reason: &str) {
        let before = fs::read(self.path("node-3.toml")).unwrap();
        self.reconfigure("node-3", "node-3", &[(key, value.into())]);
        let old_bytes = self.log("node-3").len();
        self.reload("reloaded: ");
        let log = &self.log("node-3")[old_bytes..];
        assert!(log.contains("nothing was reloaded") && log.contains(reason), "{key}: {log}");
        fs::write(self.path("node-3.toml"), before).unwrap();
    }

    /// Makes the path `link` lead to `target`.
    fn point_link_at(&self, target: &str) {
        fs::remove_file(self.path("link")).ok();
        symlink(target, self.path("link")).unwrap();
    }

    fn node(&self, id: u64) -> Value {
        let nodes = self.json("node list");
        nodes.as_array().unwrap().iter().find(|node| node["id"] == id).cloned().unwrap_or_default()
    }

    /// Runs node 3 on a new loop device.
    fn replace_disk(&self, image: &str) -> Device {
        let device = Device::attach(self, "node-3", image);
        format(self, "node-3", "3");
        self.reload("node 3 listens");
        device
    }

    fn start_load(&self) -> (Attachment, Load) {
        self.run("volume create db --size 384M --chunk-size 64M");
        let attachment = self.attach("db", "");
        let load = Load::start(self, &attachment);
        self.wait_healthy();
        (attachment, load)
    }

    /// Nothing was lost, each chunk is on three servers, and the second disk of server 3 was started only once.
    #[track_caller]
    fn finish(&self, (attachment, mut load): (Attachment, Load)) {
        self.wait_healthy();
        load.wait_for_progress();
        load.stop();
        load.check(&attachment);
        self.run("volume verify db");
        for chunk in self.json("volume show db")["chunks"].as_array().unwrap() {
            let servers = chunk["replicas"].as_array().unwrap().iter().map(|id| id.as_u64().unwrap() % 10);
            assert_eq!(BTreeSet::from_iter(servers), [1, 2, 3].into(), "{chunk}");
        }
        assert_eq!(self.node(10003)["state"], "up");
        assert_eq!(self.log("node-3").matches("node 10003 listens").count(), 1);
    }
}

/// Bug 866. A process that is stuck in a hung disk keeps its ports.
#[test]
fn a_server_runs_while_its_metrics_port_is_taken_and_opens_it_later() {
    let cluster = without_node_3();
    let taken = std::net::TcpListener::bind(("127.0.0.1", cluster.configure_metrics("node-3"))).unwrap();
    let address = taken.local_addr().unwrap();
    let node = start_node_3(&cluster);
    wait_until("it waits for the port", || node.log().contains("waiting to serve metrics"));
    wait_until("it is up", || cluster.node(3)["state"] == "up");
    drop(taken);
    wait_until("it has the port", || node.log().contains(&format!("serving metrics on {address}")));
}

fn fail_and_replace_a_disk(arguments: &str) {
    let cluster = Cluster::start(&format!("{TWO_DISKS} {arguments}"));
    let device = cluster.replace_disk("image");
    let (attachment, mut load) = cluster.start_load();
    assert_ne!(cluster.node(3)["replicas"], 0);

    device.run("blockdev --setro $0");
    wait_until("the disk has failed", || cluster.log("node-3").contains("node 3 has ended"));
    device.run("blockdev --setrw $0");
    load.wait_for_progress();
    cluster.wait_for_status("one node is down", |it| it["nodes"]["down"] == 1 && it["nodes"]["up"] == 5);
    wait_until("status blames the disk", || cluster.run("status").contains("the other disks of node-3 run"));
    cluster.reload("it was retired");

    format(&cluster, "node-3", "3 --force");
    cluster.reload("node 3 listens");
    cluster.finish((attachment, load));
    wait_until("the new disk has replicas", || cluster.node(3)["replicas"] != 0);
}

#[test]
fn a_disk_fails_and_is_replaced_while_its_server_runs() {
    fail_and_replace_a_disk("");
}

#[test]
fn a_disk_fails_and_is_replaced_under_tls() {
    fail_and_replace_a_disk("--tls");
}

/// The device is a file in a frozen file system, so its writes never end.
#[test]
fn a_disk_is_replaced_while_it_still_hangs() {
    let cluster = Cluster::start(TWO_DISKS);
    let small = FileSystem::make(&cluster, "400M", "ext4");
    let _hung = cluster.replace_disk("small/image");
    // Declared last, so that a failure thaws the file system before anything waits for it.
    let small = small;
    let (attachment, mut load) = cluster.start_load();
    small.run("fsfreeze --freeze $0");
    cluster.wait_for_status("its replicas fall behind", |status| status["health"] == "degraded");
    load.wait_for_progress();

    fs::create_dir(cluster.path("new")).unwrap();
    cluster.reconfigure("node-3", "node-3", &[("data", "new".into())]);
    cluster.reload("node 3 listens");
    assert!(cluster.log("node-3").contains("is left behind as hung"));
    cluster.wait_healthy();

    let revision = cluster.node(3)["revision"].as_u64().unwrap();
    small.run("fsfreeze --unfreeze $0");
    wait_until("the old thread ends", || cluster.log("node-3").matches("node 3 has stopped").count() == 2);
    assert_eq!(cluster.node(3)["state"], "up");
    assert_eq!(cluster.node(3)["revision"], revision, "the old disk has reported as the node");
    cluster.finish((attachment, load));
}

/// Bug 825. The second device has the same label, as another path to that disk would.
#[test]
fn a_disk_that_a_hung_thread_still_has_is_refused_under_another_name() {
    let cluster = Cluster::start(TWO_DISKS);
    let small = FileSystem::make(&cluster, "400M", "ext4");
    let hung = cluster.replace_disk("small/image");
    hung.run(&format!("cp --sparse=always $0 {}", cluster.path("alias").display()));
    let _alias = Device::attach(&cluster, "node-3", "alias");
    // Declared last, so that a failure thaws the file system before anything waits for it.
    let small = small;
    let _load = cluster.start_load();
    small.run("fsfreeze --freeze $0");
    cluster.wait_for_status("its replicas fall behind", |status| status["health"] == "degraded");
    cluster.reload("under another name");
    small.run("fsfreeze --unfreeze $0");
}

/// Bug 1010. The kernel goes on with a write after its process has ended.
#[test]
fn a_disk_is_refused_under_another_name_until_a_dead_servers_last_write_has_ended() {
    for signal in [Signal::KILL, Signal::TERM] {
        let mut cluster = Cluster::start(TWO_DISKS);
        let small = FileSystem::make(&cluster, "400M", "ext4");
        let hung = cluster.replace_disk("small/image");
        hung.run(&format!("cp --sparse=always $0 {}", cluster.path("alias").display()));
        let _alias = Device::attach(&cluster, "node-3", "alias");
        // Declared last, so that a failure thaws the file system before anything waits for it.
        let small = small;
        let _load = cluster.start_load();
        small.run("fsfreeze --freeze $0");
        cluster.wait_for_status("its replicas fall behind", |status| status["health"] == "degraded");
        cluster.signal("node-3", signal);

        let old_bytes = cluster.log("node-3").len();
        cluster.restart("node-3");
        let says = |words| cluster.log("node-3")[old_bytes..].contains(words);
        wait_until("it starts or fails", || says("node 3 listens") || says("node 3 has ended"));
        assert!(says("under another name"), "{}", cluster.log("node-3"));
        assert!(cluster.refuses("format 3 --force", "node-3").contains("under another name"));
        small.run("fsfreeze --unfreeze $0");
        cluster.reload("node 3 listens");
    }
}

/// Bug 826.
#[test]
fn a_reload_with_a_mistake_in_any_key_stops_no_node() {
    let cluster = Cluster::start(TWO_DISKS);
    let (path, taken) = (cluster.path("node-3.toml"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let before = fs::read_to_string(&path).unwrap();
    for (key, value, reason) in [
        ("capacity", "2".into(), "capacity"),
        ("capacity", "1000T".into(), "capacity"),
        ("listen", taken.local_addr().unwrap().to_string().into(), "`listen` cannot be"),
        ("data", "/dev/parvol-missing".into(), "there is no such device"),
        ("data", "node-3.toml".into(), "not a directory or a block device"),
        ("data", "node-2".into(), "in use"),
        ("id", 33.into(), "belongs to node 3"),
    ] {
        fs::write(&path, &before).unwrap();
        cluster.reconfigure("node-3", "node-3", &[(key, value)]);
        cluster.reload("nothing was reloaded");
        let log = cluster.log("node-3");
        assert!(log.rsplit("nothing was reloaded").next().unwrap().contains(reason), "{key}: {log}");
    }
    assert!(!cluster.log("node-3").contains("has stopped"));
}

/// Bug 1013.
#[test]
fn a_reload_restarts_no_node_on_a_credential_that_its_peers_would_refuse() {
    let cluster = Cluster::start("--tls --node-capacity 200M");
    let tls = cluster.path("tls").display().to_string();
    cluster.run(&format!("tls init {tls}/other"));
    cluster.run(&format!("tls issue node 3 --authority {tls}/other --out {tls}/node-3"));
    cluster.refuses_reload("capacity", "300M", "another authority");

    cluster.run(&format!("tls issue node 3 --authority {tls}/authority --out {tls}/revoked"));
    cluster.run(&format!("tls revoke {tls}/revoked"));
    for file in fs::read_dir(cluster.path("tls/revoked")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), cluster.path("tls/node-3").join(file.file_name())).unwrap();
    }
    wait_until("the node has heard", || cluster.log("node-3").contains("revoked"));
    cluster.refuses_reload("capacity", "300M", "has been revoked");

    let text = fs::read_to_string(cluster.path("node-3.toml")).unwrap();
    fs::write(cluster.path("node-3.toml"), text.replace("credential =", "# credential =")).unwrap();
    cluster.refuses_reload("capacity", "300M", "TLS on or off");
    assert!(!cluster.log("node-3").contains("has stopped"));
}

/// Bug 1014, as are the next three.
#[test]
fn a_reload_does_not_move_a_node_to_a_missing_directory() {
    let cluster = Cluster::start(TWO_DISKS);
    cluster.refuses_reload("data", "ndoe-3", "does not exist");
    assert!(!cluster.path("ndoe-3").exists());
}

#[test]
fn a_reload_does_not_move_a_node_to_an_unfinished_copy() {
    let cluster = Cluster::start(TWO_DISKS);
    fs::create_dir(cluster.path("copy")).unwrap();
    fs::write(cluster.path("copy/store"), &fs::read(cluster.path("node-3/store")).unwrap()[..9 << 20])
        .unwrap();
    cluster.refuses_reload("data", "copy", "bytes");
}

#[test]
fn a_reload_does_not_move_a_node_to_an_address_where_its_port_is_taken() {
    let cluster = Cluster::start(&format!("{TWO_DISKS} --tls"));
    let port = |id| cluster.node(id)["address"].as_str().unwrap().rsplit(':').next().unwrap().to_owned();
    let taken = format!("127.0.0.2:{}", port(3));
    let _taken = std::net::TcpListener::bind(&taken).unwrap();
    cluster.reconfigure("node-3", "node-3", &[("advertise", taken.as_str().into())]);
    for listen in [taken, format!("0.0.0.0:{}", port(3)), format!("0.0.0.0:{}", port(10003))] {
        cluster.refuses_reload("listen", &listen, "`listen` cannot be");
    }
}

#[test]
fn a_reload_leaves_a_node_running_whose_link_now_leads_to_a_blank_device() {
    let cluster = Cluster::start(TWO_DISKS);
    symlink("node-3", cluster.path("link")).unwrap();
    cluster.reconfigure("node-3", "node-3", &[("data", "link".into())]);
    cluster.reload("node 3 listens");
    let blank = Device::attach(&cluster, "spare", "image");
    fs::remove_file(cluster.path("link")).unwrap();
    symlink(&blank.path, cluster.path("link")).unwrap();
    cluster.reload("parvol node format");
    assert_eq!(cluster.log("node-3").matches("node 3 has stopped").count(), 1);
    format(&cluster, "node-3", "3");
    cluster.reload("node 3 listens");
}

/// Bug 1321, as are the next five.
#[test]
fn a_reload_leaves_a_node_running_whose_directory_has_been_renamed() {
    let cluster = Cluster::start(TWO_DISKS);
    fs::rename(cluster.path("node-3"), cluster.path("moved")).unwrap();
    cluster.reload("node 3 stays on its old disk");
    cluster.refuses_reload("capacity", "300M", "does not exist");
    assert!(!cluster.path("node-3").exists() && !cluster.log("node-3").contains("has stopped"));
}

#[test]
fn a_reload_does_not_move_a_node_to_a_read_only_device() {
    let cluster = Cluster::start(TWO_DISKS);
    let device = Device::attach(&cluster, "spare", "image");
    format(&cluster, "spare", "3");
    device.run("blockdev --setro $0");
    cluster.reconfigure("spare", "node-3", &[]);
    cluster.reload("reloaded: ");
    device.run("blockdev --setrw $0");
    assert!(cluster.log("node-3").split_once("nothing was reloaded").unwrap().1.contains("read-only"));
}

#[test]
fn a_reload_does_not_move_a_node_to_a_sparse_copy_that_does_not_fit() {
    let cluster = Cluster::start(TWO_DISKS);
    let small = FileSystem::make(&cluster, "40M", "ext4");
    cluster.reconfigure("node-3", "spare", &[("data", "spare".into()), ("initial_size", "100M".into())]);
    format(&cluster, "spare", "3");
    small.run(&format!("cp --sparse=always {} $0", cluster.path("spare/store").display()));
    cluster.refuses_reload("data", "small", "no room");
}

/// Only the start finds that another process has that disk under another name.
#[test]
fn a_server_of_one_disk_outlives_a_reload_whose_node_cannot_start() {
    let cluster = Cluster::start("--node-capacity 200M");
    let device = Device::attach(&cluster, "spare", "image");
    format(&cluster, "spare", "3");
    device.run(&format!("cp --sparse=always $0 {}", cluster.path("alias").display()));
    let address = || format!("127.0.0.1:{}", free_port());
    let alone = [("listen", address().into()), ("managers", vec![address()].into())];
    cluster.reconfigure("spare", "spare", &alone);
    let mut run = cluster.command(&format!("node run --config {}", cluster.path("spare.toml").display()));
    let holder = Process::spawn(&mut run, cluster.path("spare.log"));
    wait_until("it has the disk", || holder.log().contains("node 3 listens"));

    let _alias = Device::attach(&cluster, "node-3", "alias");
    cluster.reload("node 3 has ended, and stays down");
    cluster.reconfigure("node-3", "node-3", &[("data", "node-3".into())]);
    cluster.reload("node 3 listens");
}

#[test]
fn a_second_reload_leaves_a_disk_to_the_check_that_is_under_way() {
    let cluster = Cluster::start(TWO_DISKS);
    cluster.point_link_at("node-3");
    cluster.reconfigure("node-3", "node-3", &[("data", "link".into())]);
    cluster.reload("node 3 listens");
    let small = FileSystem::make(&cluster, "400M", "ext4");
    small.run("fsfreeze --freeze $0");
    cluster.point_link_at("small");
    cluster.reload("reloaded: ");
    cluster.reload("an earlier reload is still checking");
    small.run("fsfreeze --unfreeze $0");
    wait_until("it has moved", || cluster.log("node-3").matches("node 3 listens").count() == 3);
}

#[test]
fn a_reload_notices_a_link_that_changed_while_its_node_was_opening() {
    let mut cluster = Cluster::start(TWO_DISKS);
    let small = FileSystem::make(&cluster, "400M", "ext4");
    cluster.point_link_at("small");
    cluster.reconfigure("node-3", "node-3", &[("data", "link".into())]);
    cluster.reload("node 3 listens");
    cluster.signal("node-3", Signal::TERM);
    small.run("fsfreeze --freeze $0");
    cluster.restart("node-3");
    let starts = |id| cluster.log("node-3").matches(&format!("node {id} listens")).count();
    wait_until("the other node runs", || starts(10003) == 2);
    fs::create_dir(cluster.path("new")).unwrap();
    cluster.point_link_at("new");
    small.run("fsfreeze --unfreeze $0");
    wait_until("it runs on the old disk", || starts(3) == 3);
    cluster.reload("reloaded: ");
    wait_until("it moves", || cluster.path("new/store").exists());
}

#[test]
fn a_reload_notices_a_new_disk_in_the_old_place() {
    let cluster = Cluster::start(TWO_DISKS);
    let load = cluster.start_load();
    fs::remove_dir_all(cluster.path("node-3")).unwrap();
    fs::create_dir(cluster.path("node-3")).unwrap();
    cluster.reload("holds 0 replicas");
    cluster.finish(load);
}

#[test]
fn a_disk_is_added_once_the_credential_names_it_and_is_taken_out_again() {
    let cluster = Cluster::start(&format!("{TWO_DISKS} --tls"));
    let load = cluster.start_load();
    let (path, port) = (cluster.path("node-3.toml"), free_port());
    let before = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{before}[[disk]]\nid = 73\n")).unwrap();
    cluster.reload("nothing was reloaded: correct line");
    fs::write(&path, format!("{before}[[disk]]\nid = 73\nlisten = '127.0.0.1:{port}'\ndata = 'new'\n"))
        .unwrap();
    cluster.reload("`parvol tls issue node 3 73 10003`");

    let tls = cluster.path("tls").display().to_string();
    cluster.run(&format!("tls issue node 3 73 10003 --authority {tls}/authority --out {tls}/node-3"));
    cluster.reload("node 73 listens");
    cluster.run("node drain 3");
    assert_ne!(cluster.node(73)["replicas"], 0);

    cluster.run("node remove 73");
    fs::write(&path, before).unwrap();
    cluster.reload("node 73 has stopped");
    cluster.finish(load);
}

#[test]
fn a_server_starts_without_a_missing_disk_and_takes_it_back_later() {
    let mut cluster = Cluster::start(TWO_DISKS);
    let (mut attachment, mut load) = cluster.start_load();
    load.stop();
    attachment.process.stop();
    cluster.stop();
    let metrics = format!("127.0.0.1:{}", free_port());
    let changes = [("data", "/dev/parvol-missing".into()), ("metrics", metrics.as_str().into())];
    cluster.reconfigure("node-3", "node-3", &changes);
    cluster.start_again("");
    assert!(cluster.log("dev").contains("there is no such device"), "{}", cluster.log("dev"));
    let shows = |series: &str| {
        let mut page = ureq::get(format!("http://{metrics}/metrics")).call().unwrap();
        page.body_mut().read_to_string().unwrap().contains(series)
    };
    wait_until("the other disk is measured", || shows("parvol_node_replicas{node=\"10003\"} 3"));
    assert!(shows("parvol_node_running{node=\"3\"} 0"));

    cluster.reconfigure("node-3", "node-3", &[("data", "node-3".into())]);
    cluster.reload("node 3 listens");
    wait_until("both are measured", || shows("parvol_node_running{node=\"3\"} 1"));
    cluster.wait_healthy();
    load.check(&cluster.attach("db", ""));
}

#[test]
fn a_cluster_gains_disks_and_outlasts_the_loss_of_a_whole_server() {
    let mut cluster = Cluster::start("--tls --node-capacity 200M");
    cluster.reload("reloaded: this server runs node 3");
    cluster.stop();
    cluster.start_again("--disks 3");
    assert_eq!(cluster.json("status")["nodes"]["up"], 9);
    let (attachment, mut load) = cluster.start_load();
    cluster.signal("node-2", Signal::KILL);
    load.wait_for_progress();
    wait_until("status blames the server", || cluster.run("status").contains("All 3 nodes of host node-2"));
    assert!(!cluster.run("status").contains("the other disks"));
    cluster.restart("node-2");
    cluster.finish((attachment, load));
}

#[test]
fn a_server_is_drained_wholly_or_not_at_all() {
    let cluster = Cluster::start(&format!("{TWO_DISKS} --nodes 4"));
    let list = cluster.run("node list");
    let ids: Vec<_> = list.lines().filter_map(|line| line.split_whitespace().next()).collect();
    assert_eq!(ids[1..5], ["1", "10001", "2", "10002"]);
    let load = cluster.start_load();
    assert!(cluster.fail("node drain --host nowhere").contains("no node has the host"));
    let drained = cluster.json("node drain --host node-4");
    assert_eq!(drained, json!([{"id": 4, "replicas": 0}, {"id": 10004, "replicas": 0}]));
    assert!(cluster.fail("node drain --host node-3").contains("add a node first"));
    assert_eq!(cluster.node(3)["state"], "up");
    cluster.finish(load);
    cluster.run("node resume 4 10004");
    assert_eq!(cluster.node(10004)["state"], "up");
}

#[test]
fn a_chunk_is_not_kept_twice_by_one_process_even_where_hosts_may_be_shared() {
    let mut cluster = Cluster::start(TWO_DISKS);
    cluster.signal("manager", Signal::TERM);
    cluster.reconfigure("manager", "manager", &[("allow_shared_hosts", true.into())]);
    cluster.restart("manager");
    cluster.wait_for_status("all report", |status| status["nodes"]["up"] == 6);
    cluster.run("node remove 3");
    cluster.run("node remove 10003");
    assert!(cluster.fail("volume create db --size 64M").contains("three nodes on distinct hosts"));
}

/// Only moving disks by hand brings that about. A snapshot of the machine would restore both of them.
#[test]
fn two_disks_of_one_process_do_not_prove_that_it_has_run_without_a_break() {
    let mut cluster = Cluster::start("--node-capacity 200M");
    cluster.run("volume create db --size 64M --chunk-size 64M");
    cluster.wait_healthy();
    ["node-1", "node-2", "node-3"].iter().for_each(|name| cluster.signal(name, Signal::TERM));
    let mut moved: toml::Table = fs::read_to_string(cluster.path("node-2.toml")).unwrap().parse().unwrap();
    moved.retain(|key, _| ["id", "listen", "data"].contains(&key));
    cluster.reconfigure("node-3", "node-3", &[("disk", vec![moved].into())]);
    cluster.restart("node-3");
    cluster.wait_for_status("the two have had time to meet", |status| {
        let is_long_down = |seconds| status["problems"].to_string().contains(&format!("down for {seconds}s"));
        status["nodes"]["up"] == 2 && (4..60).any(is_long_down)
    });
    assert!(cluster.fail("node trust 3").contains("reaches none of its peers"));
    cluster.restart("node-1");
    cluster.first_leader("db");
}

#[test]
fn mistakes_in_a_servers_file_or_a_format_change_nothing() {
    let mut cluster = Cluster::start(TWO_DISKS);
    cluster.stop();
    let server: toml::Table = fs::read_to_string(cluster.path("node-3.toml")).unwrap().parse().unwrap();
    for key in ["id", "listen", "data"] {
        let mut disks = server["disk"].clone();
        disks[0][key] = server[key].clone();
        cluster.reconfigure("node-3", "wrong", &[("disk", disks)]);
        assert!(cluster.refuses("run", "wrong").contains(&format!("the same `{key}`")));
    }

    let stored = fs::read(cluster.path("node-10003/store")).unwrap();
    fs::remove_file(cluster.path("node-3/store")).unwrap();
    assert!(cluster.refuses("format --force", "node-3").contains("name those to format, among 3,10003"));
    assert!(cluster.refuses("format 4", "node-3").contains("no node 4"));
    assert!(cluster.refuses("format", "node-3").contains("holds the store of node 10003"));
    assert_eq!(cluster.path("node-3/store").metadata().unwrap().len(), 0);
    let formatted =
        |ids| cluster.json(&format!("node format {ids} --config {}", cluster.path("node-3.toml").display()));
    assert_eq!(formatted("3")["node"], 3);
    assert!(fs::read(cluster.path("node-10003/store")).unwrap() == stored);
    assert_eq!(formatted("3 10003 --force")[1]["node"], 10003);
}
