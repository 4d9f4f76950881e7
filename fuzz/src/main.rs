//! Hands libFuzzer the target named by `KEEL_FUZZ_TARGET`. `scripts/fuzz` builds and runs this.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use keel_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("KEEL_FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).expect("KEEL_FUZZ_TARGET names a target")
});

/// libFuzzer wants each input in a file of its own, and reads its folder after this has run.
fn unpack() {
    let Some(folder) = std::env::var_os("KEEL_FUZZ_UNPACK") else { return };
    for (number, input) in TARGET.inputs().iter().enumerate() {
        std::fs::write(Path::new(&folder).join(format!("kept-{number}")), input).expect("the folder exists");
    }
}

libfuzzer_sys::fuzz_target!(init: unpack(), |input: &[u8]| (TARGET.run)(input));
