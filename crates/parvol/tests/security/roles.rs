//! Each door refuses the wrong credential, beside the right one that it lets in.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use parvol_api::remote::CallError;
use parvol_api::server_link::NodeSpecPoll;
use parvol_api::{Heartbeat, Location, Owner, Reserve, WatchCursor};
use parvol_node::PeerMessage;
use parvol_tls::{Grant, Role};
use parvol_types::control::NodeReport;
use parvol_types::request::{Command, Op, RequestError};
use parvol_types::salvage::SalvageRequest;
use parvol_types::version::{Level, Program};
use parvol_types::{Epoch, Incarnation, NodeId, Range, Seq};
use parvol_wire::{Caller, Hello, Payload, RequestBody, ResponseBody};

use crate::clients::{program, script};
use crate::harness::{Cluster, qemu_io, succeed, wait_until};
use crate::intruder::{Intruder, as_user_of, load, nbds};

fn two_volumes() -> Cluster {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create mine --size 64M");
    cluster.run("volume create theirs --size 64M");
    cluster
}

/// A manager may refuse a request before its body has come, and then closes the connection. These calls are not
/// repeated, so each needs a new connection.
#[track_caller]
fn assert_forbidden<T: std::fmt::Debug>(result: Result<T, CallError>) {
    assert!(
        matches!(&result, Err(CallError::Rejected(why, _)) if why.contains("does not allow")),
        "{result:?}"
    );
}

#[test]
fn a_node_lets_a_client_in_only_with_a_valid_certificate_and_a_managers_grant_for_it() {
    let cluster = two_volumes();
    let (mine, theirs) = (cluster.key("mine"), cluster.key("theirs"));
    let client = cluster.issue("client", "client mine");
    let granted = cluster.take(&client, "mine").unwrap().grant.unwrap();
    let enters = |credential: &Path, grant: Option<&Grant>, volume| {
        Intruder::call(&cluster, load(credential).client_config(), grant, as_user_of(volume)).gets_in()
    };
    let sign = |signer: &Path, volume, holder: &Path| {
        Grant::sign(&load(signer), volume, Epoch::new(1), load(holder).certificate())
    };
    let manager = cluster.path("tls/manager");
    assert!(enters(&client, Some(&granted), mine));
    assert!(enters(&client, sign(&manager, mine, &client).as_ref(), mine));

    assert!(!Intruder::call(&cluster, cluster.anonymous(), Some(&granted), as_user_of(mine)).gets_in());
    let role = || Role::Client(vec![mine]);
    for wrong in [cluster.foreign("foreign", role()), cluster.expired("expired", role())] {
        assert!(!enters(&wrong, sign(&manager, mine, &wrong).as_ref(), mine), "{wrong:?}");
    }
    let mut clear = TcpStream::connect(cluster.address("node-1")).unwrap();
    clear.write_all(&parvol_wire::encode_head(&as_user_of(mine), &Payload::EMPTY)).unwrap();
    assert!(clear.read_to_end(&mut Vec::new()).unwrap_or(0) <= 7, "more than an alert in the clear");

    assert!(!enters(&client, None, mine), "without a grant");
    assert!(!enters(&client, Some(&granted), theirs), "greeting another volume");
    assert!(!enters(&client, sign(&manager, theirs, &client).as_ref(), theirs), "beyond its certificate");
    assert!(!enters(&cluster.issue("twin", "client mine"), Some(&granted), mine), "with a stolen grant");
    assert!(!enters(&cluster.issue("viewer", "viewer"), None, mine));
    let mut edited = granted.clone();
    edited.epoch = Epoch::new(9);
    assert!(!enters(&client, Some(&edited), mine), "with an edited grant");
    let signers = [cluster.path("tls/admin"), cluster.path("tls/node-2"), client.clone()];
    let managers =
        [cluster.foreign("foreign-manager", Role::Manager), cluster.expired("old-manager", Role::Manager)];
    for signer in signers.iter().chain(&managers) {
        assert!(!enters(&client, sign(signer, mine, &client).as_ref(), mine), "signed by {signer:?}");
    }
}

#[test]
fn an_owner_cannot_invent_an_epoch_or_touch_another_volume() {
    let cluster = two_volumes();
    let (mine, theirs) = (cluster.key("mine"), cluster.key("theirs"));
    let client = cluster.issue("client", "client mine");
    let grant = cluster.take(&client, "mine").unwrap().grant;
    let epoch = grant.as_ref().unwrap().epoch;
    let mut owner = Intruder::call(&cluster, load(&client).client_config(), grant.as_ref(), as_user_of(mine));
    let (invalid, range) = (Some(Err(RequestError::Invalid)), Range::new(0, 512));
    let asks = |epoch| {
        let zero = Command {
            epoch,
            seq: Seq(1),
            after: Default::default(),
            op: Op::Zero(range),
            fingerprint: Default::default(),
        };
        [
            RequestBody::Fence(epoch),
            RequestBody::Command(zero),
            RequestBody::Read { epoch, range },
            RequestBody::Extents { epoch, range },
        ]
    };
    for (granted, invented) in asks(epoch).into_iter().zip(asks(Epoch { number: 1000, ..epoch })) {
        assert_ne!(
            owner.ask(mine.volume, granted.clone()).unwrap(),
            Err(RequestError::Invalid),
            "{granted:?}"
        );
        assert_eq!(owner.ask(mine.volume, invented), invalid);
        assert_eq!(owner.ask(theirs.volume, granted), invalid);
    }
    for in_another_timeline in asks(Epoch::new(epoch.number)) {
        assert_eq!(owner.ask(mine.volume, in_another_timeline), invalid);
    }
    assert_eq!(owner.ask(mine.volume, RequestBody::Digest { range }), invalid);
    assert_eq!(owner.ask(mine.volume, RequestBody::Salvage(SalvageRequest::Holdings)), invalid);

    let admin = load(&cluster.path("tls/admin"));
    let mut admin = Intruder::call(&cluster, admin.client_config(), None, as_user_of(mine));
    assert!(admin.ask(mine.volume, RequestBody::Digest { range }).unwrap().is_ok());
    wait_until("an admin is given the blocks that the owner is refused", || {
        let holdings = admin.ask(mine.volume, RequestBody::Salvage(SalvageRequest::Holdings)).unwrap();
        let Ok(ResponseBody::Holdings(holdings)) = holdings else { return false };
        let blocks = RequestBody::Salvage(SalvageRequest::Blocks(holdings.etag, range));
        assert_eq!(owner.ask(mine.volume, blocks.clone()), invalid);
        admin.ask(mine.volume, blocks).unwrap().is_ok()
    });
    assert_eq!(admin.ask(mine.volume, RequestBody::Fence(Epoch::new(1000))), invalid);
    // Had a fence of epoch 1000 been taken, epoch 2 would be shut out.
    qemu_io(&cluster.attach("mine", "--force").uri, &["write -P 1 0 4k", "read -P 1 0 4k"]);
}

#[test]
fn nodes_let_a_reader_only_read() {
    let cluster = two_volumes();
    let (mine, theirs) = (cluster.key("mine"), cluster.key("theirs"));
    let dir = cluster.issue("reader", "client mine --read-only");
    let (credential, managers) = (load(&dir), cluster.managers(&dir));
    let grant = managers.read_grant(mine.volume).unwrap();
    assert!(managers.read_grant(theirs.volume).is_err());
    let hello = Hello::new(mine.cluster, Caller::Reader { volume: mine.volume });
    let mut reader = Intruder::call(&cluster, credential.client_config(), grant.as_ref(), hello);
    let (invalid, range) = (Some(Err(RequestError::Invalid)), Range::new(0, 512));
    let read = RequestBody::Live(parvol_types::reader::LiveQuery::Read { range, committed: None });
    assert!(reader.ask(mine.volume, read.clone()).is_some_and(|answer| answer != Err(RequestError::Invalid)));
    assert_eq!(reader.ask(theirs.volume, read), invalid);
    for epoch in [0, 1].map(Epoch::new) {
        let (after, fingerprint) = Default::default();
        let zero = Command { epoch, seq: Seq(1), after, op: Op::Zero(range), fingerprint };
        for change in [RequestBody::Fence(epoch), RequestBody::Command(zero), RequestBody::Lead] {
            assert_eq!(reader.ask(mine.volume, change), invalid);
        }
    }
}

#[test]
fn a_fenced_owner_cannot_move_the_leadership() {
    let cluster = two_volumes();
    let (mine, client) = (cluster.key("mine"), cluster.issue("client", "client mine"));
    let grant = cluster.take(&client, "mine").unwrap().grant;
    let mut owner = Intruder::call(&cluster, load(&client).client_config(), grant.as_ref(), as_user_of(mine));
    assert_eq!(owner.ask(mine.volume, RequestBody::Lead), Some(Err(RequestError::Busy)));
    let _successor = cluster.attach("mine", "--force");
    wait_until("the request is refused", || {
        matches!(owner.ask(mine.volume, RequestBody::Lead), Some(Err(RequestError::Fenced { .. })))
    });
}

#[test]
fn only_a_node_speaks_as_that_node() {
    let cluster = two_volumes();
    let client = cluster.issue("client", "client mine");
    let (mine, grant) = (cluster.key("mine"), cluster.take(&client, "mine").unwrap().grant);
    let passes_for = |credential: &Path, grant: Option<&Grant>, id| {
        let from = Caller::Node { node: NodeId(id), disk: Default::default() };
        let hello = Hello::new(mine.cluster, from);
        let mut peer = Intruder::call(&cluster, load(credential).client_config(), grant, hello);
        peer.send(&PeerMessage::Ping {
            claim: Default::default(),
            cookie: None,
            is_new: false,
            measure: None,
        });
        peer.receive::<PeerMessage>().is_some()
    };
    let second = cluster.path("tls/node-2");
    assert!(passes_for(&second, None, 2));
    assert!(!passes_for(&second, None, 3));
    assert!(!passes_for(&client, grant.as_ref(), 2));
    assert!(!passes_for(&client, None, 2));
    assert!(!passes_for(&cluster.path("tls/admin"), None, 2));
    assert!(!passes_for(&cluster.foreign("foreign", Role::node(NodeId(2))), None, 2));
    assert!(!passes_for(&cluster.expired("expired", Role::node(NodeId(2))), None, 2));
    assert!(!Intruder::call(&cluster, load(&second).client_config(), None, as_user_of(mine)).gets_in());

    let report = NodeReport {
        program: Program::OWN,
        level: Level::OLDEST,
        node: NodeId(3),
        cluster: None,
        disk: 1.into(),
        trust: 1.into(),
        version: Default::default(),
        capacity_bytes: 1 << 30,
        used_bytes: 0,
        room_bytes: 1 << 30,
        reserve_bytes: 0,
        full: false,
        replicas: Vec::new(),
        reachable_peers: Vec::new(),
        running_owners: Vec::new(),
        is_isolated: false,
        newness: Default::default(),
        testimonies: Vec::new(),
        server: None,
        is_saving_node_spec: false,
        store: Default::default(),
        slowness: None,
        counters: Default::default(),
        meters: Default::default(),
    };
    let location = Location { address: cluster.address("node-2"), host: "elsewhere".into(), rack: None };
    let empty_disk = Heartbeat {
        location,
        incarnation: Incarnation(1),
        version: 1,
        since: None,
        gone: Vec::new(),
        is_last: false,
        report,
    };
    assert!(cluster.managers(&second).node_spec(NodeId(2), WatchCursor::default()).is_ok());
    for impostor in [&second, &client, &cluster.path("tls/admin")] {
        let managers = || cluster.managers(impostor);
        assert_forbidden(managers().heartbeat(&empty_disk));
        assert_forbidden(managers().heartbeats(std::slice::from_ref(&empty_disk)));
        let seen = [2, 3].map(|id| (NodeId(id), WatchCursor::default())).into();
        assert_forbidden(managers().node_specs(&NodeSpecPoll { seen, wait: Default::default() }));
        assert_forbidden(managers().node_spec(NodeId(3), WatchCursor::default()));
    }
}

#[test]
fn a_manager_keeps_each_role_to_its_own_business() {
    let cluster = two_volumes();
    let (client, viewer) = (cluster.issue("client", "client mine"), cluster.issue("viewer", "viewer"));
    let (foreign, expired) =
        (cluster.foreign("foreign", Role::Admin), cluster.expired("expired", Role::Admin));
    for page in ["/", "/v1/status", "/v1/volumes", "/v1/nodes"] {
        assert_eq!(cluster.curl(Some(&viewer), "GET", page), 200);
        assert_eq!(cluster.curl(Some(&client), "GET", page), 403);
        for refused in [None, Some(&*foreign), Some(&*expired)] {
            assert_eq!(cluster.curl(refused, "GET", page), 0, "{refused:?}");
        }
    }
    let mut clear = program(&format!("curl -sf http://{}/v1/status", cluster.address("manager")));
    assert!(!clear.output().unwrap().status.success());

    for credential in [&client, &viewer, &cluster.path("tls/node-1"), &cluster.path("tls/manager")] {
        let managers = || cluster.managers(credential);
        assert_forbidden(managers().delete("mine", true));
        assert_forbidden(managers().resize("mine", 1 << 30));
        assert_forbidden(managers().set_limits("mine", Some(0), None));
        assert_forbidden(managers().set_reserve(NodeId(1), Reserve::Released));
        assert_forbidden(managers().trust(NodeId(1)));
        assert_forbidden(managers().trust_new_disk(NodeId(1)));
        assert_forbidden(managers().accept_loss(NodeId(1)));
        assert_forbidden(managers().discard_lost_writes(NodeId(1)));
        assert_forbidden(cluster.take(credential, "theirs"));
        assert_forbidden(cluster.take(credential, "nothing"));
    }
    let (managers, theirs) = (|| cluster.managers(&client), cluster.key("theirs").volume);
    let nobody = Owner { name: "an intruder".into(), token: 0, process: None };
    assert_forbidden(managers().volume("theirs"));
    assert_forbidden(managers().layout(theirs, WatchCursor::default()));
    assert_forbidden(managers().release(theirs, Epoch::new(0)));
    assert_forbidden(managers().renew_grant(theirs, &nobody));
    let mine = cluster.take(&client, "mine").unwrap().layout.volume;
    assert_eq!(managers().renew_grant(mine, &nobody), Ok(None), "only the owner's grant is renewed");
    assert_eq!(managers().layout(mine, WatchCursor::default()).unwrap().unwrap().1.grant, None);

    cluster.run("volume delete mine --force --yes");
    cluster.run("volume create mine --size 64M");
    assert_forbidden(cluster.take(&client, "mine"));
}

#[test]
fn a_client_that_half_closes_under_tls_gets_every_reply() {
    let cluster = two_volumes();
    let credential = cluster.issue("user", "client mine");
    let (_gateway, address) = cluster.serve(&credential, "mine");
    succeed(
        script("half_close.py").args([address.ip().to_string(), address.port().to_string()]).arg(credential),
    );
}

#[test]
fn the_write_of_a_client_that_hangs_or_dies_under_tls_does_not_undo_its_successors() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create mine --size 192M --chunk-size 64M");
    let credential = cluster.issue("user", "client mine");
    for volume in ["mine", "mine --shared"] {
        let (gateway, address) = cluster.serve(&credential, volume);
        let arguments = [address.port().to_string(), gateway.pid().as_raw_nonzero().to_string()];
        succeed(
            script("successors.py").arg(volume.split(" ").next().unwrap()).args(arguments).arg(&credential),
        );
    }
}

/// Bug 1015. Both clients have one address.
#[test]
fn a_replaced_client_is_recognised_by_its_credential() {
    let cluster = two_volumes();
    let (_gateway, address) = cluster.serve(&cluster.issue("gateway", "client mine"), "mine");
    let [old, new] = ["old", "new"].map(|name| nbds(address, &cluster.issue(name, "client mine")));
    let write_and_die = |uri: &str| {
        // Its connection is reset, since an orderly close would be a goodbye.
        let script = "import nbd, os, socket, struct, sys; h = nbd.NBD(); h.set_uri_allow_local_file(True); \
                      h.connect_uri(sys.argv[1]); h.pwrite(bytes(512), 0); s = socket.socket(fileno=h.aio_get_fd()); \
                      s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)); os._exit(0)";
        program("/usr/bin/python3").args(["-c", script, uri]).status().unwrap().success()
    };
    assert_eq!([&old, &new, &old, &new].map(|uri| write_and_die(uri)), [true, true, false, true]);
}

#[test]
fn nbd_on_a_port_needs_tls_and_a_credential_for_that_volume() {
    let cluster = two_volumes();
    let (_gateway, address) = cluster.serve(&cluster.issue("gateway", "client mine"), "mine");
    let user = cluster.issue("user", "client theirs mine");
    let data: Vec<u8> = (0..64 << 20 >> 3).flat_map(|_| rand::random::<[u8; 8]>()).collect();
    let (source, copy) = (cluster.path("source"), cluster.path("copy"));
    fs::write(&source, &data).unwrap();
    succeed(program("nbdcopy --request-size=33554432").arg(&source).arg(nbds(address, &user)));
    succeed(program("nbdcopy").arg(nbds(address, &cluster.path("tls/admin"))).arg(&copy));
    assert!(fs::read(copy).unwrap() == data);

    let bare = cluster.path("bare");
    fs::create_dir(&bare).unwrap();
    fs::copy(user.join("ca-cert.pem"), bare.join("ca-cert.pem")).unwrap();
    let role = || Role::Client(vec![cluster.key("mine")]);
    let (foreign, expired) = (cluster.foreign("foreign", role()), cluster.expired("expired", role()));
    for wrong in [bare, foreign, expired, cluster.issue("other", "client theirs"), cluster.path("tls/node-1")]
    {
        assert!(
            !program("nbdinfo").arg(nbds(address, &wrong)).output().unwrap().status.success(),
            "{wrong:?}"
        );
    }
    for line in [format!("nbdinfo nbd://{address}"), format!("nbdinfo --list nbd://{address}")] {
        let output = program(&line).output().unwrap();
        let learnt = String::from_utf8_lossy(&output.stdout).contains("export");
        assert!(!output.status.success() && !learnt, "{output:?}");
    }

    // nbdinfo could fail for any reason. On the wire, LIST, INFO and GO each get "TLS required".
    let option = |code: u32| [&b"IHAVEOPT"[..], &code.to_be_bytes(), &[0; 4]].concat();
    for (code, data) in [(3, &[][..]), (6, &[0; 6]), (7, &[0; 6])] {
        let (mut clear, mut heard) = (TcpStream::connect(address).unwrap(), [0; 18 + 20]);
        clear.write_all(&[&[0, 0, 0, 1], &option(code)[..15], &[data.len() as u8], data].concat()).unwrap();
        clear.read_exact(&mut heard).unwrap();
        assert_eq!(heard[18 + 12..][..4], [0x80, 0, 0, 5], "option {code}");
    }

    // A request slipped in behind STARTTLS must not count as having come under TLS.
    let (mut clear, mut heard) = (TcpStream::connect(address).unwrap(), Vec::new());
    clear.write_all(&[vec![0, 0, 0, 1], option(5), option(3)].concat()).unwrap();
    clear.read_to_end(&mut heard).unwrap();
    assert_eq!(heard.len(), 18 + 20 + 7, "a greeting, the answer to STARTTLS and an alert");
}

#[test]
fn nbd_accepts_tls_1_2_and_the_cluster_does_not() {
    let cluster = two_volumes();
    let (_gateway, address) = cluster.serve(&cluster.issue("gateway", "client mine"), "mine");
    let is_served = |credential: &Path, version: &str| {
        let (dir, port) = (credential.display(), address.port());
        let priority = format!("NORMAL:-VERS-ALL:+VERS-TLS{version}");
        let mut qemu_io = program(&format!(
            "qemu-io --object tls-creds-x509,id=tls,endpoint=client,dir={dir},priority={priority} \
             --image-opts driver=nbd,host=127.0.0.1,port={port},tls-creds=tls"
        ));
        qemu_io.args(["-c", "write -P 7 0 8M", "-c", "read -P 7 0 8M"]).output().unwrap().status.success()
    };
    let (user, other) = (cluster.issue("user", "client mine"), cluster.issue("other", "client theirs"));
    assert!(is_served(&user, "1.3") && is_served(&user, "1.2"));
    assert!(!is_served(&user, "1.1") && !is_served(&other, "1.2"));

    for name in ["node-1", "manager"] {
        let mut curl = program("curl --silent --show-error --insecure --tls-max 1.2");
        let output = curl.arg(format!("https://{}/", cluster.address(name))).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("alert protocol version"), "{output:?}");
    }
}

/// Bug 843.
#[test]
fn a_client_of_tls_1_2_gets_a_cipher_that_needs_no_new_keys() {
    const CLIENT: &str = r#"
import socket, ssl, struct, sys
clear = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
clear.recv(18, socket.MSG_WAITALL)
clear.sendall(struct.pack(">I8sII", 1, b"IHAVEOPT", 5, 0))
clear.recv(20, socket.MSG_WAITALL)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.maximum_version = False, ssl.TLSVersion.TLSv1_2
tls.load_verify_locations("ca-cert.pem")
tls.load_cert_chain("client-cert.pem", "client-key.pem")
tls.set_ciphers("AESGCM:CHACHA20")
print(tls.wrap_socket(clear).cipher()[0])
"#;
    let cluster = two_volumes();
    let (_gateway, address) = cluster.serve(&cluster.issue("gateway", "client mine"), "mine");
    let mut python = program("python3 -c");
    python.arg(CLIENT).arg(address.port().to_string()).current_dir(cluster.issue("user", "client mine"));
    assert_eq!(crate::harness::succeed(&mut python).trim(), "ECDHE-ECDSA-CHACHA20-POLY1305");
}
