//! The number of lanes follows from all that a workload makes the generator do.

use keel_load::net::{Demand, Transport};
use keel_load::{Parameters, Scenario, Workload};

use crate::rig::workload_text;

fn lanes_for(workload: &str, pace: f64, batched: bool) -> usize {
    let parameters = Parameters { nodes: 4, seed: 1, scale: 1.0, pace, warmup_s: None, seconds: None };
    Demand::new(&Scenario::new(Workload::parse(workload).unwrap(), parameters).unwrap(), 1, batched).lanes(1)
}

/// The lanes decide how long the trains are that a middlebox is sent. If these change, so does the project's number.
#[test]
fn the_reference_workload_keeps_its_lanes() {
    let harborline = include_str!("../../../../workloads/harborline.toml");
    assert_eq!(
        [0.1, 0.5, 0.6, 0.7, 1.0, 1.5].map(|pace| lanes_for(harborline, pace, true)),
        [1, 2, 3, 3, 4, 6]
    );
}

#[test]
fn whatever_costs_more_than_small_packets_of_old_flows_gets_more_lanes() {
    // Each has four million packets a second on four nodes.
    let class = |packets: u32, more: &str| {
        let class =
            format!("name = 'x', proto = 'udp', share = 1, packets = [[{}, 1]], gap_ms = 1", packets - 1);
        format!("connections_per_s = {}\nwarmup_s = 40\nclass = [{{ {class}{more} }}]\n", 1_000_000 / packets)
    };
    let plain = class(100, "");
    let fewest = lanes_for(&workload_text(&plain), 1.0, true);
    assert!(lanes_for(&workload_text(&plain), 1.0, false) > fewest);
    for costly in [
        class(100, ", frame_bytes = [1518, 1518]"),
        class(100, ", frame_bytes = [100, 120]"),
        class(2, ""),
        plain.clone() + "hostile = [{ kind = 'unsolicited', per_s = 1e6 }]",
        plain.clone() + "hostile = [{ kind = 'syn_flood', per_s = 3e5 }]",
        plain.clone() + "phase = [{ seconds = 1 }, { seconds = 1, load = 2 }]",
        plain.replace("warmup_s = 40", "warmup_s = 0.05"),
    ] {
        assert!(lanes_for(&workload_text(&costly), 1.0, true) > fewest, "{costly}");
    }
}

#[test]
fn real_frames_get_a_reader_for_each_worker_and_small_ones_none() {
    let readers = |workload: &str, pace, workers| {
        let parameters = Parameters { nodes: 4, seed: 1, scale: 1.0, pace, warmup_s: None, seconds: None };
        let scenario = Scenario::new(Workload::parse(workload).unwrap(), parameters).unwrap();
        Demand::on(Transport::Rings, &scenario, 1).readers(workers)
    };
    let broadband = include_str!("../../../../workloads/broadband.toml");
    assert_eq!([0.1, 1.0].map(|pace| readers(broadband, pace, 8)), [0, 8]);
    assert_eq!(readers(include_str!("../../../../workloads/harborline.toml"), 2.0, 4), 0);
}
