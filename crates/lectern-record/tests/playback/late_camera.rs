//! A camera whose first frame still waits in the playout buffer when the header is written.

use std::time::{Duration, Instant};

use lectern_record::Recorder;
use lectern_types::MediaKind;

use crate::encoding::{AV1_OPTIONS, encode_with_ffmpeg};
use crate::{GRANT, decode_frames, list_files, record_frames};

#[test]
fn declared_camera_continues_the_file_unless_its_codec_differs() {
    let audio_frames = encode_with_ffmpeg(GRANT, MediaKind::Audio, "sine=r=48000:d=1", "");
    let [camera_frames, av1_frames] = ["-bf 0", AV1_OPTIONS].map(|options| {
        let source = "testsrc2=s=320x180:r=10:d=2";
        let mut frames = encode_with_ffmpeg(GRANT, MediaKind::Video, source, options);
        for frame in &mut frames {
            frame.capture_time += Duration::from_secs(1);
        }
        frames
    });
    for (keyframe, expected_file_count) in [(&camera_frames[0], 1), (&av1_frames[0], 2)] {
        let directory = tempfile::tempdir().unwrap();
        let recorder = Recorder::start(directory.path()).unwrap();
        record_frames(&recorder, "Namur", &audio_frames);
        recorder.declare_track(keyframe.capture_time, keyframe.clone());
        let deadline = Instant::now() + Duration::from_secs(30);
        while recorder.get_status().written_bytes == 0 {
            assert!(Instant::now() < deadline, "no header was written");
            std::thread::sleep(Duration::from_millis(10));
        }
        record_frames(&recorder, "Namur", &camera_frames);
        drop(recorder);
        let paths = list_files(directory.path());
        assert_eq!(paths.len(), expected_file_count);
        assert_eq!(
            decode_frames(paths.last().unwrap(), "v").len(),
            camera_frames.len()
        );
    }
}
