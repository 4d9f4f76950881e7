//! A timer for developers, which charges a worker's time to the stages of its round. See `docs/dev/stages.md`.
//!
//! Without the feature `enabled`, which only `make stages` turns on, every call here compiles to nothing.

#[cfg(any(feature = "enabled", test))]
#[cfg_attr(not(feature = "enabled"), allow(dead_code))]
mod sampler;
#[cfg(any(feature = "enabled", test))]
#[cfg_attr(not(feature = "enabled"), allow(dead_code))]
mod timer;

use strum::{EnumCount, IntoStaticStr, VariantArray};

/// What a worker can be doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// Polling or sleeping between two rounds.
    Idle,
    /// Whatever a round does that has no stage of its own.
    Round,
    /// The system call that reads what routers sent.
    KernelFromRouters,
    /// Taking packets out of frames.
    Unwrap,
    /// Finding their shards.
    Steer,
    /// Handing them off, or parking them.
    HandOff,
    /// The system call that sends to another node.
    KernelToPeers,
    /// The system call that reads what other nodes sent.
    KernelFromPeers,
    /// Encrypting and decrypting.
    Cipher,
    /// Taking apart what other nodes sent.
    Sort,
    /// Obeying verdicts.
    Verdict,
    /// Parsing packets, and the checks that need no state.
    Classify,
    /// Looking up their records.
    Lookup,
    /// Choosing each packet's path.
    Dispatch,
    /// Running the network function on the fast path, logging its changes and holding its packets. One entry may be a run of them.
    FastPath,
    /// The same on the general path, for a packet that seems to have no record.
    Opening,
    /// The same for any other.
    General,
    /// Expiring records, and tending a backup's alarms.
    Expire,
    /// Sending records to a new backup, and indexing them there.
    Copy,
    /// Sealing batches, and queuing them and acknowledgements.
    Batch,
    /// Applying batches to a backup's records.
    Backup,
    /// Bringing its indexes, timers and derived state up to date.
    Settle,
    /// Releasing packets, and wrapping them for the wire.
    Release,
    /// The system call that sends to routers.
    KernelToRouters,
}

/// Time goes to its stage until it is dropped, and then to the stage before.
#[must_use = "the stage ends when this is dropped"]
pub struct Entered {
    #[cfg(feature = "enabled")]
    before: Stage,
}

impl Stage {
    /// Charges this thread's time to the stage, except while another is entered within it.
    #[inline(always)]
    pub fn enter(self) -> Entered {
        Entered {
            #[cfg(feature = "enabled")]
            before: sampler::enter(self),
        }
    }

    /// The same for just one call.
    #[inline(always)]
    pub fn time<T>(self, run: impl FnOnce() -> T) -> T {
        let _stage = self.enter();
        run()
    }
}

#[cfg(feature = "enabled")]
impl Drop for Entered {
    #[inline(always)]
    fn drop(&mut self) {
        sampler::switch_to(self.before);
    }
}

/// Call this after each round. Four times a second, or every `KEEL_STAGES_MS`, it writes the thread's timings and `counters` as one line of JSON, to a
/// file of the thread's own in the directory that `KEEL_STAGES` names.
#[inline(always)]
#[allow(unused_variables)]
pub fn end_round<C: Iterator<Item = (String, u64)>>(counters: impl FnOnce() -> C) {
    #[cfg(feature = "enabled")]
    timer::end_round(counters);
}
