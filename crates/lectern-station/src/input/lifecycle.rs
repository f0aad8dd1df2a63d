//! Decides which sources are announced and which run. The daemon and the simulator share it.

use lectern_types::{Command, GrantId, MediaKind, MediaSet, SpeakerAction};

/// What the owner of a [`SourceLifecycle`] must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceAction {
    /// Request the floor with these media.
    Announce(MediaSet),
    /// Start the source, or restart it if it runs, with a keyframe.
    Start(MediaKind),
    /// Stop the source.
    Stop(MediaKind),
}

/// A source runs while it is requested and available and the station holds a grant. It starts
/// again for each grant.
#[derive(Debug, Default)]
pub struct SourceLifecycle {
    /// Whether the screen has sound that is sent as audio even while the microphone is off.
    pub has_screen_sound: bool,
    /// Whether that sound is off air until the microphone is switched on or the request ends.
    pub is_screen_sound_muted: bool,
    /// The sources that run but are not announced, so that receivers withdraw their pictures.
    pub withheld_media: MediaSet,
    /// The number of floor requests so far. A change of a request's sources is none.
    pub request_count: u64,
    requested_media: Option<MediaSet>,
    /// The requested media that are available, as last given to the protocol.
    announced_media: Option<MediaSet>,
    /// The grant under which each source runs.
    grants: [Option<GrantId>; MediaKind::ALL.len()],
}

impl SourceLifecycle {
    /// Applies a user's `command`, and returns it if the protocol must execute it too.
    pub fn handle_command(&mut self, command: Command) -> Option<Command> {
        match command {
            Command::RequestFloor(media) => {
                self.request_count += u64::from(self.requested_media.replace(media).is_none());
                self.is_screen_sound_muted &= !media.contains(MediaKind::Audio);
                return None;
            }
            Command::ReleaseFloor => {
                (self.requested_media, self.is_screen_sound_muted) = (None, false)
            }
            _ => {}
        }
        Some(command)
    }

    /// Returns the user's command that an expired countdown for `action` stands for.
    pub fn build_countdown_command(&self, action: SpeakerAction) -> Option<Command> {
        let kinds = self.requested_media?.iter();
        Some(match action {
            SpeakerAction::Mute => {
                Command::RequestFloor(kinds.filter(|&kind| kind != MediaKind::Audio).collect())
            }
            SpeakerAction::Release => Command::ReleaseFloor,
        })
    }

    /// Returns the media that the user asked to send, while a floor request stands.
    pub fn get_requested_media(&self) -> Option<MediaSet> {
        self.requested_media
    }

    /// Returns whether the source of `kind` has been started and not stopped.
    pub fn is_running(&self, kind: MediaKind) -> bool {
        self.grants[kind as usize].is_some()
    }

    /// Returns whether `kind` runs with its own input, and not only for the screen's sound.
    pub fn is_input_on_air(&self, kind: MediaKind) -> bool {
        self.is_running(kind)
            && self
                .requested_media
                .is_some_and(|media| media.contains(kind))
    }

    /// Records that the source of `kind` was replaced by one that has not been started.
    pub fn reset_source(&mut self, kind: MediaKind) {
        self.grants[kind as usize] = None;
    }

    /// Returns the next action. Call it until `None` after a command or a change of an argument.
    pub fn poll_action(
        &mut self,
        available_media: MediaSet,
        grant: Option<GrantId>,
    ) -> Option<SourceAction> {
        let media = self.requested_media.map(|media| {
            let has_sound = self.has_screen_sound
                && !self.is_screen_sound_muted
                && media.contains(MediaKind::Screen);
            let kinds = media.iter().chain(has_sound.then_some(MediaKind::Audio));
            kinds
                .filter(|&kind| available_media.contains(kind))
                .collect::<MediaSet>()
        });
        let announced_media = media.map(|media| media.subtract(self.withheld_media));
        if std::mem::replace(&mut self.announced_media, announced_media) != announced_media
            && let Some(media) = announced_media
        {
            return Some(SourceAction::Announce(media));
        }
        MediaKind::ALL.into_iter().find_map(|kind| {
            let grant = grant.filter(|_| media.is_some_and(|media| media.contains(kind)));
            let previous_grant = std::mem::replace(&mut self.grants[kind as usize], grant);
            (previous_grant != grant).then_some(match grant {
                Some(_) => SourceAction::Start(kind),
                None => SourceAction::Stop(kind),
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::Slot;

    use super::SourceAction::*;
    use super::*;

    #[test]
    fn available_sources_run_once_for_each_grant() {
        let mut lifecycle = SourceLifecycle::default();
        let (kind, no_media) = (MediaKind::Audio, MediaSet::default());
        let media = MediaSet::from_iter([kind]);
        assert_eq!(
            lifecycle.handle_command(Command::RequestFloor(MediaSet::ALL)),
            None
        );
        for (available_media, nonce, expected) in [
            (media, None, vec![Announce(media)]),
            (media, Some(1), vec![Start(kind)]),
            (media, Some(1), vec![]),
            (media, Some(2), vec![Start(kind)]),
            (no_media, Some(2), vec![Announce(no_media), Stop(kind)]),
            (media, Some(2), vec![Announce(media), Start(kind)]),
            (media, None, vec![Stop(kind)]),
        ] {
            let grant = nonce.map(|nonce| GrantId {
                slot: Slot::ALL[0],
                nonce,
            });
            let actions = std::iter::from_fn(|| lifecycle.poll_action(available_media, grant));
            assert_eq!(actions.collect::<Vec<_>>(), expected);
        }
    }
}
