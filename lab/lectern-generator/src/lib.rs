//! Generated pictures and sound for tests, benchmarks and the demo.

mod camera;
mod canvas;
mod clip;
mod deck;
mod deck_path;
mod descriptor;
mod document;
mod figure;
mod film;
mod layer;
mod meter;
mod pdf_file;
mod prose;
mod room;
mod screen;
mod slide;
mod slide_directory;
mod sources;
mod speaker;
mod speech;
mod text;
mod texture;
mod video_file;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use camera::CameraScene;
pub use clip::{ClipEntry, record_clip};
pub use deck::{DeckKind, create_deck};
pub use deck_path::{GENERATED_PAGE_COUNT, get_deck_content, resolve_deck_path};
pub use descriptor::ContentDescriptor;
pub use meter::PsnrMeter;
pub use pdf_file::write_pdf;
pub use screen::iter_screen_contents;
pub use slide_directory::SlideDirectory;
pub use sources::*;
pub use speech::SpeechSynthesizer;
pub use video_file::VideoFile;

/// Returns an independent generator for each `seed`, `purpose` (at most 16 bytes) and `index`.
pub(crate) fn create_rng(seed: u64, purpose: &str, index: u64) -> ChaCha8Rng {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&seed.to_le_bytes());
    key[8..16].copy_from_slice(&index.to_le_bytes());
    key[16..][..purpose.len()].copy_from_slice(purpose.as_bytes());
    ChaCha8Rng::from_seed(key)
}

/// Returns a random element of `items`, which must not be empty.
fn choose_item<T: Copy>(rng: &mut ChaCha8Rng, items: &[T]) -> T {
    *rand::seq::IndexedRandom::choose(items, rng).expect("items is not empty")
}
