//! Segments of one connection, from both ends. A segment that is dropped must change nothing, and once the
//! connection is established none may pass that is far from every number which the two ends have used, but for a SYN and
//! the empty segments that settle it, or the refusal of another handshake. In every state, one from outside whose two numbers are both
//! far carries no data in, and neither prolongs nor ends anything.

use std::net::SocketAddrV4;
use std::time::Duration;

use etherparse::{PacketBuilder, TcpHeader, TcpOptionElement};
use keel_functions::Flow;
use keel_packet::Headers;
use keel_state::{Record, Side};

use crate::rigs::middlebox::{self, BOTH, CLIENT, FIREWALL, SERVER};
use crate::script::{padded, script, steps};

const FROM_OUTSIDE: u8 = 1 << 0;
const SYN: u8 = 1 << 1;
const ACK: u8 = 1 << 2;
const FIN: u8 = 1 << 3;
const RST: u8 = 1 << 4;
const SCALE: u8 = 1 << 5;

/// Neither a segment nor an unscaled window is larger.
const LARGEST: u32 = 1 << 16;

/// What has passed of one end's sequence numbers. It knows nothing of how the tracker works.
#[derive(Default)]
struct End {
    /// After its last segment. A step counts from here, so that small mutations stay near the window.
    next: u32,
    /// Every number that it has sent, or has been sent an acknowledgement of.
    used: Vec<u32>,
    /// The largest shift that the other end has offered.
    scale: u8,
    /// The number after each of its SYN-ACKs.
    answers: Vec<u32>,
    /// The number after each segment with data or a FIN. Near one, an acknowledgement of a SYN-ACK may have many numbers.
    data_ends: Vec<u32>,
    /// It has put data on a SYN, so any of its handshakes may have had some (RFC 7413).
    uses_fast_open: bool,
}

impl End {
    fn is_far(&self, number: u32) -> bool {
        let reach = (LARGEST << self.scale) + 2 * LARGEST;
        self.used.iter().all(|&used| (number.wrapping_sub(used) as i32).unsigned_abs() > reach)
    }

    fn has_answered_with(&self, number: u32) -> bool {
        let is_near = |&next: &u32| (number.wrapping_sub(next) as i32).unsigned_abs() <= 2 * LARGEST;
        let may_cover_data = self.uses_fast_open || self.data_ends.iter().any(is_near);
        self.answers.contains(&number) || may_cover_data && self.answers.iter().any(is_near)
    }
}

pub fn run(input: &[u8]) {
    let Some((&nat, input)) = input.split_first() else { return };
    let plan = [&FIREWALL, &BOTH][usize::from(nat) % 2];
    let mut pair = middlebox::pair(plan, 1);
    let (mut inside, mut outside, mut external) = (End::default(), End::default(), CLIENT);
    let mut may_syn_wait = false;
    for (choice, bytes) in steps(input) {
        let (side, sender, receiver, from, to) = match choice & FROM_OUTSIDE {
            0 => (Side::Inside, &mut inside, &mut outside, CLIENT, SERVER),
            _ => (Side::Outside, &mut outside, &mut inside, SERVER, external),
        };
        let (mut header, scale, len) = segment(choice, bytes, sender, receiver);
        // Any deadline that is set again then differs.
        pair.advance(Duration::from_millis(2));
        let before = middlebox::records(&pair);
        let established = before.iter().any(is_established);
        let Some(left) = middlebox::send(&mut pair, plan, side, &packet(from, to, &header, len), None) else {
            continue;
        };
        // A SYN-ACK that has lost its SYN is held to the rules of what it has become.
        header.syn = TcpHeader::from_slice(&left[20..]).expect("the packet was sound").0.syn;
        // A SYN passes wherever it lies, so that an end which has restarted can be told (RFC 5961, section 4). While it waits, so
        // may a refusal, a challenge and the RST that answers that. Their numbers do not become the connection's.
        let is_empty = header.rst || len == 0 && !header.fin;
        let knows_nothing = sender.is_far(header.sequence_number)
            && (!header.ack || receiver.is_far(header.acknowledgment_number));
        if side == Side::Outside && !header.syn && knows_nothing {
            let fates =
                |records: &[Flow]| Vec::from_iter(records.iter().map(|it| (it.deadline(), it.state_name())));
            assert!(is_empty, "a blind segment passed with data or a FIN");
            assert_eq!(fates(&middlebox::records(&pair)), fates(&before), "a blind segment had an effect");
        }
        if established && !header.syn && sender.is_far(header.sequence_number) {
            // The subscriber may also refuse a handshake that is kept beside the connection. That RST goes by what it acknowledges.
            let is_refusal = side == Side::Inside
                && header.rst
                && header.ack
                && receiver.has_answered_with(header.acknowledgment_number)
                && refuses_handshake(&before, &middlebox::records(&pair));
            assert!(may_syn_wait && is_empty || is_refusal, "a segment far outside the window passed");
            continue;
        }
        let goes_on = !established || !header.syn && !is_empty;
        if header.syn && !header.ack {
            // The first SYN opens the flow, and so waits for nothing.
            may_syn_wait |= !before.is_empty();
        } else if goes_on && before.len() == 1 && middlebox::records(&pair).iter().all(is_established) {
            // The only connection opens or goes on, which shows any other SYN to be a repeat, or false.
            may_syn_wait = false;
        }
        if side == Side::Inside {
            external = Headers::parse(&left).expect("the packet was sound").source;
        }
        sender.next =
            header.sequence_number.wrapping_add(u32::from(len) + u32::from(header.syn || header.fin));
        sender.used.extend([header.sequence_number, sender.next]);
        sender.answers.extend((header.syn && header.ack).then_some(sender.next));
        sender.data_ends.extend((len > 0 || header.fin).then_some(sender.next));
        sender.uses_fast_open |= header.syn && !header.ack && len > 0;
        receiver.used.extend(header.ack.then_some(header.acknowledgment_number));
        receiver.scale = receiver.scale.max(scale.min(14));
    }
}

fn is_established(record: &Flow) -> bool {
    record.state_name() == "established"
}

/// Whether a segment found a handshake that was not complete, or was reset, and left every established connection untouched.
fn refuses_handshake(before: &[Flow], after: &[Flow]) -> bool {
    let count = |records: &[Flow], state| records.iter().filter(|it| it.state_name() == state).count();
    let established = |records: &[Flow]| records.iter().copied().filter(is_established).collect::<Vec<_>>();
    // A handshake in which the server has already sent its FIN is called closing.
    let has_ended_one = count(after, "closing") < count(before, "closing") && count(after, "reset") > 0;
    (count(before, "opening") + count(before, "reset") > 0 || has_ended_one)
        && established(after) == established(before)
}

/// A step's header, the shift that it offers and the length of its data.
fn segment(choice: u8, bytes: &[u8], sender: &End, receiver: &End) -> (TcpHeader, u8, u16) {
    let [sequence, acknowledgement, sizes, scale]: [u32; 4] = zerocopy::transmute!(padded::<16>(bytes));
    let mut header = TcpHeader::new(0, 0, sender.next.wrapping_add(sequence), sizes as u16);
    header.acknowledgment_number = receiver.next.wrapping_add(acknowledgement);
    [header.syn, header.ack, header.fin, header.rst] = [SYN, ACK, FIN, RST].map(|flag| choice & flag != 0);
    let offer = (header.syn && choice & SCALE != 0).then_some(scale as u8);
    header.set_options(offer.map(TcpOptionElement::WindowScale).as_slice()).expect("one option fits");
    (header, offer.unwrap_or(0), ((sizes >> 16) as u16).min(65_000))
}

fn packet(from: SocketAddrV4, to: SocketAddrV4, header: &TcpHeader, len: u16) -> Vec<u8> {
    let header = TcpHeader { source_port: from.port(), destination_port: to.port(), ..header.clone() };
    let builder = PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64).tcp_header(header);
    let mut packet = Vec::new();
    builder.write(&mut packet, &vec![0; len.into()]).expect("the packet is not too long");
    packet
}

/// A whole connection, without and with window scaling, a SYN with no answer, and one that is repeated. Each ends with a segment that must not pass.
pub fn seeds() -> Vec<Vec<u8>> {
    let step = |choice, sequence: u32| (choice, [sequence, 0, 0x4000_4000, 7].map(u32::to_le_bytes).concat());
    let connection = |scale| {
        let opening = [SYN | scale, SYN | ACK | scale | FROM_OUTSIDE, ACK].map(|choice| step(choice, 0));
        let rest =
            [step(ACK, 1 << 31), step(ACK | FROM_OUTSIDE, 1 << 31), step(FIN | ACK, 0), step(RST, 1 << 31)];
        script(opening.into_iter().chain(rest))
    };
    let repeated = [(SYN, 0), (SYN | ACK | FROM_OUTSIDE, 0), (SYN, u32::MAX), (ACK, 0), (RST, 1 << 31)];
    let bare = |(choice, sequence): (u8, u32)| (choice, [sequence, 0, 0x4000].map(u32::to_le_bytes).concat());
    let repeated = script(repeated.map(bare));
    let far = |choice: u8| (choice | FROM_OUTSIDE, [1 << 30, 1 << 30, 0x4000].map(u32::to_le_bytes).concat());
    let unanswered = script([bare((SYN, 0)), far(ACK), far(RST | ACK), bare((RST, 0)), far(ACK)]);
    vec![
        [vec![1], unanswered].concat(),
        [vec![0], repeated].concat(),
        [vec![0], connection(0)].concat(),
        [vec![1], connection(SCALE)].concat(),
    ]
}
