//! Who runs which version, and raising the cluster's level (C20).

use std::fmt;

use parvol_types::NodeId;
use parvol_types::version::{Level, Levels, Program};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The header with which each request and each answer names its program, such as `0.2.0 1-1`. A later version may add
/// words to it.
pub mod header {
    use std::sync::LazyLock;

    use ureq::http::HeaderValue;

    use super::{Level, Levels, Program};

    /// Its name.
    pub const NAME: &str = "parvol-version";

    /// This program's value.
    pub fn own() -> HeaderValue {
        static OWN: LazyLock<HeaderValue> = LazyLock::new(|| {
            let Program { version, levels: Levels { oldest, newest } } = Program::OWN;
            format!("{version} {oldest}-{newest}").try_into().expect("it is ASCII")
        });
        OWN.clone()
    }

    /// `None` for a program that has no levels.
    pub fn parse(value: &HeaderValue) -> Option<Program> {
        let mut words = value.to_str().ok()?.split(' ');
        let (version, (oldest, newest)) = (words.next()?.parse().ok()?, words.next()?.split_once('-')?);
        let (oldest, newest) = (Level(oldest.parse().ok()?), Level(newest.parse().ok()?));
        Some(Program { version, levels: Levels { oldest, newest } })
    }
}

/// The cluster's level, and what each of its members runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Versions {
    /// The cluster uses only the messages and stored formats of this level.
    pub level: Level,
    /// The highest level at which some node or manager could work. An upgrade goes there.
    pub next_level: Level,
    /// Every node and every owner, also those that are down, and the managers and readers that are running.
    pub members: Vec<ClusterMember>,
    /// The nodes that are not known to have stored `level`. Each does when a manager reaches it.
    pub pending_nodes: Vec<NodeId>,
}

/// A process that must be able to work at the cluster's level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterMember {
    /// What it is.
    pub role: MemberRole,
    /// A node's id, a manager's address, or the volume of a gateway or a reader.
    pub name: String,
    /// A node's host, `active` or `standby`, or the name that a gateway or a reader gave itself.
    pub detail: String,
    /// What it last reported that it runs. Null if it has not.
    pub program: Option<Program>,
    /// Whether it keeps the cluster from the next level.
    pub is_behind: bool,
}

/// What a member of the cluster is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "the glossary has them")]
pub enum MemberRole {
    Manager,
    Node,
    Gateway,
    Reader,
}

impl fmt::Display for ClusterMember {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { name, detail, .. } = self;
        match self.role {
            MemberRole::Manager => write!(f, "the {detail} manager at {name}"),
            MemberRole::Node => write!(f, "node {name} on {detail}"),
            MemberRole::Gateway => write!(f, "the gateway of {name} ({detail})"),
            MemberRole::Reader => write!(f, "a reader of {name} ({detail})"),
        }?;
        match self.program {
            Some(program) => write!(f, " runs {}", program.version),
            None => write!(f, " has not reported its version"),
        }
    }
}

/// How many members run one program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProgramCount {
    /// The program.
    pub program: Program,
    /// Active and standby managers.
    pub managers: usize,
    /// Nodes, also those that are down.
    pub nodes: usize,
    /// Owners and readers.
    pub gateways: usize,
}

/// Raises the cluster's level.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// The `next_level` that the caller saw. If the cluster has reached it, nothing changes.
    pub level: Level,
}

/// What a standby manager says when it pings the active one.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
pub struct Ping {
    /// The caller's address, if it is a standby manager. It is then listed in `/v1/versions`.
    pub standby: Option<String>,
}
