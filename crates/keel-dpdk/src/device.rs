//! A device, as a configuration names it.

use std::fmt;
use std::ops::Deref;
use std::str::FromStr;

use anyhow::{Error, Result, ensure};
use serde::Deserialize;

/// DPDK's own limit.
const LONGEST_NAME: usize = 63;
/// Three such bonds are within the 32 ports that DPDK can have.
const MOST_MEMBERS: usize = 8;

/// A PCI address or a virtual device's name, and then any arguments for its driver, each after a comma.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Device {
    name: String,
    arguments: Vec<String>,
}

impl Device {
    /// Without the arguments. A PCI address is written as Linux does.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether it is a card.
    pub fn is_pci(&self) -> bool {
        !self.name.starts_with("net_")
    }

    /// Whether it is a virtual device of this driver, such as `net_memif`.
    pub fn is_of(&self, driver: &str) -> bool {
        self.name.starts_with(driver)
    }

    /// The value of one of its arguments.
    pub fn argument(&self, key: &str) -> Option<&str> {
        self.arguments.iter().rev().find_map(|argument| argument.strip_prefix(key)?.strip_prefix('='))
    }

    /// The same device with this argument, unless it has been given another value.
    pub(crate) fn with_default(mut self, key: &str, value: u16) -> Self {
        self.arguments.extend(self.argument(key).is_none().then(|| format!("{key}={value}")));
        self
    }

    /// The same device, with rings of so many slots if its driver takes that only from an argument.
    pub fn with_slots(mut self, slots: usize) -> Self {
        let argument = match () {
            () if self.is_of("net_memif") => format!("rsize={}", slots.ilog2()),
            () if self.is_of("net_af_packet") => format!("framecnt={slots}"),
            () => return self,
        };
        self.arguments.push(argument);
        self
    }
}

impl FromStr for Device {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.split(',').map(str::trim);
        let name = parts.next().unwrap_or_default();
        let is_virtual = name.starts_with("net_")
            && name.len() <= LONGEST_NAME
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_');
        let name = pci_address(name).or(is_virtual.then(|| name.to_owned()));
        ensure!(
            name.is_some() && !text.contains('\0'),
            "{text:?} is no device; give a PCI address as `lspci -D` lists it, such as \"0000:3b:00.0\", or a virtual \
             device, such as \"net_memif0,role=client\""
        );
        let arguments = parts.filter(|part| !part.is_empty()).map(str::to_owned).collect();
        Ok(Self { name: name.unwrap_or_default(), arguments })
    }
}

/// The domain may be left out, as `lspci` does.
fn pci_address(text: &str) -> Option<String> {
    let (slot, function) = text.rsplit_once('.')?;
    let hex = |digits| u32::from_str_radix(digits, 16).ok();
    let numbers: Vec<_> = slot.split(':').chain([function]).map(hex).collect::<Option<_>>()?;
    let (domain, bus, device, function) = match numbers[..] {
        [domain, bus, device, function] => (domain, bus, device, function),
        [bus, device, function] => (0, bus, device, function),
        _ => return None,
    };
    (bus < 256 && device < 32 && function < 8)
        .then(|| format!("{domain:04x}:{bus:02x}:{device:02x}.{function}"))
}

/// As DPDK reads it.
impl fmt::Display for Device {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        self.arguments.iter().try_for_each(|argument| write!(formatter, ",{argument}"))
    }
}

/// One device, or several that are to be bonded. A configuration has a string, or a list of them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "OneOrMore")]
pub struct Devices(Vec<Device>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a device in quotes, or a list of those to bond")]
enum OneOrMore {
    One(String),
    More(Vec<String>),
}

impl TryFrom<OneOrMore> for Devices {
    type Error = Error;

    fn try_from(written: OneOrMore) -> Result<Self> {
        let texts = match written {
            OneOrMore::One(text) => vec![text],
            OneOrMore::More(texts) => texts,
        };
        ensure!((1..=MOST_MEMBERS).contains(&texts.len()), "list 1 to {MOST_MEMBERS} devices");
        texts.iter().map(|text| text.parse()).collect::<Result<_>>().map(Self)
    }
}

impl Deref for Devices {
    type Target = [Device];

    fn deref(&self) -> &[Device] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_is_read_as_people_write_it() {
        let read =
            |text: &str| text.parse::<Device>().ok().map(|device| (device.to_string(), device.is_pci()));
        for (text, clean, is_pci) in [
            ("3B:00.1", "0000:3b:00.1", true),
            (" 10000:3b:00.0 , rxq_cqe_comp_en=0,", "10000:3b:00.0,rxq_cqe_comp_en=0", true),
            ("net_memif0, socket=/run/a b.sock", "net_memif0,socket=/run/a b.sock", false),
        ] {
            assert_eq!(read(text), Some((clean.to_owned(), is_pci)));
        }
        for wrong in
            ["", "eth0", "3b:00", "3b:00.8", "3b:20.0", "0:0:3b:00.0", "--no-pci", "net_a b", "net_a,\0"]
        {
            assert_eq!(read(wrong), None, "{wrong:?}");
        }
    }
}
