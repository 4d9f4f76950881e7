//! Abuse notices as their senders make them: XARF, ACNS, and Shadowserver's reports.
//!
//! Each format says which field is the address, the port and the time. A notice that lacks one, or has two, is refused.

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use jiff::tz::TimeZone;
use serde_json::Value;

use super::question::{Clock, Question};
use super::sheet::{Row, external, is_note, is_of_question};
use crate::spreadsheet::Spreadsheet;

/// `None` if the text is in none of those formats. The operator has named some columns as `notes`.
pub(super) fn read(text: &str, clock: &Clock, notes: &[String]) -> Option<Result<Vec<Row>>> {
    if text.trim_start_matches(|it: char| it == '[' || it.is_whitespace()).starts_with('{') {
        return Some(xarf(text, clock));
    }
    if text.contains("<Infringement") {
        return Some(acns(text, clock));
    }
    let is_encoded = |line: &str| line.trim().eq_ignore_ascii_case("Content-Transfer-Encoding: base64");
    if text.lines().any(is_encoded) {
        return Some(Err(anyhow!("it is a mail with a part in base64; save the notice by itself")));
    }
    let sheet = Spreadsheet::decode(text.as_bytes()).ok()?;
    sheet.readings().find_map(|(_, records)| {
        let mut records = records.iter().filter(|(_, cells)| !cells.as_slice().trim().is_empty());
        let titles =
            Vec::from_iter(records.next()?.1.iter().map(|it| it.trim().to_lowercase().replace(' ', "_")));
        let has = |title: &str| titles.iter().filter(|it| *it == title).count() == 1;
        let is_prefix = |it: &&str| ["ip", "asn", "geo"].iter().all(|end| has(&format!("{it}{end}")));
        let prefix = ["src_", ""].into_iter().find(is_prefix).filter(|_| has("timestamp"))?;
        // An operator's own sheet may have those columns too, and whatever else it says of its questions must not be passed over.
        let known = ["timestamp", "start_time", "end_time", &format!("{prefix}ip"), &format!("{prefix}port")];
        let says_more = titles.iter().any(|it| is_of_question(it) && !known.contains(&it.as_str()));
        let is_described = ["asn", "geo"].iter().any(|end| is_note(&format!("{prefix}{end}"), notes));
        let is_tagged = has("tag") || has("infection");
        let has_own_times = !is_tagged && (clock.zone.is_some() || has("start_time") || has("end_time"));
        (!says_more && !is_described && !has_own_times).then(|| shadowserver(&titles, records, prefix, clock))
    })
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
fn shadowserver<'a>(
    titles: &[String],
    records: impl Iterator<Item = &'a (usize, StringRecord)>,
    prefix: &str,
    clock: &Clock,
) -> Result<Vec<Row>> {
    let (clock, mut rows) = (Clock { zone: Some(TimeZone::UTC), ..clock.clone() }, Vec::new());
    for &(line, ref cells) in records {
        ensure!(
            cells.len() == titles.len(),
            "line {line} has {} cells, and the header of this report of Shadowserver's has {}",
            cells.len(),
            titles.len()
        );
        let cell = |title: &str| {
            cells.get(titles.iter().position(|it| it == title)?).map(str::trim).filter(|it| !it.is_empty())
        };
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
        read(text, &Clock { zone: TimeZone::get("Asia/Tokyo").ok(), tolerance: None }, &[])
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
        let saved = [
            format!("sep=,\n{SINKHOLE}"),
            format!("sep=;\n{};;;;;;\n", SCAN.replace(',', ";")),
            "\nIP\t Port\tTag\tTimestamp\tASN\tGeo\n198.18.0.7\t5000.0\t007\t2027-01-31 17:59:07\t\t\n \n"
                .to_owned(),
        ];
        for text in [XARF_4, XARF_3, ACNS, SINKHOLE, SCAN, &saved[0], &saved[1], &saved[2]] {
            let rows = rows(text).unwrap();
            assert!(
                matches!(&rows[..], [row] if row.question == asked && row.notes[0].1 == "007"),
                "{rows:?}"
            );
        }
        assert!(
            read("timestamp,ip,port\n2027-01-31 17:59:07,198.18.0.7,5000", &Clock::default(), &[]).is_none()
        );
    }

    #[test]
    fn a_sheet_that_says_more_than_a_report_would_is_not_taken_for_one() {
        let is_report = |more: &str, zone: Option<&str>, notes: &[&str]| {
            let clock = Clock { zone: zone.map(|it| TimeZone::get(it).unwrap()), tolerance: None };
            let notes = Vec::from_iter(notes.iter().map(|&it| it.to_owned()));
            read(
                &format!("timestamp,ip,asn,geo,{more}\n2027-01-31 17:59:07,198.18.0.7,1,ZZ,7"),
                &clock,
                &notes,
            )
            .is_some()
        };
        assert!(is_report("port", None, &[]));
        assert!(!is_report("port", Some("Asia/Tokyo"), &[]) && !is_report("tag", None, &["geo"]));
        for title in ["time zone", "end", "end time", "source port", "src_port"] {
            assert!(!is_report(title, None, &[]), "{title}");
        }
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
            (SCAN, SCAN, "Subject: 007\r\nContent-Transfer-Encoding: base64\r\n\r\nPEluZnJpbmdlbWVudD4=\r\n"),
        ] {
            assert!(rows(&text.replace(right, wrong)).is_err(), "{wrong}");
        }
    }
}
