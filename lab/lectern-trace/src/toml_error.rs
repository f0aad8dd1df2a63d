//! The message of a TOML syntax error.

/// Returns the parser's message for `error` in `text`. It also names a non-ASCII character at the
/// error, such as a no-break space or a typographic quote, which looks valid in an editor.
pub fn describe_toml_error(text: &str, error: &toml::de::Error) -> String {
    let rejected_text = error.span().and_then(|span| text.get(span.start..));
    let message = error.message();
    match rejected_text.and_then(|text| text.chars().next()) {
        Some(character) if !character.is_ascii() => format!(
            "{message}; found U+{:04X}, but spaces, quotes and keys must be ASCII",
            u32::from(character)
        ),
        _ => message.into(),
    }
}
