//! Receives the media of the one grant that a station follows in a slot.

use std::time::Duration;

use lectern_media::MediaReceiver;
use lectern_session::FollowedGrant;
use lectern_types::limits::DEFAULT_PLAYOUT_DELAY;
use lectern_types::{GrantId, LocalTime, MediaKind, MediaSet, OutputFrame, PagePosition};
use lectern_wire::WireTime;
use lectern_wire::lesson::record::ClockSample;

/// A sender's clock is not read later than this after its last packet, when it may be 2 s off.
const MAX_CLOCK_AGE: Duration = Duration::from_secs(3600);

/// The media receivers of one slot.
#[derive(Default)]
pub(crate) struct SlotReceiver {
    /// The receiver of the grant followed last. It plays out its buffered frames after a release.
    current: Option<(GrantId, Box<MediaReceiver>)>,
    /// It outputs nothing, but prevents repeated frames if its grant is followed again.
    previous: Option<(GrantId, Box<MediaReceiver>)>,
    /// Whether `current` collects packets without output.
    is_held_down: bool,
}

/// Returns how long before the end of a hold-down the first audio after it may have been captured.
///
/// Other stations may have played a rival until then. The playout delay that suits `channel_delay`
/// drops older audio by itself, but a longer one would play it from later copies.
fn get_hold_down_reach(channel_delay: Duration) -> Duration {
    DEFAULT_PLAYOUT_DELAY.max(channel_delay + Duration::from_millis(100))
}

impl SlotReceiver {
    /// Makes `followed` the slot's only source of output and returns its receiver.
    pub(crate) fn select_receiver(
        &mut self,
        playout_delay: Duration,
        followed: FollowedGrant,
    ) -> &mut MediaReceiver {
        self.stop_other_grant(followed.grant);
        self.is_held_down = followed.is_held_down;
        if self.current.is_none() {
            self.current = self.previous.take_if(|(grant, _)| *grant == followed.grant);
        }
        let (_, receiver) = self.current.get_or_insert_with(|| {
            (
                followed.grant,
                Box::new(MediaReceiver::new(playout_delay, followed.grant)),
            )
        });
        receiver.set_channel_delay(followed.channel_delay);
        if let Some(time) = followed.last_hold_down_time {
            receiver.skip_audio_before(time - get_hold_down_reach(followed.channel_delay));
        }
        receiver
    }

    /// Ends the output of the current receiver unless it belongs to `holder_grant`.
    pub(crate) fn stop_other_grant(&mut self, holder_grant: GrantId) {
        if let Some((grant, receiver)) = &mut self.current
            && *grant != holder_grant
        {
            receiver.restart_chains();
            receiver.clear_cache();
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.take_if(|(grant, _)| *grant != holder_grant);
            // A restored receiver may have frames from a hold-down, so it waits for its next packet.
            self.is_held_down = true;
        }
    }

    pub(crate) fn poll_frame(&mut self, now: LocalTime) -> Option<OutputFrame> {
        let (_, receiver) = self.current.as_mut().filter(|_| !self.is_held_down)?;
        receiver.poll_frame(now)
    }

    pub(crate) fn poll_late_frame(&mut self) -> Option<OutputFrame> {
        let (_, receiver) = self.current.as_mut().filter(|_| !self.is_held_down)?;
        receiver.poll_late_frame()
    }

    /// Returns the receiver of `grant`, if its frames are being output.
    pub(crate) fn find_receiver(&self, grant: GrantId) -> Option<&MediaReceiver> {
        let (current_grant, receiver) = self.current.as_ref().filter(|_| !self.is_held_down)?;
        (*current_grant == grant).then_some(receiver)
    }

    pub(crate) fn set_playout_delay(&mut self, playout_delay: Duration) {
        for (_, receiver) in self.current.iter_mut().chain(&mut self.previous) {
            receiver.set_playout_delay(playout_delay);
        }
    }

    /// Records that `grant` offered only `sources` at `time` on its sender's clock.
    pub(crate) fn record_sources(&mut self, time: WireTime, grant: GrantId, sources: MediaSet) {
        if let Some((current_grant, receiver)) = &mut self.current
            && *current_grant == grant
        {
            receiver.record_sources(time, sources);
        }
    }

    pub(crate) fn is_picture_withdrawn(&self, kind: MediaKind) -> bool {
        self.current
            .as_ref()
            .is_some_and(|(_, receiver)| receiver.is_picture_withdrawn(kind))
    }

    /// See [`MediaReceiver::get_max_delay`]. Returns `None` unless `grant` is the current one.
    pub(crate) fn get_max_delay(&self, grant: GrantId) -> Option<Duration> {
        let (current_grant, receiver) = self.current.as_ref()?;
        (*current_grant == grant).then(|| receiver.get_max_delay())
    }

    /// Returns the clocks of the slot's last two senders at `now`.
    pub(crate) fn sample_clocks(&self, now: LocalTime) -> impl Iterator<Item = ClockSample> {
        (self.current.iter().chain(&self.previous)).filter_map(move |(grant, receiver)| {
            let time = receiver.read_sender_clock(now, MAX_CLOCK_AGE)?;
            Some(ClockSample {
                grant: *grant,
                time,
            })
        })
    }

    pub(crate) fn get_screen_age(&self, now: LocalTime) -> Option<Duration> {
        self.current.as_ref()?.1.get_screen_age(now)
    }

    pub(crate) fn get_page_position(&self) -> Option<PagePosition> {
        self.current.as_ref()?.1.get_page_position()
    }

    pub(crate) fn get_cache_bytes(&self) -> usize {
        self.current
            .as_ref()
            .map_or(0, |(_, receiver)| receiver.get_cache_bytes())
    }

    pub(crate) fn evict_object(&mut self) {
        if let Some((_, receiver)) = &mut self.current {
            receiver.evict_object();
        }
    }

    pub(crate) fn is_screen_changing(&self, now: LocalTime) -> bool {
        (self.current.as_ref()).is_some_and(|(_, receiver)| receiver.is_screen_changing(now))
    }

    pub(crate) fn get_urgency_time(&self) -> Option<LocalTime> {
        let (_, receiver) = self.current.as_ref().filter(|_| !self.is_held_down)?;
        let wake_time = receiver.get_wake_time().into_iter();
        wake_time.chain(receiver.get_urgency_time()).min()
    }

    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        let (_, receiver) = self.current.as_ref().filter(|_| !self.is_held_down)?;
        receiver.poll_timeout()
    }
}

#[cfg(test)]
mod tests {
    use lectern_media::{MediaConfig, MediaSender};
    use lectern_types::{InputFrame, Slot, SourceId};
    use lectern_wire::Header;

    use super::*;

    #[test]
    fn longer_playout_delay_plays_no_older_audio_after_a_hold_down() {
        let to_time = |time_ms: i64| LocalTime::from_micros(1000 * time_ms);
        let grant = GrantId {
            slot: Slot::ALL[0],
            nonce: 0,
        };
        let mut sender = MediaSender::new(&MediaConfig::default(), to_time(0), 0);
        let (mut slot_receiver, mut frames) = (SlotReceiver::default(), Vec::new());
        for time_ms in (0..2000).step_by(10) {
            let (send_time, now) = (to_time(time_ms), to_time(time_ms + 270));
            let frame = InputFrame {
                capture_time: send_time,
                data: vec![1].into(),
                ..InputFrame::default()
            };
            sender
                .handle_frame(send_time, MediaKind::Audio, frame)
                .unwrap();
            let followed = FollowedGrant {
                grant,
                channel_delay: Duration::from_millis(270),
                is_held_down: now < to_time(905),
                last_hold_down_time: Some(now.min(to_time(905))),
            };
            let receiver = slot_receiver.select_receiver(Duration::from_secs(1), followed);
            let mut body = Vec::new();
            while let Some(kind) = sender.poll_packet(send_time, &mut body) {
                let header = Header {
                    kind,
                    grant,
                    source_id: SourceId(0),
                    sequence: 0,
                    send_time: send_time.into(),
                };
                let body = std::mem::take(&mut body);
                receiver.handle_packet(now, now, &header, &body).unwrap();
            }
            frames.extend(std::iter::from_fn(|| slot_receiver.poll_frame(now)));
        }
        assert_eq!(
            (frames[0].capture_time - to_time(0))
                .as_millis()
                .div_ceil(10),
            51
        );
    }

    #[test]
    fn grant_that_is_followed_again_resumes_with_a_keyframe() {
        let (config, now) = (MediaConfig::default(), LocalTime::default());
        let mut senders = [0, 1].map(|seed| MediaSender::new(&config, now, seed));
        let mut slot_receiver = SlotReceiver::default();
        let frames = [(0, 0), (0, 1), (1, 0), (0, 1), (0, 0), (0, 1)];
        let outputs = frames.map(|(nonce, reference_distance)| {
            let sender = &mut senders[nonce as usize];
            let frame = InputFrame {
                reference_distance,
                data: vec![1].into(),
                ..InputFrame::default()
            };
            sender.handle_frame(now, MediaKind::Screen, frame).unwrap();
            let grant = GrantId {
                slot: Slot::ALL[0],
                nonce,
            };
            let followed = FollowedGrant {
                grant,
                channel_delay: Duration::ZERO,
                is_held_down: false,
                last_hold_down_time: None,
            };
            let receiver = slot_receiver.select_receiver(config.playout_delay, followed);
            for sequence in 0..5 {
                let mut body = Vec::new();
                let kind = sender.poll_packet(now, &mut body).unwrap();
                let header = Header {
                    kind,
                    grant,
                    source_id: SourceId(0),
                    sequence,
                    send_time: now.into(),
                };
                receiver.handle_packet(now, now, &header, &body).unwrap();
            }
            slot_receiver.poll_frame(now).is_some()
        });
        assert_eq!(outputs, [true, true, true, false, true, true]);
    }
}
