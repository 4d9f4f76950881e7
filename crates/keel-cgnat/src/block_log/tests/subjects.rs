//! Questions by address alone, and by subscriber.

use super::*;
use crate::block_log::{Archive, Subject};

/// Each holder's host and first port, and the gap.
pub(super) fn ask(
    story: &Story,
    subject: Subject,
    minutes: RangeInclusive<u64>,
) -> (Vec<(u8, u16)>, Option<Gap>) {
    let archive = Archive::open(std::slice::from_ref(&story.root)).unwrap();
    let times = story.ms(*minutes.start())..=story.ms(*minutes.end());
    let Answer { holders, gap, .. } = match subject {
        Subject::Subscriber(address) => archive.survey(address, &times, calendar_ms(), None).unwrap().0,
        _ => {
            let searches = archive.locate(&[(subject, times.clone())]).remove(0).blocks.into_iter();
            let excerpt = Excerpt::of_port(searches.map(|search| archive.search(search, &times).unwrap()));
            Answer::of_blocks(excerpt, &times, calendar_ms())
        }
    };
    (holders.iter().map(|it| (it.subscriber.id().to_bits() as u8, it.first_port)).collect(), gap)
}

fn address() -> Subject {
    "198.18.0.1".parse().unwrap()
}

fn subscriber(host: u8) -> Subject {
    Subject::Subscriber([100, 64, 0, host].into())
}

#[test]
fn a_whole_log_names_everyone_on_an_address_and_every_block_of_a_subscriber() {
    let story = Story::new("subjects");
    story.store("a", |minute, _| minute < 215);
    story.store("b", |minute, _| minute > 205);
    for (subject, minutes, holders) in [
        (address(), 4..=4, vec![]),
        (address(), 205..=205, vec![(1, BUSY), (2, CHANGING)]),
        (address(), 215..=215, vec![(1, BUSY)]),
        (address(), 100..=300, vec![(1, BUSY), (2, CHANGING), (3, CHANGING)]),
        (subscriber(1), 183..=183, vec![(1, BUSY)]),
        (subscriber(2), 205..=225, vec![(2, CHANGING)]),
        (subscriber(2), 225..=225, vec![]),
        (subscriber(3), 205..=205, vec![]),
        (subscriber(10), 205..=205, vec![]),
    ] {
        assert_eq!(ask(&story, subject, minutes.clone()), (holders, None), "{subject} {minutes:?}");
    }
}

/// The block that is known is proven, since it comes up before and after.
#[test]
fn a_hole_may_hide_a_whole_holding_of_another_block() {
    let story = Story::new("subjects-hole");
    story.store("a", |minute, happening| happening.is_none() || !(200..=230).contains(&minute));
    assert_eq!(story.ask(&["a"], BUSY, 205..=205), (vec![1], vec![], None));
    for subject in [address(), subscriber(1)] {
        assert_eq!(ask(&story, subject, 205..=205), (vec![(1, BUSY)], Some(Gap::Missing(1))));
    }
}

#[test]
fn an_address_of_nat64s_well_known_prefix_is_not_taken_for_a_realms() {
    assert!(Subject::subscriber("64:ff9b::808:808").is_err_and(|why| why.contains("no subscriber")));
    assert_eq!(Subject::subscriber("100.64.0.7%6619035").unwrap().to_string(), "100.64.0.7%6619035");
}

#[test]
fn many_searches_find_what_each_would_alone() {
    let story = Story::new("together");
    story.store("a", |minute, _| minute != 125);
    story.edit("a", 200, |text| text.replacen("checkpoint", "checkpoinT", 1));
    let (files, mut subjects) = (story.files("a"), Vec::new());
    for minute in [0, 7, 205, 205, 225, 359, 2000] {
        let ports = [BUSY, BUSY + 1, CHANGING, UNUSED].map(|it| format!("198.18.0.1:{it}").parse().unwrap());
        let others =
            [address(), "198.18.0.11:1024".parse().unwrap(), subscriber(1), subscriber(2), subscriber(21)];
        subjects.extend(ports.into_iter().chain(others).map(|it| (it, story.ms(minute)..=story.ms(minute))));
    }
    let mut searches = Vec::new();
    for (subject, located) in subjects.iter().zip(files.locate(&subjects)) {
        assert_eq!(located.blocks, files.locate(std::slice::from_ref(subject))[0].blocks, "{subject:?}");
        searches.extend(located.blocks.into_iter().map(|it| (it, subject.1.clone())));
    }
    assert!(searches.len() > 30);
    for ((search, times), found) in searches.iter().zip(files.search_all(&searches).unwrap()) {
        assert_eq!(
            format!("{found:?}"),
            format!("{:?}", files.search(*search, times).unwrap()),
            "{search:?}"
        );
    }
}

/// A pipe gives its lines only once.
#[test]
fn many_searches_read_each_file_once() {
    let story = Story::new("once");
    story.store("a", |_, _| true);
    let files = story.files("a");
    let path = files.path(story.ms(205) / (60 * MINUTE_MS), SHARD);
    let lines = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    std::thread::spawn(move || fs::write(path, lines));
    let searches = [(CHANGING, 205), (CHANGING, 225), (BUSY, 300)];
    let searches = searches.map(|(port, minute)| (block(port).into(), story.ms(minute)..=story.ms(minute)));
    for (((_, times), found), host) in
        searches.iter().zip(files.search_all(&searches).unwrap()).zip([2, 3, 1])
    {
        let Answer { holders, gap, .. } = Answer::new(&found, times, calendar_ms());
        assert_eq!((holders[0].subscriber, gap, found.damage), ([100, 64, 0, host].into(), None, vec![]));
    }
}
