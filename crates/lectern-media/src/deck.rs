//! The encrypted pages of a station's own deck. They outlast its grants.

use std::collections::BTreeMap;

use bytes::Bytes;
use lectern_types::{EncodedPage, InputFrame, LocalTime, PagePosition};
use lectern_wire::media::{MAX_PAGE_COUNT, ObjectId, PageKey, PageTurn, Rendition};

use crate::{FrameError, MAX_FRAME_BYTES};

/// The most memory for all the pages that a station has received. Of 64 MiB it leaves 16 for the
/// pages that were shown, and 4 for the allocator and the copies that decoding and decryption make.
pub const MAX_PAGE_CACHE_BYTES: usize = 44 << 20;
/// Pages are sent ahead until they reach this size, so that they fit a receiver's cache.
const MAX_WINDOW_BYTES: usize = 38 << 20;
/// The most pages that are sent ahead. It bounds the work of a page turn.
const MAX_WINDOW_PAGE_COUNT: usize = 1000;
/// Pages that are kept beyond the window, so that going back and forth encodes none again.
const SPARE_PAGE_COUNT: usize = 4;
/// A page before the current one is as urgent as one this many times as far after it.
const BACKWARD_WEIGHT: usize = 2;

/// One keyframe of a page as it is sent.
#[derive(Debug)]
pub(crate) struct EncryptedFrame {
    pub rendition: Rendition,
    pub object: Bytes,
}

#[derive(Debug)]
pub(crate) struct EncryptedPage {
    pub preview: Option<EncryptedFrame>,
    pub full: EncryptedFrame,
}

impl EncryptedPage {
    /// Iterates over the frames, the smaller first.
    pub fn iter_frames(&self) -> impl Iterator<Item = &EncryptedFrame> {
        self.preview.iter().chain([&self.full])
    }

    /// Returns the object that gives a station a picture soonest.
    pub fn get_smallest_id(&self) -> ObjectId {
        let frame = self.preview.as_ref().unwrap_or(&self.full);
        frame.rendition.object_id
    }
}

/// A position in a deck, and the pages in a bounded *window* around it.
#[derive(Debug, Default)]
pub struct Deck {
    position: PagePosition,
    /// The deck ID with which this deck started. Each encoding of its pages has a higher one.
    first_deck_id: u32,
    pages: BTreeMap<usize, EncryptedPage>,
    /// A resumed grant continues it, because receivers still cache the objects before it.
    pub next_object_id: u32,
}

impl Deck {
    /// Replaces the deck by one of `page_count` pages, none of them added yet, at its first page.
    pub fn reset(&mut self, page_count: usize) {
        self.pages.clear();
        self.first_deck_id = self.next_object_id;
        self.position = PagePosition {
            deck_id: self.next_object_id,
            page_index: 0,
            page_count: page_count.min(MAX_PAGE_COUNT),
        };
    }

    /// Removes the pages, so that other encodings of the same pictures can be added.
    pub fn discard_pages(&mut self) {
        self.pages.clear();
        self.position.deck_id = self.next_object_id;
    }

    /// Returns whether `position` is the current page, in any of its encodings.
    pub(crate) fn is_current_page(&self, position: PagePosition) -> bool {
        position.deck_id >= self.first_deck_id && position.page_index == self.position.page_index
    }

    /// Returns whether the page can be shown.
    pub fn has_page(&self, page_index: usize) -> bool {
        self.pages.contains_key(&page_index)
    }

    /// Returns the most urgent page that the window has room for and lacks.
    pub fn find_missing_page(&self) -> Option<usize> {
        self.iter_window().find(|&index| !self.has_page(index))
    }

    /// Encrypts a page under keys from `generate_key`, which must be secret and unpredictable.
    /// A page that the deck has already is kept.
    pub fn add_page(
        &mut self,
        page_index: usize,
        page: &EncodedPage,
        mut generate_key: impl FnMut() -> [u8; 32],
    ) -> Result<(), FrameError> {
        if page_index >= self.position.page_count {
            return Err(FrameError::MissingPage(page_index));
        }
        for data in page.preview.iter().chain([&page.data]) {
            FrameError::check_length(data, MAX_FRAME_BYTES)?;
        }
        self.remove_distant_pages();
        let mut encrypt_frame = |data: &Bytes| {
            let (object_id, key) = (ObjectId(self.next_object_id), PageKey(generate_key()));
            self.next_object_id += 1;
            EncryptedFrame {
                rendition: Rendition { object_id, key },
                object: key.encrypt_page(data).into(),
            }
        };
        self.pages
            .entry(page_index)
            .or_insert_with(|| EncryptedPage {
                preview: page.preview.as_ref().map(&mut encrypt_frame),
                full: encrypt_frame(&page.data),
            });
        Ok(())
    }

    /// Moves to a page that has been added.
    pub fn select_page(&mut self, page_index: usize) -> Result<(), FrameError> {
        if !self.has_page(page_index) {
            return Err(FrameError::MissingPage(page_index));
        }
        self.position.page_index = page_index;
        Ok(())
    }

    /// Returns the frames that receivers output for the current page, the preview first.
    pub(crate) fn build_frames(
        &self,
        capture_time: LocalTime,
        rtp_timestamp: u32,
    ) -> Vec<InputFrame> {
        let frames = self.get_page(0).into_iter();
        let frames = frames.flat_map(|page| page.iter_frames().map(move |frame| (page, frame)));
        let build_frame = |(page, frame): (&EncryptedPage, &EncryptedFrame)| {
            let is_preview = frame.rendition != page.full.rendition;
            Some(InputFrame {
                capture_time,
                rtp_timestamp: rtp_timestamp.wrapping_sub(is_preview.into()),
                data: frame.rendition.key.decrypt_page(&frame.object)?.into(),
                ..InputFrame::default()
            })
        };
        frames.filter_map(build_frame).collect()
    }

    pub(crate) fn get_position(&self) -> PagePosition {
        self.position
    }

    /// Returns the message that reveals the current page.
    pub(crate) fn build_turn(&self) -> Result<PageTurn, FrameError> {
        let page = self.get_page(0);
        let page = page.ok_or(FrameError::MissingPage(self.position.page_index))?;
        Ok(PageTurn {
            position: self.position,
            full: page.full.rendition,
            preview: page.preview.as_ref().map(|frame| frame.rendition),
        })
    }

    /// Returns the page at `offset` from the current one, if it has been added. The first page
    /// follows the last, because a deck that advances by itself loops.
    pub(crate) fn get_page(&self, offset: isize) -> Option<&EncryptedPage> {
        let index = self.position.page_index.checked_add_signed(offset)?;
        self.pages
            .get(&index.checked_rem(self.position.page_count)?)
    }

    /// Iterates over the objects of all pages: the smallest frames and then the others, each
    /// most urgent first.
    pub(crate) fn iter_objects(&self) -> impl Iterator<Item = (ObjectId, &Bytes)> {
        let mut frames = Vec::new();
        for (&index, page) in &self.pages {
            let sizes = page.iter_frames().enumerate();
            frames.extend(
                sizes.map(|(size_rank, frame)| ((size_rank, self.get_distance(index)), frame)),
            );
        }
        frames.sort_by_key(|&(rank, _)| rank);
        let frames = frames.into_iter();
        frames.map(|(_, frame)| (frame.rendition.object_id, &frame.object))
    }

    /// Orders the pages by urgency: the current one, the next, the previous, the second next, ...
    fn get_distance(&self, page_index: usize) -> (usize, bool) {
        let is_ahead = page_index >= self.position.page_index;
        let weight = if is_ahead { 1 } else { BACKWARD_WEIGHT };
        let distance = page_index.abs_diff(self.position.page_index);
        (distance * weight, is_ahead)
    }

    /// Iterates over the page indices of the window, most urgent first.
    fn iter_window(&self) -> impl Iterator<Item = usize> {
        let current = self.position.page_index;
        let end = (current + MAX_WINDOW_PAGE_COUNT).min(self.position.page_count);
        let mut indices = Vec::from_iter(current.saturating_sub(MAX_WINDOW_PAGE_COUNT)..end);
        indices.sort_by_key(|&index| self.get_distance(index));
        let mut byte_count = 0;
        let indices = indices.into_iter().take(MAX_WINDOW_PAGE_COUNT);
        indices.take_while(move |index| {
            let has_room = byte_count < MAX_WINDOW_BYTES;
            let page = self.pages.get(index).into_iter();
            let frames = page.flat_map(EncryptedPage::iter_frames);
            byte_count += frames.map(|frame| frame.object.len()).sum::<usize>();
            has_room
        })
    }

    fn remove_distant_pages(&mut self) {
        let window_end = self
            .iter_window()
            .last()
            .map(|last| self.get_distance(last));
        let mut distant = Vec::from_iter(self.pages.keys().copied());
        distant.retain(|&index| Some(self.get_distance(index)) > window_end);
        distant.sort_by_key(|&index| self.get_distance(index));
        for index in distant.iter().skip(SPARE_PAGE_COUNT) {
            self.pages.remove(index);
        }
    }
}
