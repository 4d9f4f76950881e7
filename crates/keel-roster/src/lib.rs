//! Which servers are to be etcd's members, and when one may start though the members change (rule 16).
//!
//! It has no sockets, clocks or disks, so `keel-model` checks the very decisions that the guard makes.

mod choice;
mod roster;
mod start;
mod succession;

pub use choice::{Server, State, Step, next_step};
pub use roster::{Change, Position, Roster, Rosters, Seat};
pub use start::{Answer, Disk, Objection, Return, objections, way_back};
pub use succession::{
    Estate, Estates, Stranger, Survey, choose_heir, heir_of, is_outdated, logs_left_to, may_claim, may_found,
};
