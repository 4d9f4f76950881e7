//! `[[subscribers.classes.deterministic]]` and `[[nat.one_to_one]]`, as written.

use serde::{Deserialize, Serialize};

use crate::AddressRange;

/// Deterministic NAT (RFC 7422) for consecutive subscribers. They fill one external address after another, each with the next range of ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PortLayout {
    /// The subscribers. Those that are not in the class keep their places.
    pub inside: AddressRange,
    /// Their addresses.
    pub external: AddressRange,
    /// By default, as few as will do.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subscribers_per_address: Option<u32>,
    /// Of the first subscriber on each address. By default it is 1024.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_port: Option<u16>,
    /// How many each subscriber has. By default, as many as fit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ports: Option<u32>,
}

/// Subscribers that each have an external address to themselves, with all its ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OneToOne {
    /// One address or more.
    pub external: AddressRange,
    /// As many subscribers, in the same order.
    pub inside: AddressRange,
}
