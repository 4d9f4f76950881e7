//! The nftables table that marks each subscriber's packets for the node that owns its shard.
//!
//! The table belongs to one `nft --interactive`, which ends when its input does. So however this process ends,
//! the kernel removes the table, and meanwhile nobody else can change or flush it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, BufRead, BufReader, PipeReader, Write};
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use ipnet::{Ipv4Net, Ipv4Subnets};
use keel_functions::{AddressRange, Plan};
use keel_state::ShardId;

const TABLE: &str = "ip keel";
/// The mark that no rule matches, which leaves a packet to ECMP.
pub(super) const UNMARKED: u32 = 0;
/// No shard has this number. It stands for one that is not known, and is never given a mark.
const ANY_SHARD: usize = u16::MAX as usize;
/// The kernel keeps its processor for a whole transaction. One with every subscriber outlasts BFD's timers.
const ELEMENTS_AT_ONCE: usize = 256;
/// `nft` says nothing when all is well, so each command is followed by a question whose answer is one known line.
const QUESTION: &str = "describe meta length";
const ANSWER: &str = "meta expression";

pub(super) struct Marks {
    nft: Child,
    output: BufReader<PipeReader>,
    /// By shard, as the kernel has them.
    marks: Vec<u32>,
    /// The subscribers that the policy has put in another shard than that of their low bits, by the length of their prefix.
    ///
    /// Each length has a map of its own, since `nft` reads the whole of a map of intervals back for every command.
    displaced: BTreeMap<u8, BTreeSet<(Ipv4Addr, usize)>>,
    /// The commands that the kernel still needs to have those.
    backlog: VecDeque<String>,
}

impl Marks {
    /// Makes an empty table, which only one process at a time can have.
    pub fn claim() -> Result<Self> {
        let (output, writer) = io::pipe()?;
        let mut command = Command::new("nft");
        // With a home it would save its history there. In our group, Ctrl-C would reach it first.
        command.arg("--interactive").env("HOME", "/nonexistent").process_group(0);
        let nft = command.stdin(Stdio::piped()).stdout(writer.try_clone()?).stderr(writer).spawn();
        drop(command);
        let nft = nft.context("cannot run `nft`; install nftables")?;
        let mut marks = Self {
            nft,
            output: BufReader::new(output),
            marks: Vec::new(),
            displaced: BTreeMap::new(),
            backlog: VecDeque::new(),
        };
        marks.run(&format!("create table {TABLE} {{ flags owner; }}")).with_context(|| {
            format!("cannot create the table `{TABLE}`; run one `keel steer` on a router, as root, on Linux 5.12 or later")
        })?;
        Ok(marks)
    }

    /// Fills the table, with every shard unmarked.
    pub fn lay_out(&mut self, plan: &Plan, shards: usize, subscribers: &[Ipv4Net]) -> Result<()> {
        let lows = (0..=u32::from(u16::MAX)).map(Ipv4Addr::from_bits);
        self.add_map(
            "shards",
            "ipv4_addr",
            lows.map(|low| format!("{low} : {}", plan.shard_of_subscriber(low).0)),
        )?;
        self.add_map(
            "owners",
            "mark",
            (0..shards).chain([ANY_SHARD]).map(|shard| format!("{shard} : {UNMARKED}")),
        )?;
        let subscribers = list(subscribers.iter().map(Ipv4Net::to_string));
        let commands = [
            format!("add chain {TABLE} steer {{ type filter hook prerouting priority mangle; }}"),
            format!("add chain {TABLE} displace"),
            format!(
                "add rule {TABLE} steer ip saddr {subscribers} meta mark set ip saddr & 0.0.255.255 map @shards"
            ),
            format!("add rule {TABLE} steer ip saddr {subscribers} jump displace"),
            format!("add rule {TABLE} steer ip saddr {subscribers} meta mark set meta mark map @owners"),
            // A tunnel's outer packet inherits the mark, and would be routed back into the tunnel.
            format!("add chain {TABLE} unmark {{ type filter hook forward priority mangle; }}"),
            format!("add rule {TABLE} unmark ip saddr {subscribers} meta mark set {UNMARKED}"),
        ];
        self.marks = vec![UNMARKED; shards];
        commands.iter().try_for_each(|command| self.run(command))
    }

    /// Replaces the subscribers that are not in the shard of their low bits. That takes effect as it [catches up](Self::catch_up).
    pub fn displace(&mut self, displaced: &[(AddressRange, Option<ShardId>)]) {
        let mut wanted = BTreeMap::from_iter(self.displaced.keys().map(|&length| (length, BTreeSet::new())));
        for (range, shard) in displaced {
            for prefix in Ipv4Subnets::new(range.first(), range.last(), 0) {
                let element = (prefix.addr(), shard.map_or(ANY_SHARD, ShardId::index));
                wanted.entry(prefix.prefix_len()).or_default().insert(element);
            }
        }
        for (&length, new) in &wanted {
            let map = format!("displaced{length}");
            let old = self.displaced.remove(&length).unwrap_or_else(|| {
                let mask = Ipv4Net::new_assert(Ipv4Addr::UNSPECIFIED, length).netmask();
                self.backlog.extend([
                    format!("add map {TABLE} {map} {{ type ipv4_addr : mark; }}"),
                    format!("add rule {TABLE} displace meta mark set ip saddr & {mask} map @{map}"),
                ]);
                BTreeSet::new()
            });
            self.backlog.extend(changes("delete", &map, old.difference(new).map(|(key, _)| key.to_string())));
            self.backlog.extend(changes(
                "add",
                &map,
                new.difference(&old).map(|(key, shard)| format!("{key} : {shard}")),
            ));
        }
        self.displaced = wanted;
    }

    pub fn is_behind(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Takes one short step towards what it was told to [displace](Self::displace).
    pub fn catch_up(&mut self) -> Result<()> {
        self.backlog.pop_front().map_or(Ok(()), |command| self.run(&command))
    }

    /// Gives each shard its mark, in one transaction, and returns how many have changed.
    pub fn set(&mut self, marks: Vec<u32>) -> Result<usize> {
        let changed: Vec<_> = (0..marks.len()).filter(|&shard| marks[shard] != self.marks[shard]).collect();
        if !changed.is_empty() {
            let old = list(changed.iter().map(usize::to_string));
            let new = list(changed.iter().map(|&shard| format!("{shard} : {}", marks[shard])));
            self.run(&format!("delete element {TABLE} owners {old}; add element {TABLE} owners {new}"))?;
            self.marks = marks;
        }
        Ok(changed.len())
    }

    fn add_map(&mut self, name: &str, key: &str, elements: impl Iterator<Item = String>) -> Result<()> {
        self.run(&format!("add map {TABLE} {name} {{ type {key} : mark; }}"))?;
        changes("add", name, elements).iter().try_for_each(|command| self.run(command))
    }

    fn run(&mut self, line: &str) -> Result<()> {
        let input = self.nft.stdin.as_mut().expect("it is closed only on drop");
        // Without the cause: a broken pipe would pass for a closed output, which is no failure.
        ensure!(input.write_all(format!("{line}\n{QUESTION}\n").as_bytes()).is_ok(), "`nft` has exited");
        let mut complaint = None;
        for said in (&mut self.output).lines() {
            let said = said?;
            if said.starts_with(ANSWER) {
                ensure!(complaint.is_none(), "`nft` says {:?}", complaint.unwrap_or_default());
                return Ok(());
            }
            complaint = complaint.or(said.contains("Error").then_some(said));
        }
        bail!("`nft` has exited")
    }
}

impl Drop for Marks {
    /// Waiting closes its input first.
    fn drop(&mut self) {
        let _ = self.nft.wait();
    }
}

fn changes(verb: &str, map: &str, elements: impl Iterator<Item = String>) -> Vec<String> {
    let command = |some: &[String]| format!("{verb} element {TABLE} {map} {}", list(some.iter().cloned()));
    Vec::from_iter(elements).chunks(ELEMENTS_AT_ONCE).map(command).collect()
}

fn list(elements: impl Iterator<Item = String>) -> String {
    format!("{{ {} }}", elements.collect::<Vec<_>>().join(", "))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn marks_of(nft: Child, output: PipeReader) -> Marks {
        let (displaced, backlog) = Default::default();
        Marks { nft, output: BufReader::new(output), marks: vec![UNMARKED], displaced, backlog }
    }

    #[test]
    fn a_shard_gets_its_new_owner_while_subscribers_wait_to_be_displaced() {
        let (output, writer) = io::pipe().unwrap();
        let script = format!("s/{QUESTION}/{ANSWER}/p");
        let nft = Command::new("sed").args(["-un", &script]).stdin(Stdio::piped()).stdout(writer).spawn();
        let mut marks = marks_of(nft.unwrap(), output);
        let hosts = Ipv4Addr::new(100, 70, 0, 0)..Ipv4Addr::new(100, 71, 0, 0);
        marks.displace(&Vec::from_iter(hosts.map(|it| (it.into(), Some(ShardId(0))))));
        marks.catch_up().unwrap();
        assert_eq!((marks.set(vec![1000]).unwrap(), marks.backlog.len()), (1, 257));
        while marks.is_behind() {
            marks.catch_up().unwrap();
        }

        marks.displace(&[("100.70.0.0-100.70.0.2".parse().unwrap(), Some(ShardId(0)))]);
        let [map, rule, pair, deleted, ..] = marks.backlog.make_contiguous() else {
            panic!("too few commands")
        };
        assert_eq!(map, "add map ip keel displaced31 { type ipv4_addr : mark; }");
        assert_eq!(
            rule,
            "add rule ip keel displace meta mark set ip saddr & 255.255.255.254 map @displaced31"
        );
        assert_eq!(pair, "add element ip keel displaced31 { 100.70.0.0 : 0 }");
        assert!(
            deleted.starts_with("delete element ip keel displaced32 { 100.70.0.0, 100.70.0.1, 100.70.0.3,")
        );
    }

    /// `keel` exits quietly, and with success, when its own output is closed.
    #[test]
    fn an_nft_that_has_died_is_not_taken_for_a_closed_output() {
        let mut nft = Command::new("true").stdin(Stdio::piped()).spawn().unwrap();
        let input = nft.stdin.take();
        nft.wait().unwrap();
        nft.stdin = input;
        let mut marks = marks_of(nft, io::pipe().unwrap().0);
        let error = marks.set(vec![1000]).unwrap_err();
        assert!(!keel_node::commands::is_broken_pipe(&error), "{error:#}");
    }
}
