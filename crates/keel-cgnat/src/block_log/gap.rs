//! Why the log may not have the whole answer.

use jiff::Timestamp;
use keel_state::ShardId;

/// Why the log does not prove who had a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Gap {
    /// Part of the time is yet to come.
    #[error("that time has not passed yet")]
    Future,
    /// No checkpoint was found at all.
    #[error(
        "no log of that address was found for that time: it had not begun, was deleted, or is on a disk that was not searched"
    )]
    NoLog,
    /// Nor was any of this shard, in a search by subscriber.
    #[error(
        "the subscriber may have been in shard {0}, whose log was not found for that time: it had not begun, was deleted, or is on a disk that was not searched"
    )]
    #[strum(serialize = "no_log")]
    NoLogOf(ShardId),
    /// So many shards were found, and nothing shows that there were no more.
    #[error(
        "the subscriber may have been in a shard after the {0} that were found, since logs from before format 15 do not say how many there were: give the `cluster.shards` of that time with --shards"
    )]
    #[strum(serialize = "no_log")]
    Uncounted(u16),
    /// The last checkpoint is of this earlier time.
    #[error("the log that was found ends at {0}")]
    Ends(Timestamp),
    /// The log began at this later time.
    #[error("the shard's log began at {0}, when the cluster was created or the shard had lost its state")]
    Begins(Timestamp),
    /// It does not reach back far enough to show a block that was assigned earlier.
    #[error(
        "the log of the two hours before that time was not found, and a block is mentioned only once an hour"
    )]
    NoHistory,
    /// Blocks may have gone unmentioned until this time.
    #[error("the hourly events were held up until {0}, because the disks or the shard had stopped")]
    Overdue(Timestamp),
    /// The time was logged twice or not at all, or the answer depends on which calendar was right.
    #[error(
        "the nodes' calendars made a step or disagree, so it is not certain which events are of that time"
    )]
    Calendar,
    /// So many numbers were not read.
    #[error("{0} of the shard's events around that time were not found")]
    Missing(u64),
}
