//! The log of which account had each inside address, as RADIUS has reported it.
//!
//! Its files lie among those of blocks, and go by numbers that no shard has. So they are scrubbed, salvaged and deleted with those.

mod attribution;
mod search;
mod sites;
mod store;

pub(crate) use self::attribution::{Attribution, Session};
pub(crate) use self::search::{FindReports, Found};
pub(super) use self::sites::Sites;
pub(crate) use self::store::{AccountLines, Keeper, while_in_contact};
