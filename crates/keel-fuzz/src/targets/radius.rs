//! Accounting messages, from the datagram to the session's record and the flows that it ends.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use keel_functions::{Flow, Obstacle, Plan, Wide};
use keel_state::{ShardId, Side};

use crate::rigs::middlebox::{self, CLIENT};
use crate::script::{script, steps};

const CALENDAR_MS: u64 = 1_800_000_000_000;
const OPEN_FIRST: u8 = 1;
const THEN_TAKE_OVER: u8 = 2;
/// The rest of a step's first byte is the seconds that pass after it.
const SECONDS_SHIFT: u8 = 2;

static PLAN: LazyLock<Arc<Plan>> = LazyLock::new(|| {
    let text = "subscribers = { prefixes = ['100.64.0.0/10'], max = 4, max_sessions = 4, realms = [{ id = 300, prefixes = ['100.64.0.0/24'] }] }
        flows.max = 12
        nat.pool = ['198.18.0.1']
        ipv6 = { icmp_source = '2001:db8::1', prefixes = [{ prefix = '2001:db8:100::/40', subscriber_length = 56 }] }";
    Arc::new(Plan::new(toml::from_str(text).expect("the settings parse"), 1).expect("the settings are valid"))
});

pub fn run(input: &[u8]) {
    let (mut pair, mut now_ms) = (middlebox::pair::<Wide>(&PLAN, 1), CALENDAR_MS);
    for (choice, datagram) in steps(input) {
        if choice & OPEN_FIRST != 0 {
            pair.send(Side::Inside, &middlebox::udp(CLIENT));
        }
        for (subscriber, report) in keel_cgnat::rehearse_radius(&PLAN, datagram, now_ms) {
            let before = middlebox::records(&pair);
            let is_theirs = |it: &&Flow<Wide>| it.is_flow() && it.subscriber() == subscriber.id();
            pair.transact(ShardId(0), |function, state| {
                function.set_calendar(now_ms);
                if let Err(Obstacle::Flows(former)) =
                    function.note_session(state, subscriber, &[report], None)
                {
                    let mut handover = keel_functions::Handover::new(subscriber.id(), former);
                    while !handover.is_done() {
                        function.hand_over(state, &mut handover).expect("the table has groups");
                    }
                    let stored = function.note_session(state, subscriber, &[report], Some(handover.ended()));
                    assert!(stored.is_ok(), "its flows have ended, and it is not stored");
                }
            });
            let after = middlebox::records(&pair);
            let mut others = before.iter().filter(|it| it.is_flow() && !is_theirs(it));
            assert!(others.all(|it| after.contains(it)), "another subscriber's flow has changed");
            assert!(after.iter().filter(|it| it.is_session()).count() <= PLAN.sessions_per_shard());
        }
        if choice & THEN_TAKE_OVER != 0 {
            pair.take_over();
        }
        let seconds = u64::from(choice >> SECONDS_SHIFT);
        pair.advance(Duration::from_secs(seconds));
        now_ms += 1000 * seconds;
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let stamp = ((CALENDAR_MS / 1000) as u32).to_be_bytes();
    let request = |status: u8, customer: u8, more: &[(u8, &[u8])]| {
        let usual: [(u8, &[u8]); 4] =
            [(40, &[0, 0, 0, status]), (1, &[customer]), (44, &[customer]), (8, &CLIENT.ip().octets())];
        let attribute = |&(kind, value): &(u8, &[u8])| [&[kind, value.len() as u8 + 2], value].concat();
        let attributes = Vec::from_iter(usual.iter().chain(more).flat_map(attribute));
        [&[4, customer, 0, 20 + attributes.len() as u8][..], &[0; 16], &attributes].concat()
    };
    let times: [(u8, &[u8]); 3] = [(41, &[0, 0, 0, 3]), (46, &[0, 0, 0, 9]), (55, &stamp)];
    let others: [(u8, &[u8]); 3] =
        [(123, &[0, 55, 0x20, 1, 0xd, 0xb8, 1, 0, 6]), (33, b"proxy"), (32, b"bng")];
    let story = |more: &[(u8, &[u8])]| {
        let messages = [(1, b'a'), (3, b'a'), (1, b'c'), (2, b'a'), (7, b'b'), (2, b'c'), (2, b'd')];
        script(messages.map(|(status, who)| (OPEN_FIRST | 5 << SECONDS_SHIFT, request(status, who, more))))
    };
    vec![story(&[]), story(&times), story(&others)]
}
