//! The kernel's own addresses, and its interfaces' counters.

use std::fs::File;
use std::io::{self, Seek};
use std::net::Ipv4Addr;

/// Every IPv4 address of the calling thread's network namespace, with the name of its interface.
pub fn host_addresses() -> io::Result<Vec<(String, Ipv4Addr)>> {
    let entries = nix::ifaddrs::getifaddrs()?;
    Ok(entries
        .filter_map(|entry| Some((entry.interface_name, entry.address?.as_sockaddr_in()?.ip())))
        .collect())
}

/// The counters of a network namespace's interfaces, for a thread that must not wait.
///
/// The kernel takes no lock for them that can be held for long, as it may for netlink or sysfs. The file stays open, because to open
/// any takes tens of milliseconds while another thread makes the process's table of descriptors grow.
pub struct InterfaceCounters(File);

impl InterfaceCounters {
    /// Those of the calling thread's namespace.
    pub fn open() -> io::Result<Self> {
        File::open("/proc/thread-self/net/dev").map(Self)
    }

    /// The bytes and packets that the named interfaces have received, and then those that they have sent. With no name, that is of all but the loopback.
    pub fn totals(&mut self, names: &[String]) -> io::Result<[u64; 4]> {
        self.0.rewind()?;
        Ok(totals_in(&io::read_to_string(&self.0)?, names))
    }
}

fn totals_in(table: &str, names: &[String]) -> [u64; 4] {
    let is_wanted =
        |name: &str| if names.is_empty() { name != "lo" } else { names.iter().any(|it| it == name) };
    let rows =
        table.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| is_wanted(name.trim()));
    let mut totals = [0; 4];
    for (_, figures) in rows {
        for (total, column) in totals.iter_mut().zip([0, 1, 8, 9]) {
            *total += figures.split_whitespace().nth(column).and_then(|it| it.parse().ok()).unwrap_or(0);
        }
    }
    totals
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_that_stay_open_go_on_counting() {
        let (mut counters, loopback) = (InterfaceCounters::open().unwrap(), ["lo".to_owned()]);
        let before = counters.totals(&loopback).unwrap();
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.send_to(&[0; 1000], socket.local_addr().unwrap()).unwrap();
        assert!(counters.totals(&loopback).unwrap()[2] > before[2] + 1000);
    }

    #[test]
    fn totals_are_of_the_named_interfaces_or_of_all_but_the_loopback() {
        let table = "Inter-|   Receive  |  Transmit\n face |bytes packets\n    lo: 9 9 0 0 0 0 0 0 9 9 0\n  \
                     eth0: 1 2 0 0 0 0 0 0 3 4 0\n  eth1:10 20 0 0 0 0 0 0 30 40 0\n";
        assert_eq!(totals_in(table, &["eth1".into(), "eth1".into()]), [10, 20, 30, 40]);
        assert_eq!(totals_in(table, &[]), [11, 22, 33, 44]);
    }
}
