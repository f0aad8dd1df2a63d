//! The tuned GStreamer set-ups, as pipeline descriptions.

use std::net::SocketAddr;

use lectern_types::{MediaKind, PictureSize};

const MTU_BYTES: u32 = 1200;
/// One RaptorQ symbol holds a whole packet and its header.
const SYMBOL_BYTES: u32 = MTU_BYTES + 8;
const REPAIR_PAYLOAD_TYPE: u32 = 122;
const H264_CAPS: &str = "video/x-h264,stream-format=byte-stream,alignment=au";
const X264_ELEMENT: &str = "x264enc speed-preset=veryfast tune=zerolatency threads=1 aud=false";
/// Gives slides just over the 40 dB that Lectern must reach.
const SCREEN_RATE_CONTROL: &str = "pass=quant quantizer=34";
/// Gives about the rate of Lectern's video, because the short buffer makes x264 undershoot.
const VIDEO_RATE_CONTROL: &str = "bitrate=1660 vbv-buf-capacity=100";
const MOVING_SCREEN_RATE_CONTROL: &str = "bitrate=1900 vbv-buf-capacity=300";

/// A forward error correction scheme.
#[derive(Clone, Copy)]
enum Repair {
    /// RFC 2198: each packet also carries the one sent `distance` packets earlier.
    Redundancy { distance: u32 },
    /// SMPTE 2022-1: parity over the rows and the columns of a matrix of packets.
    Parity { column_count: u32, row_count: u32 },
    /// RFC 6682: the repair packets of each block are spread over `window_ms`.
    RaptorQ {
        source_count: u32,
        repair_count: u32,
        window_ms: u32,
    },
}

/// The settings of one stream.
#[derive(Clone, Copy)]
pub struct StreamSettings {
    pub kind: MediaKind,
    /// Whether the stream is a screen whose every change is a new slide.
    pub has_slides: bool,
    keyframe_interval: u32,
    slice_count: u32,
    repair: Repair,
    /// How long the jitter buffer waits for a missing packet.
    latency_ms: u32,
    /// The pacer priorities of source and of repair packets. Lower values go first.
    pub priorities: [u8; 2],
}

/// One GStreamer set-up.
pub struct Configuration {
    pub name: &'static str,
    pub streams: [StreamSettings; 3],
    /// Replaces the settings of the screen for a video file.
    pub moving_screen: StreamSettings,
}

const AUDIO: StreamSettings = StreamSettings {
    kind: MediaKind::Audio,
    has_slides: false,
    keyframe_interval: 1,
    slice_count: 1,
    repair: Repair::Redundancy { distance: 11 },
    latency_ms: 115,
    priorities: [0, 0],
};
const VIDEO: StreamSettings = StreamSettings {
    kind: MediaKind::Video,
    has_slides: false,
    keyframe_interval: 10,
    slice_count: 1,
    repair: Repair::RaptorQ {
        source_count: 16,
        repair_count: 4,
        window_ms: 0,
    },
    latency_ms: 250,
    priorities: [1, 1],
};
const SCREEN: StreamSettings = StreamSettings {
    kind: MediaKind::Screen,
    has_slides: true,
    keyframe_interval: 20,
    slice_count: 1,
    repair: Repair::RaptorQ {
        source_count: 8,
        repair_count: 13,
        window_ms: 500,
    },
    latency_ms: 800,
    priorities: [2, 3],
};
/// Beside the camera and its repair, the slot has room for a quarter more than a moving screen.
const MOVING_SCREEN: StreamSettings = StreamSettings {
    kind: MediaKind::Screen,
    priorities: [2, 2],
    ..VIDEO
};

/// The best set-ups from a search over GStreamer's FEC elements and their settings on this channel.
pub const CONFIGURATIONS: [Configuration; 3] = [
    Configuration {
        name: "GStreamer RaptorQ balanced",
        moving_screen: MOVING_SCREEN,
        streams: [AUDIO, VIDEO, SCREEN],
    },
    Configuration {
        name: "GStreamer RaptorQ screen first",
        moving_screen: StreamSettings {
            repair: Repair::RaptorQ {
                source_count: 16,
                repair_count: 6,
                window_ms: 0,
            },
            ..MOVING_SCREEN
        },
        streams: [
            AUDIO,
            StreamSettings {
                repair: Repair::RaptorQ {
                    source_count: 12,
                    repair_count: 3,
                    window_ms: 50,
                },
                latency_ms: 20,
                priorities: [3, 3],
                ..VIDEO
            },
            StreamSettings {
                slice_count: 2,
                repair: Repair::RaptorQ {
                    source_count: 8,
                    repair_count: 20,
                    window_ms: 400,
                },
                priorities: [1, 2],
                ..SCREEN
            },
        ],
    },
    Configuration {
        name: "GStreamer SMPTE 2022-1",
        moving_screen: StreamSettings {
            repair: Repair::Parity {
                column_count: 8,
                row_count: 8,
            },
            ..MOVING_SCREEN
        },
        streams: [
            AUDIO,
            StreamSettings {
                repair: Repair::Parity {
                    column_count: 4,
                    row_count: 6,
                },
                latency_ms: 300,
                ..VIDEO
            },
            StreamSettings {
                keyframe_interval: 5,
                slice_count: 8,
                repair: Repair::Parity {
                    column_count: 4,
                    row_count: 10,
                },
                latency_ms: 400,
                priorities: [1, 1],
                ..SCREEN
            },
        ],
    },
];

/// Describes a pipeline from a studio's MPEG-TS at `address` to an `appsink` named `output`.
pub fn describe_decoder(address: SocketAddr) -> String {
    format!(
        "udpsrc address={} port={} buffer-size=8000000 ! tsdemux latency=0 ! h264parse \
         ! avdec_h264 thread-type=slice max-threads=4 ! video/x-raw,format=I420 \
         ! appsink name=output sync=false async=false",
        address.ip(),
        address.port()
    )
}

impl StreamSettings {
    pub fn get_size(&self) -> PictureSize {
        match self.kind {
            MediaKind::Screen => PictureSize::FULL_HD,
            _ => PictureSize::new(1280, 720),
        }
    }

    /// Returns the number of RTP flows. Flow 0 carries the media and the others carry repair.
    pub fn count_flows(&self) -> u8 {
        match self.repair {
            Repair::Redundancy { .. } => 1,
            Repair::RaptorQ { .. } => 2,
            Repair::Parity { .. } => 3,
        }
    }

    fn get_frame_rate(&self) -> u32 {
        match self.kind {
            MediaKind::Audio => 100,
            _ if self.has_slides => 10,
            _ => 30,
        }
    }

    pub fn get_clock_rate(&self) -> u32 {
        if self.kind == MediaKind::Audio {
            48_000
        } else {
            90_000
        }
    }

    /// Describes a pipeline from an `appsrc` named `input` to an `appsink` for each flow.
    pub fn describe_sender(&self) -> String {
        let encoding = match self.kind {
            MediaKind::Audio => {
                "audio/x-opus,channel-mapping-family=0,channels=1,rate=48000 ! rtpopuspay"
                    .to_owned()
            }
            MediaKind::Video => self.describe_h264_encoding(VIDEO_RATE_CONTROL),
            MediaKind::Screen if self.has_slides => {
                self.describe_h264_encoding(SCREEN_RATE_CONTROL)
            }
            MediaKind::Screen => self.describe_h264_encoding(MOVING_SCREEN_RATE_CONTROL),
        };
        let repair = match self.repair {
            Repair::Redundancy { distance } => format!("rtpredenc distance={distance}"),
            Repair::Parity {
                column_count,
                row_count,
            } => format!("rtpst2022-1-fecenc columns={column_count} rows={row_count}"),
            Repair::RaptorQ {
                source_count,
                repair_count,
                window_ms,
            } => format!(
                "raptorqenc mtu={MTU_BYTES} symbol-size={SYMBOL_BYTES} repair-window={window_ms} \
                 protected-packets={source_count} repair-packets={repair_count}"
            ),
        };
        let mut description = format!(
            "appsrc name=input is-live=true format=time caps={encoding} name=payloader \
             mtu={MTU_BYTES} pt=96 ssrc=0 timestamp-offset=0 seqnum-offset=0 \
             ! {repair} name=repair pt={REPAIR_PAYLOAD_TYPE}"
        );
        for flow in 0..self.count_flows() {
            let pad = flow
                .checked_sub(1)
                .map_or("src".to_owned(), |index| format!("fec_{index}"));
            description +=
                &format!(" repair.{pad} ! appsink name=flow{flow} sync=false async=false");
        }
        description
    }

    fn describe_h264_encoding(&self, rate_control: &str) -> String {
        let Self {
            keyframe_interval,
            slice_count,
            ..
        } = self;
        let (PictureSize { width, height }, frame_rate) = (self.get_size(), self.get_frame_rate());
        // With a packet for each slice, an unchanged screen completes its FEC blocks sooner.
        let aggregate_mode = if *slice_count > 1 {
            "none"
        } else {
            "zero-latency"
        };
        format!(
            "video/x-raw,format=I420,width={width},height={height},framerate={frame_rate}/1 \
             ! {X264_ELEMENT} {rate_control} key-int-max={keyframe_interval} \
             option-string=\"slices={slice_count}:scenecut=0\" \
             ! {H264_CAPS} ! rtph264pay aggregate-mode={aggregate_mode}"
        )
    }

    /// Describes a pipeline from an `appsrc` for each flow to an `appsink` named `output`.
    pub fn describe_receiver(&self) -> String {
        let (media, depayloader) = match self.kind {
            MediaKind::Audio => (
                "audio,encoding-name=OPUS",
                "rtpopusdepay name=depayloader".to_owned(),
            ),
            _ => (
                "video,encoding-name=H264",
                format!("rtph264depay name=depayloader ! {H264_CAPS}"),
            ),
        };
        let (repair, repair_caps) = match self.repair {
            Repair::Redundancy { .. } => {
                (format!("rtpreddec pt={REPAIR_PAYLOAD_TYPE}"), String::new())
            }
            Repair::Parity { .. } => (
                "rtpst2022-1-fecdec size-time=3000000000".to_owned(),
                String::new(),
            ),
            Repair::RaptorQ { window_ms, .. } => (
                "raptorqdec".to_owned(),
                format!(
                    ",raptor-scheme-id=(string)6,t=(string){SYMBOL_BYTES},repair-window=(string){}",
                    window_ms * 1000
                ),
            ),
        };
        let source = "appsrc is-live=true format=time do-timestamp=true";
        let (clock_rate, latency_ms) = (self.get_clock_rate(), self.latency_ms);
        let mut description = format!(
            "{source} name=flow0 caps=\"application/x-rtp,payload=96,media={media},clock-rate={clock_rate}\" \
             ! {repair} name=repair ! rtpjitterbuffer latency={latency_ms} mode=synced do-lost=true \
             faststart-min-packets=1 max-misorder-time=60000 \
             ! {depayloader} ! appsink name=output sync=false async=false"
        );
        for flow in 1..self.count_flows() {
            description += &format!(
                " {source} name=flow{flow} \
                 caps=\"application/x-rtp,payload={REPAIR_PAYLOAD_TYPE}{repair_caps}\" ! repair.fec_{}",
                flow - 1
            );
        }
        description
    }
}
