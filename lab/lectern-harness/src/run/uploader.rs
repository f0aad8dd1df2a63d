//! Plays a video file into a station's capture socket, as a browser does with a camera or a window.

use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::Sender;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use lectern_codec::Picture;
use lectern_generator::VideoFile;
use lectern_trace::{Micros, RunnerEvent, StationIndex, read_observer_clock};
use lectern_types::MediaKind;
use tungstenite::{Message, WebSocket};

use super::context::RunContext;
use crate::Priority;
use crate::runner_log::RunnerLog;
use crate::stop::StopSignal;

/// The header after a picture's size: no scene change, I420, BT.709 and padding.
const PICTURE_FORMAT: [u8; 4] = [0, 1, 0, 0];

/// The thread ends when this value is dropped, or with the station's process.
pub struct UploadThread<'scope> {
    stop_sender: Sender<()>,
    thread: ScopedJoinHandle<'scope, ()>,
}

impl<'scope> UploadThread<'scope> {
    /// Makes `file` the station's source of `kind`.
    pub fn start(
        scope: &'scope Scope<'scope, '_>,
        context: &'scope RunContext,
        station: StationIndex,
        kind: MediaKind,
        file: &'scope VideoFile,
    ) -> Result<Self> {
        let socket = open_socket(context.ports[&(station as usize)].console, kind)?;
        let mut uploader = Uploader {
            socket,
            station,
            kind,
        };
        let (stop_sender, stop) = StopSignal::new();
        let thread = scope.spawn(move || {
            context.scheduling.apply_to_thread(Priority::Sender);
            // The socket fails when the process ends, which its worker reports.
            if let Err(error) = uploader.play_file(file, &context.log, &stop)
                && !error.is::<tungstenite::Error>()
            {
                _ = context.source_error.set(error);
            }
        });
        Ok(Self {
            stop_sender,
            thread,
        })
    }

    /// Returns once the station has removed the source from its floor request.
    pub fn stop(self) {
        drop(self.stop_sender);
        self.thread
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    }
}

fn open_socket(console: SocketAddr, kind: MediaKind) -> Result<WebSocket<TcpStream>> {
    let stream = TcpStream::connect(console)?;
    stream.set_nodelay(true)?;
    let url = format!("ws://{console}/api/capture/{}?is_raw=true", kind.as_str());
    let (socket, _) =
        tungstenite::client(&url, stream).with_context(|| format!("cannot open {url}"))?;
    Ok(socket)
}

struct Uploader {
    socket: WebSocket<TcpStream>,
    station: StationIndex,
    kind: MediaKind,
}

impl Uploader {
    /// Sends each picture at its time. One whose successor is due already is skipped.
    fn play_file(&mut self, file: &VideoFile, log: &RunnerLog, stop: &StopSignal) -> Result<()> {
        let start = read_observer_clock();
        let get_time = |index| start + file.get_offset(index).as_micros() as Micros;
        let mut has_unsent_change = false;
        for index in 0.. {
            let time = get_time(index);
            if !stop.wait_interval(Duration::from_micros(
                (time - read_observer_clock()).max(0) as u64
            )) {
                break;
            }
            if self.kind == MediaKind::Screen && file.is_change(index) {
                log.record_event_at(time, RunnerEvent::ScreenChange(self.station));
                has_unsent_change = true;
            }
            let is_late = read_observer_clock() >= get_time(index + 1);
            match self.kind {
                MediaKind::Video if is_late => {
                    log.record_event_at(time, RunnerEvent::SkippedCameraPicture(self.station))
                }
                _ if is_late => {}
                // The station closes a silent connection.
                MediaKind::Screen if !std::mem::take(&mut has_unsent_change) => {
                    self.socket.send(Message::Pong(Default::default()))?
                }
                _ => self.send_picture(file.get_picture(index))?,
            }
        }
        self.socket.close(None)?;
        while self.socket.read().is_ok() {}
        Ok(())
    }

    /// Waits for the station's reply, so that no backlog forms in the socket.
    fn send_picture(&mut self, picture: &Picture) -> Result<()> {
        let (size, [luma, blue, red]) = (picture.get_size(), picture.get_planes());
        let size_bytes = (size.width << 16 | size.height).to_be_bytes();
        let message = [&size_bytes, &PICTURE_FORMAT, luma, blue, red].concat();
        self.socket.send(Message::binary(message))?;
        let reply: serde_json::Value = loop {
            if let Message::Text(text) = self.socket.read()? {
                break serde_json::from_str(&text)?;
            }
        };
        match reply["error"].as_str() {
            Some(error) => Err(anyhow!(
                "station {} refused a {} picture: {error}",
                self.station,
                self.kind.as_str()
            )),
            None => Ok(()),
        }
    }
}
