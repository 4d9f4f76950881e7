//! TLS towards etcd.

use std::path::{Path, PathBuf};

use etcd_client::{Certificate, ConnectOptions, Identity, TlsOptions};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};

use crate::Error;

/// PEM files. They are read again for each new connection, so renewing a certificate takes no restart.
#[derive(Clone, Debug)]
pub struct Tls {
    /// The only authorities that may vouch for etcd's members.
    pub ca: PathBuf,
    /// A client certificate, and its private key.
    pub identity: Option<(PathBuf, PathBuf)>,
}

impl Tls {
    /// Checks that each file can be read, and holds what it should.
    pub fn check(&self) -> Result<(), Error> {
        self.options().map(drop)
    }

    pub(crate) fn options(&self) -> Result<ConnectOptions, Error> {
        let ca = read::<CertificateDer>(&self.ca, "the certificate of etcd's authority")?;
        let mut tls = TlsOptions::new().ca_certificate(Certificate::from_pem(ca));
        if let Some((certificate, key)) = &self.identity {
            tls = tls.identity(Identity::from_pem(
                read::<CertificateDer>(certificate, "a client certificate")?,
                read::<PrivateKeyDer>(key, "an unencrypted private key")?,
            ));
        }
        Ok(ConnectOptions::new().with_tls(tls))
    }
}

fn read<Wanted: PemObject>(file: &Path, wanted: &'static str) -> Result<Vec<u8>, Error> {
    let unusable = |reason| Error::File { file: file.to_owned(), wanted, reason };
    let pem = std::fs::read(file).map_err(|error| unusable(error.to_string()))?;
    // The parser's own complaint could quote a line of a key.
    Wanted::from_pem_slice(&pem).map_err(|_| unusable("it holds none".to_owned()))?;
    Ok(pem)
}
