//! Cameras and moving screens in AV1, and changes of codec.

use std::time::Duration;

use lectern_codec::{
    EncoderConfig, H264Encoder, Picture, PictureSize, Pipeline, ScreenSettings, Transcoder,
    VideoDecoder, compute_psnr,
};
use lectern_generator::{ClipEntry, PsnrMeter, create_video_pipeline, record_clip};
use lectern_picture::identify_codec;
use lectern_types::PictureCodec::{self, Av1, H264};
use lectern_types::{
    ContentClass, FrameIndex, GrantId, InputFrame, MediaKind, MediaRates, OutputFrame, Slot,
};

use crate::live_screen::*;
use crate::support::*;

fn create_source(content: &str, codec: PictureCodec) -> Box<dyn Pipeline> {
    let mut pipeline: Box<dyn Pipeline> = match content {
        "video" => Box::new(create_video_pipeline(START, 1, FULL_RATES)),
        _ => Box::new(create_screen(ScreenSettings {
            screen: content.parse().unwrap(),
            ..ScreenSettings::default()
        })),
    };
    pipeline.set_codec(codec);
    pipeline
}

fn record_source(pipeline: &mut dyn Pipeline, duration_s: u64) -> Vec<ClipEntry> {
    record_clip(pipeline, Duration::from_secs(duration_s)).unwrap()
}

fn find_keyframes(frames: &[InputFrame]) -> Vec<usize> {
    (0..frames.len())
        .filter(|&index| frames[index].reference_distance == 0)
        .collect()
}

#[test]
fn av1_has_the_quality_of_h264_at_a_much_lower_rate() {
    for content in ["video", "film", "scroll"] {
        let [(h264_bytes, h264_db), (av1_bytes, av1_db)] = [H264, Av1].map(|codec| {
            let clip = record_source(&mut *create_source(content, codec), 6);
            let psnr_values: Vec<_> = clip.iter().filter_map(ClipEntry::get_psnr).collect();
            let sums = psnr_values.iter().fold([0.0; 2], |[luma, chroma], psnr| {
                [luma + psnr.luma_db, chroma + psnr.chroma_db]
            });
            (
                count_bytes(&get_frames(&clip)),
                sums.map(|sum| sum / psnr_values.len() as f64),
            )
        });
        let summary = format!(
            "{content}: {av1_bytes} bytes at {av1_db:.1?} dB, against {h264_bytes} at {h264_db:.1?}"
        );
        assert!(10 * av1_bytes < 6 * h264_bytes, "{summary}");
        // The keyframes of this dense text are limited in size, which costs chroma.
        let max_chroma_loss_db = if content == "scroll" { 3.0 } else { 0.3 };
        assert!(
            av1_db[0] > h264_db[0] - 0.3 && av1_db[1] > h264_db[1] - max_chroma_loss_db,
            "{summary}"
        );
    }
}

#[test]
fn ffmpeg_decodes_the_same_pictures_in_bt709_and_the_output_is_reproducible() {
    for content in ["video", "scroll"] {
        let [mut frames, other_frames] =
            [(); 2].map(|()| get_frames(&record_source(&mut *create_source(content, Av1), 1)));
        assert!(frames == other_frames, "{content}");
        frames.retain(|frame| frame.codec == Av1);
        assert!(frames.len() > 5, "{content}");
        assert!(
            decode_with_ffmpeg(&frames) == decode_frames(&frames).concat(),
            "{content}"
        );
        let entries = "-of csv=p=0 -show_entries stream=profile,pix_fmt,color_range,color_space";
        assert_eq!(
            run_media_tool("ffprobe", &frames[0].data, entries),
            b"Main,yuv420p,tv,bt709\n"
        );
    }
}

#[test]
fn a_change_of_codec_and_a_request_each_give_a_keyframe() {
    for content in ["video", "motion"] {
        let mut pipeline = create_source(content, H264);
        let mut frames = get_frames(&record_source(&mut *pipeline, 1));
        for (codec, is_requested, expected_distance) in [
            (Av1, false, 0),
            (Av1, false, 1),
            (Av1, true, 0),
            (H264, false, 0),
            (H264, false, 1),
        ] {
            pipeline.set_codec(codec);
            if is_requested {
                pipeline.request_keyframe(START);
            }
            let frame = pipeline.encode().unwrap().frame.unwrap();
            assert_eq!(
                (
                    frame.codec,
                    identify_codec(&frame.data),
                    frame.reference_distance
                ),
                (codec, codec, expected_distance)
            );
            frames.push(frame);
        }
        decode_frames(&frames);
    }
}

#[test]
fn a_camera_postpones_its_keyframe_for_the_screens_but_not_for_long() {
    let rates = MediaRates {
        audio_kbps: 64,
        video_kbps: 300,
        screen_kbps: 0,
    };
    let chain_lengths = [None, Some(1), Some(1000)].map(|screen_period| {
        let mut pipeline = create_source("video", Av1);
        pipeline.set_rates(rates);
        pipeline.encode().unwrap();
        (0..80).for_each(|_| _ = pipeline.skip());
        (81..).find(|index| {
            let frame = pipeline.encode().unwrap().frame.unwrap();
            if let Some(period) = screen_period {
                pipeline.avoid_keyframe(START + Duration::from_secs(index - index % period) / 30);
            }
            frame.reference_distance == 0
        })
    });
    assert_eq!(chain_lengths, [96, 105, 96].map(Some));
}

fn scroll_document(seed: u32, offsets: std::ops::Range<u32>) -> impl Iterator<Item = Picture> {
    offsets
        .step_by(10)
        .map(move |offset| render_picture(&format!("document:960x540:{seed}:{offset}")))
}

#[test]
fn scrolling_continues_through_a_pause_and_ends_on_a_sharp_h264_keyframe() {
    let mut screen = create_live_screen();
    screen.0.set_codec(Av1);
    let (mut captures, _) = play_pictures(&mut screen, START, 25, scroll_document(1, 0..150));
    let resumption_index = captures.len();
    captures.extend(
        play_pictures(
            &mut screen,
            START + Duration::from_secs(2),
            25,
            scroll_document(1, 150..300),
        )
        .0,
    );
    captures.extend(encode_until(&mut screen.0, START + Duration::from_secs(6)));
    assert_eq!(screen.0.get_next_capture_time(), None);
    let frames = get_capture_frames(&captures);
    let summaries: Vec<_> = frames[resumption_index..]
        .iter()
        .map(|frame| (frame.codec, frame.content_class, frame.reference_distance))
        .collect();
    assert_eq!(summaries[..15], [(Av1, Some(ContentClass::Moving), 1); 15]);
    assert_eq!(summaries[15..], [(H264, Some(ContentClass::Still), 0)]);
    let last_picture = captures.pop().unwrap().picture.unwrap();
    let psnr = PsnrMeter::new()
        .unwrap()
        .measure_frame(&frames.last().unwrap().data, &last_picture)
        .unwrap();
    assert!(psnr.luma_db >= 46.0, "{psnr:?}");
}

#[test]
fn a_cut_is_a_keyframe() {
    let mut screen = create_live_screen();
    screen.0.set_codec(Av1);
    let pictures = (0..30).map(|index| {
        let mut picture = render_picture(&format!("film:640x360:1:{index}"));
        for sample in picture.planes[0].samples.iter_mut().filter(|_| index >= 20) {
            *sample = 255 - *sample;
        }
        picture
    });
    let frames = get_capture_frames(&play_pictures(&mut screen, START, 10, pictures).0);
    assert_eq!(find_keyframes(&frames[3..]), [17]);
}

#[test]
fn dense_text_keeps_its_resolution_in_a_small_slot() {
    let mut pipeline = create_source("scroll", Av1);
    pipeline.set_rates(MediaRates {
        audio_kbps: 64,
        video_kbps: 0,
        screen_kbps: 750,
    });
    let clip = record_source(&mut *pipeline, 10);
    let mut settled_entries = clip.iter().filter(|entry| entry.offset.as_secs() >= 2);
    assert!(settled_entries.clone().count() > 50);
    assert!(settled_entries.all(|entry| entry.psnr_db.is_none_or(|psnr_db| psnr_db > 32.0)));
    assert!(count_bytes(&get_frames(&clip)) < 10 * 125 * 750);
}

#[test]
fn noise_and_odd_sizes_stay_within_the_limits() {
    for (content, size) in [
        ("noise", "1280x720"),
        ("noise", "16x16"),
        ("scroll", "801x1003"),
        ("motion", "4096x17"),
        ("scroll", "16x2000"),
    ] {
        let mut pipeline = create_screen(ScreenSettings {
            screen: content.parse().unwrap(),
            size: size.parse().unwrap(),
            ..ScreenSettings::default()
        });
        pipeline.set_codec(Av1);
        let frames = get_frames(&record_source(&mut pipeline, 4));
        assert!(
            frames.iter().filter(|frame| frame.codec == Av1).count() >= 10,
            "{content} at {size}"
        );
        assert!(
            split_groups(&frames).all(|group| count_bytes(group) <= 375_000),
            "{content} at {size}"
        );
        assert!(
            count_bytes(&frames) <= 4 * 250_000 + 200_000,
            "{content} at {size}"
        );
    }
}

#[test]
fn the_smallest_slot_keeps_half_the_frames() {
    for (content, picture_count) in [("video", 240), ("motion", 80)] {
        for codec in [H264, Av1] {
            let mut pipeline = create_source(content, codec);
            record_source(&mut *pipeline, 1);
            pipeline.set_rates(MediaRates {
                audio_kbps: 64,
                video_kbps: 90,
                screen_kbps: 120,
            });
            record_source(&mut *pipeline, 2);
            let frames = get_frames(&record_source(&mut *pipeline, 8));
            assert!(
                2 * frames.len() >= picture_count,
                "{content} as {codec:?}: {} frames",
                frames.len()
            );
            assert!(
                count_bytes(&frames) <= 9 * 125 * 120,
                "{content} as {codec:?}"
            );
        }
    }
}

#[test]
fn transcoded_noise_keeps_28_db_and_the_rate_leaves_pictures_out_instead() {
    let size = PictureSize::new(640, 360);
    let mut source = H264Encoder::new(EncoderConfig::new(size, 30)).unwrap();
    let mut decoders = [(); 2].map(|_| VideoDecoder::new().unwrap());
    let (mut transcoder, mut state, mut byte_count) = (Transcoder::new().unwrap(), 1_u32, 0);
    for index in 0..90 {
        let mut picture = Picture::new(size);
        picture.planes[0].samples.fill_with(|| {
            state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            64 + (state >> 25) as u8
        });
        let unit = source.encode(&picture, 30, false).unwrap();
        let expected = decoders[0].decode(&unit.data).unwrap();
        let frame = OutputFrame {
            grant: GrantId {
                slot: Slot::ALL[0],
                nonce: 1,
            },
            kind: MediaKind::Screen,
            index: FrameIndex(index),
            capture_time: START + Duration::from_secs(index.into()) / 30,
            rtp_timestamp: 0,
            reference_distance: (!unit.is_keyframe).into(),
            scene: Default::default(),
            codec: H264,
            data: unit.data.into(),
        };
        if !transcoder.get_rate_delay(&frame).is_zero() {
            transcoder.decode_frame(&frame).unwrap();
            continue;
        }
        let data = transcoder.transcode_frame(&frame).unwrap().data;
        let psnr_db = compute_psnr(&expected, &decoders[1].decode(&data).unwrap());
        assert!(psnr_db >= 28.0, "{index}: {psnr_db}");
        byte_count += data.len();
    }
    // Three seconds at 5 Mbit/s, a buffer of one and the last picture.
    assert!((2_000_000..2_800_000).contains(&byte_count), "{byte_count}");
}
