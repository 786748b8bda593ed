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

impl Replica {
    pub(super) fn note_objection(&mut self, context: &NodeContext, ask: &RequestBody, expected: &Expected) {
        let Some(epoch) = ask.epoch().filter(|_| self.group.uses_witnesses()) else { return };
        let state = self.group.chunk_state();
        let is_connected = |epoch| context.owners.has(self.chunk.volume, epoch);
        if !planted!(context.config.group, ServeBelowWatermark)
            && self.objection.note((epoch, &expected.acked), (state.epoch, &state.done), is_connected)
            && self.group.is_serving()
        {
            self.fell_short_at = Some(context.now);
        }
    }

    /// See [`Objection::raise`](parvol_types::watermark::Objection::raise).
    pub(super) fn with_objection(
        &self,
        context: &NodeContext,
        sender: Option<Epoch>,
        carried: Option<&Watermark>,
    ) -> Option<Watermark> {
        self.objection.raise(sender, carried, |epoch| context.owners.has(self.chunk.volume, epoch))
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
            reached: self.group.watermark_if_elected(),
        })
    }

    pub fn on_owner_gone(&mut self, context: &NodeContext, question: u64, watermark: &Watermark) {
        let raised = self.with_objection(context, None, Some(watermark));
        self.group.on_owner_gone(question, raised.as_ref().unwrap_or(watermark));
    }
}
