//! The file in which a gateway tells the next one at its endpoint who was writing, and whom that one had replaced (C3).
//!
//! It is text. The first line names the volume, and each other line is `writer` or `replaced` and then a client:
//! `name NAME`, percent-encoded, `process BOOT PID INSTANCE`, `credential ID`, `unknown` or `hashed` and the four words of a filter.
//! The last line is `version` and a [`Version`]. The file exists only while it lists somebody.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parvol_io::PeerIdentity;
use parvol_types::client_note::{ClientFilter, ClientNote};
use parvol_types::{BootId, Epoch, TimelineId, VolumeId};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use tracing::warn;

use crate::ClusterCopy;
use crate::clients::Client;
use crate::cluster_copy::{Progress, shortened};

/// How many of the last replaced clients a note has even if the managers have them, since metadata can be lost.
const ALWAYS_NOTED: usize = 8;

/// Orders one port's lists and notes: the owner that made one, and its [serial](ClientNote::serial).
type Version = (Epoch, u32);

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
    /// Of those lines.
    version: Version,
    /// The last lines that the managers are known to have.
    copied: String,
    /// The last that they were sent.
    offered: Option<String>,
    note: Option<ClientNote>,
    /// Whether the last try has failed.
    is_behind: bool,
    /// Whether it exists and could not be read. It is then left as it is.
    is_unread: bool,
    /// The file that this gateway last read or wrote, if there was one.
    known: Option<File>,
    has_left: bool,
}

impl ClientFile {
    /// The file of another volume says nothing, and nor does a line that makes no sense.
    pub fn open(
        path: PathBuf,
        (volume, epoch): (VolumeId, Epoch),
        boot: Option<BootId>,
        copy: Option<(ClusterCopy, u16)>,
        note: Option<(Epoch, ClientNote)>,
    ) -> (Self, Recalled) {
        let known = File::open(&path).ok();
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
        let (copied, version) = (copied.unwrap_or_default(), (epoch, 0));
        let mut file = Self {
            path,
            first_line,
            boot,
            copy,
            saved: None,
            version,
            copied,
            offered: None,
            note: None,
            is_behind: false,
            is_unread,
            known,
            has_left: false,
        };
        // Either may be the later one: the file if no manager could store it, and the copy if the address has been elsewhere.
        // Whoever wrote the file had read the copy, but not the other way round.
        // A list of 0.4.0 has no version, and so may be later than any.
        let is_own_later = parse_version(&file.copied).is_some_and(|it| Some(it) < parse_version(&own))
            || file.copied.is_empty();
        if let Some((copy, port)) = file.copy.as_ref().filter(|_| is_own_later && !own.is_empty()) {
            copy.store(*port, &own);
            file.offered = Some(own.clone());
        }
        let lists = if is_own_later { vec![&own] } else { vec![&own, &file.copied] };
        let known = lists.iter().filter_map(|it| parse_version(it)).max();
        let note = note.filter(|(epoch, note)| Some((*epoch, note.serial)) > known);
        let listed = |role, lines: &str| {
            Vec::from_iter(lines.lines().filter_map(|it| file.parse(it.strip_prefix(role)?)))
        };
        let mut replaced = Vec::from_iter(lists.iter().flat_map(|it| listed("replaced ", it)));
        let mut writers = Vec::new();
        for lines in lists {
            // Each list replaces at most one client, so a note that soon follows says what became of this one's writer.
            let telling = note.zip(parse_version(lines)).filter(|&((owner, note), (epoch, serial))| {
                owner == epoch && (note.serial - serial) as usize <= ALWAYS_NOTED
            });
            let has_left = |client: &Client| {
                telling.is_some_and(|((_, note), _)| {
                    note.writer != client.hash() && !note.replaced.includes(client.filter())
                })
            };
            writers.extend(listed("writer ", lines).into_iter().filter(|it| !has_left(it)));
        }
        writers.dedup();
        writers.sort_by_key(|writer| !replaced.contains(writer));
        if let Some((_, note)) = note {
            replaced
                .extend((note.replaced != ClientFilter::default()).then_some(Client::Hashed(note.replaced)));
            if note.writer != 0 {
                let named = writers.extract_if(.., |it| it.hash() == note.writer).last();
                writers.push(named.unwrap_or(Client::Hashed(ClientFilter::of(note.writer))));
            }
        }
        let writer = writers.pop();
        replaced.extend(writers);
        (file, Recalled { writer, replaced })
    }

    /// Whether the next gateway would know all that it must.
    pub fn is_current(&self) -> bool {
        !self.is_behind && !self.is_unread
    }

    /// The next gateway may take the file from now on, while this one still has clients.
    pub fn leave_endpoint(&mut self) {
        self.has_left = true;
    }

    /// Fails if a later gateway has saved the file. Each save replaces or removes it, and so unlinks the one that was there.
    /// A gateway that has hung may not know yet that it has a successor, so the file's epoch counts too.
    fn check_still_own(&self) -> io::Result<()> {
        let is_changed = match &self.known {
            None => self.path.try_exists()?,
            Some(known) => known.metadata()?.nlink() == 0,
        };
        let has_later_epoch = || {
            let text = fs::read_to_string(&self.path).unwrap_or_default();
            text.strip_prefix(&self.first_line)
                .and_then(parse_version)
                .is_some_and(|it| it.0 > self.version.0)
        };
        match is_changed && (self.has_left || has_later_epoch()) {
            true => Err(io::Error::other("a later gateway has taken it")),
            false => Ok(()),
        }
    }

    /// Of its copy in the cluster.
    pub fn progress(&self) -> Progress {
        self.copy.as_ref().map_or(Progress::Stored, |(copy, _)| copy.progress())
    }

    /// Returns once the file is stored, or that has failed. Its copy may [take longer](Self::progress).
    pub fn save<'a>(&mut self, writer: Option<&'a Client>, replaced: impl Iterator<Item = &'a Client>) {
        let replaced = Vec::from_iter(replaced);
        let listed =
            writer.map(|it| ("writer", it)).into_iter().chain(replaced.iter().map(|&it| ("replaced", it)));
        let lines: String = listed.map(|(role, it)| format!("{role} {}\n", self.describe(it))).collect();
        if self.is_unread || Some(&lines) == self.saved.as_ref() {
            return;
        }
        if let (Progress::Stored, Some(offered)) = (self.progress(), &self.offered) {
            self.copied.clone_from(offered);
        }
        self.version.1 += 1;
        let (Epoch { number, timeline }, serial) = self.version;
        let versioned = format!("{lines}version {number} {} {serial}\n", timeline.0);
        let stored = self.store(if lines.is_empty() { "" } else { &versioned });
        if let (Ok(()), Some((copy, port))) = (&stored, &self.copy) {
            copy.store(*port, &versioned);
            self.offered = Some(versioned);
            let (writer, replaced) =
                (writer.map_or(0, Client::hash), self.filter_for_note(&lines, &replaced));
            self.note = Some(ClientNote { port: *port, serial, writer, replaced });
        }
        if let (Err(error), false) = (&stored, self.is_behind) {
            warn!(
                "cannot write {}, so no NBD client may write until that works: {error}",
                self.path.display()
            );
        }
        (self.is_behind, self.saved) = (stored.is_err(), stored.ok().map(|()| lines));
    }

    /// The note of the last list, once.
    pub fn take_note(&mut self) -> Option<ClientNote> {
        self.note.take()
    }

    /// The last few replaced clients, and all others that the managers' copy would have and may lack.
    fn filter_for_note(&self, lines: &str, replaced: &[&Client]) -> ClientFilter {
        let (copied, wanted) = (BTreeSet::from_iter(self.copied.lines()), shortened(lines));
        let lacking = wanted.lines().filter(|line| !copied.contains(line));
        let lacking = lacking.filter_map(|line| Some(self.parse(line.strip_prefix("replaced ")?)?.filter()));
        let last = replaced.iter().rev().take(ALWAYS_NOTED).map(|it| it.filter());
        lacking.chain(last).fold(ClientFilter::default(), ClientFilter::union)
    }

    fn store(&mut self, lines: &str) -> io::Result<()> {
        self.check_still_own()?;
        if lines.is_empty() {
            self.known = None;
            return fs::remove_file(&self.path)
                .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) });
        }
        let directory = self.path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        fs::create_dir_all(directory)?;
        // The directory of a socket may be one that others can write, so no link there is followed.
        let draft = with_suffix(&self.path, if self.has_left { ".last" } else { ".new" });
        fs::remove_file(&draft).ok();
        let mut file = File::create_new(&draft)?;
        file.write_all(format!("{}{}", self.first_line, lines).as_bytes())?;
        // No process outlives a power cut, but any other client may be on another machine.
        let are_local = lines.lines().rev().skip(1).all(|line| line.split(' ').nth(1) == Some("process"));
        let sync = |file: &File| if are_local { Ok(()) } else { file.sync_all() };
        sync(&file)?;
        self.check_still_own()?;
        fs::rename(draft, &self.path)?;
        self.known = Some(file);
        sync(&File::open(directory)?)
    }

    fn describe(&self, client: &Client) -> String {
        match client {
            Client::Name(name) => format!("name {}", percent_encode(name, NON_ALPHANUMERIC)),
            Client::Peer(PeerIdentity::Process { pid, instance }) => {
                format!("process {} {pid} {instance}", self.boot)
            }
            Client::Peer(PeerIdentity::Credential(id)) => format!("credential {id}"),
            Client::Unknown => "unknown".into(),
            Client::Hashed(ClientFilter([a, b, c, d])) => format!("hashed {a} {b} {c} {d}"),
        }
    }

    fn parse(&self, description: &str) -> Option<Client> {
        match Vec::from_iter(description.split(' '))[..] {
            ["name", name] => Some(Client::Name(percent_decode_str(name).collect())),
            ["unknown"] => Some(Client::Unknown),
            ["hashed", a, b, c, d] => Some(Client::Hashed(ClientFilter([
                a.parse().ok()?,
                b.parse().ok()?,
                c.parse().ok()?,
                d.parse().ok()?,
            ]))),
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

fn parse_version(lines: &str) -> Option<Version> {
    let ["version", number, timeline, serial] = Vec::from_iter(lines.lines().last()?.split(' '))[..] else {
        return None;
    };
    Some((
        Epoch { number: number.parse().ok()?, timeline: TimelineId(timeline.parse().ok()?) },
        serial.parse().ok()?,
    ))
}

pub(crate) fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use parvol_api::remote::CallError;

    use super::*;

    fn name(number: u64) -> Client {
        Client::Name(format!("vm-{number}").as_bytes().into())
    }

    /// Managers that answered as the gateway attached, and no longer do.
    fn outage(lines: &str) -> ClusterCopy {
        ClusterCopy::scripted(lines, |_, _| Err(CallError::Unreachable(String::new())))
    }

    fn open(path: &Path, epoch: u64, copy: ClusterCopy, note: Option<ClientNote>) -> (ClientFile, Recalled) {
        let note = note.map(|note| (Epoch::new(epoch - 1), note));
        ClientFile::open(path.into(), (VolumeId(1), Epoch::new(epoch)), None, Some((copy, 1)), note)
    }

    fn stored_lines(path: &Path) -> String {
        fs::read_to_string(path).unwrap().split_once('\n').unwrap().1.into()
    }

    /// Bug 2570. The gateway before it may have run below level 3.
    #[test]
    fn a_file_that_the_managers_lack_is_sent_although_nobody_writes() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a");
        open(&path, 1, outage(""), None).0.save(Some(&name(2)), [name(1)].iter());
        let (tell, stored) = mpsc::channel();
        let store = move |_, list| {
            tell.send(list).unwrap();
            Ok(())
        };
        let _next = open(&path, 2, ClusterCopy::scripted("", store), None);
        assert_eq!(stored.recv_timeout(Duration::from_secs(60)).unwrap().lines, stored_lines(&path));
    }

    /// Bug 2723. The first gateway has hung, and wakes to a goodbye before or after it has learnt of its fence.
    #[test]
    fn a_gateway_that_has_hung_leaves_its_successors_file_alone() {
        for has_left in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("a");
            let open =
                |epoch| ClientFile::open(path.clone(), (VolumeId(1), Epoch::new(epoch)), None, None, None);
            let mut hung = open(1).0;
            hung.save(Some(&name(1)), [].into_iter());
            open(2).0.save(Some(&name(3)), [name(2)].iter());
            if has_left {
                hung.leave_endpoint();
            }
            hung.save(None, [].into_iter());
            assert_eq!(open(3).1, Recalled { writer: Some(name(3)), replaced: vec![name(2)] });
        }
    }

    /// The address has been on a host that still ran 0.4.0, whose lists have no version.
    #[test]
    fn a_copy_without_a_version_is_not_taken_for_outdated() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a");
        open(&path, 1, outage(""), None).0.save(Some(&name(1)), [].into_iter());
        let recalled = open(&path, 3, outage("writer name vm%2D2\nreplaced name vm%2D1\n"), None).1;
        assert_eq!(recalled.writer, Some(name(2)));
        assert!(recalled.replaced.contains(&name(1)));
    }

    /// Bug 2572. The managers have heard only of writer 0. Then it leaves or is replaced, and others follow it.
    #[test]
    fn the_writer_of_an_outdated_copy_is_barred_only_if_it_may_have_been_replaced() {
        for (has_left, last) in [(true, 1), (false, 1), (false, 8), (false, 9)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("a");
            let mut file = open(&path, 1, outage(""), None).0;
            file.save(Some(&name(0)), [].into_iter());
            let copied = stored_lines(&path);
            let replaced = Vec::from_iter((u64::from(has_left)..last).map(name));
            for writer in 1..=last {
                file.save(Some(&name(writer)), replaced.iter().take(writer as usize));
            }
            // This is all that it has if the managers have confirmed the rest, and were then restored from a backup.
            let recent = replaced.iter().rev().take(ALWAYS_NOTED).map(Client::filter);
            let recent = recent.fold(ClientFilter::default(), ClientFilter::union);
            let note = file.take_note().map(|note| ClientNote { replaced: recent, ..note });
            for host in ["a", "b"] {
                let recalled = open(&directory.path().join(host), 2, outage(&copied), note).1;
                let is_barred = |number| recalled.replaced.iter().any(|it| it.looks_like(&name(number)));
                assert!(recalled.writer.as_ref().unwrap().looks_like(&name(last)), "{host}: {recalled:?}");
                assert_eq!((is_barred(0), is_barred(last)), (!has_left, false), "{host}: {recalled:?}");
            }
        }
    }

    /// Bug 2573. Each gateway is on another host, and sees three new clients and no manager.
    #[test]
    #[should_panic(expected = "a new name is refused")]
    fn known_issue_the_filter_of_the_notes_fills_across_outages() {
        let directory = tempfile::tempdir().unwrap();
        let mut note = None;
        for epoch in 1..=20 {
            let (mut file, Recalled { mut writer, mut replaced }) =
                open(&directory.path().join(epoch.to_string()), epoch, outage(""), note);
            for client in (3 * epoch..3 * epoch + 3).map(name) {
                assert!(!replaced.iter().any(|it| it.looks_like(&client)), "a new name is refused");
                replaced.extend(writer.replace(client));
                file.save(writer.as_ref(), replaced.iter());
            }
            note = file.take_note();
        }
        let filter = note.unwrap().replaced;
        assert!(!(100..200).any(|it| filter.includes(name(it).filter())), "a new name is refused");
    }

    #[test]
    fn clients_are_recalled_for_the_same_volume_and_processes_only_until_a_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state/clients");
        let open = |volume, boot| {
            ClientFile::open(path.clone(), (VolumeId(volume), Epoch::new(1)), Some(BootId(boot)), None, None)
        };
        let name = Client::Name(b"a b\n%\xff".as_slice().into());
        let process = Client::Peer(PeerIdentity::Process { pid: 7, instance: 8 });
        let credential = Client::Peer(PeerIdentity::Credential("00000000000000ff".parse().unwrap()));
        let replaced = vec![Client::Unknown, Client::Hashed(name.filter()), name, credential];

        open(1, 1).0.save(Some(&process), replaced.iter());
        assert_eq!(open(1, 1).1, Recalled { writer: Some(process), replaced: replaced.clone() });
        assert_eq!(open(1, 2).1, Recalled { writer: None, replaced });
        assert_eq!(open(2, 1).1, Recalled::default());

        open(1, 1).0.save(None, [].into_iter());
        assert!(!path.exists());
    }
}
