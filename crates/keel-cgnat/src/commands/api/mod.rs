//! `keel api`: the commands over HTTP. It is a client of the cluster like any other, so any number may run, anywhere.
//!
//! A request's parameters go through its command's own parser, and then to the function that the command calls.

mod openapi;
mod requests;
mod routes;
mod server;
mod tokens;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use self::requests::Site;
use self::server::Identity;
pub use self::tokens::ApiToken;
use self::tokens::Tokens;
use crate::config::Config;
use crate::output::{WrongArgument, say};
use crate::process::block_on;

/// The arguments of `keel api`.
#[derive(clap::Args)]
pub struct Api {
    /// An address and port of this machine. Any but a loopback address needs --cert-file.
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: SocketAddr,
    /// The server's certificate and its chain, in PEM. Both files are read for each connection.
    #[arg(long, value_name = "FILE", requires = "key_file")]
    cert_file: Option<PathBuf>,
    /// Its private key, in PEM.
    #[arg(long, value_name = "FILE", requires = "cert_file")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    tokens: Tokens,
}

impl Api {
    /// Runs until it is told to stop. `path` is where the `config` was read from.
    pub fn run(&self, config: Config, path: &Path) -> Result<()> {
        let identity =
            self.cert_file.clone().zip(self.key_file.clone()).map(|(chain, key)| Identity { chain, key });
        ensure!(
            identity.is_some() || self.listen.ip().is_loopback(),
            WrongArgument(
                "tokens would cross the network in the clear; add --cert-file and --key-file".to_owned()
            )
        );
        identity.iter().try_for_each(|it| it.acceptor().map(drop))?;
        let tokens = self.tokens.file_beside(path);
        if tokens::read(&tokens)?.is_empty() {
            say!("{} has no tokens yet; make one with `keel api-token`.", tokens.display());
        }
        let router = requests::router(Arc::new(Site::new(config, path.to_owned(), tokens)));
        block_on(async {
            let listener = tokio::net::TcpListener::bind(self.listen).await;
            let listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
            let scheme = if identity.is_some() { "https" } else { "http" };
            say!("Serving {scheme}://{}, as /openapi.json describes.", listener.local_addr()?);
            server::serve(listener, identity, router).await
        })
    }
}
