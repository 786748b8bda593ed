//! A running cluster, driven by clients that we did not write.

mod clients;
mod harness;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use clients::{Load, fio, program, script};
use harness::{Attachment, Cluster, Process, Signal, as_root, succeed, wait_until};
use parvol_types::limits::MIB;
use parvol_workers::Policy;
use rand::RngCore;
use rustix::process::Pid;
use serde_json::{Value, json};

const SIZE: u64 = 192 * MIB;

fn three_chunks(options: &str) -> (Cluster, Attachment) {
    let cluster = Cluster::start("");
    cluster.run("volume create disk --size 192M --chunk-size 64M");
    let disk = cluster.attach("disk", options);
    (cluster, disk)
}

#[test]
fn fio_reads_back_what_it_wrote() {
    let (cluster, disk) = three_chunks("");
    fio(&cluster, &disk, "--rw=randwrite --bsrange=512-256k --iodepth=64 --offset=32m --size=64m");
    fio(&cluster, &disk, "--rw=write --bs=3m --iodepth=4 --offset=110m --size=36m");
    cluster.run("volume verify disk");
}

/// A busy machine only makes fio slower, so no lower bound on the rate is asserted.
#[test]
fn fio_gets_no_more_than_the_limits_of_a_running_attachment_and_of_the_next() {
    let (cluster, mut disk) = three_chunks("");
    let time = |disk: &Attachment, arguments| {
        let start = Instant::now();
        fio(&cluster, disk, arguments);
        start.elapsed()
    };
    assert!(cluster.fail("volume set disk --bandwidth 100").contains("at least 64K"));
    cluster.run("volume set disk --iops 64");
    // The gateway hears of the limit no later than of this growth, which a client can see.
    cluster.run("volume resize disk --size 256M");
    let size = || succeed(program("nbdinfo --size").arg(&disk.uri));
    wait_until("the gateway has heard", || size().trim() == (256 * MIB).to_string());
    // 256 requests, less the last one and two full buckets.
    assert!(time(&disk, "--rw=randwrite --bs=4k --iodepth=16 --size=512k") >= Duration::from_millis(3700));

    cluster.run("volume set disk --bandwidth 2M");
    assert!(cluster.run("volume show disk").contains("disk is limited to 64 IOPS and 2M a second."));
    disk.process.stop();
    let disk = cluster.attach("disk", "");
    // 8 MiB, less the last request and a full bucket.
    assert!(time(&disk, "--rw=write --bs=1m --iodepth=4 --size=4m") >= Duration::from_millis(3400));

    cluster.run("volume set disk --iops 0 --bandwidth 0");
    assert_eq!(cluster.json("volume show disk")["limits"], json!({"iops": 0, "bandwidth": 0}));
}

#[test]
fn several_jobs_of_fio_write_to_a_shared_export() {
    let (cluster, disk) = three_chunks("--shared");
    succeed(program("nbdinfo --can multi-conn").arg(&disk.uri));
    fio(&cluster, &disk, "--rw=randrw --bs=16k --iodepth=16 --numjobs=4 --size=8m --offset_increment=41m");
    cluster.run("volume verify disk");
}

#[test]
fn a_stream_of_bulk_moves_to_worker_threads_outlives_its_leader_and_leaves_no_thread_behind() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 64M");
    let disk = cluster.attach("disk", "");
    let leader = format!("node-{}", cluster.first_leader("disk"));
    let pids = || (1..=3).filter_map(|node| cluster.pid(&format!("node-{node}"))).chain([disk.process.pid()]);
    let has_worker = |pid: Pid| {
        let mut threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).unwrap().flatten();
        threads.any(|thread| fs::read(thread.path().join("comm")).is_ok_and(|name| name == b"net-worker\n"))
    };
    let has_cores = Policy::for_this_machine().process_threads > 0;
    thread::scope(|scope| {
        let fault = scope.spawn(|| {
            wait_until("a worker starts", || has_worker(cluster.pid(&leader).unwrap()) == has_cores);
            cluster.signal(&leader, Signal::KILL);
        });
        let mut is_last = false;
        while !is_last {
            is_last = fault.is_finished();
            fio(&cluster, &disk, "--rw=randwrite --bsrange=4k-4m --iodepth=32 --randrepeat=0 --loops=3");
        }
    });
    wait_until("the workers end", || !pids().any(has_worker));
}

#[test]
fn a_client_that_half_closes_its_socket_gets_every_reply() {
    let (_cluster, disk) = three_chunks("");
    succeed(script("half_close.py").arg(&disk.socket));
}

/// Gives the port too.
fn three_chunks_over_tcp(options: &str) -> (Cluster, Process, String) {
    let cluster = Cluster::start("");
    cluster.run("volume create disk --size 192M --chunk-size 64M");
    let (gateway, port) = listen(&cluster, &format!("--listen 127.0.0.1:0 {options}"), "attach.log");
    (cluster, gateway, port)
}

/// Gives the gateway and its port.
fn listen(cluster: &Cluster, options: &str, log: &str) -> (Process, String) {
    let mut attach = cluster.command(&format!("attach disk {options}"));
    let gateway = Process::spawn(&mut attach, cluster.path(log));
    let port = || Some(gateway.log().split_once("nbd://127.0.0.1:")?.1.split_once('/')?.0.to_owned());
    wait_until("it listens", || port().is_some());
    let port = port().unwrap();
    (gateway, port)
}

#[test]
fn the_write_of_a_client_that_hangs_or_dies_does_not_undo_its_successors() {
    for options in ["", "--shared"] {
        let (_cluster, gateway, port) = three_chunks_over_tcp(options);
        succeed(script("successors.py").arg("disk").args([port, gateway.pid().as_raw_nonzero().to_string()]));
    }
}

/// Bug 1015.
#[test]
fn a_replaced_process_that_reconnects_to_a_unix_socket_cannot_write() {
    let (_cluster, disk) = three_chunks("");
    succeed(script("replaced_process.py").arg(&disk.socket));
}

/// Bug 1015.
#[test]
fn a_replaced_host_that_reconnects_over_tcp_cannot_write() {
    let (_cluster, _gateway, port) = three_chunks_over_tcp("");
    succeed(script("replaced_host.py").arg(port));
}

fn play_returning_clients(options: &str, case: &str) {
    let (_cluster, _gateway, port) = three_chunks_over_tcp(options);
    run_returning_clients(&port, case);
}

fn run_returning_clients(at: &str, case: &str) {
    // Only root may make a connection vanish.
    let script = script("returning_clients.py");
    succeed(as_root("env").arg(script.get_program()).args(script.get_args()).arg(at).args(case.split(' ')));
}

/// Bug 1309.
#[test]
fn a_replaced_client_is_refused_although_another_on_its_host_has_disconnected() {
    play_returning_clients("", "tool");
}

/// Bug 1309.
#[test]
fn a_lone_client_with_a_name_writes_however_often_its_address_changes() {
    play_returning_clients("", "addresses");
}

/// Bug 1570.
#[test]
fn a_replaced_client_is_refused_although_its_successor_has_only_read_since_it_reconnected() {
    play_returning_clients("", "reading");
}

/// Bug 1571.
#[test]
fn a_replaced_client_is_refused_although_its_successor_is_silent() {
    play_returning_clients("", "paused");
}

#[test]
fn clients_without_names_follow_each_other_for_as_long_as_each_says_goodbye() {
    play_returning_clients("", "goodbyes");
}

/// Bug 1572, which is the price of the next test.
#[test]
#[should_panic(expected = "the lone client is locked out")]
fn known_issue_a_lone_client_without_a_name_is_locked_out_by_its_second_broken_connection() {
    play_returning_clients("", "twice_broken");
}

/// Bug 1590.
#[test]
fn a_replaced_client_is_refused_although_its_successor_has_left() {
    for case in ["hangs 4", "hangs 5", "reset 4", "reset 5", "forget 5"] {
        play_returning_clients("", &format!("gone {case}"));
    }
}

/// Bug 2161.
#[test]
fn a_replaced_client_is_refused_although_its_successor_shares_the_printed_uri() {
    let (_cluster, gateway, port) = three_chunks_over_tcp("");
    let log = gateway.log();
    let name = log.split_once(&format!("{port}/disk/")).and_then(|it| it.1.split_whitespace().next());
    run_returning_clients(&port, &format!("printed {}", name.expect("the URI has no name")));
}

/// Plays each case with a gateway of its own, which is then killed.
fn play_across_restarts(options: &str, cases: &[&str]) {
    let (cluster, mut gateway, port) = three_chunks_over_tcp(options);
    for (index, case) in cases.iter().enumerate() {
        if index > 0 {
            drop(gateway);
            let options = format!("--listen 127.0.0.1:{port} --force {options}");
            gateway = listen(&cluster, &options, &format!("{index}.log")).0;
        }
        run_returning_clients(&port, case);
    }
}

#[test]
fn a_gateway_that_was_killed_still_refuses_the_client_that_it_had_replaced() {
    play_across_restarts("", &["before_restart", "after_restart"]);
}

/// Bug 2722.
#[test]
fn a_close_of_a_unix_socket_is_no_goodbye_for_a_client_with_a_name() {
    let (_cluster, disk) = three_chunks("");
    run_returning_clients(disk.socket.to_str().unwrap(), "proxied");
}

/// Bug 2723.
#[test]
fn a_fenced_gateway_leaves_the_file_of_clients_to_its_successor() {
    let (cluster, mut fenced) = three_chunks("");
    let (socket, cue) = (fenced.socket.to_str().unwrap().to_owned(), cluster.path("cue"));
    let mut lingering = script("returning_clients.py");
    lingering.args([&socket, "outlives_its_gateway"]).arg(&cue);
    let lingering = Process::spawn(&mut lingering, cluster.path("client.log"));
    wait_until("it has written", || lingering.log().contains("written"));
    cluster.run("volume detach disk --force");
    wait_until("the socket is free", || !fenced.socket.exists());
    let attach = |log| {
        let gateway = Process::spawn(
            &mut cluster.command(&format!("attach disk --force --socket {socket}")),
            cluster.path(log),
        );
        wait_until("it listens", || gateway.log().contains("is ready at"));
        gateway
    };

    let next = attach("next.log");
    run_returning_clients(&socket, "before_restart");
    fs::write(cue, "").unwrap();
    fenced.process.wait();
    drop(next);
    let _last = attach("last.log");
    run_returning_clients(&socket, "after_restart");
}

/// Bug 2724. The gateway has its epoch, and then reaches no manager for longer than one call lasts.
#[test]
fn a_gateway_whose_manager_fails_during_the_attachment_takes_writes_afterwards() {
    let cluster = Cluster::start("");
    cluster.run("volume create disk --size 64M --chunk-size 64M");
    let (config, cue) = (cluster.path("relayed.toml"), cluster.path("cue"));
    let mut relay = script("failing_relay.py");
    relay.arg(cluster.path("client.toml")).args([&config, &cue]).arg("/clients");
    let _relay = Process::spawn(&mut relay, cluster.path("relay.log"));
    wait_until("the relay listens", || config.exists());
    let port = harness::free_port().to_string();
    let options = format!("attach disk --listen 127.0.0.1:{port} --config {}", config.display());
    let gateway = Process::spawn(&mut cluster.command(&options), cluster.path("attach.log"));
    wait_until("a call has failed", || gateway.log().contains("which NBD clients were replaced"));
    fs::write(cue, "").unwrap();
    wait_until("it listens", || gateway.log().contains("is ready at"));
    run_returning_clients(&port, "named");
}

/// Bug 2161.
#[test]
fn a_replaced_client_without_a_name_is_refused_across_restarts_of_the_gateway() {
    for successor in ["named", "nameless"] {
        play_across_restarts("", &["nameless", successor, "nameless_is_refused"]);
    }
}

/// Bug 2161. A directory is in the way, first of the file's draft and then of the file.
#[test]
fn nobody_writes_while_the_gateway_cannot_keep_its_file_of_clients() {
    let (cluster, gateway, port) = three_chunks_over_tcp("");
    let file = cluster.path(&format!("state/parvol/disk.{port}.clients"));
    let draft = file.with_extension("clients.new");
    run_returning_clients(&port, "nameless");
    fs::create_dir(&draft).unwrap();
    run_returning_clients(&port, "named_is_refused");
    fs::remove_dir(&draft).unwrap();
    run_returning_clients(&port, "named");

    drop(gateway);
    fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).unwrap();
    let _next = listen(&cluster, &format!("--listen 127.0.0.1:{port} --force"), "next.log");
    run_returning_clients(&port, "nameless_is_refused");
    let mut attach = cluster.command("attach disk --listen 127.0.0.1:0 --force");
    let refusal = attach.env("STATE_DIRECTORY", cluster.path("client.toml/state")).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("name another in STATE_DIRECTORY"));
}

/// Kills the gateway, and starts one at its port that has the files of another host.
fn move_address(cluster: &Cluster, gateway: Process, port: &str, host: &str, options: &str) -> Process {
    drop(gateway);
    let mut attach = cluster.command(&format!("attach disk --listen 127.0.0.1:{port} --force {options}"));
    let log = cluster.path(&format!("{:x}.log", rand::random::<u32>()));
    let next = Process::spawn(attach.env("STATE_DIRECTORY", cluster.path(host)), log);
    wait_until("it listens", || next.log().contains("is ready at"));
    next
}

/// Bug 2162. The address moves to another host, and back to one whose file is old.
#[test]
fn a_gateway_on_another_host_refuses_the_replaced_clients() {
    let (cluster, mut gateway, port) = three_chunks_over_tcp("");
    for (host, options, case) in [
        ("a", "", "before_restart"),
        ("b", "", "after_restart"),
        ("b", "", "nameless"),
        ("a", "", "named_is_refused"),
        ("a", "--forget-clients", "named"),
        ("c", "", "named"),
    ] {
        gateway = move_address(&cluster, gateway, &port, host, options);
        run_returning_clients(&port, case);
    }
}

/// C12.
#[test]
fn a_client_that_is_replaced_without_a_manager_is_stored_when_one_is_back() {
    let (mut cluster, gateway, port) = three_chunks_over_tcp("");
    cluster.signal("manager", Signal::KILL);
    run_returning_clients(&port, "before_restart");
    cluster.restart("manager");
    let (id, config) =
        (cluster.json("volume show disk")["id"].clone(), cluster.json("status")["dashboard"].clone());
    let url = format!("{}v1/layouts/{id}/clients", config.as_str().unwrap());
    wait_until("it is stored", || {
        succeed(program("curl --silent --noproxy *").arg(&url)).contains("replaced name old")
    });
    let _next = move_address(&cluster, gateway, &port, "b", "");
    run_returning_clients(&port, "after_restart");
}

/// Plays a case while no manager runs, and kills the gateway before one does. Its successor is on that host.
fn play_in_an_outage(cluster: &mut Cluster, gateway: Process, port: &str, case: &str, host: &str) -> Process {
    cluster.signal("manager", Signal::KILL);
    run_returning_clients(port, case);
    rustix::process::kill_process(gateway.pid(), Signal::KILL).unwrap();
    cluster.restart("manager");
    move_address(cluster, gateway, port, host, "")
}

/// Bug 2162.
#[test]
fn a_client_that_was_replaced_while_no_manager_answered_is_refused_on_another_host() {
    let (mut cluster, gateway, port) = three_chunks_over_tcp("");
    let _next = play_in_an_outage(&mut cluster, gateway, &port, "before_restart", "b");
    run_returning_clients(&port, "after_restart");
}

/// Bug 2162. The managers never hear of clients 1 to 13, and no host sees more than one outage.
#[test]
fn so_are_many_after_several_outages_and_a_gateway_at_another_port() {
    let (mut cluster, mut gateway, port) = three_chunks_over_tcp("");
    run_returning_clients(&port, "in_turn 0 0");
    gateway = play_in_an_outage(&mut cluster, gateway, &port, "in_turn 1 12", "b");
    gateway = play_in_an_outage(&mut cluster, gateway, &port, "in_turn 13 13", "c");
    let (elsewhere, other_port) = listen(&cluster, "--listen 127.0.0.1:0 --force", "elsewhere.log");
    run_returning_clients(&other_port, "in_turn 20 21");
    drop(elsewhere);
    for (host, options, case) in [
        ("d", "", "only_the_last 0 13"),
        ("e", "", "only_the_last 0 13"),
        ("e", "--forget-clients", "in_turn 0 0"),
        ("f", "", "in_turn 1 2"),
    ] {
        gateway = move_address(&cluster, gateway, &port, host, options);
        run_returning_clients(&port, case);
    }
}

/// Plays a case, and then loses the gateway's host and the metadata.
fn play_and_lose_the_metadata(before: &str, after: &str) {
    let (mut cluster, gateway, port) = three_chunks_over_tcp("");
    run_returning_clients(&port, before);
    rustix::process::kill_process(gateway.pid(), Signal::KILL).unwrap();
    cluster.signal("manager", Signal::KILL);
    fs::remove_file(cluster.path("manager.redb")).unwrap();
    succeed(cluster.command("manager recover --config").arg(cluster.path("manager.toml")));
    cluster.restart("manager");
    let _next = move_address(&cluster, gateway, &port, "b", "--host-is-off");
    run_returning_clients(&port, after);
}

#[test]
fn the_last_replaced_clients_are_refused_on_another_host_after_the_metadata_was_lost() {
    play_and_lose_the_metadata("in_turn 0 8", "only_the_last 0 8");
}

/// What is left of bug 2162.
#[test]
#[should_panic(expected = "a replaced client has written over its successor")]
fn known_issue_an_earlier_replaced_client_is_unknown_on_another_host_after_the_metadata_was_lost() {
    play_and_lose_the_metadata("in_turn 0 9", "only_the_last 0 9");
}

#[test]
fn restarts_of_the_gateway_lock_out_no_client_that_says_goodbye_or_shares_the_export() {
    play_across_restarts("", &["nameless_leaves"; 3]);
    play_across_restarts("--shared", &["nameless"; 3]);
}

#[test]
fn a_service_still_refuses_a_replaced_client_after_a_stop_has_removed_its_runtime_directory() {
    let cluster = Cluster::start("");
    cluster.run("volume create disk --size 64M");
    let runtime = tempfile::tempdir().unwrap();
    let socket = runtime.path().join("nbd.sock");
    for case in ["before_restart", "after_restart"] {
        let mut attach = cluster.command("attach disk --socket");
        attach.arg(&socket).env("STATE_DIRECTORY", cluster.path("service"));
        let mut gateway = Process::spawn(&mut attach, cluster.path(&format!("{case}.log")));
        wait_until("it listens", || gateway.log().contains("is ready at"));
        run_returning_clients(socket.to_str().unwrap(), case);
        gateway.stop();
        fs::remove_dir_all(&runtime).unwrap();
        fs::create_dir(&runtime).unwrap();
    }
}

#[test]
fn a_name_tells_a_client_from_its_successor_whatever_their_addresses() {
    play_returning_clients("", "names");
}

#[test]
fn a_new_name_replaces_every_connection_of_the_old_one_on_a_shared_export() {
    play_returning_clients("--shared", "shared");
}

#[test]
fn qemu_migrates_and_reconnects() {
    let (_cluster, disk) = three_chunks("");
    succeed(script("virtual_machines.py").arg(&disk.socket));
}

#[test]
fn nbdinfo_and_nbdcopy_read_beside_a_writer() {
    let (cluster, disk) = three_chunks("");
    let mut load = Load::start(&cluster, &disk);
    for reader in ["nbdinfo", "nbdinfo --size", "nbdinfo --map"] {
        succeed(program(reader).arg(&disk.uri));
    }
    succeed(program("nbdcopy").args([&disk.uri, "null:"]));
    load.wait_for_progress();
    load.stop();
    load.check(&disk);
}

#[test]
fn a_clients_connection_outlasts_an_outage_that_ends_a_link_to_a_node() {
    let (_cluster, _gateway, port) = three_chunks_over_tcp("");
    // Recent kernels let only root attach a filter to a TCP socket.
    let outage = script("outage.py");
    succeed(as_root("env").arg(outage.get_program()).args(outage.get_args()).arg(port));
}

#[test]
fn nbdinfo_sees_every_feature_and_a_blank_volume_of_two_terabytes() {
    let cluster = Cluster::start("");
    cluster.run("volume create disk --size 2000G");
    let disk = cluster.attach("disk", "");
    let nbdinfo = |arguments: &str| -> Value {
        serde_json::from_str(&succeed(program(&format!("nbdinfo --json {arguments}")).arg(&disk.uri)))
            .unwrap()
    };
    let info = nbdinfo("--list");
    assert_eq!((&info["protocol"], &info["structured"]), (&json!("newstyle-fixed"), &json!(true)));
    let export = &info["exports"][0];
    for feature in ["can_flush", "can_fua", "can_trim", "can_zero", "can_fast_zero"] {
        assert_eq!(export[feature], true, "{feature}");
    }
    assert_eq!(export["can_multi_conn"], false);
    assert_eq!((&export["export-name"], &export["export-size"]), (&json!("disk"), &json!(2000u64 << 30)));
    assert_eq!(
        (&export["block_size_minimum"], &export["block_size_maximum"]),
        (&json!(512), &json!(32 * MIB))
    );
    let map = nbdinfo("--map");
    assert_eq!(map, json!([{"offset": 0, "length": 2000u64 << 30, "type": 3, "description": "hole,zero"}]));
}

#[test]
fn images_go_in_and_come_out_the_same() {
    copy_images("");
    copy_images("--shared");
}

fn copy_images(options: &str) {
    let (cluster, disk) = three_chunks(options);
    let image = |name: &str, starts: [u64; 3]| {
        let (path, mut data) = (cluster.path(name), vec![0; 9 * MIB as usize]);
        let file = File::create(&path).unwrap();
        file.set_len(SIZE).unwrap();
        for start in starts {
            rand::rng().fill_bytes(&mut data);
            file.write_all_at(&data, start * MIB).unwrap();
        }
        path
    };
    let (first, second) = (image("first", [0, 60, 183]), image("second", [5, 100, 125]));

    succeed(program("nbdcopy --connections=4 --threads=4").arg(&first).arg(&disk.uri));
    succeed(program("qemu-img compare -f raw -F raw").arg(&first).arg(&disk.uri));

    // The second image's holes must wipe out the first one's data.
    succeed(program("qemu-img convert -n -W -f raw -O raw").arg(&second).arg(&disk.uri));
    succeed(program("nbdcopy").arg(&disk.uri).arg(cluster.path("copy")));
    assert!(fs::read(cluster.path("copy")).unwrap() == fs::read(second).unwrap());
    cluster.run("volume verify disk");
}

#[test]
fn qemu_io_writes_zeroes_and_discards_across_borders() {
    let (_cluster, disk) = three_chunks("");
    let mut qemu = program("qemu-io -f raw -d unmap");
    for line in [
        "read -P 0 0 1M",
        "write -P 1 60M 8M",
        "write -f -P 2 124M 8M",
        "write -P 3 67108800 100",
        "flush",
        "read -P 1 60M 4194240",
        "read -P 3 67108800 100",
        "write -z 63M 2M",
        "discard 127M 2M",
        "read -P 1 60M 3M",
        "read -P 0 63M 2M",
        "read -P 1 65M 3M",
        "read -P 2 124M 3M",
        "read -P 0 127M 2M",
        "read -P 2 129M 3M",
    ] {
        qemu.args(["-c", line]);
    }
    let said = succeed(qemu.arg(&disk.uri));
    assert!(!said.contains("failed"), "{said}");
}

#[test]
fn libnbd_finds_the_protocols_corners_in_order() {
    let (cluster, disk) = three_chunks("");
    succeed(script("protocol.py").arg(&disk.socket));
    cluster.run("volume verify disk");
}

#[test]
fn ten_times_a_nodes_capacity_fits_through_a_smaller_volume() {
    let cluster = Cluster::start("--node-capacity 128M");
    cluster.run("volume create disk --size 64M --chunk-size 64M");
    // A store that ran out of room would otherwise stall the test for ever.
    let disk = cluster.attach("disk", "--io-timeout 60s");
    let mut written = 0;
    while written < 10 * 128 * MIB {
        written += fio(
            &cluster,
            &disk,
            &format!("--rw=randwrite --bsrange=4k-256k --iodepth=32 --randseed={written}"),
        );
    }
    cluster.run("volume verify disk");
}

/// Bug 230.
#[test]
fn qemu_gets_no_error_when_its_gateway_is_restarted() {
    let (cluster, mut disk) = three_chunks("");
    let drive = format!(
        "driver=nbd,server.type=unix,server.path={},open-timeout=90,reconnect-delay=90",
        disk.socket.display()
    );
    let mut bench = std::process::Command::new("qemu-img");
    bench.args("bench -w -d 16 -s 4096 -c 1000000000 --image-opts".split(' ')).arg(drive);
    let mut qemu = Process::spawn(&mut bench, cluster.path("qemu.log"));
    for restart in 0..12 {
        disk.process.stop();
        let mut attach = cluster.command("attach disk --log trace --socket");
        disk.process =
            Process::spawn(attach.arg(&disk.socket), cluster.path(&format!("attach-{restart}.log")));
        wait_until("QEMU writes again", || {
            assert!(qemu.is_running(), "{}", qemu.log());
            disk.process.log().matches("write offset").count() > 100
        });
    }
}
