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
    /// After each thing that the client says.
    takes_over: bool,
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
        Self { rig, external, make: Box::new(make), takes_over: true }
    }

    /// The number and the text that the server gets.
    fn say(&mut self, at: usize, text: &str) -> Result<(usize, String), DropReason> {
        let left = self.rig.send(Inside, &(self.make)(&Tcp::at(at as u32).ack(1), text.as_bytes()))?;
        if self.takes_over {
            self.rig.take_over();
        }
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
    let rules = "{ action = 'drop', direction = 'in' }]";
    assert_eq!(Control::new(&format!("{ON} firewall.rules = [{rules}")).say(1, PORT), Ok((1, PORT.into())));
    let one_port = "{ action = 'accept', direction = 'in', protocol = 'tcp', source_ports = [2020] }";
    let mut control = Control::new(&format!("{ON} firewall.rules = [{one_port}, {rules}"));
    let external = named(&control.say(1, PORT).unwrap().1);
    assert_eq!(control.call(with_port(FTP, 20), external), Err(Rule));
    assert_eq!(control.call(with_port(FTP, 2020), external), Ok(with_port(CLIENT, 6000)));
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

const SHARED: &str = "nat.mapping = 'endpoint-independent'\n";
const FULL_CONE: &str = "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'\n";
const TFTP: SocketAddrV4 = SocketAddrV4::new(*SERVER.ip(), 69);
const DATA: SocketAddrV4 = SocketAddrV4::new(*SERVER.ip(), 20);

/// A control connection on which one command follows another.
struct Client {
    control: Control,
    /// The next number of the client, as it and the server know it.
    at: [usize; 2],
    /// The end that the server calls from.
    data: SocketAddrV4,
}

impl Client {
    fn new(changes: &str) -> Self {
        Self { control: Control::new(&format!("{ON}{changes}")), at: [1, 1], data: DATA }
    }

    /// The end that the server is told for a `port`.
    fn name(&mut self, port: u16) -> SocketAddrV4 {
        let command = format!("EPRT |1|100.64.0.7|{port}|\r\n");
        let (at, edited) = self.control.say(self.at[0], &command).unwrap();
        assert_eq!(at, self.at[1]);
        self.at = [self.at[0] + command.len(), at + edited.len()];
        assert_eq!(self.control.acknowledge(self.at[1]), self.at[0]);
        named(&edited)
    }

    /// The server calls with this `first` number, and both ends then send `more`.
    fn connect(&mut self, port: u16, external: SocketAddrV4, first: u32, more: &[fn(u32) -> Tcp]) {
        let (rig, inside, data) = (&mut self.control.rig, with_port(CLIENT, port), self.data);
        assert_eq!(rig.inbound(&Tcp::syn(first).between(data, external)), Ok(inside));
        assert_eq!(rig.outbound(&Tcp::syn(first).ack(first + 1).between(inside, data)), Ok(external));
        assert_eq!(rig.inbound(&Tcp::at(first + 1).ack(first + 1).between(data, external)), Ok(inside));
        for (at, segment) in (first + 1..).zip(more) {
            assert_eq!(rig.inbound(&segment(at).ack(at).between(data, external)), Ok(inside));
            assert_eq!(rig.outbound(&segment(at).ack(at).between(inside, data)), Ok(external));
        }
    }

    fn transfer(&mut self, port: u16, first: u32) -> SocketAddrV4 {
        let external = self.name(port);
        self.connect(port, external, first, &[Tcp::fin, Tcp::at]);
        external
    }
}

#[test]
fn a_command_admits_one_call_whatever_the_filtering() {
    for kind in ["", SHARED, FULL_CONE] {
        let mut client = Client::new(kind);
        let unused = client.name(6001);
        assert_eq!(client.control.call(STRANGER, unused), Err(NoFlow), "{kind}");
        let external = client.transfer(6000, 1000);
        for seconds in [0, 70] {
            wait(&mut client.control.rig, seconds);
            assert!([20, 5555].iter().all(|&it| client.control.call(with_port(FTP, it), external).is_err()));
        }
    }
}

#[test]
fn nothing_from_the_servers_port_0_prolongs_its_minute() {
    for segment in [Tcp::at(0).ack(0), Tcp::at(7).ack(7), Tcp::syn(7).ack(0), Tcp::syn(7).ack(1), Tcp::rst(0)]
    {
        let mut client = Client::new("");
        let external = client.name(6000);
        wait(&mut client.control.rig, 50);
        assert!(client.control.rig.inbound(&segment.between(with_port(FTP, 0), external)).is_err());
        wait(&mut client.control.rig, 12);
        assert_eq!([0, 20].map(|it| client.control.call(with_port(FTP, it), external)), [Err(NoFlow); 2]);
    }
}

#[test]
fn a_data_port_can_be_named_again_however_its_last_connection_ended() {
    for (kind, ending) in ["", SHARED].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut client = Client::new(kind);
        for first in [1000, 900_000, 5_000_000] {
            let external = client.name(6000);
            client.connect(6000, external, first, &[Tcp::fin as fn(u32) -> Tcp, Tcp::at][..ending]);
        }
        assert!(client.control.rig.records().iter().all(|it| !it.is_flow() || it.remote().port() != 0));
    }
}

#[test]
fn a_call_gets_in_on_a_port_that_has_a_mapping_and_leaves_that_as_it_is() {
    let (mut client, inside) = (Client::new(SHARED), with_port(CLIENT, 6000));
    let mapped = client.control.rig.outbound(&Tcp::syn(0).between(inside, SERVER)).unwrap();
    client.transfer(6000, 1000);
    assert_eq!(client.control.rig.outbound(&Tcp::syn(0).between(inside, STRANGER)), Ok(mapped));
    assert_eq!([DATA, with_port(STRANGER, 1)].map(|it| client.control.call(it, mapped)), [Err(NoFlow); 2]);
}

#[test]
fn a_call_takes_the_place_of_its_command_in_the_subscribers_own_quota() {
    let mut client = Client::new("subscribers = { flow_limit = 8, closed_limit = 99 }");
    (1..=6).for_each(|port| _ = client.control.rig.open(with_port(CLIENT, port)).unwrap());
    (6000..6020).for_each(|port| _ = client.transfer(port, 1000));
    client.control.rig.open(CLIENT).unwrap();
    assert_eq!(client.name(7000), with_port(CLIENT, 7000));
}

#[test]
fn a_tftp_request_admits_only_its_server_and_only_for_a_minute() {
    for kind in ["", SHARED] {
        let mut rig = Rig::new(&format!("{ON}{kind}"));
        let other = rig.outbound(&udp(CLIENT, STRANGER)).unwrap();
        let external = rig.outbound(&udp(CLIENT, TFTP)).unwrap();
        let later = rig.outbound(&udp(CLIENT, with_port(STRANGER, 7))).unwrap();
        for port in [other, external, later] {
            assert_eq!(rig.inbound(&udp(with_port(STRANGER, 8), port)), Err(NoFlow));
        }
        wait(&mut rig, 55);
        assert_eq!([SERVER, TFTP].map(|it| rig.inbound(&udp(it, external))), [Ok(CLIENT); 2]);
        wait(&mut rig, 7);
        assert_eq!([SERVER, DATA].map(|it| rig.inbound(&udp(it, external))), [Ok(CLIENT), Err(NoFlow)]);
        assert_eq!(rig.outbound(&udp(CLIENT, TFTP)), Ok(external));
        assert_eq!(rig.inbound(&udp(DATA, external)), Ok(CLIENT));
    }
}

#[test]
fn transfers_wake_with_their_ports() {
    for kind in ["", SHARED] {
        let mut client = Client::new(&format!("{kind}timeouts = {{ tcp_s = 300 }}"));
        let data = client.name(6000);
        client.connect(6000, data, 1000, &[]);
        let rig = &mut client.control.rig;
        let external = rig.outbound(&udp(CLIENT, TFTP)).unwrap();
        assert_eq!((rig.inbound(&udp(SERVER, external)), rig.open(CLIENT)), (Ok(CLIENT), Ok(external)));
        assert_eq!(rig.rejudge(), 0);
        rig.pair.set_cuts(&[keel_state::Cut::Suspected]);
        wait(rig, 310);
        assert_eq!(rig.live_flows(), 0);
        assert_eq!(rig.outbound(&Tcp::at(1001).ack(1001).between(with_port(CLIENT, 6000), DATA)), Ok(data));
        assert_eq!(rig.open(CLIENT), Ok(external));
    }
}

#[test]
fn no_server_calls_once_its_gateway_is_off() {
    let mut client = Client::new("");
    let (data, external) = (client.name(6000), client.control.rig.outbound(&udp(CLIENT, TFTP)).unwrap());
    client.control.rig.apply("");
    assert_eq!(client.control.call(DATA, data), Err(NoFlow));
    assert_eq!(client.control.rig.inbound(&udp(SERVER, external)), Err(NoFlow));
}

#[test]
fn an_edited_stream_outlives_late_handshakes() {
    for (lead, handshakes) in [62_500_000, 70_000, 0u32.wrapping_sub(62_500_000)].into_iter().zip([1, 4, 4]) {
        let mut client = Client::new("");
        client.name(6000);
        for port in [6001, 6002] {
            let Control { rig, external, .. } = &mut client.control;
            for first in (1..=handshakes).map(|it| lead.wrapping_mul(it)) {
                rig.outbound(&Tcp::syn(first).between(CLIENT, FTP)).unwrap();
                _ = rig.inbound(&Tcp::syn(first / 2).ack(first + 1).between(FTP, *external));
            }
            let external = client.name(port);
            assert_eq!(client.control.call(DATA, external), Ok(with_port(CLIENT, port)));
        }
    }
}

#[test]
fn a_connection_that_replaces_an_open_one_is_read_too() {
    let mut client = Client::new("");
    for first in (1..=7).map(|it| it * 50_000_000) {
        client.name(6000);
        let Control { rig, external, .. } = &mut client.control;
        rig.outbound(&Tcp::syn(first).between(CLIENT, FTP)).unwrap();
        rig.inbound(&Tcp::syn(0).ack(first + 1).between(FTP, *external)).unwrap();
        client.at = [first as usize + 1; 2];
    }
    assert_ne!(client.name(6000).ip(), CLIENT.ip());
}

#[test]
fn a_subscriber_with_few_flows_has_the_gateway_in_a_table_that_others_have_filled() {
    let mut rig = Rig::new(&format!("{ON} flows.max = 2000\n subscribers.max = 20"));
    assert!((1..3000).any(|port| rig.open(crate::wire::subscriber(9, port)) == Err(DropReason::TableFull)));
    let mut control = Control::open(rig, |tcp, data| with_data(&tcp.between(CLIENT, FTP), data));
    let external = named(&control.say(1, PORT).unwrap().1);
    assert_eq!(control.call(DATA, external), Ok(with_port(CLIENT, 6000)));
}

#[test]
fn an_invitations_minute_is_its_timeout_so_that_it_does_not_seem_silent() {
    let mut client = Client::new("");
    client.name(6000);
    let rig = &client.control.rig;
    let invitation = rig.records().into_iter().find(|it| it.is_flow() && it.remote().port() == 0).unwrap();
    let timeout = keel_state::NetworkFunction::idle_timeout(rig.pair.owner().function(), &invitation);
    assert_eq!(timeout.map(|it| it.millis() / 1000), Some(60));
}

#[test]
fn until_an_upgrade_is_finished_an_invitation_is_one_that_the_last_release_honours() {
    let mut rig = Rig::new(ON);
    rig.pair.use_format(keel_state::Formats::RUNTIME.oldest);
    let mut control = Control::open(rig, |tcp, data| with_data(&tcp.between(CLIENT, FTP), data));
    let external = named(&control.say(1, PORT).unwrap().1);
    let filtering =
        crate::rig::explain(&mut control.rig, Outside, &Tcp::syn(9).between(DATA, external)).filtering;
    assert_eq!(filtering.unwrap().setting, "address-dependent");
    control.rig.pair.use_format(keel_state::Formats::RUNTIME.newest);
    assert_eq!(control.call(DATA, external), Ok(with_port(CLIENT, 6000)));
    control.rig.end_flows(|_| true);
    wait(&mut control.rig, 200);
    assert_eq!(control.rig.records(), []);
}

#[test]
#[should_panic = "a second call gets in"]
fn open_bug_a_command_admits_one_call_before_an_upgrade_is_finished() {
    let mut rig = Rig::new(ON);
    rig.pair.use_format(keel_state::Formats::RUNTIME.oldest);
    let mut control = Control::open(rig, |tcp, data| with_data(&tcp.between(CLIENT, FTP), data));
    let external = named(&control.say(1, PORT).unwrap().1);
    control.call(DATA, external).unwrap();
    assert!(control.call(with_port(FTP, 5555), external).is_err(), "a second call gets in");
}

#[test]
fn a_call_leaves_a_live_transfer_on_its_data_port_alone_unless_the_client_answers() {
    let (mut client, inside) = (Client::new(""), with_port(CLIENT, 6000));
    let old = client.name(6000);
    client.connect(6000, old, 1000, &[]);
    let new = client.name(6000);
    assert_eq!(client.control.call(DATA, new), Ok(inside));
    assert_eq!(client.control.rig.outbound(&Tcp::at(1001).ack(1001).between(inside, DATA)), Ok(old));
    assert_eq!(client.control.rig.inbound(&Tcp::at(1001).ack(1001).data(9).between(DATA, old)), Ok(inside));
}

#[test]
fn a_data_port_keeps_its_external_one_from_file_to_file() {
    let mut client = Client::new("");
    let (external, records) = (client.transfer(6000, 1000), client.control.rig.records().len());
    for (first, pause_s) in [(900_000, 0), (5_000_000, 0), (7_000_000, 250)] {
        wait(&mut client.control.rig, pause_s);
        assert_eq!((client.transfer(6000, first), client.control.rig.records().len()), (external, records));
    }
}

/// The owner learns that port from the second file.
#[test]
fn so_it_does_if_the_server_calls_from_another_fixed_port() {
    let mut client = Client { data: with_port(FTP, 2020), ..Client::new("") };
    client.control.takes_over = false;
    client.transfer(6000, 1000);
    let (external, records) = (client.transfer(6000, 500_000), client.control.rig.records().len());
    for first in [900_000, 5_000_000, 7_000_000] {
        assert_eq!((client.transfer(6000, first), client.control.rig.records().len()), (external, records));
    }
}

#[test]
fn an_invitation_gets_no_port_that_its_server_has_in_time_wait() {
    let mut client = Client::new("nat.port_block = 4\nnat.block_limit = 1");
    let first = client.transfer(6000, 1000);
    let rig = &mut client.control.rig;
    let others = [1, 2].map(|port| {
        let (from, to) = (with_port(CLIENT, port), with_port(STRANGER, 80));
        crate::reclaim::open(rig, from, to).unwrap();
        let last = crate::reclaim::nearly_close(rig, from, to);
        rig.outbound(&last).unwrap()
    });
    let second = client.transfer(6001, 1000);
    assert!(others.contains(&second), "{second} is {first} again");
    // Nor once other connections have had that port.
    let rig = &mut client.control.rig;
    for port in 3..=5 {
        let (from, to) = (with_port(CLIENT, port), with_port(STRANGER, 80 + port));
        crate::reclaim::open(rig, from, to).unwrap();
        let last = crate::reclaim::nearly_close(rig, from, to);
        rig.outbound(&last).unwrap();
    }
    assert!(![first, second].contains(&client.name(6002)));
}

#[test]
fn a_call_to_a_forwarded_data_port_needs_no_room_among_the_callers_however_the_last_one_ended() {
    let forward =
        crate::forwards::listing(&[("tcp", crate::forwards::external(81), with_port(CLIENT, 6000))]);
    for (ending, later) in [(2, 900_000), (2, 500), (1, 900_000), (0, 900_000_000)] {
        let mut client = Client::new(&format!("{forward}subscribers.flow_limit = 10"));
        (1..=5).for_each(|port| _ = client.control.rig.open(with_port(CLIENT, port)).unwrap());
        for first in [1000, later] {
            let external = client.name(6000);
            client.connect(6000, external, first, &[Tcp::fin as fn(u32) -> Tcp, Tcp::at][..ending]);
        }
    }
}

#[test]
fn a_tftp_request_is_answered_though_its_flow_is_older_than_the_gateway_or_has_lost_its_forward() {
    let forward = crate::forwards::listing(&[("udp", crate::forwards::external(81), CLIENT)]);
    for (before, after) in
        [(String::new(), ON.to_owned()), (forward + ON, crate::forwards::listing(&[]) + ON)]
    {
        let mut rig = Rig::new(&before);
        rig.outbound(&udp(CLIENT, TFTP)).unwrap();
        rig.apply(&after);
        for transfer in [1000, 1001].map(|port| with_port(SERVER, port)) {
            let external = rig.outbound(&udp(CLIENT, TFTP)).unwrap();
            assert_eq!(rig.inbound(&udp(STRANGER, external)), Err(NoFlow));
            assert_eq!(rig.inbound(&udp(transfer, external)), Ok(CLIENT), "{before}");
            rig.take_over();
            assert_eq!(rig.outbound(&udp(CLIENT, transfer)), Ok(external));
        }
        wait(&mut rig, 440);
        assert!(rig.records().iter().all(|it| !it.is_flow() && !it.holds_port()));
    }
}

#[test]
#[should_panic = "the client must send the rest again"]
fn open_bug_several_commands_in_one_segment_pass_together() {
    let commands = String::from_iter((6000..6008).map(|port| format!("EPRT |1|100.64.0.7|{port}|\r\n")));
    let (_, edited) = Control::new(ON).say(1, &commands).unwrap();
    assert_eq!(edited.matches("|\r\n").count(), 8, "the client must send the rest again");
}

/// A proxy against floods of SYNs first answers with a wrong number, to draw an RST. Or it answers with a cookie, and the server again.
#[test]
fn a_control_connection_is_read_after_a_proxys_answer() {
    for (first_answer, reply) in
        [(Tcp::syn(77).ack(500_000), Some(Tcp::rst(500_000))), (Tcp::syn(900_000).ack(1), None)]
    {
        let mut rig = Rig::new(ON);
        let external = rig.outbound(&Tcp::syn(0).between(CLIENT, FTP)).unwrap();
        rig.send(Outside, &first_answer.between(FTP, external)).unwrap();
        reply.inspect(|it| _ = rig.outbound(&it.between(CLIENT, FTP)));
        let mut control = Control::open(rig, |tcp, data| with_data(&tcp.between(CLIENT, FTP), data));
        let (at, edited) = control.say(1, PORT).unwrap();
        assert_eq!((at, control.acknowledge(1 + edited.len())), (1, 1 + PORT.len()));
        assert_eq!(control.call(DATA, named(&edited)), Ok(with_port(CLIENT, 6000)));
    }
}

#[test]
fn a_tftp_request_that_is_older_than_the_gateway_is_answered_through_nat64() {
    let mut rig = Rig::<Wide>::in_layout(1, &with_nat64(""));
    let request = v6::udp(v6::CLIENT, embedded(TFTP));
    rig.send(Inside, &request).unwrap();
    rig.apply(&with_nat64(ON));
    for transfer in [1000, 1001].map(|port| with_port(SERVER, port)) {
        let external = ends(&rig.send(Inside, &request).unwrap()).0;
        let answer = rig.send(Outside, &udp(transfer, external)).unwrap();
        assert_eq!(answer[8..40], [embedded(transfer).ip().octets(), v6::CLIENT.ip().octets()].concat());
        rig.take_over();
        let reply = rig.send(Inside, &v6::udp(v6::CLIENT, embedded(transfer))).unwrap();
        assert_eq!(ends(&reply), (external, transfer));
    }
}

#[test]
#[should_panic = "the first transfer is in the way"]
fn open_bug_a_tftp_server_with_one_data_port_answers_again_after_the_gateway_is_turned_on() {
    let mut rig = Rig::new("");
    rig.outbound(&udp(CLIENT, TFTP)).unwrap();
    rig.apply(ON);
    let [first, second] = [(); 2].map(|()| {
        let external = rig.outbound(&udp(CLIENT, TFTP)).unwrap();
        rig.inbound(&udp(SERVER, external))
    });
    assert_eq!(first, Ok(CLIENT));
    assert_eq!(second, Ok(CLIENT), "the first transfer is in the way");
}

#[test]
#[should_panic = "the server has these ends in TIME-WAIT"]
fn open_bug_an_invitation_gets_no_port_in_time_wait_whatever_port_its_server_calls_from() {
    let limited = Client::new("nat.port_block = 4\nnat.block_limit = 1");
    let mut client = Client { data: with_port(FTP, 2020), ..limited };
    let first = client.transfer(6000, 1000);
    let rig = &mut client.control.rig;
    for port in [1, 2] {
        let (from, to) = (with_port(CLIENT, port), with_port(STRANGER, 80));
        crate::reclaim::open(rig, from, to).unwrap();
        let last = crate::reclaim::nearly_close(rig, from, to);
        rig.outbound(&last).unwrap();
    }
    assert_ne!(client.name(6001), first, "the server has these ends in TIME-WAIT");
}
