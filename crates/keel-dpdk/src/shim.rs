//! Loads `keel-dpdk-shim`, and mirrors the structures of its `shim.c`.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use keel_packet::rss::Fields;
use libloading::os::unix::{Library, RTLD_GLOBAL, RTLD_NOW};

use crate::{Key, Mempool};

const FILE: &str = "libkeel_dpdk_shim.so";
/// The most frames that one call moves.
pub(crate) const BURST: usize = 128;

/// The address of an `rte_mbuf`. Only the shim follows it.
pub(crate) type Mbuf = usize;
/// The address of an `rte_mempool`, likewise.
pub(crate) type RawMempool = usize;

/// What the shim calls.
#[repr(C)]
pub(crate) struct Hooks {
    pub log: unsafe extern "C" fn(is_fault: bool, text: *const u8, len: usize),
    /// A driver frees mbufs.
    pub give: unsafe extern "C" fn(&Mempool, *const Mbuf, c_uint),
    /// A driver allocates so many, or none.
    pub take: unsafe extern "C" fn(&Mempool, *mut Mbuf, c_uint) -> bool,
}

#[derive(Default)]
#[repr(C)]
pub(crate) struct Memory {
    pub mempool: RawMempool,
    pub first_mbuf: Mbuf,
    pub buffers: u32,
    pub stride: u32,
    pub mbuf_to_frame: u32,
    pub frame_bytes: u32,
}

#[derive(Default)]
#[repr(C)]
pub(crate) struct Abilities {
    pub driver: Text,
    /// Negative for any.
    pub numa_node: i32,
    pub port: u16,
    pub queues: u16,
    pub most_slots: u16,
    pub largest_mtu: u16,
    /// It has RSS.
    pub hashes: bool,
    pub hashes_one_address: bool,
    pub verifies_checksums: bool,
}

#[repr(C)]
pub(crate) struct Setup {
    pub mempool: RawMempool,
    pub queues: u16,
    /// The shim sets it to the size of the RSS table. Without one, no queue could be left out, so RSS stays off.
    pub table_entries: u16,
    /// The shim changes it to what the receiving rings have.
    pub slots: u16,
    pub mtu: u16,
    /// Whether RSS is wanted.
    pub hashes: bool,
    pub verifies_checksums: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
#[repr(C)]
pub(crate) struct Rule {
    pub destination: u32,
    pub ipv6_destination: [u8; 16],
    pub vlan: u16,
    pub ether_type: u16,
    pub udp_port: u16,
    pub queue: u16,
    /// TCP or UDP, to any port.
    pub protocol: u8,
}

#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Frame {
    /// Zero for a frame that was not in one plain mbuf of the pool, and has been dropped.
    pub mbuf: Mbuf,
    /// How much later it starts than a fresh frame does.
    pub shift: i16,
    pub len: u16,
    /// The card has found its TCP or UDP checksum right.
    pub is_verified: bool,
}

/// A string that the shim has just returned, if any.
#[derive(Default)]
#[repr(transparent)]
#[must_use]
pub(crate) struct Text(usize);

impl Text {
    pub fn read(&self) -> Option<String> {
        // SAFETY: the shim's strings end in a zero, and last until this thread's next call.
        (self.0 != 0)
            .then(|| unsafe { CStr::from_ptr(self.0 as *const c_char) }.to_string_lossy().into_owned())
    }

    /// For a call that returns what went wrong.
    pub fn into_result(self) -> Result<()> {
        self.read().map_or(Ok(()), |failure| bail!(failure))
    }
}

#[repr(C)]
pub(crate) struct Calls {
    /// Starts the EAL, which pins the calling thread and keeps the arguments.
    pub start: unsafe extern "C" fn(c_int, *mut *mut c_char, &Hooks) -> Text,
    /// Makes an empty mempool, and the memory for it.
    pub reserve:
        unsafe extern "C" fn(*const c_char, buffers: u32, frame_bytes: u16, node: i32, &mut Memory) -> Text,
    /// Makes its mbufs, and [gives](Hooks::give) them all to their owner.
    pub fill: unsafe extern "C" fn(RawMempool, &'static Mempool) -> Text,
    pub describe: unsafe extern "C" fn(name: *const c_char, &mut Abilities) -> Text,
    pub make_bond: unsafe extern "C" fn(name: *const c_char, speaks_lacp: bool, *const u16, usize) -> Text,
    pub open_port: unsafe extern "C" fn(port: u16, &mut Setup) -> Text,
    pub set_hash: unsafe extern "C" fn(port: u16, &Key, Fields) -> Text,
    pub set_table: unsafe extern "C" fn(port: u16, queues: *const u16, entries: u16) -> Text,
    /// Has RSS hash some bits of all frames that are of one's kind. Both are in hexadecimal, as `ice` takes them.
    pub hash_like: unsafe extern "C" fn(port: u16, frame: *const c_char, mask: *const c_char) -> Text,
    pub stop_pauses: unsafe extern "C" fn(port: u16) -> Text,
    pub steer: unsafe extern "C" fn(port: u16, &Rule) -> Text,
    pub is_up: unsafe extern "C" fn(port: u16) -> bool,
    /// Drops what has come to the members that a bond does not read.
    pub empty_idle_members: unsafe extern "C" fn(bond: u16, queue: u16, slots: usize),
    /// Reads until the driver has no more, or the frames have no room.
    pub receive: unsafe extern "C" fn(port: u16, queue: u16, RawMempool, *mut Frame, usize) -> usize,
    /// Sends the first few, whose tickets count up from the one given, and frees the rest.
    pub transmit: unsafe extern "C" fn(port: u16, queue: u16, ticket: u64, *mut Frame, usize) -> usize,
    /// Zeroes the Ethernet header of a frame that was sent with this ticket, if the driver still has it.
    pub spoil: unsafe extern "C" fn(Mbuf, ticket: u64),
}

/// Where the shim is: beside the program, as a build leaves it, or where the package puts it.
pub fn find_shim() -> Result<PathBuf> {
    let program = std::env::current_exe().context("cannot tell where this program is")?;
    let places = ["", "../lib/keel/"].map(|folder| program.with_file_name(format!("{folder}{FILE}")));
    let found = places.into_iter().find(|place| place.is_file());
    found.with_context(|| format!("DPDK needs {FILE}, which is missing; install the package keel-dpdk"))
}

/// It stays loaded.
pub(crate) fn load(file: &std::path::Path) -> Result<&'static Calls> {
    // SAFETY: it is our own library, and the number in the function's name says that its structures are those above. It is
    // global so that DPDK's drivers find the function that it replaces.
    let loaded = unsafe {
        Library::open(Some(file), RTLD_NOW | RTLD_GLOBAL).and_then(|library| {
            let calls = library.get::<extern "C" fn() -> *const c_void>(b"keel_dpdk_calls_4")?();
            library.into_raw();
            Ok(&*calls.cast())
        })
    };
    loaded.with_context(|| {
        format!("cannot load {}; install the package keel-dpdk, of the same version as keel", file.display())
    })
}
