//! The RSTs that Keel makes. They carry no id, so each is matched by its bytes with a segment that found no flow.

use std::collections::HashMap;

use etherparse::{IpNumber, TcpHeader};

use super::ends::Moment;
use super::letter::{Letter, Piece};
use crate::scene::Scene;
use crate::{Promise, Situation, Verdict, broken};

/// An RST's addresses and TCP header.
type Reset = ([[u8; 4]; 2], Vec<u8>);

/// When segments were dropped that each would answer.
#[derive(Default)]
pub struct Resets(HashMap<Reset, Vec<Moment>>);

/// A piece, if it is an RST. The hosts send none.
pub fn reset_in(bytes: &[u8]) -> Option<Piece<'_>> {
    Piece::parse(bytes).filter(|it| {
        (it.header.protocol, it.offset) == (IpNumber::TCP, 0)
            && TcpHeader::from_slice(it.payload).is_ok_and(|(header, _)| header.rst)
    })
}

impl Resets {
    /// An owner has dropped a `letter` from inside for want of a flow.
    pub fn allow_for(&mut self, letter: &Letter, now: Moment) {
        let segment = letter.segment.filter(|it| !it.is_syn() && letter.error.is_none());
        let Some(sequence) = segment.and_then(|it| it.acknowledgement()) else { return };
        let [from, to] = [letter.destination, letter.source];
        let mut header = TcpHeader { rst: true, ..TcpHeader::new(from.port(), to.port(), sequence, 0) };
        let addresses = [from, to].map(|it| it.ip().octets());
        header.checksum =
            header.calc_checksum_ipv4_raw(addresses[0], addresses[1], &[]).expect("it is empty");
        self.0.entry((addresses, header.to_bytes().to_vec())).or_default().push(now);
    }

    /// It waits in the gate as any packet does, or a deposed owner would end its successor's connections.
    pub fn release(&mut self, reset: &Piece<'_>, scene: &mut Scene<'_>) -> Verdict {
        let key = ([reset.header.source, reset.header.destination], reset.payload.to_vec());
        let due = self.0.entry(key).or_default();
        let Some(at) = due.iter().position(|it| it.owner == scene.member && it.at <= scene.heard_at) else {
            let what =
                format!("node {} released an RST that was not due: {:?}", scene.member.node, reset.header);
            return broken(Promise::OutputCommit, what);
        };
        scene.note_release(due.remove(at).shard);
        scene.coverage.reach(Situation::ResetMade);
        Ok(())
    }
}
