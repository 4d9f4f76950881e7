//! Events as IPFIX messages (RFC 7011; RFC 8158, section 4.6.10), or as those of its forerunner, NetFlow 9 (RFC 3954).

use std::net::IpAddr;
use std::sync::Arc;

use keel_functions::{BlockEvent, Happening, OpenedFlow, Plan, Realm, SubscriberName};

use super::flow_fields;
use super::format::Format;
use super::{Report, Status};

pub(super) const RECORDS_IN_MESSAGE: usize = 2048;
/// What the length in an IPFIX header can say.
const LONGEST_MESSAGE: usize = u16::MAX as usize;
/// Any path of IPv6 carries this much whole.
const LONGEST_DATAGRAM: usize = 1232;
/// NetFlow's.
const LONGEST_HEADER: usize = 20;
const IPFIX_HEADER_LEN: usize = 16;
const SET_HEADER_LEN: usize = 4;
/// Every record begins with its time.
const TIME_LEN: usize = 8;
/// As the length of a field, which each record then gives.
const VARIABLE: u16 = u16::MAX;

/// The layout of the records for one family of subscribers.
#[derive(Clone, Copy, PartialEq)]
struct Template {
    id: u16,
    /// Each field's number and length.
    fields: &'static [[u16; 2]],
}

impl Template {
    /// observationTimeMilliseconds, natEvent, sourceIPv4Address, postNATSourceIPv4Address, portRangeStart and portRangeEnd.
    const IPV4: Self = Self { id: 256, fields: &[[323, 8], [230, 1], [8, 4], [225, 4], [361, 2], [362, 2]] };
    /// The same with sourceIPv6Address and sourceIPv6PrefixLength.
    const IPV6: Self =
        Self { id: 257, fields: &[[323, 8], [230, 1], [27, 16], [29, 1], [225, 4], [361, 2], [362, 2]] };
    /// The first with ingressVRFID.
    const REALM: Self =
        Self { id: 258, fields: &[[323, 8], [230, 1], [8, 4], [234, 4], [225, 4], [361, 2], [362, 2]] };

    /// For each family: observationTimeMilliseconds, firewallEvent, the subscriber as above, and userName.
    const ACCOUNTS: [Self; 3] = [
        Self { id: 320, fields: &[[323, 8], [233, 1], [8, 4], [371, VARIABLE]] },
        Self { id: 321, fields: &[[323, 8], [233, 1], [27, 16], [29, 1], [371, VARIABLE]] },
        Self { id: 322, fields: &[[323, 8], [233, 1], [8, 4], [234, 4], [371, VARIABLE]] },
    ];

    fn of(event: &BlockEvent) -> Self {
        [Self::IPV4, Self::IPV6, Self::REALM][family_of(event.subscriber)]
    }

    fn record_len(self) -> usize {
        self.fields.iter().map(|&[_, len]| usize::from(len)).sum()
    }

    fn definition(self, dialect: Dialect) -> Vec<u8> {
        let fields = [self.fields, dialect.further_times()].concat();
        words([self.id, word(fields.len())].into_iter().chain(fields.into_flattened()))
    }

    /// How many records fit in a message of `len` bytes after the definition.
    fn records_in(self, len: usize, dialect: Dialect) -> usize {
        (len - LONGEST_HEADER - 2 * SET_HEADER_LEN - self.definition(dialect).len())
            / (self.record_len() + TIME_LEN * dialect.further_times().len())
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dialect {
    IpfixStream,
    /// Here and in NetFlow each datagram has its template, so a collector that has just started can read it.
    IpfixDatagrams,
    /// nfdump 1.7.1 keeps a block's ports only from this.
    Netflow9,
}

impl Dialect {
    /// Fields at the end of each record that repeat its time. `nfdump -t` goes only by flowStartMilliseconds and flowEndMilliseconds.
    fn further_times(self) -> &'static [[u16; 2]] {
        if self == Self::Netflow9 { &[[152, TIME_LEN as u16], [153, TIME_LEN as u16]] } else { &[] }
    }
}

/// The messages of one connection.
pub(super) struct Session {
    plan: Arc<Plan>,
    domain: u32,
    dialect: Dialect,
    /// Records so far, or in NetFlow, messages.
    sequence: u32,
}

impl Format for Session {
    /// The templates, which may be sent again (RFC 7011, section 8).
    fn probe(&mut self, now_ms: u64) -> Vec<u8> {
        let templates = [Template::IPV4, Template::IPV6];
        self.message(now_ms, &templates[..1 + usize::from(self.plan.has_ipv6())], Template::IPV4, &[])
    }

    /// They stay in order, so a message ends where the family changes.
    fn events(&mut self, now_ms: u64, events: &[BlockEvent]) -> Vec<Vec<u8>> {
        let (is_datagram, mut messages) = (self.dialect != Dialect::IpfixStream, Vec::new());
        for run in events.chunk_by(|one, next| Template::of(one) == Template::of(next)) {
            let template = Template::of(&run[0]);
            let records: Vec<u8> = run
                .iter()
                .flat_map(|it| it.for_each_subscriber())
                .filter_map(|it| self.record(&it))
                .flatten()
                .collect();
            let most = template
                .records_in(if is_datagram { LONGEST_DATAGRAM } else { LONGEST_MESSAGE }, self.dialect);
            // The event may be of a policy that has other families than the one that the connection opened with.
            let defined = (is_datagram || template != Template::IPV4).then_some(template);
            let chunks = records.chunks(most * template.record_len());
            messages
                .extend(chunks.map(|records| self.message(now_ms, defined.as_slice(), template, records)));
        }
        messages
    }

    /// Each message has its template, and would fit in a datagram.
    fn flows(&mut self, now_ms: u64, flows: &[OpenedFlow]) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        for (id, fields) in flow_fields::TEMPLATES {
            let (template, records) = (Template { id, fields }, flow_fields::records(id, fields, flows));
            let chunks =
                records.chunks(template.records_in(LONGEST_DATAGRAM, self.dialect) * template.record_len());
            messages.extend(chunks.map(|records| self.message(now_ms, &[template], template, records)));
        }
        if self.dialect == Dialect::IpfixStream { vec![messages.concat()] } else { messages }
    }

    /// Each has a message of its own, with its template. NetFlow has no text of variable length, and so gets none.
    fn accounts(&mut self, now_ms: u64, reports: &[Report]) -> Vec<Vec<u8>> {
        let (is_netflow, mut messages) = (self.dialect == Dialect::Netflow9, Vec::new());
        for (template, record) in reports.iter().filter(|_| !is_netflow).filter_map(account_record) {
            messages.push(self.counted_message(now_ms, &[template], template.id, &record, 1));
        }
        if self.dialect == Dialect::IpfixStream { vec![messages.concat()] } else { messages }
    }
}

impl Session {
    pub fn new(plan: Arc<Plan>, domain: u32, dialect: Dialect) -> Self {
        Self { plan, domain, dialect, sequence: 0 }
    }

    fn record(&self, event: &BlockEvent) -> Option<Vec<u8>> {
        let nat_event = match event.happening {
            Happening::Assigned => 16,
            Happening::Released => 17,
            Happening::Held => return None,
        };
        let ports = event.ports(&self.plan)?.map(u16::to_be_bytes);
        let (subscriber, address) = (subscriber_fields(event.subscriber), event.block.ip().octets());
        Some(
            [&event.time_ms.to_be_bytes()[..], &[nat_event], &subscriber, &address, ports.as_flattened()]
                .concat(),
        )
    }

    fn message(&mut self, now_ms: u64, defined: &[Template], template: Template, records: &[u8]) -> Vec<u8> {
        let (records, times) = (records.chunks(template.record_len()), self.dialect.further_times().len());
        let bytes = Vec::from_iter(
            records.clone().flat_map(|it| it.iter().copied().chain(it[..TIME_LEN].repeat(times))),
        );
        self.counted_message(now_ms, defined, template.id, &bytes, records.len())
    }

    fn counted_message(
        &mut self,
        now_ms: u64,
        defined: &[Template],
        id: u16,
        records: &[u8],
        count: usize,
    ) -> Vec<u8> {
        let is_netflow = self.dialect == Dialect::Netflow9;
        let mut sets = Vec::new();
        let mut add_set = |id: u16, contents: &[u8]| {
            let len = (SET_HEADER_LEN + contents.len()).next_multiple_of(if is_netflow { 4 } else { 1 });
            let end = sets.len() + len;
            sets.extend(words([id, word(len)]).iter().chain(contents));
            sets.resize(end, 0);
        };
        if !defined.is_empty() {
            add_set(
                if is_netflow { 0 } else { 2 },
                &Vec::from_iter(defined.iter().flat_map(|it| it.definition(self.dialect))),
            );
        }
        if count > 0 {
            add_set(id, records);
        }
        let (start, step) = match is_netflow {
            // The version, the records of both kinds, and an uptime, which no field is relative to.
            true => (words([9, word(count + defined.len()), 0, 0]), 1),
            false => (words([10, word(IPFIX_HEADER_LEN + sets.len())]), count as u32),
        };
        let numbers = [(now_ms / 1000) as u32, self.sequence, self.domain].map(u32::to_be_bytes);
        self.sequence = self.sequence.wrapping_add(step);
        [&start, numbers.as_flattened(), &sets].concat()
    }
}

fn subscriber_fields(subscriber: SubscriberName) -> Vec<u8> {
    let network = subscriber.network();
    match (network.addr(), Realm::behind(network)) {
        (_, Some((number, own))) => [own.addr().octets(), number.to_be_bytes()].concat(),
        (IpAddr::V4(address), _) => address.octets().to_vec(),
        (IpAddr::V6(first), _) => [&first.octets()[..], &[network.prefix_len()]].concat(),
    }
}

/// A reset names no subscriber, and has none.
fn account_record(report: &Report) -> Option<(Template, Vec<u8>)> {
    let event = match report.event {
        Status::Start => 1,
        Status::Stop => 2,
        Status::Interim => 5,
        Status::Reset => return None,
    };
    let (subscriber, time_ms, name) =
        (report.subscriber?, report.time.as_millisecond(), report.account.as_bytes());
    // The long form of a length, which any may have (RFC 7011, section 7).
    let [high, low] = word(name.len()).to_be_bytes();
    let record =
        [&time_ms.to_be_bytes()[..], &[event], &subscriber_fields(subscriber), &[255, high, low], name]
            .concat();
    Some((Template::ACCOUNTS[family_of(subscriber)], record))
}

/// Its place in a list of templates: IPv4, IPv6, or a realm.
fn family_of(subscriber: SubscriberName) -> usize {
    match subscriber.network() {
        network if network.addr().is_ipv4() => 0,
        network if Realm::behind(network).is_none() => 1,
        _ => 2,
    }
}

fn word(len: usize) -> u16 {
    len.try_into().expect("records are divided among messages by their length")
}

fn words(words: impl IntoIterator<Item = u16>) -> Vec<u8> {
    words.into_iter().flat_map(u16::to_be_bytes).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::fixtures::{event, flow, plan};

    #[test]
    fn each_datagram_fits_any_path_has_the_template_and_is_numbered_so_that_a_loss_shows() {
        for (dialect, events, header, lens, numbers) in [
            (Dialect::IpfixDatagrams, 113, 16, [1228, 1228, 73], [0, 56, 112]),
            (Dialect::Netflow9, 63, 20, [1212, 1212, 104], [1, 2, 3]),
        ] {
            let mut session = Session::new(plan(), 7, dialect);
            let template = session.probe(0).split_off(header);
            let datagrams = session.events(0, &vec![event(1).1.event().unwrap(); events]);
            assert_eq!(datagrams.iter().map(Vec::len).collect::<Vec<_>>(), lens);
            for (datagram, number) in datagrams.iter().zip(numbers) {
                assert_eq!(datagram[header - 8..header], [0, 0, 0, number, 0, 0, 0, 7]);
                assert!(datagram[header..].starts_with(&template));
            }
        }
    }

    #[test]
    fn a_realms_subscriber_has_its_number_and_brings_its_template() {
        let event =
            BlockEvent { subscriber: "100.64.0.7%300".parse().unwrap(), ..event(1).1.event().unwrap() };
        let messages = Session::new(plan(), 7, Dialect::IpfixStream).events(0, &[event]);
        let (sets, record) = messages[0][16..].split_at(40);
        assert_eq!(
            sets,
            words([2, 36, 258, 7, 323, 8, 230, 1, 8, 4, 234, 4, 225, 4, 361, 2, 362, 2, 258, 29])
        );
        assert_eq!(hex::encode(&record[8..]), "10644000070000012cc61200010400043f");
    }

    #[test]
    fn an_ipv6_subscriber_has_a_template_of_its_own_and_keeps_its_place() {
        let ipv4 = event(1).1.event().unwrap();
        let ipv6 = BlockEvent { subscriber: "2001:db8:100:700::/56".parse().unwrap(), ..ipv4 };
        let datagrams =
            Session::new(plan(), 7, Dialect::IpfixDatagrams).events(0, &[&[ipv6; 35][..], &[ipv4]].concat());
        assert_eq!(datagrams.iter().map(Vec::len).collect::<Vec<_>>(), [1212, 90, 73]);
        let (sets, record) = datagrams[1][16..].split_at(40);
        assert_eq!(
            sets,
            words([2, 36, 257, 7, 323, 8, 230, 1, 27, 16, 29, 1, 225, 4, 361, 2, 362, 2, 257, 38])
        );
        assert_eq!(hex::encode(&record[8..]), "1020010db801000700000000000000000038c61200010400043f");
    }

    #[test]
    fn each_kind_of_flow_has_a_record_of_its_own() {
        let nat44 = flow(["100.64.0.1:1", "198.18.0.1:2", "192.0.2.7:3"]);
        let nat64_prefix = Some(keel_packet::nat64::Prefix::WELL_KNOWN);
        let nat64 = OpenedFlow { nat64_prefix, ..flow(["[2001::1]:1", "198.18.0.1:2", "192.0.2.7:3"]) };
        let (protocol, opener) = (keel_functions::Protocol::Icmp, keel_state::Side::Outside);
        let ping = OpenedFlow { protocol, opener, ..flow(["[2001::1]:0", "[2001::1]:0", "[2002::7]:3"]) };
        let home = OpenedFlow { subscriber: "2001:db8:1:200::/56".parse().unwrap(), ..nat44 };
        let in_realm = OpenedFlow { subscriber: "100.64.0.1%300".parse().unwrap(), ..nat44 };
        let datagrams =
            Session::new(plan(), 7, Dialect::IpfixDatagrams).flows(0, &[ping, nat64, nat44, home, in_realm]);
        let sets = [
            "012c 0027 0000000000000005 04 01 06 64400001 c0000207 0001 0003 c6120001 c0000207 0002 0003",
            "012f 003f 0000000000000005 04 01 06 20010db800010200 20010db8000102000000000000000000 \
             64400001 c0000207 0001 0003 c6120001 c0000207 0002 0003",
            "0130 0033 0000000000000005 04 01 06 0000012c64400001 0000012c \
             64400001 c0000207 0001 0003 c6120001 c0000207 0002 0003",
            "012d 003f 0000000000000005 06 01 06 20010000000000000000000000000001 0064ff9b0000000000000000c0000207 \
             0001 0003 c6120001 c0000207 0002 0003",
            "012e 0033 0000000000000005 01 02 3a 20010000000000000000000000000001 20020000000000000000000000000007 0000 0003",
        ];
        assert_eq!(datagrams.len(), sets.len());
        for (datagram, set) in datagrams.iter().map(hex::encode).zip(sets) {
            assert!(datagram.ends_with(&set.replace(' ', "")), "{datagram}");
        }
    }

    #[test]
    fn a_stream_can_be_read_by_its_lengths_and_templates_however_many_events_of_one_family_come() {
        for (subscriber, len) in [("100.64.0.7", 21), ("100.64.0.7%300", 25), ("2001:db8:100:700::/56", 34)] {
            let event = BlockEvent { subscriber: subscriber.parse().unwrap(), ..event(1).1.event().unwrap() };
            let mut session = Session::new(plan(), 7, Dialect::IpfixStream);
            let word = |bytes: &[u8], at: usize| usize::from(u16::from_be_bytes([bytes[at], bytes[at + 1]]));
            let (mut records, mut defined) = (0, Vec::new());
            for message in [vec![session.probe(0)], session.events(0, &vec![event; 10_000])].concat() {
                assert_eq!(word(&message, 2), message.len(), "{subscriber}");
                let mut sets = &message[IPFIX_HEADER_LEN..];
                while !sets.is_empty() {
                    match word(sets, 0) {
                        2 => defined.push(word(sets, 4)),
                        id if defined.contains(&id) => records += (word(sets, 2) - SET_HEADER_LEN) / len,
                        id => panic!("template {id} is not defined"),
                    }
                    sets = &sets[word(sets, 2)..];
                }
            }
            assert_eq!(records, 10_000, "{subscriber}");
        }
    }
}
