//! Substitutes for the fonts that a PDF names but does not embed.

use std::sync::{Arc, LazyLock, OnceLock};

use fontdb::{Database, FaceInfo, Family, Query, Weight};
use hayro::hayro_interpret::font::{FallbackFontQuery, FontData, FontQuery};
use hayro::hayro_interpret::hayro_cmap::CidFamily;

/// Installed families that cover Chinese, Japanese and Korean in one face, in order of preference.
const GENERAL_CJK_FAMILIES: [&str; 3] = [
    "WenQuanYi Zen Hei",
    "WenQuanYi Micro Hei",
    "Droid Sans Fallback",
];

static INSTALLED_FONTS: LazyLock<Database> = LazyLock::new(|| {
    let mut database = Database::new();
    database.load_system_fonts();
    database
});

/// Returns the installed font of that name, an installed font for its script, or the most similar
/// of the 14 standard fonts. Sets `warning` if the result lacks the script.
pub(crate) fn resolve_font(query: &FontQuery, warning: &OnceLock<String>) -> (FontData, u32) {
    let query = match query {
        FontQuery::Standard(font) => return font.get_font_data(),
        FontQuery::Fallback(query) => query,
    };
    let region = find_cjk_region(query);
    let face = find_named_face(query).or_else(|| find_cjk_face(query, region?));
    let font = face.and_then(|face| {
        INSTALLED_FONTS.with_face_data(face.id, |data, index| {
            (Arc::new(data.to_vec()) as FontData, index)
        })
    });
    font.unwrap_or_else(|| {
        if region.is_some() {
            _ = warning.set(
                "Chinese, Japanese or Korean text is missing; embed the fonts in the PDF, or install fonts-noto-cjk on the station".into(),
            );
        }
        query.pick_standard_font().get_font_data()
    })
}

fn find_named_face(query: &FallbackFontQuery) -> Option<&'static FaceInfo> {
    let name = query.post_script_name.as_ref()?;
    INSTALLED_FONTS
        .faces()
        .find(|face| face.post_script_name == *name)
}

/// Returns the suffix of the Noto family for the font's character collection.
fn find_cjk_region(query: &FallbackFontQuery) -> Option<&'static str> {
    match query.character_collection.as_ref()?.family {
        CidFamily::AdobeJapan1 => Some("JP"),
        CidFamily::AdobeGB1 => Some("SC"),
        CidFamily::AdobeCNS1 => Some("TC"),
        CidFamily::AdobeKorea1 => Some("KR"),
        _ => None,
    }
}

fn find_cjk_face(query: &FallbackFontQuery, region: &str) -> Option<&'static FaceInfo> {
    let style = if query.is_serif { "Serif" } else { "Sans" };
    let noto_names = [style, "Sans"].map(|style| format!("Noto {style} CJK {region}"));
    let names = noto_names
        .iter()
        .map(String::as_str)
        .chain(GENERAL_CJK_FAMILIES);
    INSTALLED_FONTS.face(INSTALLED_FONTS.query(&Query {
        families: &names.map(Family::Name).collect::<Vec<_>>(),
        weight: if query.is_bold {
            Weight::BOLD
        } else {
            Weight::NORMAL
        },
        ..Query::default()
    })?)
}
