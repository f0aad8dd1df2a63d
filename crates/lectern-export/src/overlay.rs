//! Describes the text, the pointer and the focus areas of a segment as ASS subtitles.
//!
//! libass draws them, and shapes the text of every script for which a font is installed.

use std::ops::Range;

use lectern_types::{Focus, MAX_COORDINATE, Point, Rectangle};

use crate::audio::SpeechTicks;
use crate::labels::{PADDING, lay_out_labels};
use crate::layout::{CANVAS, Picture, Region, STAGE, Tile};
use crate::plan::Segment;
use crate::seminar::TICK_MS;
use crate::turn::{Turn, TurnState};

/// Colors are alpha, blue, green and red, and match the console's.
const STYLES: &str = "\
[V4+ Styles]
Format: Name, Fontname, Fontsize, PrimaryColour, OutlineColour, BorderStyle, Outline, Shadow, Alignment, Encoding
Style: Text,sans-serif,32,&H00FAF6F3,&H00000000,1,0,0,7,-1
Style: Caption,sans-serif,26,&H00FAF6F3,&H5018120E,3,4,0,1,-1
Style: Notice,sans-serif,48,&H00FAF6F3,&H2018120E,3,20,0,5,-1
Style: Label,sans-serif,30,&H0018120E,&H003DC5FF,3,5,0,1,-1
Style: Avatar,sans-serif,32,&H002A201A,&H00000000,1,0,0,7,-1
Style: Speech,sans-serif,32,&HFF000000,&H008ECF3E,1,4,0,7,-1
Style: Focus,sans-serif,32,&HE03DC5FF,&H003DC5FF,1,4,0,7,-1
Style: Pointer,sans-serif,32,&H003D1FFF,&H00FFFFFF,1,3,0,7,-1
[Events]
Format: Layer, Start, End, Style, MarginL, MarginR, Text
";
/// A circle with a radius of 11 pixels, as four Bézier curves.
const POINTER_SHAPE: &str =
    "m 0 -11 b 6 -11 11 -6 11 0 b 11 6 6 11 0 11 b -6 11 -11 6 -11 0 b -11 -6 -6 -11 0 -11";
/// A speaker stays highlighted through a pause of this length.
const SPEECH_HOLD_MS: u64 = 600;
const TEXT_INSET: u32 = 10;
const MAX_TITLE_LENGTH: usize = 80;

/// The positions of text relative to its anchor, which ASS numbers like a numeric keypad.
mod alignment {
    pub const BOTTOM_LEFT: u8 = 1;
    pub const CENTER: u8 = 5;
    pub const TOP_LEFT: u8 = 7;
}

struct Script {
    text: String,
    range_ms: Range<u64>,
    /// libass draws higher layers on top, and each event has its own.
    event_count: usize,
}

/// Returns the subtitle file of `segment`, whose times count from its start.
pub(crate) fn format_overlay(
    segment: &Segment,
    title: &str,
    turns: &[Turn],
    speech_ticks: &SpeechTicks,
) -> String {
    let mut script = Script::new(segment.range_ms.clone());
    let layout = &segment.layout;
    let mut short_title: String = title.chars().take(MAX_TITLE_LENGTH).collect();
    if short_title.len() < title.len() {
        short_title.push('…');
    }
    script.add_text(
        &segment.range_ms,
        "Text",
        layout.title_region,
        alignment::TOP_LEFT,
        &short_title,
    );
    for tile in &layout.tiles {
        let has_screen = layout
            .screen
            .is_some_and(|screen| screen.turn_index == tile.turn_index);
        let has_peers = layout.tiles.len() > 1;
        script.add_tile(
            tile,
            &turns[tile.turn_index].speaker_name,
            has_screen && has_peers,
        );
        if has_peers {
            script.add_speech_highlights(tile, speech_ticks);
        }
    }
    if let Some(screen) = layout.screen {
        script.add_annotations(screen, &turns[screen.turn_index]);
    }
    if let Some(notice) = &segment.notice {
        let region = layout.screen.map_or(CANVAS, |_| STAGE);
        script.add_text(
            &segment.range_ms,
            "Notice",
            region,
            alignment::CENTER,
            notice,
        );
    }
    script.text
}

impl Script {
    fn new(range_ms: Range<u64>) -> Self {
        let Region { width, height, .. } = CANVAS;
        Self {
            text: format!(
                "[Script Info]\nScriptType: v4.00+\nPlayResX: {width}\nPlayResY: {height}\nWrapStyle: 1\n{STYLES}"
            ),
            range_ms,
            event_count: 0,
        }
    }

    fn add_tile(&mut self, tile: &Tile, speaker_name: &str, has_screen: bool) {
        let range_ms = self.range_ms.clone();
        let region = shrink_region(tile.region, TEXT_INSET);
        let status = match (tile.is_in_outage, has_screen) {
            (true, _) => " (no signal)",
            (false, true) => " (screen)",
            (false, false) => "",
        };
        let caption = format!("{speaker_name}{status}");
        if tile.camera.is_some() {
            self.add_text(
                &range_ms,
                "Caption",
                region,
                alignment::BOTTOM_LEFT,
                &caption,
            );
        } else {
            self.add_rectangle(&range_ms, "Avatar", tile.region);
            self.add_text(&range_ms, "Text", region, alignment::CENTER, &caption);
        }
    }

    fn add_speech_highlights(&mut self, tile: &Tile, speech_ticks: &SpeechTicks) {
        let first_ms = self.range_ms.start.saturating_sub(SPEECH_HOLD_MS);
        let times_ms: Vec<_> = (first_ms..self.range_ms.end)
            .step_by(TICK_MS as usize)
            .filter(|&time_ms| speech_ticks.contains(&(tile.turn_index, time_ms)))
            .collect();
        for run in times_ms.chunk_by(|first, second| second - first <= SPEECH_HOLD_MS) {
            self.add_rectangle(
                &(run[0]..run[run.len() - 1] + SPEECH_HOLD_MS),
                "Speech",
                tile.region,
            );
        }
    }

    /// Adds the focus areas and the pointer for as long as their scene is shown.
    fn add_annotations(&mut self, screen: Picture, turn: &Turn) {
        let select_focus = |state: &TurnState| {
            (state.scene == Some(state.focus.scene)).then(|| state.focus.clone())
        };
        for (range_ms, focus) in list_values(turn, &self.range_ms, select_focus) {
            self.add_focus(&range_ms, screen.region, &focus);
        }
        let select_pointer = |state: &TurnState| {
            state
                .pointer
                .filter(|pointer| state.scene == Some(pointer.scene))
        };
        for (range_ms, pointer) in list_values(turn, &self.range_ms, select_pointer) {
            let (x, y) = convert_point(screen.region, pointer.position);
            self.add_event(
                &range_ms,
                "Pointer",
                CANVAS,
                &format!(r"{{\pos({x},{y})\p1}}{POINTER_SHAPE}"),
            );
        }
    }

    fn add_focus(&mut self, range_ms: &Range<u64>, screen: Region, focus: &Focus) {
        let areas: Vec<_> = (focus.rectangles.iter())
            .map(|&rectangle| convert_rectangle(screen, rectangle))
            .collect();
        for &area in &areas {
            self.add_rectangle(range_ms, "Focus", area);
        }
        for label in lay_out_labels(&areas, &focus.labels) {
            let Region { x, y, .. } = shrink_region(label.region, PADDING);
            let lines = Vec::from_iter(label.lines.iter().map(|line| escape_text(line)));
            let text = format!(r"{{\an7\q2\pos({x},{y})}}{}", lines.join(r"\N"));
            self.add_event(range_ms, "Label", CANVAS, &text);
        }
    }

    fn add_rectangle(&mut self, range_ms: &Range<u64>, style: &str, region: Region) {
        let Region {
            x,
            y,
            width,
            height,
        } = region;
        let text = format!(r"{{\pos({x},{y})\p1}}m 0 0 l {width} 0 {width} {height} 0 {height}");
        self.add_event(range_ms, style, CANVAS, &text);
    }

    /// Adds `text`, wrapped to the width of `region` and clipped near its edges.
    fn add_text(
        &mut self,
        range_ms: &Range<u64>,
        style: &str,
        region: Region,
        alignment: u8,
        text: &str,
    ) {
        let (column, row) = (u32::from(alignment - 1) % 3, u32::from(alignment - 1) / 3);
        let (x, y) = (
            region.x + region.width * column / 2,
            region.y + region.height * (2 - row) / 2,
        );
        let (left, top) = (
            region.x.saturating_sub(TEXT_INSET),
            region.y.saturating_sub(TEXT_INSET),
        );
        let (right, bottom) = (
            region.x + region.width + TEXT_INSET,
            region.y + region.height + TEXT_INSET,
        );
        let tags = format!(r"{{\an{alignment}\pos({x},{y})\clip({left},{top},{right},{bottom})}}");
        self.add_event(range_ms, style, region, &(tags + &escape_text(text)));
    }

    fn add_event(&mut self, range_ms: &Range<u64>, style: &str, margins: Region, text: &str) {
        let [start, end] = [range_ms.start, range_ms.end].map(|time_ms| {
            let centiseconds = time_ms.saturating_sub(self.range_ms.start) / 10;
            format!(
                "0:{:02}:{:02}.{:02}",
                centiseconds / 6000,
                centiseconds / 100 % 60,
                centiseconds % 100
            )
        });
        let (left, right) = (
            margins.x,
            CANVAS.width.saturating_sub(margins.x + margins.width),
        );
        self.event_count += 1;
        let layer = self.event_count;
        self.text += &format!("Dialogue: {layer},{start},{end},{style},{left},{right},{text}\n");
    }
}

/// Returns each value that `select_value` has within `range_ms`, and for how long.
fn list_values<T: PartialEq>(
    turn: &Turn,
    range_ms: &Range<u64>,
    select_value: impl Fn(&TurnState) -> Option<T>,
) -> Vec<(Range<u64>, T)> {
    let states = turn.get_states_from(range_ms.start).iter();
    let mut changes: Vec<_> = states
        .take_while(|(time_ms, _)| *time_ms < range_ms.end)
        .map(|(time_ms, state)| (*time_ms, select_value(state)))
        .collect();
    changes.dedup_by(|later, earlier| later.1 == earlier.1);
    let end_times_ms: Vec<_> = changes
        .iter()
        .skip(1)
        .map(|change| change.0)
        .chain([range_ms.end])
        .collect();
    (changes.into_iter().zip(end_times_ms))
        .filter_map(|((start_ms, value), end_ms)| Some((start_ms..end_ms, value?)))
        .collect()
}

fn shrink_region(region: Region, inset: u32) -> Region {
    Region {
        x: region.x + inset,
        y: region.y + inset,
        width: region.width.saturating_sub(2 * inset),
        height: region.height.saturating_sub(2 * inset),
    }
}

fn convert_point(screen: Region, point: Point) -> (u32, u32) {
    let scale = |coordinate: u16, length| {
        u32::from(coordinate.min(MAX_COORDINATE)) * length / u32::from(MAX_COORDINATE)
    };
    (
        screen.x + scale(point.x, screen.width),
        screen.y + scale(point.y, screen.height),
    )
}

fn convert_rectangle(screen: Region, rectangle: Rectangle) -> Region {
    let (x, y) = convert_point(screen, rectangle.top_left);
    let (right, bottom) = convert_point(screen, rectangle.bottom_right);
    Region {
        x,
        y,
        width: right.saturating_sub(x),
        height: bottom.saturating_sub(y),
    }
}

/// Keeps a user's text from being read as tags, as an escape sequence or as another event.
fn escape_text(text: &str) -> String {
    // ASS cannot escape a backslash, but an invisible word joiner separates it from what follows.
    text.replace('\\', "\\\u{2060}")
        .replace('{', r"\{")
        .replace('}', r"\}")
        .replace(char::is_control, " ")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bounding box `[left, top, right, bottom]` of the label `index` of `focus`, as libass draws it.
    fn render_label(focus: &Focus, index: usize) -> [u32; 4] {
        let mut script = Script::new(0..1000);
        script.add_focus(&(0..1000), STAGE, focus);
        let (labels, others): (Vec<_>, Vec<_>) = script
            .text
            .lines()
            .partition(|line| line.contains(",Label,"));
        let header = others
            .into_iter()
            .filter(|line| !line.starts_with("Dialogue"));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(
            &file,
            Vec::from_iter(header.chain([labels[index]])).join("\n"),
        )
        .unwrap();
        let filter = format!(
            "color=black:s=1920x1080,ass={},format=gray",
            file.path().display()
        );
        let arguments = [
            "-v",
            "error",
            "-f",
            "lavfi",
            "-i",
            &filter,
            "-frames:v",
            "1",
            "-f",
            "rawvideo",
            "-",
        ];
        let pixels = std::process::Command::new("ffmpeg")
            .args(arguments)
            .output()
            .unwrap()
            .stdout;
        let positions = (0..).zip(pixels).filter(|&(_, value)| value > 100);
        positions.fold(
            [u32::MAX, u32::MAX, 0, 0],
            |[left, top, right, bottom], (offset, _)| {
                let (x, y) = (offset % CANVAS.width, offset / CANVAS.width);
                [left.min(x), top.min(y), right.max(x), bottom.max(y)]
            },
        )
    }

    #[test]
    fn labels_are_whole_and_clear_of_each_other() {
        let entries = [
            (400, 2000, "The first of two neighbors".into()),
            (650, 2000, "The second of two neighbors".into()),
            (3800, 1000, "W".repeat(100)),
            (0, 0, "A long label ".repeat(19)),
        ];
        let create_rectangle = |&(x, y, _): &(u16, u16, String)| Rectangle {
            top_left: Point { x, y },
            bottom_right: Point {
                x: x + 200,
                y: y + 400,
            },
        };
        let focus = Focus {
            rectangles: entries.iter().map(create_rectangle).collect(),
            labels: entries
                .iter()
                .map(|entry| entry.2.as_str().into())
                .collect(),
            ..Focus::default()
        };
        let boxes = [0, 1, 2, 3].map(|index| render_label(&focus, index));
        for (index, &[left, top, right, bottom]) in boxes.iter().enumerate() {
            assert!(
                0 < left
                    && left < right
                    && right < STAGE.width
                    && 0 < top
                    && bottom < STAGE.height - 1,
                "{boxes:?}"
            );
            let is_apart = |other: &[u32; 4]| {
                right < other[0] || other[2] < left || bottom < other[1] || other[3] < top
            };
            assert!(boxes[..index].iter().all(is_apart), "{boxes:?}");
        }
        assert!(
            boxes[2][3] - boxes[2][1] > 90,
            "the long word is not broken: {boxes:?}"
        );
    }
}
