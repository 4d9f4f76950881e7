//! What a waiting guard has to do besides, when the members can change: find out who they are, and doubt its own list.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use keel_etcd::{Etcd, Membership, Peer, server_in};
use keel_roster::{Answer, Disk, Objection, Return, Seat, objections, way_back};
use tokio::sync::watch;
use tokio::time::sleep;

use super::super::admission::{Presence, Waiting};
use super::super::disk;
use super::super::member::Member;
use super::own_disk::{self, Emptied};
use super::report::{self, Activity, Report, Reports};
use crate::config::{EtcdHost, EtcdPort};

/// The last run's attendant holds the port for a moment after its member has ended.
const BIND_PATIENCE: Duration = Duration::from_secs(2);
const BETWEEN_QUESTIONS: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];

pub(in super::super) struct ChangingPeers {
    host: EtcdHost,
    listener: TcpListener,
    own: watch::Sender<Report>,
    /// The members, while etcd has a leader.
    serving: watch::Sender<Option<Vec<Seat>>>,
    /// The running member whose roster this one goes by, for want of a log.
    guide: Option<Ipv4Addr>,
    is_serving: bool,
    /// The servers that an operator's word, while it stands, says are off.
    off: BTreeSet<Ipv4Addr>,
}

impl ChangingPeers {
    pub fn new(host: EtcdHost) -> Result<Self> {
        let (address, began) = (EtcdPort::Guards.on(host.node.address, &host.cluster), Instant::now());
        let listener = loop {
            match TcpListener::bind(address) {
                Err(_) if began.elapsed() < BIND_PATIENCE => std::thread::sleep(BIND_PATIENCE / 200),
                bound => {
                    break bound.with_context(|| {
                        format!("cannot listen at {address}; is `keel etcd` running already?")
                    })?;
                }
            }
        };
        listener.set_nonblocking(true)?;
        let own = watch::Sender::new(Report::waiting(false));
        Ok(Self {
            host,
            listener,
            own,
            serving: watch::Sender::new(None),
            guide: None,
            is_serving: false,
            off: BTreeSet::new(),
        })
    }

    pub fn into_listener(self) -> TcpListener {
        self.listener
    }

    /// Begins to answer the other servers, and to ask etcd. A disk whose members cannot be read is unfit.
    pub async fn begin(&self, me: &mut Waiting, takes_writes: bool) -> Result<()> {
        let EtcdHost { cluster, etcd, tls, .. } = &self.host;
        let described = disk::log(&etcd.data_dir).and_then(|log| own_disk::describe(&etcd.data_dir, &log, 0));
        let heir = own_disk::heir(&etcd.data_dir);
        me.is_unfit |= described.is_err() || heir.is_err();
        self.own.send_replace(Report {
            etcd_id: if me.etcd_id == 0 { Emptied::read(&etcd.data_dir).etcd_id } else { me.etcd_id },
            disk: described.unwrap_or_default(),
            most_revision: own_disk::most_revision(&etcd.data_dir, me.position),
            heir: heir.unwrap_or_default(),
            ..Report::waiting(takes_writes)
        });
        self.disown_log_unless_usable(me);

        let (own, host) = (self.own.subscribe(), self.host.clone());
        let listener = tokio::net::TcpListener::from_std(self.listener.try_clone()?)?;
        tokio::spawn(report::serve(listener, self.host.clone(), move || {
            let report = own.borrow().clone();
            std::future::ready(Some(report.with_notes(&host)))
        }));

        let etcd = Etcd::new(&cluster.etcd, Membership::Managed, tls.as_ref(), &cluster.name).await?;
        let (serving, began, [least, most]) = (self.serving.clone(), Instant::now(), BETWEEN_QUESTIONS);
        tokio::spawn(async move {
            loop {
                let seats = etcd.seats().await;
                if seats.is_none() {
                    etcd.reconnect().await;
                }
                serving.send_replace(seats);
                sleep((began.elapsed() / 10).clamp(least, most)).await;
            }
        });
        Ok(())
    }

    fn disown_log_unless_usable(&self, me: &Waiting) {
        if me.is_unfit || !me.position.has_had_a_leader() {
            self.own
                .send_modify(|own| own.disk = Disk { emptied_at: own.disk.emptied_at, ..Disk::default() });
        }
    }

    fn want_new_seat(&self, wants: bool) {
        self.own.send_modify(|own| {
            if let Activity::Waits { wants_new_seat, .. } = &mut own.activity {
                *wants_new_seat = wants;
            }
        });
    }

    /// Whether the members were last [found](Self::find) by the word of an etcd that has a leader without this one.
    pub fn is_serving(&self) -> bool {
        self.is_serving
    }

    /// Whether its log has been left to a new etcd. The member then never starts from it, whatever an operator says of the disk.
    pub fn has_heir(&self) -> bool {
        self.own.borrow().heir.is_some()
    }

    /// The voters and this member, with its place among them, or `None` if the server has no member. The best word is that of
    /// an etcd with a leader, then this disk's, then a running member's. With none of those, they are the founders.
    pub async fn find(&mut self, me: &Waiting) -> Option<(Vec<Peer>, usize)> {
        self.disown_log_unless_usable(me);
        let own_seats = self.own.borrow().rosters().map(|rosters| rosters.logged.seats.clone());
        let mut seats = self.serving.borrow().clone().or(own_seats);
        (self.guide, self.is_serving) = (None, self.serving.borrow().is_some());
        if seats.is_none() && me.founding_token.is_none() {
            let reports = report::ask(&self.host, self.host.seeds()).await;
            let running =
                reports.given.iter().filter(|(_, it)| it.runs() && it.disk.position.has_had_a_leader());
            if let Some((&server, guide)) = running.max_by_key(|(_, it)| it.disk.position) {
                (self.guide, seats) =
                    (Some(server), guide.rosters().map(|rosters| rosters.logged.seats.clone()));
            }
        }
        let (host, here) = (&self.host, self.host.node.address);
        let mut servers: Vec<_> = match seats {
            Some(seats) => {
                seats.iter().filter(|it| it.votes || it.server == here).map(|it| it.server).collect()
            }
            None => host.etcd.founders.values().copied().collect(),
        };
        servers.sort_by_key(|&server| host.name_of(server));
        let Some(place) = servers.iter().position(|&server| server == here) else {
            self.want_new_seat(false);
            return None;
        };
        let peer = |server| Peer {
            name: if server == here { host.node.name.clone() } else { host.name_of(server) },
            urls: vec![host.url(EtcdPort::Peers, server)],
        };
        Some((servers.into_iter().map(peer).collect(), place))
    }

    /// Where the member's peers serve clients.
    pub fn endpoints(&self, member: &Member) -> Vec<String> {
        servers(member).map(|server| self.host.url(EtcdPort::Clients, server)).collect()
    }

    /// How the member may come back to those that run, and what to note if it does so empty. It fails if it needs a new seat.
    async fn plan_return(&self, member: &Member, roll: &[Presence]) -> Result<(Return, Report)> {
        let running =
            servers(member).zip(roll).filter(|(_, it)| **it == Presence::Running).map(|(server, _)| server);
        let Reports { given, refused } = report::ask(&self.host, running).await;
        let own = self.own.borrow().clone();
        // A member that was started in another way has no attendant, and may be the leader.
        let next_best =
            || given.values().max_by_key(|it| it.version()).or(Some(&own)).filter(|_| !refused.is_empty());
        let leader = given
            .values()
            .find(|it| it.leads())
            .or_else(next_best)
            .context("none of them says that it leads")?;
        let Some(current) = leader.rosters().map(|rosters| &rosters.applied) else {
            return Ok((Return::Empty, leader.clone()));
        };
        let seat = current.seat(self.host.node.address).context("this is not one of their members")?;
        let way = match way_back(seat, &own.disk, current) {
            Return::WithDisk if self.has_heir() => Return::InNewSeat,
            way => way,
        };
        self.want_new_seat(way == Return::InNewSeat);
        Ok((way, leader.clone()))
    }

    /// Whether an election would let this member join. A lone voter can hold none, and has all that was committed.
    pub async fn needs_election(&self, member: &Member, roll: &[Presence]) -> Result<bool> {
        match self.plan_return(member, roll).await {
            Ok((Return::InNewSeat, _)) => bail!(NEW_SEAT),
            Ok((_, leader)) => {
                Ok(!self.is_serving() || leader.rosters().is_none_or(|it| it.logged.voters().count() > 1))
            }
            Err(_) => Ok(true),
        }
    }

    /// After that election: whether the member is to keep its disk.
    pub async fn keeps_disk(&self, member: &Member, roll: &[Presence]) -> Result<bool> {
        match self.plan_return(member, roll).await? {
            (Return::Empty, leader) => self.note_emptied(&leader).map(|()| false),
            (Return::WithDisk, _) => Ok(true),
            (Return::InNewSeat, _) => bail!(NEW_SEAT),
        }
    }

    fn note_emptied(&self, by: &Report) -> Result<()> {
        Emptied { etcd_id: by.etcd_id, version: by.version() }.write(&self.host.etcd.data_dir)
    }

    /// Fails if the member, whose turn it would be with a fixed list, may not start.
    pub async fn check_start(&self, member: &Member, roll: &[Presence]) -> Result<()> {
        let mut own = self.own.borrow().clone();
        let guide = report::ask(&self.host, self.guide).await.given.into_values().next();
        let etcd_id = guide.as_ref().unwrap_or(&own).etcd_id;
        let listed =
            guide.as_ref().unwrap_or(&own).rosters().map(|rosters| rosters.servers()).unwrap_or_default();
        let reports = report::ask(&self.host, listed.iter().copied()).await;
        if let Some(heir) =
            reports.given.values().chain([&own]).filter(|it| it.etcd_id == etcd_id).find_map(|it| it.heir)
        {
            bail!("{} was to found a new etcd in place of this one; {SEE}", self.host.name_of(heir));
        }
        // Those that heed the word take this server for off, and one of them could elect it from a disk that nobody has vouched for.
        let mut words = reports.given.values().filter_map(|it| it.word.as_ref());
        ensure!(
            !words.any(|word| word.off.contains(&self.host.node.address)),
            "`keel resume-etcd` is starting etcd without this server"
        );
        let answer = |server: &Ipv4Addr| {
            let presence =
                servers(member).zip(roll).find(|(it, _)| it == server).map(|(_, presence)| presence);
            match (reports.given.get(server), presence) {
                (Some(it), _) if ![0, etcd_id].contains(&it.etcd_id) && it.runs() => Answer::Silent,
                (Some(it), _) if it.leads() => Answer::Leads(it.disk.clone()),
                (Some(it), _) if it.runs() => Answer::Runs(it.disk.clone()),
                (Some(it), _) if it.etcd_id == etcd_id => Answer::Waits(it.disk.clone()),
                (Some(_), _) | (None, Some(Presence::Waiting(_) | Presence::Excused)) => {
                    Answer::Waits(Disk::default())
                }
                (None, _) if self.off.contains(server) => Answer::Waits(Disk::default()),
                (None, _) => Answer::Silent,
            }
        };
        let answers: Vec<_> = listed.iter().map(answer).collect();
        let ask =
            |server| listed.iter().position(|it| *it == server).map_or(&Answer::Silent, |at| &answers[at]);
        if own.etcd_id != etcd_id {
            // This server's etcd may have been founded on the grounds that the guide, who was off, could not start alone.
            ensure!(
                own.etcd_id == 0 || member.peers.len() > 2,
                "its disk is of another etcd than the only other member's, and either may be the current one; {SEE}"
            );
            own.disk = Disk::default();
        }
        let found = objections(self.host.node.address, &own.disk, self.guide, ask);
        ensure!(found.is_empty(), self.explain(found[0]));
        guide.iter().try_for_each(|guide| self.note_emptied(guide))
    }

    fn explain(&self, objection: Objection) -> String {
        let name = |server| self.host.name_of(server);
        match objection {
            Objection::NotListed => format!("no settled list of members has it; {SEE}"),
            Objection::Alone => {
                format!("it is the only voter on its list, so its disk could be old unnoticed; {SEE}")
            }
            Objection::Silent(it) => {
                format!("{} is on its list of members, and does not answer for this etcd; {SEE}", name(it))
            }
            Objection::LaterRoster(it) => {
                format!("{} has seen a change of members that this log lacks; {SEE}", name(it))
            }
            Objection::Lingers(it) => format!("{} runs, although it was being removed; {SEE}", name(it)),
            Objection::EmptyAfterRemoval => {
                format!("its disk is empty, and it could vote for a member that was removed; {SEE}")
            }
            Objection::LaterLog(it) => format!("{} is to start first", name(it)),
            Objection::Leads(it) => format!("{} has yet to step down", name(it)),
            Objection::MajorityRuns => "those that run have yet to elect a leader".to_owned(),
        }
    }

    /// Excuses the absent that an operator has said are off, on this server or another member's, if that word is about this disk.
    pub async fn heed_operator(&mut self, member: &Member, roll: &mut [Presence]) {
        let (etcd_id, position) = (self.own.borrow().etcd_id, self.own.borrow().disk.position);
        let present = servers(member).zip(&*roll).filter(|(_, it)| **it != Presence::Absent);
        let reports =
            report::ask(&self.host, present.map(|(server, _)| server).filter(|_| !self.is_serving)).await;
        let mut words = reports.given.into_values().filter_map(|it| it.word);
        let word = words.find(|word| word.covers(self.host.node.address, etcd_id, position));
        self.off = word.map(|word| word.off).unwrap_or_default();
        for (server, presence) in servers(member).zip(roll) {
            if *presence == Presence::Absent && self.off.contains(&server) {
                *presence = Presence::Excused;
            }
        }
    }
}

pub(super) const SEE: &str = "see \"When the guard waits for you\" in docs/operate/etcd-recovery.md";
const NEW_SEAT: &str =
    "its disk lacks a removal of another member, so it waits to be removed, and added again as a learner";

fn servers(member: &Member) -> impl Iterator<Item = Ipv4Addr> {
    member.peers.iter().filter_map(|peer| server_in(&peer.urls[0]))
}
