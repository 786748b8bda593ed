//! A real etcd for a test.

use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use super::{Process, free_port};

pub struct Etcd {
    members: Vec<Option<Process>>,
    /// Each member's for clients and for peers.
    urls: Vec<[String; 2]>,
    credential: Option<PathBuf>,
    dir: TempDir,
}

impl Etcd {
    pub fn start(members: usize) -> Self {
        Self::start_with(members, None)
    }

    /// With a credential, it serves only clients that show one of the same authority.
    pub fn start_with(members: usize, credential: Option<&Path>) -> Self {
        let schemes = [if credential.is_some() { "https" } else { "http" }, "http"];
        let urls =
            (0..members).map(|_| schemes.map(|scheme| format!("{scheme}://127.0.0.1:{}", free_port())));
        let members = (0..members).map(|_| None).collect();
        let mut etcd = Self {
            members,
            urls: urls.collect(),
            credential: credential.map(Path::to_owned),
            dir: TempDir::new().unwrap(),
        };
        (0..etcd.members.len()).for_each(|member| etcd.restart(member));
        etcd
    }

    /// For `parvol dev --etcd`.
    pub fn urls(&self) -> String {
        self.urls.iter().map(|[clients, _]| clients.as_str()).collect::<Vec<_>>().join(",")
    }

    pub fn kill(&mut self, member: usize) {
        self.members[member] = None;
    }

    pub fn restart(&mut self, member: usize) {
        let all: Vec<_> =
            self.urls.iter().enumerate().map(|(n, [_, peers])| format!("m{n}={peers}")).collect();
        let ([clients, peers], name) = (&self.urls[member], format!("m{member}"));
        let mut command = Command::new("etcd");
        command.args(["--name", &name, "--initial-cluster", &all.join(",")]);
        command.args(["--listen-client-urls", clients, "--advertise-client-urls", clients]);
        command.args(["--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers]);
        if let Some(dir) = &self.credential {
            command.arg("--client-cert-auth").arg("--trusted-ca-file").arg(dir.join("ca-cert.pem"));
            command.arg("--cert-file").arg(dir.join("client-cert.pem"));
            command.arg("--key-file").arg(dir.join("client-key.pem"));
        }
        command.arg("--data-dir").arg(self.dir.path().join(&name));
        self.members[member] =
            Some(Process::spawn(&mut command, self.dir.path().join(format!("{name}.log"))));
    }
}
