//! Names a screen picture so that another process can regenerate it.

use std::collections::VecDeque;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use lectern_codec::{CodecError, Picture, PictureSize, load_image};
use lectern_types::InvalidValue;
use rand::RngCore;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use super::create_rng;
use super::document::Document;
use super::film::Film;
use super::slide::render_slide;

/// A kind of generated screen content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Generator {
    Slide,
    Document,
    Film,
    /// [`Self::Film`] at 25 pictures a second.
    SmoothFilm,
    Noise,
}

impl Generator {
    const ALL: [Self; 5] = [
        Self::Slide,
        Self::Document,
        Self::Film,
        Self::SmoothFilm,
        Self::Noise,
    ];

    fn as_str(self) -> &'static str {
        match self {
            Self::Slide => "slide",
            Self::Document => "document",
            Self::Film => "film",
            Self::SmoothFilm => "film25",
            Self::Noise => "noise",
        }
    }
}

/// Where a screen picture comes from.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Origin {
    /// `position` is a slide index, a scroll offset or a frame index.
    Generated {
        generator: Generator,
        seed: u64,
        position: u64,
    },
    File(PathBuf),
    /// A page of a PDF file, by its index.
    Page(usize, PathBuf),
    /// What stands for a page that is not ready, by the page's index.
    Placeholder(usize),
}

/// Identifies one screen picture, written as `slide:1920x1080:SEED:INDEX`, `image:1920x1080:PATH`,
/// `page:1920x1080:INDEX:PATH` or `placeholder:1280x720:INDEX`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, SerializeDisplay, DeserializeFromStr)]
pub struct ContentDescriptor {
    pub(crate) size: PictureSize,
    pub(crate) origin: Origin,
}

impl ContentDescriptor {
    /// Renders the picture exactly as the sender captured it.
    pub fn render(&self) -> Result<Picture, CodecError> {
        static DOCUMENTS: SceneCache<Document> = SceneCache::new(Document::new);
        static FILMS: SceneCache<Film> = SceneCache::new(Film::new);
        let size = self.size.to_encodable();
        match self.origin {
            Origin::File(ref path) => load_image(path, self.size),
            Origin::Placeholder(index) => lectern_deck::DeckSource::create_placeholder(index)
                .and_then(|source| {
                    lectern_deck::Document::from_source(&source)?.render_page(0, self.size)
                })
                .map(|page| page.picture)
                .map_err(|cause| CodecError::Image {
                    path: self.to_string().into(),
                    cause: cause.into(),
                }),
            Origin::Page(index, ref path) => lectern_deck::Document::open(path)
                .and_then(|document| document.render_page(index, self.size))
                .map(|page| page.picture)
                .map_err(|cause| CodecError::Image {
                    path: path.clone(),
                    cause: cause.into(),
                }),
            Origin::Generated {
                generator,
                seed,
                position,
            } => Ok(match generator {
                Generator::Slide => render_slide(size, seed, position),
                Generator::Document => DOCUMENTS.get_scene(size, seed).render(position),
                Generator::Film => FILMS.get_scene(size, seed).render(position as f64),
                Generator::SmoothFilm => FILMS.get_scene(size, seed).render(0.4 * position as f64),
                Generator::Noise => render_noise(size, seed, position),
            }),
        }
    }

    fn parse_fields(text: &str) -> Option<Self> {
        let (kind, text) = text.split_once(':')?;
        let (size, text) = text.split_once(':')?;
        let origin = if kind == "image" {
            Origin::File(text.into())
        } else if kind == "placeholder" {
            Origin::Placeholder(text.parse().ok()?)
        } else if kind == "page" {
            let (index, path) = text.split_once(':')?;
            Origin::Page(index.parse().ok()?, path.into())
        } else {
            let generator = Generator::ALL
                .into_iter()
                .find(|generator| generator.as_str() == kind)?;
            let (seed, position) = text.split_once(':')?;
            Origin::Generated {
                generator,
                seed: seed.parse().ok()?,
                position: position.parse().ok()?,
            }
        };
        Some(Self {
            size: size.parse().ok()?,
            origin,
        })
    }
}

impl fmt::Display for ContentDescriptor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.origin {
            Origin::Generated {
                generator,
                seed,
                position,
            } => write!(
                formatter,
                "{}:{}:{seed}:{position}",
                generator.as_str(),
                self.size
            ),
            Origin::File(path) => write!(formatter, "image:{}:{}", self.size, path.display()),
            Origin::Placeholder(index) => write!(formatter, "placeholder:{}:{index}", self.size),
            Origin::Page(index, path) => {
                write!(formatter, "page:{}:{index}:{}", self.size, path.display())
            }
        }
    }
}

impl FromStr for ContentDescriptor {
    type Err = InvalidValue;

    fn from_str(text: &str) -> Result<Self, InvalidValue> {
        let expected = "KIND:SIZE:SEED:POSITION, image:SIZE:PATH, page:SIZE:INDEX:PATH or placeholder:SIZE:INDEX";
        Self::parse_fields(text)
            .ok_or_else(|| InvalidValue::new("content descriptor", text, expected))
    }
}

fn render_noise(size: PictureSize, seed: u64, frame_index: u64) -> Picture {
    let mut rng = create_rng(seed, "noise", frame_index);
    let mut picture = Picture::new(size);
    for plane in &mut picture.planes {
        rng.fill_bytes(&mut plane.samples);
    }
    picture
}

type CacheEntry<T> = ((PictureSize, u64), Arc<OnceLock<Arc<T>>>);

/// The most recently used scenes. Building a scene costs as much as rendering dozens of its frames.
struct SceneCache<T> {
    build_scene: fn(PictureSize, u64) -> T,
    entries: Mutex<VecDeque<CacheEntry<T>>>,
}

impl<T> SceneCache<T> {
    /// One scene for each slot that an observer watches, and one for a change of content.
    const CAPACITY: usize = 5;

    const fn new(build_scene: fn(PictureSize, u64) -> T) -> Self {
        Self {
            build_scene,
            entries: Mutex::new(VecDeque::new()),
        }
    }

    fn get_scene(&self, size: PictureSize, seed: u64) -> Arc<T> {
        let mut entries = self.entries.lock().unwrap_or_else(PoisonError::into_inner);
        let index = entries.iter().position(|(key, _)| *key == (size, seed));
        let cell = index
            .and_then(|index| entries.remove(index))
            .map(|(_, cell)| cell)
            .unwrap_or_default();
        entries.push_front(((size, seed), cell.clone()));
        entries.truncate(Self::CAPACITY);
        drop(entries);
        cell.get_or_init(|| Arc::new((self.build_scene)(size, seed)))
            .clone()
    }
}
