//! One of the guide's hosts, with a root shell open on it.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use keel_lab::system::{Site, command};

const BOOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lab/deploy_guide/boot");
/// Ends a shell that is stuck in one of the guide's `until` loops.
const LIFETIME_S: &str = "180";

pub struct Host {
    shell: Child,
    logs: PathBuf,
}

impl Host {
    /// The namespace of that name must exist.
    pub fn boot(site: &Site, name: &str, address: &str) -> Result<Self> {
        let mut boot = command("timeout");
        boot.args(["--foreground", LIFETIME_S, "unshare", "--mount", "--uts", BOOT]);
        boot.arg(site.directory()).args([name, address]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let shell = site.namespace(name).enter(|| Ok(boot.spawn()?))?;
        Ok(Self { shell, logs: site.path(name).join("changes/var/log") })
    }

    /// Types `commands`, and waits for the prompt. The shell exits at the first that fails.
    pub fn run(&mut self, commands: &str) -> Result<()> {
        let keyboard = self.shell.stdin.as_mut().context("no input")?;
        writeln!(keyboard, "{{\n{commands}\n}} </dev/null >>/var/log/shell.log 2>&1\necho")?;
        let screen = self.shell.stdout.as_mut().context("no output")?;
        let prompted = BufReader::new(screen).read_line(&mut String::new())? > 0;
        ensure!(prompted, "these failed or never ended:\n{commands}");
        Ok(())
    }

    /// What the shell or a unit has printed.
    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.logs.join(format!("{name}.log"))).unwrap_or_default()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        // The test harness shows this only for a test that failed.
        println!("{}:\n{}\n{}{}", self.logs.display(), self.log("shell"), self.log("keel"), self.log("bird"));
    }
}
