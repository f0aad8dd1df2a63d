//! A typed client of one station's HTTP API.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lectern_console::api::{Area, ErrorResponse, Position, StateResponse};
use lectern_trace::scenario::{GeneratedFile, ScreenSettings};
use lectern_types::Command;
use serde_json::{Value, json};

use crate::seminar_client::{build_chair_request, format_poll_path};
use crate::{ChildProcess, HttpClient, HttpResponse};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A client of one station.
#[derive(Clone, Debug)]
pub struct StationClient {
    address: SocketAddr,
    http: HttpClient,
}

impl StationClient {
    /// Returns a client of the console at `address`.
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            http: HttpClient::new(address),
        }
    }

    /// Returns a client whose requests fail after `timeout`.
    pub fn with_timeout(address: SocketAddr, timeout: Duration) -> Self {
        Self {
            address,
            http: HttpClient::with_timeout(address, Some(timeout)),
        }
    }

    /// Returns what the station shows.
    pub fn get_state(&self) -> Result<StateResponse> {
        self.http.get_json("/api/state")
    }

    /// Waits until the API of the newly started `process` answers.
    pub fn wait_until_ready(&self, process: &mut ChildProcess) -> Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        while let Err(error) = self.get_state() {
            if let Some(status) = process.poll_exit_status() {
                bail!("the process ended with {status}");
            }
            if Instant::now() > deadline {
                return Err(error.context(format!("no response within {STARTUP_TIMEOUT:?}")));
            }
            std::thread::sleep(STARTUP_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits until the station holds a slot, through any pause. Fails when the process ends.
    pub fn wait_for_grant(&self) -> Result<()> {
        let http = HttpClient::with_timeout(self.address, None);
        while http.get_text("/api/floor?wait=grant")?.is_empty() {}
        Ok(())
    }

    /// Submits `command`. The error of a refusal is the station's message.
    pub fn submit_command(&self, command: &Command) -> Result<()> {
        match command {
            Command::RequestFloor(media) => {
                self.submit_request("POST", "/api/floor", json!({ "media": media }))
            }
            Command::ReleaseFloor => self.submit_request("DELETE", "/api/floor", Value::Null),
            Command::RequestPresenter => self.submit_request("POST", "/api/presenter", json!({})),
            &Command::ChooseSeminar(choice) => {
                let body = json!({ "seminar": lectern_console::api::SeminarChoiceText(choice) });
                self.submit_request("POST", "/api/presenter", body)
            }
            Command::ReleasePresenter => {
                self.submit_request("DELETE", "/api/presenter", Value::Null)
            }
            Command::HandOverPresenter(slot) => {
                self.submit_request("DELETE", "/api/presenter", json!({ "to_slot": slot }))
            }
            Command::SetPointer { position: None, .. } => {
                self.submit_request("DELETE", "/api/pointer", Value::Null)
            }
            &Command::SetPointer {
                position: Some(point),
                scene,
            } => self.submit_request("PUT", "/api/pointer", json!(Position::new(point, scene))),
            Command::SetFocus { areas, scene } => {
                let areas: Vec<_> = areas
                    .iter()
                    .map(|area| Area::new(area.rectangle, Some(area.label.clone())))
                    .collect();
                self.submit_request(
                    "PUT",
                    "/api/focus",
                    json!({ "areas": areas, "scene": scene }),
                )
            }
            Command::SetDescription(text) => {
                self.submit_request("PUT", "/api/description", json!({ "text": text }))
            }
            Command::AskQuestion(text) => {
                self.submit_request("POST", "/api/questions", json!({ "text": text }))
            }
            Command::DismissQuestion(id) => self.submit_request(
                "DELETE",
                &format!("/api/questions/{:016x}", id.0),
                Value::Null,
            ),
            Command::AnswerPoll { id, counts } => self.submit_request(
                "PUT",
                &format_poll_path(*id, "answer"),
                json!({ "counts": counts }),
            ),
            Command::ConfirmCountdown(id) => self.submit_request(
                "PUT",
                &format!("/api/countdowns/{}/shown", id.0),
                Value::Null,
            ),
            Command::DeclineCountdown(id) => {
                self.submit_request("DELETE", &format!("/api/countdowns/{}", id.0), Value::Null)
            }
            Command::SetPlayoutDelay(delay) => self.submit_request(
                "PUT",
                "/api/playout-delay",
                json!({ "playout_delay_ms": delay.as_millis() }),
            ),
            Command::Chair(command) => {
                let (method, path, body) = build_chair_request(command);
                self.submit_request(method, &path, body)
            }
        }
    }

    /// Replaces the settings of the generated screen.
    pub fn set_screen(&self, settings: &ScreenSettings) -> Result<()> {
        self.submit_request("PUT", "/api/screen", json!(settings))
    }

    /// Turns the deck to the page with `page_index`, counted from 0.
    pub fn show_page(&self, page_index: usize) -> Result<()> {
        self.submit_request("PUT", "/api/deck/page", json!({ "page": page_index + 1 }))
    }

    /// Sends `file` to every station, and repeats it for `repeat` or the default time.
    pub fn send_file(&self, file: GeneratedFile, repeat: Option<Duration>) -> Result<()> {
        let repeat = repeat.map(|duration| format!("&repeat_s={}", duration.as_secs_f64()));
        let path = format!(
            "/api/files?name={}{}",
            file.get_name(),
            repeat.unwrap_or_default()
        );
        let content = Vec::from_iter(file.iter_chunks().flatten());
        // The response waits until the station has encoded the first symbols of a large file.
        check_response(HttpClient::with_timeout(self.address, None).post_bytes(&path, &content)?)
    }

    fn submit_request(&self, method: &str, path: &str, body: Value) -> Result<()> {
        let response = self
            .http
            .send_request(method, path, (!body.is_null()).then_some(&body))?;
        check_response(response)
    }
}

fn check_response(response: HttpResponse) -> Result<()> {
    if !response.is_success() {
        bail!(response.parse_json::<ErrorResponse>()?.error);
    }
    Ok(())
}
