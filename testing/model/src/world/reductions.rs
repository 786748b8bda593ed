//! Removes differences between worlds that can no longer make one. Each says when a search may call it.

use super::World;

impl World {
    /// Once nothing will be restored.
    pub(crate) fn discard_images(&mut self) {
        for host in self.hosts.iter_mut().filter(|host| host.backup.is_some() || host.snapshot.is_some()) {
            (host.backup, host.snapshot) = (None, None);
        }
    }

    /// Once no crash or image can tell whether a change that nobody awaits has landed.
    pub(crate) fn land_unawaited(&mut self) {
        for host in &mut self.hosts {
            let awaited = host.disk.awaited().next().unwrap_or(usize::MAX);
            if let Some(n) = host.disk.unsynced().take_while(|&n| n < awaited).last() {
                host.disk.land(n);
            }
        }
    }

    /// Once no vouch that has been made will be delivered. Only the highest term is still read, unless there is a clone.
    pub(crate) fn discard_vouches(&mut self) {
        let highest = self.vouches().iter().max_by_key(|(_, vouch)| vouch.term).cloned();
        let highest = highest.filter(|_| self.cloned.is_none() && self.setup.chunks == 1);
        if let (Some((chunk, mut vouch)), Some(vouching)) = (highest, &mut self.vouching) {
            (vouch.replicas, vouch.trusted, vouch.acked, vouch.heard, vouch.earlier) = Default::default();
            vouching.vouches = vec![(chunk, vouch)];
        }
    }
}
