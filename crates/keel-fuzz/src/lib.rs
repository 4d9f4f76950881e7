//! Fuzz targets for everything that Keel parses, and for the TCP tracker.
//!
//! A target takes arbitrary bytes and panics if the real code does, or if it breaks a property. `make fuzz`
//! drives the targets with libFuzzer, through `fuzz/`; `make test` replays what earlier runs found.

mod corpus;
mod mend;
mod rigs;
mod script;
mod targets;

pub use targets::{TARGETS, Target};
