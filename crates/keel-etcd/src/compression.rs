//! A long policy is stored compressed with zlib. A short one stays text, which `etcdctl` shows.

use miniz_oxide::deflate::{CompressionLevel, compress_to_vec_zlib};
use miniz_oxide::inflate::decompress_to_vec_zlib_with_limit;

/// The most that a file's policy may take in etcd. That takes 1.5 MiB in one request, and a change holds both the old policy
/// and the new. What is left is for what the policy remembers of its changes.
pub const MOST_POLICY_BYTES: usize = 700_000;
/// The same before it is compressed. Nodes and commands send it to each other like that.
pub const MOST_POLICY_TEXT: usize = 8_000_000;

/// Each member keeps its last few thousand writes in memory, and every change writes two policies.
const LONGEST_PLAIN: usize = 16_000;

/// A policy's text as etcd is to hold it.
pub fn stored_policy(text: &[u8]) -> Vec<u8> {
    match text.len() {
        ..=LONGEST_PLAIN => text.into(),
        _ => compress_to_vec_zlib(text, CompressionLevel::DefaultLevel as u8),
    }
}

/// The way back. No JSON begins as zlib does.
pub(crate) fn policy_text(stored: &[u8]) -> Vec<u8> {
    decompress_to_vec_zlib_with_limit(stored, 2 * MOST_POLICY_TEXT).unwrap_or_else(|_| stored.into())
}
