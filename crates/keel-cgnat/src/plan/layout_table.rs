//! A deterministic layout as a table in CSV, with a row for each subscriber. The policy keeps it as formulas, and not the file's name.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use keel_functions::{AddressRange, ClassSettings, PortLayout};

use crate::spreadsheet::Spreadsheet;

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
    line: usize,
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
    let mut rows = rows(&Spreadsheet::decode(bytes)?)?;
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

fn rows(sheet: &Spreadsheet) -> Result<Vec<Row>> {
    let fit = |records: &Vec<(usize, StringRecord)>| {
        let addresses = records.iter().flat_map(|(_, cells)| cells).filter(|it| address(it).is_ok());
        (records.iter().any(|(_, cells)| header(cells).is_some()), addresses.count())
    };
    let records = sheet.readings().map(|(_, records)| records).max_by_key(fit).unwrap_or_default();
    let titles = records.iter().find_map(|(line, cells)| Some((*line, header(cells)?)));
    let (first, columns) = titles.unwrap_or((0, [0, 1, 2, 3]));
    let mut rows = Vec::new();
    for (line, cells) in
        records.iter().filter(|(_, it)| !is_blank(it, columns) && header(it) != Some(columns))
    {
        let has_digits =
            |&at: &usize| cells.get(at).is_some_and(|it| it.trim().starts_with(char::is_numeric));
        match columns.iter().any(has_digits) {
            _ if *line < first => ensure!(
                cells.iter().filter(|it| address(it).is_ok()).count() < 2,
                "line {line}: it stands above the header; move it below"
            ),
            false if rows.is_empty() && titles.is_none() => {
                bail!("its header must have each of `inside`, `external`, `first_port` and `last_port` once")
            }
            _ => rows.push(row(cells, columns, *line).with_context(|| format!("line {line}"))?),
        }
    }
    Ok(rows)
}

/// Whether a line is empty or a comment. In a first column of notes, `#` may begin a row's number.
fn is_blank(cells: &StringRecord, columns: [usize; 4]) -> bool {
    let is_empty = |at| cells.get(at).is_none_or(|it| it.trim().is_empty());
    (0..cells.len()).all(is_empty)
        || cells[0].trim().starts_with('#') && (columns.contains(&0) || columns.into_iter().all(is_empty))
}

fn address(cell: &str) -> Result<Ipv4Addr> {
    let text = cell.trim();
    text.trim_end_matches("/32").parse().map_err(|_| anyhow!("`{text}` is no IPv4 address"))
}

fn header(cells: &StringRecord) -> Option<[usize; 4]> {
    let titles = Vec::from_iter(
        cells.iter().map(|it| it.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "")),
    );
    let column = |names: &[&str]| {
        let mut places = titles.iter().enumerate().filter(|(_, it)| names.contains(&it.as_str()));
        places.next().filter(|_| places.next().is_none()).map(|(place, _)| place)
    };
    match TITLES.map(column) {
        [Some(inside), Some(external), Some(first), Some(last)] => Some([inside, external, first, last]),
        _ => None,
    }
}

fn row(cells: &StringRecord, columns: [usize; 4], line: usize) -> Result<Row> {
    let [inside, external, first, last] = columns.map(|at| cells.get(at).unwrap_or_default().trim());
    let port = |text: &str| {
        text.strip_suffix(".0")
            .unwrap_or(text)
            .parse::<u16>()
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
            format!("sep=;\r\n{}", CLEAN.replace(',', ";")),
            format!("\"sep=|\"|||\n{}", body.replace(',', "|")),
            format!("Layout, from 8 January\n# By hand\n{}", CLEAN.replace(',', ";")),
            format!("# Pool: 198.18.1.0/24\n{body}#100.64.0.7,198.18.1.7,1,2\n"),
            format!(
                "{header}\n{}",
                body.replace("5999", "5999.0").replace("100.64.0.9", &format!("{header}\n100.64.0.9"))
            ),
            format!("case,{header}\n# Added later\n{}", body.replace("100.64", "#7,100.64")),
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
            (CLEAN.lines().take(1).collect(), "it has no subscriber"),
            (format!("sep=,\n{CLEAN}100.64.0.7,198.18.1.7,9"), "line 8: `` is no port"),
            (format!("100.64.0.7,198.18.1.7,1,2\n{CLEAN}"), "line 1: it stands above the header"),
            (format!("case,{}", CLEAN.replace("100.64", "#7,100.640")), "line 2: `100.640.0.0` is no"),
            ("100.64.0.777,198.18.1.777,1,2\n100.64.0.7,198.18.1.7,1,2".to_owned(), "line 1: `100.64.0.777`"),
        ] {
            let error = format!("{:#}", read(text.as_bytes()).unwrap_err());
            assert!(error.contains(words), "{error}");
        }
    }
}
