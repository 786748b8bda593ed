//! The values that a rate, a duration or a path may have, in a file and on the command line.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use parvol_types::limits::{GIB, MIN_BANDWIDTH_LIMIT};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use crate::size::Size;

const RATES: RangeInclusive<u64> = MIN_BANDWIDTH_LIMIT..=1024 * GIB;
const LONGEST: Duration = Duration::from_secs(100 * 31_557_600);
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(10);

/// A wait, which may be zero. A bare number is seconds.
pub fn duration(text: &str) -> Result<Duration, String> {
    let bare = || Duration::try_from_secs_f64(text.parse().ok()?).ok();
    let duration = humantime::parse_duration(text).ok().or_else(bare);
    match duration.ok_or("write a duration like 500ms, 30s or 10m")? {
        duration if duration <= LONGEST => Ok(duration),
        _ => Err(format!("a duration may be at most {}", humantime::format_duration(LONGEST))),
    }
}

/// How long something may take. Zero would fail all of it, and does not mean "for ever".
pub fn timeout(text: &str) -> Result<Duration, String> {
    let too_short =
        || format!("a timeout must be at least {SHORTEST_TIMEOUT:?}; leave it out for the default");
    Some(duration(text)?).filter(|&it| it >= SHORTEST_TIMEOUT).ok_or_else(too_short)
}

pub fn read_duration<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    read_with_unit(from, duration)
}

pub fn read_timeout<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    read_with_unit(from, timeout)
}

/// A file needs the unit, since `peer_timeout = 350` hardly means seconds.
fn read_with_unit<'de, D: Deserializer<'de>>(
    from: D,
    parse: fn(&str) -> Result<Duration, String>,
) -> Result<Option<Duration>, D::Error> {
    match toml::Value::deserialize(from)?.as_str().filter(|text| humantime::parse_duration(text).is_ok()) {
        Some(text) => parse(text).map(Some).map_err(Error::custom),
        None => Err(Error::custom(
            r#"write a duration with its unit and in quotes, like "500ms", "30s" or "10m""#,
        )),
    }
}

/// Bytes a second.
pub fn read_rate<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Size>, D::Error> {
    let (rate, least, most) = (Size::deserialize(from)?, Size(*RATES.start()), Size(*RATES.end()));
    if RATES.contains(&rate.0) {
        return Ok(Some(rate));
    }
    Err(Error::custom(format!(
        r#"a rate must be from "{least}" to "{most}" a second, and this is {} bytes"#,
        rate.0
    )))
}

/// Into a path, or an optional one.
pub fn read_path<'de, D: Deserializer<'de>, P: From<PathBuf>>(from: D) -> Result<P, D::Error> {
    let path = PathBuf::deserialize(from)?;
    if path.as_os_str().is_empty() {
        Err(Error::custom(r#"a path may not be empty; write "." for this file's directory"#))
    } else if path.starts_with("~") || path.starts_with("$HOME") {
        Err(Error::custom("a path is not expanded as in a shell; write it in full, or relative to this file"))
    } else {
        Ok(path.into())
    }
}
