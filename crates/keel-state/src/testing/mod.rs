//! Engines joined in memory, for testing the protocol and the network functions that run on it.

mod pair;

use std::collections::VecDeque;
use std::time::Duration;

use strum::{IntoStaticStr, VariantArray};

pub use self::pair::Pair;
use crate::{
    BurstFunction, Cause, Channel, Engine, Entry, Epoch, Event, Member, NodeId, Output, PacketRef, Reason,
    Record, Released, Settings, ShardId, Side, Store, Stores, Time, Transaction,
};

/// Far more than any test has in one exchange.
const MOST_MESSAGES: usize = 2_000_000;

/// Why a test's own network function drops a packet.
#[derive(Clone, Copy, Debug, IntoStaticStr, VariantArray)]
pub enum Refused {
    /// It cannot be read.
    Malformed,
    /// There is no room for its record.
    Full,
}

impl Reason for Refused {
    fn index(self) -> usize {
        self as usize
    }
}

/// A message on its way.
#[derive(Clone, Debug)]
pub struct Datagram {
    /// The sender's place in [`Network::engines`].
    pub from: usize,
    /// The receiver's.
    pub to: usize,
    /// What kind of traffic it is.
    pub channel: Channel,
    /// The message.
    pub bytes: Vec<u8>,
}

/// Some engines, a clock, and a network that delivers only when told to.
pub struct Network<F: BurstFunction> {
    /// Engine `n` is [`member`]`(n)`.
    pub engines: Vec<Engine<F>>,
    /// Messages sent and not yet delivered, oldest first.
    pub in_flight: VecDeque<Datagram>,
    /// Packets that have left, each with the engine that released it and the side it left by.
    pub emitted: Vec<(usize, Side, Vec<u8>)>,
    /// Reports that have been released, each with its shard.
    pub reports: Vec<(ShardId, Vec<u8>)>,
    /// Engines that neither run nor receive.
    pub down: Vec<usize>,
    /// Whether a test expects transactions to be refused. Any other fails if one is.
    pub may_refuse: bool,
    /// The time on every engine.
    pub now: Time,
    /// When each engine last had a round, or missed one by being down.
    /// Otherwise an engine is taken to have run throughout a long step of the clock.
    pub leaps_are_pauses: bool,
    ran_at: Vec<Time>,
    /// How many packets each has been given from the wire, and how many it has sent there.
    taken: Vec<u64>,
    transmitted: Vec<u64>,
    /// The engine that has had the last round, and so the one that has stopped if there was a panic.
    last_run: usize,
}

/// The member that engine `n` is.
pub fn member(n: usize) -> Member {
    Member { node: NodeId(n as u16), incarnation: 1 }
}

/// The first entry of a new shard, whose holders are these engines, the owner first.
pub fn first_entry(holders: &[usize]) -> Entry {
    let (owner, backups) = (member(holders[0]), holders[1..].iter().copied().map(member).collect());
    Entry {
        epoch: Epoch(1),
        owner,
        backups,
        past: Vec::new(),
        cause: Cause::Created,
        losses: 0,
        opens_at_ms: 0,
        rest_s: 0,
        awaits_kept: false,
        may_enlist: false,
        keeps_unlisted: false,
        policy: 0,
        sizing: None,
        worker: None,
        home: None,
    }
}

/// The entry that replaces `old` as a failover would, keeping every copy.
pub fn next_entry(old: &Entry, holders: &[usize]) -> Entry {
    let (epoch, past) = (old.epoch.next(), old.past_with_this_epoch(|_| false));
    Entry { epoch, past, cause: Cause::Move, sizing: old.sizing, worker: old.worker, ..first_entry(holders) }
}

struct Port<'a> {
    from: usize,
    in_flight: &'a mut VecDeque<Datagram>,
    emitted: &'a mut Vec<(usize, Side, Vec<u8>)>,
    reports: &'a mut Vec<(ShardId, Vec<u8>)>,
}

impl Output for Port<'_> {
    fn send(&mut self, to: Member, _: ShardId, channel: Channel, head: &[u8], body: &[u8]) {
        assert!(self.in_flight.len() < MOST_MESSAGES, "the engines' messages multiply without end");
        let bytes = [head, body].concat();
        self.in_flight.push_back(Datagram { from: self.from, to: to.node.index(), channel, bytes });
    }

    fn transmit(&mut self, packet: Released<'_>) {
        self.emitted.push((self.from, packet.side(), packet.bytes().to_vec()));
    }

    fn report(&mut self, shard: ShardId, report: &[u8]) {
        self.reports.push((shard, report.to_vec()));
    }
}

impl<F: BurstFunction> Network<F> {
    /// `nodes` engines that know no map yet.
    pub fn new(
        nodes: usize,
        settings: Settings,
        mut function: impl FnMut() -> F,
        stores: impl Stores<F::Record, F::Derived> + Clone + 'static,
    ) -> Self {
        let engine = |n| {
            let mut engine = Engine::new(member(n), settings, function(), stores.clone());
            engine.write_notes_in(crate::Formats::RUNTIME.newest);
            engine.park_for((0..nodes).map(|n| member(n).node).collect());
            engine
        };
        let engines = (0..nodes).map(engine).collect();
        Self {
            engines,
            in_flight: VecDeque::new(),
            emitted: Vec::new(),
            reports: Vec::new(),
            down: Vec::new(),
            may_refuse: false,
            now: Time::default(),
            leaps_are_pauses: false,
            ran_at: vec![Time::default(); nodes],
            taken: vec![0; nodes],
            transmitted: vec![0; nodes],
            last_run: 0,
        }
    }

    /// Has one engine adopt an entry.
    pub fn adopt(&mut self, n: usize, shard: ShardId, entry: &Entry) {
        self.round(n, |engine, now, _| engine.adopt(now, shard, entry));
    }

    /// Gives one engine a packet from the wire.
    pub fn inject(&mut self, n: usize, side: Side, packet: &[u8]) {
        self.inject_burst(n, [(side, packet)]);
    }

    /// The same for several in one round.
    pub fn inject_burst<'a>(
        &mut self,
        n: usize,
        packets: impl IntoIterator<Item = (Side, impl Into<PacketRef<'a>>)>,
    ) {
        let mut taken = 0;
        let packets = packets.into_iter().inspect(|_| taken += 1);
        self.round(n, |engine, now, port| engine.handle_packets(now, packets, port));
        self.taken[n] += taken;
    }

    /// The packets that are [unaccounted](Engine::unaccounted) for, in the engines that are not down.
    pub fn unaccounted(&self) -> u64 {
        let running = (0..self.engines.len()).filter(|n| !self.down.contains(n));
        running.map(|n| self.engines[n].unaccounted(self.taken[n], self.transmitted[n])).sum()
    }

    /// Delivers one message, which need not be in flight.
    pub fn deliver(&mut self, Datagram { from, to, bytes, .. }: &Datagram) {
        self.round(*to, |engine, now, port| engine.handle_datagram(now, member(*from), bytes, port));
    }

    /// Delivers messages, except those that `passes` rejects, until none is in flight.
    pub fn settle_with(&mut self, mut passes: impl FnMut(&Datagram) -> bool) {
        for _ in 0..MOST_MESSAGES {
            let Some(datagram) = self.in_flight.pop_front() else { return };
            if passes(&datagram) {
                self.deliver(&datagram);
            }
        }
        panic!("the engines never stop answering each other");
    }

    /// Delivers messages until none is in flight.
    pub fn settle(&mut self) {
        self.settle_with(|_| true);
    }

    /// Moves the clock on in one step, and gives every engine a round. That is an outage only for those that are [`down`](Self::down).
    pub fn advance(&mut self, duration: Duration) {
        self.now = self.now + duration;
        (0..self.engines.len()).for_each(|n| self.round(n, |_, _, _| {}));
    }

    /// Delivers messages and lets milliseconds pass, until no engine has work that cannot wait.
    pub fn finish_work(&mut self) {
        loop {
            self.settle();
            let soon = self.now + Duration::from_millis(1);
            let mut running = self.engines.iter().enumerate().filter(|(n, _)| !self.down.contains(n));
            match running.any(|(_, engine)| engine.deadline() <= soon) {
                true => self.advance(Duration::from_millis(1)),
                false => return,
            }
        }
    }

    fn round(&mut self, n: usize, input: impl FnOnce(&mut Engine<F>, Time, &mut Port<'_>)) {
        // A forged ticket can name any node. The real link drops what is for one that it does not know.
        let Some(ran_at) = self.ran_at.get_mut(n) else { return };
        let leap = self.now.since(std::mem::replace(ran_at, self.now));
        if self.down.contains(&n) {
            return;
        }
        if !self.leaps_are_pauses && leap.as_millis() > crate::time::GRACE_MS.into() {
            self.engines[n].assume_running(leap);
        }
        let emitted_before = self.emitted.len();
        let mut port = Port {
            from: n,
            in_flight: &mut self.in_flight,
            emitted: &mut self.emitted,
            reports: &mut self.reports,
        };
        self.last_run = n;
        let engine = &mut self.engines[n];
        engine.tick(self.now);
        input(engine, self.now, &mut port);
        engine.flush(self.now, &mut port);
        engine.poll_report().for_each(drop);
        self.transmitted[n] += (self.emitted.len() - emitted_before) as u64;
        let refused = engine.events().get(Event::TransactionsRefused);
        assert!(self.may_refuse || refused == 0, "a transaction was refused");
    }
}

/// The whole table that a transaction works on, for a checker. A network function must not act on what it reads here,
/// since such a read does not send the record to a new backup.
pub fn table_of<'a, R: Record, D>(state: &'a Transaction<'_, R, D>) -> &'a Store<R, D> {
    state.store
}
