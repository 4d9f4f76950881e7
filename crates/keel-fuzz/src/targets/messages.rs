//! Opened datagrams on both channels, to engines in every role, which then have to carry on.

use std::time::Duration;

use keel_state::testing::{Datagram, Network, first_entry, next_entry};
use keel_state::{Channel, Entry, ShardId, Side};

use crate::rigs::marker::{self, Marker, NODES};
use crate::script::{padded, script, steps};

const SHARD: ShardId = ShardId(0);
const SCENES: u8 = 5;
const ROUTES: u8 = (NODES * NODES) as u8;

/// Node 0 owns the shard, and only node 2 has its last batches. Then comes one of several changes of the map.
fn scene(scene: u8) -> (Network<Marker>, Entry) {
    let mut network = marker::network(1);
    let mut entry = first_entry(&[0, 1, 2]);
    (0..NODES).for_each(|node| network.adopt(node, SHARD, &entry));
    network.inject(0, Side::Inside, &[0]);
    network.finish_work();
    (1..3).for_each(|flow| network.inject(0, Side::Inside, &[flow]));
    network.settle_with(|datagram| datagram.to == 2);
    let rewrites: &[&[usize]] = match scene % SCENES {
        0 => &[],
        // A new owner that is behind its backup, with the old owner as a kept copy or as another backup.
        1 => &[&[1, 2]],
        2 => &[&[1, 2, 0]],
        // An owner that has missed an epoch, and fetches from the others.
        3 => &[&[0, 2], &[1, 2]],
        _ => &[&[0, 1]],
    };
    rewrites.iter().for_each(|holders| rewrite(&mut network, &mut entry, holders));
    if scene % SCENES == 4 {
        // An owner that fills a new backup.
        entry = Entry { past: Vec::new(), ..next_entry(&entry, &[0, 1]) };
        network.adopt(2, SHARD, &entry);
        rewrite(&mut network, &mut entry, &[0, 2]);
    }
    (0..NODES).for_each(|node| network.inject(node, Side::Outside, &[node as u8]));
    (network, entry)
}

fn rewrite(network: &mut Network<Marker>, entry: &mut Entry, holders: &[usize]) {
    *entry = next_entry(entry, holders);
    (0..NODES).for_each(|node| network.adopt(node, SHARD, entry));
}

pub fn run(input: &[u8]) {
    let Some((&first, input)) = input.split_first() else { return };
    let (mut network, mut entry) = scene(first);
    for (choice, bytes) in steps(input) {
        let (from, to) = (usize::from(choice) % NODES, usize::from(choice % ROUTES) / NODES);
        let datagram = |channel| Datagram { from, to, channel, bytes: bytes.to_vec() };
        match choice / ROUTES % 7 {
            0 => network.deliver(&datagram(Channel::Log)),
            1 => network.deliver(&datagram(Channel::HandOff)),
            2 => network.inject(to, Side::Inside, bytes),
            3 => network.advance(Duration::from_millis(u16::from_le_bytes(padded(bytes)).into())),
            4 => network.in_flight.clear(),
            5 => settle(&mut network),
            _ => {
                if bytes.is_empty() {
                    entry.past.clear();
                }
                rewrite(&mut network, &mut entry, &[from, to]);
            }
        }
    }
    settle(&mut network);
    network.advance(Duration::from_secs(5));
    settle(&mut network);
}

/// Engines that were lied to may never agree, and so may never fall silent.
fn settle(network: &mut Network<Marker>) {
    let mut budget = 0..200;
    network.settle_with(|_| budget.next().is_some());
}

/// What the engines really say to each other in each scene, until their records have expired.
pub fn seeds() -> Vec<Vec<u8>> {
    let capture = |first| {
        let (mut network, mut steps) = (scene(first).0, Vec::new());
        for millis in [1, 10, 10, 2000] {
            network.settle_with(|Datagram { from, to, channel, bytes }| {
                let kind = u8::from(*channel == Channel::HandOff);
                steps.push((kind * ROUTES + (from + to * NODES) as u8, bytes.clone()));
                true
            });
            network.advance(Duration::from_millis(millis));
        }
        [vec![first], script(steps)].concat()
    };
    (0..SCENES).map(capture).collect()
}
