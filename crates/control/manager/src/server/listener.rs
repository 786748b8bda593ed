//! Accepting HTTP connections: who is calling, and how many of each there may be (C15).

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parvol_tls::Credential;
use parvol_types::limits::{
    CREDENTIAL_CONNECTIONS, MANAGER_CONNECTIONS, MAX_API_REQUEST_BYTES, UNAUTHENTICATED_CALLERS,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use super::access::Caller;
use super::active_manager::lock;
use super::handshakes::Handshakes;
use super::holders::Holders;
use super::json_errors::as_json;

/// How long a connection may take over a request's head. Our own clients drop an idle one sooner.
const HEAD_TIME: Duration = Duration::from_secs(30);
/// How often the connections are checked against renewals and revocations.
const TRUST_CHECK: Duration = Duration::from_millis(250);
/// The pause when the process has no descriptor to accept with.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    /// Those that have yet to make a request, or under TLS to show a credential.
    Strangers,
    Anonymous,
    /// The holder of this chain of certificates.
    Holder(Vec<Vec<u8>>),
}

/// Each party's connections by age. Dropping a sender closes its connection.
#[derive(Default)]
struct Crowd(Mutex<BTreeMap<Party, BTreeMap<u64, oneshot::Sender<()>>>>);

impl Crowd {
    /// Closes the connections of those whom the latest credential shuts out, whenever that may have changed.
    async fn expel_the_distrusted(self: Arc<Self>, mut earlier: Credential) {
        let mut revocations_seen = 0;
        loop {
            tokio::time::sleep(TRUST_CHECK).await;
            let revocations = earlier.revocations().count();
            if std::mem::replace(&mut revocations_seen, revocations) != revocations || earlier.is_superseded()
            {
                let latest = earlier.latest();
                lock(&self.0).retain(|party, _| {
                    let Party::Holder(chain) = party else { return true };
                    !latest.shuts_out(&earlier, &Vec::from_iter(chain.iter().map(|it| it[..].into())))
                });
                earlier = latest;
            }
        }
    }
}

/// One connection's place in the crowd. A party with too many loses its own oldest, and no other's.
struct Place {
    crowd: Arc<Crowd>,
    serial: u64,
    party: Mutex<Party>,
}

impl Place {
    fn enter(&self, party: Party, lifeline: oneshot::Sender<()>) {
        let limit = match party {
            Party::Strangers => UNAUTHENTICATED_CALLERS,
            Party::Anonymous => MANAGER_CONNECTIONS,
            Party::Holder(..) => CREDENTIAL_CONNECTIONS,
        };
        lock(&self.party).clone_from(&party);
        let mut crowd = lock(&self.crowd.0);
        let members = crowd.entry(party).or_default();
        members.insert(self.serial, lifeline);
        if members.len() > limit {
            members.pop_first();
        }
    }

    fn leave(&self) -> Option<oneshot::Sender<()>> {
        let party = lock(&self.party).clone();
        let mut crowd = lock(&self.crowd.0);
        let members = crowd.get_mut(&party)?;
        let lifeline = members.remove(&self.serial);
        if members.is_empty() {
            crowd.remove(&party);
        }
        lifeline
    }

    fn become_one_of(&self, party: Party) {
        if let Some(lifeline) = self.leave() {
            self.enter(party, lifeline);
        }
    }
}

/// Serves for ever, and under mutual TLS with the latest renewal of the credential, if there is one.
pub(super) async fn serve(
    listener: TcpListener,
    router: Router,
    credential: Option<Credential>,
    holders: Arc<Holders>,
    handshakes: Arc<Handshakes>,
) {
    let crowd = Arc::<Crowd>::default();
    if let Some(credential) = &credential {
        tokio::spawn(crowd.clone().expel_the_distrusted(credential.clone()));
    }
    for serial in 0.. {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let (lifeline, cut) = oneshot::channel();
        let place = Place { crowd: crowd.clone(), serial, party: Mutex::new(Party::Strangers) };
        place.enter(Party::Strangers, lifeline);
        let (router, credential, holders) =
            (router.clone(), credential.as_ref().map(Credential::latest), holders.clone());
        let handshakes = handshakes.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = converse(stream, router, credential, &holders, &handshakes, &place) => {}
                _ = cut => {}
            }
            place.leave();
        });
        // So that newcomers are not let in faster than those before them are heard.
        tokio::task::yield_now().await;
    }
}

async fn converse(
    stream: TcpStream,
    router: Router,
    credential: Option<Credential>,
    holders: &Holders,
    handshakes: &Handshakes,
    place: &Place,
) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    let Some(credential) = credential else {
        return answer(stream, router, Caller::Anonymous, || place.become_one_of(Party::Anonymous)).await;
    };
    let stream = handshakes.accept(&credential, stream).await?;
    let chain = stream.get_ref().1.peer_certificates()?;
    let caller = Caller::Holder(holders.admit(chain.first()?, credential.revocations())?);
    place.become_one_of(Party::Holder(chain.iter().map(|it| it.to_vec()).collect()));
    // The handshake may have lasted past the last check of the crowd.
    if credential.latest().shuts_out(&credential, chain) {
        return None;
    }
    answer(stream, router, caller, || ()).await
}

async fn answer(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    caller: Caller,
    on_request: impl Fn(),
) -> Option<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        on_request();
        request.extensions_mut().insert(caller.clone());
        let response = router.call(request);
        async { Ok::<_, Infallible>(as_json(response.await?).await) }
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIME).max_buf_size(MAX_API_REQUEST_BYTES);
    http.serve_connection(TokioIo::new(stream), service).await.ok()
}
