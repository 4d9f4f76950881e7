//! BGP on one connection, from the first OPEN on (RFC 4271, 8). It takes and gives bytes.

use std::collections::BTreeSet;
use std::time::Duration;

use ipnet::IpNet;
use keel_state::Time;

use super::message::{self, Fault, HOLD_TIME, Message, Peering, ROUTES_IN_UPDATE};

/// For the router's OPEN.
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    OpenSent,
    OpenConfirm,
    Established,
}

pub(super) struct Session {
    peering: Peering,
    stage: Stage,
    /// What has come, and has not been read.
    pub input: Vec<u8>,
    /// What the connection has not taken yet.
    pub output: Vec<u8>,
    /// It is zero if the router wants no keepalives.
    hold: Duration,
    heard_at: Time,
    keepalive_at: Time,
    announced: BTreeSet<IpNet>,
    /// Whether those are the node's routes, or none. It is unset while they must be compared again.
    announces: Option<bool>,
    /// The router has asked for all of them again.
    owes_all: bool,
    /// It has not yet been told that it has them all.
    owes_end: bool,
}

impl Session {
    pub fn new(now: Time, peering: Peering) -> Self {
        Self {
            peering,
            stage: Stage::OpenSent,
            input: Vec::new(),
            output: peering.open(),
            hold: OPEN_TIMEOUT,
            heard_at: now,
            keepalive_at: now,
            announced: BTreeSet::new(),
            announces: None,
            owes_all: false,
            owes_end: true,
        }
    }

    pub fn is_established(&self) -> bool {
        self.stage == Stage::Established
    }

    pub fn note_new_routes(&mut self) {
        self.announces = None;
    }

    pub fn hasten_keepalive(&mut self, now: Time) {
        self.keepalive_at = now;
    }

    /// Reads its input, and brings the router to these routes, or to none. An error says why the session has ended.
    pub fn run(&mut self, now: Time, routes: Option<&BTreeSet<IpNet>>) -> Result<(), String> {
        let (input, mut read) = (std::mem::take(&mut self.input), 0);
        while let Some((message, len)) = message::parse(&input[read..]).map_err(|it| self.notify(it))? {
            (read, self.heard_at) = (read + len, now);
            self.take(message)?;
        }
        self.input = input[read..].to_vec();
        if !self.hold.is_zero() && now.since(self.heard_at) > self.hold {
            return Err(self.notify(Fault([4, 0], "it has stopped answering with a TTL of 255".into())));
        }
        // Nothing is added while anything waits, so a router that does not read costs no memory.
        if self.stage != Stage::OpenSent && self.output.is_empty() {
            if now >= self.keepalive_at {
                self.keepalive_at = if self.hold.is_zero() { Time::NEVER } else { now + self.hold / 3 };
                self.output = message::keepalive();
            }
            if self.is_established() && self.announces != Some(routes.is_some()) {
                self.announces = Some(routes.is_some());
                self.update(routes.unwrap_or(&BTreeSet::new()));
            }
        }
        Ok(())
    }

    fn take(&mut self, message: Message<'_>) -> Result<(), String> {
        match (self.stage, message) {
            (_, Message::Notification(codes)) => return Err(message::meaning(codes)),
            (Stage::OpenSent, Message::Open(open)) => {
                self.hold = HOLD_TIME.min(self.peering.accept(open).map_err(|it| self.notify(it))?);
                self.stage = Stage::OpenConfirm;
            }
            (Stage::OpenConfirm, Message::Keepalive) => self.stage = Stage::Established,
            (Stage::Established, Message::Keepalive | Message::Update) => {}
            (Stage::Established, Message::RouteRefresh) => (self.announces, self.owes_all) = (None, true),
            _ => return Err(self.notify(Fault([5, 0], "it has sent a message out of turn".into()))),
        }
        Ok(())
    }

    /// New routes go first, so that no address is without one when a prefix is split or joined.
    fn update(&mut self, routes: &BTreeSet<IpNet>) {
        let owes_all = std::mem::take(&mut self.owes_all);
        let new =
            Vec::from_iter(routes.iter().copied().filter(|it| owes_all || !self.announced.contains(it)));
        let old = Vec::from_iter(self.announced.difference(routes).copied());
        self.output.extend(new.chunks(ROUTES_IN_UPDATE).flat_map(|it| self.peering.announcement(it)));
        self.output.extend(old.chunks(ROUTES_IN_UPDATE).flat_map(|it| self.peering.withdrawal(it)));
        if std::mem::take(&mut self.owes_end) {
            self.output.extend(self.peering.withdrawal(&[]));
        }
        self.announced.clone_from(routes);
    }

    fn notify(&mut self, Fault(codes, words): Fault) -> String {
        self.output.extend(message::notification(codes));
        words
    }
}
