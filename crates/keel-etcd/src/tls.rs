//! TLS towards etcd, or another server.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use etcd_client::{Certificate, ConnectOptions, Identity, TlsOptions};
use rustls::{ClientConfig, RootCertStore};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};

use crate::Error;

const CLIENT_CERTIFICATE: &str = "a client certificate";

/// PEM files. They are read again for each new connection, so renewing a certificate takes no restart.
#[derive(Clone, Debug)]
pub struct Tls {
    /// The only authorities that may vouch for the server.
    pub ca: PathBuf,
    /// A client certificate, and its private key.
    pub identity: Option<(PathBuf, PathBuf)>,
}

impl Tls {
    /// Checks that each file can be read, and holds what it should, and that the key is the certificate's.
    pub fn check(&self) -> Result<(), Error> {
        self.options()?;
        let Some((_, key)) = &self.identity else { return Ok(()) };
        configure(Some(self)).map(drop).map_err(|error| Error::File {
            file: key.clone(),
            wanted: "the certificate's own private key",
            reason: error.to_string(),
        })
    }

    /// Checks the files, and returns what a client needs to connect with them.
    pub fn client_config(&self) -> Result<ClientConfig, Box<dyn std::error::Error>> {
        self.check()?;
        configure(Some(self))
    }

    pub(crate) fn options(&self) -> Result<ConnectOptions, Error> {
        let ca = read::<CertificateDer>(&self.ca, "the certificate of an authority")?;
        let mut tls = TlsOptions::new().ca_certificate(Certificate::from_pem(ca));
        if let Some((certificate, key)) = &self.identity {
            let pem = read::<CertificateDer>(certificate, CLIENT_CERTIFICATE)?;
            let key = read::<PrivateKeyDer>(key, "an unencrypted private key")?;
            check_client_certificate(certificate, &pem)?;
            tls = tls.identity(Identity::from_pem(pem, key));
        }
        Ok(ConnectOptions::new().with_tls(tls))
    }
}

pub(crate) fn certificates(
    file: &Path,
) -> Result<Vec<CertificateDer<'static>>, rustls_pki_types::pem::Error> {
    CertificateDer::pem_file_iter(file)?.collect()
}

pub(crate) fn configure(tls: Option<&Tls>) -> Result<ClientConfig, Box<dyn std::error::Error>> {
    let mut authorities = RootCertStore::empty();
    if let Some(tls) = tls {
        authorities.add_parsable_certificates(certificates(&tls.ca)?);
    }
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions()?.with_root_certificates(authorities);
    Ok(match tls.and_then(|tls| tls.identity.as_ref()) {
        Some((chain, key)) => {
            config.with_client_auth_cert(certificates(chain)?, PrivateKeyDer::from_pem_file(key)?)?
        }
        None => config.with_no_client_auth(),
    })
}

/// The TLS library would refuse it only on connecting, and would blame the peer's certificate.
fn check_client_certificate(file: &Path, pem: &[u8]) -> Result<(), Error> {
    let Ok(certificate) = CertificateDer::from_pem_slice(pem) else { return Ok(()) };
    let reason = match webpki::EndEntityCert::try_from(&certificate) {
        Ok(_) => return Ok(()),
        Err(webpki::Error::UnsupportedCertVersion) => {
            "it is not of X.509 version 3; sign it again with an extension, such as \
            `extendedKeyUsage = clientAuth` in the `-extfile` of `openssl x509`"
                .to_owned()
        }
        Err(error) => error.to_string(),
    };
    Err(Error::File { file: file.to_owned(), wanted: CLIENT_CERTIFICATE, reason })
}

fn read<Wanted: PemObject>(file: &Path, wanted: &'static str) -> Result<Vec<u8>, Error> {
    let unusable = |reason| Error::File { file: file.to_owned(), wanted, reason };
    let pem = std::fs::read(file).map_err(|error| unusable(error.to_string()))?;
    // The parser's own complaint could quote a line of a key.
    Wanted::from_pem_slice(&pem).map_err(|_| unusable("it holds none".to_owned()))?;
    Ok(pem)
}
