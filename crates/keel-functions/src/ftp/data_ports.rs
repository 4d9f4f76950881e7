//! The port that each server of FTP calls from, if that is always the same. One worker keeps this, in bounded memory, and no copy has it.
//!
//! It is only a hint where to look for a subscriber's last transfer. Without it, that one's port has to rest.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{IpAddr, SocketAddr};

const PLACES: usize = 1024;

#[derive(Default)]
pub(crate) struct DataPorts(Vec<Option<SocketAddr>>);

impl DataPorts {
    /// Notes that a server has called one port of a subscriber twice from this `end`.
    pub fn note(&mut self, end: SocketAddr) {
        self.0.resize(PLACES, None);
        self.0[place_of(end.ip())] = Some(end);
    }

    pub fn of(&self, server: IpAddr) -> Option<u16> {
        self.0.get(place_of(server))?.filter(|it| it.ip() == server).map(|it| it.port())
    }
}

fn place_of(server: IpAddr) -> usize {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(server) as usize % PLACES
}
