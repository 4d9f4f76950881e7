//! A command whose readers have gone still ends with its own status.

use std::io::pipe;
use std::process::Command;

#[test]
fn a_failure_is_told_by_the_status_when_standard_error_is_closed() {
    let (_, closed) = pipe().unwrap();
    let mut keel = Command::new(env!("CARGO_BIN_EXE_keel"));
    let status = keel.args(["status", "--config", "/nonexistent"]).stderr(closed).status().unwrap();
    assert_eq!(status.code(), Some(1), "{status}");
}
