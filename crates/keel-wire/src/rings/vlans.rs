//! IEEE 802.1Q tags. Each VLAN of an interface passes for an interface of its own, with untagged frames.
//!
//! A tag is taken off and put on where the frame lies, by moving its two addresses. A thread has the same queue of every VLAN,
//! so none ever waits for the locks here.

use std::sync::{Arc, Mutex, MutexGuard};

use keel_memory::{Buffer, Cache, Pool};
use keel_packet::ethernet;
use keel_state::Time;

use super::{Queues, RxQueue, TxQueue};

/// How much longer a tagged frame is.
pub(crate) const TAG_LEN: usize = 4;
const ADDRESSES_LEN: usize = 12;
const TAGGED: [u8; 2] = [0x81, 0x00];
const ID_MASK: u16 = 0xfff;
/// Priority 6, internetwork control, so that switches too keep BFD and heartbeats from waiting behind packets.
const CONTROL_PRIORITY: u16 = 6 << 13;

/// Returns the queues of each of these VLANs, where none stands for untagged frames. The last queue is the control thread's.
pub(crate) fn split(queues: Queues, vlans: &[Option<u16>]) -> Vec<Queues> {
    let (mut all, last) = (Vec::from_iter(vlans.iter().map(|_| Queues::new())), queues.len() - 1);
    for (number, (receiver, sender)) in queues.into_iter().enumerate() {
        let senders = split_sender(sender, vlans, if number == last { CONTROL_PRIORITY } else { 0 });
        let pairs = split_receiver(receiver, vlans).into_iter().zip(senders);
        all.iter_mut().zip(pairs).for_each(|(of_vlan, pair)| of_vlan.push(pair));
    }
    all
}

/// The same for one receiving queue. One thread must read them all, in this order.
pub(crate) fn split_receiver(queue: Box<dyn RxQueue>, vlans: &[Option<u16>]) -> Vec<Box<dyn RxQueue>> {
    if vlans == [None] {
        return vec![queue];
    }
    let sorted = vlans.iter().map(|vlan| (vlan.unwrap_or(0), Vec::new())).collect();
    let trunk = Arc::new(Mutex::new(Trunk { queue, fresh: Vec::new(), sorted }));
    (0..vlans.len()).map(|place| Box::new(VlanRx { trunk: trunk.clone(), place }) as _).collect()
}

/// The same for one sending queue. `priority` is as it stands in a tag.
pub(crate) fn split_sender(
    queue: Box<dyn TxQueue>,
    vlans: &[Option<u16>],
    priority: u16,
) -> Vec<Box<dyn TxQueue>> {
    if vlans == [None] {
        return vec![queue];
    }
    let queue = Arc::new(Mutex::new(queue));
    vlans
        .iter()
        .map(|vlan| Box::new(VlanTx { queue: queue.clone(), tag: vlan.map(|id| id | priority) }) as _)
        .collect()
}

/// A tagged copy of one of the control thread's frames.
pub(crate) fn control_frame(frame: &[u8], vlan: u16) -> Vec<u8> {
    let (addresses, rest) = frame.split_at(ADDRESSES_LEN);
    [addresses, &TAGGED, &(vlan | CONTROL_PRIORITY).to_be_bytes(), rest].concat()
}

/// What follows a frame's header, and its tag if it has one.
#[inline]
pub(crate) fn packet_in(frame: &[u8]) -> &[u8] {
    let is_tagged = frame.get(ADDRESSES_LEN..ethernet::HEADER_LEN) == Some(&TAGGED);
    frame.get(ethernet::HEADER_LEN + if is_tagged { TAG_LEN } else { 0 }..).unwrap_or_default()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("only one thread takes this lock")
}

struct Trunk {
    queue: Box<dyn RxQueue>,
    fresh: Vec<Buffer>,
    /// Each VLAN's id, or zero, and its frames from the last read.
    sorted: Vec<(u16, Vec<Buffer>)>,
}

impl Trunk {
    /// A frame of any other VLAN keeps its tag. It may be a realm's, and otherwise will be counted as a bad one.
    fn read(&mut self, cache: &mut Cache, most: usize) -> usize {
        let waiting = self.queue.receive(cache, &mut self.fresh, most);
        for mut frame in self.fresh.drain(..) {
            let id = vlan_of(&frame);
            let place = self.sorted.iter().position(|(its, _)| *its == id.unwrap_or(0));
            let loses_tag = place.and(id).is_some();
            if loses_tag {
                frame.copy_within(..ADDRESSES_LEN, TAG_LEN);
                frame.resize(-(TAG_LEN as isize), 0).expect("it only shrinks");
            }
            // A second tag would now pass for a realm's, and a stray untagged frame for one of the first VLAN.
            if loses_tag && vlan_of(&frame).is_some() || place.is_none() && id.is_none() {
                frame.resize(0, -(frame.len() as isize)).expect("it only shrinks");
            }
            self.sorted[place.unwrap_or(0)].1.push(frame);
        }
        waiting
    }
}

/// The frame's VLAN, if it has a tag. It is zero for one with only a priority.
#[inline]
fn vlan_of(frame: &[u8]) -> Option<u16> {
    let &[.., first, second, high, low] = frame.first_chunk::<{ ADDRESSES_LEN + TAG_LEN }>()?;
    ([first, second] == TAGGED).then_some(u16::from_be_bytes([high, low]) & ID_MASK)
}

/// Returns whether there was room. A realm's frame has its own tag already.
#[inline]
fn tag(frame: &mut Buffer, tag: u16) -> bool {
    if vlan_of(frame).is_some() {
        return true;
    }
    let is_tagged = frame.resize(TAG_LEN as isize, 0).is_ok();
    if is_tagged {
        frame.copy_within(TAG_LEN..TAG_LEN + ADDRESSES_LEN, 0);
        frame[ADDRESSES_LEN..][..TAG_LEN].copy_from_slice([TAGGED, tag.to_be_bytes()].as_flattened());
    }
    is_tagged
}

/// The first VLAN's reads the ring for all. A thread reads the others' straight after it.
struct VlanRx {
    trunk: Arc<Mutex<Trunk>>,
    place: usize,
}

impl RxQueue for VlanRx {
    fn pool(&self) -> &'static Pool {
        lock(&self.trunk).queue.pool()
    }

    fn slots(&self) -> usize {
        lock(&self.trunk).queue.slots()
    }

    fn receive(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize {
        let mut trunk = lock(&self.trunk);
        let waiting =
            if self.place == 0 { trunk.read(cache, most) } else { trunk.sorted[self.place].1.len() };
        into.append(&mut trunk.sorted[self.place].1);
        waiting
    }

    fn set_interrupts(&mut self, are_wanted: bool) -> bool {
        self.place == 0 && lock(&self.trunk).queue.set_interrupts(are_wanted)
    }

    fn drop_counter(&self) -> std::io::Result<Option<keel_io::DropCounter>> {
        if self.place == 0 { lock(&self.trunk).queue.drop_counter() } else { Ok(None) }
    }
}

struct VlanTx {
    queue: Arc<Mutex<Box<dyn TxQueue>>>,
    tag: Option<u16>,
}

impl TxQueue for VlanTx {
    fn pool(&self) -> &'static Pool {
        lock(&self.queue).pool()
    }

    /// It takes the whole burst, or what was left would be tagged again.
    fn transmit(&mut self, cache: &mut Cache, burst: &mut Vec<Buffer>, stale_at: Time) -> usize {
        if let Some(its) = self.tag {
            burst.retain_mut(|frame| tag(frame, its));
        }
        lock(&self.queue).transmit_all(cache, burst, stale_at)
    }

    fn expire(&mut self, cache: &mut Cache) -> usize {
        lock(&self.queue).expire(cache)
    }
}
