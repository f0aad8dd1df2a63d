//! The station's own certificate, which it keeps in memory for as long as its file cannot be used.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use lectern_station::{ProblemKind, StationHandle};
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};

use super::certificate::build_acceptor;

/// The longest time for which a stalled disk delays the start.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The time for which the replacement of a damaged certificate is listed as a problem.
const DAMAGE_REPORT_DURATION: Duration = Duration::from_secs(10);

/// Returns the PEM text at `path`, or else a new certificate for `host_names`, which is stored there.
pub(super) fn load_or_generate_certificate(
    station: &StationHandle,
    path: &Path,
    host_names: Vec<String>,
) -> Result<Vec<u8>> {
    let new_text = generate_certificate(host_names)?;
    let (sender, attempts) = mpsc::channel();
    let (thread_path, thread_text) = (path.to_owned(), new_text.clone());
    spawn_thread(move || retry_until_stored(thread_path, thread_text, sender))?;
    let error = match attempts.recv_timeout(LOAD_TIMEOUT) {
        Ok(Ok(text)) => return Ok(text),
        Ok(Err(error)) => error,
        Err(_) => io::Error::other("the disk does not respond"),
    };
    let is_replaced = error.kind() == ErrorKind::InvalidData;
    let message = format!(
        "cannot keep the classroom's certificate in {path:?}: {error}; students' browsers will warn \
         again{}",
        if is_replaced { "" } else { " after a restart" }
    );
    station.set_problem(ProblemKind::Classroom, Some(message));
    let station = station.clone();
    spawn_thread(move || {
        attempts.iter().find(Result::is_ok);
        if is_replaced {
            thread::sleep(DAMAGE_REPORT_DURATION);
        }
        station.set_problem(ProblemKind::Classroom, None);
    })?;
    Ok(new_text)
}

fn spawn_thread(task: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new()
        .name("certificate".into())
        .spawn(task)
        .map(drop)
}

/// Stores `new_text` unless `path` has a certificate, and sends the result of each attempt to read it.
fn retry_until_stored(path: PathBuf, new_text: Vec<u8>, sender: Sender<io::Result<Vec<u8>>>) {
    loop {
        let result = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                write_private_file(&path, &new_text).map(|()| new_text.clone())
            }
            Ok(text) if build_acceptor((&path, &text), (&path, &text)).is_err() => {
                let damaged_path = path.with_added_extension("damaged");
                let message = format!("it was damaged, and has been moved to {damaged_path:?}");
                fs::rename(&path, &damaged_path)
                    .and_then(|()| write_private_file(&path, &new_text))
                    .and(Err(io::Error::new(ErrorKind::InvalidData, message)))
            }
            result => result,
        };
        let is_stored = result.is_ok();
        if sender.send(result).is_err() || is_stored {
            return;
        }
        thread::sleep(RETRY_INTERVAL);
    }
}

fn generate_certificate(host_names: Vec<String>) -> Result<Vec<u8>> {
    // A handshake with the default curve, P-384, costs several times as much.
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let mut parameters = CertificateParams::new(host_names)?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, "Lectern classroom");
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    Ok((parameters.self_signed(&key)?.pem() + &key.serialize_pem()).into())
}

fn write_private_file(path: &Path, text: &[u8]) -> io::Result<()> {
    // A crash must not leave a partial file.
    let temporary_path = path.with_added_extension(std::process::id().to_string());
    let mut file = OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&temporary_path)?;
    file.write_all(text)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)
}
