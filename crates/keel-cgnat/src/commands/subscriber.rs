//! `keel subscriber`: one subscriber's page, for the help desk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::net::IpAddr;
use std::ops::ControlFlow;

use anyhow::{Context, Result, bail, ensure};
use ipnet::IpNet;
use jiff::Timestamp;
use keel_functions::{Drops, Plan, Realm, Room};
use keel_node::admin::FoundRecord;
use keel_state::{ShardId, Side};
use serde_json::{Value, json};

use crate::admin::{Client, Filter, FoundFlow, Request, Response};
use crate::block_log::{Attribution, Session};
use crate::config::{Config, parse_subscribers};
use crate::output::{Refused, printable, quoted};
use crate::process::{block_on, calendar_ms};

/// More are only counted, except in JSON.
const BLOCKS_SHOWN: usize = 8;

/// The arguments of `keel subscriber`.
#[derive(clap::Args)]
pub struct Subscriber {
    /// Its inside address, with any realm as in 100.64.0.7%300, or in IPv6 its prefix or any address in that.
    #[arg(value_parser = parse_subscribers)]
    address: IpNet,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
}

struct Page {
    shard: ShardId,
    node: String,
    room: Room,
    drops: Vec<Drops>,
    /// `None` without RADIUS.
    attribution: Option<Attribution>,
    /// The first and the last port of each, by external address. It has several addresses only while it moves to another.
    blocks: BTreeMap<IpAddr, BTreeSet<[u16; 2]>>,
}

impl Subscriber {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let page = block_on(Page::gather(config, self.address))?;
        let text = if self.json { format!("{:#}", page.json()) } else { page.lines().join("\n") };
        Ok(writeln!(io::stdout(), "{text}")?)
    }

    pub(super) fn document(&self, config: &Config) -> Result<Value> {
        Ok(block_on(Page::gather(config, self.address))?.json())
    }
}

/// The shard of the one subscriber that an operator means.
pub(super) fn shard_of(plan: &Plan, named: IpNet) -> Result<ShardId> {
    let address = named.addr();
    match (plan.shard_of_inside(address), address) {
        (Some(shard), _) if plan.prefix_around(address).contains(&named) => Ok(shard),
        (Some(_), _) => bail!("{} has several subscribers; name one", Realm::written(named)),
        (None, _) if Realm::behind(named).is_some() => {
            bail!("{} is not in `subscribers.realms`, so its packets are dropped", Realm::written(named))
        }
        (None, IpAddr::V4(external)) if plan.gives_out(external) => {
            bail!(
                "{address} is in the pool, and is no subscriber; `keel who {address}:PORT` names the one behind it"
            )
        }
        (None, _) => bail!(
            "{address} is in neither `subscribers.prefixes` nor `ipv6.prefixes`, so its packets are dropped"
        ),
    }
}

impl Page {
    async fn gather(config: &Config, named: IpNet) -> Result<Self> {
        let client = Client::find(config).await?;
        let (plan, summary) = (client.plan(config).await?, client.summary().await);
        let (shard, address) = (shard_of(&plan, named).map_err(Refused::because)?, named.addr());
        let no_owner =
            || format!("its shard, {shard}, has no owner that serves and answers; see `keel status`");
        let node = client.owner(&summary, shard).with_context(no_owner)?.name.clone();
        let answer =
            client.ask_functions(&summary, [(&*node, Request::Account(shard, address))]).await.remove(&node);
        let Some(Response::Account(Some(account))) = answer else { bail!(no_owner()) };

        let mut blocks = BTreeMap::<_, BTreeSet<_>>::new();
        let note_block = |found: FoundRecord<'_>| {
            if let Some(FoundFlow { flow, .. }) =
                FoundFlow::read(found).filter(|it| it.flow.external() != it.flow.inside())
            {
                blocks
                    .entry(flow.external().ip())
                    .or_default()
                    .extend(plan.logged_block_around(flow.external().port()));
            }
            ControlFlow::Continue(())
        };
        let filter = Filter {
            subscriber: Some(plan.prefix_around(address)),
            resting: true,
            forwards: true,
            ..Filter::default()
        };
        ensure!(client.flows(|it| it == shard, &filter.selection(), note_block).await.is_empty(), no_owner());
        let (subscriber, now_ms) = (account.0.subscriber.parse().map_err(anyhow::Error::msg)?, calendar_ms());
        let attribution = Attribution::find(subscriber, &(now_ms..=now_ms), async |it| {
            client.reports(&summary, it, plan.sessions_per_shard() > 0).await
        })
        .await;
        Ok(Self { shard, node, room: account.0, drops: account.1, attribution, blocks })
    }

    fn json(&self) -> Value {
        let Self { shard, node, room, .. } = self;
        let blocks = self.blocks.iter().flat_map(|(address, blocks)| {
            blocks.iter().map(
                move |[first, last]| json!({ "address": address, "first_port": first, "last_port": last }),
            )
        });
        let drops =
            self.drops.iter().map(|Drops { counter, reason, side, count, first_s, last_s, remote }| {
                json!({
                    "counter": counter, "reason": reason, "from": side_name(*side), "count": count,
                    "first": time(*first_s), "last": time(*last_s), "remote": remote,
                })
            });
        let mut page = json!(room);
        (page["shard"], page["node"]) = (json!(shard), json!(node));
        (page["port_blocks"], page["recent_drops"]) = (blocks.collect(), drops.collect());
        if let Some(Attribution { sessions, not_searched, .. }) = &self.attribution {
            (page["sessions"], page["nodes_not_searched"]) = (json!(sessions), json!(not_searched));
        }
        page
    }

    fn lines(&self) -> Vec<String> {
        let Self { shard, node, room: room @ Room { subscriber, class, .. }, .. } = self;
        let mut lines = vec![format!("{subscriber} is in class {class:?}, and in shard {shard} on {node}.")];
        let mut add = |title: &str, text: String| lines.push(format!("{title:13}{text}"));
        if let Some(Attribution { sessions, not_searched, .. }) = &self.attribution {
            for Session { account, session, nas, until, .. } in sessions {
                let [account, session] = [account, session].map(|it| quoted(it));
                add(
                    "Account",
                    printable(&format!("{account}, in session {session} on {nas}, last reported at {until}")),
                );
            }
            if sessions.is_empty() {
                let doubt = if not_searched.is_empty() { "" } else { " on the disks that could be read" };
                add("Account", format!("none is reported{doubt}"));
            }
            not_searched.iter().for_each(|node| add("Account", format!("not searched for on {node}")));
        }
        match &room.pool {
            Some(pool) => add(
                "Translation",
                format!(
                    "pool {pool:?}, mapping {}, filtering {}",
                    json!(room.mapping),
                    json!(room.filtering)
                ),
            ),
            None => add("Translation", "none".to_owned()),
        }
        for (address, blocks) in &self.blocks {
            let mut shown = Vec::from_iter(
                blocks.iter().take(BLOCKS_SHOWN).map(|[first, last]| format!("{first}-{last}")),
            );
            shown.extend(
                (blocks.len() > BLOCKS_SHOWN)
                    .then(|| format!("and {} more blocks", blocks.len() - BLOCKS_SHOWN)),
            );
            let ports =
                if shown.is_empty() { "no port".to_owned() } else { format!("ports {}", shown.join(", ")) };
            add("External", format!("{address}, {ports}"));
        }
        room.free_blocks
            .inspect(|free| add("Blocks", format!("{} held, and {free} free for it", room.blocks)));
        add(
            "Flows",
            format!(
                "{} of {} live, {} of {} closed, {} from outside",
                room.flows, room.flow_limit, room.closed, room.closed_limit, room.inbound
            ),
        );
        let left = room.rate_allowance.map_or(String::new(), |left| format!(", of which {left} are left"));
        add("New flows", format!("{} a second{left}", room.new_flows_per_s));
        for Drops { counter, reason, side, count, first_s, last_s, remote } in &self.drops {
            add(
                "Dropped",
                format!("{count} from {} as {counter}, since {}. {reason}", side_name(*side), time(*first_s)),
            );
            add("", format!("The last was at {}, and its far end was {remote}.", time(*last_s)));
        }
        if self.drops.is_empty() {
            add("Dropped", format!("none that {node} remembers"));
        }
        lines
    }
}

fn side_name(side: Side) -> &'static str {
    if side == Side::Inside { "inside" } else { "outside" }
}

fn time(seconds: u32) -> Timestamp {
    Timestamp::from_second(seconds.into()).expect("it is before 2107")
}
