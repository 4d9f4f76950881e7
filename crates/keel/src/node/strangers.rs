//! Keeps junk out of the sockets between nodes, where it would crowd out heartbeats and batches.
//!
//! Each port has a second, small socket for strangers. The kernel gives a datagram to the real socket only if it comes
//! from a member's address, and its header names that member's run and this node's. Those 32 bits are random, so only
//! someone who sees the traffic and can forge its source gets by, to fail authentication.

use std::net::SocketAddrV4;
use std::sync::Arc;

use anyhow::{Context, Result};
use keel_cluster::Members;
use keel_io::Instruction::{Choose, Save, SkipUnlessEqual, SourceAddress, Word, XorSaved};
use keel_io::{Inbox, Socket};
use keel_state::Member;
use tracing::warn;

use crate::link::Bound;

/// A port's sockets are numbered in the order that [`Bound`] binds them.
const STRANGERS: u32 = 0;
const MEMBERS: u32 = 1;

/// The strangers' socket of the heartbeats' port, and of each worker's.
#[derive(Clone)]
pub(super) struct Strangers(Arc<[Socket]>);

impl Strangers {
    /// Everyone is a stranger at first.
    pub fn new<'a>(ports: impl Iterator<Item = &'a Bound>) -> Result<Self> {
        let take = |port: &Bound| {
            let socket = port.for_strangers()?;
            keel_io::steer(&socket, &[Choose(STRANGERS)]).map(|()| socket)
        };
        let sockets = ports.map(take).collect::<Result<_, _>>();
        Ok(Self(sockets.context("cannot steer strangers' datagrams to their own socket")?))
    }

    /// From now on, everyone but these is a stranger.
    pub fn admit(&self, me: Member, members: &Members) {
        // The address and the runs are compared as one word, which keeps the program short in a large cluster.
        let mut program = vec![SourceAddress, Save, Word(keel_seal::RUNS_OFFSET as u32), XorSaved];
        for node in members.iter() {
            let runs = u32::from_be_bytes(keel_seal::runs(me.incarnation, node.member.incarnation));
            program.extend([SkipUnlessEqual(runs ^ node.address.ip().to_bits(), 1), Choose(MEMBERS)]);
        }
        program.push(Choose(STRANGERS));
        for socket in self.0.iter() {
            let steered = keel_io::steer(socket, &program).or_else(|error| {
                warn!("cannot filter junk at a port between nodes ({error}); raise net.core.optmem_max");
                keel_io::steer(socket, &[Choose(MEMBERS)])
            });
            if let Err(error) = steered {
                warn!(
                    "cannot change the filter of a port ({error}), so new nodes go unheard; restart this node"
                );
            }
        }
    }

    /// Shows `visit` what one read of each socket brings. In a flood, the kernel has dropped the rest.
    pub fn sample(&self, inbox: &mut Inbox, mut visit: impl FnMut(SocketAddrV4, &[u8])) {
        for socket in self.0.iter() {
            socket.receive(inbox);
            for train in inbox.trains() {
                train.datagrams.for_each(|datagram| visit(train.from, datagram));
            }
        }
    }
}
