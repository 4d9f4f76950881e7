//! KEEL-MIB: its objects, their values in a cluster's status, its traps, and its text. Numbers go by position, so only add at the ends.

use std::fmt::Write;

use super::agentx::{Instances, Oid, Value};
use crate::admin::{ClusterStatus, NodeSummary};
use crate::function::PoolUse;

const TRAPS: u32 = 0;
const CLUSTER: u32 = 1;
const NODES: u32 = 2;
const POOLS: u32 = 3;
const CONFORMANCE: u32 = 4;
/// A name is cut to so many bytes, since it is part of an OID.
const LONGEST_NAME: usize = 64;
const LONGEST_TEXT: usize = 255;
/// In the order of `keelNodeState`'s numbers.
const STATES: [&str; 6] = ["serving", "joining", "isolated", "draining", "drained", "unreachable"];
/// From so many percent on, an address is nearly full. It is so no longer below the second figure.
const FULL_PERCENT: [u32; 2] = [90, 85];

/// How to read an object of a `T`.
enum Reading<T> {
    Gauge(fn(&T) -> usize),
    Counter(fn(&T) -> usize),
    /// One of a node's own. It is absent while the node does not answer.
    Counted(fn(&T) -> Option<u64>),
    Text(fn(&T) -> &str),
    State(fn(&T) -> &str),
}

use Reading::{Counted, Counter, Gauge, State, Text};

type Object<T> = (&'static str, Reading<T>, &'static str);
type Pool = (String, PoolUse);

/// They follow `keelAnswers`.
const OF_CLUSTER: [Object<ClusterStatus>; 9] = [
    ("keelFlows", Gauge(|it| it.summary.flows), "Live flows."),
    ("keelShards", Gauge(|it| it.summary.shards), "Shards."),
    ("keelShardsStalled", Gauge(|it| it.stalls.shards_stalled), "Shards that forward nothing."),
    ("keelShardsUnprotected", Gauge(|it| it.summary.shards_unprotected), "Shards that lack a replica."),
    ("keelFailovers", Counter(|it| it.summary.failovers), "Failovers since the cluster was created."),
    (
        "keelLogBacklog",
        Gauge(|it| it.summary.log_backlog),
        "Events that wait for the disks or the collector.",
    ),
    ("keelPolicyVersion", Gauge(|it| it.summary.newest_policy as usize), "The newest version of the policy."),
    ("keelWarnings", Gauge(|it| it.summary.warnings.len()), "Warnings of keel status."),
    (
        "keelFirstWarning",
        Text(|it| it.summary.warnings.first().map_or("", |it| it)),
        "The first of them, if any.",
    ),
];

const OF_NODE: [Object<NodeSummary>; 9] = [
    ("keelNodeName", Text(|it| &it.name), "Its name."),
    ("keelNodeState", State(|it| it.state), "Its state, as in keel status."),
    ("keelNodeShards", Gauge(|it| it.shards_owned), "Shards that it owns."),
    ("keelNodeFlows", Gauge(|it| it.flows_owned), "Live flows in those."),
    ("keelNodePacketsIn", Counted(|it| sum(it, "packets_in")), "Packets from the routers."),
    ("keelNodePacketsOut", Counted(|it| sum(it, "packets_out")), "Packets to the routers."),
    ("keelNodeBytesOut", Counted(|it| sum(it, "bytes_out")), "Their bytes."),
    ("keelNodeFlowsOpened", Counted(|it| sum(it, "flows_opened")), "New flows."),
    ("keelNodeDrops", Counted(|it| sum(it, "drop_")), "Dropped packets, for all reasons together."),
];

const OF_POOL: [Object<Pool>; 5] = [
    ("keelPoolName", Text(|it| &it.0), "Its name."),
    ("keelPoolAddresses", Gauge(|it| it.1.addresses), "Addresses that it gives out."),
    ("keelPoolBlocks", Gauge(|it| it.1.blocks), "Their blocks of ports."),
    ("keelPoolBlocksUsed", Gauge(|it| it.1.blocks_taken), "Blocks that subscribers have."),
    (
        "keelPoolFullest",
        Gauge(|it| fullest_percent(&it.1) as usize),
        "The percentage of blocks used on its fullest address.",
    ),
];

/// Each with the objects that it carries.
const NOTIFICATIONS: [(&str, &[&str], &str); 6] = [
    (
        "keelAnswersChanged",
        &["keelAnswers"],
        "The cluster has stopped answering the subagent, or answers again.",
    ),
    (
        "keelOutageChanged",
        &["keelShardsStalled", "keelFirstWarning"],
        "Some shards have stalled, or none is stalled any more.",
    ),
    ("keelFailover", &["keelFailovers"], "A node has lost its shards to others."),
    ("keelNodeStateChanged", &["keelNodeName", "keelNodeState"], "A node is in another state."),
    (
        "keelPoolNearlyFull",
        &["keelPoolName", "keelPoolFullest"],
        "An address of a pool has 90% of its blocks in use.",
    ),
    ("keelPoolHasRoom", &["keelPoolName", "keelPoolFullest"], "After that, none has 85% any more."),
];

/// The counter of this name, or all that begin with it if it ends in `_`.
fn sum(node: &NodeSummary, name: &str) -> Option<u64> {
    let is_meant = |it: &str| if name.ends_with('_') { it.starts_with(name) } else { it == name };
    node.answered().then(|| node.counters.iter().filter(|(it, _)| is_meant(it)).map(|(_, count)| count).sum())
}

fn fullest_percent(pool: &PoolUse) -> u32 {
    (100.0 * pool.fullest_address) as u32
}

fn cut(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}

/// That of a row.
fn index_of(name: &str) -> Oid {
    let name = cut(name, LONGEST_NAME);
    [name.len() as u32].into_iter().chain(name.bytes().map(u32::from)).collect()
}

impl<T> Reading<T> {
    fn of(&self, subject: &T) -> Option<Value> {
        Some(match self {
            Gauge(read) => Value::Gauge32(read(subject).try_into().unwrap_or(u32::MAX)),
            Counter(read) => Value::Counter32(read(subject) as u32),
            Counted(read) => Value::Counter64(read(subject)?),
            Text(read) => Value::Text(cut(read(subject), LONGEST_TEXT).to_owned()),
            State(read) => Value::Integer(1 + STATES.iter().position(|&it| it == read(subject))? as i32),
        })
    }

    fn syntax(&self) -> String {
        match self {
            Gauge(_) => "Gauge32".to_owned(),
            Counter(_) => "Counter32".to_owned(),
            Counted(_) => "Counter64".to_owned(),
            Text(_) => "KeelText".to_owned(),
            State(_) => {
                let states =
                    Vec::from_iter((1..).zip(STATES).map(|(number, name)| format!("{name}({number})")));
                format!("INTEGER {{ {} }}", states.join(", "))
            }
        }
    }
}

/// The module, under some OID.
pub(super) struct Mib {
    pub root: Oid,
}

/// A notification's name, and the bindings that go with it.
pub(super) type Trap = (Oid, Vec<(Oid, Value)>);

/// What the traps so far have said.
#[derive(Default)]
pub(super) struct Told {
    is_silent: bool,
    /// The last status that there was.
    last: Option<ClusterStatus>,
    full_pools: Vec<String>,
}

impl Mib {
    /// Every readable object, with its OID. In each group the first number is `keelAnswers` or a table's index.
    fn objects(&self) -> Vec<(&'static str, Oid)> {
        let of_cluster =
            OF_CLUSTER.iter().map(|it| it.0).zip(2..).map(|(name, at)| (name, vec![CLUSTER, at]));
        let of_nodes = OF_NODE.iter().map(|it| it.0).zip(2..).map(|(name, at)| (name, vec![NODES, 1, at]));
        let of_pools = OF_POOL.iter().map(|it| it.0).zip(2..).map(|(name, at)| (name, vec![POOLS, 1, at]));
        let all =
            [("keelAnswers", vec![CLUSTER, 1])].into_iter().chain(of_cluster).chain(of_nodes).chain(of_pools);
        all.map(|(name, oid)| (name, [&self.root[..], &oid].concat())).collect()
    }

    fn instance(&self, object: &str, index: &[u32]) -> Oid {
        let (_, oid) = self.objects().into_iter().find(|it| it.0 == object).expect("the module has it");
        [&oid[..], index].concat()
    }

    /// With no `status`, there is only the object that says so.
    pub fn instances(&self, status: Option<&ClusterStatus>) -> Instances {
        let answers = Value::Integer(if status.is_some() { 1 } else { 2 });
        let mut instances = Instances::from([(self.instance("keelAnswers", &[0]), answers)]);
        let Some(status @ ClusterStatus { summary, .. }) = status else { return instances };
        self.add(&mut instances, &OF_CLUSTER, status, &[0]);
        summary.nodes.iter().for_each(|node| self.add(&mut instances, &OF_NODE, node, &index_of(&node.name)));
        for pool in summary.pools.clone() {
            self.add(&mut instances, &OF_POOL, &pool, &index_of(&pool.0));
        }
        instances
    }

    fn add<T>(&self, instances: &mut Instances, objects: &[Object<T>], subject: &T, index: &[u32]) {
        let read = |(name, reading, _): &Object<T>| Some((self.instance(name, index), reading.of(subject)?));
        instances.extend(objects.iter().filter_map(read));
    }

    /// For what has changed since the last call. The `instances` are those of the `status`.
    pub fn traps(&self, told: &mut Told, status: Option<ClusterStatus>, instances: &Instances) -> Vec<Trap> {
        let mut due = Vec::new();
        if std::mem::replace(&mut told.is_silent, status.is_none()) != status.is_none() {
            due.push(("keelAnswersChanged", vec![0]));
        }
        if let Some(now @ ClusterStatus { stalls, summary }) = &status {
            let last = told.last.as_ref().unwrap_or(now);
            let was_out = told.last.as_ref().is_some_and(|it| it.stalls.shards_stalled > 0);
            due.extend((was_out != (stalls.shards_stalled > 0)).then(|| ("keelOutageChanged", vec![0])));
            due.extend((summary.failovers > last.summary.failovers).then(|| ("keelFailover", vec![0])));
            let is_as_it_was = |node: &NodeSummary| {
                last.summary.nodes.iter().any(|it| (&it.name, it.state) == (&node.name, node.state))
            };
            let changed = summary.nodes.iter().filter(|it| !is_as_it_was(it));
            due.extend(changed.map(|it| ("keelNodeStateChanged", index_of(&it.name))));
            for (name, pool) in &summary.pools {
                let was_full = told.full_pools.extract_if(.., |it| it == name).count() > 0;
                // The addresses of a shard that does not answer are not counted.
                let is_full = fullest_percent(pool) >= FULL_PERCENT[usize::from(was_full)]
                    || was_full && stalls.shards_stalled > 0;
                told.full_pools.extend(is_full.then(|| name.clone()));
                let trap = if is_full { "keelPoolNearlyFull" } else { "keelPoolHasRoom" };
                due.extend((is_full != was_full).then(|| (trap, index_of(name))));
            }
        }
        told.last = status.or(told.last.take());
        let trap = |(name, index): (&str, Oid)| {
            let (number, (_, objects, _)) =
                (1..).zip(NOTIFICATIONS).find(|(_, it)| it.0 == name).expect("it is listed");
            let names = objects.iter().map(|it| self.instance(it, &index));
            let bindings = names.filter_map(|name| instances.get(&name).cloned().map(|value| (name, value)));
            ([&self.root[..], &[TRAPS, number]].concat(), bindings.collect())
        };
        due.into_iter().map(trap).collect()
    }

    /// In SMIv2.
    pub fn text(&self) -> String {
        let root = Vec::from_iter(self.root[1..].iter().map(u32::to_string)).join(" ");
        let mut text = format!(
            r#"KEEL-MIB DEFINITIONS ::= BEGIN

IMPORTS
    MODULE-IDENTITY, OBJECT-TYPE, NOTIFICATION-TYPE, Counter32, Counter64, Gauge32 FROM SNMPv2-SMI
    TEXTUAL-CONVENTION FROM SNMPv2-TC
    OBJECT-GROUP, NOTIFICATION-GROUP FROM SNMPv2-CONF;

keelMIB MODULE-IDENTITY
    LAST-UPDATED "202701100000Z"
    ORGANIZATION "Keel"
    CONTACT-INFO "See the documentation of the keel package."
    DESCRIPTION "A Keel cluster, as keel status sees it. A node's counters begin again when it restarts."
    REVISION "202701100000Z"
    DESCRIPTION "The first version."
    ::= {{ iso {root} }}

KeelText ::= TEXTUAL-CONVENTION
    DISPLAY-HINT "255t"
    STATUS current
    DESCRIPTION "Text in UTF-8."
    SYNTAX OCTET STRING (SIZE (0..{LONGEST_TEXT}))

keelTraps OBJECT IDENTIFIER ::= {{ keelMIB {TRAPS} }}
keelCluster OBJECT IDENTIFIER ::= {{ keelMIB {CLUSTER} }}
keelConformance OBJECT IDENTIFIER ::= {{ keelMIB {CONFORMANCE} }}
"#
        );
        let meaning = "Whether the cluster answers the subagent. If not, the other objects are absent.";
        text += &definition(
            "keelAnswers",
            "INTEGER { true(1), false(2) }",
            "read-only",
            meaning,
            "keelCluster 1",
        );
        text += &definitions(&OF_CLUSTER, "keelCluster");
        text += &table("Node", NODES, &OF_NODE);
        text += &table("Pool", POOLS, &OF_POOL);
        let mut add = |name: &str, kind: &str, members: String, meaning: &str, place: String| {
            let tail = format!("    STATUS current\n    DESCRIPTION \"{meaning}\"\n    ::= {{ {place} }}");
            writeln!(text, "\n{name} {kind} {{ {members} }}\n{tail}").expect("a string takes it");
        };
        for (number, (name, objects, meaning)) in (1..).zip(NOTIFICATIONS) {
            add(
                name,
                "NOTIFICATION-TYPE\n    OBJECTS",
                objects.join(", "),
                meaning,
                format!("keelTraps {number}"),
            );
        }
        let objects = Vec::from_iter(self.objects().into_iter().map(|it| it.0)).join(",\n        ");
        add(
            "keelObjectGroup",
            "OBJECT-GROUP\n    OBJECTS",
            objects,
            "All objects.",
            "keelConformance 1".to_owned(),
        );
        let (traps, kind) =
            (NOTIFICATIONS.map(|it| it.0).join(",\n        "), "NOTIFICATION-GROUP\n    NOTIFICATIONS");
        add("keelTrapGroup", kind, traps, "All notifications.", "keelConformance 2".to_owned());
        text + "\nEND"
    }
}

fn definition(name: &str, syntax: &str, access: &str, meaning: &str, place: &str) -> String {
    format!(
        "\n{name} OBJECT-TYPE\n    SYNTAX {syntax}\n    MAX-ACCESS {access}\n    STATUS current\n    DESCRIPTION \"{meaning}\"\n    ::= {{ {place} }}\n"
    )
}

fn definitions<T>(objects: &[Object<T>], parent: &str) -> String {
    let define = |(at, (name, reading, meaning)): (u32, &Object<T>)| {
        definition(name, &reading.syntax(), "read-only", meaning, &format!("{parent} {at}"))
    };
    (2..).zip(objects).map(define).collect()
}

fn table<T>(noun: &str, number: u32, columns: &[Object<T>]) -> String {
    let [table, entry, index] = ["Table", "Entry", "Index"].map(|it| format!("keel{noun}{it}"));
    let (row, one, hidden) = (format!("Keel{noun}Entry"), noun.to_lowercase(), "not-accessible");
    let field = |(name, reading, _): &Object<T>| {
        format!(",\n    {name} {}", reading.syntax().split(' ').next().unwrap_or_default())
    };
    let name = format!("KeelText (SIZE (0..{LONGEST_NAME}))");
    [
        definition(
            &table,
            &format!("SEQUENCE OF {row}"),
            hidden,
            &format!("Each {one}."),
            &format!("keelMIB {number}"),
        ),
        definition(&entry, &row, hidden, &format!("One {one}."), &format!("{table} 1"))
            .replace("    ::=", &format!("    INDEX {{ {index} }}\n    ::=")),
        format!(
            "\n{row} ::= SEQUENCE {{\n    {index} KeelText{}\n}}\n",
            String::from_iter(columns.iter().map(field))
        ),
        definition(&index, &name, hidden, "The start of its name.", &format!("{entry} 1")),
        definitions(columns, &entry),
    ]
    .concat()
}
