//! Datagrams as they come from the network, mixed with genuine ones that are late, repeated or damaged.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use keel_seal::{Endpoint, OVERHEAD, Opener, Sealer};

use crate::rigs::key;
use crate::script::{script, steps};

const FROM: Endpoint = Endpoint { node: 0, incarnation: 7, lane: 1 };
const TO: Endpoint = Endpoint { node: 1, incarnation: 9, lane: 1 };

/// More than the replay window remembers. A step's choice names one of them, or none.
static GENUINE: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut sealer = Sealer::new(&key(), FROM, TO);
    let seal = |number: u8| {
        let mut datagram = vec![number; OVERHEAD + usize::from(number % 20)];
        sealer.seal(&mut datagram);
        datagram
    };
    (0..200).map(seal).collect()
});

pub fn run(input: &[u8]) {
    let (mut opener, mut opened) = (Opener::new(&key(), FROM, TO), BTreeSet::new());
    for (choice, bytes) in steps(input) {
        let mut datagram = GENUINE.get(usize::from(choice)).cloned().unwrap_or_default();
        datagram.resize(datagram.len().max(bytes.len()), 0);
        datagram.iter_mut().zip(bytes).for_each(|(byte, damage)| *byte ^= damage);
        let number = GENUINE.iter().position(|genuine| *genuine == datagram);
        if keel_seal::sender(&datagram).is_ok() && opener.open(&mut datagram).is_ok() {
            assert!(opened.insert(number.expect("a forgery was opened")), "a replay was opened");
        } else {
            assert!(number <= opened.last().copied(), "a new and genuine datagram was refused");
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    vec![
        script([1, 0, 1, 199, 2].map(|number| (number, Vec::new()))),
        script([(u8::MAX, GENUINE[0].clone())]),
    ]
}
