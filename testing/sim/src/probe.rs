//! A caller that speaks to nodes directly.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_io::virt::VirtNet;
use parvol_io::{Conn, Net, NetEvent};
use parvol_types::request::RequestError;
use parvol_types::{ChunkId, NodeId, VolumeId};
use parvol_wire::{Caller, Hello, Request, RequestBody, Response, ResponseBody};

use crate::control::CLUSTER;
use crate::machine::PORT;
use crate::{Simulation, Violation};

const LOOK_EVERY: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_secs(5);

/// A caller that speaks to nodes directly.
pub struct Probe {
    /// Its connections.
    pub net: VirtNet,
    volume: VolumeId,
    conns: BTreeMap<NodeId, Conn>,
    tag: u64,
}

impl Probe {
    /// A caller on a machine of its own, who may ask about one volume.
    pub fn new(simulation: &mut Simulation, volume: VolumeId) -> Self {
        Self { net: simulation.new_host().start(), volume, conns: BTreeMap::new(), tag: 0 }
    }

    /// Opens a connection, and says who is calling unless that is to be left out.
    pub fn connect(&mut self, simulation: &mut Simulation, node: NodeId, from: Option<Caller>) -> Conn {
        let conn = self.net.connect(simulation.machine(node).host.address(PORT));
        if let Some(from) = from {
            parvol_wire::send(&mut self.net, conn, &Hello::new(CLUSTER, from));
        }
        conn
    }

    /// Runs until a node has answered, or gives `None` if it does not.
    pub fn ask(
        &mut self,
        simulation: &mut Simulation,
        node: NodeId,
        chunk: ChunkId,
        ask: RequestBody,
    ) -> Result<Option<Result<ResponseBody, RequestError>>, Violation> {
        let caller = Caller::Client { volume: self.volume };
        let conn =
            self.conns.get(&node).copied().unwrap_or_else(|| self.connect(simulation, node, Some(caller)));
        self.conns.insert(node, conn);
        self.tag += 1;
        parvol_wire::send(&mut self.net, conn, &Request::new(self.tag, chunk, ask));
        let start = simulation.now();
        while simulation.now() - start < TIMEOUT {
            simulation.run_for(LOOK_EVERY)?;
            while let Some(frame) =
                parvol_wire::receive::<Response>(&mut self.net, conn).expect("a node sends frames")
            {
                if frame.header.tag == self.tag {
                    return Ok(Some(frame.header.answer));
                }
            }
            while let Some(event) = self.net.poll() {
                self.conns.retain(|_, conn| event != NetEvent::Closed(*conn));
            }
        }
        Ok(None)
    }
}
