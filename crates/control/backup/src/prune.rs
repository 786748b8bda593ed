//! Retention. A backup expires only when enough later backups of the very same volume are seen to be stored whole.
//!
//! That one rule also covers a backup that is unfinished, and may be running: if it finished now, it would have expired.

use std::num::NonZeroUsize;

use tracing::warn;

use crate::catalog::{Catalog, Entry};
use crate::error::unless_lost;
use crate::{Backup, Deleted, Description, Error, Name, Objects, Repository};

/// Which backups to keep.
pub struct Retention<'a> {
    /// The volume's name.
    pub volume: &'a str,
    /// A snapshot's place in the volume's history. `None` if it is of another volume, which only has the same name.
    pub position: &'a dyn Fn(&Description) -> Option<u64>,
    /// Only backups whose snapshot's name begins with this are counted or deleted.
    pub prefix: &'a str,
    /// How many.
    pub keep: NonZeroUsize,
}

/// What a [`Retention`] comes to. Nothing has been deleted yet.
pub struct Pruning<'a> {
    repository: Repository<'a>,
    volume: String,
    /// The latest first.
    kept: Vec<Candidate>,
    expired: Vec<Entry>,
}

struct Candidate {
    entry: Entry,
    position: u64,
    taken_at: u64,
}

impl<'a> Repository<'a> {
    /// Finds the backups that have expired. One whose record cannot be read is neither counted nor deleted.
    pub fn plan_pruning(&self, retention: &Retention) -> Result<Pruning<'a>, Error> {
        let (objects, volume) = (self.objects, retention.volume);
        parvol_api::check_name(volume).map_err(|rejection| Error::Invalid(rejection.to_string()))?;
        let (catalog, mut candidates) = (Catalog::read(objects, volume)?, Vec::new());
        for entry in catalog.live() {
            if let Some(start) = unless_lost(entry.describe(objects))?
                && let Some(position) = (retention.position)(&start.snapshot)
                && entry.name.snapshot().starts_with(retention.prefix)
            {
                candidates.push(Candidate {
                    entry: entry.clone(),
                    position,
                    taken_at: start.snapshot.taken_at,
                });
            }
        }
        candidates.sort_by_key(|it| (it.position, it.taken_at));
        let mut pruning =
            Pruning { repository: *self, volume: volume.into(), kept: Vec::new(), expired: Vec::new() };
        for candidate in candidates.into_iter().rev() {
            let entry = &candidate.entry;
            if pruning.kept_after(candidate.position, candidate.taken_at) >= retention.keep.get() {
                pruning.expired.insert(0, candidate.entry);
            } else if entry.has_manifest && pruning.kept().all(|name| *name != entry.name) {
                match restores_from(objects, &catalog, entry) {
                    Ok(is_read) => pruning.kept.extend(is_read.then_some(candidate)),
                    Err(loss) if loss.is_loss() => warn!("the backup {} does not count: {loss}", entry.name),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(pruning)
    }
}

/// Whether a restore of the entry's name reads this entry, and not its twin. Fails unless it is then stored whole.
fn restores_from(objects: &dyn Objects, catalog: &Catalog, entry: &Entry) -> Result<bool, Error> {
    let backup = Backup::find(objects, catalog, &entry.name)?.filter(|it| it.entry.id == entry.id);
    backup.map_or(Ok(false), |it| it.check_stored().map(|()| true))
}

impl Pruning<'_> {
    /// The complete backups that stay, the oldest first.
    pub fn kept(&self) -> impl Iterator<Item = &Name> {
        self.kept.iter().rev().map(|it| &it.entry.name)
    }

    /// The backups that go, the oldest first.
    pub fn expired(&self) -> Vec<&Name> {
        let mut names = Vec::from_iter(self.expired.iter().map(|entry| &entry.name));
        names.dedup();
        names
    }

    /// How many of those that stay are later than a snapshot. Both its position and its time must say so, so that
    /// neither a wrong clock nor metadata that was set back makes a new backup expire.
    pub fn kept_after(&self, position: u64, taken_at: u64) -> usize {
        self.kept.iter().filter(|it| it.position > position && it.taken_at >= taken_at).count()
    }

    /// Deletes those that have expired, unless one that was to stay has been deleted since.
    pub fn run(&self) -> Result<Deleted, Error> {
        let catalog = Catalog::read(self.repository.objects, &self.volume)?;
        if !self.kept.iter().all(|it| catalog.get(it.entry.id).is_some_and(Entry::is_complete)) {
            return Err(Error::Unsettled(self.volume.clone()));
        }
        self.repository.delete_entries(&self.volume, &self.expired)
    }
}
