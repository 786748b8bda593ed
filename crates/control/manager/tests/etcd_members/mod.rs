//! Members of etcd that fall silent, or limit their answers.

use std::io::{BufReader, Write};
use std::thread;

use parvol_manager::metadata::{Etcd, MetadataStore, Op, StoreError, Transaction};
use parvol_testbed::ports::free_port;

use crate::late_requests::relay::{read_message, send};
use crate::{listen, wait_until};

fn start_etcd() -> parvol_testbed::Etcd {
    let etcd = parvol_testbed::Etcd::start(1);
    wait_until(|| Etcd::new(&[etcd.urls()], "/test", None).get("anything").is_ok());
    etcd
}

/// The address of a member that sends back what `answer` makes of each request.
fn member(answer: impl Fn(&[u8]) -> Vec<u8> + Send + 'static) -> String {
    let (listener, address) = listen();
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten().map(BufReader::new) {
            while let Some(request) = read_message(&mut caller) {
                caller.get_mut().write_all(&answer(&request)).ok();
            }
        }
    });
    address
}

fn put(key: &str, bytes: usize) -> Transaction {
    Transaction { guards: vec![(key.into(), 0)], ops: vec![Op::Put(key.into(), vec![1; bytes])] }
}

/// Bug 886.
#[test]
fn a_transaction_that_gets_no_answer_is_settled_through_another_member() {
    let etcd = start_etcd();
    let address = etcd.urls().replace("http://", "");
    let applies_it = member(move |request| {
        send(&address, request);
        Vec::new()
    });
    for (key, silent) in [("applied", applies_it), ("dropped", member(|_| Vec::new()))] {
        let store = Etcd::new(&[silent, etcd.urls()], "/test", None);
        let revision = store.commit(&put(key, 1)).unwrap();
        assert_eq!(revision, Some(store.get(key).unwrap().unwrap().revision));
    }
    // That the next member refuses says nothing of the first.
    let store = Etcd::new(&[member(|_| Vec::new()), format!("127.0.0.1:{}", free_port())], "/test", None);
    assert!(matches!(store.commit(&put("unknown", 1)), Err(StoreError::Failed(_))));
}

/// Bug 854. The member limits its answers as etcd 3.4.16 does.
#[test]
fn a_scan_asks_for_fewer_keys_if_an_answer_is_too_large() {
    let etcd = start_etcd();
    let (store, url) = (Etcd::new(&[etcd.urls()], "/test", None), format!("{}/v3/kv/range", etcd.urls()));
    (0..9).for_each(|key| _ = store.commit(&put(&format!("k{key}"), 1 << 20)).unwrap());
    let limited = member(move |request| {
        let (_, body) = str::from_utf8(request).unwrap().split_once("\r\n\r\n").unwrap();
        let mut answer = parvol_api::https::agent(None, None).post(&url).send(body).unwrap();
        let (status, body) = match answer.body_mut().with_config().limit(4 << 20).read_to_string() {
            Ok(body) => (200, body),
            Err(_) => {
                (429, r#"{"message":"grpc: received message larger than max (4776106 vs. 4194304)"}"#.into())
            }
        };
        format!("HTTP/1.1 {status} -\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into()
    });
    assert!(Etcd::new(&[limited], "/test", None).scan("k").unwrap() == store.scan("k").unwrap());
}

/// Bug 1467. In base64, `AQEB` is three of the value's bytes.
#[test]
fn a_value_that_is_garbled_on_its_way_is_not_confirmed() {
    let etcd = start_etcd();
    let url = format!("{}/v3/kv/txn", etcd.urls());
    let garbling = member(move |request| {
        let (_, body) = str::from_utf8(request).unwrap().split_once("\r\n\r\n").unwrap();
        let answer = parvol_api::https::agent(None, None).post(&url).send(body.replace("AQEB", "AQEC"));
        let body = answer.unwrap().body_mut().read_to_string().unwrap();
        format!("HTTP/1.1 200 -\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into()
    });
    let store = Etcd::new(&[garbling], "/test", None);
    assert!(store.commit(&put("sound", 1)).unwrap().is_some());
    assert!(store.commit(&put("flipped", 3)).unwrap_err().to_string().contains("garbled on its way"));
}
