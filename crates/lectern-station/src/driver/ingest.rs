//! Runs the inputs that ffmpeg decodes, and the mixer, while they are needed.

use lectern_types::{LocalTime, MediaKind};

use super::Driver;
use crate::ProblemKind;
use crate::input::Mixer;

impl Driver {
    /// Opens the devices and files that are on air, and closes the others.
    pub fn reconcile_ingests(&mut self) {
        let media_on_air = self.inputs.get_origins_on_air();
        for input in &mut self.inputs.ingests {
            let is_on_air = input.media.iter().any(|kind| media_on_air.contains(kind));
            if let Err(error) = input.set_on_air(is_on_air, self.clock) {
                for problem in input.media.iter().map(ProblemKind::from_input) {
                    self.diagnosis.report_incident(
                        self.clock.read_time(),
                        problem,
                        error.to_string(),
                    );
                }
            }
            input.select_media(media_on_air);
        }
    }

    /// Sends the audio through the mixer exactly while the screen has sound.
    pub fn reconcile_mixer(&mut self) {
        let kind = MediaKind::Audio;
        let sound = self.inputs.find_screen_sound();
        let sound = sound.filter(|_| self.inputs.lifecycle.is_running(kind));
        let has_voice = self.inputs.lifecycle.is_input_on_air(kind);
        let input = &mut self.inputs.by_kind[kind as usize];
        let current = input
            .mixer
            .as_ref()
            .map(|mixer| (&mixer.track, mixer.has_voice));
        if current != sound.as_ref().map(|track| (track, has_voice)) {
            match input.is_captured {
                true => input.encoder = None,
                false => self.inputs.replace_producer(kind),
            }
            self.inputs.by_kind[kind as usize].mixer = sound.map(|track| Mixer {
                has_voice,
                ..Mixer::from_track(track)
            });
        }
        self.start_encoder(kind);
    }

    pub fn check_ingests(&mut self, now: LocalTime) {
        self.reconcile_ingests();
        let requested_media = self.inputs.lifecycle.get_requested_media();
        for kind in MediaKind::ALL {
            let Some(ingest) = self.inputs.find_ingest(kind) else {
                continue;
            };
            // An idle studio is no problem while its station only listens.
            let is_requested = requested_media.is_some_and(|media| media.contains(kind));
            let problem = match is_requested {
                true => ingest.get_problem(kind),
                false => ingest.get_failure(kind),
            };
            if let Some(message) = problem {
                self.diagnosis
                    .report_problem(now, ProblemKind::from_input(kind), message);
            }
        }
    }
}
