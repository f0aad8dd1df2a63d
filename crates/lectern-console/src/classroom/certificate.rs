//! The classroom's TLS certificate. Browsers decode media only on an HTTPS page.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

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
    pub(super) fn create_acceptor(&self, host_names: Vec<String>) -> Result<TlsAcceptor> {
        match self {
            Self::Campus {
                chain_file,
                key_file,
            } => load_certificate(chain_file, key_file),
            Self::Generated(path) => {
                if !path.exists() {
                    write_self_signed_certificate(path, host_names).with_context(|| {
                        format!(
                            "cannot store a generated certificate in {}; put the token file in a directory \
                             that the station may write to, or set --classroom-certificate-file",
                            path.display()
                        )
                    })?;
                }
                load_certificate(path, path)
            }
        }
    }
}

fn load_certificate(chain_file: &Path, key_file: &Path) -> Result<TlsAcceptor> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(chain_file)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read the certificate {}", chain_file.display()))?;
    ensure!(
        !chain.is_empty(),
        "{} holds no certificate in PEM format",
        chain_file.display()
    );
    let key = PrivateKeyDer::from_pem_file(key_file).with_context(|| {
        format!(
            "cannot read an unencrypted private key in PEM format from {} (--classroom-private-key-file)",
            key_file.display()
        )
    })?;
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

fn write_self_signed_certificate(path: &Path, host_names: Vec<String>) -> Result<()> {
    // A handshake with the default curve, P-384, costs several times as much.
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let mut parameters = CertificateParams::new(host_names)?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, "Lectern classroom");
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    let text = parameters.self_signed(&key)?.pem() + &key.serialize_pem();
    // A crash must not leave a partial file, which would stop every later start.
    let temporary_path = path.with_added_extension(std::process::id().to_string());
    let mut file = OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&temporary_path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    Ok(std::fs::rename(temporary_path, path)?)
}
