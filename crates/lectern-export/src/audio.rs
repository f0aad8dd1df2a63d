//! Mixes all voices at their recorded times.

use std::collections::HashSet;
use std::io::{Read, Write};

use lectern_record::{Block, StoredFrame, serialize_clip};
use lectern_rtp::read_opus_duration;
use lectern_types::MediaKind;

use crate::error::{ExportError, Result};
use crate::ffmpeg::{Process, Workspace};
use crate::plan::Segment;
use crate::seminar::TICK_MS;
use crate::turn::Turn;

pub(crate) const AUDIO_FILE: &str = "audio.m4a";
const PCM_FORMAT: &str = "-f f32le -ar 48000 -ac 2";
const SAMPLE_RATE_KHZ: u64 = 48;
/// Two channels.
const SAMPLES_PER_MS: usize = 2 * SAMPLE_RATE_KHZ as usize;
/// A longer gap is silence. A shorter one is concealed.
const MAX_CONCEALED_MS: u64 = 1000;
/// A 10 ms Opus packet without data, which makes the decoder conceal (RFC 7845, section 4.1).
const LOST_PACKET: &[u8] = &[30 << 3];
const LOST_PACKET_MS: u64 = 10;
/// How far the audio may drift from its timestamps before a packet is inserted or dropped.
const MAX_DRIFT_MS: u64 = 30;
/// The mean square of a tick with speech: -40 dBFS.
const MIN_SPEECH_POWER: f32 = 1e-4;

/// The turn index and the start time of each tick in which a speaker is audible.
pub(crate) type SpeechTicks = HashSet<(usize, u64)>;

/// Decodes a part of a turn that has no long gap.
struct Voice {
    turn_index: usize,
    /// The time of the next sample.
    position_ms: u64,
    decoder: Process,
    clip_name: String,
}

/// Writes [`AUDIO_FILE`], and calls `report_tick` after each tick.
pub(crate) fn mix_audio(
    workspace: &Workspace<'_>,
    turns: &[Turn],
    segments: &[Segment],
    report_tick: impl Fn(),
) -> Result<SpeechTicks> {
    let mut runs: Vec<_> = (turns.iter().enumerate())
        .flat_map(|(turn_index, turn)| {
            turn.frames[MediaKind::Audio as usize]
                .chunk_by(|first, second| {
                    second.time_ms.abs_diff(first.time_ms) <= MAX_CONCEALED_MS
                })
                .map(move |frames| (turn_index, frames))
        })
        .collect();
    runs.sort_by_key(|(_, frames)| std::cmp::Reverse(frames[0].time_ms));

    let mut encoder = workspace.spawn_ffmpeg(&format!(
        "{PCM_FORMAT} -i - -af alimiter=limit=0.9:level=0 -c:a aac -aac_coder fast -b:a 128k {AUDIO_FILE}"
    ))?;
    let mut voices: Vec<Voice> = Vec::new();
    let mut speech_ticks = SpeechTicks::new();
    for time_ms in segments
        .iter()
        .flat_map(|segment| segment.range_ms.clone().step_by(TICK_MS as usize))
    {
        workspace.check_cancellation()?;
        while let Some((turn_index, frames)) =
            runs.pop_if(|(_, frames)| frames[0].time_ms < time_ms + TICK_MS)
        {
            let clip_name = format!("voice-{}.mkv", runs.len());
            voices.push(Voice::start(
                workspace, turns, turn_index, frames, clip_name,
            )?);
        }
        let mut mix = vec![0.0; TICK_MS as usize * SAMPLES_PER_MS];
        for mut voice in std::mem::take(&mut voices) {
            let (power, has_ended) = voice.add_tick(time_ms, &mut mix)?;
            if power > MIN_SPEECH_POWER {
                // Another file of the turn may be the one that is shown.
                for (index, turn) in turns.iter().enumerate() {
                    if index == voice.turn_index || turn.is_same_turn(&turns[voice.turn_index]) {
                        speech_ticks.insert((index, time_ms));
                    }
                }
            }
            if has_ended {
                workspace.wait_for_exit(voice.decoder)?;
                workspace.remove_file(&voice.clip_name);
            } else {
                voices.push(voice);
            }
        }
        let bytes: Vec<_> = mix.iter().flat_map(|sample| sample.to_le_bytes()).collect();
        // A write fails only if the encoder has exited, and its log has the cause.
        if encoder
            .child
            .stdin
            .as_mut()
            .is_none_or(|pipe| pipe.write_all(&bytes).is_err())
        {
            break;
        }
        report_tick();
    }
    workspace.wait_for_exit(encoder)?;
    Ok(speech_ticks)
}

impl Voice {
    fn start(
        workspace: &Workspace<'_>,
        turns: &[Turn],
        turn_index: usize,
        frames: &[StoredFrame],
        clip_name: String,
    ) -> Result<Self> {
        let packets = turns[turn_index].read_frames(frames)?;
        workspace.write_file(&clip_name, serialize_clip(&fill_gaps(frames, &packets)))?;
        // ffmpeg's own Opus decoder does not conceal. The resampler replaces an undecodable packet.
        let decoder = workspace.spawn_ffmpeg(&format!(
            "-c:a libopus -i {clip_name} -af aresample=async=1:min_hard_comp=0.02 {PCM_FORMAT} -"
        ))?;
        Ok(Self {
            turn_index,
            position_ms: frames[0].time_ms,
            decoder,
            clip_name,
        })
    }

    /// Adds the tick at `time_ms` to `mix`. Returns its mean square, and whether the voice ended.
    fn add_tick(&mut self, time_ms: u64, mix: &mut [f32]) -> Result<(f32, bool)> {
        let end_ms = time_ms + TICK_MS;
        let sample_count = (end_ms - self.position_ms) as usize * SAMPLES_PER_MS;
        self.position_ms = end_ms;
        let mut bytes = Vec::new();
        if let Some(pipe) = &mut self.decoder.child.stdout {
            let mut tick = pipe.take((sample_count * size_of::<f32>()) as u64);
            tick.read_to_end(&mut bytes).map_err(ExportError::Spawn)?;
        }
        let samples = bytes.as_chunks().0;
        let (tick_length, mut energy) = (mix.len(), 0.0);
        let outputs = &mut mix[tick_length.saturating_sub(sample_count)..];
        for (output, &sample) in outputs.iter_mut().zip(
            samples
                .iter()
                .skip(sample_count.saturating_sub(tick_length)),
        ) {
            let sample = f32::from_le_bytes(sample);
            *output += sample;
            energy += sample * sample;
        }
        Ok((energy / tick_length as f32, samples.len() < sample_count))
    }
}

/// Returns contiguous blocks that follow the times of `frames`, with a marker for each lost packet.
fn fill_gaps<'a>(frames: &[StoredFrame], packets: &'a [Vec<u8>]) -> Vec<Block<'a>> {
    let mut blocks = Vec::new();
    let mut sample_count = 0;
    // Returns the end time of the packet.
    let mut append_packet = |data: &'a [u8]| {
        let time_ms = sample_count / SAMPLE_RATE_KHZ;
        blocks.push(Block {
            kind: MediaKind::Audio,
            time_ms,
            is_keyframe: true,
            data,
        });
        sample_count += u64::from(read_opus_duration(data).unwrap_or(0));
        sample_count / SAMPLE_RATE_KHZ
    };
    let (mut position_ms, mut expected_ms) = (0, 0);
    for (frame, packet) in frames.iter().zip(packets) {
        let time_ms = frame.time_ms.saturating_sub(frames[0].time_ms);
        // A loss is filled where it happened, whereas timestamp jitter must cause no concealment.
        let is_after_loss = time_ms >= expected_ms + LOST_PACKET_MS / 2;
        let tolerance_ms = if is_after_loss {
            LOST_PACKET_MS / 2
        } else {
            MAX_DRIFT_MS
        };
        while position_ms + tolerance_ms <= time_ms {
            position_ms = append_packet(LOST_PACKET);
        }
        if position_ms <= time_ms + MAX_DRIFT_MS {
            position_ms = append_packet(packet);
        }
        expected_ms =
            time_ms + u64::from(read_opus_duration(packet).unwrap_or(0)) / SAMPLE_RATE_KHZ;
    }
    blocks
}
