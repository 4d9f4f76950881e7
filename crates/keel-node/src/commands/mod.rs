//! The commands that every function's program has.

mod apply;
mod audit_log;
mod check_config;
pub mod consent;
mod create;
mod drain;
mod events;
mod forget;
mod grant;
mod manual;
pub mod new_file;
mod policy;
pub mod records;
mod restore_map;
mod resume_etcd;
mod snmp;
mod status;
mod top;
mod upgrade;
mod verify;
mod versions;

use std::io;

pub use self::apply::{Apply, Change, wait_until_in_force};
pub(crate) use self::apply::{finish_rejudge, trial};
pub use self::audit_log::AuditLog;
pub use self::check_config::CheckConfig;
pub use self::create::Create;
pub use self::drain::Drain;
pub use self::events::Events;
pub use self::forget::Forget;
pub use self::grant::Grant;
pub use self::manual::Manual;
pub use self::policy::Policy;
pub use self::restore_map::RestoreMap;
pub use self::resume_etcd::ResumeEtcd;
pub use self::snmp::Snmp;
pub use self::status::Status;
pub use self::top::Top;
pub use self::upgrade::Upgrade;
pub use self::verify::Verify;
pub use self::versions::as_file;

/// Whether a command failed only because its output was closed.
pub fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
