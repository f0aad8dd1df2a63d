//! Finds the fonts that a page does not embed, and the installed ones that replace them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, PoisonError};

use hayro_interpret::font::FontData;
use hayro_interpret::hayro_syntax::content::ops::TypedInstruction;
use hayro_interpret::hayro_syntax::object::dict::keys::{
    BASE_FONT, CIDSYSTEMINFO, DESCENDANT_FONTS, FONT_DESC, FONT_FILE, FONT_FILE2, FONT_FILE3,
    ORDERING, TO_UNICODE, TYPE3,
};
use hayro_interpret::hayro_syntax::object::{self, Array, Dict, Name};
use hayro_interpret::hayro_syntax::page::Page;

use super::content::{has_subtype, search_page};

/// The families that every PDF viewer supplies, as [`get_family`] writes them.
const STANDARD_FAMILIES: [&str; 8] = [
    "arial",
    "courier",
    "couriernew",
    "helvetica",
    "symbol",
    "times",
    "timesnewroman",
    "zapfdingbats",
];
/// The character collections for which any font of the language is a faithful substitute.
const CJK_ORDERINGS: [&[u8]; 4] = [b"CNS1", b"GB1", b"Japan1", b"Korea1"];

/// The installed font that fontconfig, and so poppler, selects for a name.
pub(super) struct InstalledFont {
    pub data: FontData,
    pub face_index: u32,
    post_script_name: String,
    code_points: Vec<RangeInclusive<u32>>,
}

impl InstalledFont {
    /// `language` is a tag such as `ja`, or empty.
    pub fn find(name: &str, language: &str) -> Option<Arc<Self>> {
        static CACHE: Mutex<BTreeMap<String, Option<Arc<InstalledFont>>>> =
            Mutex::new(BTreeMap::new());
        let mut cache = CACHE.lock().unwrap_or_else(PoisonError::into_inner);
        let entry = cache.entry(format!("{}:lang={language}", get_family(name)));
        (entry.or_insert_with_key(|pattern| Self::load(pattern).map(Arc::new))).clone()
    }

    fn load(pattern: &str) -> Option<Self> {
        let format = "--format=%{file}\n%{index}\n%{postscriptname}\n%{charset}";
        let mut command = Command::new("fc-match");
        let output = command
            .args([format, pattern])
            .stdin(Stdio::null())
            .output();
        let text = String::from_utf8(output.ok()?.stdout).ok()?;
        let [path, face_index, name, ranges] = Vec::from_iter(text.lines()).try_into().ok()?;
        let parse_range = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            Some(u32::from_str_radix(first, 16).ok()?..=u32::from_str_radix(last, 16).ok()?)
        };
        Some(Self {
            data: Arc::new(std::fs::read(path).ok()?),
            face_index: face_index.parse().ok()?,
            post_script_name: name.into(),
            code_points: ranges.split(' ').filter_map(parse_range).collect(),
        })
    }

    pub fn has_character(&self, character: char) -> bool {
        (self.code_points.iter()).any(|range| range.contains(&character.into()))
    }
}

/// Reduces a name such as `ABCDEF+TimesNewRomanPS-BoldMT` to `timesnewroman`.
fn get_family(name: &str) -> String {
    let name = name.split_once('+').map_or(name, |(_, name)| name);
    let mut family = name.split(['-', ',']).next().unwrap_or(name).to_lowercase();
    family.retain(char::is_alphanumeric);
    let suffixes = ["mt", "italic", "oblique", "bold", "ps"].into_iter();
    suffixes.fold(&*family, str::trim_end_matches).into()
}

/// Returns the name of a font that `page` selects and does not embed, unless a standard or installed
/// font of its family can draw its text.
pub(super) fn find_missing_font(page: &Page) -> Option<String> {
    search_page(page, |instruction, resources| match instruction {
        TypedInstruction::TextFont(font) => get_name_if_missing(resources.get_font(font.0)?),
        _ => None,
    })
}

fn get_name_if_missing(font: Dict) -> Option<String> {
    let name = font.get::<Name>(BASE_FONT)?;
    let name = String::from_utf8_lossy(&name).into_owned();
    let is_mapped = font.contains_key(TO_UNICODE) || !font.contains_key(DESCENDANT_FONTS);
    let descendants = font.get::<Array>(DESCENDANT_FONTS);
    let font = (descendants.and_then(|fonts| fonts.iter::<Dict>().next())).unwrap_or(font);
    let descriptor: Dict = font.get(FONT_DESC).unwrap_or_default();
    let collection: Dict = font.get(CIDSYSTEMINFO).unwrap_or_default();
    let ordering = collection.get::<object::String>(ORDERING);
    let family = get_family(&name);
    let is_available = has_subtype(&font, TYPE3)
        || ([FONT_FILE, FONT_FILE2, FONT_FILE3].into_iter())
            .any(|key| descriptor.contains_key(key))
        || ordering.is_some_and(|ordering| CJK_ORDERINGS.contains(&ordering.as_bytes()))
        // Without a map to characters, the glyph numbers of a composite font fit only its own file.
        || is_mapped && (STANDARD_FAMILIES.contains(&&*family)
        || InstalledFont::find(&name, "")
            .is_some_and(|installed| get_family(&installed.post_script_name) == family));
    (!is_available).then_some(name)
}
