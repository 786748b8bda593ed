//! The end of a postcard body, which an earlier version does not send.

use serde::{Deserialize, Deserializer};

/// One of the last fields of a body. It is the default if the body ends before it.
#[derive(Clone, Copy, Debug)]
pub struct Appended<T>(pub T);

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Appended<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
    }
}
