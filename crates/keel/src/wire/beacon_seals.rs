//! Seals the beacons between this node and each other, since whoever sees a link could otherwise send one.
//!
//! Each pair of runs has a stream of its own, as for heartbeats. So a beacon is taken once, and only by the run that it was sent to.

use std::collections::BTreeMap;

use keel_cluster::{Beacon, Registration};
use keel_seal::{Endpoint, HEADER_LEN, KeyRing, OVERHEAD, Opener, Sealer};
use keel_state::{Member, NodeId};

struct Stream {
    peer: Member,
    sealer: Sealer,
    opener: Opener,
}

#[derive(Default)]
pub(super) struct BeaconSeals(BTreeMap<NodeId, Stream>);

impl BeaconSeals {
    pub fn meet(&mut self, keys: &KeyRing, me: Member, registration: &Registration) {
        let peer = registration.member;
        // A second stream to the same run would repeat the nonces of the first.
        let is_new = self.0.get(&peer.node).is_none_or(|old| old.peer.incarnation < peer.incarnation);
        let Some(key) = keys.shared_with(&registration.keys).filter(|_| is_new) else { return };
        let key = key.for_conversation(b"beacons");
        let [here, there] =
            [me, peer].map(|it| Endpoint { node: it.node.0, incarnation: it.incarnation, lane: 0 });
        let (sealer, opener) = (Sealer::new(&key, here, there), Opener::new(&key, there, here));
        self.0.insert(peer.node, Stream { peer, sealer, opener });
    }

    pub fn seal(&mut self, to: Member, beacon: Beacon) -> Option<Vec<u8>> {
        let stream = self.0.get_mut(&to.node).filter(|stream| stream.peer == to)?;
        let mut sealed = [&[0; HEADER_LEN][..], &beacon.encode(), &[0; OVERHEAD - HEADER_LEN]].concat();
        stream.sealer.seal(&mut sealed);
        Some(sealed)
    }

    pub fn open(&mut self, sealed: &[u8]) -> Option<(Member, Beacon)> {
        let (node, _) = keel_seal::sender(sealed).ok()?;
        let stream = self.0.get_mut(&NodeId(node))?;
        Some((stream.peer, Beacon::decode(stream.opener.open(&mut sealed.to_vec()).ok()?)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A run of a node, with a key for each of the `digits`.
    fn run(node: u16, incarnation: u64, digits: &str) -> (KeyRing, Registration) {
        let file: String = digits.chars().map(|digit| digit.to_string().repeat(64) + "\n").collect();
        let (keys, member) = (file.parse::<KeyRing>().unwrap(), Member { node: NodeId(node), incarnation });
        let registration = Registration::new(member, "n", "192.0.2.1:1".parse().unwrap(), 1);
        let registration = Registration { keys: keys.fingerprints(), ..registration };
        (keys, registration)
    }

    fn seals((keys, me): &(KeyRing, Registration), peer: &Registration) -> BeaconSeals {
        let mut seals = BeaconSeals::default();
        seals.meet(keys, me.member, peer);
        seals
    }

    #[test]
    fn a_beacon_opens_once_at_every_step_of_a_rotation() {
        for (ours, theirs) in [("a", "a"), ("ab", "a"), ("ab", "ab"), ("b", "ab"), ("ab", "b")] {
            let (a, b) = (run(0, 7, ours), run(1, 9, theirs));
            let (mut sender, mut receiver) = (seals(&a, &b.1), seals(&b, &a.1));
            for _ in 0..2 {
                let sealed = sender.seal(b.1.member, Beacon::default()).unwrap();
                assert_eq!(receiver.open(&sealed), Some((a.1.member, Beacon::default())));
                // As when a node is drained, and so registers again.
                sender.meet(&a.0, a.1.member, &b.1);
                receiver.meet(&b.0, b.1.member, &a.1);
                assert_eq!(receiver.open(&sealed), None);
            }
        }
    }

    #[test]
    fn a_beacon_opens_only_unchanged_and_for_the_run_that_it_was_sent_to() {
        let (a, b) = (run(0, 7, "a"), run(1, 9, "a"));
        let sealed = seals(&a, &b.1).seal(b.1.member, Beacon::default()).unwrap();
        for other in [run(1, 10, "a"), run(1, 9 + (1 << 32), "a"), run(2, 9, "a")] {
            assert_eq!(seals(&other, &a.1).open(&sealed), None);
        }
        assert_eq!(seals(&a, &b.1).open(&sealed), None, "it was reflected");
        for at in 0..sealed.len() {
            let mut changed = sealed.clone();
            changed[at] ^= 1;
            assert_eq!(seals(&b, &a.1).open(&changed), None);
        }
    }
}
