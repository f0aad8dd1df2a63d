//! Decks that the real renderer and encoder prepare once per process.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use lectern_codec::Picture;
use lectern_deck::{Document, encode_page};
use lectern_generator::{PsnrMeter, resolve_deck_path};
use lectern_trace::Psnr;
use lectern_trace::scenario::ScreenSettings;
use lectern_types::EncodedPage;
use rayon::prelude::*;

use crate::cache::EncodingCache;

pub(super) struct PreparedPage {
    pub content_id: String,
    /// Kept only for a live deck.
    pub picture: Option<Arc<Picture>>,
    /// Empty for a live deck.
    pub encoded: EncodedPage,
    /// The PSNR of each of its frames, the preview first.
    pub psnrs: Vec<Psnr>,
}

/// Returns the pages of the deck at `path`, preparing them if this process has not done so yet.
pub(super) fn load_pages(
    path: &Path,
    settings: &ScreenSettings,
    screen_kbps: u32,
) -> Result<Arc<Vec<PreparedPage>>> {
    static CACHE: EncodingCache<(ScreenSettings, u32), Vec<PreparedPage>> = EncodingCache::new();

    let key = (settings.clone(), screen_kbps * u32::from(!settings.is_live));
    CACHE.get_or_encode(&key, || {
        let path = resolve_deck_path(path)?;
        let document = Document::open(&path).with_context(|| path.display().to_string())?;
        let indices = (0..document.get_page_count()).into_par_iter();
        let pages = indices.map(|index| {
            let rendered = Document::open(&path)?.render_page(index, settings.size)?;
            prepare_page(rendered.content_id, rendered.picture, settings, screen_kbps)
        });
        pages.collect()
    })
}

fn prepare_page(
    content_id: String,
    picture: Picture,
    settings: &ScreenSettings,
    screen_kbps: u32,
) -> Result<PreparedPage> {
    let mut page = PreparedPage {
        content_id,
        picture: None,
        encoded: EncodedPage {
            data: Default::default(),
            preview: None,
        },
        psnrs: Vec::new(),
    };
    if settings.is_live {
        page.picture = Some(Arc::new(picture));
        return Ok(page);
    }
    page.encoded = encode_page(&picture, screen_kbps);
    for data in page.encoded.preview.iter().chain([&page.encoded.data]) {
        page.psnrs
            .push(PsnrMeter::new()?.measure_frame(data, &picture)?);
    }
    Ok(page)
}
