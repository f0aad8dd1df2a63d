//! Runs the inputs that ffmpeg decodes, and the mixer, while they are needed.

use lectern_types::{LocalTime, MediaKind};

use super::Driver;
use crate::input::{Mixer, Origin};
use crate::{ProblemKind, lock_mutex};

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

    /// Sends the audio through the mixer while the screen has sound.
    ///
    /// A new encoder leaves a gap in the voice, so a change of that sound keeps the mixer. So does
    /// its end, unless the voice arrives encoded and can then pass unchanged again.
    pub fn reconcile_mixer(&mut self) {
        let kind = MediaKind::Audio;
        let sound = self.inputs.find_screen_sound();
        let sound = sound.filter(|_| self.inputs.lifecycle.is_running(kind));
        let has_voice = self.inputs.lifecycle.is_input_on_air(kind);
        let input = &mut self.inputs.by_kind[kind as usize];
        let has_raw_voice = has_voice
            && !input.is_captured
            && matches!(input.origin, Origin::Source(_) | Origin::Ingest);
        if let Some(mixer) = &input.mixer
            && mixer.has_voice == has_voice
            && (sound.is_some() || has_raw_voice)
        {
            *lock_mutex(&mixer.track) = sound.unwrap_or_default();
        } else if input.mixer.is_some() || sound.is_some() {
            match input.is_captured {
                true => input.encoder = None,
                false => self.inputs.replace_producer(kind),
            }
            self.inputs.by_kind[kind as usize].mixer = sound.map(|track| Mixer {
                has_voice,
                clock: Some(self.clock),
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
