//! Measures the PSNR of a deck's frames when they are encoded, and logs it whenever they are shown.

use std::collections::HashMap;
use std::sync::Arc;

use lectern_codec::Picture;
use lectern_trace::{Psnr, hash_content};
use lectern_types::{EncodedPage, InputFrame, MediaKind};

use super::meter::MeterThread;

#[derive(Default)]
pub(super) struct PageMeter {
    /// Each frame is submitted with its hash in place of a timestamp.
    meter: Option<MeterThread>,
    /// By frame hash. The value is `None` until the frame has been measured.
    psnrs: HashMap<u32, Option<Psnr>>,
    /// The RTP timestamps and hashes of the shown frames whose PSNR has not been returned.
    shown_frames: Vec<(u32, u32)>,
}

impl PageMeter {
    pub fn submit_page(&mut self, page: &EncodedPage, picture: &Arc<Picture>) {
        if self.meter.is_none() {
            self.meter = MeterThread::spawn(MediaKind::Screen)
                .inspect_err(|error| tracing::error!("cannot start the PSNR meter: {error}"))
                .ok();
        }
        let Some(meter) = &mut self.meter else {
            return;
        };
        for data in page.preview.iter().chain([&page.data]) {
            let frame = InputFrame {
                rtp_timestamp: hash_content(data),
                data: data.clone(),
                ..InputFrame::default()
            };
            self.psnrs.entry(frame.rtp_timestamp).or_default();
            meter.submit_frame(frame, picture.clone());
        }
    }

    /// Notes a screen frame that was sent, if it is a page's.
    pub fn record_frame(&mut self, frame: &InputFrame) {
        let hash = self.meter.as_ref().map(|_| hash_content(&frame.data));
        if let Some(hash) = hash.filter(|hash| self.psnrs.contains_key(hash)) {
            self.shown_frames.push((frame.rtp_timestamp, hash));
        }
    }

    /// Returns the RTP timestamp and the PSNR of each shown frame that has become known.
    pub fn take_results(&mut self) -> Vec<(u32, Psnr)> {
        let results = self.meter.iter().flat_map(MeterThread::iter_results);
        self.psnrs
            .extend(results.map(|(hash, psnr)| (hash, Some(psnr))));
        let mut results = Vec::new();
        self.shown_frames.retain(|&(rtp_timestamp, hash)| {
            let psnr = self.psnrs[&hash];
            results.extend(psnr.map(|psnr| (rtp_timestamp, psnr)));
            psnr.is_none()
        });
        results
    }
}
