//! The tag of a call, which a node repeats in its answer.
//!
//! A gateway that is resumed from an image of its memory counts the same calls again, on the same connections. TCP then
//! drops its request as a repeat, and delivers the answer to the forgotten one. So a tag also has a nonce (C8).

use super::{CallId, Router};

const ID_BITS: u32 = 28;
/// The bits above these are for a [watermark's version](super::watermarks), and for requests that are no calls.
pub(super) const TAG_BITS: u32 = 52;

impl CallId {
    pub(super) fn tag(self, nonce: u64) -> u64 {
        (self.0 % (1 << ID_BITS)) | ((nonce << ID_BITS) % (1 << TAG_BITS))
    }
}

impl Router {
    /// The unanswered call that has this tag. One in a stalled chunk can outlast a wrap of the id's bits.
    pub(super) fn call_tagged(&self, tag: u64) -> Option<CallId> {
        let (first, latest) = (self.calls.first_key_value()?.0.0, self.next_call.0);
        let candidate = latest.checked_sub(latest.wrapping_sub(tag) % (1 << ID_BITS))?;
        let mut ids = (first..=candidate).rev().step_by(1 << ID_BITS).map(CallId);
        ids.find(|id| self.calls.get(id).is_some_and(|call| call.message.tag == tag))
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::Epoch;
    use parvol_types::control::Layout;
    use parvol_wire::{Payload, RequestBody};

    use super::*;

    #[test]
    fn a_call_is_found_after_the_ids_have_wrapped() {
        let layout = Layout {
            level: parvol_types::version::Level::NEWEST,
            floors: Vec::new(),
            watermarks: None,
            positions: Vec::new(),
            cluster: parvol_types::ClusterId(1),
            volume: parvol_types::VolumeId(1),
            size_bytes: 0,
            chunk_bytes: 1,
            chunks: Vec::new(),
            nodes: Vec::new(),
        };
        let mut router = Router::new(&layout, Epoch::new(1));
        let ids = [(5, 1), (5 + (1 << ID_BITS), 2), ((3 << ID_BITS) - 1, 3), (3 << ID_BITS, 4)].map(
            |(id, nonce)| {
                router.next_call = CallId(id);
                let id = router.call(None, 0, RequestBody::Ping, Payload::EMPTY);
                router.calls.get_mut(&id).unwrap().message.tag = id.tag(nonce);
                (id, nonce)
            },
        );
        for (id, nonce) in ids {
            assert_eq!((router.call_tagged(id.tag(nonce)), router.call_tagged(id.tag(9))), (Some(id), None));
        }
    }
}
