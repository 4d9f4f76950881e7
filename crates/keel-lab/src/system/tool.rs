//! Running the system's own tools.

use std::env;
use std::ffi::{OsStr, OsString};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// A command for `program`, looked for in the `sbin` directories too.
pub fn command(program: impl AsRef<OsStr>) -> Command {
    // Given a bare name and another PATH, the standard library would fork. In the bench that stops the generator for
    // tens of milliseconds at every fault, and leaves all its memory to be faulted in again.
    let mut command = Command::new(find(program.as_ref()).unwrap_or_else(|| program.as_ref().into()));
    command.env("PATH", search_path());
    // Nothing in a lab can reach a proxy, and etcd and curl would both try to.
    for variable in ["http_proxy", "HTTP_PROXY", "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"] {
        command.env_remove(variable);
    }
    command
}

/// Runs a command to its end and returns what it printed. A failure carries its standard error.
pub fn run(command: &mut Command) -> Result<String> {
    run_with_input(command, "")
}

pub(super) fn run_with_input(command: &mut Command, input: &str) -> Result<String> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let line = words.map(OsStr::to_string_lossy).collect::<Vec<_>>().join(" ");
    // In a group of its own, so that Ctrl-C cannot stop a step, or the cleaning up, half way.
    command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{line}`"))?;
    let written = child.stdin.take().expect("stdin is piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    written.with_context(|| format!("`{line}` did not read its input"))?;
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Fails unless every one of `programs` is installed.
pub(crate) fn require_tools(programs: &[&str]) -> Result<()> {
    for program in programs {
        ensure!(
            find(program.as_ref()).is_some(),
            "`{program}` is not installed; scripts/setup installs all that the lab needs"
        );
    }
    Ok(())
}

fn find(program: &OsStr) -> Option<PathBuf> {
    env::split_paths(&search_path()).map(|directory| directory.join(program)).find(|path| path.is_file())
}

fn search_path() -> OsString {
    let mut path = env::var_os("PATH").unwrap_or_else(|| "/usr/bin:/bin".into());
    path.push(":/usr/sbin:/sbin");
    path
}
