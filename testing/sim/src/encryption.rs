//! Encrypted volumes (C27). Each gateway and reader gets its key from what the manager has kept.

use parvol_client::Volume;
use parvol_encryption::{DataKey, UserKey};
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::{VolumeId, WrappedKey};
use rand::{Rng as _, SeedableRng};

use crate::recorder::count;
use crate::{Rng, Simulation, Violation, sectors};

fn user_key() -> UserKey {
    UserKey::parse(&Vec::from_iter(0..32)).expect("it is a key")
}

pub(crate) fn new_key(volume: VolumeId) -> WrappedKey {
    DataKey::from_halves(Rng::seed_from_u64(volume.0).random()).wrap(&user_key())
}

pub(crate) fn unlock(mut volume: Volume, wrapped: &Option<WrappedKey>) -> Volume {
    if let Some(wrapped) = wrapped {
        volume.set_key(&DataKey::unwrap(wrapped, &user_key()).expect("the manager keeps a key as it was"));
    }
    volume
}

impl Simulation {
    /// Fails if any drive has a sector as a client wrote it, also in space that is free again.
    pub fn search_for_plain_text(&self) -> Result<(), Violation> {
        for machine in &self.machines {
            let image = machine.drive.snapshot();
            for offset in image.written().flat_map(|block| block.step_by(SECTOR_BYTES as usize)) {
                let mut head = [0; 8];
                image.read(offset, &mut head);
                if sectors::is_data(&head) {
                    return Err(Violation::PlainText(machine.id, offset));
                }
            }
            count("drives searched for plain text", 1);
        }
        Ok(())
    }
}
