//! The kinds of flow that a workload's classes make, and what they add up to.

use super::{Class, Derived, Ending, Endings, Protocol, Workload, silence};

/// One combination of class, count and ending.
#[derive(Clone, Copy, Debug)]
pub struct Kind<'a> {
    pub class: &'a Class,
    pub count: u32,
    pub ending: Ending,
    /// Of all new flows.
    pub share: f64,
    /// How long such a flow is in the table, at pace 1.
    pub life_s: f64,
    /// All that it sends.
    pub packets: f64,
}

impl Workload {
    /// Every kind of flow that can occur.
    pub fn kinds(&self) -> impl Iterator<Item = Kind<'_>> {
        let counts =
            self.classes.iter().flat_map(|class| class.packets.iter().map(move |&count| (class, count)));
        let kinds = counts.flat_map(|(class, count)| {
            let Endings { fin, rst, silence } =
                if class.proto == Protocol::Udp { silence() } else { class.end };
            [(Ending::Fin, fin), (Ending::Rst, rst), (Ending::Silence, silence)]
                .map(|end| self.kind(class, count, end))
        });
        kinds.filter(|kind| kind.share > 0.0)
    }

    /// What the classes come to for one node, at load 1.
    pub fn derive(&self) -> Derived {
        let total = |of: fn(&Kind<'_>) -> f64| {
            self.kinds().map(|kind| self.connections_per_s * kind.share * of(&kind)).sum()
        };
        Derived { packets_per_s: total(|kind| kind.packets), live_flows: total(|kind| kind.life_s) }
    }

    pub(super) fn idle_s(&self, class: &Class) -> f64 {
        if class.proto == Protocol::Tcp { self.timeouts.tcp_s } else { self.timeouts.udp_s }
    }

    fn kind<'a>(
        &self,
        class: &'a Class,
        (count, weight): (u32, f64),
        (ending, chance): (Ending, f64),
    ) -> Kind<'a> {
        let gap_s = class.gap_ms / 1e3;
        let (closing, lingers_s) = match ending {
            Ending::Fin => (3.0, gap_s + self.timeouts.tcp_transitory_s),
            Ending::Rst => (1.0, gap_s + self.timeouts.tcp_transitory_s),
            Ending::Silence => (0.0, self.idle_s(class)),
        };
        let opening = if class.proto == Protocol::Tcp { 3.0 } else { 1.0 };
        let life_s = f64::from(count.div_ceil(class.train)) * gap_s + lingers_s;
        Kind {
            class,
            count,
            ending,
            share: class.share * weight * chance,
            life_s,
            packets: opening + f64::from(count) + closing,
        }
    }
}
