//! Shows a deck's pages through the real encoder of a live screen.

use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::Result;
use lectern_codec::{LivePicture, LiveScreenPipeline, LiveScreenSource, Pipeline};
use lectern_generator::PsnrMeter;
use lectern_types::{LocalTime, MediaKind, MediaRates, PictureCodec};

use super::encoding::PreparedPage;
use crate::player::{ReplayedCapture, get_encoding_delay};

struct PictureQueue(Receiver<LivePicture>);

impl LiveScreenSource for PictureQueue {
    fn poll_picture(&mut self) -> Option<LivePicture> {
        self.0.try_iter().last()
    }
}

pub(super) struct LiveEncoder {
    pub pipeline: LiveScreenPipeline,
    pictures: Sender<LivePicture>,
    meter: PsnrMeter,
}

impl LiveEncoder {
    pub fn new(now: LocalTime, rates: MediaRates, codec: PictureCodec) -> Result<Self> {
        let (pictures, receiver) = mpsc::channel();
        let mut pipeline = LiveScreenPipeline::new(Box::new(PictureQueue(receiver)), now, rates);
        pipeline.set_codec(codec);
        Ok(Self {
            pipeline,
            pictures,
            meter: PsnrMeter::new()?,
        })
    }

    pub fn show_page(&mut self, capture_time: LocalTime, page: &PreparedPage) -> Result<()> {
        for picture in page.picture.iter().cloned() {
            _ = self.pictures.send(LivePicture {
                content_id: None,
                capture_time,
                picture,
                is_scene_change: true,
            });
        }
        Ok(self.pipeline.render()?)
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        Some(self.pipeline.get_next_capture_time()? + get_encoding_delay(MediaKind::Screen))
    }

    pub fn encode_capture(&mut self) -> Result<ReplayedCapture> {
        let capture = self.pipeline.encode()?;
        self.pipeline.render()?;
        let psnr = (capture.frame.as_ref().zip(capture.picture))
            .map(|(frame, picture)| self.meter.measure_frame(&frame.data, &picture))
            .transpose()?;
        Ok(ReplayedCapture {
            time: capture.time,
            frame: capture.frame,
            change: None,
            psnr,
        })
    }
}
