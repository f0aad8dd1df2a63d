//! Scripted recordings, and measurements of a video.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use lectern_export::{Catalog, ExportJob, ExportOptions, ExportReport, Seminar};
use lectern_record::Recorder;
use lectern_rtp::convert_to_ticks;
use lectern_types::*;
use serde_json::Value;

use crate::encoding::{encode_with_ffmpeg, run_tool};

pub const NAMES: [&str; 2] = ["Namur", "Liège {\\an8}"];

pub fn get_grant(slot_index: usize) -> GrantId {
    GrantId {
        slot: Slot::ALL[slot_index],
        nonce: slot_index as u64 + 1,
    }
}

fn convert_to_time(time_ms: u64) -> LocalTime {
    LocalTime::default() + Duration::from_millis(time_ms)
}

/// The outputs of a station, which [`Self::record_to`] sorts by time.
#[derive(Default)]
pub struct Script {
    pub frames: Vec<OutputFrame>,
    views: Vec<(LocalTime, FloorView, StateView)>,
}

impl Script {
    /// Adds the frames that ffmpeg encodes from `source`, from `start_ms` on, and returns them.
    pub fn add_media(
        &mut self,
        slot_index: usize,
        kind: MediaKind,
        start_ms: u64,
        source: &str,
        options: &str,
    ) -> &mut [OutputFrame] {
        let first_index = self.frames.len();
        for mut frame in encode_with_ffmpeg(get_grant(slot_index), kind, source, options) {
            frame.capture_time += Duration::from_millis(start_ms);
            frame.rtp_timestamp = convert_to_ticks(kind, frame.capture_time.as_micros());
            self.frames.push(frame);
        }
        &mut self.frames[first_index..]
    }

    /// Adds a slide of one color to the screen of slot 0.
    pub fn add_slide(&mut self, start_ms: u64, scene: u16, color: &str, size: &str) {
        let source = format!("color={color}:s={size}");
        self.add_media(0, MediaKind::Screen, start_ms, &source, "-frames:v 1")[0].scene =
            SceneId(scene);
    }

    /// Changes the views at `time_ms`, which follows that of the previous change.
    pub fn change_views(
        &mut self,
        time_ms: u64,
        change: impl FnOnce(&mut FloorView, &mut StateView),
    ) {
        let (_, mut floor, mut state) = self.views.last().cloned().unwrap_or_default();
        change(&mut floor, &mut state);
        self.views.push((convert_to_time(time_ms), floor, state));
    }

    pub fn start_turn(&mut self, time_ms: u64, slot_index: usize) {
        let holder = Holder {
            grant: get_grant(slot_index),
            name: NAMES[slot_index].into(),
        };
        self.change_views(time_ms, |floor, _| {
            floor.slots[slot_index] = SlotState::Held(holder)
        });
    }

    pub fn end_turn(&mut self, time_ms: u64, slot_index: usize) {
        self.change_views(time_ms, |floor, _| {
            floor.slots[slot_index] = SlotState::Unknown
        });
    }

    pub fn record_to(self, directory: &Path) {
        // A B-frame is output after the frames on which it depends.
        let mut output_times = [[LocalTime::default(); 3]; 2];
        let mut frames = Vec::from_iter(self.frames.into_iter().map(|frame| {
            let time = &mut output_times[frame.grant.slot.index()][frame.kind as usize];
            *time = frame.capture_time.max(*time);
            (*time, frame)
        }));
        frames.sort_by_key(|(time, _)| *time);
        let recorder = Recorder::start(directory).unwrap();
        let mut views = self.views.iter().peekable();
        for (now, frame) in frames {
            while let Some((time, floor, state)) = views.next_if(|view| view.0 <= now) {
                recorder.record_views(*time, floor, state);
            }
            recorder.record_frame(now, &NAMES[frame.grant.slot.index()].into(), &frame);
        }
        for (time, floor, state) in views {
            recorder.record_views(*time, floor, state);
        }
    }
}

pub fn find_only_seminar(directory: &Path) -> Seminar {
    let mut seminars = Catalog::new(directory).list_seminars().unwrap().seminars;
    assert_eq!(seminars.len(), 1, "{seminars:?}");
    seminars.remove(0)
}

pub fn build_options(directory: &Path) -> ExportOptions {
    ExportOptions {
        output: directory.join("-it's: [a] %d, 'video'.mp4"),
        may_overwrite: false,
    }
}

pub struct Video(pub PathBuf);

impl Video {
    pub fn export_directory(directory: &Path) -> (Self, ExportReport) {
        let options = build_options(directory);
        let job = ExportJob::start(find_only_seminar(directory), options.clone()).unwrap();
        (Self(options.output), job.wait_for_result().unwrap())
    }

    fn decode_stream(&self, input_options: &str, output_options: &str) -> Vec<u8> {
        let mut command = Command::new("ffmpeg");
        command
            .args(input_options.split_whitespace())
            .arg("-i")
            .arg(&self.0);
        run_tool(command.args(output_options.split_whitespace()).arg("-"))
    }

    pub fn probe_file(&self) -> Value {
        let mut command = Command::new("ffprobe");
        command.args("-of json -show_format -show_streams -show_chapters".split(' '));
        serde_json::from_slice(&run_tool(command.arg(&self.0))).unwrap()
    }

    pub fn list_chapter_times_s(&self) -> Vec<f64> {
        let info = self.probe_file();
        let chapters = info["chapters"].as_array().unwrap().iter();
        chapters
            .map(|chapter| chapter["start_time"].as_str().unwrap().parse().unwrap())
            .collect()
    }

    /// Returns the name of the color at a position in each frame from `start_s` on.
    pub fn read_colors(
        &self,
        start_s: f64,
        frame_count: usize,
        (x, y): (u32, u32),
    ) -> Vec<&'static str> {
        const COLORS: [(&str, [u8; 3]); 6] = [
            ("black", [0, 0, 0]),
            ("white", [255, 255, 255]),
            ("red", [255, 0, 0]),
            ("lime", [0, 255, 0]),
            ("blue", [0, 0, 255]),
            ("yellow", [255, 200, 60]),
        ];
        let options =
            format!("-frames:v {frame_count} -vf crop=2:2:{x}:{y} -pix_fmt rgb24 -f rawvideo");
        let pixels = self.decode_stream(&format!("-ss {start_s}"), &options);
        let name_color = |pixel: &[u8]| {
            let get_distance = |color: [u8; 3]| {
                (0..3)
                    .map(|index| u32::from(color[index].abs_diff(pixel[index])))
                    .sum::<u32>()
            };
            COLORS
                .into_iter()
                .min_by_key(|(_, color)| get_distance(*color))
                .unwrap()
                .0
        };
        pixels.chunks(12).map(name_color).collect()
    }

    pub fn read_color(&self, time_s: f64, position: (u32, u32)) -> &'static str {
        self.read_colors(time_s, 1, position)[0]
    }

    /// Returns the times at which `channel` becomes loud after at least 0.2 s of silence.
    pub fn find_onsets_s(&self, channel: usize) -> Vec<f64> {
        let bytes = self.decode_stream("", "-f f32le");
        let samples = bytes.as_chunks().0.iter().skip(channel).step_by(2);
        let loud_times_s: Vec<_> = (0..)
            .zip(samples)
            .filter(|(_, sample)| f32::from_le_bytes(**sample).abs() > 0.1)
            .map(|(index, _)| f64::from(index) / 48_000.0)
            .collect();
        loud_times_s
            .chunk_by(|first, second| second - first < 0.2)
            .map(|run| run[0])
            .collect()
    }
}

#[track_caller]
pub fn assert_times(actual_s: &[f64], expected_s: &[f64], tolerance_s: f64) {
    let mut pairs = actual_s.iter().zip(expected_s);
    let is_close = pairs.all(|(actual, expected)| (actual - expected).abs() <= tolerance_s);
    assert!(
        is_close && actual_s.len() == expected_s.len(),
        "{actual_s:?} is not {expected_s:?}"
    );
}

/// Returns a source with a beep on `channel` at the start of each odd second.
pub fn format_beeps(channel: usize, duration_s: u32) -> String {
    let mut channels = ["0"; 2];
    channels[channel] = "0.5*sin(4000*t)*between(mod(t,2),1,1.3)";
    format!("aevalsrc='{}':s=48000:d={duration_s}", channels.join("|"))
}
