//! What the nodes make of the map together.

mod bad_paths;
mod broken_link;
mod cluster;
mod mass_failure;
mod partition;
mod policy;
mod readmission;
mod unrouted;
