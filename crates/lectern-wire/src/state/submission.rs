//! What a station sends to the presenter, in its own slot or in a short grant.

use std::sync::Arc;

use bytes::BufMut;
use lectern_types::Question;
use lectern_types::limits::MAX_QUESTION_COUNT;

use super::list::{read_list, write_list};
use super::poll::Ballot;
use super::question::{read_versioned_question, write_versioned_question};
use super::seminar::{Register, SeminarPoint, SeminarState, Version};
use crate::field::write_field;
use crate::{ParseError, Reader};

const QUESTIONS_FIELD: u8 = 0;
const BALLOT_FIELD: u8 = 1;
const STATE_FIELD: u8 = 2;
const OFFER_FIELD: u8 = 3;

/// New entries for the presenter to admit, and state for it to merge.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Submission {
    /// Own questions that no presenter is known to have admitted, each with the version at which it was
    /// asked. That is [`Version::MAX`] for one that was asked of the present presenter.
    pub questions: Vec<Register<Arc<Question>>>,
    /// The own answer, which only an open poll counts.
    pub ballot: Option<Ballot>,
    /// Withdrawals, and whatever else the presenter lacks.
    pub state: SeminarState,
    /// What the sender knows of another seminar, for the presenter of a draft.
    pub offer: Option<Offer>,
}

/// A seminar that a presenter may continue, or the end of the one that it is about to continue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The seminar, and the present reading of its clock.
    pub point: SeminarPoint,
    /// Its end if `is_ended`, or else when the sender last heard it running.
    pub last_version: Version,
    /// Whether a user has ended it.
    pub is_ended: bool,
}

impl Submission {
    /// Returns whether it has no content.
    pub fn is_empty(&self) -> bool {
        self.questions.is_empty()
            && self.ballot.is_none()
            && self.state.is_empty()
            && self.offer.is_none()
    }

    /// Returns the length of the on-air form.
    pub fn count_bytes(&self) -> usize {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        bytes.len()
    }

    /// Returns the body of a short grant. `point` is the seminar and the present reading of its clock.
    pub fn to_body(&self, point: SeminarPoint) -> Vec<u8> {
        let mut body = Vec::new();
        point.write(&mut body);
        self.write(&mut body);
        body
    }

    /// Parses the output of [`Self::to_body`].
    pub fn parse_body(body: &[u8]) -> Result<(SeminarPoint, Self), ParseError> {
        let reader = &mut Reader::new(body);
        Ok((SeminarPoint::read(reader)?, Self::read(reader)?))
    }

    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        if !self.questions.is_empty() {
            write_field(bytes, QUESTIONS_FIELD, |value| {
                write_list(value, &self.questions, write_versioned_question)
            });
        }
        if let Some(ballot) = &self.ballot {
            write_field(bytes, BALLOT_FIELD, |value| ballot.write(value));
        }
        if !self.state.is_empty() {
            write_field(bytes, STATE_FIELD, |value| self.state.write(value));
        }
        if let Some(offer) = self.offer {
            write_field(bytes, OFFER_FIELD, |value| {
                offer.point.write(value);
                offer.last_version.write(value);
                value.put_u8(offer.is_ended.into());
            });
        }
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let mut submission = Self::default();
        while let Some((field_type, mut value)) = reader.read_field()? {
            let value = &mut value;
            match field_type {
                QUESTIONS_FIELD => {
                    submission.questions =
                        read_list(value, MAX_QUESTION_COUNT, read_versioned_question)?
                }
                BALLOT_FIELD => submission.ballot = Some(Ballot::read(value)?),
                STATE_FIELD => submission.state = SeminarState::read(value)?,
                OFFER_FIELD => {
                    submission.offer = Some(Offer {
                        point: SeminarPoint::read(value)?,
                        last_version: Version::read(value)?,
                        is_ended: value.read_u8()? != 0,
                    })
                }
                _ => {}
            }
        }
        Ok(submission)
    }
}
