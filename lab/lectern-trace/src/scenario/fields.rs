//! Typed access to TOML values, with errors that name the line and the key.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::de::{DeserializeOwned, IntoDeserializer};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::Bounds;

/// Upper limit of every time in a scenario: 24 hours.
pub const MAX_SECONDS: f64 = 86_400.0;

/// An invalid scenario.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line_number}: `{key}`: {message}")]
pub struct ScenarioError {
    /// The line, counted from 1.
    pub line_number: usize,
    /// The invalid, unknown or missing key. For a syntax error, the text before the line's `=`.
    pub key: String,
    /// The cause.
    pub message: String,
}

pub type Result<T> = std::result::Result<T, ScenarioError>;

fn build_error(text: &str, offset: usize, key: &str, message: impl Display) -> ScenarioError {
    let preceding_bytes = text.bytes().take(offset);
    ScenarioError {
        line_number: 1 + preceding_bytes.filter(|&byte| byte == b'\n').count(),
        key: key.into(),
        message: message.to_string(),
    }
}

/// A table whose keys are consumed one at a time.
pub struct Table<'a> {
    text: &'a str,
    offset: usize,
    entries: DeTable<'a>,
}

impl<'a> Table<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        let entries = DeTable::parse(text).map_err(|cause| {
            let offset = cause.span().map_or(0, |span| span.start);
            let mut error = build_error(
                text,
                offset,
                "",
                lectern_types::describe_toml_error(text, cause.span(), cause.message()),
            );
            let line = text.lines().nth(error.line_number - 1).unwrap_or_default();
            let key: String = line
                .chars()
                .take_while(|&c| c != '=' && c != '\r')
                .take(40)
                .collect();
            error.key = key.trim().into();
            error
        })?;
        Ok(Self {
            text,
            offset: 0,
            entries: entries.into_inner(),
        })
    }

    /// Fails if a key that has not been consumed is absent from `expected_keys`.
    pub fn check_keys(&self, expected_keys: &[&str]) -> Result<()> {
        let mut keys = self.entries.keys();
        let Some(key) = keys.find(|key| !expected_keys.contains(&key.get_ref().as_ref())) else {
            return Ok(());
        };
        let message = format!("unknown key, expected one of {}", expected_keys.join(", "));
        Err(build_error(
            self.text,
            key.span().start,
            key.get_ref(),
            message,
        ))
    }

    pub fn read_optional<T>(
        &mut self,
        key: &'static str,
        read: impl FnOnce(&Field<'a>) -> Result<T>,
    ) -> Result<Option<T>> {
        let text = self.text;
        let value = self.entries.remove(key);
        value
            .map(|value| read(&Field { text, key, value }))
            .transpose()
    }

    pub fn read_required<T>(
        &mut self,
        key: &'static str,
        read: impl FnOnce(&Field<'a>) -> Result<T>,
    ) -> Result<T> {
        self.read_optional(key, read)?
            .ok_or_else(|| build_error(self.text, self.offset, key, "required key is missing"))
    }

    /// Overwrites `target` if `key` is present.
    pub fn read_into<T>(
        &mut self,
        key: &'static str,
        target: &mut T,
        read: impl FnOnce(&Field<'a>) -> Result<T>,
    ) -> Result<()> {
        if let Some(value) = self.read_optional(key, read)? {
            *target = value;
        }
        Ok(())
    }
}

/// The value of one key.
pub struct Field<'a> {
    text: &'a str,
    key: &'static str,
    value: Spanned<DeValue<'a>>,
}

impl<'a> Field<'a> {
    pub fn build_error(&self, message: impl Display) -> ScenarioError {
        build_error(self.text, self.value.span().start, self.key, message)
    }

    pub fn as_str(&self) -> Option<&str> {
        self.value.get_ref().as_str()
    }

    pub fn deserialize<T: DeserializeOwned>(&self) -> Result<T> {
        T::deserialize(self.value.clone().into_deserializer())
            .map_err(|error| self.build_error(error.message()))
    }

    pub fn to_number(&self, range: RangeInclusive<f64>) -> Result<f64> {
        let number: f64 = self.deserialize().map_err(|_| {
            let type_name = self.value.get_ref().type_str();
            self.build_error(format!(
                "expected a number, found a value of type {type_name}"
            ))
        })?;
        if !range.contains(&number) {
            let (min, max) = range.into_inner();
            let literal = &self.text[self.value.span()];
            return Err(self.build_error(format!("{literal} is outside the range {min} to {max}")));
        }
        Ok(number)
    }

    pub fn to_integer(&self, range: RangeInclusive<usize>) -> Result<usize> {
        let number = self.to_number(*range.start() as f64..=*range.end() as f64)?;
        if number.fract() != 0.0 {
            return Err(self.build_error(format!("{number} is not an integer")));
        }
        Ok(number as usize)
    }

    pub fn to_percent(&self) -> Result<f64> {
        self.to_number(0.0..=100.0)
    }

    pub fn to_seconds(&self) -> Result<f64> {
        self.to_number(0.0..=MAX_SECONDS)
    }

    pub fn to_duration(&self) -> Result<Duration> {
        self.to_seconds().map(Duration::from_secs_f64)
    }

    /// Reads `[min, max]`, or one number that is both.
    pub fn to_bounds(&self, range: RangeInclusive<f64>) -> Result<Bounds> {
        let elements = self.to_elements();
        let (min, max) = match &elements[..] {
            [only] => (only, only),
            [min, max] => (min, max),
            _ => return Err(self.build_error("expected a number or [min, max]")),
        };
        let (min, max) = (min.to_number(range.clone())?, max.to_number(range)?);
        if min > max {
            return Err(self.build_error(format!("minimum {min} is above maximum {max}")));
        }
        Ok(Bounds { min, max })
    }

    pub fn to_table(&self) -> Result<Table<'a>> {
        let entries = self.value.get_ref().as_table().cloned();
        Ok(Table {
            text: self.text,
            offset: self.value.span().start,
            entries: entries.ok_or_else(|| self.build_error("expected a table"))?,
        })
    }

    /// Returns the elements of an array. Any other value is its own only element.
    pub fn to_elements(&self) -> Vec<Self> {
        let values = match self.value.get_ref() {
            DeValue::Array(values) => values.to_vec(),
            _ => vec![self.value.clone()],
        };
        values
            .into_iter()
            .map(|value| Self { value, ..*self })
            .collect()
    }
}
