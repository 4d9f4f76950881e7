use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use etherparse::PacketBuilder;
use keel_state::testing::{Pair, Refused};
use keel_state::{
    BurstFunction, Classified, Exit, Fate, Key, NetworkFunction, ShardId, Side, Slot, Splice, Timeout,
};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::guarded::Guarded;
use super::plan::File;
use super::{Column, Function, State, json};
use crate::config::{Config, policy};
use crate::function::{Plan, Policy, Selection, Service};
use crate::testing::{Count, Counting, table};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    most: u32,
    #[serde(default)]
    unit: u32,
}

thread_local! {
    pub static FUNCTIONS_MADE: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

impl Function for Counting {
    const NAME: &str = "counting";
    const COLUMNS: &[Column<Count>] =
        &[("packets", |it| json!(it.packets)), ("host", |_| json!("192.0.2.10:80"))];
    const FIXED: &[&str] = &["unit"];
    type Settings = Settings;

    fn new(settings: &Settings, _: NonZeroU16) -> Result<Self, String> {
        FUNCTIONS_MADE.set(FUNCTIONS_MADE.get() + 1);
        if settings.most == 0 { Err("`function.most` is 0".to_owned()) } else { Ok(Self) }
    }

    fn forbids(settings: &Settings, count: &Count) -> bool {
        count.packets > settings.most
    }
}

/// A function that takes its timeout from its settings, unchecked. It sends each packet to a node, and emits it as it was and as it is.
/// From outside, it puts a header for a node in place of the first, if the packet is for `HOST`, and otherwise one for `HOST`.
struct Careless(Duration, Option<Splice>);

impl NetworkFunction for Careless {
    type Record = Count;
    type Derived = ();
    type Parsed = Side;
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(ShardId(0))
    }

    fn classify(&self, side: Side, _: &[u8]) -> Result<Classified<Side>, Refused> {
        Ok(Classified { index: 0, key: Key(0), parsed: side })
    }

    fn process(
        &mut self,
        state: &mut State<'_, Self>,
        side: &Side,
        _: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        if *side == Side::Outside {
            let to = if packet[DESTINATION] == HOST { NODE } else { HOST };
            self.1 = Some(Splice::new::<20>(20, datagram(SERVER, to)[..20].try_into().unwrap()));
            return Ok(Fate::Leaves(Side::Inside));
        }
        state.emit(Exit::Wire(Side::Outside), packet);
        packet[DESTINATION].copy_from_slice(&NODE);
        state.emit(Exit::Wire(Side::Outside), packet);
        Ok(Fate::Leaves(Side::Outside))
    }

    fn take_splice(&mut self) -> Option<Splice> {
        self.1.take()
    }

    fn longest_idle_timeout(&self) -> Option<Timeout> {
        Some(self.0.into())
    }
}

impl BurstFunction for Careless {}

impl Function for Careless {
    const NAME: &str = "careless";
    const COLUMNS: &[Column<Count>] = &[];
    type Settings = Settings;

    fn new(settings: &Settings, _: NonZeroU16) -> Result<Self, String> {
        Ok(Self(Duration::from_secs(settings.most.into()), None))
    }
}

fn plan(sections: &str) -> anyhow::Result<Arc<dyn Plan>> {
    plan_of::<Counting>(sections)
}

fn plan_of<F: Function>(sections: &str) -> anyhow::Result<Arc<dyn Plan>> {
    Ok(config_of::<F>(sections)?.plan)
}

pub fn config(sections: &str) -> Config {
    config_of::<Counting>(sections).unwrap()
}

fn config_of<F: Function>(sections: &str) -> anyhow::Result<Config> {
    let (common, _) = include_str!("../../../../examples/keel.toml").split_once("\n[subscribers]").unwrap();
    Config::parse::<File<F>>(&format!("{common}\n{sections}"), |_| Ok("0".repeat(64).parse()?))
}

fn pair(prepare: impl Fn(&mut Guarded<Counting>) + 'static) -> Pair<Guarded<Counting>> {
    let function = move || {
        let mut guarded = Guarded::function(plan("[function]\nmost = 1").unwrap().downcast());
        prepare(&mut guarded);
        guarded
    };
    Pair::new(1, function, table)
}

fn datagram(from: [u8; 4], to: [u8; 4]) -> Vec<u8> {
    let mut packet = Vec::new();
    PacketBuilder::ipv4(from, to, 64).udp(1, 1).write(&mut packet, &[]).unwrap();
    packet
}

fn is_forwarded(pair: &mut Pair<Guarded<Counting>>, from: [u8; 4], to: [u8; 4]) -> bool {
    !pair.send(Side::Inside, &datagram(from, to)).is_empty()
}

const HOST: [u8; 4] = [100, 64, 0, 1];
const SERVER: [u8; 4] = [198, 19, 0, 1];
const NODE: [u8; 4] = [192, 0, 2, 10];
const DESTINATION: std::ops::Range<usize> = 16..20;

#[test]
fn a_mistake_is_named() {
    for (sections, words) in [
        ("", "missing field `function`"),
        ("[function]\nmost = 0", "`function.most` is 0"),
        ("[function]\nmots = 1", "unknown field `mots`"),
        ("[function]\nmost = 1\n[nat]", "unknown field `nat`"),
        ("[function]\nmost = 1\n[flows]\nmax = 47", "between 48 and"),
        ("[function]\nmost = 1\n[flows]\nmax = 1_000_000_000_000", "between 48 and"),
    ] {
        let error = format!("{:#}", plan(sections).err().expect(sections));
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_timeout_that_no_deadline_can_hold_is_refused_before_any_packet_meets_it() {
    let error = plan_of::<Careless>("[function]\nmost = 1_073_742").err().unwrap();
    assert!(format!("{error:#}").contains("at most 1073741 seconds"), "{error:#}");
    let running = plan_of::<Careless>("[function]\nmost = 1_073_741").unwrap();
    for (days, is_good) in [(12, true), (30, false), (50, false)] {
        let stored = json!({"version": 2, "cluster": {"copies": 2}, "function": {"most": days * 86_400}});
        assert_eq!(policy::successor(&*running, stored.to_string().as_bytes()).is_ok(), is_good, "{days}");
    }
}

#[test]
fn a_running_node_takes_new_settings_unless_they_are_fixed_or_wrong() {
    let running = plan("[function]\nmost = 1").unwrap();
    for (settings, is_good) in [
        (json!({"most": 2}), true),
        (json!({"most": 0}), false),
        (json!({"most": 2, "unit": 1}), false),
        (json!({}), false),
    ] {
        let stored = json!({"version": 2, "cluster": {"copies": 2}, "function": settings}).to_string();
        assert_eq!(policy::successor(&*running, stored.as_bytes()).is_ok(), is_good, "{stored}");
    }
}

#[test]
fn no_flow_opens_by_a_replaced_policy_but_open_ones_go_on() {
    let mut pair = pair(|guarded| Guarded::require_policy(guarded, 2));
    assert!(!is_forwarded(&mut pair, HOST, SERVER));
    let file = plan("[function]\nmost = 1").unwrap();
    let newer = file.with_policy(&Policy { version: 2, ..file.policy().clone() }).unwrap();
    Guarded::set_plan(pair.owner_mut().function_mut(), newer.downcast());
    assert!(is_forwarded(&mut pair, HOST, SERVER));
    Guarded::require_policy(pair.owner_mut().function_mut(), 3);
    assert!(is_forwarded(&mut pair, HOST, SERVER));
}

#[test]
fn nothing_passes_to_or_from_the_infrastructure_even_if_it_has_a_record() {
    let mut pair = pair(|guarded| Guarded::set_infrastructure(guarded, &[NODE.into()].into()));
    let passes =
        [(HOST, SERVER), (HOST, NODE), (NODE, SERVER)].map(|(from, to)| is_forwarded(&mut pair, from, to));
    assert_eq!(passes, [true, false, false]);
}

#[test]
fn nor_does_what_a_function_rewrites_or_emits() {
    let function = || {
        let mut guarded =
            Guarded::<Careless>::function(plan_of::<Careless>("[function]\nmost = 1").unwrap().downcast());
        Guarded::set_infrastructure(&mut guarded, &[NODE.into()].into());
        guarded
    };
    let (mut pair, packet) = (Pair::new(1, function, table), datagram(HOST, SERVER));
    assert_eq!(pair.send(Side::Inside, &packet), [(Side::Outside, packet)]);
    assert!(Guarded::counters(pair.owner().function()).contains(&("drop_infrastructure", 2)));
    assert_eq!(pair.send(Side::Outside, &datagram(SERVER, HOST)), [], "a header was spliced in");
    let spliced = [&datagram(SERVER, HOST)[..20], &datagram(SERVER, SERVER)[20..]].concat();
    assert_eq!(pair.send(Side::Outside, &datagram(SERVER, SERVER)), [(Side::Inside, spliced)]);
}

#[test]
fn a_record_is_chosen_by_whole_values_or_by_an_address_alone() {
    let (mut pair, plan) = (pair(|_| ()), plan("[function]\nmost = 1").unwrap());
    assert!(is_forwarded(&mut pair, HOST, SERVER));
    let (_, record) = pair.owner().store(ShardId(0)).unwrap().records_from(Slot(0)).next().unwrap();
    let is_chosen = |conditions: &[(&str, &str)], forbidden| {
        let selection = Selection {
            filter: postcard::to_allocvec(conditions).unwrap(),
            forbidden,
            ..Selection::default()
        };
        Some(plan.chooser(&selection, false)?(keel_state::ShardId(0), record.as_bytes()))
    };
    assert_eq!(is_chosen(&[("packets", "1"), ("host", "192.0.2.10")], false), Some(true));
    assert_eq!(is_chosen(&[("host", "192.0.2.10:80")], false), Some(true));
    assert_eq!(is_chosen(&[("packets", "1"), ("host", "192.0.2.1")], false), Some(false));
    assert_eq!(is_chosen(&[("packets", "1")], true), Some(false));
    assert_eq!(is_chosen(&[("bytes", "1")], false), None);
}
