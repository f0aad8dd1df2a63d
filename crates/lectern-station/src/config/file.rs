//! The TOML configuration file. Its entries pass through the command line's parsers.

use std::collections::BTreeMap;
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::error::{ContextKind, ErrorKind};
use clap::{ArgMatches, Args, Command, FromArgMatches, Parser};
use lectern_ingest::Location;
use lectern_types::describe_toml_error;
use lectern_types::limits::PLAYOUT_DELAYS_MS;
use toml::{Spanned, Value};

use super::{InputSpec, StationOptions};

/// The longest playout delay that release 0.4.0 accepted. A file that has it still opens.
const MAX_STORED_PLAYOUT_DELAY_MS: u64 = 5000;

/// The command line of a station, before it is merged with the configuration file that it names.
#[derive(Clone, Debug)]
pub struct OptionSources(ArgMatches);

impl OptionSources {
    /// Reads the configuration file, if any, and applies the command line on top of it.
    pub fn load_options(&self) -> Result<StationOptions> {
        let mut options = match StationOptions::from_arg_matches(&self.0)?.config {
            Some(path) => read_config_file(&path)?,
            None => StationOptions::default(),
        };
        options.update_from_arg_matches(&self.0)?;
        let is_overridden = |key: &str| self.0.ids().any(|id| id == key);
        options.line_numbers.retain(|key, _| !is_overridden(key));
        if is_overridden("playout_delay_ms") {
            options.replaced_playout_delay_ms = None;
        }
        Ok(options)
    }
}

impl StationOptions {
    /// Returns the state directory, or `None` if none is set and the user has no home directory.
    pub(crate) fn find_state_directory(&self) -> Option<PathBuf> {
        let read_variable = |name| {
            std::env::var_os(name)
                .filter(|value| !value.is_empty())
                .map(PathBuf::from)
        };
        (self.state_directory.clone())
            // systemd sets this variable, and lets the service write nowhere else.
            .or_else(|| read_variable("STATE_DIRECTORY"))
            .or_else(|| Some(read_variable("XDG_STATE_HOME")?.join("lectern")))
            .or_else(|| Some(std::env::home_dir()?.join(".local/state/lectern")))
            .and_then(|path| std::path::absolute(path).ok())
    }

    /// Prefixes `error` with the lines of those `keys` whose values come from the configuration file.
    pub fn locate_error(&self, keys: &[&str], error: impl Into<anyhow::Error>) -> anyhow::Error {
        let locations: Vec<_> = keys
            .iter()
            .filter_map(|&key| Some(describe_key(*self.line_numbers.get(key)?, key)))
            .collect();
        match &self.config {
            Some(path) if !locations.is_empty() => {
                let error = error.into().context(locations.join(" and "));
                error.context(describe_file(path))
            }
            _ => error.into(),
        }
    }
}

fn describe_file(path: &Path) -> String {
    format!("configuration file {}", path.display())
}

fn describe_key(line_number: usize, key: &str) -> String {
    format!("line {line_number}, key {key:?}")
}

impl FromArgMatches for OptionSources {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.clone()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.0 = matches.clone();
        Ok(())
    }
}

impl Args for OptionSources {
    fn augment_args(command: Command) -> Command {
        StationOptions::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        StationOptions::augment_args_for_update(command)
    }
}

/// Reads a configuration file. Its relative paths are relative to its directory.
pub fn read_config_file(path: &Path) -> Result<StationOptions> {
    let read_options = || parse_config(decode_text(&fs::read(path)?)?);
    let mut options = read_options().with_context(|| describe_file(path))?;
    resolve_paths(&mut options, path.parent().unwrap_or(Path::new("")));
    Ok(options)
}

fn decode_text(data: &[u8]) -> Result<&str> {
    str::from_utf8(data).map_err(|error| {
        let lines = data[..error.valid_up_to()].split(|&byte| byte == b'\n');
        anyhow!(
            "line {} is not UTF-8; save the file as UTF-8",
            lines.count()
        )
    })
}

fn parse_config(text: &str) -> Result<StationOptions> {
    let entries: BTreeMap<Spanned<String>, Value> = toml::from_str(text).map_err(|error| {
        let message = describe_toml_error(text, error.span(), error.message());
        anyhow!(error.to_string().replace(error.message(), &message))
    })?;
    let mut options = StationOptions::default();
    for (key, value) in entries {
        let line_number = text[..key.span().start].split('\n').count();
        apply_entry(&mut options, key.get_ref(), value)
            .with_context(|| describe_key(line_number, key.get_ref()))?;
        // Earlier releases accepted both spellings of a key in one file, so such a file still opens.
        let key = key.get_ref().replace('-', "_");
        if let Some(ignored_number) = options.line_numbers.insert(key, line_number) {
            (options.overridden_line_numbers).push((ignored_number, line_number));
        }
    }
    Ok(options)
}

fn apply_entry(options: &mut StationOptions, key: &str, value: Value) -> Result<()> {
    ensure!(!matches!(key, "config" | "help"), "unknown key");
    let text = match value {
        Value::String(text) => text,
        Value::Integer(number) => number.to_string(),
        Value::Float(number) => number.to_string(),
        Value::Boolean(is_set) if key == "repair" => is_set.to_string(),
        other => bail!("expected a string or a number, found {}", other.type_str()),
    };
    let option_name = key.replace('_', "-");
    if option_name == "log-level" {
        let level = text
            .parse()
            .with_context(|| format!("invalid value {text:?}"))?;
        options.log_level = Some(level);
        return Ok(());
    }
    let max_delay_ms = *PLAYOUT_DELAYS_MS.end();
    if option_name == "playout-delay-ms"
        && let Ok(delay_ms) = text.parse()
        && (max_delay_ms + 1..=MAX_STORED_PLAYOUT_DELAY_MS).contains(&delay_ms)
    {
        options.playout_delay_ms = Some(max_delay_ms);
        options.replaced_playout_delay_ms = Some(delay_ms);
        return Ok(());
    }
    let argument = format!("--{option_name}={text}");
    options
        .try_update_from(["station", &argument])
        .map_err(|error| {
            match (
                error.kind(),
                error.get(ContextKind::SuggestedArg),
                error.source(),
            ) {
                (ErrorKind::UnknownArgument, Some(option), _) => {
                    let similar_key = option.to_string().trim_start_matches('-').replace('-', "_");
                    anyhow!("unknown key; did you mean {similar_key:?}?")
                }
                (ErrorKind::UnknownArgument, None, _) => anyhow!("unknown key"),
                (_, _, Some(cause)) => anyhow!("invalid value {text:?}: {cause}"),
                (_, _, None) => anyhow!("invalid value {text:?}"),
            }
        })
}

/// Makes the relative paths in `options` relative to `directory`.
fn resolve_paths(options: &mut StationOptions, directory: &Path) {
    let inputs = [
        &mut options.audio_input,
        &mut options.video_input,
        &mut options.screen_input,
    ];
    let input_paths = inputs.map(|input| match input {
        Some(InputSpec::Directory(path) | InputSpec::Media(Location::File(path))) => Some(path),
        _ => None,
    });
    let paths = [
        options.key_file.as_mut(),
        options.files_directory.as_mut(),
        options.console_token_file.as_mut(),
        options.classroom_token_file.as_mut(),
        options.classroom_certificate_file.as_mut(),
        options.classroom_private_key_file.as_mut(),
        options.record.as_mut(),
        options.state_directory.as_mut(),
        options.trace_file.as_mut(),
    ];
    for path in paths.into_iter().chain(input_paths).flatten() {
        *path = directory.join(&*path);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn windows_file_equals_the_command_line() {
        let text =
            "\u{feff}name = \"Liège\"\r\nslot_rate_kbps = 3750\r\nclock-drift-ppm = -1.5\r\n";
        let arguments = "station --name Liège --slot-rate-kbps 3750 --clock-drift-ppm -1.5";
        let mut options = parse_config(text).unwrap();
        assert_eq!(options.line_numbers["clock_drift_ppm"], 3);
        options.line_numbers.clear();
        assert_eq!(options, StationOptions::parse_from(arguments.split(' ')));
    }

    #[test]
    fn unquoted_name_is_the_one_under_which_earlier_releases_stored_their_state() {
        let options = parse_config("name = 2024.10 # room").unwrap();
        assert_eq!(options.name.unwrap(), "2024.1");
    }

    #[test]
    fn error_names_the_line_that_is_not_utf_8() {
        let error = decode_text(b"# Windows-1252\r\nname = \"Li\xe8ge\"").unwrap_err();
        assert!(error.to_string().starts_with("line 2 is not UTF-8"));
    }

    #[test]
    fn errors_name_the_key_and_the_line() {
        for (entry, expected) in [
            ("downlnk = \"127.0.0.1:5000\"", "did you mean \"downlink\""),
            ("downlink = \"modem\"", "IP:PORT"),
            ("downlink = 127.0.0.1:5000", "downlink"),
            ("slot_rate_kbps = 2499", "at least 2500"),
            ("playout_delay_ms = 5001", "50..=1000"),
            ("uplink = \"127.0.0.1:65535\"", "65532"),
            ("record = true", "boolean"),
            ("record = \"~alice/a\"", "only ~/"),
            ("screen_input = \"$HOME/a\"", "only ~/"),
            ("screen_input = \"\"", "empty"),
            ("video_input = \"\"", "empty"),
            ("files_directory = \" \"", "empty"),
            ("log_level = \"loud\"", "debug"),
            ("name = \"again\"", "duplicate"),
            ("record\u{a0}= \"a\"", "U+00A0"),
            ("record =\u{a0}\"a\"", "U+00A0"),
            ("record = \u{201c}a\u{201d}", "U+201C"),
        ] {
            let error = parse_config(&format!("name = \"Namur\"\r\n\r\n{entry}\r\n")).unwrap_err();
            let message = format!("{error:#}");
            for part in ["line 3", entry.split(' ').next().unwrap(), expected] {
                assert!(
                    message.contains(part),
                    "{part:?} is missing from {message:?}"
                );
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn name_stays_text(name in "[-=a-zé\"\\\\][-= a-z#]{0,20}") {
            let text = format!("name = {}", Value::String(name.clone()));
            prop_assert_eq!(parse_config(&text).unwrap().name, Some(name));
        }
    }
}
