//! Limits and defaults of the channel and of user input.

use std::time::Duration;

/// Number of uplink slots.
pub const SLOT_COUNT: usize = 4;
/// IPv4 and UDP header bytes that count against the slot rate for each packet.
pub const IP_UDP_HEADER_BYTES: usize = 28;
/// Default capacity of one slot.
pub const DEFAULT_SLOT_RATE_KBPS: u32 = 5000;
/// The smallest slot whose share of control traffic carries arbitration and the largest state in time.
pub const MIN_SLOT_RATE_KBPS: u32 = 2500;
/// A slot whose capacity has fallen under this is *slow*. It carries sound, then the screen, then the camera.
pub const SLOW_SLOT_RATE_KBPS: u32 = 1250;
/// Default size of a socket's receive buffer: about 0.9 s of a full channel.
pub const DEFAULT_RECEIVE_BUFFER_BYTES: u32 = 2 << 20;
/// Default audio deadline, counted from capture.
pub const DEFAULT_PLAYOUT_DELAY: Duration = Duration::from_millis(400);
/// The playout delays that a user may choose. With a longer one, a camera can miss the 3 s of a late
/// join, and the next speaker cuts off the previous one's last words.
pub const PLAYOUT_DELAYS_MS: std::ops::RangeInclusive<u64> = 50..=1000;
/// Time by which the video deadline exceeds the audio deadline.
pub const LIP_SYNC_LIMIT: Duration = Duration::from_millis(90);
/// Maximum UTF-8 length of a station name.
pub const MAX_NAME_BYTES: usize = 64;
/// Maximum UTF-8 length of a session description.
pub const MAX_DESCRIPTION_BYTES: usize = 65_536;
/// Maximum UTF-8 length of the title that a presenter inherits.
pub const MAX_TITLE_BYTES: usize = 256;
/// Maximum number of focus areas.
pub const MAX_FOCUS_AREA_COUNT: usize = 256;
/// Maximum UTF-8 length of a focus label.
pub const MAX_LABEL_BYTES: usize = 256;
/// Maximum UTF-8 length of a question.
pub const MAX_QUESTION_BYTES: usize = 500;
/// Maximum length of the question queue.
pub const MAX_QUESTION_COUNT: usize = 150;
/// Maximum UTF-8 length of the presenter's reply to a question.
pub const MAX_REPLY_BYTES: usize = 500;
/// Maximum UTF-8 length of a poll's question.
pub const MAX_POLL_QUESTION_BYTES: usize = 300;
/// Maximum number of a poll's options.
pub const MAX_POLL_OPTION_COUNT: usize = 8;
/// Maximum UTF-8 length of a poll's option.
pub const MAX_POLL_OPTION_BYTES: usize = 80;
/// Maximum number of one station's votes for one option.
pub const MAX_VOTE_COUNT: usize = 9999;
/// Maximum number of stations whose answers one poll counts.
pub const MAX_ANSWER_COUNT: usize = 1024;
/// How long a console shows a request before its station complies.
pub const COUNTDOWN_DURATION: Duration = Duration::from_secs(15);
