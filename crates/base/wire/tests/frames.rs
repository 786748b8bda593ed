//! The frame decoder against every way of cutting, damaging and forging a stream.

use bytes::{Bytes, BytesMut};
use parvol_types::limits::{MAX_EXTENTS, MAX_HEADER_BYTES, MAX_PAYLOAD_BYTES};
use parvol_types::request::{Command, Op};
use parvol_types::{ChunkId, Epoch, Range, Seq, TrafficClass};
use parvol_wire::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

fn bytes_of(frame: &Frame<Request>) -> Vec<u8> {
    [&encode_head(&frame.header, &frame.payload)[..], frame.payload.bytes()].concat()
}

fn frames() -> impl Strategy<Value = Frame<Request>> {
    (any::<[u64; 3]>(), vec(any::<u64>(), 0..40), vec(any::<u8>(), 0..600)).prop_map(|(n, after, data)| {
        let op = Op::Write(Range::new(n[1], data.len() as u64));
        let after = after.into_iter().map(Seq).collect();
        let ask = RequestBody::Command(Command {
            epoch: Epoch::new(1),
            seq: Seq(n[2]),
            after,
            op,
            fingerprint: Default::default(),
        });
        Frame { header: Request::new(n[0], ChunkId::default(), ask), payload: Payload::new(data.into()) }
    })
}

/// A prefix with a right checksum, as an attacker would make it.
fn forged_prefix(header_bytes: u64, payload_bytes: u64, header: &[u8]) -> BytesMut {
    let checksum = |bytes: &[u8]| Payload::new(Bytes::copy_from_slice(bytes)).checksum();
    let mut prefix = BytesMut::from(&b"pv\x04\x00"[..]);
    for word in [header_bytes as u32, payload_bytes as u32, checksum(header), 0, 0] {
        prefix.extend(word.to_le_bytes());
    }
    prefix.extend(checksum(&prefix).to_le_bytes());
    prefix
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn frames_survive_any_segmentation(sent in vec(frames(), 1..4), segment in 1..200usize) {
        let (mut stream, mut received) = (BytesMut::new(), Vec::new());
        for piece in sent.iter().flat_map(bytes_of).collect::<Vec<_>>().chunks(segment) {
            stream.extend_from_slice(piece);
            while let Decoded::Frame(frame) = decode(&mut stream)? {
                received.push(frame);
            }
        }
        prop_assert_eq!(received, sent);
        prop_assert!(stream.is_empty());
    }

    #[test]
    fn a_flipped_bit_is_an_error_and_never_a_wait(frame in frames(), byte: Index, bit in 0..8u8) {
        let mut bytes = bytes_of(&frame);
        *byte.get_mut(&mut bytes) ^= 1u8 << bit;
        prop_assert!(decode::<Request>(&mut bytes[..].into()).is_err());
    }

    #[test]
    fn well_checksummed_nonsense_crashes_nothing(header in vec(prop_oneof![0..8u8, any::<u8>()], 0..24)) {
        let mut stream = forged_prefix(header.len() as u64, 0, &header);
        stream.extend(header);
        let request = decode::<Request>(&mut stream.clone());
        prop_assert!(matches!(request, Ok(Decoded::Frame(_)) | Err(FrameError::Malformed)));
        let response = decode::<Response>(&mut stream);
        prop_assert!(matches!(response, Ok(Decoded::Frame(_)) | Err(FrameError::Malformed)));
    }
}

#[test]
fn the_checksum_is_crc32c() {
    assert_eq!(Payload::new(Bytes::from_static(b"123456789")).checksum(), 0xE306_9283);
}

#[test]
fn lengths_beyond_the_limits_are_refused_before_any_wait() {
    let decode = |header, payload| decode::<Request>(&mut forged_prefix(header, payload, &[]));
    let longest = PREFIX_BYTES + (MAX_HEADER_BYTES + MAX_PAYLOAD_BYTES) as usize;
    assert_eq!(decode(MAX_HEADER_BYTES, MAX_PAYLOAD_BYTES), Ok(Decoded::Needs(longest)));
    assert_eq!(decode(MAX_HEADER_BYTES + 1, 0), Err(FrameError::TooLong));
    assert_eq!(decode(0, MAX_PAYLOAD_BYTES + 1), Err(FrameError::TooLong));
}

#[test]
fn strangers_and_other_versions_are_told_apart() {
    let mut http = BytesMut::from("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
    assert_eq!(decode::<Hello>(&mut http), Err(FrameError::Foreign));
    let mut newer = forged_prefix(0, 0, &[]);
    newer[2] = 9;
    assert_eq!(decode::<Hello>(&mut newer), Err(FrameError::Version(9)));
}

#[test]
fn a_payload_keeps_its_class_unless_it_is_too_long_to_be_urgent() {
    let (urgent, bulk) = (TrafficClass::Urgent, TrafficClass::Bulk);
    for (bytes, sent, received) in [(512, bulk, bulk), (64 << 10, urgent, urgent), (1 << 20, urgent, bulk)] {
        let payload = Payload::new(vec![1; bytes].into()).with_class(sent);
        let mut stream = BytesMut::from(&encode_head(&(), &payload)[..]);
        stream.extend_from_slice(payload.bytes());
        let Ok(Decoded::Frame(frame)) = decode::<()>(&mut stream) else { panic!("it is a whole frame") };
        assert_eq!(frame.payload.class(), received);
    }
}

#[test]
fn the_most_extents_fit_a_header() {
    let written = vec![Range::new(u64::MAX, u64::MAX); MAX_EXTENTS];
    let response = Response {
        ticks: Some(u64::MAX),
        tag: u64::MAX,
        term: u64::MAX.into(),
        is_untrusted: false,
        applied: None,
        answer: Ok(ResponseBody::Extents { written, through: u64::MAX }),
    };
    assert!(encode_head(&response, &Payload::EMPTY).len() as u64 <= MAX_HEADER_BYTES);
}
