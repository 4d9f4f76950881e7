//! How much of the possible a search covers.

/// A cluster to start from, and how much may happen to it.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Nodes in the cluster. The shard belongs on node 0, so any other owner will want to hand it over.
    pub nodes: usize,
    /// Copies that the reconcilers aim for.
    pub copies: usize,
    /// The zone of each node. If there are none, each node is a zone by itself.
    pub zones: &'static [&'static str],
    /// The nodes that start with a complete copy, the owner first.
    pub holders: &'static [usize],
    /// The bound on the retained log, and on the unacknowledged log too.
    pub log_bytes: usize,
    /// Whether a node that was replaced may learn of it, and catch up as a kept copy. If not, it does so only when the
    /// search tries a recovery from each state. That leaves a tenth of the states, for a search with a larger budget.
    pub kept_copies_wake: bool,
    /// Whether an owner may enlist a kept copy. That too multiplies the states.
    pub enlists: bool,
    /// Whether it may enlist a node that the entry does not list.
    pub enlists_any: bool,
    /// Such a node, if one has been enlisted and filled before the search begins. Whatever was proposed before that may still land.
    pub first_enlisted: Option<usize>,
    /// A node at which every packet arrives, and is parked unless that node owns the shard. Otherwise they arrive at an owner.
    pub parks_at: Option<usize>,
    /// How many records the tables hold: at first, in the resize that has just begun, and by the reconcilers' policy. Without
    /// these, their size never changes.
    pub sizes: Option<[u32; 3]>,
    /// How often each thing may happen.
    pub budget: Budget,
    /// A broken assumption, to show that the search can fail.
    pub sabotage: Option<Sabotage>,
}

/// The most that one run may contain. Delays, pauses and wrong suspicions are free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Packets, each of which either changes the flow or only reads it.
    pub packets: u8,
    /// Changes of the map.
    pub rewrites: u8,
    /// Crashes, each followed by a start with no state.
    pub restarts: u8,
    /// Messages that are lost, repeated, or overtake others on their link.
    pub mishaps: u8,
    /// Retransmission timers that run out.
    pub timeouts: u8,
}

/// A way for the surroundings to break what the protocol relies on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// The map's store swaps without comparing (rule 6).
    IgnoreCompare,
    /// A backup acknowledges what it has not applied (rule 3).
    AcknowledgeEarly,
}
