//! The same rings, driven through DPDK's memif driver. No test here lets DPDK at a PCI device.

use std::process::Command;
use std::time::Duration;

use keel_packet::ethernet;
use keel_wire::link::Bound;
use keel_wire::{Counter, Settings, now};

use crate::rig::{PATIENCE, READ, SLOTS, Server, until};
use crate::routers::{self, CONTROL, Rig, WORKER, later, transit};
use crate::vlans;

/// Names the file in which `card.c` takes notes. It is set in a test's own process.
const NOTES: &str = "KEEL_CARD_NOTES";
const STEERED: &str = "steering = 'server'";

/// DPDK starts once in a process, so each test has its own.
fn alone(test: impl FnOnce()) {
    in_own_process(|_, _| {}, test);
}

/// The same, with devices that pass for real cards.
fn with_cards(test: impl FnOnce()) {
    with_driver("net_card", test);
}

/// The same, with one of the profiles of `card.c`.
pub fn with_driver(driver: &str, test: impl FnOnce()) {
    let preload = |child: &mut Command, folder: &std::path::Path| {
        let script = r#"cc -shared -fPIC "$0" -o "$1" $(pkg-config --cflags libdpdk) -lrte_ethdev"#;
        let (source, library) =
            (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rings/card.c"), folder.join("card.so"));
        assert!(Command::new("sh").args(["-c", script, source]).arg(&library).status().unwrap().success());
        child.env("KEEL_CARD_DRIVER", driver);
        // The shim must still come before DPDK itself.
        child.env("LD_PRELOAD", std::env::join_paths([library, keel_dpdk::find_shim().unwrap()]).unwrap());
    };
    in_own_process(preload, test);
}

fn in_own_process(prepare: impl FnOnce(&mut Command, &std::path::Path), test: impl FnOnce()) {
    if std::env::var_os(NOTES).is_some() {
        return test();
    }
    let (folder, mut child) = (tempfile::tempdir().unwrap(), Command::new(std::env::current_exe().unwrap()));
    let notes = folder.path().join("notes");
    std::fs::write(&notes, "").unwrap();
    child.args(["--exact", std::thread::current().name().unwrap()]);
    prepare(child.env(NOTES, notes).env("RUNTIME_DIRECTORY", folder.path()), folder.path());
    let output = child.output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && text.contains("1 passed"), "{}: {text}", output.status);
}

pub fn rig(settings: impl FnOnce(&Server) -> Settings) -> Rig {
    let server = Server::start();
    Rig::of(settings(&server), server)
}

fn steered() -> Rig {
    rig(|server| server.dpdk_settings(1, STEERED))
}

pub fn refusal(settings: &Settings) -> String {
    format!("{:#}", keel_wire::bind(settings).err().expect("it has started"))
}

#[test]
fn a_frame_leaves_from_the_very_mbuf_that_it_arrived_in() {
    alone(|| routers::expect_no_copy(steered()));
}

#[test]
fn stale_frames_do_not_leave_a_card_that_stalled() {
    alone(|| routers::expect_nothing_stale_to_leave(steered()));
}

#[test]
fn nor_do_those_that_a_bond_took_from_the_end_of_a_burst() {
    with_cards(|| {
        let mut rig = steered();
        let stale_at = until("a turn that the machine does not stall", || {
            let stale_at = now() + Duration::from_millis(50);
            rig.card.take(WORKER);
            rig.send_burst(&[&[0xff; 50], &[1; 50], &[0xff; 50], &[2; 50]], stale_at);
            (now() < stale_at).then_some(stale_at)
        });
        rig.send(&[3; 50], later());
        std::thread::sleep(stale_at.since(now()) + Duration::from_millis(1));
        rig.port.outlet.flush(&mut rig.tally);
        let frames = rig.card.take(WORKER);
        let fates = Vec::from_iter(frames.iter().map(|it| (it[20], it.starts_with(&routers::ROUTER_MAC))));
        assert_eq!(fates, [(1, false), (2, false), (3, true)]);
    });
}

#[test]
fn a_chained_frame_is_counted() {
    with_cards(|| {
        let (mut rig, mut chained) = (steered(), transit(0));
        chained[34..36].copy_from_slice(&[0, 2]);
        assert!(rig.card.put(WORKER, &chained) && rig.card.put(WORKER, &transit(1)));
        assert_eq!((rig.read().0, rig.ingress.tally().get(Counter::DropBadFrame)), (vec![1], 1));
    });
}

/// The first frame's buffer is freed, and is the next to be allocated, before that frame would have gone stale.
#[test]
fn a_buffer_that_has_been_used_again_is_not_spoilt() {
    alone(|| {
        let mut rig = steered();
        let stale_at = until("a turn that the machine does not stall", || {
            let stale_at = now() + Duration::from_millis(100);
            rig.card.take(WORKER);
            rig.send(&[1; 50], stale_at);
            rig.card.take(WORKER);
            (0..3).for_each(|_| rig.send(&[2; 50], later()));
            (now() < stale_at).then_some(stale_at)
        });
        std::thread::sleep(stale_at.since(now()) + Duration::from_millis(1));
        rig.port.outlet.flush(&mut rig.tally);
        let frames = rig.card.take(WORKER);
        assert!(frames.len() == 3 && frames.iter().all(|frame| frame.starts_with(&routers::ROUTER_MAC)));
    });
}

/// Many times more frames are refused than there are buffers.
#[test]
fn frames_that_find_the_ring_full_are_counted_and_leak_no_buffer() {
    alone(|| {
        let mut rig = steered();
        for _ in 0..3 {
            (0..30 * SLOTS).for_each(|_| rig.send(&[1; 50], later()));
            assert_eq!(rig.card.take(WORKER).len(), SLOTS);
        }
        let counts = [Counter::PacketsOut, Counter::DropSendFailed].map(|it| rig.tally.get(it) as usize);
        assert_eq!(counts, [3 * SLOTS, 3 * 29 * SLOTS]);
    });
}

#[test]
fn frames_never_look_newer_than_they_are_and_a_full_ring_is_counted() {
    alone(|| {
        let (mut rig, mut came_by, mut next) = (steered(), Vec::new(), 0);
        for turn in 0..16 {
            while turn < 12 && rig.card.put(WORKER, &transit(came_by.len())) {
                came_by.push(now());
            }
            let (numbers, arrived, _) = rig.read();
            assert_eq!(numbers, Vec::from_iter(next..came_by.len().min(next + READ)));
            assert!(numbers.iter().all(|&number| arrived <= came_by[number]), "turn {turn}");
            assert_eq!(rig.port.inlet.fill() > 0.5, (2..15).contains(&turn), "turn {turn}");
            next += numbers.len();
        }
        assert_eq!((next, rig.port.inlet.overflows()), (SLOTS + 11 * READ, 5));
        assert!(Some(&rig.read().1) >= came_by.last());
    });
}

#[test]
fn an_idle_worker_sleeps_and_looks_again() {
    alone(|| {
        let mut rig = steered();
        until("a moment of sleep", || {
            rig.read();
            rig.port.inlet.prepare_to_wait();
            (!crate::rig::is_readable(&rig.port.inlet)).then_some(())
        });
        assert_eq!(keel_io::wait_readable([std::os::fd::AsFd::as_fd(&rig.port.inlet)], PATIENCE), [true]);
    });
}

#[test]
fn jumbo_frames_pass_whole() {
    alone(|| {
        let mut rig = rig(|server| {
            let mut settings = server.dpdk_settings(1, STEERED);
            settings.wire.mtu = 9000;
            settings
        });
        let mut packet = Vec::new();
        let builder = etherparse::PacketBuilder::ipv4([100, 64, 0, 1], [198, 19, 0, 1], 64).udp(1, 1);
        builder.write(&mut packet, &Vec::from_iter((0..=250).cycle().take(8972))).unwrap();
        for _ in 0..2 * SLOTS {
            assert!(rig.card.put(WORKER, &routers::from_router(ethernet::IPV4, &packet)));
            rig.forward();
            assert!(rig.card.take(WORKER).concat()[ethernet::HEADER_LEN..] == packet);
        }
    });
}

#[test]
fn without_steering_a_worker_reads_the_last_queue() {
    alone(|| {
        let mut rig = rig(|server| server.dpdk_settings(1, "steering = 'none'"));
        assert!(rig.card.put(CONTROL, &transit(7)));
        assert_eq!((rig.attend(now()), rig.read().0), (0, vec![7]));
    });
}

#[test]
fn a_device_that_cannot_keep_bfd_apart_is_refused_by_default() {
    alone(|| {
        let error = refusal(&Server::start().dpdk_settings(1, ""));
        assert!(
            error.contains("cannot steer ARP") && error.contains("`wire.dpdk.steering = \"none\"`"),
            "{error}"
        );
    });
}

#[test]
fn dpdk_is_given_the_operators_own_options() {
    alone(|| {
        let error = refusal(&Server::start().dpdk_settings(1, "eal_options = ['--iova-mode=nonesuch']"));
        assert!(error.contains("DPDK did not start"), "{error}");
    });
}

/// With three interfaces, it also shows that DPDK's memif driver can have more than one.
#[test]
fn cards_hash_over_the_workers_alone_and_steer_the_rest() {
    with_cards(|| {
        let server = Server::start();
        let peers = format!("[peers]\ndpdk = '{}'\naddress = '10.9.0.1/24'", server.device(2));
        let mut settings = server.dpdk_settings(2, &peers);
        settings.wire.outside.dpdk = toml::Value::from(server.device(1)).try_into().ok();
        settings.wire.outside.ipv6_address = "fe80::1:2".parse().ok();
        let _open = (Bound::all(&settings).unwrap(), keel_wire::bind(&settings).unwrap());
        let mut attached = [(); 3].map(|()| server.interface());
        assert!(attached.iter_mut().all(|card| card.queues() == 3 && card.put(2, &transit(0))));
        let expected = "\
            2: pauses off
            2: RSS shares 128 0 0, offloads 0xe
            2: type 0x806 to queue 2
            2: 10.9.0.1 port 7400 to queue 2
            2: 10.9.0.1 port 7402 to queue 1
            0: pauses off
            0: RSS shares 64 64 0, offloads 0xe
            0: type 0x806 to queue 2
            0: 10.0.0.2 to queue 2
            1: pauses off
            1: RSS shares 64 64 0, offloads 0xe
            1: type 0x806 to queue 2
            1: 10.0.1.2 to queue 2
            1: fe80::1:2 to queue 2
            1: ff02::1:ff01:2 to queue 2";
        assert_eq!(Vec::from_iter(notes().lines()), Vec::from_iter(expected.lines().map(str::trim)));
    });
}

#[test]
fn a_card_with_two_vlans_steers_on_each() {
    with_cards(|| {
        vlans::expect_a_new_tag(rig(|server| {
            vlans::with_vlans(server.dpdk_settings(1, ""), Some(100), Some(200))
        }));
        let rules = ["100 type 0x806", "100 10.0.0.2", "200 type 0x806", "200 10.0.1.2"];
        assert!(
            notes().ends_with(&rules.map(|rule| format!("0: VLAN {rule} to queue 1\n")).concat()),
            "{}",
            notes()
        );
    });
}

#[test]
fn a_cards_word_on_a_checksum_is_taken_unless_it_saw_a_tunnel() {
    with_cards(|| {
        let mut rig = rig(|server| server.dpdk_settings(1, ""));
        for (source_port, is_taken) in [(1001u16, true), (1000, false), (4789, false)] {
            let mut frame = transit(0);
            frame[34..36].copy_from_slice(&source_port.to_be_bytes());
            assert!(rig.card.put(WORKER, &frame));
            rig.port.inlet.receive(&mut rig.inbox);
            let packets = rig.port.inlet.packets(&mut rig.inbox, &mut rig.ingress, drop);
            assert_eq!(packets[0].1.is_vouched_for(), is_taken, "from port {source_port}");
        }
    });
}

#[test]
fn checksum_offload_can_be_turned_off() {
    with_cards(|| {
        let _rig = rig(|server| server.dpdk_settings(1, "checksum_offload = false"));
        assert!(notes().contains("offloads 0\n"), "{}", notes());
    });
}

#[test]
fn a_card_with_too_few_queues_is_named() {
    with_cards(|| {
        let error = refusal(&Server::start().dpdk_settings(4, ""));
        assert!(
            error.contains("`node.workers` is 4, but net_memif0 has 4 queues") && notes().is_empty(),
            "{error}"
        );
    });
}

/// The peers' card would be the first to be set up.
#[test]
fn an_mtu_that_one_card_cannot_carry_leaves_all_of_them_alone() {
    with_cards(|| {
        let server = Server::start();
        let peers = format!("[peers]\ndpdk = '{}'\naddress = '10.9.0.1/24'", server.device(2));
        let mut settings = server.dpdk_settings(1, &peers);
        settings.wire.mtu = 4001;
        let error = Bound::all(&settings).err().expect("it has started").to_string();
        assert!(error.contains("`wire.mtu` is 4001, but the most on net_memif0 is 4000"), "{error}");
        assert!(notes().is_empty() && server.try_interface().is_none());
    });
}

pub fn notes() -> String {
    String::from_utf8_lossy(&std::fs::read(std::env::var_os(NOTES).unwrap()).unwrap()).into_owned()
}
