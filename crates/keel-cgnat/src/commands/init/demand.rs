//! How many records a cluster's subscribers need, under its timeouts.

use keel_functions::{Filtering, Mapping, Settings};

/// New flows that a subscriber opens in a second, at the evening's peak. This and the next three are as in `workloads/national.toml`.
pub(super) const USUAL_FLOWS_PER_S: f64 = 0.5;
/// The shares of the new flows that are DNS queries, and other UDP. The rest is TCP.
const DNS: f64 = 0.24;
const UDP: f64 = 0.15;
/// For how many seconds the average flow is in use. A few last for hours.
const LIFE_S: f64 = 80.0;
/// `keel status` warns from this share of a table, which leaves room for shards that fill unevenly.
const FILL: f64 = keel_node::function::NEARLY_FULL;

/// The `flows.max` for so many new flows a second, in the whole cluster.
pub(super) fn records(flows_per_s: f64, Settings { timeouts, nat, log, .. }: &Settings) -> f64 {
    let dns_s = timeouts.dns_s.min(timeouts.udp_s);
    let flow_s = LIFE_S + DNS * dns_s + UDP * timeouts.udp_s + (1.0 - DNS - UDP) * timeouts.tcp_transitory_s;
    let port_s = flow_s + DNS * dns_s.min(nat.port_rest_s) + (1.0 - DNS) * nat.port_rest_s;
    // A port of its own is in the flow's record. Hardly any flows really share one.
    let beside_port = match (nat.mapping, nat.filtering) {
        (Mapping::PerFlow, _) => 0.0,
        (_, Filtering::AddressDependent) => 2.0,
        _ => 1.0,
    };
    // Blocks are about half full.
    let for_block = if log.is_enabled() { (2.0 / f64::from(nat.port_block)).min(1.0) } else { 0.0 };
    let usual_s = port_s * (1.0 + for_block) + flow_s * beside_port;
    // An outage starts the timeout of every UDP flow again, and no new flow may take its room meanwhile (rule 9).
    let credited_s = (DNS * dns_s + UDP * timeouts.udp_s) * (1.0 + for_block + beside_port);
    flows_per_s * (usual_s / FILL).max(usual_s + credited_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_has_room_for_the_time_that_an_outage_gives_back() {
        let file =
            "subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.1']\ntimeouts.udp_s = 3000";
        // With no fault it holds 772 s of new flows, of which UDP's timeouts are 452.
        assert_eq!(records(1.0, &toml::from_str(file).unwrap()).round(), 1225.0);
    }
}
