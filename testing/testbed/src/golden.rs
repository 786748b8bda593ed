//! Golden files, and values of any serde type to fill them with.

use std::any::type_name;
use std::collections::{BTreeSet, VecDeque};
use std::fs;
use std::path::Path;

use serde::de::value::{Error, SeqDeserializer};
use serde::de::{DeserializeOwned, DeserializeSeed, EnumAccess, IntoDeserializer, VariantAccess, Visitor};
use serde::{Deserializer, Serialize, de};

/// Panics unless this file of `testing/compat/golden` holds `text`. With `UPDATE_GOLDEN` set, it writes the file instead.
#[track_caller]
pub fn assert_file(name: &str, text: &str) {
    let path = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../compat/golden")).join(name);
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        return fs::write(path, text).expect("the tree is writable");
    }
    let golden = fs::read_to_string(path).unwrap_or_default();
    let same = golden.lines().zip(text.lines()).take_while(|(golden, found)| golden == found).count();
    let [was, is] = [&golden, text].map(|text| text.lines().nth(same).unwrap_or("(the end)"));
    assert!(
        golden == text,
        "testing/compat/golden/{name} differs from line {} on:\n- {was}\n+ {is}\nIf docs/internals/compatibility.md allows this \
         change, run `make golden`.",
        same + 1
    );
}

/// Values that together hold every variant of every enum within `T`, each with the name of the variant that it adds.
/// Every option is present and every list has one item.
pub fn samples<T: DeserializeOwned>() -> Vec<(String, T)> {
    let mut state = State { pending: [("the first variants".into(), Vec::new())].into(), ..State::default() };
    let mut samples = Vec::new();
    while let Some((name, choices)) = state.pending.pop_front() {
        let cell = State { choices, enums_met: 0, count: 0, ..state }.into();
        let value =
            T::deserialize(Sampler(&cell)).unwrap_or_else(|error| panic!("{}: {error}", type_name::<T>()));
        samples.push((name, value));
        state = cell.into_inner();
    }
    samples
}

/// The same as JSON, a line each.
pub fn json_samples<T: Serialize + DeserializeOwned>(title: &str) -> String {
    let describe = |(_, value): (_, T)| format!("{title} {}\n", serde_json::to_string(&value).unwrap());
    samples().into_iter().map(describe).collect()
}

#[derive(Default)]
struct State {
    /// The variant to take at each enum of this value, in the order in which they are met. Later ones take the first.
    choices: Vec<u32>,
    enums_met: usize,
    /// Makes the numbers of one value differ, so that swapped fields show.
    count: u8,
    known_enums: BTreeSet<&'static str>,
    pending: VecDeque<(String, Vec<u32>)>,
}

#[derive(Clone, Copy)]
struct Sampler<'a>(&'a std::cell::RefCell<State>);

impl Sampler<'_> {
    fn count(self) -> u8 {
        let count = &mut self.0.borrow_mut().count;
        *count = count.wrapping_add(1);
        *count
    }
}

/// Each width has numbers of its own size.
macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty = $base:expr),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(<$type>::from(self.count()).saturating_add($base))
        }
    )*};
}

/// Values that are their parts in order.
macro_rules! sequences {
    ($($method:ident($($argument:tt: $type:ty),*) => $len:expr),*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, Error> {
            visitor.visit_seq(SeqDeserializer::new(std::iter::repeat_n(self, $len)))
        }
    )*};
}

impl<'de> Deserializer<'de> for Sampler<'_> {
    type Error = Error;

    numbers!(
        deserialize_u8 visit_u8 u8 = 0,
        deserialize_u16 visit_u16 u16 = 1_000,
        deserialize_u32 visit_u32 u32 = 100_000,
        deserialize_u64 visit_u64 u64 = 10_000_000_000,
        deserialize_i64 visit_i64 i64 = -10_000_000_000,
        deserialize_u128 visit_u128 u128 = 100_000_000_000_000_000_000
    );

    sequences!(
        deserialize_seq() => 1,
        deserialize_tuple(len: usize) => len,
        deserialize_tuple_struct(_: &'static str, len: usize) => len,
        deserialize_struct(_: &'static str, fields: &'static [&'static str]) => fields.len()
    );

    serde::forward_to_deserialize_any!(
        i8 i16 i32 i128 f32 f64 char bytes byte_buf map unit_struct identifier ignored_any
    );

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format_args!("teach the sampler to make a {}", type_name::<V::Value>())))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.count().is_multiple_of(2))
    }

    /// It is also a valid version.
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(&format!("1.2.{}", self.count()))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut state = self.0.borrow_mut();
        if state.known_enums.insert(type_name::<V::Value>()) {
            for (index, variant) in (0..).zip(variants).skip(1) {
                let choices = [&state.choices[..state.enums_met], &[index]].concat();
                state.pending.push_back((format!("{name}::{variant}"), choices));
            }
        }
        state.enums_met += 1;
        if state.choices.len() < state.enums_met {
            state.choices.push(0);
        }
        drop(state);
        visitor.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl IntoDeserializer<'_> for Sampler<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'de> EnumAccess<'de> for Sampler<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let state = self.0.borrow();
        Ok((seed.deserialize(state.choices[state.enums_met - 1].into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Sampler<'_> {
    type Error = Error;

    sequences!(tuple_variant(len: usize) => len, struct_variant(fields: &'static [&'static str]) => fields.len());

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }
}
