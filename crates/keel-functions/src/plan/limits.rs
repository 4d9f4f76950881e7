//! The limits on what one subscriber may have, and on what the outside may open.

use super::check::{self, SettingsError, error};
use crate::reserve::Reserve;
use crate::{FlowSettings, SubscriberSettings};

/// `subscribers.closed_limit`, unless it is set, is this many times `subscribers.flow_limit`.
const CLOSED_PER_LIVE: u32 = 4;

#[derive(Debug)]
pub(crate) struct Limits {
    pub live_flows: u32,
    pub closed_flows: u32,
    pub new_flows_per_s: u32,
    pub inbound_share: f64,
    /// Of the records of one shard.
    pub table_reserve: Reserve,
}

impl Limits {
    pub(super) fn new(
        subscribers: &SubscriberSettings,
        &FlowSettings { max, inbound_share }: &FlowSettings,
        shards: u16,
    ) -> Result<Self, SettingsError> {
        let &SubscriberSettings { flow_limit, closed_limit, new_flows_per_s, .. } = subscribers;
        check::count("subscribers.flow_limit", flow_limit as usize, usize::MAX)?;
        check::count("subscribers.new_flows_per_s", new_flows_per_s as usize, usize::MAX)?;
        if let Some(closed) = closed_limit.filter(|&closed| closed <= flow_limit) {
            let problem = format!(
                "is {closed}, but all {flow_limit} flows of `subscribers.flow_limit` may close at once"
            );
            let remedy = format!("raise it above {flow_limit}, or leave it out");
            return Err(error("subscribers.closed_limit", problem, remedy));
        }
        if !(0.0..=1.0).contains(&inbound_share) {
            return Err(error("flows.inbound_share", format!("is {inbound_share}"), "choose from 0 to 1"));
        }
        Ok(Self {
            live_flows: flow_limit,
            closed_flows: closed_limit.unwrap_or(flow_limit.saturating_mul(CLOSED_PER_LIVE)),
            new_flows_per_s,
            inbound_share,
            table_reserve: Reserve::new(max.div_ceil(shards.into()), max as f64 / subscribers.max as f64),
        })
    }
}
