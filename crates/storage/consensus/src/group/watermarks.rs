//! A replica's side of what earlier owners have [handed on](parvol_types::watermark).

use parvol_types::watermark::Watermark;

use super::Group;
use crate::ChunkState;

impl Group {
    /// How far this replica has applied its log. A serving leader has applied all that was answered, unless it was
    /// deposed without hearing of it, or a replica has forgotten something.
    pub fn watermark(&self) -> Watermark {
        self.watermark_at(&self.chunk_state)
    }

    /// The same, with the entries that it would apply if it won the election that it stands in.
    pub fn watermark_if_elected(&self) -> Watermark {
        self.log_to_be_witnessed().map_or_else(|| self.watermark(), |(kept, _)| kept)
    }

    pub(super) fn watermark_at(&self, state: &ChunkState) -> Watermark {
        let voters = self.latest_members().voters.iter();
        let voter_serial = voters.map(|voter| voter.serial).fold(0, u32::max);
        Watermark { epoch: state.epoch, acked: state.done.clone(), voter_serial }
    }

    /// Whether this replica leads, and must not serve a request that carries this watermark.
    pub fn is_short_of(&self, watermark: Option<&Watermark>) -> bool {
        watermark.is_some_and(|it| self.is_serving() && !self.watermark().reaches(it))
            && !planted!(self.settings, ServeBelowWatermark)
    }
}
