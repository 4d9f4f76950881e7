//! `keel who`.

mod abbreviations;
mod account;
mod finding;
mod inquiry;
mod notices;
mod question;
mod sheet;
mod source;
pub(super) mod time;
mod words;

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tokio::task::LocalSet;

use self::finding::{Finding, GAP};
use self::question::{Clock, Question};
use self::sheet::Row;
use self::source::Source;
use crate::block_log::{Archive, Subject};
use crate::config::Config;
use crate::output::{self, WrongArgument, printable};
use crate::process::block_on;

/// The arguments of `keel who`.
#[derive(clap::Args)]
#[command(
    group = clap::ArgGroup::new("about").required(true),
    after_help = "Exit status: 0 if the log proves who had the port, 3 if it proves that nobody had it, \
                        4 if it has a gap at that time, and 1 on an error. With --file: 1 if any question \
                        met an error, or else 4 if any met a gap, or else 0."
)]
pub struct Who {
    /// As it was seen outside. For a ping, the port is its identifier. With no port, everyone who shared the address is named.
    #[arg(value_name = "ADDRESS[:PORT]", group = "about")]
    external: Option<Subject>,
    /// Ask the other way round: which addresses and ports this subscriber had.
    #[arg(long, value_name = "ADDRESS", group = "about", value_parser = Subject::subscriber)]
    subscriber: Option<Subject>,
    /// Answer each question in this file: CSV with a header such as address,port,time, or lines with an address and a time.
    /// It may also be an XARF or ACNS notice, or a report of Shadowserver's.
    #[arg(long, group = "about", conflicts_with = "at")]
    file: Option<PathBuf>,
    /// A column of that file that is no part of the question, and is only repeated with each answer. May be repeated.
    #[arg(long, value_name = "TITLE", requires = "file")]
    note: Vec<String>,
    /// When it was seen, such as 2027-01-01T09:30:00Z, "2027-01-01 10:30:00 +0100", a date from a web server's log or a mail, or
    /// seconds since 1970 [default: now].
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// Ask about all the time from --at to this, up to 7 days.
    #[arg(long, value_name = "TIME", requires = "at")]
    until: Option<String>,
    #[command(flatten)]
    clock: Clock,
    /// Search this copy of `log.directory`, or of one node's folder in it, and not the cluster. That needs no key or configuration.
    /// May be repeated.
    #[arg(long, value_name = "FOLDER")]
    archive: Vec<PathBuf>,
    /// The `cluster.shards` of that time, for a question by subscriber to a log from before format 15, which does not say.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    shards: Option<u16>,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
}

impl Who {
    /// Runs the command. `config` is the file that `--config` names.
    pub fn run(&self, config: &Path) -> Result<ExitCode> {
        let (text, status) = match (&self.file, self.external.or(self.subscriber)) {
            (Some(file), _) => self.answer_file(file, config)?,
            (None, subject) => self.answer(subject.expect("the parser asks for one"), config)?,
        };
        Ok(output::with_status(writeln!(io::stdout(), "{text}"), status)?)
    }

    async fn source(&self, config: &Path) -> Result<Source> {
        if self.archive.is_empty() {
            return Source::cluster(&Config::load(config)?).await;
        }
        let plan = Config::load_without_keys(config).ok().map(|config| config.plan);
        Ok(Source::Archive(Arc::new(Archive::open(&self.archive)?), plan))
    }

    /// For one question to the cluster.
    pub(super) fn document(&self, config: &Config) -> Result<Value> {
        let question = self.question(self.external.or(self.subscriber).expect("the parser asks for one"))?;
        Ok(block_on(async { Source::cluster(config).await?.search(question).await })?.json())
    }

    fn question(&self, subject: Subject) -> Result<Question> {
        let mut question = match &self.at {
            Some(at) => {
                Question::new(subject, at, self.until.as_deref(), &self.clock).map_err(WrongArgument)?
            }
            None => Question::now(subject, &self.clock),
        };
        question.shards = self.shards;
        Ok(question)
    }

    fn answer(&self, subject: Subject, config: &Path) -> Result<(String, u8)> {
        let question = self.question(subject)?;
        let finding = block_on(async { self.source(config).await?.search(question).await })?;
        let text = if self.json { format!("{:#}", finding.json()) } else { finding.lines().join("\n") };
        Ok((text, finding.verdict().1))
    }

    fn rows_in(&self, bytes: &[u8]) -> Result<Vec<Row>> {
        let notices = notices::read(&encoding_rs::UTF_8.decode(bytes).0, &self.clock, &self.note);
        notices.unwrap_or_else(|| sheet::read(bytes, &self.clock, &self.note))
    }

    fn answer_file(&self, file: &Path, config: &Path) -> Result<(String, u8)> {
        let rows = fs::read(file).map_err(Into::into).and_then(|bytes| self.rows_in(&bytes));
        let mut rows = rows.with_context(|| file.display().to_string())?;
        rows.iter_mut().for_each(|row| row.question.shards = self.shards);
        let questions = Vec::from_iter(rows.iter().map(|row| row.question));
        let findings = block_on(
            LocalSet::new().run_until(async { self.source(config).await?.search_all(&questions).await }),
        )?;
        let status = match findings.iter().any(Result::is_err) {
            true => 1,
            false if findings.iter().flatten().any(|finding| finding.verdict().1 == GAP) => GAP,
            false => 0,
        };
        let answers = rows.iter().zip(&findings);
        let text = match self.json {
            true => format!("{:#}", json!({ "questions": Vec::from_iter(answers.map(row_as_json)) })),
            false => Vec::from_iter(answers.map(row_as_text)).join("\n"),
        };
        Ok((text, status))
    }
}

fn row_as_json((row, finding): (&Row, &Result<Finding>)) -> Value {
    let mut object = finding
        .as_ref()
        .map_or_else(|error| json!({ "answer": "error", "error": format!("{error:#}") }), Finding::json);
    object["line"] = row.line.into();
    object["notes"] = row.notes.iter().cloned().collect();
    object
}

fn row_as_text((Row { line, question, notes }, finding): (&Row, &Result<Finding>)) -> String {
    let notes = String::from_iter(notes.iter().map(|(title, cell)| format!("; {title}: {cell}")));
    let lines = finding.as_ref().map_or_else(|error| vec![format!("Error: {error:#}.")], Finding::lines);
    format!(
        "Line {line}: {} {}{}\n  {}",
        question.subject,
        question.when(),
        printable(&notes),
        lines.join("\n  ")
    )
}
