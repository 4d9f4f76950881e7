//! What it takes for etcd's members to follow the live servers. `keel-roster` has the decisions, and this finds out what they
//! need to be told, and carries them out.

pub(super) mod attendant;
mod mended_paths;
mod own_disk;
mod peers;
mod refounding;
mod report;
mod rosters;
mod scratch;
pub(super) mod supervisor;

pub(super) use self::peers::ChangingPeers;
pub(crate) use self::report::is_attended;
