//! Whether a guard believes another. Where etcd has TLS, only one that shows its server's certificate.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddrV4;
use std::path::PathBuf;
use std::sync::Mutex;

use keel_etcd::Tls;
use keel_state::Format;
use tokio::io::{AsyncRead, AsyncReadExt};
use tracing::warn;

use crate::config::EtcdHost;
use crate::last_run;

/// The guards of earlier releases answer only in the clear.
const SEALED_FROM: Format = Format::of_runtime(17);
const LONGEST_ANSWER: u64 = 16 << 10;

#[derive(Clone)]
pub(super) struct Seal {
    pub tls: Tls,
    last_run_file: PathBuf,
}

/// What has answered at a server's port.
pub(super) enum Answer {
    Guard(Vec<u8>),
    Etcd,
    /// Perhaps a guard of the last release, which the cluster may still have. It is to be asked in the clear.
    Unsealed,
}

impl Seal {
    /// Without TLS, whoever could forge an answer can write to etcd anyway.
    pub fn of(host: &EtcdHost) -> Option<Self> {
        Some(Self { tls: host.tls.clone()?, last_run_file: host.node.last_run_file.clone() })
    }

    pub async fn call(&self, address: SocketAddrV4) -> io::Result<Answer> {
        match self.tls.call_guard(address).await {
            Ok(Some(stream)) => Ok(Answer::Guard(read_answer(stream).await)),
            Ok(None) => Ok(Answer::Etcd),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Err(error),
            // No answer can bring this about, and the format never falls.
            Err(_)
                if last_run::stamped_format(&self.last_run_file)
                    .is_some_and(|it| !it.includes(SEALED_FROM)) =>
            {
                Ok(Answer::Unsealed)
            }
            Err(error) => {
                static NAMED: Mutex<BTreeSet<SocketAddrV4>> = Mutex::new(BTreeSet::new());
                if error.kind() == ErrorKind::Other && NAMED.lock().is_ok_and(|mut it| it.insert(address)) {
                    warn!(
                        "cannot ask the guard at {address} ({error}); check the files of `cluster.etcd_tls`"
                    );
                } else if error.kind() == ErrorKind::InvalidData
                    && NAMED.lock().is_ok_and(|mut it| it.insert(address))
                {
                    warn!(
                        "what answers at {address} does not show that server's certificate ({error}), and is not believed; if it is \
                         of an earlier release, restart `keel-etcd` there"
                    );
                }
                Err(error)
            }
        }
    }
}

/// A server that has not read all of a call resets the connection after its answer.
pub(super) async fn read_answer(stream: impl AsyncRead + Unpin) -> Vec<u8> {
    let mut answer = Vec::new();
    _ = stream.take(LONGEST_ANSWER).read_to_end(&mut answer).await;
    answer
}
