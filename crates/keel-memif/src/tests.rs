//! Our client against our server, and each against a peer that misbehaves. `keel-lab` tests both against DPDK.

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;

use nix::poll::{PollFd, PollFlags, poll};

use crate::client::Settings;
use crate::message::*;
use crate::ring::Ring;
use crate::server::{Listener, NotSent};
use crate::*;
use keel_memory::Region;

const SLOTS: u16 = 8;

/// Runs `client` against a server that admits the interface 0 with no secret.
fn meet<T>(client: impl FnOnce(&PathBuf) -> T) -> (T, Result<server::Connection, Error>) {
    static NEXT: AtomicU32 = AtomicU32::new(0);
    let name = format!("keel-memif-{}-{}", std::process::id(), NEXT.fetch_add(1, Ordering::Relaxed));
    let path = std::env::temp_dir().join(name);
    let listener = Listener::bind(&path).unwrap();
    let admit =
        |id, secret: &str| if (id, secret) == (0, "") { Ok(()) } else { Err(format!("no {id} {secret}")) };
    let server = thread::spawn(move || listener.accept().unwrap().handshake(admit));
    let client = client(&path);
    std::fs::remove_file(path).unwrap();
    (client, server.join().unwrap())
}

struct Pair {
    pool: &'static Pool,
    cache: Cache,
    client: client::Connection,
    server: server::Connection,
}

impl Pair {
    fn new(buffers: usize) -> Self {
        let pool = Pool::new(buffers, 256).unwrap();
        let settings = Settings { receive_slots: SLOTS, send_slots: SLOTS, ..Settings::default() };
        let (client, server) = meet(|path| client::connect(path, &settings, pool).unwrap());
        let mut pair = Self { pool, cache: Cache::new(pool), client, server: server.unwrap() };
        assert!(pair.client_receives().unwrap().is_empty());
        pair
    }

    fn server_sends(&mut self, frame: &[u8]) -> Result<(), NotSent> {
        self.server.senders[0].push(frame).map(|()| self.server.senders[0].flush())
    }

    fn client_receives(&mut self) -> Result<Vec<Buffer>, BrokenRing> {
        let mut frames = Vec::new();
        self.client.receivers[0].receive(&mut self.cache, &mut frames, 64).map(|_| frames)
    }

    fn client_sends(&mut self, frame: &[u8]) -> Result<usize, BrokenRing> {
        let mut buffer = self.cache.allocate().unwrap();
        buffer.append(frame).unwrap();
        self.client.senders[0].send(&mut self.cache, &mut vec![buffer])
    }

    fn server_receives(&mut self) -> Result<Vec<Vec<u8>>, BrokenRing> {
        let mut frames = Vec::new();
        self.server.receivers[0].receive(64, |frame| frames.push(frame.to_vec())).map(|_| frames)
    }

    fn ring_to_client(&self) -> &Ring {
        self.client.receivers[0].interrupt().0
    }

    fn ring_to_server(&self) -> &Ring {
        self.server.receivers[0].interrupt().0
    }
}

fn is_readable(source: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::new(source, PollFlags::POLLIN)], 0u8).unwrap() == 1
}

#[test]
fn frames_go_round_in_their_own_buffers_past_the_counters_wrap_and_none_leaks() {
    let mut pair = Pair::new(32);
    for number in 0..70_000u32 {
        let frame = number.to_be_bytes().repeat(1 + number as usize % 64);
        pair.server_sends(&frame).unwrap();
        let mut frames = pair.client_receives().unwrap();
        frames[0].resize(1, 0).unwrap();
        frames[0][0] = 0xee;
        assert_eq!(pair.client.senders[0].send(&mut pair.cache, &mut frames), Ok(1));
        assert_eq!(pair.server_receives().unwrap(), [[&[0xee], &frame[..]].concat()]);
    }
    let pool = pair.pool;
    drop(pair);
    assert_eq!(pool.available(), pool.buffers());
}

#[test]
fn a_full_ring_refuses_and_overwrites_nothing() {
    let mut pair = Pair::new(32);
    for number in 0..SLOTS as u8 {
        assert_eq!((pair.server_sends(&[number]), pair.client_sends(&[number])), (Ok(()), Ok(1)));
    }
    assert_eq!((pair.server_sends(&[99]), pair.client_sends(&[99])), (Err(NotSent::Full), Ok(0)));
    let expected: Vec<u8> = (0..SLOTS as u8).collect();
    assert_eq!(pair.server_receives().unwrap().concat(), expected);
    assert_eq!(pair.client_receives().unwrap().iter().map(|frame| frame[0]).collect::<Vec<_>>(), expected);
    assert_eq!(pair.server_sends(&vec![0; pair.pool.frame_bytes() + 1]), Err(NotSent::TooLong));
}

#[test]
fn a_pool_that_ran_dry_receives_again_once_buffers_are_dropped() {
    let mut pair = Pair::new(SLOTS.into());
    (0..SLOTS).for_each(|_| pair.server_sends(b"held").unwrap());
    let held = pair.client_receives().unwrap();
    assert_eq!(pair.server_sends(b"more"), Err(NotSent::Full));
    thread::spawn(move || drop(held)).join().unwrap();
    pair.client_receives().unwrap();
    assert_eq!(pair.server_sends(b"more"), Ok(()));
}

#[test]
fn a_frame_grows_only_within_its_buffer() {
    let pool = Pool::new(1, 256).unwrap();
    let mut buffer = Cache::new(pool).allocate().unwrap();
    let (front, back) = (HEADROOM as isize, pool.frame_bytes() as isize);
    for (front, back) in [(front + 1, 0), (0, back + 1), (-1, 0), (0, -1), (isize::MIN, isize::MAX)] {
        assert_eq!(buffer.resize(front, back), Err(NoRoom));
    }
    assert_eq!((buffer.resize(front, back), buffer.tailroom()), (Ok(()), 0));
    assert!(Pool::new(0, 256).is_err() && Pool::new(1, 70_000).is_err() && Pool::new(1 << 22, 2048).is_err());
}

#[test]
fn only_an_armed_receiver_is_interrupted() {
    let mut pair = Pair::new(32);
    for is_armed in [false, true, false] {
        for interrupt in [pair.client.receivers[0].interrupt(), pair.server.receivers[0].interrupt()] {
            interrupt.clear();
            if is_armed { interrupt.arm() } else { interrupt.disarm() }
        }
        assert_eq!((pair.server_sends(b"a"), pair.client_sends(b"b")), (Ok(()), Ok(1)));
        assert_eq!(is_readable(pair.client.receivers[0].interrupt().fd()), is_armed);
        assert_eq!(is_readable(pair.server.receivers[0].interrupt().fd()), is_armed);
    }
}

#[test]
fn each_end_outlives_the_other_and_learns_that_it_has_gone() {
    let Pair { client, mut server, .. } = Pair::new(32);
    assert!(!server.control.is_closed());
    drop(client);
    assert!(server.control.is_closed() && is_readable(server.control.as_fd()));
    assert_eq!(server.senders[0].push(b"to nobody"), Ok(()));

    let Pair { mut client, server, mut cache, .. } = Pair::new(32);
    drop(server);
    assert!(client.control.is_closed());
    assert_eq!(client.receivers[0].receive(&mut cache, &mut Vec::new(), 64), Ok(0));
}

#[test]
fn the_client_takes_only_a_length_that_fits_from_a_descriptor() {
    let mut pair = Pair::new(32);
    [b"long", b"head", b"tail", b"good"].into_iter().for_each(|frame| pair.server_sends(frame).unwrap());
    let ring = pair.ring_to_client();
    ring.descriptor(0).len.store(u32::MAX, Relaxed);
    ring.descriptor(1).flags.store(1, Relaxed);
    ring.descriptor(3).offset.store(u32::MAX, Relaxed);
    let frames = pair.client_receives().unwrap();
    assert_eq!(Vec::from_iter(frames.iter().map(|it| &it[..])), [&b""[..], b"", b"", b"good"]);
}

#[test]
fn the_server_follows_no_descriptor_out_of_the_clients_memory() {
    let mut pair = Pair::new(32);
    (0..4).for_each(|number| assert_eq!(pair.client_sends(&[number]), Ok(1)));
    let ring = pair.ring_to_server();
    ring.descriptor(0).region.store(2, Relaxed);
    ring.descriptor(1).offset.store(u32::MAX, Relaxed);
    ring.descriptor(2).len.store(1 << 20, Relaxed);
    assert_eq!((pair.server_receives().unwrap(), pair.server.receivers[0].invalid()), (vec![vec![3]], 3));
    pair.ring_to_client().descriptor(0).offset.store(1 << 20, Relaxed);
    assert_eq!(pair.server_sends(b"a"), Err(NotSent::Broken(BrokenRing)));
}

#[test]
fn impossible_counters_are_errors() {
    let mut pair = Pair::new(32);
    for ring in [pair.ring_to_client(), pair.ring_to_server()] {
        ring.set_head(SLOTS + 1);
        ring.set_tail(SLOTS + 1);
    }
    assert_eq!((pair.client_receives().err(), pair.client_sends(b"a")), (Some(BrokenRing), Err(BrokenRing)));
    assert_eq!((pair.server_receives(), pair.server_sends(b"a")), (Err(BrokenRing), Err(BrokenRing.into())));
}

#[test]
fn a_client_is_told_why_it_is_refused() {
    let pool = Pool::new(1, 256).unwrap();
    let refusal = |settings| meet(|path| client::connect(path, &settings, pool).err().unwrap().to_string()).0;
    assert!(refusal(Settings { id: 7, secret: "word".into(), ..Settings::default() }).ends_with("no 7 word"));
    assert!(refusal(Settings { queues: 257, ..Settings::default() }).ends_with("takes 1 to 256"));
    assert!(refusal(Settings { send_slots: 1000, ..Settings::default() }).contains("power of two"));
}

#[test]
fn the_server_refuses_regions_and_rings_that_are_not_there() {
    let refusal = |len, region, offset, log2_slots| {
        let (_, server) = meet(|path| {
            let control = Control::new(control::new_socket().unwrap()).unwrap();
            control.socket().connect(&socket2::SockAddr::unix(path).unwrap()).unwrap();
            let memory = Arc::new(Region::create(4096).unwrap());
            let ring = Ring::create(memory.clone(), 0, 3, None).unwrap();
            let init = Init { version: VERSION, id: 0, mode: 0, secret: [0; _], name: [0; _] };
            let add_ring = AddRing { flags: 0, index: 0, region, offset, log2_slots, private_bytes: 0 };
            // The server may have hung up before the later ones.
            let _ = control.send(init, None);
            let _ = control.send(AddRegion { index: 0, len }, Some(memory.as_fd()));
            let _ = control.send(add_ring, Some(Interrupt(&ring).fd()));
            let _ = control.send(Connect { name: [0; _] }, None);
            control
        });
        server.err().unwrap().to_string()
    };
    assert!(refusal(8192, 0, 0, 3).contains("longer than its file"));
    assert!(refusal(4096, 1, 0, 3).contains("in no region"));
    assert!(refusal(4096, 0, 1024, 3).contains("cookie"));
    for (offset, log2_slots) in [(4000, 3), (2, 3), (0, 8), (0, 200)] {
        assert!(refusal(4096, 0, offset, log2_slots).contains("outside its region"));
    }
    assert!(refusal(4096, 0, 0, 3).contains("out of turn"), "it has no ring towards the server");
}

#[test]
fn the_server_cannot_shrink_the_clients_memory() {
    let region = Region::create(4096).unwrap();
    assert!(File::from(region.as_fd().try_clone_to_owned().unwrap()).set_len(0).is_err());
}
