//! Why a request failed, in words for an operator.

use std::path::PathBuf;
use std::time::Duration;

use keel_state::{Format, FormatMismatch, Formats};

use crate::{OLDEST_FORMAT, can_migrate};

/// How long one request may take.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);

/// Why etcd gave no usable answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No member answered in time.
    #[error("no answer within {PATIENCE:?}")]
    Silent,
    /// The connection or the request failed.
    #[error("{0}")]
    Refused(String),
    /// What answers at this URL is not a member of the same etcd as the others.
    #[error(
        "the member of etcd at {0} belongs to another etcd than most of those listed with it; see \"A member is \
         out\" in docs/operate/etcd-recovery.md"
    )]
    Stray(String),
    /// Each of these etcds answers at some of the cluster's servers.
    #[error(
        "there is more than one etcd: {}; see \"There are two etcds\" in docs/operate/etcd-recovery.md", .0.join(" and ")
    )]
    Several(Vec<String>),
    /// That server has no member at present.
    #[error("it is no member of etcd")]
    NoMember,
    /// Nothing is written to an etcd that is new or was restored, until an operator has confirmed it.
    #[error("etcd is new, or was restored or wiped; run `keel create` or `keel restore-map`")]
    Unconfirmed,
    /// The cluster uses a format that this program does not speak.
    #[error("{}", describe(*.0))]
    Format(FormatMismatch),
    /// One of the files for TLS is of no use.
    #[error("{} should hold {wanted} in PEM, but: {reason}", file.display())]
    File {
        /// The file.
        file: PathBuf,
        /// What it is for.
        wanted: &'static str,
        /// What is wrong with it.
        reason: String,
    },
}

fn describe(mismatch @ FormatMismatch { program, cluster }: FormatMismatch) -> String {
    const MIGRATE: &str = "restart every node with this release, and then run `keel upgrade migrate`, or run that again if it \
                           was interrupted (see docs/operate/upgrading.md)";
    let remedy = match cluster.oldest.runtime {
        ..OLDEST_FORMAT => {
            "this release cannot migrate it, so use the same version of Keel as its nodes".to_owned()
        }
        _ if !can_migrate(mismatch) => return mismatch.to_string(),
        OLDEST_FORMAT => MIGRATE.to_owned(),
        oldest => format!(
            "{MIGRATE}. That ends the flows of nodes which still run in format {}. To keep those, first upgrade with the \
             release whose newest format is {}, and run its `keel upgrade finish`",
            cluster.oldest,
            if oldest < program.oldest.runtime {
                Format { runtime: oldest + 1, ..cluster.oldest }
            } else {
                program.oldest
            }
        ),
    };
    format!("the cluster speaks format {cluster} and this program speaks {program}; {remedy}")
}

impl From<etcd_client::Error> for Error {
    fn from(error: etcd_client::Error) -> Self {
        use std::error::Error as _;
        let (what, cause) = match &error {
            etcd_client::Error::GRpcStatus(status) => (status.message().to_owned(), status.source()),
            etcd_client::Error::TransportError(error) => (error.to_string(), error.source()),
            other => (other.to_string(), None),
        };
        Self::caused_by(what, cause)
    }
}

impl Error {
    /// For a cluster whose spec says that some or all of its keys are in this `format`.
    pub(crate) fn of_spec(format: u8) -> Self {
        Self::Format(FormatMismatch {
            program: Formats::RUNTIME,
            cluster: Formats::only(Format::of_runtime(format)),
        })
    }

    pub(crate) fn caused_by(what: String, cause: Option<&(dyn std::error::Error + 'static)>) -> Self {
        // Only the innermost says what was wrong with a certificate.
        let root = std::iter::successors(cause, |&cause| cause.source()).last().map(ToString::to_string);
        Self::Refused(match root {
            Some(root) if !what.contains(&root) => format!("{what}: {root}"),
            _ => what,
        })
    }
}
