//! The NAT's own commands.

mod api;
mod capture;
mod edit;
mod explain;
mod flows;
mod init;
mod release;
mod resend;
mod subscriber;
mod usage;
mod who;

pub use self::api::{Api, ApiToken};
pub use self::capture::Capture;
pub use self::edit::Edit;
pub use self::explain::Explain;
pub use self::flows::Flows;
pub use self::init::{Certify, Init, NewNode};
pub use self::release::apply;
pub use self::resend::Resend;
pub use self::subscriber::Subscriber;
pub use self::usage::{Pools, Subscribers, Usage};
pub use self::who::Who;
