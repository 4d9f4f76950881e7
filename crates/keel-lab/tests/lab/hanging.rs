//! A test that hangs fails, and leaves nothing behind.

use std::process::{Command, Stdio};
use std::{env, thread};

use anyhow::Result;
use keel_lab::Lab;
use keel_lab::system::command;

use crate::support::{Turn, expect_nothing_left, spec, unique_name};

/// Set for the copy of this program that is to hang.
const HANG: &str = "KEEL_TEST_HANG";
const RUN_TEST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/run-test");

#[test]
fn a_lab_test_that_hangs_fails_and_its_lab_is_taken_down() -> Result<()> {
    let turn = Turn::take()?;
    if env::var_os(HANG).is_some() {
        let name = unique_name();
        let _lab = Lab::up(&name, &spec(3, &[])?)?;
        // This one is in none of the lab's namespaces.
        let _child = command("tail").args(["-F", &name]).stderr(Stdio::null()).spawn()?;
        turn.expire();
        loop {
            thread::park();
        }
    }
    let test = thread::current().name().expect("the harness names it").to_owned();
    let mut copy = Command::new(env::current_exe()?);
    let child =
        copy.args(["--exact", &test]).env(HANG, "1").stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let (name, output) = (format!("test{}x", child.id()), child.wait_with_output()?);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && said.contains(&format!("{test} has HUNG")),
        "{}: {said}",
        output.status
    );
    expect_nothing_left(&name)
}

#[test]
fn any_test_program_that_hangs_fails_and_its_children_end() -> Result<()> {
    let name = unique_name();
    let run =
        |script: &str| Command::new(RUN_TEST).args(["sh", "-c", script]).env("TEST_LIMIT_S", "2").output();
    // The output ends only once the child has.
    let hung = run(&format!("tail -F {name} & wait"))?;
    assert!(!hung.status.success() && String::from_utf8_lossy(&hung.stderr).contains("HUNG"), "{hung:?}");
    assert_eq!([run("exit 0")?, run("exit 7")?].map(|it| it.status.code()), [Some(0), Some(7)]);
    expect_nothing_left(&format!("{name}\0"))
}
