//! A network namespace for each host, all on one bridge that drops what it is told to.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::fs;
use std::process::Command;

use anyhow::Result;

use super::process::{shell, shell_output};

/// Every host has a port of this number.
pub const PORT: u16 = 7400;
/// So many that TCP takes minutes to give a connection up, as it always does before Linux 6.15.
const RETRIES: u8 = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Host {
    /// 0, and with etcd also 1 and 2.
    Manager(usize),
    Node(u32),
    /// 0 or 1, so that one can take over from the other.
    Gateway(usize),
}

impl Host {
    pub fn ip(self) -> String {
        match self {
            Self::Node(id) => format!("192.0.2.{id}"),
            Self::Manager(place) => format!("192.0.2.{}", 200 + place),
            Self::Gateway(side) => format!("192.0.2.{}", 210 + side),
        }
    }

    pub fn address(self) -> String {
        format!("{}:{PORT}", self.ip())
    }

    pub fn namespace(self) -> String {
        format!("memory/{self}.net")
    }

    /// Runs its further arguments there.
    pub fn enter(self) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={}", self.namespace()));
        command
    }
}

impl fmt::Display for Host {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Manager(place) => write!(out, "manager-{place}"),
            Self::Node(id) => write!(out, "node-{id}"),
            Self::Gateway(side) => write!(out, "gateway-{side}"),
        }
    }
}

/// Packets that are silently lost. `None` is every host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    pub from: Option<Host>,
    pub to: Option<Host>,
    pub share: Share,
}

/// Which of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    All,
    Percent(u8),
    /// All of one connection.
    Connection(Ports),
    /// The first packet of each new connection, so that none can be opened.
    NewConnections,
    /// All of half the connections, chosen by a hash with this seed, as when one of two paths fails.
    Path(u32),
    /// None is dropped, but one in a hundred has a byte changed behind the back of TCP's checksum.
    Garbled,
    /// Those of over 1,400 bytes, as behind a port with the wrong MTU.
    Large,
    /// All that go to the receiver's [`PORT`]. Connections that the receiver opened still work.
    Calls,
}

/// A connection's ports: the sender's, then the receiver's.
pub type Ports = (u16, u16);

impl Loss {
    pub fn both_ways(a: Host, b: Option<Host>, share: Share) -> Vec<Self> {
        vec![Self { from: Some(a), to: b, share }, Self { from: b, to: Some(a), share }]
    }
}

/// How many bytes each connection has carried from one host to another.
pub fn traffic(from: Host, to: Host) -> Result<BTreeMap<Ports, u64>> {
    let listing = shell_output(&format!("nsenter --net={} ss -tniHO dst {}", from.namespace(), to.ip()))?;
    let parse = |line: &str| {
        let port =
            |host: Host| line.split_once(&format!("{}:", host.ip()))?.1.split(' ').next()?.parse().ok();
        let bytes = line.split_once("bytes_sent:")?.1.split(' ').next()?.parse().ok()?;
        Some(((port(from)?, port(to)?), bytes))
    };
    Ok(listing.lines().filter_map(parse).collect())
}

/// The test itself is on the bridge, and reaches every host whatever is lost between them.
pub struct Network {
    losses: Vec<Loss>,
}

impl Network {
    pub fn build(hosts: impl Iterator<Item = Host>) -> Result<Self> {
        shell("ip link set lo up; ip link add switch address 02:00:00:00:00:01 up type bridge")?;
        shell("ip address add 192.0.2.254/24 dev switch")?;
        for host in hosts {
            let (namespace, ip) = (host.namespace(), host.ip());
            shell(&format!(
                "touch {namespace}; unshare --net={namespace} true
                 ip link add {host} up master switch type veth peer name wire netns ./{namespace}
                 nsenter --net={namespace} sh -ec 'ip link set lo up; ip address add {ip}/24 dev wire; ip link set wire up'
                 nsenter --net={namespace} sh -ec 'echo {RETRIES} >/proc/sys/net/ipv4/tcp_retries2'"
            ))?;
        }
        Ok(Self { losses: Vec::new() })
    }

    pub fn lose(&mut self, losses: &[Loss]) -> Result<()> {
        self.losses.extend(losses);
        self.apply()
    }

    pub fn restore(&mut self, losses: &[Loss]) -> Result<()> {
        // Two faults may have the same loss, which then lasts until both are cured.
        for loss in losses {
            self.losses.iter().position(|other| other == loss).map(|at| self.losses.remove(at));
        }
        self.apply()
    }

    fn apply(&self) -> Result<()> {
        let mut rules = String::new();
        for Loss { from, to, share } in &self.losses {
            for (field, host) in [("saddr", from), ("daddr", to)] {
                host.map(|host| write!(rules, "ip {field} {} ", host.ip())).transpose()?;
            }
            match share {
                Share::Garbled => writeln!(rules, "numgen random mod 100 == 0 @th,1024,8 set 0x55"),
                Share::Large => writeln!(rules, "ip length > 1400 drop"),
                Share::Calls => writeln!(rules, "tcp dport {PORT} drop"),
                Share::All => writeln!(rules, "drop"),
                Share::Percent(percent) => writeln!(rules, "numgen random mod 100 < {percent} drop"),
                Share::Connection((from, to)) => writeln!(rules, "tcp sport {from} tcp dport {to} drop"),
                Share::NewConnections => writeln!(rules, "tcp flags & (syn | ack) == syn drop"),
                Share::Path(seed) => {
                    writeln!(rules, "jhash tcp sport . tcp dport mod 2 seed {seed} == 0 drop")
                }
            }?;
        }
        let chain = format!("chain losses {{\ntype filter hook forward priority 0\n{rules}}}");
        fs::write("memory/rules", format!("flush ruleset\ntable bridge faults {{\n{chain}\n}}\n"))?;
        shell("nft --file memory/rules")
    }
}
