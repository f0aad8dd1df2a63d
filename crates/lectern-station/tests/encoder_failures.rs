//! An encoder that panics or gets no thread is reported and restarted, and stopped encoders do not accumulate.
//!
//! The thread limit applies to the whole process, so this file has a single test.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use lectern_codec::{
    Capture, CodecError, MediaSource, Picture, PictureSize, ScreenSource, SourceFactory,
    SourceRequest,
};
use lectern_generator::GeneratedSources;
use lectern_station::*;
use lectern_types::{Command, Event, FrameIndex, GrantId, InputFrame, MediaKind, MediaSet};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::unistd::{Uid, setuid};

const UNPRIVILEGED_USER: Uid = Uid::from_raw(65_534);

/// A screen that changes at every capture, and panics once whenever it is told to.
#[derive(Clone, Default)]
struct FaultyScreen {
    must_panic: Arc<AtomicBool>,
    /// A source does not open while this is locked for writing.
    open_lock: Arc<RwLock<()>>,
    open_count: Arc<AtomicUsize>,
    offset: Duration,
}

impl SourceFactory for FaultyScreen {
    fn open_source(&self, request: &SourceRequest) -> Result<MediaSource, CodecError> {
        match request.kind {
            MediaKind::Screen => {
                self.open_count.fetch_add(1, Ordering::Relaxed);
                drop(self.open_lock.read());
                Ok(MediaSource::Screen(Box::new(self.clone())))
            }
            _ => GeneratedSources::new(1).open_source(request),
        }
    }
}

impl ScreenSource for FaultyScreen {
    fn get_content_id(&self) -> String {
        format!("{:?}", self.offset)
    }

    fn read_picture(&mut self) -> Result<Picture, CodecError> {
        assert!(
            !self.must_panic.swap(false, Ordering::Relaxed),
            "injected fault"
        );
        Ok(Picture::new(PictureSize::new(64, 64)))
    }

    fn advance(&mut self, offset: Duration) {
        self.offset = offset;
    }
}

/// Counts the keyframes of each medium that the protocol accepted.
#[derive(Clone, Default)]
struct KeyframeCounter(Arc<[AtomicUsize; 3]>);

impl KeyframeCounter {
    fn wait_for_keyframe(&self, kind: MediaKind) {
        self.0[kind as usize].store(0, Ordering::Relaxed);
        wait_until(kind.as_str(), || {
            self.0[kind as usize].load(Ordering::Relaxed) > 0
        });
    }
}

impl EventSink for KeyframeCounter {
    fn record_event(&mut self, _: Micros, _: &Event) {}

    fn record_capture(&mut self, _: Micros, _: MediaKind, _: Micros, _: &Capture) {}

    fn record_input(
        &mut self,
        _: Micros,
        kind: MediaKind,
        _: Micros,
        frame: &InputFrame,
        assignment: Option<(GrantId, FrameIndex)>,
    ) {
        let is_counted = assignment.is_some() && frame.reference_distance == 0;
        self.0[kind as usize].fetch_add(is_counted.into(), Ordering::Relaxed);
    }

    fn record_heartbeat(&mut self, _: Micros, _: u64) -> io::Result<()> {
        Ok(())
    }
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting for {description}"
        );
        thread::sleep(Duration::from_millis(20));
    }
}

fn wait_for_problem(station: &StationHandle, kind: ProblemKind, text: &str) {
    wait_until(text, || {
        let problems = station.get_status().problems;
        problems
            .iter()
            .any(|problem| problem.kind == kind && problem.message.contains(text))
    });
}

/// Repeats four uplink ports to a downlink on a loopback address of this process. Returns the
/// uplink and the downlink.
fn start_repeater() -> (SocketAddr, SocketAddr) {
    let ip = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    let downlink = SocketAddr::from((ip, 5004));
    for port in 5000..5004 {
        let socket = UdpSocket::bind((ip, port)).unwrap();
        thread::spawn(move || {
            let mut buffer = [0; 2048];
            while let Ok(length) = socket.recv(&mut buffer) {
                _ = socket.send_to(&buffer[..length], downlink);
            }
        });
    }
    ((ip, 5000).into(), downlink)
}

#[test]
fn encoders_recover_from_thread_exhaustion_and_from_a_panic() {
    // The thread limit does not apply to root.
    if Uid::current().is_root() {
        setuid(UNPRIVILEGED_USER).unwrap();
    }
    let directory = tempfile::tempdir().unwrap();
    let key_file = directory.path().join("key");
    generate_key_file(&key_file).unwrap();
    let (uplink, downlink) = start_repeater();
    let options = StationOptions {
        name: Some("Namur".into()),
        key_file: Some(key_file),
        uplink: Some(uplink),
        downlink: Some(downlink.into()),
        audio_input: Some(InputSpec::Generated),
        screen_input: Some(InputSpec::Generated),
        ..StationOptions::default()
    };
    let (screen, counter) = (FaultyScreen::default(), KeyframeCounter::default());
    let extensions = Extensions {
        generator: Generator(Some(Arc::new(screen.clone()))),
        event_sink: Some(Box::new(counter.clone())),
        ..Extensions::default()
    };
    let daemon = Daemon::start(&options, extensions).unwrap();
    let station = daemon.get_handle();

    let (soft_limit, hard_limit) = getrlimit(Resource::RLIMIT_NPROC).unwrap();
    setrlimit(Resource::RLIMIT_NPROC, 0, hard_limit).unwrap();
    station
        .execute_command(Command::RequestFloor(MediaSet::ALL))
        .unwrap();
    wait_for_problem(&station, ProblemKind::AudioInput, "cannot start a thread");
    wait_for_problem(&station, ProblemKind::ScreenInput, "cannot start a thread");
    setrlimit(Resource::RLIMIT_NPROC, soft_limit, hard_limit).unwrap();
    counter.wait_for_keyframe(MediaKind::Audio);
    counter.wait_for_keyframe(MediaKind::Screen);

    screen.must_panic.store(true, Ordering::Relaxed);
    wait_for_problem(&station, ProblemKind::ScreenInput, "injected fault");
    counter.wait_for_keyframe(MediaKind::Screen);

    let open_lock = screen.open_lock.write().unwrap();
    screen.open_count.store(0, Ordering::Relaxed);
    for _ in 0..20 {
        for media in [MediaSet::default(), MediaSet::ALL] {
            let command = Command::RequestFloor(media);
            station.execute_command(command).unwrap();
        }
    }
    counter.wait_for_keyframe(MediaKind::Audio);
    let open_count = screen.open_count.load(Ordering::Relaxed);
    drop(open_lock);
    assert!(open_count <= 2, "{open_count} screen encoders exist");
    counter.wait_for_keyframe(MediaKind::Screen);
}
