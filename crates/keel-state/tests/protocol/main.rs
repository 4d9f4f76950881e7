//! Stories about the protocol, told with a network function that only counts. Each expects what the world sees.

mod bounds;
mod commit;
mod comparison;
mod counting;
mod expiry;
mod fast_path;
mod kept_copies;
mod liveness;
mod new_backup;
mod succession;
