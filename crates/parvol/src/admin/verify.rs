//! `parvol volume verify`.

use anyhow::{Context, Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use parvol_client::{Finding, Verifier};
use parvol_io::{Reactor, now};
use parvol_manager::api::Tag;
use parvol_types::control::Layout;
use serde_json::{Value, json};

use super::Admin;
use crate::output::{list, report};
use crate::size::Size;

/// How often to begin again because replicas moved away during the comparison.
const RESTARTS: usize = 5;

impl Admin {
    pub fn verify(&self, name: &str) -> Result<()> {
        let differs = |finding: &Finding| matches!(finding, Finding::Difference { .. });
        let mut layout = self.whole_replicas(name)?;
        let mut verifier = compare(&layout)?;
        for _ in 0..RESTARTS {
            if verifier.findings().is_empty() || verifier.findings().iter().any(differs) {
                break;
            }
            let before = std::mem::replace(&mut layout, self.whole_replicas(name)?);
            if before == layout {
                break;
            }
            verifier = compare(&layout)?;
        }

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

    /// The layout, without the replicas that are still being copied or are about to be destroyed.
    fn whole_replicas(&self, name: &str) -> Result<Layout> {
        let volume = self.managers.volume(name)?;
        let answer = self.managers.layout(volume.summary.id, Tag::default())?;
        let mut layout = answer.context("the manager sent no layout")?.1.layout;
        for (nodes, chunk) in layout.chunks.iter_mut().zip(&volume.chunks) {
            if !chunk.leaving.is_empty() && chunk.in_sync.iter().any(|node| nodes.contains(node)) {
                nodes.retain(|node| chunk.in_sync.contains(node));
            }
            nodes.sort();
        }
        Ok(layout)
    }
}

fn compare(layout: &Layout) -> Result<Verifier> {
    let mut reactor = Reactor::new().context("cannot start the event loop")?;
    let mut verifier = Verifier::new(layout.clone())?;
    let style = ProgressStyle::with_template("{bar:40} {binary_bytes} of {binary_total_bytes}")?;
    let bar = ProgressBar::new(layout.size_bytes).with_style(style);
    loop {
        verifier.step(now(), reactor.net());
        bar.set_position(verifier.progress().done_bytes);
        if verifier.is_done() {
            bar.finish_and_clear();
            return Ok(verifier);
        }
        reactor.wait(verifier.deadline());
    }
}

fn describe(finding: &Finding) -> String {
    match finding {
        Finding::Difference { chunk, range, digests } => {
            let digests =
                list(digests.iter().map(|(node, digest)| format!(" node {node} has {digest:016x}")));
            format!("Chunk {chunk} differs within the {} bytes at {}:{digests}.", range.len, range.offset)
        }
        Finding::Unreachable { chunk, node } => format!("Chunk {chunk} got no answer from node {node}."),
        Finding::Unsettled { chunk, range } => {
            format!("Chunk {chunk} has a replica that lags at {}.", range.offset)
        }
    }
}

fn detail(finding: &Finding) -> Value {
    match finding {
        Finding::Difference { chunk, range, digests } => {
            json!({ "kind": "difference", "chunk": chunk, "range": range, "digests": digests })
        }
        Finding::Unreachable { chunk, node } => {
            json!({ "kind": "unreachable", "chunk": chunk, "node": node })
        }
        Finding::Unsettled { chunk, range } => json!({ "kind": "unsettled", "chunk": chunk, "range": range }),
    }
}
