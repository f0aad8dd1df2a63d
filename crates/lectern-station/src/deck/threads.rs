//! The threads of an open deck: two prepare pages, one prepares placeholders, and one watches its files.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lectern_deck::{DeckError, DeckSource, PLACEHOLDER_SIZE, Priority, Renderer};
use lectern_types::{MediaKind, PictureSize};

use super::fingerprint::read_fingerprint;
use super::open_deck::{DeckOrigin, OpenDeck, PreparedPage};
use crate::driver::Driver;
use crate::priority::reset_thread_policy;
use crate::shared::Shared;

/// How often an idle thread lets its renderer free its memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Files that lack the current page may be an unfinished export, so they are opened only after this time.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// Starts the threads of the deck `deck_id`. They begin at their first wake-up.
pub(super) fn spawn_threads(
    shared: &Arc<Shared>,
    deck_id: u64,
    renderer: Renderer,
    ahead_renderer: Renderer,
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
            reset_thread_policy();
            thread.wakeups.recv().ok().and_then(|()| run(thread))
        })?;
        Ok(waker)
    };
    // The page that the audience waits for has its own renderer, so that no other page delays it.
    [
        spawn_thread(
            "deck-turn",
            Box::new(|thread| thread.prepare_pages(renderer, Driver::poll_urgent_page)),
        ),
        spawn_thread(
            "deck-ahead",
            Box::new(|thread| thread.prepare_pages(ahead_renderer, Driver::poll_page_ahead)),
        ),
        spawn_thread(
            "deck-placeholder",
            Box::new(|thread| thread.prepare_placeholders()),
        ),
        spawn_thread("deck-files", Box::new(|thread| thread.watch_files())),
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
            match prepare_page(&mut renderer, index, bounds, is_live, screen_kbps) {
                Err(DeckError::Cancelled) => {}
                Err(error @ (DeckError::Timeout | DeckError::Interrupted(_))) => {
                    self.report_delay(index, error)?
                }
                result => self.access_driver(|driver| {
                    driver.handle_prepared_page(index, screen_kbps, result)
                })?,
            }
        }
    }

    /// Reports why page `index` is late, and waits before the next attempt.
    fn report_delay(&self, index: usize, error: DeckError) -> Option<()> {
        let message = format!("page {} is not ready: {error}", index + 1);
        self.access_driver(|driver| driver.report_input_incident(MediaKind::Screen, message))?;
        std::thread::sleep(RETRY_DELAY);
        Some(())
    }

    /// Renders a placeholder for each turn that has waited too long.
    fn prepare_placeholders(&self) -> Option<()> {
        let isolation = self.shared.upgrade()?.decks.isolation.clone();
        loop {
            let request = self.access_driver(Driver::poll_placeholder)?;
            let Some((index, Duration::ZERO)) = request else {
                self.wait_for_wakeup(request.map_or(IDLE_TIMEOUT, |(_, delay)| delay))?;
                continue;
            };
            let (bounds, is_live, screen_kbps) =
                self.access_deck(|deck| (deck.spec.bounds, deck.spec.is_live, deck.screen_kbps))?;
            let bounds = PictureSize::new(
                bounds.width.min(PLACEHOLDER_SIZE.width),
                bounds.height.min(PLACEHOLDER_SIZE.height),
            );
            match DeckSource::create_placeholder(index).and_then(|source| {
                let mut renderer = Renderer::new(&source, &isolation, Priority::Urgent);
                prepare_page(&mut renderer, 0, bounds, is_live, screen_kbps)
            }) {
                Ok(page) => self.access_driver(|driver| driver.show_placeholder(index, page))?,
                Err(error) => self.report_delay(index, error)?,
            }
        }
    }

    /// Opens the deck again when its files have changed, and stops the idle renderers of previews.
    fn watch_files(&self) -> Option<()> {
        let (path, origin) = self.access_deck(|deck| (deck.spec.path.clone(), deck.spec.origin))?;
        let renderers = self.access_deck(|deck| deck.preview_renderers.clone())?;
        let mut fingerprint = self.access_deck(|deck| deck.fingerprint.clone())?;
        let monitor = self.shared.upgrade()?.decks.monitor.clone();
        let (mut last_fingerprint, mut check_time) = (fingerprint.clone(), Instant::now());
        let mut export_deadline = None;
        loop {
            self.wait_for_wakeup(FILE_CHECK_INTERVAL)?;
            for mut renderer in renderers.iter().flat_map(|renderer| renderer.try_lock()) {
                renderer.stop_idle_worker();
            }
            if check_time.elapsed() < FILE_CHECK_INTERVAL {
                continue;
            }
            check_time = Instant::now();
            if origin == DeckOrigin::Upload {
                self.check_upload()?;
                continue;
            }
            // Files that are still being written differ from one check to the next.
            let previous_fingerprint = std::mem::replace(
                &mut last_fingerprint,
                monitor.run_operation(|| read_fingerprint(&path)),
            );
            if last_fingerprint != previous_fingerprint {
                continue;
            }
            if last_fingerprint != fingerprint {
                fingerprint = previous_fingerprint;
                self.reload_deck(true)?;
                export_deadline = Some(Instant::now() + EXPORT_TIMEOUT);
            } else if export_deadline
                .take_if(|time| *time <= check_time)
                .is_some()
            {
                self.reload_deck(false)?;
            }
        }
    }

    /// Saves an upload again if its directory is missing, as after a mount.
    fn check_upload(&self) -> Option<()> {
        let directory = self.access_deck(|deck| deck.spec.directory.clone())??;
        if directory.is_missing() {
            self.access_driver(Driver::save_position)?;
        }
        Some(())
    }

    /// Replaces the deck by its changed files, at the same page. It stays if they do not open, or if
    /// `requires_page` and they lack that page.
    fn reload_deck(&self, requires_page: bool) -> Option<()> {
        let shared = self.shared.upgrade()?;
        let mut new_deck = match shared.load_deck(self.access_deck(|deck| deck.spec.clone())?, 0) {
            Ok(new_deck) => new_deck,
            Err(error) => {
                return self.access_deck(|deck| deck.warning = Some(format!("{error:#}")));
            }
        };
        let unused_deck = self.access_driver(|driver| {
            let deck = driver.inputs.deck.as_ref()?;
            let is_turned = deck.spec.slide_interval.is_none();
            if requires_page && is_turned && deck.page_index >= new_deck.pages.len() {
                return Some(new_deck);
            }
            new_deck.copy_position(deck);
            driver.replace_deck(Some(new_deck))
        });
        unused_deck.map(drop)
    }
}

fn prepare_page(
    renderer: &mut Renderer,
    index: usize,
    bounds: PictureSize,
    is_live: bool,
    screen_kbps: u32,
) -> Result<PreparedPage, DeckError> {
    if is_live {
        return Ok((renderer.render_page(index, bounds)?, None));
    }
    let (page, encoded) = renderer.encode_page(index, bounds, screen_kbps)?;
    Ok((page, Some(encoded)))
}
