//! `keel-lab bench --subject other`, with this test as the NAT.

use std::collections::HashMap;
use std::fs;
use std::net::SocketAddrV4;
use std::path::Path;
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_lab::addresses::Side;
use keel_lab::system::wait;
use keel_memif::{Cache, Pool, client};
use keel_packet::arp::{Arp, Operation};
use keel_packet::{Headers, Mac, Rewrite, ethernet};

use crate::support::Turn;
use crate::support::bench::{finish, start};

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/new-flows.toml");
/// At this pace a flow lasts for 40 s, and so outlives the run.
const RUN: &[&str] =
    &[WORKLOAD, "--nodes", "3", "--scale", "0.002", "--pace", "0.1", "--warmup", "0", "--seconds", "2"];
const OTHER: &[&str] = &["--wire", "memif", "--subject", "other", "--command"];
const MAC: Mac = [2; 6];
const FIRST_PORT: u16 = 1024;

#[test]
fn a_nat_that_attaches_by_memif_is_driven_and_judged() -> Result<()> {
    let _turn = Turn::take()?;
    let note = tempfile::NamedTempFile::new()?;
    let command = format!("echo $NAT_POOL_LAST $NAT_SOCKET >{} && exec sleep 600", note.path().display());
    let mut bench = start(&[RUN, OTHER, &[&command]].concat())?;
    let (address, socket) = wait::until("the command", || {
        let text = fs::read_to_string(&note)?;
        let words = text.strip_suffix('\n').and_then(|line| line.split_once(' '));
        let (address, socket) = words.context("it has not run")?;
        Ok((address.parse()?, socket.to_owned()))
    })?;
    let mut nat = Nat { next: SocketAddrV4::new(address, FIRST_PORT), other_end: HashMap::new() };
    nat.serve(socket.as_ref(), &mut bench)?;

    let (_, report) = finish(bench)?;
    assert_eq!(report["subject"], "other");
    assert!(report["breaches"].as_object().context("no breaches")?.values().all(|count| count == 0));
    assert!(report["packets_per_s"].as_f64() > Some(0.0) && report["flows_swept"].as_u64() > Some(0));
    Ok(())
}

#[test]
fn mistakes_in_starting_one_are_explained() -> Result<()> {
    let _turn = Turn::take()?;
    for (options, words) in [
        (&[OTHER, &["echo no licence; sleep 1"]].concat()[..], "no licence"),
        (&["--subject", "other", "--command", "true"], "add --wire memif"),
        (&["--wire", "memif", "--command", "true"], "give both"),
    ] {
        let output = start(&[RUN, options].concat())?.wait_with_output()?;
        let complaint = String::from_utf8(output.stderr)?;
        assert!(!output.status.success() && complaint.contains(words), "{options:?}: {complaint}");
    }
    Ok(())
}

/// Gives each inside port the next outside one, for good.
struct Nat {
    next: SocketAddrV4,
    other_end: HashMap<SocketAddrV4, SocketAddrV4>,
}

impl Nat {
    /// Forwards until the bench exits.
    fn serve(&mut self, socket: &Path, bench: &mut Child) -> Result<()> {
        let mut cache = Cache::new(Pool::new(1 << 14, 128)?);
        let connect =
            |id| client::connect(socket, &client::Settings { id, ..Default::default() }, cache.pool());
        let mut links = [connect(0)?, connect(1)?];
        while bench.try_wait()?.is_none() {
            for from in Side::ALL {
                let mut frames = Vec::new();
                links[from as usize].receivers[0].receive(&mut cache, &mut frames, usize::MAX)?;
                for mut frame in frames {
                    let to = self.rewrite(from, &mut frame).context("the generator sent a strange frame")?;
                    links[to as usize].senders[0].send(&mut cache, &mut vec![frame])?;
                }
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Translates a packet or answers ARP, in place, and returns the side by which the frame leaves.
    fn rewrite(&mut self, from: Side, frame: &mut [u8]) -> Option<Side> {
        let ether_type = ethernet::parse(frame)?.ether_type;
        let packet = &mut frame[ethernet::HEADER_LEN..];
        if ether_type == ethernet::ARP {
            let Arp { sender_mac: target_mac, sender: target, target: sender, .. } = Arp::parse(packet)?;
            let reply = Arp { operation: Operation::Reply, sender_mac: MAC, sender, target_mac, target };
            *packet.first_chunk_mut()? = reply.to_bytes();
            return Some(from);
        }
        let headers = Headers::parse(packet).ok()?;
        let mut rewrite = Rewrite::new(&headers, packet);
        if from == Side::Outside {
            rewrite.set_destination(*self.other_end.get(&headers.destination)?);
            return Some(Side::Inside);
        }
        if !self.other_end.contains_key(&headers.source) {
            self.other_end.extend([(headers.source, self.next), (self.next, headers.source)]);
            self.next.set_port(self.next.port() + 1);
        }
        rewrite.set_source(self.other_end[&headers.source]);
        Some(Side::Outside)
    }
}
