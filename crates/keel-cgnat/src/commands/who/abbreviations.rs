//! What the abbreviation of a time zone means. `CST` is three different ones, and a wrong guess names the wrong subscriber.

use std::collections::BTreeSet;

use jiff::civil::DateTime;
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};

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

/// What `name` stands for anywhere in the world, at that `time` or in the other half of the year.
pub(super) fn offsets_called(name: &str, time: Timestamp) -> Vec<Offset> {
    all_zones().flat_map(|zone| offsets_in(&zone, name, time)).collect()
}

/// Whether anybody calls that `offset` by this `name`.
pub(super) fn may_mean(name: &str, offset: Offset, time: Timestamp) -> bool {
    offsets_called(name, time).into_iter().chain(other_meanings(name)).any(|it| it == offset)
}

/// All that the writer of a `local` time may have meant by `name`: in the `given` zone if that has the name, and else anywhere.
///
/// People write `CET` in summer too. So a name that is out of season somewhere may also mean the time that is kept there.
pub(super) fn meanings(name: &str, local: DateTime, given: Option<&TimeZone>) -> BTreeSet<Offset> {
    let Ok(near) = Offset::UTC.to_timestamp(local) else { return BTreeSet::new() };
    let within = |zone: &TimeZone| {
        let kept = |named: Offset| named.to_timestamp(local).map_or(named, |time| zone.to_offset(time));
        Vec::from_iter(offsets_in(zone, name, near).into_iter().flat_map(|named| [named, kept(named)]))
    };
    match given.map(within).filter(|it| !it.is_empty()) {
        Some(offsets) => offsets.into_iter().collect(),
        None => all_zones().flat_map(|zone| within(&zone)).chain(other_meanings(name)).collect(),
    }
}

fn all_zones() -> impl Iterator<Item = TimeZone> {
    jiff::tz::db().available().filter_map(|it| TimeZone::get(it.as_str()).ok())
}

/// What one `zone` calls by this `name`, in any season around that `time`.
fn offsets_in(zone: &TimeZone, name: &str, time: Timestamp) -> Vec<Offset> {
    let seasons = [0, 91, 183, 274].map(|days| time.checked_sub(SignedDuration::from_hours(days * 24)));
    let infos = seasons.into_iter().flatten().map(|time| zone.to_offset_info(time));
    infos.filter(|it| it.abbreviation().eq_ignore_ascii_case(name)).map(|it| it.offset()).collect()
}

fn other_meanings(name: &str) -> impl Iterator<Item = Offset> {
    let meanings = OTHER_MEANINGS.iter().filter(move |(other, _)| other.eq_ignore_ascii_case(name));
    meanings.filter_map(|&(_, minutes)| Offset::from_seconds(minutes * 60).ok())
}
