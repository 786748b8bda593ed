//! Encryption at rest (C27). `docs/encryption.md` gives the bytes.
//!
//! Each encrypted volume has a random *data key*, which encrypts its sectors. The cluster and the backups hold that only
//! [wrapped](parvol_types::WrappedKey) with the *user's key*, which they never see.
//!
//! | Module | What it does |
//! |---|---|
//! | `source` | [`KeySource`]: where a process gets the key, and whether that fits a volume |
//! | `user_key` | [`UserKey`]: reads a key in the forms in which people save one |
//! | `command` | [`KeyCommand`]: runs a program that prints one |
//! | `known` | [`KnownVolumes`]: remembers which volumes that program is needed for |
//! | `data_key` | [`DataKey`]: draws, wraps and unwraps a volume's key |
//! | `sectors` | [`SectorCipher`]: encrypts and decrypts a volume's sectors |
//! | `xts` | AWS-LC's AES-256-XTS, for which its Rust interface has no type |

mod command;
mod data_key;
mod error;
mod known;
mod sectors;
mod source;
mod user_key;
mod xts;

pub use command::KeyCommand;
pub use data_key::DataKey;
pub use error::{KeyError, Malformed};
pub use known::KnownVolumes;
pub use sectors::SectorCipher;
pub use source::KeySource;
pub use user_key::UserKey;
