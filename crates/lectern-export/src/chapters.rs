//! Finds the slides: from the recorded scenes, or from the pixels if a screen marks none.

use lectern_types::SceneId;
use serde::{Deserialize, Serialize};

use crate::plan::Segment;
use crate::seminar::{Seminar, TICK_MS};
use crate::turn::Turn;
use crate::video::{FRAMES_PER_SECOND, THUMBNAIL_SIZE};

/// Two thumbnails differ if this many pixels differ by more than `MAX_LUMA_NOISE`: a short line.
const MIN_CHANGED_PIXEL_COUNT: usize = 30;
const MAX_LUMA_NOISE: u8 = 20;
/// A slide that is shown for less, as while paging through a deck, gets no chapter.
const MIN_SLIDE_MS: u64 = 700;

/// One slide of a video.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chapter {
    /// The position in the video.
    pub start_ms: u64,
    /// Such as `Slide 3`. The number is that of the page in its deck, and otherwise counts the slides.
    pub title: String,
}

struct Slide {
    /// The time from the start of the seminar.
    start_ms: u64,
    /// The speaker and the page number, if it is a deck's page.
    page: Option<(String, u32)>,
}

/// Collects the slides.
#[derive(Default)]
pub(crate) struct SlideFinder {
    slides: Vec<Slide>,
    /// The start of the turn whose screen the previous segment showed.
    previous_turn_ms: Option<u64>,
    /// The scene at the end of the previous segment.
    previous_scene: Option<SceneId>,
    /// The thumbnail of the current slide, once it has been still.
    slide: Option<Vec<u8>>,
    /// The newest thumbnail that differs from its predecessor, and its time.
    candidate: Option<(u64, Vec<u8>)>,
}

impl SlideFinder {
    /// Handles the next segment. `thumbnails` is empty if its screen marks its scenes.
    pub(crate) fn add_segment(&mut self, segment: &Segment, turns: &[Turn], thumbnails: &[u8]) {
        let turn = segment
            .layout
            .screen
            .map(|screen| &turns[screen.turn_index]);
        let previous_turn_ms = std::mem::replace(
            &mut self.previous_turn_ms,
            turn.map(|turn| turn.first_start_ms),
        );
        let Some(turn) = turn else {
            return;
        };
        let is_new_turn = previous_turn_ms != self.previous_turn_ms;
        // A scene can change between two files of a turn, or in a part of a file that no segment shows.
        let [first_scene, last_scene] = [segment.range_ms.start, segment.range_ms.end]
            .map(|time_ms| turn.find_scene(time_ms.saturating_sub(1)));
        let scenes = std::mem::replace(&mut self.previous_scene, last_scene).zip(first_scene);
        if is_new_turn || scenes.is_some_and(|(previous, first)| previous != first) {
            self.add_slide(segment.range_ms.start, turn);
        }
        // A turn's next file may mark no scene, and must not be compared with an older slide.
        if is_new_turn || thumbnails.is_empty() {
            (self.slide, self.candidate) = (None, None);
        }
        for time_ms in turn.list_scene_changes_ms(&segment.range_ms) {
            self.add_slide(time_ms, turn);
        }
        let times_ms = segment.range_ms.clone().step_by(TICK_MS as usize);
        for (time_ms, thumbnail) in
            times_ms.zip(thumbnails.chunks(THUMBNAIL_SIZE.0 * THUMBNAIL_SIZE.1))
        {
            self.add_thumbnail(time_ms, thumbnail, turn);
        }
    }

    /// A slide is a picture that stays still and differs from the previous slide.
    fn add_thumbnail(&mut self, time_ms: u64, thumbnail: &[u8], turn: &Turn) {
        let still_since_ms = match &self.candidate {
            Some((start_ms, candidate)) if !has_changed(candidate, thumbnail) => *start_ms,
            _ => self.candidate.insert((time_ms, thumbnail.into())).0,
        };
        if time_ms - still_since_ms >= MIN_SLIDE_MS - TICK_MS
            && let Some(previous) = self.slide.replace(thumbnail.into())
            && has_changed(&previous, thumbnail)
        {
            self.add_slide(still_since_ms, turn);
        }
    }

    fn add_slide(&mut self, start_ms: u64, turn: &Turn) {
        let page = (turn.find_page(start_ms)).map(|number| (turn.speaker_name.clone(), number));
        (self.slides).pop_if(|previous| start_ms < previous.start_ms + MIN_SLIDE_MS);
        // A presenter who restarts shows the same page in a new turn.
        if page.is_none()
            || self
                .slides
                .last()
                .is_none_or(|previous| previous.page != page)
        {
            self.slides.push(Slide { start_ms, page });
        }
    }

    pub(crate) fn list_chapters(&self, seminar: &Seminar) -> Vec<Chapter> {
        // The next frame shows the new slide, so a jump to a chapter never shows the old one.
        const FRAME_MS: u64 = 1000_u64.div_ceil(FRAMES_PER_SECOND);
        let mut chapters: Vec<_> = (1..)
            .zip(&self.slides)
            .map(|(count, slide)| {
                let number = slide.page.as_ref().map_or(count, |(_, number)| *number);
                (
                    seminar.convert_to_video_ms(slide.start_ms) + FRAME_MS,
                    format!("Slide {number}"),
                )
            })
            .collect();
        match chapters.first_mut() {
            Some((start_ms, _)) if *start_ms < MIN_SLIDE_MS => *start_ms = 0,
            Some(_) => chapters.insert(0, (0, "Start".into())),
            None => {}
        }
        let video_ms = seminar.convert_to_video_ms(seminar.duration_ms);
        (chapters.into_iter())
            .filter(|(start_ms, _)| *start_ms < video_ms)
            .map(|(start_ms, title)| Chapter { start_ms, title })
            .collect()
    }
}

/// Returns the title, the date and `chapters` in ffmpeg's metadata format.
pub(crate) fn format_metadata(seminar: &Seminar, chapters: &[Chapter]) -> String {
    let mut text = format!(
        ";FFMETADATA1\ntitle={}\nartist={}\ncreation_time={}\n",
        escape_value(&seminar.title),
        escape_value(&seminar.list_speakers().join(", ")),
        humantime::format_rfc3339_seconds(seminar.start_time),
    );
    let video_ms = seminar.convert_to_video_ms(seminar.duration_ms);
    for (index, Chapter { start_ms, title }) in chapters.iter().enumerate() {
        let end_ms = chapters
            .get(index + 1)
            .map_or(video_ms, |next| next.start_ms);
        text +=
            &format!("[CHAPTER]\nTIMEBASE=1/1000\nSTART={start_ms}\nEND={end_ms}\ntitle={title}\n");
    }
    text
}

fn has_changed(first: &[u8], second: &[u8]) -> bool {
    let changes = first
        .iter()
        .zip(second)
        .filter(|(first, second)| first.abs_diff(**second) > MAX_LUMA_NOISE);
    changes.count() >= MIN_CHANGED_PIXEL_COUNT
}

fn escape_value(text: &str) -> String {
    let text = text.replace(char::is_control, " ");
    let escaped = ['\\', '=', ';', '#'].iter().fold(text, |text, &character| {
        text.replace(character, &format!("\\{character}"))
    });
    // ffmpeg joins the next line to one that ends with a backslash, even an escaped one.
    if escaped.ends_with('\\') {
        escaped + " "
    } else {
        escaped
    }
}
