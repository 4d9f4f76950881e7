//! Packets as bytes: reading them, rewriting them, and the small protocols that a wire needs.
//!
//! Nothing here reads a clock or opens a socket, and no packet can make it panic. Only making a packet allocates.

pub mod arp;
pub mod bfd;
pub mod checksum;
mod endpoint;
pub mod ethernet;
pub mod fragment;
mod headers;
mod icmp;
pub mod icmp_error;
pub mod ip;
pub mod ipv4;
pub mod ipv6;
pub mod label;
pub mod nat64;
pub mod ndp;
mod ordinary;
mod refusal;
mod resegment;
mod rewrite;
pub mod rss;
pub mod softwire;
pub mod tcp;
pub mod udp;
pub mod vxlan;

pub use endpoint::Endpoint;
pub use headers::{Headers, Protocol, Transport, UnknownProtocol};
pub use ordinary::Ordinary;
pub use refusal::Refusal;
pub use resegment::Segmented;
pub use rewrite::{End, Rewrite};

/// An Ethernet address.
pub type Mac = [u8; 6];
