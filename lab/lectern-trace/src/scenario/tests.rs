use rand::{Rng, SeedableRng};

use super::*;

const HEADER: &str = "duration_s = 60\nstation_count = 8\n";
const EVERY_ACTION: &str = r#"event = [
{ at_s = 0, stations = "0-2, 7", spread_s = 1.5, action = "request_floor", screen = "a/b", hold_s = 4.9 },
{ at_s = 1, stations = 0, action = "release_floor" },
{ at_s = 1, stations = 0, action = "request_presenter" },
{ at_s = 1, stations = 0, action = "release_presenter", to = 1 },
{ at_s = 1, stations = 0, action = "set_screen", size = "801x1003", slide_s = 2 },
{ at_s = 1, stations = 0, action = "move_pointer", rate_hz = 60, duration_s = 2 },
{ at_s = 1, stations = 0, action = "set_focus", count = 256, label_bytes = 256.0 },
{ at_s = 1, stations = 0, action = "set_description", bytes = 65536 },
{ at_s = 9, stations = 0, action = "kill", restart_after_s = 1 },
{ at_s = 9, stations = 5, action = "start", clone_of = 1 },
{ at_s = 9, stations = 1, action = "pause", duration_s = 1 },
{ at_s = 9, stations = 1, action = "cut", duration_s = 1 },
{ at_s = 9, stations = 1, action = "fade", duration_s = 0.2, link = "up" },
{ at_s = 9, stations = 1, action = "set_loss", duration_s = 1, loss_percent = 40 },
{ at_s = 9, stations = 1, action = "set_slot_rate", duration_s = 1, slot_rate_kbps = 2500 },
]"#;

fn parse_body(body: &str) -> Result<Scenario, ScenarioError> {
    Scenario::parse(&format!("{HEADER}{body}"))
}

fn drain_steps(timeline: &mut Timeline, until_s: u64) -> Vec<TimedStep> {
    std::iter::from_fn(|| timeline.poll_step(Duration::from_secs(until_s))).collect()
}

fn summarize_steps(timeline: &mut Timeline, until_s: u64) -> String {
    let summaries = drain_steps(timeline, until_s).into_iter().map(|timed| {
        let step = format!("{:?}", timed.step);
        let suffix = if timed.refusal.is_some() {
            " refused"
        } else {
            ""
        };
        format!(
            "{} {}{suffix}",
            timed.time.as_secs(),
            step.split('(').next().unwrap()
        )
    });
    summaries.collect::<Vec<_>>().join(", ")
}

#[test]
fn keys_override_the_profile_in_any_order() {
    let channel = parse_body("[channel]\nloss_percent = 2\nprofile = \"storm\"")
        .unwrap()
        .channel;
    assert_eq!(channel.loss_percent, [2.0, 2.0].into());
    assert_eq!(channel.fade_ms, [100.0, 600.0].into());
    assert_eq!((channel.fade_gap_s, channel.uplink_fade_gap_s), (3.0, 15.0));
}

#[test]
fn serialization_round_trips() {
    let scenario = Scenario {
        seed: u64::MAX,
        ..parse_body(EVERY_ACTION).unwrap()
    };
    assert_eq!(Scenario::parse(&scenario.to_toml()), Ok(scenario));
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let text = format!("\u{feff}{HEADER}{EVERY_ACTION}").replace('\n', "\r\n");
    assert_eq!(
        Scenario::parse(&text).unwrap(),
        parse_body(EVERY_ACTION).unwrap()
    );
}

#[test]
fn errors_name_the_line_and_the_key() {
    let event = "[[event]]\nat_s = 0\nstations = 0\n";
    for (body, line_number, key) in [
        ("sead = 1".into(), 3, "sead"),
        ("seed = ".into(), 3, "seed"),
        ("seed = -1".into(), 3, "seed"),
        (
            "[channel]\n\nloss_percent = [1, 101]".into(),
            5,
            "loss_percent",
        ),
        ("[channel]\nfade_ms = [300, 200]".into(), 4, "fade_ms"),
        ("[channel]\ndelay_ms = nan".into(), 4, "delay_ms"),
        ("[channel]\nprofile = \"snow\"".into(), 4, "profile"),
        (
            "[stations]\nsource_id_bits = 1.5".into(),
            4,
            "source_id_bits",
        ),
        (
            "[[event]]\nat_s = 0\naction = \"kill\"\nstations = \"3-8\"".into(),
            6,
            "stations",
        ),
        (format!("{event}action = \"explode\""), 6, "action"),
        (format!("{event}action = \"pause\""), 3, "duration_s"),
        (
            format!("{event}action = \"pause\"\nduration = 1"),
            7,
            "duration",
        ),
        (format!("{event}action = \"kill\"\nhold_s = 1"), 7, "hold_s"),
        (
            format!("{event}action = \"set_description\"\nbytes = 65537"),
            7,
            "bytes",
        ),
        (
            format!("{event}action = \"set_screen\"\nsize = \"0x0\""),
            7,
            "size",
        ),
        (
            format!("{event}action = \"request_floor\"\nmedia = [\"text\"]"),
            7,
            "media",
        ),
    ] {
        let error = parse_body(&body).unwrap_err();
        assert_eq!(
            (error.line_number, &*error.key),
            (line_number, key),
            "{error}"
        );
    }
}

#[test]
fn mutated_text_is_rejected_or_round_trips() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..3000 {
        let mut text = format!("{HEADER}{EVERY_ACTION}");
        let offset = rng.random_range(0..text.len());
        text.replace_range(offset..=offset, &rng.random_range(' '..='9').to_string());
        match Scenario::parse(&text) {
            Ok(scenario) => assert_eq!(Scenario::parse(&scenario.to_toml()), Ok(scenario)),
            Err(error) => assert!(error.line_number <= text.lines().count(), "{error}"),
        }
    }
}

#[test]
fn generated_content_is_seeded_and_has_the_requested_size() {
    let scenario = parse_body(EVERY_ACTION).unwrap();
    let expand_seed = |seed| {
        drain_steps(
            &mut Timeline::new(&Scenario {
                seed,
                ..scenario.clone()
            }),
            60,
        )
    };
    let steps = expand_seed(1);
    assert_eq!(steps, expand_seed(1));
    assert_ne!(steps, expand_seed(2));
    let (mut pointer_count, mut text_bytes) = (0, 0);
    for timed in steps {
        match timed.step {
            Step::SetPointer(_) => pointer_count += 1,
            Step::SetDescription(text) => text_bytes += text.len(),
            Step::SetFocus(areas) => {
                text_bytes += areas.iter().map(|area| area.label.len()).sum::<usize>()
            }
            _ => {}
        }
    }
    assert_eq!((pointer_count, text_bytes), (120, 2 * 65_536));
}

#[test]
fn clone_starts_late_with_the_identity_of_its_original() {
    let mut timeline = Timeline::new(&parse_body(EVERY_ACTION).unwrap());
    assert!(
        timeline
            .initial_stations()
            .iter()
            .all(|(index, _)| *index != 5)
    );
    let original = timeline.initial_stations()[1].1.clone();
    let timed = drain_steps(&mut timeline, 60)
        .into_iter()
        .find(|timed| timed.station_index == 5);
    let Step::Start(clone) = timed.unwrap().step else {
        panic!("expected a start step")
    };
    assert_eq!(
        (clone.name, clone.source_id_seed),
        (original.name, original.source_id_seed)
    );
    assert_ne!(clone.media_seed, original.media_seed);
}

#[test]
fn hold_counts_from_the_first_grant_and_waits_for_a_resumption() {
    let scenario = parse_body(
        r#"event = [
        { at_s = 0, stations = 0, action = "request_floor", hold_s = 4 },
        { at_s = 5, stations = 0, action = "pause", duration_s = 3 },
        { at_s = 7, stations = 0, action = "pause", duration_s = 3 },
        { at_s = 8, stations = 0, action = "request_floor" }]"#,
    );
    let mut timeline = Timeline::new(&scenario.unwrap());
    assert_eq!(summarize_steps(&mut timeline, 2), "0 RequestFloor");

    timeline.handle_grant(0, Duration::from_secs(2));
    timeline.handle_grant(0, Duration::from_secs(5));
    let expected = "5 Pause, 7 Pause refused, 8 Resume, 8 ReleaseFloor, 8 RequestFloor";
    assert_eq!(summarize_steps(&mut timeline, 60), expected);
}

#[test]
fn kill_cancels_the_hold_and_the_pause_but_not_link_faults() {
    let scenario = parse_body(
        r#"event = [
        { at_s = 0, stations = 0, action = "request_floor", hold_s = 9 },
        { at_s = 1, stations = 0, action = "pause", duration_s = 9 },
        { at_s = 2, stations = 0, action = "kill", restart_after_s = 3 },
        { at_s = 3, stations = 0, action = "request_floor", screen = "noise" },
        { at_s = 4, stations = 0, action = "cut", duration_s = 9 },
        { at_s = 6, stations = 0, action = "start" }]"#,
    );
    let mut timeline = Timeline::new(&scenario.unwrap());
    drain_steps(&mut timeline, 0);
    timeline.handle_grant(0, Duration::ZERO);
    let expected = "1 Pause, 2 Kill, 3 RequestFloor refused, 4 LinkFault, 5 Start, 6 Start refused";
    assert_eq!(summarize_steps(&mut timeline, 60), expected);
}

#[test]
fn error_for_carriage_returns_contains_none() {
    let error = Scenario::parse("# Title\rseed = 1\r")
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("carriage return") && !error.contains('\r'),
        "{error:?}"
    );
}

#[test]
fn deck_turns_slide_s_after_its_last_turn_until_it_is_replaced() {
    let scenario = parse_body(
        r#"event = [
        { at_s = 0, stations = 0, action = "request_floor", screen = "a/b.pdf" },
        { at_s = 7, stations = 0, action = "show_page", page = 9 },
        { at_s = 13, stations = 0, action = "set_screen", slide_s = 2 },
        { at_s = 16, stations = 0, action = "pause", duration_s = 3 },
        { at_s = 22, stations = 0, action = "set_screen", screen = "slides" }]"#,
    );
    let expected = "0 SetScreen, 0 RequestFloor, 5 TurnPage, 7 TurnPage, 12 TurnPage, 15 TurnPage, \
        16 Pause, 19 Resume, 19 TurnPage, 21 TurnPage, 22 SetScreen";
    assert_eq!(
        summarize_steps(&mut Timeline::new(&scenario.unwrap()), 60),
        expected
    );
}

#[test]
fn deck_cursor_wraps_and_refuses_a_missing_page() {
    let turn = DeckCursor::default().turn_page(PageTarget::Next);
    assert_eq!(turn, Err(Refusal::NoDeck));
    let mut cursor = DeckCursor::new(3);
    let targets = [4, 3, 3].map(PageTarget::Number);
    let turns = targets.map(|target| cursor.turn_page(target));
    assert_eq!(turns, [Err(Refusal::NoSuchPage(3)), Ok(Some(2)), Ok(None)]);
    assert_eq!(cursor.turn_page(PageTarget::Next), Ok(Some(0)));
}

#[test]
fn restarted_station_gets_the_disk_that_its_kill_selected() {
    let parse = |keys: &str| {
        Scenario::parse(&format!(
            "duration_s = 9\nstation_count = 2\nevent = [{{ at_s = 1, stations = 0, action = 'kill', restart_after_s = 1, {keys} }}]"
        ))
    };
    for (keys, expected) in [
        ("keep_disk = false", Disk::Empty),
        ("keep_disk = true", Disk::Own),
        ("restore_disk = true", Disk::Saved),
        ("disk_of = 1", Disk::CopyOf(1)),
    ] {
        let scenario = parse(keys).unwrap();
        assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
        let mut timeline = Timeline::new(&scenario);
        let last_step = std::iter::from_fn(|| timeline.poll_step(scenario.duration)).last();
        assert!(matches!(last_step.unwrap().step, Step::Start(setup) if setup.disk == expected));
    }
    assert_eq!(
        parse("keep_disk = true, disk_of = 1").unwrap_err().key,
        "keep_disk"
    );
}

#[test]
fn receive_only_station_is_refused_what_needs_an_uplink() {
    let scenario = parse_body(
        r#"stations.receive_only = "1-2,7"
        event = [
          { at_s = 1, stations = "0-1", action = "request_floor" },
          { at_s = 2, stations = "2-3", action = "ask_question", bytes = 0 },
          { at_s = 3, stations = 7, action = "set_playout_delay", playout_delay_ms = 670 },
        ]"#,
    )
    .unwrap();
    assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
    assert_eq!(
        summarize_steps(&mut Timeline::new(&scenario), 60),
        "1 RequestFloor, 1 RequestFloor refused, 2 AskQuestion refused, 2 AskQuestion, 3 SetPlayoutDelay"
    );
}
