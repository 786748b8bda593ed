//! `parvol volume verify`.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parvol_api::WatchCursor;
use parvol_api::remote::Managers;
use parvol_client::{Finding, Verifier};
use parvol_io::mailbox::{self, Mailbox};
use parvol_io::{Reactor, now};
use parvol_tls::{Callers, Role, TlsTransport};
use parvol_types::control::Layout;
use parvol_types::{NodeId, ReplicaId};
use serde_json::{Value, json};

use super::Admin;
use crate::output::{list, report};
use crate::size::Size;

/// How often the comparison asks whether replicas have moved.
const REFRESH: Duration = Duration::from_millis(250);
/// How often it asks for a layout that agrees with the voters.
const ATTEMPTS: usize = 40;

impl Admin {
    pub fn verify(&self, name: &str) -> Result<()> {
        let credential = self.managers.credential();
        ensure!(
            credential.is_none_or(|credential| credential.role() == Some(Role::Admin)),
            "nodes let only an admin compare replicas; use an admin's credential"
        );
        let differs = |finding: &Finding| matches!(finding, Finding::Difference { .. });
        let verifier = compare(&self.managers, name)?;
        let (findings, equal_bytes) = (verifier.findings(), verifier.progress().equal_bytes);
        let details: Vec<_> = findings.iter().map(detail).collect();
        let verdict = json!({ "name": name, "ok": findings.is_empty(), "equal_bytes": equal_bytes, "findings": details });
        report(self.json, &verdict, |_| match findings {
            [] => format!("The replicas of {name} are equal: {} compared.", Size(equal_bytes).roughly()),
            _ => findings.iter().map(describe).collect::<Vec<_>>().join("\n"),
        })?;
        if findings.iter().any(differs) {
            bail!(
                "the replicas of {name} differ; empty the disk of the node that is the odd one out, and it is rebuilt"
            );
        } else if !findings.is_empty() {
            bail!("not every replica of {name} could be compared; try again when `parvol status` says ok");
        }
        Ok(())
    }
}

fn compare(managers: &Managers, name: &str) -> Result<Verifier> {
    let mut reactor = Reactor::new().context("cannot start the event loop")?;
    let mut tls_transport = TlsTransport::new(managers.credential().cloned(), None, Callers::Anyone);
    let (layout, first_voters) = voters(managers, name)?;
    let mut verifier = Verifier::new(layout.clone())?;
    verifier.set_voters(now(), &layout, &first_voters)?;
    let (mailbox, layouts) = Mailbox::of(&reactor);
    let (managers, name) = (managers.clone(), name.to_owned());
    mailbox::spawn("layout", move || {
        while voters(&managers, &name).map_or(true, |news| mailbox.send(news)) {
            thread::sleep(REFRESH);
        }
    })?;
    let style = ProgressStyle::with_template("{bar:40} {binary_bytes} of {binary_total_bytes}")?;
    let bar = ProgressBar::new(verifier.progress().total_bytes).with_style(style);
    loop {
        layouts.try_iter().try_for_each(|(layout, voters)| verifier.set_voters(now(), &layout, &voters))?;
        verifier.step(now(), &mut tls_transport.over(reactor.net()));
        bar.set_position(verifier.progress().done_bytes);
        if verifier.is_done() {
            bar.finish_and_clear();
            return Ok(verifier);
        }
        tls_transport.wait(&mut reactor, verifier.deadline());
    }
}

/// The volume's layout, and each chunk's voters. A replica that is still being copied is not one yet.
fn voters(managers: &Managers, name: &str) -> Result<(Layout, Vec<Vec<ReplicaId>>)> {
    for _ in 0..ATTEMPTS {
        let volume = managers.volume(name)?;
        let edition = managers.layout(volume.summary.id, WatchCursor::default())?;
        let layout = edition.context("the manager sent no layout")?.1.layout;
        let voters: Vec<_> = volume.chunks.into_iter().map(|chunk| chunk.voters).collect();
        // The volume may have grown, or a move may have ended, between the two answers.
        let has_nodes = |(nodes, voters): (&Vec<NodeId>, &Vec<ReplicaId>)| {
            voters.iter().all(|it| nodes.contains(&it.node))
        };
        if layout.chunks.len() == voters.len() && layout.chunks.iter().zip(&voters).all(has_nodes) {
            return Ok((layout, voters));
        }
        thread::sleep(REFRESH);
    }
    bail!("the replicas of {name} keep changing; try again when `parvol status` says ok")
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
