//! The users' choices of sources, which a client that was disconnected before a restart must not undo.

use std::collections::VecDeque;

use lectern_types::{Command, MediaKind, MediaSet};
use serde::{Deserialize, Serialize};

use crate::clock::read_wall_clock;

const MAX_SUPERSEDED_COUNT: usize = 64;

/// The floor request as users last chose it. Neither a lost connection nor a shutdown changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceChoices {
    /// Increases with each change, also across restarts.
    pub revision: u64,
    /// The requested media, or `None` after a release.
    pub media: Option<MediaSet>,
    /// The media whose chosen source is a client's capture.
    pub captured_media: MediaSet,
    /// Whether the screen's sound is muted, or was at the release.
    pub screen_sound_muted: bool,
    /// The revision of the newest release, or 0.
    #[serde(default)]
    pub release_revision: u64,
    /// The revision at which a user switched each medium off, or 0 if it has been on since.
    #[serde(default)]
    pub removal_revisions: [u64; MediaKind::ALL.len()],
    /// The revision at which a client started the newest capture of each medium, or 0. A resumption does not count.
    #[serde(default)]
    pub capture_revisions: [u64; MediaKind::ALL.len()],
    /// The revision at which a user gave up the presenter role, or 0 if it has been requested since.
    #[serde(default)]
    pub presenter_release_revision: u64,
    /// The revision of a user's newest page turn, or 0.
    #[serde(default)]
    pub page_revision: u64,
    /// The revision at which a user last saved or discarded the description, or 0.
    #[serde(default)]
    pub description_revision: u64,
}

impl SourceChoices {
    /// It is at least the Unix time in milliseconds, so that a process without its disk counts above an old record.
    fn advance_revision(&mut self) -> u64 {
        self.revision =
            (self.revision.saturating_add(1)).max(read_wall_clock().max(0) as u64 / 1000);
        self.revision
    }
}

/// It lists the refused captures and not the accepted ones, so an outdated record refuses no new capture.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChoiceRecord {
    pub choices: SourceChoices,
    /// The hash of the chosen capture of each medium.
    capture_hashes: [Option<u32>; MediaKind::ALL.len()],
    /// The hashes of the captures that may not resume, oldest first.
    superseded_hashes: VecDeque<u32>,
}

impl ChoiceRecord {
    pub fn is_superseded(&self, kind: MediaKind, capture_id: &str) -> bool {
        (self.superseded_hashes).contains(&hash_capture(kind, capture_id))
    }

    /// Supersedes the previous capture of `kind`, unless it has `capture_id`.
    pub fn choose_capture(&mut self, kind: MediaKind, capture_id: Option<&str>) {
        let hash = capture_id.map(|id| hash_capture(kind, id));
        let old_hash = std::mem::replace(&mut self.capture_hashes[kind as usize], hash);
        if old_hash == hash {
            return;
        }
        self.superseded_hashes.retain(|&old| Some(old) != hash);
        self.add_superseded_hashes(old_hash);
        let is_captured = |&kind: &MediaKind| self.capture_hashes[kind as usize].is_some();
        self.choices.captured_media = MediaKind::ALL.into_iter().filter(is_captured).collect();
        self.choices.advance_revision();
    }

    pub fn choose_request(&mut self, media: Option<MediaSet>, is_screen_sound_muted: bool) {
        let choices = &mut self.choices;
        let is_screen_sound_muted =
            is_screen_sound_muted || media.is_none() && choices.screen_sound_muted;
        if (choices.media, choices.screen_sound_muted) != (media, is_screen_sound_muted) {
            (choices.media, choices.screen_sound_muted) = (media, is_screen_sound_muted);
            let revision = choices.advance_revision();
            if media.is_none() {
                choices.release_revision = revision;
            }
        }
    }

    /// Records that a user has switched `kind` on or off within a request.
    pub fn switch_medium(&mut self, kind: MediaKind, is_on: bool) {
        if !is_on || self.choices.removal_revisions[kind as usize] != 0 {
            let revision = self.choices.advance_revision();
            self.choices.removal_revisions[kind as usize] = if is_on { 0 } else { revision };
        }
    }

    /// Records a user's successful `command`, if a console could undo it after a restart.
    pub fn record_command(&mut self, command: &Command) {
        let choices = &mut self.choices;
        match command {
            // Without a request, it still cancels the return of a console.
            Command::ReleaseFloor => choices.release_revision = choices.advance_revision(),
            Command::ReleasePresenter | Command::HandOverPresenter(_) => {
                choices.presenter_release_revision = choices.advance_revision();
            }
            Command::RequestPresenter if choices.presenter_release_revision != 0 => {
                choices.advance_revision();
                choices.presenter_release_revision = 0;
            }
            Command::SetDescription(_) => choices.description_revision = choices.advance_revision(),
            _ => {}
        }
    }

    pub fn record_capture_start(&mut self, kind: MediaKind) {
        self.choices.capture_revisions[kind as usize] = self.choices.advance_revision();
    }

    pub fn record_page_turn(&mut self) {
        self.choices.page_revision = self.choices.advance_revision();
    }

    /// Adds the record of an earlier process. Choices that this process has already recorded take precedence.
    pub fn merge_record(&mut self, earlier: Self) {
        if self.choices.revision == 0 {
            *self = earlier;
            return;
        }
        let revision = self.choices.revision.max(earlier.choices.revision);
        self.choices.revision = revision.saturating_add(1);
        let new_hashes = std::mem::take(&mut self.superseded_hashes);
        self.add_superseded_hashes(earlier.superseded_hashes.into_iter().chain(new_hashes));
    }

    fn add_superseded_hashes(&mut self, hashes: impl IntoIterator<Item = u32>) {
        let is_replaced = |&hash: &u32| !self.capture_hashes.contains(&Some(hash));
        (self.superseded_hashes).extend(hashes.into_iter().filter(is_replaced));
        let excess_count = (self.superseded_hashes.len()).saturating_sub(MAX_SUPERSEDED_COUNT);
        self.superseded_hashes.drain(..excess_count);
    }
}

fn hash_capture(kind: MediaKind, capture_id: &str) -> u32 {
    crc32fast::hash(format!("{} {capture_id}", kind.as_str()).as_bytes())
}
