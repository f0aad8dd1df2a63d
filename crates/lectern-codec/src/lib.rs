//! H.264, Opus, image loading and generated media.
