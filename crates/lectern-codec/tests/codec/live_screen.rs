//! The screen source for pictures that the caller supplies.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use lectern_codec::{
    Capture, LivePicture, LiveScreenPipeline, LiveScreenSource, Picture, PictureSize, Pipeline,
    QualityMeter,
};
use lectern_generator::ContentDescriptor;
use lectern_types::LocalTime;

use crate::support::*;

fn render_picture(descriptor: &str) -> Picture {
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
fn create_live_screen() -> (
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

fn encode_until(source: &mut LiveScreenPipeline, end: LocalTime) -> Vec<Capture> {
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
