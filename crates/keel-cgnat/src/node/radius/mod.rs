//! The RADIUS accounting server, from which the log learns the account behind each inside address.

mod board;
mod claims;
mod lane;
mod message;
mod owners;
mod prefixes;
mod sessions;
mod socket;

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result};
use ipnet::IpNet;
use keel_functions::{Plan, SessionReport, SubscriberName};
use tokio::net::UdpSocket;

pub(super) use self::board::Board;
use self::board::Outcome;
use self::lane::{Lane, Pending, Queue};
use self::message::{Fault, LONGEST, Request};
pub(super) use self::owners::Owners;
pub(super) use self::sessions::{Sessions, find_other_sessions, hand_over_shared, store as store_sessions};
use self::socket::Arrivals;
use crate::block_log::{Files, Host, Keeper, Report, runtime, timestamp};
use crate::config::{Config, Radius};
use crate::process::spawn;

/// An address, the prefix of its link and a delegated one.
const FEW_SUBSCRIBERS: usize = 3;

struct Client {
    address: IpNet,
    secret: Vec<u8>,
    realm: Option<u32>,
}

struct Server<H> {
    host: H,
    clients: Vec<Client>,
    board: Board,
    queue: Queue,
    /// For messages about many subscribers, of which a few thousand would hold up all others.
    wide_queue: Queue,
}

/// Starts its thread.
pub(super) fn start(
    config: &Config,
    settings: &Radius,
    files: &Files,
    host: impl Host,
    owners: &Owners,
) -> Result<Board> {
    let client = |it: &crate::config::RadiusClient| {
        Ok(Client { address: it.address, secret: it.secret()?, realm: it.realm })
    };
    let clients = settings.clients.iter().map(client).collect::<Result<_>>()?;
    let socket = socket::bind(settings.listen)
        .with_context(|| format!("cannot listen on {}; correct `radius.listen`", settings.listen))?;
    let (board, credentials) = (Board::default(), config.credentials());
    let [first, second, third, wide, also_wide] = [(); 5].map(|()| Lane {
        host: host.clone(),
        keeper: Keeper::new(files.clone(), credentials.clone()),
        owners: owners.clone(),
        board: board.clone(),
    });
    let [queue, wide_queue] = [(); 2].map(|()| Queue::new(board.clone()));
    let server = Server { host, clients, board: board.clone(), queue, wide_queue };
    spawn("radius", move || {
        runtime().block_on(async {
            let socket = UdpSocket::from_std(socket).expect("this thread has a runtime");
            let run = |lane: Lane<_>| lane.run(&server.queue, &socket);
            let run_wide = |lane: Lane<_>| lane.run(&server.wide_queue, &socket);
            tokio::join!(
                server.run(&socket),
                run(first),
                run(second),
                run(third),
                run_wide(wide),
                run_wide(also_wide)
            );
        });
    })?;
    Ok(board)
}

/// For the fuzzer: what a node makes of a datagram, which is also tried with the authenticator that it should have. Returns what the
/// owners would be told.
pub fn rehearse(plan: &Plan, datagram: &[u8], now_ms: u64) -> Vec<(SubscriberName, SessionReport)> {
    const SECRET: &[u8] = b"secret";
    let _ = Request::read(datagram, SECRET);
    let signed = message::signed(datagram, SECRET);
    let Ok(request) = Request::read(&signed, SECRET) else { return Vec::new() };
    assert!(request.response(SECRET).len() <= signed.len(), "an answer is no longer than its request");
    let realm = signed[1].is_multiple_of(2).then_some(300);
    let reports = request.reports(timestamp(now_ms), [192, 0, 2, 1].into(), realm).unwrap_or_default();
    reports.iter().for_each(|it| assert!(it.reads_back(), "{it:?} would not be found on the disk"));
    let notices = reports.iter().flat_map(|it| lane::notices(plan, it, now_ms as i64, request.says_delay()));
    notices.map(|it| (it.subscriber, it.report)).collect()
}

impl<H: Host> Server<H> {
    async fn run(&self, socket: &UdpSocket) {
        let (mut buffer, mut arrivals) = ([0; LONGEST], Arrivals::at(socket));
        loop {
            let (len, sender, came_ms) = arrivals.next(&mut buffer).await;
            match self.read(&buffer[..len], sender, came_ms) {
                Ok(Pending { reports, response, .. }) if reports.is_empty() => {
                    let _ = socket.send_to(&response, sender).await;
                    self.board.count(Outcome::Ignored, 1);
                }
                Ok(pending) if pending.subscribers > FEW_SUBSCRIBERS => self.wide_queue.push(pending),
                Ok(pending) => self.queue.push(pending),
                Err(outcome) => self.board.count(outcome, 1),
            }
        }
    }

    fn read(&self, datagram: &[u8], sender: SocketAddr, came_ms: u64) -> Result<Pending, Outcome> {
        let Client { secret, realm, .. } = self.client_at(sender.ip()).ok_or(Outcome::UnknownClient)?;
        let outcome = |fault| match fault {
            Fault::Malformed => Outcome::Malformed,
            Fault::BadAuthenticator => {
                self.board.note_bad_authenticator(sender.ip());
                Outcome::BadAuthenticator
            }
        };
        let request = Request::read(datagram, secret).map_err(outcome)?;
        let mut reports = request.reports(timestamp(came_ms), sender.ip(), *realm).map_err(outcome)?;
        // Customers whose packets do not come through here are none of the log's business.
        let plan = self.host.plan();
        let mut subscribers = 0;
        reports.retain(|it: &Report| {
            let count = it.subscriber.map(|it| prefixes::with_records(&plan, it).len());
            subscribers += count.unwrap_or(0);
            count != Some(0)
        });
        let (says_delay, response) = (request.says_delay(), request.response(secret));
        Ok(Pending {
            sender,
            came_ms: came_ms as i64,
            says_delay,
            response,
            reports,
            subscribers,
            tried_at: None,
        })
    }

    fn client_at(&self, sender: IpAddr) -> Option<&Client> {
        self.clients.iter().filter(|it| it.address.contains(&sender)).max_by_key(|it| it.address.prefix_len())
    }
}
