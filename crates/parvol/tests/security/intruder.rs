//! A caller that says whatever a test wants, with none of the checks of our own clients.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::BytesMut;
use parvol_api::remote::{CallError, Managers};
use parvol_api::{Attach, Attachment, Owner};
use parvol_tls::{Authority, Credential, Grant, Role, Terms, node_name};
use parvol_types::access::VolumeKey;
use parvol_types::request::RequestError;
use parvol_types::{ChunkId, NodeId, VolumeId};
use parvol_wire::{Caller, Decoded, Hello, Payload, Request, RequestBody, Response, ResponseBody};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::clients::program;
use crate::harness::{Cluster, Process, succeed, wait_until};

impl Cluster {
    /// Where `node-ID` or `manager` listens.
    pub fn address(&self, name: &str) -> SocketAddr {
        let config: toml::Table =
            fs::read_to_string(self.path(&format!("{name}.toml"))).unwrap().parse().unwrap();
        config["listen"].as_str().unwrap().parse().unwrap()
    }

    /// Runs `parvol tls issue HOLDER`, and writes a client's configuration beside it as `NAME.toml`.
    pub fn issue(&self, name: &str, holder: &str) -> PathBuf {
        let out = self.path("tls").join(name);
        let mut command = self.command(&format!("tls issue {holder} --host 127.0.0.1 --out"));
        succeed(command.arg(&out).arg("--authority").arg(self.path("tls/authority")));
        let config = format!("managers = ['{}']\ncredential = '{name}'\n", self.address("manager"));
        fs::write(out.with_extension("toml"), config).unwrap();
        out
    }

    /// A credential that ran out a minute ago.
    pub fn expired(&self, name: &str, role: Role) -> PathBuf {
        let terms = Terms {
            role,
            name: None,
            hosts: Vec::new(),
            expires: SystemTime::now() - Duration::from_secs(60),
        };
        let out = self.path("tls").join(name);
        Authority::open(&self.path("tls/authority")).unwrap().issue(&terms, &out).unwrap();
        out
    }

    /// A credential of another authority, whose holder is content with our certificates.
    pub fn foreign(&self, name: &str, role: Role) -> PathBuf {
        let terms = Terms {
            role,
            name: None,
            hosts: Vec::new(),
            expires: SystemTime::now() + Duration::from_secs(3600),
        };
        let out = self.path("tls").join(name);
        Authority::create(&out.with_extension("authority")).unwrap().issue(&terms, &out).unwrap();
        fs::copy(self.path("tls/authority/ca-cert.pem"), out.join("ca-cert.pem")).unwrap();
        out
    }

    pub fn managers(&self, credential: &Path) -> Managers {
        let managers = Managers::new(vec![self.address("manager").to_string()]);
        managers.with_credential(Some(load(credential))).with_timeout(Duration::from_secs(60))
    }

    pub fn key(&self, volume: &str) -> VolumeKey {
        let number = |report: &str, field: &str| self.json(report)[field].as_u64().unwrap();
        let id = VolumeId(number(&format!("volume show {volume}"), "id"));
        VolumeKey { cluster: number("status", "cluster").into(), volume: id }
    }

    /// Takes a volume's next epoch as a gateway would.
    pub fn take(&self, credential: &Path, volume: &str) -> Result<Attachment, CallError> {
        let owner = Owner { name: "an intruder".into(), token: rand::random(), process: None };
        self.managers(credential).attach(volume, &Attach { owner, force: true })
    }

    /// Serves a volume on a port with this credential, and gives the port's address. Options may follow the name.
    pub fn serve(&self, credential: &Path, volume: &str) -> (Process, SocketAddr) {
        let mut command = self.command(&format!("attach {volume} --force --listen 127.0.0.1:0 --config"));
        let log = self.path(&format!("serve-{volume}.log"));
        let mut gateway = Process::spawn(command.arg(credential.with_extension("toml")), log);
        let mut address = None;
        wait_until("the gateway listens", || {
            assert!(gateway.is_running(), "attach ended:\n{}", gateway.log());
            address = gateway.log().split("://").nth(1).and_then(|rest| rest.split('/').next()?.parse().ok());
            address.is_some()
        });
        (gateway, address.unwrap())
    }

    /// The HTTP status that curl gets from the manager, which is 0 if TLS fails.
    pub fn curl(&self, credential: Option<&Path>, method: &str, path: &str) -> u16 {
        let mut curl = program(&format!("curl -s -o /dev/null -w %{{http_code}} -X {method} --cacert"));
        curl.arg(self.path("tls/authority/ca-cert.pem"))
            .arg(format!("https://{}{path}", self.address("manager")));
        if let Some(dir) = credential {
            curl.arg("--cert").arg(dir.join("client-cert.pem")).arg("--key").arg(dir.join("client-key.pem"));
        }
        String::from_utf8(curl.output().unwrap().stdout).unwrap().parse().unwrap()
    }

    /// Settings that trust the cluster and show no certificate.
    pub fn anonymous(&self) -> Arc<ClientConfig> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.path("tls/authority/ca-cert.pem")).unwrap()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth()
            .into()
    }
}

pub fn load(credential: &Path) -> Credential {
    Credential::load(credential).unwrap()
}

/// For libnbd.
pub fn nbds(gateway: SocketAddr, credential: &Path) -> String {
    format!("nbds://{gateway}/?tls-certificates={}", credential.display())
}

pub fn as_user_of(key: VolumeKey) -> Hello {
    Hello::new(key.cluster, Caller::Client { volume: key.volume })
}

/// A connection to a node, by default node 1.
pub struct Intruder {
    pub stream: StreamOwned<ClientConnection, TcpStream>,
    inbox: BytesMut,
}

impl Intruder {
    pub fn call(cluster: &Cluster, tls: Arc<ClientConfig>, grant: Option<&Grant>, hello: Hello) -> Self {
        Self::call_node(cluster, 1, tls, grant, hello)
    }

    pub fn call_node(
        cluster: &Cluster,
        node: u32,
        tls: Arc<ClientConfig>,
        grant: Option<&Grant>,
        hello: Hello,
    ) -> Self {
        let socket = TcpStream::connect(cluster.address(&format!("node-{node}"))).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.set_nodelay(true).unwrap();
        let stream = StreamOwned::new(ClientConnection::new(tls, node_name(NodeId(node))).unwrap(), socket);
        let mut intruder = Self { stream, inbox: BytesMut::new() };
        let grant = grant.map(|grant| postcard::to_stdvec(grant).unwrap()).unwrap_or_default();
        intruder.stream.write_all(&[&(grant.len() as u16).to_le_bytes()[..], &grant].concat()).ok();
        intruder.send(&hello);
        intruder
    }

    pub fn send(&mut self, header: &impl Serialize) {
        self.stream.write_all(&parvol_wire::encode_head(header, &Payload::EMPTY)).ok();
    }

    /// `None` if the node has hung up.
    pub fn receive<H: DeserializeOwned>(&mut self) -> Option<H> {
        loop {
            if let Decoded::Frame(frame) = parvol_wire::decode(&mut self.inbox).unwrap() {
                return Some(frame.header);
            }
            let mut bytes = [0; 4096];
            match self.stream.read(&mut bytes) {
                Ok(read @ 1..) => self.inbox.extend_from_slice(&bytes[..read]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    panic!("neither an answer nor a refusal")
                }
                _ => return None,
            }
        }
    }

    /// Asks about a volume's first chunk.
    pub fn ask(&mut self, volume: VolumeId, ask: RequestBody) -> Option<Result<ResponseBody, RequestError>> {
        self.send(&Request::new(1, ChunkId { volume, index: 0 }, ask));
        self.receive::<Response>().map(|response| response.answer)
    }

    pub fn gets_in(mut self) -> bool {
        self.ask(VolumeId(0), RequestBody::Ping).is_some()
    }
}
