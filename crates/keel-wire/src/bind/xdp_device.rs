//! An interface that has AF_XDP sockets: one that the configuration names, or a bond's member.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use keel_io::Watch;
use keel_io::xdp::{self, Binding, Interface, MAX_MTU, Mode, Program, Receiver, Sender};
use keel_memory::{Cache, Pool};
use tracing::{info, warn};

use super::link_faults;
use crate::rings::xdp::Queue;
use crate::rings::{READ, RxQueue};

/// The kernel frees a dead process's queues in the background, so a quick restart finds them busy.
const BUSY_FOR: Duration = Duration::from_secs(5);
const TRY_AGAIN: Duration = Duration::from_millis(20);
/// On one interface: one for each side.
const MOST_VLANS: usize = 2;
/// Intel's drivers take XDP only if a frame, with two tags, fits 3 KiB. They then say that they have no XDP at all.
const NATIVE_MTU: usize = 3046;

pub(super) struct Device {
    pub name: String,
    /// Of the interface that the sockets are bound to, or zero while there are none.
    pub index: Arc<AtomicU32>,
    pub queues: Vec<Queue>,
    /// How many it had before it had the program.
    bare_queues: usize,
    program: Program,
    /// The index that the program is on, and how. To attach it again could reset the card.
    attached: Option<(u32, Mode)>,
    zero_copy: bool,
    binding: Option<Binding>,
}

impl Device {
    /// Each worker has a pool and a watch. Worker `w` of `n` reads queues `w`, `w + n` and so on.
    pub fn open(
        name: &str,
        program: Program,
        zero_copy: bool,
        workers: &[(&'static Pool, Arc<Watch>)],
    ) -> Result<Self> {
        let (name, index, queues) = (name.to_owned(), Arc::default(), Vec::new());
        let bare_queues = Interface::find(&name).map_err(|error| explain(&name, error))?.receive_queues;
        let mut device =
            Self { name, index, queues, bare_queues, program, attached: None, zero_copy, binding: None };
        let (interface, mode) = device.attach()?;
        // The kernel's cost for a socket grows with its pool, so the queues that no worker sends on have one each.
        let pool_of = |queue| workers.get(queue).map_or_else(|| pool(1, 0), |&(pool, _): &(_, _)| Ok(pool));
        let pools = (0..interface.receive_queues).map(pool_of).collect::<Result<Vec<_>>>()?;
        let sockets = device.open_sockets(&interface, mode, &pools)?;
        (device.binding, device.index) = (Some(sockets[0].0.binding()), Arc::new(interface.index.into()));
        for (socket, (_, watch)) in sockets.into_iter().zip(workers.iter().cycle()) {
            device.queues.push(Queue::new(socket, watch.clone())?);
        }
        Ok(device)
    }

    /// Whether it has sockets. It lets them go if their interface has been deleted.
    pub fn is_open(&mut self) -> bool {
        if self.binding.take_if(|binding| binding.has_just_ended()).is_some() {
            self.index.store(0, Relaxed);
            self.attached = None;
            self.queues.iter().for_each(|queue| _ = queue.replace(None));
        }
        self.binding.is_some()
    }

    pub fn has_program(&self) -> bool {
        self.attached.is_some()
    }

    /// Opens sockets on the interface that now has its name.
    pub fn reopen(&mut self) -> Result<()> {
        // Some drivers take no other number of queues while they have a program.
        if !self.has_program() {
            self.expect_queues(&Interface::find(&self.name)?, self.bare_queues)?;
        }
        let (interface, mode) = self.attach()?;
        self.expect_queues(&interface, self.queues.len())?;
        let pools = Vec::from_iter(self.queues.iter().map(RxQueue::pool));
        let sockets = self.open_sockets(&interface, mode, &pools)?;
        let binding = sockets[0].0.binding();
        self.queues.iter().zip(sockets).try_for_each(|(queue, socket)| queue.replace(Some(socket)))?;
        self.binding = Some(binding);
        self.index.store(interface.index, Relaxed);
        Ok(())
    }

    fn expect_queues(&self, interface: &Interface, had: usize) -> Result<()> {
        let (name, has) = (&self.name, interface.receive_queues);
        ensure!(
            has == had,
            "it has {has} queues, and had {had}; set those again with `ethtool -L {name}`, or restart the node"
        );
        Ok(())
    }

    /// Returns the interface as it then is.
    fn attach(&mut self) -> Result<(Interface, Mode)> {
        let name = &self.name;
        let find = || Interface::find(name).map_err(|error| explain(name, error));
        Interface::keep_tags(name).with_context(|| {
        format!(
            "cannot turn `rxvlan` off on {name}, so AF_XDP would take the frames of every VLAN for untagged ones; run \
             `ethtool -K {name} rxvlan off rx-vlan-stag-hw-parse off`, now and at each boot"
        )
    })?;
        let interface = find()?;
        let mode = match self.attached.take() {
            Some((index, mode)) if index == interface.index => mode,
            _ => attach(name, &interface, &mut self.program).map_err(|error| explain(name, error))?,
        };
        self.attached = Some((interface.index, mode));
        // virtio's driver has just added queues for XDP, and its card spreads frames over those too.
        let with_queues = find()?;
        ensure!(with_queues.index == interface.index, "{name} has gone");
        Ok((with_queues, mode))
    }

    /// There is a pool for each queue.
    fn open_sockets(
        &mut self,
        device: &Interface,
        mode: Mode,
        pools: &[&'static Pool],
    ) -> Result<Vec<(Receiver, Sender)>> {
        let (name, may_skip_copy, mut sockets) =
            (&self.name, mode == Mode::Native && self.zero_copy, Vec::new());
        let explain = |error| explain(name, error);
        ensure!(device.mtu <= MAX_MTU, "the MTU of {name} has just been raised to {}", device.mtu);
        for (queue, pool) in (0..).zip(pools) {
            let (receiver, sender) =
                patiently(|| xdp::open(device, queue, may_skip_copy, pool)).map_err(explain)?;
            self.program.direct(queue, &receiver).map_err(explain)?;
            sockets.push((receiver, sender));
        }
        info!(
            "{name} has {} queues on {} XDP, {}",
            device.receive_queues,
            if mode == Mode::Native { "native" } else { "generic" },
            match (sockets.iter().all(|(_, sender)| sender.is_zero_copy()), may_skip_copy) {
                (true, _) => "with zero copy",
                (false, true) => "in copy mode, since its driver has no other",
                (false, false) => "in copy mode, without trying zero copy",
            }
        );
        Ok(sockets)
    }
}

pub(super) fn pool(sockets: usize, spare: usize) -> Result<&'static Pool> {
    let buffers = sockets * (xdp::BUFFERS + 2 * MOST_VLANS * (Cache::CAPACITY + READ)) + spare;
    Pool::of_pages(buffers).context("cannot make the buffers for AF_XDP")
}

/// Fails unless the interface of this name can be used. It only reads.
pub(super) fn check(name: &str, wire_mtu: usize, workers: usize) -> Result<()> {
    let interface = Interface::find(name).with_context(|| format!("{name} has gone"))?;
    let queues = interface.receive_queues.min(interface.send_queues);
    let card = Card { mtu: interface.mtu, queues, must_strip_tags: Interface::must_strip_tags(name)? };
    check_card(name, card, wire_mtu, workers)
}

/// What decides whether a device can be used.
struct Card {
    mtu: usize,
    queues: usize,
    must_strip_tags: bool,
}

fn check_card(name: &str, card: Card, wire_mtu: usize, workers: usize) -> Result<()> {
    let Card { mtu, queues, must_strip_tags } = card;
    ensure!(
        mtu <= MAX_MTU,
        "{name} has an MTU of {mtu}, and the most on AF_XDP is {MAX_MTU}; run `ip link set {name} mtu {wire_mtu}`"
    );
    ensure!(wire_mtu <= mtu, "`wire.mtu` is {wire_mtu}, but {name} has an MTU of {mtu}; make them agree");
    ensure!(
        workers <= queues,
        "`node.workers` is {workers}, but {name} has {queues} queues and each worker needs its own; lower it, or add \
         queues with `ethtool -L {name}`"
    );
    ensure!(
        !must_strip_tags,
        "{name} has `rxvlan` fixed on, so AF_XDP would take the frames of every VLAN for untagged ones; use another card or wire"
    );
    Ok(())
}

/// What would make the interface of this name slow. It only reads.
pub(super) fn warnings(name: &str, zero_copy: bool) -> Vec<String> {
    let (mtu, has_lro) = (Interface::find(name).map_or(0, |it| it.mtu), Interface::has_lro(name));
    card_warnings(name, mtu, has_lro.unwrap_or(false), Interface::receive_slots(name).filter(|_| zero_copy))
}

fn card_warnings(name: &str, mtu: usize, has_lro: bool, slots: Option<usize>) -> Vec<String> {
    const SLOWER: &str = "refuse XDP, and the kernel then runs it, which is much slower";
    let most = Receiver::CARD_SLOTS;
    let warnings = [
        (mtu > NATIVE_MTU).then(|| {
            format!("{name} has an MTU of {mtu}; above {NATIVE_MTU} some drivers {SLOWER}")
        }),
        has_lro.then(|| format!("{name} has LRO on, with which drivers {SLOWER}; run `ethtool -K {name} lro off`")),
        slots.filter(|&slots| slots > most).map(|slots| {
            format!(
                "{name} has rings of {slots} slots, which zero copy cannot keep full, so each read may take a system call; \
                 run `ethtool -G {name} rx {most}`"
            )
        }),
    ];
    warnings.into_iter().flatten().collect()
}

fn attach(name: &str, interface: &Interface, program: &mut Program) -> io::Result<Mode> {
    let mut attach = |mode| patiently(|| program.attach(interface, mode)).map(|()| mode);
    link_faults::note_refusal(name, None);
    attach(Mode::Native).or_else(|error| {
        if is_busy(&error) || error.kind() == ErrorKind::PermissionDenied {
            return Err(error);
        }
        warn!("the driver of {name} refuses XDP ({error}), so the kernel runs it, which is slower");
        let can_be_mended = error.kind() != ErrorKind::Unsupported || interface.mtu > NATIVE_MTU;
        link_faults::note_refusal(name, can_be_mended.then(|| error.to_string()));
        attach(Mode::Generic)
    })
}

fn is_busy(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::AlreadyExists | ErrorKind::AddrInUse)
}

pub(super) fn patiently<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(error) if is_busy(&error) && start.elapsed() < BUSY_FOR => std::thread::sleep(TRY_AGAIN),
            result => return result,
        }
    }
}

pub(super) fn explain(name: &str, error: io::Error) -> anyhow::Error {
    let remedy = if is_busy(&error) {
        "another program has XDP on it, as `ip link` shows; stop that one"
    } else {
        "it takes Linux 5.9 or later, and root or else CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF and CAP_IPC_LOCK, \
         which /usr/share/keel/af-xdp.conf gives the service"
    };
    anyhow!("cannot use AF_XDP on {name} ({error}); {remedy}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_would_slow_a_card_is_named_with_its_remedy() {
        assert_eq!(card_warnings("eth1", 3046, false, Some(2048)), [""; 0]);
        let [mtu, lro, ring] = &card_warnings("eth1", 3047, true, Some(8160))[..] else { panic!() };
        assert!(mtu.contains("above 3046") && lro.contains("lro off") && ring.contains("-G eth1 rx 2048"));
    }

    #[test]
    fn a_card_that_must_strip_tags_is_refused() {
        let check =
            |must_strip_tags| check_card("eth1", Card { mtu: 1500, queues: 2, must_strip_tags }, 1500, 2);
        check(false).unwrap();
        assert!(check(true).unwrap_err().to_string().starts_with("eth1 has `rxvlan` fixed on"));
    }
}
