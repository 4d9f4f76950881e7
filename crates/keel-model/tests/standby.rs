//! Could a standby, named in the entry beforehand, stand in for etcd in a failover?
//!
//! One shard has an owner, a backup, a standby and a spare node. Either holder may at any time decide that the other
//! has failed, rightly or not. A copy is the set of packets whose changes it has.

use stateright::{Checker, Model, Property};

const OWNER: usize = 0;
const BACKUP: usize = 1;
const STANDBY: usize = 2;
const SPARE: usize = 3;
const PACKETS: u32 = 3;

/// When a holder may rewrite the entry in etcd.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// At any time, and there is no standby. This is what Keel does.
    EtcdAlone,
    /// At any time, such as when the standby does not answer.
    EitherWay,
    /// Only with the standby's consent.
    AfterConsent,
}

/// An owner and its backup.
type Pair = [usize; 2];
const FIRST: Pair = [OWNER, BACKUP];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    stored: Pair,
    consented_to: Option<usize>,
    adopted: [Pair; 4],
    copies: [u8; 4],
    down: [bool; 4],
    released: u8,
    lost_state: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Release(Pair),
    Ask(usize),
    Rewrite(usize),
    /// A node learns of the pair that etcd has, or of the one that the standby agreed to.
    Adopt(usize, Pair),
    Crash(usize),
}

impl World {
    /// Whether these two can serve, or can come to without any node returning.
    fn can_serve(&self, rule: Rule, holder: usize) -> bool {
        let settled = self.consented_to.is_some() || self.stored != FIRST;
        settled
            || self.down[holder]
            || self.down[SPARE]
            || rule.may_rewrite(self, holder)
            || !self.down[STANDBY]
    }
}

impl Rule {
    fn may_rewrite(self, world: &World, holder: usize) -> bool {
        world.stored == FIRST && (self != Self::AfterConsent || world.consented_to == Some(holder))
    }
}

impl Model for Rule {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { stored: FIRST, adopted: [FIRST; 4], ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for node in (0..4).filter(|&node| !world.down[node]) {
            let pair @ [owner, backup] = world.adopted[node];
            let is_acknowledged = !world.down[backup] && world.adopted[backup] == pair;
            if owner == node && is_acknowledged && world.released.count_ones() < PACKETS {
                actions.push(Action::Release(pair));
            }
            if FIRST.contains(&node) && pair.contains(&node) {
                let may_ask =
                    *self != Self::EtcdAlone && !world.down[STANDBY] && world.consented_to.is_none();
                actions.extend((may_ask && pair == FIRST).then_some(Action::Ask(node)));
                actions.extend(self.may_rewrite(world, node).then_some(Action::Rewrite(node)));
            }
            actions.extend((world.stored != FIRST).then_some(Action::Adopt(node, world.stored)));
            let agreed = world.consented_to.filter(|_| pair == FIRST);
            actions.extend(agreed.map(|holder| Action::Adopt(node, [holder, STANDBY])));
            actions.push(Action::Crash(node));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Release([owner, backup]) => {
                world.lost_state |= world.released & !world.copies[owner] != 0;
                world.released = world.released << 1 | 1;
                world.copies[owner] |= 1 << world.released.ilog2();
                world.copies[backup] = world.copies[owner];
            }
            Action::Ask(holder) => world.consented_to = Some(holder),
            Action::Rewrite(holder) => world.stored = [holder, SPARE],
            Action::Adopt(node, pair) => world.adopted[node] = pair,
            Action::Crash(node) => world.down[node] = true,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no state is lost", |_, world: &World| !world.lost_state),
            Property::always("a surviving copy can serve", |&rule, world: &World| {
                FIRST.iter().all(|&holder| world.can_serve(rule, holder))
            }),
        ]
    }
}

fn broken_by(rule: Rule) -> Vec<&'static str> {
    let checker = rule.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let found = checker.discoveries();
    found.iter().for_each(|(name, way)| println!("{name}: {:?}", way.clone().into_actions()));
    found.into_keys().collect()
}

#[test]
fn etcd_alone_is_safe_and_needs_no_particular_node() {
    assert_eq!(broken_by(Rule::EtcdAlone), [""; 0]);
}

#[test]
fn a_standby_that_can_be_bypassed_loses_state() {
    assert_eq!(broken_by(Rule::EitherWay), ["no state is lost"]);
}

#[test]
fn a_standby_that_cannot_is_safe_but_has_to_be_up() {
    assert_eq!(broken_by(Rule::AfterConsent), ["a surviving copy can serve"]);
}
