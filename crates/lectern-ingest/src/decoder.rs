//! One ffmpeg process, and the threads that read its output.

use std::io::{self, PipeReader, Read};
use std::os::fd::AsRawFd;
use std::process::Stdio;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use lectern_picture::{Picture, Plane};
use lectern_types::{LocalTime, MediaKind, MediaSet};

use crate::arguments::{MJPEG_OPTIONS, build_input_arguments, build_output_arguments};
use crate::conversion::{blend_fields, convert_matrix};
use crate::log::PictureFormat;
use crate::pacer::PictureQueue;
use crate::process::{Process, enlarge_pipe, open_file};
use crate::shared::{Shared, lock_mutex, spawn_thread};
use crate::timeline::Timeline;
use crate::{FrameHeader, IngestError, Location, LogParser};

/// How far ahead of its capture time a picture is decoded. ffmpeg may read the pictures of a file
/// up to 1 s before their sound.
const MAX_PICTURE_LEAD: Duration = Duration::from_millis(1200);
const MAX_SOUND_LEAD: Duration = Duration::from_secs(3);
/// The least time by which a picture's capture precedes its packets. x264 takes 12 to 16 ms at 1280x720.
const MIN_ENCODING_TIME: Duration = Duration::from_millis(10);

pub(crate) type PictureQueues = [Option<PictureQueue>; MediaKind::ALL.len()];

pub(crate) struct Decoder {
    pub process: Process,
    log_thread: JoinHandle<LogParser>,
}

impl Decoder {
    /// Starts decoding `media`, which is part or all of `shared.media`.
    pub fn spawn(
        shared: &Arc<Shared>,
        media: MediaSet,
        queues: &PictureQueues,
        is_mjpeg: bool,
    ) -> Result<Self, IngestError> {
        let timeline = Arc::new(Mutex::new(Timeline::new(!shared.location.is_file())));
        let mut arguments = build_input_arguments(&shared.location, media);
        if is_mjpeg {
            arguments.splice(..0, MJPEG_OPTIONS.map(String::from));
        }
        let mut header_senders: [_; MediaKind::ALL.len()] = Default::default();
        let mut write_ends = Vec::new();
        for kind in media.iter() {
            let (pipe, write_end) = io::pipe()?;
            enlarge_pipe(&pipe);
            arguments.extend(build_output_arguments(kind, write_end.as_raw_fd()));
            write_ends.push(write_end);
            let (header_sender, headers) = mpsc::channel();
            header_senders[kind as usize] = Some(header_sender);
            let reader = TrackReader {
                shared: shared.clone(),
                timeline: timeline.clone(),
                queue: queues[kind as usize].clone(),
                pipe,
            };
            spawn_thread(kind.as_str(), move || reader.read_frames(headers))?;
        }
        let input = match &shared.location {
            Location::Udp(_) => Stdio::piped(),
            Location::File(path) => open_file(path)?.into(),
            _ => Stdio::null(),
        };
        let descriptors = write_ends.iter().map(AsRawFd::as_raw_fd).collect();
        let mut process = Process::spawn(&arguments, input, descriptors)?;
        let lines = process.take_log();
        let log_thread = spawn_thread("log", move || {
            let mut log = LogParser::default();
            for header in lines.flat_map(|line| log.parse_line(&line)) {
                if let Some(sender) = &header_senders[header.kind as usize] {
                    _ = sender.send(header);
                }
            }
            log
        })?;
        Ok(Self {
            process,
            log_thread,
        })
    }

    /// Ends the process and returns what it logged.
    pub fn finish(self) -> LogParser {
        drop(self.process);
        self.log_thread.join().unwrap_or_default()
    }
}

struct TrackReader {
    shared: Arc<Shared>,
    timeline: Arc<Mutex<Timeline>>,
    queue: Option<PictureQueue>,
    pipe: PipeReader,
}

impl TrackReader {
    /// Returns when the process has ended or the ingest is stopped.
    fn read_frames(mut self, headers: Receiver<FrameHeader>) -> Option<()> {
        for header in headers {
            let lead_time = match header.format {
                Some(format) => {
                    let picture = Arc::new(self.read_picture(format).ok()?);
                    let time = self.schedule_frame(header);
                    self.queue.as_ref()?.send((time, picture)).ok()?;
                    time - MAX_PICTURE_LEAD
                }
                None => {
                    let bytes = self.read_bytes(header.byte_count).ok()?;
                    let samples = bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes);
                    let time = self.schedule_frame(header);
                    let samples: Vec<_> = samples.collect();
                    self.shared.sink.push_samples(time, &samples);
                    time - MAX_SOUND_LEAD
                }
            };
            if self.shared.location.is_file() {
                self.shared.wait_until(lead_time).then_some(())?;
            }
        }
        Some(())
    }

    fn read_bytes(&mut self, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; byte_count];
        self.pipe.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    fn read_picture(&mut self, format: PictureFormat) -> io::Result<Picture> {
        let [luma, blue, red] = format.size.get_plane_sizes().map(|size| {
            let samples = self.read_bytes(size.get_pixel_count());
            samples.map(|samples| Plane { size, samples })
        });
        let mut picture = Picture {
            planes: [luma?, blue?, red?],
        };
        if format.is_interlaced {
            picture.planes.iter_mut().for_each(blend_fields);
        }
        convert_matrix(&mut picture, format.matrix);
        Ok(picture)
    }

    fn schedule_frame(&self, header: FrameHeader) -> LocalTime {
        let shared = &self.shared;
        let now = shared.sink.read_time();
        // A live screen with nothing to keep in sync with is sent as it arrives.
        let is_urgent =
            !shared.location.is_file() && shared.media == MediaSet::from_iter([MediaKind::Screen]);
        // A camera's deadline counts from its capture time, which must not include decoding. Sound
        // is captured after decoding, and pictures that come with it keep in sync.
        let datagram_time = shared.lock_status().datagram_time;
        let arrival_time = datagram_time
            .filter(|_| !shared.media.contains(MediaKind::Audio))
            .map_or(now, |time| time - MIN_ENCODING_TIME);
        let time = match header.timestamp_micros.filter(|_| !is_urgent) {
            Some(timestamp) => {
                lock_mutex(&self.timeline).schedule_frame(arrival_time, header.kind, timestamp)
            }
            None => now,
        };
        shared.lock_status().frame_times[header.kind as usize] = Some(time.max(now));
        time
    }
}
