//! The operator's commands.

mod apply;
mod drain;
mod events;
mod explain;
mod flows;
mod forget;
mod init;
mod manual;
mod restore_map;
mod status;
mod top;
mod verify;
mod who;

use std::io::{self, Write};

use anyhow::Result;

pub use self::apply::Apply;
pub use self::drain::Drain;
pub use self::events::Events;
pub use self::explain::Explain;
pub use self::flows::Flows;
pub use self::forget::Forget;
pub use self::init::Init;
pub use self::manual::Manual;
pub use self::restore_map::RestoreMap;
pub use self::status::Status;
pub use self::top::Top;
pub use self::verify::Verify;
pub use self::who::Who;
use crate::config::Config;

/// `keel check-config`. To have loaded a configuration is to have checked it.
pub fn check_config(config: &Config) -> Result<()> {
    let mut out = io::stdout().lock();
    writeln!(out, "The configuration of node {:?} is valid. Every node must agree on:", config.node.name)?;
    let charter = config.charter();
    writeln!(out, "  the key with fingerprint {}", config.key.fingerprints().join(" or "))?;
    for (setting, value) in charter.settings {
        writeln!(out, "  {setting} = {value}")?;
    }
    Ok(writeln!(out, "It forwards packets of up to {} bytes whole.", config.plan.mtu())?)
}

/// Whether a command failed only because its output was closed.
pub fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

pub(crate) fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
