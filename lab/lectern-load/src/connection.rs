//! Opens a station's WebSockets, over TLS if its link says so.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_tungstenite::tungstenite::http::Uri;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

/// The library fills its buffer with zeros before every read, so the default of 128 KiB would dominate the cost.
const READ_BUFFER_BYTES: usize = 8192;

pub(crate) trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub(crate) type Socket = WebSocketStream<Box<dyn Transport>>;

#[derive(Clone)]
pub(crate) struct Connector {
    authority: String,
    query: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Connector {
    /// Parses `link`. If it is an HTTPS link, only the certificates in `certificate_file` are trusted.
    pub fn new(link: &str, certificate_file: Option<&Path>) -> Result<Self> {
        let uri: Uri = link.parse().context("invalid link")?;
        let authority = uri.authority().context("the link has no host")?;
        let tls = if uri.scheme_str() == Some("https") {
            let path = certificate_file.context("an https link requires --certificate-file")?;
            let host = authority.host().trim_matches(['[', ']']).to_owned();
            let connector = create_tls_connector(path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            Some((connector, host.try_into()?))
        } else {
            None
        };
        Ok(Self {
            authority: authority.to_string(),
            query: uri.query().unwrap_or_default().into(),
            tls,
        })
    }

    /// Opens `/api/PATH`. The link's query follows that of `path`, if it has one.
    pub async fn open_socket(&self, path: &str) -> Result<Socket> {
        let stream = TcpStream::connect(&self.authority).await?;
        stream.set_nodelay(true)?;
        let transport: Box<dyn Transport> = match &self.tls {
            Some((connector, name)) => Box::new(connector.connect(name.clone(), stream).await?),
            None => Box::new(stream),
        };
        let separator = if path.contains('?') { '&' } else { '?' };
        let url = format!(
            "ws://{}/api/{path}{separator}{}",
            self.authority, self.query
        );
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        let handshake = client_async_with_config(url, transport, Some(config));
        Ok(handshake
            .await
            .with_context(|| format!("cannot open /api/{path}"))?
            .0)
    }
}

fn create_tls_connector(certificate_file: &Path) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(certificate_file)? {
        roots.add(certificate?)?;
    }
    #[allow(deprecated, reason = "ring is the project's only cryptography library")]
    let provider = tokio_rustls::rustls::crypto::ring::default_provider();
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}
