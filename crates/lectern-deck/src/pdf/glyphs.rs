//! Finds characters that their font lacks. poppler leaves them out, or draws a box, without a message.

use std::sync::{Arc, Mutex};

use hayro_interpret::font::{FontQuery, Glyph, GlyphId, GlyphRun, OutlineGlyph, StandardFont};
use hayro_interpret::hayro_cmap::{BfString, CidFamily};
use hayro_interpret::hayro_syntax::page::Page;
use hayro_interpret::kurbo::{Affine, BezPath};
use hayro_interpret::{
    BlendMode, ClipPath, Context, Device, DrawMode, DrawProps, Image, ImageDrawProps,
    InterpreterCache, InterpreterSettings, RectExt, SoftMask, interpret_page,
};

use super::fonts::InstalledFont;

/// A warning quotes at most this many characters.
const MAX_EXAMPLE_COUNT: usize = 5;

/// Describes the characters of `page` that have no glyph, if there are any.
pub(super) fn describe_missing_glyphs(page: &Page) -> Option<String> {
    let mut search = GlyphSearch::default();
    let substitutes = search.substitutes.clone();
    let settings = InterpreterSettings {
        font_resolver: Arc::new(move |query| {
            let (installed_font, standard_font) = find_substitute(query);
            substitutes.lock().ok()?.extend(installed_font.clone());
            Some(installed_font.map_or_else(
                || standard_font.get_font_data(),
                |font| (font.data.clone(), font.face_index),
            ))
        }),
        ..InterpreterSettings::default()
    };
    let (area, cache) = (
        page.intersected_crop_box().to_kurbo(),
        InterpreterCache::new(),
    );
    let mut context = Context::new(Affine::IDENTITY, area, &cache, page.xref(), settings);
    interpret_page(page, &mut context, &mut search);
    search
        .missing_characters
        .map(|characters| match &characters[..] {
            [] => "some characters are missing from their font".into(),
            _ => format!(
                "characters such as {:?} are missing from their font",
                String::from_iter(characters)
            ),
        })
}

/// Returns the installed font that poppler uses for `query`, and the most similar standard font.
fn find_substitute(query: &FontQuery) -> (Option<Arc<InstalledFont>>, StandardFont) {
    match query {
        // These two have no Unicode character map.
        &FontQuery::Standard(font @ (StandardFont::Symbol | StandardFont::ZapfDingBats)) => {
            (None, font)
        }
        &FontQuery::Standard(font) => (InstalledFont::find(font.postscript_name(), ""), font),
        FontQuery::Fallback(query) => {
            let collection = query.character_collection.as_ref();
            let language = match collection.map(|collection| &collection.family) {
                Some(CidFamily::AdobeJapan1) => "ja",
                Some(CidFamily::AdobeGB1) => "zh-cn",
                Some(CidFamily::AdobeCNS1) => "zh-tw",
                Some(CidFamily::AdobeKorea1) => "ko",
                _ => "",
            };
            let name = query.post_script_name.as_deref().unwrap_or_default();
            (
                InstalledFont::find(name, language),
                query.pick_standard_font(),
            )
        }
    }
}

/// A device that draws nothing.
#[derive(Default)]
struct GlyphSearch {
    substitutes: Arc<Mutex<Vec<Arc<InstalledFont>>>>,
    /// `Some` once a glyph is missing. It has the first of those characters that are known.
    missing_characters: Option<Vec<char>>,
}

impl GlyphSearch {
    fn check_glyph(&mut self, glyph: &OutlineGlyph) {
        let character = glyph.as_unicode().and_then(|text| match text {
            BfString::Char(character) => Some(character),
            BfString::String(text) => text.chars().next(),
        });
        let is_undefined = glyph.glyph_id() == GlyphId::NOTDEF;
        // Spaces, control characters and joiners are escaped, and need no glyph.
        let printable = character.filter(|character| {
            character.is_ascii_graphic()
                || !character.is_whitespace() && character.escape_debug().len() == 1
        });
        let is_missing = match printable {
            Some(character) => is_undefined || self.is_lacking_in_substitute(glyph, character),
            None if character.is_none() && glyph.char_code() > u32::from(b' ') => is_undefined,
            None => is_undefined && !glyph.outline().is_empty(),
        };
        if is_missing {
            let characters = self.missing_characters.get_or_insert_default();
            characters.extend(printable.filter(|character| !characters.contains(character)));
            characters.truncate(MAX_EXAMPLE_COUNT);
        }
    }

    /// The glyph ID of such a character in a composite font is that of another character.
    fn is_lacking_in_substitute(&self, glyph: &OutlineGlyph, character: char) -> bool {
        let is_glyph_font = |font: &InstalledFont| {
            (glyph.font_data()).is_some_and(|own| Arc::ptr_eq(&own.data, &font.data))
        };
        self.substitutes.lock().is_ok_and(|fonts| {
            (fonts.iter()).any(|font| !font.has_character(character) && is_glyph_font(font))
        })
    }
}

impl Device<'_> for GlyphSearch {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, '_>, _: DrawProps<'_>, mode: &DrawMode) {
        for glyph in run.glyphs() {
            if let Glyph::Outline(glyph) = &**glyph
                && !matches!(mode, DrawMode::Invisible)
            {
                self.check_glyph(glyph);
            }
        }
    }

    fn draw_path(&mut self, _: &BezPath, _: DrawProps<'_>, _: &DrawMode) {}
    fn draw_image(&mut self, _: Image<'_, '_>, _: ImageDrawProps<'_>) {}
    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
    fn push_transparency_group(
        &mut self,
        _: f32,
        _: Option<SoftMask<'_>>,
        _: BlendMode,
        _: bool,
        _: bool,
    ) {
    }
    fn pop_transparency_group(&mut self) {}
}
