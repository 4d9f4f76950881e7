//! The cards that a node must know of before it has started DPDK, by the PCI ids in their drivers' source.

/// Its RSS table has entries of four bits.
pub(crate) const QUEUES_OF_82599: u16 = 16;

const INTEL: u16 = 0x8086;
const AMAZON: u16 = 0x1d0f;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Model {
    /// It takes no rules and has no RSS without its firmware.
    E810,
    /// Or an X540. It takes no exact rule for IPv6, and RSS reaches few queues.
    I82599,
    /// It takes no exact rule for IPv6.
    X550,
    /// A virtual function of one of those two or of an X710, which takes no rules.
    FunctionWithoutRules,
    /// It takes frames only for its own Ethernet address.
    Ena,
    Other,
}

impl Model {
    pub fn of(vendor: u16, device: u16) -> Self {
        match vendor {
            INTEL => Self::of_intel(device),
            AMAZON if matches!(device, 0xec20 | 0xec21) => Self::Ena,
            _ => Self::Other,
        }
    }

    fn of_intel(device: u16) -> Self {
        match device {
            0x124c..=0x124f | 0x12d1..=0x12de | 0x151d | 0x1591..=0x1593 | 0x1599..=0x159b => Self::E810,
            0x1888 | 0x188a..=0x189a | 0x579c..=0x579f => Self::E810,
            0x10f7..=0x10f9 | 0x10fb | 0x10fc | 0x1507 | 0x1514 | 0x1517 | 0x151c => Self::I82599,
            0x1528..=0x152a | 0x154a | 0x154d | 0x1557 | 0x1558 | 0x1560 => Self::I82599,
            0x1563 | 0x15aa..=0x15ae | 0x15b0 | 0x15c2..=0x15c4 | 0x15c6..=0x15c8 => Self::X550,
            0x15ca | 0x15cc | 0x15ce | 0x15d1 | 0x15e4 | 0x15e5 => Self::X550,
            0x10ed | 0x1515 | 0x1565 | 0x15a8 | 0x15c5 | 0x154c | 0x37cd => Self::FunctionWithoutRules,
            _ => Self::Other,
        }
    }
}
