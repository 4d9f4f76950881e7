//! A moment, as the logs and letters that an operator copies it from have it.

use std::ops::RangeInclusive;

use jiff::fmt::strtime;
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp, ZonedDateTime};

/// Each is tried with the zone as `+0100`.
const FORMATS: [&str; 9] = [
    "%Y-%m-%d %H:%M:%S%.f %z",
    "%Y-%m-%d %H:%M %z",
    "%Y-%m-%d %I:%M:%S%.f %p %z",
    "%Y-%m-%d %I:%M %p %z",
    // Apache's and nginx's logs.
    "%d/%b/%Y:%H:%M:%S %z",
    // Mail and HTTP (RFC 5322, section 3.3).
    "%a, %d %b %Y %H:%M:%S %z",
    "%a, %d %b %Y %H:%M %z",
    "%d %b %Y %H:%M:%S %z",
    // The command `date`.
    "%a %b %d %H:%M:%S %z %Y",
];
/// As spreadsheets and letters have them. A date is taken only if all that fit agree.
const DATES: [&str; 7] = ["%Y/%m/%d", "%d.%m.%Y", "%d-%b-%Y", "%d/%m/%Y", "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y"];
/// Of seconds since 1970, from 2001 to 2286. With more or fewer, it is more likely a date without its dashes.
const EPOCH_DIGITS: usize = 10;
/// What abbreviations mean, in minutes east, where tzdata has them only for other zones: in Arabia, Bangladesh, Bougainville,
/// Australia, Myanmar, Malaysia, Pakistan, Singapore and western Indonesia.
const OTHER_MEANINGS: [(&str, i32); 14] = [
    ("AST", 180),
    ("ADT", 240),
    ("BST", 360),
    ("BST", 660),
    ("CST", 570),
    ("CST", 630),
    ("EST", 600),
    ("EST", 660),
    ("EDT", 660),
    ("MST", 390),
    ("MST", 480),
    ("PST", 300),
    ("SST", 480),
    ("WIT", 420),
];

/// The smallest unit that a time names.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Precision {
    Hour,
    Minute,
    Second,
}

/// All the moments that `text` may stand for: without seconds, that is a whole minute. `zone` is for a text that names none.
pub(super) fn moments(
    text: &str,
    zone: Option<&TimeZone>,
) -> Result<RangeInclusive<Timestamp>, &'static str> {
    let (first, precision) = parse(text).or_else(|error| {
        let (as_if_utc, precision) = parse(&format!("{} UTC", text.trim())).map_err(|_| error)?;
        let zone = zone.ok_or("it has no zone; add one, such as UTC or +0100, or name it with --zone")?;
        let first = zone.to_ambiguous_timestamp(TimeZone::UTC.to_datetime(as_if_utc)).unambiguous();
        first.map(|first| (first, precision)).map_err(
            |_| "the clocks were changed then, so that time came twice or never; add its offset, such as +0100",
        )
    })?;
    if may_be_stretch(text, first, zone) {
        return Err(
            "it may be a stretch of time; give its end with --until or in a column `end`, or write an offset as in 10:00:00 -0500",
        );
    }
    match precision {
        Precision::Hour => Err("it has no minutes; add them, or ask about the whole hour with --until"),
        Precision::Minute => {
            Ok(first..=first.checked_add(SignedDuration::from_millis(59_999)).unwrap_or(first))
        }
        Precision::Second => Ok(first..=first),
    }
}

/// Whether `text` is a moment, or the date or the time of day of one.
pub(super) fn is_date_or_time(text: &str) -> bool {
    let wholes = [text.to_owned(), format!("{text} 00:00"), format!("2000-01-01 {text}")];
    with_iso_date(text).is_err() || wholes.iter().any(|it| moments(it, Some(&TimeZone::UTC)).is_ok())
}

/// Whether what was read as the offset of `moment` may be the end of a stretch, as in `10:00-11:00`.
fn may_be_stretch(text: &str, moment: Timestamp, given: Option<&TimeZone>) -> bool {
    let is_of_time = |letter: char| letter.is_ascii_digit() || ":.".contains(letter);
    let Some((before, after)) = text.rsplit_once('-') else { return false };
    let (date, end) = (
        before.trim_end().trim_end_matches(is_of_time),
        after.split(|it| !is_of_time(it)).next().unwrap_or(""),
    );
    let start = &before.trim_end()[date.len()..];
    if start.len() < 4 || end.is_empty() || date.is_empty() {
        return false;
    }
    let offset = zone(&format!("-{end}")).ok().map(|it| it.to_offset(moment));
    let Some(offset) = offset.filter(|it| it.seconds() >= -12 * 3600 && it.seconds() % 1800 == 0) else {
        return true;
    };
    // Only a program writes a fraction, and nobody writes one end with a colon and the other without.
    if start.contains('.') || start.contains(':') && end.len() == "0500".len() {
        return false;
    }
    let [start, end] = [start, end].map(|it| format!("{:0<4}", it.replace(':', "")));
    let minutes = |it: &str| it[..4].parse().map_or(0, |it: i32| it / 100 * 60 + it % 100);
    let ends_soon = (minutes(&end) - minutes(&start)).rem_euclid(24 * 60) <= 12 * 60;
    let is_given = given.map(|zone| zone.to_offset(moment) == offset);
    let is_set_off = date.ends_with(['T', 't']) || before.ends_with(char::is_whitespace);
    let has_seconds = |time: &str| time.len() > 4;
    has_seconds(&end)
        || match (is_set_off, has_seconds(&start)) {
            (true, true) => false,
            (true, false) => ends_soon && is_given == Some(false),
            (false, true) => ends_soon && is_given != Some(true),
            (false, false) => ends_soon || is_given != Some(true),
        }
}

/// Reads `UTC`, `+01:00` or `Europe/Berlin`. The database has `EST` and `CET` too, but people write those for other zones as well.
pub(super) fn zone(text: &str) -> Result<TimeZone, &'static str> {
    let by_offset = || {
        let (midnight, _) = parse(&format!("1970-01-02 00:00:00 {text}")).ok()?;
        Some(Offset::from_seconds(86_400 - midnight.as_second() as i32).ok()?.to_time_zone())
    };
    let zone = if text.contains('/') { TimeZone::get(text.trim()).ok() } else { by_offset() };
    zone.ok_or(
        "write UTC, an offset such as +0100, or a name that the package tzdata has, such as Europe/Berlin",
    )
}

/// A zone is needed, and no name but UTC's will do: `CST` is three different ones, and a wrong guess names the wrong subscriber.
fn parse(text: &str) -> Result<(Timestamp, Precision), &'static str> {
    let text = text.trim();
    let text = text.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(text);
    let text = &*with_iso_date(text)?;
    // Mail names the zone once more, as in `+0100 (CET)`.
    let remarked = text.strip_suffix(')').and_then(|it| it.rsplit_once(" ("));
    let time = match remarked.and_then(|(time, remark)| Some((in_words(time)?, remark))) {
        Some(((time, precision, offset), remark)) if !contradicts(remark, offset, time) => {
            Some((time, precision))
        }
        Some(_) => return Err("its offset does not go with what is in brackets; keep only the right offset"),
        None => iso_8601(text)
            .or_else(|| Some((since_1970(text)?, Precision::Second)))
            .or_else(|| in_words(text).map(|(time, precision, _)| (time, precision))),
    };
    time.filter(|(it, _)| *it >= Timestamp::UNIX_EPOCH).ok_or(
        "write a date, a time and a zone in numbers or as UTC, such as 2027-01-01T09:30:00Z or \"2027-01-01 10:30:00 +0100\"; \
         or seconds since 1970",
    )
}

/// Whether `remark` shows that `offset` may be wrong. One that names no known zone is only a comment (RFC 5322, section 3.2.2).
fn contradicts(remark: &str, offset: Offset, time: Timestamp) -> bool {
    let name = &*remark.trim().to_ascii_uppercase().replace(['\u{2212}', '\u{2013}'], "-");
    if let Ok(zone) = zone(name) {
        return zone.to_offset(time) != offset;
    }
    let is_unlike = |name: &str| {
        let offsets = offsets_called(name, time);
        let is_meant = offsets.contains(&offset) || OTHER_MEANINGS.contains(&(name, offset.seconds() / 60));
        matches!(name, "AM" | "PM") || !offsets.is_empty() && !is_meant
    };
    let Some((base, sign, digits)) = offset_in(name) else { return is_unlike(name) };
    let is_counted_from =
        |base: Offset| is_written_as(sign * (offset.seconds() - base.seconds()) / 60, digits);
    // Russia's zones are counted from Moscow's, as in `MSK+2`.
    !(["MSK", "GMT", "UTC"].iter().any(|it| it.eq_ignore_ascii_case(base))
        && offsets_called(base, time).into_iter().any(is_counted_from))
        && (!is_counted_from(Offset::UTC) || is_unlike(base))
}

/// The word before the sign, the sign and the digits, as in `UTC +1` or `GMT+01:00 Berlin`.
fn offset_in(remark: &str) -> Option<(&str, i32, &str)> {
    remark.match_indices(['+', '-']).find_map(|(at, sign)| {
        let is_other = |letter: char| !letter.is_ascii_digit() && !":.".contains(letter);
        let digits = remark[at + 1..].trim_start().split(is_other).next()?;
        let base = remark[..at].trim_end().rsplit(|it: char| !it.is_alphabetic()).next()?;
        (!digits.is_empty()).then_some((base, if sign == "+" { 1 } else { -1 }, digits))
    })
}

/// Whether `digits` are one way to write so many minutes in hours, as are `5:30`, `0530`, `5.30` and `5.5`.
fn is_written_as(minutes: i32, digits: &str) -> bool {
    digits.parse() == Ok(f64::from(minutes) / 60.0)
        || digits.replace([':', '.'], "").parse() == Ok(minutes / 60 * 100 + minutes % 60)
}

/// What an abbreviation stands for anywhere in the world, at that `time` or in the other half of the year.
fn offsets_called(name: &str, time: Timestamp) -> Vec<Offset> {
    let seasons = [time, time.checked_sub(SignedDuration::from_hours(183 * 24)).unwrap_or(time)];
    let offsets = |zone: TimeZone| {
        seasons.map(|time| {
            let info = zone.to_offset_info(time);
            info.abbreviation().eq_ignore_ascii_case(name).then(|| info.offset())
        })
    };
    jiff::tz::db()
        .available()
        .filter_map(|it| TimeZone::get(it.as_str()).ok())
        .flat_map(offsets)
        .flatten()
        .collect()
}

fn iso_8601(text: &str) -> Option<(Timestamp, Precision)> {
    // A `Timestamp` alone would pass over a zone that contradicts the offset, as in `+01:00[Asia/Tokyo]`.
    let time = if text.ends_with(']') {
        text.parse::<ZonedDateTime>().ok()?.timestamp()
    } else {
        text.parse().ok()?
    };
    let (_, of_day) = text.split_once(['T', 't', ' '])?;
    let precision = match of_day.chars().filter(|&it| it != ':').take_while(char::is_ascii_digit).count() {
        ..4 => Precision::Hour,
        4 => Precision::Minute,
        _ => Precision::Second,
    };
    Some((time, precision))
}

fn with_iso_date(text: &str) -> Result<String, &'static str> {
    let (first_word, rest) = text.split_once(char::is_whitespace).unwrap_or((text, ""));
    let read = |format| strtime::parse(format, first_word.trim_end_matches(',')).ok()?.to_date().ok();
    let mut dates = DATES.into_iter().filter_map(read).filter(|date| date.year() >= 1970);
    match dates.next() {
        None => Ok(text.to_owned()),
        Some(date) if dates.all(|other| other == date) => Ok(format!("{date} {rest}")),
        Some(_) => Err("its day and its month could be either way round; write the date as in 2027-01-31"),
    }
}

fn since_1970(text: &str) -> Option<Timestamp> {
    let seconds = text.strip_prefix('@').unwrap_or(text);
    let whole = seconds.split('.').next()?;
    let seconds =
        (whole.len() == EPOCH_DIGITS).then(|| format!("{seconds}s").parse::<SignedDuration>().ok())??;
    Timestamp::from_duration(seconds).ok()
}

fn in_words(text: &str) -> Option<(Timestamp, Precision, Offset)> {
    let word = |word: &str| match word.to_ascii_uppercase().as_str() {
        "UTC" | "GMT" | "UT" | "Z" => "+0000".to_owned(),
        _ if word.starts_with(['+', '-']) => format!("{:0<5}", word.replace(':', "")),
        _ if word.starts_with(|it: char| it.is_ascii_digit()) => {
            word.replacen('T', " ", usize::from(word.contains('-')))
        }
        _ => word.to_owned(),
    };
    let is_offset = |word: &&str| word.starts_with(['+', '-']);
    // `+1:00` would be padded to ten hours.
    text.split_whitespace()
        .filter(is_offset)
        .all(|it| matches!(it.replace(':', "").len(), 3 | 5))
        .then_some(())?;
    let text = text.split_whitespace().map(word).collect::<Vec<_>>().join(" ");
    FORMATS.iter().find_map(|format| {
        let read = strtime::parse(format, &text).ok()?;
        let precision = if format.contains("%S") { Precision::Second } else { Precision::Minute };
        Some((read.to_timestamp().ok()?, precision, read.offset()?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_moment_is_read_however_it_is_written() {
        let moment: Timestamp = "2027-01-08T09:43:50Z".parse().unwrap();
        for text in [
            "2027-01-08T10:43:50+01:00",
            " 2027-01-08 09:43:50 UTC\r\n",
            "2027-01-08T09:43:50.000 utc",
            "2027-01-08 10:43:50 +0100",
            "2027-01-08 15:13:50 +05:30",
            "2027-01-08 04:43:50 -05",
            "[08/Jan/2027:10:43:50 +0100]",
            "Fri, 08 Jan 2027 09:43:50 GMT",
            "Fri, 8 Jan 2027 10:43:50 +0100 (CET)",
            "Fri, 8 Jan 2027 10:43:50 +0100 (GMT+01:00)",
            "Fri, 8 Jan 2027 10:43:50 +0100 (UTC+1)",
            "Fri, 8 Jan 2027 17:43:50 +0800 (SGT)",
            "Fri, 8 Jan 2027 01:43:50 -0800 (Pacific Standard Time)",
            "Fri, 8 Jan 2027 12:43:50 +0300 (AST)",
            "Fri, 8 Jan 2027 15:43:50 +0600 (BST)",
            "Fri, 8 Jan 2027 20:43:50 +1100 (EST)",
            "Fri, 8 Jan 2027 10:43:50 +0100 (UTC + 1)",
            "Fri, 8 Jan 2027 10:43:50 +0100 (GMT+01:00 Amsterdam, Berlin)",
            "Fri, 8 Jan 2027 04:43:50 -0500 (Port-au-Prince)",
            "Fri, 8 Jan 2027 15:13:50 +0530 (UTC +5.5)",
            "Fri, 8 Jan 2027 15:13:50 +0530 (IST +5:30)",
            "Fri, 8 Jan 2027 06:13:50 -0330 (GMT-3.30)",
            "Fri, 8 Jan 2027 14:43:50 +0500 (MSK+2)",
            "Fri, 8 Jan 2027 11:43:50 +0200 (MSK-1)",
            "8 Jan 2027 09:43:50 +0000",
            "Fri Jan  8 09:43:50 UTC 2027",
            "1799401430",
            "@1799401430.000",
        ] {
            assert_eq!(parse(text), Ok((moment, Precision::Second)), "{text}");
        }
        assert_eq!(parse("1799401430.25").map(|it| it.0.subsec_millisecond()), Ok(250));
    }

    #[test]
    fn a_spreadsheets_date_is_read_if_it_can_only_be_one_day() {
        for text in [
            "2027/01/28 21:43:50",
            "28.01.2027 21:43:50",
            "28/01/2027 21:43:50",
            "1/28/2027, 9:43:50 PM",
            "28-Jan-2027\u{a0}21:43:50",
        ] {
            let moment = "2027-01-28T21:43:50Z".parse().unwrap();
            assert_eq!(moments(text, Some(&TimeZone::UTC)), Ok(moment..=moment), "{text}");
        }
        for text in [
            "08/01/2027 09:43:50",
            "27/01/28 09:43:50",
            "2027-01-08",
            "46395.40544",
            "2027-01-08 09:43:50 CST",
        ] {
            assert!(moments(text, Some(&TimeZone::UTC)).is_err(), "{text}");
        }
    }

    #[test]
    fn a_zone_fills_in_only_what_is_missing_and_certain() {
        let berlin = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let read = |text| moments(text, Some(&berlin)).map(|it| format!("{} {}", it.start(), it.end()));
        assert_eq!(read("2027-07-08 11:43").unwrap(), "2027-07-08T09:43:00Z 2027-07-08T09:43:59.999Z");
        assert_eq!(read("2027-07-08 11:43:00 UTC").unwrap(), "2027-07-08T11:43:00Z 2027-07-08T11:43:00Z");
        for twice_or_never in ["2026-10-25 02:30:00", "2027-03-28 02:30:00"] {
            assert!(read(twice_or_never).is_err_and(|error| error.contains("clocks were changed")));
        }
        assert!(moments("2027-07-08 11:43:00", None).is_err_and(|error| error.contains("--zone")));
        assert_eq!(zone("-05:30").unwrap().to_offset(Timestamp::UNIX_EPOCH).seconds(), -19_800);
        assert!(["CET", "EST", "", "Nowhere/Town"].into_iter().all(|name| zone(name).is_err()));
    }

    #[test]
    fn a_time_without_seconds_is_a_whole_minute_and_one_without_minutes_is_refused() {
        let read = |text| {
            moments(text, Some(&TimeZone::UTC)).map(|it| it.end().duration_since(*it.start()).as_millis())
        };
        for text in [
            "20270131T1759Z",
            "2027-01-31 1759Z",
            "2027-01-31t1759+01:00:00",
            "31.01.2027 1759+0100",
            "2027-01-31T17:59+01:00[Europe/Berlin]",
            "1/31/2027 5:59 PM",
            "Sun, 31 Jan 2027 17:59 -0800 (PST)",
        ] {
            assert_eq!(read(text), Ok(59_999), "{text}");
        }
        for text in ["20270131T175900+01:00", "2027-01-31 17:59:00", "1801418340"] {
            assert_eq!(read(text), Ok(0), "{text}");
        }
        for text in ["2027-01-31T17Z", "20270131T17+01:00", "2027-01-31 17-15", "2027-01-31 17"] {
            assert!(read(text).is_err(), "{text}");
        }
    }

    #[test]
    fn the_end_of_a_stretch_is_not_taken_for_an_offset() {
        let read = |time, zone: Option<&TimeZone>| moments(&format!("2027-01-09{time}"), zone);
        for zone in [None, Some(&TimeZone::UTC)] {
            for time in [
                " 17:00-18:00",
                " 10:00-11:00",
                " 10:00-11",
                " 10:00:00-11:00",
                " 10:15:30-11:00",
                " 10:15:30-11",
                " 23:45:30-01:00",
                " 1000-1100",
                " 05:49:20-05:59:20",
                "T04:00:00-05:00:00",
                "T17:00-18",
            ] {
                assert!(read(time, zone).is_err(), "{time}");
            }
            for time in [
                "T10:00:00-11:00",
                " 10:00:00 -11:00",
                " 10:15:30-05:00",
                " 10:15:30.25-11:00",
                "T09:43-05:00",
                "T10:00:00.5-03:30",
                " 10:00-0500",
                " 10:00 -0500 (EST)",
                "T10:00Z",
                " 10:00 UTC",
            ] {
                assert!(read(time, zone).is_ok(), "{time}");
            }
        }
        for time in ["T10:00-11:00", " 10:00 -11:00"] {
            assert!(read(time, None).is_ok() && read(time, Some(&TimeZone::UTC)).is_err(), "{time}");
        }
        let western = zone("-0500").ok();
        assert!(read(" 04:00-05:00", western.as_ref()).is_err());
        assert!(read(" 04:15:30-05:00", western.as_ref()).is_ok());
    }

    #[test]
    fn what_could_be_another_moment_is_refused() {
        for text in [
            "",
            "2027-01-08 09:43:50",
            "2027-01-08 09:43:50 CST",
            "2027-01-08 09:43:50 UTC+1",
            "2027-01-08 09:43:50 +1:00",
            "2027-01-08 09:43:50 +1",
            "Fri, 08 Jan 2027 09:43:50 CET",
            "Sat, 08 Jan 2027 09:43:50 GMT",
            "08 Jan 27 09:43:50 GMT",
            "01/08/2027 09:43:50 UTC",
            "20270108",
            "2027-01-08 09:43:50 +0100 (UTC)",
            "2027-01-08 09:43:50 UTC (+01:00)",
            "2027-01-08 09:43:50 UTC (CET)",
            "2027-01-08 09:43:50 UTC (PM)",
            "2027-01-08 09:43:50 UTC (EDT)",
            "2027-01-08 09:43:50 UTC (GMT+01:00)",
            "2027-01-08 09:43:50 UTC (UTC+1)",
            "2027-01-08 09:43:50 +0000 (UTC +1)",
            "2027-01-08 09:43:50 +0000 (GMT \u{2212} 5)",
            "2027-01-08 09:43:50 +0000 (Berlin, UTC+01:00)",
            "2027-01-08 09:43:50 +0200 (AST)",
            "2027-01-08 09:43:50 +0200 (MSK+2)",
            "2027-01-08 09:43:50 +0200 (CET+1)",
            "2027-01-08 09:43:50 +0000 (EST+5)",
            "2027-01-08 09:43:50 +0500 (UTC +5.5)",
            "2027-01-08 09:43:50 +0500 (UTC-5)",
            "2027-01-08T09:43:50+01:00[Asia/Tokyo]",
            "20270108094350",
        ] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
