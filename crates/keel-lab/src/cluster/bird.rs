//! The BIRD on each node's server, which announces its shards' addresses under `direct` steering.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use toml::{Table, toml};

use super::{Cluster, node_name};
use crate::addresses::{AUTONOMOUS_SYSTEM, Network, Side, bgp_next_hop, control_address};
use crate::system::Daemon;

impl Cluster {
    /// The BIRD on a node's server, if there is one.
    pub fn bird_daemon(&self, node: usize) -> Option<Daemon> {
        self.is_direct().then(|| self.server_daemon(&format!("{}-bird", node_name(node))))
    }

    /// Starts that BIRD.
    pub fn start_bird(&self, node: usize) -> Result<()> {
        let Some(daemon) = self.bird_daemon(node) else { return Ok(()) };
        // A pattern may match nothing, so BIRD can start before the node has written its routes.
        let [config_file, socket, routes] =
            ["conf", "socket", "route[s]"].map(|kind| file(self.site.directory(), node, kind));
        let config = format!(
            r#"router id {local};
log stderr all;
protocol device {{}}
ipv4 table shards;
protocol static {{
    ipv4 {{ table shards; }};
    include "{routes}";
}}
protocol bgp {{
    local {local} as {AUTONOMOUS_SYSTEM};
    neighbor {router} as {AUTONOMOUS_SYSTEM};
    graceful restart on;
    connect delay time 1; connect retry time 1; error wait time 1, 2;
    ipv4 {{ table shards; import none; export all; next hop address {next_hop}; }};
}}
"#,
            local = Network::Cluster.node(node),
            router = control_address(Side::Outside),
            next_hop = bgp_next_hop(node),
            routes = routes.display(),
        );
        fs::write(&config_file, config)?;
        let words = ["bird".into(), "-f".into(), "-c".into(), config_file, "-s".into(), socket];
        daemon.start(&self.node_namespace(node), &words)
    }
}

/// A node's `[bgp]` section.
pub(super) fn section(directory: &Path, node: usize) -> Table {
    toml! {
        routes_file = (file(directory, node, "routes").display().to_string())
        bird_socket = (file(directory, node, "socket").display().to_string())
        steered_inside = true
    }
}

fn file(directory: &Path, node: usize, kind: &str) -> PathBuf {
    directory.join(format!("{}-bird.{kind}", node_name(node)))
}
