//! The commands that name an address (RFC 959, section 4.1.2; RFC 2428).

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};

/// A command whose argument may have to change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verb {
    Port,
    ExtendedPort,
    ExtendedPassive,
}

impl Verb {
    /// Each with the start of its line, in either case. All of those are as long.
    pub const ALL: [(Self, &[u8; Self::LEN]); 3] =
        [(Self::Port, b"PORT "), (Self::ExtendedPort, b"EPRT "), (Self::ExtendedPassive, b"EPSV ")];
    pub const LEN: usize = 5;

    /// Where an `argument` asks the server to connect to.
    pub fn end_in(self, argument: &[u8]) -> Option<SocketAddr> {
        let argument = str::from_utf8(argument).ok()?.trim_matches(' ');
        match self {
            Self::Port => {
                let bytes = argument.split(',').map(|it| it.trim_matches(' ').parse().ok());
                let [a, b, c, d, high, low] = bytes.collect::<Option<Vec<u8>>>()?.try_into().ok()?;
                Some((Ipv4Addr::new(a, b, c, d), u16::from_be_bytes([high, low])).into())
            }
            Self::ExtendedPort => {
                let fields = Vec::from_iter(argument.split(argument.chars().next()?));
                let ["", family, address, port, ""] = fields[..] else { return None };
                let address: IpAddr = address.parse().ok()?;
                (family == if address.is_ipv4() { "1" } else { "2" })
                    .then_some((address, port.parse().ok()?).into())
            }
            Self::ExtendedPassive => None,
        }
    }

    /// Its argument for an `external` end.
    pub fn naming(self, external: SocketAddrV4) -> String {
        let ([a, b, c, d], [high, low]) = (external.ip().octets(), external.port().to_be_bytes());
        match self {
            Self::Port => format!("{a},{b},{c},{d},{high},{low}"),
            _ => format!("|1|{}|{}|", external.ip(), external.port()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_and_sound_argument_names_an_end() {
        for (verb, argument, end) in [
            (Verb::Port, "100,64,0,7,19,136", Some("100.64.0.7:5000")),
            (Verb::Port, " 100, 64,0,007,19,136 ", Some("100.64.0.7:5000")),
            (Verb::Port, "100,64,0,7,19", None),
            (Verb::Port, "100,64,0,7,19,136,1", None),
            (Verb::Port, "100,64,0,7,19,256", None),
            (Verb::ExtendedPort, "|1|100.64.0.7|5000|", Some("100.64.0.7:5000")),
            (Verb::ExtendedPort, "!2!2001:db8::7!5000!", Some("[2001:db8::7]:5000")),
            (Verb::ExtendedPort, "|2|100.64.0.7|5000|", None),
            (Verb::ExtendedPort, "|1|100.64.0.7|65536|", None),
            (Verb::ExtendedPort, "|1|100.64.0.7|5000", None),
            (Verb::ExtendedPort, "", None),
        ] {
            assert_eq!(verb.end_in(argument.as_bytes()), end.map(|it| it.parse().unwrap()), "{argument}");
        }
    }
}
