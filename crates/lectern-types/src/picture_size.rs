//! The dimensions of a picture.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::InvalidValue;

/// A width and a height in pixels, written as `1920x1080`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PictureSize {
    /// The width in pixels.
    pub width: u32,
    /// The height in pixels.
    pub height: u32,
}

impl PictureSize {
    /// 1920x1080, the default screen size.
    pub const FULL_HD: Self = Self::new(1920, 1080);
    const MIN_SIDE: u32 = 16;
    const MAX_SIDE: u32 = 4096;
    /// The frame size limit of H.264 level 5.2, which equals 4096x2304.
    const MAX_MACROBLOCK_COUNT: u32 = 36_864;
    const EXPECTED: &str =
        "WIDTHxHEIGHT with each side from 16 to 4096 and an area of at most 4096x2304";

    /// Returns the size `width` by `height`.
    pub const fn new(width: u32, height: u32) -> Self {
        Self { width, height }
    }

    /// Checks that H.264 can encode a picture of this size.
    pub fn validate(self) -> Result<Self, InvalidValue> {
        let sides = Self::MIN_SIDE..=Self::MAX_SIDE;
        let is_valid = sides.contains(&self.width)
            && sides.contains(&self.height)
            && self.width.div_ceil(16) * self.height.div_ceil(16) <= Self::MAX_MACROBLOCK_COUNT;
        is_valid
            .then_some(self)
            .ok_or_else(|| InvalidValue::new("size", self, Self::EXPECTED))
    }

    /// Rounds up to even sides of at least one macroblock, as 4:2:0 H.264 requires.
    pub fn to_encodable(self) -> Self {
        let pad_side = |side: u32| side.next_multiple_of(2).max(Self::MIN_SIDE);
        Self::new(pad_side(self.width), pad_side(self.height))
    }

    /// Multiplies both sides by `factor`.
    pub fn scale_by(self, factor: f32) -> Self {
        let scale_side = |side: u32| ((side as f32 * factor).round() as u32).max(1);
        Self::new(scale_side(self.width), scale_side(self.height))
    }

    /// Returns the largest factor by which this size still fits inside `bounds`.
    pub fn get_fit_factor(self, bounds: Self) -> f32 {
        (bounds.width as f32 / self.width as f32).min(bounds.height as f32 / self.height as f32)
    }

    /// Returns the width times the height.
    pub fn get_pixel_count(self) -> usize {
        self.width as usize * self.height as usize
    }

    /// Returns the sizes of the Y', Cb and Cr planes of a 4:2:0 picture.
    pub fn get_plane_sizes(self) -> [Self; 3] {
        let chroma_size = Self::new(self.width / 2, self.height / 2);
        [self, chroma_size, chroma_size]
    }
}

impl Default for PictureSize {
    fn default() -> Self {
        Self::FULL_HD
    }
}

impl fmt::Display for PictureSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}x{}", self.width, self.height)
    }
}

impl FromStr for PictureSize {
    type Err = InvalidValue;

    fn from_str(text: &str) -> Result<Self, InvalidValue> {
        text.split_once(['x', 'X'])
            .and_then(|(width, height)| {
                Some(Self::new(
                    width.trim().parse().ok()?,
                    height.trim().parse().ok()?,
                ))
            })
            .ok_or_else(|| InvalidValue::new("size", text, Self::EXPECTED))?
            .validate()
    }
}

impl TryFrom<String> for PictureSize {
    type Error = InvalidValue;

    fn try_from(text: String) -> Result<Self, InvalidValue> {
        text.parse()
    }
}

impl From<PictureSize> for String {
    fn from(size: PictureSize) -> Self {
        size.to_string()
    }
}
