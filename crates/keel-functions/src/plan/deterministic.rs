//! Checks the classes' deterministic layouts (RFC 7422), and cuts them into [runs](Run).

use std::net::{Ipv4Addr, SocketAddrV4};

use ipnet::IpNet;

use super::check::{self, error};
use super::membership::section_of;
use super::pools::{self, PoolId};
use super::range_map::RangeMap;
use super::ties::Tie;
use super::{Addresses, NatPlan, Plan, SettingsError};
use crate::run::Runs;
use crate::{AddressRange, ClassSettings, Extent, Policy, PoolSettings, PortLayout, Run};

/// The first port above the well-known ones (RFC 7422, section 2).
const USUAL_FIRST_PORT: u16 = 1024;
/// A subscriber that can use less of its range than this is warned of.
const USABLE_PERCENT: usize = 90;

/// One entry of a layout, with what it leaves out filled in.
#[derive(Clone, Copy)]
struct Formula {
    inside: AddressRange,
    /// That of the first address, were it full.
    first: Run,
}

impl Formula {
    fn new(setting: &str, layout: &PortLayout) -> Result<Self, SettingsError> {
        let &PortLayout { inside, external, subscribers_per_address, first_port, ports } = layout;
        let key = |key| format!("{setting}.{key}");
        let first_port = first_port.unwrap_or(USUAL_FIRST_PORT);
        let room = (1 << 16) - check::count(&key("first_port"), first_port.into(), usize::MAX)?;
        let least = inside.len().div_ceil(external.len()) as usize;
        let ratio = subscribers_per_address.map_or(least, |it| it as usize);
        if check::count(&key("subscribers_per_address"), ratio, room)? < least {
            let needed = inside.len().div_ceil(ratio as u64);
            let problem =
                format!("has {} addresses, and {inside} needs {needed} at {ratio} each", external.len());
            return Err(error(&key("external"), problem, "add to it, or raise `subscribers_per_address`"));
        }
        let ports = check::count(&key("ports"), ports.map_or(room / ratio, |it| it as usize), room / ratio)?;
        let extent = Extent { last_port: first_port + (ports - 1) as u16, subscribers: ratio as u16 };
        let start = SocketAddrV4::new(external.first(), first_port);
        Ok(Self { inside, first: Run { subscriber: inside.first(), start, extent } })
    }

    fn ratio(&self) -> u32 {
        self.first.extent.subscribers.into()
    }

    /// The run on the address that comes so many after the first.
    fn on_address(&self, skipped: u32) -> Run {
        let subscriber = self.inside.first().to_bits() + skipped * self.ratio();
        let subscribers = (self.inside.last().to_bits() - subscriber).min(self.ratio() - 1) as u16 + 1;
        Run {
            subscriber: subscriber.into(),
            start: SocketAddrV4::new(
                (self.first.address().to_bits() + skipped).into(),
                self.first.start.port(),
            ),
            extent: Extent { subscribers, ..self.first.extent },
        }
    }

    /// How many addresses come before that of one of its subscribers.
    fn addresses_before(&self, subscriber: Ipv4Addr) -> u32 {
        (subscriber.to_bits() - self.inside.first().to_bits()) / self.ratio()
    }

    /// The addresses that it fills.
    fn external(&self) -> AddressRange {
        let last = self.on_address(self.addresses_before(self.inside.last())).address();
        AddressRange::new(self.first.address(), last).expect("it has the first")
    }

    /// The parts of its runs that some of its subscribers have.
    fn parts_for(self, some: AddressRange) -> impl Iterator<Item = Run> {
        (self.addresses_before(some.first())..=self.addresses_before(some.last())).map(move |skipped| {
            let run = self.on_address(skipped);
            let [first, last] = [run.subscriber.max(some.first()), run.subscribers().last().min(some.last())];
            run.part(
                first.to_bits() - run.subscriber.to_bits(),
                (last.to_bits() - first.to_bits()) as u16 + 1,
            )
        })
    }

    /// The fewest ports that any of its subscribers has in whole blocks, and how many each has in all.
    fn usable_ports(&self, nat: &NatPlan) -> [usize; 2] {
        let least = self.on_address(0).each().map(|it| nat.blocks_within(it.ports()).len()).min();
        [
            least.unwrap_or(0) * nat.port_block,
            usize::from(self.first.extent.last_port - self.first.start.port()) + 1,
        ]
    }

    /// The largest size of block, up to the usual, at which no port would be lost.
    fn fitting_block(&self, nat: &NatPlan) -> usize {
        let ([_, ports], offset) = (self.usable_ports(nat), self.first.start.port().abs_diff(nat.first_port));
        (1..=64).rfind(|&it| ports.is_multiple_of(it) && usize::from(offset).is_multiple_of(it)).unwrap_or(1)
    }
}

fn setting_of(class: &ClassSettings, at: usize) -> String {
    format!("{}.deterministic[{at}]", section_of(&class.name))
}

fn formulas(class: &ClassSettings) -> impl Iterator<Item = Result<Formula, SettingsError>> {
    class.deterministic.iter().enumerate().map(|(at, layout)| Formula::new(&setting_of(class, at), layout))
}

/// A class's subscribers of IPv4.
fn members(class: &ClassSettings) -> Addresses {
    let [prefixes, except] = [&class.prefixes, &class.except].map(|listed| {
        Addresses::union(listed.iter().filter_map(|it| match *it {
            IpNet::V4(prefix) => Some(prefix.into()),
            IpNet::V6(_) => None,
        }))
    });
    prefixes.without(&except)
}

/// Which addresses a class's layout gives its members, as far as its pool among `pools` has those.
pub(super) fn ties(class: &ClassSettings, pools: &[PoolSettings]) -> Vec<Tie> {
    let pool =
        pools.iter().filter(|it| Some(&it.name) == class.pool.as_ref() && !class.deterministic.is_empty());
    let (pool, members) = (Addresses::union(pool.flat_map(|it| it.addresses.clone())), members(class));
    let mut ties = Vec::new();
    for formula in formulas(class).flatten() {
        for some in members.among(formula.inside) {
            let [first, last] =
                [some.first(), some.last()].map(|it| formula.on_address(formula.addresses_before(it)));
            if !pool.covers(&AddressRange::new(first.address(), last.address()).expect("they rise")) {
                continue;
            }
            // A tie's first address is full, unless it is its only one.
            let end_of_first = first.subscribers().last().min(some.last());
            let later = AddressRange::new(end_of_first.to_bits().saturating_add(1).into(), some.last());
            let pieces = [AddressRange::new(some.first(), end_of_first), later.filter(|_| first != last)];
            ties.extend(pieces.into_iter().flatten().map(|subscribers| Tie {
                subscribers,
                external: formula.on_address(formula.addresses_before(subscribers.first())).address(),
                ratio: formula.ratio(),
            }));
        }
    }
    ties
}

impl Plan {
    /// Puts the policy's layouts in force, or says what is wrong with the first that is wrong.
    pub(super) fn with_layouts(mut self) -> Result<Self, SettingsError> {
        let (mut layouts, mut parts) = (Runs::default(), Vec::new());
        for class in &self.policy().subscribers.classes {
            if let Some(file) = &class.deterministic_table {
                let setting = format!("{}.deterministic_table", section_of(&class.name));
                return Err(error(
                    &setting,
                    format!("is {file:?}, which cannot be read here"),
                    "use `deterministic`",
                ));
            }
            let Some(nat) = self.nat.as_ref().filter(|_| !class.deterministic.is_empty()) else { continue };
            let (pool, members) = (self.pool_for_layout(nat, class)?, members(class));
            let (formulas, offered) =
                (formulas(class).collect::<Result<Vec<_>, _>>()?, nat.pools.addresses_of(pool));
            check_cover(class, &formulas, &members)?;
            for (at, formula) in formulas.into_iter().enumerate() {
                let wrong = |problem: String, remedy: &str| error(&setting_of(class, at), problem, remedy);
                if let [0, ports] = formula.usable_ports(nat) {
                    let problem = format!(
                        "gives each subscriber {ports} ports, and some of them no whole block of {} from `nat.first_port` on",
                        nat.port_block
                    );
                    let remedy =
                        format!("create the cluster with `nat.port_block = {}`", formula.fitting_block(nat));
                    return Err(wrong(problem, &remedy));
                }
                for part in members.among(formula.inside).flat_map(|some| formula.parts_for(some)) {
                    let Some(shard) =
                        self.shard_of_external(part.address()).filter(|_| nat.offers(pool, part.address()))
                    else {
                        let problem = format!(
                            "puts {} on {}, which its pool does not give out",
                            part.subscriber,
                            part.address()
                        );
                        let remedy = format!(
                            "list it in `{}`, and not in `nat.exclude` or `nat.one_to_one`",
                            pools::setting_of(nat.pools.name(pool))
                        );
                        return Err(wrong(problem, &remedy));
                    };
                    parts.push((part, shard));
                }
                for address in offered.among(formula.external()).flat_map(|it| it.addresses()) {
                    let run = formula.on_address(address.to_bits() - formula.first.address().to_bits());
                    // Two classes may have one layout.
                    if let Some(other) =
                        layouts.overlapping(address, run.ports()).filter(|&other| other != run)
                    {
                        let port = run.start.port().max(other.start.port());
                        let problem = format!("gives {address}:{port} to a second subscriber");
                        return Err(wrong(problem, "give each port to one"));
                    }
                    layouts.insert(run, ());
                }
            }
        }
        if let Some(nat) = &mut self.nat {
            nat.reserved.lay_out(layouts, parts);
        }
        Ok(self)
    }

    /// The pool of a `class` that has a layout, if it may have one.
    fn pool_for_layout(&self, nat: &NatPlan, class: &ClassSettings) -> Result<PoolId, SettingsError> {
        let wrong = |problem: String, remedy: &str| {
            Err(error(&format!("{}.deterministic", section_of(&class.name)), problem, remedy))
        };
        if class.realm.is_some() || class.prefixes.iter().any(|it| it.addr().is_ipv6()) {
            let problem = "is only for `subscribers.prefixes`, and the class has a realm or an IPv6 prefix";
            return wrong(problem.to_owned(), "put those in another class");
        }
        let pool =
            class.pool.as_deref().and_then(|name| nat.pools.find(name)).filter(|&it| it != PoolId::DEFAULT);
        let mut classes = self.policy().subscribers.classes.iter();
        match (pool, classes.find(|it| it.pool == class.pool && it.deterministic.is_empty())) {
            (None, _) => wrong(
                "needs addresses that no other subscriber is put on".to_owned(),
                "name one of `nat.pools` as the class's `pool`",
            ),
            (_, Some(other)) => wrong(
                format!("shares its pool with the class {:?}, which has no layout", other.name),
                "give that another pool",
            ),
            (Some(pool), None) => Ok(pool),
        }
    }

    /// About each class whose ranges of ports fit the blocks badly.
    pub fn wasteful_layouts(&self) -> Vec<String> {
        let Some(nat) = &self.nat else { return Vec::new() };
        let warning = |class: &ClassSettings| {
            formulas(class).flatten().enumerate().find_map(|(at, formula)| {
                let [usable, ports] = formula.usable_ports(nat);
                (100 * usable < USABLE_PERCENT * ports).then(|| {
                    format!(
                        "`{}` gives each subscriber {ports} ports, and some can use only the {usable} that are in whole blocks; \
                         with `nat.port_block = {}`, a new cluster would use all from `nat.first_port` on",
                        setting_of(class, at),
                        formula.fitting_block(nat)
                    )
                })
            })
        };
        self.policy().subscribers.classes.iter().filter_map(warning).collect()
    }

    /// The ports that a deterministic layout gives a subscriber.
    pub fn ports_of(&self, subscriber: Ipv4Addr) -> Option<Run> {
        self.nat.as_ref()?.reserved.ports_of(subscriber.into())
    }
}

/// Checks that each of a class's `members` is in exactly one of its `formulas`.
fn check_cover(
    class: &ClassSettings,
    formulas: &[Formula],
    members: &Addresses,
) -> Result<(), SettingsError> {
    RangeMap::new(formulas.iter().map(|it| it.inside).zip(0..)).map_err(
        |[(wide, of_wide), (narrow, at)]| {
            let problem = format!("is {narrow}, which overlaps {wide} in entry {of_wide}");
            error(&format!("{}.inside", setting_of(class, at)), problem, "give each subscriber one place")
        },
    )?;
    match members.without(&Addresses::union(formulas.iter().map(|it| it.inside))).ranges().next() {
        Some(left) => Err(error(
            &format!("{}.deterministic", section_of(&class.name)),
            format!("has no place for {left}"),
            "add one, or list that in the class's `except`",
        )),
        None => Ok(()),
    }
}

impl Policy {
    /// All that its settings tie. What is wrong with those is left out here, and named when the plan is checked.
    pub(super) fn ties(&self) -> Vec<Tie> {
        let one_to_one = self.nat.one_to_one.iter().filter(|it| it.inside.len() == it.external.len());
        let one_to_one =
            one_to_one.map(|it| Tie { subscribers: it.inside, external: it.external.first(), ratio: 1 });
        let classes = self.subscribers.classes.iter();
        classes.flat_map(|class| ties(class, &self.nat.pools)).chain(one_to_one).collect()
    }
}
