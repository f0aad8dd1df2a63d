//! A blocking keep-alive client for one JSON API.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// A run keeps up to two connections for each of thousands of stations.
const BUFFER_BYTES: usize = 8192;

/// A client for one server.
#[derive(Clone, Debug)]
pub struct HttpClient {
    address: SocketAddr,
    agent: ureq::Agent,
}

/// A response of any status.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HttpResponse {
    /// The status code.
    pub status: u16,
    /// The body.
    pub body: String,
}

impl HttpResponse {
    fn read(mut response: ureq::http::Response<ureq::Body>) -> Result<Self> {
        Ok(Self {
            status: response.status().as_u16(),
            body: response.body_mut().read_to_string()?,
        })
    }

    /// Returns whether the status is 2xx.
    pub fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }

    /// Parses the body.
    pub fn parse_json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_str(&self.body).with_context(|| format!("unexpected response {self:?}"))
    }
}

impl HttpClient {
    /// Returns a client with a timeout of 10 s.
    pub fn new(address: SocketAddr) -> Self {
        Self::with_timeout(address, Some(DEFAULT_TIMEOUT))
    }

    /// Returns a client that waits at most `timeout` for a connection and for a response.
    pub fn with_timeout(address: SocketAddr, timeout: Option<Duration>) -> Self {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_connect(timeout)
            .timeout_recv_response(timeout)
            .timeout_recv_body(timeout)
            .input_buffer_size(BUFFER_BYTES)
            .output_buffer_size(BUFFER_BYTES);
        Self {
            address,
            agent: config.build().into(),
        }
    }

    /// Sends a request with an optional JSON body.
    pub fn send_request(
        &self,
        method: &str,
        path: &str,
        body: Option<&Value>,
    ) -> Result<HttpResponse> {
        let url = format!("http://{}{path}", self.address);
        let request = ureq::http::Request::builder().method(method).uri(&url);
        let result = match body {
            Some(body) => self.agent.run(
                request
                    .header("content-type", "application/json")
                    .body(body.to_string())?,
            ),
            None => self.agent.run(request.body(())?),
        };
        HttpResponse::read(result.with_context(|| format!("{method} {url} failed"))?)
    }

    /// Sends a `POST` whose body is `content`.
    pub fn post_bytes(&self, path: &str, content: &[u8]) -> Result<HttpResponse> {
        let url = format!("http://{}{path}", self.address);
        let result = self.agent.post(&url).send(content);
        HttpResponse::read(result.with_context(|| format!("POST {url} failed"))?)
    }

    /// Returns the body of a successful `GET`.
    pub fn get_text(&self, path: &str) -> Result<String> {
        let response = self.send_request("GET", path, None)?;
        ensure!(response.is_success(), "GET {path} returned {response:?}");
        Ok(response.body)
    }

    /// Returns the parsed body of a successful `GET`.
    pub fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        serde_json::from_str(&self.get_text(path)?)
            .with_context(|| format!("GET {path} returned unexpected JSON"))
    }
}
