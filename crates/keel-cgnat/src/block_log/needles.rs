//! Finds which of many searches an event's line may be about, without parsing it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use keel_functions::Realm;
use memchr::memmem::Finder;
use memchr::{memchr_iter, memchr2_iter};

use super::{Block, Search, Subject};

/// A needle is text that every event about its subject has. It begins with one of these fields, and ends at a comma or a colon.
const ADDRESS: &str = r#""address":""#;
const SUBSCRIBER: &str = r#""subscriber":""#;

pub(super) struct Needles([Field; 2]);

struct Field {
    name: Finder<'static>,
    /// By what follows the name, the places of those who seek it.
    sought: BTreeMap<Vec<u8>, Vec<usize>>,
}

impl Needles {
    pub fn of_subjects(subjects: &[Subject]) -> Self {
        Self::new(subjects.iter().copied().map(needle))
    }

    pub fn of_searches(searches: &[Search]) -> Self {
        Self::new(searches.iter().map(|search| match *search {
            Search::Block(Block { address, ports: [first, last], .. }) => {
                (0, format!(r#"{address}","first_port":{first},"last_port":{last},"#))
            }
            Search::Address(_, address) => needle(Subject::Address(address)),
            Search::Subscriber(_, address) => needle(Subject::Subscriber(address)),
        }))
    }

    fn new(needles: impl Iterator<Item = (usize, String)>) -> Self {
        let mut fields =
            [ADDRESS, SUBSCRIBER].map(|it| Field { name: Finder::new(it), sought: BTreeMap::new() });
        for (place, (field, text)) in needles.enumerate() {
            fields[field].sought.entry(text.into_bytes()).or_default().push(place);
        }
        Self(fields)
    }

    /// The places of those whose needle the `line` has.
    pub fn find(&self, line: &[u8]) -> Vec<usize> {
        let ([address, subscriber], mut places) = (&self.0, Vec::new());
        if let Some(rest) = address.in_line(line) {
            address.look_up(rest, memchr_iter(b',', rest).step_by(2).take(2), &mut places);
        }
        if let Some(rest) = subscriber.in_line(line) {
            subscriber.look_up(rest, memchr2_iter(b',', b':', rest).take(1), &mut places);
        }
        places
    }
}

impl Field {
    /// What follows its name, if anybody seeks that.
    fn in_line<'a>(&self, line: &'a [u8]) -> Option<&'a [u8]> {
        self.sought
            .first_key_value()
            .and_then(|_| Some(&line[self.name.find(line)? + self.name.needle().len()..]))
    }

    fn look_up(&self, rest: &[u8], ends: impl Iterator<Item = usize>, places: &mut Vec<usize>) {
        places.extend(ends.filter_map(|end| self.sought.get(&rest[..=end])).flatten());
    }
}

/// The place of its field, and what follows that field's name.
fn needle(subject: Subject) -> (usize, String) {
    match subject {
        Subject::Port(external) => needle(Subject::Address(*external.ip())),
        Subject::Address(address) => (0, format!(r#"{address}","#)),
        // Only the event says how long the prefix was.
        Subject::Subscriber(address @ IpAddr::V6(it)) if Realm::behind(address).is_none() => {
            (1, format!("{:x}:", it.segments()[0]))
        }
        Subject::Subscriber(_) => (1, format!(r#"{subject}","#)),
    }
}
