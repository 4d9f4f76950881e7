//! The `[floods]` section.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_node::config::check_socket_path;
use serde::Deserialize;

const LONGEST_HOLD_S: u32 = 86_400;

/// `[floods]`: what the node does about an address for which it drops many packets from outside.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Floods {
    /// `keel status` warns of an address from so many dropped packets a second.
    pub warn_pps: NonZeroU32,
    /// It keeps a flood off the cluster's links. It is off by default, since it ends the address's flows, and needs routers that
    /// honour the announcement. Turn it on if floods fill those links. See journal/0290.
    pub blackhole: Option<Blackhole>,
}

/// `[floods.blackhole]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Blackhole {
    /// From so many dropped packets a second, an address is given up.
    pub pps: NonZeroU32,
    /// For how long it is announced.
    #[serde(default = "usual_hold_s")]
    pub hold_s: u32,
    /// Written by the node, and included in a static protocol of BIRD's.
    pub routes_file: PathBuf,
    /// BIRD's control socket.
    pub bird_socket: PathBuf,
}

impl Default for Floods {
    fn default() -> Self {
        Self { warn_pps: NonZeroU32::new(10_000).expect("it is not 0"), blackhole: None }
    }
}

fn usual_hold_s() -> u32 {
    600
}

impl Blackhole {
    pub(crate) fn check(&self) -> Result<()> {
        let Self { hold_s, routes_file, bird_socket, .. } = self;
        ensure!(
            (1..=LONGEST_HOLD_S).contains(hold_s),
            "`floods.blackhole.hold_s` is {hold_s}; choose from 1 to {LONGEST_HOLD_S}"
        );
        ensure!(
            routes_file.file_name().is_some(),
            "`floods.blackhole.routes_file` is {routes_file:?}; name a file"
        );
        check_socket_path("floods.blackhole.bird_socket", bird_socket)
    }

    pub(crate) fn hold(&self) -> Duration {
        Duration::from_secs(self.hold_s.into())
    }
}
