//! How many records a cluster's subscribers need, under its timeouts.

use keel_functions::{Filtering, Mapping, Settings, reserve_beside};

/// New flows that a subscriber opens in a second, at the evening's peak. This and the next three are as in `workloads/national.toml`.
pub(super) const USUAL_FLOWS_PER_S: f64 = 0.5;
/// The shares of the new flows that are DNS queries, and other UDP. The rest is TCP.
const DNS: f64 = 0.24;
const UDP: f64 = 0.15;
/// For how many seconds the average flow is in use. A few last for hours.
const LIFE_S: f64 = 80.0;
/// `keel status` warns from this share of a table, which leaves room for shards that fill unevenly.
const FILL: f64 = keel_node::function::NEARLY_FULL;

/// The `flows.max` for so many new flows a second, in a cluster of so many `shards`.
pub(super) fn records(flows_per_s: f64, shards: u16, Settings { timeouts, nat, log, .. }: &Settings) -> f64 {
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
    let most = flows_per_s * (usual_s + credited_s);
    // Heavy subscribers are refused in the reserve, so even that must stay out of it.
    (flows_per_s * usual_s / FILL).max(most + reserve_beside(most as u64, shards) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_has_room_for_the_time_that_an_outage_gives_back() {
        let file =
            "subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.1']\ntimeouts.udp_s = 3000";
        // With no fault it holds 772 s of new flows, of which UDP's timeouts are 452.
        assert_eq!(records(1.0, 0, &toml::from_str(file).unwrap()).round(), 1225.0);
    }

    #[test]
    fn and_for_its_reserve_beside_that() {
        let settings =
            toml::from_str("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.1']").unwrap();
        // After an outage it holds 410 s of new flows. The reserve is an eighth of a small table, and 8,192 records of a large one.
        let most = 410.0;
        assert!(records(100.0, 48, &settings) * 7.0 / 8.0 >= 100.0 * most);
        assert!(records(10_000.0, 48, &settings) - 48.0 * 8192.0 >= 10_000.0 * most);
    }
}
