//! What must never happen, and what a search must reach if its silence is to mean anything.

use keel_state::{Cause, Progress};
use strum::{IntoStaticStr, VariantArray};

use crate::function::QUIET;
use crate::node::Node;
use crate::world::World;

/// Something that must never happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, IntoStaticStr, VariantArray)]
pub enum Violation {
    /// A packet left with state that no two nodes had applied.
    ReleasedFromOneCopy,
    /// A packet left with state that repeats, undoes or contradicts that of another.
    FlowWentBack,
    /// The map's owner serves without the state of a packet that has left.
    OwnerBehind,
    /// The shard started afresh, though some holder had a complete copy all along.
    NeedlesslyAfresh,
    /// Two complete copies of one epoch differ at the same place in the log.
    CopiesDiffer,
    /// One complete copy has forgotten a batch that another of its epoch lacks.
    CannotLevel,
    /// An engine panicked.
    Panic,
}

/// A rare situation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, IntoStaticStr, VariantArray)]
pub enum Milestone {
    /// A packet left a backup that had taken over.
    Takeover,
    /// A packet left the heir of a planned handover.
    Handover,
    /// The swap of a handover landed while the old owner served again, ahead of its heir.
    OverdueHandover,
    /// A new owner fetched a batch from a backup that had got further.
    LevelledUp,
    /// A new owner began to serve with a carried-over backup behind it.
    LevelledDown,
    /// A backup that began empty became complete.
    Refilled,
    /// A packet left a shard that had started afresh.
    Afresh,
}

impl World {
    pub fn violates(&self, violation: Violation) -> bool {
        self.violation == Some(violation)
            || match violation {
                Violation::OwnerBehind => self.owner().is_some_and(|owner| self.is_behind(owner)),
                Violation::CopiesDiffer => self.any_complete_pair(|(a, at_a), (b, at_b)| {
                    at_a.last == at_b.last && !at_a.unsealed && !at_b.unsealed && a.flows != b.flows
                }),
                Violation::CannotLevel => self.any_complete_pair(|(_, a), (_, b)| a.forgotten > b.last),
                _ => false,
            }
    }

    pub fn reaches(&self, milestone: Milestone) -> bool {
        self.milestone == Some(milestone)
            || match milestone {
                Milestone::OverdueHandover => {
                    self.is_handover()
                        && self.any_pair(|old, heir| {
                            let overdue =
                                old.stopped && old.is_serving() && old.epoch().next() == self.entry().epoch;
                            overdue && heir.me == self.entry().owner && old.trail() > heir.trail()
                        })
                }
                Milestone::Refilled => self.current().any(|node| {
                    let is_new = self.entry().holder(node.me).is_some_and(|me| me.since == node.epoch());
                    is_new && node.epoch().0 > 1 && !node.believes_it_owns() && node.complete().is_some()
                }),
                _ => false,
            }
    }

    /// The milestone, if any, of a step that took a node from `before` to `after`.
    pub fn milestone_of(&self, before: &Node, after: &Node, released: bool) -> Option<Milestone> {
        if !self.owner().is_some_and(|owner| owner == after) || before.epoch() != after.epoch() {
            return None;
        }
        let inherited = before.progress?.last;
        if released {
            return match self.entry().cause {
                Cause::Takeover => Some(Milestone::Takeover),
                Cause::Afresh => Some(Milestone::Afresh),
                _ => self.is_handover().then_some(Milestone::Handover),
            };
        }
        let levelling = !before.is_serving() && !before.stopped;
        let lags = |node: &Node| node.complete().is_some_and(|copy| copy.last < inherited);
        if levelling && !after.is_serving() && after.progress?.last > inherited {
            return Some(Milestone::LevelledUp);
        }
        (levelling && after.is_serving() && self.current().any(lags)).then_some(Milestone::LevelledDown)
    }

    /// The nodes that have adopted the newest entry.
    fn current(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().map(|node| &**node).filter(|node| node.epoch() == self.entry().epoch)
    }

    fn owner(&self) -> Option<&Node> {
        self.current().find(|node| node.believes_it_owns())
    }

    fn is_behind(&self, owner: &Node) -> bool {
        let lost_quiet = self.entry().losses == 0 && owner.flows.iter().all(|flow| flow.id != QUIET);
        owner.is_serving() && (lost_quiet || !owner.trail().extends(self.history.released))
    }

    fn is_handover(&self) -> bool {
        matches!(&self.entries[..], [.., old, new] if new.cause == Cause::Move && new.owner != old.owner)
    }

    fn any_pair(&self, test: impl Fn(&Node, &Node) -> bool) -> bool {
        self.nodes.iter().any(|a| self.nodes.iter().any(|b| a != b && test(a, b)))
    }

    fn any_complete_pair(&self, test: impl Fn((&Node, Progress), (&Node, Progress)) -> bool) -> bool {
        self.any_pair(|a, b| {
            let copies = a.complete().zip(b.complete());
            a.epoch() == b.epoch() && copies.is_some_and(|(at_a, at_b)| test((a, at_a), (b, at_b)))
        })
    }
}
