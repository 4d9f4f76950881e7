//! A node's rings against a memif server that the test itself drives, one frame at a time.

mod dpdk;
mod drivers;
mod held;
mod peers;
mod rig;
mod routers;
mod vlans;
