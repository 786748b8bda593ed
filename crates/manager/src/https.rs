//! The HTTP client for managers and etcd, over mutual TLS if it is given a credential.

use std::io::{Read, Write};

use parvol_tls::Credential;
use rustls::pki_types::ServerName;
use rustls::{ClientConnection, StreamOwned};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, TcpConnector, Transport,
    TransportAdapter,
};
use ureq::{Agent, Error};

const BUFFER_BYTES: usize = 16 << 10;

/// With a credential it never speaks in the clear. The server must have `name`, or else its URL's host.
pub fn agent(credential: Option<&Credential>, name: Option<ServerName<'static>>) -> Agent {
    let config = Agent::config_builder().proxy(None).http_status_as_error(false).max_redirects(0);
    let config = config.input_buffer_size(BUFFER_BYTES).output_buffer_size(BUFFER_BYTES).build();
    let Some(credential) = credential.cloned() else { return config.into() };
    let connector = Connector::<()>::chain(TcpConnector::default(), Mutual { credential, name });
    Agent::with_parts(config, connector, DefaultResolver::default())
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
        let host = || details.uri.host()?.trim_matches(['[', ']']).to_owned().try_into().ok();
        let name = self.name.clone().or_else(host).ok_or(Error::HostNotFound)?;
        let mut tls =
            ClientConnection::new(self.credential.client_config(), name).map_err(std::io::Error::other)?;
        let mut socket = TransportAdapter::new(tcp, details.current_time.clone());
        socket.set_timeout(details.timeout);
        tls.complete_io(&mut socket)?;
        let buffers = LazyBuffers::new(BUFFER_BYTES, BUFFER_BYTES);
        Ok(Some(Encrypted { buffers, stream: StreamOwned::new(tls, socket) }))
    }
}

struct Encrypted<Tcp: Transport> {
    buffers: LazyBuffers,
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
        let read = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(read);
        Ok(read > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}

impl<Tcp: Transport> std::fmt::Debug for Encrypted<Tcp> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.stream.sock.inner().fmt(f)
    }
}
