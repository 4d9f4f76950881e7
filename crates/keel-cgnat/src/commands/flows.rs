//! `keel flows`.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::{Result, ensure};
use ipnet::IpNet;
use keel_functions::{Flow, Plan, Protocol, Wide};
use keel_node::admin::FoundRecord;
use keel_node::commands::consent::Consent;
use keel_node::commands::records::{Action, Layout, Listing, kill_each, show_count};
use keel_node::function::Selection;
use keel_state::ShardId;

use crate::admin::{Client, Filter, FoundFlow};
use crate::config::{Config, parse_subscribers};
use crate::output::{complain, fact, say};
use crate::plan::{read, within};
use crate::process::block_on;

/// A subscriber keeps a retired address, or an outdated mapping, if a flow opens there while the others are being ended.
const MOST_PASSES: usize = 20;

/// The arguments of `keel flows`.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Flows {
    #[command(subcommand)]
    action: Option<Action<Choice>>,
    #[command(flatten)]
    choice: Choice,
    /// Also ports that are resting. One that flows shared has no far end: it shows 0.0.0.0:0, and --remote leaves it out.
    #[arg(long)]
    resting: bool,
    #[command(flatten)]
    listing: Listing,
}

#[derive(clap::Args, Clone, Copy, Default, PartialEq)]
struct Choice {
    /// Only flows of this subscriber, or of the subscribers in this prefix. For all of an IPv6 subscriber, give its prefix. In a realm, add its id: 100.64.0.7%300.
    #[arg(long, value_name = "ADDRESS|PREFIX", value_parser = parse_subscribers)]
    subscriber: Option<IpNet>,
    /// Only flows that are seen outside with this address and port.
    #[arg(long, value_name = "ADDRESS[:PORT]", value_parser = end)]
    external: Option<(IpAddr, Option<u16>)>,
    /// Only flows with this far end.
    #[arg(long, value_name = "ADDRESS[:PORT]", value_parser = end)]
    remote: Option<(IpAddr, Option<u16>)>,
    /// Only flows of this protocol: tcp, udp, icmp, gre, esp or 6in4.
    #[arg(long)]
    protocol: Option<Protocol>,
    /// Only flows that the rules would no longer let open.
    #[arg(long)]
    forbidden: bool,
}

impl Choice {
    fn filter(self, resting: bool) -> Selection {
        let Self { subscriber, external, remote, protocol, forbidden } = self;
        Filter { subscriber, external, remote, protocol, resting, forbidden, forwards: false }.selection()
    }

    /// Says which shards may have such flows. A subscriber that `may_have_moved` may have left some in any.
    fn shards(self, plan: &Plan, may_have_moved: bool) -> impl Fn(ShardId) -> bool + Copy + use<> {
        let one = self.subscriber.filter(|it| !may_have_moved && plan.prefix_around(it.addr()).contains(it));
        let only = match (one.map(|one| one.addr()), self.external) {
            (Some(IpAddr::V4(inside)), _) => Some(plan.shard_of_subscriber(inside)),
            (Some(IpAddr::V6(address)), _) | (_, Some((IpAddr::V6(address), _))) => {
                plan.shard_of_inside(address.into())
            }
            (_, Some((IpAddr::V4(external), _))) => plan.shard_of_external(external),
            (None, None) => None,
        };
        move |shard| only.is_none_or(|only| only == shard)
    }

    /// The same, by the cluster's plan if that is to be had. It only saves asking every shard.
    async fn locate(self, config: &Config) -> Result<(Client, impl Fn(ShardId) -> bool + use<>)> {
        let client = Client::find(config).await?;
        let shards = self.plan_and_shards(&client, config).await.ok().map(|(_, shards)| shards);
        Ok((client, move |shard| shards.is_none_or(|wanted| wanted(shard))))
    }

    async fn plan_and_shards(
        self,
        client: &Client,
        config: &Config,
    ) -> Result<(Arc<Plan>, impl Fn(ShardId) -> bool + Copy + use<>)> {
        let in_force = client.0.plan(config).await?;
        let plan = within(&*in_force).clone();
        self.suggest_external(&plan);
        let may_have_moved = self.subscriber.is_some() && client.may_owe_rejudge(in_force.policy()).await;
        let shards = self.shards(&plan, may_have_moved);
        Ok((plan, shards))
    }

    /// For an operator who has an address from a complaint, and would take an empty list to mean that it is unused.
    fn suggest_external(self, plan: &Plan) {
        let Some(any @ IpAddr::V4(address)) = self.subscriber.map(|prefix| prefix.addr()) else { return };
        let is_subscribers = plan.policy().subscriber_prefixes().iter().any(|it| it.contains(&any));
        if !is_subscribers && plan.shard_of_external(address).is_some() {
            complain(format!("{address} is in `nat.pool`, and is no subscriber; try --external {address}"));
        }
    }

    async fn kill(self, config: &Config, consent: Consent) -> Result<()> {
        ensure!(
            self != Self::default(),
            "say which flows to end; `--subscriber 0.0.0.0/0` means all of IPv4 that is in no realm, and `::/0` all of IPv6"
        );
        config.check_full_key()?;
        let client = Client::find(config).await?;
        let (plan, shards) = self.plan_and_shards(&client, config).await?;
        if !consent.yes {
            let is_any =
                show_count(&client, shards, &self.filter(false), &*config.common.plan, |_, _| true).await;
            if consent.dry_run || !is_any {
                return Ok(());
            }
        }
        consent.ask()?;
        client.record_command().await;
        let is_retired = matches!(self.external, Some((IpAddr::V4(address), _)) if plan.is_retired(address));
        // Other choices leave some of a mapping's flows, and so the mapping.
        let ends_mappings = self.remote.is_none() && !self.forbidden;
        let (mut ended, mut may_be_kept) = (0, false);
        for _ in 0..MOST_PASSES {
            may_be_kept = false;
            let note = |found: FoundRecord<'_>| {
                may_be_kept |=
                    ends_mappings && read(found.record).is_some_and(|it| plan.has_outdated_mapping(&it));
            };
            let more = kill_each(&client, shards, &self.filter(false), note).await?;
            ended += more;
            if more == 0 || !is_retired && !may_be_kept {
                break;
            }
        }
        fact("flows_ended", ended);
        ensure!(
            !may_be_kept,
            "{ended} flows were ended, but new ones keep opening on their old ports; try again"
        );
        say!("{ended} flows were ended.");
        Ok(())
    }
}

impl Flows {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let Self { choice, resting, listing, .. } = *self;
        if let Some(Action::Kill { choice, consent }) = self.action {
            return block_on(choice.kill(config, consent));
        }
        block_on(async {
            let (client, shards) = choice.locate(config).await?;
            listing.write(&client, shards, &choice.filter(resting), &Columns::new(&config.plan)).await
        })
    }

    pub(super) fn document(&self, config: &Config) -> Result<serde_json::Value> {
        let Self { choice, resting, listing, .. } = *self;
        block_on(async {
            let (client, shards) = choice.locate(config).await?;
            listing.document(&client, shards, &choice.filter(resting), &Columns::new(&config.plan)).await
        })
    }
}

/// How the NAT's flows are shown.
struct Columns {
    /// Of the inside and the remote end.
    width: usize,
}

impl Columns {
    fn new(plan: &Plan) -> Self {
        Self {
            width: if plan.has_ipv6() {
                47
            } else if plan.policy().realms().is_empty() {
                21
            } else {
                30
            },
        }
    }
}

impl Layout for Columns {
    fn write_header(&self, out: &mut impl Write) -> io::Result<()> {
        write_columns(
            out,
            self.width,
            [
                &"PROTO",
                &"INSIDE",
                &"EXTERNAL",
                &"REMOTE",
                &"STATE",
                &"PACKETS",
                &"BYTES",
                &"EXPIRES",
                &"NODE",
            ],
        )
    }

    fn write_row(&self, out: &mut impl Write, found: FoundRecord<'_>) -> io::Result<()> {
        write_row(out, self.width, &FoundFlow::read(found).ok_or(io::ErrorKind::InvalidData)?)
    }

    fn json(&self, found: FoundRecord<'_>) -> io::Result<serde_json::Value> {
        Ok(json(&FoundFlow::read(found).ok_or(io::ErrorKind::InvalidData)?))
    }
}

fn write_row(
    out: &mut impl Write,
    width: usize,
    FoundFlow { flow, expires_in, node, .. }: &FoundFlow<'_>,
) -> io::Result<()> {
    let (protocol, expires) = (flow.protocol().to_string(), format!("{}s", expires_in.as_secs()));
    let [inside, external, remote] = flow.listed_ends();
    let [packets, bytes] = counts(flow);
    let inside = flow.realm().map_or(inside.to_string(), |realm| format!("{inside}%{}", realm.id()));
    let external: &dyn std::fmt::Display = if external.is_ipv6() { &"-" } else { &external };
    write_columns(
        out,
        width,
        [&protocol, &inside, external, &remote, &flow.state_name(), &packets, &bytes, &expires, node],
    )
}

/// A lease of PCP has none of its own.
fn counts(flow: &Flow<Wide>) -> [u64; 2] {
    if flow.is_lease() { [0; 2] } else { [flow.packets(), flow.bytes()] }
}

fn write_columns(
    out: &mut impl Write,
    width: usize,
    [a, b, c, d, e, f, g, h, i]: [&dyn std::fmt::Display; 9],
) -> io::Result<()> {
    writeln!(out, "{a:5} {b:width$} {c:21} {d:width$} {e:12} {f:>9} {g:>12} {h:>7} {i}")
}

fn json(found: &FoundFlow<'_>) -> serde_json::Value {
    let flow = &found.flow;
    let [inside, external, remote] = flow.listed_ends();
    let [packets, bytes] = counts(flow);
    let mut json = serde_json::json!({
            "protocol": flow.protocol(),
            "inside": inside,
            "external": external,
            "remote": remote,
            "state": flow.state_name(),
            "packets": packets,
            "bytes": bytes,
    });
    flow.realm().inspect(|realm| json["realm"] = serde_json::json!(realm));
    json
}

fn end(text: &str) -> Result<(IpAddr, Option<u16>), &'static str> {
    let with_port = text.parse::<SocketAddr>().map(|end| (end.ip(), Some(end.port())));
    with_port
        .or_else(|_| text.parse().map(|address| (address, None)))
        .map_err(|_| "write 198.18.0.7 or 198.18.0.7:1024, or in IPv6 2001:db8::7 or [2001:db8::7]:1024")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shard_is_asked_about_a_subscriber_that_may_have_moved() {
        let settings = "subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.0/24']";
        let plan = Plan::new(toml::from_str(settings).unwrap(), 4).unwrap();
        let choice = Choice { subscriber: "100.64.0.7/32".parse().ok(), ..Choice::default() };
        let asked = |has_moved| (0..4).map(ShardId).filter(|&it| choice.shards(&plan, has_moved)(it)).count();
        assert_eq!([false, true].map(asked), [1, 4]);
    }
}
