//! Raw pictures and sound from streams, capture devices and media files.
//!
//! An [`Ingest`] decodes each track of a [`Location`] in a supervised ffmpeg process of its own, maps
//! the source's timestamps to the station's clock and delivers the media to a [`Sink`]. The tracks share
//! nothing but that mapping.

mod change_filter;
mod check;
mod completeness;
mod container;
mod conversion;
mod error;
mod ffmpeg;
mod ingest;
mod location;
mod output;
mod selection;
mod shared;
mod sink;
mod source;
mod timing;
mod track;

pub use check::check_location;
pub use completeness::has_incomplete_picture;
pub use container::{Demuxer, FlvDemuxer, Packet, TransportStreamDemuxer, write_packet};
pub use error::IngestError;
pub use ffmpeg::frames::IndexEntry;
pub use ffmpeg::log::{LogParser, PictureFormat};
pub use ingest::Ingest;
pub use location::Location;
pub use sink::Sink;
pub use track::Track;
