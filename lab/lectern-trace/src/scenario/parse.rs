//! The keys, defaults and limits of a scenario file.

use std::path::{Path, PathBuf};
use std::time::Duration;

use lectern_types::limits::{
    MAX_DESCRIPTION_BYTES, MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES, MAX_QUESTION_BYTES,
    PLAYOUT_DELAYS_MS,
};
use lectern_types::{MediaKind, MediaSet};

use super::fields::{Field, MAX_SECONDS, Result, Table};
use super::seminar::{SEMINAR_ACTION_KEYS, SeminarAction};
use super::{
    Action, ChannelSettings, Disk, GeneratedContent, MAX_STATION_COUNT, Profile, Scenario,
    ScenarioEvent, ScreenContent, StationSet, StationSettings, find_video_file,
};
use crate::UPLINK_RATE_RANGE_KBPS;

const ROOT_KEYS: &[&str] = &[
    "seed",
    "duration_s",
    "station_count",
    "channel",
    "stations",
    "event",
];
const CHANNEL_KEYS: &[&str] = &[
    "profile",
    "slot_rate_kbps",
    "delay_ms",
    "jitter_ms",
    "burst_ms",
    "mtu_bytes",
    "loss_percent",
    "fade_ms",
    "fade_gap_s",
    "uplink_fade_gap_s",
    "monsoon_gap_s",
    "power_uptime_s",
    "is_back_to_back",
    "outage_end_s",
    "duplicate_percent",
    "reorder_percent",
    "corrupt_percent",
    "collision",
];
const STATION_KEYS: &[&str] = &[
    "clock_drift_ppm",
    "clock_offset_s",
    "source_id_bits",
    "playout_delay_ms",
    "codec",
    "transcoding_station",
    "is_recording",
    "repairer",
    "receive_only",
    "name_bytes",
];
const EVENT_KEYS: &[&str] = &["at_s", "stations", "spread_s", "action"];
/// A deck under this directory is generated, so the scenario needs no file.
const GENERATED_DECK_PREFIX: &str = "generated:";

const ACTION_KEYS: [(&str, &[&str]); 25] = [
    (
        "request_floor",
        &["media", "camera", "screen", "is_live", "input", "hold_s"],
    ),
    ("release_floor", &[]),
    ("request_presenter", &[]),
    ("release_presenter", &["to"]),
    ("set_screen", &["screen", "size", "slide_s", "is_live"]),
    ("set_camera", &["camera"]),
    ("show_page", &["page"]),
    ("move_pointer", &["rate_hz", "duration_s"]),
    ("set_focus", &["count", "label_bytes"]),
    ("set_description", &["bytes"]),
    ("ask_question", &["bytes"]),
    ("remove_question", &[]),
    ("send_file", &["bytes", "content", "repeat_s"]),
    (
        "kill",
        &["restart_after_s", "keep_disk", "restore_disk", "disk_of"],
    ),
    ("set_playout_delay", &["playout_delay_ms"]),
    ("shut_down", &["restart_after_s"]),
    ("reboot", &[]),
    ("step_clock", &["step_s"]),
    ("save_disk", &[]),
    ("start", &["clone_of", "disk_of"]),
    ("pause", &["duration_s"]),
    ("cut", &["duration_s", "link"]),
    ("fade", &["duration_s", "link"]),
    ("set_loss", &["loss_percent", "duration_s"]),
    ("set_slot_rate", &["slot_rate_kbps", "duration_s"]),
];

/// Parses `text`, resolving the paths of decks against `base_directory` if it is given.
pub fn parse_scenario(text: &str, base_directory: Option<&Path>) -> Result<Scenario> {
    let mut table = Table::parse(text)?;
    table.check_keys(ROOT_KEYS)?;
    let seed = table.read_optional("seed", parse_seed)?.unwrap_or(1);
    let duration_s =
        table.read_required("duration_s", |field| field.to_number(0.001..=MAX_SECONDS))?;
    let station_count = table.read_required("station_count", |field| {
        field.to_integer(1..=MAX_STATION_COUNT)
    })?;
    let mut scenario = Scenario::new(seed, Duration::from_secs_f64(duration_s), station_count);
    table.read_into("channel", &mut scenario.channel, parse_channel)?;
    table.read_into("stations", &mut scenario.stations, |field| {
        parse_station_settings(field, station_count)
    })?;
    let parser = EventParser {
        station_count,
        base_directory,
    };
    table.read_into("event", &mut scenario.events, |field| {
        let events = field.to_elements();
        events
            .iter()
            .map(|event| parser.parse_event(event))
            .collect()
    })?;
    Ok(scenario)
}

fn parse_seed(field: &Field) -> Result<u64> {
    field
        .deserialize()
        .or_else(|_| Ok(field.to_integer(0..=usize::MAX)? as u64))
}

fn parse_channel(field: &Field) -> Result<ChannelSettings> {
    let mut table = field.to_table()?;
    table.check_keys(CHANNEL_KEYS)?;
    let profile: Option<Profile> = table.read_optional("profile", Field::deserialize)?;
    let mut channel = ChannelSettings::from(profile.unwrap_or_default());
    table.read_into("slot_rate_kbps", &mut channel.slot_rate_kbps, |field| {
        Ok(field.to_number(1000.0..=100_000.0)? as u32)
    })?;
    table.read_into("mtu_bytes", &mut channel.mtu_bytes, |field| {
        Ok(field.to_integer(68..=u16::MAX.into())? as u16)
    })?;
    for (key, target, max) in [
        ("delay_ms", &mut channel.delay_ms, 10_000.0),
        ("jitter_ms", &mut channel.jitter_ms, 1000.0),
        ("burst_ms", &mut channel.burst_ms, 1000.0),
        ("fade_gap_s", &mut channel.fade_gap_s, MAX_SECONDS),
        (
            "uplink_fade_gap_s",
            &mut channel.uplink_fade_gap_s,
            MAX_SECONDS,
        ),
        ("duplicate_percent", &mut channel.duplicate_percent, 100.0),
        ("reorder_percent", &mut channel.reorder_percent, 100.0),
        ("corrupt_percent", &mut channel.corrupt_percent, 100.0),
    ] {
        table.read_into(key, target, |field| field.to_number(0.0..=max))?;
    }
    for (key, target, max) in [
        ("loss_percent", &mut channel.loss_percent, 100.0),
        ("fade_ms", &mut channel.fade_ms, 600_000.0),
    ] {
        table.read_into(key, target, |field| field.to_bounds(0.0..=max))?;
    }
    for (key, target) in [
        ("monsoon_gap_s", &mut channel.monsoon_gap_s),
        ("power_uptime_s", &mut channel.power_uptime_s),
    ] {
        table.read_into(key, target, |field| match field.to_number(0.0..=1e9)? {
            seconds if 0.0 < seconds && seconds < 1.0 => {
                Err(field.build_error("expected 0, or at least 1"))
            }
            seconds => Ok(seconds),
        })?;
    }
    table.read_into(
        "is_back_to_back",
        &mut channel.is_back_to_back,
        Field::deserialize,
    )?;
    channel.outage_end_s = table.read_optional("outage_end_s", Field::to_seconds)?;
    table.read_into("collision", &mut channel.collision, Field::deserialize)?;
    Ok(channel)
}

fn parse_station_settings(field: &Field, station_count: usize) -> Result<StationSettings> {
    let mut table = field.to_table()?;
    table.check_keys(STATION_KEYS)?;
    let mut settings = StationSettings::default();
    for (key, target, max) in [
        ("clock_drift_ppm", &mut settings.clock_drift_ppm, 1000.0),
        ("clock_offset_s", &mut settings.clock_offset_s, 1e9),
    ] {
        table.read_into(key, target, |field| field.to_number(0.0..=max))?;
    }
    table.read_into("source_id_bits", &mut settings.source_id_bits, |field| {
        Ok(field.to_integer(0..=32)? as u8)
    })?;
    table.read_into(
        "playout_delay_ms",
        &mut settings.playout_delay_ms,
        parse_playout_delay,
    )?;
    table.read_into("codec", &mut settings.codec, Field::deserialize)?;
    table.read_into(
        "is_recording",
        &mut settings.is_recording,
        Field::deserialize,
    )?;
    table.read_into("receive_only", &mut settings.receive_only, |field| {
        parse_stations(field, station_count)
    })?;
    let repairer = table.read_optional("repairer", |field| {
        let stations = parse_stations(field, station_count)?;
        if !settings.is_recording {
            return Err(field.build_error("a repairer needs stations.is_recording = true"));
        }
        if stations
            .iter()
            .any(|&index| settings.is_receive_only(index))
        {
            return Err(field.build_error(
                "a repairer needs an uplink, so it cannot be in stations.receive_only",
            ));
        }
        Ok(stations)
    })?;
    settings.repairer = repairer.unwrap_or_default();
    settings.transcoding_station = table.read_optional("transcoding_station", |field| {
        field.to_integer(0..=station_count - 1)
    })?;
    settings.name_bytes = table.read_optional("name_bytes", |field| {
        field.to_integer(0..=lectern_types::limits::MAX_NAME_BYTES)
    })?;
    Ok(settings)
}

fn parse_stations(field: &Field, station_count: usize) -> Result<StationSet> {
    match field.as_str() {
        Some(text) => {
            StationSet::parse(text, station_count).map_err(|message| field.build_error(message))
        }
        None => Ok(StationSet::from_iter([
            field.to_integer(0..=station_count - 1)?
        ])),
    }
}

fn parse_playout_delay(field: &Field) -> Result<u32> {
    let (min_ms, max_ms) = PLAYOUT_DELAYS_MS.into_inner();
    Ok(field.to_number(min_ms as f64..=max_ms as f64)? as u32)
}

struct EventParser<'a> {
    station_count: usize,
    base_directory: Option<&'a Path>,
}

impl EventParser<'_> {
    fn parse_event(&self, field: &Field) -> Result<ScenarioEvent> {
        let mut table = field.to_table()?;
        let (action_name, action_keys) = table.read_required("action", |field| {
            let name: String = field.deserialize()?;
            let entries = ACTION_KEYS.into_iter().chain(SEMINAR_ACTION_KEYS);
            let entry = entries.clone().find(|entry| entry.0 == name);
            entry.ok_or_else(|| {
                let names = Vec::from_iter(entries.map(|entry| entry.0)).join(", ");
                field.build_error(format!("unknown action {name:?}, expected one of {names}"))
            })
        })?;
        table.check_keys(&[EVENT_KEYS, action_keys].concat())?;
        Ok(ScenarioEvent {
            time: table.read_required("at_s", Field::to_duration)?,
            stations: table.read_required("stations", |field| {
                parse_stations(field, self.station_count)
            })?,
            spread: table
                .read_optional("spread_s", Field::to_duration)?
                .unwrap_or_default(),
            action: self.parse_action(action_name, &mut table)?,
        })
    }

    fn parse_action(&self, name: &str, table: &mut Table) -> Result<Action> {
        let read_duration =
            |table: &mut Table| table.read_required("duration_s", Field::to_duration);
        let read_link = |table: &mut Table| table.read_optional("link", Field::deserialize);
        let default_media = MediaSet::from_iter([MediaKind::Audio, MediaKind::Video]);
        Ok(match name {
            "request_floor" => Action::RequestFloor {
                media: table
                    .read_optional("media", Field::deserialize)?
                    .unwrap_or(default_media),
                camera: table.read_optional("camera", |field| self.parse_video_path(field))?,
                screen: table.read_optional("screen", |field| self.parse_screen(field))?,
                is_live: table.read_optional("is_live", Field::deserialize)?,
                input: table.read_optional("input", Field::deserialize)?,
                hold: table.read_optional("hold_s", Field::to_duration)?,
            },
            "release_floor" => Action::ReleaseFloor,
            "request_presenter" => Action::RequestPresenter,
            "release_presenter" => Action::ReleasePresenter {
                to: table.read_optional("to", |field| self.parse_station_index(field))?,
            },
            "set_screen" => Action::SetScreen {
                screen: table.read_optional("screen", |field| self.parse_screen(field))?,
                size: table.read_optional("size", Field::deserialize)?,
                slide_s: table
                    .read_optional("slide_s", |field| field.to_number(0.1..=MAX_SECONDS))?,
                is_live: table.read_optional("is_live", Field::deserialize)?,
            },
            "set_camera" => Action::SetCamera {
                camera: table.read_required("camera", |field| self.parse_video_path(field))?,
            },
            "show_page" => Action::ShowPage {
                page: table.read_required("page", |field| field.to_integer(1..=u16::MAX.into()))?,
            },
            "move_pointer" => Action::MovePointer {
                rate_hz: table.read_required("rate_hz", |field| field.to_number(0.001..=1000.0))?,
                duration: read_duration(table)?,
            },
            "set_focus" => Action::SetFocus {
                count: table
                    .read_required("count", |field| field.to_integer(0..=MAX_FOCUS_AREA_COUNT))?,
                label_bytes: table
                    .read_optional("label_bytes", |field| field.to_integer(0..=MAX_LABEL_BYTES))?
                    .unwrap_or(0),
            },
            "set_description" => Action::SetDescription {
                bytes: table
                    .read_required("bytes", |field| field.to_integer(0..=MAX_DESCRIPTION_BYTES))?,
            },
            "ask_question" => Action::AskQuestion {
                bytes: table
                    .read_required("bytes", |field| field.to_integer(0..=MAX_QUESTION_BYTES))?,
            },
            "remove_question" => Action::RemoveQuestion,
            "send_file" => Action::SendFile {
                file: super::GeneratedFile {
                    bytes: table.read_required("bytes", |field| field.to_integer(0..=4 << 30))?
                        as u64,
                    content: table
                        .read_optional("content", |field| field.to_integer(0..=1000))?
                        .unwrap_or(0) as u64,
                },
                repeat: table.read_optional("repeat_s", Field::to_duration)?,
            },
            "set_playout_delay" => Action::SetPlayoutDelay {
                playout_delay_ms: table.read_required("playout_delay_ms", parse_playout_delay)?,
            },
            "kill" => Action::Kill {
                restart_after: table.read_optional("restart_after_s", Field::to_duration)?,
                disk: self.parse_disk(table)?,
            },
            "shut_down" => Action::ShutDown {
                restart_after: table.read_optional("restart_after_s", Field::to_duration)?,
            },
            "reboot" => Action::Reboot,
            "step_clock" => Action::StepClock {
                step_s: table.read_required("step_s", |field| field.to_number(-1e9..=1e9))?,
            },
            "save_disk" => Action::SaveDisk,
            "start" => Action::Start {
                clone_of: table
                    .read_optional("clone_of", |field| self.parse_station_index(field))?,
                disk_of: table.read_optional("disk_of", |field| self.parse_station_index(field))?,
            },
            "pause" => Action::Pause {
                duration: read_duration(table)?,
            },
            "cut" => Action::Cut {
                duration: read_duration(table)?,
                link: read_link(table)?.unwrap_or_default(),
            },
            "fade" => Action::Fade {
                duration: read_duration(table)?,
                link: read_link(table)?.unwrap_or_default(),
            },
            "set_loss" => Action::SetLoss {
                loss_percent: table.read_required("loss_percent", Field::to_percent)?,
                duration: read_duration(table)?,
            },
            "set_slot_rate" => Action::SetSlotRate {
                slot_rate_kbps: table.read_required("slot_rate_kbps", |field| {
                    field.to_number(UPLINK_RATE_RANGE_KBPS)
                })? as u32,
                duration: read_duration(table)?,
            },
            _ => Action::Seminar(SeminarAction::parse(name, table)?),
        })
    }

    fn parse_disk(&self, table: &mut Table) -> Result<Disk> {
        let source_index =
            table.read_optional("disk_of", |field| self.parse_station_index(field))?;
        let mut disk = source_index.map_or(Disk::Empty, Disk::CopyOf);
        for (key, selected_disk) in [("keep_disk", Disk::Own), ("restore_disk", Disk::Saved)] {
            let previous_disk = disk;
            table.read_into(key, &mut disk, |field| {
                match (field.deserialize()?, previous_disk) {
                    (false, _) => Ok(previous_disk),
                    (true, Disk::Empty) => Ok(selected_disk),
                    (true, _) => Err(field
                        .build_error("expected only one of keep_disk, restore_disk and disk_of")),
                }
            })?;
        }
        Ok(disk)
    }

    fn parse_station_index(&self, field: &Field) -> Result<usize> {
        field.to_integer(0..=self.station_count - 1)
    }

    fn parse_screen(&self, field: &Field) -> Result<ScreenContent> {
        if find_video_file(&ScreenContent::Directory(field.deserialize()?)).is_some() {
            return self.parse_video_path(field).map(ScreenContent::Directory);
        }
        match field.deserialize()? {
            ScreenContent::Directory(path) if !path.starts_with(GENERATED_DECK_PREFIX) => self
                .resolve_path(field, path, "deck")
                .map(ScreenContent::Directory),
            content @ ScreenContent::Generated(_) => GeneratedContent::try_from(&content)
                .map(Into::into)
                .map_err(|error| field.build_error(error.to_string())),
            content => Ok(content),
        }
    }

    fn parse_video_path(&self, field: &Field) -> Result<PathBuf> {
        self.resolve_path(field, field.deserialize()?, "video file")
    }

    fn resolve_path(&self, field: &Field, path: PathBuf, file_type: &str) -> Result<PathBuf> {
        let Some(base_directory) = self.base_directory else {
            return Ok(path);
        };
        let path = base_directory.join(path);
        path.canonicalize().map_err(|error| {
            field.build_error(format!(
                "cannot read the {file_type} {}: {error}",
                path.display()
            ))
        })
    }
}
