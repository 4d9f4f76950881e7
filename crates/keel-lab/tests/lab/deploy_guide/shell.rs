//! A root shell that stays open on a host.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use keel_lab::system::Namespace;

pub struct Shell(Child);

impl Shell {
    /// `login` must lead to a `bash -e`. What the commands print is added to `log`.
    pub fn open(namespace: &Namespace, login: &mut Command, log: &Path) -> Result<Self> {
        login
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(log)?);
        namespace.enter(|| Ok(Self(login.spawn()?)))
    }

    /// Types `commands`, and waits for the prompt. The shell exits at the first that fails.
    pub fn run(&mut self, commands: &str) -> Result<()> {
        self.ask(&format!("{{\n{commands}\n}} >&2")).map(drop)
    }

    /// The same, but it returns what they print.
    pub fn ask(&mut self, commands: &str) -> Result<String> {
        let keyboard = self.0.stdin.as_mut().context("no input")?;
        writeln!(keyboard, "{{\n{commands}\n}} </dev/null\nprintf '\\0'")?;
        let mut screen = Vec::new();
        BufReader::new(self.0.stdout.as_mut().context("no output")?).read_until(0, &mut screen)?;
        keel_lab::system::wait::check_interrupt()?;
        ensure!(screen.pop() == Some(0), "these failed or never ended:\n{commands}");
        Ok(String::from_utf8(screen)?)
    }
}
