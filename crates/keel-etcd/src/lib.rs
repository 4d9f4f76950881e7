//! The cluster's map and members, kept in etcd.
//!
//! A client that is given several endpoints goes on using a dead one, and a dead member is just what a
//! failover has to expect. So there is one client for each member, and a request goes to all of them. That
//! is safe because every write is conditional on what it replaces. Only a node's proposals, which come in bursts, are sent more sparingly.
//!
//! Whatever answers at a member's address is not believed blindly. It must belong with the other members,
//! and its etcd must be the one that an operator [confirmed](Contents::is_confirmed), and not a restored or new one.

mod census;
mod changes;
mod client;
mod compression;
mod drains;
mod error;
mod follow;
mod forgotten;
mod health;
mod history;
mod http;
mod identity;
mod layout;
mod leadership;
mod marks;
mod membership;
mod migration;
mod proposals;
mod readers;
mod relay;
mod sealed;
mod succession;
mod tls;
mod writes;

pub use census::Census;
pub use changes::{LocalMember, RaftStatus, server_in};
pub use client::Etcd;
pub use compression::{MOST_POLICY_BYTES, MOST_POLICY_TEXT, stored_policy};
pub use error::Error;
pub use follow::Update;
pub use forgotten::{Copied, Forgotten, Roll};
pub use layout::{Applied, ClusterSpec, Contents, Sources, Unreadable};
pub use leadership::Peer;
pub use marks::LAYOUT;
pub use membership::{Listed, Membership};
pub use migration::{Advance, Migration, OLDEST_FORMAT, can_migrate};
pub use readers::serve_reader;
pub use relay::{End, Relay};
pub use sealed::{Caller, ROUTER_PURPOSE, SealedStream};
pub use succession::{Succeeded, Succession};
pub use tls::Tls;
