//! BGP with one router, from the node's own address on the wire.
//!
//! The router's BFD for that neighbour is therefore the node's own, and takes its routes away as soon as it would a static
//! route. The node only announces, and only while that BFD is up, or the router has turned it off on purpose. It reads no routes.

mod message;
mod session;
mod tcp;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use ipnet::IpNet;
use keel_packet::{ipv4, ipv6};
use keel_state::Time;
use tracing::{info, warn};

pub(crate) use self::message::Peering;
use self::session::Session;
use self::tcp::Connection;
pub(crate) use self::tcp::{MTU, PORT, TTL, is_segment};

/// The wait before the next connection doubles between these.
const SHORTEST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// For the router to take a connection, or to show that it still has one.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// For the router to bring BFD up beside a session. FRR takes up to two seconds, and may never do so if the session began just after another.
const BFD_TIMEOUT: Duration = Duration::from_secs(4);
/// Others damp BFD for longer, so the wait doubles up to this, and then stays at twice what the router last took.
const LONGEST_BFD_TIMEOUT: Duration = Duration::from_secs(128);

enum State {
    /// Until then.
    Idle(Time),
    /// Likewise.
    Connecting(Time),
    Connected(Session),
}

pub(crate) struct Speaker {
    peering: Peering,
    connection: Connection,
    state: State,
    wait: Duration,
    /// What it announces while BFD is up.
    routes: BTreeSet<IpNet>,
    had_bfd: bool,
    /// When BFD last went up or down, if the router has sent no segment since.
    doubted_at: Option<Time>,
    /// Since when a session has been without the BFD that the node offers.
    lacks_bfd_since: Option<Time>,
    bfd_timeout: Duration,
    /// Why the last connection ended, until another is established.
    trouble: Option<String>,
}

impl Speaker {
    pub fn new(peering: Peering) -> Self {
        Self {
            peering,
            connection: Connection::new(peering.ends),
            state: State::Idle(Time::default()),
            wait: SHORTEST_WAIT,
            routes: BTreeSet::new(),
            had_bfd: false,
            doubted_at: None,
            lacks_bfd_since: None,
            bfd_timeout: BFD_TIMEOUT,
            trouble: None,
        }
    }

    /// It leaves out those of the other family.
    pub fn set_routes(&mut self, routes: &[IpNet]) {
        let is_ours = |route: &IpNet| route.addr().is_ipv4() == self.peering.ends.is_ipv4();
        self.routes = routes.iter().map(IpNet::trunc).filter(is_ours).collect();
        if let State::Connected(session) = &mut self.state {
            session.note_new_routes();
        }
    }

    /// Takes in an IP packet from the router's Ethernet address. It may be of another session.
    pub fn handle(&mut self, now: Time, packet: &[u8]) {
        let source = ipv6::addresses(packet).filter(|_| packet[0] >> 4 == 6).map(|(from, _)| from.into());
        if source.or(ipv4::source(packet).map(Into::into)) == Some(self.peering.ends.router()) {
            self.connection.handle(now, packet);
            self.doubted_at = None;
        }
    }

    /// Returns the IP packets for the router. Call it after any input, and at least at each heartbeat.
    pub fn run(&mut self, now: Time, offers_bfd: bool, has_bfd: bool) -> Vec<Vec<u8>> {
        if let Err(trouble) =
            self.advance(now, has_bfd).and_then(|()| self.await_bfd(now, offers_bfd, has_bfd))
        {
            self.connection.close(now);
            self.state = State::Idle(now + self.wait);
            self.wait = LONGEST_WAIT.min(2 * self.wait);
            if self.trouble.as_ref() != Some(&trouble) {
                warn!(router = %self.peering.ends.router(), "BGP is down: {trouble}");
            }
            self.trouble = Some(trouble);
        }
        self.connection.poll(now)
    }

    fn advance(&mut self, now: Time, has_bfd: bool) -> Result<(), String> {
        match self.state {
            State::Idle(until) if now >= until => {
                self.connection.connect();
                self.state = State::Connecting(now + CONNECT_TIMEOUT);
            }
            State::Connecting(_) if self.connection.is_established() => {
                self.state = State::Connected(Session::new(now, self.peering));
            }
            State::Connecting(_) if self.connection.is_closed() => {
                return Err("it refuses the connection".into());
            }
            State::Connecting(until) if now >= until => {
                return Err("it does not answer with a TTL of 255".into());
            }
            _ => {}
        }
        let has_bfd_changed = std::mem::replace(&mut self.had_bfd, has_bfd) != has_bfd;
        let State::Connected(session) = &mut self.state else { return Ok(()) };
        // A router ends the session when BFD goes down. Its word of that may be lost with the link, and its resets have another TTL.
        if has_bfd_changed {
            session.hasten_keepalive(now);
            self.doubted_at.get_or_insert(now);
        }
        if self.doubted_at.take_if(|&mut at| now.since(at) > CONNECT_TIMEOUT).is_some() {
            return Err("it has not answered since BFD went down".into());
        }
        let (was_established, is_open) =
            (session.is_established(), self.connection.receive(&mut session.input));
        let outcome = session.run(now, Some(&self.routes).filter(|_| has_bfd));
        self.connection.send(&mut session.output);
        if session.is_established() && !was_established {
            info!(router = %self.peering.ends.router(), "BGP is up");
            self.trouble = None;
        }
        if session.is_established() && has_bfd {
            self.wait = SHORTEST_WAIT;
        }
        outcome.and(is_open.then_some(()).ok_or_else(|| "it has closed the connection".into()))
    }

    /// A router starts its BFD with a session, so only a new one can mend that.
    fn await_bfd(&mut self, now: Time, offers_bfd: bool, has_bfd: bool) -> Result<(), String> {
        if let Some(since) = self.lacks_bfd_since.filter(|_| has_bfd) {
            self.bfd_timeout = (2 * now.since(since)).clamp(BFD_TIMEOUT, LONGEST_BFD_TIMEOUT);
        }
        self.lacks_bfd_since =
            (offers_bfd && !has_bfd && self.is_established()).then(|| self.lacks_bfd_since.unwrap_or(now));
        if self.lacks_bfd_since.take_if(|&mut since| now.since(since) > self.bfd_timeout).is_some() {
            self.bfd_timeout = LONGEST_BFD_TIMEOUT.min(2 * self.bfd_timeout);
            self.wait = LONGEST_WAIT;
            return Err("it has a session but no BFD with this node".into());
        }
        Ok(())
    }

    pub fn is_established(&self) -> bool {
        matches!(&self.state, State::Connected(session) if session.is_established())
    }

    /// Why it is not established, if it has failed.
    pub fn trouble(&self) -> Option<&str> {
        self.trouble.as_deref()
    }
}
