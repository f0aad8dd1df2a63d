//! Finds the damaged images that poppler draws in part, or in wrong colors, without a message.

use std::collections::HashSet;

use hayro_interpret::hayro_syntax::Filter;
use hayro_interpret::hayro_syntax::content::ops::TypedInstruction;
use hayro_interpret::hayro_syntax::object::Stream;
use hayro_interpret::hayro_syntax::object::dict::keys::{MASK, SMASK};
use hayro_interpret::hayro_syntax::page::{Page, Resources};

use super::content::{find_drawn_stream, list_appearances, search_page, search_stream};
use super::is_intact;

const END_OF_IMAGE_MARKER: [u8; 2] = [0xff, 0xd9];

/// Returns whether an image, a mask, a form or a pattern that `page` draws is truncated or fails its checksum.
pub(super) fn has_damaged_image(page: &Page) -> bool {
    let (mut visited_objects, mut visited_forms) = (HashSet::new(), HashSet::new());
    let mut find_damage = |instruction: &TypedInstruction, resources: &Resources| {
        let has_damage = match instruction {
            TypedInstruction::InlineImage(image) => is_damaged(image.0),
            _ => find_drawn_stream(instruction, resources).is_some_and(|stream| {
                visited_objects.insert(stream.obj_id()) && is_damaged(&stream)
            }),
        };
        has_damage.then_some(())
    };
    search_page(page, &mut find_damage).is_some()
        || list_appearances(page).iter().any(|form| {
            is_damaged(form)
                || search_stream(form, page.resources(), &mut visited_forms, &mut find_damage)
                    .is_some()
        })
}

/// Checks `stream` and its masks.
fn is_damaged(stream: &Stream) -> bool {
    let masks = [SMASK, MASK].map(|key| stream.dict().get::<Stream>(key));
    (masks.iter().flatten()).any(|mask| !is_whole(mask)) || !is_whole(stream)
}

fn is_whole(stream: &Stream) -> bool {
    is_intact(stream) && !is_truncated_jpeg(stream)
}

/// The marker cannot occur in entropy-coded data, so it follows the last scan of a whole image.
fn is_truncated_jpeg(stream: &Stream) -> bool {
    let data = stream.raw_data();
    let mut markers = data.windows(2).rev();
    stream.filters().first() == Some(&Filter::DctDecode)
        && markers.find(|&bytes| bytes == END_OF_IMAGE_MARKER || bytes == [0xff, 0xda])
            != Some(&END_OF_IMAGE_MARKER)
}
