//! The chunks that wait for their third voter, because the other two cannot both prove that they are current (C9).
//!
//! One lost machine can leave thousands of chunks so, on hundreds of nodes. They get one sentence, with one command.

use std::collections::{BTreeMap, BTreeSet};

use parvol_api::AwaitedNode;
use parvol_types::NodeId;

use super::health::{Affected, Fault, Findings};
use super::status::name_some_nodes;

/// Why a voter cannot readmit the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Absence {
    Down,
    Isolated,
    Full,
    OtherDisk,
    /// It keeps writes that the chunk has lost, and so does not join.
    KeepsLostWrites,
}

impl Absence {
    /// What brings such nodes back. Their names follow.
    fn remedy(self) -> Option<&'static str> {
        match self {
            Self::Down => Some("start"),
            Self::Isolated => Some("repair the network of"),
            Self::Full => Some("make room on"),
            Self::OtherDisk => Some("bring back the old disk of"),
            // Discarding them would, but nobody should destroy a last copy to end a wait.
            Self::KeepsLostWrites => None,
        }
    }
}

/// What one chunk waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Wait {
    node: NodeId,
    absence: Absence,
    untrusted: Vec<NodeId>,
    /// Those of them that a plain trust does not cover.
    forgetful: Vec<NodeId>,
    /// The node is full and untrusted itself. The voter that is missing may then be another, which fails in part.
    may_need_trust: bool,
}

impl Wait {
    /// `None` if no voter on another node is untrusted, so that the chunk does not need this one.
    pub fn new(node: NodeId, absence: Absence, untrusted: &[NodeId], forgetful: &[NodeId]) -> Option<Self> {
        let may_need_trust = absence == Absence::Full && untrusted.contains(&node);
        let others = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().filter(|&other| other != node));
        let (untrusted, forgetful) = (others(untrusted), others(forgetful));
        (!untrusted.is_empty()).then_some(Self { node, absence, untrusted, forgetful, may_need_trust })
    }
}

fn waits(findings: &Findings) -> impl Iterator<Item = (&Wait, Affected)> {
    findings.faults.iter().filter_map(|(fault, &affected)| match fault {
        Fault::Untrusted(wait) => Some((wait, affected)),
        _ => None,
    })
}

pub(super) fn awaited_nodes(findings: &Findings) -> Vec<AwaitedNode> {
    let mut nodes = BTreeMap::<NodeId, (usize, BTreeSet<NodeId>)>::new();
    for (wait, affected) in waits(findings) {
        let (chunks, untrusted) = nodes.entry(wait.node).or_default();
        *chunks += affected.count;
        untrusted.extend(&wait.untrusted);
    }
    let awaited =
        |(node, (chunks, untrusted))| AwaitedNode { node, chunks, untrusted: Vec::from_iter(untrusted) };
    nodes.into_iter().map(awaited).collect()
}

/// The chunks for which trust may lose writes, and then the others, each with a clause that gives the cause and the remedies.
pub(super) fn explain(findings: &Findings) -> impl Iterator<Item = (Affected, String)> {
    [true, false].into_iter().filter_map(|may_lose| explain_some(findings, may_lose))
}

fn explain_some(findings: &Findings, may_lose: bool) -> Option<(Affected, String)> {
    let waits = || waits(findings).filter(|(wait, _)| wait.forgetful.is_empty() != may_lose);
    let all = waits()
        .map(|(_, affected)| affected)
        .reduce(|a, b| Affected { first: a.first.min(b.first), count: a.count + b.count })?;
    let (mut absent, mut untrusted) = (BTreeMap::<Absence, BTreeSet<NodeId>>::new(), BTreeSet::new());
    for (wait, _) in waits() {
        absent.entry(wait.absence).or_default().insert(wait.node);
        untrusted.extend(if may_lose { &wait.forgetful } else { &wait.untrusted });
    }
    let remedies: Vec<_> = absent
        .iter()
        .filter_map(|(absence, nodes)| Some(format!("{} {}", absence.remedy()?, name_some_nodes(nodes))))
        .collect();
    let ids: Vec<_> =
        BTreeSet::from_iter(absent.values().flatten()).into_iter().map(NodeId::to_string).collect();
    let (nodes, remedies, ids) = (name_some_nodes(&untrusted), remedies.join(" and "), ids.join(" "));
    let or_else = match may_lose {
        _ if remedies.is_empty() => "",
        true => ". If you cannot, ",
        false => ", or ",
    };
    let mut clause = match may_lose {
        true => format!(
            "{nodes} dropped torn, damaged or outdated data, or may run on an older copy, and cannot tell what was \
             acknowledged; \
             {remedies}{or_else}`parvol node trust --without {ids} --accept-loss` goes on, and may lose acknowledged writes"
        ),
        false => format!(
            "{nodes} cannot prove that nothing was forgotten while down or cut off; {remedies}{or_else}run `parvol node trust \
             --without {ids}` if no disk was restored from an older copy"
        ),
    };
    let full =
        BTreeSet::from_iter(waits().filter(|(wait, _)| wait.may_need_trust).map(|(wait, _)| wait.node));
    if !full.is_empty() {
        let ids = Vec::from_iter(full.iter().map(NodeId::to_string)).join(" ");
        clause += &format!(
            ". If another of these nodes has a faulty disk or network, repair that, or run `parvol node trust {ids}` if no \
             disk was restored"
        );
    }
    Some((all, clause))
}
