//! A real etcd, with its default limits.

use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::ports::free_port;
use crate::{Process, memory_dir};

/// Where the members of an etcd listen and keep their data.
pub struct EtcdConfig {
    /// Each member's address for clients and for peers.
    addresses: Vec<[String; 2]>,
    /// With a credential, it serves only clients that show one of the same authority.
    credential: Option<PathBuf>,
    dir: PathBuf,
}

impl EtcdConfig {
    /// Each member has an IP address and a port for clients. The next port is for its peers.
    pub fn new(members: impl IntoIterator<Item = (String, u16)>, dir: impl Into<PathBuf>) -> Self {
        let addresses =
            members.into_iter().map(|(ip, port)| [port, port + 1].map(|port| format!("{ip}:{port}")));
        Self { addresses: addresses.collect(), credential: None, dir: dir.into() }
    }

    /// One for each member.
    pub fn client_urls(&self) -> Vec<String> {
        let scheme = if self.credential.is_some() { "https" } else { "http" };
        self.addresses.iter().map(|[clients, _]| format!("{scheme}://{clients}")).collect()
    }

    /// The line for a manager's configuration.
    pub fn setting(&self) -> String {
        format!("etcd = {:?}\n", self.client_urls())
    }

    /// Gives a command that runs `etcd` the arguments that start a member, or start it again.
    pub fn add_arguments<'a>(&self, member: usize, command: &'a mut Command) -> &'a mut Command {
        let peer_url = |member: usize| format!("http://{}", self.addresses[member][1]);
        let all: Vec<_> =
            (0..self.addresses.len()).map(|each| format!("m{each}={}", peer_url(each))).collect();
        let (clients, peers) = (&self.client_urls()[member], &peer_url(member));
        command.args(["--name", &format!("m{member}"), "--initial-cluster", &all.join(",")]);
        command.args(["--listen-client-urls", clients, "--advertise-client-urls", clients]);
        command.args(["--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers]);
        if let Some(dir) = &self.credential {
            command.arg("--client-cert-auth").arg("--trusted-ca-file").arg(dir.join("ca-cert.pem"));
            command.arg("--cert-file").arg(dir.join("client-cert.pem"));
            command.arg("--key-file").arg(dir.join("client-key.pem"));
        }
        command.arg("--data-dir").arg(self.dir.join(format!("etcd-{member}")))
    }
}

/// An etcd on loopback for a test, which panics if it cannot be run. Dropping it ends it and deletes its data.
pub struct Etcd {
    /// Further flags, for each member that is started from now on.
    pub flags: Vec<String>,
    members: Vec<Option<Process>>,
    config: EtcdConfig,
    dir: TempDir,
}

impl Etcd {
    /// Starts this many members, and does not wait for them.
    pub fn start(members: usize) -> Self {
        Self::start_with(members, None)
    }

    /// With a credential, it serves only clients that show one of the same authority.
    pub fn start_with(members: usize, credential: Option<&Path>) -> Self {
        Self::launch(members, credential, &[])
    }

    /// One member, with these further flags.
    pub fn start_with_flags(flags: &[&str]) -> Self {
        Self::launch(1, None, flags)
    }

    fn launch(members: usize, credential: Option<&Path>, flags: &[&str]) -> Self {
        let dir = memory_dir("etcd").expect("/dev/shm is writable");
        let addresses =
            (0..members).map(|_| [(); 2].map(|()| format!("127.0.0.1:{}", free_port()))).collect();
        let config =
            EtcdConfig { addresses, credential: credential.map(Path::to_owned), dir: dir.path().into() };
        let flags = flags.iter().map(ToString::to_string).collect();
        let mut etcd = Self { flags, members: (0..members).map(|_| None).collect(), config, dir };
        (0..members).for_each(|member| etcd.restart(member));
        etcd
    }

    /// For `parvol dev --etcd`.
    pub fn urls(&self) -> String {
        self.config.client_urls().join(",")
    }

    /// The size of the first member's database, which is what etcd holds against its quota.
    pub fn database_bytes(&self) -> u64 {
        self.dir.path().join("etcd-0/member/snap/db").metadata().map_or(0, |file| file.len())
    }

    /// Its data stays.
    pub fn kill(&mut self, member: usize) {
        self.members[member] = None;
    }

    /// Starts a member that is not running.
    pub fn restart(&mut self, member: usize) {
        let log = self.dir.path().join(format!("etcd-{member}.log"));
        let process =
            Process::spawn(self.config.add_arguments(member, Command::new("etcd").args(&self.flags)), &log);
        self.members[member] = Some(process.expect("Debian's etcd-server is installed"));
    }
}
