//! Takes hold of an interface again when it is made anew, as by a reload of its driver.
//!
//! This has a thread of its own, since a card can take seconds to accept a program.

use std::sync::Weak;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_io::xdp::{Interface, Link, Program, Station, Tap};

use super::kernel_bond::lose_echoes_on;
use super::link_faults::{self, Fault};
use super::stacking;
use super::xdp_device::{self, Device};

const LOOK_AGAIN: Duration = Duration::from_millis(100);

pub(super) struct Upkeep {
    /// The first of the file's that names the interface.
    pub section: &'static str,
    pub name: String,
    pub stations: Vec<Station>,
    pub has_tags: bool,
    pub is_bond: bool,
    pub taps: Vec<Weak<Tap>>,
    /// The wire's.
    pub mtu: usize,
    pub workers: usize,
}

impl Upkeep {
    /// The thread keeps the devices, and so their programs, for as long as the taps are in use.
    pub fn start(self, devices: Vec<Device>) -> Result<()> {
        let mut devices = Vec::from_iter(devices.into_iter().map(|device| (device, None)));
        let run = move || {
            while self.taps.iter().any(|tap| tap.strong_count() > 0) {
                let open = devices.iter_mut().map(|(device, stand_in)| self.tend(device, stand_in));
                // BFD comes up by the taps, and must not draw packets that would find no socket.
                if open.filter(|&is_open| is_open).count() > 0 {
                    // This fails only while there is no such interface.
                    let _ = self.bind_taps();
                }
                std::thread::sleep(LOOK_AGAIN);
            }
        };
        let thread = std::thread::Builder::new().name("xdp".into());
        thread.spawn(run).map(drop).context("cannot start a thread")
    }

    /// Returns whether it has sockets. A bond's member that cannot have any gets a `stand_in` for its program.
    fn tend(&self, device: &mut Device, stand_in: &mut Option<Program>) -> bool {
        if device.is_open() {
            return true;
        }
        let outcome = self.is_ready(&device.name).and_then(|is_ready| {
            *stand_in = None;
            is_ready.then(|| device.reopen()).transpose()
        });
        let fault = match outcome {
            Ok(opened) => opened.is_none().then_some(Fault::Down),
            Err(error) => {
                if self.is_bond && stand_in.is_none() && !device.has_program() {
                    *stand_in = lose_echoes_on(&device.name, &self.stations).ok();
                }
                Some(Fault::Unusable(format!("{error:#}")))
            }
        };
        link_faults::note(&device.name, fault);
        device.is_open()
    }

    /// Whether a device is back in its place, and passes the checks of a start. By the time that its link is up, the host has set it up.
    fn is_ready(&self, name: &str) -> Result<bool> {
        let (Self { section, name: trunk, .. }, all) = (self, Link::all()?);
        let find = |name| all.iter().find(|link| link.name == name);
        let is_back = find(name).zip(find(trunk)).is_some_and(|(link, trunk)| {
            link.has_carrier && (link.index == trunk.index || link.master == Some(trunk.index))
        });
        if is_back {
            stacking::devices(section, trunk, &all, Interface::merges_segments)?;
            xdp_device::check(name, self.mtu, self.workers)?;
        }
        Ok(is_back)
    }

    fn bind_taps(&self) -> std::io::Result<()> {
        for tap in self.taps.iter().filter_map(Weak::upgrade).filter(|tap| tap.has_lost_interface()) {
            let interface = Interface::find(&self.name)?;
            if self.has_tags {
                tap.make_promiscuous(&interface)?;
            }
            tap.bind(&interface, &self.stations)?;
        }
        Ok(())
    }
}
