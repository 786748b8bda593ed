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
use parvol_api::{ControlMember, https, names};
use parvol_tls::Credential;
use serde_json::{Value, json};

use self::answer::{Effect, Fault, OUT_OF_SPACE, read_answer};
use super::schema::HEAD;
use super::{Entry, MetadataStore, Op, StoreError, Transaction, prefix_end};

const TIMEOUT: Duration = Duration::from_secs(3);
/// For the first try of a short read, if there is another member. A manager that waited longer for a silent one would
/// miss a standby's challenge.
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A member whose machine is down must not cost a whole timeout while the others elect their leader.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Keys in one answer, unless etcd finds that too large. Nearly all values are tiny.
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
    /// Whether only TCP's checksum guards the way there.
    is_in_the_clear: bool,
    expiries: Arc<Expiries>,
    /// Says which member last let in a credential that it must not.
    opening: Arc<Mutex<Option<String>>>,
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
            is_in_the_clear: credential.is_none(),
            endpoints,
            expiries,
            opening: Arc::default(),
            current: AtomicUsize::new(0),
            root: format!("{}/", root.trim_end_matches('/')),
        }
    }

    /// A member that may be on another machine.
    pub fn remote_member(&self) -> Option<&str> {
        self.endpoints.iter().map(String::as_str).find(|url| !names::is_on_loopback(url))
    }

    /// Fails if a member serves the credential that `outsider` gives. Members may be down or be changed, so they are
    /// asked again each minute, for [`MetadataStore::problem`].
    pub fn check_closed_to(
        &self,
        outsider: impl Fn() -> Credential + Send + 'static,
    ) -> Result<(), StoreError> {
        let (endpoints, key) = (self.endpoints.clone(), self.key(HEAD));
        let find = move || find_opening(&outsider(), &endpoints, &key);
        find().map_or(Ok(()), |opening| Err(StoreError::Refused(opening)))?;
        let opening = Arc::downgrade(&self.opening);
        thread::spawn(move || {
            loop {
                thread::sleep(CERTIFICATE_CHECK);
                let Some(opening) = opening.upgrade() else { return };
                let found = find();
                *opening.lock().expect("a panic ends the manager") = found;
            }
        });
        Ok(())
    }

    /// One attempt. A failure moves on to the next endpoint for the next call.
    fn attempt(&self, path: &str, body: &Value, timeout: Duration) -> Result<Value, Fault> {
        let turn = self.current.load(Ordering::Relaxed);
        let endpoint = &self.endpoints[turn % self.endpoints.len()];
        post(&self.agent, endpoint, path, body, timeout).map_err(|Fault(effect, reason)| {
            self.current.fetch_max(turn + 1, Ordering::Relaxed);
            Fault(effect, format!("etcd at {endpoint} failed: {reason}"))
        })
    }

    fn short_timeout(&self) -> Duration {
        if self.endpoints.len() > 1 { SHORT_TIMEOUT } else { TIMEOUT }
    }

    /// A transaction may have taken effect although no answer said so: etcd applies the one that takes it past its
    /// quota, and answers as if it had refused it. Call this once no copy of the transaction can still take effect.
    fn settle(&self, transaction: &Transaction, reason: String) -> Result<Option<u64>, StoreError> {
        let Some((key, value, before)) = witness(transaction) else { return Err(StoreError::Failed(reason)) };
        match self.get(key)? {
            now if now.as_ref().map_or(0, |now| now.revision) == before => Err(StoreError::Refused(reason)),
            Some(now) if now.value == *value => Ok(Some(now.revision)),
            _ => Err(StoreError::Failed(reason)),
        }
    }

    /// Gives whether there are more keys.
    fn range(&self, start: &str, end: &str, limit: usize, into: &mut Vec<Entry>) -> Result<bool, StoreError> {
        let body = json!({ "key": self.key(start), "range_end": self.key(end), "limit": limit });
        let short = Some(self.short_timeout()).filter(|&short| limit == 1 && short < TIMEOUT);
        let answer = self.read("kv/range", &body, short)?;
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

fn post(
    agent: &ureq::Agent,
    endpoint: &str,
    path: &str,
    body: &Value,
    timeout: Duration,
) -> Result<Value, Fault> {
    let url = format!("{endpoint}/v3/{path}");
    names::await_host(&url);
    let config = agent.post(url).config().timeout_global(Some(timeout)).timeout_recv_response(Some(timeout));
    read_answer(config.timeout_connect(Some(CONNECT_TIMEOUT)).build().send(body.to_string()))
}

/// A key that the transaction both guards and writes, with its new value and its old revision. Such a transaction takes
/// effect once at most, and the key shows whether it has, since no two writers give it one value.
fn witness(transaction: &Transaction) -> Option<(&String, &Vec<u8>, u64)> {
    transaction.ops.iter().find_map(|op| {
        let Op::Put(key, value) = op else { return None };
        transaction.guards.iter().find(|guard| guard.0 == *key).map(|guard| (key, value, guard.1))
    })
}

/// Names a member that lets `outsider` read this key.
fn find_opening(outsider: &Credential, endpoints: &[String], key: &str) -> Option<String> {
    let (agent, body) = (&https::agent(Some(outsider), None), &json!({ "key": key }));
    let serves = |endpoint| post(agent, endpoint, "kv/range", body, TIMEOUT).is_ok().then_some(endpoint);
    let open = thread::scope(|scope| {
        let calls = Vec::from_iter(endpoints.iter().map(|endpoint| scope.spawn(move || serves(endpoint))));
        calls.into_iter().find_map(|call| call.join().expect("a panic ends the manager"))
    })?;
    Some(format!(
        "The etcd at {open} accepts the cluster's credentials, so every client can change the metadata; run it with \
         --client-cert-auth, and let it trust only an authority of its own."
    ))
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

    fn problem(&self) -> Option<String> {
        self.opening.lock().expect("a panic ends the manager").clone()
    }

    fn probe_members(&self) -> Vec<ControlMember> {
        // A member that is cut off from the majority answers too, but knows no leader.
        let probe = |endpoint: &String| {
            let status = post(&self.agent, endpoint, "maintenance/status", &json!({}), SHORT_TIMEOUT);
            let up = status.is_ok_and(|it| it["leader"].as_str().is_some_and(|leader| leader != "0"));
            ControlMember { address: endpoint.clone(), up }
        };
        thread::scope(|scope| {
            let several = self.endpoints.iter().filter(|_| self.endpoints.len() > 1);
            let calls = Vec::from_iter(several.map(|endpoint| scope.spawn(move || probe(endpoint))));
            calls.into_iter().map(|call| call.join().expect("a panic ends the manager")).collect()
        })
    }

    fn check_writable(&self) -> Result<(), StoreError> {
        let status = self.attempt("maintenance/status", &json!({}), self.short_timeout()).unwrap_or_default();
        let mut alarms = status["errors"].as_array().into_iter().flatten().filter_map(Value::as_str);
        if alarms.any(|alarm| alarm.contains("NOSPACE")) {
            return Err(StoreError::Refused(format!("etcd refuses writes: {OUT_OF_SPACE}")));
        }
        Ok(())
    }

    fn get(&self, key: &str) -> Result<Option<Entry>, StoreError> {
        let mut entries = Vec::new();
        self.range(key, &format!("{key}\0"), 1, &mut entries)?;
        Ok(entries.pop())
    }

    fn scan(&self, prefix: &str) -> Result<Vec<Entry>, StoreError> {
        let (mut entries, mut start, mut limit) = (Vec::<Entry>::new(), prefix.to_owned(), PAGE_KEYS);
        loop {
            match self.range(&start, &prefix_end(prefix), limit, &mut entries) {
                Ok(false) => return Ok(entries),
                Ok(true) => {
                    start = format!("{}\0", entries.last().ok_or_else(garbled)?.key);
                    limit = PAGE_KEYS.min(limit + limit.div_ceil(4));
                }
                // The JSON gateway of etcd 3.4.16 passes 4 MiB at most.
                Err(error) if limit > 1 && error.to_string().contains("message larger than max") => {
                    limit /= 2
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn commit(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError> {
        transaction.check_limits()?;
        let revision = self.apply(transaction)?;
        if let Some(revision) = revision.filter(|_| self.is_in_the_clear) {
            self.read_back(transaction, revision)?;
        }
        Ok(revision)
    }
}

impl Etcd {
    /// Fails unless the keys were, at that revision, as the transaction meant to leave them.
    fn read_back(&self, transaction: &Transaction, revision: u64) -> Result<(), StoreError> {
        let read = |op: &Op| {
            let (start, end) = match op {
                Op::Put(key, _) => (key, format!("{key}\0")),
                Op::Clear(prefix) => (prefix, prefix_end(prefix)),
            };
            let (key, range_end) = (self.key(start), self.key(&end));
            json!({ "request_range": { "key": key, "range_end": range_end, "revision": revision, "limit": 1 } })
        };
        let body = json!({ "success": transaction.ops.iter().map(read).collect::<Value>() });
        let answer = self.read("kv/txn", &body, None)?;
        let responses = answer["responses"].as_array().ok_or_else(garbled)?.iter();
        let found = responses.filter_map(|it| it["response_range"]["kvs"].as_array()).flatten();
        let meant = transaction.ops.iter().filter_map(|op| match op {
            Op::Put(key, value) => Some(Entry { key: key.clone(), value: value.clone(), revision }),
            Op::Clear(_) => None,
        });
        match found.map(|pair| self.entry(pair)).eq(meant.map(Some)) {
            true => Ok(()),
            false => {
                Err(StoreError::Failed("a change was garbled on its way to etcd or back; use TLS".into()))
            }
        }
    }

    /// Asks until a member answers. The first try may have a `short` timeout.
    fn read(&self, path: &str, body: &Value, short: Option<Duration>) -> Result<Value, StoreError> {
        let mut answer = self.attempt(path, body, short.unwrap_or(TIMEOUT));
        // Each member gets the whole timeout once.
        for _ in usize::from(short.is_none())..self.endpoints.len() {
            answer = answer.or_else(|_| self.attempt(path, body, TIMEOUT));
        }
        answer.map_err(|fault| StoreError::Failed(fault.1))
    }

    /// [`MetadataStore::commit`] without its checks.
    fn apply(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError> {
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
        // Why an attempt may still take effect, if one may.
        let (mut doubt, mut refusal) = (None, String::new());
        for _ in &self.endpoints {
            match self.attempt("kv/txn", &body, TIMEOUT) {
                Ok(answer) if answer["succeeded"] == true => {
                    let revision = answer["header"]["revision"].as_str().and_then(|text| text.parse().ok());
                    return revision.map(Some).ok_or_else(garbled);
                }
                // Revisions only rise, so the guard now fails for an earlier attempt too.
                Ok(_) => return doubt.map_or(Ok(None), |reason| self.settle(transaction, reason)),
                Err(Fault(Effect::None, reason)) => refusal = reason,
                Err(Fault(Effect::Ended, reason)) if doubt.is_none() => {
                    return self.settle(transaction, reason);
                }
                Err(Fault(Effect::Unknown, reason)) if witness(transaction).is_some() => doubt = Some(reason),
                Err(Fault(_, reason)) => return Err(StoreError::Failed(reason)),
            }
        }
        Err(doubt.map_or(StoreError::Refused(refusal), StoreError::Failed))
    }
}
