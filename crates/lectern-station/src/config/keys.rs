//! Key files: one key per line, of which the first is the key for sending.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use lectern_wire::{KeyRing, NetworkKey};

use crate::draw_random_bytes;

/// Writes a new random network key to `path` with mode 0600. An existing file is an error.
pub fn generate_key_file(path: &Path) -> Result<()> {
    let key = NetworkKey::from_bytes(draw_random_bytes()?);
    match File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
    {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!(
                "key file {} already exists and is not overwritten",
                path.display()
            )
        }
        result => result
            .and_then(|mut file| writeln!(file, "{}", key.to_hex()).and_then(|()| file.sync_all()))
            .with_context(|| format!("cannot write key file {}", path.display())),
    }
}

pub(crate) fn read_key_file(path: &Path) -> Result<KeyRing> {
    let read_keys = || parse_keys(&fs::read_to_string(path)?);
    read_keys().with_context(|| format!("cannot read key file {}", path.display()))
}

fn parse_keys(text: &str) -> Result<KeyRing> {
    let lines = text
        .trim_start_matches('\u{feff}')
        .lines()
        .flat_map(|line| line.split('\r'))
        .map(str::trim)
        .zip(1..);
    let mut keys = lines
        .filter(|(line, _)| !line.is_empty() && !line.starts_with('#'))
        .map(|(line, number)| line.parse().with_context(|| format!("line {number}")));
    Ok(KeyRing {
        send_key: keys
            .next()
            .context("it holds no key; create one with `lectern keygen`")??,
        additional_keys: keys.collect::<Result<_>>()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_key_of_a_windows_file_is_the_send_key() {
        let [first, second] = [1, 2].map(|byte| NetworkKey::from_bytes([byte; 32]));
        let text = format!(
            "\u{feff}# new\r\n{}\r\n\r\n {}",
            first.to_hex(),
            second.to_hex()
        );
        let expected = KeyRing {
            send_key: first,
            additional_keys: vec![second],
        };
        assert_eq!(parse_keys(&text).unwrap(), expected);
        assert_eq!(parse_keys(&text.replace("\r\n", "\r")).unwrap(), expected);
    }

    #[test]
    fn error_names_the_line_and_omits_its_text() {
        let message = format!("{:#}", parse_keys("# old\nsecret\n").unwrap_err());
        assert!(
            message.starts_with("line 2") && !message.contains("secret"),
            "{message}"
        );
        assert!(parse_keys("\n").is_err());
    }
}
