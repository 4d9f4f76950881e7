//! Makes values of any type by answering whatever its `Deserialize` asks for. So no test has to list a message's fields, and none
//! can forget a new one.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, EnumAccess, Error as _, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};
use serde::{Deserializer, forward_to_deserialize_any};

/// Each enum takes its variants in turn. This is enough for every variant of one that lies within two others.
const TURNS: usize = 500;
/// A type that is written as text is tried with each of these.
const TEXTS: [&str; 7] =
    ["text", "192.0.2.1", "192.0.2.1:7", "192.0.2.0/24", "2001:db8::1", "2027-01-01T00:00:00Z", "tcp"];

thread_local! {
    /// The runtime's format that is being sampled.
    pub(crate) static FORMAT: Cell<u8> = const { Cell::new(u8::MAX) };
}

/// A variant that serde calls `name@16` came with that format.
fn is_in_format(variant: &str) -> bool {
    variant
        .split_once('@')
        .is_none_or(|(_, since)| FORMAT.get() >= since.parse().expect("a format follows the @"))
}

/// Returns values of which each has something that the earlier ones lack, and a line for each part of them.
pub(crate) fn sample<T: DeserializeOwned>(name: &str, is_json: bool) -> (Vec<T>, Vec<String>) {
    let (mut values, mut seen) = (Vec::new(), Seen { is_json, ..Seen::default() });
    let mut known = 0;
    for _ in 0..TURNS {
        match T::deserialize(Sampler { seen: &mut seen, path: name.to_owned() }) {
            Ok(value) if std::mem::replace(&mut known, seen.parts.len()) < known => values.push(value),
            Ok(_) => {}
            Err(error) => {
                let tried = seen.texts.entry(seen.last_text.clone()).or_default();
                *tried += 1;
                assert!(
                    *tried < TEXTS.len(),
                    "no sample can be made of {name}, after {}: {error}",
                    seen.last_text
                );
            }
        }
    }
    (values, seen.parts)
}

#[derive(Default)]
struct Seen {
    is_json: bool,
    parts: Vec<String>,
    /// By path: how often each enum has been made, and which text to give.
    turns: BTreeMap<String, usize>,
    texts: BTreeMap<String, usize>,
    last_text: String,
}

struct Sampler<'a> {
    seen: &'a mut Seen,
    path: String,
}

impl<'a> Sampler<'a> {
    fn note(self, kind: &str) {
        let line = format!("{}: {kind}\n", self.path);
        if !self.seen.parts.contains(&line) {
            self.seen.parts.push(line);
        }
    }

    fn within(&mut self, step: &str) -> Sampler<'_> {
        Sampler { seen: self.seen, path: format!("{}{step}", self.path) }
    }

    fn parts(self, names: impl IntoIterator<Item: std::fmt::Display>) -> Parts<'a> {
        Parts(self, names.into_iter().map(|name| format!(".{name}")).collect::<Vec<_>>().into_iter())
    }
}

macro_rules! leaves {
    ($($method:ident: $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.note(stringify!($visit).trim_start_matches("visit_"));
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Sampler<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool: visit_bool(true),
        deserialize_u8: visit_u8(8),
        deserialize_u16: visit_u16(16),
        deserialize_u32: visit_u32(32),
        deserialize_u64: visit_u64(64),
        deserialize_u128: visit_u128(128),
        deserialize_i8: visit_i8(-8),
        deserialize_i16: visit_i16(-16),
        deserialize_i32: visit_i32(-32),
        deserialize_i64: visit_i64(-64),
        deserialize_f32: visit_f32(0.25),
        deserialize_f64: visit_f64(0.5),
        deserialize_bytes: visit_bytes(b"bytes"),
        deserialize_byte_buf: visit_bytes(b"bytes"),
    }

    forward_to_deserialize_any!(char unit_struct identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        self.seen.is_json
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("{} does not say what it is", self.path)))
    }

    /// It takes no bytes, and stands in for a field that this format lacks.
    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let text = TEXTS[self.seen.texts.get(&self.path).copied().unwrap_or(0)];
        self.seen.last_text.clone_from(&self.path);
        self.note("text");
        visitor.visit_borrowed_str(text)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.within("?"))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(["[]"]))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.parts(["{key}", "{value}"]))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        // An array's items are all alike, and share a line.
        let name = |at: usize| {
            if std::any::type_name::<V::Value>().starts_with('[') {
                format!("[{len}]")
            } else {
                at.to_string()
            }
        };
        visitor.visit_seq(self.parts((0..len).map(name)))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let turns = self.seen.turns.entry(self.path.clone()).or_default();
        let number =
            std::mem::replace(turns, *turns + 1) % variants.iter().take_while(|it| is_in_format(it)).count();
        visitor.visit_enum(Variant(self.within(&format!(".{}={number}", variants[number])), number as u32))
    }
}

struct Parts<'a>(Sampler<'a>, std::vec::IntoIter<String>);

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.1.next().map(|step| seed.deserialize(self.0.within(&step))).transpose()
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("each key has a value"))
    }
}

struct Variant<'a>(Sampler<'a>, u32);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Sampler<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Sampler<'a>), Error> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self.0))
    }
}

impl<'de> VariantAccess<'de> for Sampler<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.note("empty");
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(fields))
    }
}
