//! The threads of an open deck: two that prepare pages, and one that keeps its files in step.

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use lectern_deck::{DeckError, Priority, Renderer};

use super::open_deck::{DeckOrigin, DeckSpec, OpenDeck};
use crate::driver::Driver;
use crate::priority::drop_real_time_priority;
use crate::shared::Shared;

/// How often an idle thread lets its renderer free its memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The name, size and modification time of a file, or of each file in a directory.
pub(super) type Fingerprint = Vec<(OsString, u64, Option<SystemTime>)>;

pub(super) fn read_fingerprint(path: &Path) -> Fingerprint {
    let paths = match path.read_dir() {
        Ok(entries) => entries
            .flatten()
            .map(|entry| entry.path())
            .filter(|path| lectern_codec::SlideFiles::has_image_extension(path))
            .collect(),
        Err(_) => vec![path.to_owned()],
    };
    let describe_file = |path: std::path::PathBuf| {
        let metadata = path.metadata().ok()?;
        Some((path.into(), metadata.len(), metadata.modified().ok()))
    };
    let mut fingerprint: Fingerprint = paths.into_iter().filter_map(describe_file).collect();
    fingerprint.sort();
    fingerprint
}

/// Starts the threads of the deck `deck_id`. They begin at their first wake-up.
pub(super) fn spawn_threads(
    shared: &Arc<Shared>,
    deck_id: u64,
    spec: &DeckSpec,
    renderer: Renderer,
    fingerprint: Fingerprint,
) -> io::Result<Vec<SyncSender<()>>> {
    let spawn_thread = |name: &str, run: Box<dyn FnOnce(DeckThread) -> Option<()> + Send>| {
        let (waker, wakeups) = sync_channel(1);
        let thread = DeckThread {
            shared: Arc::downgrade(shared),
            deck_id,
            wakeups,
        };
        let builder = std::thread::Builder::new().name(name.into());
        builder.spawn(move || {
            drop_real_time_priority();
            thread.wakeups.recv().ok().and_then(|()| run(thread))
        })?;
        Ok(waker)
    };
    let ahead_renderer = Renderer::new(&spec.path, &shared.decks.isolation, Priority::Background);
    // The page that the audience waits for has its own renderer, so that no other page delays it.
    [
        spawn_thread(
            "deck-turn",
            Box::new(|thread| thread.prepare_pages(renderer, Driver::poll_urgent_page)),
        ),
        spawn_thread(
            "deck-ahead",
            Box::new(|thread| thread.prepare_pages(ahead_renderer, Driver::find_page_ahead)),
        ),
        spawn_thread(
            "deck-files",
            Box::new(|thread| thread.maintain_files(fingerprint)),
        ),
    ]
    .into_iter()
    .collect()
}

/// Its methods return `None` once the deck has been closed, which ends the thread.
struct DeckThread {
    shared: Weak<Shared>,
    deck_id: u64,
    wakeups: Receiver<()>,
}

impl DeckThread {
    fn access_driver<T>(&self, operation: impl FnOnce(&mut Driver) -> T) -> Option<T> {
        self.shared.upgrade()?.access_driver(|driver| {
            let is_open = driver.inputs.deck.as_ref()?.id == self.deck_id && !driver.is_stopped;
            is_open.then(|| operation(driver))
        })
    }

    fn access_deck<T>(&self, operation: impl FnOnce(&mut OpenDeck) -> T) -> Option<T> {
        let shared = self.shared.upgrade()?;
        let mut driver = shared.lock_driver();
        let deck = driver.inputs.deck.as_mut();
        deck.filter(|deck| deck.id == self.deck_id).map(operation)
    }

    fn wait_for_wakeup(&self, timeout: Duration) -> Option<()> {
        (self.wakeups.recv_timeout(timeout) != Err(RecvTimeoutError::Disconnected)).then_some(())
    }

    /// Renders each page that `select_page` asks for.
    fn prepare_pages(
        &self,
        mut renderer: Renderer,
        select_page: fn(&mut Driver) -> Option<usize>,
    ) -> Option<()> {
        loop {
            let (index, now) =
                self.access_driver(|driver| (select_page(driver), driver.clock.read_time()))?;
            let (bounds, is_live, screen_kbps, next_turn_time) = self.access_deck(|deck| {
                (
                    deck.spec.bounds,
                    deck.spec.is_live,
                    deck.screen_kbps,
                    deck.next_turn_time,
                )
            })?;
            let Some(index) = index else {
                renderer.stop_idle_worker();
                self.wait_for_wakeup(
                    next_turn_time.map_or(IDLE_TIMEOUT, |time| IDLE_TIMEOUT.min(time - now)),
                )?;
                continue;
            };
            let result = if is_live {
                renderer.render_page(index, bounds).map(|page| (page, None))
            } else {
                let result = renderer.encode_page(index, bounds, screen_kbps);
                result.map(|(page, encoded)| (page, Some(encoded)))
            };
            if let Err(error @ (DeckError::Timeout | DeckError::Interrupted(_))) = result {
                let message = format!("page {} is not ready: {error}", index + 1);
                self.access_driver(|driver| {
                    driver.report_input_incident(lectern_types::MediaKind::Screen, message)
                })?;
                std::thread::sleep(RETRY_DELAY);
            } else {
                self.access_driver(|driver| {
                    driver.handle_prepared_page(index, screen_kbps, result)
                })?;
            }
        }
    }

    /// Saves each new position, and opens the deck again when its files have changed.
    fn maintain_files(&self, mut fingerprint: Fingerprint) -> Option<()> {
        let get_position = |deck: &mut OpenDeck| (deck.page_index, deck.spec.slide_interval);
        let mut saved_position =
            self.access_deck(|deck| (deck.first_index, deck.spec.slide_interval))?;
        let (path, origin) = self.access_deck(|deck| (deck.spec.path.clone(), deck.spec.origin))?;
        let renderers = self.access_deck(|deck| deck.preview_renderers.clone())?;
        let (mut last_fingerprint, mut check_time) = (fingerprint.clone(), Instant::now());
        loop {
            let position = self.access_deck(get_position)?;
            if std::mem::replace(&mut saved_position, position) != position {
                let shared = self.shared.upgrade()?;
                let _guard = shared.decks.lock_operations();
                self.access_deck(|_| ())?;
                shared.save_position();
            }
            self.wait_for_wakeup(FILE_CHECK_INTERVAL)?;
            for mut renderer in renderers.iter().flat_map(|renderer| renderer.try_lock()) {
                renderer.stop_idle_worker();
            }
            if origin == DeckOrigin::Upload || check_time.elapsed() < FILE_CHECK_INTERVAL {
                continue;
            }
            check_time = Instant::now();
            // Files that are still being written differ from one check to the next.
            let previous_fingerprint =
                std::mem::replace(&mut last_fingerprint, read_fingerprint(&path));
            if last_fingerprint != fingerprint && last_fingerprint == previous_fingerprint {
                fingerprint = previous_fingerprint;
                self.reload_deck()?;
            }
        }
    }

    /// Replaces the deck by its changed files, at the same page. If they do not open, it stays.
    fn reload_deck(&self) -> Option<()> {
        let shared = self.shared.upgrade()?;
        let _guard = shared.decks.lock_operations();
        match shared.load_deck(self.access_deck(|deck| deck.spec.clone())?, 0) {
            Ok(mut new_deck) => self
                .access_driver(|driver| {
                    let old_deck = driver.inputs.deck.as_ref()?;
                    new_deck.page_index = old_deck.page_index.min(new_deck.pages.len() - 1);
                    new_deck.spec = old_deck.spec.clone();
                    driver.replace_deck(Some(new_deck))
                })
                .map(drop),
            Err(error) => self.access_deck(|deck| deck.warning = Some(format!("{error:#}"))),
        }
    }
}
