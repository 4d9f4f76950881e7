//! The NAT and the firewall as the two sides see them, running on an owner and a backup.

mod backup;
mod block_log;
mod blocks;
mod explain;
mod fairness;
mod fragments;
mod hostile;
mod icmp_errors;
mod inbound;
mod infrastructure;
mod limits;
mod mappings;
mod overdue;
mod policy;
mod retired;
mod rig;
mod rules;
mod settings;
mod sharding;
mod tcp_close;
mod tcp_lossy;
mod tcp_open;
mod tcp_windows;
mod timeouts;
mod translation;
mod wire;
