//! Which nodes the faults have kept from hearing each other. The judge goes by this, since the nodes' own word may be wrong.

use std::collections::HashMap;
use std::ops::Range;

use crate::parts::node::Node;
use crate::{Nanos, SECOND};

/// For so long after a fault has ended, nodes may still be finding that out.
const AFTERMATH: Nanos = 2 * SECOND;

#[derive(Default)]
pub struct Silences {
    /// By sender and receiver: the latest run of messages that a fault lost, or may have held up.
    links: HashMap<(usize, usize), Range<Nanos>>,
    /// By node: when it last started.
    starts: HashMap<usize, Nanos>,
}

/// Why a node may be missing a peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Absence {
    Dead,
    CutOff,
}

impl Silences {
    pub fn note_hindered_message(&mut self, now: Nanos, link: (usize, usize)) {
        let run = self.links.entry(link).or_insert(now..now);
        *run = if is_recent(run, now) { run.start..now } else { now..now };
    }

    pub fn note_start(&mut self, now: Nanos, node: usize) {
        self.starts.insert(node, now);
    }

    /// One for each peer that `node` has a reason to miss.
    pub fn absences(&self, now: Nanos, node: usize, nodes: &[Node]) -> Vec<Absence> {
        let is_cut = |link| self.links.get(&link).is_some_and(|run| is_recent(run, now));
        let is_new = |at| self.starts.get(&at).is_none_or(|&start| now < start + AFTERMATH);
        let knows = |one: usize, other: usize| {
            let both = nodes[one].process.as_ref().zip(nodes[other].process.as_ref());
            both.is_some_and(|(one, other)| {
                one.control.members().get(other.member.node).is_some_and(|it| it.member == other.member)
            })
        };
        let absence = |peer| {
            let ways = [(node, peer), (peer, node)];
            match ways.iter().any(|&link| is_cut(link) || was_hindered(&nodes[link.0], now)) {
                true => Some(Absence::CutOff),
                false => ways
                    .iter()
                    .any(|&(one, other)| is_new(one) || !knows(one, other))
                    .then_some(Absence::Dead),
            }
        };
        (0..nodes.len()).filter(|&peer| peer != node).filter_map(absence).collect()
    }

    /// From when on some messages may have failed to reach `node` in time, if any lately have.
    pub fn deaf_since(&self, now: Nanos, node: usize) -> Option<Nanos> {
        let runs = self.links.iter().filter(|(link, run)| link.1 == node && is_recent(run, now));
        runs.map(|(_, run)| run.start).min()
    }
}

/// Whether a node has lately been paused, or is flooded.
pub fn was_hindered(node: &Node, now: Nanos) -> bool {
    node.process.as_ref().is_some_and(|it| it.is_hindered(now.saturating_sub(AFTERMATH).max(1)))
}

fn is_recent(run: &Range<Nanos>, now: Nanos) -> bool {
    now < run.end + AFTERMATH
}
