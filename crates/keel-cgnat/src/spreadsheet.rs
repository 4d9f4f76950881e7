//! A table in CSV, however a spreadsheet or an editor has saved it.

use anyhow::{Result, ensure};
use csv::{ReaderBuilder, StringRecord};

/// Those that are tried, unless the file names its own.
pub(crate) const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];

pub(crate) struct Spreadsheet {
    /// Each line ends with a line feed. One that names the delimiter is left empty, so that the others keep their numbers.
    pub text: String,
    delimiter: Option<char>,
}

impl Spreadsheet {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (text, _, is_damaged) = encoding_rs::UTF_8.decode(bytes);
        ensure!(!is_damaged, "it is not text in UTF-8; save it as \"CSV UTF-8\"");
        let mut text = text.replace("\r\n", "\n").replace('\r', "\n");
        let first = text.lines().next().unwrap_or_default();
        let delimiter = delimiter_named_in(first);
        text.drain(..delimiter.map_or(0, |_| first.len()));
        Ok(Self { text, delimiter })
    }

    /// Its records by each delimiter that it may have, each after the number of its line.
    pub fn readings(&self) -> impl Iterator<Item = (char, Vec<(usize, StringRecord)>)> {
        let usual = DELIMITERS.into_iter().filter(|_| self.delimiter.is_none());
        self.delimiter.into_iter().chain(usual).map(|delimiter| (delimiter, self.records(delimiter)))
    }

    fn records(&self, delimiter: char) -> Vec<(usize, StringRecord)> {
        let (bytes, mut reader) = (self.text.as_bytes(), ReaderBuilder::new());
        reader.delimiter(delimiter as u8).has_headers(false).flexible(true);
        let numbered = |cells: csv::Result<StringRecord>| {
            let cells = cells.expect("it is text in memory, and a record may have any length");
            // The reader's position is before any empty lines that it has skipped.
            let start = cells.position().expect("it was read");
            let skipped = bytes[start.byte() as usize..].iter().take_while(|&&it| it == b'\n').count();
            (start.line() as usize + skipped, cells)
        };
        reader.from_reader(bytes).into_records().map(numbered).collect()
    }
}

/// As in Excel's `sep=;`. A program that took that for a cell may have quoted it, and added empty ones.
fn delimiter_named_in(line: &str) -> Option<char> {
    let line = line.replace('"', "").to_ascii_lowercase();
    let mut rest = line.strip_prefix("sep=")?.chars();
    rest.next()
        .filter(|&it| it.is_ascii() && !it.is_alphanumeric() && rest.all(|next| [it, ' '].contains(&next)))
}
