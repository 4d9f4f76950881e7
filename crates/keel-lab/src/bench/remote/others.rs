//! The other parts, as the one that leads deals with them.

use std::collections::BTreeMap;
use std::net::{SocketAddrV4, TcpListener};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail};

use super::link::{self, Hello, Link, News, Refusal};
use super::nodes::Destroyed;
use super::usage::Usage;
use crate::bench::options::Remote;
use crate::system::wait;

/// A part that sends no news for this long in a run is lost.
const SILENCE: Duration = Duration::from_secs(30);
/// The same for a machine that the workload has destroyed. The first listing may be waiting for that.
const SILENCE_IF_DESTROYED: Duration = Duration::from_secs(1);

/// The links to them, by part. A slice that is lost in the run is no longer among them.
pub struct Others(BTreeMap<usize, Link>);

/// The same, while a thread listens to each.
pub struct Listening(BTreeMap<usize, JoinHandle<Heard>>);

/// A part's readings, and its link unless it was lost.
type Heard = (Vec<Usage>, Result<Link>);

impl Others {
    /// Waits until every other part has joined with the same run.
    pub fn gather(remote: &Remote, run: &[(String, String)]) -> Result<Self> {
        let (lead, parts) = (remote.lead(), remote.parts());
        let address = SocketAddrV4::new(parts[lead], link::PORT);
        let listener = TcpListener::bind(address).with_context(|| {
            format!("cannot listen on {address}; --part {lead} must run on that machine, once")
        })?;
        listener.set_nonblocking(true)?;
        let mut joined = BTreeMap::new();
        while let Some(missing) = (0..parts.len()).find(|part| *part != lead && !joined.contains_key(part)) {
            let what = format!("--part {missing} to be started on {}", parts[missing]);
            eprintln!("waiting for {what}");
            let (stream, from) = wait::until_within(link::PATIENCE, &what, || Ok(listener.accept()?))?;
            let mut link = Link::new(stream, format!("the part at {from}"))?;
            let Hello { part, run: theirs } = link.receive()?;
            let refusal: Refusal = match run.iter().find(|item| !theirs.contains(item)) {
                Some((what, _)) => {
                    Some(format!("parts {lead} and {part} differ in their {what}; give both the same"))
                }
                None => joined
                    .contains_key(&part)
                    .then(|| format!("--part {part} was started twice; start it once")),
            };
            link.send(&refusal)?;
            if let Some(reason) = refusal {
                bail!(reason);
            }
            link.peer = format!("part {part}");
            joined.insert(part, link);
        }
        Ok(Self(joined))
    }

    /// Whether that part is still there.
    pub fn has(&self, part: usize) -> bool {
        self.0.contains_key(&part)
    }

    /// Talks to all at once. The answers are by part.
    pub fn each<T: Send>(
        &mut self,
        talk: impl Fn(usize, &mut Link) -> Result<T> + Sync,
    ) -> Result<BTreeMap<usize, T>> {
        let talk = &talk;
        thread::scope(|scope| {
            let threads: Vec<_> = self
                .0
                .iter_mut()
                .map(|(&part, link)| (part, scope.spawn(move || talk(part, link))))
                .collect();
            threads
                .into_iter()
                .map(|(part, thread)| Ok((part, thread.join().expect("it does not panic")?)))
                .collect()
        })
    }

    /// Takes in each part's news until its load has drained.
    pub fn listen(self, destroyed: &Destroyed) -> Listening {
        let listen = |(part, mut link): (usize, Link)| {
            let destroyed = destroyed.clone();
            let patience = move || if destroyed.has(part) { SILENCE_IF_DESTROYED } else { SILENCE };
            let thread = thread::spawn(move || {
                let mut readings = Vec::new();
                loop {
                    match link.receive_within(&patience) {
                        Ok(News::Usage(usage)) => readings.push(usage),
                        Ok(News::Drained) => return (readings, Ok(link)),
                        Err(error) => return (readings, Err(error)),
                    }
                }
            });
            (part, thread)
        };
        Listening(self.0.into_iter().map(listen).collect())
    }
}

impl Listening {
    /// Waits until each has drained or is lost, and returns what each read of its machine. Only slices may be lost.
    pub fn until_drained(self, remote: &Remote) -> Result<(Others, BTreeMap<usize, Vec<Usage>>)> {
        let (mut links, mut readings) = (BTreeMap::new(), BTreeMap::new());
        for (part, thread) in self.0 {
            let (theirs, link) = thread.join().expect("it does not panic");
            readings.insert(part, theirs);
            match link {
                Ok(link) => drop(links.insert(part, link)),
                Err(error) if remote.slices => eprintln!("{error:#}"),
                Err(error) => return Err(error),
            }
        }
        wait::check_interrupt()?;
        Ok((Others(links), readings))
    }
}
