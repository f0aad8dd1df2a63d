//! The studio of a station with `input`. It starts with the station's first process and outlasts the rest.

use std::sync::Arc;
use std::thread::Scope;

use anyhow::{Result, bail};
use lectern_deck::Document;
use lectern_generator::resolve_deck_path;
use lectern_trace::scenario::{
    DeckCursor, PageTarget, PictureSize, ScreenContent, ScreenSettings, find_video_file,
};
use lectern_types::MediaKind;

use super::context::RunContext;
use crate::studio::{ScreenProgram, Studio, StudioConfig};

pub struct StationStudio<'scope> {
    pub studio: Studio<'scope>,
    deck: Option<(Document, PictureSize)>,
    cursor: DeckCursor,
}

impl<'scope> StationStudio<'scope> {
    pub fn start(
        scope: &'scope Scope<'scope, '_>,
        context: &'scope RunContext,
        config: StudioConfig,
        seed: u64,
    ) -> Self {
        Self {
            studio: Studio::start(scope, &context.process_group, config, seed),
            deck: None,
            cursor: DeckCursor::default(),
        }
    }

    pub fn set_screen(&mut self, context: &RunContext, settings: &ScreenSettings) -> Result<()> {
        let video_path = find_video_file(&settings.screen);
        match &settings.screen {
            ScreenContent::Off => bail!("a studio's screen cannot be switched off"),
            ScreenContent::Directory(path) if video_path.is_none() => {
                let document = Document::open(&resolve_deck_path(path)?)?;
                self.cursor = DeckCursor::new(document.get_page_count());
                self.deck = Some((document, settings.size));
                self.show_page(0)
            }
            _ => {
                (self.deck, self.cursor) = Default::default();
                self.studio.set_screen(match video_path {
                    Some(path) => ScreenProgram::Video(
                        context.get_video_file(MediaKind::Screen, path).clone(),
                    ),
                    None => ScreenProgram::Generated(settings.clone()),
                });
                Ok(())
            }
        }
    }

    pub fn turn_page(&mut self, target: PageTarget) -> Result<()> {
        self.cursor
            .turn_page(target)?
            .map_or(Ok(()), |index| self.show_page(index))
    }

    fn show_page(&self, index: usize) -> Result<()> {
        if let Some((document, size)) = &self.deck {
            let picture = document.render_page(index, *size)?.picture;
            self.studio
                .set_screen(ScreenProgram::Page(Arc::new(picture)));
        }
        Ok(())
    }
}
