//! The content of the records that are not frames. A later release may append to each.

use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::MAX_FOCUS_AREA_COUNT;
use lectern_types::{
    CountdownId, Focus, GrantId, MediaSet, Point, Pointer, Rectangle, SceneId, Slot,
};

use super::LogPosition;
use crate::field::{write_block, write_varint};
use crate::{ParseError, Reader, WireTime};

const PRESENTER_FLAG: u8 = 0x01;
const SEMINAR_FLAG: u8 = 0x02;
const SEMINAR_ENDED_FLAG: u8 = 0x04;
const UNIX_TIME_FLAG: u8 = 0x08;
const OUTLASTING_FLAG: u8 = 0x10;
const RELEASED_FLAG: u8 = 0x01;

/// Who speaks, in which seminar, and how the speaker's clock relates to other clocks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The name of the speaker's station.
    pub name: Arc<str>,
    /// The seminar's title at the presenter, and otherwise the first line of the speaker's description.
    pub title: Arc<str>,
    /// The sources that are on air.
    pub sources: MediaSet,
    /// Whether the speaker has the presenter role.
    pub is_presenter: bool,
    /// The seminar that the speaker is in, if it knows one.
    pub seminar_id: Option<u64>,
    /// Whether a user has ended that seminar.
    pub is_seminar_ended: bool,
    /// Whether the speaker has been on air since before that end.
    pub has_outlasted_seminar: bool,
    /// The time from the turn's first event to the record's capture time.
    pub turn_age_ms: u32,
    /// The speaker's wall clock at the record's capture time. It may be wrong.
    pub unix_time_ms: Option<u64>,
    /// The clocks of the other speakers that this one has heard, at the record's capture time.
    pub clock_samples: Vec<ClockSample>,
}

/// A reading of another speaker's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockSample {
    /// That speaker's grant. All of its epochs have one clock.
    pub grant: GrantId,
    /// The reading.
    pub time: WireTime,
}

/// How a turn ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TurnEnd {
    /// Whether the speaker released the floor. Otherwise it lost its slot.
    pub is_released: bool,
    /// Whether a user had ended the seminar of the turn's last [`Status`].
    pub is_seminar_ended: bool,
    /// The final length of the screen layer's log.
    pub screen_log_bytes: u64,
    /// The final length of the camera layer's log.
    pub camera_log_bytes: u64,
}

/// The presenter's requests to mute or release that their speakers have not answered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequestHistory {
    /// No such request of this time before the record's capture time is left out.
    pub duration_ms: u32,
    /// The requests, at most 255.
    pub requests: Vec<UnansweredRequest>,
}

/// One request of a [`RequestHistory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnansweredRequest {
    /// The nonce of the speaker's grant.
    pub grant_nonce: u64,
    /// The ID under which the speaker's station shows the request.
    pub id: CountdownId,
    /// The time from the request to the record's capture time.
    pub age_ms: u32,
}

impl RequestHistory {
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let duration_ms = reader.read_u32()?;
        let requests = (0..reader.read_u8()?).map(|_| {
            Ok(UnansweredRequest {
                grant_nonce: reader.read_u64()?,
                id: CountdownId(reader.read_u32()?),
                age_ms: reader.read_u32()?,
            })
        });
        let requests = requests.collect::<Result<_, _>>()?;
        Ok(Self {
            duration_ms,
            requests,
        })
    }

    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        bytes.put_u32(self.duration_ms);
        bytes.put_u8(self.requests.len() as u8);
        for request in &self.requests {
            bytes.put_u64(request.grant_nonce);
            bytes.put_u32(request.id.0);
            bytes.put_u32(request.age_ms);
        }
    }
}

impl Status {
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let flags = reader.read_u8()?;
        let mut read_optional = |flag: u8| (flags & flag != 0).then(|| reader.read_u64());
        let seminar_id = read_optional(SEMINAR_FLAG).transpose()?;
        let unix_time_ms = read_optional(UNIX_TIME_FLAG).transpose()?;
        Ok(Self {
            is_presenter: flags & PRESENTER_FLAG != 0,
            is_seminar_ended: flags & SEMINAR_ENDED_FLAG != 0,
            has_outlasted_seminar: flags & OUTLASTING_FLAG != 0,
            seminar_id,
            unix_time_ms,
            turn_age_ms: reader.read_u32()?,
            sources: MediaSet::from_bits(reader.read_u8()?),
            name: read_text(reader)?.into(),
            title: read_text(reader)?.into(),
            clock_samples: (0..reader.read_u8()?)
                .map(|_| ClockSample::read(reader))
                .collect::<Result<_, _>>()?,
        })
    }

    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        bytes.put_u8(combine_flags(&[
            (self.is_presenter, PRESENTER_FLAG),
            (self.seminar_id.is_some(), SEMINAR_FLAG),
            (self.is_seminar_ended, SEMINAR_ENDED_FLAG),
            (self.unix_time_ms.is_some(), UNIX_TIME_FLAG),
            (self.has_outlasted_seminar, OUTLASTING_FLAG),
        ]));
        for value in [self.seminar_id, self.unix_time_ms].into_iter().flatten() {
            bytes.put_u64(value);
        }
        bytes.put_u32(self.turn_age_ms);
        bytes.put_u8(self.sources.to_bits());
        write_text(bytes, &self.name);
        write_text(bytes, &self.title);
        bytes.put_u8(self.clock_samples.len() as u8);
        for sample in &self.clock_samples {
            bytes.put_u8(sample.grant.slot.into());
            bytes.put_u64(sample.grant.nonce);
            bytes.put_u32(sample.time.0);
        }
    }
}

impl ClockSample {
    fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let slot = Slot::try_from(reader.read_u8()?).or(Err(ParseError::Unsupported("slot")))?;
        let nonce = reader.read_u64()?;
        Ok(Self {
            grant: GrantId { slot, nonce },
            time: WireTime(reader.read_u32()?),
        })
    }
}

impl TurnEnd {
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let flags = reader.read_u8()?;
        Ok(Self {
            is_released: flags & RELEASED_FLAG != 0,
            is_seminar_ended: flags & SEMINAR_ENDED_FLAG != 0,
            screen_log_bytes: LogPosition::read_offset(reader)?,
            camera_log_bytes: LogPosition::read_offset(reader)?,
        })
    }

    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        bytes.put_u8(combine_flags(&[
            (self.is_released, RELEASED_FLAG),
            (self.is_seminar_ended, SEMINAR_ENDED_FLAG),
        ]));
        write_varint(bytes, self.screen_log_bytes);
        write_varint(bytes, self.camera_log_bytes);
    }
}

pub(super) fn read_pointer(reader: &mut Reader<'_>) -> Result<Option<Pointer>, ParseError> {
    if reader.read_u8()? == 0 {
        return Ok(None);
    }
    Ok(Some(Pointer {
        scene: SceneId(reader.read_u16()?),
        position: read_point(reader)?,
    }))
}

pub(super) fn write_pointer(bytes: &mut Vec<u8>, pointer: Option<Pointer>) {
    bytes.put_u8(pointer.is_some().into());
    if let Some(pointer) = pointer {
        bytes.put_u16(pointer.scene.0);
        write_point(bytes, pointer.position);
    }
}

pub(super) fn read_focus(reader: &mut Reader<'_>) -> Result<Focus, ParseError> {
    let scene = SceneId(reader.read_u16()?);
    let area_count = reader.read_varint()?;
    if area_count > MAX_FOCUS_AREA_COUNT as u64 {
        return Err(ParseError::Invalid("focus area count"));
    }
    let (mut rectangles, mut labels) = (Vec::new(), Vec::new());
    for _ in 0..area_count {
        rectangles.push(Rectangle {
            top_left: read_point(reader)?,
            bottom_right: read_point(reader)?,
        });
        labels.push(read_text(reader)?.to_owned());
    }
    Ok(Focus {
        rectangles: rectangles.into(),
        labels: labels.into(),
        scene,
    })
}

pub(super) fn write_focus(bytes: &mut Vec<u8>, focus: &Focus) {
    bytes.put_u16(focus.scene.0);
    write_varint(bytes, focus.rectangles.len() as u64);
    for (index, rectangle) in focus.rectangles.iter().enumerate() {
        write_point(bytes, rectangle.top_left);
        write_point(bytes, rectangle.bottom_right);
        write_text(bytes, focus.labels.get(index).map_or("", String::as_str));
    }
}

fn combine_flags(flags: &[(bool, u8)]) -> u8 {
    (flags.iter()).fold(0, |bits, &(is_set, flag)| bits | (u8::from(is_set) * flag))
}

fn read_point(reader: &mut Reader<'_>) -> Result<Point, ParseError> {
    Ok(Point {
        x: reader.read_u16()?,
        y: reader.read_u16()?,
    })
}

fn write_point(bytes: &mut Vec<u8>, point: Point) {
    bytes.put_u16(point.x);
    bytes.put_u16(point.y);
}

fn read_text<'a>(reader: &mut Reader<'a>) -> Result<&'a str, ParseError> {
    let length = usize::try_from(reader.read_varint()?).or(Err(ParseError::Truncated))?;
    reader.read_text(length)
}

fn write_text(bytes: &mut Vec<u8>, text: &str) {
    write_block(bytes, |content| content.put_slice(text.as_bytes()));
}
