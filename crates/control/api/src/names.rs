//! This process's cache of host names.
//!
//! The system's resolver takes 5 s to pass over a silent name server, which is longer than any call waits. So a
//! look-up runs in a thread of its own and outlives the call that began it. Only a name's first look-up is waited
//! for. Later ones refresh it in the background, and if they fail, its last addresses stay in use.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;

/// A name that is in use is looked up again this long after its last look-up succeeded, or failed.
const REFRESH_AFTER: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const POISONED: &str = "nothing panics while it holds the cache";

/// By `host:port`. Every key comes from a configuration.
static CACHE: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());
static ANSWERED: Condvar = Condvar::new();

struct Name {
    /// `None` until its first look-up has ended.
    found: Option<Result<Vec<SocketAddr>, String>>,
    /// `None` during a look-up.
    due: Option<Instant>,
}

impl Name {
    fn record(&mut self, found: io::Result<Vec<SocketAddr>>) {
        self.due = Some(Instant::now() + if found.is_ok() { REFRESH_AFTER } else { RETRY_AFTER });
        if found.is_ok() || !matches!(self.found, Some(Ok(_))) {
            self.found = Some(found.map_err(|error| error.to_string()));
        }
    }
}

/// Starts the first look-up of a `host:port` if that is a name, and gives whether it has yet to end.
pub fn is_pending(address: &str) -> bool {
    address.parse::<SocketAddr>().is_err() && refreshed(address)[address].found.is_none()
}

/// Starts the first look-up of each URL's host, so that they run side by side.
pub fn look_up_hosts(urls: &[String]) {
    urls.iter().filter_map(|url| address_of(&url.parse().ok()?)).for_each(|address| _ = is_pending(&address));
}

/// Whether a URL's host is known to have only loopback addresses. This waits for its first look-up.
pub fn is_on_loopback(url: &str) -> bool {
    let address = url.parse().ok().as_ref().and_then(address_of);
    let found = address.and_then(|address| resolve(&address, Duration::MAX).ok());
    found.is_some_and(|found| found.iter().all(|address| address.ip().to_canonical().is_loopback()))
}

/// The host in a URL or a `host:port`, and those of its IP addresses that are found within a second.
pub fn host_and_ips(address: &str) -> (String, Vec<IpAddr>) {
    let url = if address.contains("://") { address.into() } else { format!("http://{address}") };
    let Ok(uri) = url.parse::<Uri>() else { return Default::default() };
    let found = address_of(&uri).and_then(|address| resolve(&address, Duration::from_secs(1)).ok());
    (uri.host().unwrap_or_default().into(), found.iter().flatten().map(|it| it.ip().to_canonical()).collect())
}

/// Waits for the first look-up of a URL's host, which only the resolver's own limits end.
pub fn await_host(url: &str) {
    if let Some(address) = url.parse().ok().as_ref().and_then(address_of) {
        resolve(&address, Duration::MAX).ok();
    }
}

fn address_of(uri: &Uri) -> Option<String> {
    DefaultResolver::host_and_port(uri.scheme()?, uri.authority()?)
}

fn resolve(address: &str, timeout: Duration) -> Result<Vec<SocketAddr>, ureq::Error> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let waited = ANSWERED.wait_timeout_while(refreshed(address), timeout, |it| it[address].found.is_none());
    let found = waited.expect(POISONED).0[address].found.clone();
    Ok(found.ok_or(ureq::Error::Timeout(ureq::Timeout::Resolve))?.map_err(io::Error::other)?)
}

/// The cache, which has this name and is looking it up if that is due.
fn refreshed(address: &str) -> MutexGuard<'static, BTreeMap<String, Name>> {
    let (mut cache, now) = (CACHE.lock().expect(POISONED), Instant::now());
    let name = cache.entry(address.to_owned()).or_insert(Name { found: None, due: Some(now) });
    if name.due.take_if(|due| *due <= now).is_some() {
        let address = address.to_owned();
        let look_up = move || {
            let found = address.to_socket_addrs().map(Vec::from_iter);
            CACHE.lock().expect(POISONED).get_mut(&address).expect("no name is forgotten").record(found);
            ANSWERED.notify_all();
        };
        if let Err(error) = thread::Builder::new().name("look-up".into()).spawn(look_up) {
            name.record(Err(error));
        }
    }
    cache
}

/// The cache as the HTTP client's resolver.
#[derive(Debug)]
pub(crate) struct Cached;

impl Resolver for Cached {
    fn resolve(
        &self,
        uri: &Uri,
        _: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let mut addresses = self.empty();
        let found = resolve(&address_of(uri).ok_or(ureq::Error::HostNotFound)?, *timeout.after)?;
        // The client takes no more than this.
        found.into_iter().take(16).for_each(|address| addresses.push(address));
        if addresses.is_empty() { Err(ureq::Error::HostNotFound) } else { Ok(addresses) }
    }
}
