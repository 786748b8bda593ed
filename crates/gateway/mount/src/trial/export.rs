//! The least of an NBD server that a driver accepts: one client, and a blank disk in memory.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixListener, UnixStream};

use super::DISK_BYTES;

/// Serves the first client, until it leaves.
pub fn serve(listener: &UnixListener, disk: &File) -> io::Result<()> {
    let (mut client, _) = listener.accept()?;
    negotiate(&mut client).and_then(|()| transmit(&mut client, disk))
}

fn negotiate(client: &mut UnixStream) -> io::Result<()> {
    const FIXED_NEWSTYLE_GREETING: &[u8] = b"NBDMAGICIHAVEOPT\0\x01";
    const REPLY_MAGIC: u64 = 0x3e889045565a9;
    const OPT_GO: u32 = 7;
    const REP_ACK: u32 = 1;
    const REP_INFO: u32 = 3;
    const REP_ERR_UNSUP: u32 = 1 << 31 | 1;
    const INFO_EXPORT: &[u8] = &[0, 0];
    const HAS_FLAGS_AND_FLUSH: &[u8] = &[0, 0b101];

    client.write_all(FIXED_NEWSTYLE_GREETING)?;
    let _client_flags = receive::<4>(client)?;
    loop {
        let (_magic, option) = (receive::<8>(client)?, receive::<4>(client)?);
        let length = u32::from_be_bytes(receive(client)?);
        io::copy(&mut client.take(length.into()), &mut io::sink())?;
        let mut reply = |kind: u32, data: &[u8]| {
            let length = (data.len() as u32).to_be_bytes();
            client.write_all(
                &[&REPLY_MAGIC.to_be_bytes()[..], &option, &kind.to_be_bytes(), &length, data].concat(),
            )
        };
        if option == OPT_GO.to_be_bytes() {
            reply(REP_INFO, &[INFO_EXPORT, &DISK_BYTES.to_be_bytes(), HAS_FLAGS_AND_FLUSH].concat())?;
            return reply(REP_ACK, &[]);
        }
        reply(REP_ERR_UNSUP, &[])?;
    }
}

fn transmit(client: &mut UnixStream, disk: &File) -> io::Result<()> {
    const CMD_READ: u16 = 0;
    const CMD_WRITE: u16 = 1;
    const CMD_FLUSH: u16 = 3;
    const SUCCESS: &[u8] = b"\x67\x44\x66\x98\0\0\0\0";

    loop {
        let (_magic_and_flags, command) = (receive::<6>(client)?, u16::from_be_bytes(receive(client)?));
        let (cookie, offset) = (receive::<8>(client)?, u64::from_be_bytes(receive(client)?));
        let length = u32::from_be_bytes(receive(client)?);
        if offset.saturating_add(length.into()) > DISK_BYTES {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let mut data = vec![0; length as usize];
        match command {
            CMD_READ => disk.read_exact_at(&mut data, offset)?,
            CMD_WRITE => {
                client.read_exact(&mut data)?;
                disk.write_all_at(&std::mem::take(&mut data), offset)?;
            }
            CMD_FLUSH => {}
            _disconnect => return Ok(()),
        }
        client.write_all(&[SUCCESS, &cookie, &data].concat())?;
    }
}

fn receive<const N: usize>(client: &mut UnixStream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    client.read_exact(&mut bytes).map(|()| bytes)
}
