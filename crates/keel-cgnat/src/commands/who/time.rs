//! A moment, as the logs and letters that an operator copies it from have it.

use std::ops::RangeInclusive;

use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp, ZonedDateTime};

use super::abbreviations::{may_mean, offsets_called};
use super::words::{self, Precision};

/// Of seconds since 1970, from 2001 to 2286.
const EPOCH_DIGITS: usize = 10;
/// All the moments that `text` may stand for: without seconds, that is a whole minute. `zone` is for a text that names none.
pub(crate) fn moments(
    text: &str,
    zone: Option<&TimeZone>,
) -> Result<RangeInclusive<Timestamp>, &'static str> {
    let text = text.trim();
    let text = text.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(text);
    let (first, precision) = parse(text, zone).or_else(|error| {
        let (as_if_utc, precision) = parse(&format!("{text} +00:00"), None).map_err(|_| error)?;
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

/// Whether what was read as the offset of `moment` may be the end of a stretch, as in `10:00-11:00`.
fn may_be_stretch(text: &str, moment: Timestamp, given: Option<&TimeZone>) -> bool {
    let is_of_time = |letter: char| letter.is_ascii_digit() || ":.".contains(letter);
    let Some((before, after)) = text.rsplit_once('-') else { return false };
    let (date, end) = (
        before.trim_end().trim_end_matches(is_of_time),
        after.split(|it| !is_of_time(it)).next().unwrap_or(""),
    );
    let start = &before.trim_end()[date.len()..];
    if start.len() < 4 || end.is_empty() || date.is_empty() || date.ends_with('/') {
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
pub(crate) fn zone(text: &str) -> Result<TimeZone, &'static str> {
    let by_offset = || {
        let (midnight, _) = parse(&format!("1970-01-02 00:00:00 {text}"), None).ok()?;
        Some(Offset::from_seconds(86_400 - midnight.as_second() as i32).ok()?.to_time_zone())
    };
    let zone = match text.trim() {
        name if name.contains('/') => TimeZone::get(name).ok(),
        name if words::is_utc(name) => Some(TimeZone::UTC),
        offset => offset.contains(['+', '-']).then(by_offset).flatten(),
    };
    zone.ok_or(
        "write UTC, an offset such as +0100, or a name that the package tzdata has, such as Europe/Berlin",
    )
}

/// A zone is needed. The one that is `given` only says what an abbreviation means.
fn parse(text: &str, given: Option<&TimeZone>) -> Result<(Timestamp, Precision), &'static str> {
    let text = &*with_iso_date(text)?;
    // Mail names the zone once more, as in `+0100 (CET)`.
    let remarked = text.strip_suffix(')').and_then(|it| it.rsplit_once(" ("));
    let time = match remarked.and_then(|(time, remark)| Some((words::read(time, given).ok()?, remark))) {
        Some(((time, precision, offset), remark)) if !contradicts(remark, offset, time) => (time, precision),
        Some(_) => return Err("its offset does not go with what is in brackets; keep only the right offset"),
        None => match iso_8601(text).or_else(|| Some((since_1970(text)?, Precision::Second))) {
            Some(time) => time,
            None => words::read(text, given).map(|(time, precision, _)| (time, precision))?,
        },
    };
    (time.0 >= Timestamp::UNIX_EPOCH).then_some(time).ok_or(words::UNREADABLE)
}

/// Whether `remark` shows that `offset` may be wrong. One that names no known zone is only a comment (RFC 5322, section 3.2.2).
fn contradicts(remark: &str, offset: Offset, time: Timestamp) -> bool {
    let name = &*remark.trim().to_ascii_uppercase().replace(['\u{2212}', '\u{2013}'], "-");
    if let Ok(zone) = zone(name) {
        return zone.to_offset(time) != offset;
    }
    let is_unlike = |name: &str| {
        matches!(name, "AM" | "PM") || !offsets_called(name, time).is_empty() && !may_mean(name, offset, time)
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
    Ok(words::date(first_word.trim_end_matches(','))?
        .map_or(text.to_owned(), |date| format!("{date} {rest}")))
}

/// In seconds, or in the smaller units that programs count in.
fn since_1970(text: &str) -> Option<Timestamp> {
    let number = text.strip_prefix('@').unwrap_or(text);
    let unit = match number.split('.').next()?.len().checked_sub(EPOCH_DIGITS)? {
        0 => "s",
        // A long number that begins with a year is a date without its dashes.
        _ if number.starts_with("20") => return None,
        3 => "ms",
        6 => "us",
        9 => "ns",
        _ => return None,
    };
    Timestamp::from_duration(format!("{number}{unit}").parse::<SignedDuration>().ok()?).ok()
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
            assert_eq!(moments(text, None), Ok(moment..=moment), "{text}");
        }
        assert_eq!(parse("1799401430.25", None).map(|it| it.0.subsec_millisecond()), Ok(250));
    }

    #[test]
    fn what_date_and_common_logs_print_is_read() {
        let second = |text, zone| moments(text, zone).map(|it| it.start().as_second());
        for text in [
            // `date`, by locale and zone.
            "Thu Jan 28 09:43:50 PM UTC 2027",
            "Thu 28 Jan 2027 09:43:50 PM UTC",
            "Thu 28 Jan 21:43:50 GMT 2027",
            "Thursday 28 January 2027 09:43:50 pm UTC",
            "Thu Jan 28 06:43:50 PM -03 2027",
            "Fri Jan 29 03:28:50 +0545 2027",
            "Fri Jan 29 06:43:50 AM JST 2027",
            "Fri Jan 29 12:43:50 AM MSK 2027",
            "Do 28. Jan 22:43:50 CET 2027",
            "jeu. 28 janv. 2027 22:43:50 CET",
            "jue 28 ene 2027 22:43:50 CET",
            "qui 28 jan 2027 18:43:50 -03",
            "czw, 28 sty 2027, 22:43:50 CET",
            "Пт 29 янв 2027 00:43:50 MSK",
            "2027-01-28T21:43:50,123456789+00:00",
            "2027-01-28 22:43:50.123456789+01:00",
            "1801172630123",
            "1801172630123456789",
            // systemd, git, Go, JavaScript, Wireshark, routers and letters.
            "Thu 2027-01-28 22:43:50 CET",
            "Thu Jan 28 16:43:50 2027 -0500",
            "2027-01-28 15:43:50.123 -0600 CST",
            "2027-01-28 18:43:50 -0300 -03",
            "Thu Jan 28 2027 22:43:50 GMT+0100 (Central European Standard Time)",
            "Jan 28, 2027 22:43:50.123456789 CET",
            "Jan 28 2027 21:43:50.123 UTC",
            "21:43:50.123 UTC Thu Jan 28 2027",
            "January 28th, 2027 at 9:43:50PM UTC",
        ] {
            assert_eq!(second(text, None), Ok(1_801_172_630), "{text}");
        }
        let chicago = TimeZone::posix("CST6CDT,M3.2.0,M11.1.0").unwrap();
        for text in [
            "Thu Jan 28 03:43:50 PM CST 2027",
            // Apache's and nginx's errors, HAProxy, BIND, Python, Suricata and PowerShell.
            "[Thu Jan 28 15:43:50.123456 2027]",
            "2027/01/28 15:43:50",
            "[28/Jan/2027:15:43:50.123]",
            "28-Jan-2027 15:43:50.123",
            "2027-01-28 15:43:50,123",
            "01/28/2027-15:43:50.123456",
            "Thursday, January 28, 2027 3:43:50 PM",
        ] {
            assert_eq!(second(text, Some(&chicago)), Ok(1_801_172_630), "{text}");
        }
        let [early, late] = ["Sun Nov  1 01:30:00 CDT 2026", "Sun Nov  1 01:30:00 CST 2026"]
            .map(|text| second(text, Some(&chicago)).unwrap());
        assert_eq!(late - early, 3600);
        assert_eq!(second("mar 09 mar 2027 10:00:00 UTC", None), second("2027-03-09T10:00:00Z", None));
        assert!(second("Wed Jul 28 15:43:50 CST 2027", Some(&chicago)).is_err());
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
            "Thu, 08 Jul 2027 09:43:50 CET",
            "Fri, 08 Jan 2027 09:43:50 CEST",
            "Fri Jan  8 09:43:50 EST 2027",
            "Fri Jan  8 09:43:50 IST 2027",
            "Fri Jan  8 09:43:50 +0100 UTC 2027",
            "Fri Jan  8 09:43:50 +0100 +0200 2027",
            "Fri Jan  8 13:43:50 AM UTC 2027",
            "Fri Jan  8 09:43:50 AM PM UTC 2027",
            "Fri Jan  8 09:43:50 10:43:50 UTC 2027",
            "Jan  8 09:43:50 UTC",
            "Jan 8 9 2027 09:43:50 UTC",
            "Jan 8-9 2027 09:43:50 UTC",
            "Jan Feb 8 2027 09:43:50 UTC",
            "8 Jan 2027 09:43:50 nachm. +0100",
            "8 listopad 2027 09:43:50 UTC",
            "before 8 Jan 2027 09:43:50 UTC",
            "2027010809435012",
            "2027-01-08 09:43:50 P +0100",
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
            assert!(moments(text, None).is_err(), "{text}");
        }
    }
}
