//! Shares out interfaces that the kernel does not see: memif's and DPDK's. Each has a queue for each worker, and then one
//! for the control thread.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use keel_io::Bell;

use super::group::Group;
use super::{dpdk, memif};
use crate::NeighbourSockets;
use crate::rings::{ControlQueues, Meters, Receivers, Senders, Waker, vlans};
use crate::settings::Settings;
use crate::sockets::{Inlet, Outlet, Port};

/// How long a worker sleeps between looks at rings that raise no interrupt. A lone packet waits for three or four such naps.
const WORKERS_NAP: RangeInclusive<Duration> = Duration::from_micros(100)..=Duration::from_millis(1);
/// The same for the control thread. Any longer, and it could delay echoes as much as a full link does.
const CONTROL_NAP: RangeInclusive<Duration> = Duration::from_micros(450)..=Duration::from_micros(450);

/// One thread's rings.
pub(crate) struct Share {
    pub receivers: Receivers,
    pub senders: Senders,
    /// Wakes the thread, if it waits on `receivers`.
    pub bell: Arc<Bell>,
}

pub(super) fn bind(settings @ Settings { wire, .. }: &Settings) -> Result<(Vec<Port>, NeighbourSockets)> {
    let (shares, control) = attach(settings, &Group::of_routers(settings))?;
    let mut meters = Meters::default();
    let port = |Share { receivers, senders, .. }| {
        meters.add(&receivers, &senders);
        Port { inlet: Inlet::Rings(receivers.into()), outlet: Outlet::Rings(senders) }
    };
    let ports = shares.into_iter().map(port).collect();
    let queues = ControlQueues::new(wire, control.receivers, control.senders, meters);
    Ok((ports, NeighbourSockets::new(wire, Box::new(queues))?))
}

/// Returns the workers' shares of the interfaces, and the control thread's.
pub(crate) fn attach(settings: &Settings, group: &Group) -> Result<(Vec<Share>, Share)> {
    let Settings { ref wire, workers, .. } = *settings;
    let bells = (0..=workers).map(|_| Bell::new().map(Arc::new)).collect::<Result<Vec<_>, _>>()?;
    // An interface that does not steer may put subscribers' packets on any queue.
    let reader_of = |queue| if queue < workers || wire.is_steered() { queue } else { 0 };
    let interfaces = match (&wire.memif, &wire.dpdk) {
        (Some(server), _) => memif::open(
            server,
            group,
            &Vec::from_iter((0..=workers).map(|queue| bells[reader_of(queue)].clone())),
        )?,
        (_, Some(dpdk)) => dpdk::open(settings, dpdk, group)?,
        (None, None) => unreachable!("the wire is memif or DPDK"),
    };
    let pool = interfaces[0][0].0.pool();
    let mut queues: Vec<_> = (0..=workers).map(|_| (Vec::new(), Vec::new())).collect();
    let of_vlans =
        interfaces.into_iter().zip(&group.interfaces).flat_map(|(all, it)| vlans::split(all, &it.vlans));
    for (interface, its_queues) in of_vlans.enumerate() {
        for (queue, (receiver, sender)) in its_queues.into_iter().enumerate() {
            queues[reader_of(queue)].0.push((interface, receiver));
            queues[queue].1.push(sender);
        }
    }
    let share = |(thread, ((receivers, senders), bell)): (usize, (_, Arc<Bell>))| {
        let waker = match wire.dpdk {
            Some(_) => Waker::polled(bell.clone(), if thread < workers { WORKERS_NAP } else { CONTROL_NAP })?,
            None => Waker::Bell(bell.clone()),
        };
        let receivers = Receivers::new(receivers, waker).with_spares_in(pool);
        Ok(Share { receivers, senders: Senders::new(senders, group.mtu).with_spares_in(pool), bell })
    };
    let mut shares = queues.into_iter().zip(bells).enumerate().map(share).collect::<Result<Vec<_>>>()?;
    let control = shares.pop().expect("there is one more than there are workers");
    Ok((shares, control))
}
