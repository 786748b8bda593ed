//! `parvol volume verify`.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{SnapshotState, SnapshotView, WatchCursor};
use parvol_client::{Finding, Verifier};
use parvol_io::mailbox::{self, Mailbox};
use parvol_io::{Reactor, now};
use parvol_tls::{Callers, Role, TlsTransport};
use parvol_types::control::Layout;
use parvol_types::{NodeId, ReplicaId, VolumeId};
use serde_json::{Value, json};

use super::Admin;
use crate::output::{list, report};
use crate::size::Size;

/// How often the comparison asks whether replicas have moved.
const REFRESH: Duration = Duration::from_millis(250);
/// How often it asks for a layout that agrees with the voters, or whether a snapshot is ready.
const ATTEMPTS: usize = 40;

impl Admin {
    pub fn verify(&self, name: &str) -> Result<()> {
        let credential = self.managers.credential();
        ensure!(
            credential.is_none_or(|credential| credential.role() == Some(Role::Admin)),
            "nodes let only an admin compare replicas; use an admin's credential"
        );
        let differs = |(_, finding): &(_, Finding)| matches!(finding, Finding::Difference { .. });
        let volume = (name, self.managers.identify(name)?.id);
        let verifier = compare(&self.managers, volume, None)?.expect("only a snapshot is given up");
        let (mut findings, mut equal_bytes) = (Vec::new(), 0);
        let mut add = |snapshot: Option<&SnapshotView>, verifier: Verifier| {
            findings.extend(
                verifier.findings().iter().map(|it| (snapshot.map(|it| it.name.clone()), it.clone())),
            );
            equal_bytes += verifier.progress().equal_bytes;
        };
        add(None, verifier);
        let (ready, creating) = await_snapshots(|| self.managers.snapshots(Some(name)), REFRESH)?;
        for snapshot in &ready {
            let verifier = compare(&self.managers, volume, Some(snapshot))?;
            verifier
                .filter(|_| exists(&self.managers, snapshot))
                .into_iter()
                .for_each(|it| add(Some(snapshot), it));
        }
        let details: Vec<_> = findings
            .iter()
            .map(|(snapshot, finding)| {
                let mut detail = detail(finding);
                snapshot.iter().for_each(|snapshot| detail["snapshot"] = json!(snapshot));
                detail
            })
            .chain(creating.iter().map(|it| json!({ "kind": "creating", "snapshot": it.name })))
            .collect();
        let sentence = |(snapshot, finding): &(Option<String>, Finding)| {
            snapshot.as_ref().map_or(String::new(), |it| format!("In {name}@{it}: ")) + &describe(finding)
        };
        let skipped = |it: &SnapshotView| format!("{name}@{} is not ready, so it was not compared.", it.name);
        let verdict = json!({ "name": name, "ok": details.is_empty(), "equal_bytes": equal_bytes, "findings": details });
        report(self.json, &verdict, |_| match details[..] {
            [] => format!("The replicas of {name} are equal: {} compared.", Size(equal_bytes).roughly()),
            _ => findings
                .iter()
                .map(sentence)
                .chain(creating.iter().map(skipped))
                .collect::<Vec<_>>()
                .join("\n"),
        })?;
        if findings.iter().any(differs) {
            bail!(
                "the replicas of {name} differ; {}",
                remedy(self.managers.status().ok().as_ref().map(|it| &it.problems[..]))
            );
        } else if !details.is_empty() {
            return Err(try_again(format!("not every replica of {name} could be compared")));
        }
        Ok(())
    }
}

/// Gives the snapshots that are ready, and those that are still being created after some time. Later ones are left out.
///
/// A new manager lists even an old snapshot as being created, until it knows that the nodes have stored its record.
fn await_snapshots(
    mut list: impl FnMut() -> Result<Vec<SnapshotView>, CallError>,
    pause: Duration,
) -> Result<(Vec<SnapshotView>, Vec<SnapshotView>), CallError> {
    let mut listed = list()?;
    for _ in 0..ATTEMPTS {
        if listed.iter().all(|it| it.state != SnapshotState::Creating) {
            break;
        }
        thread::sleep(pause);
        listed = list()?.into_iter().filter(|new| listed.iter().any(|old| old.id == new.id)).collect();
    }
    listed.retain(|it| it.state != SnapshotState::Deleting);
    Ok(listed.into_iter().partition(|it| it.state == SnapshotState::Ready))
}

/// Emptying a disk is safe only if the status is known and has no `problems`. The replica that differs may keep writes
/// that the other two have lost, and another chunk may depend on that disk.
fn remedy(problems: Option<&[String]>) -> &'static str {
    match problems {
        Some([]) => "empty the disk of the node that is the odd one out, and it is rebuilt",
        _ => "the odd one out may have the only copy of some writes, so first do what `parvol status` says",
    }
}

/// False only if a manager says that it has been deleted.
fn exists(managers: &Managers, snapshot: &SnapshotView) -> bool {
    match managers.snapshot(&snapshot.volume, &snapshot.name) {
        Ok(found) => found.id == snapshot.id,
        Err(error) => !matches!(error, CallError::NotFound(_)),
    }
}

/// Gives `None` if the snapshot is deleted meanwhile.
fn compare(
    managers: &Managers,
    (name, id): (&str, VolumeId),
    snapshot: Option<&SnapshotView>,
) -> Result<Option<Verifier>> {
    let mut reactor = Reactor::new().context("cannot start the event loop")?;
    let mut tls_transport = TlsTransport::new(managers.credential().cloned(), None, Callers::Anyone);
    let deleted = || format!("{name} was deleted while its replicas were compared");
    let (layout, first_voters) = voters(managers, name, id)?.with_context(deleted)?;
    let mut verifier = match snapshot {
        Some(snapshot) => Verifier::for_snapshot(layout.clone(), snapshot.id, snapshot.size)?,
        None => Verifier::new(layout.clone())?,
    };
    verifier.set_voters(now(), &layout, &first_voters)?;
    let (mailbox, layouts) = Mailbox::of(&reactor);
    let (managers, name, snapshot) = (managers.clone(), name.to_owned(), snapshot.cloned());
    mailbox::spawn("layout", move || {
        let is_wanted = || snapshot.as_ref().is_none_or(|it| exists(&managers, it));
        while voters(&managers, &name, id).map_or(true, |news| mailbox.send((news, is_wanted()))) {
            thread::sleep(REFRESH);
        }
    })?;
    let style = ProgressStyle::with_template("{bar:40} {binary_bytes} of {binary_total_bytes}")?;
    let bar = ProgressBar::new(verifier.progress().total_bytes).with_style(style);
    loop {
        for (news, is_wanted) in layouts.try_iter() {
            let (layout, voters) = news.with_context(deleted)?;
            if !is_wanted {
                return Ok(None);
            }
            verifier.set_voters(now(), &layout, &voters)?;
        }
        verifier.step(now(), &mut tls_transport.over(reactor.net()));
        bar.set_position(verifier.progress().done_bytes);
        if verifier.is_done() {
            bar.finish_and_clear();
            return Ok(Some(verifier));
        }
        tls_transport.wait(&mut reactor, verifier.deadline());
    }
}

/// The volume's layout, and each chunk's voters. A replica that is still being copied is not one yet.
/// Gives `None` if the volume has been deleted, whether or not another has its name.
fn voters(managers: &Managers, name: &str, id: VolumeId) -> Result<Option<(Layout, Vec<Vec<ReplicaId>>)>> {
    for _ in 0..ATTEMPTS {
        let volume = match managers.volume(name) {
            Ok(volume) if volume.summary.id == id => volume,
            Ok(_) | Err(CallError::NotFound(_)) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let edition = managers.layout(volume.summary.id, WatchCursor::default())?;
        let layout = edition.context("the manager sent no layout")?.1.layout;
        let voters: Vec<_> = volume.chunks.into_iter().map(|chunk| chunk.voters).collect();
        // The volume may have grown, or a move may have ended, between the two answers.
        let has_nodes = |(nodes, voters): (&Vec<NodeId>, &Vec<ReplicaId>)| {
            voters.iter().all(|it| nodes.contains(&it.node))
        };
        if layout.chunks.len() == voters.len() && layout.chunks.iter().zip(&voters).all(has_nodes) {
            return Ok(Some((layout, voters)));
        }
        thread::sleep(REFRESH);
    }
    Err(try_again(format!("the replicas of {name} keep changing")))
}

fn try_again(reason: String) -> anyhow::Error {
    parvol_api::ErrorCode::Unhealthy
        .because(format!("{reason}; try again when `parvol status` says ok"))
        .into()
}

fn describe(finding: &Finding) -> String {
    match finding {
        Finding::Difference { chunk, range, digests } => {
            let digests =
                list(digests.iter().map(|(node, digest)| format!(" node {node} has {digest:032x}")));
            format!("Chunk {chunk} differs within the {} bytes at {}:{digests}.", range.len, range.offset)
        }
        Finding::Unreachable { chunk, node } => {
            format!("Chunk {chunk} got no answer from its replica on node {node}.")
        }
        Finding::Unsettled { chunk, range } => {
            format!("Chunk {chunk} has a replica that lags at {}.", range.offset)
        }
    }
}

fn detail(finding: &Finding) -> Value {
    match finding {
        Finding::Difference { chunk, range, digests } => {
            let digests: Vec<_> =
                digests.iter().map(|(node, digest)| (node, format!("{digest:032x}"))).collect();
            json!({ "kind": "difference", "chunk": chunk, "range": range, "digests": digests })
        }
        Finding::Unreachable { chunk, node } => {
            json!({ "kind": "unreachable", "chunk": chunk, "node": node })
        }
        Finding::Unsettled { chunk, range } => json!({ "kind": "unsettled", "chunk": chunk, "range": range }),
    }
}

#[cfg(test)]
mod tests {
    use parvol_api::SnapshotState::{Creating, Deleting, Ready};
    use parvol_types::SnapshotId;

    use super::*;

    /// Bug 1760.
    #[test]
    fn a_snapshot_that_is_listed_as_creating_is_awaited_or_reported() {
        let view = |(id, &state): (u64, _)| SnapshotView {
            group: Vec::new(),
            volume: "db".into(),
            volume_id: VolumeId(1),
            name: id.to_string(),
            id: SnapshotId(id),
            state,
            created: 0,
            size: 0,
            used_bytes: Default::default(),
        };
        for (later, expected) in [
            (&[Ready, Ready, Creating][..], (2, 0)),
            (&[Ready, Creating], (1, 1)),
            (&[Ready, Deleting], (1, 0)),
        ] {
            let mut first = Some(&[Ready, Creating][..]);
            let list = || Ok((1..).zip(first.take().unwrap_or(later)).map(view).collect());
            let (ready, creating) = await_snapshots(list, Duration::ZERO).unwrap();
            assert_eq!((ready.len(), creating.len()), expected, "{later:?}");
        }
    }

    /// Bug 1244.
    #[test]
    fn emptying_a_disk_is_advised_only_if_the_status_has_no_problem() {
        let lost = ["Writes to chunk db/0 were lost".to_owned()];
        let advises = |problems| super::remedy(problems).contains("empty the disk");
        assert_eq!([Some(&[][..]), Some(&lost), None].map(advises), [true, false, false]);
    }
}
