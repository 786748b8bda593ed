//! Sizes as people write them. They are binary: 10G is 10 GiB. A fraction is rounded up to whole sectors.

use std::fmt;
use std::str::FromStr;

use parvol_types::limits::SECTOR_BYTES;
use serde::{Deserialize, Serialize};

const ADVICE: &str = "write a size as a number and a unit, like 512M, 10Gi or 1.5T";
const UNITS: [&str; 6] = ["", "K", "M", "G", "T", "P"];

/// A number of bytes. It prints exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "String")]
pub struct Size(pub u64);

impl Size {
    /// To one decimal place, for the eye.
    pub fn roughly(self) -> String {
        let power = (self.0.max(1).ilog2() as usize / 10).min(UNITS.len() - 1);
        let number = format!("{:.1}", self.0 as f64 / (1u64 << (10 * power)) as f64);
        format!("{}{}", number.trim_end_matches(".0"), UNITS[power])
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // The library overflows on a number with more digits than any size has.
        let text = Some(text.trim()).filter(|text| text.matches(char::is_numeric).count() <= 20);
        let bytes = text.and_then(|text| {
            let bytes = parse_size::Config::new().with_binary().parse_size(text).ok()?;
            if text.contains('.') { bytes.checked_next_multiple_of(SECTOR_BYTES) } else { Some(bytes) }
        });
        bytes.map(Self).ok_or_else(|| ADVICE.into())
    }
}

/// What a volume is to grow to, or with a `+`, by.
#[derive(Clone, Copy, Debug)]
pub enum NewSize {
    To(Size),
    By(Size),
}

impl FromStr for NewSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.strip_prefix('+').map_or_else(|| text.parse().map(Self::To), |more| more.parse().map(Self::By))
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let power = (self.0.max(1).trailing_zeros() as usize / 10).min(UNITS.len() - 1);
        write!(f, "{}{}", self.0 >> (10 * power), UNITS[power])
    }
}

impl TryFrom<toml::Value> for Size {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value {
            toml::Value::String(text) => text.parse(),
            toml::Value::Integer(bytes) => bytes.to_string().parse(),
            _ => Err(ADVICE.into()),
        }
    }
}

impl From<Size> for String {
    fn from(size: Size) -> Self {
        size.to_string()
    }
}
