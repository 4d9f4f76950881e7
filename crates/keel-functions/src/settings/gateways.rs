//! `nat.gateways` and `[pcp]`, as written.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

/// An application whose servers call back to subscribers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", try_from = "String")]
pub enum Gateway {
    /// Active FTP.
    Ftp,
    /// TFTP, whose servers answer from another port.
    Tftp,
}

impl TryFrom<String> for Gateway {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match &*text.trim().to_ascii_lowercase() {
            "ftp" => Ok(Self::Ftp),
            "tftp" => Ok(Self::Tftp),
            _ => Err(format!(
                "there is no gateway for `{text}`; choose from `ftp` and `tftp`, and see docs/features/gateways.md"
            )),
        }
    }
}

/// PCP (RFC 6887) and NAT-PMP (RFC 6886).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PcpSettings {
    /// Where subscribers reach both, on port 5351.
    pub address: Ipv4Addr,
    /// How many mappings each subscriber may have.
    #[serde(default = "PcpSettings::default_mapping_limit")]
    pub mapping_limit: u32,
    /// The longest lease. The default is what RFC 6886 has clients ask for.
    #[serde(default = "PcpSettings::default_max_lifetime_s")]
    pub max_lifetime_s: u32,
}

impl PcpSettings {
    fn default_mapping_limit() -> u32 {
        32
    }

    fn default_max_lifetime_s() -> u32 {
        7200
    }
}
