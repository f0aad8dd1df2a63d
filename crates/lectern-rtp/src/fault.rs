//! The reasons for which the traffic on an input port stays off the air.

/// Weight of an invalid packet in [`FormatCheck`]. A valid packet weighs -1.
const INVALID_WEIGHT: u8 = 3;
const FAULT_SCORE: u8 = 3 * INVALID_WEIGHT;
const MAX_SCORE: u8 = 8 * INVALID_WEIGHT;

/// The reason why a stream cannot be sent, with the encoder setting that removes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputFault {
    /// The datagrams have no valid RTP header.
    #[error("the datagrams are not RTP (ffmpeg: -f rtp)")]
    NotRtp,
    /// The payload type is that of an MPEG transport stream.
    #[error("the payload is MPEG-TS, not Opus or H.264 (ffmpeg: -f rtp, not -f rtp_mpegts)")]
    TransportStream,
    /// RFC 3551 assigns the payload type to another codec.
    #[error("payload type {0} is neither Opus nor H.264 (ffmpeg: -c:a libopus or -c:v libx264)")]
    StaticPayloadType(u8),
    /// The payloads have the structure of RFC 3640.
    #[error("the codec is AAC, not Opus (ffmpeg: -c:a libopus; GStreamer: opusenc ! rtpopuspay)")]
    Aac,
    /// The payloads are no Opus packets, or their durations contradict their timing.
    #[error("the codec is not Opus (ffmpeg: -c:a libopus; GStreamer: opusenc ! rtpopuspay)")]
    NotOpus,
    /// The payloads have the headers of RFC 7798.
    #[error("the codec is H.265, not H.264 (ffmpeg: -c:v libx264; GStreamer: x264enc)")]
    H265,
    /// The payloads are not NAL units, STAP-A or FU-A.
    #[error(
        "the codec is not H.264 in packetization mode 0 or 1 without data partitioning \
         (ffmpeg: -c:v libx264; GStreamer: x264enc ! rtph264pay)"
    )]
    NotH264,
    /// A keyframe arrived before any SPS or PPS of its encoder.
    #[error("{}", lectern_picture::h264::H264Error::MissingParameterSets)]
    MissingParameterSets,
    /// The stream has recovery points in place of IDR pictures.
    #[error(
        "the encoder sends recovery points (intra refresh or an open GOP) and no IDR keyframe \
         in 2 s (ffmpeg: -flags +cgop -intra-refresh 0; x264: no --open-gop or --intra-refresh)"
    )]
    RecoveryPoints,
    /// A reference chain is too long for a station that joins late.
    #[error("its keyframe interval exceeds 2 s")]
    LongKeyframeInterval,
}

/// Decides from recent packets whether a stream has the expected format.
///
/// The fault begins when more than a quarter of the packets are invalid, so isolated corrupt
/// packets refuse nothing, and accidentally valid packets of another codec admit nothing.
#[derive(Default)]
pub(crate) struct FormatCheck {
    score: u8,
    fault: Option<InputFault>,
    /// The most frequent cause, by the Boyer-Moore majority vote, and its lead.
    majority: Option<(InputFault, u8)>,
}

impl FormatCheck {
    pub fn add_result(&mut self, result: Result<(), InputFault>) {
        let Err(cause) = result else {
            self.score = self.score.saturating_sub(1);
            self.fault = self.fault.filter(|_| self.score > 0);
            return;
        };
        self.score = (self.score + INVALID_WEIGHT).min(MAX_SCORE);
        let (majority, _) = *self.majority.insert(match self.majority {
            Some((majority, lead)) if majority == cause => (cause, (lead + 1).min(MAX_SCORE)),
            Some((majority, lead)) if lead > 0 => (majority, lead - 1),
            _ => (cause, 1),
        });
        if self.score >= FAULT_SCORE {
            self.fault = Some(majority);
        }
    }

    pub fn get_fault(&self) -> Option<InputFault> {
        self.fault
    }
}
