//! The plan for the log of port blocks: where its events go, and how many may wait.

use std::num::NonZeroU16;

use keel_state::MAX_RECORDS;

use super::check::{self, SettingsError, error};
use crate::{CollectorProtocol, EventKind, FurtherCollector, LogSettings, Settings};

/// Each takes up to three threads of every node.
const MOST_MORE_COLLECTORS: usize = 8;

/// A set of the places that events go to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sinks(pub(crate) u64);

impl Sinks {
    /// The disks of two nodes.
    pub const DISK: Self = Self(1);
    /// A collector of IPFIX, NetFlow or syslog.
    pub const COLLECTOR: Self = Self(2);

    /// Those that a node has. It delivers the events that wait, even if the policy has no log any more.
    pub(super) fn of(log: &LogSettings) -> Self {
        let sinks = [(Self::DISK, log.directory.is_some()), (Self::COLLECTOR, log.collector.is_some())];
        Self(sinks.iter().filter(|(_, is_set)| *is_set).map(|(sink, _)| sink.0).sum())
    }

    /// Whether it has any of `others`.
    pub fn has(self, others: Self) -> bool {
        self.0 & others.0 != 0
    }
}

#[derive(Debug)]
pub(crate) struct LogPlan {
    pub sinks: Sinks,
    /// Events in one shard.
    pub backlog: usize,
}

impl LogPlan {
    /// What the assignment of a block inserts: the block, and the event.
    pub const RECORDS_TO_ASSIGN: usize = 2;

    /// What the log adds to each shard's table: the backlog, and the record that counts the events.
    pub(super) fn records(&self) -> usize {
        self.backlog + 1
    }

    /// `None` if there is to be no log.
    pub(super) fn new(log: &LogSettings, has_nat: bool, shards: u16) -> Result<Option<Self>, SettingsError> {
        check_more_collectors(log)?;
        check_protocol(log)?;
        match (&log.directory, &log.collector) {
            (None, None) if !has_nat || !log.is_enabled() => return Ok(None),
            // A command's file need not say where a node would keep it.
            (None, None) => {}
            (None, _) => {
                return Err(error("log.collector", "is set without `log.directory`", "set that too"));
            }
            _ if !has_nat => {
                return Err(error(
                    "log.directory",
                    "is set, but only a NAT has blocks of ports",
                    "remove it",
                ));
            }
            (_, Some(collector)) if !has_port(collector) => {
                return Err(error("log.collector", format!("is {collector:?}"), "write it as \"HOST:PORT\""));
            }
            _ => {}
        }
        log.keep_days.map(|days| check::count("log.keep_days", days as usize, usize::MAX)).transpose()?;
        check::count("log.keep_flows_hours", log.keep_flows_hours as usize, usize::MAX)?;
        let backlog = check::count("log.backlog", log.backlog, MAX_RECORDS / 2 * usize::from(shards))?;
        let sinks = Sinks(Sinks::DISK.0 | Sinks::of(log).0);
        Ok(log.is_enabled().then_some(Self { sinks, backlog: backlog.div_ceil(shards.into()) }))
    }
}

/// Checks the `log_flows` of a `section`, and returns it.
pub(super) fn check_log_flows(
    section: &str,
    is_on: bool,
    settings: &Settings,
) -> Result<bool, SettingsError> {
    let (problem, remedy) = match (settings.nat.enabled, settings.log.is_enabled()) {
        (false, _) if is_on => ("is true, but only a NAT keeps a log", "remove it"),
        (_, false) if is_on => (
            "is true, but the log is off",
            "set `log.directory` and `log.collector`, and leave `log.enabled` out",
        ),
        _ => return Ok(is_on),
    };
    Err(error(&format!("{section}.log_flows"), problem, remedy))
}

fn has_port(collector: &str) -> bool {
    collector.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<NonZeroU16>().is_ok()
    })
}

fn check_more_collectors(log: &LogSettings) -> Result<(), SettingsError> {
    let more = &log.more_collectors;
    if !more.is_empty() && log.collector.is_none() {
        return Err(error(
            "log.more_collectors",
            "is set without `log.collector`",
            "put the first one there",
        ));
    } else if more.len() > MOST_MORE_COLLECTORS {
        let remedy = format!("list no more than {MOST_MORE_COLLECTORS}");
        return Err(error("log.more_collectors", format!("has {}", more.len()), remedy));
    }
    for (index, it @ FurtherCollector { name, address, protocol, events, .. }) in more.iter().enumerate() {
        let section = format!("log.more_collectors[{index}].");
        let is_plain = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || b"-_".contains(&it);
        let (key, problem, remedy) = if !(1..=32).contains(&name.len()) || !name.bytes().all(is_plain) {
            ("name", format!("is {name:?}"), "use up to 32 of a to z, 0 to 9, `-` and `_`")
        } else if more[..index].iter().any(|other| other.name == *name) {
            ("name", format!("is {name:?}, like an earlier one's"), "choose another")
        } else if !has_port(address) {
            ("address", format!("is {address:?}"), "write it as \"HOST:PORT\"")
        } else if events.is_empty() {
            ("events", "is empty".to_owned(), "list some of \"blocks\", \"flows\" and \"accounts\"")
        } else if events.contains(&EventKind::Accounts) && *protocol == CollectorProtocol::Netflow9Udp {
            ("events", "has \"accounts\", which NetFlow cannot carry".to_owned(), "use IPFIX or syslog")
        } else {
            check_protocol(&log.with_collector(it)).map_err(|error| error.renamed("log.", &section))?;
            continue;
        };
        return Err(error(&format!("{section}{key}"), problem, remedy));
    }
    Ok(())
}

fn check_protocol(log: &LogSettings) -> Result<(), SettingsError> {
    Err(match (log.protocol == CollectorProtocol::SyslogTls, &log.tls) {
        _ if log.collector.is_none() && !log.protocol.is_default() => {
            error("log.protocol", "is set without `log.collector`", "set that too")
        }
        _ if log.templates.is_some() && !log.protocol.is_syslog() => {
            error("log.templates", "would not be used", "set `log.protocol` to one of syslog's, or remove it")
        }
        (true, None) => error(
            "log.protocol",
            "is \"syslog-tls\" without `log.tls.ca_file`",
            "name the certificate of the authority that signed the collector's",
        ),
        (false, Some(_)) => {
            error("log.tls", "would not be used", "set `log.protocol` to \"syslog-tls\", or remove it")
        }
        (true, Some(tls)) if tls.cert_file.is_some() != tls.key_file.is_some() => {
            error("log.tls", "has only one of `cert_file` and `key_file`", "give both, or neither")
        }
        _ => return Ok(()),
    })
}
