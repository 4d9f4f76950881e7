//! A file of questions: a table with a header, as a spreadsheet saves it, or lines with an address and a time.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use csv::StringRecord;

use super::question::{Clock, Question};
use super::time;
use crate::block_log::Subject;
use crate::spreadsheet::{DELIMITERS, Spreadsheet};

const ERRORS_SHOWN: usize = 10;
/// What a title may call the external end.
const OUR_END: [&str; 5] = ["client", "external", "public", "source", "src"];
/// Titles that are no part of a question, alone or before `ID`, `no` or `number`.
const NOTES: [&str; 9] =
    ["case", "comment", "comments", "note", "notes", "ref", "reference", "request", "ticket"];

/// One question, and where it stands.
#[derive(Debug)]
pub(super) struct Row {
    pub line: usize,
    pub question: Question,
    /// Its other cells, such as a case's number, each after its column's title.
    pub notes: Vec<(String, String)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Column {
    Address,
    Port,
    Subscriber,
    Date,
    Time,
    UntilDate,
    Until,
    Zone,
}

impl Column {
    /// With the zone that the title names, as in `Time (UTC)`.
    fn titled(title: &str) -> Option<(Self, Option<&str>)> {
        let (name, remark) =
            title.split_once('(').map_or((title, None), |(name, rest)| (name, rest.split(')').next()));
        let name = letters(name);
        let (name, remark) = name.strip_suffix("utc").map_or((&*name, remark), |name| (name, Some("UTC")));
        let short = OUR_END.iter().find_map(|it| name.strip_prefix(it));
        match short.unwrap_or(name) {
            "address" | "ip" | "ipaddress" | "ipv4" => Some((Self::Address, None)),
            "" if name == "external" => Some((Self::Address, None)),
            "port" | "portnumber" | "portno" => Some((Self::Port, None)),
            "subscriber" | "subscriberip" | "subscriberaddress" => Some((Self::Subscriber, None)),
            "date" | "startdate" => Some((Self::Date, remark)),
            "enddate" | "untildate" => Some((Self::UntilDate, remark)),
            "time" | "at" | "timestamp" | "datetime" | "start" | "starttime" => Some((Self::Time, remark)),
            "until" | "end" | "endtime" => Some((Self::Until, remark)),
            "zone" | "timezone" | "tz" => Some((Self::Zone, None)),
            _ => None,
        }
    }

    /// Whether its `title` says more than was taken from it, as do `Port (destination)` and `Time (UTC) +01:00`.
    fn is_doubtful(self, title: &str) -> bool {
        let Some((name, rest)) = title.split_once('(') else { return false };
        let (remark, after) = rest.split_once(')').unwrap_or((rest, ""));
        let mut harmless = OUR_END.into_iter().chain(["", "ipv4", "tcp", "udp", "tcpudp"]);
        !letters(after).is_empty()
            || match self {
                Self::Address | Self::Port => !harmless.any(|it| it == letters(remark)),
                Self::Subscriber => !["", "address", "inside", "internal", "ip", "ipv4", "ipv6", "private"]
                    .contains(&&*letters(remark)),
                Self::Zone => !["", "offset", "utc"].contains(&&*letters(remark)),
                Self::Date | Self::Time | Self::UntilDate | Self::Until => letters(name).ends_with("utc"),
            }
    }
}

/// Whether a column is part of a question, by its `title`.
pub(super) fn is_of_question(title: &str) -> bool {
    Column::titled(title).is_some()
}

fn letters(title: &str) -> String {
    title.to_lowercase().chars().filter(|it| it.is_alphanumeric()).collect()
}

/// Whether a column is a note by its `title`, or is one of those that the operator has `named`.
pub(super) fn is_note(title: &str, named: &[String]) -> bool {
    let title = letters(title);
    let stem = ["id", "no", "number"].iter().find_map(|it| title.strip_suffix(it)).unwrap_or(&title);
    NOTES.contains(&stem) || named.iter().any(|it| letters(it) == title)
}

struct Header<'a> {
    titles: &'a StringRecord,
    places: BTreeMap<Column, usize>,
    zones: Vec<&'a str>,
    /// The places of the columns that are known to be notes.
    notes: Vec<usize>,
}

impl<'a> Header<'a> {
    /// `None` if this is a title above the table, or no header for another reason.
    fn read(titles: &'a StringRecord, notes: &[String]) -> Option<Result<Self, String>> {
        let mut header = Self { titles, places: BTreeMap::new(), zones: Vec::new(), notes: Vec::new() };
        let mut fault = None;
        for (place, title) in titles.iter().enumerate() {
            if is_note(title, notes) {
                header.notes.push(place);
                continue;
            }
            let Some((column, zone)) = Column::titled(title) else { continue };
            header.zones.extend(zone);
            if column.is_doubtful(title) {
                fault = Some(format!(
                    "the column {title:?} may not be what its first words say; take out the rest, or name it with --note"
                ));
            }
            if let Some(other) = header.places.insert(column, place) {
                fault = Some(format!(
                    "the columns {:?} and {title:?} mean the same; rename the one that is not meant, or name it with --note",
                    &titles[other]
                ));
            }
        }
        let has_either = |columns: [Column; 2]| columns.iter().any(|it| header.places.contains_key(it));
        (has_either([Column::Address, Column::Subscriber]) && has_either([Column::Date, Column::Time]))
            .then(|| fault.map_or(Ok(header), Err))
    }

    /// Fails if any of these `rows` has something in a column whose meaning is not known. It may be a port, an end or a zone.
    fn check_columns(&self, rows: &[&StringRecord]) -> Result<(), String> {
        let is_known = |place| self.notes.contains(&place) || self.places.values().any(|&it| it == place);
        let is_used =
            |place| rows.iter().any(|cells| cells.get(place).is_some_and(|it| !bare(it).is_empty()));
        let unknown = self.titles.iter().enumerate().filter(|&(place, _)| !is_known(place) && is_used(place));
        let flags = Vec::from_iter(unknown.map(|(_, title)| format!("--note {:?}", title.trim())));
        flags.is_empty().then_some(()).ok_or_else(|| {
            format!(
                "some columns may be part of the question; call any that is `port`, `time`, `end` or `zone`, add a realm \
                 as in 100.64.0.1%300, and name the others: {}",
                flags.join(" ")
            )
        })
    }

    /// Whether a line begins with a note, and goes on under the question's titles. It is no comment then, whatever the note is.
    fn is_filled_in(&self, cells: &StringRecord) -> bool {
        let mut asked = self.places.values().filter_map(|&place| cells.get(place));
        self.places.values().all(|&place| place > 0)
            && asked.clone().count() > 1
            && asked.any(|cell| !bare(cell).is_empty())
    }

    fn row(&self, line: usize, cells: &StringRecord, clock: &Clock) -> Result<Row, String> {
        if cells.iter().skip(self.titles.len()).any(|cell| !cell.trim().is_empty()) {
            return Err(
                "it has more cells than the header; put quotes around a time that has a comma".to_owned()
            );
        }
        let cell = |column| cells.get(*self.places.get(&column)?).map(bare).filter(|it| !it.is_empty());
        let subject = match (cell(Column::Address), cell(Column::Subscriber)) {
            (Some(address), None) => external(address, cell(Column::Port))?,
            (None, Some(address)) => {
                Subject::subscriber(address).map_err(|why| format!("cannot use {address:?}: {why}"))?
            }
            _ => return Err("it must have either an external address or a subscriber's".to_owned()),
        };
        let mut clock = clock.clone();
        for name in self.zones.iter().copied().chain(cell(Column::Zone)) {
            let zone = time::zone(name).map_err(|why| format!("cannot use the zone {name:?}: {why}"))?;
            if clock.zone.replace(zone.clone()).is_some_and(|other| other != zone) {
                return Err(format!(
                    "the zone {name:?} is not that of --zone or of the header; keep one of them"
                ));
            }
        }
        let dated = |date: Option<&str>, time| Vec::from_iter(date.into_iter().chain(cell(time))).join(" ");
        let (date, last_date) = (cell(Column::Date), cell(Column::UntilDate));
        let until = last_date.or(cell(Column::Until)).map(|_| dated(last_date.or(date), Column::Until));
        let question = Question::new(subject, &dated(date, Column::Time), until.as_deref(), &clock)?;
        let notes = self.notes.iter().filter_map(|&place| {
            let cell = cells.get(place).map(str::trim).filter(|it| !it.is_empty())?;
            Some((self.titles[place].trim().into(), cell.into()))
        });
        Ok(Row { line, question, notes: notes.collect() })
    }
}

/// Reads all the questions, or none. `notes` are the titles of further columns that are no part of them.
pub(super) fn read(bytes: &[u8], clock: &Clock, notes: &[String]) -> Result<Vec<Row>> {
    let sheet = Spreadsheet::decode(bytes)?;
    let rows = sheet.readings().find_map(|(delimiter, records)| table(&records, delimiter, clock, notes));
    let (mut questions, mut errors) = (Vec::new(), Vec::new());
    for (line, row) in rows.unwrap_or_else(|| list(&sheet.text, clock)) {
        row.map_or_else(|why| errors.push(format!("line {line}: {why}")), |row| questions.push(row));
    }
    let count = errors.len();
    ensure!(
        count == 0,
        "nothing was searched, since {count} lines cannot be used:\n{}",
        errors[..count.min(ERRORS_SHOWN)].join("\n")
    );
    ensure!(!questions.is_empty(), "it has no question");
    Ok(questions)
}

type Rows = Vec<(usize, Result<Row, String>)>;

/// `None` if it has no header with this delimiter.
fn table(
    records: &[(usize, StringRecord)],
    delimiter: char,
    clock: &Clock,
    notes: &[String],
) -> Option<Rows> {
    let (first, header) =
        records.iter().find_map(|(line, cells)| Some((*line, Header::read(cells, notes)?)))?;
    let header = match header {
        Ok(header) => header,
        Err(why) => return Some(vec![(first, Err(why))]),
    };
    let row = |&(line, ref cells): &(usize, StringRecord)| {
        if line < first {
            let mut words = cells.iter().map(|cell| first_word(cell).0);
            let may_ask =
                |word| external(word, None).is_ok() || is_like_address(word) && cells.iter().any(has_time);
            return words
                .any(may_ask)
                .then(|| (line, Err("it stands above the header; move it below".to_owned())));
        }
        let is_question = |text: &str| header.row(line, &text.split(delimiter).collect(), clock).is_ok();
        if cells.iter().flat_map(|cell| cell.lines().skip(1)).any(is_question) {
            return Some((line, Err("a quote is not closed, and takes in later questions".to_owned())));
        }
        ((header.is_filled_in(cells) || !is_blank(&Vec::from_iter(cells))) && cells != header.titles)
            .then(|| (line, header.row(line, cells, clock)))
    };
    let (cells, rows): (Vec<_>, Rows) = records.iter().filter_map(|it| Some((&it.1, row(it)?))).unzip();
    let below = &cells[rows.partition_point(|&(line, _)| line < first)..];
    Some(header.check_columns(below).err().map(|why| (first, Err(why))).into_iter().chain(rows).collect())
}

/// Each line has an address, perhaps a port, and a time.
fn list(text: &str, clock: &Clock) -> Rows {
    let question = |text| {
        let (address, rest) = first_word(text);
        let subject = external(address, None)
            .map_err(|why| why + "; or begin with a header such as address,port,time")?;
        Question::new(subject, rest, None, clock).or_else(|why| match (subject, first_word(rest)) {
            (Subject::Address(_), (port, rest)) if port.parse::<u16>().is_ok() => {
                Question::new(external(address, Some(port))?, rest, None, clock)
            }
            _ => Err(why),
        })
    };
    let lines = (1..).zip(text.lines()).filter(|(_, text)| !is_blank(&[text]));
    lines
        .map(|(line, text)| (line, question(text).map(|question| Row { line, question, notes: Vec::new() })))
        .collect()
}

pub(super) fn external(address: &str, port: Option<&str>) -> Result<Subject, String> {
    // Some programs write whole numbers so, once a column has an empty cell.
    let port = port.map(|port| port.strip_suffix(".0").unwrap_or(port));
    let text = port.map_or(address.to_owned(), |port| format!("{address}:{port}"));
    text.parse().map_err(|why| format!("cannot use {text:?}: {why}"))
}

fn first_word(text: &str) -> (&str, &str) {
    bare(text).split_once(is_padding).map_or((bare(text), ""), |(word, rest)| (word, bare(rest)))
}

/// Whether a line is empty or a comment. A question may begin with `#` too, if its first cell has a case's number.
fn is_blank(cells: &[&str]) -> bool {
    let mut filled = cells.iter().map(|cell| bare(cell)).filter(|cell| !cell.is_empty());
    let Some(first) = filled.next() else { return true };
    let has_digit = |text: &str| text.contains(|letter: char| letter.is_ascii_digit());
    let is_prose = first.contains(char::is_alphabetic) && cells[1..].iter().all(|cell| cell.starts_with(' '));
    let has_address = cells.iter().flat_map(|cell| cell.split(is_padding)).any(is_like_address);
    first.starts_with('#')
        && !has_digit(first_word(first).0)
        && !(has_address && cells.iter().copied().any(has_time))
        && (is_prose || !filled.any(has_digit))
}

/// Whether it has anything like a time of day, or a run of digits that may be a moment. Without one, a line asks nothing.
fn has_time(text: &str) -> bool {
    text.split(is_padding).filter(|word| !is_like_address(word)).map(str::as_bytes).any(|word| {
        word.windows(3).any(|it| matches!(it, [b'0'..=b'9', b':', b'0'..=b'9']))
            || word.windows(8).any(|it| it.iter().all(u8::is_ascii_digit))
            || word.windows(5).any(|it| it[..4].iter().all(u8::is_ascii_digit) && b"Zz+".contains(&it[4]))
    })
}

/// Of either family, though it may be mistyped.
fn is_like_address(word: &str) -> bool {
    let count = |sign| word.matches(sign).count();
    word.starts_with(|letter: char| letter.is_ascii_digit()) && count('.') == 3
        || word.chars().all(|letter| letter.is_ascii_hexdigit() || ":/".contains(letter))
            && (word.contains("::") || count(':') > 3)
}

fn bare(text: &str) -> &str {
    text.trim_matches(is_padding)
}

fn is_padding(letter: char) -> bool {
    letter.is_whitespace() || letter == '"' || DELIMITERS.contains(&letter)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn questions(bytes: impl AsRef<[u8]>) -> Result<Vec<Question>> {
        Ok(read(bytes.as_ref(), &Clock::default(), &["dest ip".to_owned()])?
            .into_iter()
            .map(|row| row.question)
            .collect())
    }

    #[test]
    fn the_same_questions_are_read_however_they_were_saved() {
        let clean =
            "address,port,time\n198.18.0.7,5000,2027-01-08T09:43:50Z\n198.18.0.8,,2027-01-08T09:43:50Z\n";
        let expected = ["198.18.0.7:5000", "198.18.0.8"]
            .map(|it| Question::new(it.parse().unwrap(), "1799401430", None, &Clock::default()).unwrap());
        for text in [
            clean,
            &clean.replace("5000", "5000.0").replace("port", "Port number"),
            &clean.replace("address,port", "IP (Public),Port (source)"),
            &format!("{clean}# added later, 8 Jan\n"),
            &format!("# Pool,198.18.0.0/24\n198.18.0.0/24\n# Of 100.64.0.0/10, 2001:db8:10:20::/64\n{clean}"),
            &format!("{clean}# All are in 198.18.0.0/24, as is 198.18.0.9\n"),
            "# 198.18.0.0/24\n198.18.0.7 5000 1799401430\n198.18.0.8 1799401430\n",
            &clean.replace('\n', "\r").replace(',', " | "),
            &format!("sep=^\r\n{}", clean.replace(',', "^")),
            "sep=;\n198.18.0.7;5000;1799401430\n198.18.0.8;;1799401430\n",
            "\u{feff}Request 7;;\r\n\r\nDate;Time (UTC);Dest IP;Source IP;Src. Port\r\n\
             08.01.2027;09:43:50;192.0.2.1;198.18.0.7;5000\r\n;;;;\r\n08.01.2027;09:43:50;192.0.2.1;198.18.0.8\u{a0}",
            "IP\tTimestamp\tTZ\n198.18.0.7:5000\t2027-01-08 10:43:50\t+01:00\n198.18.0.8\t2027-01-08 09:43:50\tUTC\n",
            "# From the letter\n198.18.0.7 5000 1799401430\n\n 198.18.0.8 8 Jan 2027 09:43:50 +0000\n",
            "\"198.18.0.7:5000\",\"Fri, 08 Jan 2027 09:43:50 GMT\"\n198.18.0.8,,1799401430,\n",
        ] {
            assert_eq!(questions(text).expect(text), expected, "{text}");
        }
        let utf16 = Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(questions(utf16).unwrap(), expected);
    }

    #[test]
    fn whatever_is_in_doubt_is_refused_by_its_line() {
        for (text, words) in [
            ("ip,time\r\n\r\n\r\n198.18.0.7,2027-01-08 09:43:50\r\n", "line 4: cannot use the time"),
            ("ip,time\n198.18.0.7,08/01/2027 09:43:50 UTC", "either way round"),
            ("ip,time (CST)\n198.18.0.7,2027-01-08 09:43:50", "the zone \"CST\""),
            ("ip,time_utc,zone\n198.18.0.7,2027-01-08 09:43:50,+01", "keep one of them"),
            ("ip,source ip,time\n198.18.0.7,198.18.0.8,1799401430", "line 1: the columns"),
            ("ip,port,time\n198.18.0.7,5,000,1799401430", "more cells"),
            ("ip,port,time\n198.18.0.7,70000,1799401430", "198.18.0.7:70000"),
            ("198.18.0.7,1799401430\nip,time\n198.18.0.8,1799401430", "line 1: it stands above"),
            ("ip,Port (destination),time\n198.18.0.7,8080,1799401430", "line 1: the column"),
            ("IP (server),port,time\n198.18.0.7,8080,1799401430", "line 1: the column"),
            ("ip,Time (UTC) +01:00\n198.18.0.7,2027-01-08 09:43:50", "line 1: the column"),
            ("ip,Time UTC (+01:00)\n198.18.0.7,2027-01-08 09:43:50", "line 1: the column"),
            ("case,subscriber,time\n#1042,100.64.0.777,1799401430", "line 2: cannot use"),
            ("case,subscriber,time\n# 1042,,1799401430", "line 2: it must have"),
            ("case,subscriber,time\n#A-17,unknown,", "line 2: cannot use"),
            ("case,ip,time\n#A, 198.18.0, 2027-01-08 09:43:50 UTC", "line 2: cannot use"),
            ("case,ip,time\n#A, 198.18.0.7, 2027-01-08", "line 2: cannot use"),
            ("case,ip,time\n#A,unknown,", "line 2: cannot use"),
            ("case,ip,time\n# 7;198.18.0.7;1799401430", "line 2: it must have"),
            ("#1042 198.18.0.7 1799401430\n198.18.0.8 1799401430", "line 1: cannot use"),
            ("2001:db8::5,1799401430\nsubscriber,time\n100.64.0.7,1799401430", "line 1: it stands above"),
            ("ip,time,note\n198.18.0.7,1799401430,\"\n198.18.0.8,1799401430,\"", "line 2: a quote"),
            ("ip,time,End timestamp\n198.18.0.7,1799401430,1799401439", "--note \"End timestamp\""),
            ("ip,start,LastSeen\n198.18.0.7,1799401430,1799401439", "--note \"LastSeen\""),
            ("ip,time,acctstoptime\n198.18.0.7,1799401430,2027-01-08 10:43:50 CET", "may be part"),
            ("ip,time,Finished\n198.18.0.7,1799401430,09/01/2027", "may be part"),
            ("ip,time,Ends\n198.18.0.7,1799401430,2027-01-09", "may be part"),
            ("ip,time,To\n198.18.0.7,1799401430,1100", "may be part"),
            ("ip,TCP port,time\n198.18.0.7,5000,1799401430", "--note \"TCP port\""),
            ("ip,time (UTC),AM/PM\n198.18.0.7,2027-01-08 09:43:50,PM", "--note \"AM/PM\""),
            ("subscriber,Realm,time\n100.64.0.7,300,1799401430", "--note \"Realm\""),
            ("subscriber,VLANID,time\n100.64.0.7,300,1799401430", "may be part"),
            ("Subscriber (realm 300),time\n100.64.0.7,1799401430", "line 1: the column"),
            ("ip,time,Zone (minutes)\n198.18.0.7,2027-01-08 09:43:50,+10", "line 1: the column"),
            ("subscriber,vLAN,time\n100.64.0.7,300,1799401430", "may be part"),
            ("subscriber,S-Tag,time\n100.64.0.7,300,1799401430", "may be part"),
            ("ip,PORTNr,time\n198.18.0.7,5000,1799401430", "may be part"),
            ("subscriber,svlan,time\n100.64.0.7,300,1799401430", "may be part"),
            ("ip,sport,Port,time\n198.18.0.7,5000,443,1799401430", "--note \"sport\""),
            ("ip,Client TCP port,Port,time\n198.18.0.7,5000,443,1799401430", "may be part"),
            ("ip,Port,End port,time\n198.18.0.7,5000,5100,1799401430", "may be part"),
            ("ip,start,Bis\n198.18.0.7,1799401430,2027-01-08 11:00", "may be part"),
            ("ip,time,SESSIONEND\n198.18.0.7,1799401430,20270109150023", "may be part"),
            ("ip,time,dateto\n198.18.0.7,1799401430,3 PM", "may be part"),
            ("ip,time,Through\n198.18.0.7,1799401430,14.54", "may be part"),
            ("ip,time,Tolerance (s)\n198.18.0.7,1799401430,60", "may be part"),
            ("ip,time,UTC\n198.18.0.7,1799401430,+0100", "may be part"),
            ("ip,time\n", "no question"),
            ("host,when\n", "a header such as"),
        ] {
            let error = questions(text).expect_err(text).to_string();
            assert!(error.contains(words), "{error}");
        }
    }

    #[test]
    fn a_second_port_or_time_is_refused_whatever_else_its_title_says() {
        let ports =
            ["sport", "NAT port", "natport", "PostNATSourcePort", "Quellport", "Core port", "SRC_PRT"];
        let more = ["xlate_port_no", "Destination NAT port", "Dest port / source port", "Server port end"];
        let ports = ports.into_iter().chain(more).map(|it| (it, "5000"));
        for (title, cell) in ports.chain([("Event time", "1799400000"), ("time_seen", "2027-01-08 09:00")]) {
            for (titles, cells) in [
                ("ip,Port", "198.18.0.7,443"),
                ("ip,Port", "198.18.0.7,"),
                ("Public IP,Source port", "198.18.0.7,443"),
                ("ip", "198.18.0.7:443"),
                ("ip", "198.18.0.7"),
            ] {
                let text = |title| format!("{titles},time,{title}\n{cells},1799401430,{cell}");
                let error = questions(text(title)).expect_err(&text(title)).to_string();
                assert!(error.contains(&format!("--note {title:?}")), "{error}");
                questions(text("note")).unwrap();
            }
        }
    }

    #[test]
    fn a_title_in_another_language_is_no_note() {
        for (title, cell) in [("Puerto", "5000"), ("Порт", "5000"), ("Fin", "2027-01-09"), ("", "5000")] {
            let error = questions(format!("IP,{title},Time\n198.18.0.7,{cell},1799401430")).unwrap_err();
            assert!(error.to_string().ends_with(&format!("--note {title:?}")), "{error}");
        }
    }

    #[test]
    fn a_harmless_note_is_not_refused_once_it_is_named_or_if_it_is_empty() {
        let text = b"IP,Time,Last edited,Port (server),Spare,\n198.18.0.7,1799401430,2027-01-09 10:00,443,,";
        let rows =
            read(text, &Clock::default(), &["last edited", "Port (server)"].map(String::from)).unwrap();
        assert_eq!((rows[0].question.subject, rows[0].notes.len()), ("198.18.0.7".parse().unwrap(), 2));
    }

    #[test]
    fn an_end_is_on_its_own_date_if_it_has_one() {
        let until = |cells| questions(format!("ip,date,time (UTC),End date,End time\n198.18.0.7,{cells}"));
        let asked = until("2027-01-08,09:00:00,2027-01-10,10:00:00").unwrap();
        assert_eq!(asked[0].until.to_string(), "2027-01-10T10:00:00Z");
        assert!(until("2027-01-08,09:00:00,2027-01-10,").is_err());
    }

    #[test]
    fn a_numbered_question_is_no_comment() {
        let text = "Case,Subscriber,Time,Note\n# Sent on 8 January, by mail\n#1,2001:db8::5,1799401430\n\
                    # 2,100.64.0.7%300,1799401430,\"Seen as\n198.18.0.7, twice\"\n#,100.64.0.7/32,1799401430";
        let rows = read(text.as_bytes(), &Clock::default(), &[]).unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.line)), [3, 4, 6]);
    }

    #[test]
    fn other_cells_stay_as_they_are() {
        let text = b"Case no.,IP,Time,Reply-To,Ticket ID\n#007,198.18.0.7,1799401430,abuse@o2.example,1e5";
        let rows = read(text, &Clock::default(), &["Reply-To".to_owned()]).unwrap();
        let notes = [("Case no.", "#007"), ("Reply-To", "abuse@o2.example"), ("Ticket ID", "1e5")];
        assert_eq!(rows[0].notes, notes.map(|(title, cell)| (title.to_owned(), cell.to_owned())));
    }
}
