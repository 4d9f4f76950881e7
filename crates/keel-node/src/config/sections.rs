//! Shares a file's sections out between the runtime and the function.
//!
//! Serde's `flatten` would do that, but it lets misspelt sections pass, and its errors name no line.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use keel_wire::Wire;
use serde::de::{self, DeserializeOwned, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use toml::Spanned;
use toml::de::{DeTable, Error};

use super::file::{Cluster, File, Node};
use crate::function::{Absent, Plan};

/// A function's part of the configuration file: a struct with a field for each of its sections.
pub trait Sections: DeserializeOwned {
    /// Checks them. An error should name the setting, and say what to do.
    fn plan(self, site: &Site<'_>) -> Result<Arc<dyn Plan>>;
}

/// The runtime's part of the same file, checked.
pub struct Site<'a> {
    /// This server.
    pub node: &'a Node,
    /// How the nodes work together.
    pub cluster: &'a Cluster,
    /// How packets come and go.
    pub wire: &'a Wire,
    /// The longest packet that goes from one node to another in one datagram.
    pub hand_off_mtu: usize,
    /// Where relative paths start.
    pub folder: &'a Path,
    /// Whether `policy show` made the file. Its policy is then the cluster's choice, and no mistake of this node's.
    pub was_shown: bool,
}

/// Passes over the sections of any function, for a tool that needs only the runtime's.
pub type AnyFunction = IgnoredAny;

impl Sections for AnyFunction {
    fn plan(self, _: &Site<'_>) -> Result<Arc<dyn Plan>> {
        Ok(Arc::new(Absent::default()))
    }
}

pub(super) fn read<S: Sections>(text: &str) -> Result<(File, S), Error> {
    split(DeTable::parse(text)?).map_err(|mut error| {
        error.set_input(Some(text));
        error
    })
}

fn split<S: Sections>(mut ours: Spanned<DeTable<'_>>) -> Result<(File, S), Error> {
    let own_names = field_names::<File>().expect("it is a struct");
    if let Some(names) = field_names::<S>() {
        toml::Deserializer::from(ours.clone()).deserialize_map(Known(&[own_names, names].concat()))?;
    }
    let is_ours = |(name, _): &(Spanned<toml::de::DeString<'_>>, _)| own_names.contains(&&**name.get_ref());
    let theirs;
    (*ours.get_mut(), theirs) = {
        let (own, rest): (Vec<_>, Vec<_>) = std::mem::take(ours.get_mut()).into_iter().partition(is_ours);
        (own.into_iter().collect(), Spanned::new(ours.span(), rest.into_iter().collect::<DeTable<'_>>()))
    };
    match (
        File::deserialize(toml::Deserializer::from(ours)),
        S::deserialize(toml::Deserializer::from(theirs)),
    ) {
        // A mistake in some line says more than a section that is missing.
        (Err(own), Err(error))
            if own.span().is_none_or(|span| span.is_empty()) && error.span() != own.span() =>
        {
            Err(error)
        }
        (file, sections) => Ok((file?, sections?)),
    }
}

/// Refuses a table that has any key but these.
#[derive(Clone, Copy)]
struct Known<'a>(&'a [&'static str]);

impl<'de> Visitor<'de> for Known<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a table")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut table: A) -> Result<(), A::Error> {
        while table.next_key_seed(self)?.is_some() {
            table.next_value::<IgnoredAny>()?;
        }
        Ok(())
    }
}

impl<'de> de::DeserializeSeed<'de> for Known<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, key: D) -> Result<(), D::Error> {
        match String::deserialize(key)? {
            name if self.0.contains(&&*name) => Ok(()),
            name => Err(de::Error::custom(format!(
                "unknown field `{name}`, expected one of `{}`",
                self.0.join("`, `")
            ))),
        }
    }
}

/// `None` unless `T` is read as a struct.
fn field_names<T: DeserializeOwned>() -> Option<&'static [&'static str]> {
    struct Probe<'a>(&'a mut Option<&'static [&'static str]>);

    impl<'de> Deserializer<'de> for Probe<'_> {
        type Error = de::value::Error;

        fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
            Err(de::Error::custom("only the names are wanted"))
        }

        fn deserialize_struct<V: Visitor<'de>>(
            self,
            _: &str,
            names: &'static [&'static str],
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            *self.0 = Some(names);
            self.deserialize_any(visitor)
        }

        serde::forward_to_deserialize_any! {
            bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct newtype_struct
            seq tuple tuple_struct map enum identifier ignored_any
        }
    }

    let mut names = None;
    let _ = T::deserialize(Probe(&mut names));
    names
}
