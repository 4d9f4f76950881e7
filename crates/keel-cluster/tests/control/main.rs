//! What the nodes make of the map together.

mod bad_paths;
mod broken_link;
mod cluster;
mod engines;
mod exposure;
mod failover_count;
mod fault_records;
mod forwarding;
mod load;
mod lost_zone;
mod mass_failure;
mod partition;
mod policy;
mod readmission;
mod slow_etcd;
mod standing_aside;
mod starved;
mod stopping;
mod stranded;
mod two_runs;
mod unrouted;
