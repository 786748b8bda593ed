//! Refusing a request whose [watermark](parvol_types::watermark) a leader has not reached, and asking the manager.

use parvol_consensus::Expected;
use parvol_types::Time;
use parvol_types::request::RequestError;
use parvol_types::timing::STUCK;
use parvol_types::watermark::{OwnerQuestion, Watermark};

use super::Replica;

impl Replica {
    /// Any client can make a watermark up. So a refusal changes nothing, and only the manager's own is reported.
    pub(super) fn check_watermark(&mut self, now: Time, expected: &Expected) -> Result<(), RequestError> {
        if !self.group.is_short_of(expected.watermark.as_deref()) {
            return Ok(());
        }
        self.fell_short_at = Some(now);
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

    pub fn on_owner_gone(&mut self, question: u64, watermark: &Watermark) {
        self.group.on_owner_gone(question, watermark);
    }
}
