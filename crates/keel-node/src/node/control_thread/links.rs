//! Joins what the node finds of its way to the routers to what the cluster knows.

use std::time::Duration;

use ipnet::IpNet;
use keel_cluster::{Control, Forwarding, Routers};
use keel_state::Time;
use tracing::error;

use crate::config::Config;
use crate::config::routes::check_routes;
use crate::function::Plan;
use crate::wire::{LoadGauge, Neighbours};

const ETHERNET_MTU: usize = 1500;

pub(super) struct Links {
    /// Echoes go by the heartbeats' pace, since those bring the loss that they are compared with.
    beat: Duration,
    echo_at: Time,
    echo_len: u16,
    gauge: LoadGauge,
    inside_routes: Vec<IpNet>,
    /// Set if the policy has subscribers that those leave out. `keel apply` refuses that, but a node can register just after it has looked.
    missing_route: Option<String>,
    has_ipv6_flows: bool,
    /// Those of a plan that BGP has not been told of.
    new_routes: Option<Vec<IpNet>>,
}

fn has_ipv6_flows(plan: &dyn Plan) -> bool {
    plan.subscriber_prefixes().iter().any(|it| it.addr().is_ipv6())
}

impl Links {
    pub fn new(config: &Config) -> Self {
        // The longest that the node sends, or that hosts would usually send it.
        let len = config.plan.mtu().unwrap_or(0).max(ETHERNET_MTU).min(config.wire.packet_mtu());
        Self {
            beat: config.control_settings().heartbeat,
            echo_at: Time::default(),
            echo_len: len.try_into().expect("`wire.mtu` was checked"),
            gauge: LoadGauge::new(&config.wire),
            inside_routes: config.wire.inside_routes(),
            missing_route: None,
            has_ipv6_flows: has_ipv6_flows(&*config.plan),
            new_routes: Some(config.plan.outside_routes()),
        }
    }

    pub fn follow(&mut self, plan: &dyn Plan) {
        let missing =
            check_routes(&self.inside_routes, plan).err().map(|it| format!("{it}, and restart the node"));
        if let Some(words) = missing.as_ref().filter(|_| missing != self.missing_route) {
            error!("{words}; until then it gives up its shards");
        }
        (self.missing_route, self.has_ipv6_flows) = (missing, has_ipv6_flows(plan));
        self.new_routes = Some(plan.outside_routes());
    }

    pub fn run(
        &mut self,
        now: Time,
        neighbours: &mut Neighbours,
        control: &mut Control,
        is_overloaded: bool,
    ) {
        self.new_routes.take().inspect(|routes| neighbours.announce(routes));
        if now >= self.echo_at {
            self.echo_at = now + self.beat;
            control.set_beacon_ports(neighbours.beacon_ports());
            let load = self.gauge.measure(
                now,
                neighbours.totals(),
                control.usual_router_traffic(now),
                neighbours.are_sound(),
            );
            control.set_router_traffic(self.gauge.traffic());
            control.peers_senders().for_each(|(at, tag)| neighbours.note_peers_sender(at, tag));
            let usual = control.usual_router_loss(now);
            control.set_router_loss(neighbours.check_links(now, self.echo_len, usual, is_overloaded, load));
            control.set_detection_time(neighbours.longest_detection_time());
            control.set_lost_routes(neighbours.lost_routes());
            control.set_forwarding(match self.missing_route {
                Some(_) => Forwarding::default(),
                None => neighbours.forwarding(now, self.has_ipv6_flows),
            });
        }
        neighbours.take_beacons().for_each(|(from, beacon)| control.handle_beacon(now, from, beacon));
        control.set_routers(if self.missing_route.is_some() {
            Routers::Lost
        } else {
            neighbours.routers(now)
        });
    }

    pub fn deadline(&self) -> Time {
        self.echo_at
    }

    pub fn warnings(&self, neighbours: &Neighbours) -> Vec<String> {
        neighbours
            .link_warnings()
            .chain(neighbours.bfd_warnings(crate::now()))
            .chain(neighbours.bgp_warnings())
            .chain(self.missing_route.clone())
            .collect()
    }
}
