//! The cluster's map and members, kept in etcd.
//!
//! A client that is given several endpoints goes on using a dead one, and a dead member is just what a
//! failover has to expect. So there is one client for each member, and every request goes to all of them. That
//! is safe because every write is conditional on what it replaces.

mod client;
mod error;
mod follow;
mod layout;
mod tls;
mod writes;

pub use client::Etcd;
pub use error::Error;
pub use follow::Update;
pub use layout::{Charter, Contents, Unreadable};
pub use tls::Tls;
