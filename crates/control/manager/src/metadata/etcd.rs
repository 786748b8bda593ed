//! The store for a cluster: etcd, through the JSON form of its v3 API.
//!
//! Two calls are all that is needed, which does not repay a gRPC stack and `protoc` in every build.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parvol_api::https;
use parvol_tls::Credential;
use parvol_types::limits::MAX_CONTROL_BYTES;
use serde_json::{Value, json};

use super::{Entry, MetadataStore, Op, StoreError, Transaction, prefix_end};

const TIMEOUT: Duration = Duration::from_secs(3);
/// Keys in one answer. A value is at most a volume's chunks, and nearly all are tiny.
const PAGE_KEYS: usize = 2000;
/// How often each member is asked for its certificate. Calls use one member, over a lasting connection.
const CERTIFICATE_CHECK: Duration = Duration::from_secs(60);

/// When each holder's certificate expires.
type Expiries = Mutex<BTreeMap<String, SystemTime>>;

/// Metadata in etcd.
pub struct Etcd {
    agent: ureq::Agent,
    endpoints: Vec<String>,
    /// The endpoint that last answered.
    current: AtomicUsize,
    root: String,
    expiries: Arc<Expiries>,
}

impl Etcd {
    /// Keeps every key under `root`, so that clusters can share an etcd. It connects when first used.
    /// With a credential it speaks only TLS, and each member's certificate must name its endpoint's host.
    pub fn new(endpoints: &[String], root: &str, credential: Option<&Credential>) -> Self {
        assert!(!endpoints.is_empty(), "etcd needs an endpoint");
        let url = |endpoint: &String| {
            let scheme = if endpoint.contains("://") { "" } else { "http://" };
            format!("{scheme}{}", endpoint.trim_end_matches('/'))
        };
        let (endpoints, expiries) = (endpoints.iter().map(url).collect::<Vec<_>>(), Arc::default());
        if let Some(credential) = credential.cloned() {
            let (endpoints, expiries) = (endpoints.clone(), Arc::downgrade(&expiries));
            thread::spawn(move || watch_certificates(&credential, &endpoints, &expiries));
        }
        Self {
            agent: https::agent(credential, None),
            endpoints,
            expiries,
            current: AtomicUsize::new(0),
            root: format!("{}/", root.trim_end_matches('/')),
        }
    }

    /// One attempt. A failure moves on to the next endpoint for the next call.
    fn call(&self, method: &str, body: &Value) -> Result<Value, StoreError> {
        let turn = self.current.load(Ordering::Relaxed);
        let endpoint = &self.endpoints[turn % self.endpoints.len()];
        let attempt = || -> Result<Value, Box<dyn std::error::Error>> {
            let request = self.agent.post(format!("{endpoint}/v3/kv/{method}"));
            let mut response =
                request.config().timeout_global(Some(TIMEOUT)).build().send(body.to_string())?;
            let bytes =
                response.body_mut().with_config().limit(4 * MAX_CONTROL_BYTES as u64).read_to_vec()?;
            let answer: Value = serde_json::from_slice(&bytes)?;
            if response.status().is_success() && answer["header"].is_object() {
                return Ok(answer);
            }
            Err(answer["message"].as_str().unwrap_or("its answer is not etcd's").into())
        };
        attempt().map_err(|error| {
            self.current.store(turn + 1, Ordering::Relaxed);
            StoreError::Failed(format!("etcd at {endpoint} failed: {error}"))
        })
    }

    /// Reads may be repeated, so they try every endpoint. Gives whether there are more keys.
    fn range(&self, start: &str, end: &str, into: &mut Vec<Entry>) -> Result<bool, StoreError> {
        let body = json!({ "key": self.key(start), "range_end": self.key(end), "limit": PAGE_KEYS });
        let mut answer = self.call("range", &body);
        for _ in 1..self.endpoints.len() {
            answer = answer.or_else(|_| self.call("range", &body));
        }
        let answer = answer?;
        for pair in answer["kvs"].as_array().into_iter().flatten() {
            into.push(self.entry(pair).ok_or_else(garbled)?);
        }
        Ok(answer["more"] == true)
    }

    fn key(&self, key: &str) -> String {
        BASE64_STANDARD.encode(format!("{}{key}", self.root))
    }

    fn entry(&self, pair: &Value) -> Option<Entry> {
        let decode = |field: &Value| BASE64_STANDARD.decode(field.as_str().unwrap_or_default()).ok();
        Some(Entry {
            key: String::from_utf8(decode(&pair["key"])?).ok()?.strip_prefix(&self.root)?.to_owned(),
            value: decode(&pair["value"])?,
            revision: pair["mod_revision"].as_str()?.parse().ok()?,
        })
    }
}

/// Keeps the expiries current until their owner is dropped.
fn watch_certificates(credential: &Credential, endpoints: &[String], expiries: &Weak<Expiries>) {
    while let Some(known) = expiries.upgrade() {
        let note = |holder, at| known.lock().expect("a panic ends the manager").insert(holder, at);
        note("the active manager for etcd".into(), credential.latest().expires());
        for endpoint in endpoints {
            if let Some(at) = https::server_expiry(credential, endpoint, TIMEOUT) {
                note(format!("etcd at {endpoint}"), at);
            }
        }
        drop(known);
        thread::sleep(CERTIFICATE_CHECK);
    }
}

fn garbled() -> StoreError {
    StoreError::Failed("etcd's answer is garbled".into())
}

impl MetadataStore for Etcd {
    fn expiries(&self) -> Vec<(SystemTime, String)> {
        let known = self.expiries.lock().expect("a panic ends the manager");
        known.iter().map(|(holder, &at)| (at, holder.clone())).collect()
    }

    fn get(&self, key: &str) -> Result<Option<Entry>, StoreError> {
        let mut entries = Vec::new();
        self.range(key, &format!("{key}\0"), &mut entries)?;
        Ok(entries.pop())
    }

    fn scan(&self, prefix: &str) -> Result<Vec<Entry>, StoreError> {
        let (mut entries, mut start) = (Vec::new(), prefix.to_owned());
        while self.range(&start, &prefix_end(prefix), &mut entries)? {
            start = format!("{}\0", entries.last().ok_or_else(garbled)?.key);
        }
        Ok(entries)
    }

    fn commit(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError> {
        transaction.check_limits()?;
        let guard = |(key, revision): &(String, u64)| json!({ "key": self.key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision });
        let step = |op: &Op| match op {
            Op::Put(key, value) => {
                json!({ "request_put": { "key": self.key(key), "value": BASE64_STANDARD.encode(value) } })
            }
            Op::Clear(prefix) => {
                let range = json!({ "key": self.key(prefix), "range_end": self.key(&prefix_end(prefix)) });
                json!({ "request_delete_range": range })
            }
        };
        let body = json!({
            "compare": transaction.guards.iter().map(guard).collect::<Value>(),
            "success": transaction.ops.iter().map(step).collect::<Value>(),
        });
        let answer = self.call("txn", &body)?;
        if answer["succeeded"] != true {
            return Ok(None);
        }
        answer["header"]["revision"].as_str().and_then(|text| text.parse().ok()).map(Some).ok_or_else(garbled)
    }
}
