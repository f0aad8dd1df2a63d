//! The worker process, which answers requests about one deck.
//!
//! Its standard output is a socket for both directions. Its standard input is the snapshot of the deck.
//! The first message says whether the deck consists of images.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::path::Path;

use bytes::Bytes;
use image::ExtendedColorType;
use image::codecs::jpeg::JpegEncoder;
use lectern_codec::{Picture, PictureSize};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::limits::{TimeLimits, limit_process};
use crate::{DeckError, DeckSource, DeckSummary, Document, RenderedPage, encode_page};

/// The subcommand with which a program must call [`run_worker`] on the two arguments after it.
pub const WORKER_SUBCOMMAND: &str = "render-deck";
const MAX_MESSAGE_BYTES: u64 = 64 << 20;
const MAX_THREAD_COUNT: usize = 4;
const JPEG_QUALITY: u8 = 90;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Request {
    Summary,
    Page(usize, PictureSize, Format),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Format {
    Raw,
    H264 { screen_kbps: u32 },
    Jpeg,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Summary(DeckSummary),
    Raw(PageMessage),
    H264 {
        page: PageMessage,
        data: Bytes,
        preview: Option<Bytes>,
    },
    Jpeg(Bytes),
}

/// A [`RenderedPage`] in transit.
#[derive(Serialize, Deserialize)]
pub(crate) struct PageMessage {
    size: PictureSize,
    planes: [Bytes; 3],
    content_id: String,
    warning: Option<String>,
}

impl From<RenderedPage> for PageMessage {
    fn from(page: RenderedPage) -> Self {
        Self {
            size: page.picture.get_size(),
            planes: page.picture.planes.map(|plane| plane.samples.into()),
            content_id: page.content_id,
            warning: page.warning,
        }
    }
}

impl From<PageMessage> for RenderedPage {
    fn from(message: PageMessage) -> Self {
        let mut picture = Picture::new(message.size);
        for (plane, samples) in picture.planes.iter_mut().zip(message.planes) {
            plane.samples = samples.into();
        }
        Self {
            picture,
            content_id: message.content_id,
            warning: message.warning,
        }
    }
}

/// Answers `request` about the deck of `source`, which is opened unless `document` holds it.
///
/// Calls `end_time_limits` after the work whose cost the file controls.
pub(crate) fn answer_request(
    source: &DeckSource,
    document: &mut Option<Document>,
    request: Request,
    end_time_limits: impl FnOnce(),
) -> Result<Response, DeckError> {
    let document = match document {
        Some(document) => document,
        None => document.insert(Document::from_source(source)?),
    };
    let Request::Page(index, bounds, format) = request else {
        return Ok(Response::Summary(document.get_summary()));
    };
    let page = document.render_page(index, bounds)?;
    end_time_limits();
    Ok(match format {
        Format::Raw => Response::Raw(page.into()),
        Format::H264 { screen_kbps } => {
            let encoded = encode_page(&page.picture, screen_kbps);
            Response::H264 {
                page: page.into(),
                data: encoded.data,
                preview: encoded.preview,
            }
        }
        Format::Jpeg => Response::Jpeg(encode_jpeg(&page.picture).into()),
    })
}

fn encode_jpeg(picture: &Picture) -> Vec<u8> {
    let PictureSize { width, height } = picture.get_size();
    let mut data = Vec::new();
    JpegEncoder::new_with_quality(&mut data, JPEG_QUALITY)
        .encode(&picture.to_rgb(), width, height, ExtendedColorType::Rgb8)
        .expect("JPEG supports every valid picture size");
    data
}

/// Limits this process, and serves the deck at `path` until its socket is closed.
pub fn run_worker(nice_increment: u8, path: &Path) -> io::Result<()> {
    limit_process(nice_increment)?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    rayon::ThreadPoolBuilder::new()
        .num_threads(core_count.min(MAX_THREAD_COUNT))
        .build_global()
        .map_err(io::Error::other)?;
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut socket = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let source = DeckSource {
        has_images: read_message(&mut socket)?,
        path: path.into(),
        snapshot: input.metadata()?.is_file().then(|| input.into()),
    };
    let mut document = None;
    while let Ok(request) = read_message(&mut socket) {
        let limits = TimeLimits::start();
        let response = answer_request(&source, &mut document, request, || drop(limits));
        write_message(&mut socket, &response)?;
    }
    Ok(())
}

pub(crate) fn write_message(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let data = postcard::to_stdvec(message).map_err(io::Error::other)?;
    output.write_all(&(data.len() as u64).to_le_bytes())?;
    output.write_all(&data)?;
    output.flush()
}

pub(crate) fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 8];
    input.read_exact(&mut length)?;
    let mut data = Vec::new();
    input
        .take(u64::from_le_bytes(length).min(MAX_MESSAGE_BYTES))
        .read_to_end(&mut data)?;
    postcard::from_bytes(&data).map_err(io::Error::other)
}
