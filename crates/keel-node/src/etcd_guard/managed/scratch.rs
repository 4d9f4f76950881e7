//! Makes a new etcd from a member's disk. Only etcd can apply its log, so one runs on a copy, alone and on ports of its own.

use std::fs;
use std::net::{SocketAddrV4, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keel_etcd::{Contents, LocalMember};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use super::super::disk::{self, LOG};
use super::super::member::Member;
use super::rosters;
use crate::config::EtcdHost;

const COPY: &str = "copy";
const CONTENTS: &str = "contents.db";
const PATIENCE: Duration = Duration::from_secs(60);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);

fn contents_file(member: &Member) -> PathBuf {
    member.data_dir.join(CONTENTS)
}

/// What etcd would hold if the member were elected, and so committed its whole log. The member's disk stays as it is.
pub(super) async fn read(host: &EtcdHost, member: &Member) -> Result<Contents> {
    let copy = member.data_dir.join(COPY);
    disk::copy(&member.data_dir, &copy).with_context(|| format!("cannot write {}", copy.display()))?;
    let log = disk::log(&copy)?;
    let seats = rosters::read(&copy, &log, 0)?.logged.seats;
    // etcd's own `--force-new-cluster` would drop the last write, whose commit is not on the disk yet.
    log.commit_without(seats.iter().map(|seat| seat.id).filter(|&id| id != log.member))
        .with_context(|| format!("cannot write to {}", copy.join(LOG).display()))?;
    let (contents, bytes) =
        run(host, member, &copy, async |etcd| Ok((etcd.read().await?, etcd.snapshot().await?))).await?;
    fs::write(contents_file(member), bytes)?;
    fs::remove_dir_all(copy)?;
    Ok(contents)
}

/// Makes the disk of a new etcd, which holds what was [`read`], has this member alone, and is confirmed. If it is then `allowed`,
/// that replaces the member's disk. Returns whether it has.
pub(super) async fn found(
    host: &EtcdHost,
    member: &Member,
    allowed: impl Future<Output = Result<bool>>,
) -> Result<bool> {
    let token = format!("keel-{:016x}", rand::random::<u64>());
    let restored = disk::restore(&member.alone(), &contents_file(member), &token)?;
    run(host, member, &restored, async |etcd| Ok(etcd.confirm().await?)).await?;
    let allowed = allowed.await;
    if matches!(allowed, Ok(true)) {
        fs::remove_file(contents_file(member))?;
        disk::replace(&member.data_dir, &restored)?;
    } else {
        fs::remove_dir_all(restored)?;
    }
    allowed
}

async fn run<T>(
    host: &EtcdHost,
    member: &Member,
    data_dir: &Path,
    work: impl AsyncFnOnce(&LocalMember) -> Result<T>,
) -> Result<T> {
    let free = [TcpListener::bind((host.node.address, 0))?, TcpListener::bind((host.node.address, 0))?];
    let ports = free.map(|listener| listener.local_addr().map(|address| address.port()));
    let [clients, peers] =
        ports.map(|port| port.map(|port| host.url_at(SocketAddrV4::new(host.node.address, port))));
    let (clients, peers) = (clients?, peers?);
    let mut command = Command::from(member.command());
    command.arg("--data-dir").arg(data_dir).arg("--log-level=error").kill_on_drop(true);
    command.args(["--listen-client-urls", &clients, "--listen-peer-urls", &peers]);
    let mut child = command.spawn().context("cannot run etcd")?;
    let etcd = LocalMember::new(&clients, host.tls.as_ref(), &host.cluster.name).await?;
    let when_ready = async {
        while !etcd.status().await.is_ok_and(|status| status.leads) {
            sleep(BETWEEN_TRIES).await;
        }
        work(&etcd).await
    };
    let outcome = tokio::select! {
        done = timeout(PATIENCE, when_ready) => done.context("etcd does not start from a copy of this disk")?,
        ended = child.wait() => bail!("etcd ends with {} on a copy of this disk", ended?),
    };
    child.kill().await?;
    outcome
}
