//! What a search came to, and how that is shown.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde_json::{Value, json};

use super::account;
use super::question::Question;
use crate::block_log::{Answer, Attribution, Excerpt, FindReports, Found, Holding, Search, Subject};
use crate::process::calendar_ms;

/// The exit status when the log proves that nobody had the port. 1 is for an error, and 2 for a wrong argument.
const NOBODY: u8 = 3;
/// And when it does not prove who had it.
pub(super) const GAP: u8 = 4;

pub(super) struct Finding {
    question: Question,
    /// For a port, the first and the last of its block, by the log that is nearest to the time.
    ports: Option<[u16; 2]>,
    pub answer: Answer,
    /// For each of its holders, unless there is no log of accounts.
    attributions: Vec<Attribution>,
    /// Each with the reason.
    pub nodes_not_searched: BTreeSet<String>,
    pub damage: BTreeSet<String>,
}

impl Finding {
    /// From all that was found in each place where the subject has been, if it was only ever in one at a time.
    pub fn of_places(question: Question, excerpts: Vec<(Search, Excerpt)>) -> Self {
        let times = question.times();
        let nearest =
            excerpts.iter().min_by_key(|(_, it)| it.distance_ms(times.start().midpoint(*times.end())));
        let ports = if let Some((Search::Block(block), _)) = nearest { Some(block.ports) } else { None };
        let excerpt = Excerpt::of_port(excerpts.into_iter().map(|(_, excerpt)| excerpt));
        let damage = excerpt.damage.iter().cloned().collect();
        let judge = |excerpt| match question.subject {
            Subject::Port(external) => Answer::of_port(external.port(), excerpt, &times, calendar_ms()),
            _ => Answer::of_blocks(excerpt, &times, calendar_ms()),
        };
        Self { ports, damage, ..Self::new(question, Answer::of_clusters(excerpt, judge)) }
    }

    pub fn new(question: Question, answer: Answer) -> Self {
        Self {
            question,
            ports: None,
            answer,
            attributions: Vec::new(),
            nodes_not_searched: BTreeSet::new(),
            damage: BTreeSet::new(),
        }
    }

    /// Finds each holder's account, for as much of the time asked about as it had its ports.
    pub async fn add_accounts(&mut self, search: impl AsyncFn(&Holding, &FindReports) -> Found) {
        let (start, end) = self.question.times().into_inner();
        let within = |time: Timestamp| (time.as_millisecond().max(0) as u64).clamp(start, end);
        for holding @ Holding { subscriber, since, until, .. } in &self.answer.holders {
            let times = within(*since)..=until.map_or(end, within).max(within(*since));
            let search = async |request: &FindReports| search(holding, request).await;
            let Some(attribution) = Attribution::find(*subscriber, &times, search).await else { return };
            self.nodes_not_searched.extend(attribution.not_searched.iter().cloned());
            self.attributions.push(attribution);
        }
    }

    /// The answer in a word, and as an exit status.
    pub fn verdict(&self) -> (&'static str, u8) {
        match self.answer.gap {
            Some(_) => ("gap", GAP),
            None if self.answer.holders.is_empty() => ("nobody", NOBODY),
            None => ("held", 0),
        }
    }

    pub fn json(&self) -> Value {
        let (Answer { holders, possible_holders, gap }, Question { subject, at, until, .. }) =
            (&self.answer, self.question);
        let (address, port, subscriber) = match subject {
            Subject::Port(external) => (Some(*external.ip()), Some(external.port()), None),
            Subject::Address(address) => (Some(address), None, None),
            Subject::Subscriber(address) => (None, None, Some(keel_functions::Realm::written(address))),
        };
        let mut holders = Vec::from_iter(holders.iter().map(|it| json!(it)));
        for (holder, Attribution { account, sessions, .. }) in holders.iter_mut().zip(&self.attributions) {
            (holder["account"], holder["sessions"]) = (json!(account), json!(sessions));
        }
        json!({
            "address": address, "port": port, "subscriber": subscriber, "at": at, "until": until,
            "first_port": self.ports.map(|[first, _]| first), "last_port": self.ports.map(|[_, last]| last),
            "answer": self.verdict().0, "holders": holders, "possible_holders": possible_holders,
            "gap": gap.map(|gap| json!({ "kind": <&str>::from(gap), "reason": gap.to_string() })),
            "nodes_not_searched": self.nodes_not_searched, "damaged_files": self.damage,
        })
    }

    pub fn lines(&self) -> Vec<String> {
        let Answer { holders, possible_holders, gap } = &self.answer;
        let (subject, when, mut lines) = (self.question.subject, self.question.when(), Vec::new());
        let ports = |&Holding { address, first_port, last_port, .. }: &Holding| match last_port {
            0 => format!("{address} without a port (for tunnels, and pings with identifier 0)"),
            _ => format!("{address}:{first_port}-{last_port}"),
        };
        for (place, holding @ Holding { subscriber, since, until, .. }) in holders.iter().enumerate() {
            let until = until.map_or(String::new(), |until| format!(" until {until}"));
            lines.push(format!("{subscriber} had {} from {since}{until}", ports(holding)));
            let of_account = self.attributions.get(place).into_iter().flat_map(account::sentences);
            lines.extend(of_account.map(|it| format!("  {it}")));
        }
        let (unknown, nothing) = match (subject, holders.is_empty()) {
            (Subject::Subscriber(_), true) => {
                (format!("which ports {subject} had"), format!("{subject} had no port"))
            }
            (Subject::Subscriber(_), false) => (format!("which other ports {subject} had"), String::new()),
            (_, true) => (format!("who had {subject}"), format!("Nobody had {subject}")),
            (_, false) => (format!("who else had {subject}"), String::new()),
        };
        if let Some(gap) = gap {
            lines.push(format!("The log has a gap {when}, and does not show {unknown}: {gap}."));
            lines.extend(possible_holders.iter().map(|holding @ Holding { subscriber, since, .. }| {
                format!(
                    "Not proven: {subscriber} got {} at {since}, and may or may not have kept it.",
                    ports(holding)
                )
            }));
            lines.extend(self.nodes_not_searched.iter().map(|node| format!("Not searched: {node}.")));
            lines.extend(self.damage.iter().map(|file| format!("Damage: {file}.")));
        } else if holders.is_empty() {
            lines.push(format!("{nothing} {when}. The log is whole for that time."));
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::super::question::Clock;
    use super::*;

    /// A tunnel that outlasts its 1:1 NAT keeps port 0, which is then logged by itself.
    #[test]
    fn an_address_that_was_held_without_a_port_is_not_said_to_have_had_one() {
        let (subscriber, address) = ([100, 64, 0, 7].into(), [198, 18, 0, 1].into());
        let since = Timestamp::UNIX_EPOCH;
        let holding =
            |last_port| Holding { subscriber, since, until: None, address, first_port: 0, last_port };
        let answer = Answer { holders: vec![holding(u16::MAX), holding(0)], ..Answer::default() };
        let question = Question::now(Subject::subscriber("100.64.0.7").unwrap(), &Clock::default());
        assert_eq!(
            Finding::new(question, answer).lines(),
            [
                "100.64.0.7 had 198.18.0.1:0-65535 from 1970-01-01T00:00:00Z",
                "100.64.0.7 had 198.18.0.1 without a port (for tunnels, and pings with identifier 0) from 1970-01-01T00:00:00Z"
            ]
        );
    }
}
