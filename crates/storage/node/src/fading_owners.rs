//! When each owner that has just fallen silent was last heard. With that, a manager that has taken over in the same failure
//! need not begin its own watch before a standby may act (C25).

use std::collections::BTreeMap;

use parvol_types::control::{FadingOwner, OWNER_FADES_FOR};
use parvol_types::limits::NODE_CONNECTIONS;
use parvol_types::{Epoch, Time, VolumeId};

type Attachment = (VolumeId, Epoch);

/// Remembers what closed connections knew.
#[derive(Default)]
pub(crate) struct FadingOwners(BTreeMap<Attachment, Time>);

impl FadingOwners {
    pub fn note_close(&mut self, now: Time, attachment: Attachment, heard_at: Time) {
        self.0.retain(|_, &mut at| now - at < OWNER_FADES_FOR);
        if self.0.len() < NODE_CONNECTIONS {
            keep_later(&mut self.0, (attachment, heard_at));
        }
    }

    /// `open` is what the open connections know. `running` is in order, and is left out.
    pub fn list(
        &self,
        now: Time,
        open: impl Iterator<Item = (Attachment, Time)>,
        running: &[Attachment],
    ) -> Vec<FadingOwner> {
        let mut latest = BTreeMap::new();
        let all = self.0.iter().map(|(&attachment, &at)| (attachment, at)).chain(open);
        all.filter(|(it, at)| now - *at < OWNER_FADES_FOR && running.binary_search(it).is_err())
            .for_each(|it| keep_later(&mut latest, it));
        let ages =
            latest.into_iter().map(|((volume, epoch), at)| (volume, epoch, (now - at).as_millis() as u16));
        ages.take(NODE_CONNECTIONS).collect()
    }
}

fn keep_later(times: &mut BTreeMap<Attachment, Time>, (attachment, at): (Attachment, Time)) {
    times.entry(attachment).and_modify(|it| *it = at.max(*it)).or_insert(at);
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_owner_is_as_old_as_the_last_word_on_any_of_its_connections() {
        let at = |seconds| Time::default() + Duration::from_secs(seconds);
        let [closed, open, running] = [1, 2, 3].map(|volume| (VolumeId(volume), Epoch::default()));
        let mut owners = FadingOwners::default();
        [closed, open, running].into_iter().for_each(|it| owners.note_close(at(3), it, at(2)));
        let list = |now| owners.list(at(now), [(closed, at(1)), (open, at(4))].into_iter(), &[running]);
        assert_eq!(list(7), [(closed.0, closed.1, 5000), (open.0, open.1, 3000)]);
        assert_eq!(list(12), [(open.0, open.1, 8000)]);
    }
}
