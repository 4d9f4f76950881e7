//! The checks of a machine, on a mock of its `/sys` and `/dev`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use keel_dpdk::{Findings, Host, Needs, Rules};
use tempfile::TempDir;

const CARD: &str = "sys/bus/pci/devices/0000:3b:00.0";
const OTHER: &str = "sys/bus/pci/devices/0000:3b:00.1";
const NODE: &str = "sys/devices/system/node/node1";
const PAGES: &str = "sys/devices/system/node/node1/hugepages/hugepages-2048kB";

/// A server with all that its node needs: 256 MiB of huge pages, and a card with two ports on NUMA node 1.
struct Server {
    root: TempDir,
    needs: Needs,
}

impl Server {
    fn new() -> Self {
        let devices = ["3b:00.0", "3b:00.1"].map(|name| name.parse().unwrap()).to_vec();
        let needs = Needs {
            mempools: vec![(devices, 192 << 20)],
            huge_pages: true,
            queues: 3,
            cpus: vec![8, 9],
            rules: Vec::new(),
        };
        let server = Self { root: TempDir::new().unwrap(), needs };
        for (card, group) in [(CARD, "7"), (OTHER, "8")] {
            let files =
                [("class", "0x020000"), ("vendor", "0x8086"), ("numa_node", "1"), ("local_cpulist", "8-15")];
            files.iter().for_each(|(file, text)| server.write(card, file, text));
            server.link(card, "driver", "sys/bus/pci/drivers/vfio-pci");
            server.join_group(card, group);
            server.write("dev/vfio", group, "");
        }
        ["nr_hugepages", "free_hugepages"].iter().for_each(|file| server.write(PAGES, file, "128"));
        (8..16).for_each(|cpu| server.write(NODE, &format!("cpu{cpu}"), ""));
        server
    }

    fn place(&self, folder: &str, file: &str) -> PathBuf {
        let folder = self.root.path().join(folder);
        fs::create_dir_all(&folder).unwrap();
        let _ = fs::remove_file(folder.join(file));
        folder.join(file)
    }

    fn write(&self, folder: &str, file: &str, text: &str) {
        fs::write(self.place(folder, file), format!("{text}\n")).unwrap();
    }

    fn link(&self, folder: &str, file: &str, to: &str) {
        std::os::unix::fs::symlink(self.root.path().join(to), self.place(folder, file)).unwrap();
    }

    fn remove(&self, folder: &str, file: &str) {
        self.place(folder, file);
    }

    fn join_group(&self, card: &str, group: &str) {
        let group = format!("sys/kernel/iommu_groups/{group}");
        self.link(&format!("{group}/devices"), card.rsplit('/').next().unwrap(), card);
        self.link(card, "iommu_group", &group);
    }

    fn make_nvidia(&self) {
        self.write(CARD, "vendor", "0x15b3");
        self.link(CARD, "driver", "mlx5_core");
        self.write(&format!("{CARD}/net/eth2"), "mtu", "1500");
    }

    fn name(&mut self, device: &str) {
        self.needs.mempools[0].0[0] = device.parse().unwrap();
    }

    /// It must leave every file as it was.
    fn check(&self) -> Findings {
        let before = files(self.root.path());
        let found = Host::at(self.root.path()).check(&self.needs);
        assert_eq!(files(self.root.path()), before);
        found
    }
}

fn files(path: &Path) -> Vec<(PathBuf, SystemTime, Option<Vec<u8>>)> {
    let about = path.symlink_metadata().unwrap();
    let within = about.is_dir().then(|| fs::read_dir(path).unwrap()).into_iter().flatten();
    let own = (path.to_owned(), about.modified().unwrap(), fs::read(path).ok());
    within.flat_map(|entry| files(&entry.unwrap().path())).chain([own]).collect()
}

type Case = (fn(&mut Server), &'static str);

fn after(change: fn(&mut Server)) -> Findings {
    let mut server = Server::new();
    change(&mut server);
    server.check()
}

#[test]
fn a_server_that_lacks_nothing_passes() {
    let fine: [fn(&mut Server); 6] = [
        |_| {},
        |server| {
            server.write(CARD, "device", "0x1592");
            server.write("lib/firmware/updates/intel/ice/ddp", "ice.pkg.xz", "");
        },
        |server| {
            server.make_nvidia();
            server.remove(CARD, "iommu_group");
            server.write("proc/net", "route", "Iface\tDestination\neth21\t0002000A");
        },
        |server| {
            let gigantic = PAGES.replace("2048", "1048576");
            for file in ["nr_hugepages", "free_hugepages"] {
                server.write(PAGES, file, "0");
                server.write(&gigantic, file, "1");
            }
        },
        |server| server.join_group(OTHER, "7"),
        |server| server.name("net_virtio_user0,queues=3"),
    ];
    fine.into_iter().for_each(|change| assert_eq!(after(change), Findings::default()));
}

#[test]
fn each_fault_is_named_with_its_remedy() {
    let cases: [Case; 16] = [
        (|server| server.write(CARD, "device", "0x1592"), "needs /lib/firmware/intel/ice/ddp/ice.pkg"),
        (
            |server| {
                server.remove("dev/vfio", "7");
                server.write("dev/vfio", "noiommu-7", "");
            },
            "has no IOMMU",
        ),
        (
            |server| {
                server.make_nvidia();
                server.write("proc/net", "route", "Iface\tDestination\neth2\t0002000A");
            },
            "the host uses eth2",
        ),
        (
            |server| {
                server.make_nvidia();
                server.write(&format!("{CARD}/net/eth2"), "upper_bond0", "");
            },
            "the host uses eth2",
        ),
        (|server| server.name("3c:00.0"), "0000:3c:00.0 is not in this machine"),
        (|server| server.write(CARD, "class", "0x010802"), "is not a network card"),
        (
            |server| {
                server.link(CARD, "driver", "ice");
                server.write(&format!("{CARD}/net"), "eth2", "");
            },
            "to ice, and DPDK needs vfio-pci; run `driverctl set-override 0000:3b:00.0 vfio-pci`, which takes eth2",
        ),
        (|server| server.remove(CARD, "driver"), "is bound to no driver"),
        (|server| server.write(CARD, "vendor", "0x15b3"), "driverctl unset-override"),
        (|server| server.remove(CARD, "iommu_group"), "intel_iommu=on"),
        (
            |server| {
                server.link("sys/bus/pci/devices/0000:3b:00.2", "driver", "nvme");
                server.join_group("sys/bus/pci/devices/0000:3b:00.2", "7");
            },
            "group 7 with 0000:3b:00.2, which nvme has",
        ),
        (|server| server.remove("dev/vfio", "8"), "/dev/vfio/8"),
        (
            |server| server.write(PAGES, "nr_hugepages", "127"),
            "node 1 has 254; run `echo 128 >/sys/devices/system/node/node1/hugepages/hugepages-2048kB/nr_hugepages`",
        ),
        (
            |server| [CARD, OTHER].iter().for_each(|card| server.write(card, "numa_node", "-1")),
            "this machine has 0; run `echo 128 >/sys/kernel/mm/hugepages/",
        ),
        (|server| server.name("3b:00.0,mprq_en=1"), "has `mprq_en`"),
        (|server| server.name("net_af_packet0,iface=eth2"), "give it `qpairs=3`"),
    ];
    for (change, words) in cases {
        let Findings { faults, .. } = after(change);
        assert!(faults.len() == 1 && faults[0].contains(words), "{words:?}: {faults:?}");
    }
}

#[test]
fn what_would_only_be_slow_is_warned_of() {
    let cases: [Case; 4] = [
        (|server| server.write(PAGES, "free_hugepages", "3"), "has 6 free"),
        (|server| server.needs.cpus.clear(), "give each one of 8-15"),
        (
            |server| server.needs.cpus[1] = 2,
            "`node.cpus` has 2, which is not on the NUMA node of 0000:3b:00.0",
        ),
        (|server| server.write(OTHER, "numa_node", "0"), "different NUMA nodes"),
    ];
    for (change, words) in cases {
        let Findings { faults, warnings } = after(change);
        assert!(
            faults.is_empty() && warnings.len() == 1 && warnings[0].contains(words),
            "{faults:?} {warnings:?}"
        );
    }
}

#[test]
fn an_nvidia_card_copies_no_headers_into_its_ring_unless_it_is_told_to() {
    let server = Server::new();
    server.make_nvidia();
    let prepared = |device: &str| Host::at(server.root.path()).prepare(device.parse().unwrap()).to_string();
    assert_eq!(prepared("3b:00.0"), "0000:3b:00.0,txqs_min_inline=65535");
    assert_eq!(prepared("3b:00.0,txqs_min_inline=8"), "0000:3b:00.0,txqs_min_inline=8");
    assert_eq!(prepared("3b:00.1"), "0000:3b:00.1");
}

#[test]
fn what_a_model_of_card_cannot_do_is_foreseen() {
    let check = |vendor: &str, device: &str, rules: Option<Rules>, workers: usize| {
        let mut server = Server::new();
        [("vendor", vendor), ("device", device)].iter().for_each(|(file, id)| server.write(CARD, file, id));
        server.needs.rules.extend(rules.map(|rules| ("3b:00.0".parse().unwrap(), rules)));
        server.needs.queues = workers + 1;
        let Findings { faults, warnings } = server.check();
        (faults.concat(), warnings.concat())
    };
    let ([x520, x550, x710, x710_function], nothing) =
        (["0x10fb", "0x1563", "0x1572", "0x154c"], Default::default());
    for card in [x520, x550] {
        assert!(
            check("0x8086", card, Some(Rules::BothFamilies), 2)
                .0
                .contains("no flow rule for an `ipv6_address`")
        );
        assert_eq!(check("0x8086", card, Some(Rules::Ipv4), 16), nothing);
    }
    assert!(check("0x8086", x520, None, 17).1.contains("over 16 workers at most"));
    assert_eq!(check("0x8086", x550, None, 17), nothing);
    assert_eq!(check("0x8086", x710, Some(Rules::BothFamilies), 17), nothing);
    assert!(check("0x8086", x710_function, Some(Rules::Ipv4), 2).0.contains("takes no flow rules"));
    assert_eq!(check("0x8086", x710_function, None, 2), nothing);
    assert!(check("0x1d0f", "0xec20", None, 2).0.contains("use VXLAN"));
}
