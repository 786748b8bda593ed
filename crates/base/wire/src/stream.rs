//! Frames over a connection.

use parvol_io::{Conn, Net};
use parvol_types::limits::MAX_HELLO_BYTES;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Decoded, Frame, FrameError, Hello, Payload, decode, encode_head};

/// Queues a frame that has no payload.
pub fn send<H: Serialize>(net: &mut (impl Net + ?Sized), conn: Conn, header: &H) {
    send_with(net, conn, header, &Payload::EMPTY);
}

/// Queues a frame. The payload is neither copied nor checksummed again.
pub fn send_with<H: Serialize>(net: &mut (impl Net + ?Sized), conn: Conn, header: &H, payload: &Payload) {
    net.send_copy(conn, &encode_head(header, payload));
    if !payload.is_empty() {
        net.send(conn, payload.bytes().clone());
    }
}

/// The next frame, if all of it has arrived. Call it until it returns `None`, which also makes room
/// in the inbox for the rest of a long frame.
pub fn receive<H: DeserializeOwned>(
    net: &mut (impl Net + ?Sized),
    conn: Conn,
) -> Result<Option<Frame<H>>, FrameError> {
    receive_within(net, conn, usize::MAX)
}

/// As [`receive`], for a connection's first frame. A stranger is given no room for a long one.
pub fn receive_hello(net: &mut (impl Net + ?Sized), conn: Conn) -> Result<Option<Hello>, FrameError> {
    Ok(receive_within(net, conn, MAX_HELLO_BYTES as usize)?.map(|frame| frame.header))
}

fn receive_within<H: DeserializeOwned>(
    net: &mut (impl Net + ?Sized),
    conn: Conn,
    limit_bytes: usize,
) -> Result<Option<Frame<H>>, FrameError> {
    let Some(inbox) = net.inbox(conn) else { return Ok(None) };
    match decode(inbox)? {
        Decoded::Frame(frame) => Ok(Some(frame)),
        Decoded::Needs(bytes) if bytes > limit_bytes => Err(FrameError::TooLong),
        Decoded::Needs(bytes) => {
            net.expect(conn, bytes);
            Ok(None)
        }
    }
}
