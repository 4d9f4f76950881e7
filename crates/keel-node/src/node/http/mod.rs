//! `/metrics`, `/healthz` and `/readyz`, on a thread of their own: the main thread has etcd to write to in a failover.

mod metrics;
mod stalled;
mod turns;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use keel_cluster::Duty;
use keel_state::Side;
use prometheus::Histogram;
use prometheus::local::LocalHistogram;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tracing::error;

pub(super) use self::metrics::commit_latency;
use self::stalled::StalledShards;
use self::turns::Turns;
use super::control_thread::ControlThread;
use super::handle::inspect;
use super::introspection::Introspection;
use crate::admin::{Credentials, Lobby, Seat};
use crate::config::Config;
use crate::process::{block_on, spawn};

/// For a whole exchange.
const CONNECTION_LIFE: Duration = Duration::from_secs(5);
/// For the node's other threads to answer.
const PATIENCE: Duration = Duration::from_secs(1);
/// For a crowd. Each answer replaces the last within this time of that one's beginning, even if both run out of patience.
const OLDEST_ANSWER: Duration = Duration::from_millis(2100);
const PAGES: [&str; 3] = ["/metrics", "/healthz", "/readyz"];

/// A socket that is not served yet.
pub(super) struct Server {
    listener: std::net::TcpListener,
    commit_latency: Histogram,
}

struct Pages {
    introspection: Introspection,
    commit_latency: Histogram,
    stalled: StalledShards,
    /// For each of the [`PAGES`].
    turns: [Turns<(StatusCode, String)>; 3],
}

impl Server {
    pub fn bind(config: &Config) -> Result<Self> {
        let address = config.node.http;
        let listener = std::net::TcpListener::bind(address).with_context(|| {
            format!("cannot listen on {address}; set `node.http` to a free port on an address of this server")
        })?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, commit_latency: commit_latency() })
    }

    /// For one worker to keep its samples in.
    pub fn commit_latency(&self) -> LocalHistogram {
        self.commit_latency.local()
    }

    pub fn start(self, introspection: Introspection, key: Credentials) -> Result<()> {
        let stalled = StalledShards::new(key);
        let pages = Arc::new(Pages {
            introspection,
            commit_latency: self.commit_latency,
            stalled,
            turns: PAGES.map(|_| Turns::new(OLDEST_ANSWER)),
        });
        spawn("http", move || {
            let exchange = |stream, seat| pages.clone().exchange(stream, seat);
            if let Err(error) = block_on(serve(self.listener, exchange)) {
                error!("metrics and health checks are not served: {error:#}");
            }
        })
    }
}

/// Every connection is accepted at once, so that none waits in the kernel behind another host's idle ones.
async fn serve<T>(listener: std::net::TcpListener, exchange: impl Fn(TcpStream, Seat) -> T) -> Result<()>
where
    T: Future<Output = ()> + Send + 'static,
{
    let (listener, mut lobby) = (TcpListener::from_std(listener)?, Lobby::new(PAGES.len()).without_grace());
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                let seat = Seat::default();
                lobby.enter_with(from.ip(), seat.clone(), exchange(stream, seat)).await;
            }
            Err(_) => sleep(PATIENCE).await,
        }
    }
}

impl Pages {
    async fn exchange(self: Arc<Self>, stream: TcpStream, seat: Seat) {
        let service = service_fn(|request| self.respond(request, &seat));
        // With `half_close` a client that hangs up does not end the making of a page that others wait for.
        let exchange = http1::Builder::new()
            .keep_alive(false)
            .half_close(true)
            .serve_connection(TokioIo::new(stream), service);
        // Whatever went wrong, the client is the one to report it.
        let _ = timeout(CONNECTION_LIFE, exchange).await;
    }

    async fn respond<B>(&self, request: Request<B>, seat: &Seat) -> Result<Response<String>, Infallible> {
        let path = request.uri().path();
        let answer = async {
            let stuck =
                (StatusCode::SERVICE_UNAVAILABLE, "a thread of the node does not answer\n".to_owned());
            timeout(PATIENCE, self.page(path)).await.ok().flatten().unwrap_or(stuck)
        };
        let (status, text) = match PAGES.iter().position(|page| *page == path) {
            Some(page) => self.turns[page].answer(seat, answer).await,
            None => answer.await,
        };
        let response = Response::builder().status(status).header(CONTENT_TYPE, prometheus::TEXT_FORMAT);
        Ok(response.body(text).expect("its head is made of constants"))
    }

    async fn page(&self, path: &str) -> Option<(StatusCode, String)> {
        Some(match path {
            "/metrics" => (
                StatusCode::OK,
                metrics::scrape(&self.introspection, &self.commit_latency, &self.stalled).await?,
            ),
            "/healthz" => {
                self.introspection
                    .inspect_control_thread(ControlThread::finds_main_thread_hung)
                    .await
                    .filter(|&has_hung| !has_hung)?;
                for worker in &self.introspection.workers {
                    inspect(worker, |_| ()).await?;
                }
                (StatusCode::OK, "alive\n".to_owned())
            }
            "/readyz" => match self.why_not_ready().await? {
                Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
                None => (StatusCode::OK, "ready\n".to_owned()),
            },
            _ => {
                (StatusCode::NOT_FOUND, "no such page; there are /metrics, /healthz and /readyz\n".to_owned())
            }
        })
    }

    /// etcd does not come into it: a node forwards without.
    async fn why_not_ready(&self) -> Option<Option<&'static str>> {
        let (view, sessions) = self
            .introspection
            .inspect_control_thread(|control_thread| (control_thread.view(), control_thread.sessions()))
            .await?;
        let is_cut_off = |side| !sessions.iter().any(|session| session.serves(side));
        let reasons = [
            (view.me.duty != Duty::Serve, "it is drained, or on its way to that"),
            (!view.serving, "it hears no other node, has no map yet, or has a stuck worker"),
            (is_cut_off(Side::Inside), "BFD is down with every inside router"),
            (is_cut_off(Side::Outside), "BFD is down with every outside router"),
        ];
        Some(reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason)))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn idle_clients_keep_nobody_else_waiting() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        // It greets, and then echoes for as long as the client likes.
        tokio::spawn(serve(listener, |mut stream, _| async move {
            let mut byte = Ok(0);
            while let Ok(answer) = byte {
                let _ = stream.write_u8(answer).await;
                byte = stream.read_u8().await;
            }
        }));
        let connect = async |host| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let mut stream = socket.connect(address).await.unwrap();
            timeout(Duration::from_secs(30), stream.read_u8()).await.expect("it was kept waiting").unwrap();
            stream
        };
        let (mut earlier, mut idle) = (connect(1).await, Vec::new());
        for _ in 0..200 {
            idle.push(connect(2).await);
        }
        connect(1).await;
        earlier.write_u8(7).await.unwrap();
        assert_eq!(earlier.read_u8().await.unwrap(), 7);
    }

    /// The flood is of idle clients and of real requests, each from an address of its own.
    #[tokio::test]
    async fn a_flood_from_many_addresses_ends_no_request_and_keeps_none_waiting() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let (turns, gate) = (Arc::new(Turns::new(Duration::MAX)), Arc::new(tokio::sync::Mutex::new(())));
        assert_eq!(turns.answer(&Seat::default(), async { 1 }).await, 1);
        let closed = gate.clone().lock_owned().await;
        // It greets, and answers a byte with the page. The next page is not finished until the gate opens.
        tokio::spawn(serve(listener, move |mut stream, seat| {
            let (turns, gate) = (turns.clone(), gate.clone());
            async move {
                if stream.write_u8(0).await.is_ok() && stream.read_u8().await.is_ok() {
                    let page = turns.answer(&seat, async { (gate.lock().await, 2).1 }).await;
                    let _ = stream.write_u8(page).await;
                }
            }
        }));
        let connect = async |host: u16, asks: bool| {
            let (socket, [high, low]) = (TcpSocket::new_v4().unwrap(), host.to_be_bytes());
            socket.bind(([127, 1, high, low], 0).into()).unwrap();
            let mut stream = socket.connect(address).await.unwrap();
            stream.read_u8().await.unwrap();
            if asks {
                stream.write_u8(0).await.unwrap();
            }
            stream
        };
        let (mut first, mut flood) = (connect(1, true).await, Vec::new());
        for host in 2..200 {
            flood.push(connect(host, host % 4 == 0).await);
        }
        let mut last = connect(200, true).await;
        let answer = timeout(Duration::from_secs(30), last.read_u8()).await;
        assert_eq!(answer.expect("it was kept waiting").unwrap(), 1);
        drop(closed);
        assert_eq!(first.read_u8().await.expect("the flood has ended it"), 2);
    }

    #[tokio::test]
    async fn a_monitor_that_asks_for_each_page_at_once_outlasts_older_idle_clients_from_many_addresses() {
        let (mut lobby, idle) = (Lobby::new(PAGES.len()), std::future::pending);
        for host in 1..=200 {
            lobby.enter([192, 0, 2, host].into(), idle()).await;
        }
        let exchanges = Arc::new(());
        for exchange in PAGES.map(|_| exchanges.clone()) {
            let exchange = async move {
                let _open = exchange;
                idle().await
            };
            lobby.enter([127, 0, 0, 1].into(), exchange).await;
        }
        for host in 1..=100 {
            lobby.enter([198, 51, 100, host].into(), idle()).await;
        }
        assert_eq!(Arc::strong_count(&exchanges), 1 + PAGES.len());
    }

    /// The page of metrics can be longer than a socket takes at once.
    #[tokio::test]
    async fn a_client_that_has_waited_through_a_flood_has_as_long_as_a_new_one_to_read_its_page() {
        let (mut lobby, idle) = (Lobby::new(PAGES.len()).without_grace(), std::future::pending);
        let (seat, (made, page)) = (Seat::default(), tokio::sync::oneshot::channel());
        let (sending, is_sending) = tokio::sync::oneshot::channel();
        let exchanges = Arc::new(());
        let (exchange, kept) = (exchanges.clone(), seat.clone());
        let exchange = async move {
            let _open = exchange;
            kept.keep_during(page).await.unwrap();
            sending.send(()).unwrap();
            idle().await
        };
        lobby.enter_with([127, 0, 0, 1].into(), seat, exchange).await;
        for host in 1..=200 {
            lobby.enter([192, 0, 2, host].into(), idle()).await;
        }
        made.send(()).unwrap();
        is_sending.await.unwrap();
        for host in 1..=100 {
            lobby.enter([198, 51, 100, host].into(), idle()).await;
        }
        assert_eq!(Arc::strong_count(&exchanges), 2, "it has been ended");
    }
}
