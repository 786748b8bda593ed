//! Taking up a credential that has been issued again to the same directory, unless it would do harm.

use std::io;
use std::mem::discriminant;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use parvol_types::NodeId;
use tracing::{Span, info, warn};

use super::Credential;
use crate::material::Material;
use crate::{Grant, Revocations, Role};

const WATCH_EVERY: Duration = Duration::from_secs(1);

/// What a credential and its renewals share.
pub(super) struct Source {
    pub dir: PathBuf,
    pub node: Option<NodeId>,
    pub revocations: Revocations,
    /// The one in use, and its generation, which changes under the lock.
    latest: Mutex<Arc<Material>>,
    generation: AtomicU64,
    is_watched: AtomicBool,
    /// Why the files were last turned down, and how often in a row.
    complaint: Mutex<(String, u64)>,
}

impl Source {
    fn latest(self: &Arc<Self>) -> Credential {
        let material = lock(&self.latest);
        let generation = self.generation.load(Ordering::Acquire);
        Credential { material: material.clone(), generation, source: self.clone() }
    }
}

impl Credential {
    pub(super) fn first(
        dir: &Path,
        node: Option<NodeId>,
        revocations: Revocations,
        material: Arc<Material>,
    ) -> Self {
        let (latest, (generation, is_watched, complaint)) = (Mutex::new(material), Default::default());
        Arc::new(Source { dir: dir.into(), node, revocations, latest, generation, is_watched, complaint })
            .latest()
    }

    /// The one to make new connections with.
    #[must_use]
    pub fn latest(&self) -> Self {
        if self.is_superseded() { self.source.latest() } else { self.clone() }
    }

    /// Whether a later one has been adopted. It is cheap enough for each turn of an event loop.
    pub fn is_superseded(&self) -> bool {
        self.source.generation.load(Ordering::Acquire) > self.generation
    }

    /// Adopts each renewal from now on, for as long as any clone lives.
    pub fn watch(&self) -> io::Result<()> {
        if self.source.is_watched.swap(true, Ordering::Relaxed) {
            return Ok(());
        }
        let (source, span) = (Arc::downgrade(&self.source), Span::current());
        parvol_io::mailbox::spawn("renewal", move || {
            let _span = span.enter();
            while let Some(present) = source.upgrade().map(|source| source.latest()) {
                present.read_again(Self::check_succession).inspect(Self::adopt);
                drop(present);
                std::thread::sleep(WATCH_EVERY);
            }
        })
    }

    /// A sound successor, if there is one, for a caller that tries it out before it [adopts](Self::adopt) it.
    pub fn renewed(&self) -> Option<Self> {
        if self.is_superseded() { Some(self.latest()) } else { self.read_again(|_, _| Ok(())) }
    }

    /// Makes this the [latest](Self::latest) of all its predecessors.
    pub fn adopt(&self) {
        let mut latest = lock(&self.source.latest);
        if self.source.generation.fetch_max(self.generation, Ordering::AcqRel) < self.generation {
            *latest = self.material.clone();
            drop(latest);
            info!("the renewed credential in {} is in use", self.source.dir.display());
        }
    }

    fn read_again(&self, check: fn(&Self, &Self) -> Result<(), &'static str>) -> Option<Self> {
        let read = || {
            let Source { dir, revocations, .. } = &*self.source;
            let material = Arc::new(Material::load(dir, revocations).map_err(|error| error.to_string())?);
            if material.certificate() == self.certificate()
                && material.authorities == self.material.authorities
            {
                return Ok(None);
            }
            let new = Self { material, generation: self.generation + 1, source: self.source.clone() };
            let checked = self.check_soundness(&new).and_then(|()| check(self, &new));
            checked.map(|()| Some(new)).map_err(|why| format!("the new one in {} {why}", dir.display()))
        };
        let outcome: Result<_, String> = read();
        let (why, mut last) =
            (outcome.as_ref().err().cloned().unwrap_or_default(), lock(&self.source.complaint));
        *last = (why.clone(), if last.0 == why { last.1 + 1 } else { 1 });
        // Three files are not replaced at one instant, so the first look may fall between them.
        if outcome.is_err() && last.1 == 2 {
            warn!("keeping the present credential: {why}");
        }
        outcome.ok().flatten()
    }

    /// Fails, with the end of a sentence about `new`, if a running process would not take it up in place of this one.
    pub fn check_replacement(&self, new: &Self) -> Result<(), &'static str> {
        self.check_soundness(new).and_then(|()| self.check_succession(new))
    }

    fn check_soundness(&self, new: &Self) -> Result<(), &'static str> {
        if new.expires() <= SystemTime::now() {
            Err("has expired")
        } else if new.is_revoked() {
            Err("has been revoked")
        } else if self.trusts(self) && !new.trusts(new) {
            Err("is not valid yet, or is not of the authority beside it")
        } else if self.node().is_some_and(|node| !new.role().is_some_and(|role| role.may_be(node))) {
            Err("does not name this node")
        } else {
            Ok(())
        }
    }

    /// What stands in for trying it out. Other processes are taken to trust what this one does.
    fn check_succession(&self, new: &Self) -> Result<(), &'static str> {
        let kind = |credential: &Self| credential.role().as_ref().map(discriminant);
        if kind(new) != kind(self) {
            Err("is for another role")
        } else if new.role() == Some(Role::Manager) && !Grant::can_sign(new) {
            Err("has a key that cannot sign grants")
        } else if !new.shares_authority_with(self)
            || self.trusts(self) && !(self.trusts(new) && new.trusts(self))
        {
            Err("is of another authority; replace an authority in three rounds, or restart this process")
        } else {
            Ok(())
        }
    }

    /// Whether one of its authorities issued the other's certificate.
    ///
    /// A credential for etcd may not trust itself, since etcd's clients can have another authority than its members.
    pub fn trusts(&self, other: &Self) -> bool {
        self.material.trusts(&other.material.key.cert)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
