//! The RADIUS accounting server, from which the log learns the account behind each inside address.

mod board;
mod claims;
mod lane;
mod message;
mod owners;
mod sessions;

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result};
use ipnet::IpNet;
use keel_functions::{Plan, SessionReport, SubscriberName};
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::{self, Sender};

pub(super) use self::board::Board;
use self::board::Outcome;
use self::lane::{Lane, Pending};
use self::message::{Fault, LONGEST, Request};
pub(super) use self::owners::Owners;
pub(super) use self::sessions::{Sessions, store as store_sessions};
use crate::block_log::{Files, Host, Keeper, Report, Status, runtime, timestamp};
use crate::config::{Config, Radius};
use crate::process::{calendar_ms, spawn};

/// Messages that may wait in each lane. More would be answered only after their clients have asked again.
const QUEUE: usize = 32_768;
const RECEIVE_BUFFER: usize = 8 << 20;

struct Client {
    address: IpNet,
    secret: Vec<u8>,
    realm: Option<u32>,
}

struct Server<H> {
    host: H,
    clients: Vec<Client>,
    board: Board,
    /// Stops have a lane of their own, since they wait for flows to be ended.
    stops: Sender<Pending>,
    others: Sender<Pending>,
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
    let socket = std::net::UdpSocket::bind(settings.listen)
        .with_context(|| format!("cannot listen on {}; correct `radius.listen`", settings.listen))?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER)?;
    socket.set_nonblocking(true)?;
    let (board, credentials) = (Board::default(), config.credentials());
    let [(stops, of_stops), (others, of_others)] = [(); 2].map(|()| mpsc::channel(QUEUE));
    let [for_stops, for_others] = [(); 2].map(|()| Lane {
        host: host.clone(),
        keeper: Keeper::new(files.clone(), credentials.clone()),
        owners: owners.clone(),
        board: board.clone(),
    });
    let server = Server { host, clients, board: board.clone(), stops, others };
    spawn("radius", move || {
        runtime().block_on(async {
            let socket = UdpSocket::from_std(socket).expect("this thread has a runtime");
            tokio::join!(
                server.run(&socket),
                for_stops.run(of_stops, &socket),
                for_others.run(of_others, &socket)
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
        let mut buffer = [0; LONGEST];
        loop {
            let Ok((len, sender)) = socket.recv_from(&mut buffer).await else { continue };
            let outcome = match self.read(&buffer[..len], sender) {
                Ok(Pending { reports, response, .. }) if reports.is_empty() => {
                    let _ = socket.send_to(&response, sender).await;
                    Some(Outcome::Ignored)
                }
                Ok(pending) => {
                    let lane =
                        if pending.reports[0].event == Status::Stop { &self.stops } else { &self.others };
                    lane.try_send(pending).err().map(|_| Outcome::Unanswered)
                }
                Err(outcome) => Some(outcome),
            };
            outcome.into_iter().for_each(|outcome| self.board.count(outcome, 1));
        }
    }

    fn read(&self, datagram: &[u8], sender: SocketAddr) -> Result<Pending, Outcome> {
        let Client { secret, realm, .. } = self.client_at(sender.ip()).ok_or(Outcome::UnknownClient)?;
        let outcome = |fault| match fault {
            Fault::Malformed => Outcome::Malformed,
            Fault::BadAuthenticator => {
                self.board.note_bad_authenticator(sender.ip());
                Outcome::BadAuthenticator
            }
        };
        let request = Request::read(datagram, secret).map_err(outcome)?;
        let came_ms = calendar_ms();
        let mut reports = request.reports(timestamp(came_ms), sender.ip(), *realm).map_err(outcome)?;
        // Customers whose packets do not come through here are none of the log's business.
        let plan = self.host.plan();
        reports.retain(|it: &Report| it.subscriber.is_none_or(|it| !lane::subscribers(&plan, it).is_empty()));
        for prefix in reports.iter().filter_map(|it| it.subscriber).filter(|&it| lane::is_too_wide(&plan, it))
        {
            self.board.note_wide_prefix(prefix, lane::MOST_SUBSCRIBERS);
        }
        let (says_delay, response) = (request.says_delay(), request.response(secret));
        Ok(Pending { sender, came_ms: came_ms as i64, says_delay, response, reports })
    }

    fn client_at(&self, sender: IpAddr) -> Option<&Client> {
        self.clients.iter().filter(|it| it.address.contains(&sender)).max_by_key(|it| it.address.prefix_len())
    }
}
