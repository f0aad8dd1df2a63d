//! Plays a media file. Each medium opens it separately, so its layout cannot couple them.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::sync::{Arc, Mutex};

use lectern_types::{LocalTime, MediaKind};

use super::playback::Pass;
use super::track_decoder::TrackDecoder;
use crate::container::{Container, Demuxer, Packet, TransportStreamDemuxer, is_transport_stream};
use crate::error::IngestError;
use crate::ffmpeg::arguments::{AlphaHandling, OutputFormat, build_input_arguments};
use crate::ffmpeg::decoder::{Decoder, Outcome};
use crate::ffmpeg::frames::Frame;
use crate::output::{DAMAGE_MESSAGE, Output};
use crate::selection::ROUNDING_MICROS;
use crate::shared::{RESTART_INTERVAL, Shared, lock_mutex, spawn_thread};
use crate::timing::{FrameSequence, StepFilter};
use crate::track::Track;

/// Opens a regular file. Opening a FIFO could block forever.
pub(crate) fn open_file(path: &Path) -> Result<File, IngestError> {
    let result = path
        .metadata()
        .and_then(|metadata| match metadata.is_file() {
            true => File::open(path),
            false => Err(io::Error::other("it is not a regular file")),
        });
    result.map_err(|error| IngestError::UnreadableFile(path.into(), error))
}

/// Plays a screen's file once, and any other in a loop until the ingest is stopped.
pub(super) fn play_file(shared: &Shared, path: &Path, outputs: &[Output]) {
    let mut start_micros = 0;
    while shared.is_running() {
        let pass = Pass::starting_at(start_micros, shared.media);
        let threads = Vec::from_iter(outputs.iter().map(|output| {
            let (output, path, pass) = (output.clone(), path.to_owned(), pass.clone());
            spawn_thread(output.kind.as_str(), move || {
                play_track(&output, &path, &pass);
                pass.finish_medium(output.kind);
            })
        }));
        for thread in threads {
            match thread {
                Ok(thread) => _ = thread.join(),
                Err(error) => shared.report_failure(&Track::ALL, IngestError::from(error)),
            }
        }
        if shared.media.contains(MediaKind::Screen) {
            return;
        }
        if std::mem::replace(&mut start_micros, pass.get_end_micros()) == start_micros {
            shared.wait_until(shared.sink.read_time() + RESTART_INTERVAL);
        }
    }
}

fn play_track(output: &Output, path: &Path, pass: &Pass) {
    let position = Arc::default();
    let describe_error = |error| format!("cannot read the file: {error}");
    let mut format = OutputFormat {
        alpha: match output.get_track() {
            Track::Picture => AlphaHandling::Stop,
            Track::Sound => AlphaHandling::Discard,
        },
        ..output.kind.into()
    };
    output
        .shared
        .retry_until_success(&[output.get_track()], || {
            let mut reader = BufReader::new(open_file(path)?);
            let start = reader.fill_buf().map_err(describe_error)?;
            // A GIF image starts with a sync byte too.
            if start.len() >= 1024 && is_transport_stream(start) {
                return decode_transport_stream(output, reader, pass, &position);
            }
            let may_step = is_joinable_stream(start);
            decode_container(output, path, pass, &position, may_step, &mut format)
        });
}

/// Returns whether `start` is that of an MPEG program stream, or of a transport stream with larger
/// packets. Recordings in these formats are joined by appending one to the other.
fn is_joinable_stream(start: &[u8]) -> bool {
    let has_sync_bytes = |offset, packet_bytes| {
        start.len() >= 1024
            && (start[offset..].iter().step_by(packet_bytes)).all(|&byte| byte == 0x47)
    };
    start.starts_with(&[0, 0, 1, 0xba]) || has_sync_bytes(4, 192) || has_sync_bytes(0, 204)
}

/// A recorded transport stream has the steps and the changes of tracks that a live one has. After
/// an error it is read again from its start, and decoded from the keyframe before `position`.
fn decode_transport_stream(
    output: &Output,
    mut reader: BufReader<File>,
    pass: &Pass,
    position: &Arc<Mutex<Position>>,
) -> Result<(), String> {
    let (shared, track) = (&output.shared, output.get_track());
    let resume_micros = lock_mutex(position).played_micros;
    let (frame_output, frame_pass) = (output.clone(), pass.clone());
    let frame_position = position.clone();
    let play_frame = move |frame: Frame| {
        if Some(frame.time_micros - ROUNDING_MICROS) > resume_micros {
            lock_mutex(&frame_position).played_micros = Some(frame.time_micros);
            frame_pass.play_frame(&frame_output, frame);
        }
    };
    let mut decoder =
        TrackDecoder::new(shared, output.kind, Container::TransportStream, play_frame);
    // An error that ffmpeg finds before any new frame would recur, so that part is left out.
    let check_failure = |failure: Option<(Outcome, String)>| match failure {
        Some((Outcome::Exited(status), message)) if status.code().is_none() => Err(message),
        Some((_, message)) if lock_mutex(position).played_micros != resume_micros => Err(message),
        _ => Ok(()),
    };
    let (mut demuxer, mut steps) = (TransportStreamDemuxer::for_file(), StepFilter::default());
    let mut due_packets = Vec::<Packet>::new();
    let mut is_resuming = resume_micros.is_some();
    let mut length = usize::MAX;
    while length > 0 && shared.is_running() {
        let bytes =
            (reader.fill_buf()).map_err(|error| format!("cannot read the file: {error}"))?;
        length = bytes.len();
        let packets = match length {
            0 => demuxer.finish_stream(),
            _ => demuxer.push_bytes(LocalTime::default(), bytes),
        };
        reader.consume(length);
        // The packets of both tracks pass the filter, so that each medium finds the same steps.
        for mut packet in packets {
            if let Some(time) = &mut packet.decoding_micros {
                (*time, _) = steps.convert_timestamp(packet.track, *time, None);
            }
            if packet.track != track {
                continue;
            }
            let time_micros = packet.get_presentation_micros();
            is_resuming &= time_micros <= resume_micros;
            if is_resuming && packet.is_keyframe && time_micros.is_some() {
                due_packets.clear();
            }
            due_packets.push(packet);
            for packet in due_packets.extract_if(.., |_| !is_resuming) {
                decoder.decode_packet(&packet);
                check_failure(decoder.take_failure())?;
            }
        }
        if demuxer.take_picture_loss() && track == Track::Picture && !is_resuming {
            shared.report_failure(&[track], DAMAGE_MESSAGE);
        }
    }
    decoder.drain_frames();
    check_failure(decoder.take_failure())?;
    shared.set_track_missing(track, !pass.has_frames(output.kind));
    Ok(())
}

/// How far one track of a file has been decoded.
#[derive(Default)]
struct Position {
    frames: FrameSequence,
    /// Whether a new process is repeating frames that were already played.
    is_resuming: bool,
    /// The time of a transport stream's newest frame.
    played_micros: Option<i64>,
}

impl Position {
    /// Returns `frame` with its time in the track, unless it is a repetition.
    fn continue_track(&mut self, mut frame: Frame) -> Option<Frame> {
        self.is_resuming &= Some(frame.time_micros) <= self.frames.get_newest_timestamp();
        if self.is_resuming {
            return None;
        }
        frame.time_micros = self
            .frames
            .append_frame(frame.time_micros, frame.duration_micros);
        Some(frame)
    }
}

/// Lets ffmpeg read `path`, from `position` if an earlier process was killed or hung.
fn decode_container(
    output: &Output,
    path: &Path,
    pass: &Pass,
    position: &Arc<Mutex<Position>>,
    may_step: bool,
    format: &mut OutputFormat,
) -> Result<(), String> {
    let (shared, track) = (&output.shared, output.get_track());
    let mut options = match &mut *lock_mutex(position) {
        // One process loops a single track without a seam, however short it is.
        _ if shared.media.iter().count() == 1 && output.kind != MediaKind::Screen => {
            "-stream_loop -1".into()
        }
        Position {
            frames,
            is_resuming,
            ..
        } if let Some(start) = frames.get_newest_timestamp() => {
            *is_resuming = true;
            format!("-noaccurate_seek -seek_timestamp 1 -ss {start}us")
        }
        _ => String::new(),
    };
    if let Some(name) = format.alpha_decoder {
        options += &format!(" -c:V:0 {name}");
    }
    let arguments = build_input_arguments(&shared.location, output.kind, &options);
    let (frame_output, frame_pass) = (output.clone(), pass.clone());
    let (frame_position, file) = (position.clone(), open_file(path)?);
    let mut decoder = Decoder::spawn(arguments, file.into(), *format, move |frame| {
        let frame = lock_mutex(&frame_position).continue_track(frame);
        if let Some(mut frame) = frame {
            if may_step {
                frame_pass.remove_steps(&frame_output, &mut frame);
            }
            frame_pass.play_frame(&frame_output, frame);
        }
    })?;
    let (outcome, log) = (decoder.wait_for_outcome(shared), decoder.finish());
    if log.lacks_channel_layout && !std::mem::replace(&mut format.lacks_channel_layout, true) {
        return decode_container(output, path, pass, position, may_step, format);
    }
    if log.has_alpha && format.alpha == AlphaHandling::Stop {
        format.alpha = AlphaHandling::CompositeOverWhite;
        format.alpha_decoder = log.alpha_decoder;
        return decode_container(output, path, pass, position, may_step, format);
    }
    shared.set_track_missing(track, log.lacks_track);
    if log.is_truncated {
        shared.report_failure(&[track], "the file is truncated, so its end is missing");
        return Ok(());
    }
    if outcome.is_success() || log.lacks_track {
        return Ok(());
    }
    if !outcome.has_exit_code() {
        return Err(outcome.describe_failure(None));
    }
    // The error would recur, and the other track must be able to start its next pass.
    let cause = log.last_error.unwrap_or_default();
    shared.report_failure(
        &[track],
        format!("cannot decode the {}: {cause}", track.get_name()),
    );
    Ok(())
}
