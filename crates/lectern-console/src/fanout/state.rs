//! Reads and serializes the station's state once for all `/api/events` connections.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use lectern_station::StationHandle;
use lectern_types::FloorView;
use serde_json::{Map, Value};
use tokio::sync::{broadcast, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval};
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::socket::{ViewerSocket, encode_message, write_header};

/// Comparing the views costs less than a subscription, which would wake the task for every frame.
const VIEW_POLL_INTERVAL: Duration = Duration::from_millis(16);
/// The pause per connection between two updates, which bounds the cost of a moving pointer.
const UPDATE_INTERVAL_PER_CONNECTION: Duration = Duration::from_micros(80);
/// The longest time between two updates. Each carries the link counters.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const QUEUE_CAPACITY: usize = 256;

/// Returns the state that a listener's clients may see.
pub(crate) type StateReader = Box<dyn Fn(&StationHandle) -> Value + Send>;
/// Asks for the JSON of the whole state, and for framed messages with the changed fields from then on.
pub(super) type StateRequest = oneshot::Sender<(Bytes, broadcast::Receiver<Bytes>)>;

/// Answers `requests`, and polls the station only while it has connections.
///
/// With `has_pings`, each update is followed by a ping.
pub(super) async fn run_state_hub(
    station: StationHandle,
    read_state: StateReader,
    has_pings: bool,
    mut requests: mpsc::UnboundedReceiver<StateRequest>,
) {
    while let Some(first_request) = requests.recv().await {
        let queue = broadcast::Sender::new(QUEUE_CAPACITY);
        let (mut views, mut state, mut update_time) =
            (read_views(&station), read_state(&station), Instant::now());
        let mut state_text = None;
        _ = first_request.send((state.to_string().into(), queue.subscribe()));
        let mut poll_timer = interval(VIEW_POLL_INTERVAL);
        poll_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while queue.receiver_count() > 0 {
            poll_timer.tick().await;
            let (new_views, age) = (read_views(&station), update_time.elapsed());
            let min_age = UPDATE_INTERVAL_PER_CONNECTION * queue.receiver_count() as u32;
            if (new_views != views && age >= min_age) || age >= HEARTBEAT_INTERVAL {
                let new_state = read_state(&station);
                let changes = select_changed_fields(&state, &new_state).to_string();
                let mut messages = encode_message(OpCode::Data(Data::Text), changes.as_bytes());
                if has_pings {
                    write_header(&mut messages, OpCode::Control(Control::Ping), 0);
                }
                _ = queue.send(messages.into());
                (views, state, update_time, state_text) =
                    (new_views, new_state, Instant::now(), None);
            }
            while let Ok(request) = requests.try_recv() {
                let text = state_text.get_or_insert_with(|| Bytes::from(state.to_string()));
                _ = request.send((text.clone(), queue.subscribe()));
            }
        }
    }
}

/// Returns the parts of the state whose changes are sent at once. Ages change all the time.
fn read_views(station: &StationHandle) -> impl PartialEq + use<> {
    let floor = FloorView {
        silence_ms: Default::default(),
        ..station.get_floor_view()
    };
    (
        floor,
        station.get_state_view(),
        station.get_requested_media(),
        station.get_deck().map(|deck| (deck.id, deck.page)),
        station.get_shown_decks(),
        station.get_sent_screen(),
        station.get_playout_delay(),
    )
}

pub(super) async fn request_state(
    hub: &mpsc::UnboundedSender<StateRequest>,
) -> io::Result<(Bytes, broadcast::Receiver<Bytes>)> {
    let (request, reply) = oneshot::channel();
    _ = hub.send(request);
    reply.await.map_err(io::Error::other)
}

/// Sends the state and its changes.
pub(super) async fn send_updates(
    socket: ViewerSocket,
    hub: mpsc::UnboundedSender<StateRequest>,
    on_pong: impl Fn(),
) -> io::Result<()> {
    let (state, updates) = request_state(&hub).await?;
    let mut header = Vec::new();
    write_header(&mut header, OpCode::Data(Data::Text), state.len());
    socket
        .forward_items(vec![header.into(), state], updates, on_pong)
        .await
}

/// Returns the top-level fields that differ, so that a pointer move does not resend descriptions.
fn select_changed_fields(old_state: &Value, new_state: &Value) -> Value {
    let fields = new_state.as_object().into_iter().flatten();
    fields
        .filter(|&(name, value)| old_state.get(name) != Some(value))
        .map(|(name, value)| (name.clone(), value.clone()))
        .collect::<Map<_, _>>()
        .into()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn first_update_has_every_field_and_later_updates_have_only_changes() {
        let state = json!({"slots": ["description"], "pointer": null});
        assert_eq!(select_changed_fields(&Value::Null, &state), state);
        let moved = json!({"slots": ["description"], "pointer": {"x": 1}});
        assert_eq!(
            select_changed_fields(&state, &moved),
            json!({"pointer": {"x": 1}})
        );
        assert_eq!(
            select_changed_fields(&moved, &state),
            json!({"pointer": null})
        );
    }
}
