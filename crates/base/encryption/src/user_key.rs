//! The key that a user keeps. It is the same key however it is written down.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{self, Read};

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use serde::{Deserialize, Serialize};

use crate::Malformed;

/// In hex that is 128 bits. Every node has the wrapped key, so a key that can be guessed protects nothing.
pub(crate) const MIN_KEY_BYTES: usize = 32;
pub(crate) const MAX_KEY_BYTES: usize = 8192;
/// The longest key fits, as hex in UTF-16 with line breaks.
pub(crate) const MAX_SAVED_BYTES: usize = 8 * MAX_KEY_BYTES;
/// Under one random key in a billion has fewer different bytes.
const MIN_DISTINCT_BYTES: usize = 8;

/// It takes any random letters and digits, but for one length in four.
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &STANDARD,
    GeneralPurposeConfig::new()
        .with_decode_padding_mode(DecodePaddingMode::Indifferent)
        .with_decode_allow_trailing_bits(true),
);

/// Wraps the data keys of any number of volumes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserKey(pub(crate) Vec<u8>);

impl UserKey {
    /// Takes raw bytes, or text with their hex or base64. What this gives for a file must never change (C19).
    pub fn parse(saved: &[u8]) -> Result<Self, Malformed> {
        let key = Self::decode(saved)?;
        if key.0.len() > MAX_KEY_BYTES {
            Err(Malformed::Long)
        } else if BTreeSet::from_iter(&key.0).len() < MIN_DISTINCT_BYTES {
            Err(Malformed::Repetitive)
        } else {
            Ok(key)
        }
    }

    fn decode(saved: &[u8]) -> Result<Self, Malformed> {
        if saved.len() > MAX_SAVED_BYTES {
            return Err(Malformed::Long);
        }
        let Some(text) = as_text(saved) else { return check_length(saved).map(|()| Self(saved.into())) };
        check_length(text.as_bytes())?;
        if text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            let (pairs, []) = text.as_bytes().as_chunks::<2>() else { return Err(Malformed::OddHex) };
            let digit = |byte: u8| char::from(byte).to_digit(16).expect("it was checked") as u8;
            return Ok(Self(pairs.iter().map(|&[high, low]| digit(high) << 4 | digit(low)).collect()));
        }
        if looks_like_words(&text) {
            return Err(Malformed::OtherText);
        }
        BASE64.decode(text.replace('-', "+").replace('_', "/")).map(Self).map_err(|_| Malformed::OtherText)
    }
}

impl fmt::Debug for UserKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("UserKey")
    }
}

/// Reads enough to tell that a key is too long.
pub(crate) fn read_saved(input: impl Read) -> io::Result<Vec<u8>> {
    let mut saved = Vec::new();
    input.take(MAX_SAVED_BYTES as u64 + 1).read_to_end(&mut saved)?;
    Ok(saved)
}

/// Joins its lines. Random bytes may begin with a byte order mark, and most are then valid UTF-16, but not ASCII.
fn as_text(saved: &[u8]) -> Option<String> {
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(saved);
    let is_text = !has_errors
        && (encoding == encoding_rs::UTF_8 || text.is_ascii())
        && text.chars().all(|it| !it.is_control() || it.is_ascii_whitespace());
    is_text.then(|| text.split(['\r', '\n']).map(str::trim).collect())
}

/// Whether [`UserKey::parse`] takes text for another key than it spells. Release 0.4.0 made volumes with such keys.
pub(crate) fn is_misread(saved: &[u8]) -> bool {
    match as_text(saved) {
        // Hex with a label, such as `0x`, is valid base64.
        Some(text) => {
            let mut runs = text.split(|it: char| !it.is_ascii_hexdigit());
            runs.any(|run| (MIN_KEY_BYTES..text.len()).contains(&run.len()))
        }
        None => has_ascii_stretch(saved) || has_few_letters(saved),
    }
}

/// As text has in any encoding that is based on ASCII. One random key of 32 bytes in ten billion does, and one of 8,192 in a million.
fn has_ascii_stretch(saved: &[u8]) -> bool {
    const ESCAPE: u8 = 0x1b;
    let is_other = |byte: &&u8| !matches!(**byte, b' '..=b'~' | b'\t' | b'\n' | b'\r' | 0 | ESCAPE);
    saved.windows(MIN_KEY_BYTES).any(|stretch| stretch.iter().filter(is_other).count() <= 2)
}

/// The index of coincidence: two bytes of text in any alphabet are equal about once in 15 times, and two random ones once in 256.
/// Under one random key in ten million reaches once in 24.
fn has_few_letters(saved: &[u8]) -> bool {
    let (mut seen, mut equal_pairs) = ([0; 256], 0);
    for &byte in saved {
        equal_pairs += seen[usize::from(byte)];
        seen[usize::from(byte)] += 1;
    }
    24 * equal_pairs >= saved.len() * saved.len().saturating_sub(1) / 2
}

/// Words without spaces are valid base64. That of 32 random bytes looks like this about once in ten million times.
fn looks_like_words(text: &str) -> bool {
    let lower_case = text.bytes().filter(u8::is_ascii_lowercase).count();
    4 * lower_case >= 3 * text.len() && !text.contains(|it: char| it.is_ascii_digit())
}

fn check_length(key: &[u8]) -> Result<(), Malformed> {
    match key.len() {
        0 => Err(Malformed::Empty),
        length @ ..MIN_KEY_BYTES => Err(Malformed::Short(length)),
        _ => Ok(()),
    }
}
