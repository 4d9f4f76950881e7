//! The authority of a cluster's etcd, and `keel certify`, which has it vouch for one more server.
//!
//! No certificate expires. That would be an outage which waits for a person, and so would a clock that a blackout has reset.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keel_node::commands::new_file::{self, NewFile};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SanType,
};

use crate::output::say;

pub(super) const AUTHORITY_FILE: &str = "etcd-ca.crt";
pub(super) const AUTHORITY_KEY_FILE: &str = "etcd-ca.key";

/// Has a server's certificate and its private key.
pub(super) fn file_of(name: &str) -> String {
    format!("{name}.pem")
}

/// A server, as in `n0=192.0.2.10`.
pub(super) fn server(text: &str) -> Result<(String, Ipv4Addr)> {
    let (name, address) = text.split_once('=').context("write a node as in n0=192.0.2.10")?;
    Ok((name.to_owned(), address.parse()?))
}

/// A new authority, and a certificate for each of the `servers`.
pub(super) fn make_all(folder: &Path, servers: &[(String, Ipv4Addr)]) -> Result<Vec<NewFile>> {
    let key = KeyPair::generate()?;
    let own = [
        (folder.join(AUTHORITY_FILE), authority().self_signed(&key)?.pem(), 0o644),
        (folder.join(AUTHORITY_KEY_FILE), key.serialize_pem(), 0o600),
    ];
    own.into_iter().map(Ok).chain(servers.iter().map(|server| issue(folder, server, false, &key))).collect()
}

fn named(name: &str) -> CertificateParams {
    let mut subject = CertificateParams::default();
    subject.distinguished_name.push(DnType::CommonName, name);
    subject
}

fn authority() -> CertificateParams {
    let mut authority = named("Keel etcd authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    authority
}

/// A node's serves it as a client, and its member towards both clients and peers. A router's serves only to read by way of an attendant.
fn issue(
    folder: &Path,
    (name, address): &(String, Ipv4Addr),
    is_router: bool,
    authority_key: &KeyPair,
) -> Result<NewFile> {
    let (mut subject, key) = (named(name), KeyPair::generate()?);
    subject.subject_alt_names = vec![SanType::IpAddress((*address).into())];
    subject.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    subject.extended_key_usages = match is_router {
        true => vec![ExtendedKeyUsagePurpose::Other(keel_etcd::ROUTER_PURPOSE.to_vec())],
        false => vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth],
    };
    let certificate = subject.signed_by(&key, &Issuer::new(authority(), authority_key))?;
    Ok((folder.join(file_of(name)), certificate.pem() + &key.serialize_pem(), 0o600))
}

/// The arguments of `keel certify`.
#[derive(clap::Args)]
pub struct Certify {
    /// The folder that `keel init` wrote, with `etcd-ca.key`. NAME.pem is written there.
    pub(super) folder: PathBuf,
    /// The new node or router, with its address on the network between the nodes.
    #[arg(value_name = "NAME=ADDRESS", value_parser = server)]
    pub(super) server: (String, Ipv4Addr),
    /// It is for `keel steer`, and can only read etcd, at the port 2382. A node's certificate can change the policy.
    #[arg(long)]
    pub(super) router: bool,
}

impl Certify {
    /// Runs the command.
    pub fn run(self) -> Result<()> {
        let (name, key_file) = (&self.server.0, self.folder.join(AUTHORITY_KEY_FILE));
        ensure!(
            !name.is_empty() && !name.contains('/'),
            "{name:?} is no name of a node; write it as in n3=192.0.2.13"
        );
        let read = || anyhow::Ok(KeyPair::from_pem(&fs::read_to_string(&key_file)?)?);
        let key = read().with_context(|| {
            format!("cannot use {}; name the folder that `keel init` wrote", key_file.display())
        })?;
        let file = issue(&self.folder, &self.server, self.router, &key)?;
        new_file::write(&file)?;
        let (user, note) = match self.router {
            true => ("root", "Give `keel steer` etcd's servers with the port 2382."),
            false => ("keel", "It can change the policy, so add --router for a router's."),
        };
        say!(
            "Install {} on {name}, for the user {user} alone, beside {AUTHORITY_FILE}. {note}",
            file.0.display()
        );
        Ok(())
    }
}
