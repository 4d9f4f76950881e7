//! A moment whose parts stand in any order, as `date` and logs print it. Every word must have exactly one meaning.

use std::collections::BTreeSet;

use jiff::Timestamp;
use jiff::civil::{Date, DateTime, Time};
use jiff::fmt::strtime;
use jiff::tz::{Offset, TimeZone};

use super::abbreviations::{may_mean, meanings};

pub(super) const UNREADABLE: &str = "write a date with its year, a time and a zone, such as 2027-01-01T09:30:00Z or \
                                     \"2027-01-01 10:30:00 +0100\"; or seconds since 1970";
const UNSURE_ZONE: &str = "its zone's abbreviation has several meanings, or is not in season; write an offset such as -0600, \
                           or name the place with --zone";
/// In bytes. No time is longer, and a cell of a file may be.
const LONGEST: usize = 200;
/// Those that are one word. A date is taken only if all that fit agree.
const DATES: [&str; 10] = [
    "%Y-%m-%d", "%Y/%m/%d", "%Y-%b-%d", "%d.%m.%Y", "%d-%b-%Y", "%d/%b/%Y", "%d/%m/%Y", "%m/%d/%Y",
    "%d-%m-%Y", "%m-%d-%Y",
];

/// The names of the months from January, and of the days from Sunday, each short and long.
struct Language {
    months: [&'static [&'static str]; 2],
    weekdays: [&'static [&'static str]; 2],
}

macro_rules! languages {
    ($($locale:ident)*) => {
        &[$({
            use pure_rust_locales::$locale::LC_TIME::{ABDAY, ABMON, DAY, MON};
            Language { months: [ABMON, MON], weekdays: [ABDAY, DAY] }
        }),*]
    };
}

/// As the C library has them.
const LANGUAGES: &[Language] = languages!(
    en_US bg_BG cs_CZ da_DK de_AT de_DE el_GR es_ES fi_FI fr_FR hr_HR hu_HU id_ID it_IT nb_NO nl_NL pl_PL pt_BR ro_RO ru_RU sk_SK
    sv_SE tr_TR uk_UA
);

/// The smallest unit that a time names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Precision {
    Hour,
    Minute,
    Second,
}

/// The words of a text, by kind. A moment has at most one of each, but for the names.
#[derive(Default)]
struct Parts<'a> {
    dates: Vec<Date>,
    years: Vec<i16>,
    days: Vec<i8>,
    clocks: Vec<&'a str>,
    /// `AM` or `PM`.
    halves: Vec<&'static str>,
    /// Go prints one twice where the zone has no abbreviation.
    offsets: BTreeSet<Offset>,
    /// Of the month, the day of the week and the zone, in lower case.
    names: Vec<String>,
    /// How many of those come before the time of day.
    early_names: usize,
}

impl<'a> Parts<'a> {
    fn add(&mut self, word: &'a str) -> Result<(), &'static str> {
        let word = word.trim_end_matches([',', '.']);
        let name = word.to_lowercase();
        let digits = word.len() - word.trim_start_matches(|it: char| it.is_ascii_digit()).len();
        let (number, suffix) = word.split_at(digits);
        match &*name {
            "" | "at" => {}
            "am" | "a.m" => self.halves.push("AM"),
            "pm" | "p.m" => self.halves.push("PM"),
            _ if word.contains(['+', '-']) && digits == 0 => {
                _ = self.offsets.insert(offset(&name).ok_or(UNREADABLE)?)
            }
            _ if digits == 0 => self.names.push(name),
            _ if digits == 4 && suffix.is_empty() => self.years.extend(number.parse::<i16>()),
            _ if digits <= 2 && ["", "st", "nd", "rd", "th"].contains(&suffix) => {
                self.days.extend(number.parse::<i8>())
            }
            _ if digits <= 2 && suffix.starts_with(':') => {
                let rest = word.trim_start_matches(|it: char| it.is_ascii_digit() || ":.,".contains(it));
                self.clocks.push(&word[..word.len() - rest.len()]);
                self.early_names = self.names.len();
                self.add(rest)?;
            }
            _ => {
                let (day, rest) = split_date(word)?;
                self.dates.push(day);
                self.add(rest)?;
            }
        }
        Ok(())
    }

    fn time(&self) -> Option<(Time, Precision)> {
        let [clock] = self.clocks[..] else { return None };
        let (seconds, precision) = match clock.matches(':').count() {
            1 => ("", Precision::Minute),
            _ => (":%S%.f", Precision::Second),
        };
        let (format, text) = match self.halves[..] {
            [] => (format!("%H:%M{seconds}"), clock.to_owned()),
            [half] => (format!("%I:%M{seconds} %p"), format!("{clock} {half}")),
            _ => return None,
        };
        Some((Time::strptime(format, text.replace(',', ".")).ok()?, precision))
    }

    /// Each date that it is in some language, with the name that is then left for the zone.
    fn readings(&self) -> BTreeSet<(Date, Option<&str>)> {
        let dates = match (&self.dates[..], &self.years[..], &self.days[..]) {
            (&[date], [], []) => vec![date],
            ([], &[year], &[day]) => (1..=12).filter_map(|month| Date::new(year, month, day).ok()).collect(),
            _ => Vec::new(),
        };
        let read = |language: &Language, date: Date| {
            let months = language.months.map(|list| list[date.month() as usize - 1]);
            let month = match self.dates[..] {
                [] => Some(self.names.iter().rposition(|name| is_one_of(months, name))?),
                _ => None,
            };
            // What only follows the time is a zone or a half of the day, though some language may call a day so.
            let weekdays =
                language.weekdays.map(|list| list[date.weekday().to_sunday_zero_offset() as usize]);
            let weekday = (0..self.early_names.max(month.unwrap_or(0)))
                .find(|&at| Some(at) != month && is_one_of(weekdays, &self.names[at]));
            let mut rest = (0..self.names.len()).filter(|&at| ![month, weekday].contains(&Some(at)));
            let zone = rest.next().map(|at| &*self.names[at]);
            rest.next().is_none().then_some((date, zone))
        };
        LANGUAGES.iter().flat_map(|language| dates.iter().filter_map(|&date| read(language, date))).collect()
    }

    /// That of a `local` time, if `name` is what is left for the zone.
    fn offset(
        &self,
        local: DateTime,
        name: Option<&str>,
        given: Option<&TimeZone>,
    ) -> Result<Offset, &'static str> {
        let (mut offsets, time) =
            (self.offsets.clone(), Offset::UTC.to_timestamp(local).or(Err(UNREADABLE))?);
        match (name, self.offsets.first()) {
            (None, _) => {}
            (Some(name), _) if is_utc(name) => _ = offsets.insert(Offset::UTC),
            (Some(name), Some(&offset)) => offsets.retain(|_| may_mean(name, offset, time)),
            (Some(name), None) => offsets = meanings(name, local, given),
        }
        match Vec::from_iter(offsets)[..] {
            [offset] => Ok(offset),
            [_, ..] if self.offsets.is_empty() => Err(UNSURE_ZONE),
            _ => Err(UNREADABLE),
        }
    }
}

/// The moment, and the offset that it was written in. The zone that is `given` only says what an abbreviation means.
pub(super) fn read(
    text: &str,
    given: Option<&TimeZone>,
) -> Result<(Timestamp, Precision, Offset), &'static str> {
    let mut parts = Parts::default();
    (text.len() <= LONGEST).then_some(()).ok_or(UNREADABLE)?;
    text.split_whitespace().try_for_each(|word| parts.add(word))?;
    let (time, precision) = parts.time().ok_or(UNREADABLE)?;
    let (mut moments, mut fault) = (BTreeSet::new(), UNREADABLE);
    for (date, name) in parts.readings() {
        let local = date.to_datetime(time);
        match parts.offset(local, name, given) {
            Ok(offset) => moments.extend(offset.to_timestamp(local).map(|it| (it, offset))),
            Err(UNREADABLE) => {}
            Err(why) => fault = why,
        }
    }
    match Vec::from_iter(moments)[..] {
        [] => Err(fault),
        [(moment, offset)] => Ok((moment, precision, offset)),
        _ => Err("its month's name has several meanings; write the date as in 2027-01-31"),
    }
}

fn is_one_of(forms: [&str; 2], name: &str) -> bool {
    forms.iter().any(|form| form.trim().trim_end_matches('.').to_lowercase() == name)
}

pub(super) fn is_utc(name: &str) -> bool {
    ["UTC", "GMT", "UT", "Z"].iter().any(|it| it.eq_ignore_ascii_case(name))
}

/// `None` if `word` is no date.
pub(super) fn date(word: &str) -> Result<Option<Date>, &'static str> {
    let read = |format| Date::strptime(format, word).ok();
    let mut dates = DATES.into_iter().filter_map(read).filter(|date| date.year() >= 1970);
    match dates.next() {
        Some(date) if dates.any(|other| other != date) => {
            Err("its day and its month could be either way round; write the date as in 2027-01-31")
        }
        first => Ok(first),
    }
}

/// The date that `word` begins with, and any time of day that is joined to it, as in `08/Jan/2027:10:43:50`.
fn split_date(word: &str) -> Result<(Date, &str), &'static str> {
    let joints = word.match_indices([':', 'T', 't', '-', '_']).map(|(at, _)| (&word[..at], &word[at + 1..]));
    let mut splits = joints.chain([(word, "")]);
    splits.find_map(|(start, rest)| Some(date(start).transpose()?.map(|it| (it, rest)))).ok_or(UNREADABLE)?
}

/// Reads `+01`, `+0100`, `+01:00` and `GMT+0100`. In `UTC+1` the sign may be either way round, since POSIX counts to the west.
fn offset(word: &str) -> Option<Offset> {
    let (base, signed) = word.split_at(word.find(['+', '-'])?);
    let signed = match signed.replace(':', "") {
        hours if hours.len() == 3 && base.is_empty() => hours + "00",
        whole if whole.len() == 5 && (base.is_empty() || is_utc(base)) => whole,
        _ => return None,
    };
    strtime::parse("%z", signed).ok()?.offset()
}
