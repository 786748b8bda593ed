//! Refusing a request whose [watermark](parvol_types::watermark) a leader has not reached, and asking the manager.
//!
//! An owner that is connected need not have handed on. What it says has been answered counts as a watermark for everyone
//! else, even if no manager hears it or knows its epoch (C8, C9).

use parvol_consensus::{Expected, planted};
use parvol_types::request::RequestError;
use parvol_types::timing::STUCK;
use parvol_types::watermark::{OwnerQuestion, Watermark};
use parvol_types::{Epoch, Time};
use parvol_wire::RequestBody;

use super::Replica;
use crate::context::NodeContext;

/// An owner's word that the chunk has answered commands which this replica had not applied. Any owner can make that up,
/// so it counts only while that one is connected.
#[derive(Default)]
pub(super) struct Objection {
    watermark: Option<Box<Watermark>>,
    /// The operator has accepted the loss of what the owners through this one were promised.
    given_up: Epoch,
}

impl Objection {
    pub fn give_up(&mut self, chunks_epoch: Epoch) {
        let objector = self.watermark.take().map(|it| it.epoch).unwrap_or_default();
        self.given_up = self.given_up.max(chunks_epoch).max(objector);
    }
}

impl Replica {
    /// Keeps the latest owner's word.
    pub(super) fn note_objection(&mut self, context: &NodeContext, ask: &RequestBody, expected: &Expected) {
        let Some(epoch) = ask.epoch().filter(|&it| it > self.objection.given_up) else { return };
        let state = self.group.chunk_state();
        let is_met = epoch < state.epoch
            || expected.acked == Default::default()
            || epoch == state.epoch && state.done.includes(&expected.acked);
        if is_met || !self.group.uses_witnesses() || planted!(context.config.group, ServeBelowWatermark) {
            return;
        }
        let mut acked = expected.acked.clone();
        match self.standing_objection(context) {
            Some(known) if known.epoch > epoch => return,
            Some(known) if known.epoch == epoch => acked.extend(&known.acked),
            _ => {}
        }
        self.objection.watermark = Some(Box::new(Watermark { epoch, acked, voter_serial: 0 }));
    }

    fn standing_objection(&self, context: &NodeContext) -> Option<&Watermark> {
        self.objection.watermark.as_deref().filter(|it| context.owners.has(self.chunk.volume, it.epoch))
    }

    /// The watermark that holds in place of the `carried` one, if an owner other than the `sender` objects.
    pub(super) fn with_objection(
        &self,
        context: &NodeContext,
        sender: Option<Epoch>,
        carried: Option<&Watermark>,
    ) -> Option<Watermark> {
        let mut watermark = self.standing_objection(context).filter(|it| Some(it.epoch) != sender)?.clone();
        if let Some(carried) = carried {
            if carried.epoch > watermark.epoch {
                return None;
            } else if carried.epoch == watermark.epoch {
                watermark.acked.extend(&carried.acked);
            }
            watermark.voter_serial = carried.voter_serial;
        }
        Some(watermark)
    }

    /// Any client can make a watermark up. So a refusal changes nothing, and only the manager's own is reported.
    pub(super) fn check_watermark(
        &mut self,
        context: &NodeContext,
        ask: &RequestBody,
        expected: &Expected,
    ) -> Result<(), RequestError> {
        let carried = expected.watermark.as_deref();
        let is_newcomer = ask.is_readers() || matches!(ask, RequestBody::Fence(_));
        let raised = is_newcomer.then(|| self.with_objection(context, ask.epoch(), carried)).flatten();
        if !self.group.is_short_of(raised.as_ref().or(carried)) {
            return Ok(());
        }
        self.fell_short_at = Some(context.now);
        Err(RequestError::NotLeader { leader: None })
    }

    pub fn owner_question(&self, now: Time) -> Option<OwnerQuestion> {
        let id = self.group.owner_question();
        let falls_short = self.fell_short_at.is_some_and(|at| now - at < STUCK) && self.group.is_serving();
        (id.is_some() || falls_short).then(|| OwnerQuestion {
            chunk: self.chunk,
            id,
            reached: self.group.watermark(),
        })
    }

    pub fn on_owner_gone(&mut self, context: &NodeContext, question: u64, watermark: &Watermark) {
        let raised = self.with_objection(context, None, Some(watermark));
        self.group.on_owner_gone(question, raised.as_ref().unwrap_or(watermark));
    }
}
