//! Which flows sleep after a fault, and what wakes them (guarantees.md). In all else a sleeper is a flow that has ended.

use std::collections::HashSet;
use std::net::SocketAddr;

use keel_state::Side::Inside;

use super::ports::block_of;
use super::{Answer, Fate, Flow, Judge, Port, State};
use crate::draft::LONGEST_TIMEOUT_S;
use crate::packet::{Packet, Step, is_tunnel};
use crate::terms::Ends;

/// A sleeper is looked at every five seconds, and may then be a second late.
const LATE_S: f64 = 7.0;

#[derive(Clone, Copy, Debug)]
pub struct Sleep {
    /// Whether nothing has happened for which it may have ended early.
    is_sure: bool,
    /// Whether the cluster had it at the last look.
    is_listed: bool,
}

/// The last fault, which was too short to give any flow time.
#[derive(Clone, Copy)]
pub struct Fault {
    ended_at: f64,
    /// Of the first of those that have followed each other so closely that a record may have slept through all.
    first_at: f64,
    /// A timeout that is raised afterwards need not lengthen a sleep.
    pub has_same_timeouts: bool,
}

impl Judge {
    pub fn note_fault(&mut self) {
        let last = self.fault.filter(|it| self.now < it.ended_at + LONGEST_TIMEOUT_S + LATE_S);
        let first_at = last.map_or(self.now, |it| it.first_at);
        self.fault = Some(Fault { ended_at: self.now, first_at, has_same_timeouts: true });
    }

    /// Whether a flow may have a former connection that sleeps, and would take the place of one that is forbidden.
    pub(super) fn may_have_sleeping_former(&self, flow: &Flow) -> bool {
        let tcp_s = self.terms.class(&flow.ends).timeouts.tcp_s;
        self.fault
            .is_some_and(|it| it.first_at < flow.former_until && self.now < it.ended_at + tcp_s + LATE_S)
    }

    /// For a flow that has just timed out.
    pub(super) fn let_sleep(&mut self, at: usize) {
        let flow = &self.flows[at];
        // A former connection that lived at the fault sleeps too, and takes the place of a closed one.
        let tcp_s = self.terms.class(&flow.ends).timeouts.tcp_s;
        let has_sleeping_former = self.fault.is_some_and(|it| {
            it.ended_at < flow.former_until && flow.deadline < it.ended_at + tcp_s + LATE_S
        });
        let may_sleep =
            flow.state != State::Closed || flow.deadline <= flow.former_until || has_sleeping_former;
        if self.fault.is_some_and(|it| flow.deadline < it.ended_at + LONGEST_TIMEOUT_S + LATE_S) && may_sleep
        {
            let is_sure =
                flow.state != State::Closed && !flow.is_unclear && flow.deadline >= flow.former_until;
            self.flows[at].sleep = Some(Sleep { is_sure, is_listed: false });
        }
    }

    /// Takes in the flows that the cluster lists as `asleep`. It must have each that is sure to be, and no other that has ended.
    pub fn check_sleepers(&mut self, asleep: &HashSet<(Ends, SocketAddr)>) {
        let mut unexplained = asleep.clone();
        for at in (0..self.flows.len()).rev() {
            let flow = &self.flows[at];
            let Some(sleep) = flow.sleep else { continue };
            let (is_listed, fault) = (unexplained.remove(&(flow.ends, flow.external)), self.fault.unwrap());
            let is_sure = sleep.is_sure && fault.has_same_timeouts && !self.may_end_early(flow);
            // Of a closed flow, only a former connection sleeps, and that was open.
            let state = if flow.state == State::Closed { State::Open } else { flow.state };
            let left_s = fault.ended_at + self.timeout(&Flow { state, ..flow.clone() }) - self.now;
            assert!(is_listed || !is_sure || left_s < 0.0, "a flow does not sleep for a timeout: {flow:?}");
            let is_late = left_s < -LATE_S && (sleep.is_listed || is_sure) && fault.has_same_timeouts;
            assert!(!is_listed || !is_late, "a flow sleeps for too long: {flow:?}");
            self.count("does it still sleep", !is_sure);
            let free = self.now + 10.0 + self.terms.settings.nat.port_rest_s + 2.0 * LATE_S;
            let flow = &mut self.flows[at];
            flow.sleep = is_listed.then_some(Sleep { is_sure, is_listed });
            if is_listed {
                flow.rest.iter_mut().for_each(|[_, by]| *by = free);
                self.occasions.insert("sleep".to_owned());
            }
        }
        assert!(unexplained.is_empty(), "flows sleep that should have ended: {unexplained:?}");
    }

    pub fn sleepers(&self) -> impl Iterator<Item = &Flow> {
        self.flows.iter().filter(|it| it.sleep.is_some())
    }

    pub(super) fn end_sleepers(&mut self, chosen: &[Ends]) {
        self.flows.iter_mut().filter(|it| chosen.contains(&it.ends)).for_each(|it| it.sleep = None);
    }

    /// Whether it may have given way to a new flow, or stands in the way of the policy.
    fn may_end_early(&self, flow: &Flow) -> bool {
        let is_beside_forward = self.terms.forwards.iter().any(|it| match is_tunnel(flow.ends.protocol) {
            true => flow.external.ip() == *it.external.ip(),
            false => block_of(it.external.into()) == block_of(flow.external),
        });
        self.terms.subscriber(&flow.ends).as_ref() != Some(&flow.subscriber)
            || self.has_small_table()
            || self.terms.class(&flow.ends).block_limit.is_some()
            || self.may_have_outdated_port(flow)
            || flow.port != Port::Untranslated
                && flow.port != Port::Forwarded
                && (is_beside_forward
                    || self.may_be_kept_from(flow)
                    || !self.terms.offered().contains(&flow.external.ip()))
    }

    /// Whether 1:1 NAT or a deterministic layout may have its block.
    fn may_be_kept_from(&self, Flow { ends, external, .. }: &Flow) -> bool {
        self.terms.is_given_whole(external.ip())
            || self.is_laid_out_for_others(ends, block_of(*external))
            || is_tunnel(ends.protocol) && self.terms.places().iter().any(|it| it.1 == external.ip())
    }

    /// Whether it shares a removed forward's port, or a mapping of a kind that it would not get today.
    fn has_outdated_port(&self, flow: &Flow) -> bool {
        match flow.port {
            Port::Forwarded => self.invites_again(flow) == Answer::No,
            Port::Shared(filtering) => {
                // It may be the port of a request to a TFTP server.
                let request = Ends { remote: (flow.ends.remote.ip(), 69).into(), ..flow.ends };
                !self.terms.translates(&flow.ends) || self.terms.sharing(&request, true) != Some(filtering)
            }
            Port::Own | Port::Untranslated => false,
        }
    }

    /// The same, or a mapping on an address that its subscriber would not be put on.
    fn may_have_outdated_port(&self, flow: &Flow) -> bool {
        self.has_outdated_port(flow)
            || matches!(flow.port, Port::Shared(_))
                && (!self.may_be_put_on(&flow.ends, flow.external.ip()) || self.may_be_kept_from(flow))
    }

    /// For a packet from inside that has no live flow, and by the cluster's count `has_woken` one or not. If so, that is live again.
    /// Returns whether the packet is still to be judged.
    pub(super) fn check_waking(&mut self, ends: &Ends, packet: Packet, fate: Fate, has_woken: bool) -> bool {
        let Some(at) = self.flows.iter().position(|it| it.sleep.is_some() && it.ends == *ends) else {
            assert!(!has_woken, "a flow that had ended has woken: {ends:?}");
            return true;
        };
        let flow = &self.flows[at];
        let shares_with_live = self.live().any(|it| it.external == flow.external && it.port == flow.port);
        let may_wake = self.is_allowed(flow)
            && packet.segment.is_none_or(|it| it.step != Step::Syn)
            && (!self.has_outdated_port(flow) || shares_with_live && flow.port != Port::Forwarded);
        if !has_woken {
            let is_due =
                flow.sleep.is_some_and(|it| it.is_sure) && may_wake && !self.may_have_outdated_port(flow);
            let is_in_time = self.fault.is_some_and(|it| self.now < it.ended_at + self.timeout(flow));
            let must_wake = is_due && is_in_time && packet.segment.is_none_or(|_| flow.state == State::Open);
            let is_refused =
                |reason| [Inside, flow.payer].iter().any(|&it| self.may_refuse(it, ends, reason));
            assert!(
                !must_wake || fate.is_err_and(is_refused),
                "a sleeper does not wake: {fate:?} for {flow:?}"
            );
            return !fate.is_err_and(is_refused);
        }
        assert!(may_wake, "a sleeper has woken against the policy: {flow:?}");
        self.check_is_within_limits(flow.payer, ends);
        let flow = Flow {
            rest: None,
            sleep: None,
            deadline: self.now + self.timeout(flow),
            used_at: self.now,
            ..flow.clone()
        };
        self.expect_in_log(&flow);
        self.note_port_in_use(&flow);
        self.flows[at] = flow;
        self.occasions.insert("a sleeper wakes".to_owned());
        true
    }
}
