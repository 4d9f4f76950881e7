//! Every setting that `keel apply` takes, changed together under flows of every kind and through failovers.
//!
//! A seed makes one `story`. That changes a `draft` of the settings and sends `packet`s through a `cluster`. The `judge` says what
//! the manual allows for each, and reads the settings only through `terms`. Neither of those two asks the code that is tested.
//!
//! `KEEL_SEEDS=5000..90000` runs other seeds, and `KEEL_SEEDS=17` prints that one's story. Each is told in both formats, and once more with faults
//! after which flows sleep.

mod cluster;
mod draft;
#[allow(dead_code)]
#[path = "../middlebox/ipv6/packets.rs"]
mod ipv6;
mod judge;
mod meanwhile;
mod packet;
#[allow(dead_code)]
#[path = "../middlebox/rig.rs"]
mod rig;
mod story;
mod terms;
#[allow(dead_code)]
#[path = "../middlebox/wire.rs"]
mod wire;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use keel_state::Formats;
use story::Story;

const SEEDS: Range<u64> = 0..100;
/// A quarter of the 16 kB at which a transaction is refused.
const MOST_BYTES: usize = 4096;
/// What the usual seeds must come to, or they show too little.
const OCCASIONS: &[&str] = &[
    "IPv4 Forwarded from Inside",
    "IPv4 Forwarded from Outside",
    "IPv4 Untranslated from Outside",
    "IPv6 Untranslated from Outside",
    "NAT64 Shared(AddressDependent) from Outside",
    "DS-Lite Shared(EndpointIndependent) from Outside",
    "realm tunnel from Inside",
    "Closed connection replaced from Outside",
    "Open connection replaced from Inside",
    "hairpin",
    "--rejudge ends flows",
    "release",
    "a port in its range",
    "overflow",
    "FTP opens a port",
    "an FTP server calls",
    "a lease",
    "PCP is turned off",
    "--rejudge ends a lease",
    "PEER prolongs a flow",
    "PEER wakes a flow",
    "a run is Released",
    "a subscriber follows its address",
    "a moving subscriber is called",
    "a Stop ends flows",
    "a Start ends flows",
    "a repeated Stop",
    "strays make room",
    "failover",
    "new backup",
    "sleep",
    "a sleeper wakes",
    "told of Some(Rejected)",
    "Quota",
    "RateLimit",
    "TableFull",
    "TunnelTaken",
];

fn chosen_seeds() -> Option<Range<u64>> {
    let text = std::env::var("KEEL_SEEDS").ok()?;
    let number = |text: &str| text.parse().expect("KEEL_SEEDS is a number, or a range such as 0..1000");
    Some(match text.split_once("..") {
        Some((first, end)) => number(first)..number(end),
        None => number(&text)..number(&text) + 1,
    })
}

#[test]
fn any_settings_change_under_any_flows_as_the_manual_says() {
    let seeds = chosen_seeds().unwrap_or(SEEDS);
    let (mut failed, mut seen, mut largest) = (Vec::new(), BTreeMap::<String, usize>::new(), 0);
    let mut tally = judge::Tally::new();
    let Formats { oldest, newest } = Formats::RUNTIME;
    let ways = [(oldest, false), (newest, false), (newest, true)];
    for (seed, (format, has_faults)) in seeds.clone().flat_map(|seed| ways.map(|way| (seed, way))) {
        let told = catch_unwind(|| {
            let mut story = Story::new(seed, format, seeds.end - seeds.start == 1);
            story.has_faults = has_faults;
            let (occasions, counts, bytes) = story.tell();
            assert!(bytes <= MOST_BYTES, "one packet or command wrote {bytes} bytes");
            (occasions, counts, bytes)
        });
        let Ok((occasions, counts, bytes)) = told else {
            eprintln!("To replay: KEEL_SEEDS={seed} cargo test --profile quick --workspace --test together");
            failed.push((seed, format.runtime, has_faults));
            continue;
        };
        occasions.into_iter().for_each(|it| *seen.entry(it).or_default() += 1);
        for (question, [known, open]) in counts {
            let sums = tally.entry(question).or_default();
            *sums = [sums[0] + known, sums[1] + open];
        }
        largest = largest.max(bytes);
    }
    println!("Stories with each occasion: {seen:#?}\nThe largest write had {largest} bytes.");
    println!("Answers that the judge knew, and that it left open: {tally:?}");
    assert!(failed.is_empty(), "{} stories failed, by seed, format and faults: {failed:?}", failed.len());
    if seeds == SEEDS {
        let wanted = OCCASIONS.iter().map(|it| it.to_string()).chain(draft::keys());
        assert_eq!(Vec::from_iter(wanted.filter(|it| !seen.contains_key(it))), [""; 0], "no story had these");
        assert!(tally.values().all(|[known, open]| known > open), "the judge has excused most: {tally:?}");
    }
}
