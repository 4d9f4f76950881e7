//! What the nodes make of the map together.

mod broken_link;
mod cluster;
mod mass_failure;
mod unrouted;
