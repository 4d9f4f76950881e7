//! The gateway for FTP: what it makes of the commands that a subscriber sends. Nothing here changes a packet.

pub(crate) mod argument;
pub(crate) mod data_ports;
pub(crate) mod records;
pub(crate) mod stream;

/// Where servers take commands.
pub(crate) const CONTROL_PORT: u16 = 21;
/// Where they usually call from.
pub(crate) const DATA_PORT: u16 = 20;
