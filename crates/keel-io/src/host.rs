//! The kernel's own addresses.

use std::io;
use std::net::Ipv4Addr;

/// Every IPv4 address of the calling thread's network namespace, with the name of its interface.
pub fn host_addresses() -> io::Result<Vec<(String, Ipv4Addr)>> {
    let entries = nix::ifaddrs::getifaddrs()?;
    Ok(entries
        .filter_map(|entry| Some((entry.interface_name, entry.address?.as_sockaddr_in()?.ip())))
        .collect())
}
