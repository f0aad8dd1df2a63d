//! Wraps the labels of focus areas, and positions them on the stage and clear of each other.
//!
//! The console does the same in `stage/label-layout.js`, with the sizes that its browser measures.

use crate::layout::{Region, STAGE};

const LINE_HEIGHT: u32 = 30;
const MAX_TEXT_WIDTH: u32 = 680;
/// Between the text and the edge of its label, of which the colored box fills half.
pub(crate) const PADDING: u32 = 10;
/// Covering a label hides more than covering as much of an area.
const LABEL_OVERLAP_WEIGHT: u64 = 100;
/// How many label heights a label may move away from its area.
const MAX_ROW_COUNT: i64 = 4;

pub(crate) struct Label {
    pub lines: Vec<String>,
    /// Includes [`PADDING`].
    pub region: Region,
}

/// Returns the label of each area that has a text. Each takes the first candidate position that
/// covers the least of the earlier labels and of the areas.
pub(crate) fn lay_out_labels(areas: &[Region], texts: &[impl AsRef<str>]) -> Vec<Label> {
    let mut labels: Vec<Label> = Vec::new();
    for (&area, text) in areas.iter().zip(texts) {
        let lines = wrap_text(text.as_ref());
        let Some(text_width) = lines.iter().map(|line| estimate_width(line)).max() else {
            continue;
        };
        let size = [text_width, LINE_HEIGHT * lines.len() as u32].map(|side| side + 2 * PADDING);
        let get_cost = |&region: &Region| {
            let label_overlaps = labels
                .iter()
                .map(|label| measure_overlap(region, label.region));
            let area_overlaps = areas.iter().map(|&area| measure_overlap(region, area));
            LABEL_OVERLAP_WEIGHT * label_overlaps.sum::<u64>() + area_overlaps.sum::<u64>()
        };
        let region = list_candidates(area, size).min_by_key(get_cost);
        labels.extend(region.map(|region| Label { lines, region }));
    }
    labels
}

/// Lists the regions for a label, best first: above, below and beside `area`, and then in further rows.
fn list_candidates(area: Region, [width, height]: [u32; 2]) -> impl Iterator<Item = Region> {
    let [left, top, right, bottom] =
        [area.x, area.y, area.x + area.width, area.y + area.height].map(i64::from);
    let (signed_width, signed_height) = (i64::from(width), i64::from(height));
    let list_row = move |index: i64| {
        [
            top - (index + 1) * signed_height,
            bottom + index * signed_height,
        ]
        .into_iter()
        .flat_map(move |y| [(left, y), (right - signed_width, y)])
    };
    list_row(0)
        .chain([(right, top), (left - signed_width, top)])
        .chain((1..MAX_ROW_COUNT).flat_map(list_row))
        .map(move |(x, y)| Region {
            x: x.min(i64::from(STAGE.width) - signed_width).max(0) as u32,
            y: y.min(i64::from(STAGE.height) - signed_height).max(0) as u32,
            width,
            height,
        })
}

fn measure_overlap(first: Region, second: Region) -> u64 {
    let width = (first.x + first.width)
        .min(second.x + second.width)
        .saturating_sub(first.x.max(second.x));
    let height = (first.y + first.height)
        .min(second.y + second.height)
        .saturating_sub(first.y.max(second.y));
    u64::from(width) * u64::from(height)
}

/// Breaks `text` at spaces, and within a word that fills a line, which libass would not break.
fn wrap_text(text: &str) -> Vec<String> {
    let mut lines: Vec<String> = Vec::new();
    for word in text.split_whitespace() {
        match lines.last_mut() {
            Some(line) if estimate_width(&format!("{line} {word}")) <= MAX_TEXT_WIDTH => {
                line.push(' ')
            }
            _ => lines.push(String::new()),
        }
        for character in word.chars() {
            match lines.last_mut() {
                Some(line) if estimate_width(&format!("{line}{character}")) <= MAX_TEXT_WIDTH => {
                    line.push(character)
                }
                _ => lines.push(character.into()),
            }
        }
    }
    lines
}

/// Returns an upper estimate in pixels, for DejaVu Sans and narrower fonts.
fn estimate_width(text: &str) -> u32 {
    let get_width = |character| match character {
        ' ' | 'f' | 'i' | 'j' | 'l' | 'r' | 't' | '.' | ',' | ':' | ';' | '\'' => 11,
        'm' | 'w' | 'M' | 'W' => 26,
        'a'..='z' | '0'..='9' => 17,
        'A'..='Z' => 21,
        _ => 28,
    };
    text.chars().map(get_width).sum()
}
