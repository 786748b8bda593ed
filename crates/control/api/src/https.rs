//! The HTTP client for managers and etcd, over mutual TLS if it is given a credential.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, SystemTime};

use parvol_tls::Credential;
use rustls::pki_types::ServerName;
use rustls::{AlertDescription, ClientConnection, StreamOwned};
use ureq::http::Uri;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, DefaultConnector, LazyBuffers, NextTimeout, TcpConnector,
    Transport, TransportAdapter,
};
use ureq::{Agent, Error};

use crate::names::Cached;

const BUFFER_BYTES: usize = 16 << 10;
pub(crate) const REVOKED: &str = "it says that this credential is revoked";

/// With a credential it never speaks in the clear. A manager must have `name`. Without one the server is etcd, and must
/// have its URL's host.
pub fn agent(credential: Option<&Credential>, name: Option<ServerName<'static>>) -> Agent {
    let config = Agent::config_builder().proxy(None).http_status_as_error(false).max_redirects(0);
    let config = config.input_buffer_size(BUFFER_BYTES).output_buffer_size(BUFFER_BYTES).build();
    let Some(credential) = credential.cloned() else {
        return Agent::with_parts(config, DefaultConnector::default(), Cached);
    };
    let connector = Connector::<()>::chain(TcpConnector::default(), Mutual { credential, name });
    Agent::with_parts(config, connector, Cached)
}

/// When the certificate of the member of etcd at this URL expires, if it shows one that is valid now.
pub fn server_expiry(credential: &Credential, url: &str, timeout: Duration) -> Option<SystemTime> {
    let uri: Uri = url.parse().ok()?;
    let host = host_of(&uri)?;
    let mut addresses = (&*host.to_str(), uri.port_u16().unwrap_or(443)).to_socket_addrs().ok()?;
    let mut socket = addresses.find_map(|address| TcpStream::connect_timeout(&address, timeout).ok())?;
    socket.set_read_timeout(Some(timeout)).ok()?;
    let mut tls = ClientConnection::new(credential.latest().etcd_client_config(), host).ok()?;
    tls.complete_io(&mut socket).ok()?;
    Some(parvol_tls::expiry(tls.peer_certificates()?.first()?))
}

fn host_of(uri: &Uri) -> Option<ServerName<'static>> {
    uri.host()?.trim_matches(['[', ']']).to_owned().try_into().ok()
}

#[derive(Debug)]
struct Mutual {
    credential: Credential,
    name: Option<ServerName<'static>>,
}

impl<Tcp: Transport> Connector<Tcp> for Mutual {
    type Out = Encrypted<Tcp>;

    fn connect(&self, details: &ConnectionDetails, tcp: Option<Tcp>) -> Result<Option<Self::Out>, Error> {
        let Some(tcp) = tcp else { return Ok(None) };
        let name = self.name.clone().or_else(|| host_of(details.uri)).ok_or(Error::HostNotFound)?;
        let credential = self.credential.latest();
        let config =
            if self.name.is_some() { credential.client_config() } else { credential.etcd_client_config() };
        let mut tls = ClientConnection::new(config, name).map_err(std::io::Error::other)?;
        let mut socket = TransportAdapter::new(tcp, details.current_time.clone());
        // The short limit on connecting is for a machine that is down. This one is up, and a crowd may be ahead
        // of us in its queue, where a new attempt would start from the back.
        let after = details.config.timeouts().recv_response.map_or(details.timeout.after, Into::into);
        socket.set_timeout(NextTimeout { after, ..details.timeout });
        tls.complete_io(&mut socket)?;
        let buffers = LazyBuffers::new(BUFFER_BYTES, BUFFER_BYTES);
        Ok(Some(Encrypted { buffers, credential, stream: StreamOwned::new(tls, socket) }))
    }
}

struct Encrypted<Tcp: Transport> {
    buffers: LazyBuffers,
    credential: Credential,
    stream: StreamOwned<ClientConnection, TransportAdapter<Tcp>>,
}

impl<Tcp: Transport> Transport for Encrypted<Tcp> {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.stream.sock.set_timeout(timeout);
        self.stream.write_all(&self.buffers.output()[..amount])?;
        Ok(self.stream.flush()?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.stream.sock.set_timeout(timeout);
        let read = self.stream.read(self.buffers.input_append_buf()).map_err(name_revocation)?;
        self.buffers.input_appended(read);
        Ok(read > 0)
    }

    /// Asked before a connection is used again.
    fn is_open(&mut self) -> bool {
        let server = self.stream.conn.peer_certificates().unwrap_or_default();
        !self.credential.is_superseded()
            && !self.credential.shuts_out(&self.credential, server)
            && self.stream.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}

/// Only for errors after the handshake. Until the server has proved who it is, anybody can send an alert.
fn name_revocation(error: std::io::Error) -> std::io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::AlertReceived(AlertDescription::CertificateRevoked)) => {
            std::io::Error::new(error.kind(), format!("{REVOKED}: {error}"))
        }
        _ => error,
    }
}

impl<Tcp: Transport> std::fmt::Debug for Encrypted<Tcp> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.stream.sock.inner().fmt(f)
    }
}
