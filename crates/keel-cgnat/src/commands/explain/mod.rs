//! `keel explain`. The shard's owner rehearses the packet; this finds the owner and puts its answer into words.

mod packet;

use std::io::{self, Write};
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keel_functions::{Explanation, Outcome, Protocol, Realm, Room};
use keel_state::{ShardId, Side};
use serde::Serialize;

use self::packet::Packet;
use crate::admin::{Client, Probe, Prospect, Request, Response, Summary};
use crate::config::Config;
use crate::process::block_on;

/// Enough to sit out a failover.
const ATTEMPTS: usize = 20;
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(100);

/// The arguments of `keel explain`.
#[derive(clap::Args)]
pub struct Explain {
    #[command(flatten)]
    packet: Packet,
    /// Where it comes from: inside or outside. By default it is inside if its source is a subscriber.
    #[arg(long, value_parser = side)]
    side: Option<Side>,
    /// It comes from a DS-Lite home, through the tunnel from this IPv6 address.
    #[arg(long, value_name = "ADDRESS", conflicts_with = "side")]
    softwire: Option<Ipv6Addr>,
    /// It comes from the one of `subscribers.realms` that has this id.
    #[arg(long, value_name = "ID", conflicts_with_all = ["side", "softwire"])]
    realm: Option<u32>,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Account {
    protocol: Protocol,
    source: SocketAddr,
    destination: SocketAddr,
    side: Side,
    /// `None` if it is dropped by whichever node it comes to.
    shard: Option<ShardId>,
    owner: Option<String>,
    backups: Vec<String>,
    /// Nothing leaves the shard without these, whatever the outcome says (rule 1).
    silent_backups: Vec<String>,
    #[serde(flatten)]
    explanation: Explanation,
    /// The second half of a hairpin.
    then: Option<Box<Account>>,
}

impl Explain {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let (mut bytes, realm) =
            (self.packet.build()?, self.softwire.map(Realm::Softwire).or(self.realm.map(Realm::Numbered)));
        ensure!(
            realm.is_none() || self.packet.source.is_ipv4(),
            "--realm and --softwire are for IPv4; leave them out"
        );
        let account = block_on(async {
            let client = Client::find_patiently(config).await?;
            if let Some(realm) = realm {
                let enveloped = client.plan(config).await?.as_sent_from(realm, &bytes);
                bytes = enveloped.with_context(|| {
                    format!("the cluster's policy has no {realm}; see `keel policy show`")
                })?;
                let excess = bytes.len().saturating_sub(u16::MAX.into());
                ensure!(
                    excess == 0,
                    "so long a packet cannot come whole from {realm}; lower --length by {excess}"
                );
            }
            let side = realm.map(|_| Side::Inside).or(self.side);
            let mut account =
                ask_owner(&client, &self.packet, Probe { packet: bytes, side, looped: false }).await?;
            if let Outcome::Forwarded { side, source, destination, hairpin: true, .. } =
                account.explanation.outcome
            {
                let packet = self.packet.forwarded_as(source, destination);
                let probe = Probe { packet: packet.build()?, side: Some(side), looped: true };
                account.then = Some(Box::new(ask_owner(&client, &packet, probe).await?));
            }
            Ok(account)
        })?;
        let mut out = io::stdout().lock();
        match self.json {
            true => Ok(writeln!(out, "{}", serde_json::to_string_pretty(&account)?)?),
            false => Ok(account.write(&mut out)?),
        }
    }
}

/// Any node can name the shard, and only its owner can say more.
async fn ask_owner(client: &Client, packet: &Packet, probe: Probe) -> Result<Account> {
    let mut shard: Option<ShardId> = None;
    for _ in 0..ATTEMPTS {
        let summary = client.summary().await;
        let node = match shard {
            Some(shard) => summary.map[shard.index()].owner.as_deref(),
            None => summary.nodes.iter().find(|node| node.answered()).map(|node| node.name.as_str()),
        };
        let request = node.map(|node| (node, Request::Explain(probe.clone())));
        match client.ask_functions(&summary, request).await.pop_first() {
            Some((node, Response::Explain(prospect)))
                if shard != prospect.shard || prospect.explanation.is_some() =>
            {
                shard = prospect.shard;
                if let Some(account) = Account::new(packet, *prospect, node, &summary) {
                    return Ok(account);
                }
            }
            _ => tokio::time::sleep(BETWEEN_ATTEMPTS).await,
        }
    }
    match shard {
        Some(shard) => bail!(
            "the packet belongs to shard {shard}, and no node that answers serves it; see `keel status`"
        ),
        None => bail!("no node answers; see `keel status`"),
    }
}

impl Account {
    /// `None` unless `node` could explain the packet.
    fn new(packet: &Packet, prospect: Prospect, node: String, summary: &Summary) -> Option<Self> {
        let (&Packet { protocol, source, destination, .. }, Prospect { side, shard, explanation }) =
            (packet, prospect);
        let owner = shard.map(|_| node);
        let backups = shard.map(|shard| summary.map[shard.index()].backups.clone()).unwrap_or_default();
        let silent_backups = backups.iter().filter(|name| !summary.answered(name)).cloned().collect();
        Some(Self {
            protocol,
            source,
            destination,
            side,
            shard,
            owner,
            backups,
            silent_backups,
            explanation: explanation?,
            then: None,
        })
    }

    fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let Explanation { realm, flow, filtering, forward, firewall, room, outcome } = &self.explanation;
        let mut line = |topic: &str, text: String| writeln!(out, "{topic:10} {text}");
        line(
            "packet",
            format!("{} {} > {}, from {}", self.protocol, self.source, self.destination, name(self.side)),
        )?;
        if let Some(realm) = realm {
            line("inside", realm.to_string())?;
        }
        if let Some((shard, owner)) = self.shard.zip(self.owner.as_ref()) {
            line(
                "shard",
                format!("{shard}, owned by {owner} and backed up by {}", self.backups.join(" and ")),
            )?;
            let flow = flow.as_ref().map(|flow| {
                let (ends, seconds) = (
                    format!("{} as {} with {}", flow.inside, flow.external, flow.remote),
                    flow.expires_in_ms / 1000,
                );
                format!("{ends}: {}, {} packets, expires in {seconds} s", flow.state, flow.packets)
            });
            line("flow", flow.unwrap_or("none matches".to_owned()))?;
        }
        if let Some(forward) = forward {
            let wait = if forward.waits { ", but waits until its port and its block are free" } else { "" };
            line("forward", format!("{} is forwarded to {}{wait}", forward.external, forward.inside))?;
        }
        if let Some(filtering) = filtering {
            let verdict = filtering
                .invited_by
                .map_or("no mapping lets it in".to_owned(), |end| format!("the mapping of {end} lets it in"));
            line("filtering", format!("{}: {verdict}", filtering.setting))?;
        }
        if let Some(firewall) = firewall {
            let list = firewall
                .class
                .as_ref()
                .map_or("firewall".to_owned(), |it| format!("subscribers.classes[{it:?}]"));
            let rule = firewall
                .rule
                .map_or("no rule matches, and the default".to_owned(), |at| format!("{list}.rules[{at}]"));
            line("firewall", format!("{rule} {} it", if firewall.accepts { "accepts" } else { "drops" }))?;
        }
        for (topic, text) in room.iter().flat_map(room_lines) {
            line(topic, text)?;
        }
        line("verdict", verdict(outcome))?;
        for backup in &self.silent_backups {
            line(
                "but",
                format!(
                    "{backup} does not answer, and nothing leaves this shard until it does or is replaced"
                ),
            )?;
        }
        let Some(second_half) = &self.then else { return Ok(()) };
        writeln!(out)?;
        second_half.write(out)
    }
}

/// Each limit that a new flow would meet, after its topic.
fn room_lines(room: &Room) -> Vec<(&'static str, String)> {
    let Room { subscriber, flows, flow_limit, closed, closed_limit, new_flows_per_s, .. } = room;
    let Room { blocks, records, free_records, inbound, shard_inbound, shard_inbound_limit, .. } = room;
    let allowance = room.rate_allowance.map(|left| format!(", and {left} just now")).unwrap_or_default();
    let translation = match (&room.pool, room.mapping.map(<&str>::from), room.filtering.map(<&str>::from)) {
        (Some(pool), Some(mapping), Some(filtering)) => {
            format!("pool {pool:?}, {mapping} mapping and {filtering} filtering")
        }
        _ => "no translation".to_owned(),
    };
    let mut lines = vec![
        ("class", format!("{:?}, with {translation}", room.class)),
        ("quota", format!("{subscriber} has {flows} of {flow_limit} flows")),
        ("closed", format!("it has {closed} of {closed_limit} closed connections")),
        ("rate", format!("it may open {new_flows_per_s} flows a second{allowance}")),
        (
            "inbound",
            format!(
                "the outside has opened {inbound} flows to it, and {shard_inbound} of {shard_inbound_limit} in its shard"
            ),
        ),
    ];
    lines.extend(
        room.logs_flows.then(|| ("log", "each flow that opens is logged, with its remote end".to_owned())),
    );
    if let Some(free) = room.free_blocks {
        lines.push(("pool", format!("it holds {blocks} blocks of ports, and {free} are free for it")));
    }
    if let Some(limit) = room.reserve_block_limit {
        lines.push(("reserve", format!("those are kept for subscribers with fewer than {limit} blocks")));
    }
    lines.push(("table", format!("the shard has room for {free_records} more records")));
    if let Some(limit) = room.reserve_record_limit {
        lines.push((
            "reserve",
            format!("those are kept for subscribers with fewer than {limit}, and it has {records}"),
        ));
    }
    lines
}

fn verdict(outcome: &Outcome) -> String {
    let note = |applies: bool, words: &str| if applies { words.to_owned() } else { String::new() };
    match outcome {
        Outcome::Forwarded { side, source, destination, port_is_drawn, hairpin, pieces } => [
            format!("forwarded {} as {source} > {destination}", name(*side)),
            note(*pieces > 1, &format!(", in {pieces} fragments")),
            note(*hairpin, ", and comes in again"),
            note(*port_is_drawn, " (the source port is drawn at random)"),
        ]
        .concat(),
        Outcome::Dropped { counter, reason, icmp_error } => {
            format!(
                "dropped, and counted in {counter}. {reason}{}",
                note(*icmp_error, " Its sender gets an ICMP error or an RST.")
            )
        }
    }
}

fn name(side: Side) -> &'static str {
    if side == Side::Inside { "inside" } else { "outside" }
}

fn side(text: &str) -> Result<Side, &'static str> {
    [Side::Inside, Side::Outside]
        .into_iter()
        .find(|&side| name(side) == text)
        .ok_or("write inside or outside")
}
