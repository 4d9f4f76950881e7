//! `keel new-node`: a further node's file, made from another node's.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use keel_node::commands::new_file;
use toml::de::DeValue;
use toml::{Spanned, Value};

use super::certificates;
use crate::config::Config;
use crate::output::{fact, say};

/// The settings that hold an address of the node's own, perhaps with a port or a length.
const ADDRESSES: [&str; 8] = [
    "node.address",
    "wire.listen",
    "wire.inside.address",
    "wire.inside.ipv6_address",
    "wire.outside.address",
    "wire.outside.ipv6_address",
    "wire.peers.address",
    "radius.listen",
];

/// The arguments of `keel new-node`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  keel new-node cluster/n0.toml n3=192.0.2.13")]
pub struct NewNode {
    /// Another node's configuration. NAME.toml is written beside it, with the same comments.
    pub(super) like: PathBuf,
    /// The new node, with its address on the network between the nodes. Its other addresses lie as far from the other node's.
    #[arg(value_name = "NAME=ADDRESS", value_parser = certificates::server)]
    pub(super) node: (String, Ipv4Addr),
    /// Its zone. It is needed if the other node has one.
    #[arg(long)]
    pub(super) zone: Option<String>,
}

impl NewNode {
    /// Runs the command.
    pub fn run(self) -> Result<()> {
        let (name, like) = (&self.node.0, self.like.display());
        let old = Config::load_without_keys(&self.like)?;
        ensure!(
            old.node.name != *name && old.node.address != self.node.1,
            "{like} has that name or address; choose another"
        );
        ensure!(
            old.node.zone.is_some() == self.zone.is_some(),
            "give --zone just if {like} has a `node.zone`"
        );
        let mut text = fs::read_to_string(&self.like)?;
        let mut changes = self.changes(&text, &old)?;
        let listed =
            String::from_iter(changes.iter().map(|(setting, _, value)| format!("  {setting} = {value:?}\n")));
        changes.sort_by_key(|(_, place, _)| place.start);
        changes
            .into_iter()
            .rev()
            .for_each(|(_, place, value)| text.replace_range(place, &Value::from(value).to_string()));
        old.check_another(&text).with_context(|| {
            format!(
                "these would make an invalid configuration, so copy the file and edit it by hand:\n{listed}"
            )
        })?;
        let file = self.like.with_file_name(format!("{name}.toml"));
        new_file::write(&(file.clone(), text, 0o644))?;
        fact("files", [file.to_string_lossy()]);
        say!(
            "{} is {like} with these. Check that the addresses are free:\n{listed}Add them to each router's packet filter, \
             tunnel and routes, and install the file with the cluster's key.",
            file.display()
        );
        if old.cluster.etcd_tls.cert_file.is_some() {
            say!("It needs a certificate for etcd too: `keel certify FOLDER {name}={}`.", self.node.1);
        }
        Ok(())
    }

    /// Each setting, where its value stands in the `text`, and its new value.
    fn changes(&self, text: &str, old: &Config) -> Result<Vec<(&'static str, Range<usize>, String)>> {
        let (name, address) = &self.node;
        let distance = i64::from(address.to_bits()) - i64::from(old.node.address.to_bits());
        let document = toml::de::DeTable::parse(text)?;
        let document = Spanned::new(0..0, DeValue::Table(document.into_inner()));
        let find = |setting: &str| {
            let value = setting.split('.').try_fold(&document, |table, key| table.get_ref().get(key))?;
            Some((value.span(), value.get_ref().as_str()?))
        };
        let mut changes = Vec::new();
        for (setting, value) in [("node.name", Some(name)), ("node.zone", self.zone.as_ref())] {
            changes
                .extend(find(setting).zip(value).map(|((place, _), value)| (setting, place, value.clone())));
        }
        // These may also be the same on every node.
        let icmp_source = find("path.icmp_source").map(|(_, value)| value.parse::<Ipv4Addr>());
        let own = [
            ("node.http", !old.node.http.ip().is_loopback()),
            ("path.icmp_source", icmp_source == Some(Ok(old.wire.inside.address))),
        ];
        let own = own.into_iter().filter_map(|(setting, is_own)| is_own.then_some(setting));
        for (setting, (place, value)) in
            ADDRESSES.into_iter().chain(own).filter_map(|it| Some((it, find(it)?)))
        {
            let moved = moved(value, distance)
                .with_context(|| format!("cannot count on from `{setting}`, which is {value:?}"))?;
            changes.push((setting, place, moved));
        }
        for setting in ["cluster.etcd_tls.cert_file", "cluster.etcd_tls.key_file"] {
            if let Some((place, path)) = find(setting) {
                let own = PathBuf::from(path).with_file_name(certificates::file_of(name));
                changes.push((setting, place, own.display().to_string()));
            }
        }
        Ok(changes)
    }
}

/// An address that lies so far from one that may have a port or a length. One that stands for all addresses stays.
fn moved(text: &str, distance: i64) -> Option<String> {
    let step = |address: IpAddr| -> Option<IpAddr> {
        Some(match address {
            _ if address.is_unspecified() => address,
            IpAddr::V4(it) => {
                Ipv4Addr::from_bits((i64::from(it.to_bits()) + distance).try_into().ok()?).into()
            }
            IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits().checked_add_signed(distance.into())?).into(),
        })
    };
    if let Ok(socket) = text.parse::<SocketAddr>() {
        return Some(SocketAddr::new(step(socket.ip())?, socket.port()).to_string());
    }
    match text.parse::<IpNet>() {
        Ok(network) => Some(format!("{}/{}", step(network.addr())?, network.prefix_len())),
        Err(_) => Some(step(text.parse().ok()?)?.to_string()),
    }
}
