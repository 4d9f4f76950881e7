//! Events as syslog messages (RFC 5424), each behind its length (RFC 5425, section 4.3; RFC 6587, section 3.4.1),
//! or in a datagram of its own (RFC 5426).
//!
//! The length lets a collector discard a message that a broken connection cut short.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::Result;
use jiff::Timestamp;
use keel_functions::{BlockEvent, OpenedFlow, Plan, Protocol, SubscriberName};
use keel_state::Side;
use serde::Serialize;

use super::chronicle::Cluster;
use super::format::Format;
use super::line::EventLine;
use super::{Chronicle, Report, timestamp};
use crate::config::Config;
use crate::template::{Template, Templates};

/// The facility `local0`, with the severities `info` and `debug`.
const INFO: u8 = 16 * 8 + 6;
const DEBUG: u8 = 16 * 8 + 7;

pub(super) struct Syslog {
    pub plan: Arc<Plan>,
    /// It knows which cluster an event is from.
    pub chronicle: Chronicle,
    /// The configuration allows no character in it that a HOSTNAME may not have.
    pub node: String,
    pub templates: Templates,
    pub is_udp: bool,
}

#[derive(Serialize)]
struct Body<'a, E> {
    cluster: &'a str,
    #[serde(flatten)]
    event: Option<E>,
}

/// The subscriber and its external address have the names that they have in an [`EventLine`].
#[derive(Serialize)]
struct FlowLine {
    time: Timestamp,
    event: &'static str,
    from: &'static str,
    subscriber: SubscriberName,
    protocol: Protocol,
    inside_address: IpAddr,
    inside_port: u16,
    address: IpAddr,
    port: u16,
    remote_address: IpAddr,
    remote_port: u16,
}

impl FlowLine {
    fn new(
        &OpenedFlow { time_ms, subscriber, protocol, opener, inside, external, remote, .. }: &OpenedFlow,
    ) -> Self {
        Self {
            time: timestamp(time_ms),
            event: "opened",
            from: if opener == Side::Inside { "inside" } else { "outside" },
            subscriber,
            protocol,
            inside_address: inside.ip(),
            inside_port: inside.port(),
            address: external.ip(),
            port: external.port(),
            remote_address: remote.ip(),
            remote_port: remote.port(),
        }
    }
}

impl Syslog {
    pub fn of(config: &Config, chronicle: &Chronicle) -> Result<Self> {
        Ok(Self {
            plan: config.plan.clone(),
            chronicle: chronicle.clone(),
            node: config.node.name.clone(),
            templates: config.log.templates.as_ref().map(Templates::new).transpose()?.unwrap_or_default(),
            is_udp: config.log.protocol.is_udp(),
        })
    }

    fn frame(
        &self,
        cluster: &Cluster,
        priority: u8,
        time: Timestamp,
        id: &str,
        template: Option<&Template>,
        event: Option<impl Serialize>,
    ) -> Vec<u8> {
        let body = Body { cluster: &cluster.name, event };
        let body = match template {
            Some(template) => serde_json::to_value(body).map(|it| template.fill(&it)),
            None => serde_json::to_string(&body),
        };
        let message = format!(
            "<{priority}>1 {time:.3} {} keel - {id} - {}",
            self.node,
            body.expect("its keys are text")
        );
        if self.is_udp { message.into() } else { format!("{} {message}", message.len()).into() }
    }

    fn writes(&self, frames: impl Iterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
        let frames = Vec::from_iter(frames);
        if self.is_udp { frames } else { vec![frames.concat()] }
    }
}

impl Format for Syslog {
    fn probe(&mut self, now_ms: u64) -> Vec<u8> {
        self.frame(
            self.chronicle.clusters().present(),
            DEBUG,
            timestamp(now_ms),
            "MARK",
            None,
            None::<EventLine>,
        )
    }

    fn events(&mut self, _: u64, events: &[BlockEvent]) -> Vec<Vec<u8>> {
        let clusters = self.chronicle.clusters();
        let frame = |event: BlockEvent| {
            let line = EventLine::new(&self.plan, &event, None)?;
            Some(self.frame(
                clusters.at(event.time_ms),
                INFO,
                timestamp(event.time_ms),
                "BLOCK",
                self.templates.block.as_ref(),
                Some(line),
            ))
        };
        self.writes(events.iter().flat_map(|it| it.for_each_subscriber()).filter_map(frame))
    }

    fn flows(&mut self, _: u64, flows: &[OpenedFlow]) -> Vec<Vec<u8>> {
        let (clusters, template) = (self.chronicle.clusters(), self.templates.flow.as_ref());
        let frame = |it: &OpenedFlow| {
            self.frame(
                clusters.at(it.time_ms),
                INFO,
                timestamp(it.time_ms),
                "FLOW",
                template,
                Some(FlowLine::new(it)),
            )
        };
        self.writes(flows.iter().map(frame))
    }

    fn accounts(&mut self, _: u64, reports: &[Report]) -> Vec<Vec<u8>> {
        let (clusters, template) = (self.chronicle.clusters(), self.templates.account.as_ref());
        let frame = |it: &Report| {
            self.frame(
                clusters.at(it.time.as_millisecond() as u64),
                INFO,
                it.time,
                "ACCOUNT",
                template,
                Some(it),
            )
        };
        self.writes(reports.iter().map(frame))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::fixtures::{event, flow, plan};

    #[test]
    fn a_message_has_its_length_the_time_of_its_event_and_names_as_text() {
        let mut syslog = Syslog {
            plan: plan(),
            chronicle: Chronicle::new("", "007", None),
            node: "1e3".into(),
            templates: Templates::default(),
            is_udp: false,
        };
        let message = concat!(
            r#"<134>1 2023-11-14T22:14:20.000Z 1e3 keel - BLOCK - {"cluster":"007","time":"2023-11-14T22:14:20Z","#,
            r#""event":"assigned","subscriber":"100.64.0.1","address":"198.18.0.1","first_port":1024,"#,
            r#""last_port":1087,"since":"2023-11-14T22:14:20Z"}"#
        );
        let sent = syslog.events(0, &[event(1).1.event().unwrap(); 2]).concat();
        assert_eq!(String::from_utf8(sent).unwrap(), format!("{} {message}", message.len()).repeat(2));
        assert_eq!(
            syslog.probe(5),
            br#"67 <135>1 1970-01-01T00:00:00.005Z 1e3 keel - MARK - {"cluster":"007"}"#
        );
    }

    #[test]
    fn the_message_of_a_flow_has_its_three_ends() {
        let mut syslog = Syslog {
            plan: plan(),
            chronicle: Chronicle::new("", "keel", None),
            node: "n0".into(),
            templates: Templates::default(),
            is_udp: false,
        };
        let message = concat!(
            r#"<134>1 1970-01-01T00:00:00.005Z n0 keel - FLOW - {"cluster":"keel","time":"1970-01-01T00:00:00.005Z","#,
            r#""event":"opened","from":"inside","subscriber":"100.64.0.1","protocol":"tcp","inside_address":"100.64.0.1","#,
            r#""inside_port":1,"address":"198.18.0.1","port":2,"remote_address":"192.0.2.7","remote_port":3}"#
        );
        let sent = syslog.flows(0, &[flow(["100.64.0.1:1", "198.18.0.1:2", "192.0.2.7:3"])]).concat();
        assert_eq!(String::from_utf8(sent).unwrap(), format!("{} {message}", message.len()));
    }
}
