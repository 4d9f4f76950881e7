//! Who may use the API, and for what. The file has only a digest of each token.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use keel_seal::Reader;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::output::{fact, say};

/// Each route needs one.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, IntoStaticStr, clap::ValueEnum,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub(super) enum Role {
    /// Read the cluster's status.
    Monitor,
    /// Look at subscribers and their flows.
    Support,
    /// Ask who had an address and port.
    Trace,
    /// Read the policy, and edit its forwards, members of classes and exclusions.
    Provision,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Holder {
    #[serde(with = "hex")]
    sha256: [u8; 32],
    pub roles: BTreeSet<Role>,
}

/// The option that names their file.
#[derive(clap::Args)]
pub(super) struct Tokens {
    /// The file of tokens, which is read for each request [default: api-tokens.toml, beside the configuration].
    #[arg(long, value_name = "FILE")]
    tokens: Option<PathBuf>,
}

impl Tokens {
    pub fn file_beside(&self, config: &Path) -> PathBuf {
        self.tokens.clone().unwrap_or_else(|| config.with_file_name("api-tokens.toml"))
    }
}

/// By name. There are none if the file is absent.
pub(super) fn read(file: &Path) -> Result<BTreeMap<String, Holder>> {
    let holders = match fs::read_to_string(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
        text => text.map_err(anyhow::Error::from).and_then(|text| Ok(toml::from_str(&text)?)),
    };
    holders.with_context(|| format!("cannot read the tokens in {}", file.display()))
}

/// Only digests are compared, so the time that this takes tells nothing about a token.
pub(super) fn holder_of(file: &Path, token: &str) -> Result<Option<(String, Holder)>> {
    let sought = sha256(token);
    Ok(read(file)?.into_iter().find(|(_, holder)| holder.sha256 == sought))
}

fn sha256(token: &str) -> [u8; 32] {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("that is its length")
}

/// The arguments of `keel api-token`.
#[derive(clap::Args)]
pub struct ApiToken {
    /// Whom it is for, such as portal or alice@example.net. The audit log and the policy's history show this.
    name: Reader,
    /// What it may do, separated by commas.
    #[arg(long, value_enum, value_delimiter = ',', required = true)]
    roles: Vec<Role>,
    #[command(flatten)]
    tokens: Tokens,
}

impl ApiToken {
    /// Runs the command. `config` is the file that `--config` names, and need not exist.
    pub fn run(&self, config: &Path) -> Result<()> {
        let (path, name) = (self.tokens.file_beside(config), self.name.to_string());
        let cannot_write = || format!("cannot write {}", path.display());
        let mut file = File::options().append(true).create(true).open(&path).with_context(cannot_write)?;
        file.lock().with_context(cannot_write)?;
        ensure!(
            !read(&path)?.contains_key(&name),
            "{} has a token for {name} already; delete its lines, or choose another name",
            path.display()
        );
        let token = format!("keel_{}", hex::encode(rand::random::<[u8; 24]>()));
        let holder = Holder { sha256: sha256(&token), roles: self.roles.iter().copied().collect() };
        let text = format!("\n{}", toml::to_string(&BTreeMap::from([(name, holder)]))?);
        file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).with_context(cannot_write)?;
        fact("token", &token);
        say!("{token}");
        Ok(())
    }
}
