//! Arranges the screen and the speakers in the picture.

use lectern_types::MediaKind;
use lectern_types::limits::SLOT_COUNT;

use crate::turn::Turn;

pub(crate) const CANVAS: Region = Region::new(0, 0, 1920, 1080);
pub(crate) const STAGE: Region = Region::new(0, 0, 1536, 1080);
/// The tiles beside a screen, and the title above them.
const SIDE_COLUMN: Region = Region::new(1544, 176, 368, 896);
const SIDE_TITLE: Region = Region::new(1552, 16, 352, 152);
/// The tiles while no screen is shown, and the title above them.
const GRID: Region = Region::new(8, 72, 1904, 1000);
const GRID_TITLE: Region = Region::new(24, 16, 1872, 44);
const TILE_MARGIN: u32 = 8;
const TILE_ASPECT_RATIO: (u16, u16) = (16, 9);

/// A rectangle in pixels. All values are even, as 4:2:0 chroma requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Region {
    pub x: u32,
    pub y: u32,
    pub width: u32,
    pub height: u32,
}

impl Region {
    const fn new(x: u32, y: u32, width: u32, height: u32) -> Self {
        Self {
            x: x & !1,
            y: y & !1,
            width: width & !1,
            height: height & !1,
        }
    }

    /// Returns the largest centered region with the aspect ratio of a picture.
    fn fit_picture(self, (width, height): (u16, u16)) -> Self {
        let (width, height) = (u32::from(width), u32::from(height));
        let fitted_width = (self.height * width / height).clamp(2, self.width);
        let fitted_height = (self.width * height / width).clamp(2, self.height);
        Self::new(
            self.x + (self.width - fitted_width) / 2,
            self.y + (self.height - fitted_height) / 2,
            fitted_width,
            fitted_height,
        )
    }

    /// Returns cell `index` of a grid, without its margin.
    fn select_cell(self, index: u32, column_count: u32, row_count: u32) -> Self {
        let (width, height) = (self.width / column_count, self.height / row_count);
        Self::new(
            self.x + index % column_count * width + TILE_MARGIN / 2,
            self.y + index / column_count * height + TILE_MARGIN / 2,
            width - TILE_MARGIN,
            height - TILE_MARGIN,
        )
    }
}

/// A screen or a camera, and where it is drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Picture {
    pub turn_index: usize,
    pub kind: MediaKind,
    pub region: Region,
}

/// A speaker who is on air.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Tile {
    pub turn_index: usize,
    pub region: Region,
    pub camera: Option<Picture>,
    pub is_in_outage: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    pub screen: Option<Picture>,
    pub tiles: Vec<Tile>,
    pub title_region: Region,
}

impl Layout {
    /// Shows the presenter's screen, or else that of the earliest turn, and every speaker.
    pub(crate) fn new(turns: &[Turn], time_ms: u64) -> Self {
        let candidates = (0..turns.len()).filter(|&index| turns[index].span_ms.contains(&time_ms));
        // Of several campuses' files of one turn, the latest one without an outage is shown.
        let get_rank = |index: usize| (!turns[index].is_in_outage(time_ms), index);
        let candidates = Vec::from_iter(candidates);
        let mut indices = candidates.clone();
        indices.retain(|&index| {
            !candidates.iter().any(|&other| {
                turns[other].is_same_turn(&turns[index]) && get_rank(other) > get_rank(index)
            })
        });
        // A lost speaker's turn may overlap that of its successor in the slot.
        indices.sort_by_key(|&index| turns[index].is_in_outage(time_ms));
        indices.truncate(SLOT_COUNT);
        indices.sort_by_key(|&index| {
            let speaker = turns[index].get_speaker(time_ms);
            (
                !speaker.is_some_and(|speaker| speaker.is_presenter),
                turns[index].first_start_ms,
            )
        });
        let find_picture = |turn_index: usize, kind, region: Region| {
            let size = turns[turn_index].find_picture_size(kind, time_ms)?;
            Some(Picture {
                turn_index,
                kind,
                region: region.fit_picture(size),
            })
        };
        let screen = indices
            .iter()
            .find_map(|&index| find_picture(index, MediaKind::Screen, STAGE));
        let (area, title_region, column_count, row_count) = match (screen, indices.len() as u32) {
            (Some(_), _) => (SIDE_COLUMN, SIDE_TITLE, 1, SLOT_COUNT as u32),
            (None, count) => (GRID, GRID_TITLE, count.min(2), count.div_ceil(2)),
        };
        let tiles = (0..).zip(indices).map(|(cell_index, turn_index)| {
            let region = area
                .select_cell(cell_index, column_count, row_count)
                .fit_picture(TILE_ASPECT_RATIO);
            Tile {
                turn_index,
                region,
                camera: find_picture(turn_index, MediaKind::Video, region),
                is_in_outage: turns[turn_index].is_in_outage(time_ms),
            }
        });
        Self {
            screen,
            tiles: tiles.collect(),
            title_region,
        }
    }

    /// Returns whether so many small cameras are shown that their decoding must be cheap.
    pub(crate) fn is_crowded(&self) -> bool {
        self.screen.is_some()
            && self
                .tiles
                .iter()
                .filter(|tile| tile.camera.is_some())
                .count()
                > 2
    }

    /// Iterates over the screen and then the cameras.
    pub(crate) fn list_pictures(&self) -> impl Iterator<Item = Picture> {
        let cameras = self.tiles.iter().filter_map(|tile| tile.camera);
        self.screen.into_iter().chain(cameras)
    }

    /// Returns whether the layouts differ at most in the aspect ratio of the screen.
    pub(crate) fn has_same_sources(&self, other: &Self) -> bool {
        let get_source = |layout: &Self| layout.screen.map(|screen| screen.turn_index);
        self.tiles == other.tiles && get_source(self) == get_source(other)
    }
}
