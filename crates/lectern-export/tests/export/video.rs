//! The video shows and plays what a live viewer saw and heard.

use lectern_export::Outage;
use lectern_types::*;
use lectern_wire::lesson::record::RecordContent;

use crate::encoding::AV1_OPTIONS;
use crate::support::{NAMES, Script, Video, assert_times, find_only_seminar, format_beeps};

const STAGE_CENTER: (u32, u32) = (768, 540);
/// Inside a 16:9 screen, and beside a 4:3 one.
const STAGE_EDGE: (u32, u32) = (20, 540);
const FIRST_TILE: (u32, u32) = (1728, 260);
const SECOND_TILE: (u32, u32) = (1728, 480);
const AUDIO_TOLERANCE_S: f64 = 0.03;
const TITLE: &str = "Waves; #1 = {x}\\";

#[test]
fn voices_slides_camera_pointer_and_focus_are_in_sync() {
    let mut script = Script::default();
    script.add_media(
        0,
        MediaKind::Audio,
        0,
        &format_beeps(0, 8),
        "-frame_duration 10",
    );
    script.frames.retain(|frame| frame.index.0 % 10 != 7);
    script.add_media(
        1,
        MediaKind::Audio,
        2370,
        &format_beeps(1, 4),
        "-frame_duration 60",
    );
    let flash = "color=black:s=320x180:r=30:d=4,drawbox=c=white:t=fill:enable='gte(t,1)'";
    script.add_media(
        1,
        MediaKind::Video,
        2370,
        flash,
        "-bf 3 -g 45 -sc_threshold 0",
    );
    script.add_slide(0, 0, "blue", "320x240");
    script.add_slide(3000, 1, "white", "320x240");
    script.add_slide(3300, 2, "lime", "320x240");
    script.add_slide(5500, 3, "blue", "640x360");
    let point = |x, y| Point { x, y };
    script.change_status(1000, 0, |status| {
        (status.is_presenter, status.title) = (true, TITLE.into())
    });
    let pointer = Pointer {
        position: point(1024, 3072),
        scene: SceneId(0),
    };
    script.add_event(1000, 0, RecordContent::Pointer(Some(pointer)));
    let focus = Focus {
        rectangles: [Rectangle {
            top_left: point(2048, 1024),
            bottom_right: point(3072, 2048),
        }]
        .into(),
        labels: ["{\\alpha&HFF&}\nProof".into()].into(),
        scene: SceneId(0),
    };
    script.add_event(1000, 0, RecordContent::Focus(focus));
    script.end_turn(6400, 1);
    script.end_turn(8000, 0);
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());

    assert_eq!(find_only_seminar(directory.path()).outages, []);
    let (video, report) = Video::export_directory(directory.path());
    assert_eq!(report.warnings, [""; 0]);
    let info = video.probe_file();
    assert_eq!(
        info["format"]["tags"]["title"].as_str().unwrap().trim(),
        TITLE
    );
    assert_eq!(info["streams"][0]["pix_fmt"], "yuv420p");
    assert_times(&[report.video_ms as f64 / 1e3], &[8.0], 0.05);
    assert_times(
        &video.find_onsets_s(0),
        &[1.0, 3.0, 5.0, 7.0],
        AUDIO_TOLERANCE_S,
    );
    assert_times(&video.find_onsets_s(1), &[3.37, 5.37], AUDIO_TOLERANCE_S);
    let camera_colors = video.read_colors(3.0, 15, SECOND_TILE);
    let flash_index = camera_colors.iter().position(|&color| color == "white");
    assert_times(&[3.0 + flash_index.unwrap() as f64 / 15.0], &[3.37], 0.04);

    let chapter_times_s = video.list_chapter_times_s();
    assert_times(&chapter_times_s, &[0.0, 3.3, 5.5], 0.1);
    for (time_s, expected) in chapter_times_s.into_iter().zip(["blue", "lime", "blue"]) {
        assert_eq!(video.read_color(time_s, (400, 540)), expected);
    }
    assert_eq!(video.read_color(4.0, STAGE_EDGE), "black");
    assert_eq!(video.read_color(7.9, STAGE_EDGE), "blue");
    // The pointer, the top edge of the focus area, and its label, which is text and not a tag.
    for (position, expected) in [
        ((408, 810), "red"),
        ((900, 266), "yellow"),
        ((774, 246), "yellow"),
    ] {
        let colors = [0.5, 2.0, 4.0].map(|time_s| video.read_color(time_s, position));
        assert_eq!(colors, ["blue", expected, "lime"], "{position:?}");
    }
}

#[test]
fn outages_are_listed_and_a_long_one_is_shortened() {
    let mut script = Script::default();
    for (start_ms, duration_s) in [(0, 4), (604_000, 2)] {
        script.add_media(
            0,
            MediaKind::Audio,
            start_ms,
            &format_beeps(0, duration_s),
            "",
        );
    }
    script.add_media(1, MediaKind::Audio, 0, &format_beeps(1, 2), "");
    for (slot_index, lost_ms) in [(0, 4001..604_000), (1, 2001..8800)] {
        script.change_status(lost_ms.start - 1, slot_index, |_| {});
        script.change_status(lost_ms.start + 100, slot_index, |_| {});
        script.lost_ms[slot_index].push(lost_ms);
    }
    script.add_slide(0, 0, "blue", "320x180");
    script.add_slide(604_000, 0, "lime", "320x180");
    script.end_turn(8800, 1);
    script.end_turn(606_000, 0);
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());

    let seminar = find_only_seminar(directory.path());
    let outage = |range_ms, name: Option<&str>| Outage {
        range_ms,
        speaker_name: name.map(Into::into),
    };
    assert_eq!(
        seminar.outages,
        [
            outage(2000..4000, Some(NAMES[1])),
            outage(4000..604_000, None)
        ]
    );
    assert_eq!(seminar.compute_lost_ms(), 600_000);
    assert_eq!(seminar.convert_to_video_ms(605_000), 10_000);
    let (video, _) = Video::export_directory(directory.path());
    assert_times(
        &video.find_onsets_s(0),
        &[1.0, 3.0, 10.0],
        AUDIO_TOLERANCE_S,
    );
    assert_eq!(video.read_color(8.5, STAGE_EDGE), "blue");
    // The slides mark no scenes, so their pixels give the chapters.
    assert_times(&video.list_chapter_times_s(), &[0.0, 9.0], 0.3);
    assert_eq!(video.read_color(9.3, STAGE_CENTER), "lime");
    let has_notice = |time_s| video.read_color(time_s, (768, 504)) == "black";
    assert_eq!([3.5, 6.0, 10.0].map(has_notice), [false, true, false]);
}

#[test]
fn presenter_has_the_stage_and_a_withdrawn_screen_leaves_it() {
    let mut script = Script::default();
    script.add_media(0, MediaKind::Audio, 0, &format_beeps(0, 3), "");
    script.add_slide(0, 0, "blue", "320x180");
    script.add_media(
        1,
        MediaKind::Screen,
        200,
        "color=lime:s=320x180:r=10:d=2.8",
        "",
    );
    script.change_status(1000, 1, |status| status.is_presenter = true);
    script.change_status(2000, 1, |status| status.sources = MediaSet::default());
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    let (video, _) = Video::export_directory(directory.path());
    let colors = [0.6, 1.5, 2.5].map(|time_s| video.read_color(time_s, STAGE_CENTER));
    assert_eq!(colors, ["blue", "lime", "blue"]);
}

#[test]
fn pictures_and_sound_continue_across_changes_of_codec() {
    let mut script = Script::default();
    script.add_media(0, MediaKind::Audio, 0, &format_beeps(0, 6), "");
    let flash = "color=red:s=320x180:r=30:d=6,drawbox=c=white:t=fill:enable='gte(t,5)'";
    script.add_media(0, MediaKind::Video, 0, flash, AV1_OPTIONS);
    script.add_slide(0, 0, "blue", "320x180");
    script.add_media(
        0,
        MediaKind::Screen,
        2000,
        "color=lime:s=640x360:r=30:d=2",
        AV1_OPTIONS,
    );
    script.add_slide(4000, 0, "white", "320x180");
    script.end_turn(6000, 0);
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());

    assert_eq!(find_only_seminar(directory.path()).outages, []);
    let (video, report) = Video::export_directory(directory.path());
    assert_eq!(report.warnings, [""; 0]);
    assert_times(&video.find_onsets_s(0), &[1.0, 3.0, 5.0], AUDIO_TOLERANCE_S);
    assert_eq!(
        video.read_colors(0.0, 90, STAGE_CENTER),
        [["blue"; 30], ["lime"; 30], ["white"; 30]].concat()
    );
    assert_eq!(
        video.read_colors(0.0, 90, FIRST_TILE),
        [&["red"; 75][..], &["white"; 15]].concat()
    );
}

#[test]
fn each_slide_after_a_film_has_a_chapter() {
    // The layout changes every 200 ms, so a file starts before or after its first segment.
    for film_end_ms in [4040, 4140] {
        let mut script = Script::default();
        script.add_slide(0, 0, "blue", "320x180");
        let film = "color=lime:s=320x180:r=30:d=2";
        for frame in script.add_media(0, MediaKind::Screen, 2000, film, AV1_OPTIONS) {
            frame.scene = SceneId(1);
        }
        script.add_slide(film_end_ms, 2, "white", "320x180");
        script.add_slide(6000, 3, "red", "320x180");
        script.add_media(0, MediaKind::Audio, 0, &format_beeps(0, 8), "");
        script.end_turn(8000, 0);
        let directory = tempfile::tempdir().unwrap();
        script.record_to(directory.path());

        let last_file = find_only_seminar(directory.path()).files.pop().unwrap();
        let file = std::fs::File::open(last_file.path).unwrap();
        let events = lectern_record::read_contents(file).unwrap().events;
        let scene = lectern_record::Change::Scene(SceneId(3));
        let event = events.iter().find(|event| event.change == scene).unwrap();
        assert!(
            event.time_ms.abs_diff(6000 - film_end_ms) < 50,
            "{events:?}"
        );
        let (video, _) = Video::export_directory(directory.path());
        let expected_s = [0.0, 2.0, film_end_ms as f64 / 1000.0, 6.0];
        assert_times(&video.list_chapter_times_s(), &expected_s, 0.3);
    }
}

#[test]
fn outage_that_ends_with_a_change_of_codec_is_listed() {
    let mut script = Script::default();
    let film = "color=lime:s=320x180:r=30:d=2";
    script.add_media(0, MediaKind::Screen, 0, film, AV1_OPTIONS);
    script.add_slide(6000, 1, "white", "320x180");
    script.change_status(2000, 0, |_| {});
    script.change_status(3000, 0, |_| {});
    script.lost_ms[0].push(2001..6000);
    script.add_media(1, MediaKind::Audio, 0, &format_beeps(1, 7), "");
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    let outages = find_only_seminar(directory.path()).outages;
    let [
        Outage {
            range_ms,
            speaker_name,
        },
    ] = &outages[..]
    else {
        panic!("expected one outage: {outages:?}");
    };
    assert_eq!(speaker_name.as_deref(), Some("Namur"));
    let times_s = [range_ms.start, range_ms.end].map(|time_ms| time_ms as f64 / 1000.0);
    assert_times(&times_s, &[2.0, 6.0], 0.1);
}

#[test]
fn slide_that_continues_in_a_new_file_gets_no_second_chapter() {
    let mut script = Script::default();
    script.add_slide(0, 0, "blue", "320x180");
    script.add_slide(3000, 1, "white", "320x180");
    // Each change of the camera's codec starts a file.
    for (start_ms, options) in [(0, AV1_OPTIONS), (2000, "-bf 0"), (5000, AV1_OPTIONS)] {
        let source = "color=red:s=320x180:r=30:d=2";
        script.add_media(0, MediaKind::Video, start_ms, source, options);
    }
    script.add_media(0, MediaKind::Audio, 0, &format_beeps(0, 7), "");
    script.end_turn(7000, 0);
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());

    assert_eq!(find_only_seminar(directory.path()).files.len(), 3);
    let (video, _) = Video::export_directory(directory.path());
    assert_times(&video.list_chapter_times_s(), &[0.0, 3.0], 0.1);
}

#[test]
fn chapters_are_named_by_page_and_a_restart_on_the_same_page_adds_none() {
    let directory = tempfile::tempdir().unwrap();
    let turns = [
        [(0, 4), (1000, 9), (2000, 4)],
        [(5000, 4), (6000, 4), (7000, 5)],
    ];
    for (nonce_offset, pages) in [0, 10].into_iter().zip(turns) {
        let mut script = Script::default();
        (script.has_deck, script.nonce_offset) = (true, nonce_offset);
        script.add_media(0, MediaKind::Audio, pages[0].0, &format_beeps(0, 3), "");
        for (start_ms, page_index) in pages {
            script.add_slide(start_ms, page_index, "blue", "320x180");
        }
        script.record_to(directory.path());
    }
    let (_, report) = Video::export_directory(directory.path());
    let chapters =
        (report.chapters.iter()).map(|chapter| (chapter.start_ms / 1000, &*chapter.title));
    let expected = [
        (0, "Slide 5"),
        (1, "Slide 10"),
        (2, "Slide 5"),
        (7, "Slide 6"),
    ];
    assert_eq!(Vec::from_iter(chapters), expected);
}
