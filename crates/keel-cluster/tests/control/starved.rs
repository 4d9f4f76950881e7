//! A node stalls again and again, each time for less than the failure timeout.

use keel_state::testing::member;

use crate::cluster::Cluster;

const STARVED: usize = 0;
const PARTNER: usize = 2;

/// For how many milliseconds the node stalls, and then runs.
#[derive(Clone, Copy, Debug)]
struct Rhythm(u64, u64);

impl Rhythm {
    /// Runs until `is_done`, for two seconds at most, and returns how long that took.
    fn run(self, cluster: &mut Cluster, is_done: impl Fn(&Cluster) -> bool) -> Option<u64> {
        (1..=2000).find(|_| {
            let is_stalled = cluster.now.as_nanos() / 1_000_000 % (self.0 + self.1) < self.0;
            cluster.stalled = Vec::from_iter(is_stalled.then_some(STARVED));
            cluster.run(1);
            is_done(cluster)
        })
    }

    /// A cluster whose timeout has risen to ride out the stalls. They evict nobody.
    fn start(self, nodes: usize) -> Cluster {
        let mut cluster = Cluster::new(nodes, 2, 6 * nodes);
        self.run(&mut cluster, |_| false);
        self.run(&mut cluster, |_| false);
        assert!(share_a_shard(&cluster), "{self:?}");
        let map = cluster.map.clone();
        assert_eq!(self.run(&mut cluster, |cluster| cluster.map != map), None, "{self:?}");
        cluster
    }
}

fn share_a_shard(cluster: &Cluster) -> bool {
    cluster.map.iter().flatten().any(|entry| [STARVED, PARTNER].iter().all(|&it| entry.is_holder(member(it))))
}

#[test]
fn it_takes_over_from_a_dead_partner_in_time() {
    for rhythm in [Rhythm(80, 100), Rhythm(80, 40), Rhythm(100, 140)] {
        for phase in (0..rhythm.0 + rhythm.1).step_by(13) {
            let mut cluster = rhythm.start(4);
            let dies_at = cluster.now.as_nanos() + (1 + phase) * 1_000_000;
            rhythm.run(&mut cluster, |cluster| cluster.now.as_nanos() == dies_at);
            cluster.dead.push(PARTNER);
            let took = rhythm.run(&mut cluster, |cluster| !share_a_shard(cluster));
            assert!(took.is_some_and(|took| took <= 300), "{took:?} ms, {rhythm:?}, at {phase}");
        }
    }
}

#[test]
fn it_takes_over_even_if_it_never_runs_for_a_whole_beat() {
    let (rhythm, mut cluster) = (Rhythm(80, 4), Rhythm(80, 4).start(4));
    cluster.dead.push(PARTNER);
    assert!(rhythm.run(&mut cluster, |cluster| !share_a_shard(cluster)).is_some());
}

/// The others still hear the partner, whose own writes are lost.
#[test]
fn it_replaces_a_partner_that_only_it_has_lost() {
    let (rhythm, mut cluster) = (Rhythm(80, 100), Rhythm(80, 100).start(4));
    cluster.broken.push([STARVED, PARTNER]);
    let took = rhythm.run(&mut cluster, |cluster| !share_a_shard(cluster));
    assert!(took.is_some_and(|took| took <= 600), "{took:?} ms");
}
