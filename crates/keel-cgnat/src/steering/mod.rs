//! `direct` steering: gives the routers a route to each shard's owner, which saves the hand-off.
//!
//! No promise rests on it. A packet that follows a stale route is handed off like any other, and the routers
//! use a route only while their BFD with its node is up. `docs/start/steering.md` has their configuration.
//!
//! | Packets | Are steered by | Which runs |
//! |---|---|---|
//! | from outside | `announcer`, through `bird` | in each node |
//! | from inside | `agent`, through `marks` and `rules` | on each inside router |

mod agent;
mod announcer;
mod bird;
mod marks;
mod rules;

pub use self::agent::Steer;
pub(crate) use self::announcer::Announcer;
pub(crate) use self::bird::Routes;
