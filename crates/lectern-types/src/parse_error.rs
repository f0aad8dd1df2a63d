//! Errors in text that a user wrote.

use std::ops::Range;

/// A value that is malformed or out of range.
#[derive(Debug, thiserror::Error)]
#[error("invalid {name} {value:?}: expected {expected}")]
pub struct InvalidValue {
    name: &'static str,
    value: String,
    expected: &'static str,
}

impl InvalidValue {
    /// Rejects the `value` of the setting `name`. `expected` describes the accepted values.
    pub fn new(name: &'static str, value: impl ToString, expected: &'static str) -> Self {
        Self {
            name,
            value: value.to_string(),
            expected,
        }
    }
}

/// Returns a TOML parser's `message` for the error at `span` of `text`. It also names a non-ASCII
/// character there, such as a no-break space or a typographic quote, which looks valid in an editor.
pub fn describe_toml_error(text: &str, span: Option<Range<usize>>, message: &str) -> String {
    let rejected_text = span.and_then(|span| text.get(span.start..));
    match rejected_text.and_then(|text| text.chars().next()) {
        Some(character) if !character.is_ascii() => format!(
            "{message}; found U+{:04X}, but spaces, quotes and keys must be ASCII",
            u32::from(character)
        ),
        _ => message.into(),
    }
}
