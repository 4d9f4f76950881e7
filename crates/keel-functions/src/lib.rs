//! NAT44 and a stateful firewall, as a network function on the state layer.
//!
//! The only replicated state is one [`Flow`] for each flow. Which ports are taken, whose each block is and how
//! many flows a subscriber has all follow from those, in an [`Occupancy`] that each copy keeps for itself.
//!
//! | To learn | Read |
//! |---|---|
//! | what happens to a packet | `middlebox`, then `firewall`, `nat` and `tcp` |
//! | what is remembered | `flow`, `occupancy` |
//! | what an operator can set, and which shard a packet belongs to | `settings`, `plan` |

mod drop_reason;
mod firewall;
mod flow;
mod middlebox;
mod nat;
mod occupancy;
mod plan;
mod ranges;
mod settings;
mod tcp;

pub use drop_reason::DropReason;
pub use firewall::{Action, Direction, Rule};
pub use flow::Flow;
pub use keel_packet::Protocol;
pub use middlebox::{Middlebox, Parsed};
pub use occupancy::Occupancy;
pub use plan::{Plan, SettingsError};
pub use ranges::{AddressRange, PortRange};
pub use settings::{
    FirewallSettings, FlowSettings, Mapping, NatSettings, Settings, SubscriberSettings, Timeouts,
};
