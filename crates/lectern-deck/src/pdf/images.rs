//! Finds the damaged images that poppler draws in part, or in wrong colors, without a message.

use std::collections::HashSet;

use hayro_interpret::hayro_syntax::Filter;
use hayro_interpret::hayro_syntax::content::ops::TypedInstruction;
use hayro_interpret::hayro_syntax::object::Stream;
use hayro_interpret::hayro_syntax::object::dict::keys::{MASK, SMASK};
use hayro_interpret::hayro_syntax::page::Page;

use super::content::search_page;
use super::is_intact;

const END_OF_IMAGE_MARKER: [u8; 2] = [0xff, 0xd9];

/// Returns whether an image, its mask or a form that `page` draws is truncated or fails its checksum.
pub(super) fn has_damaged_image(page: &Page) -> bool {
    let mut visited_objects = HashSet::new();
    let damage = search_page(page, |instruction, resources| {
        let TypedInstruction::XObject(object) = instruction else {
            return None;
        };
        let stream = (resources.get_x_object(object.0))
            .filter(|stream| visited_objects.insert(stream.obj_id()))?;
        let masks = [SMASK, MASK].map(|key| stream.dict().get::<Stream>(key));
        (masks.iter().flatten().chain([&stream]))
            .any(|stream| !is_intact(stream) || is_truncated_jpeg(stream))
            .then_some(())
    });
    damage.is_some()
}

/// The marker cannot occur in entropy-coded data, so it follows the last scan of a whole image.
fn is_truncated_jpeg(stream: &Stream) -> bool {
    let data = stream.raw_data();
    let mut markers = data.windows(2).rev();
    stream.filters().first() == Some(&Filter::DctDecode)
        && markers.find(|&bytes| bytes == END_OF_IMAGE_MARKER || bytes == [0xff, 0xda])
            != Some(&END_OF_IMAGE_MARKER)
}
