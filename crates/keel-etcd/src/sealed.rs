//! TLS at the ports of etcd's guards, with the certificates that the members show. So each end knows the other's server, and no
//! key is needed that etcd does not have anyway.

use std::error::Error;
use std::io;
use std::net::SocketAddrV4;
use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::server::Acceptor;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, RootCertStore, ServerConfig, SignatureScheme,
};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};
use webpki::{EndEntityCert, KeyUsage};

use crate::Tls;
use crate::tls::{certificates, configure};

/// The only extended key usage of a router's certificate, `id-kp-bgpsec-router`. etcd takes no such certificate from a client or a peer.
pub const ROUTER_PURPOSE: [u64; 9] = [1, 3, 6, 1, 5, 5, 7, 3, 30];
const ROUTER_PURPOSE_IN_DER: &[u8] = &[43, 6, 1, 5, 5, 7, 3, 30];

/// The names by which a caller says in the handshake what it is going to speak.
const GUARD: &[u8] = b"keel-guard";
const GRPC: &[u8] = b"h2";

/// A connection whose far end has a certificate of etcd's authority.
pub type SealedStream = tokio_rustls::TlsStream<TcpStream>;

/// Who has connected to a guard.
pub enum Caller {
    /// Another, which wants to be told its state.
    Guard(SealedStream),
    /// A client of etcd, which may have only a router's certificate.
    Reader(SealedStream),
}

impl Tls {
    /// Returns a connection if a guard answers there, and none if etcd itself does. Either has proved to be that server's.
    pub async fn call_guard(&self, address: SocketAddrV4) -> io::Result<Option<SealedStream>> {
        let stream = self.connect(address, &[GUARD, GRPC, b"http/1.1"]).await?;
        Ok((stream.get_ref().1.alpn_protocol() == Some(GUARD)).then_some(stream))
    }

    pub(crate) async fn call_member(&self, address: SocketAddrV4) -> io::Result<SealedStream> {
        self.connect(address, &[GRPC]).await
    }

    async fn connect(&self, address: SocketAddrV4, protocols: &[&[u8]]) -> io::Result<SealedStream> {
        let mut config = configure(Some(self)).map_err(|error| io::Error::other(error.to_string()))?;
        config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(TlsConnector::from(Arc::new(config)).connect((*address.ip()).into(), stream).await?.into())
    }

    /// Members call a guard's peer port with every heartbeat, so no handshake is spent on others than guards, unless it `takes_readers`.
    pub async fn accept(&self, stream: TcpStream, takes_readers: bool) -> Option<Caller> {
        stream.set_nodelay(true).ok()?;
        let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await.ok()?;
        let offers = |protocol| start.client_hello().alpn().into_iter().flatten().any(|it| it == protocol);
        let (protocol, caller): (_, fn(_) -> _) = match offers(GUARD) {
            true => (GUARD, Caller::Guard),
            false if takes_readers && offers(GRPC) => (GRPC, Caller::Reader),
            false => return None,
        };
        let config = self.server_config(protocol).ok()?;
        Some(caller(start.into_stream(Arc::new(config)).await.ok()?.into()))
    }

    fn server_config(&self, protocol: &[u8]) -> Result<ServerConfig, Box<dyn Error>> {
        let (chain, key) = self.identity.as_ref().ok_or("there is no certificate")?;
        let (provider, mut authorities) = (aws_lc_rs::default_provider(), RootCertStore::empty());
        authorities.add_parsable_certificates(certificates(&self.ca)?);
        let callers =
            ClientsAndRouters { authorities, algorithms: provider.signature_verification_algorithms };
        let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(Arc::new(callers))
            .with_single_cert(certificates(chain)?, PrivateKeyDer::from_pem_file(key)?)?;
        (config.alpn_protocols, config.send_tls13_tickets) = (vec![protocol.to_vec()], 0);
        Ok(config)
    }
}

/// Takes the certificates that etcd takes, and those of routers.
#[derive(Debug)]
struct ClientsAndRouters {
    authorities: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ClientCertVerifier for ClientsAndRouters {
    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let own = EndEntityCert::try_from(own).or(Err(CertificateError::BadEncoding))?;
        let (algorithms, roots) = (self.algorithms.all, &self.authorities.roots);
        let is_for =
            |usage| own.verify_for_usage(algorithms, roots, intermediates, now, usage, None, None).is_ok();
        match is_for(KeyUsage::client_auth()) || is_for(KeyUsage::required(ROUTER_PURPOSE_IN_DER)) {
            true => Ok(ClientCertVerified::assertion()),
            false => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}
