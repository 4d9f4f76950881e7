//! Which servers are to be etcd's members, and when one may start though the members change (rule 16).
//!
//! It has no sockets, clocks or disks, so `keel-model` checks the very decisions that the guard makes.

mod choice;
mod roster;
mod start;

pub use choice::{Server, State, Step, next_step};
pub use roster::{Change, Position, Roster, Rosters, Seat};
pub use start::{Answer, Disk, Objection, Return, Vouchable, objections, vouchable, way_back};
