//! Encrypts each sector by itself, with its number in the volume as the tweak. dm-crypt calls this `aes-xts-plain64`.
//!
//! A stored sector of zeroes is a hole, and reads as zeroes. So trims, thin space and copies need no key. The chance
//! that a written sector is stored as zeroes is 2⁻⁴⁰⁹⁶.

use std::fmt;

use bytes::Bytes;
use parvol_types::limits::SECTOR_BYTES;

use crate::DataKey;
use crate::xts::{Direction, Xts};

type Sector = [u8; SECTOR_BYTES as usize];
const HOLE: Sector = [0; _];

/// The cipher of one volume. Offsets are in the volume, and they and the data are whole sectors.
pub struct SectorCipher {
    encryption: Xts,
    decryption: Xts,
}

impl SectorCipher {
    /// For the volumes that have this key.
    pub fn new(key: &DataKey) -> Self {
        Self {
            encryption: Xts::new(&key.0, Direction::Encrypt),
            decryption: Xts::new(&key.0, Direction::Decrypt),
        }
    }

    /// What to store for a write.
    pub fn encrypt(&mut self, offset: u64, plain: &[u8]) -> Bytes {
        let mut stored = Vec::with_capacity(plain.len());
        sectors(offset, plain)
            .for_each(|(number, sector)| self.encryption.append(number, sector, &mut stored));
        stored.into()
    }

    /// What to answer a read with.
    pub fn decrypt(&mut self, offset: u64, stored: &[u8]) -> Bytes {
        let mut plain = Vec::with_capacity(stored.len());
        for (number, sector) in sectors(offset, stored) {
            if sector[..8] == [0; 8] && *sector == HOLE {
                plain.extend_from_slice(&HOLE);
            } else {
                self.decryption.append(number, sector, &mut plain);
            }
        }
        plain.into()
    }
}

impl fmt::Debug for SectorCipher {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("SectorCipher")
    }
}

fn sectors(offset: u64, data: &[u8]) -> impl Iterator<Item = (u64, &Sector)> {
    let (sectors, rest) = data.as_chunks();
    assert!(rest.is_empty() && offset.is_multiple_of(SECTOR_BYTES), "only whole sectors are encrypted");
    (offset / SECTOR_BYTES..).zip(sectors)
}
