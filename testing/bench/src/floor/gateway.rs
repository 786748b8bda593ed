//! The floor's NBD server.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use anyhow::Result;

use super::link::{Closed, Link};

/// With the flags for the fixed newstyle handshake without padding.
const GREETING: &[u8] = b"NBDMAGICIHAVEOPT\x00\x03";
const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const NBD_OPT_GO: u32 = 7;
const NBD_REP_ACK: u32 = 1;
const NBD_REP_INFO: u32 = 3;
const NBD_REP_ERR_UNSUP: u32 = 1 << 31 | 1;
const NBD_INFO_EXPORT: [u8; 2] = [0, 0];
const NBD_FLAG_HAS_FLAGS: [u8; 2] = [0, 1];
/// A simple reply's magic number and an error of zero.
const SUCCESS: [u8; 8] = [0x67, 0x44, 0x66, 0x98, 0, 0, 0, 0];

pub fn run(mut client: UnixStream, mut leader: Link, size_bytes: u64) -> Result<()> {
    negotiate(&mut client, size_bytes).map_err(|_| Closed)?;
    let (mut client, mut replies) = (Link::new(client), Vec::new());
    loop {
        let is_quiet = client.receive()?.is_empty();
        let mut whole = 0;
        while let Some(write) = client.write_at(whole)? {
            whole += write.len;
        }
        leader.send(client.consume(whole))?;

        replies.clear();
        replies.extend(leader.receive_cookies()?.iter().flat_map(|&cookie| [SUCCESS, cookie]));
        client.send(replies.as_flattened())?;
        if is_quiet && replies.is_empty() {
            std::thread::yield_now();
        }
    }
}

/// Refuses every option until the one that ends the handshake.
fn negotiate(client: &mut UnixStream, size_bytes: u64) -> io::Result<()> {
    client.write_all(GREETING)?;
    let _flags = read::<4>(client)?;
    loop {
        let _magic = read::<8>(client)?;
        let (option, len) = (u32::from_be_bytes(read(client)?), u32::from_be_bytes(read(client)?));
        io::copy(&mut Read::take(&*client, len.into()), &mut io::sink())?;
        let mut reply = |kind: u32, body: &[u8]| {
            let words = [option, kind, body.len() as u32].map(u32::to_be_bytes);
            client.write_all(&[&OPTION_REPLY_MAGIC.to_be_bytes(), words.as_flattened(), body].concat())
        };
        if option == NBD_OPT_GO {
            reply(
                NBD_REP_INFO,
                &[&NBD_INFO_EXPORT[..], &size_bytes.to_be_bytes(), &NBD_FLAG_HAS_FLAGS].concat(),
            )?;
            return reply(NBD_REP_ACK, &[]);
        }
        reply(NBD_REP_ERR_UNSUP, &[])?;
    }
}

fn read<const N: usize>(client: &mut UnixStream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    client.read_exact(&mut bytes).map(|()| bytes)
}
