//! Which programs can work together (C20). `docs/internals/compatibility.md` says how to add a level.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A set of messages and stored formats. A cluster uses only those of its level, which only the operator raises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Level(pub u16);

impl Level {
    /// The level of 0.2.0, and of what names none. This program opens what was stored at it, and works at [`Self::OLDEST`].
    pub const FIRST: Self = Self(1);
    /// The level of all that 0.4.0 added.
    pub const THIRD: Self = Self(3);
    /// The level of all that the release after 0.4.0 adds.
    pub const FOURTH: Self = Self(4);
    /// The lowest at which this program works, which is that of 0.3.0.
    pub const OLDEST: Self = Self(2);
    /// The highest at which this program works.
    pub const NEWEST: Self = Self::FOURTH;
}

/// The levels at which one end of a connection can work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Levels {
    /// The lowest.
    pub oldest: Level,
    /// The highest.
    pub newest: Level,
}

impl Levels {
    /// This program's.
    pub const OWN: Self = Self::own_from(Level::OLDEST);

    /// This program's, once it knows that the cluster has reached a level.
    pub const fn own_from(reached: Level) -> Self {
        Self { oldest: reached, newest: Level::NEWEST }
    }

    /// Whether the level is one of them.
    pub fn contains(self, level: Level) -> bool {
        (self.oldest..=self.newest).contains(&level)
    }

    /// Whether two ends have a level in common, and so can work together.
    pub fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

/// A field that a neighbouring version still sends and expects. It is sent as its default, and its value cannot be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unused<T>(T);

/// A release's number, such as `0.2.0`. It is only shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema), schema(value_type = String))]
#[serde(try_from = "String", into = "String")]
pub struct Version(pub [u16; 3]);

/// What a process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Program {
    /// Its release.
    pub version: Version,
    /// The levels at which it works.
    pub levels: Levels,
}

impl Program {
    /// This one.
    pub const OWN: Self = Self {
        version: Version([
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ]),
        levels: Levels::OWN,
    };
}

const fn number(digits: &str) -> u16 {
    let Ok(number) = u16::from_str_radix(digits, 10) else { panic!("a version's parts have 16 bits") };
    number
}

/// Why this program must leave a cluster, and what it has stored, alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaterLevel(pub Level);

impl LaterLevel {
    /// Fails if the level is above this program's.
    pub fn check(level: Level) -> Result<(), Self> {
        if level > Level::NEWEST { Err(Self(level)) } else { Ok(()) }
    }
}

impl std::error::Error for LaterLevel {}

impl fmt::Display for LaterLevel {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "the cluster has been upgraded to level {}, and this is {}; nothing was changed, so install the newer version",
            self.0,
            Program::OWN
        )
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "level {}", self.oldest),
            false => write!(f, "levels {} to {}", self.oldest, self.newest),
        }
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "parvol {}, which works at {}", self.version, self.levels)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self([major, minor, patch]) = self;
        write!(f, "{major}.{minor}.{patch}")
    }
}

impl FromStr for Version {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(3, '.');
        let mut part = || parts.next().and_then(|part| part.parse().ok()).ok_or("a version is like 0.2.0");
        Ok(Self([part()?, part()?, part()?]))
    }
}

impl TryFrom<String> for Version {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Version> for String {
    fn from(version: Version) -> Self {
        version.to_string()
    }
}
