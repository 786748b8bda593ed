//! The credentials that callers have shown lately: when each expires, and its share of the manager (C15).
//!
//! However many connections a credential has, its requests run on one thread at a time, and one at a time
//! waits for a decision. The rest wait in queues of their own, which they leave if their caller goes.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant, SystemTime};

use axum::Extension;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use parvol_tls::{Identity, Revocations, Role};
use parvol_types::limits::CREDENTIAL_REPORT_BYTES;
use rustls::pki_types::CertificateDer;
use tokio::sync::{Mutex as Queue, OwnedMutexGuard, Semaphore};

use super::access::Caller;
use super::active_manager::lock;

/// How long a credential counts as in use after it last connected. A standby reconnects for each call.
const REMEMBERED: Duration = Duration::from_secs(5);

/// The holder of one credential.
pub(super) struct Holder {
    pub identity: Identity,
    pub certificate: CertificateDer<'static>,
    /// What is left of its [budget](super::report_budget).
    pub report_bytes: Semaphore,
    revocations: Revocations,
    running: Queue<()>,
    blocking: Arc<Queue<()>>,
}

impl Holder {
    pub fn is_revoked(&self) -> bool {
        self.revocations.contains(self.identity.id)
    }

    /// Waits until none of this holder's other requests has a blocking thread.
    pub async fn turn_to_block(&self) -> OwnedMutexGuard<()> {
        self.blocking.clone().lock_owned().await
    }
}

/// A holder, and when it last connected.
type Visit = (Arc<Holder>, Instant);

/// The holders by their certificates.
#[derive(Default)]
pub(super) struct Holders {
    visits: Mutex<BTreeMap<Vec<u8>, Visit>>,
    swept_at: Mutex<Option<Instant>>,
}

impl Holders {
    /// The holder of a certificate that has just been verified, unless that gives no role.
    pub fn admit(
        &self,
        certificate: &CertificateDer<'static>,
        revocations: &Revocations,
    ) -> Option<Arc<Holder>> {
        let new = Arc::new(Holder {
            identity: Identity::of(certificate)?,
            certificate: certificate.clone(),
            revocations: revocations.clone(),
            report_bytes: Semaphore::new(CREDENTIAL_REPORT_BYTES),
            running: Queue::default(),
            blocking: Arc::default(),
        });
        let mut holders = lock(&self.visits);
        // A new manager admits thousands at once, and must not walk them all for each.
        let mut swept_at = lock(&self.swept_at);
        if swept_at.is_none_or(|at| at.elapsed() >= REMEMBERED) {
            holders.retain(|_, (holder, at)| is_in_use(holder, *at));
            *swept_at = Some(Instant::now());
        }
        let (holder, at) = holders.entry(certificate.to_vec()).or_insert((new, Instant::now()));
        *at = Instant::now();
        Some(holder.clone())
    }

    /// When each credential in use expires, and whose it is. Every node and gateway is always connected.
    pub fn expiries(&self) -> Vec<(SystemTime, String)> {
        let name = |identity: &Identity| match &identity.role {
            Role::Client(volumes) | Role::Reader(volumes) if !volumes.is_empty() => {
                format!("a client of volume number {}", volumes[0].volume)
            }
            _ => identity.to_string(),
        };
        self.in_use().iter().map(|identity| (identity.expires, name(identity))).collect()
    }

    pub fn in_use(&self) -> Vec<Identity> {
        let holders = lock(&self.visits);
        let in_use = holders.values().filter(|(holder, at)| is_in_use(holder, *at) && !holder.is_revoked());
        in_use.map(|(holder, _)| holder.identity.clone()).collect()
    }
}

fn is_in_use(holder: &Arc<Holder>, connected_at: Instant) -> bool {
    Arc::strong_count(holder) > 1 || connected_at.elapsed() < REMEMBERED
}

/// Runs a request only in its credential's turn. The turn is not kept while the request waits, as in a long poll.
pub(super) async fn take_turns(
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Response {
    let mut answer = pin!(next.run(request));
    let Some(holder) = caller.limited() else { return answer.await };
    loop {
        let turn = holder.running.lock().await;
        if let Poll::Ready(response) = poll_fn(|context| Poll::Ready(answer.as_mut().poll(context))).await {
            return response;
        }
        drop(turn);
        // The poll above has arranged for this task to be woken.
        let mut is_woken = false;
        poll_fn(|_| if std::mem::replace(&mut is_woken, true) { Poll::Ready(()) } else { Poll::Pending })
            .await;
    }
}
