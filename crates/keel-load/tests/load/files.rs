//! Good workload files load, and bad ones say what is wrong.

use std::path::Path;

use keel_load::Workload;

use crate::rig::workload_text;

#[track_caller]
fn assert_refused(text: &str, expected: &str) {
    let error = format!("{:#}", Workload::parse(text).expect_err(expected));
    assert!(error.contains(expected), "{error:?} does not say {expected:?}");
}

#[test]
fn the_projects_own_load() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let workloads = files.filter(|file| file.extension().is_some_and(|ending| ending == "toml"));
    let loaded: Vec<_> = workloads.map(|file| Workload::load(&file).unwrap()).collect();
    assert!(loaded.len() > 5);
}

#[test]
fn an_unusable_value_is_named() {
    let class =
        |keys: &str| format!("class = [{{ name = 'odd', proto = 'udp', packets = [[1, 1]], {keys} }}]");
    for (changes, expected) in [
        ("subscribers = 0", "`subscribers` is 0"),
        ("skew = [[0.5, 0.5], [0.5, 0.4]]", "in `skew` sum to 0.9"),
        ("phase = []", "no [[phase]]"),
        ("phase = [{ seconds = 1, block = 2 }]", "`phase.block` is 2"),
        ("phase = [{ seconds = 1, loss = -1 }]", "`loss` is -1"),
        ("limits.p99_ms = nan", "`p99_ms` is NaN"),
        ("hostile = [{ kind = 'expired', per_s = 1, from_s = 2, to_s = 1 }]", "`hostile.from_s` is 2"),
        ("fault = [{ at_s = 1, action = 'kill' }]", "name a `target`"),
        ("fault = [{ at_s = 1, action = 'split', target = 0 }]", "takes no `target`"),
        ("fault = [{ at_s = 1, action = 'kill', target = 0, direction = 'in' }]", "has a `direction`"),
        ("fault = [{ at_s = 2, action = 'split' }, { at_s = 1, action = 'heal' }]", "in time order"),
        (&class("share = 0.5, gap_ms = 1"), "`share`s sum to 0.5"),
        (&class("share = 1, gap_ms = 3000"), "class \"odd\": `gap_ms` allows a wait of 4.5 s"),
        (&class("share = 1, gap_ms = 1, frame_bytes = [63, 64]"), "`frame_bytes` is 63"),
    ] {
        assert_refused(&workload_text(changes), expected);
    }
}

#[test]
fn so_is_a_key_that_is_unknown_missing_or_at_odds_with_the_rest() {
    let text = workload_text("fault = [{ at_s = 1, action = 'kill', target = 'leader' }]");
    for (old, new, expected) in [
        ("warmup_s", "warm_up_s", "unknown field `warm_up_s`"),
        ("addresses = 2", "", "missing field `addresses`"),
        ("leader", "boss", "a node's index, or"),
        ("connections_per_s = 200", "connections_per_s = 203", "`derived.packets_per_s` is"),
        ("tcp_s = 6", "tcp_s = 7", "`derived.live_flows` is"),
    ] {
        assert_refused(&text.replace(old, new), expected);
    }
}
