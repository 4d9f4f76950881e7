//! Packets that must not pass, each for its own reason, and bytes that must not crash anything.

use etherparse::{IpNumber, Ipv4Header, PacketBuilder};
use keel_functions::DropReason::*;
use keel_state::Side;
use proptest::prelude::*;

use crate::rig::{Connection, Rig};
use crate::wire::{CLIENT, SERVER, Tcp, edit_ip, ping, udp};

fn flipped(mut packet: Vec<u8>, at: usize, bits: u8) -> Vec<u8> {
    packet[at] ^= bits;
    packet
}

#[test]
fn malformed_and_unsupported_packets() {
    let (datagram, syn) = (udp(CLIENT, SERVER), Tcp::syn(0).data(1).between(CLIENT, SERVER));
    let mut syn_fin = Tcp::syn(0);
    syn_fin.header.fin = true;
    let mut unreachable = Vec::new();
    let builder = PacketBuilder::ipv4(CLIENT.ip().octets(), SERVER.ip().octets(), 64);
    builder.icmpv4_raw(3, 3, [0; 4]).write(&mut unreachable, &datagram).unwrap();
    let mut rig = Rig::new("");
    for (packet, reason) in [
        (datagram[..19].to_vec(), MalformedTruncated),
        (edit_ip(&syn[..39], |_| {}), MalformedTruncated),
        (flipped(datagram.clone(), 0, 0x20), MalformedVersion),
        (datagram[..30].to_vec(), MalformedLength),
        (edit_ip(&datagram[..30], |_| {}), MalformedLength),
        (flipped(datagram.clone(), 10, 1), MalformedIpChecksum),
        (edit_ip(&datagram, |ip| ip.options = [7, 9, 0, 0].into()), MalformedIpOptions),
        (edit_ip(&datagram, |ip| ip.options = [1, 131, 3, 4].into()), SourceRoute),
        (syn_fin.between(CLIENT, SERVER), MalformedTcpFlags),
        (Tcp::at(0).between(CLIENT, SERVER), MalformedTcpFlags),
        (Tcp::fin(0).between(CLIENT, SERVER), MalformedTcpFlags),
        (flipped(syn.clone(), 40, 1), MalformedTcpChecksum),
        (edit_ip(&datagram, |ip| ip.more_fragments = true), MalformedLength),
        (edit_ip(&datagram, |ip| ip.fragment_offset = 8191.try_into().unwrap()), MalformedLength),
        (unreachable, BadIcmpError),
        (edit_ip(&datagram, |ip| ip.protocol = IpNumber::SCTP), UnsupportedProtocol),
        (edit_ip(&datagram, |ip| ip.time_to_live = 1), TtlExpired),
    ] {
        assert_eq!(rig.send(Side::Inside, &packet), Err(reason));
    }
    assert_eq!(rig.records(), []);
}

#[test]
fn addresses_on_the_wrong_side() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    assert_eq!(rig.outbound(&udp(SERVER, SERVER)), Err(NotASubscriber));
    assert_eq!(rig.outbound(&udp(CLIENT, "224.0.0.1:1".parse().unwrap())), Err(NotUnicast));
    assert_eq!(rig.outbound(&udp(CLIENT, CLIENT)), Err(BetweenSubscribers));
    assert_eq!(rig.inbound(&udp(SERVER, CLIENT)), Err(NotInPool));
    assert_eq!(rig.inbound(&udp(CLIENT, external)), Err(SpoofedSource));
    assert_eq!(rig.inbound(&udp(external, external)), Err(SpoofedSource));
    assert_eq!(Rig::new("nat.enabled = false").inbound(&udp(SERVER, external)), Err(NotASubscriber));
}

fn any_segment() -> impl Strategy<Value = Tcp> {
    let number = || prop_oneof![any::<u32>(), 999_999..1_000_004u32, 4_999_999..5_000_004u32];
    (0..4usize, number(), prop::option::of(number()), any::<(u16, u8)>(), 0..3usize).prop_map(
        |(kind, sequence, acknowledgement, (window, shift), len)| {
            let segment =
                [Tcp::syn, Tcp::fin, Tcp::rst, Tcp::at][kind](sequence).window(window).scale(shift).data(len);
            acknowledgement.into_iter().fold(segment, Tcp::ack)
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn damaged_packets_never_panic(
        nat: bool,
        damage in prop::collection::vec((0..3usize, 0..60usize, any::<[(u8, u8); 2]>(), any::<bool>()), 200),
    ) {
        let mut rig = Rig::new(&format!("nat.enabled = {nat}"));
        let sound = [udp(CLIENT, SERVER), ping(CLIENT, SERVER), Tcp::syn(0).scale(3).between(CLIENT, SERVER)];
        for (which, len, flips, repair) in damage {
            let mut packet = sound[which].clone();
            packet.resize(len, 1);
            for (at, bits) in flips.into_iter().filter(|_| len > 0) {
                packet = flipped(packet, usize::from(at) % len, bits);
            }
            // A sound IP header lets the damage reach the code behind it.
            if repair && Ipv4Header::from_slice(&packet).is_ok() {
                packet = edit_ip(&packet, |_| {});
            }
            let _ = (rig.outcome(Side::Inside, &packet), rig.outcome(Side::Outside, &packet));
        }
    }

    #[test]
    fn no_run_of_segments_panics_or_changes_state_when_dropped(
        nat: bool,
        segments in prop::collection::vec((any::<bool>(), any_segment()), 200),
    ) {
        let rules = "firewall.rules = [{ action = 'accept' }]";
        let mut tcp = Connection::established(&format!("nat.enabled = {nat}\n{rules}"));
        for (from_client, segment) in segments {
            let before = tcp.flow();
            let refused = tcp.rig.pair.owner().drops().get(OutOfWindow);
            let verdict = if from_client { tcp.client(segment) } else { tcp.server(segment) };
            let is_challenge = verdict == Err(OutOfWindow) && tcp.rig.pair.owner().drops().get(OutOfWindow) == refused;
            prop_assert!(verdict.is_ok() || is_challenge || tcp.flow() == before);
        }
    }
}
