//! Packets whose headers grow or shrink.

use keel_memory::{Cache, Pool};
use keel_state::testing::{Network, Refused, first_entry, member};
use keel_state::*;
use zerocopy::IntoBytes;

use crate::buffers::Card;
use crate::counting::{Count, Counting, SHARD, reads_counting_packets};

const OWNER: usize = 0;
const ENTRY: usize = 2;

/// Counts, and then puts 24 bytes in place of the number of an odd flow, and one in place of any other.
#[derive(Default)]
struct Splicing(Option<Splice>);

fn splice_for(flow: u32) -> Splice {
    if flow % 2 == 1 { Splice::new(4, [1; 24]) } else { Splice::new(4, [2]) }
}

impl NetworkFunction for Splicing {
    reads_counting_packets!();

    fn process(
        &mut self,
        state: &mut Transaction<'_, Count, ()>,
        parsed: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        self.0 = Some(splice_for(parsed.1));
        Counting.process(state, parsed, found, packet)
    }

    fn take_splice(&mut self) -> Option<Splice> {
        self.0.take()
    }
}

impl BurstFunction for Splicing {
    fn headers_len(&self, side: Side, packet: &[u8]) -> Option<usize> {
        Counting.headers_len(side, packet)
    }

    fn ordinary_kind(&self, _: &Self::Parsed) -> Option<usize> {
        Some(0)
    }

    fn process_in_place(
        &mut self,
        found: InPlace<'_, Count>,
        parsed: &Self::Parsed,
        packet: &mut [u8],
    ) -> Option<Side> {
        found.record.packets += 1;
        packet[4..8].copy_from_slice(found.record.packets.as_bytes());
        self.0 = Some(splice_for(parsed.1));
        Some(Side::Outside)
    }
}

#[test]
fn a_packet_changes_its_length_whether_it_is_copied_or_parked_and_no_payload_moves_in_a_buffer() {
    let packet = |flow: u32, count: u32| [[flow, count].as_bytes(), &Vec::from_iter(0..200)].concat();
    let pool = Pool::new(10, 256).unwrap();
    for (node, last) in [(OWNER, Channel::Log), (ENTRY, Channel::Verdict)] {
        for held_buffers in [0, 10] {
            let settings = Settings { held_buffers, park_from: Some(100), ..Settings::new(1) };
            let mut network =
                Network::new(3, settings, Splicing::default, || Store::new(10, HashKey([1, 2]), ()));
            (0..3).for_each(|node| network.adopt(node, SHARD, &first_entry(&[OWNER, 1])));
            network.finish_work();
            let expected = [(1, 1), (2, 1), (1, 2), (2, 2)].map(|(flow, count)| {
                let mut buffer = Cache::new(pool).allocate().unwrap();
                buffer.append(&packet(flow, 0)).unwrap();
                let (end, spliced) =
                    (buffer.as_ptr_range().end.addr(), splice_for(flow).applied_to(&packet(flow, count)));
                network.inject_burst(node, [(Side::Inside, &mut Some(buffer))]);
                let start = (held_buffers > 0).then_some(end - spliced.len());
                (spliced, start)
            });
            let mut card = Card::default();
            while let Some(message) = network.in_flight.pop_front() {
                if (message.to, message.channel) == (node, last) {
                    network.engines[node].handle_datagram(
                        network.now,
                        member(message.from),
                        &message.bytes,
                        &mut card,
                    );
                } else {
                    network.deliver(&message);
                }
            }
            network.engines[node].flush(network.now, &mut card);
            assert_eq!(card.0, expected);
            assert_eq!(expected.map(|(packet, _)| packet.len()), [228, 205, 228, 205]);
        }
    }
}
