//! The limits on what one subscriber may have, and on what the outside may open.

use super::check::{self, SettingsError, error};
use crate::reserve::Reserve;
use crate::{FlowSettings, SubscriberSettings};

/// `subscribers.closed_limit`, unless it is set, is this many times `subscribers.flow_limit`.
const CLOSED_PER_LIVE: u32 = 4;

/// For each subscriber of one class.
#[derive(Debug)]
pub(crate) struct Quotas {
    pub live_flows: u32,
    pub closed_flows: u32,
    pub new_flows_per_s: u32,
}

impl Quotas {
    /// From the settings of these names in `section`.
    pub(super) fn new(
        section: &str,
        flow_limit: u32,
        closed_limit: Option<u32>,
        new_flows_per_s: u32,
    ) -> Result<Self, SettingsError> {
        check::count(&format!("{section}.flow_limit"), flow_limit as usize, usize::MAX)?;
        check::count(&format!("{section}.new_flows_per_s"), new_flows_per_s as usize, usize::MAX)?;
        if let Some(closed) = closed_limit.filter(|&closed| closed <= flow_limit) {
            let problem = format!(
                "is {closed}, but all {flow_limit} flows of `{section}.flow_limit` may close at once"
            );
            let remedy = format!("raise it above {flow_limit}, or leave it out");
            return Err(error(&format!("{section}.closed_limit"), problem, remedy));
        }
        let closed_flows = closed_limit.unwrap_or(flow_limit.saturating_mul(CLOSED_PER_LIVE));
        Ok(Self { live_flows: flow_limit, closed_flows, new_flows_per_s })
    }
}

/// For a whole shard.
#[derive(Debug)]
pub(crate) struct Limits {
    pub inbound_share: f64,
    /// Its part of `flows.max`.
    pub records: usize,
    /// Of those.
    pub table_reserve: Reserve,
}

impl Limits {
    pub(super) fn new(
        subscribers: &SubscriberSettings,
        &FlowSettings { max, inbound_share }: &FlowSettings,
        shards: u16,
    ) -> Result<Self, SettingsError> {
        if !(0.0..=1.0).contains(&inbound_share) {
            return Err(error("flows.inbound_share", format!("is {inbound_share}"), "choose from 0 to 1"));
        }
        Ok(Self {
            inbound_share,
            records: max.div_ceil(shards.into()),
            table_reserve: Reserve::new(max.div_ceil(shards.into()), max as f64 / subscribers.max as f64),
        })
    }
}
