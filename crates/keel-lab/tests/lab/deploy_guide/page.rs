//! Reads the guide: its hosts, and the blocks that are typed into them.

use anyhow::{Context, Result, ensure};

const GUIDE: &str = include_str!("../../../../../docs/start/deploy.md");
pub const RECOVERY: &str = include_str!("../../../../../docs/operate/etcd-recovery.md");
pub const UPGRADING: &str = include_str!("../../../../../docs/operate/upgrading.md");
/// All that a block can be "for".
const CHOICES: [&str; 4] = ["VXLAN", "AF_XDP", "BIRD", "FRR"];

pub const BUILD_DEB: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-deb");
pub const BUILD_DPDK_DEB: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-dpdk-deb");
pub const NODES: [&str; 3] = ["n0", "n1", "n2"];
/// The guide's table: each host's networks and addresses, from `eth0` on.
pub const HOSTS: [(&str, &[(&str, &str)]); 7] = [
    ("n0", &[("cluster", "192.0.2.10/24"), ("wire", "198.51.100.10/24")]),
    ("n1", &[("cluster", "192.0.2.11/24"), ("wire", "198.51.100.11/24")]),
    ("n2", &[("cluster", "192.0.2.12/24"), ("wire", "198.51.100.12/24")]),
    ("inside", &[("access", "100.64.0.1/10"), ("wire", "198.51.100.1/24")]),
    ("outside", &[("internet", "198.19.0.1/16"), ("wire", "198.51.100.2/24")]),
    ("subscriber", &[("access", "100.64.0.2/10")]),
    ("server", &[("internet", "198.19.0.2/16")]),
];

pub struct Block {
    pub commands: &'static str,
    hosts: &'static str,
    meant_for: Option<&'static str>,
}

impl Block {
    /// Where to type it, given the wire and the kind of router that `choices` has for each host.
    pub fn hosts<'a>(&self, choices: impl Fn(&str) -> [&'a str; 2]) -> Vec<&'static str> {
        self.hosts
            .split(", ")
            .filter(|host| self.meant_for.is_none_or(|it| choices(host).contains(&it)))
            .collect()
    }
}

/// The guide's, in order.
pub fn blocks() -> Result<Vec<Block>> {
    let read = |commands: &'static str| {
        let heading = commands.lines().next().and_then(|line| line.strip_prefix("# On "));
        let heading =
            heading.with_context(|| format!("this block does not say where it runs:\n{commands}"))?;
        let (hosts, meant_for) =
            heading.split_once(", for ").map_or((heading, None), |(hosts, it)| (hosts, Some(it)));
        ensure!(meant_for.is_none_or(|it| CHOICES.contains(&it)), "there is no such choice: {heading}");
        Ok(Block { commands, hosts, meant_for })
    };
    commands_in(GUIDE).map(read).collect()
}

/// The first block of the `page` that has these words.
pub fn block_with<'a>(page: &'a str, words: &str) -> Result<&'a str> {
    commands_in(page)
        .find(|it| it.contains(words))
        .with_context(|| format!("the page does not show {words:?}"))
}

/// The shell's blocks of any page.
pub fn commands_in(page: &str) -> impl Iterator<Item = &str> {
    page.split("```").skip(1).step_by(2).filter_map(|block| block.strip_prefix("sh\n"))
}
