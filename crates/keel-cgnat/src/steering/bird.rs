//! The BIRD beside a node: a file of routes that its configuration includes, and its control socket.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

/// For each line from BIRD, which may be paused.
const PATIENCE: Duration = Duration::from_secs(2);

/// One file of routes.
pub(crate) struct Routes {
    /// Of the configuration, which has the two paths.
    section: &'static str,
    file: PathBuf,
    socket: PathBuf,
    /// Whether BIRD has read the file as it is.
    is_told: bool,
}

impl Routes {
    pub fn new(section: &'static str, file: &Path, socket: &Path) -> Self {
        Self { section, file: file.to_owned(), socket: socket.to_owned(), is_told: false }
    }

    /// A BIRD that restarts reads the file by itself, so it needs telling only when the file has changed.
    pub fn set(&mut self, routes: &str) -> Result<()> {
        let was_told = std::mem::take(&mut self.is_told);
        if self.write(&format!("# Written by `keel node`, which undoes any change.\n{routes}"))? || !was_told
        {
            self.reconfigure()?;
        }
        self.is_told = true;
        Ok(())
    }

    /// Makes the file hold `text`, and returns whether it held anything else.
    fn write(&self, text: &str) -> Result<bool> {
        let Self { section, file, .. } = self;
        if fs::read_to_string(file).is_ok_and(|written| written == text) {
            return Ok(false);
        }
        // A BIRD that starts meanwhile must not find half a file.
        let draft = file.with_added_extension("new");
        fs::write(&draft, text).and_then(|()| fs::rename(&draft, file)).with_context(|| {
            format!(
                "cannot write {}; put `{section}.routes_file` in a folder of the node's own",
                file.display()
            )
        })?;
        Ok(true)
    }

    /// Has BIRD read its configuration again. Sessions and routes that are unchanged stay as they are.
    fn reconfigure(&self) -> Result<()> {
        let (section, socket) = (self.section, self.socket.display());
        let stream = UnixStream::connect(&self.socket).with_context(|| {
            format!(
                "no BIRD listens on {socket} for this user; start it, correct `{section}.bird_socket`, or join its group"
            )
        })?;
        stream.set_read_timeout(Some(PATIENCE))?;
        let mut replies = BufReader::new(&stream);
        let converse = |replies: &mut BufReader<_>| {
            read_reply(replies)?;
            (&stream).write_all(b"configure\n")?;
            read_reply(replies)
        };
        converse(&mut replies).with_context(|| format!("the BIRD on {socket} has not taken the routes"))
    }
}

/// A reply ends with a line that has four digits and a space. Codes from 8000 up are errors.
fn read_reply(replies: &mut impl BufRead) -> Result<()> {
    for line in replies.lines() {
        let line = line.context("it does not answer")?;
        let code = line.split_once(' ').filter(|(code, _)| code.len() == 4);
        if let Some(code) = code.and_then(|(code, _)| code.parse::<u16>().ok()) {
            ensure!(code < 8000, "it says {line:?}");
            return Ok(());
        }
    }
    bail!("it hung up")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_line_of_a_reply_decides() {
        let read =
            |last: &str| read_reply(&mut format!("0002-Reading configuration\n more\n{last}").as_bytes());
        assert!(read("0003 Reconfigured\n").is_ok());
        assert!(read("8002 bird.conf:3:1 syntax error\n").unwrap_err().to_string().contains("bird.conf:3"));
        assert!(read("").is_err());
    }
}
