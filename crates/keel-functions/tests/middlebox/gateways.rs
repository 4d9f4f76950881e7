//! The gateways for FTP and TFTP.

use std::net::SocketAddrV4;

use etherparse::{SlicedPacket, TcpOptionElement, TransportSlice};
use keel_functions::DropReason::{self, NoFlow, OutOfWindow, Rule};
use keel_functions::{Layout, Plan, Realm, Wide};
use keel_state::Side::{Inside, Outside};

use crate::forwards::wait;
use crate::nat64::{embedded, v6, with_nat64};
use crate::realms::{self, with_realms};
use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, Tcp, ends, udp, with_data, with_port};

const ON: &str = "nat.gateways = ['ftp', 'tftp']\n";
const FTP: SocketAddrV4 = SocketAddrV4::new(*SERVER.ip(), 21);
const STRANGER: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::new(192, 0, 2, 2), 20);
/// For port 6000.
const PORT: &str = "PORT 100,64,0,7,23,112\r\n";

/// The sequence number, the acknowledgement and the data of an IPv4 segment, whose checksum must be right.
fn contents(packet: &[u8]) -> (u32, u32, String) {
    let Some(TransportSlice::Tcp(tcp)) = SlicedPacket::from_ip(packet).unwrap().transport else { panic!() };
    let (from, to) = ends(packet);
    assert_eq!(tcp.calc_checksum_ipv4(from.ip().octets(), to.ip().octets()), Ok(tcp.checksum()));
    (tcp.sequence_number(), tcp.acknowledgment_number(), String::from_utf8(tcp.payload().into()).unwrap())
}

/// The external end in a PORT or an EPRT.
fn named(command: &str) -> SocketAddrV4 {
    let numbers = command.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse::<u16>().ok());
    match Vec::from_iter(numbers)[..] {
        [1, a, b, c, d, port] => format!("{a}.{b}.{c}.{d}:{port}"),
        [a, b, c, d, high, low] => format!("{a}.{b}.{c}.{d}:{}", high << 8 | low),
        _ => panic!("{command}"),
    }
    .parse()
    .unwrap()
}

/// Makes a client's packet with some data.
type Make = dyn Fn(&Tcp, &[u8]) -> Vec<u8>;

/// A control connection. Both ends' data begins at number 1.
struct Control<L: Layout = keel_functions::Narrow> {
    rig: Rig<L>,
    external: SocketAddrV4,
    make: Box<Make>,
}

impl Control {
    fn new(changes: &str) -> Self {
        Self::open(Rig::new(changes), |tcp, data| with_data(&tcp.between(CLIENT, FTP), data))
    }
}

impl<L: Layout> Control<L> {
    fn open(mut rig: Rig<L>, make: impl Fn(&Tcp, &[u8]) -> Vec<u8> + 'static) -> Self {
        let external = ends(&rig.send(Inside, &make(&Tcp::syn(0), b"")).unwrap()).0;
        rig.send(Outside, &Tcp::syn(0).ack(1).between(FTP, external)).unwrap();
        rig.send(Inside, &make(&Tcp::at(1).ack(1), b"")).unwrap();
        Self { rig, external, make: Box::new(make) }
    }

    /// The number and the text that the server gets. A takeover follows.
    fn say(&mut self, at: usize, text: &str) -> Result<(usize, String), DropReason> {
        let left = self.rig.send(Inside, &(self.make)(&Tcp::at(at as u32).ack(1), text.as_bytes()))?;
        self.rig.take_over();
        let (sequence, _, text) = contents(&left);
        Ok((sequence as usize, text))
    }

    /// The number that the client gets.
    fn acknowledge(&mut self, number: usize) -> usize {
        contents(&self.rig.send(Outside, &Tcp::at(1).ack(number as u32).between(FTP, self.external)).unwrap())
            .1 as usize
    }

    fn call(&mut self, from: SocketAddrV4, to: SocketAddrV4) -> Result<SocketAddrV4, DropReason> {
        self.rig.inbound(&Tcp::syn(9).between(from, to))
    }
}

#[test]
fn only_the_server_can_call_the_port_that_a_command_names_and_only_for_a_minute() {
    for command in [PORT, "eprt |1|100.64.0.7|6000|\r\n"] {
        let mut control = Control::new(ON);
        let (at, edited) = control.say(1, command).unwrap();
        let external = named(&edited);
        assert_eq!((at, external.ip()), (1, control.external.ip()));
        assert_eq!(control.say(1, command), Ok((1, edited.clone())), "it is sent again");
        assert_eq!(control.acknowledge(1 + edited.len()), 1 + command.len());
        assert_eq!(control.say(1 + command.len(), "LIST\r\n"), Ok((1 + edited.len(), "LIST\r\n".into())));
        assert_eq!(control.call(STRANGER, external), Err(NoFlow));
        assert_eq!(control.call(with_port(FTP, 20), external), Ok(with_port(CLIENT, 6000)));
        control.rig.end_flows(|it| it.remote().port() == 20);
        wait(&mut control.rig, 62);
        assert_eq!(control.call(with_port(FTP, 19), external), Err(NoFlow));
        control.rig.end_flows(|_| true);
        wait(&mut control.rig, 200);
        assert_eq!(control.rig.records(), []);
    }
}

#[test]
fn a_command_is_read_across_segments_and_in_order() {
    let mut control = Control::new(ON);
    assert_eq!(control.say(10, &PORT[9..]), Err(OutOfWindow));
    assert_eq!(control.say(1, &PORT[..9]), Ok((1, "PORT ".into())));
    assert_eq!(control.acknowledge(6), 10);
    let (at, argument) = control.say(10, &PORT[9..]).unwrap();
    assert_eq!((at, control.call(with_port(FTP, 20), named(&argument))), (6, Ok(with_port(CLIENT, 6000))));
}

#[test]
fn selective_acknowledgements_are_shifted_too() {
    let (mut control, command) = (Control::new(ON), "PORT 100,64,0,7,0023,00112\r\n");
    let given = control.say(1, command).unwrap().1.len() as u32;
    control.say(1 + command.len(), "NOOP\r\nNOOP\r\n").unwrap();
    let sack = |at| TcpOptionElement::SelectiveAcknowledgement((at + 7, at + 13), [None; 3]);
    let mut answer = Tcp::at(1).ack(1 + given);
    answer.header.set_options(&[sack(given)]).unwrap();
    let left = control.rig.send(Outside, &answer.between(FTP, control.external)).unwrap();
    let header = etherparse::TcpHeader::from_slice(&left[20..]).unwrap().0;
    assert_eq!(header.options_iterator().next(), Some(Ok(sack(command.len() as u32))));
}

#[test]
fn a_command_opens_nothing_for_another_host_or_a_low_port_or_in_the_middle_of_a_line() {
    for text in
        ["PORT 100,64,0,8,23,112\r\n", "PORT 100,64,0,7,0,22\r\n", &format!("STOR {PORT}"), "EPSV 2\r\n"]
    {
        let mut control = Control::new(ON);
        assert_eq!((control.say(1, text), control.rig.live_flows()), (Ok((1, text.into())), 1));
    }
}

#[test]
fn a_call_needs_the_rules_and_a_command_needs_room() {
    let mut control =
        Control::new(&format!("{ON} firewall.rules = [{{ action = 'drop', direction = 'in' }}]"));
    let external = named(&control.say(1, PORT).unwrap().1);
    assert_eq!(control.call(with_port(FTP, 20), external), Err(Rule));
    assert_eq!(Control::new(&format!("{ON} subscribers.flow_limit = 1")).say(1, PORT), Ok((1, PORT.into())));
}

#[test]
fn a_class_has_its_own_gateways() {
    let class = |own| {
        format!("subscribers.classes = [{{ name = 'a', prefixes = ['100.64.0.7'], gateways = {own} }}]")
    };
    assert_eq!(Control::new("").say(1, PORT), Ok((1, PORT.into())));
    assert_eq!(Control::new(&(ON.to_owned() + &class("[]"))).say(1, PORT), Ok((1, PORT.into())));
    assert_ne!(Control::new(&class("['ftp']")).say(1, PORT), Ok((1, PORT.into())));
}

#[test]
fn a_connection_outlives_its_gateway_and_an_older_one_is_left_alone() {
    let (mut control, command) = (Control::new(ON), "PORT 100,64,0,7,0023,00112\r\n");
    let given = control.say(1, command).unwrap().1.len();
    assert_ne!(given, command.len());
    control.rig.apply("");
    control.rig.apply("subscribers.flow_limit = 99");
    assert_eq!(control.acknowledge(1 + given), 1 + command.len());
    assert_eq!(control.say(1 + command.len(), PORT), Ok((1 + given, PORT.into())));

    let mut control = Control::new("");
    control.rig.apply(ON);
    assert_eq!(control.say(1, PORT), Ok((1, PORT.into())));
}

#[test]
fn it_serves_nat64_realms_and_ds_lite() {
    let rig = Rig::<Wide>::in_layout(1, &with_nat64(ON));
    let mut control =
        Control::open(rig, |tcp, data| with_data(&v6::tcp(tcp, v6::CLIENT, embedded(FTP)), data));
    assert_eq!(control.say(1, "EPSV 2\r\n"), Ok((1, "EPSV 1\r\n".into())));
    control.rig.send(Outside, &Tcp::at(1).ack(9).between(FTP, control.external)).unwrap();
    let external = named(&control.say(9, &format!("EPRT |2|{}|6000|\r\n", v6::CLIENT.ip())).unwrap().1);
    let call = control.rig.send(Outside, &Tcp::syn(9).between(with_port(FTP, 20), external)).unwrap();
    assert_eq!((&call[24..40], &call[42..44]), (&v6::CLIENT.ip().octets()[..], &6000u16.to_be_bytes()[..]));

    for realm in [Realm::Numbered(300), Realm::Softwire(*v6::CLIENT.ip())] {
        let make =
            move |tcp: &Tcp, data: &[u8]| realms::from(realm, &with_data(&tcp.between(CLIENT, FTP), data));
        let mut control = Control::open(Rig::<Wide>::in_layout(1, &with_realms(ON)), make);
        let external = named(&control.say(1, PORT).unwrap().1);
        let call = control.rig.send(Outside, &Tcp::syn(9).between(with_port(FTP, 20), external)).unwrap();
        let inner = &call[call.len() - 40..];
        assert_eq!((ends(inner).1, &call), (with_port(CLIENT, 6000), &realms::to(realm, inner)));
    }
}

#[test]
fn a_tftp_server_answers_from_another_port() {
    for (changes, fate) in [(ON, Ok(CLIENT)), ("nat.gateways = ['ftp']", Err(NoFlow))] {
        let mut rig = Rig::new(changes);
        let external = rig.outbound(&udp(CLIENT, with_port(SERVER, 69))).unwrap();
        rig.take_over();
        assert_eq!(rig.inbound(&udp(STRANGER, external)), Err(NoFlow));
        assert_eq!(rig.inbound(&udp(SERVER, external)), fate);
        assert_eq!(rig.open(CLIENT) == Ok(external), fate.is_ok());
    }
}

#[test]
fn a_gateway_that_does_not_exist_or_would_do_nothing_is_refused() {
    let error = toml::from_str::<keel_functions::Settings>("nat.gateways = ['pptp']").unwrap_err();
    assert!(error.to_string().contains("there is no gateway for `pptp`"), "{error}");
    let class = "subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.7'], translate = false, gateways = ['ftp'] }]";
    assert!(Plan::new(settings(class), 1).unwrap_err().to_string().contains("gateways"));
}
