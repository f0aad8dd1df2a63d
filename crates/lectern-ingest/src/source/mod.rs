//! The threads that run each kind of location.
//!
//! ```text
//! udp, connection ──► splitter ──► track_decoder (one for each medium) ──► output
//! file ─────────────► one decoder for each medium, or track_decoder for MPEG-TS ──► output
//! device ───────────► one decoder ──► output
//! ```

mod connection;
mod device;
mod display;
mod file;
mod held_picture;
mod playback;
mod pulse;
mod splitter;
mod track_decoder;
mod udp;

use std::sync::Arc;

pub(crate) use file::open_file;
use splitter::Splitter;
use udp::UdpReceiver;

use crate::container::Container;
use crate::error::IngestError;
use crate::location::Location;
use crate::output::Output;
use crate::shared::{Shared, spawn_thread};

/// Starts the threads that deliver the media of `shared` until it is stopped.
pub(crate) fn start_source(shared: &Arc<Shared>) -> Result<(), IngestError> {
    let outputs = shared.media.iter().map(|kind| Output::start(shared, kind));
    let outputs = outputs.collect::<Result<Vec<_>, _>>()?;
    let (location, shared) = (shared.location.clone(), shared.clone());
    match location {
        Location::Udp(ref address) => {
            let receiver = UdpReceiver::bind(address.clone());
            let receiver =
                receiver.map_err(|error| IngestError::Bind(location.to_string(), error))?;
            let splitter = Splitter::start(&shared, Container::TransportStream, outputs)?;
            spawn_thread("udp", move || receiver.receive_stream(&shared, splitter))?;
        }
        Location::Srt(_) | Location::Rtmp(..) => {
            let container = match location {
                Location::Srt(_) => Container::TransportStream,
                _ => Container::Flv,
            };
            let splitter = Splitter::start(&shared, container, outputs)?;
            spawn_thread("listener", move || {
                connection::accept_connections(&shared, splitter)
            })?;
        }
        Location::File(path) => {
            spawn_thread("file", move || file::play_file(&shared, &path, &outputs))?;
        }
        Location::Camera(_) | Location::Alsa(_) | Location::Pulse(_) | Location::X11(_) => {
            spawn_thread("device", move || device::capture_device(&shared, &outputs))?;
        }
    }
    Ok(())
}
