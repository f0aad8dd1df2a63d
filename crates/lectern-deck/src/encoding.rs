//! Encodes a page as a sharp keyframe, and a large page also as a preview.

use lectern_codec::{Picture, encode_largest_keyframe, encode_sharp_keyframe};
use lectern_types::EncodedPage;

/// A larger page gets a preview for the stations that lack it. Sizes are in seconds at the screen rate.
const MAX_UNPREVIEWED_PAGE_S: f64 = 0.192;
/// A preview may have this size, or [`PREVIEW_FRACTION`] of its page's if that is more.
const PREVIEW_S: f64 = 0.128;
const PREVIEW_FRACTION: f64 = 1.0 / 3.0;

/// Encodes `picture` for a slot whose screen rate is `screen_kbps`. The result is deterministic.
pub fn encode_page(picture: &Picture, screen_kbps: u32) -> EncodedPage {
    let data = encode_sharp_keyframe(&mut Default::default(), picture, screen_kbps).data;
    let size_s = data.len() as f64 / (125.0 * f64::from(screen_kbps));
    let preview = (size_s > MAX_UNPREVIEWED_PAGE_S).then(|| {
        let preview_s = PREVIEW_S.max(PREVIEW_FRACTION * size_s);
        encode_largest_keyframe(picture, preview_s, screen_kbps)
            .data
            .into()
    });
    EncodedPage {
        data: data.into(),
        preview,
    }
}
