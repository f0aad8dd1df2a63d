//! The settings of one station.

use std::sync::Arc;

use lectern_media::MediaConfig;
use lectern_wire::KeyRing;

/// The settings of one [`Station`](crate::Station).
#[derive(Clone, Debug)]
pub struct StationConfig {
    /// The display name, at most [`MAX_NAME_BYTES`](lectern_types::limits::MAX_NAME_BYTES) long.
    pub name: Arc<str>,
    /// The network keys.
    pub keys: KeyRing,
    /// The slot rate and the playout delay.
    pub media: MediaConfig,
    /// Random bits in each source ID, from 0 to 32. Tests use fewer bits to force collisions.
    pub source_id_bits: u32,
    /// Stations with equal seeds have equal source IDs, as clones do in tests. `None` draws a seed.
    pub source_id_seed: Option<u64>,
}

impl StationConfig {
    /// Returns the default settings for a station with this name and these keys.
    pub fn new(name: impl Into<Arc<str>>, keys: KeyRing) -> Self {
        Self {
            name: name.into(),
            keys,
            media: MediaConfig::default(),
            source_id_bits: u32::BITS,
            source_id_seed: None,
        }
    }
}
