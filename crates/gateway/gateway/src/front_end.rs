//! What a gateway needs of the protocol that its clients speak.

use std::io;

use parvol_client::{Completion, Volume};
use parvol_io::{Digest, Net, NetEvent, Reactor};
use parvol_types::Time;

/// Turns what clients ask into requests of a [`Volume`], and its completions into replies.
///
/// It runs on the gateway's thread and must never block. Its clients may be on the gateway's network, or behind a
/// descriptor of its own that it has given to [`Reactor::watch`]. It submits a request only if
/// [`Volume::has_room`], and otherwise leaves its input unread.
///
/// Each step calls [`handle`](Self::handle) for every event and [`advance`](Self::advance) once. It then calls
/// [`complete`](Self::complete) for every request that has ended and [`resume`](Self::resume), until that does nothing.
pub trait FrontEnd {
    /// Fails if [`open`](Self::open) is sure to. It is called before a takeover, which cannot be undone.
    fn check(&self) -> io::Result<()> {
        Ok(())
    }

    /// Whether a client on the network must show, through TLS, a credential that names the volume.
    fn requires_tls(&self) -> bool {
        false
    }

    /// Stops or resumes taking requests, if it [requires TLS](Self::requires_tls). A gateway that cannot learn which
    /// credentials are revoked must serve none of them.
    fn set_suspended(&mut self, _is_suspended: bool) {}

    /// Whether its clients are on the gateway's network, so that a worker thread may carry their requests.
    fn has_network_clients(&self) -> bool {
        true
    }

    /// The [digest](Net::take_digest) of a message that a worker thread has received, from a client or from a node.
    fn digester(&self) -> fn(&[u8]) -> Digest {
        |_| Digest::new()
    }

    /// Starts to accept clients, once the volume is ready. Returns where they find it, such as a URI. The gateway
    /// closes the network's listeners when it stops or loses the volume.
    fn open(&mut self, reactor: &mut Reactor) -> io::Result<String>;

    /// The gateway is about to close those listeners, and another may then open the same endpoint.
    fn leave_endpoint(&mut self) {}

    /// Says whether it should move work to threads of its own, because the loop is overloaded and there are cores for them.
    fn set_threaded(&mut self, _is_threaded: bool) {}

    /// Returns whether the event was about one of its connections. The others go to the volume.
    fn handle(&mut self, _now: Time, _net: &mut impl Net, _volume: &mut Volume, _event: NetEvent) -> bool {
        false
    }

    /// Does what is due, and submits the requests that there is room for.
    fn advance(&mut self, now: Time, net: &mut impl Net, volume: &mut Volume);

    /// Answers a request that it submitted and has not abandoned.
    fn complete(&mut self, net: &mut impl Net, completion: Completion);

    /// Submits the requests that completions or sent replies have made room for. Returns whether it did anything.
    fn resume(&mut self, now: Time, net: &mut impl Net, volume: &mut Volume) -> bool;

    /// Whether to ask the managers for the volume's size now. Each query gets one [reply](Self::handle_size_reply).
    fn poll_size_query(&mut self) -> bool {
        false
    }

    /// Takes the size that the volume's layout will soon have, if that is known.
    fn handle_size_reply(&mut self, _size_bytes: Option<u64>) {}

    /// When it next needs a step, if nothing happens before then.
    fn deadline(&self) -> Option<Time> {
        None
    }

    /// How many clients it has. A gateway that has lost its volume gives them errors until the last has left.
    fn clients(&self) -> usize;

    /// Takes no further requests. Those in progress are still answered.
    fn shut_down(&mut self);

    /// Whether exiting now would lose a reply that is queued.
    fn has_unsent_replies(&self, net: &impl Net) -> bool;
}
