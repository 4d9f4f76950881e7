//! The size and the kind of a new cluster's NAT.

use std::io::{self, BufRead, Write};

use anyhow::Result;
use ipnet::Ipv4Net;
use keel_functions::{AddressRange, FlowSettings, Settings, SubscriberSettings};
use toml::Value;

use super::demand;
use super::template::Template;

/// A `flows.max` that is worked out is a multiple of this.
const ROUNDING: u64 = 100_000;
const MOST_FLOWS: u64 = 1_000_000_000_000;
/// More than any of those timeouts or that rate should be, and far short of overflowing.
const LARGEST_AMOUNT: f64 = 10_000.0;
const MAPPINGS: [&str; 2] = ["per-flow", "endpoint-independent"];
const FILTERINGS: [&str; 3] = ["address-and-port-dependent", "address-dependent", "endpoint-independent"];

/// Each is asked for, or follows from the others, if it is not given.
#[derive(clap::Args)]
pub(super) struct Choices {
    /// Subscribers with flows at one time [default: asked on a terminal; otherwise an eighth of --flows, and at least 500000]
    #[arg(long, value_name = "NUMBER", value_parser = count)]
    max_subscribers: Option<u32>,
    /// The most subscribers that the cluster may grow to, on more nodes. It decides the number of shards, which can never change
    /// [default: asked on a terminal; otherwise --max-subscribers]
    #[arg(long, value_name = "NUMBER", value_parser = count)]
    grow_to: Option<u32>,
    /// New flows that the average subscriber opens in a second, at the peak [default: 0.5]
    #[arg(long, value_name = "RATE", value_parser = amount, conflicts_with = "flows")]
    flows_per_subscriber_s: Option<f64>,
    /// `timeouts.udp_s`. This and the next two decide how long a flow keeps its record.
    #[arg(long, value_name = "SECONDS", value_parser = amount)]
    udp_s: Option<f64>,
    /// `timeouts.tcp_transitory_s`.
    #[arg(long, value_name = "SECONDS", value_parser = amount)]
    tcp_transitory_s: Option<f64>,
    /// `nat.port_rest_s`.
    #[arg(long, value_name = "SECONDS", value_parser = amount)]
    port_rest_s: Option<f64>,
    /// Live and resting flows in the whole cluster [default: what --max-subscribers need under the timeouts, and at least 4000000]
    #[arg(long, value_name = "NUMBER", value_parser = |text: &str| count_up_to(MOST_FLOWS, text))]
    flows: Option<u64>,
    /// Which flows share an external port. Consoles, calls and peer-to-peer programs want endpoint-independent
    /// [default: asked on a terminal; otherwise per-flow]
    #[arg(long, value_parser = MAPPINGS)]
    mapping: Option<String>,
    /// Who may send to such a shared port [default: asked on a terminal; otherwise address-and-port-dependent]
    #[arg(long, value_parser = FILTERINGS)]
    filtering: Option<String>,
}

/// Where questions are answered, and where they are shown.
pub(super) struct Dialogue<I, O>(pub I, pub O);

impl Choices {
    /// Asks for those that no flag gave.
    pub fn ask(
        &mut self,
        prefixes: &[Ipv4Net],
        dialogue: &mut Dialogue<impl BufRead, impl Write>,
    ) -> io::Result<()> {
        if self.max_subscribers.is_none() {
            let question = "How many subscribers will have flows at one time, at the peak?";
            let usual = self.max_subscribers(prefixes);
            self.max_subscribers = dialogue.ask(question, usual, count)?.or(Some(usual));
        }
        if self.mapping.is_none() {
            let question = "Which mapping?\n  per-flow: each flow has a port of its own (symmetric NAT)\n  \
                endpoint-independent: an inside port keeps one outside port (RFC 4787), as consoles, calls and peer-to-peer programs want\n";
            self.mapping = dialogue.ask(question, MAPPINGS[0], |text| one_of(&MAPPINGS, text))?;
        }
        if self.filtering.is_none() && self.mapping.as_deref() == Some(MAPPINGS[1]) {
            let question = "Who may send to such a port?\n  address-and-port-dependent: only those whom it has sent to\n  \
                address-dependent: any port of their addresses\n  endpoint-independent: anyone (full cone)\n";
            self.filtering = dialogue.ask(question, FILTERINGS[0], |text| one_of(&FILTERINGS, text))?;
        }
        if self.grow_to.is_none() {
            let question = "To how many subscribers may the cluster grow? That decides its shards, which can never change.";
            self.grow_to = dialogue.ask(question, self.max_subscribers(prefixes), count)?;
        }
        Ok(())
    }

    /// For subscribers with these `prefixes`.
    pub fn max_subscribers(&self, prefixes: &[Ipv4Net]) -> u32 {
        let addresses = prefixes.iter().map(|it| (!it.netmask().to_bits()).saturating_add(1));
        let fitting = (self.flows.unwrap_or(0) / flows_per_subscriber())
            .min(addresses.fold(0, u32::saturating_add).into()) as u32;
        self.max_subscribers.unwrap_or(fitting.max(SubscriberSettings::default_max() as u32))
    }

    /// By what factor the cluster may grow.
    pub fn growth(&self, prefixes: &[Ipv4Net]) -> f64 {
        (f64::from(self.grow_to.unwrap_or(0)) / f64::from(self.max_subscribers(prefixes))).max(1.0)
    }

    /// `flows.max`. Where nothing is known of the load, it is that setting's default.
    pub fn flows(&self, prefixes: &[Ipv4Net], has_log: bool, shards: u16) -> u64 {
        let least = FlowSettings::default().max as u64;
        let is_known = self.max_subscribers.is_some() || self.flows_per_subscriber_s.is_some();
        let flows_per_s = f64::from(self.max_subscribers(prefixes))
            * self.flows_per_subscriber_s.unwrap_or(demand::USUAL_FLOWS_PER_S);
        let needed = is_known.then(|| demand::records(flows_per_s, shards, &self.settings(has_log)) as u64);
        self.flows.unwrap_or(needed.unwrap_or(0).next_multiple_of(ROUNDING).max(least))
    }

    /// Each with its section and its key.
    fn given(&self) -> impl Iterator<Item = (&'static str, &'static str, Value)> {
        [
            ("nat", "mapping", self.mapping.as_deref().map(Value::from)),
            ("nat", "filtering", self.filtering.as_deref().map(Value::from)),
            ("nat", "port_rest_s", self.port_rest_s.map(Value::from)),
            ("timeouts", "udp_s", self.udp_s.map(Value::from)),
            ("timeouts", "tcp_transitory_s", self.tcp_transitory_s.map(Value::from)),
        ]
        .into_iter()
        .filter_map(|(section, key, value)| Some((section, key, value?)))
    }

    /// As the files will have them, as far as a table's size depends on them.
    fn settings(&self, has_log: bool) -> Settings {
        let lines: String =
            self.given().map(|(section, key, value)| format!("{section}.{key} = {value}\n")).collect();
        toml::from_str(&format!("subscribers.prefixes = []\nlog.enabled = {has_log}\n{lines}"))
            .expect("the flags have been checked")
    }

    pub fn fill(&self, file: &mut Template, prefixes: &[Ipv4Net], has_log: bool, shards: u16) {
        file.section("subscribers").set("max", self.max_subscribers(prefixes));
        file.section("flows").set("max", self.flows(prefixes, has_log, shards) as i64);
        self.given().for_each(|(section, key, value)| _ = file.section(section).set(key, value));
    }
}

/// It is empty if the operator gives none.
pub(super) fn ask_for_pool(
    dialogue: &mut Dialogue<impl BufRead, impl Write>,
) -> io::Result<Vec<AddressRange>> {
    let parse = |text: &str| {
        let ranges = text.split([',', ' ']).filter(|it| !it.is_empty()).map(str::parse);
        ranges
            .collect::<Result<_, _>>()
            .map_err(|_| "write prefixes or ranges, as in 198.18.0.0/24, 198.18.1.1-198.18.1.9".to_owned())
    };
    Ok(dialogue.ask("Which external addresses are subscribers to share?", "none", parse)?.unwrap_or_default())
}

impl<I: BufRead, O: Write> Dialogue<I, O> {
    /// Asks until `parse` takes the answer. `None` stands for the default.
    fn ask<T>(
        &mut self,
        question: &str,
        default: impl std::fmt::Display,
        parse: impl Fn(&str) -> Result<T, String>,
    ) -> io::Result<Option<T>> {
        let Self(input, output) = self;
        write!(output, "{question}")?;
        loop {
            write!(output, " [{default}] ").and_then(|()| output.flush())?;
            let mut answer = String::new();
            input.read_line(&mut answer)?;
            match Some(answer.trim()).filter(|it| !it.is_empty()).map(&parse).transpose() {
                Ok(answer) => return Ok(answer),
                Err(remedy) => write!(output, "Please {remedy}.")?,
            }
        }
    }
}

/// As in the defaults of the two settings.
fn flows_per_subscriber() -> u64 {
    (FlowSettings::default().max / SubscriberSettings::default_max()) as u64
}

fn amount(text: &str) -> Result<f64, String> {
    let amount = text.parse().ok().filter(|it| (0.0..=LARGEST_AMOUNT).contains(it));
    amount.ok_or_else(|| format!("write a number from 0 to {LARGEST_AMOUNT}"))
}

fn count(text: &str) -> Result<u32, String> {
    count_up_to(u32::MAX.into(), text).map(|number| number as u32)
}

/// Digits may be grouped by threes, as in 4,000,000.
fn count_up_to(most: u64, text: &str) -> Result<u64, String> {
    let groups: Vec<_> = text.split([',', '_', ' ']).collect();
    let number = groups
        .concat()
        .parse()
        .ok()
        .filter(|it| (1..=most).contains(it) && groups[1..].iter().all(|it| it.len() == 3));
    number.ok_or_else(|| format!("write a whole number from 1 to {most}"))
}

fn one_of(choices: &[&str], text: &str) -> Result<String, String> {
    let choice = choices.iter().find(|it| it.eq_ignore_ascii_case(text));
    choice.map(|it| it.to_string()).ok_or_else(|| format!("write {}", choices.join(" or ")))
}
