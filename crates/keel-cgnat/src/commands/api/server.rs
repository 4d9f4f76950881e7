//! Takes connections, within bounds that no client can stretch.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::output::complain;
use crate::process::StopSignals;

/// Further ones wait in the kernel's queue.
const MOST_CONNECTIONS: usize = 512;
/// For a handshake, for a request's head, and for its body. An idle connection is closed after it too.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
/// For a client that does not read its answer.
const GIVE_UP: Duration = Duration::from_secs(30);
/// For the requests that are under way when it is told to stop.
const GRACE: Duration = Duration::from_secs(20);

/// The server's PEM files.
#[derive(Clone)]
pub(super) struct Identity {
    pub chain: PathBuf,
    pub key: PathBuf,
}

impl Identity {
    pub fn acceptor(&self) -> Result<TlsAcceptor> {
        let Self { chain, key } = self;
        let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
        let certificates =
            certificates.with_context(|| format!("cannot read a certificate in {}", chain.display()))?;
        let secret = PrivateKeyDer::from_pem_file(key)
            .with_context(|| format!("cannot read a key in {}", key.display()))?;
        let config =
            ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(certificates, secret)
                .with_context(|| format!("{} is not the key of {}", key.display(), chain.display()))?;
        Ok(Arc::new(config).into())
    }
}

/// Returns after SIGTERM or SIGINT.
pub(super) async fn serve(listener: TcpListener, identity: Option<Identity>, router: Router) -> Result<()> {
    let (mut signals, mut connections, (stop, stopping)) =
        (StopSignals::catch()?, JoinSet::new(), watch::channel(()));
    loop {
        tokio::select! {
            () = signals.next() => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MOST_CONNECTIONS => match accepted {
                Ok((stream, peer)) => {
                    connections.spawn(connection(stream, peer, identity.clone(), router.clone(), stopping.clone()));
                }
                // As when the process is out of descriptors.
                Err(_) => sleep(Duration::from_millis(100)).await,
            },
        }
    }
    drop((listener, stop));
    let _ = timeout(GRACE, connections.join_all()).await;
    Ok(())
}

async fn connection(
    stream: TcpStream,
    peer: SocketAddr,
    identity: Option<Identity>,
    router: Router,
    stopping: watch::Receiver<()>,
) -> Option<()> {
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(GIVE_UP)).and(stream.set_nodelay(true)).ok()?;
    let router = router.layer(Extension(peer));
    let Some(identity) = identity else { return converse(stream, router, stopping).await };
    let acceptor = identity.acceptor().inspect_err(|error| complain(format_args!("{error:#}"))).ok()?;
    converse(timeout(PATIENCE, acceptor.accept(stream)).await.ok()?.ok()?, router, stopping).await
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    mut stopping: watch::Receiver<()>,
) -> Option<()> {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(64 << 10);
    let mut serving =
        std::pin::pin!(builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)));
    tokio::select! {
        ended = &mut serving => return ended.ok(),
        _ = stopping.changed() => serving.as_mut().graceful_shutdown(),
    }
    serving.await.ok()
}
