//! Reads datagrams with the time at which they came. That is long before they are read if the node has been paused.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::process::calendar_ms;

const RECEIVE_BUFFER: usize = 8 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(super) fn bind(address: SocketAddr) -> io::Result<std::net::UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER)?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

pub(super) struct Arrivals<'a> {
    socket: &'a UdpSocket,
    /// Nothing has waited since before this, whatever a step of the calendar makes of its stamp.
    empty_at: Instant,
}

impl<'a> Arrivals<'a> {
    pub fn at(socket: &'a UdpSocket) -> Self {
        Self { socket, empty_at: Instant::now() }
    }

    /// A datagram's length, its sender, and when it came by the calendar.
    pub async fn next(&mut self, buffer: &mut [u8]) -> (usize, SocketAddr, u64) {
        loop {
            // A flood must leave the lanes their turns.
            tokio::task::consume_budget().await;
            let looked_at = Instant::now();
            match read(self.socket, buffer) {
                Ok((len, sender, stamp_ms)) => {
                    let (now_ms, longest_ms) = (calendar_ms(), self.empty_at.elapsed().as_millis() as u64);
                    return (len, sender, stamp_ms.clamp(now_ms.saturating_sub(longest_ms), now_ms));
                }
                Err(_) => self.empty_at = looked_at,
            }
            _ = timeout(LOOK_EVERY, self.socket.peek_sender()).await;
        }
    }
}

fn read(socket: &UdpSocket, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr, u64)> {
    let (mut parts, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let datagram =
        recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::empty())?;
    let stamp_ms = datagram.cmsgs()?.find_map(|it| match it {
        ControlMessageOwned::ScmTimestampns(time) => Some(Duration::from(time).as_millis() as u64),
        _ => None,
    });
    let address = |it: SockaddrStorage| {
        it.as_sockaddr_in().map(|&it| it.into()).or(it.as_sockaddr_in6().map(|&it| it.into()))
    };
    let sender = datagram.address.and_then(address).ok_or(ErrorKind::InvalidData)?;
    Ok((datagram.bytes, sender, stamp_ms.unwrap_or(u64::MAX)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_datagram_has_the_time_at_which_it_came_however_late_it_is_read() {
        let socket = UdpSocket::from_std(bind(([127, 0, 0, 1], 0).into()).unwrap()).unwrap();
        let (mut arrivals, address) = (Arrivals::at(&socket), socket.local_addr().unwrap());
        // The kernel begins to stamp datagrams a little after it is asked to.
        tokio::time::sleep(Duration::from_millis(100)).await;
        socket.send_to(b"stop", address).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1000)).await;
        let (len, sender, came_ms) = arrivals.next(&mut [0; 9]).await;
        assert_eq!((len, sender), (4, address));
        assert!(calendar_ms() - came_ms >= 500);
    }
}
