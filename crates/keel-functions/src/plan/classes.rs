//! The classes of subscribers: who is in each, and what holds for them.
//!
//! No record names a class. A subscriber's class is looked up whenever it matters, so a new policy needs no change to any flow.

use std::sync::Arc;

use ipnet::IpNet;
use keel_state::Timeout;

use super::check::{self, error};
use super::limits::Quotas;
use super::log::check_log_flows;
use super::membership::{Membership, Population, section_of};
use super::pools::{PoolId, Pools};
use super::timeouts::IdleTimeouts;
use super::{Addresses, SettingsError};
use crate::firewall::Firewall;
use crate::{
    ClassSettings, ClassTimeouts, DEFAULT_NAME, Filtering, Gateway, Mapping, Settings, SubscriberId,
};

/// What holds for the subscribers of one class.
#[derive(Debug)]
pub(crate) struct ClassPlan {
    pub name: String,
    /// `None` if they keep their own addresses.
    pub translation: Option<Translation>,
    pub quotas: Quotas,
    pub logs_flows: bool,
    pub gateways: Box<[Gateway]>,
    pub timeouts: Arc<IdleTimeouts>,
    /// Its own, if it has any and the firewall is enabled. They come before `firewall.rules`.
    pub rules: Option<Box<Firewall>>,
    /// Empty for the default class, which has all the others.
    pub(super) members: Vec<IpNet>,
}

/// How a class's new flows get their ports. It is aligned so as to move as one word.
#[derive(Clone, Copy, Debug)]
#[repr(align(8))]
pub(crate) struct Translation {
    pub pool: PoolId,
    pub mapping: Mapping,
    pub filtering: Filtering,
    /// No address has more blocks than this can say.
    pub block_limit: u16,
}

fn at_most_all_blocks(limit: usize) -> u16 {
    limit.try_into().unwrap_or(u16::MAX)
}

impl Translation {
    #[inline(always)]
    pub fn shares_ports(&self) -> bool {
        self.mapping == Mapping::EndpointIndependent
    }

    /// How many ports of each protocol a subscriber may have, in blocks of this size.
    pub fn most_ports(&self, port_block: usize) -> usize {
        if self.block_limit == u16::MAX { usize::MAX } else { usize::from(self.block_limit) * port_block }
    }

    /// A class that `has_layout` needs no blocks beyond that.
    fn checked(self, section: &str, has_layout: bool) -> Result<Self, SettingsError> {
        if !self.shares_ports() && self.filtering != Filtering::AddressAndPortDependent {
            let problem =
                format!("is \"{}\", but each port belongs to one flow", <&str>::from(self.filtering));
            let remedy = format!("set `{section}.mapping` to \"endpoint-independent\" too");
            return Err(error(&format!("{section}.filtering"), problem, remedy));
        }
        check::count(
            &format!("{section}.block_limit"),
            usize::from(self.block_limit) + usize::from(has_layout),
            usize::MAX,
        )?;
        Ok(self)
    }
}

#[derive(Debug)]
pub(crate) struct Classes {
    /// For the subscribers that are in no other.
    default: ClassPlan,
    named: Vec<ClassPlan>,
    /// It numbers those from 1, and is there if there are any.
    table: Option<Membership>,
    /// Whether any has timeouts of its own. Only then does a packet of a live flow look up its class.
    pub(super) timeouts_differ: bool,
    /// Whether this is a NAT that leaves some class untranslated.
    pub(super) has_untranslated: bool,
    /// Whether any logs its flows.
    pub(super) log_flows: bool,
    pub(super) longest_timeout: Timeout,
}

impl Classes {
    /// There are no `pools` without NAT.
    pub(super) fn new(settings: &Settings, pools: Option<&Pools>) -> Result<Self, SettingsError> {
        let (nat, classes) = (&settings.nat, &settings.subscribers.classes);
        check::names("subscribers.classes", classes.iter().map(|class| &class.name[..]))?;
        let translation = Translation {
            pool: PoolId::DEFAULT,
            mapping: nat.mapping,
            filtering: nat.filtering,
            block_limit: nat.block_limit.map_or(u16::MAX, at_most_all_blocks),
        };
        let usual = &settings.subscribers;
        let default = ClassPlan {
            name: DEFAULT_NAME.to_owned(),
            translation: pools.map(|_| translation.checked("nat", false)).transpose()?,
            quotas: Quotas::new("subscribers", usual.flow_limit, usual.closed_limit, usual.new_flows_per_s)?,
            logs_flows: check_log_flows("subscribers", usual.log_flows, settings)?,
            timeouts: IdleTimeouts::new("timeouts", &settings.timeouts)?.for_gateways(settings).into(),
            gateways: nat.gateways[..].into(),
            rules: None,
            members: Vec::new(),
        };
        let timeouts = vec![(ClassTimeouts::default(), default.timeouts.clone())];
        let mut builder = Builder {
            settings,
            population: Population::new(settings),
            pools,
            default: &default,
            timeouts,
            rules: settings.firewall.rules.len(),
        };
        let named = classes.iter().map(|class| builder.class(class)).collect::<Result<Vec<_>, _>>()?;
        let members = Vec::from_iter(named.iter().map(|class| (&*class.name, &*class.members)));
        let longest = builder.timeouts.iter().map(|(_, timeouts)| timeouts.longest);
        Ok(Self {
            table: (!named.is_empty()).then(|| Membership::new(&members)).transpose()?,
            timeouts_differ: builder.timeouts.len() > 1,
            has_untranslated: pools.is_some() && named.iter().any(|class| class.translation.is_none()),
            log_flows: default.logs_flows || named.iter().any(|class| class.logs_flows),
            longest_timeout: longest.fold(default.timeouts.longest, Timeout::max),
            default,
            named,
        })
    }

    /// Any address that is in no class, be it no subscriber's, has the default one.
    #[inline(always)]
    pub fn of(&self, subscriber: SubscriberId) -> &ClassPlan {
        let Some(table) = &self.table else { return &self.default };
        self.named.get((table.get(subscriber) as usize).wrapping_sub(1)).unwrap_or(&self.default)
    }

    /// The default one comes first.
    pub(super) fn iter(&self) -> impl Iterator<Item = &ClassPlan> {
        [&self.default].into_iter().chain(&self.named)
    }

    /// The prefixes of the classes that have one of `nat.pools`.
    pub(super) fn prefixes_using(&self, pool: PoolId) -> impl Iterator<Item = IpNet> {
        let classes =
            self.named.iter().filter(move |class| class.translation.is_some_and(|it| it.pool == pool));
        classes.flat_map(|class| &class.members).copied()
    }

    /// The IPv4 subscribers among those.
    pub(super) fn users_of(&self, pool: PoolId) -> Addresses {
        Addresses::union(self.prefixes_using(pool).filter_map(|network| match network {
            IpNet::V4(prefix) => Some(prefix.into()),
            IpNet::V6(_) => None,
        }))
    }
}

struct Builder<'a> {
    settings: &'a Settings,
    population: Population<'a>,
    pools: Option<&'a Pools>,
    default: &'a ClassPlan,
    /// Classes with the same timeouts share them, which keeps those in the cache.
    timeouts: Vec<(ClassTimeouts, Arc<IdleTimeouts>)>,
    /// How many have been numbered.
    rules: usize,
}

impl Builder<'_> {
    fn class(&mut self, class: &ClassSettings) -> Result<ClassPlan, SettingsError> {
        let (section, Settings { subscribers: usual, firewall, .. }) =
            (section_of(&class.name), self.settings);
        check::rules(&format!("{section}.rules"), &class.rules, self.settings)?;
        // `subscribers.closed_limit` was chosen for `subscribers.flow_limit`.
        let closed_limit = class.closed_limit.or(usual.closed_limit.filter(|_| class.flow_limit.is_none()));
        let flow_limit = class.flow_limit.unwrap_or(usual.flow_limit);
        let new_flows_per_s = class.new_flows_per_s.unwrap_or(usual.new_flows_per_s);
        self.rules += class.rules.len();
        Ok(ClassPlan {
            name: class.name.clone(),
            members: self.population.members(&section, class)?,
            translation: self.translation(&section, class)?,
            quotas: Quotas::new(&section, flow_limit, closed_limit, new_flows_per_s)?,
            logs_flows: check_log_flows(&section, class.log_flows.unwrap_or(usual.log_flows), self.settings)?,
            gateways: class.gateways.as_deref().unwrap_or(&self.default.gateways).into(),
            timeouts: self.timeouts(&section, &class.timeouts)?,
            rules: (firewall.enabled && !class.rules.is_empty()).then(|| {
                Firewall::new(
                    class.rules.clone(),
                    self.settings.ipv6.is_some() || !firewall.pass_protocols.is_empty(),
                )
                .numbered_from(self.rules - class.rules.len())
                .into()
            }),
        })
    }

    fn translation(
        &self,
        section: &str,
        class: &ClassSettings,
    ) -> Result<Option<Translation>, SettingsError> {
        let Some((pools, usual)) =
            self.pools.zip(self.default.translation).filter(|_| class.translate != Some(false))
        else {
            let for_nat = [
                ("translate", class.translate.filter(|&it| it).map(|it| it.to_string())),
                ("pool", class.pool.as_ref().map(|it| format!("{it:?}"))),
                ("deterministic", class.deterministic.first().map(|_| "set".to_owned())),
                ("gateways", class.gateways.iter().flatten().next().map(|_| "set".to_owned())),
                ("mapping", class.mapping.map(|it| format!("{:?}", <&str>::from(it)))),
                ("filtering", class.filtering.map(|it| format!("{:?}", <&str>::from(it)))),
                ("block_limit", class.block_limit.map(|it| it.to_string())),
            ];
            let switch = if self.pools.is_some() { "its `translate`" } else { "`nat.enabled`" };
            return match for_nat.into_iter().find_map(|(key, value)| Some((key, value?))) {
                Some((key, value)) => Err(error(
                    &format!("{section}.{key}"),
                    format!("is {value}, but {switch} is false"),
                    "remove it",
                )),
                None => Ok(None),
            };
        };
        let name = class.pool.as_deref().unwrap_or(DEFAULT_NAME);
        let pool = pools.find(name).ok_or_else(|| {
            let names = Vec::from_iter(pools.names().map(|(_, name)| name));
            let remedy = format!("choose one of {names:?}, or add it to `nat.pools`");
            error(&format!("{section}.pool"), format!("is {name:?}, and no pool has that name"), remedy)
        })?;
        let mapping = class.mapping.unwrap_or(usual.mapping);
        let filtering = class.filtering.unwrap_or(match mapping {
            Mapping::PerFlow => Filtering::AddressAndPortDependent,
            Mapping::EndpointIndependent => usual.filtering,
        });
        let block_limit = class.block_limit.map_or(usual.block_limit, at_most_all_blocks);
        Translation { pool, mapping, filtering, block_limit }
            .checked(section, !class.deterministic.is_empty())
            .map(Some)
    }

    fn timeouts(&mut self, section: &str, own: &ClassTimeouts) -> Result<Arc<IdleTimeouts>, SettingsError> {
        if let Some((_, same)) = self.timeouts.iter().find(|(known, _)| known == own) {
            return Ok(same.clone());
        }
        let timeouts = own.put_over(&self.settings.timeouts);
        let timeouts = Arc::new(
            IdleTimeouts::new(&format!("{section}.timeouts"), &timeouts)?.for_gateways(self.settings),
        );
        self.timeouts.push((own.clone(), timeouts.clone()));
        Ok(timeouts)
    }
}
