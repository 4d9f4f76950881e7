//! What a subscriber says to FTP's gateway and to the server of PCP and NAT-PMP.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use etherparse::{PacketBuilder, TcpHeader};
use keel_functions::{Narrow, Plan};
use keel_state::Side;

use crate::rigs::middlebox::{self, CLIENT, SERVER};
use crate::script::{padded, script, steps};

const PCP: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 9);
const FTP: SocketAddrV4 = SocketAddrV4::new(*SERVER.ip(), 21);
/// The low two bits of a step's choice. The bytes of a command or an acknowledgement begin with its number.
const REQUEST: u8 = 0;
const COMMAND: u8 = 1;
const ACKNOWLEDGEMENT: u8 = 2;
const THEN_TAKE_OVER: u8 = 4;
const THEN_WAIT: u8 = 8;

static PLAN: LazyLock<Arc<Plan>> = LazyLock::new(|| {
    middlebox::plan(
        true,
        true,
        &format!("nat.gateways = ['ftp']\n pcp = {{ address = '{PCP}', mapping_limit = 2 }}"),
    )
});

fn segment(
    [from, to]: [SocketAddrV4; 2],
    sequence: u32,
    acknowledgement: Option<u32>,
    data: &[u8],
) -> Vec<u8> {
    let (mut header, mut packet) = (TcpHeader::new(from.port(), to.port(), sequence, 9000), Vec::new());
    (header.syn, header.ack) = (sequence == 0, acknowledgement.is_some());
    header.acknowledgment_number = acknowledgement.unwrap_or(0);
    let builder = PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64).tcp_header(header);
    builder.write(&mut packet, data).expect("the packet is small");
    packet
}

pub fn run(input: &[u8]) {
    let mut pair = middlebox::pair::<Narrow>(&PLAN, 1);
    pair.send(Side::Inside, &segment([CLIENT, FTP], 0, None, b""));
    let external =
        middlebox::records(&pair).iter().find(|it| it.is_flow()).expect("it has opened").external();
    pair.send(Side::Outside, &segment([FTP, external], 0, Some(1), b""));
    for (choice, bytes) in steps(input) {
        let bytes = &bytes[..bytes.len().min(1400)];
        let number = u16::from_be_bytes(padded(bytes)).into();
        let left = match choice & 3 {
            COMMAND => pair.send(
                Side::Inside,
                &segment([CLIENT, FTP], number, Some(1), bytes.get(2..).unwrap_or_default()),
            ),
            ACKNOWLEDGEMENT => pair.send(Side::Outside, &segment([FTP, external], 1, Some(number), b"")),
            _ => {
                let (builder, mut packet) =
                    (PacketBuilder::ipv4(CLIENT.ip().octets(), PCP.octets(), 64), Vec::new());
                builder.udp(5350, 5351).write(&mut packet, bytes).expect("the packet is small");
                let left = pair.send(Side::Inside, &packet);
                assert!(
                    left.iter().all(|(by, it)| *by == Side::Inside && it.len() <= packet.len() + 24),
                    "it amplifies"
                );
                left
            }
        };
        assert!(left.len() <= 1 && left.iter().all(|(_, it)| etherparse::SlicedPacket::from_ip(it).is_ok()));
        let records = middlebox::records(&pair);
        assert!(records.iter().filter(|it| it.is_lease()).count() <= 2, "it is over its quota");
        let is_own = records
            .iter()
            .filter(|it| it.is_flow() || it.is_lease())
            .all(|it| it.inside().ip() == CLIENT.ip());
        assert!(is_own, "a port of another host is open");
        if choice & THEN_TAKE_OVER != 0 {
            pair.take_over();
        }
        pair.advance(Duration::from_secs(if choice & THEN_WAIT != 0 { 15 } else { 0 }));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let [own, far] = [CLIENT, SERVER].map(|it| it.ip().to_ipv6_mapped().octets());
    let pcp = |opcode, rest: &[u8]| {
        [&[2, opcode, 0, 0, 0, 0, 0, 20][..], &own, &[7; 12], &[6, 0, 0, 0, 9, 9, 255, 254], &[0; 16], rest]
            .concat()
    };
    let requests = [
        pcp(1, &[2, 0, 0, 0]),
        pcp(2, &[&[0, 80, 0, 0][..], &far].concat()),
        vec![0, 0],
        vec![0, 1, 0, 0, 9, 9, 0, 0, 0, 0, 0, 20],
        vec![0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
    ];
    let commands = [
        (COMMAND, b"\0\x01PORT 100,64,0,7,23,112\r\n".to_vec()),
        (ACKNOWLEDGEMENT | THEN_TAKE_OVER, vec![0, 26]),
        (COMMAND, b"\0\x19EPRT |1|100.64.0.7|6001|\r\nEPSV 2\r\n".to_vec()),
    ];
    vec![script(requests.map(|it| (REQUEST | THEN_TAKE_OVER | THEN_WAIT, it))), script(commands)]
}
