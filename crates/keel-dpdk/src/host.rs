//! What a machine lacks for DPDK, and how to get it. It only reads files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use crate::model::{Model, QUEUES_OF_82599};
use crate::{Device, Environment};

const HUGE_PAGE: usize = 2 << 20;
/// With these, DPDK shares a card with the kernel, and must not take it away.
const SHARING_DRIVERS: [&str; 2] = ["mlx5_core", "mlx4_core"];
const MELLANOX: &str = "0x15b3";
const ICE_FIRMWARE: [&str; 2] = ["lib/firmware/intel/ice/ddp", "lib/firmware/updates/intel/ice/ddp"];
/// VFIO takes a group of devices only if each has one of these drivers, or none.
const HARMLESS_DRIVERS: [&str; 3] = ["vfio-pci", "pci-stub", "pcieport"];
/// The argument that sets how many queues a virtual device has. It has one by default.
const QUEUES_ARGUMENTS: [(&str, &str); 3] =
    [("net_af_packet", "qpairs"), ("net_vhost", "queues"), ("net_virtio_user", "queues")];

/// What a node will ask of DPDK.
pub struct Needs {
    /// Each mempool's devices, and its bytes. It is on the NUMA node of the first.
    pub mempools: Vec<(Vec<Device>, usize)>,
    /// Whether they are on huge pages.
    pub huge_pages: bool,
    /// Of each device.
    pub queues: usize,
    /// The workers' own, if they have any.
    pub cpus: Vec<usize>,
    /// The devices that will be given flow rules.
    pub rules: Vec<(Device, Rules)>,
}

/// What a device's flow rules will match.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rules {
    /// ARP and IPv4.
    Ipv4,
    /// IPv6 too.
    BothFamilies,
}

/// Each says what is wrong, and what to do.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// What would keep a node from working.
    pub faults: Vec<String>,
    /// What would slow it down, or may be wrong.
    pub warnings: Vec<String>,
}

/// A machine, as its files show it.
pub struct Host {
    root: PathBuf,
}

impl Host {
    /// The one whose root folder this is.
    pub fn at(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    /// Names all that is missing.
    pub fn check(&self, needs: &Needs) -> Findings {
        let mut found = Findings::default();
        let devices = || needs.mempools.iter().flat_map(|(devices, _)| devices);
        for device in devices() {
            found.faults.extend(device.is_pci().then(|| self.binding_fault(device.name())).flatten());
            found.faults.extend(arguments_fault(device, needs.queues));
            self.check_model(device, needs, &mut found);
        }
        if needs.huge_pages {
            self.check_huge_pages(needs, &mut found);
        }
        let cards: Vec<_> = devices().filter(|device| device.is_pci()).collect();
        if !cards.is_empty() {
            self.check_cpus(&cards, &needs.cpus, &mut found.warnings);
        }
        found
    }

    /// A device with the arguments that its driver needs.
    pub fn prepare(&self, device: Device) -> Device {
        match target(self.card(device.name()).join("driver")).as_deref() {
            // From eight queues on it would copy headers into its ring, where a stale frame cannot be spoilt (rule 10).
            Some("mlx5_core") => device.with_default("txqs_min_inline", u16::MAX),
            _ => device,
        }
    }

    fn card(&self, address: &str) -> PathBuf {
        self.root.join("sys/bus/pci/devices").join(address)
    }

    fn numa_node(&self, device: &Device) -> Option<u32> {
        read(self.card(device.name()).join("numa_node")).parse().ok()
    }

    fn model(&self, address: &str) -> Model {
        let [vendor, device] = ["vendor", "device"].map(|file| {
            u16::from_str_radix(read(self.card(address).join(file)).trim_start_matches("0x"), 16).unwrap_or(0)
        });
        Model::of(vendor, device)
    }

    fn check_model(&self, device: &Device, needs: &Needs, found: &mut Findings) {
        const REMEDY: &str = "use another card, or set `wire.dpdk.steering = \"none\"`, with which BFD and heartbeats wait behind packets";
        let (name, model) = (device.name(), self.model(device.name()));
        let mut rules = needs.rules.iter().filter(|(its, _)| its == device).map(|&(_, rules)| rules);
        found.faults.extend(match model {
            Model::Ena => Some(format!(
                "{name} is Amazon's ENA, which takes no frames for Keel's own Ethernet address; use VXLAN, with `wire.listen`"
            )),
            Model::FunctionWithoutRules if rules.next().is_some() => {
                Some(format!("{name} is a virtual function that takes no flow rules; {REMEDY}"))
            }
            Model::I82599 | Model::X550 if rules.any(|it| it == Rules::BothFamilies) => {
                Some(format!("{name} takes no flow rule for an `ipv6_address`; {REMEDY}"))
            }
            _ => None,
        });
        if model == Model::I82599 && needs.queues - 1 > QUEUES_OF_82599.into() {
            found.warnings.push(format!(
                "{name} spreads packets over {QUEUES_OF_82599} workers at most, which must pass them on to the others; lower \
                 `node.workers`, or use another card"
            ));
        }
    }

    fn binding_fault(&self, address: &str) -> Option<String> {
        let card = self.card(address);
        if !read(card.join("class")).starts_with("0x02") {
            let fault = if card.exists() { "is not a network card" } else { "is not in this machine" };
            return Some(format!(
                "{address} {fault}; name one that `dpdk-devbind.py --status-dev net` lists"
            ));
        }
        let driver = target(card.join("driver")).unwrap_or("no driver".to_owned());
        if read(card.join("vendor")) == MELLANOX {
            if !SHARING_DRIVERS.contains(&driver.as_str()) {
                return Some(format!(
                    "{address} is bound to {driver}, but DPDK drives such a card through the kernel's own driver; run \
                     `driverctl unset-override {address}`"
                ));
            }
            let used = names(card.join("net")).into_iter().find(|name| self.is_in_use(&card, name))?;
            return Some(format!(
                "the host uses {used}, whose frames DPDK would take with {address}; move its addresses, VLANs and bonds to \
                 another port, or name a virtual function"
            ));
        }
        // Without one, DPDK needs physical addresses, which the service may not read.
        let is_real = |group: &String| !self.root.join(format!("dev/vfio/noiommu-{group}")).exists();
        let Some(group) = target(card.join("iommu_group")).filter(is_real) else {
            return Some(format!(
                "{address} has no IOMMU, which vfio-pci needs; turn on VT-d or AMD-Vi in the firmware, boot with \
                 `intel_iommu=on iommu=pt`, and run `driverctl set-override {address} vfio-pci`"
            ));
        };
        if driver != "vfio-pci" {
            let loss =
                names(card.join("net")).into_iter().map(|name| format!(", which takes {name} from the host"));
            return Some(format!(
                "{address} is bound to {driver}, and DPDK needs vfio-pci; run `driverctl set-override {address} vfio-pci`{}",
                String::from_iter(loss)
            ));
        }
        for other in names(card.join("iommu_group/devices")) {
            if let Some(driver) = target(self.card(&other).join("driver"))
                && !HARMLESS_DRIVERS.contains(&driver.as_str())
            {
                return Some(format!(
                    "{address} shares IOMMU group {group} with {other}, which {driver} has; bind that to vfio-pci too, \
                     or move the card to another slot"
                ));
            }
        }
        if !self.root.join(format!("dev/vfio/{group}")).exists() {
            return Some(format!(
                "{address} needs /dev/vfio/{group}, which is not there; /usr/share/keel/dpdk.conf gives it to the service"
            ));
        }
        self.lacks_firmware(address).then(|| {
            format!(
                "{address} needs /{}/ice.pkg; install Debian's firmware for Intel's cards",
                ICE_FIRMWARE[0]
            )
        })
    }

    /// Whether the kernel has a route through an interface of this `card`, or another interface on top of it.
    fn is_in_use(&self, card: &Path, interface: &str) -> bool {
        read(self.root.join("proc/net/route"))
            .lines()
            .any(|it| it.split_whitespace().next() == Some(interface))
            || names(card.join("net").join(interface)).iter().any(|name| name.starts_with("upper_"))
    }

    fn lacks_firmware(&self, address: &str) -> bool {
        let mut files = ICE_FIRMWARE.iter().flat_map(|folder| names(self.root.join(folder)));
        // A file may also be named for one card's serial number, which is not known here.
        let is_package = |name: String| {
            name.trim_end_matches(".xz")
                .strip_suffix(".pkg")
                .is_some_and(|it| it == "ice" || it.len() == "ice-".len() + 16)
        };
        self.model(address) == Model::E810 && !files.any(is_package)
    }

    /// Too few free pages are no fault, since it may be this very node that has them.
    fn check_huge_pages(&self, needs: &Needs, found: &mut Findings) {
        let mut by_node = BTreeMap::new();
        for (devices, bytes) in &needs.mempools {
            let node = devices.iter().find_map(|device| self.numa_node(device));
            *by_node.entry(node).or_insert(Environment::OWN_BYTES) += bytes;
        }
        for (node, bytes) in by_node {
            let (place, folder) = match node {
                Some(node) => {
                    (format!("NUMA node {node}"), format!("sys/devices/system/node/node{node}/hugepages"))
                }
                None => ("this machine".to_owned(), "sys/kernel/mm/hugepages".to_owned()),
            };
            let [all, free] =
                ["nr_hugepages", "free_hugepages"].map(|file| self.huge_bytes(&folder, file) >> 20);
            let (pages, needed) = (bytes.div_ceil(HUGE_PAGE), bytes.next_multiple_of(HUGE_PAGE) >> 20);
            if all < needed {
                found.faults.push(format!(
                    "DPDK needs {needed} MiB of huge pages, and {place} has {all}; run \
                     `echo {pages} >/{folder}/hugepages-2048kB/nr_hugepages`, now and at each boot"
                ));
            } else if free < needed {
                found.warnings.push(format!(
                    "DPDK needs {needed} MiB of huge pages, and {place} has {free} free; add more, unless it is this \
                     node that has the rest"
                ));
            }
        }
    }

    /// Of pages of every size.
    fn huge_bytes(&self, folder: &str, file: &str) -> usize {
        let folder = self.root.join(folder);
        let bytes = |size: String| {
            let kib: usize = size.strip_prefix("hugepages-")?.strip_suffix("kB")?.parse().ok()?;
            Some(1024 * kib * read(folder.join(size).join(file)).parse::<usize>().ok()?)
        };
        names(&folder).into_iter().filter_map(bytes).sum()
    }

    fn check_cpus(&self, cards: &[&Device], cpus: &[usize], warnings: &mut Vec<String>) {
        let by_node: BTreeMap<_, _> =
            cards.iter().rev().map(|card| (self.numa_node(card), card.name())).collect();
        let (&node, card) = by_node.first_key_value().expect("there is a card");
        let near = read(self.card(card).join("local_cpulist"));
        let is_far = |cpu: &&usize| {
            node.is_some_and(|node| {
                !self.root.join(format!("sys/devices/system/node/node{node}/cpu{cpu}")).exists()
            })
        };
        if let Some(other) = by_node.values().nth(1) {
            warnings.push(format!(
                "{card} and {other} are on different NUMA nodes, so packets will cross between those; use cards on one"
            ));
        } else if let Some(cpu) = cpus.iter().find(is_far) {
            warnings.push(format!(
                "`node.cpus` has {cpu}, which is not on the NUMA node of {card}; choose from {near}"
            ));
        }
        if cpus.is_empty() {
            warnings.push(format!(
                "`node.cpus` is empty, so {card} will drop frames whenever a worker waits for a CPU; give each one of {near}"
            ));
        }
    }
}

fn arguments_fault(device: &Device, queues: usize) -> Option<String> {
    let name = device.name();
    if device.argument("mprq_en").is_some_and(|value| value != "0") {
        return Some(format!(
            "{name} has `mprq_en`, which packs frames into shared buffers, where Keel drops them; leave it out"
        ));
    }
    if device.is_of("net_af_xdp") {
        return Some(format!(
            "{name} needs buffers of its own kind; use Keel's own AF_XDP wire, with `interface`"
        ));
    }
    let (_, key) = QUEUES_ARGUMENTS.iter().find(|(driver, _)| device.is_of(driver))?;
    let has = device.argument(key).and_then(|value| value.parse().ok()).unwrap_or(1);
    (has != queues).then(|| {
        format!(
            "{name} has {has} queues, and needs one for each worker and one more; give it `{key}={queues}`"
        )
    })
}

/// A file's text, or none if it cannot be read.
fn read(file: PathBuf) -> String {
    fs::read_to_string(file).unwrap_or_default().trim().to_owned()
}

/// The name of what a link points to.
fn target(link: PathBuf) -> Option<String> {
    Some(fs::read_link(link).ok()?.file_name()?.to_str()?.to_owned())
}

fn names(folder: impl AsRef<Path>) -> BTreeSet<String> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok()).collect()
}
