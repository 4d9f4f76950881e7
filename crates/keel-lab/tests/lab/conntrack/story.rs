//! Reads `stories.txt`, whose first lines explain the notation.

use std::net::SocketAddrV4;

use anyhow::{Context, Result, bail, ensure};
use etherparse::{TcpHeader, TcpOptionElement};
use keel_lab::addresses::Side;

use crate::support::packets::tcp_packet;

const DEFAULT_WINDOW: u16 = 10_000;
/// In a packet without IP options.
const TCP_CHECKSUM_OFFSET: usize = 36;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passes,
    Drops,
}

/// What happens on one pair of ports.
pub struct Story {
    pub name: &'static str,
    pub steps: Vec<Step>,
}

/// One segment, and what should become of it.
#[derive(Clone)]
pub struct Step {
    /// Where it is written, for messages.
    pub place: String,
    pub side: Side,
    /// Keel's.
    pub verdict: Verdict,
    pub linux_may_differ: bool,
    /// Its numbers count from the two ends' origins.
    header: TcpHeader,
    length: usize,
    sack: Option<u32>,
    is_damaged: bool,
    has_sequence_zero: bool,
}

impl Story {
    pub fn parse_all(text: &'static str) -> Result<Vec<Self>> {
        let mut stories = Vec::<Self>::new();
        for (number, line) in (1..).zip(text.lines()) {
            let (line, comment) = line.split_once('#').unwrap_or((line, ""));
            if let Some(name) = line.strip_prefix("= ") {
                stories.push(Self { name, steps: Vec::new() });
                continue;
            }
            for text in line.split(';').map(str::trim).filter(|text| !text.is_empty()) {
                let place = format!("line {number}, `{text}`");
                let steps = if let Some(name) = text.strip_prefix("after ") {
                    stories.iter().find(|story| story.name == name).context(place)?.steps.clone()
                } else {
                    let step = Step::parse(text, place.clone()).context(place)?;
                    ensure!(!step.linux_may_differ || !comment.is_empty(), "{} needs a reason", step.place);
                    vec![step]
                };
                stories.last_mut().context("the first story has no name")?.steps.extend(steps);
            }
        }
        Ok(stories)
    }
}

impl Step {
    fn parse(text: &str, place: String) -> Result<Self> {
        let mut words = text.split_whitespace();
        let mut next = |what| words.next().with_context(|| format!("it has no {what}"));
        let side = match next("direction")? {
            ">" => Side::Inside,
            "<" => Side::Outside,
            other => bail!("{other:?} is neither > nor <"),
        };
        let mut header = flagged(next("flags")?)?;
        header.sequence_number = number(next("sequence number")?)?;
        if header.ack {
            header.acknowledgment_number = number(next("acknowledgement")?)?;
        }
        let mut step = Self {
            place,
            side,
            verdict: Verdict::Passes,
            linux_may_differ: false,
            header,
            length: 0,
            sack: None,
            is_damaged: false,
            has_sequence_zero: false,
        };
        for word in words {
            match word.split_once('=').unwrap_or((word, "")) {
                ("len", bytes) => step.length = bytes.parse()?,
                ("win", window) => step.header.window_size = window.parse()?,
                ("scale", shift) => {
                    step.header.set_options(&[TcpOptionElement::WindowScale(shift.parse()?)])?
                }
                ("sack", "") => {
                    step.header.set_options(&[TcpOptionElement::SelectiveAcknowledgementPermitted])?
                }
                ("sack", end) => step.sack = Some(number(end)?),
                ("damaged", "") => step.is_damaged = true,
                ("zero", "") => step.has_sequence_zero = true,
                ("DROP", "") => step.verdict = Verdict::Drops,
                ("KEEL-DROPS", "") => (step.verdict, step.linux_may_differ) = (Verdict::Drops, true),
                ("LINUX-DROPS", "") => step.linux_may_differ = true,
                _ => bail!("{word:?} means nothing; see the top of the file"),
            }
        }
        Ok(step)
    }

    /// `origins` are the inside's and the outside's.
    pub fn packet(&self, from: SocketAddrV4, to: SocketAddrV4, origins: [u32; 2]) -> Result<Vec<u8>> {
        let [own, other] = if self.side == Side::Inside { origins } else { [origins[1], origins[0]] };
        let mut header = self.header.clone();
        (header.source_port, header.destination_port) = (from.port(), to.port());
        if !self.has_sequence_zero {
            header.sequence_number = header.sequence_number.wrapping_add(own);
        }
        if header.ack {
            header.acknowledgment_number = header.acknowledgment_number.wrapping_add(other);
        }
        if let Some(end) = self.sack.map(|end| end.wrapping_add(other)) {
            header.set_options(&[TcpOptionElement::SelectiveAcknowledgement(
                (end.wrapping_sub(1), end),
                [None; 3],
            )])?;
        }
        let mut packet = tcp_packet(*from.ip(), *to.ip(), header, &vec![b'x'; self.length])?;
        packet[TCP_CHECKSUM_OFFSET] ^= u8::from(self.is_damaged);
        Ok(packet)
    }
}

fn flagged(letters: &str) -> Result<TcpHeader> {
    let mut header = TcpHeader::new(0, 0, 0, DEFAULT_WINDOW);
    for letter in letters.chars().filter(|&letter| letter != '-') {
        *match letter {
            'S' => &mut header.syn,
            'A' => &mut header.ack,
            'F' => &mut header.fin,
            'R' => &mut header.rst,
            'P' => &mut header.psh,
            'U' => &mut header.urg,
            'E' => &mut header.ece,
            'C' => &mut header.cwr,
            _ => bail!("{letter:?} is not one of the flags SAFRPUEC"),
        } = true;
    }
    Ok(header)
}

fn number(word: &str) -> Result<u32> {
    Ok(word.replace('M', "000000").parse::<i32>()?.cast_unsigned())
}
