//! The runtime for any network function: a node's sockets, threads and clocks, and the commands that every cluster has.
//!
//! Each module uses only those in the rows below its own.
//!
//! | | |
//! |---|---|
//! | `simple` | A whole program from one trait. Start here |
//! | `cli` | A program's `main` |
//! | `node` | The node's threads |
//! | `commands` · `etcd_guard` | What an operator runs · what starts a member of etcd |
//! | `admin` · `router_filter` | Commands to nodes · nftables rules for the routers |
//! | `fence_agent` · `last_run` | Whether a server has power · the node's note on disk that it runs |
//! | `config` | The configuration |
//! | `function` · `process` · `output` | What a function brings · clocks, threads and signals · what commands print |

// These panic on a closed pipe. Use `output::say!` and `output::complain`.
#![cfg_attr(not(test), deny(clippy::print_stdout, clippy::print_stderr))]

pub mod admin;
pub mod caller;
pub mod cli;
pub mod commands;
pub mod config;
pub mod etcd_guard;
mod fence_agent;
mod formats_in_use;
pub mod function;
mod last_run;
pub mod node;
pub mod output;
pub mod process;
mod release;
pub mod router_filter;
pub mod simple;
#[cfg(test)]
mod testing;

pub use keel_packet as packet;
pub use keel_state as state;
pub use keel_wire::{self as wire, Counter, now};

#[cfg(test)]
mod tests {
    /// The lock file has every dependency, for any platform or feature, and those of the tests too.
    #[test]
    fn the_runtime_depends_on_no_function() {
        let lock: toml::Table = include_str!("../../../Cargo.lock").parse().unwrap();
        let (mut reached, mut next) = (std::collections::BTreeSet::new(), vec!["keel-node"]);
        while let Some(name) = next.pop() {
            let packages =
                lock["package"].as_array().unwrap().iter().filter(|it| it["name"].as_str() == Some(name));
            let needed = packages.filter_map(|it| it.get("dependencies")?.as_array()).flatten();
            next.extend(
                needed.filter_map(|it| it.as_str()?.split(' ').next()).filter(|&it| reached.insert(it)),
            );
        }
        assert!(reached.contains("keel-memif"), "the search does not follow dependencies");
        for function in ["keel", "keel-cgnat", "keel-functions", "load-balancer"] {
            assert!(
                !reached.contains(function),
                "keel-node depends on {function}; ask through a trait of `function`"
            );
        }
    }
}
