//! Finds the damaged images that poppler draws in part, or in wrong colors, without a message.

use hayro_interpret::hayro_syntax::Filter;
use hayro_interpret::hayro_syntax::object::{Dict, Stream};
use hayro_interpret::hayro_syntax::page::Page;

use super::is_intact;

const END_OF_IMAGE_MARKER: [u8; 2] = [0xff, 0xd9];

/// Returns whether an image or a form that `page` draws itself is truncated or fails its checksum.
pub(super) fn has_damaged_image(page: &Page) -> bool {
    let objects: &Dict = &page.resources().x_objects;
    let mut operations = page.operations();
    while let Some(operation) = operations.next() {
        if &**operation.operator == b"Do"
            && let Some(name) = operation
                .operands()
                .next()
                .and_then(|name| name.clone().into_name())
            && let Some(stream) = objects.get::<Stream>(name)
            && (!is_intact(&stream) || is_truncated_jpeg(&stream))
        {
            return true;
        }
    }
    false
}

/// The marker cannot occur in entropy-coded data, so it follows the last scan of a whole image.
fn is_truncated_jpeg(stream: &Stream) -> bool {
    let data = stream.raw_data();
    let mut markers = data.windows(2).rev();
    stream.filters().first() == Some(&Filter::DctDecode)
        && markers.find(|&bytes| bytes == END_OF_IMAGE_MARKER || bytes == [0xff, 0xda])
            != Some(&END_OF_IMAGE_MARKER)
}
