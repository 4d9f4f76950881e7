//! Abuse notices as their senders make them: XARF, ACNS, and Shadowserver's reports.
//!
//! Each format says which field is the address, the port and the time. A notice that lacks one, or has two, is refused.

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::tz::TimeZone;
use serde_json::Value;

use super::question::{Clock, Question};
use super::sheet::{Row, external};

/// `None` if the text is in none of those formats.
pub(super) fn read(text: &str, clock: &Clock) -> Option<Result<Vec<Row>>> {
    if text.trim_start_matches(|it: char| it == '[' || it.is_whitespace()).starts_with('{') {
        return Some(xarf(text, clock));
    }
    if text.contains("<Infringement") {
        return Some(acns(text, clock));
    }
    let mut table = csv::Reader::from_reader(text.as_bytes());
    let titles = table.headers().ok()?.clone();
    let has = |title: &str| titles.iter().any(|it| it == title);
    let prefix =
        ["src_", ""].into_iter().find(|it| ["ip", "asn", "geo"].iter().all(|end| has(&format!("{it}{end}"))));
    prefix.filter(|_| titles.get(0) == Some("timestamp")).map(|prefix| shadowserver(table, prefix, clock))
}

fn row(
    line: usize,
    [address, time]: [&str; 2],
    port: Option<&str>,
    clock: &Clock,
    notes: Vec<(String, String)>,
) -> Result<Row> {
    let subject = external(address.trim(), port.map(str::trim).filter(|it| !it.is_empty()));
    let question = subject.and_then(|subject| Question::new(subject, time.trim(), None, clock));
    Ok(Row { line, question: question.map_err(|why| anyhow!(why))?, notes })
}

/// Version 4, or the JSON of earlier ones. The file has one report, or a list of them, which are then counted in place of lines.
fn xarf(text: &str, clock: &Clock) -> Result<Vec<Row>> {
    let reports =
        match serde_json::from_str(text).context("it begins like an XARF report, but is not JSON")? {
            Value::Array(reports) => reports,
            report => vec![report],
        };
    let read = |number, report: &Value| {
        let (fields, [address, port, time, id]) = match &report["Report"] {
            old @ Value::Object(_) => (old, ["SourceIp", "SourcePort", "Date", "ReporterCaseID"]),
            _ if report["xarf_version"].is_string() => {
                (report, ["source_identifier", "source_port", "timestamp", "report_id"])
            }
            _ => bail!("it has neither `xarf_version` nor `Report`"),
        };
        let text = |name| fields[name].as_str().with_context(|| format!("it has no `{name}`"));
        let port = match &fields[port] {
            Value::Null => None,
            Value::String(text) => Some(text.clone()),
            other => Some(other.to_string()),
        };
        let notes = Vec::from_iter(text(id).ok().map(|it| (id.to_owned(), it.to_owned())));
        row(number, [text(address)?, text(time)?], port.as_deref(), clock, notes)
    };
    (1..)
        .zip(&reports)
        .map(|(number, it)| read(number, it).with_context(|| format!("XARF report {number}")))
        .collect()
}

/// Each `Infringement` in the text, which may be a mail's.
fn acns(text: &str, clock: &Clock) -> Result<Vec<Row>> {
    const END: &str = "</Infringement>";
    let read = |line, rest: &str| {
        let xml = &rest[..rest.find(END).context("it has no end")? + END.len()];
        let document = roxmltree::Document::parse(xml)
            .context("it is not XML; if a mail has encoded it, save that part by itself")?;
        let field = |path: [&str; 2]| {
            let parents = document.root_element().children().filter(|it| it.tag_name().name() == path[0]);
            let mut found = parents.flat_map(|it| it.children()).filter(|it| it.tag_name().name() == path[1]);
            let (first, second) = (found.next(), found.next());
            ensure!(
                second.is_none() && first.is_none_or(|it| it.children().count() <= 1),
                "its {} is in doubt",
                path.join("/")
            );
            Ok(first.and_then(|it| it.text()))
        };
        let needed = |name| field(["Source", name])?.with_context(|| format!("it has no Source/{name}"));
        let notes =
            Vec::from_iter(field(["Case", "ID"])?.map(|id| ("Case".to_owned(), id.trim().to_owned())));
        row(line, [needed("IP_Address")?, needed("TimeStamp")?], field(["Source", "Port"])?, clock, notes)
    };
    let notice = |(at, _)| {
        let line = 1 + text[..at].matches('\n').count();
        read(line, &text[at..]).with_context(|| format!("the ACNS notice in line {line}"))
    };
    text.match_indices("<Infringement").map(notice).collect()
}

/// The columns of the reported host begin with `prefix`. Its times are in UTC, and do not say so.
fn shadowserver(mut table: csv::Reader<&[u8]>, prefix: &str, clock: &Clock) -> Result<Vec<Row>> {
    let (titles, clock) = (table.headers()?.clone(), Clock { zone: Some(TimeZone::UTC), ..clock.clone() });
    let mut rows = Vec::new();
    for cells in table.records() {
        let cells = cells.context("it has the header of a report of Shadowserver's")?;
        let line = cells.position().map_or(0, |it| it.line() as usize);
        let cell =
            |title: &str| cells.get(titles.iter().position(|it| it == title)?).filter(|it| !it.is_empty());
        let note = |title: &str| Some((title.to_owned(), cell(title)?.to_owned()));
        let notes = ["infection", "tag"].into_iter().filter_map(note).collect();
        let asked = [cell(&format!("{prefix}ip")), cell("timestamp")].map(Option::unwrap_or_default);
        rows.push(
            row(line, asked, cell(&format!("{prefix}port")), &clock, notes)
                .with_context(|| format!("line {line}"))?,
        );
    }
    ensure!(!rows.is_empty(), "it has the header of a report of Shadowserver's, and no row");
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    const XARF_4: &str = r#"{"xarf_version": "4.0.0", "report_id": "007", "timestamp": "2027-01-31T17:59:07Z",
        "source_identifier": "198.18.0.7", "source_port": 5000, "destination_port": 22}"#;
    const XARF_3: &str = r#"[{"Version": "3", "Report": {"Date": "2027-01-31T18:59:07+01:00", "SourceIp": "198.18.0.7",
        "SourcePort": 5000, "DestinationIp": "192.0.2.1", "ReporterCaseID": "007"}}]"#;
    const ACNS: &str = "Dear Sir,\r\n\r\n<?xml version=\"1.0\"?>\r\n<Infringement xmlns=\"http://www.acns.net/ACNS\"><Case><ID>007</ID></Case>\
        <Source><TimeStamp>2027-01-31T17:59:07Z</TimeStamp><IP_Address> 198.18.0.7 </IP_Address><Port>5000</Port></Source>\
        <Content><Item><TimeStamp>2020-01-01T00:00:00Z</TimeStamp></Item></Content></Infringement>\r\n-- \r\n";
    const SINKHOLE: &str = "\"timestamp\",\"protocol\",\"src_ip\",\"src_port\",\"src_asn\",\"src_geo\",\"dst_ip\",\"dst_port\",\"tag\"\n\
        \"2027-01-31 17:59:07\",\"tcp\",\"198.18.0.7\",5000,64496,\"ZZ\",\"192.0.2.1\",80,\"007\"\n";
    const SCAN: &str =
        "timestamp,ip,protocol,port,tag,asn,geo\r\n2027-01-31 17:59:07,198.18.0.7,udp,5000,007,64496,ZZ\r\n";

    fn rows(text: &str) -> Result<Vec<Row>> {
        read(text, &Clock { zone: TimeZone::get("Asia/Tokyo").ok(), tolerance: None })
            .expect("it is a notice")
    }

    #[test]
    fn each_format_gives_the_same_question() {
        let asked = Question::new(
            "198.18.0.7:5000".parse().unwrap(),
            "2027-01-31T17:59:07Z",
            None,
            &Clock::default(),
        )
        .unwrap();
        for text in [XARF_4, XARF_3, ACNS, SINKHOLE, SCAN] {
            let rows = rows(text).unwrap();
            assert!(
                matches!(&rows[..], [row] if row.question == asked && row.notes[0].1 == "007"),
                "{rows:?}"
            );
        }
        assert!(read("timestamp,ip,port\n2027-01-31 17:59:07,198.18.0.7,5000", &Clock::default()).is_none());
    }

    #[test]
    fn what_cannot_be_read_exactly_is_refused() {
        for (text, right, wrong) in [
            (XARF_4, "5000", "5000.5"),
            (XARF_4, "198.18.0.7", "example.net"),
            (XARF_4, "xarf_version", "version"),
            (XARF_3, "Date", "FirstSeen"),
            (ACNS, "</Port>", "</Port><Port>6881</Port>"),
            (ACNS, "5000", "50=\r\n00"),
            (ACNS, "5000", "50<!-- -->00"),
            (ACNS, "xmlns=", "xmlns=3D"),
            (SINKHOLE, ",80,", ",80,,"),
            (SCAN, "5000", "70000"),
        ] {
            assert!(rows(&text.replace(right, wrong)).is_err(), "{wrong}");
        }
    }
}
