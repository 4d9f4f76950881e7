//! Every seed and every kept input still passes.

use keel_fuzz::TARGETS;

#[test]
fn no_kept_input_finds_a_bug() {
    for target in TARGETS {
        for input in target.inputs() {
            let passed = std::panic::catch_unwind(|| (target.run)(&input)).is_ok();
            assert!(passed, "{} failed on {}", target.name, hex::encode_upper(&input));
        }
    }
}
