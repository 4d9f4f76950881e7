//! As much of AgentX (RFC 2741) as a subagent needs whose objects can only be read.

use std::collections::BTreeMap;
use std::io::Read;
use std::ops::Bound;

use anyhow::{Context, Result, ensure};

pub(super) type Oid = Vec<u32>;
/// Every instance that there is, in the order of a walk.
pub(super) type Instances = BTreeMap<Oid, Value>;

pub(super) const OPEN: u8 = 1;
pub(super) const CLOSE: u8 = 2;
pub(super) const REGISTER: u8 = 3;
const GET: u8 = 5;
const GET_NEXT: u8 = 6;
const GET_BULK: u8 = 7;
const TEST_SET: u8 = 8;
const CLEANUP_SET: u8 = 11;
pub(super) const NOTIFY: u8 = 12;
pub(super) const RESPONSE: u8 = 18;

const HEADER_LEN: usize = 20;
const NON_DEFAULT_CONTEXT: u8 = 1 << 3;
const NETWORK_BYTE_ORDER: u8 = 1 << 4;
const NOT_WRITABLE: u16 = 17;
const PARSE_ERROR: u16 = 266;
/// No SNMP message is longer.
const LONGEST_PAYLOAD: usize = 1 << 20;
/// A GetBulk gets no further rounds beyond so many bytes.
const LONGEST_BULK: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Value {
    Integer(i32),
    Text(String),
    Name(Oid),
    Counter32(u32),
    Gauge32(u32),
    Counter64(u64),
    NoSuchInstance,
    EndOfMibView,
}

/// A payload in network byte order.
#[derive(Default)]
pub(super) struct Writer(Vec<u8>);

impl Writer {
    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.extend(bytes);
        self
    }

    pub fn oid(&mut self, oid: &[u32]) -> &mut Self {
        self.bytes(&[oid.len() as u8, 0, 0, 0]);
        oid.iter().fold(self, |writer, part| writer.bytes(&part.to_be_bytes()))
    }

    pub fn text(&mut self, text: &str) -> &mut Self {
        let padding = text.len().next_multiple_of(4) - text.len();
        self.bytes(&(text.len() as u32).to_be_bytes()).bytes(text.as_bytes()).bytes(&[0; 3][..padding])
    }

    pub fn binding(&mut self, name: &[u32], value: &Value) -> &mut Self {
        let mut head = |kind: u8| self.bytes(&[0, kind, 0, 0]).oid(name).0.len();
        match value {
            Value::Integer(_) => head(2),
            Value::Text(_) => head(4),
            Value::Name(_) => head(6),
            Value::Counter32(_) => head(65),
            Value::Gauge32(_) => head(66),
            Value::Counter64(_) => head(70),
            Value::NoSuchInstance => head(129),
            Value::EndOfMibView => head(130),
        };
        match value {
            Value::Integer(number) => self.bytes(&number.to_be_bytes()),
            Value::Text(text) => self.text(text),
            Value::Name(oid) => self.oid(oid),
            Value::Counter32(number) | Value::Gauge32(number) => self.bytes(&number.to_be_bytes()),
            Value::Counter64(number) => self.bytes(&number.to_be_bytes()),
            Value::NoSuchInstance | Value::EndOfMibView => self,
        }
    }

    /// The whole PDU. The `ids` are those of its session, its transaction and itself.
    pub fn pdu(&self, kind: u8, ids: [u32; 3]) -> Vec<u8> {
        let (ids, len) = (ids.map(u32::to_be_bytes), (self.0.len() as u32).to_be_bytes());
        [&[1, kind, NETWORK_BYTE_ORDER, 0], ids.as_flattened(), &len, &self.0].concat()
    }
}

struct Reader<'a> {
    rest: &'a [u8],
    flags: u8,
}

impl Reader<'_> {
    /// In network byte order, whichever the sender has used.
    fn number<const N: usize>(&mut self) -> Option<[u8; N]> {
        let mut bytes: [u8; N] = self.rest.split_off(..N)?.try_into().ok()?;
        if self.flags & NETWORK_BYTE_ORDER == 0 {
            bytes.reverse();
        }
        Some(bytes)
    }

    fn short(&mut self) -> Option<u16> {
        self.number().map(u16::from_be_bytes)
    }

    fn word(&mut self) -> Option<u32> {
        self.number().map(u32::from_be_bytes)
    }

    /// With whether a search includes it.
    fn oid(&mut self) -> Option<(Oid, bool)> {
        let &[len, prefix, include, _] = self.rest.split_off(..4)? else { return None };
        let start = if prefix == 0 { Vec::new() } else { vec![1, 3, 6, 1, prefix.into()] };
        let parts = start.into_iter().map(Some).chain((0..len).map(|_| self.word()));
        Some((parts.collect::<Option<Oid>>().filter(|it| it.len() <= 128)?, include != 0))
    }
}

/// One that the master agent has sent.
pub(super) struct Pdu {
    pub kind: u8,
    flags: u8,
    pub ids: [u32; 3],
    payload: Vec<u8>,
}

impl Pdu {
    pub fn read(stream: &mut impl Read) -> Result<Self> {
        let mut header = [0; HEADER_LEN];
        stream.read_exact(&mut header).context("it has closed the connection")?;
        let [version, kind, flags, ..] = header;
        let mut words = Reader { rest: &header[4..], flags };
        let [session, transaction, packet, len] = [(); 4].map(|()| words.word().expect("a header has four"));
        ensure!(version == 1 && len as usize <= LONGEST_PAYLOAD, "it does not speak AgentX");
        let mut payload = vec![0; len as usize];
        stream.read_exact(&mut payload).context("it has closed the connection")?;
        Ok(Self { kind, flags, ids: [session, transaction, packet], payload })
    }

    /// That of a Response.
    pub fn error(&self) -> Option<u16> {
        Reader { rest: self.payload.get(4..)?, flags: self.flags }.short().filter(|_| self.kind == RESPONSE)
    }

    /// `None` if it needs none.
    pub fn response(&self, instances: &Instances) -> Option<Vec<u8>> {
        let mut bindings = Writer::default();
        let (error, index): (u16, u16) = match self.kind {
            RESPONSE | CLEANUP_SET => return None,
            TEST_SET => (NOT_WRITABLE, 1),
            GET | GET_NEXT | GET_BULK if self.search(instances, &mut bindings).is_some() => (0, 0),
            _ => (PARSE_ERROR, 0),
        };
        let mut response = Writer::default();
        response.bytes(&[0; 4]).bytes(&error.to_be_bytes()).bytes(&index.to_be_bytes()).bytes(&bindings.0);
        Some(response.pdu(RESPONSE, self.ids))
    }

    /// It writes nothing if it fails.
    fn search(&self, instances: &Instances, bindings: &mut Writer) -> Option<()> {
        // Nothing is registered in any other.
        (self.flags & NON_DEFAULT_CONTEXT == 0).then_some(())?;
        let (mut reader, mut ranges) = (Reader { rest: &self.payload, flags: self.flags }, Vec::new());
        let (once, rounds) = if self.kind == GET_BULK { (reader.short()?, reader.short()?) } else { (0, 1) };
        while !reader.rest.is_empty() {
            ranges.push((reader.oid()?, reader.oid()?.0));
        }
        let answer = |bindings: &mut Writer, ((name, is_included), end): &mut ((Oid, bool), Oid)| {
            if self.kind == GET {
                bindings.binding(name, instances.get(name).unwrap_or(&Value::NoSuchInstance));
                return false;
            }
            let start =
                if std::mem::take(is_included) { Bound::Included(&*name) } else { Bound::Excluded(&*name) };
            let next = instances.range::<Oid, _>((start, Bound::Unbounded)).next();
            let next = next.filter(|&(next, _)| end.is_empty() || next < end);
            next.inspect(|(next, _)| name.clone_from(next));
            bindings.binding(name, next.map_or(&Value::EndOfMibView, |(_, value)| value));
            next.is_some()
        };
        let mut repeated = ranges.split_off(ranges.len().min(once.into()));
        ranges.iter_mut().for_each(|range| _ = answer(bindings, range));
        for _ in 0..rounds {
            let found = repeated.iter_mut().map(|range| usize::from(answer(bindings, range))).sum::<usize>();
            if found == 0 || bindings.0.len() > LONGEST_BULK {
                break;
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn instances() -> Instances {
        [1, 2, 3].map(|it| (vec![1, 3, 6, 1, 4, it], Value::Gauge32(it))).into()
    }

    /// In the other byte order, and with a prefix, neither of which snmpd uses towards this subagent.
    fn get_bulk() -> Vec<u8> {
        let range = |last: u8, include: u8| [1, 4, include, 0, last, 0, 0, 0, 0, 0, 0, 0];
        let header = [1, GET_BULK, 0, 0, 7, 0, 0, 0, 8, 0, 0, 0, 9, 0, 0, 0, 28, 0, 0, 0];
        [&header[..], &[1, 0, 50, 0], &range(1, 1), &range(1, 0)].concat()
    }

    #[test]
    fn a_bulk_walk_repeats_all_but_the_first_ranges_until_the_end() {
        let mut expected = Writer::default();
        expected.bytes(&[0; 8]);
        instances().iter().for_each(|(name, value)| _ = expected.binding(name, value));
        expected.binding(&[1, 3, 6, 1, 4, 3], &Value::EndOfMibView);
        let response = Pdu::read(&mut &get_bulk()[..]).unwrap().response(&instances());
        assert_eq!(response, Some(expected.pdu(RESPONSE, [7, 8, 9])));
    }

    #[test]
    fn any_damaged_request_is_refused_or_answered() {
        let mut refused = 0;
        for (at, byte) in (0..get_bulk().len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut request = get_bulk();
            request[at] = byte;
            let response = Pdu::read(&mut &request[..]).ok().and_then(|it| it.response(&instances()));
            let error = response.map(|it| Pdu::read(&mut &it[..]).unwrap().error().unwrap());
            refused += usize::from(error == Some(PARSE_ERROR));
        }
        assert!(refused > 1000, "{refused}");
    }
}
