//! The version of all that nodes send each other and store: messages, records, etcd's values and files (rule 20).
//!
//! `docs/dev/formats.md` says how to add one.

use std::cell::Cell;
use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Deserializer, Serialize};

/// One version. It has two numbers, since a function and the runtime that it is built on have their own releases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format {
    /// That of Keel's own crates, the NAT's included.
    pub runtime: u8,
    /// That of any other function's records and settings.
    pub function: u8,
}

/// The formats that a program speaks, or those that a cluster has in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    /// In a cluster, no record is older than this.
    pub oldest: Format,
    /// In a cluster, whatever is written is in this.
    pub newest: Format,
}

thread_local! {
    /// The runtime's format of the message that this thread is encoding or decoding.
    static OF_MESSAGE: Cell<Option<u8>> = const { Cell::new(None) };
}

impl Format {
    /// The first from which a cluster can be upgraded while it runs.
    pub const FIRST: Self = Self::of_runtime(14);

    /// For a function that has no formats of its own.
    pub const fn of_runtime(runtime: u8) -> Self {
        Self { runtime, function: 0 }
    }

    /// Whether it is `other` or a later one.
    pub fn includes(self, other: Self) -> bool {
        self.join(other) == self
    }

    /// The earliest that includes both.
    pub fn join(self, other: Self) -> Self {
        Self { runtime: self.runtime.max(other.runtime), function: self.function.max(other.function) }
    }

    /// Runs `codec`, which encodes or decodes one message, so that [`Since`] goes by this format. Serde has no other way to pass it.
    pub fn scope<T>(self, codec: impl FnOnce() -> T) -> T {
        let outer = OF_MESSAGE.replace(Some(self.runtime));
        let result = codec();
        OF_MESSAGE.set(outer);
        result
    }
}

impl Formats {
    /// What this release speaks: its own format, and that of the release before it.
    pub const RUNTIME: Self = Self { oldest: Format::of_runtime(16), newest: Format::of_runtime(17) };

    /// For a program that reads no function's records or settings.
    pub const ANY_FUNCTION: Self = Self::with_function(0..=u8::MAX);

    /// What a program speaks whose function has these formats.
    pub const fn with_function(formats: RangeInclusive<u8>) -> Self {
        Self {
            oldest: Format { function: *formats.start(), ..Self::RUNTIME.oldest },
            newest: Format { function: *formats.end(), ..Self::RUNTIME.newest },
        }
    }

    /// Just one.
    pub const fn only(format: Format) -> Self {
        Self { oldest: format, newest: format }
    }

    /// Whether `format` is one of them.
    pub fn contains(self, format: Format) -> bool {
        format.includes(self.oldest) && self.newest.includes(format)
    }

    /// Fails unless a program that speaks these can work in a cluster that has those `in_use`.
    pub fn check(self, in_use: Self) -> Result<(), FormatMismatch> {
        let fits = self.contains(in_use.oldest) && self.contains(in_use.newest);
        fits.then_some(()).ok_or(FormatMismatch { program: self, cluster: in_use })
    }

    /// The later of two accounts of what a cluster has in use. Neither end ever falls.
    pub fn join(self, other: Self) -> Self {
        Self { oldest: self.oldest.join(other.oldest), newest: self.newest.join(other.newest) }
    }
}

/// For what was stored before formats were.
impl Default for Formats {
    fn default() -> Self {
        Self::only(Format::FIRST)
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.function {
            0 | u8::MAX => write!(f, "{}", self.runtime),
            function => write!(f, "{}.{function}", self.runtime),
        }
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [oldest, newest] = [self.oldest, self.newest].map(|format| format.to_string());
        if oldest == newest { f.write_str(&oldest) } else { write!(f, "{oldest} to {newest}") }
    }
}

/// A program cannot work in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormatMismatch {
    /// What the one speaks.
    pub program: Formats,
    /// What the other has in use.
    pub cluster: Formats,
}

impl fmt::Display for FormatMismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { program, cluster } = self;
        let remedy = match program.newest.includes(cluster.newest) {
            true => {
                "too new: upgrade by one release at a time, each with `keel upgrade finish` (see docs/operate/upgrading.md)"
            }
            false => "too old: use the release that the cluster's nodes run",
        };
        write!(f, "the cluster speaks format {cluster} and this program speaks {program}, so it is {remedy}")
    }
}

impl std::error::Error for FormatMismatch {}

/// Marks a field that came with this format of the runtime. A message in an earlier format lacks it, and so does JSON while it has
/// its default, which it must keep in whatever is stored until the cluster uses that format.
///
/// ```
/// # use keel_state::Since;
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Message {
///     #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
///     added: u32,
/// }
/// ```
pub struct Since<const FORMAT: u8>;

impl<const FORMAT: u8> Since<FORMAT> {
    /// For `skip_serializing_if`.
    pub fn omits<T: Default + PartialEq>(value: &T) -> bool {
        OF_MESSAGE.get().map_or_else(|| *value == T::default(), |format| format < FORMAT)
    }

    /// For `deserialize_with`.
    pub fn read<'a, T: Default + Deserialize<'a>, D: Deserializer<'a>>(from: D) -> Result<T, D::Error> {
        match OF_MESSAGE.get() {
            // A unit takes no bytes.
            Some(format) if format < FORMAT => <()>::deserialize(from).map(|()| T::default()),
            _ => T::deserialize(from),
        }
    }
}
