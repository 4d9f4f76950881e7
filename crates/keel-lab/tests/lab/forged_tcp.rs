//! An attacker who knows a connection's addresses and ports, but not its numbers, gets nothing in.

use std::fs;
use std::net::SocketAddrV4;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etherparse::{TcpHeader, TcpOptionElement};
use keel_lab::addresses::Side;
use keel_lab::system::wait;

use crate::support::packets::{Captured, Forger, Sniffer, tcp_packet};
use crate::support::sockets::TcpFlow;
use crate::support::{QUIET, TestLab, server, subscriber};

/// Clear of any slack that a tracker allows at the edges of a window.
const MARGIN: u32 = 1 << 18;
/// The least, first and largest size of the client's receive buffer. With Linux's first size, 128 KB, the window would depend on
/// how fast the test runs, and on how many segments happen to arrive together at the start.
const RECEIVE_BUFFER: &str = "4096 524288 6291456";

#[test]
fn window_checks_are_as_strict_after_a_takeover_as_before() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let (inside, remote) = (subscriber(1, 5000), server(1, 443));
    lab.host(Side::Inside).enter(|| Ok(fs::write("/proc/sys/net/ipv4/tcp_rmem", RECEIVE_BUFFER)?))?;
    let mut view = ServerView::new(Sniffer::new(&lab.host(Side::Outside))?);
    let flow = TcpFlow::open(&lab, inside, remote)?;
    view.grow_window(&flow)?;
    attack(&lab, remote, flow.external, &view).context("before the takeover")?;

    // No real packet passes between the takeover and the attack, so the new owner has nothing to learn from.
    view.grow_window(&flow)?;
    // A stall of the machine may just have caused a failover, and the kill must not take the only copy.
    let owner = wait::until("the flow's owner", || lab.owner_of(inside))?;
    lab.cluster().wait_until_protected()?;
    lab.cluster().kill(owner)?;
    lab.cluster().wait_until_protected_without(owner)?;
    attack(&lab, remote, flow.external, &view).context("after the takeover")?;
    flow.exchange()
}

/// The connection's numbers, from what the client has sent.
struct ServerView {
    sniffer: Sniffer,
    window_scale: u8,
    client_next: u32,
    server_next: u32,
    window: u32,
}

impl ServerView {
    fn new(sniffer: Sniffer) -> Self {
        Self { sniffer, window_scale: 0, client_next: 0, server_next: 0, window: 0 }
    }

    /// Sends data until the client's window is one that only a tracker that knows its scale can follow.
    fn grow_window(&mut self, flow: &TcpFlow) -> Result<()> {
        for _ in 0..64 {
            flow.exchange()?;
            self.catch_up();
        }
        // The last acknowledgement may be a delayed one.
        wait::sleep(QUIET)?;
        self.catch_up();
        ensure!(self.window > 90_000, "the client's window grew to only {} bytes", self.window);
        Ok(())
    }

    fn catch_up(&mut self) {
        for Captured { tcp, payload, .. } in self.sniffer.take() {
            let Some(header) = tcp else { continue };
            for option in header.options_iterator() {
                if let Ok(TcpOptionElement::WindowScale(scale)) = option {
                    self.window_scale = scale;
                }
            }
            self.client_next = header.sequence_number.wrapping_add(payload.len() as u32);
            self.server_next = header.acknowledgment_number;
            self.window = u32::from(header.window_size) << self.window_scale;
        }
    }
}

fn attack(lab: &TestLab, remote: SocketAddrV4, external: SocketAddrV4, view: &ServerView) -> Result<()> {
    let segment = |sequence_offset: u32, ack_offset: u32, rst| {
        let sequence = view.server_next.wrapping_add(sequence_offset);
        let mut header = TcpHeader::new(remote.port(), external.port(), sequence, 64);
        (header.ack, header.acknowledgment_number) = (true, view.client_next.wrapping_add(ack_offset));
        header.rst = rst;
        header
    };
    let outside_window = [view.window + MARGIN, 1 << 30, (1u32 << 24).wrapping_neg()];
    let mut forgeries = vec![(segment(0, 1 << 24, false), &b"acknowledges what was never sent"[..])];
    for offset in outside_window {
        forgeries.push((segment(offset, 0, false), b"outside the window"));
        forgeries.push((segment(offset, 0, true), b""));
    }
    // Harmless, and made just like the others. It shows that a forgery which Keel accepts would be seen.
    let control = (segment(view.window * 3 / 4, 0, false), &b""[..]);

    let (forger, sniffer) = (Forger::new(&lab.host(Side::Outside))?, Sniffer::new(&lab.host(Side::Inside))?);
    let mut arrived = Vec::new();
    let has_arrived = |arrived: &[TcpHeader], header: &TcpHeader| {
        let numbers = |header: &TcpHeader| (header.sequence_number, header.acknowledgment_number, header.rst);
        arrived.iter().any(|other| numbers(other) == numbers(header))
    };
    wait::until("the segment inside the window to get in", || {
        for (header, payload) in forgeries.iter().chain([&control]) {
            forger.send(&tcp_packet(*remote.ip(), *external.ip(), header.clone(), payload)?)?;
        }
        wait::sleep(Duration::from_millis(100))?;
        arrived.extend(sniffer.take().into_iter().filter_map(|packet| packet.tcp));
        ensure!(has_arrived(&arrived, &control.0), "it has not arrived");
        Ok(())
    })?;
    wait::sleep(QUIET)?;
    arrived.extend(sniffer.take().into_iter().filter_map(|packet| packet.tcp));
    for (header, _) in &forgeries {
        let offset = header.sequence_number.wrapping_sub(view.server_next).cast_signed();
        ensure!(
            !has_arrived(&arrived, header),
            "got in, {offset} bytes into a window of {}: {header:?}",
            view.window
        );
    }
    Ok(())
}
