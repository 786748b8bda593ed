//! Connections that carry whole, verified frames. Nodes and clients see the network only as this.

use std::net::SocketAddr;

use parvol_io::{Conn, Net, NetEvent, Scan};
use parvol_types::access::Principal;
use parvol_types::limits::MAX_HELLO_BYTES;
use parvol_types::{NodeId, TrafficClass};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frame::{self, RawFrame};
use crate::{Frame, FrameError, Hello, Payload, encode_head};

/// A process's connections. Each delivers its frames in order, and there is no order between two of them.
///
/// Every [`Net`] is one. Frames are verified as they are taken, unless the net has done that on another thread.
pub trait Transport {
    /// Starts to connect. Frames may be queued at once, and a failure arrives as `Closed`.
    fn connect_node(&mut self, node: NodeId, address: SocketAddr) -> Conn;

    /// See [`Net::principal`].
    fn principal(&self, conn: Conn) -> Principal;

    /// See [`Net::set_class`].
    fn set_class(&mut self, conn: Conn, class: TrafficClass);

    /// Queues a frame, given its [head](encode_head).
    fn send_frame(&mut self, conn: Conn, head: &[u8], payload: &Payload);

    /// Starts to send what is queued.
    fn flush(&mut self);

    /// How many queued bytes the socket has not taken. The caller bounds this.
    fn unsent_bytes(&self, conn: Conn) -> usize;

    /// How many received bytes have yet to be taken as frames, apart from those that another thread is receiving.
    fn untaken_bytes(&mut self, conn: Conn) -> usize;

    /// See [`Net::is_backed_up`].
    fn is_backed_up(&self, conn: Conn) -> bool;

    /// The first frame of an accepted connection. Until then its caller gets no room for a long frame, and no thread.
    fn receive_hello(&mut self, conn: Conn) -> Result<Option<Hello>, FrameError>;

    /// The next frame, if all of it has arrived. Leaving frames untaken pushes back on their sender.
    fn receive_frame(&mut self, conn: Conn) -> Result<Option<RawFrame>, FrameError>;

    /// Sends what the socket takes at once, then closes. No event or frame follows.
    fn close(&mut self, conn: Conn);

    /// The next event. `Received` also comes for a part of a frame, which tells a slow link from a dead one.
    fn poll(&mut self) -> Option<NetEvent>;
}

impl<N: Net + ?Sized> Transport for N {
    fn connect_node(&mut self, node: NodeId, address: SocketAddr) -> Conn {
        let conn = Net::connect_node(self, node, address);
        self.set_framing(conn, Some(framing));
        conn
    }

    fn principal(&self, conn: Conn) -> Principal {
        Net::principal(self, conn)
    }

    fn set_class(&mut self, conn: Conn, class: TrafficClass) {
        Net::set_class(self, conn, class);
    }

    fn send_frame(&mut self, conn: Conn, head: &[u8], payload: &Payload) {
        self.send_copy(conn, head);
        if !payload.is_empty() {
            self.send(conn, payload.bytes().clone());
        }
    }

    fn flush(&mut self) {
        Net::flush(self);
    }

    fn unsent_bytes(&self, conn: Conn) -> usize {
        Net::unsent_bytes(self, conn)
    }

    fn untaken_bytes(&mut self, conn: Conn) -> usize {
        self.inbox(conn).map_or(0, |inbox| inbox.len())
    }

    fn is_backed_up(&self, conn: Conn) -> bool {
        Net::is_backed_up(self, conn)
    }

    fn receive_hello(&mut self, conn: Conn) -> Result<Option<Hello>, FrameError> {
        let Some(frame) = receive_within(self, conn, MAX_HELLO_BYTES as usize)? else { return Ok(None) };
        let hello = frame.parse()?.header;
        self.set_framing(conn, Some(framing));
        Ok(Some(hello))
    }

    fn receive_frame(&mut self, conn: Conn) -> Result<Option<RawFrame>, FrameError> {
        receive_within(self, conn, usize::MAX)
    }

    fn close(&mut self, conn: Conn) {
        Net::close(self, conn);
    }

    fn poll(&mut self) -> Option<NetEvent> {
        Net::poll(self)
    }
}

/// Queues a frame that has no payload.
pub fn send<H: Serialize>(net: &mut (impl Transport + ?Sized), conn: Conn, header: &H) {
    send_with(net, conn, header, &Payload::EMPTY);
}

/// Queues a frame. The payload is neither copied nor checksummed again.
pub fn send_with<H: Serialize>(
    net: &mut (impl Transport + ?Sized),
    conn: Conn,
    header: &H,
    payload: &Payload,
) {
    net.send_frame(conn, &encode_head(header, payload), payload);
}

/// The next frame, if all of it has arrived. Call it until it returns `None`, which also makes room for the
/// rest of a long frame.
pub fn receive<H: DeserializeOwned>(
    net: &mut (impl Transport + ?Sized),
    conn: Conn,
) -> Result<Option<Frame<H>>, FrameError> {
    net.receive_frame(conn)?.map(RawFrame::parse).transpose()
}

/// See [`Transport::receive_hello`].
pub fn receive_hello(net: &mut (impl Transport + ?Sized), conn: Conn) -> Result<Option<Hello>, FrameError> {
    net.receive_hello(conn)
}

fn framing(stream: &[u8]) -> Option<Scan> {
    frame::verify(stream).ok()
}

fn receive_within(
    net: &mut (impl Net + ?Sized),
    conn: Conn,
    limit_bytes: usize,
) -> Result<Option<RawFrame>, FrameError> {
    let is_scanned = net.is_scanned(conn);
    let Some(inbox) = net.inbox(conn) else { return Ok(None) };
    if is_scanned {
        let frame = (!inbox.is_empty()).then(|| RawFrame::take_verified(inbox));
        return Ok(frame.map(|frame| frame.with_digest(net.take_digest(conn))));
    }
    match frame::verify(inbox)? {
        Scan::Whole(_) => Ok(Some(RawFrame::take_verified(inbox))),
        Scan::Needs(bytes) if bytes > limit_bytes => Err(FrameError::TooLong),
        Scan::Needs(bytes) => {
            net.expect(conn, bytes);
            Ok(None)
        }
    }
}
