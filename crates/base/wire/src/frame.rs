//! The bytes of a frame: a fixed prefix, a postcard header, a payload.
//!
//! | Offset | Bytes | Little-endian field |
//! |---|---|---|
//! | 0 | 2 | `pv` |
//! | 2 | 2 | version; these first four bytes mean the same in every version |
//! | 4 | 4 | the header's length |
//! | 8 | 4 | the payload's length |
//! | 12 | 4 | the header's CRC32C |
//! | 16 | 4 | the payload's CRC32C |
//! | 20 | 4 | flags: bit 0 says that the payload is urgent, and the others are ignored |
//! | 24 | 4 | the CRC32C of the 24 bytes above, which binds the payload to its header |

use std::ops::Deref;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use parvol_io::{Digest, Digester, Scan};
use parvol_types::TrafficClass;
use parvol_types::limits::{MAX_HEADER_BYTES, MAX_PAYLOAD_BYTES};
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::payload::{Payload, crc32c};

/// The version of the frames and of the hello. What follows a hello depends on the cluster's
/// [level](parvol_types::version::Level).
pub const VERSION: u16 = 4;
/// The length of the part that every frame begins with.
pub const PREFIX_BYTES: usize = size_of::<Prefix>();

const MAGIC: [u8; 2] = *b"pv";
const URGENT: u32 = 1;
const DEMOTED: u32 = 2;

/// One message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame<H> {
    /// What it says.
    pub header: H,
    /// The data that goes with that, if any.
    pub payload: Payload,
}

/// What the front of a stream holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decoded<H> {
    /// A whole frame, now taken off the stream.
    Frame(Frame<H>),
    /// The beginning of one. Nothing more can be said until the stream is this long.
    Needs(usize),
}

/// Why a stream cannot be read any further. The only cure is to close it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The bytes are not a frame.
    #[error("the other end does not speak parvol's protocol")]
    Foreign,
    /// They are a frame of another version.
    #[error("the other end speaks version {0} of the protocol, and this end version {VERSION}")]
    Version(u16),
    /// A checksum does not match.
    #[error("a frame was damaged on its way")]
    Damaged,
    /// A length is beyond its limit.
    #[error("a frame is longer than the protocol allows")]
    TooLong,
    /// The header is intact, but not of the type that belongs here.
    #[error("a frame's header makes no sense")]
    Malformed,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Prefix {
    fields: Fields,
    checksum: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Fields {
    magic: [u8; 2],
    version: U16,
    header_bytes: U32,
    payload_bytes: U32,
    header_checksum: U32,
    payload_checksum: U32,
    flags: U32,
}

/// The bytes that go before `payload` to make a frame. A small header allocates nothing.
///
/// # Panics
/// If the header or the payload is beyond its limit.
pub fn encode_head<H: Serialize>(header: &H, payload: &Payload) -> impl Deref<Target = [u8]> + use<H> {
    let mut head = SmallVec::from_buf([0; 256]);
    match postcard::to_slice(header, &mut head[PREFIX_BYTES..]).map(|header| header.len()) {
        Ok(header_bytes) => head.truncate(PREFIX_BYTES + header_bytes),
        Err(_) => {
            head = postcard::to_extend(header, vec![0; PREFIX_BYTES]).expect("headers are plain data").into()
        }
    }
    let (prefix, header) = head.split_at_mut(PREFIX_BYTES);
    assert!(header.len() as u64 <= MAX_HEADER_BYTES, "a header of {} bytes", header.len());
    assert!(payload.len() as u64 <= MAX_PAYLOAD_BYTES, "a payload of {} bytes", payload.len());
    let fields = Fields {
        magic: MAGIC,
        version: VERSION.into(),
        header_bytes: (header.len() as u32).into(),
        payload_bytes: (payload.len() as u32).into(),
        header_checksum: crc32c(header).into(),
        payload_checksum: payload.checksum().into(),
        flags: match payload.class() {
            TrafficClass::Urgent => URGENT,
            TrafficClass::Bulk => 0,
            TrafficClass::Demoted => DEMOTED,
        }
        .into(),
    };
    prefix.copy_from_slice(Prefix { checksum: crc32c(fields.as_bytes()).into(), fields }.as_bytes());
    head
}

/// Takes the first frame off `stream`, if all of it is there. The payload shares the stream's memory.
pub fn decode<H: DeserializeOwned>(stream: &mut BytesMut) -> Result<Decoded<H>, FrameError> {
    match verify(stream)? {
        Scan::Whole(_) => RawFrame::take_verified(stream).parse().map(Decoded::Frame),
        Scan::Needs(bytes) => Ok(Decoded::Needs(bytes)),
    }
}

/// Finds the length of the first frame, and checks all of its checksums once it is whole.
pub(crate) fn verify(stream: &[u8]) -> Result<Scan, FrameError> {
    let Ok((prefix, rest)) = Prefix::ref_from_prefix(stream) else { return Ok(Scan::Needs(PREFIX_BYTES)) };
    let fields = prefix.check()?;
    let frame_bytes = fields.frame_bytes();
    let Some(body) = rest.get(..frame_bytes - PREFIX_BYTES) else { return Ok(Scan::Needs(frame_bytes)) };
    let (header, payload) = body.split_at(fields.header_bytes.get() as usize);
    if crc32c(header) != fields.header_checksum.get() || crc32c(payload) != fields.payload_checksum.get() {
        return Err(FrameError::Damaged);
    }
    Ok(Scan::Whole(frame_bytes))
}

/// Gives each frame's payload the [digest](Payload::digest) that `digest` makes of it.
pub fn payload_digester(digest: impl Fn(&[u8]) -> Digest + Send + Sync + 'static) -> Digester {
    Arc::new(move |frame| {
        digest(&frame[PREFIX_BYTES + Fields::of_verified(frame).header_bytes.get() as usize..])
    })
}

/// A whole frame whose checksums match, and whose header has yet to be parsed.
#[derive(Debug)]
pub struct RawFrame(Bytes, Digest);

impl RawFrame {
    /// Takes the first frame off a stream. It must have passed [`verify`].
    pub(crate) fn take_verified(stream: &mut BytesMut) -> Self {
        Self(stream.split_to(Fields::of_verified(stream).frame_bytes()).freeze(), Digest::new())
    }

    pub(crate) fn with_digest(self, digest: Digest) -> Self {
        Self(self.0, digest)
    }

    /// Parses the header. The payload keeps the checksum that it came with.
    pub fn parse<H: DeserializeOwned>(self) -> Result<Frame<H>, FrameError> {
        let Self(mut bytes, digest) = self;
        let fields = Fields::of_verified(&bytes);
        let head_bytes = PREFIX_BYTES + fields.header_bytes.get() as usize;
        let Ok((header, [])) = postcard::take_from_bytes(&bytes[PREFIX_BYTES..head_bytes]) else {
            return Err(FrameError::Malformed);
        };
        let checksum = fields.payload_checksum.get();
        let class = match fields.flags.get() & (URGENT | DEMOTED) {
            0 => TrafficClass::Bulk,
            URGENT => TrafficClass::Urgent,
            _ => TrafficClass::Demoted,
        };
        bytes.advance(head_bytes);
        // An empty slice of the stream would keep all of its memory alive.
        let payload = if bytes.is_empty() {
            Payload::EMPTY
        } else {
            Payload::verified(bytes, checksum, digest).with_class(class)
        };
        Ok(Frame { header, payload })
    }
}

impl Fields {
    fn of_verified(frame: &[u8]) -> &Self {
        Self::ref_from_prefix(frame).expect("a verified frame has a prefix").0
    }

    fn frame_bytes(&self) -> usize {
        PREFIX_BYTES + self.header_bytes.get() as usize + self.payload_bytes.get() as usize
    }
}

impl Prefix {
    /// A damaged length would make the reader wait for bytes that never come, so it is checked first.
    fn check(&self) -> Result<&Fields, FrameError> {
        let fields = &self.fields;
        if fields.magic != MAGIC {
            Err(FrameError::Foreign)
        } else if fields.version != VERSION {
            Err(FrameError::Version(fields.version.get()))
        } else if crc32c(fields.as_bytes()) != self.checksum.get() {
            Err(FrameError::Damaged)
        } else if u64::from(fields.header_bytes.get()) > MAX_HEADER_BYTES
            || u64::from(fields.payload_bytes.get()) > MAX_PAYLOAD_BYTES
        {
            Err(FrameError::TooLong)
        } else {
            Ok(fields)
        }
    }
}
