//! `keel grant`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use keel_seal::Reader;
use toml::Table;

use super::{as_file, new_file};
use crate::admin::Client;
use crate::config::Config;
use crate::output::say;
use crate::process::block_on;

const CONFIG_FILE: &str = "keel.toml";
const KEY_FILE: &str = "read-only.key";

/// The arguments of `keel grant`.
#[derive(clap::Args)]
pub struct Grant {
    /// Whom the key is for, such as helpdesk or alice@example.net. The audit log shows this.
    name: Reader,
    /// Where to write `keel.toml` and `read-only.key`.
    folder: PathBuf,
}

impl Grant {
    /// Runs the command. The cluster need not be running.
    pub fn run(&self, config: &Config) -> Result<()> {
        self.write_files(config)?;
        block_on(async {
            Client::record_command_if_found(config).await;
            Ok(())
        })
    }

    /// All of it but for the audit log.
    pub fn write_files(&self, config: &Config) -> Result<()> {
        let Self { name, folder } = self;
        let key = config.key.file_for(name).context("only the cluster key can make a read-only one")?;
        ensure!(
            !config.cluster.revoked_readers.contains(&name.to_string()),
            "{name} is in `cluster.revoked_readers`, and would get the same key again; choose another name"
        );
        // That has the policy spelt out, and names no other file for it.
        let mut file: Table = as_file(config, &*config.plan, config.plan.formats().oldest)?.parse()?;
        // An agent's arguments may have a password.
        file.remove("fencing");
        file["cluster"]["key_file"] = KEY_FILE.into();
        let text = format!(
            "# For commands that only read. No node can run with it.\n\n{}",
            toml::to_string_pretty(&file)?
        );
        let files = [(folder.join(CONFIG_FILE), text, 0o644), (folder.join(KEY_FILE), key, 0o600)];
        for (path, ..) in &files {
            ensure!(!path.exists(), "{} exists already; name another folder", path.display());
        }
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        files.iter().try_for_each(new_file::write)?;
        say!(
            "Give {name} both files in {}, to use as in `keel --config {CONFIG_FILE} status`.",
            folder.display()
        );
        if config.cluster.etcd_tls.cert_file.is_none() {
            say!("Note: etcd asks for no certificate, so keep {name}'s machine from reaching it.");
        }
        Ok(())
    }
}
