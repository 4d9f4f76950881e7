//! In every state, a segment from outside that fits no window changes nothing, prolongs nothing and does not pass.
//!
//! Only a bare acknowledgement may pass, as the challenge to a SYN that the subscriber has just sent and still waits on.

use keel_state::Record;
use keel_state::Side::{self, Inside, Outside};

use crate::rig::{Connection, OUT_OF_WINDOW, PASS};
use crate::wire::Tcp;

/// The numbers after the SYNs of the end that opens, and of the one that answers.
const OPENER: u32 = 1_000_001;
const ANSWERER: u32 = 5_000_001;
const FAR: u32 = 1 << 30;

/// A letter for each segment: a capital is the opener's. `S` is a SYN, `A` an acknowledgement, `D` data, `F` a FIN and `R` an RST.
const STORIES: [&str; 12] =
    ["SS", "Sr", "SR", "SsR", "Ssr", "SsSs", "SsASS", "SsAdASS", "SsADaSS", "SsAFfA", "SsAr", "SsADR"];

fn send(tcp: &mut Connection, side: Side, segment: Tcp) -> bool {
    PASS == if side == Inside { tcp.client(segment) } else { tcp.server(segment) }
}

fn after(story: &str, opener: Side) -> Connection {
    let mut tcp = Connection::new(match opener {
        Inside => "",
        Outside => "nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]",
    });
    let (first, mut next) = ([OPENER, ANSWERER], [OPENER, ANSWERER]);
    for letter in story.chars() {
        let from = usize::from(letter.is_lowercase());
        let (number, acknowledged) = (next[from], next[1 - from]);
        let (segment, len) = match letter {
            'S' => (Tcp::syn(OPENER - 1), 0),
            's' => (Tcp::syn(ANSWERER - 1).ack(first[0]), 0),
            'A' | 'a' => (Tcp::at(number).ack(acknowledged), 0),
            'D' | 'd' => (Tcp::at(number).ack(acknowledged).data(100), 100),
            'F' | 'f' => (Tcp::fin(number).ack(acknowledged), 1),
            'R' => (Tcp::rst(number), 0),
            _ => (Tcp::rst(number).ack(acknowledged), 0),
        };
        assert!(send(&mut tcp, [opener, opener.opposite()][from], segment), "{letter} of {story}");
        next[from] += len;
    }
    tcp
}

fn states() -> impl Iterator<Item = &'static str> {
    STORIES.into_iter().flat_map(|story| (1..=story.len()).map(|len| &story[..len]))
}

#[test]
fn a_blind_segment_has_no_effect_in_any_state() {
    let blind = [Tcp::at(FAR).data(1), Tcp::fin(FAR), Tcp::rst(FAR), Tcp::rst(0), Tcp::at(FAR), Tcp::at(0)];
    for (story, opener) in states().flat_map(|story| [(story, Inside), (story, Outside)]) {
        let mut tcp = after(story, opener);
        let waits = opener == Inside && (story == "S" || story.ends_with("SS") || story == "SsS");
        for (wait_s, is_recent) in [(1.0, true), (10.0, false)] {
            tcp.rig.wait(wait_s);
            for segment in blind.iter().map(|it| it.clone().ack(2 * FAR)) {
                let is_bare = segment.len == 0 && !segment.header.fin && !segment.header.rst;
                let (before, name) = (tcp.flow(), format!("{story} from {opener:?}: {segment:?}"));
                if is_bare && waits && is_recent {
                    assert_eq!(tcp.server(segment), PASS, "{name}");
                    let now = tcp.flow();
                    assert_eq!((now.deadline(), now.state_name()), (before.deadline(), before.state_name()));
                } else {
                    assert_eq!((tcp.server(segment), tcp.flow()), (OUT_OF_WINDOW, before), "{name}");
                }
            }
        }
    }
}

#[test]
fn an_rst_that_only_acknowledges_the_syn_does_not_pass_once_that_has_been_answered() {
    for story in states().filter(|it| it.starts_with("Ss") && *it != "SsS") {
        let mut tcp = after(story, Inside);
        let before = tcp.flow();
        assert_eq!(tcp.server(Tcp::rst(ANSWERER + FAR).ack(OPENER)), OUT_OF_WINDOW, "{story}");
        assert_eq!(tcp.flow(), before, "{story}");
    }
}

#[test]
fn nor_after_late_copies_of_that_syn_however_much_has_been_sent_since() {
    let mut tcp = after("SsA", Inside);
    for sent in (0..1_000_000).step_by(50_000) {
        assert_eq!(tcp.client(Tcp::at(OPENER + sent).ack(ANSWERER).data(50_000)), PASS);
        assert_eq!(tcp.server(Tcp::at(ANSWERER).ack(OPENER + sent + 50_000)), PASS);
        for _ in 0..2 {
            assert_eq!(tcp.client(Tcp::syn(OPENER - 1)), PASS);
            assert_eq!(tcp.server(Tcp::rst(ANSWERER + FAR).ack(OPENER)), OUT_OF_WINDOW, "after {sent} bytes");
        }
    }
    assert_eq!(tcp.state(), "established");
}

#[test]
fn a_syn_that_is_repeated_because_its_answer_was_lost_may_be_refused_for_ten_seconds() {
    let mut tcp = after("SsS", Inside);
    let deadline = tcp.flow().deadline();
    for (wait_s, due) in [(1.0, PASS), (10.0, OUT_OF_WINDOW)] {
        tcp.rig.wait(wait_s);
        assert_eq!(tcp.server(Tcp::rst(0).ack(OPENER)), due);
        assert_eq!((tcp.flow().deadline(), tcp.state()), (deadline, "opening"));
    }
}

#[test]
fn a_blind_syn_and_what_fits_it_do_not_prolong_an_unanswered_one() {
    let mut tcp = after("S", Inside);
    let deadline = tcp.flow().deadline();
    for segment in [Tcp::syn(FAR), Tcp::syn(FAR), Tcp::rst(FAR + 9), Tcp::rst(FAR + 1).ack(7)] {
        tcp.rig.wait(20.0);
        assert_eq!((tcp.server(segment), tcp.flow().deadline()), (PASS, deadline));
    }
}

#[test]
fn nor_does_the_subscribers_rst_to_a_blind_challenge() {
    let mut tcp = after("S", Inside);
    let deadline = tcp.flow().deadline();
    for due in [PASS, PASS, OUT_OF_WINDOW] {
        tcp.rig.wait(4.0);
        assert_eq!([tcp.server(Tcp::at(7).ack(FAR)), tcp.client(Tcp::rst(FAR))], [due, PASS]);
        assert_eq!(tcp.flow().deadline(), deadline);
    }
}

#[test]
fn a_caller_resets_an_older_connection_only_at_the_number_of_the_challenge() {
    let mut tcp = after("S", Outside);
    assert_eq!(tcp.client(Tcp::at(77).ack(FAR)), PASS);
    assert_eq!([FAR + 1, FAR].map(|number| tcp.server(Tcp::rst(number))), [OUT_OF_WINDOW, PASS]);
    assert_eq!(tcp.server(Tcp::syn(OPENER - 1)), PASS);
    assert_eq!(tcp.client(Tcp::syn(ANSWERER - 1).ack(OPENER)), PASS);
}

/// It is also the history of a client that has restarted with a lower number, and is refused.
#[test]
#[should_panic = "it hears nothing"]
fn open_bug_a_client_that_restarts_after_a_large_transfer_is_told_of_a_refusal() {
    let mut tcp = after("SsA", Inside);
    for sent in (0..1_000_000).step_by(50_000) {
        assert_eq!(tcp.client(Tcp::at(OPENER + sent).ack(ANSWERER).data(50_000)), PASS);
        assert_eq!(tcp.server(Tcp::at(ANSWERER).ack(OPENER + sent + 50_000)), PASS);
    }
    assert_eq!(tcp.client(Tcp::syn(OPENER + 1000)), PASS);
    assert_eq!(tcp.server(Tcp::rst(ANSWERER + FAR).ack(OPENER + 1001)), PASS, "it hears nothing");
}

#[test]
#[should_panic = "the RST passes"]
fn open_bug_the_refusal_of_a_late_syn_of_an_earlier_connection_must_fit_the_window() {
    let mut tcp = after("SsADa", Inside);
    assert_eq!(tcp.client(Tcp::syn(OPENER - 500_000)), PASS);
    assert_eq!(tcp.server(Tcp::rst(ANSWERER + FAR).ack(OPENER - 499_999)), OUT_OF_WINDOW, "the RST passes");
}

/// The record keeps 26 bits of the product of the SYN's number and a constant. This is that constant's inverse.
#[test]
#[should_panic = "a wrong answer passes"]
fn open_bug_only_the_exact_answer_to_a_syn_on_reused_ports_passes() {
    const STEP: u32 = 0x0e8b_2f51;
    for wrong in [(OPENER + FAR).wrapping_add(STEP), (OPENER + FAR).wrapping_sub(STEP)] {
        let mut tcp = after("SsADa", Inside);
        assert_eq!(tcp.client(Tcp::syn(OPENER + FAR - 1)), PASS);
        assert_eq!(tcp.server(Tcp::syn(ANSWERER + FAR).ack(wrong)), OUT_OF_WINDOW, "a wrong answer passes");
    }
}
