//! What a lab needs from Linux: namespaces, processes, a directory, and leaving none of them behind.

pub mod cpus;
mod daemon;
mod namespace;
mod process;
mod site;
mod tap;
mod tool;
pub mod wait;

pub use daemon::Daemon;
pub use namespace::Namespace;
pub(crate) use process::with_children;
pub use site::{Site, Teardown};
pub(crate) use tap::open_tap;
pub(crate) use tool::require_tools;
pub use tool::{command, run};
