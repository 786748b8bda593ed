//! Where TLS handshakes run. A new manager gets thousands at once, and callers that are connected already must not wait
//! behind them.

use std::time::Duration;
use std::{io, thread};

use parvol_tls::Credential;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
const MAX_THREADS: usize = 8;

/// By default they share the listener's threads.
#[derive(Default)]
pub(super) struct Handshakes(Option<Runtime>);

impl Handshakes {
    pub fn on_own_threads() -> io::Result<Self> {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        Ok(Self(Some(Builder::new_multi_thread().worker_threads(threads).thread_name("handshake").build()?)))
    }

    /// Dropping the future closes the connection.
    pub async fn accept(&self, credential: &Credential, stream: TcpStream) -> Option<TlsStream<TcpStream>> {
        let runtime = self.0.as_ref().map_or_else(Handle::current, |own| own.handle().clone());
        let mut task = JoinSet::new();
        task.spawn_on(TlsAcceptor::from(credential.server_config()).accept(stream), &runtime);
        let shaken = tokio::time::timeout(HANDSHAKE_TIME, task.join_next()).await.ok()??.ok()?;
        shaken.inspect_err(|error| tracing::debug!("refusing a caller: {error}")).ok()
    }
}

impl Drop for Handshakes {
    /// It is dropped with the listener's tasks, where nothing may block.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
