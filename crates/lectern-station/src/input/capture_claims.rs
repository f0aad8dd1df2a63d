//! Decides whether a capture that lost its connection may take its source back.
//!
//! It may, unless a user has since chosen another source of that medium, switched it off, released
//! the floor, or made a new request without it.

use lectern_types::{MediaKind, MediaSet};

use super::ChoiceRecord;

#[derive(Clone, Default)]
struct Claim {
    /// The ID that the newest capture's client gave it. `None` before this process's first capture.
    capture_id: Option<String>,
    is_superseded: bool,
}

#[derive(Default)]
pub(crate) struct CaptureClaims {
    /// The captures that the next recorded request lacks only because they are disconnected.
    pub awaited_media: MediaSet,
    /// What the next process must know.
    pub record: ChoiceRecord,
    claims: [Claim; MediaKind::ALL.len()],
    requested_media: Option<MediaSet>,
    captured_media: MediaSet,
}

impl CaptureClaims {
    /// After a restart, any capture may resume that the record does not list as superseded.
    pub fn may_resume(&self, kind: MediaKind, capture_id: &str) -> bool {
        let claim = &self.claims[kind as usize];
        !claim.is_superseded
            && !self.record.is_superseded(kind, capture_id)
            && (claim.capture_id.as_ref()).is_none_or(|id| id == capture_id)
    }

    pub fn record_capture(&mut self, kind: MediaKind, capture_id: &str) {
        self.claims[kind as usize] = Claim {
            capture_id: Some(capture_id.into()),
            is_superseded: false,
        };
    }

    /// Excludes the end of a capture's connection from the next [`Self::record_choices`].
    pub fn record_disconnection(&mut self, kind: MediaKind) {
        let media = MediaSet::from_iter([kind]);
        self.requested_media = self.requested_media.map(|old| old.subtract(media));
        self.captured_media = self.captured_media.subtract(media);
    }

    /// Excludes a release that no user asked for from the next [`Self::record_choices`].
    pub fn record_unattended_release(&mut self) {
        self.requested_media = None;
    }

    /// Takes each difference from the previous call for a user's choice.
    pub fn record_choices(
        &mut self,
        requested_media: Option<MediaSet>,
        captured_media: MediaSet,
        is_screen_sound_muted: bool,
    ) {
        let previous_request = std::mem::replace(&mut self.requested_media, requested_media);
        let previous_captures = std::mem::replace(&mut self.captured_media, captured_media);
        let awaited_media = std::mem::take(&mut self.awaited_media);
        for (kind, claim) in MediaKind::ALL.into_iter().zip(&mut self.claims) {
            let is_captured = captured_media.contains(kind);
            let [was_requested, is_requested] = [previous_request, requested_media]
                .map(|request| request.map(|media| media.contains(kind)));
            match (was_requested, is_requested) {
                _ if previous_captures.contains(kind) && !is_captured => claim.is_superseded = true,
                (None | Some(false), Some(true)) => claim.is_superseded = !is_captured,
                (Some(true), Some(false)) | (Some(_), None) => claim.is_superseded = true,
                (None, Some(false)) if !awaited_media.contains(kind) => {
                    claim.is_superseded |= !is_captured && claim.capture_id.is_some()
                }
                _ => {}
            }
            if is_requested == Some(true)
                || (was_requested, is_requested) == (Some(true), Some(false))
            {
                self.record.switch_medium(kind, is_requested == Some(true));
            }
            if claim.is_superseded || claim.capture_id.is_some() {
                let capture_id = claim.capture_id.as_deref().filter(|_| !claim.is_superseded);
                self.record.choose_capture(kind, capture_id);
            }
        }
        // These are chosen too, and lack only their connection.
        let absent_media = match (previous_request, requested_media) {
            (None, None) => return,
            (None, _) => awaited_media,
            (Some(media), _) => (self.record.choices.media.unwrap_or_default()).subtract(media),
        };
        let media = requested_media.map(|media| media.iter().chain(absent_media.iter()).collect());
        self.record.choose_request(media, is_screen_sound_muted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIND: MediaKind = MediaKind::Audio;

    fn restart_claims(claims: &CaptureClaims) -> CaptureClaims {
        let mut new_claims = CaptureClaims::default();
        new_claims.record.merge_record(claims.record.clone());
        new_claims.record_choices(None, MediaSet::default(), false);
        new_claims
    }

    #[test]
    fn replaced_capture_does_not_resume_after_any_number_of_restarts() {
        let on = MediaSet::from_iter([KIND]);
        let mut claims = CaptureClaims::default();
        for capture_id in ["laptop", "hall"] {
            claims.record_capture(KIND, capture_id);
            claims.record_choices(Some(on), on, false);
        }
        let mut claims = restart_claims(&restart_claims(&claims));
        assert!(!claims.may_resume(KIND, "laptop"));
        // A crash can precede the write of the newest capture.
        assert!(claims.may_resume(KIND, "hall") && claims.may_resume(KIND, "newest"));
        claims.record_choices(Some(on), MediaSet::default(), false);
        assert!(!restart_claims(&claims).may_resume(KIND, "hall"));
    }

    #[test]
    fn process_without_its_disk_counts_above_the_old_record() {
        let mut claims = [(); 2].map(|()| CaptureClaims::default());
        for request in [Some(MediaSet::default()), None] {
            claims[0].record_choices(request, MediaSet::default(), false);
        }
        std::thread::sleep(std::time::Duration::from_millis(10));
        claims[1].record_choices(Some(MediaSet::ALL), MediaSet::default(), false);
        assert!(claims[1].record.choices.revision > claims[0].record.choices.release_revision);
    }

    #[test]
    fn only_a_user_changes_the_recorded_request() {
        let (on, off) = (MediaSet::from_iter([KIND]), MediaSet::default());
        let mut claims = CaptureClaims::default();
        claims.record_capture(KIND, "laptop");
        claims.record_choices(Some(on), on, false);
        let expected = claims.record.choices;
        claims.record_disconnection(KIND);
        claims.record_choices(Some(off), off, false);
        claims.record_unattended_release();
        claims.record_choices(None, off, false);
        let mut claims = restart_claims(&claims);
        assert_eq!(
            (claims.record.choices, expected.media),
            (expected, Some(on))
        );
        for request in [Some(off), None] {
            let revision = claims.record.choices.revision;
            claims.record_choices(request, off, false);
            assert_eq!(claims.record.choices.media, request);
            assert!(claims.record.choices.revision > revision);
        }
    }

    #[test]
    fn capture_resumes_unless_a_user_has_chosen_since() {
        let (on, off) = (MediaSet::from_iter([KIND]), MediaSet::default());
        for (is_lease_expired, requests, expected) in [
            (false, vec![Some(off)], true),
            (false, vec![Some(on)], false),
            (false, vec![Some(on), Some(off)], false),
            (false, vec![None], false),
            (true, vec![None], true),
            (true, vec![None, Some(off)], false),
        ] {
            let mut claims = CaptureClaims::default();
            claims.record_capture(KIND, "laptop");
            claims.record_choices(Some(on), on, false);
            claims.record_disconnection(KIND);
            if is_lease_expired {
                claims.record_unattended_release();
            }
            for &request in &requests {
                claims.record_choices(request, off, false);
            }
            assert_eq!(claims.may_resume(KIND, "laptop"), expected, "{requests:?}");
            assert!(!claims.may_resume(KIND, "other"));
            let claims = restart_claims(&claims);
            assert_eq!(claims.may_resume(KIND, "laptop"), expected, "{requests:?}");
        }
    }

    #[test]
    fn capture_whose_outage_is_unnoticed_does_not_resume_after_a_mute_or_a_deck() {
        let (on, off) = (MediaSet::from_iter([KIND]), MediaSet::default());
        for (request, captures, expected) in [(on, on, true), (off, on, false), (on, off, false)] {
            let mut claims = CaptureClaims::default();
            claims.record_capture(KIND, "laptop");
            claims.record_choices(Some(on), on, false);
            claims.record_choices(Some(request), captures, false);
            assert_eq!(claims.may_resume(KIND, "laptop"), expected);
        }
    }

    #[test]
    fn capture_resumes_in_a_new_request_that_awaits_it() {
        let mut claims = CaptureClaims::default();
        claims.record_capture(KIND, "laptop");
        claims.awaited_media = MediaSet::from_iter([KIND]);
        claims.record_choices(Some(MediaSet::default()), MediaSet::default(), false);
        assert!(claims.may_resume(KIND, "laptop"));
    }

    #[test]
    fn capture_resumes_after_a_restart_unless_the_input_is_chosen() {
        let mut claims = CaptureClaims::default();
        claims.record_choices(Some(MediaSet::default()), MediaSet::default(), false);
        assert!(claims.may_resume(KIND, "laptop"));
        claims.record_choices(Some(MediaSet::ALL), MediaSet::default(), false);
        assert!(!claims.may_resume(KIND, "laptop"));
    }
}
