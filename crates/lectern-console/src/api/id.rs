//! 64-bit identifiers as JSON strings, because JavaScript numbers hold only 53 bits.

use lectern_types::{GrantId, PollId, QuestionId, SeminarChoice, SeminarId, Slot};
use serde::{Deserialize, Serialize};

/// A grant, written as the slot index, a hyphen and 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct GrantText(pub GrantId);

/// A question ID, written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct QuestionIdText(pub QuestionId);

/// A poll ID, written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PollIdText(pub PollId);

/// A seminar ID, written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SeminarIdText(pub SeminarId);

/// The seminar to present, written as `new` or as its ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SeminarChoiceText(pub SeminarChoice);

impl From<GrantText> for String {
    fn from(grant: GrantText) -> Self {
        grant.0.to_string()
    }
}

impl TryFrom<String> for GrantText {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.split_once('-')
            .and_then(|(slot, nonce)| {
                Some(Self(GrantId {
                    slot: Slot::try_from(slot.parse::<u8>().ok()?).ok()?,
                    nonce: u64::from_str_radix(nonce, 16).ok()?,
                }))
            })
            .ok_or_else(|| format!("{text:?} is not a grant ID"))
    }
}

impl From<QuestionIdText> for String {
    fn from(id: QuestionIdText) -> Self {
        format!("{:016x}", id.0.0)
    }
}

impl TryFrom<String> for QuestionIdText {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        parse_id(&text, "question").map(|id| Self(QuestionId(id)))
    }
}

impl From<PollIdText> for String {
    fn from(id: PollIdText) -> Self {
        format!("{:016x}", id.0.0)
    }
}

impl TryFrom<String> for PollIdText {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        parse_id(&text, "poll").map(|id| Self(PollId(id)))
    }
}

impl From<SeminarIdText> for String {
    fn from(id: SeminarIdText) -> Self {
        format!("{:016x}", id.0.0)
    }
}

impl TryFrom<String> for SeminarIdText {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        parse_id(&text, "seminar").map(|id| Self(SeminarId(id)))
    }
}

impl From<SeminarChoiceText> for String {
    fn from(choice: SeminarChoiceText) -> Self {
        match choice.0 {
            SeminarChoice::New => "new".into(),
            SeminarChoice::Continue(id) => SeminarIdText(id).into(),
        }
    }
}

impl TryFrom<String> for SeminarChoiceText {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match &*text {
            "new" => Ok(Self(SeminarChoice::New)),
            _ => SeminarIdText::try_from(text).map(|id| Self(SeminarChoice::Continue(id.0))),
        }
    }
}

fn parse_id(text: &str, noun: &str) -> Result<u64, String> {
    u64::from_str_radix(text, 16)
        .map_err(|_| format!("the {noun} ID {text:?} is not 16 hexadecimal digits"))
}
