//! Keeps a released format from changing by accident. Each crate that sends or stores something has a test whose name ends in
//! `format_sample`, and which [`check`]s it against `formats/`. `make record-formats` writes the newest format's samples anew.

mod sampler;

use std::path::Path;
use std::{env, fs};

use keel_state::{Format, Formats};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Panics unless what `make` gives for each of this release's formats is the sample of this `name`.
pub fn check(name: &str, make: impl Fn(Format) -> String) {
    let Formats { oldest, newest } = Formats::RUNTIME;
    for format in (oldest.runtime..=newest.runtime).map(Format::of_runtime) {
        sampler::FORMAT.set(format.runtime);
        let file = format!("formats/{format}/{name}.txt");
        let (path, made) =
            (Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(&file), format.scope(|| make(format)));
        if env::var_os("KEEL_RECORD_FORMATS").is_some() && format == newest {
            fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(&path, &made)).expect(&file);
        }
        let kept = fs::read_to_string(&path).unwrap_or_default();
        let same = kept.lines().zip(made.lines()).take_while(|(kept, made)| kept == made).count();
        let [was, is] = [&kept, &made].map(|text| text.lines().nth(same).unwrap_or("(the end)"));
        assert!(
            kept == made,
            "format {format} has changed, from line {} of {file}:\n  was {was}\n  is  {is}\nIf no release has that format \
             yet, run `make record-formats`. If one has, put the change in a new format: see docs/dev/formats.md",
            same + 1
        );
    }
}

/// One line for bytes that are sent or stored as they are.
pub fn bytes(what: impl std::fmt::Display, bytes: &[u8]) -> String {
    format!("{what}: {}\n", hex::encode(bytes))
}

/// Where the fields of a struct of plain bytes lie: it is read from the bytes 0, 1, 2 and so on.
pub fn layout<T: zerocopy::FromBytes + std::fmt::Debug>() -> String {
    let counting: Vec<u8> = (0..=u8::MAX).collect();
    format!("{:x?}\n", T::read_from_prefix(&counting).expect("it is no longer than that").0)
}

/// Every field of every variant of a message in order, with its type. That is all that its bytes in postcard depend on.
pub fn message<T: DeserializeOwned>(name: &str) -> String {
    sampler::sample::<T>(name, false).1.concat()
}

/// A value as JSON has it, with every field set, and then the further lines that its other variants have.
pub fn json<T: Serialize + DeserializeOwned>(name: &str) -> String {
    let text = |value| format!("{name}: {}\n", serde_json::to_string_pretty(&value).expect(name));
    let add = |known: String, text: String| {
        let new: String = text.split_inclusive('\n').filter(|line| !known.contains(line)).collect();
        known + &new
    };
    sampler::sample::<T>(name, true).0.into_iter().map(text).fold(String::new(), add)
}
