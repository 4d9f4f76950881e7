//! Lets a router read etcd. Any certificate that etcd takes may write to it, and may speak Raft at its peer port. So a router's is one
//! that it does not take, and the member's attendant passes the router's reads on under its own.

use std::net::SocketAddrV4;
use std::time::Duration;

use http_body_util::{Either, Empty};
use hyper::body::{Bytes, Incoming};
use hyper::service::service_fn;
use hyper::{Request, Response, client, server};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::time::timeout;

use crate::error::PATIENCE;
use crate::{SealedStream, Tls};

/// All that it takes to [follow](crate::Etcd::follow) a cluster.
const READS: [&str; 3] =
    ["/etcdserverpb.KV/Range", "/etcdserverpb.Watch/Watch", "/etcdserverpb.Cluster/MemberList"];
const PERMISSION_DENIED: &str = "7";
/// A router that has lost its power does not close its connection.
const PING_EVERY: Duration = Duration::from_secs(30);

/// Serves a [reader](crate::Caller::Reader) from the `member` whose client port that is, until either connection ends.
pub async fn serve_reader(reader: SealedStream, member: SocketAddrV4, tls: &Tls) -> Option<()> {
    let stream = timeout(PATIENCE, tls.call_member(member)).await.ok()?.ok()?;
    let (member, to_member) =
        client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await.ok()?;
    let pass_on = service_fn(move |request: Request<Incoming>| {
        let mut member = member.clone();
        async move {
            match READS.contains(&request.uri().path()) {
                true => member.send_request(request).await.map(|answer| answer.map(Either::Left)),
                false => Ok(refusal().map(Either::Right)),
            }
        }
    });
    let mut http = server::conn::http2::Builder::new(TokioExecutor::new());
    http.timer(TokioTimer::new()).keep_alive_interval(PING_EVERY);
    tokio::select! {
        ended = http.serve_connection(TokioIo::new(reader), pass_on) => ended.ok(),
        ended = to_member => ended.ok(),
    }
}

fn refusal() -> Response<Empty<Bytes>> {
    let head = Response::builder()
        .header("content-type", "application/grpc")
        .header("grpc-status", PERMISSION_DENIED)
        .header("grpc-message", "this port is only for reading");
    head.body(Empty::new()).expect("these are valid headers")
}
