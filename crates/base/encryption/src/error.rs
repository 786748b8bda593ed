//! Why a key cannot be used. No message shows any part of one.

use crate::user_key::{MAX_KEY_BYTES, MIN_KEY_BYTES};

/// Why a volume stays locked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum KeyError {
    #[error(
        "{0} is encrypted, and no key was given; pass --key-file, or set `key_command` in the configuration"
    )]
    Missing(String),
    #[error(
        "{origin} is not the key of {name}, so nothing was read or changed; give the key that it was last given"
    )]
    Wrong { name: String, origin: String },
    #[error(
        "{0} is not encrypted, so leave out --key-file; `parvol volume clone --encrypt` makes an encrypted copy of it"
    )]
    NotEncrypted(String),
    #[error(
        "{name} was encrypted when this host last used it, and the managers now present it as not encrypted, so nothing was \
         read or written; if you have replaced it with a volume that is not, delete {file}"
    )]
    NoLongerEncrypted { name: String, file: String },
    #[error("{0} was deleted and made again after its key had been checked; repeat the command")]
    Replaced(String),
    #[error("cannot read the key file {path}: {reason}")]
    Unreadable { path: String, reason: std::io::Error },
    #[error(
        "{origin} {problem}; a key is random bytes, their hex or their base64, as from `openssl rand -hex 32`"
    )]
    Malformed { origin: String, problem: Malformed },
    #[error("`key_command` {0}; correct it, or pass --key-file")]
    Command(String),
}

/// Why some bytes are not a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Malformed {
    #[error("is empty")]
    Empty,
    #[error("is too short, with {0} of at least {MIN_KEY_BYTES} bytes or characters")]
    Short(usize),
    #[error("is too long, with over {MAX_KEY_BYTES} bytes")]
    Long,
    #[error("has an odd number of hex digits, so a part is missing")]
    OddHex,
    #[error("repeats a few bytes, so it could be guessed")]
    Repetitive,
    #[error(
        "is text that is not the hex or base64 of random bytes, such as a passphrase, a key with a label, a comment, quotes or a control character, or UTF-16 without a byte order mark"
    )]
    OtherText,
}
