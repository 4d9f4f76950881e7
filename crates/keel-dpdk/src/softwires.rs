//! DS-Lite's frames, as samples from which an E810's driver makes rules for RSS.

use std::ffi::CString;

/// The card tells kinds of frames apart by the inner packet: its word of fragment flags and offset, and its protocol.
const KINDS: [(u16, u8); 6] = [(0, 6), (0, 17), (0, 1), (0, 132), (0, 253), (0x2000, 17)];

/// For each kind, a frame and the mask of its outer addresses, in hexadecimal.
pub(crate) fn samples() -> impl Iterator<Item = [CString; 2]> {
    KINDS.into_iter().map(|(fragment, protocol)| {
        let [zeros, ones] = ["00", "ff"].map(|byte| move |count| byte.repeat(count));
        let before_addresses = format!("{}86dd6000000000280440", zeros(12));
        // The last part has the length of a TCP header where TCP looks for it.
        let inner =
            format!("450000280000{fragment:04x}40{protocol:02x}0000{}{}50{}", zeros(8), zeros(12), zeros(7));
        let frame = format!("{before_addresses}{}{inner}", zeros(32));
        let mask = [zeros(before_addresses.len() / 2), ones(32), zeros(inner.len() / 2)].concat();
        [frame, mask].map(|text| CString::new(text).expect("it has only digits"))
    })
}
