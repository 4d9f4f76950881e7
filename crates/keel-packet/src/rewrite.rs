//! Changes to a packet in place, which keep its checksums right without reading its payload.

use std::hint::select_unpredictable;
use std::net::SocketAddrV4;

use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, IntoBytes, KnownLayout};

use crate::checksum::Sum;
use crate::{Headers, Protocol, icmp, ipv4, tcp, udp};

/// An IPv4 packet that is being forwarded.
pub struct Rewrite<'a> {
    ip: &'a mut ipv4::Header,
    protocol: Protocol,
    transport: &'a mut [u8],
}

/// One of a packet's two addresses, with its port.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// Where it comes from.
    Source,
    /// Where it goes.
    Destination,
}

impl End {
    #[inline]
    fn pick<T>(self, source: T, destination: T) -> T {
        select_unpredictable(self == Self::Source, source, destination)
    }
}

impl<'a> Rewrite<'a> {
    /// Opens a packet for changes.
    ///
    /// # Panics
    /// This and the other methods may panic if `headers` were read from some other packet.
    #[inline(always)]
    pub fn new(headers: &Headers, packet: &'a mut [u8]) -> Self {
        let (ip, transport) = packet.split_at_mut(headers.transport_offset.into());
        Self { ip: view(ip), protocol: headers.protocol(), transport }
    }

    /// Counts one hop.
    #[inline]
    pub fn decrement_ttl(&mut self) {
        self.ip.checksum = self.count_hop().applied_to(self.ip.checksum);
    }

    /// Counts one hop and changes one end, which is less work than the one and then the other. It does not branch on the end.
    #[inline(always)]
    pub fn decrement_ttl_and_set(&mut self, end: End, new: SocketAddrV4) {
        let hop = self.count_hop();
        self.set(end, new, hop);
    }

    /// Changes the source address and port. In an ICMP echo, the port of the end that asks is the identifier, and the other has none.
    #[inline]
    pub fn set_source(&mut self, source: SocketAddrV4) {
        self.set(End::Source, source, Sum::default());
    }

    /// Changes the destination address and port. In an ICMP echo, the port of the end that asks is the identifier, and the other has none.
    #[inline]
    pub fn set_destination(&mut self, destination: SocketAddrV4) {
        self.set(End::Destination, destination, Sum::default());
    }

    /// Returns what the IP header's sum gains.
    #[inline(always)]
    fn count_hop(&mut self) -> Sum {
        if self.ip.ttl == 0 {
            std::hint::cold_path();
            return Sum::change([0, 0], [0, 0]);
        }
        self.ip.ttl -= 1;
        Sum::change([1, 0], [0, 0])
    }

    /// `gained` is what other changes have added to the IP header's sum since its checksum was last right.
    #[inline(always)]
    fn set(&mut self, end: End, new: SocketAddrV4, gained: Sum) {
        let field = end.pick(&mut self.ip.source, &mut self.ip.destination);
        let address = Sum::change(std::mem::replace(field, new.ip().octets()), new.ip().octets());
        self.ip.checksum = (address + gained).applied_to(self.ip.checksum);
        match self.protocol {
            Protocol::Tcp => {
                let tcp: &mut tcp::Header = view(self.transport);
                let port = replace(end.pick(&mut tcp.source_port, &mut tcp.destination_port), new.port());
                tcp.checksum = (address + port).applied_to(tcp.checksum);
            }
            Protocol::Udp => {
                let udp: &mut udp::Header = view(self.transport);
                let port = replace(end.pick(&mut udp.source_port, &mut udp.destination_port), new.port());
                if udp.checksum != udp::NO_CHECKSUM {
                    udp.set_checksum((address + port).applied_to(udp.checksum));
                }
            }
            Protocol::Icmp => {
                // ICMP has no pseudo-header, so the address does not count.
                let echo: &mut icmp::Echo = view(self.transport);
                if echo.is_request() != (end == End::Source) {
                    return;
                }
                echo.checksum = replace(&mut echo.identifier, new.port()).applied_to(echo.checksum);
                // A reply that is all zeros is valid only with all ones here, and any other with either.
                if echo.checksum == [0; 2] && new.port() == 0 {
                    echo.checksum = [0xff; 2];
                }
            }
            Protocol::Gre | Protocol::Esp | Protocol::SixInFour => {}
        }
    }
}

/// Changes one port of what follows an IP header, and adds that to its checksum, with what else has been `gained`. All but
/// its first eight bytes may be missing.
#[inline(always)]
pub(crate) fn set_port(transport: &mut [u8], protocol: Protocol, end: End, port: u16, gained: Sum) {
    let (port_at, checksum_at) = match protocol {
        Protocol::Tcp => (end.pick(0, 2), 16),
        Protocol::Udp => (end.pick(0, 2), 6),
        Protocol::Icmp => (4, 2),
        Protocol::Gre | Protocol::Esp | Protocol::SixInFour => return,
    };
    let change = gained + replace(view(&mut transport[port_at..]), port);
    if let Some(checksum) = transport.get_mut(checksum_at..).and_then(<[u8]>::first_chunk_mut) {
        *checksum = match protocol {
            Protocol::Udp if *checksum == udp::NO_CHECKSUM => udp::NO_CHECKSUM,
            Protocol::Udp => udp::as_sent(change.applied_to(*checksum)),
            _ => change.applied_to(*checksum),
        };
    }
}

#[inline]
fn view<H: FromBytes + IntoBytes + KnownLayout>(bytes: &mut [u8]) -> &mut H {
    let Ok((header, _)) = H::mut_from_prefix(bytes) else { panic!("the headers are not this packet's") };
    header
}

#[inline]
fn replace(port: &mut U16, new: u16) -> Sum {
    Sum::change(std::mem::replace(port, new.into()).to_bytes(), new.to_be_bytes())
}
