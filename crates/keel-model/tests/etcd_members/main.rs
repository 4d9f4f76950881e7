//! A model check of rule 16 for an etcd whose members follow the live servers. Raft is modelled, and
//! `keel-roster` decides when a member starts.

mod guard;
mod raft;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::guard::{Flaw, Word, completed, joined, may_resume, may_resume_on, word};
use self::raft::{Change, Etcd, List, Place, SERVERS, Server};

const ONE_HISTORY: &str = "etcd has one history";
const COMES_BACK: &str = "between changes, with every server on and its own disk, etcd comes back";
const REMOVED_RETURN: &str = "two removed members are down, each with the other on its list";
const RESUMED: &str = "a member that would wait may resume on an operator's word";
const TWO_CARRY_ON: &str = "one of two voters may resume beside the other";

#[derive(Clone, Copy)]
struct Search {
    founders: usize,
    /// The most in any log, and the highest term. Servers stop, start and are cut off without limit.
    entries: usize,
    terms: u8,
    /// Whether `keel resume-etcd` may be run, once.
    has_operator: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    etcd: Etcd,
    old_disk: OldDisk,
    word: Option<Word>,
}

/// One disk goes back, once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum OldDisk {
    NotCopied,
    Copied(Place, Server),
    /// With its server, until that has been sent the log again, if the search has an operator. None vouches for that disk.
    WentBack(Option<Place>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Elect {
        candidate: Place,
        voters: u8,
    },
    Propose(Place, Change),
    Replicate {
        leader: Place,
        to: Place,
    },
    Resign(Place),
    Stop(Place),
    CopyDisk(Place),
    /// Its disk becomes the copy, or with none an empty one.
    GoBack(Place),
    Resume(Place),
    /// The operator says that this set of servers is off.
    Vouch(u8),
    EndWord,
    Join {
        place: Place,
        leader: Place,
    },
    /// It starts empty beside too few to elect a leader.
    Complete {
        place: Place,
        guide: Place,
    },
}

impl Model for Search {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { etcd: Etcd::new(self.founders), old_disk: OldDisk::NotCopied, word: None }]
    }

    fn actions(&self, state @ State { etcd, .. }: &State, steps: &mut Vec<Step>) {
        steps
            .extend((1..1 << SERVERS).filter(|_| self.has_operator && state.word.is_none()).map(Step::Vouch));
        steps.extend(state.word.is_some_and(|it| it != Word::OVER).then_some(Step::EndWord));
        let heeded = state.word.filter(|_| self.flaw != Some(Flaw::BeliesTheWord));
        let is_free = |place, guide| !heeded.is_some_and(|word| word.holds_back(etcd, place, guide));
        for (place, server) in etcd.servers.iter().enumerate() {
            let others = || (0..SERVERS).filter(move |&other| other != place);
            if !server.runs {
                let may_start = may_resume(etcd, place, self.flaw) && is_free(place, place)
                    || state.resumes_on_word(place);
                steps.extend(may_start.then_some(Step::Resume(place)));
                // The operator who has vouched for a disk puts no copy in its place while the command runs.
                let is_vouched_for = matches!(state.old_disk, OldDisk::Copied(..))
                    && state.word.is_some_and(|it| it.vouches_for(place));
                steps.extend((!is_vouched_for).then_some(Step::GoBack(place)));
                continue;
            }
            steps.extend([Step::Stop(place), Step::CopyDisk(place)]);
            steps.extend(
                others()
                    .filter(|&other| is_free(other, place))
                    .map(|other| Step::Complete { place: other, guide: place }),
            );
            let has_room = server.log.len() < self.entries;
            let wins = |&voters: &u8| {
                has_room && etcd.election(place, voters).is_some_and(|term| term <= self.terms)
            };
            steps.extend(
                (0..1 << SERVERS).filter(wins).map(|voters| Step::Elect { candidate: place, voters }),
            );
            if server.acknowledged.is_some() {
                steps.push(Step::Resign(place));
                steps.extend(others().map(|to| Step::Replicate { leader: place, to }));
                steps.extend(others().map(|other| Step::Join { place: other, leader: place }));
                let changes =
                    |it| [Change::AddLearner, Change::Promote, Change::Remove].map(|kind| kind(it as u8));
                steps.extend(
                    others().filter(|_| has_room).flat_map(changes).map(|it| Step::Propose(place, it)),
                );
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        let etcd = &mut state.etcd;
        match step {
            Step::Elect { candidate, voters } => etcd.elect(candidate, voters)?,
            Step::Propose(leader, change) => etcd.propose(leader, change)?,
            Step::Replicate { leader, to } => {
                etcd.replicate(leader, to)?;
                if state.old_disk == OldDisk::WentBack(Some(to))
                    && etcd.servers[to].log.starts_with(&etcd.committed)
                {
                    state.old_disk = OldDisk::WentBack(None);
                }
            }
            Step::EndWord => state.word = Some(Word::OVER),
            Step::Vouch(off) => {
                let is_old = |place: Place| off & 1 << place == 0 && !etcd.servers[place].log.is_empty();
                let is_wrong = matches!(state.old_disk, OldDisk::WentBack(Some(place)) if is_old(place));
                state.word =
                    Some(word(etcd, off).filter(|_| !is_wrong || self.flaw == Some(Flaw::TakesAWrongWord))?);
            }
            Step::Resign(place) => etcd.servers[place].acknowledged = None,
            Step::Stop(place) => (etcd.servers[place].runs, etcd.servers[place].acknowledged) = (false, None),
            Step::CopyDisk(place) if state.old_disk == OldDisk::NotCopied => {
                let copy = Server { runs: false, acknowledged: None, ..etcd.servers[place].clone() };
                state.old_disk = OldDisk::Copied(place, copy);
            }
            Step::CopyDisk(_) => return None,
            Step::GoBack(place) => {
                let went_back = OldDisk::WentBack(self.has_operator.then_some(place));
                etcd.servers[place] = match std::mem::replace(&mut state.old_disk, went_back) {
                    OldDisk::NotCopied => Server::default(),
                    OldDisk::Copied(of, copy) if of == place => copy,
                    _ => return None,
                }
            }
            Step::Resume(place) => etcd.servers[place].runs = true,
            Step::Join { place, leader } => etcd.servers[place] = joined(etcd, place, leader, self.flaw)?,
            Step::Complete { place, guide } => {
                etcd.servers[place] = completed(etcd, place, guide, self.flaw)?
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_HISTORY, |_, state| !state.etcd.has_forked),
            Property::<Self>::always(COMES_BACK, |search, state| {
                state.old_disk != OldDisk::NotCopied
                    || search.flaw.is_some()
                    || state.etcd.is_changing()
                    || comes_back(state.etcd.clone())
            }),
            Property::<Self>::sometimes(REMOVED_RETURN, |_, State { etcd, .. }| {
                let current = List::after(etcd.founders, &etcd.committed);
                let removed = || (0..SERVERS).filter(|&it| current.0[it].is_none() && !etcd.servers[it].runs);
                let lists = |one, other| {
                    !etcd.servers[one as Place].log.is_empty()
                        && etcd.list(one).voters().any(|it| it == other)
                };
                removed()
                    .any(|one| removed().any(|other| one != other && lists(one, other) && lists(other, one)))
            }),
            Property::<Self>::sometimes(RESUMED, |_, state| {
                (0..SERVERS).any(|it| state.resumes_on_word(it) && !may_resume(&state.etcd, it, None))
            }),
            Property::<Self>::sometimes(TWO_CARRY_ON, |search, State { etcd, .. }| {
                let pair =
                    |me| etcd.list(me).0.iter().flatten().count() == 2 && may_resume(etcd, me, search.flaw);
                (0..SERVERS)
                    .any(|me| pair(me) && etcd.list(me).voters().any(|other| etcd.servers[other].runs))
            }),
        ]
    }
}

impl State {
    fn resumes_on_word(&self, place: Place) -> bool {
        let with = |word| (1..1 << SERVERS).any(|silent| may_resume_on(word, silent, &self.etcd, place));
        self.word.is_some_and(with)
    }
}

/// Whether the guards, and then the members, come to a leader that commits with the list which it ends up with.
fn comes_back(mut etcd: Etcd) -> bool {
    for _ in 0..3 {
        etcd.servers.iter_mut().for_each(|server| server.acknowledged = None);
        for place in (0..SERVERS).cycle().take(SERVERS * SERVERS) {
            // A member exits when another tells it that it was removed.
            let is_told = (0..SERVERS).any(|other| etcd.servers[other].runs && !etcd.hears(other, place));
            etcd.servers[place].runs =
                !is_told && (etcd.servers[place].runs || may_resume(&etcd, place, None));
        }
        let elections = (0..SERVERS).flat_map(|it| (0..1u8 << SERVERS).map(move |voters| (it, voters)));
        let won = elections.filter(|&(it, voters)| etcd.election(it, voters).is_some());
        let best = won.max_by_key(|&(it, voters)| (etcd.servers[it].position(), voters.count_ones()));
        let Some((leader, voters)) = best else { return false };
        etcd.elect(leader, voters);
        (0..2 * SERVERS).for_each(|to| _ = etcd.replicate(leader, to % SERVERS));
    }
    true
}

impl Search {
    fn new(founders: usize, entries: usize, terms: u8) -> Self {
        Self { founders, entries, terms, has_operator: false, flaw: None }
    }

    fn with_operator(self) -> Self {
        Self { has_operator: true, ..self }
    }

    fn forks_with(self, flaw: Flaw) {
        let way = Self { flaw: Some(flaw), ..self }.run()(ONE_HISTORY);
        println!(
            "{flaw:?}: {:?}",
            way.unwrap_or_else(|| panic!("etcd keeps one history if a guard {flaw:?}"))
        );
    }

    /// Returns the steps to each property that was met or broken.
    fn run(self) -> impl Fn(&str) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{} states, depth {}", checker.unique_state_count(), checker.max_depth());
        let found = checker.discoveries();
        move |property| Some(found.get(property)?.clone().into_actions())
    }

    fn holds(self, reaching: &[&str]) {
        let found = self.run();
        assert_eq!([ONE_HISTORY, COMES_BACK].map(&found), [None, None]);
        reaching.iter().for_each(|it| assert!(found(it).is_some(), "never: {it}"));
    }
}

#[test]
fn two_members_that_become_three_keep_one_history() {
    Search::new(2, 4, 2).holds(&[TWO_CARRY_ON]);
}

#[test]
fn an_empty_disk_completes_no_majority_after_a_removal() {
    Search::new(2, 4, 2).forks_with(Flaw::CompletesAfterARemoval);
}

/// The fork takes five entries and three founders, which is too many to search.
#[test]
fn an_empty_disk_in_an_old_seat_would_elect_a_member_that_was_removed() {
    use Step::*;
    let to = |to| Replicate { leader: 0, to };
    let remove = [Propose(0, Change::Remove(2)), to(1)];
    let add = [Propose(0, Change::AddLearner(3)), to(1), Join { place: 3, leader: 0 }, to(3)];
    let promote = [Propose(0, Change::Promote(3)), to(1), to(3)];
    let restart = [Stop(1), Elect { candidate: 0, voters: 0b1001 }, to(3), Join { place: 1, leader: 0 }];
    let usurp = [Elect { candidate: 2, voters: 0b0110 }, Replicate { leader: 2, to: 1 }];
    for flaw in [None, Some(Flaw::RejoinsUnderItsOldId)] {
        let search = Search { flaw, ..Search::new(3, 5, 2) };
        let take = |state, steps: &[Step]| {
            steps.iter().try_fold(state, |state, &step| search.next_state(&state, step))
        };
        let restarted =
            take(search.init_states().remove(0), &[&remove[..], &add, &promote, &restart].concat());
        assert_eq!(take(restarted.unwrap(), &usurp).map(|state| state.etcd.has_forked), flaw.map(|_| true));
    }
}

/// In one history server 2 has missed a write, and both of the others forget it. In the other, all three only lose power. The
/// disks are the same, so whatever starts etcd after a blackout starts it in the first too.
#[test]
fn two_disks_that_go_back_together_look_like_a_loss_of_power() {
    use Step::*;
    let search = Search::new(3, 2, 2);
    let take = |state, steps: &[Step]| {
        steps.iter().try_fold(state, |state, &step| {
            let mut allowed = Vec::new();
            search.actions(&state, &mut allowed);
            search.next_state(&state, step).filter(|_| allowed.contains(&step))
        })
    };
    let (elect, to) = (Elect { candidate: 0, voters: 0b011 }, |to| Replicate { leader: 0, to });
    let level = search.init_states().remove(0);
    let blackout = take(level.clone(), &[Stop(0), Stop(1), Stop(2)]).unwrap();
    let mut gone_back = take(level, &[Stop(2), Propose(0, Change::AddLearner(3)), to(1)]).unwrap();
    gone_back.etcd.servers[..2].clone_from_slice(&blackout.etcd.servers[..2]);
    assert_eq!(gone_back.etcd.servers, blackout.etcd.servers);
    let forks = |state| take(state, &[Resume(0), Resume(1), elect, to(1)]).unwrap().etcd.has_forked;
    assert_eq!([blackout, gone_back].map(forks), [false, true]);
}

#[test]
fn an_operator_may_resume_it_from_a_majority_of_disks_unless_one_of_those_is_old() {
    let search = Search::new(3, 2, 2).with_operator();
    search.holds(&[RESUMED]);
    [Flaw::TakesAWrongWord, Flaw::BeliesTheWord].into_iter().for_each(|flaw| search.forks_with(flaw));
}

#[test]
#[ignore = "takes minutes; see `make model`"]
fn so_one_may_while_its_members_change() {
    for (founders, entries, terms) in [(3, 3, 2), (2, 4, 2), (4, 2, 2)] {
        Search::new(founders, entries, terms).with_operator().holds(&[RESUMED]);
    }
}

#[test]
fn the_rules_for_a_fixed_list_are_still_needed() {
    Search::new(2, 4, 2).forks_with(Flaw::IgnoresOthersLogs);
    Search::new(3, 2, 2).forks_with(Flaw::JoinsAMajority);
}

#[test]
#[ignore = "takes minutes; see `make model`"]
fn longer_histories_stay_one() {
    Search::new(4, 3, 2).holds(&[REMOVED_RETURN, TWO_CARRY_ON]);
    for (founders, entries, terms) in [(2, 5, 2), (3, 3, 3), (3, 4, 2)] {
        Search::new(founders, entries, terms).holds(&[TWO_CARRY_ON]);
    }
}

#[test]
#[ignore = "takes minutes; see `make model`"]
fn the_rules_for_a_changing_list_are_needed() {
    use Flaw::*;
    for flaw in [
        ForgetsWhenItWasEmptied,
        CountsTheFounders,
        IgnoresLearners,
        IgnoresOthersLists,
        ComparesListsByMembers,
    ] {
        Search::new(2, 5, 2).forks_with(flaw);
    }
}

#[test]
#[ignore = "takes minutes; see `make model`"]
fn a_deposed_leader_must_step_down_first() {
    Search::new(4, 3, 2).forks_with(Flaw::StartsBesideALeader);
}
