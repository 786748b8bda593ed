//! Which managers and members of etcd are up, and whether some hosts can be stopped without the loss of either (C18).
//!
//! From level 3 on the managers' addresses are stored, so that one which died before a change of manager is still missed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use parvol_api::{ControlMember, GATEWAY_SILENCE, Rejection};
use parvol_types::limits::{MAX_NAME_BYTES, STANDBY_MANAGERS};
use parvol_types::text::printable;
use parvol_types::version::{Level, Program};
use parvol_types::{NodeId, Time};

use super::{Change, Cluster};

#[derive(Debug, Default)]
pub(super) struct KnownManagers {
    /// This manager's address.
    pub own: String,
    /// What each standby runs, and when it last called.
    standbys: BTreeMap<String, (Program, Time)>,
    /// Those that have run beside another, and have not been forgotten.
    stored: Vec<String>,
    /// As last probed. It is empty unless there are several.
    etcd: Vec<ControlMember>,
}

impl KnownManagers {
    pub fn running_standbys(&self, now: Time) -> impl Iterator<Item = (&String, Program)> {
        let running = self.standbys.iter().filter(move |(_, (_, at))| now - *at < GATEWAY_SILENCE);
        running.map(|(address, &(program, _))| (address, program))
    }

    pub fn put(&mut self, addresses: Vec<String>) {
        self.stored = addresses;
    }

    /// With this one, in order.
    fn addresses(&self) -> BTreeSet<&String> {
        self.stored.iter().chain(self.standbys.keys()).chain([&self.own]).collect()
    }

    fn has_called_since(&self, address: &String, since: Time) -> bool {
        *address == self.own || self.standbys.get(address).is_some_and(|&(_, at)| at >= since)
    }
}

/// The host's name and the IP addresses in each member's address.
type Resolved = BTreeMap<String, (String, Vec<IpAddr>)>;

impl Cluster {
    /// Says where others reach this manager.
    pub fn set_address(&mut self, address: &str) {
        self.managers.own = address.into();
    }

    /// Takes a standby manager's sign of life.
    pub fn hear_standby(&mut self, now: Time, address: &str, program: Program) {
        let (standbys, address) = (&mut self.managers.standbys, printable(address, MAX_NAME_BYTES));
        if standbys.len() >= STANDBY_MANAGERS {
            standbys.retain(|known, (_, at)| now - *at < GATEWAY_SILENCE && *known != address);
        }
        if standbys.len() < STANDBY_MANAGERS {
            standbys.insert(address, (program, now));
        }
    }

    /// Takes the outcome of a probe of etcd.
    pub fn hear_etcd(&mut self, members: Vec<ControlMember>) {
        self.managers.etcd = members;
    }

    /// Stores the managers that are new.
    pub fn store_managers(&self) -> Vec<Change> {
        let all = self.managers.addresses();
        let is_due = self.level >= Level::THIRD
            && all.len() > self.managers.stored.len().max(1)
            && all.len() <= STANDBY_MANAGERS + 1;
        Vec::from_iter(is_due.then(|| Change::Managers(all.into_iter().cloned().collect())))
    }

    /// Stops missing a manager. [`Self::drop_standby`] follows.
    pub fn forget_manager(&self, now: Time, address: &str) -> Result<Vec<Change>, Rejection> {
        let managers = self.manager_views(now);
        match managers.iter().find(|it| it.address == address) {
            None => Err(Rejection::NoSuchManager(printable(address, MAX_NAME_BYTES))),
            Some(manager) if manager.up => Err(Rejection::ManagerRuns(manager.address.clone())),
            Some(_) => {
                let others = self.managers.stored.iter().filter(|it| *it != address).cloned();
                Ok(Vec::from_iter((self.level >= Level::THIRD).then(|| Change::Managers(others.collect()))))
            }
        }
    }

    /// Forgets that this manager has heard that one.
    pub fn drop_standby(&mut self, address: &str) {
        self.managers.standbys.remove(address);
    }

    /// A standby that a new manager has yet to hear counts as up.
    pub(super) fn manager_views(&self, now: Time) -> Vec<ControlMember> {
        let view = |address: &String| {
            let heard_at = self.managers.standbys.get(address).map_or(self.started, |&(_, at)| at);
            ControlMember {
                address: address.clone(),
                up: *address == self.managers.own || now - heard_at < GATEWAY_SILENCE,
            }
        };
        self.managers.addresses().into_iter().map(view).collect()
    }

    pub(super) fn etcd_views(&self) -> Vec<ControlMember> {
        self.managers.etcd.clone()
    }

    pub(super) fn control_plane_warnings(&self, now: Time) -> Vec<String> {
        let down = |members: Vec<ControlMember>| members.into_iter().filter(|it| !it.up).map(|it| it.address);
        let managers = down(self.manager_views(now)).map(|address| {
            format!("The manager at {address} is down; start it, or run `parvol manager forget {address}` if it is retired.")
        });
        let etcd = down(self.etcd_views()).map(|address| {
            format!("The member of etcd at {address} does not serve; start it, or take it out of etcd and of the managers' files.")
        });
        managers.chain(etcd).collect()
    }

    /// Whether each manager that counts as up has called since `asked`.
    pub fn has_heard_managers(&self, now: Time, asked: Time) -> bool {
        self.manager_views(now).iter().all(|it| !it.up || self.managers.has_called_since(&it.address, asked))
    }

    /// Those of the managers and of etcd's members.
    pub fn control_addresses(&self) -> Vec<String> {
        self.managers
            .addresses()
            .into_iter()
            .chain(self.managers.etcd.iter().map(|it| &it.address))
            .cloned()
            .collect()
    }

    /// What would be lost with the hosts whose nodes are all among `ids`, by the calls since `asked`.
    pub fn check_control_plane(
        &self,
        asked: Time,
        ids: &BTreeSet<NodeId>,
        found: &Resolved,
    ) -> Option<String> {
        let present = || self.nodes.iter().filter(|(_, node)| !node.is_removed());
        let hosts_where = |is_stopped| {
            let nodes = present().filter(move |(id, _)| ids.contains(id) == is_stopped);
            BTreeSet::from_iter(nodes.map(|(_, node)| &node.record.location.host))
        };
        let stopped = &hosts_where(true) - &hosts_where(false);
        let managers = self.managers.addresses().into_iter();
        let managers = managers
            .map(|it| ControlMember { address: it.clone(), up: self.managers.has_called_since(it, asked) });
        let etcd = self.etcd_views();
        [
            ("no manager would run", managers.collect(), 1),
            ("etcd would have no majority", etcd.clone(), etcd.len() / 2 + 1),
        ]
        .into_iter()
        .find_map(|(loss, members, needed): (_, Vec<_>, _)| {
            let hosts = Vec::from_iter(members.iter().map(|it| self.host_of(&it.address, found)));
            let stays = |(member, host): &(&ControlMember, &Option<&String>)| {
                member.up && host.is_none_or(|host| !stopped.contains(host))
            };
            // No wait would end that, and the host must be restarted some day.
            let is_indispensable =
                |&host: &&String| hosts.iter().filter(|it| **it != Some(host)).count() < needed;
            let is_affected = hosts.iter().flatten().any(|host| stopped.contains(host));
            if !is_affected
                || members.iter().zip(&hosts).filter(stays).count() >= needed
                || stopped.iter().any(is_indispensable)
            {
                return None;
            }
            Some(match Vec::from_iter(members.iter().filter(|it| !it.up).map(|it| it.address.as_str())) {
                down if down.is_empty() => format!("{loss}; stop fewer hosts at a time"),
                down => format!("{loss}; wait for {}", down.join(", ")),
            })
        })
    }

    /// The one host of nodes that has this address's name, or one of its IP addresses.
    fn host_of(&self, address: &str, found: &Resolved) -> Option<&String> {
        let (name, ips) = found.get(address)?;
        let locations =
            self.nodes.values().filter(|node| !node.is_removed()).map(|node| &node.record.location);
        let there = locations.filter(|it| it.host == *name || ips.contains(&it.address.ip().to_canonical()));
        let mut hosts = BTreeSet::from_iter(there.map(|it| &it.host));
        hosts.pop_first().filter(|_| hosts.is_empty())
    }
}
