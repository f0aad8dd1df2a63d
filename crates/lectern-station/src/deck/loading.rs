//! Reads and checks a deck. These calls block.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use lectern_deck::{DeckSource, Priority, Renderer};
use lectern_types::{MediaKind, ScreenContent, ScreenSettings};

use super::fingerprint::read_fingerprint;
use super::open_deck::{DeckOrigin, DeckSpec, OpenDeck};
use super::service::Selection;
use super::store::DeckDirectory;
use super::threads::spawn_threads;
use crate::disk::{DiskMonitor, run_until_stalled};
use crate::draw_random_bytes;
use crate::input::{Origin, check_clip};
use crate::shared::Shared;

/// A command whose files take longer to read fails, so that they do not go on air long after it.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// Images that take longer to copy into memory are read from their disk when their pages are prepared.
const COPY_TIMEOUT: Duration = Duration::from_secs(5);

impl Shared {
    /// Returns the result of `task`, unless `monitor` stalls first. A later error becomes a problem.
    pub(super) fn run_until_stalled(
        self: &Arc<Self>,
        monitor: &DiskMonitor,
        task: impl FnOnce(&Arc<Self>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (shared, late_shared) = (self.clone(), self.clone());
        let report_result = move |result| late_shared.report_screen_result(result);
        run_until_stalled(monitor, move || task(&shared), report_result)?.unwrap_or(Ok(()))
    }

    pub(super) fn report_screen_result(&self, result: Result<()>) {
        if let Err(error) = result {
            (self.lock_driver()).report_input_incident(MediaKind::Screen, format!("{error:#}"));
        }
    }

    pub(super) fn create_upload_spec(
        &self,
        directory: Arc<DeckDirectory>,
        path: PathBuf,
        name: String,
    ) -> DeckSpec {
        DeckSpec {
            path,
            name,
            bounds: self.lock_driver().inputs.screen_settings.size,
            slide_interval: None,
            is_live: false,
            origin: DeckOrigin::Upload,
            directory: Some(directory),
        }
    }

    /// Opens the deck that the screen settings name, if any, unless a later `selection` comes first.
    pub(super) fn start_settings_deck(self: &Arc<Self>, selection: Selection) -> Result<()> {
        let settings = {
            let inputs = &self.lock_driver().inputs;
            let Origin::Deck = inputs.by_kind[MediaKind::Screen as usize].origin else {
                return Ok(());
            };
            inputs.screen_settings.clone()
        };
        self.run_until_stalled(&self.decks.monitor, move |shared| {
            let result = shared.select_content(selection, settings, DeckOrigin::Configuration);
            let is_superseded = shared.decks.get_applied_selection() > selection;
            if is_superseded { Ok(()) } else { result }
        })
    }

    /// Checks the content that `settings` name, and makes it the screen.
    pub(super) fn select_content(
        self: &Arc<Self>,
        selection: Selection,
        settings: ScreenSettings,
        origin: DeckOrigin,
    ) -> Result<()> {
        let (mut clip, mut deck) = (None, None);
        if let ScreenContent::Directory(path) = &settings.screen {
            let task_path = path.clone();
            let inspect_path = move || (check_clip(&task_path), task_path.is_dir());
            let timeout = match origin {
                DeckOrigin::Configuration => Duration::MAX,
                _ => READ_TIMEOUT,
            };
            let result = self.decks.monitor.run_with_timeout(timeout, inspect_path);
            let (location, is_directory) =
                result.with_context(|| format!("cannot read {path:?}"))?;
            clip = location?;
            if clip.is_none() {
                let spec = create_settings_spec(path, is_directory, &settings, origin)?;
                deck = Some(self.load_deck(spec, 0)?);
            }
        }
        self.access_driver(|driver| {
            self.decks.apply_selection(selection)?;
            let (mut is_turned, covered_page) = (false, driver.inputs.covered_page.take());
            if let Some((deck, (path, index))) = deck.as_mut().zip(covered_page)
                && origin == DeckOrigin::Configuration
                && deck.spec.path == path
            {
                (deck.chosen_index, deck.page_index) = (index, index.min(deck.pages.len() - 1));
                (deck.spec.slide_interval, is_turned) = (None, true);
            }
            driver.set_screen_settings(settings, clip, &mut deck)?;
            if is_turned {
                driver.save_position();
            }
            Ok(())
        })
    }

    /// Checks the deck and starts its threads, which wait until it has replaced the open one.
    pub(super) fn load_deck(
        self: &Arc<Self>,
        spec: DeckSpec,
        page_index: usize,
    ) -> Result<OpenDeck> {
        let (monitor, context) = match spec.origin {
            DeckOrigin::Upload => (
                self.state_directory.get_monitor(),
                format!("cannot open {:?}", spec.name),
            ),
            _ => (
                &self.decks.monitor,
                format!("cannot open the deck {:?}", spec.path),
            ),
        };
        let describe_error = |error: &dyn std::error::Error| {
            anyhow!(spec.hide_upload_path(&error.to_string())).context(context.clone())
        };
        let (path, deadline) = (spec.path.clone(), Instant::now() + COPY_TIMEOUT);
        let (fingerprint, source) = monitor
            .run_with_timeout(READ_TIMEOUT, move || {
                (
                    read_fingerprint(&path),
                    DeckSource::read(&path).and_then(|source| source.copy_images(deadline)),
                )
            })
            .map_err(|error| describe_error(&error))?;
        let source = source.map_err(|error| describe_error(&error))?;
        let create_renderer = |priority| Renderer::new(&source, &self.decks.isolation, priority);
        let mut renderer = create_renderer(Priority::Urgent);
        let operation = source.is_directory().then(|| monitor.start_operation());
        let summary = renderer.read_summary().and_then(|summary| {
            drop(operation);
            // A damaged image among others leaves the rest of the deck usable.
            if !source.is_directory() || summary.page_count == 1 {
                renderer.render_page(0, spec.bounds)?;
            }
            Ok(summary)
        });
        let summary = summary.map_err(|error| describe_error(&error))?;
        let id = u64::from_le_bytes(draw_random_bytes()?);
        let ahead_renderer = create_renderer(Priority::Background);
        Ok(OpenDeck {
            id,
            pages: vec![None; summary.page_count],
            page_index: page_index.min(summary.page_count - 1),
            chosen_index: page_index,
            pending_turn_time: None,
            preparing_turn: None,
            rendering_index: None,
            stale_time: None,
            placeholder: None,
            shown_index: None,
            next_turn_time: None,
            screen_kbps: 0,
            max_page_bytes: 0,
            warning: summary.warning,
            is_interrupting: false,
            live_screen: Default::default(),
            live_page: None,
            preview_renderers: Arc::new(
                [Priority::Background, Priority::Urgent]
                    .map(create_renderer)
                    .map(Mutex::new),
            ),
            canceller: renderer.get_canceller(),
            ahead_index: None,
            ahead_canceller: ahead_renderer.get_canceller(),
            wakers: spawn_threads(self, id, renderer, ahead_renderer)
                .context("cannot start the deck's threads")?,
            fingerprint,
            source,
            spec,
        })
    }
}

/// Describes the deck at `path`. Only a directory advances by itself.
fn create_settings_spec(
    path: &Path,
    is_directory: bool,
    settings: &ScreenSettings,
    origin: DeckOrigin,
) -> Result<DeckSpec> {
    let path = std::path::absolute(path)?;
    Ok(DeckSpec {
        name: (path
            .file_name()
            .unwrap_or(path.as_os_str())
            .to_string_lossy())
        .into(),
        bounds: settings.size,
        slide_interval: is_directory.then(|| settings.validate()).transpose()?,
        is_live: settings.is_live,
        origin,
        directory: None,
        path,
    })
}
