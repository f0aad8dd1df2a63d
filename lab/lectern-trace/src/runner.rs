//! The runner log: the run's parameters, process lifetimes, user actions and resource use.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use lectern_types::{
    ChairCommand, Command, CountdownId, MediaKind, MediaSet, Point, PollId, PollPhase, QuestionId,
    Slot,
};
use serde::{Deserialize, Serialize};

use crate::scenario::{Disk, GeneratedFile, LinkFault, Scenario, ScreenSettings};
use crate::{
    Digest, LogRecord, LogWriter, MILLISECOND, Micros, StationIndex, StoredRange, Votes, pad_votes,
};

/// Writes a runner log.
pub type RunnerLogWriter<W> = LogWriter<RunnerRecord, W>;

/// One process of a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    /// The station.
    pub station: StationIndex,
    /// The number of earlier processes of the station.
    pub generation: u32,
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.generation {
            0 => write!(formatter, "station {}", self.station),
            count => write!(formatter, "station {} (restart {count})", self.station),
        }
    }
}

/// One entry of the runner log. Entries may be in any order; equal times keep their log order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunnerRecord {
    /// When the event happened. Each variant of [`RunnerEvent`] says which instant that is.
    pub time: Micros,
    /// The event.
    pub event: RunnerEvent,
}

impl LogRecord for RunnerRecord {
    const SIGNATURE: [u8; 6] = *b"LCTRUN";
}

/// Something that the runner did or measured.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RunnerEvent {
    /// Time 0 of the scenario.
    Start(RunInfo),
    /// The end of the judged time, before any process is stopped.
    End,
    /// A process is about to be spawned.
    Spawn {
        /// The process.
        process: ProcessId,
        /// Its display name.
        name: String,
    },
    /// SIGKILL is about to be sent.
    Kill(StationIndex),
    /// SIGSTOP is about to be sent.
    Pause(StationIndex),
    /// SIGCONT is about to be sent.
    Resume(StationIndex),
    /// A process that the runner had not stopped was found to have exited.
    UnexpectedExit {
        /// The station.
        station: StationIndex,
        /// The exit status and the last error output.
        status: String,
    },
    /// A command was about to be submitted. The station accepted it.
    Command {
        /// The station.
        station: StationIndex,
        /// The command.
        command: CommandSummary,
        /// The time until the response arrived.
        latency: Micros,
    },
    /// An action did not fit the state of the station.
    Refusal {
        /// The station.
        station: StationIndex,
        /// The name of the scenario action.
        action: String,
        /// The error message.
        reason: String,
    },
    /// A change of the screen source was about to be submitted. The station accepted it.
    SetScreen {
        /// The station.
        station: StationIndex,
        /// The scenario's `screen` value. `off` stops the source.
        screen: String,
        /// The mean time between slide changes.
        slide_s: f64,
    },
    /// A periodic sample of the resource use of a station's current process.
    Usage {
        /// The station.
        station: StationIndex,
        /// CPU time since the process started.
        cpu_time: Micros,
        /// Current resident memory.
        rss_kib: u64,
        /// Peak resident memory.
        peak_rss_kib: u64,
    },
    /// The runner found the host overloaded, for the given reason.
    HostOverload(String),
    /// The largest error of a time measured between this host and another one.
    ClockError(Micros),
    /// The station runs on another host. Its records, shifted to this host's clock, are the truth
    /// about what it sent. It is not judged as a receiver.
    RemoteStation(StationIndex),
    /// A scripted fault of a link is about to begin. The bus log has its exact times.
    LinkFault {
        /// The station.
        station: StationIndex,
        /// The fault.
        fault: LinkFault,
        /// Its scripted length.
        duration: Micros,
    },
    /// The run is about to end before its scenario does.
    Interruption,
    /// The command that turns a deck to another page was about to be submitted. The station accepted it.
    PageTurn {
        /// The station.
        station: StationIndex,
        /// The time until the response arrived.
        latency: Micros,
    },
    /// A camera picture or a changed screen was about to be written to a station's outside encoder.
    Handover {
        /// The station.
        station: StationIndex,
        /// The medium.
        kind: MediaKind,
    },
    /// A frame of a station with an outside encoder shows the picture of the handover at this time.
    FrameSource {
        /// The sender.
        process: ProcessId,
        /// The medium.
        kind: MediaKind,
        /// The number of earlier frames of that medium that the process accepted.
        index: u32,
        /// Luma PSNR against that picture, where it was measured.
        psnr_db: Option<f32>,
    },
    /// An entry appeared in a station's files directory.
    FileStored {
        /// The station.
        station: StationIndex,
        /// The entry's name.
        name: String,
        /// The file that it is, unless its name or its content is wrong.
        file: Option<GeneratedFile>,
    },
    /// A video file is about to become a station's camera.
    SetCamera {
        /// The station.
        station: StationIndex,
        /// The file.
        camera: PathBuf,
    },
    /// The video file that is a station's screen has a new picture, whether or not the station takes it.
    ScreenChange(StationIndex),
    /// A station was not ready for a picture of the video file that is its camera.
    SkippedCameraPicture(StationIndex),
    /// The station's RTP output is about to be configured to transcode AV1 to H.264.
    TranscodingOutput(StationIndex),
    /// The state directory of a station is about to be copied for a later `restore_disk`.
    SaveDisk(StationIndex),
    /// The station's newest process has started with this state directory.
    MountDisk(StationIndex, Disk),
    /// The page of the [`Self::PageTurn`] before it. The simulator, which has no placeholders, omits it.
    PageTarget {
        /// The station.
        station: StationIndex,
        /// The page, counted from 0.
        page_index: usize,
    },
    /// The process is about to release its slot and exit. A [`Self::Kill`] marks its exit.
    ShutDown(StationIndex),
    /// The station's next process is the first after a boot of its host.
    Reboot(StationIndex),
    /// The wall clock of the station's host is about to step by this time.
    ClockStep(StationIndex, Micros),
    /// The runner has woken for its next step, with this lateness, which is over its limit.
    LateWakeUp(Micros),
    /// What the disk of a recording process held of the lesson after its end. It may follow [`Self::End`].
    StoredLesson(ProcessId, Vec<StoredRange>),
}

impl RunnerEvent {
    /// Returns the event for `fault`, which lasts for `duration`.
    pub fn from_link_fault(station: StationIndex, fault: LinkFault, duration: Duration) -> Self {
        Self::LinkFault {
            station,
            fault,
            duration: duration.as_micros() as Micros,
        }
    }

    /// Returns the event for a `set_screen` action that `station` accepted.
    pub fn from_screen_settings(station: StationIndex, settings: &ScreenSettings) -> Self {
        Self::SetScreen {
            station,
            screen: settings.screen.to_string(),
            slide_s: settings.slide_s,
        }
    }
}

/// The parameters of a run that the checker needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunInfo {
    /// The title of the report, such as the scenario's file name.
    pub title: String,
    /// The seed in effect.
    pub seed: u64,
    /// The number of stations in the scenario.
    pub station_count: u32,
    /// The capacity of one slot.
    pub slot_rate_kbps: u32,
    /// The channel delay without jitter.
    pub channel_delay: Micros,
    /// The audio deadline, counted from capture.
    pub playout_delay: Micros,
    /// Whether the run was in virtual time. Any other run must have observer logs.
    pub is_simulated: bool,
    /// Whether the stations store and repair the lesson.
    pub is_recording: bool,
    /// The stations that send repair in a free slot.
    pub repairers: Vec<StationIndex>,
}

impl Scenario {
    /// Returns the parameters that start a runner log.
    pub fn to_run_info(&self, title: String, is_simulated: bool) -> RunInfo {
        RunInfo {
            title,
            seed: self.seed,
            station_count: self.station_count as u32,
            slot_rate_kbps: self.channel.slot_rate_kbps,
            channel_delay: (self.channel.delay_ms * MILLISECOND as f64) as Micros,
            playout_delay: Micros::from(self.stations.playout_delay_ms) * MILLISECOND,
            is_simulated,
            is_recording: self.stations.is_recording,
            repairers: (self.stations.repairer.iter())
                .map(|&index| index as StationIndex)
                .collect(),
        }
    }
}

/// A [`Command`] with digests in place of its large values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommandSummary {
    /// See [`Command::RequestFloor`].
    RequestFloor(MediaSet),
    /// See [`Command::ReleaseFloor`].
    ReleaseFloor,
    /// See [`Command::RequestPresenter`].
    RequestPresenter,
    /// See [`Command::ReleasePresenter`].
    ReleasePresenter,
    /// See [`Command::HandOverPresenter`].
    HandOverPresenter(Slot),
    /// See [`Command::SetPointer`].
    SetPointer(Option<Point>),
    /// See [`Command::SetFocus`].
    SetFocus {
        /// The rectangles.
        rectangles: Digest,
        /// The labels.
        labels: Digest,
    },
    /// See [`Command::SetDescription`].
    SetDescription(Digest),
    /// See [`Command::AskQuestion`].
    AskQuestion(Digest),
    /// See [`Command::DismissQuestion`].
    DismissQuestion(QuestionId),
    /// See [`Command::AnswerPoll`].
    AnswerPoll(PollId, Votes),
    /// See [`Command::ConfirmCountdown`].
    ConfirmCountdown(CountdownId),
    /// See [`Command::DeclineCountdown`].
    DeclineCountdown(CountdownId),
    /// See [`ChairCommand::CallOn`].
    CallOn(Option<QuestionId>),
    /// See [`ChairCommand::ReserveSlot`].
    ReserveSlot(bool),
    /// See [`ChairCommand::SetSeminarEnded`].
    SetSeminarEnded(bool),
    /// See [`ChairCommand::ClearQuestions`].
    ClearQuestions,
    /// See [`ChairCommand::UndoDismissal`].
    UndoDismissal,
    /// The end of a request to a speaker, or another change of the poll's phase, whose effect the station logs show.
    OtherChairCommand,
    /// Sends a file, and repeats it for the given time or the default one.
    SendFile(GeneratedFile, Option<Duration>),
    /// See [`Command::SetPlayoutDelay`].
    SetPlayoutDelay(Duration),
    /// See [`ChairCommand::OpenPoll`].
    OpenPoll,
    /// [`ChairCommand::SetPollPhase`] with the last phase.
    RemovePoll(PollId),
    /// Asks the holder of a slot to mute or to release.
    AskSpeaker(Slot),
}

impl From<&Command> for CommandSummary {
    fn from(command: &Command) -> Self {
        match command {
            Command::RequestFloor(media) => Self::RequestFloor(*media),
            Command::ReleaseFloor => Self::ReleaseFloor,
            Command::RequestPresenter => Self::RequestPresenter,
            Command::ChooseSeminar(_) => Self::OtherChairCommand,
            Command::ReleasePresenter => Self::ReleasePresenter,
            Command::HandOverPresenter(slot) => Self::HandOverPresenter(*slot),
            Command::SetPointer { position, .. } => Self::SetPointer(*position),
            Command::SetFocus { areas, .. } => Self::SetFocus {
                rectangles: Digest::from_rectangles(areas.iter().map(|area| area.rectangle)),
                labels: Digest::from_parts(areas.iter().map(|area| &area.label)),
            },
            Command::SetDescription(text) => Self::SetDescription(Digest::from_text(text)),
            Command::AskQuestion(text) => Self::AskQuestion(Digest::from_text(text)),
            Command::DismissQuestion(id) => Self::DismissQuestion(*id),
            Command::AnswerPoll { id, counts } => Self::AnswerPoll(*id, pad_votes(counts)),
            Command::ConfirmCountdown(id) => Self::ConfirmCountdown(*id),
            Command::DeclineCountdown(id) => Self::DeclineCountdown(*id),
            Command::SetPlayoutDelay(delay) => Self::SetPlayoutDelay(*delay),
            Command::Chair(command) => match *command {
                ChairCommand::CallOn(id) => Self::CallOn(id),
                ChairCommand::ReserveSlot(is_reserved) => Self::ReserveSlot(is_reserved),
                ChairCommand::SetSeminarEnded(is_ended) => Self::SetSeminarEnded(is_ended),
                ChairCommand::ReplyToQuestion(id, _) => Self::DismissQuestion(id),
                ChairCommand::ClearQuestions(_) => Self::ClearQuestions,
                ChairCommand::UndoDismissal => Self::UndoDismissal,
                ChairCommand::OpenPoll { .. } => Self::OpenPoll,
                ChairCommand::SetPollPhase(id, PollPhase::Removed) => Self::RemovePoll(id),
                ChairCommand::AskSpeaker(slot, Some(_)) => Self::AskSpeaker(slot),
                ChairCommand::AskSpeaker(..) | ChairCommand::SetPollPhase(..) => {
                    Self::OtherChairCommand
                }
            },
        }
    }
}
