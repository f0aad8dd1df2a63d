//! Sends the state and the media to the viewers of one listener.
//!
//! Viewers never lock the station: one hub per thread reads from it, whatever their number. Audio
//! has its own thread and sockets, so that a keyframe for every viewer cannot delay it. See
//! `journal/classroom-fanout.md`.

mod media;
mod socket;
mod state;

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRef, FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json};
use bytes::Bytes;
use lectern_station::{OutputCodec, StationHandle};
use lectern_types::{MediaKind, Slot};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use self::media::{FeedRequest, Selection, run_media_hub, send_frames};
use self::socket::{Handshake, ViewerSocket};
pub(crate) use self::state::StateReader;
use self::state::{StateRequest, request_state, run_state_hub, send_updates};
use crate::api::GrantText;
use crate::error::ApiError;
use crate::limits::ConnectionLimits;
use crate::listener::ClientAddress;
use crate::pool::ConnectionPool;
use crate::rate_limit::RateLimiter;
use crate::router::Routes;
use crate::runtime::RuntimeThread;

/// Pictures yield the processor to the station's encoders and to audio.
const PICTURE_NICE_INCREMENT: i32 = 5;
/// Each new connection is sent a reference chain or the whole state, so an address may open a whole
/// hall's connections at once, and then one per this interval.
const CONNECTION_INTERVAL: Duration = Duration::from_millis(5);
const CONNECTION_BURST_COUNT: u32 = 6000;

pub(crate) struct Fanout {
    pub viewers: ConnectionPool,
    station: StationHandle,
    state_hub: mpsc::UnboundedSender<StateRequest>,
    audio: MediaThread,
    pictures: MediaThread,
    connection_limiter: RateLimiter<IpAddr>,
}

struct MediaThread {
    thread: RuntimeThread,
    hub: mpsc::UnboundedSender<FeedRequest>,
    streams: ConnectionPool,
}

impl MediaThread {
    fn spawn(
        station: &StationHandle,
        name: String,
        nice_increment: i32,
        stream_count: usize,
    ) -> io::Result<Self> {
        let thread = RuntimeThread::spawn(name, nice_increment)?;
        let (hub, requests) = mpsc::unbounded_channel();
        thread
            .handle
            .spawn(run_media_hub(station.clone(), requests));
        Ok(Self {
            thread,
            hub,
            streams: ConnectionPool::new(stream_count),
        })
    }
}

impl Fanout {
    /// Starts the threads, whose names begin with `name`. They sleep while there is no viewer.
    ///
    /// With `has_pings`, viewers are pinged five times a second or more.
    pub fn start(
        name: &str,
        station: &StationHandle,
        limits: ConnectionLimits,
        read_state: StateReader,
        has_pings: bool,
    ) -> io::Result<Arc<Self>> {
        let audio = MediaThread::spawn(
            station,
            format!("{name}-audio"),
            0,
            limits.audio_stream_count,
        )?;
        let pictures = MediaThread::spawn(
            station,
            format!("{name}-video"),
            PICTURE_NICE_INCREMENT,
            limits.picture_stream_count,
        )?;
        let (state_hub, requests) = mpsc::unbounded_channel();
        // This hub locks the station often, which a thread of low priority must not do.
        audio.thread.handle.spawn(run_state_hub(
            station.clone(),
            read_state,
            has_pings,
            requests,
        ));
        Ok(Arc::new(Self {
            viewers: ConnectionPool::new(limits.viewer_count),
            station: station.clone(),
            state_hub,
            audio,
            pictures,
            connection_limiter: RateLimiter::new(CONNECTION_BURST_COUNT, CONNECTION_INTERVAL),
        }))
    }

    /// Returns whether a viewer is receiving audio or pictures.
    pub fn has_streams(&self) -> bool {
        self.audio.streams.get_count() + self.pictures.streams.get_count() > 0
    }

    /// Returns the JSON of the state that the viewers have, without locking the station.
    pub async fn read_state(&self) -> Result<Bytes, ApiError> {
        let result = request_state(&self.state_hub).await;
        result
            .map(|(state, _)| state)
            .map_err(|error| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, error))
    }

    /// Runs `operation` on a thread of normal priority. One of low priority could be preempted while it
    /// locks the station, and so delay what the station sends.
    pub async fn access_station<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&StationHandle) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let station = self.station.clone();
        self.run_task(async move { operation(&station) }).await
    }

    /// Like [`Self::access_station`], for a `task` that also waits.
    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, ApiError> {
        (self.audio.thread.handle.spawn(task).await)
            .map_err(|error| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, error))
    }

    /// Runs `task` on the same thread of normal priority, until the fan-out is dropped.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.audio.thread.handle.spawn(task);
    }

    fn describe_overload(&self) -> ApiError {
        let message = format!(
            "the station is at its limit of {} viewers; try again later",
            self.viewers.capacity
        );
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }
}

/// A viewer's request for a WebSocket.
pub(crate) struct ViewerRequest {
    fanout: Arc<Fanout>,
    address: IpAddr,
    handshake: Handshake,
}

impl<S: Sync> FromRequestParts<S> for ViewerRequest
where
    Arc<Fanout>: FromRef<S>,
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        Ok(Self {
            fanout: Arc::from_ref(state),
            address: ClientAddress::read(parts),
            handshake: Handshake::from_request_parts(parts, state).await?,
        })
    }
}

impl ViewerRequest {
    /// Serves `/api/events`. `on_pong` is called whenever the client answers a ping.
    pub fn send_events(self, on_pong: impl Fn() + Send + 'static) -> Result<Response, ApiError> {
        let fanout = self.fanout.clone();
        let hub = fanout.state_hub.clone();
        self.accept(&fanout.viewers, &fanout.pictures.thread, |socket| {
            send_updates(socket, hub, on_pong)
        })
    }

    fn send_media(self, selection: Selection) -> Result<Response, ApiError> {
        let fanout = self.fanout.clone();
        let media = if selection.is_audio() {
            &fanout.audio
        } else {
            &fanout.pictures
        };
        let (station, hub) = (fanout.station.clone(), media.hub.clone());
        self.accept(&media.streams, &media.thread, move |socket| {
            send_frames(socket, station, hub, selection)
        })
    }

    fn accept<Connection: Future<Output = io::Result<()>> + Send>(
        self,
        pool: &ConnectionPool,
        thread: &RuntimeThread,
        serve_socket: impl FnOnce(ViewerSocket) -> Connection + Send + 'static,
    ) -> Result<Response, ApiError> {
        if !self.fanout.connection_limiter.try_acquire(self.address) {
            return Err(ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "this address opens connections too often",
            ));
        }
        let permit = pool
            .acquire_permit(self.address)
            .ok_or_else(|| self.fanout.describe_overload())?;
        let (response, socket) = self.handshake.accept();
        thread.handle.spawn(permit.run_connection(async move {
            if let Err(error) = async move { serve_socket(socket.await?).await }.await {
                tracing::debug!(%error, "a viewer's connection ended");
            }
        }));
        Ok(response)
    }
}

/// Lists the routes of the media, which are the same on every listener.
pub(crate) fn list_routes<S: Clone + Send + Sync + 'static>() -> Routes<S>
where
    Arc<Fanout>: FromRef<S>,
{
    vec![
        ("/api/viewers", get(get_viewers)),
        (
            "/api/audio",
            get(async |request: ViewerRequest| request.send_media(Selection::AllAudio)),
        ),
        ("/api/streams/{grant}/{kind}", get(open_stream)),
        ("/api/slots/{slot}/pages/{page}", get(get_shown_page)),
    ]
}

#[derive(serde::Deserialize)]
struct StreamQuery {
    #[serde(default)]
    codec: OutputCodec,
}

async fn open_stream(
    Path((grant, kind)): Path<(GrantText, MediaKind)>,
    Query(query): Query<StreamQuery>,
    request: ViewerRequest,
) -> Result<Response, ApiError> {
    request.send_media(Selection::Stream(grant.0, kind, query.codec))
}

/// Answers with the keyframe of a page that has been on air.
async fn get_shown_page(
    State(fanout): State<Arc<Fanout>>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    Path((slot_index, page)): Path<(usize, usize)>,
) -> Result<impl IntoResponse, ApiError> {
    if !fanout.connection_limiter.try_acquire(address) {
        return Err(ApiError::new(
            StatusCode::TOO_MANY_REQUESTS,
            "this address asks for pages too often",
        ));
    }
    let keyframe = fanout
        .access_station(move |station| station.get_shown_page(*Slot::ALL.get(slot_index)?, page))
        .await?;
    let keyframe = keyframe.ok_or_else(|| {
        ApiError::new(
            StatusCode::NOT_FOUND,
            format!("slot {slot_index} has not shown page {page} at this station"),
        )
    })?;
    Ok(([(CONTENT_TYPE, "video/h264")], keyframe))
}

/// Tells a page why its WebSocket failed, which browsers do not reveal.
async fn get_viewers(
    State(fanout): State<Arc<Fanout>>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
) -> Json<Value> {
    let viewers = &fanout.viewers;
    Json(json!({
        "count": viewers.get_count(),
        "limit": viewers.capacity,
        "is_full": !viewers.has_room_for(address),
    }))
}
