//! `/api/events`: pushes the changed fields of `/api/state`, and renews the client's floor lease.

use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use axum::extract::{Query, State, WebSocketUpgrade};
use axum::response::Response;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::api::StateResponse;
use crate::context::Context;

/// Comparing the views costs less than a subscription, which would wake this task for every frame.
const VIEW_POLL_INTERVAL: Duration = Duration::from_millis(16);
/// The longest time between two messages. Each carries the link counters and is followed by a ping.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Deserialize)]
pub(super) struct EventsQuery {
    #[serde(default)]
    client_id: String,
}

pub(super) async fn upgrade_connection(
    State(context): State<Context>,
    Query(query): Query<EventsQuery>,
    upgrade: WebSocketUpgrade,
) -> Response {
    super::limit_input(upgrade).on_upgrade(async move |socket| {
        if let Err(error) = send_updates(socket, context, &query.client_id).await {
            tracing::debug!(%error, "an event connection failed");
        }
    })
}

async fn send_updates(
    mut socket: WebSocket,
    context: Context,
    client_id: &str,
) -> Result<(), axum::Error> {
    let Context { station, lease, .. } = context;
    let mut poll_timer = interval(VIEW_POLL_INTERVAL);
    poll_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut sent_views = None;
    let mut sent_state = Value::Null;
    let mut send_time = Instant::now();
    loop {
        tokio::select! {
            // Browsers answer pings even while they throttle the scripts of a hidden tab.
            message = socket.recv() => match message.transpose()? {
                Some(_) => lease.renew(client_id),
                None => return Ok(()),
            },
            _ = poll_timer.tick() => {
                let views = Some((station.get_floor_view(), station.get_state_view(), station.get_requested_media()));
                if views != sent_views || send_time.elapsed() >= HEARTBEAT_INTERVAL {
                    let state = json!(StateResponse::read(&station));
                    socket.send(Message::text(select_changed_fields(&sent_state, &state).to_string())).await?;
                    socket.send(Message::Ping(Default::default())).await?;
                    (sent_views, sent_state, send_time) = (views, state, Instant::now());
                }
            }
        }
    }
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
