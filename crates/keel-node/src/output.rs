//! What a command prints. A reader that has gone, as `head` does, must neither stop its work nor hide its failure.
//!
//! `println!` panics when it cannot write, which would end a command between two of its changes. So this crate does not use it.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::sync::{Mutex, MutexGuard, OnceLock};

use anyhow::{Result, bail};
use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;
use serde_json::json;

use crate::caller::Transcript;

/// Why the first line that was lost could not be written, unless its reader had only seen enough.
static FAILURE: OnceLock<io::Error> = OnceLock::new();

/// Present while a command that has no JSON of its own runs with `--json`.
static TRANSCRIPT: Mutex<Option<Transcript>> = Mutex::new(None);

/// Changes that of this thread's [caller](crate::caller), or else of the process. `None` if neither keeps one.
fn with_transcript<T>(change: impl Fn(&mut Transcript) -> T) -> Option<T> {
    crate::caller::with(|it| change(&mut it.transcript)).or_else(|| transcript().as_mut().map(&change))
}

fn transcript() -> MutexGuard<'static, Option<Transcript>> {
    TRANSCRIPT.lock().expect("nothing panics under this lock")
}

/// From here on, [`say!`] prints nothing, and its lines are kept for [`end_transcript`].
pub(crate) fn begin_transcript() {
    *transcript() = Some(Transcript::default());
}

/// Prints them as one JSON document, if they were kept.
pub(crate) fn end_transcript(error: Option<String>) {
    let Some(mut kept) = transcript().take() else { return };
    kept.facts.extend([("ok".to_owned(), json!(error.is_none())), ("error".to_owned(), json!(error))]);
    write_line(format_args!("{:#}", json!(kept)));
}

/// Adds a key to that document, so that no script has to find the value in a sentence.
pub fn fact(key: &str, value: impl Serialize) {
    with_transcript(|kept| kept.facts.insert(key.to_owned(), json!(value)));
}

/// Whether a person sees what the command says, and could answer a question.
pub fn can_ask() -> bool {
    io::stdin().is_terminal() && with_transcript(|_| ()).is_none()
}

/// For an argument that is wrong only beside another, so that the parser could not refuse it. The exit status is the parser's.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct WrongArgument(pub String);

/// For a request that the cluster has understood, and that would fail again as it is. The exit status is that of any error.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

impl Refused {
    /// With the words of an `error` and its causes.
    pub fn because(error: anyhow::Error) -> anyhow::Error {
        Self(format!("{error:#}")).into()
    }
}

/// Like `println!`, but the command goes on if the line cannot be written.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => {
        $crate::output::write_line(format_args!($($words)*))
    };
}
pub use say;

/// What [`say!`] calls.
pub fn write_line(line: impl Display) {
    if with_transcript(|kept| kept.messages.push(line.to_string())).is_some() {
        return;
    }
    if let Err(error) = writeln!(io::stdout(), "{line}")
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        let _ = FAILURE.set(error);
    }
}

/// For a command whose exit status is part of its answer, and so stands even if the reader has gone.
pub fn with_status(written: io::Result<()>, status: u8) -> io::Result<ExitCode> {
    match written {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error),
        _ => Ok(status.into()),
    }
}

/// Writes a warning or an error to standard error. If that fails, there is nowhere left to say so.
pub fn complain(line: impl Display) {
    with_transcript(|kept| kept.warnings.push(line.to_string()));
    let _ = writeln!(io::stderr(), "keel: {line}");
}

/// For a command that has done its work. Fails if some of its output was lost, as on a full disk.
pub fn check() -> Result<()> {
    let Some(error) = FAILURE.get() else { return Ok(()) };
    bail!("the command has done its work, but could not write its output: {error}")
}

/// Text that someone else chose, such that it cannot steer a terminal or pass for a line of its own.
pub fn printable(text: &str) -> String {
    let show =
        |letter: char| if letter.is_control() { letter.escape_default().to_string() } else { letter.into() };
    text.chars().map(show).collect()
}

/// In quotation marks that nothing in it can seem to close.
pub fn quoted(text: &str) -> String {
    format!("\"{}\"", printable(&text.replace('\\', r"\\").replace('"', "\\\"")))
}

/// Columns with no lines between them. Those from `first_number` on are aligned to the right.
pub fn table(header: Vec<String>, rows: impl Iterator<Item = Vec<String>>, first_number: usize) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table
        .column_iter_mut()
        .skip(first_number)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}
