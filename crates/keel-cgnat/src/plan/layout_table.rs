//! A deterministic layout as a table in CSV, with a row for each subscriber. The policy keeps it as formulas, and not the file's name.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use keel_functions::{AddressRange, ClassSettings, PortLayout};

const DELIMITERS: [char; 3] = [',', ';', '\t'];
/// What each column may be called, without case, spaces or punctuation. A table with no header has them in this order.
const TITLES: [&[&str]; 4] = [
    &["inside", "insideaddress", "insideip", "subscriber", "private", "privateip", "internal", "internalip"],
    &["external", "externaladdress", "externalip", "address", "public", "publicip", "outside", "outsideip"],
    &["firstport", "startport", "portstart"],
    &["lastport", "endport", "portend"],
];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    inside: Ipv4Addr,
    line: u64,
    external: Ipv4Addr,
    first_port: u16,
    ports: u32,
}

/// Moves the rows of a class's `deterministic_table` to its `deterministic`. The file is named from `folder`.
pub(crate) fn read_into(class: &mut ClassSettings, folder: &Path) -> Result<()> {
    let Some(file) = class.deterministic_table.take().map(|it| folder.join(it)) else { return Ok(()) };
    let layouts = fs::read(&file).map_err(Into::into).and_then(|bytes| read(&bytes));
    let place = || format!("`subscribers.classes[{:?}].deterministic_table`, {}", class.name, file.display());
    class.deterministic.extend(layouts.with_context(place)?);
    Ok(())
}

fn read(bytes: &[u8]) -> Result<Vec<PortLayout>> {
    let (text, _, is_damaged) = encoding_rs::UTF_8.decode(bytes);
    ensure!(!is_damaged, "it is not text in UTF-8; save it as \"CSV UTF-8\"");
    let mut rows = rows(&text.replace("\r\n", "\n").replace('\r', "\n"))?;
    ensure!(!rows.is_empty(), "it has no subscriber");
    rows.sort_unstable();
    if let Some([one, other]) = rows.array_windows().find(|[one, other]| one.inside == other.inside) {
        bail!(
            "lines {} and {} both have {}; give each subscriber one range",
            one.line,
            other.line,
            one.inside
        );
    }
    let on_one_address = rows.chunk_by(|one, next| {
        follows(one.inside, next.inside)
            && (next.external, next.ports) == (one.external, one.ports)
            && u32::from(next.first_port) == u32::from(one.first_port) + one.ports
    });
    let (runs, mut layouts) = (Vec::from_iter(on_one_address), Vec::new());
    let goes_on = |one: &&[Row], next: &&[Row]| {
        follows(one[one.len() - 1].inside, next[0].inside)
            && follows(one[0].external, next[0].external)
            && (next[0].first_port, next[0].ports, next.len()) == (one[0].first_port, one[0].ports, one.len())
    };
    for runs in runs.chunk_by(goes_on) {
        let (first, last) = (runs[0][0], runs[runs.len() - 1][runs[0].len() - 1]);
        let range = |first, last| AddressRange::new(first, last).expect("they follow each other");
        layouts.push(PortLayout {
            inside: range(first.inside, last.inside),
            external: range(first.external, last.external),
            subscribers_per_address: None,
            first_port: Some(first.first_port),
            ports: Some(first.ports),
        });
    }
    Ok(layouts)
}

fn follows(one: Ipv4Addr, next: Ipv4Addr) -> bool {
    one.to_bits().checked_add(1) == Some(next.to_bits())
}

fn rows(text: &str) -> Result<Vec<Row>> {
    let delimiter = text.chars().find(|it| DELIMITERS.contains(it)).unwrap_or(',') as u8;
    let mut reader = ReaderBuilder::new();
    reader.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    let (mut columns, mut rows) = (None, Vec::new());
    for cells in reader.from_reader(text.as_bytes()).into_records() {
        let cells = cells?;
        // The reader's position is before any empty lines that it has skipped.
        let start = cells.position().expect("it was read");
        let skipped = text.as_bytes()[start.byte() as usize..].iter().take_while(|&&it| it == b'\n').count();
        let line = start.line() + skipped as u64;
        match columns {
            _ if cells.iter().all(str::is_empty) => {}
            None if cells.iter().all(|it| it.parse::<Ipv4Addr>().is_err()) => columns = Some(header(&cells)?),
            _ => {
                let columns = *columns.get_or_insert([0, 1, 2, 3]);
                rows.push(row(&cells, columns, line).with_context(|| format!("line {line}"))?);
            }
        }
    }
    Ok(rows)
}

fn header(cells: &StringRecord) -> Result<[usize; 4]> {
    let titles = Vec::from_iter(
        cells.iter().map(|it| it.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "")),
    );
    let column = |names: &[&str]| {
        let mut places = titles.iter().enumerate().filter(|(_, it)| names.contains(&it.as_str()));
        places.next().filter(|_| places.next().is_none()).map(|(place, _)| place)
    };
    match TITLES.map(column) {
        [Some(inside), Some(external), Some(first), Some(last)] => Ok([inside, external, first, last]),
        _ => bail!("its header must have each of `inside`, `external`, `first_port` and `last_port` once"),
    }
}

fn row(cells: &StringRecord, columns: [usize; 4], line: u64) -> Result<Row> {
    let [inside, external, first, last] = columns.map(|at| cells.get(at).unwrap_or_default());
    let address =
        |text: &str| text.trim_end_matches("/32").parse().map_err(|_| anyhow!("`{text}` is no IPv4 address"));
    let port = |text: &str| {
        text.parse::<u16>()
            .ok()
            .filter(|&it| it > 0)
            .ok_or_else(|| anyhow!("`{text}` is no port from 1 to 65535"))
    };
    let (inside, external, first_port, last_port) =
        (address(inside)?, address(external)?, port(first)?, port(last)?);
    ensure!(first_port <= last_port, "its last port, {last_port}, is below its first");
    Ok(Row { inside, line, external, first_port, ports: u32::from(last_port - first_port) + 1 })
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str = "inside,external,first_port,last_port
100.64.0.0,198.18.1.0,1024,2047
100.64.0.1,198.18.1.0,2048,3071
100.64.0.2,198.18.1.1,1024,2047
100.64.0.3,198.18.1.1,2048,3071
100.64.0.9,198.18.1.0,5000,5999
";

    #[test]
    fn rows_that_follow_a_formula_become_one_entry() {
        let written = read(CLEAN.as_bytes()).unwrap().into_iter().map(|it| {
            format!("{} {} {} {}", it.inside, it.external, it.first_port.unwrap(), it.ports.unwrap())
        });
        assert_eq!(
            Vec::from_iter(written),
            ["100.64.0.0/30 198.18.1.0/31 1024 1024", "100.64.0.9/32 198.18.1.0/32 5000 1000"]
        );
    }

    #[test]
    fn a_table_reads_the_same_however_it_was_saved() {
        let (header, body) = CLEAN.split_once('\n').unwrap();
        let reordered = CLEAN.lines().map(|it| format!("x,{}\n", Vec::from_iter(it.rsplit(',')).join(",")));
        for text in [
            format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
            CLEAN.replace(',', " ; ").replace('\n', "\r"),
            format!("\n{header}\n\n{},,,\n", String::from_iter(body.lines().rev().flat_map(|it| [it, "\n"]))),
            format!("\"Private IP\"\tPublic IP\tStart port\tEnd port\n{}", body.replace(',', "\t")),
            body.trim_end().to_owned(),
            reordered.collect(),
        ] {
            assert_eq!(read(text.as_bytes()).unwrap(), read(CLEAN.as_bytes()).unwrap(), "{text:?}");
        }
    }

    #[test]
    fn a_wrong_row_is_named() {
        for (text, words) in [
            (format!("{CLEAN}\n100.64.0.1,198.18.1.7,1,2"), "lines 3 and 8 both have 100.64.0.1"),
            (format!("{CLEAN}100.64.0.7,198.18.1.7,9,2"), "line 7: its last port, 2, is below"),
            (format!("{CLEAN}100.64.0.7,198.18.1.7,9"), "line 7: `` is no port"),
            (CLEAN.replace("external", "subscriber"), "its header must have"),
            (String::new(), "it has no subscriber"),
        ] {
            let error = format!("{:#}", read(text.as_bytes()).unwrap_err());
            assert!(error.contains(words), "{error}");
        }
    }
}
