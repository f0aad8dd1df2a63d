//! The screen source for pictures that the caller supplies.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use lectern_codec::{
    Capture, LivePicture, LiveScreenPipeline, LiveScreenSource, Picture, PictureSize, Pipeline,
    QualityMeter, ScreenMode,
};
use lectern_generator::ContentDescriptor;
use lectern_types::{LocalTime, MediaRates};

use crate::support::*;

pub fn render_picture(descriptor: &str) -> Picture {
    descriptor
        .parse::<ContentDescriptor>()
        .unwrap()
        .render()
        .unwrap()
}

struct ChannelSource(mpsc::Receiver<LivePicture>);

impl LiveScreenSource for ChannelSource {
    fn poll_picture(&mut self) -> Option<LivePicture> {
        self.0.try_recv().ok()
    }
}

/// Returns a pipeline, and a function that supplies its next picture.
pub fn create_live_screen() -> (
    LiveScreenPipeline,
    impl Fn(&mut LiveScreenPipeline, LocalTime, Picture, bool),
) {
    let (sender, receiver) = mpsc::channel();
    let pipeline = LiveScreenPipeline::new(Box::new(ChannelSource(receiver)), START, FULL_RATES);
    (
        pipeline,
        move |pipeline, capture_time, picture, is_scene_change| {
            let picture = Arc::new(picture);
            sender
                .send(LivePicture {
                    content_id: None,
                    capture_time,
                    picture,
                    is_scene_change,
                })
                .unwrap();
            pipeline.render().unwrap();
        },
    )
}

pub fn encode_until(source: &mut LiveScreenPipeline, end: LocalTime) -> Vec<Capture> {
    std::iter::from_fn(|| {
        (source.get_next_capture_time()? <= end).then(|| source.encode().unwrap())
    })
    .collect()
}

#[test]
fn rgba_input_is_validated_and_padded() {
    let size = PictureSize::new(17, 19);
    assert_eq!(
        Picture::try_from_rgba(size, &[0; 17 * 19 * 4])
            .unwrap()
            .get_size(),
        PictureSize::new(18, 20)
    );
    assert!(Picture::try_from_rgba(size, &[0; 4]).is_err());
    assert!(Picture::try_from_rgba(PictureSize::new(0, 0), &[]).is_err());
}

#[test]
fn an_unchanged_picture_is_encoded_again_only_on_request() {
    let (mut source, set_picture) = create_live_screen();
    assert_eq!(source.get_next_capture_time(), None);
    set_picture(
        &mut source,
        START,
        render_picture("slide:640x360:1:0"),
        true,
    );
    assert_eq!(encode_until(&mut source, START).len(), 1);
    let now = START + Duration::from_secs(60);
    assert_eq!(
        encode_until(&mut source, now).len(),
        1,
        "the sharp keyframe"
    );
    set_picture(&mut source, now, render_picture("slide:640x360:1:0"), false);
    assert_eq!(source.get_next_capture_time(), None);
    source.request_keyframe(now);
    let frame = source.encode().unwrap().frame.unwrap();
    assert_eq!((frame.capture_time, frame.reference_distance), (now, 0));
}

#[test]
fn text_after_noise_settles_on_a_legible_keyframe() {
    let (mut source, set_picture) = create_live_screen();
    let mut captures = Vec::new();
    for index in 0..30 {
        let now = START + Duration::from_millis(100 * index);
        let kind = if index < 20 { "noise" } else { "document" };
        set_picture(
            &mut source,
            now,
            render_picture(&format!("{kind}:1280x720:1:{}", 30 * index)),
            false,
        );
        captures.extend(encode_until(&mut source, now));
    }
    captures.extend(encode_until(&mut source, START + Duration::from_secs(4)));
    let sharp_captures = encode_until(&mut source, START + Duration::from_secs(7));
    assert_eq!(sharp_captures.len(), 1);
    assert_eq!(source.get_next_capture_time(), None);

    let frames: Vec<_> = captures
        .iter()
        .map(|capture| capture.frame.clone().unwrap())
        .collect();
    assert!(count_bytes(&frames) <= 4 * 250_000);
    let picture = captures.pop().unwrap().picture.unwrap();
    let psnr_db = QualityMeter::new()
        .unwrap()
        .measure(&frames.last().unwrap().data, &picture)
        .unwrap();
    assert!(psnr_db >= 38.0, "{psnr_db} dB");
}

/// Supplies `pictures` at `frame_rate` from `start`, and returns the captures and the final mode.
pub fn play_pictures(
    (source, set_picture): &mut (
        LiveScreenPipeline,
        impl Fn(&mut LiveScreenPipeline, LocalTime, Picture, bool),
    ),
    start: LocalTime,
    frame_rate: u32,
    pictures: impl Iterator<Item = Picture>,
) -> (Vec<Capture>, ScreenMode) {
    let mut captures = Vec::new();
    for (index, picture) in pictures.enumerate() {
        let now = start + Duration::from_secs(index as u64) / frame_rate;
        captures.extend(encode_until(source, now - Duration::from_micros(1)));
        set_picture(source, now, picture, false);
        captures.extend(encode_until(source, now));
    }
    (captures, source.get_mode())
}

pub fn get_capture_frames(captures: &[Capture]) -> Vec<lectern_types::InputFrame> {
    let frames = captures.iter().map(|capture| capture.frame.clone());
    frames.flatten().collect()
}

#[test]
fn the_pixels_select_each_mode_in_turn() {
    let mut screen = create_live_screen();
    let mut start = START;
    for (kind, step, frame_rate, count, expected) in [
        ("slide", 1, 2, 5, ScreenMode::Still),
        ("film", 1, 25, 25, ScreenMode::Film),
        ("document", 12, 25, 25, ScreenMode::Scrolling),
        ("film", 1, 10, 10, ScreenMode::Film),
        ("slide", 1, 1, 2, ScreenMode::Still),
        ("noise", 1, 2, 4, ScreenMode::Film),
        ("slide", 3, 1, 2, ScreenMode::Still),
        ("slide", 7, 30, 2, ScreenMode::Still),
        ("document", 30, 10, 3, ScreenMode::Scrolling),
    ] {
        let pictures =
            (1..=count).map(|index| render_picture(&format!("{kind}:960x540:1:{}", step * index)));
        let (_, mode) = play_pictures(&mut screen, start, frame_rate, pictures);
        assert_eq!(mode, expected, "{count} of {kind} at {frame_rate} a second");
        start += Duration::from_secs(count) / frame_rate;
        if expected == ScreenMode::Still {
            start += Duration::from_secs(1);
        }
    }
}

#[test]
fn a_film_keeps_up_to_30_frames_a_second_and_fills_the_rate_in_one_scene() {
    for (frame_rate, expected_rate) in [(24, 24), (30, 30), (60, 30)] {
        let pictures =
            (0..6 * frame_rate).map(|index| render_picture(&format!("film:1280x720:1:{index}")));
        let (captures, _) = play_pictures(&mut create_live_screen(), START, frame_rate, pictures);
        let mut frames = get_capture_frames(&captures);
        assert!(frames[1..].iter().all(|frame| !frame.is_scene_change));
        let last_time = frames.last().unwrap().capture_time;
        frames.retain(|frame| last_time - frame.capture_time < Duration::from_millis(3990));
        assert!(
            frames.len().abs_diff(4 * expected_rate) <= 1,
            "{} frames",
            frames.len()
        );
        let rate_kbps = count_bytes(&frames) / 125 / 4;
        assert!((1800..2100).contains(&rate_kbps), "{rate_kbps} kbit/s");
    }
}

#[test]
fn a_blinking_caret_leaves_a_slide_sharp_and_in_its_scene() {
    let slide = render_picture("slide:1920x1080:1:0");
    let pictures = (0..24).map(|index| {
        let mut picture = slide.clone();
        for row in picture.planes[0].iter_rows_mut().skip(900).take(30) {
            row[900..902].fill(16 + 200 * (index % 2));
        }
        picture
    });
    let (captures, mode) = play_pictures(&mut create_live_screen(), START, 2, pictures);
    assert_eq!(mode, ScreenMode::Still);
    let mut meter = QualityMeter::new().unwrap();
    for capture in &captures {
        let frame = capture.frame.as_ref().unwrap();
        let psnr_db = meter
            .measure(&frame.data, capture.picture.as_ref().unwrap())
            .unwrap();
        let offset = capture.time - START;
        assert_eq!(frame.is_scene_change, offset.is_zero());
        assert!(
            offset.as_secs() < 4 || psnr_db > 45.5,
            "{psnr_db} dB at {offset:?}"
        );
    }
    assert!(count_bytes(&get_capture_frames(&captures)) < 500_000);
}

/// A source whose pictures have all appeared, as during one slow frame.
struct BackloggedSource(Arc<Mutex<VecDeque<LivePicture>>>);

impl LiveScreenSource for BackloggedSource {
    fn poll_picture(&mut self) -> Option<LivePicture> {
        self.0.lock().unwrap().drain(..).next_back()
    }

    fn poll_replaced_picture(&mut self) -> Option<LivePicture> {
        let mut pictures = self.0.lock().unwrap();
        (pictures.len() > 1).then(|| pictures.pop_front())?
    }
}

#[test]
fn pictures_that_wait_for_a_slow_frame_are_encoded_only_in_motion() {
    let pictures = Arc::new(Mutex::new(VecDeque::new()));
    let mut pipeline = LiveScreenPipeline::new(
        Box::new(BackloggedSource(pictures.clone())),
        START,
        FULL_RATES,
    );
    let mut encoded_indices = Vec::new();
    for index in 0..21 {
        let now = START + Duration::from_millis(40 * index);
        pictures.lock().unwrap().push_back(LivePicture {
            capture_time: now,
            picture: Arc::new(render_picture(&format!(
                "document:320x180:1:{}",
                24 * index
            ))),
            is_scene_change: false,
            content_id: None,
        });
        for _ in (0..3).filter(|_| index % 3 == 2) {
            // The encoder's thread renders once for each wake-up, not only once for each frame.
            (0..2).for_each(|_| pipeline.render().unwrap());
            let captures = encode_until(&mut pipeline, now);
            encoded_indices.extend(
                captures
                    .iter()
                    .map(|capture| (capture.time - START).as_millis() / 40),
            );
        }
    }
    assert_eq!(encoded_indices[..3], [2, 5, 8]);
    assert_eq!(encoded_indices[3..], Vec::from_iter(9..21));
}

#[test]
fn dense_slides_that_follow_closely_are_small_and_report_their_wait() {
    let mut screen = create_live_screen();
    screen.0.set_rates(MediaRates {
        screen_kbps: 300,
        ..FULL_RATES
    });
    let pictures = (1..=9).map(|seed| render_picture(&format!("document:960x540:{seed}:0")));
    let (captures, mode) = play_pictures(&mut screen, START, 3, pictures);
    assert_eq!(mode, ScreenMode::Still);
    let frames = get_capture_frames(&captures);
    assert_eq!(frames[0].change_age, None);
    for pair in frames.windows(2) {
        let mut change_times = (0..9).map(|index| START + Duration::from_secs(index) / 3);
        let change_time = change_times.find(|&time| time > pair[0].capture_time);
        let expected_age = change_time.map(|time| pair[1].capture_time - time);
        assert_eq!(pair[1].change_age, expected_age);
        let byte_count = pair[1].data.len();
        assert!(byte_count <= 11_250, "{byte_count} bytes exceed 0.3 s");
    }
    assert!(frames[1].change_age > Some(Duration::from_millis(100)));
}
