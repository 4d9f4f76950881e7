//! Whom the logs must name (logging.md, flow-log.md).

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use keel_functions::{BlockEvent, Extent, Happening, OpenedFlow, Realm};

use super::ports::block_of;
use super::{Flow, Judge, Port};
use crate::packet::is_tunnel;
use crate::terms::Ends;

#[derive(Default)]
pub struct Log {
    /// Who has each block, by the events so far.
    holders: BTreeMap<SocketAddr, String>,
    /// The same for each subscriber's part of a run, with its last port.
    ranges: BTreeMap<SocketAddr, (String, u16)>,
    /// The flows whose events are due.
    owed: Vec<Ends>,
    /// Whether the cluster says that it is still beginning a log, or clearing one away.
    pub is_switching: bool,
}

impl Judge {
    pub(super) fn expect_in_log(&mut self, flow: &Flow) {
        if self.terms.class(&flow.ends).logs_flows && !flow.is_unclear {
            self.log.owed.push(flow.ends);
        }
    }

    pub(super) fn expect_awaited_event(&mut self, flow: &mut Flow) {
        if std::mem::take(&mut flow.awaits_event) && self.terms.class(&flow.ends).logs_flows {
            self.log.owed.push(flow.ends);
        }
    }

    /// Takes in all that has been logged since the last call. Each port that is in use or rests must then be its subscriber's.
    pub fn read_log(&mut self, (blocks, flows): (Vec<BlockEvent>, Vec<OpenedFlow>), is_switching: bool) {
        for BlockEvent { happening, subscriber, block, run, .. } in blocks {
            if let Some(extent) = run {
                self.read_run(happening, subscriber.id().ipv4().unwrap(), block, extent);
                continue;
            }
            let (block, name) = (block.into(), subscriber.to_string());
            let (holder, expected) = match happening {
                Happening::Assigned => (self.log.holders.insert(block, name), None),
                Happening::Held => (self.log.holders.get(&block).cloned(), Some(name)),
                Happening::Released => (self.log.holders.remove(&block), Some(name)),
            };
            assert!(
                holder == expected,
                "the log contradicts itself: {happening:?} {block} of {holder:?} for {subscriber}"
            );
        }
        flows.iter().for_each(|event| self.read_flow_event(event));
        assert!(self.log.owed.is_empty(), "flows are not logged: {:?}", self.log.owed);
        self.log.is_switching = is_switching;
        if self.terms.settings.log.enabled == Some(false) {
            self.log.ranges.clear();
            return self.log.holders.clear();
        }
        for (&block, name) in &self.log.holders {
            assert!(
                self.ranges_among(block, block).all(|it| it == name),
                "the log has two names for {block}"
            );
        }
        let holds_port =
            |it: &&Flow| it.port != Port::Untranslated && it.rest.is_none_or(|[until, _]| self.now < until);
        for flow in self.flows.iter().filter(holds_port).filter(|_| !is_switching) {
            let block = block_of(flow.external);
            let last = if is_tunnel(flow.ends.protocol) { (block.ip(), u16::MAX).into() } else { block };
            let mut named =
                self.log.holders.range(block..=last).map(|(_, it)| it).chain(self.ranges_among(block, last));
            assert!(
                named.any(|it| *it == flow.subscriber),
                "the log does not name the subscriber of {flow:?}"
            );
        }
    }

    /// Whom runs name for any port from `first` to `last`.
    fn ranges_among(&self, first: SocketAddr, last: SocketAddr) -> impl Iterator<Item = &String> {
        let earlier = self.log.ranges.range(SocketAddr::new(first.ip(), 0)..=last);
        earlier.filter(move |(_, (_, end))| *end >= first.port()).map(|(_, (name, _))| name)
    }

    fn read_run(&mut self, happening: Happening, first: Ipv4Addr, start: SocketAddrV4, extent: Extent) {
        self.occasions.insert(format!("a run is {happening:?}"));
        let each = u32::from(extent.last_port - start.port()) + 1;
        for at in 0..u32::from(extent.subscribers) {
            let [from, to] = [start.port(), extent.last_port]
                .map(|it| SocketAddr::from((*start.ip(), it + (at * each) as u16)));
            let part = (Ipv4Addr::from_bits(first.to_bits() + at).to_string(), to.port());
            match happening {
                Happening::Assigned => {
                    assert_eq!(self.ranges_among(from, to).next(), None, "runs overlap at {from}");
                    self.log.ranges.insert(from, part);
                }
                Happening::Held => assert_eq!(self.log.ranges.get(&from), Some(&part)),
                Happening::Released => assert_eq!(self.log.ranges.remove(&from), Some(part)),
            }
        }
    }

    fn read_flow_event(&mut self, event: &OpenedFlow) {
        let addresses = |ends: [SocketAddr; 3]| {
            ends.map(|it| (it.ip(), if is_tunnel(event.protocol) { 0 } else { it.port() }))
        };
        let logged = addresses([Realm::unqualified(event.inside), event.external, event.remote]);
        let flow = self.live().find(|it| {
            (it.ends.protocol, addresses([it.ends.inside, it.external, it.ends.remote]))
                == (event.protocol, logged)
        });
        let flow = flow.unwrap_or_else(|| panic!("no such flow has opened: {event:?}"));
        assert!(self.terms.class(&flow.ends).logs_flows, "a flow is logged unasked: {event:?}");
        assert_eq!(event.subscriber.to_string(), flow.subscriber, "the flow log names another subscriber");
        let (ends, is_unclear) = (flow.ends, flow.is_unclear);
        assert!(is_unclear || self.log.owed.contains(&ends), "a flow is logged again: {event:?}");
        self.log.owed.retain(|it| *it != ends);
        self.flows.iter_mut().filter(|it| it.ends == ends).for_each(|it| it.awaits_event = false);
    }

    pub fn assert_every_block_is_released(&self) {
        assert_eq!((&self.log.holders, &self.log.ranges), (&BTreeMap::new(), &BTreeMap::new()));
    }
}
