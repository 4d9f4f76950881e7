//! Settings whose effect only a running node shows. Each test has many of them away from their defaults, to save labs.
//! `crates/keel/tests/settings/tested_by.txt` says which test covers which.

mod fixed;
mod mixed;
mod node;
mod timers;
mod wire;
