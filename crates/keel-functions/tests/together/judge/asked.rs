//! Ports that a subscriber asks for in so many words (gateways.md, pcp.md).

use std::net::SocketAddr;

use keel_functions::{DropReason, Forward, Gateway};
use keel_state::Side::Inside;

use super::ports::{FORWARD_LATE_S, block_of};
use super::{Answer, Flow, Judge, Port};
use crate::packet::{Segment, Step};
use crate::terms::Ends;

impl Judge {
    fn may_lack_room(&self, ends: &Ends) -> bool {
        use DropReason::*;
        [Quota, ClosedQuota, RateLimit, TableFull, BacklogFull]
            .into_iter()
            .any(|it| self.may_refuse(Inside, ends, it))
    }

    /// A new `control` connection has named its subscriber's `port`. The server has been told of an `external` end instead, or not.
    pub fn ftp_command(&mut self, control: &Flow, port: u16, external: Option<SocketAddr>) {
        let mut ends = control.ends;
        ends.inside.set_port(port);
        ends.remote.set_port(0);
        let is_served = self.terms.class(&ends).gateways.contains(&Gateway::Ftp)
            && control.port != Port::Untranslated
            && self.terms.translates(&ends)
            && self.terms.class(&ends).translates;
        let Some(external) = external else {
            return assert!(!is_served || self.may_lack_room(&ends), "it is not edited");
        };
        assert!(is_served, "it is edited");
        self.occasions.insert("FTP opens a port".to_owned());
        if let Some(at) = self.find(|it| it.ends == ends) {
            assert_eq!(external, self.flows[at].external);
            self.flows[at].deadline = self.flows[at].deadline.max(self.now + self.timeout(&self.flows[at]));
            return;
        }
        self.check_is_within_limits(Inside, &ends);
        self.openers.push(control.subscriber.clone());
        let (port, syn) = (
            self.check_new_port(&ends, external, None),
            Segment { step: Step::Syn, connection: 0, is_clients: true },
        );
        self.open(Inside, ends, (external, port), control.prefix, Some(syn));
    }

    /// The inside one of `ends` has asked PCP for a mapping. Returns whether it now has a lease.
    pub fn lease(&mut self, ends: &Ends, granted: Option<Forward>) -> bool {
        let subscriber = self.terms.subscriber(ends).filter(|_| self.terms.class(ends).translates);
        let fixed = self.terms.forward_at(Inside, ends.protocol, ends.inside);
        let Some(forward) = granted else {
            assert!(
                subscriber.is_none() || fixed.is_some() || self.may_lack_room(ends),
                "a mapping is refused"
            );
            return false;
        };
        let (subscriber, external) =
            (subscriber.expect("a stranger has a mapping"), SocketAddr::from(forward.external));
        if let Some(fixed) = fixed {
            assert_eq!(forward.external, fixed.external);
            return false;
        }
        assert!(self.may_be_put_on(ends, external.ip()), "a mapping on the wrong address: {forward}");
        let is_taken = self.holds(|it| {
            (it.ends.protocol, it.external) == (ends.protocol, external)
                && !(it.port == Port::Forwarded && it.ends.is_of(&forward))
                || block_of(it.external) == block_of(external) && it.subscriber != subscriber
        });
        assert!(is_taken != Answer::Yes, "a mapping has a port that is taken: {forward}");
        assert!(
            !self.is_laid_out_for_others(ends, block_of(external)),
            "a mapping is in another's range: {forward}"
        );
        self.occasions.insert("a lease".to_owned());
        self.openers.push(subscriber.clone());
        self.paired.insert(subscriber, external.ip());
        self.terms.forwards.push(forward);
        true
    }

    /// For the last one that was granted.
    pub fn end_lease(&mut self) {
        let free = self.now + self.terms.settings.nat.port_rest_s + FORWARD_LATE_S;
        self.former_forwards.extend(self.terms.forwards.pop().map(|it| (it, free)));
    }
}
