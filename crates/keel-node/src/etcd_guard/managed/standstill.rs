//! Whether an etcd that waits for servers which stay away can go on without them (rule 16).
//!
//! A majority of its disks have every committed write between them, unless one is old. No disk can show that, so it takes an
//! operator's [word](Word). This finds every sign against that word which the servers have. No new etcd is ever made of it.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use anyhow::{Result, bail, ensure};
use keel_roster::{Rosters, Vouchable, vouchable};

use super::peers::SEE;
use super::report::{self, Activity, Report, Reports};
use super::word::Word;
use crate::config::EtcdHost;

/// What the servers of `cluster.etcd`, this one, and the members on their disks say.
pub(crate) struct Survey {
    reports: Reports,
    /// Those that gave no sign of life.
    pub silent: BTreeSet<Ipv4Addr>,
}

impl Survey {
    pub async fn take(host: &EtcdHost) -> Self {
        let mut silent = BTreeSet::from_iter(host.seeds().chain([host.node.address]));
        let mut reports = report::ask(host, silent.iter().copied()).await;
        let listed = reports.given.values().filter_map(Report::rosters).flat_map(Rosters::servers);
        let more = report::ask(host, Vec::from_iter(listed.filter(|&server| silent.insert(server)))).await;
        reports.given.extend(more.given);
        reports.refused.extend(more.refused);
        silent.retain(|server| !reports.given.contains_key(server) && !reports.refused.contains(server));
        Self { reports, silent }
    }

    pub fn has_leader(&self) -> bool {
        self.reports.given.values().any(|it| matches!(it.activity, Activity::Runs { has_leader: true, .. }))
    }

    /// The word that would let etcd go on, or none if it waits for no member that is away. It fails if that word is known to be
    /// unsafe, or would not be enough.
    pub fn judge(&self, name_of: impl Fn(Ipv4Addr) -> String) -> Result<Option<Word>> {
        let Reports { given, refused } = &self.reports;
        let logs = given.iter().filter(|(_, it)| it.disk.position.has_had_a_leader());
        let logs = Vec::from_iter(logs.filter_map(|(&server, it)| Some((server, it, it.rosters()?))));
        let Some(&(_, latest, rosters)) = logs.iter().max_by_key(|(_, it, _)| it.disk.position) else {
            return Ok(None);
        };
        let away = Vec::from_iter(rosters.servers().into_iter().filter(|it| !given.contains_key(it)));
        if self.has_leader() || away.is_empty() {
            return Ok(None);
        }
        if let Some(&server) = away.iter().find(|it| refused.contains(it)) {
            bail!("{} is on, but `keel-etcd` does not run there; start it", name_of(server));
        }
        for (&server, it) in given {
            let (name, etcd_id) = (name_of(server), latest.etcd_id);
            ensure!(it.heir.is_none(), "{name} has left its log to a new etcd; {SEE}");
            ensure!(
                (it.rosters().is_none() || it.etcd_id == etcd_id)
                    && it.seen.is_none_or(|seen| seen.etcd_id == etcd_id),
                "the servers know of two etcds, as {name} shows, so a wipe or a restore may be unfinished; {SEE}"
            );
            ensure!(
                it.seen.zip(latest.most_revision).is_none_or(|(seen, most)| seen.revision <= most),
                "the node on {name} has seen writes that no disk here has, so one of those is old; {SEE}"
            );
        }
        let Some(Vouchable { disks, voters }) =
            vouchable(&Vec::from_iter(logs.iter().map(|&(server, it, _)| (server, &it.disk))))
        else {
            bail!("too few members are here with their disks to know its latest writes; {SEE}");
        };
        Ok(Some(Word { etcd_id: latest.etcd_id, off: self.silent.clone(), disks, voters }))
    }
}

#[cfg(test)]
mod tests {
    use keel_roster::{Disk, Position, Roster, Seat};

    use super::*;
    use crate::last_run::Seen;

    const REVISION: i64 = 40;

    /// The first servers are `back` from a blackout, and the rest of the `members` stay off. Server 9 is a spare, and is back.
    fn after_a_blackout(members: u32, back: u32) -> Survey {
        let seat = |number: u32| Seat { id: number.into(), server: number.into(), votes: true };
        let roster = Roster { seats: (0..members).map(seat).collect(), removals: 0 };
        let spare = Report { seen: Some(Seen { etcd_id: 1, revision: REVISION }), ..Report::waiting(true) };
        let member = |number: u32| {
            let rosters = Some(Rosters { applied: roster.clone(), logged: roster.clone() });
            let position = Position { term: 2, index: 50 + u64::from(number) };
            let disk = Disk { member: number.into(), position, rosters, emptied_at: 0 };
            (number.into(), Report { etcd_id: 1, disk, most_revision: Some(REVISION), ..spare.clone() })
        };
        let given = (0..back).map(member).chain([(9.into(), spare.clone())]).collect();
        Survey {
            reports: Reports { given, refused: Vec::new() },
            silent: (back..members).map(Ipv4Addr::from).collect(),
        }
    }

    fn verdict(survey: &Survey) -> String {
        match survey.judge(|server| format!("n{}", server.to_bits())) {
            Ok(Some(word)) => format!("{} disks go on without {}", word.disks.len(), word.off.len()),
            Ok(None) => "it waits for nobody".to_owned(),
            Err(refusal) => refusal.to_string(),
        }
    }

    /// With two of three members back.
    fn verdict_if(server: u32, change: impl Fn(&mut Report)) -> String {
        let mut survey = after_a_blackout(3, 2);
        change(survey.reports.given.get_mut(&server.into()).unwrap());
        verdict(&survey)
    }

    #[test]
    fn it_takes_a_majority_of_disks() {
        assert_eq!(verdict(&after_a_blackout(3, 2)), "2 disks go on without 1");
        assert_eq!(verdict(&after_a_blackout(5, 3)), "3 disks go on without 2");
        assert_eq!(verdict(&after_a_blackout(3, 3)), "it waits for nobody");
        for (members, back) in [(2, 1), (3, 1), (4, 2), (5, 2)] {
            assert!(verdict(&after_a_blackout(members, back)).starts_with("too few"), "{back} of {members}");
        }
        assert!(verdict_if(0, |it| it.disk = Disk::default()).starts_with("too few"));
        assert!(verdict_if(0, |it| it.disk.member = 77).starts_with("too few"), "it had an earlier seat");
    }

    #[test]
    fn a_node_that_has_seen_more_than_the_latest_disk_shows_that_one_is_old() {
        for server in [0, 1, 9] {
            let said = verdict_if(server, |it| it.seen.as_mut().unwrap().revision += 1);
            assert!(said.starts_with(&format!("the node on n{server} has seen writes")), "{said}");
        }
        assert_eq!(verdict_if(0, |it| it.most_revision = Some(1)), "2 disks go on without 1", "it only lags");
    }

    #[test]
    fn any_sign_of_another_etcd_rules_it_out() {
        assert!(verdict_if(0, |it| it.etcd_id = 2).contains("two etcds"));
        assert!(verdict_if(9, |it| it.seen.as_mut().unwrap().etcd_id = 2).contains("two etcds"));
        assert!(verdict_if(0, |it| it.heir = Some(2.into())).contains("has left its log"));
    }

    #[test]
    fn a_server_that_is_on_is_waited_for_and_an_etcd_with_a_leader_is_left_alone() {
        let mut survey = after_a_blackout(3, 2);
        survey.reports.refused.extend(survey.silent.pop_first());
        assert!(verdict(&survey).starts_with("n2 is on"));
        let serves = Activity::Runs { has_leader: true, leads: false };
        assert_eq!(verdict_if(0, |it| it.activity = serves), "it waits for nobody");
    }
}
