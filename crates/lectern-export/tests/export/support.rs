//! Scripted recordings, and measurements of a video.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use lectern_export::{Catalog, ExportJob, ExportOptions, ExportReport, Seminar};
use lectern_rtp::convert_to_ticks;
use lectern_types::*;
use lectern_wire::lesson::record::{ClockSample, RecordContent, Status};
use serde_json::Value;

use crate::encoding::{encode_with_ffmpeg, run_tool};
use crate::logs::{TestStore, TurnLogs};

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

type Action = Box<dyn FnOnce(&mut TurnLogs, LocalTime)>;

/// What two speakers log, which [`Self::record_to`] sorts by time.
#[derive(Default)]
pub struct Script {
    pub frames: Vec<OutputFrame>,
    /// The times of each speaker that the station lacks.
    pub lost_ms: [Vec<Range<u64>>; 2],
    /// How far each speaker's wall clock is ahead.
    pub wall_offsets_ms: [u64; 2],
    /// Whether the screen of slot 0 is a deck, whose page indices are the scenes.
    pub has_deck: bool,
    /// Is added to the nonces, which makes the turns other ones.
    pub nonce_offset: u64,
    actions: Vec<(LocalTime, usize, Action)>,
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

    pub fn change_status(
        &mut self,
        time_ms: u64,
        slot_index: usize,
        change: impl FnOnce(&mut Status) + 'static,
    ) {
        self.add_action(time_ms, slot_index, |logs, time| {
            change(&mut logs.status);
            logs.add_status(time);
        });
    }

    pub fn add_event(&mut self, time_ms: u64, slot_index: usize, content: RecordContent) {
        self.add_action(time_ms, slot_index, |logs, time| {
            logs.add_record(Layer::Base, time, content)
        });
    }

    pub fn end_turn(&mut self, time_ms: u64, slot_index: usize) {
        self.add_action(time_ms, slot_index, TurnLogs::add_end);
    }

    fn add_action(
        &mut self,
        time_ms: u64,
        slot_index: usize,
        action: impl FnOnce(&mut TurnLogs, LocalTime) + 'static,
    ) {
        (self.actions).push((convert_to_time(time_ms), slot_index, Box::new(action)));
    }

    pub fn record_to(mut self, directory: &Path) {
        // A B-frame is logged after the frames on which it depends.
        let mut output_times = [[LocalTime::default(); 3]; 2];
        for frame in self.frames {
            let slot_index = frame.grant.slot.index();
            let time = &mut output_times[slot_index][frame.kind as usize];
            *time = frame.capture_time.max(*time);
            let page = (self.has_deck && frame.kind == MediaKind::Screen).then_some(PagePosition {
                deck_id: 1,
                page_index: frame.scene.0.into(),
                page_count: 99,
            });
            let add_frame = move |logs: &mut TurnLogs, _| logs.add_frame(&frame, page);
            self.actions.push((*time, slot_index, Box::new(add_frame)));
        }
        self.actions.sort_by_key(|(time, ..)| *time);
        let grants = [0, 1].map(|index| GrantId {
            nonce: get_grant(index).nonce + self.nonce_offset,
            ..get_grant(index)
        });
        let mut logs = [0, 1].map(|index| TurnLogs::new(grants[index], NAMES[index]));
        for (logs, offset_ms) in logs.iter_mut().zip(self.wall_offsets_ms) {
            logs.unix_origin_ms += offset_ms;
        }
        for (time, slot_index, action) in self.actions {
            // Both speakers have the same media clock, and the guest has heard the lecturer's.
            logs[1].status.clock_samples = vec![ClockSample {
                grant: grants[0],
                time: time.into(),
            }];
            action(&mut logs[slot_index], time);
        }
        let mut store = TestStore::open(directory);
        for (logs, lost_ms) in logs.iter().zip(&self.lost_ms) {
            store.store_records(logs, |record| {
                let time_ms = record.time.as_micros() as u64 / 1000;
                !lost_ms.iter().any(|range| range.contains(&time_ms))
            });
        }
        store.recorder.finish_recording().unwrap();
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
