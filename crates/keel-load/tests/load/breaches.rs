//! One wrong answer among thousands is caught, and called by its right name.

use keel_load::{Breaches, Side};

use crate::parsed::Parsed;
use crate::rig::{Frame, Rig};

/// Flows of one packet each, which are all still live in the sweep.
pub const QUIET: &str = r#"timeouts.udp_s = 60
    connections_per_s = 10
    class = [{ name = "quiet", proto = "udp", share = 1, packets = [[0, 1]], gap_ms = 1 }]"#;

/// Lets `spoil` at what comes out after time 0, until it says that it has struck.
fn spoil_one(mut spoil: impl FnMut(&mut Frame) -> bool) -> Breaches {
    let mut struck = false;
    let findings = Rig::new("").judge(|nat, frame| {
        let mut out = nat.forward(frame)?;
        struck = struck || out.is_in(2.0..6.0) && spoil(&mut out);
        Some(out)
    });
    findings.breaches
}

/// Rewrites one data segment that comes out on `side`, with correct checksums.
fn rewrite_one(side: Side, rewrite: fn(&mut Parsed)) -> Breaches {
    spoil_one(|out| {
        let mut packet = Parsed::new(&out.bytes).unwrap();
        let wanted = out.side == side && packet.tcp().is_some_and(|tcp| tcp.psh);
        if wanted {
            rewrite(&mut packet);
            out.bytes = packet.to_bytes();
        }
        wanted
    })
}

pub const NONE: Breaches =
    Breaches { remapped: 0, duplicate_port: 0, misdelivered: 0, leaked: 0, lost_flows: 0, counter_behind: 0 };
const MISDELIVERED: Breaches = Breaches { misdelivered: 1, ..NONE };

#[test]
fn another_external_port_or_address() {
    let remapped = Breaches { remapped: 1, ..NONE };
    assert_eq!(rewrite_one(Side::Outside, |packet| packet.source.1 += 1), remapped);
    assert_eq!(rewrite_one(Side::Outside, |packet| packet.source.0 += 1), remapped);
}

#[test]
fn one_port_for_two_live_flows_even_in_different_lanes() {
    // Eight lanes for eight subscribers, so that no lane sees both flows.
    let mut rig = Rig::new(&format!("{QUIET}\nsubscribers = 8"));
    rig.lanes = 8;
    let (mut first, mut struck) = (None, false);
    let findings = rig.judge(|nat, frame| {
        let inside = Parsed::new(&frame.bytes).unwrap().source;
        let first = *first.get_or_insert(inside);
        if inside.0 != first.0 && !std::mem::replace(&mut struck, true) {
            nat.externals.insert((false, inside), nat.externals[&(false, first)]);
        }
        nat.forward(frame)
    });
    assert_eq!(findings.breaches.duplicate_port, 1);
}

#[test]
fn a_flipped_bit_anywhere() {
    for at in (0..46).step_by(3) {
        let breaches = spoil_one(|out| {
            out.bytes[at] ^= 0x40;
            true
        });
        assert_eq!(breaches, MISDELIVERED, "in byte {at}");
    }
}

#[test]
fn a_changed_payload_with_a_correct_checksum() {
    let breaches = spoil_one(|out| {
        let mut packet = Parsed::new(&out.bytes).unwrap();
        if packet.tcp().is_none() {
            *packet.payload.last_mut().unwrap() ^= 1;
            out.bytes = packet.to_bytes();
        }
        packet.tcp().is_none()
    });
    assert_eq!(breaches, MISDELIVERED);
}

#[test]
fn the_wrong_end() {
    assert_eq!(rewrite_one(Side::Inside, |packet| packet.destination.0 += 1), MISDELIVERED);
    assert_eq!(rewrite_one(Side::Inside, |packet| packet.destination.1 += 1), MISDELIVERED);
    assert_eq!(rewrite_one(Side::Inside, |packet| packet.source.0 ^= 1), MISDELIVERED);
    assert_eq!(rewrite_one(Side::Outside, |packet| packet.destination.0 ^= 1), MISDELIVERED);
    assert_eq!(rewrite_one(Side::Outside, |packet| packet.source.0 = 0x6440_0001), MISDELIVERED);
    let turned_back = spoil_one(|out| {
        out.side = out.side.opposite();
        true
    });
    assert_eq!(turned_back, MISDELIVERED);
}
