//! Static forwards, on so few ports that they often take those of flows and of each other.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use keel_functions::{Forward, Plan, Policy, Protocol};
use rand::prelude::*;

use super::{FIRST_SUBSCRIBER, Setup};

impl Setup {
    /// The steps to the same `end`, but with some forwards. They are for subscribers who may have any kind of mapping.
    pub fn draw_forwards(&self, end: &Policy, random: &mut impl Rng) -> Vec<Policy> {
        let plan = self.plan.with_policy(end).expect("each step was checked");
        let features = self.features.expect("mixed traffic has them");
        let (mut blocks, mut forwards) = (BTreeSet::new(), Vec::new());
        for subscriber in (FIRST_SUBSCRIBER..)
            .take(self.subscribers as usize)
            .filter(|&it| features.may_be_untranslated(it))
        {
            let addresses = plan.addresses_for(subscriber);
            let Some(&address) = addresses.choose(random) else { continue };
            let port = if random.random() {
                random.random_range(80..83)
            } else {
                random.random_range(65_520..=u16::MAX)
            };
            let fresh = Forward {
                ports: None,
                protocol: if random.random_bool(features.tcp_share) { Protocol::Tcp } else { Protocol::Udp },
                external: SocketAddrV4::new(address, port),
                inside: SocketAddrV4::new(subscriber, random.random_range(2000..2003)),
            };
            let may_stay =
                |it: &&Forward| *it.inside.ip() == subscriber && addresses.contains(it.external.ip());
            let forward =
                *self.plan.forwards().iter().find(may_stay).filter(|_| random.random()).unwrap_or(&fresh);
            if blocks.insert((*forward.external.ip(), plan.logged_block_around(forward.external.port()))) {
                forwards.push(forward);
            }
        }
        self.steps_to_forwards(&plan, forwards)
    }

    /// The steps to the settings of `plan`, with these `forwards` in place of its own.
    pub fn steps_to_forwards(&self, plan: &Plan, forwards: Vec<Forward>) -> Vec<Policy> {
        let mut settings = plan.settings();
        settings.nat.forwards = forwards;
        let wanted = Plan::new(settings, self.control.shards as u16).expect("the forwards are valid");
        Policy::steps(&self.plan, &wanted).expect("they are in their subscribers' shards")
    }
}
