//! A damaged disk that the operator trusts, since no disk was restored from an older copy (C9, C10).
//!
//! It has the only second copy of some writes, and the first copy is away. The chunk may wait, but no answer may be wrong.

use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};

use crate::plan::one_of;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// Long enough for `status` to give its advice, or for a chunk to serve once that is followed.
const A_WHILE: Duration = Duration::from_secs(10);

impl Simulation {
    /// Plays that in a healthy cluster, then heals it and audits.
    pub(crate) fn trust_a_damaged_disk(&mut self) -> Result<(), Violation> {
        let Some(mut group) = self.groups().into_values().choose(&mut self.rng) else { return Ok(()) };
        // Only one disk ever has damage.
        let damaged = self.machines.iter().find(|machine| machine.is_damaged).map(|machine| machine.id);
        group.shuffle(&mut self.rng);
        group.sort_by_key(|it| Some(it.replica.node) != damaged);
        let [first, holder, laggard] = [0, 1, 2].map(|at| group[at].replica.node);
        let damaged = damaged.unwrap_or(first);

        self.inflict(Fault::Kill, laggard);
        self.burst(40);
        let pause = one_of(&mut self.rng, [Duration::from_millis(300), A_WHILE / 4]);
        self.run_for(pause)?;
        self.inflict(Fault::Kill, holder);
        let damage = one_of(&mut self.rng, [Fault::FlipData, Fault::FlipMetadata, Fault::BadSectors]);
        [Fault::Kill, damage].into_iter().for_each(|fault| self.inflict(fault, damaged));
        [damaged, laggard].into_iter().for_each(|node| self.cure(Fault::Kill, node));
        self.replace_owners()?;
        self.run_for(A_WHILE)?;

        let now = self.now();
        let status = self.control.cluster.as_ref().expect("the manager is up").status(now, String::new());
        for node in status.waiting.into_iter().flat_map(|awaited| awaited.untrusted) {
            let is_trusted = self.control.trust(|cluster| cluster.trust(now, node));
            count("damaged disks that the operator trusted", (is_trusted && node == damaged).into());
        }
        self.burst(20);
        self.run_for(A_WHILE)?;
        self.heal()?;
        self.recover(Some(damaged))?;
        self.audit()
    }
}
