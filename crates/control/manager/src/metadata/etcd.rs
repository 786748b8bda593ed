//! The store for a cluster: etcd, through the JSON form of its v3 API.
//!
//! Three calls are all that is needed, which does not repay a gRPC stack and `protoc` in every build.

mod answer;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parvol_api::{https, names};
use parvol_tls::Credential;
use serde_json::{Value, json};

use self::answer::{Effect, Fault, OUT_OF_SPACE, read_answer};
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
        names::look_up_hosts(&endpoints);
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
    fn attempt(&self, path: &str, body: &Value) -> Result<Value, Fault> {
        let turn = self.current.load(Ordering::Relaxed);
        let endpoint = &self.endpoints[turn % self.endpoints.len()];
        let url = format!("{endpoint}/v3/{path}");
        names::await_host(&url);
        let request = self.agent.post(url).config().timeout_global(Some(TIMEOUT)).build();
        read_answer(request.send(body.to_string())).map_err(|Fault(effect, reason)| {
            self.current.store(turn + 1, Ordering::Relaxed);
            Fault(effect, format!("etcd at {endpoint} failed: {reason}"))
        })
    }

    /// Tries each endpoint once, for as long as the call may be repeated.
    fn call(&self, path: &str, body: &Value, may_repeat: impl Fn(Effect) -> bool) -> Result<Value, Fault> {
        let mut answer = self.attempt(path, body);
        for _ in 1..self.endpoints.len() {
            if answer.as_ref().is_err_and(|fault| may_repeat(fault.0)) {
                answer = self.attempt(path, body);
            }
        }
        answer
    }

    /// etcd applies the transaction that takes it past its quota, and answers as if it had refused it. A key that
    /// the transaction both guards and writes shows which it was, since no two writers give such a key one value.
    fn settle(&self, transaction: &Transaction, reason: String) -> Result<Option<u64>, StoreError> {
        let witness = transaction.ops.iter().find_map(|op| {
            let Op::Put(key, value) = op else { return None };
            transaction.guards.iter().find(|guard| guard.0 == *key).map(|guard| (key, value, guard.1))
        });
        let Some((key, value, before)) = witness else { return Err(StoreError::Failed(reason)) };
        match self.get(key)? {
            now if now.as_ref().map_or(0, |now| now.revision) == before => Err(StoreError::Refused(reason)),
            Some(now) if now.value == *value => Ok(Some(now.revision)),
            _ => Err(StoreError::Failed(reason)),
        }
    }

    /// Gives whether there are more keys.
    fn range(&self, start: &str, end: &str, into: &mut Vec<Entry>) -> Result<bool, StoreError> {
        let body = json!({ "key": self.key(start), "range_end": self.key(end), "limit": PAGE_KEYS });
        let answer = self.call("kv/range", &body, |_| true).map_err(|fault| StoreError::Failed(fault.1))?;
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

    fn check_writable(&self) -> Result<(), StoreError> {
        let status = self.attempt("maintenance/status", &json!({})).unwrap_or_default();
        let mut alarms = status["errors"].as_array().into_iter().flatten().filter_map(Value::as_str);
        if alarms.any(|alarm| alarm.contains("NOSPACE")) {
            return Err(StoreError::Refused(format!("etcd refuses writes: {OUT_OF_SPACE}")));
        }
        Ok(())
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
        let answer = match self.call("kv/txn", &body, |effect| effect == Effect::None) {
            Ok(answer) => answer,
            Err(Fault(Effect::None, reason)) => return Err(StoreError::Refused(reason)),
            Err(Fault(Effect::Ended, reason)) => return self.settle(transaction, reason),
            Err(Fault(Effect::Unknown, reason)) => return Err(StoreError::Failed(reason)),
        };
        if answer["succeeded"] != true {
            return Ok(None);
        }
        answer["header"]["revision"].as_str().and_then(|text| text.parse().ok()).map(Some).ok_or_else(garbled)
    }
}
