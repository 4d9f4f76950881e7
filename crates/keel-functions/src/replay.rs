//! The fields of a packet's headers that change a live flow, as they go in the log, and the backup's rerun.
//!
//! The slot stands for the addresses and ports, so a backup looks nothing up.

use keel_packet::Transport;
use keel_packet::tcp::{Kind, Segment};
use keel_state::{ShardTime, Side};

use crate::{Flow, Plan};

const OUTSIDE: u8 = 1;
const TCP: u8 = 2;
const ACKNOWLEDGES: u8 = 4;
const SYN: u8 = 8;
const FIN: u8 = 16;
const RST: u8 = 32;
/// The whole input when a flow ends and its port begins to rest.
pub(crate) const REST: u8 = 64;
const NO_SCALE: u8 = 0xff;

#[inline]
pub(crate) fn input_len(tag: u8) -> usize {
    match tag {
        REST => 1,
        _ if tag & TCP == 0 => 3,
        _ => 14 + usize::from(tag & SYN != 0),
    }
}

/// The input is the first `input_len` bytes.
#[inline]
pub(crate) fn encode(side: Side, transport: &Transport, len: usize) -> [u8; 16] {
    let mut bytes = [0; 16];
    bytes[0] = side as u8;
    bytes[1..3].copy_from_slice(&(len as u16).to_le_bytes());
    if let Transport::Tcp(segment) = transport {
        bytes[0] |= TCP | if segment.acknowledgement.is_some() { ACKNOWLEDGES } else { 0 };
        bytes[0] |= match segment.kind {
            Kind::Plain => 0,
            Kind::Fin => FIN,
            Kind::Rst => RST,
            Kind::Syn { window_scale } => {
                bytes[14] = window_scale.unwrap_or(NO_SCALE);
                SYN
            }
        };
        bytes[3..7].copy_from_slice(&segment.sequence.to_le_bytes());
        bytes[7..11].copy_from_slice(&segment.acknowledgement.unwrap_or(0).to_le_bytes());
        bytes[11..13].copy_from_slice(&segment.window.to_le_bytes());
        bytes[13] = (len - usize::from(segment.payload_len)) as u8;
    }
    bytes
}

#[inline]
pub(crate) fn replay(plan: &Plan, flow: &mut Flow, now: ShardTime, input: &[u8]) {
    let tag = input[0];
    if tag == REST {
        return flow.rest_until(now.after(plan.port_rest()));
    }
    let side = if tag & OUTSIDE == 0 { Side::Inside } else { Side::Outside };
    let len = u16::from_le_bytes([input[1], input[2]]);
    if let Some(tcp) = input.first_chunk::<14>() {
        let word = |at: usize| u32::from_le_bytes([tcp[at], tcp[at + 1], tcp[at + 2], tcp[at + 3]]);
        let segment = Segment {
            kind: match tag & (SYN | FIN | RST) {
                0 => Kind::Plain,
                FIN => Kind::Fin,
                RST => Kind::Rst,
                _ => Kind::Syn { window_scale: input.get(14).copied().filter(|&scale| scale != NO_SCALE) },
            },
            sequence: word(3),
            acknowledgement: (tag & ACKNOWLEDGES != 0).then(|| word(7)),
            window: u16::from_le_bytes([tcp[11], tcp[12]]),
            payload_len: len.wrapping_sub(tcp[13].into()),
        };
        let _ = flow.tcp.track(side, &segment);
    }
    flow.count(side, len.into());
    flow.deadline = now.after(plan.idle_timeout(flow));
}
