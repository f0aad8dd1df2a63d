//! Transfers byte strings of up to 1 MiB with a rateless code and no feedback.
//!
//! Nothing here knows what an object contains or when it is needed.

mod cache;
mod carousel;

pub(crate) use cache::ObjectCache;
pub(crate) use carousel::Carousel;
