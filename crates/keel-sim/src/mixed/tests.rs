//! Mixed traffic with what few subscribers have, under the usual faults and while classes and pools change.

use keel_functions::DropReason;
use rayon::prelude::*;

use super::Mixed;
use crate::Overrides;
use crate::setup::Features;
use crate::world::World;

/// Runs so many `seeds` with the features that `enable` turns on, and adds up what `count` finds in each.
fn total<const N: usize>(
    seeds: u64,
    enable: fn(&mut Features),
    count: fn(&Mixed) -> [usize; N],
) -> [usize; N] {
    let run = |seed| {
        let mut world = World::with_classes(seed, Overrides::default(), enable);
        world.run().unwrap_or_else(|violation| panic!("seed {seed}: {violation}{:#?}", world.history()));
        count(world.mixed())
    };
    (0..seeds)
        .into_par_iter()
        .map(run)
        .reduce(|| [0; N], |sum, more| std::array::from_fn(|at| sum[at] + more[at]))
}

#[test]
fn no_two_subscribers_have_a_tunnel_from_one_address_to_one_far_end() {
    let [passed, refused] = total(
        60,
        |features| features.has_tunnels = true,
        |mixed| {
            let refusals =
                mixed.journeys.iter().filter(|it| it.first_verdict() == Some(Err(DropReason::TunnelTaken)));
            [mixed.ports[0].known.iter().filter(|ends| ends.remote.port() == 0).count(), refusals.count()]
        },
    );
    assert!(passed > 1000 && refused > 20, "{passed} passed, and {refused} were refused");
}

#[test]
fn forwards_come_and_go_and_ports_stay_unique_and_logged() {
    // One seed in a hundred has a port that carries traffic for two subscribers in turn.
    let [lone, in_blocks, changed_hands] = total(
        1080,
        |features| (features.has_forwards, features.has_tunnels) = (true, true),
        |mixed| {
            let mut counts = [0; 3];
            for ports in &mixed.ports {
                for (external, ends) in &ports.forwarded {
                    let passed =
                        ports.known.iter().filter(|it| it.external == *external && ends.contains(&it.inside));
                    let passed = Vec::from_iter(passed.map(|it| it.inside));
                    counts[usize::from(external.port() > 1024)] += passed.len();
                    counts[2] += usize::from(passed.iter().any(|it| it.ip() != passed[0].ip()));
                }
            }
            counts
        },
    );
    println!("{changed_hands} ports changed hands");
    assert!(lone > 5400 && in_blocks > 5400 && changed_hands > 0, "{lone}, {in_blocks} and {changed_hands}");
}
