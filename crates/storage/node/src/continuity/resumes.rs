//! A signalled resume is a restart: nothing that the node decides after one leaves it.
//!
//! Each message passes [`Gate`], and each decision that waits for no witness passes [`waives_wait`]. Both read the
//! machine's signals after what they let pass was decided. So all that a second life can send or store of its own
//! making is in the image, and is a late duplicate. The next step then isolates the node.

use std::net::SocketAddr;

use parvol_io::{Conn, NetEvent};
use parvol_types::access::Principal;
use parvol_types::resumes::ResumeWatch;
use parvol_types::{NodeId, TrafficClass};
use parvol_wire::{FrameError, Hello, Payload, RawFrame, Transport};

use crate::context::{NodeContext, Turn};
use crate::inbound::Inbound;

/// Whether a group with these peers may do without witnesses for what it has decided until now. Do not keep the answer.
///
/// It may if no member can be resumed unnoticed, or if an image would hold them all. One member in doubt is enough,
/// since it could vote twice.
pub(crate) fn waives_wait(context: &NodeContext, peers: impl Iterator<Item = NodeId>) -> bool {
    let (config, table) = (&context.config, &context.peers.table);
    let (mut all_notice, mut share_machine) = (config.waiver.is_some(), config.boot.is_some());
    for peer in peers {
        all_notice &= table.notices_resumes(peer);
        share_machine &= table.boot(peer) == config.boot;
        if !all_notice && !share_machine {
            return false;
        }
    }
    (all_notice || share_machine) && !context.resumes.has_resumed()
}

/// Drops every frame once the machine has been resumed.
pub(crate) struct Gate<'a> {
    net: &'a mut dyn Transport,
    resumes: ResumeWatch,
}

impl<'a> Gate<'a> {
    /// Isolates the node if it was resumed or held up, and returns the network for the rest of the step.
    pub fn begin_step(
        context: &mut NodeContext,
        net: &'a mut dyn Transport,
        inbound: &mut Inbound,
        fresh_seed: impl Fn() -> u64,
    ) -> Self {
        let was_resumed = context.resumes.take();
        let mut gate = Self { net, resumes: context.resumes.clone() };
        context.peers.begin_step(&mut gate, context.now, was_resumed);
        if was_resumed {
            tracing::warn!(
                "this machine has been resumed from an image of its memory, migrated or suspended"
            );
            context.peers.cookies.note_set_back(fresh_seed());
            // The last step may have dropped answers.
            inbound.close_all(&mut Turn { context, net: &mut gate });
        }
        gate
    }
}

impl Transport for Gate<'_> {
    fn send_frame(&mut self, conn: Conn, head: &[u8], payload: &Payload) {
        if !self.resumes.has_resumed() {
            self.net.send_frame(conn, head, payload);
        }
    }

    fn connect_node(&mut self, node: NodeId, address: SocketAddr) -> Conn {
        self.net.connect_node(node, address)
    }

    fn principal(&self, conn: Conn) -> Principal {
        self.net.principal(conn)
    }

    fn set_class(&mut self, conn: Conn, class: TrafficClass) {
        self.net.set_class(conn, class);
    }

    fn flush(&mut self) {
        self.net.flush();
    }

    fn unsent_bytes(&self, conn: Conn) -> usize {
        self.net.unsent_bytes(conn)
    }

    fn untaken_bytes(&mut self, conn: Conn) -> usize {
        self.net.untaken_bytes(conn)
    }

    fn is_backed_up(&self, conn: Conn) -> bool {
        self.net.is_backed_up(conn)
    }

    fn receive_hello(&mut self, conn: Conn) -> Result<Option<Hello>, FrameError> {
        self.net.receive_hello(conn)
    }

    fn receive_frame(&mut self, conn: Conn) -> Result<Option<RawFrame>, FrameError> {
        self.net.receive_frame(conn)
    }

    fn close(&mut self, conn: Conn) {
        self.net.close(conn);
    }

    fn poll(&mut self) -> Option<NetEvent> {
        self.net.poll()
    }
}
