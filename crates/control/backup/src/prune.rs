//! Retention. A backup expires only when enough later backups of the very same volume are seen to be stored whole, each
//! beside those of all the volumes that it has beside it. Their own groups must be whole too, so half of a group's backup
//! never displaces a whole one.
//!
//! That one rule also covers a backup that is unfinished, and may be running: if it finished now, it would have expired.
//! Volumes are told apart by their identity, so a backup may be under any name that its volume has had.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

use tracing::warn;

use crate::catalog::{Catalog, Entry};
use crate::error::unless_lost;
use crate::{Backup, Deleted, Description, Error, Name, Objects, Repository};

/// Which backups to keep.
pub struct Retention<'a> {
    /// The volume's present name.
    pub volume: &'a str,
    /// A snapshot's place in the volume's history. `None` if it is of another volume, whatever its name.
    pub position: &'a dyn Fn(&Description) -> Option<u64>,
    /// Whether two snapshots are the same, or were taken together.
    pub are_one_instant: &'a dyn Fn(&Description, &Description) -> bool,
    /// Only backups whose snapshot's name begins with this are counted or deleted.
    pub prefix: &'a str,
    /// How many.
    pub keep: NonZeroUsize,
}

/// What a [`Retention`] comes to. Nothing has been deleted yet.
pub struct Pruning<'a> {
    repository: Repository<'a>,
    /// The names that the volume has there.
    volumes: BTreeSet<String>,
    /// The latest first.
    kept: Vec<Kept>,
    expired: Vec<Entry>,
}

/// A backup that is not deleted.
struct Found<'a> {
    catalog: &'a Catalog,
    entry: &'a Entry,
    snapshot: Description,
}

/// A backup that counts.
struct Kept {
    name: Name,
    position: u64,
    taken_at: u64,
    /// The backups of its instant that are stored whole, by their volume's identity. It is one of them.
    group: BTreeMap<String, Entry>,
    /// Another volume's backup of its instant has begun there, and does not count.
    has_failed_member: bool,
    /// See [`Found::has_absent_member`].
    has_absent_member: bool,
}

impl<'a> Repository<'a> {
    /// Finds the backups that have expired. One whose record cannot be read is neither counted nor deleted.
    pub fn plan_pruning(&self, retention: &Retention) -> Result<Pruning<'a>, Error> {
        let (objects, keep) = (self.objects, retention.keep.get());
        parvol_api::check_name(retention.volume)
            .map_err(|rejection| Error::Invalid(rejection.to_string()))?;
        let read = |volume: String| Ok((Catalog::read(objects, &volume)?, volume));
        let catalogs = self.volumes()?.into_iter().map(read).collect::<Result<Vec<_>, Error>>()?;
        let (all, volumes) = survey(objects, &catalogs, retention)?;
        let named = all.iter().filter(|it| it.entry.name.snapshot().starts_with(retention.prefix));
        let mut candidates =
            Vec::from_iter(named.filter_map(|it| Some(((retention.position)(&it.snapshot)?, it))));
        candidates.sort_by_key(|(position, it)| (*position, it.snapshot.taken_at));
        let mut pruning = Pruning { repository: *self, volumes, kept: Vec::new(), expired: Vec::new() };
        for (position, candidate) in candidates.into_iter().rev() {
            let (name, taken_at) = (&candidate.entry.name, candidate.snapshot.taken_at);
            let together =
                all.iter().filter(|it| (retention.are_one_instant)(&it.snapshot, &candidate.snapshot));
            let together = Vec::from_iter(together);
            let members = BTreeSet::from_iter(together.iter().map(|it| it.volume()));
            let has_absent_member = candidate.has_absent_member(&members);
            // Members that go to different URLs are absent on every night.
            let replaces_it = |later: &&Kept| {
                members.iter().all(|&it| later.group.contains_key(it))
                    && !later.has_failed_member
                    && (has_absent_member || !later.has_absent_member)
            };
            if pruning.later(position, taken_at).filter(replaces_it).count() >= keep {
                pruning.expired.insert(0, candidate.entry.clone());
            } else if pruning.kept.iter().all(|it| (it.position, it.taken_at) != (position, taken_at))
                && candidate.counts(objects)?
            {
                if pruning.kept_after(position, taken_at) >= keep {
                    warn!(
                        "the backup {name} stays, since too many later ones lack a volume of its group or of their own"
                    );
                }
                let mut group = BTreeMap::from([(candidate.volume().to_owned(), candidate.entry.clone())]);
                for other in together {
                    if !group.contains_key(other.volume()) && other.counts(objects)? {
                        group.insert(other.volume().into(), other.entry.clone());
                    }
                }
                let (name, has_failed_member) = (name.clone(), group.len() < members.len());
                pruning.kept.push(Kept {
                    name,
                    position,
                    taken_at,
                    group,
                    has_failed_member,
                    has_absent_member,
                });
            }
        }
        Ok(pruning)
    }
}

/// The backups of all volumes, and the names under which this one has any, or has deleted ones that may still take space.
fn survey<'a>(
    objects: &dyn Objects,
    catalogs: &'a [(Catalog, String)],
    retention: &Retention,
) -> Result<(Vec<Found<'a>>, BTreeSet<String>), Error> {
    let (mut all, mut volumes) = (Vec::new(), BTreeSet::from([retention.volume.to_owned()]));
    for (catalog, volume) in catalogs {
        let (is_emptied, mut newer) = (catalog.live().next().is_none(), None);
        for entry in catalog.live().chain(catalog.deleted().filter(|it| is_emptied && it.has_start)) {
            match unless_lost(entry.describe(objects)) {
                Ok(None) => {}
                Ok(Some(start)) => {
                    volumes.extend((retention.position)(&start.snapshot).map(|_| volume.clone()));
                    all.extend((!is_emptied).then_some(Found { catalog, entry, snapshot: start.snapshot }));
                }
                Err(error @ Error::Newer { .. }) => newer = (!is_emptied).then_some(error),
                Err(error) => return Err(error),
            }
        }
        if let Some(error) = newer.filter(|_| volumes.contains(volume)) {
            return Err(error);
        }
    }
    Ok((all, volumes))
}

impl Found<'_> {
    fn volume(&self) -> &str {
        self.snapshot.volume_identity()
    }

    /// Whether it was taken with more volumes than these, which have a backup of its instant there, finished or not.
    fn has_absent_member(&self, members: &BTreeSet<&str>) -> bool {
        members.len() <= self.snapshot.group.len()
    }

    /// Whether a restore of its name reads it, and not its twin, and it is stored whole.
    fn counts(&self, objects: &dyn Objects) -> Result<bool, Error> {
        let Self { catalog, entry, .. } = *self;
        let check = || {
            let backup = Backup::find(objects, catalog, &entry.name)?.filter(|it| it.entry.id == entry.id);
            backup.map_or(Ok(false), |it| it.check_stored().map(|()| true))
        };
        match if entry.has_manifest { check() } else { Ok(false) } {
            Err(loss) if loss.is_loss() => {
                warn!("the backup {} does not count: {loss}", entry.name);
                Ok(false)
            }
            checked => checked,
        }
    }
}

impl Pruning<'_> {
    /// The complete backups that stay, the oldest first.
    pub fn kept(&self) -> impl Iterator<Item = &Name> {
        self.kept.iter().rev().map(|it| &it.name)
    }

    /// The backups that go, the oldest first.
    pub fn expired(&self) -> Vec<&Name> {
        let mut names = Vec::from_iter(self.expired.iter().map(|entry| &entry.name));
        names.dedup();
        names
    }

    /// How many of those that stay are later than a snapshot.
    pub fn kept_after(&self, position: u64, taken_at: u64) -> usize {
        self.later(position, taken_at).count()
    }

    /// Both the position and the time must say so, so that neither a wrong clock nor metadata that was set back makes a
    /// new backup expire.
    fn later(&self, position: u64, taken_at: u64) -> impl Iterator<Item = &Kept> {
        self.kept.iter().filter(move |it| it.position > position && it.taken_at >= taken_at)
    }

    /// Deletes those that have expired, unless one that was to stay has been deleted since.
    pub fn run(&self) -> Result<Deleted, Error> {
        let kept = Vec::from_iter(self.kept.iter().flat_map(|it| it.group.values()));
        for volume in BTreeSet::from_iter(kept.iter().map(|it| it.name.volume())) {
            let catalog = Catalog::read(self.repository.objects, volume)?;
            let mut here = kept.iter().filter(|it| it.name.volume() == volume);
            if !here.all(|it| catalog.get(it.id).is_some_and(Entry::is_complete)) {
                return Err(Error::Unsettled(volume.into()));
            }
        }
        let mut freed_bytes = Ok(0);
        for volume in &self.volumes {
            let expired =
                Vec::from_iter(self.expired.iter().filter(|it| it.name.volume() == volume).cloned());
            let freed = self.repository.delete_entries(volume, &expired)?.freed_bytes;
            freed_bytes = freed_bytes.and_then(|before| Ok(before + freed?));
        }
        Ok(Deleted { freed_bytes })
    }
}
