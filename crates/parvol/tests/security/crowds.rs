//! Slow and flooding connections starve nobody, and what they make a process hold is bounded (C15).

use std::collections::VecDeque;
use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use parvol_api::remote::Managers;
use parvol_api::{Attachment, Release};
use parvol_tls::manager_name;
use parvol_types::limits::{
    CALLER_CONNECTIONS, CLIENT_UNSENT_BYTES, CREDENTIAL_CONNECTIONS, MAX_CONTROL_BYTES, MAX_PAYLOAD_BYTES,
    MAX_REQUEST_BYTES, NBD_UNAUTHENTICATED_CONNECTIONS, READER_CONNECTIONS, UNAUTHENTICATED_CALLERS,
};
use parvol_types::{ChunkId, Range};
use parvol_wire::{Caller, Hello, Payload, Request, RequestBody, Response};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use rustls::{ClientConnection, StreamOwned};

use crate::clients::{Load, program};
use crate::harness::{Cluster, qemu_io, succeed, wait_until};
use crate::intruder::{Intruder, as_user_of, load, nbds};

fn allow_many_sockets() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
}

fn descriptors(pid: Pid) -> usize {
    fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero())).unwrap().count()
}

fn peak_mib(pid: Pid) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero())).unwrap();
    status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

fn is_open(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Connects without pause, keeping twice as many open as are tolerated, each with one of the `openings`.
fn flood(address: SocketAddr, openings: &[Vec<u8>], made: &AtomicUsize, stop: &AtomicBool) {
    let mut open = VecDeque::new();
    for opening in openings.iter().cycle().take_while(|_| !stop.load(Ordering::Relaxed)) {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_nonblocking(true).unwrap();
        // A reset leaves no port in TIME_WAIT.
        rustix::net::sockopt::set_socket_linger(&socket, Some(Default::default())).unwrap();
        socket.write_all(opening).ok();
        open.push_back(socket);
        open.drain(..open.len().saturating_sub(2 * UNAUTHENTICATED_CALLERS));
        made.fetch_add(1, Ordering::Relaxed);
    }
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn strangers_at_every_door_keep_nobody_out() {
    allow_many_sockets();
    let cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 384M --chunk-size 64M");
    cluster.run("volume create served --size 64M");
    let client = cluster.issue("client", "client served");
    let (gateway, port) = cluster.serve(&client, "served");
    let disk = cluster.attach("disk", "");
    let mut load = Load::start(&cluster, &disk);

    // Silence, a handshake that costs a signature and is never finished, half of one, and nonsense.
    let mut hello = Vec::new();
    ClientConnection::new(cluster.anonymous(), manager_name()).unwrap().write_tls(&mut hello).unwrap();
    let tls = [Vec::new(), hello.clone(), hello[..100].to_vec(), vec![0x16; 64 << 10]];
    let option = |code: u32| [&b"IHAVEOPT"[..], &code.to_be_bytes(), &[0; 4]].concat();
    let mut nbd: Vec<_> = tls.iter().map(|rest| [&[0, 0, 0, 1], &option(5)[..], rest].concat()).collect();
    nbd.extend([Vec::new(), [vec![0, 0, 0, 1], option(3).repeat(1024)].concat()]);
    let doors = [
        (cluster.pid("node-1").unwrap(), cluster.address("node-1"), &tls[..], UNAUTHENTICATED_CALLERS),
        (cluster.pid("manager").unwrap(), cluster.address("manager"), &tls[..], UNAUTHENTICATED_CALLERS),
        (gateway.pid(), port, &nbd[..], NBD_UNAUTHENTICATED_CONNECTIONS),
    ];
    for (pid, address, openings, tolerated) in doors {
        let (made, stop, peak_before) = (AtomicUsize::new(0), AtomicBool::new(false), peak_mib(pid));
        thread::scope(|scope| {
            let _stop = StopOnDrop(&stop);
            scope.spawn(|| flood(address, openings, &made, &stop));
            wait_until("the flood is past every limit", || {
                made.load(Ordering::Relaxed) > 10 * UNAUTHENTICATED_CALLERS
            });
            load.wait_for_progress();
            // Each of these is a newcomer: to the manager, to every node, and to the gateway.
            cluster.run("volume verify served");
            succeed(program("nbdinfo").arg(nbds(port, &client)));
            assert!(descriptors(pid) < tolerated + 256, "{address} holds {} descriptors", descriptors(pid));
        });
        let grown = peak_mib(pid) - peak_before;
        assert!(grown < 128, "{address} has grown by {grown} MiB");
    }
    load.stop();
    load.check(&disk);
}

/// Behind a crowd, the kernel has accepted a connection long before the manager begins its handshake.
#[test]
fn a_manager_that_is_slow_to_begin_each_handshake_is_reached() {
    let cluster = Cluster::start("--tls");
    let (relay, manager) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.address("manager"));
    let managers = Managers::new(vec![relay.local_addr().unwrap().to_string()])
        .with_credential(Some(load(&cluster.path("tls/admin"))))
        .with_timeout(Duration::from_secs(60));
    thread::spawn(move || {
        let (caller, _) = relay.accept().unwrap();
        thread::sleep(Duration::from_millis(1500));
        let manager = TcpStream::connect(manager).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &caller, &mut &manager));
            io::copy(&mut &manager, &mut &caller).ok();
        });
    });
    managers.cluster().unwrap();
}

#[test]
fn a_greedy_credential_crowds_out_only_itself() {
    allow_many_sockets();
    let cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 64M");
    let (key, greedy) = (cluster.key("disk"), cluster.issue("greedy", "client disk"));
    let (tls, grant) = (load(&greedy).client_config(), cluster.take(&greedy, "disk").unwrap().grant);
    let admin = load(&cluster.path("tls/admin"));
    let successor = cluster.take(&cluster.path("tls/admin"), "disk").unwrap().grant;
    let mut owner = Intruder::call(&cluster, admin.client_config(), successor.as_ref(), as_user_of(key));
    assert!(owner.ask(key.volume, RequestBody::Ping).is_some());

    // The deposed owner begins a frame of the greatest length on each connection, and ends none.
    let head = parvol_wire::encode_head(&(), &Payload::new(vec![0; MAX_PAYLOAD_BYTES as usize].into()));
    let unfinished = [&head[..], &[0; 2 << 20]].concat();
    let (node, connections) = (cluster.pid("node-1").unwrap(), 16 * CALLER_CONNECTIONS);
    let peak_before = peak_mib(node);
    let hog = |_| {
        let mut intruder = Intruder::call(&cluster, tls.clone(), grant.as_ref(), as_user_of(key));
        assert!(intruder.ask(key.volume, RequestBody::Ping).is_some());
        intruder.stream.write_all(&unfinished).unwrap();
        intruder.stream.sock
    };
    let hogs: Vec<_> = (0..connections).map(hog).collect();
    wait_until("the oldest are closed", || hogs.iter().filter(|it| is_open(it)).count() < CALLER_CONNECTIONS);
    assert!(peak_mib(node) - peak_before < connections as u64, "it was sent twice as many MiB");
    assert!(owner.ask(key.volume, RequestBody::Ping).is_some());

    let dawdle = |tls| {
        let socket = TcpStream::connect(cluster.address("manager")).unwrap();
        socket.set_nodelay(true).unwrap();
        let mut stream = StreamOwned::new(ClientConnection::new(tls, manager_name()).unwrap(), socket);
        let head = "POST /v1/volumes/disk/attach HTTP/1.1\r\ncontent-type: application/json\r\ncontent-length: 99\r\n\r\n";
        stream.write_all(head.as_bytes()).unwrap();
        stream.sock
    };
    let first = dawdle(admin.client_config());
    let dawdlers: Vec<_> = (0..CREDENTIAL_CONNECTIONS + 100).map(|_| dawdle(tls.clone())).collect();
    wait_until("the oldest are closed", || {
        dawdlers.iter().filter(|it| is_open(it)).count() <= CREDENTIAL_CONNECTIONS
    });
    assert!(is_open(&first));
    qemu_io(&cluster.attach("disk", "--force").uri, &["write -P 1 0 32M", "read -P 1 0 32M"]);
}

/// Bug 89. A manager answers "100 Continue" when it begins to read a body.
#[test]
fn a_manager_reads_only_two_of_a_credentials_longest_reports_at_once() {
    let cluster = Cluster::start("--tls");
    let [greedy, other] = ["greedy", "other"].map(|name| load(&cluster.issue(name, "node 9")));
    let announce = |credential: &parvol_tls::Credential, bytes: usize| {
        let socket = TcpStream::connect(cluster.address("manager")).unwrap();
        let tls = ClientConnection::new(credential.client_config(), manager_name()).unwrap();
        let mut stream = StreamOwned::new(tls, socket);
        let head = format!(
            "POST /v1/heartbeats HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: {bytes}\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).unwrap();
        stream
    };
    let is_read = |stream: &mut StreamOwned<ClientConnection, TcpStream>, seconds| {
        let mut answer = [0; 12];
        stream.sock.set_read_timeout(Some(Duration::from_secs(seconds))).unwrap();
        stream.read_exact(&mut answer).is_ok() && answer == *b"HTTP/1.1 100"
    };
    let mut first = [(); 2].map(|()| announce(&greedy, MAX_CONTROL_BYTES));
    assert!(first.iter_mut().all(|stream| is_read(stream, 60)));
    let mut third = announce(&greedy, MAX_CONTROL_BYTES);
    assert!(is_read(&mut announce(&other, MAX_CONTROL_BYTES), 60) && is_read(&mut announce(&greedy, 99), 60));
    assert!(!is_read(&mut third, 1), "a third report is read");
    drop(first);
    assert!(is_read(&mut third, 60));
}

/// Bug 841.
#[test]
fn a_volumes_readers_do_not_evict_each_other() {
    allow_many_sockets();
    let cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 64M");
    let (key, admin) = (cluster.key("disk"), cluster.path("tls/admin"));
    let (tls, grant) =
        (load(&admin).client_config(), cluster.managers(&admin).read_grant(key.volume).unwrap());
    let hello = || Hello::new(key.cluster, Caller::Reader { volume: key.volume });
    let is_served = |reader: &mut Intruder| reader.ask(key.volume, RequestBody::Ping).is_some();
    let call = || {
        let mut reader = Intruder::call(&cluster, tls.clone(), grant.as_ref(), hello());
        is_served(&mut reader).then_some(reader)
    };
    // As many as 400 busy attachments need, and then more than the node allows.
    let mut readers = Vec::from_iter((0..400 * 9).map(|_| call().unwrap()));
    readers.extend((readers.len()..READER_CONNECTIONS + 10).filter_map(|_| call()));
    assert!(readers.iter_mut().all(is_served));
    assert_eq!(readers.len(), READER_CONNECTIONS);
    readers.pop();
    wait_until("its place is free", || call().is_some());
}

#[test]
fn an_owner_that_asks_for_much_and_reads_nothing_is_sent_little() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 384M --chunk-size 64M");
    cluster.run("volume create other --size 384M --chunk-size 64M");
    let (key, admin) = (cluster.key("disk"), cluster.path("tls/admin"));
    let grant = cluster.take(&admin, "disk").unwrap().grant;
    let epoch = grant.as_ref().unwrap().epoch;
    let mut deaf = Intruder::call(&cluster, load(&admin).client_config(), grant.as_ref(), as_user_of(key));
    let request = |index, ask| Request::new(1, ChunkId { volume: key.volume, index }, ask);
    let mut index = 0;
    wait_until("it owns a chunk that node 1 leads", || {
        index = (index + 1) % 6;
        deaf.send(&request(index, RequestBody::Fence(epoch)));
        deaf.receive::<Response>().unwrap().answer.is_ok()
    });

    let read = request(index, RequestBody::Read { epoch, range: Range::new(0, MAX_REQUEST_BYTES) });
    let sent = || cluster.json("node list")[0]["counters"]["read_bytes"].as_u64().unwrap();
    deaf.stream.write_all(&parvol_wire::encode_head(&read, &Payload::EMPTY).repeat(256)).unwrap();
    wait_until("the node has answered some", || sent() > 0);
    assert!(sent() <= CLIENT_UNSENT_BYTES + 2 * MAX_REQUEST_BYTES, "{} MiB are queued for it", sent() >> 20);
    let reads = [0, 64, 128, 192, 256, 320].map(|mib| format!("read -P 0 {mib}M 32M"));
    qemu_io(&cluster.attach("other", "").uri, &reads.each_ref().map(String::as_str));
}

#[test]
fn a_client_that_floods_the_manager_delays_only_itself() {
    allow_many_sockets();
    let cluster = Cluster::start("--tls");
    cluster.run("volume create mine --size 16G --chunk-size 64M");
    cluster.run("volume create other --size 64M");
    cluster.wait_healthy();
    let greedy = cluster.issue("greedy", "client mine");
    let Attachment { epoch, layout, .. } = cluster.take(&greedy, "mine").unwrap();
    let body = serde_json::to_string(&Release { epoch }).unwrap();
    let release = format!(
        "POST /v1/layouts/{}/release HTTP/1.1\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        layout.volume.0,
        body.len()
    );
    let tls = load(&greedy).client_config();
    let connect = |_| {
        let socket = TcpStream::connect(cluster.address("manager")).unwrap();
        socket.set_nodelay(true).unwrap();
        let mut stream =
            StreamOwned::new(ClientConnection::new(tls.clone(), manager_name()).unwrap(), socket);
        stream.write_all(b"GET /v1/cluster HTTP/1.1\r\n\r\n").unwrap();
        stream
    };
    let mut streams: Vec<_> = (0..CREDENTIAL_CONNECTIONS - 24).map(connect).collect();
    let requests = (release + "GET /v1/volumes/mine HTTP/1.1\r\n\r\n").repeat(50);
    streams.iter_mut().for_each(|stream| stream.write_all(requests.as_bytes()).unwrap());

    for _ in 0..3 {
        cluster.run("status");
        qemu_io(&cluster.attach("other", "--force").uri, &["write -P 1 0 4k"]);
    }
}
