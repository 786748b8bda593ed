//! Who runs which version, and when the cluster's level may rise (C20).
//!
//! A node's version is in its record, so it is known while the node is down. An owner that has not reported may be
//! serving without the managers (C12), so it counts as too old. Managers, readers and standby hosts count only while they
//! report: one that returns too old is refused, which costs no write.

use std::collections::BTreeMap;

use parvol_api::{ClusterMember, GATEWAY_SILENCE, MemberRole, ProgramCount, Rejection, Versions};
use parvol_types::control::NodeReport;
use parvol_types::version::{Level, Program};
use parvol_types::{NodeId, Time};

use super::{Change, Cluster, Topic};

/// How many members a refusal names.
const NAMED: usize = 4;

/// A [`ClusterMember`] that borrows its words, so that counting allocates nothing.
struct Seen<'a> {
    role: MemberRole,
    name: &'a dyn ToString,
    detail: &'a str,
    is_standby: bool,
    program: Option<Program>,
}

impl Seen<'_> {
    fn works_at(&self, level: Level) -> bool {
        self.program.is_some_and(|program| program.levels.contains(level))
    }

    fn view(&self, is_behind: bool) -> ClusterMember {
        let Self { role, name, detail, is_standby, program } = *self;
        let detail = if is_standby { format!("the standby, {detail}") } else { detail.into() };
        ClusterMember { role, name: name.to_string(), detail, program, is_behind }
    }
}

impl Cluster {
    /// Nothing of a higher level may be sent or stored.
    pub fn level(&self) -> Level {
        self.level
    }

    /// Fails while the metadata is at a level at which this program does not work. The cluster may be running at that
    /// level, so nothing is changed until [a node shows](Self::leave_first_level) that it was stopped and upgraded whole.
    pub(super) fn check_level(&self) -> Result<(), Rejection> {
        if self.revision > 0 && self.level < Level::OLDEST { Err(Rejection::FirstLevel) } else { Ok(()) }
    }

    /// Raises such metadata to the oldest level, if this node cannot work below that either.
    pub fn leave_first_level(&self, report: &NodeReport) -> Vec<Change> {
        let is_upgraded = report.cluster == Some(self.id) && report.program.levels.oldest >= Level::OLDEST;
        Vec::from_iter((self.check_level().is_err() && is_upgraded).then_some(Change::Level(Level::OLDEST)))
    }

    /// The level, and what each member runs.
    pub fn versions(&self, now: Time) -> Versions {
        let (level, next_level) = (self.level, next_level(&self.programs(now)));
        let members = self.members(now).map(|it| it.view(next_level > level && !it.works_at(next_level)));
        Versions { level, next_level, members: members.collect(), pending_nodes: self.nodes_without_level() }
    }

    /// The nodes that are not known to have stored the cluster's level.
    pub fn nodes_without_level(&self) -> Vec<NodeId> {
        let lacking = self.nodes.iter().filter(|(_, node)| {
            let stored = node.heard.as_ref().map_or(Level::FIRST, |heard| heard.report.level);
            !node.is_removed() && stored < self.level
        });
        lacking.map(|(&id, _)| id).collect()
    }

    /// Raises the level, if every member can work at the new one.
    pub fn upgrade(&self, now: Time, level: Level) -> Result<Vec<Change>, Rejection> {
        if level <= self.level {
            return Ok(Vec::new());
        } else if now - self.started < GATEWAY_SILENCE {
            return Err(Rejection::MembersNotYetHeard);
        }
        let mut behind = self.members(now).filter(|member| !member.works_at(level));
        let mut named = Vec::from_iter(behind.by_ref().take(NAMED).map(|it| it.view(true).to_string()));
        named.extend(Some(behind.count()).filter(|&more| more > 0).map(|more| format!("and {more} more")));
        match named.is_empty() {
            true => Ok(vec![Change::Level(level)]),
            false => Err(Rejection::MembersBehind { level, members: named.join(", ") }),
        }
    }

    /// Fails if a node that has not reported after `asked` may be serving. It starts without a manager (C12), so it could
    /// run another program than its record names. It is known to be down once all its peers have reported so.
    pub fn check_versions_are_fresh(&self, now: Time, asked: Time) -> Result<(), Rejection> {
        let fresh = |id: &NodeId| self.nodes[id].live(now).filter(|heard| heard.at > asked);
        let unknown = self.nodes.iter().find(|&(id, node)| {
            let may_reach = |peer| fresh(peer).is_none_or(|heard| heard.report.reachable_peers.contains(id));
            fresh(id).is_none() && node.peers.keys().any(may_reach)
        });
        unknown.map_or(Ok(()), |(&id, _)| Err(Rejection::VersionUnknown(id)))
    }

    pub(super) fn put_level(&mut self, level: Level) {
        self.level = level;
        self.news.extend(self.nodes.keys().copied().map(Topic::NodeSpec));
        self.announce_layouts();
    }

    /// Each program that some member is known to run, the oldest first.
    pub(super) fn programs(&self, now: Time) -> Vec<ProgramCount> {
        let mut counts = BTreeMap::new();
        for (role, program) in self.members(now).filter_map(|member| Some((member.role, member.program?))) {
            let count =
                counts.entry(program).or_insert(ProgramCount { program, managers: 0, nodes: 0, gateways: 0 });
            *match role {
                MemberRole::Manager => &mut count.managers,
                MemberRole::Node => &mut count.nodes,
                MemberRole::Gateway | MemberRole::Reader => &mut count.gateways,
            } += 1;
        }
        counts.into_values().collect()
    }

    pub(super) fn upgrade_warning(&self, now: Time) -> Option<String> {
        match self.programs(now)[..] {
            [ProgramCount { program: oldest, .. }, .., ProgramCount { program: newest, .. }] => {
                Some(format!(
                    "Versions are mixed, from {} to {}; `parvol cluster versions` shows who runs which.",
                    oldest.version, newest.version
                ))
            }
            [ProgramCount { program, .. }] if program.levels.newest > self.level => Some(format!(
                "The cluster is at level {}, and parvol {} can work at level {}. Once you no longer want a way back to \
                 the version before, run `parvol cluster upgrade`.",
                self.level, program.version, program.levels.newest
            )),
            _ => None,
        }
    }

    fn members(&self, now: Time) -> impl Iterator<Item = Seen<'_>> {
        let managers = [(&self.managers.own, "active", Program::OWN)]
            .into_iter()
            .chain(
                self.managers.running_standbys(now).map(|(address, program)| (address, "standby", program)),
            )
            .map(|(name, detail, program)| Seen {
                role: MemberRole::Manager,
                name,
                detail,
                is_standby: false,
                program: Some(program),
            });
        let nodes = self.nodes.iter().filter(|(_, node)| !node.is_removed()).map(|(name, node)| {
            let (detail, program) = (&node.record.location.host, node.record.program);
            Seen { role: MemberRole::Node, name, detail, is_standby: false, program }
        });
        let gateways = self.volumes_by_name().flat_map(move |(id, volume)| {
            let name = &volume.record.name;
            let owner = self.owner_program(now, id).map(|program| {
                let detail = volume.record.owner.as_ref().map_or("unknown", |owner| &owner.name);
                Seen { role: MemberRole::Gateway, name, detail, is_standby: false, program }
            });
            let readers = self.readers.running(now, id).map(move |reader| Seen {
                role: MemberRole::Reader,
                name,
                detail: &reader.name,
                is_standby: false,
                program: Some(reader.program),
            });
            // Commands of 0.4.0 know no role for these.
            let standbys = volume.recent.standbys.programs(now).map(move |(process, program)| Seen {
                role: MemberRole::Gateway,
                name,
                detail: process,
                is_standby: true,
                program: Some(program),
            });
            owner.into_iter().chain(readers).chain(standbys)
        });
        managers.chain(nodes).chain(gateways)
    }
}

/// Gateways have no say in it, since any client could name a level that nobody else will ever reach.
fn next_level(programs: &[ProgramCount]) -> Level {
    let servers = programs.iter().filter(|count| count.managers + count.nodes > 0);
    servers.map(|count| count.program.levels.newest).fold(Level::NEWEST, Ord::max)
}
