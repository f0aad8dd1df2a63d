//! The screen source for pictures that the caller supplies.

use std::time::Duration;

use lectern_codec::{
    Capture, ContentDescriptor, LiveScreenSource, Picture, PictureSize, QualityMeter, Source,
};
use lectern_types::LocalTime;

use crate::support::*;

fn render_picture(descriptor: &str) -> Picture {
    descriptor
        .parse::<ContentDescriptor>()
        .unwrap()
        .render()
        .unwrap()
}

fn encode_until(source: &mut LiveScreenSource, end: LocalTime) -> Vec<Capture> {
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
    let mut source = LiveScreenSource::new(START, FULL_RATES);
    assert_eq!(source.get_next_capture_time(), None);
    source.set_picture(START, render_picture("slide:640x360:1:0"), true);
    assert_eq!(encode_until(&mut source, START).len(), 1);
    let now = START + Duration::from_secs(60);
    source.set_picture(now, render_picture("slide:640x360:1:0"), false);
    assert_eq!(source.get_next_capture_time(), None);
    source.confirm_picture(now);
    source.request_keyframe();
    let frame = source.encode().unwrap().frame.unwrap();
    assert_eq!((frame.capture_time, frame.reference_distance), (now, 0));
}

#[test]
fn text_after_noise_settles_on_a_legible_keyframe() {
    let mut source = LiveScreenSource::new(START, FULL_RATES);
    let mut captures = Vec::new();
    for index in 0..30 {
        let now = START + Duration::from_millis(100 * index);
        let kind = if index < 20 { "noise" } else { "document" };
        source.set_picture(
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
