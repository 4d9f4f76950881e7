//! Entries and registrations as etcd holds them, adopted by a running cluster that then plans around them.

use keel_cluster::Registration;
use keel_state::testing::{first_entry, next_entry};
use keel_state::{Entry, Epoch, Member, ShardId};

use crate::rigs::cluster::{Cluster, registration};
use crate::rigs::marker::NODES;
use crate::script::{script, steps};

const ENTRY: u8 = 0;
const REGISTRATION: u8 = 1;
const SNAPSHOT: u8 = 2;
const KINDS: u8 = 4;

pub fn run(input: &[u8]) {
    let mut cluster = Cluster::new();
    for (choice, json) in steps(input) {
        let which = choice / KINDS;
        match choice % KINDS {
            ENTRY => {
                let Ok(entry) = serde_json::from_slice(json) else { continue };
                cluster.publish(ShardId(which.into()), entry);
            }
            REGISTRATION => {
                let Ok(registration) = serde_json::from_slice(json) else { continue };
                cluster.register(&registration);
            }
            SNAPSHOT => cluster.snapshot(),
            _ => cluster.toggle(usize::from(which) % NODES),
        }
        (0..3).for_each(|_| cluster.round());
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let second = next_entry(&first_entry(&[0, 2]), &[1, 0]);
    let entries = [Entry { epoch: Epoch(u32::MAX - 1), ..next_entry(&second, &[0, 1, 2]) }, second];
    let old = registration(1);
    let restarted = Registration { member: Member { incarnation: 2, ..old.member }, ..old };
    let registrations = [restarted, registration(NODES), Registration { gone: true, ..registration(0) }];
    let entries = entries.iter().map(|entry| (ENTRY, serde_json::to_vec(entry)));
    let steps = entries.chain(registrations.iter().map(|node| (REGISTRATION, serde_json::to_vec(node))));
    steps
        .map(|(kind, json)| script([(kind, json.expect("JSON can hold it")), (SNAPSHOT, Vec::new())]))
        .collect()
}
