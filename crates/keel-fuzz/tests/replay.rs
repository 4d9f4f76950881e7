//! Every seed and every kept input still passes.

use keel_fuzz::TARGETS;
use rand::prelude::*;

#[test]
fn no_kept_input_finds_a_bug() {
    for target in TARGETS {
        for input in target.inputs() {
            let passed = std::panic::catch_unwind(|| (target.run)(&input)).is_ok();
            assert!(passed, "{} failed on {}", target.name, hex::encode_upper(&input));
        }
    }
}

#[test]
fn no_mutation_of_an_ipv6_seed_finds_a_bug() {
    mutate_seeds_of("ipv6");
}

#[test]
fn nor_does_any_of_a_nat64_seed() {
    mutate_seeds_of("nat64");
}

#[test]
fn nor_any_of_a_seed_in_envelopes() {
    mutate_seeds_of("envelopes");
}

#[test]
fn nor_any_of_an_accounting_message() {
    mutate_seeds_of("radius");
}

#[test]
fn nor_any_of_a_connection() {
    mutate_seeds_of("tcp");
}

/// A short search with no coverage to guide it. `KEEL_FUZZ_ROUNDS` makes it longer.
fn mutate_seeds_of(name: &str) {
    let target = TARGETS.iter().find(|target| target.name == name).unwrap();
    let (inputs, mut random) = (target.inputs(), StdRng::seed_from_u64(1));
    for _ in 0..std::env::var("KEEL_FUZZ_ROUNDS").map_or(2000, |rounds| rounds.parse().unwrap()) {
        let mut input = inputs.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..6) {
            let at = random.random_range(0..input.len());
            match random.random_range(0..5) {
                0 => input[at] = random.random(),
                1 => input[at] ^= 1 << random.random_range(0..8),
                2 => input[at] = *[0, 1, 2, 6, 17, 43, 44, 50, 58, 60, 255].choose(&mut random).unwrap(),
                3 => _ = input.drain(at.max(1)..input.len().min(at + 8)),
                _ => _ = input.splice(at..at, random.random::<[u8; 8]>()),
            }
        }
        assert!(std::panic::catch_unwind(|| (target.run)(&input)).is_ok(), "{}", hex::encode_upper(&input));
    }
}

#[test]
fn no_entry_in_a_heartbeat_stops_a_node() {
    let input = "030E000E008094EBDC0B0180AFD0E502000101E807E807FA01EE050106000106000000000201060B00010000000000000000\
        0100000000000100000000000300090001010601000000000001EE050106000106000000000201060B000100000000000000\
        0001000000000001000000000003000900010106010000000000000001010101020101010100000000000000020101010100\
        0100000000000B000000000A2D2DFFFFAFD08A4B2F1A0A0680";
    (TARGETS.iter().find(|target| target.name == "heartbeats").unwrap().run)(&hex::decode(input).unwrap());
}
