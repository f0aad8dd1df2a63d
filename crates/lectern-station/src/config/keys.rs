//! Key files: one key per line, of which the first is the key for sending.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use lectern_wire::{KeyRing, NetworkKey};

use crate::draw_random_bytes;

const KEY_DIGIT_COUNT: usize = 64;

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

/// `text` may be several key files that `cat` has joined, each with a byte order mark or no final newline.
fn parse_keys(text: &str) -> Result<KeyRing> {
    let mut keys = Vec::new();
    for (line, number) in text.lines().flat_map(|line| line.split('\r')).zip(1..) {
        for part in line.split('\u{feff}') {
            keys.extend(parse_line(part).with_context(|| format!("line {number}"))?);
        }
    }
    let mut keys = keys.into_iter();
    Ok(KeyRing {
        send_key: (keys.next()).context("it holds no key; create one with `lectern keygen`")?,
        additional_keys: keys.collect(),
    })
}

fn parse_line(line: &str) -> Result<Vec<NetworkKey>> {
    let content = line.split_once('#').map_or(line, |(content, _)| content);
    let mut keys = Vec::new();
    for word in content.split_whitespace() {
        if word.is_ascii() && word.len().is_multiple_of(KEY_DIGIT_COUNT) {
            for start in (0..word.len()).step_by(KEY_DIGIT_COUNT) {
                keys.push(word[start..][..KEY_DIGIT_COUNT].parse()?);
            }
        } else {
            keys.push(word.parse()?);
        }
    }
    Ok(keys)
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
    fn concatenated_files_keep_their_keys() {
        let [first, second] = [1, 2].map(|byte| NetworkKey::from_bytes([byte; 32]));
        let templates = [
            "K",
            "K\n",
            " K ",
            "\u{feff}K\r\n",
            "# new\nK",
            "\u{feff}# new\nK",
            "K\n# of 2027",
            "K\n# old key",
        ];
        for (left, right) in templates
            .iter()
            .flat_map(|left| templates.map(|right| (left, right)))
        {
            // Nothing tells this key from one that is commented out.
            if left.contains("\n#") && right.trim_start().starts_with('K') {
                continue;
            }
            let text = left.replace('K', &first.to_hex()) + &right.replace('K', &second.to_hex());
            let keys = parse_keys(&text).unwrap();
            assert_eq!(keys.send_key, first, "{text:?}");
            assert_eq!(
                keys.additional_keys,
                std::slice::from_ref(&second),
                "{text:?}"
            );
        }
    }

    #[test]
    #[should_panic(expected = "the second file's key is lost")]
    fn known_issue_key_that_cat_joins_to_a_final_comment_is_lost() {
        let [first, second] = [1, 2].map(|byte| NetworkKey::from_bytes([byte; 32]));
        let text = format!("{}\n# old key{}\n", first.to_hex(), second.to_hex());
        let keys = parse_keys(&text).unwrap();
        assert_eq!(
            keys.additional_keys,
            [second],
            "the second file's key is lost"
        );
    }

    #[test]
    fn key_that_is_commented_out_is_never_accepted() {
        let key = NetworkKey::from_bytes([1; 32]).to_hex();
        let parse_comment = |prefix| parse_keys(&format!("{key}\n{prefix}{key}\n"));
        for prefix in [
            "#",
            "##",
            "# ",
            "# old: ",
            "#old:",
            "# old=",
            "#old",
            "# 0x",
            "# Retired.",
            "# (old)",
            &format!("# {key}"),
        ] {
            assert_eq!(parse_comment(prefix).unwrap().additional_keys, []);
        }
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]

        #[test]
        fn every_parsed_key_is_in_the_text(text in "([0-9a-f]{64}|[0-9a-f]{63}|[ #é.x1\r\n\u{feff}]){0,6}") {
            if let Ok(keys) = parse_keys(&text) {
                for key in keys.additional_keys.iter().chain([&keys.send_key]) {
                    proptest::prop_assert!(text.contains(&key.to_hex()));
                }
            }
        }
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
