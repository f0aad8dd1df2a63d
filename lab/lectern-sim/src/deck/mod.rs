//! A simulated station's deck: its position, and an encoder that takes modelled time for each page.

mod encoding;
mod live;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use lectern_codec::Pipeline;
use lectern_proto::{PageFrame, Station};
use lectern_trace::Psnr;
use lectern_trace::scenario::{DeckCursor, ScreenSettings};
use lectern_types::{LocalTime, MediaRates, PictureCodec};

use self::encoding::{PreparedPage, load_pages};
use self::live::LiveEncoder;
use crate::player::ReplayedCapture;

/// The modelled time to render and encode one page.
const PAGE_ENCODING_DURATION: Duration = Duration::from_millis(150);

/// What a deck gave the protocol, for the station's log.
pub(crate) enum DeckOutput {
    /// A page came on the screen at this time, with this content ID.
    Change(LocalTime, String),
    /// The frames of a page, with their PSNRs.
    Page(Vec<(PageFrame, Psnr)>),
    /// A capture of a live deck, which the caller passes to the protocol.
    Capture(ReplayedCapture),
}

pub(crate) struct DeckPlayer {
    pub cursor: DeckCursor,
    path: PathBuf,
    settings: ScreenSettings,
    pages: Arc<Vec<PreparedPage>>,
    /// The screen rate for which `pages` are encoded.
    screen_kbps: u32,
    page_index: usize,
    is_on_air: bool,
    /// The time of a change that has not been logged.
    change_time: Option<LocalTime>,
    /// The capture time of the current page, while it waits to be shown.
    capture_time: Option<LocalTime>,
    /// The page that is being encoded, and when it is ready.
    job: Option<(usize, LocalTime)>,
    /// The time of the turn to that page, until a page is shown.
    job_turn_time: Option<LocalTime>,
    live_encoder: Option<LiveEncoder>,
}

impl DeckPlayer {
    pub fn open(
        path: &Path,
        settings: &ScreenSettings,
        rates: MediaRates,
        station: &mut Station,
    ) -> Result<Self> {
        let pages = load_pages(path, settings, rates.screen_kbps)?;
        station.set_deck(if settings.is_live { 0 } else { pages.len() });
        Ok(Self {
            cursor: DeckCursor::new(pages.len()),
            path: path.to_owned(),
            settings: settings.clone(),
            pages,
            screen_kbps: rates.screen_kbps,
            page_index: 0,
            is_on_air: false,
            change_time: None,
            capture_time: Some(LocalTime::default()),
            job: None,
            job_turn_time: None,
            live_encoder: None,
        })
    }

    pub fn start_source(
        &mut self,
        now: LocalTime,
        rates: MediaRates,
        codec: PictureCodec,
    ) -> Result<()> {
        (self.is_on_air, self.job_turn_time) = (true, None);
        if self.settings.is_live {
            self.live_encoder = Some(LiveEncoder::new(now, rates, codec)?);
        }
        self.show_page(now, self.page_index)
    }

    pub fn stop_source(&mut self) {
        (self.is_on_air, self.live_encoder) = (false, None);
    }

    pub fn show_page(&mut self, now: LocalTime, page_index: usize) -> Result<()> {
        self.page_index = page_index;
        self.change_time = self.is_on_air.then_some(now);
        self.capture_time = Some(now);
        match &mut self.live_encoder {
            Some(encoder) => encoder.show_page(now, &self.pages[page_index]),
            None => Ok(()),
        }
    }

    pub fn request_keyframe(&mut self, now: LocalTime) {
        self.capture_time.get_or_insert(now);
        if let Some(encoder) = &mut self.live_encoder {
            encoder.pipeline.request_keyframe(now);
        }
    }

    /// Sets the rates of a live deck's encoder.
    pub fn set_encoder_rates(&mut self, rates: MediaRates) {
        if let Some(encoder) = &mut self.live_encoder {
            encoder.pipeline.set_rates(rates);
        }
    }

    /// Encodes the deck again if the screen rate has halved or doubled.
    pub fn set_rates(
        &mut self,
        now: LocalTime,
        rates: MediaRates,
        station: &mut Station,
    ) -> Result<()> {
        let screen_kbps = rates.screen_kbps;
        if !self.settings.is_live
            && !(self.screen_kbps / 2..=self.screen_kbps * 2).contains(&screen_kbps)
        {
            self.pages = load_pages(&self.path, &self.settings, screen_kbps)?;
            (self.screen_kbps, self.job) = (screen_kbps, None);
            station.set_deck(self.pages.len());
            self.request_keyframe(now);
        }
        Ok(())
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        match &self.live_encoder {
            Some(encoder) => encoder.poll_timeout(),
            None => self.job.map(|(_, ready_time)| ready_time),
        }
    }

    /// Does the work that is due. Call it until it returns `None`.
    pub fn poll_output(
        &mut self,
        now: LocalTime,
        station: &mut Station,
    ) -> Result<Option<DeckOutput>> {
        let page = &self.pages[self.page_index];
        if let Some(time) = self.change_time.take() {
            return Ok(Some(DeckOutput::Change(time, page.content_id.clone())));
        }
        let is_due = self.poll_timeout().is_some_and(|time| time <= now);
        if self.settings.is_live {
            let encoder = self.live_encoder.as_mut().filter(|_| is_due);
            let capture = encoder.map(LiveEncoder::encode_capture).transpose()?;
            return Ok(capture.map(DeckOutput::Capture));
        }
        let mut is_deck_changed = is_due;
        let mut job_turn = None;
        if let Some((index, _)) = self.job.take_if(|_| is_due) {
            station.add_page(index, &self.pages[index].encoded)?;
            job_turn = self.job_turn_time.map(|time| (time, index));
        }
        let mut output = None;
        let has_page = station.has_page(self.page_index);
        let turn = (self.capture_time.take_if(|_| has_page)).map(|time| (time, self.page_index));
        if let Some((capture_time, index)) = turn.or(job_turn) {
            let frames = station.show_page(now, index, capture_time)?;
            let psnrs = self.pages[index].psnrs.iter().copied();
            output = Some(DeckOutput::Page(frames.into_iter().zip(psnrs).collect()));
            (is_deck_changed, self.job_turn_time) = (true, None);
        }
        if self.job.is_none() && (is_deck_changed || !has_page) {
            let index = (!has_page).then_some(self.page_index);
            let index = index.or_else(|| station.find_missing_page());
            self.job = index.map(|index| (index, now + PAGE_ENCODING_DURATION));
            self.job_turn_time = self.capture_time;
        }
        Ok(output)
    }
}
