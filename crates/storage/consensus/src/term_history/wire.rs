//! A term history in a message. Without trusts it has the bytes of level 2: its terms, and its no-ops.
//!
//! Otherwise an empty list of terms, which no term history has, and the trusts come first.

use parvol_types::{Index, Term};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::TermHistory;
use crate::Trusts;

type Terms = Vec<(Term, Index)>;

impl Serialize for TermHistory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { terms, skipped, trusts } = self;
        match trusts.is_empty() {
            true => (terms, skipped).serialize(serializer),
            false => (Terms::new(), trusts, terms, skipped).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for TermHistory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = TermHistory;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a term history")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<TermHistory, A::Error> {
        let (mut terms, mut trusts): (Terms, _) = (next(&mut parts)?, Trusts::default());
        if terms.is_empty() {
            (trusts, terms) = (next(&mut parts)?, next(&mut parts)?);
        }
        Ok(TermHistory { terms, skipped: next(&mut parts)?, trusts })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| Error::custom("a term history ends early"))
}
