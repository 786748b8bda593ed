//! A gateway's thread that finds out which of its volume's nodes are near, so that the managers have those lead.
//!
//! It times TCP's handshake, which a node's kernel answers however busy the node is. The shortest time ever seen counts,
//! so a node can only turn out to be nearer, and the leaders cannot go back and forth.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use parvol_api::NearNodes;
use parvol_api::remote::Managers;
use parvol_types::control::NodeAddress;
use parvol_types::{Epoch, NodeId, VolumeId};

const PAUSE: Duration = Duration::from_secs(2);
/// A node is called once in each of so many rounds before it is judged.
const SAMPLES: u32 = 3;
/// A node that seems far, or does not answer, is called again in one round of so many.
const RECHECK_ROUNDS: u32 = 30;
const CONNECT_WITHIN: Duration = Duration::from_millis(100);
/// A node is far if its round trip is this much longer than the nearest one's. That is about what a log append takes.
const FAR: Duration = Duration::from_micros(250);

#[derive(Default)]
struct Samples {
    count: u32,
    shortest: Option<Duration>,
}

#[derive(Default)]
struct Distances(BTreeMap<(NodeId, SocketAddr), Samples>);

impl Distances {
    fn set_nodes(&mut self, nodes: &[NodeAddress]) {
        let mut old = std::mem::take(&mut self.0);
        let keys = nodes.iter().map(|it| (it.node, it.address));
        self.0.extend(keys.map(|key| (key, old.remove(&key).unwrap_or_default())));
    }

    fn measure(&mut self, round: u32, time: impl Fn(SocketAddr) -> Option<Duration>) {
        let limit = self.limit();
        for (&(_, address), samples) in &mut self.0 {
            if samples.count < SAMPLES || round.is_multiple_of(RECHECK_ROUNDS) && !samples.is_within(limit) {
                samples.count = samples.count.saturating_add(1);
                samples.shortest = samples.shortest.into_iter().chain(time(address)).min();
            }
        }
    }

    fn limit(&self) -> Duration {
        self.0.values().filter_map(|it| it.shortest).min().unwrap_or_default() + FAR
    }

    /// Absent until each node has been judged.
    fn near(&self) -> Option<Vec<NodeId>> {
        let limit = self.limit();
        let near = self.0.iter().filter(|(_, samples)| samples.is_within(limit)).map(|(key, _)| key.0);
        self.0.values().all(|it| it.count >= SAMPLES).then(|| near.collect())
    }

    fn is_any_far(&self) -> bool {
        let limit = self.limit();
        self.0.values().any(|it| it.shortest > Some(limit))
    }
}

impl Samples {
    fn is_within(&self, limit: Duration) -> bool {
        self.shortest.is_some_and(|it| it <= limit)
    }
}

/// Runs for as long as layouts can come. It says nothing to the managers unless some node has seemed far.
pub(crate) fn run(managers: &Managers, volume: VolumeId, epoch: Epoch, layouts: &Receiver<Vec<NodeAddress>>) {
    let (mut distances, mut said) = (Distances::default(), None::<NearNodes>);
    for round in 1.. {
        thread::sleep(PAUSE);
        loop {
            match layouts.try_recv() {
                Ok(nodes) => distances.set_nodes(&nodes),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return,
            }
        }
        if distances.0.keys().all(|(_, address)| address.ip().is_loopback()) {
            continue;
        }
        distances.measure(round, time_handshake);
        if let Some(nodes) = distances.near().filter(|_| said.is_some() || distances.is_any_far()) {
            said = Some(NearNodes { epoch, nodes });
        }
        // The next makes up for a lost one, and tells a new manager.
        said.iter().for_each(|near| _ = managers.report_near_nodes(volume, near));
    }
}

fn time_handshake(address: SocketAddr) -> Option<Duration> {
    let began = Instant::now();
    TcpStream::connect_timeout(&address, CONNECT_WITHIN).ok().map(|_open| began.elapsed())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node `n` has the port `n`.
    fn among(nodes: u16) -> Distances {
        let address = |n: u16| NodeAddress { node: NodeId(n.into()), address: ([10, 0, 0, 1], n).into() };
        let mut distances = Distances::default();
        distances.set_nodes(&Vec::from_iter((0..nodes).map(address)));
        distances
    }

    fn measure(distances: &mut Distances, round: u32, micros: [Option<u64>; 3]) {
        distances.measure(round, |address| micros[usize::from(address.port())].map(Duration::from_micros));
    }

    #[test]
    fn a_node_is_far_only_if_every_sample_says_so() {
        let mut distances = among(3);
        measure(&mut distances, 1, [Some(60), Some(5000), Some(1100)]);
        measure(&mut distances, 2, [Some(900), Some(200), Some(1000)]);
        assert_eq!(distances.near(), None);
        measure(&mut distances, 3, [Some(70), Some(3000), Some(1050)]);
        assert_eq!(distances.near(), Some(vec![NodeId(0), NodeId(1)]));
        assert!(distances.is_any_far());
    }

    #[test]
    fn one_that_was_down_is_not_far_and_is_found_later() {
        let mut distances = among(3);
        (1..RECHECK_ROUNDS).for_each(|round| measure(&mut distances, round, [Some(60), Some(90), None]));
        assert!(!distances.is_any_far());
        measure(&mut distances, RECHECK_ROUNDS, [Some(9000), Some(9000), Some(80)]);
        assert_eq!(distances.near().map(|it| it.len()), Some(3));
    }
}
