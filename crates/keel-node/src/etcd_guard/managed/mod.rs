//! What it takes for etcd's members to follow the live servers. `keel-roster` has the decisions, and this finds out what they
//! need to be told, and carries them out.

pub(super) mod attendant;
mod mended_paths;
mod own_disk;
mod peers;
mod report;
mod rosters;
mod standstill;
pub(super) mod supervisor;
mod word;

pub(super) use self::peers::ChangingPeers;
pub(crate) use self::report::is_attended;
pub(crate) use self::standstill::Survey;
pub(crate) use self::word::Word;
