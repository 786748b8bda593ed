//! The bytes of stored values, defined apart from the types that hold them in memory.
//!
//! The encoding is postcard's, which has no field tags: with a derived `Serialize`, any change to a type would
//! silently change what is stored. So each stored format is a marker type, and a module that lists the fields and
//! the variants' numbers in a [`layout!`](crate::layout) table. Fields and variants can then be reordered in memory,
//! and a field that is added, removed or given another type fails to compile until the table says what becomes of it.
//!
//! A table that has been released never changes its bytes. `docs/internals/compatibility.md` says how to add a version.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::SocketAddr;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::access::CredentialId;
use crate::control::NodeAddress;
use crate::version::{Level, Levels, Program, Version};
use crate::{
    ChunkId, ClusterId, DiskId, EntryId, Epoch, Incarnation, Index, MetadataVersion, NodeId, ReplicaId, Seq,
    SnapshotId, Term, TimelineId, TrustId, VolumeId, WrappedKey,
};

/// A list's stated length is believed up to here before its items have been read.
const MAX_PREALLOCATED_ITEMS: usize = 4096;

/// A value that has a layout in the stored format `F`.
pub trait Codec<F>: Sized {
    /// Appends the value to `bytes`.
    fn encode(&self, bytes: &mut Vec<u8>);

    /// Reads a value from the front of `bytes`, and moves past it.
    fn decode(bytes: &mut &[u8]) -> Option<Self>;
}

/// `prefix`, and then the value.
pub fn encode_after<F, T: Codec<F>>(prefix: &[u8], value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    bytes.extend_from_slice(prefix);
    value.encode(&mut bytes);
    bytes
}

/// Reads a value that takes up all of `bytes`. Bytes left over would be lost when the value is stored again.
pub fn decode_all<F, T: Codec<F>>(mut bytes: &[u8]) -> Option<T> {
    T::decode(&mut bytes).filter(|_| bytes.is_empty())
}

/// For the tests that pin a format: panics unless `value` is stored as `hex`, and `hex` is read as `value`.
#[track_caller]
pub fn assert_golden<F, T: Codec<F> + Debug>(_format: F, value: T, hex: &str) {
    let bytes = encode_after(&[], &value);
    assert_eq!(bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>(), hex, "{value:?}");
    assert_eq!(format!("{:?}", decode_all::<F, T>(&bytes)), format!("{:?}", Some(value)));
    assert!(
        (0..bytes.len()).all(|end| decode_all::<F, T>(&bytes[..end]).is_none()),
        "a part was read as whole"
    );
}

/// Implements [`Codec`](crate::format::Codec) for the listed formats, or for `every format`.
///
/// ```
/// # use parvol_types::{format::assert_golden, layout};
/// struct V1;
/// #[derive(Debug)]
/// struct Disk { is_slow: bool, size: u64, id: u8 }
/// #[derive(Debug)]
/// enum Slot { Full(Disk), Empty }
///
/// layout!([V1] {
///     // V1 has a `u32` that memory no longer has, and memory has a field that V1 lacks.
///     struct Disk { id: u8; unused u32, size: u64 } without { is_slow: false };
///     enum Slot { 0 => Empty, 1 => Full(disk: Disk) };
/// });
///
/// assert_golden(V1, Slot::Full(Disk { is_slow: false, size: 9, id: 7 }), "01070009");
/// ```
///
/// What is `unused` is written as its default, and skipped when read. The values in `without` are given to fields
/// that are not stored. A tuple struct's field is named `0`.
#[macro_export]
macro_rules! layout {
    ([$($format:ty),+] $table:tt) => { $($crate::layout!(@table [] $format, $table);)+ };
    (every format $table:tt) => { $crate::layout!(@table [F] F, $table); };
    (@table $generics:tt $format:ty, { $($kind:ident $name:ident $body:tt $(without $defaults:tt)?;)* }) => {
        $($crate::layout!(@$kind $generics $format, $name $body $($defaults)?);)*
    };
    (
        @struct [$($generic:ident)?] $format:ty, $name:ident
        { $($field:tt: $type:ty $(; unused $unused:ty)?),* $(,)? }
        $({ $($absent:ident: $default:expr),* $(,)? })?
    ) => {
        impl<$($generic)?> $crate::format::Codec<$format> for $name {
            #[inline]
            fn encode(&self, bytes: &mut Vec<u8>) {
                $(
                    <$type as $crate::format::Codec<$format>>::encode(&self.$field, bytes);
                    $(<$unused as $crate::format::Codec<$format>>::encode(&Default::default(), bytes);)?
                )*
            }

            #[inline]
            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                // Fields are evaluated in the order in which they are written here.
                Some(Self {
                    $($field: {
                        let value = <$type as $crate::format::Codec<$format>>::decode(bytes)?;
                        $(<$unused as $crate::format::Codec<$format>>::decode(bytes)?;)?
                        value
                    },)*
                    $($($absent: $default,)*)?
                })
            }
        }
    };
    (
        @enum [$($generic:ident)?] $format:ty, $name:ident
        { $($number:literal => $variant:ident
            $(($($item:ident: $item_type:ty),*))? $({ $($field:ident: $type:ty),* })?),* $(,)? }
    ) => {
        impl<$($generic)?> $crate::format::Codec<$format> for $name {
            #[inline]
            fn encode(&self, bytes: &mut Vec<u8>) {
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field),* })? => {
                        <u32 as $crate::format::Codec<$format>>::encode(&$number, bytes);
                        $($(<$item_type as $crate::format::Codec<$format>>::encode($item, bytes);)*)?
                        $($(<$type as $crate::format::Codec<$format>>::encode($field, bytes);)*)?
                    })*
                }
            }

            #[inline]
            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                match <u32 as $crate::format::Codec<$format>>::decode(bytes)? {
                    $($number => Some(Self::$variant
                        $(($(<$item_type as $crate::format::Codec<$format>>::decode(bytes)?),*))?
                        $({ $($field: <$type as $crate::format::Codec<$format>>::decode(bytes)?),* })?
                    ),)*
                    _ => None,
                }
            }
        }
    };
}

layout!(every format {
    struct Term { 0: u64 };
    struct Index { 0: u64 };
    struct Seq { 0: u64 };
    struct NodeId { 0: u32 };
    struct VolumeId { 0: u64 };
    struct SnapshotId { 0: u64 };
    struct TimelineId { 0: u64 };
    struct ClusterId { 0: u64 };
    struct DiskId { 0: u64 };
    struct TrustId { 0: u64 };
    struct Incarnation { 0: u64 };
    struct CredentialId { 0: u64 };
    struct Epoch { number: u64, timeline: TimelineId };
    struct MetadataVersion { timeline: TimelineId, revision: u64 };
    struct ChunkId { volume: VolumeId, index: u32 };
    struct ReplicaId { node: NodeId, serial: u32 };
    struct EntryId { index: Index, term: Term };
    struct Level { 0: u16 };
    struct Levels { oldest: Level, newest: Level };
    struct Version { 0: [u16; 3] };
    struct Program { version: Version, levels: Levels };
    struct WrappedKey { id: String, revision: u32, sealed: String };
    struct NodeAddress { node: NodeId, address: SocketAddr };
});

macro_rules! primitives {
    ($encode:ident: $($type:ty),*) => {$(
        impl<F> Codec<F> for $type {
            #[inline]
            fn encode(&self, bytes: &mut Vec<u8>) {
                $encode(self, bytes);
            }

            #[inline]
            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
                *bytes = rest;
                Some(value)
            }
        }
    )*};
}

primitives!(encode_varint: bool, u16, u32, u64, usize);
primitives!(encode_postcard: u8, i64, [u8; 8], [u16; 3], [u32; 2], [u64; 4], String, Bytes, SocketAddr);

fn encode_postcard(value: &impl serde::Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("a vector takes any encoding");
}

/// The same bytes for an unsigned number, without a call for each of the dozens that a write stores.
#[inline]
fn encode_varint(value: &(impl Copy + TryInto<u64, Error: Debug>), bytes: &mut Vec<u8>) {
    let mut rest = (*value).try_into().expect("no stored number has over 64 bits");
    while rest >= 0x80 {
        bytes.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    bytes.push(rest as u8);
}

macro_rules! lists {
    ($($type:ty),*) => {$(
        impl<F, T: Codec<F>> Codec<F> for $type {
            #[inline]
            fn encode(&self, bytes: &mut Vec<u8>) {
                Codec::<F>::encode(&self.len(), bytes);
                self.iter().for_each(|item| item.encode(bytes));
            }

            #[inline]
            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                let len: usize = Codec::<F>::decode(bytes)?;
                let mut list = Self::with_capacity(len.min(MAX_PREALLOCATED_ITEMS));
                for _ in 0..len {
                    list.push(T::decode(bytes)?);
                }
                Some(list)
            }
        }
    )*};
}

lists!(Vec<T>, SmallVec<[T; 2]>);

impl<F, K: Codec<F> + Ord, V: Codec<F>> Codec<F> for BTreeMap<K, V> {
    fn encode(&self, bytes: &mut Vec<u8>) {
        Codec::<F>::encode(&self.len(), bytes);
        for (key, value) in self {
            key.encode(bytes);
            value.encode(bytes);
        }
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Vec::<(K, V)>::decode(bytes).map(Self::from_iter)
    }
}

impl<F, T: Codec<F>> Codec<F> for Option<T> {
    fn encode(&self, bytes: &mut Vec<u8>) {
        Codec::<F>::encode(&self.is_some(), bytes);
        self.iter().for_each(|value| value.encode(bytes));
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        if Codec::<F>::decode(bytes)? { T::decode(bytes).map(Some) } else { Some(None) }
    }
}

impl<F, A: Codec<F>, B: Codec<F>> Codec<F> for (A, B) {
    fn encode(&self, bytes: &mut Vec<u8>) {
        self.0.encode(bytes);
        self.1.encode(bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Some((A::decode(bytes)?, B::decode(bytes)?))
    }
}

impl<F, T: Codec<F>> Codec<F> for Box<T> {
    fn encode(&self, bytes: &mut Vec<u8>) {
        T::encode(self, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        T::decode(bytes).map(Self::new)
    }
}
