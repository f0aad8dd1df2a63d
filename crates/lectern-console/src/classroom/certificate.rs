//! The classroom's TLS certificate. Browsers decode media only on an HTTPS page.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lectern_station::StationHandle;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::self_signed::load_or_generate_certificate;

/// Where the classroom's certificate comes from.
#[derive(Clone, Debug)]
pub enum CertificateSource {
    /// The campus's own PEM files, which may be one file.
    Campus {
        /// The server's certificate, followed by the intermediate ones.
        chain_file: PathBuf,
        /// The unencrypted private key.
        key_file: PathBuf,
    },
    /// A self-signed certificate. It is kept in this file, so that browsers still accept it after a restart.
    Generated(PathBuf),
}

impl CertificateSource {
    /// Loads the certificate, or generates one for `host_names`.
    pub(super) fn create_acceptor(
        &self,
        station: &StationHandle,
        host_names: Vec<String>,
    ) -> Result<TlsAcceptor> {
        match self {
            Self::Campus {
                chain_file,
                key_file,
            } => {
                let chain_text =
                    fs::read(chain_file).with_context(|| describe_chain_error(chain_file))?;
                let key_text = fs::read(key_file).with_context(|| describe_key_error(key_file))?;
                build_acceptor((chain_file, &chain_text), (key_file, &key_text))
            }
            Self::Generated(path) => {
                let text = load_or_generate_certificate(station, path, host_names)?;
                build_acceptor((path, &text), (path, &text))
            }
        }
    }
}

pub(super) fn build_acceptor(
    (chain_file, chain_text): (&Path, &[u8]),
    (key_file, key_text): (&Path, &[u8]),
) -> Result<TlsAcceptor> {
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(chain_text).collect();
    let chain = chain.with_context(|| describe_chain_error(chain_file))?;
    ensure!(
        !chain.is_empty(),
        "{} holds no certificate in PEM format",
        chain_file.display()
    );
    let key =
        PrivateKeyDer::from_pem_slice(key_text).with_context(|| describe_key_error(key_file))?;
    #[allow(
        deprecated,
        reason = "it lacks post-quantum key exchange, but ring is the project's only cryptography library"
    )]
    let provider = tokio_rustls::rustls::crypto::ring::default_provider();
    let config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!(
                "the key in {} does not fit the first certificate in {}",
                key_file.display(),
                chain_file.display()
            )
        })?;
    Ok(Arc::new(config).into())
}

fn describe_chain_error(path: &Path) -> String {
    format!("cannot read the certificate {}", path.display())
}

fn describe_key_error(path: &Path) -> String {
    format!(
        "cannot read an unencrypted private key in PEM format from {} (--classroom-private-key-file)",
        path.display()
    )
}
