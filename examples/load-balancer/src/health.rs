//! Health checks: a SYN to each backend, by the way that clients' packets go, and an RST when it answers.
//!
//! A probe comes from the service's address, and from a port that names a shard, so the answer finds the worker that asked.
//! What a worker has found is not replicated: each asks for itself, and one that has not been asking does so before it chooses.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use etherparse::PacketBuilder;
use keel_packet::Headers;
use keel_packet::tcp::{Kind, Segment};
use keel_state::ShardId;

/// That of shard 0. A cluster has 16,384 at most, so they are just the dynamic ports (RFC 6335).
const FIRST_PORT: u16 = 49_152;
/// Always the same, so that a backend which missed the last RST takes a probe for a retransmission.
const SEQUENCE: u32 = 0x4b65_656c;

/// Between the checks that SYNs cause while no backend is known to be up.
const HURRIED_INTERVAL: Duration = Duration::from_millis(250);

/// What the checks say of a backend, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Up,
    /// It has neither passed a check nor failed enough.
    Unproven,
    Down,
}

#[derive(Clone, Copy)]
struct Checks {
    has_passed: bool,
    /// Since the last that it passed.
    failed: u32,
    /// The last probe has had no answer. It has failed if that is still so at the next.
    is_awaited: bool,
}

impl Checks {
    fn fail_awaited(&mut self) {
        self.failed = self.failed.saturating_add(std::mem::take(&mut self.is_awaited).into());
    }
}

/// What one worker knows of the backends.
pub(crate) struct Health {
    failures: u8,
    /// Zero if there are no checks.
    interval: Duration,
    /// `None` for a backend that has not been asked.
    checks: BTreeMap<SocketAddrV4, Option<Checks>>,
    probed_at: Instant,
}

impl Health {
    pub fn new(backends: &[SocketAddrV4], interval: Duration, failures: u8) -> Self {
        let checks = backends.iter().map(|&backend| (backend, None)).collect();
        Self { failures, interval, checks, probed_at: Instant::now() }
    }

    /// Goes on from what was found under earlier settings.
    pub fn inherit(&mut self, old: &Self) {
        if !self.interval.is_zero() {
            self.checks.iter_mut().for_each(|(&backend, checks)| *checks = old.checks_of(backend));
        }
    }

    /// A worker with no shard sends no probes, and then no longer knows.
    fn is_out_of_date(&self) -> bool {
        self.probed_at.elapsed() >= 2 * self.interval + Duration::from_secs(2)
    }

    fn checks_of(&self, backend: SocketAddrV4) -> Option<Checks> {
        self.checks.get(&backend).copied()?.filter(|_| !self.is_out_of_date())
    }

    pub fn condition(&self, backend: SocketAddrV4) -> Condition {
        match self.checks_of(backend) {
            Some(checks) if checks.failed >= self.failures.into() => Condition::Down,
            Some(checks) if checks.has_passed => Condition::Up,
            _ => Condition::Unproven,
        }
    }

    pub fn is_down(&self, backend: SocketAddrV4) -> bool {
        self.condition(backend) == Condition::Down
    }

    /// Whether no backend is known to be up, and one may yet say that it is.
    pub fn is_undecided(&self) -> bool {
        let best = || self.checks.keys().map(|&backend| self.condition(backend)).min();
        !self.interval.is_zero() && best() == Some(Condition::Unproven)
    }

    /// Whether each has a probe to which it has had no time to answer.
    pub fn has_just_asked(&self) -> bool {
        self.probed_at.elapsed() < HURRIED_INTERVAL && self.checks.values().all(Option::is_some)
    }

    /// A SYN for each backend.
    pub fn probes(&mut self, service: Ipv4Addr, shard: ShardId) -> impl Iterator<Item = Vec<u8>> {
        let (is_out_of_date, now) = (self.is_out_of_date(), Instant::now());
        self.probed_at = now;
        self.checks.iter_mut().map(move |(&backend, checks)| {
            checks.take_if(|_| is_out_of_date);
            let checks = checks.get_or_insert(Checks { has_passed: false, failed: 0, is_awaited: false });
            checks.fail_awaited();
            checks.is_awaited = true;
            segment(SocketAddrV4::new(service, FIRST_PORT + shard.0), backend, SEQUENCE, false)
        })
    }

    /// Takes in a backend's answer, and returns the RST for it if it needs one.
    pub fn handle_answer(&mut self, headers: &Headers, answer: Segment) -> Option<Vec<u8>> {
        let (checks, expected) = (self.checks.get_mut(&headers.source)?.as_mut()?, answer.acknowledgement?);
        if matches!(answer.kind, Kind::Syn { .. }) && expected == SEQUENCE + 1 {
            (checks.has_passed, checks.failed, checks.is_awaited) = (true, 0, false);
        } else if answer.kind == Kind::Rst {
            checks.fail_awaited();
        }
        (answer.kind != Kind::Rst).then(|| segment(headers.destination, headers.source, expected, true))
    }
}

/// The shard whose owner probes from this port.
pub(crate) fn shard_of(port: u16) -> Option<ShardId> {
    port.checked_sub(FIRST_PORT).map(ShardId)
}

fn segment(from: SocketAddrV4, to: SocketAddrV4, sequence: u32, is_reset: bool) -> Vec<u8> {
    let tcp = PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64).tcp(
        from.port(),
        to.port(),
        sequence,
        1024,
    );
    let mut packet = Vec::new();
    if is_reset { tcp.rst() } else { tcp.syn() }
        .write(&mut packet, &[])
        .expect("it has no payload that could be too long");
    packet
}
