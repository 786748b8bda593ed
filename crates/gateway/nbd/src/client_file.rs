//! The file in which a gateway tells the next one at its endpoint who was writing, and whom that one had replaced (C3).
//!
//! It is text. The first line names the volume, and each other line is `writer` or `replaced` and then a client:
//! `name NAME`, percent-encoded, `process BOOT PID INSTANCE`, `credential ID` or `unknown`. The file exists only while it lists somebody.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use parvol_io::PeerIdentity;
use parvol_types::{BootId, VolumeId};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use tracing::warn;

use crate::ClusterCopy;
use crate::clients::Client;
use crate::cluster_copy::Progress;

/// What an earlier gateway knew.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Recalled {
    /// The last writer, unless it had left on purpose.
    pub writer: Option<Client>,
    /// The oldest comes first.
    pub replaced: Vec<Client>,
}

#[derive(Debug)]
pub(crate) struct ClientFile {
    path: PathBuf,
    first_line: String,
    boot: u64,
    /// With the port, for a gateway that has one.
    copy: Option<(ClusterCopy, u16)>,
    /// The lines after the first, once this gateway has stored them.
    saved: Option<String>,
    /// Whether the last try has failed.
    is_behind: bool,
    /// Whether it exists and could not be read. It is then left as it is.
    is_unread: bool,
}

impl ClientFile {
    /// The file of another volume says nothing, and nor does a line that makes no sense.
    pub fn open(
        path: PathBuf,
        volume: VolumeId,
        boot: Option<BootId>,
        copy: Option<(ClusterCopy, u16)>,
    ) -> (Self, Recalled) {
        let (text, is_unread) = match fs::read(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                warn!(
                    "cannot read {}, so no NBD client may write until a restart can: {error}",
                    path.display()
                );
                (Vec::new(), true)
            }
            text => (text.unwrap_or_default(), false),
        };
        let first_line = format!("volume {}\n", volume.0);
        let own = String::from_utf8_lossy(&text).strip_prefix(&first_line).unwrap_or_default().to_owned();
        let copied = copy.as_ref().map_or(Some(String::new()), |(copy, port)| copy.lines(*port));
        let (boot, is_unread) = (boot.map_or(0, |it| it.0), is_unread || copied.is_none());
        let file = Self { path, first_line, boot, copy, saved: None, is_behind: false, is_unread };
        // Either may be the later one: the file if no manager answered, and the copy if the address has been elsewhere.
        let lines = [own, copied.unwrap_or_default()];
        let listed = |role| {
            Vec::from_iter(
                lines.iter().flat_map(|it| it.lines()).filter_map(|it| file.parse(it.strip_prefix(role)?)),
            )
        };
        let (mut writers, mut replaced) = (listed("writer "), listed("replaced "));
        writers.dedup();
        writers.sort_by_key(|writer| !replaced.contains(writer));
        let writer = writers.pop();
        replaced.extend(writers);
        (file, Recalled { writer, replaced })
    }

    /// Whether the next gateway would know all that it must.
    pub fn is_current(&self) -> bool {
        !self.is_behind && !self.is_unread
    }

    /// Of its copy in the cluster.
    pub fn progress(&self) -> Progress {
        self.copy.as_ref().map_or(Progress::Stored, |(copy, _)| copy.progress())
    }

    /// Returns once the file is stored, or that has failed. Its copy may [take longer](Self::progress).
    pub fn save<'a>(&mut self, writer: Option<&'a Client>, replaced: impl Iterator<Item = &'a Client>) {
        let listed = writer.map(|it| ("writer", it)).into_iter().chain(replaced.map(|it| ("replaced", it)));
        let lines: String = listed.map(|(role, it)| format!("{role} {}\n", self.describe(it))).collect();
        if self.is_unread || Some(&lines) == self.saved.as_ref() {
            return;
        }
        let stored = self.store(&lines);
        self.copy.iter().filter(|_| stored.is_ok()).for_each(|(copy, port)| copy.store(*port, &lines));
        if let (Err(error), false) = (&stored, self.is_behind) {
            warn!(
                "cannot write {}, so no NBD client may write until that works: {error}",
                self.path.display()
            );
        }
        (self.is_behind, self.saved) = (stored.is_err(), stored.ok().map(|()| lines));
    }

    fn store(&self, lines: &str) -> io::Result<()> {
        if lines.is_empty() {
            return fs::remove_file(&self.path)
                .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) });
        }
        let directory = self.path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        fs::create_dir_all(directory)?;
        // The directory of a socket may be one that others can write, so no link there is followed.
        let draft = with_suffix(&self.path, ".new");
        fs::remove_file(&draft).ok();
        let mut file = File::create_new(&draft)?;
        file.write_all(format!("{}{}", self.first_line, lines).as_bytes())?;
        // No process outlives a power cut, but any other client may be on another machine.
        let are_local = lines.lines().all(|line| line.split(' ').nth(1) == Some("process"));
        let sync = |file: File| if are_local { Ok(()) } else { file.sync_all() };
        sync(file)?;
        fs::rename(draft, &self.path)?;
        sync(File::open(directory)?)
    }

    fn describe(&self, client: &Client) -> String {
        match client {
            Client::Name(name) => format!("name {}", percent_encode(name, NON_ALPHANUMERIC)),
            Client::Peer(PeerIdentity::Process { pid, instance }) => {
                format!("process {} {pid} {instance}", self.boot)
            }
            Client::Peer(PeerIdentity::Credential(id)) => format!("credential {id}"),
            Client::Unknown => "unknown".into(),
        }
    }

    fn parse(&self, description: &str) -> Option<Client> {
        match Vec::from_iter(description.split(' '))[..] {
            ["name", name] => Some(Client::Name(percent_decode_str(name).collect())),
            ["unknown"] => Some(Client::Unknown),
            ["credential", id] => Some(Client::Peer(PeerIdentity::Credential(id.parse().ok()?))),
            ["process", boot, pid, instance] if boot.parse() == Ok(self.boot) => {
                Some(Client::Peer(PeerIdentity::Process {
                    pid: pid.parse().ok()?,
                    instance: instance.parse().ok()?,
                }))
            }
            _ => None,
        }
    }
}

pub(crate) fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_are_recalled_for_the_same_volume_and_processes_only_until_a_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state/clients");
        let open = |volume, boot| ClientFile::open(path.clone(), VolumeId(volume), Some(BootId(boot)), None);
        let name = Client::Name(b"a b\n%\xff".as_slice().into());
        let process = Client::Peer(PeerIdentity::Process { pid: 7, instance: 8 });
        let credential = Client::Peer(PeerIdentity::Credential("00000000000000ff".parse().unwrap()));
        let replaced = vec![Client::Unknown, name, credential];

        open(1, 1).0.save(Some(&process), replaced.iter());
        assert_eq!(open(1, 1).1, Recalled { writer: Some(process), replaced: replaced.clone() });
        assert_eq!(open(1, 2).1, Recalled { writer: None, replaced });
        assert_eq!(open(2, 1).1, Recalled::default());

        open(1, 1).0.save(None, [].into_iter());
        assert!(!path.exists());
    }
}
