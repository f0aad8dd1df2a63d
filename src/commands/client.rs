//! The connection of a command to a running station's HTTP API.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use lectern_console::api::ErrorResponse;
use lectern_station::read_config_file;
use serde::de::DeserializeOwned;
use ureq::http::Response;
use ureq::typestate::{WithBody, WithoutBody};
use ureq::{Agent, Body, RequestBuilder};

use super::station::read_token_file;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// Address of the station's HTTP API
    #[arg(long, value_name = "IP:PORT", required_unless_present = "config")]
    console: Option<SocketAddr>,
    /// File with the station's console token
    #[arg(long, value_name = "FILE")]
    console_token_file: Option<PathBuf>,
    /// The station's configuration file, which supplies the other options
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Returns the options that were given, as words for a POSIX shell.
    pub fn format_options(&self) -> Result<String> {
        let format_path = |path: &PathBuf| path.display().to_string();
        let options = [
            ("console", self.console.map(|address| address.to_string())),
            (
                "console-token-file",
                self.console_token_file.as_ref().map(format_path),
            ),
            ("config", self.config.as_ref().map(format_path)),
        ];
        let words =
            (options.into_iter()).filter_map(|(name, value)| Some([format!("--{name}"), value?]));
        let words = Vec::from_iter(words.flatten());
        Ok(shlex::try_join(words.iter().map(String::as_str))?)
    }
}

pub struct Client {
    address: SocketAddr,
    token: Option<String>,
    agent: Agent,
}

impl Client {
    pub fn new(arguments: ConnectionArguments) -> Result<Self> {
        let options = arguments.config.as_deref().map(read_config_file);
        let options = options.transpose()?.unwrap_or_default();
        let mut address = (arguments.console.or(options.console))
            .context("the configuration file has no key console")?;
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let token = (arguments.console_token_file.or(options.console_token_file))
            .map(|path| read_token_file("--console-token-file", &path))
            .transpose()?;
        let config = Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(REQUEST_TIMEOUT));
        Ok(Self {
            address,
            token,
            agent: config.build().into(),
        })
    }

    pub fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call_request(self.agent.get(self.format_url(path)))
    }

    pub fn delete_resource(&self, path: &str) -> Result<()> {
        self.call_request::<serde::de::IgnoredAny>(self.agent.delete(self.format_url(path)))
            .map(drop)
    }

    /// Starts a `POST` without a timeout, whose body waits until the station accepts the request.
    pub fn start_upload(&self, path: &str) -> RequestBuilder<WithBody> {
        let request = self.add_token(self.agent.post(self.format_url(path)));
        let request = request.header("expect", "100-continue").config();
        request.timeout_global(None).build()
    }

    pub fn parse_response<T: DeserializeOwned>(
        &self,
        result: Result<Response<Body>, ureq::Error>,
    ) -> Result<T> {
        let address = self.address;
        let mut response =
            result.map_err(|error| anyhow!("no station answers at {address}: {error}"))?;
        let body = response.body_mut().read_to_string()?;
        if !response.status().is_success() {
            let message = serde_json::from_str(&body).map(|body: ErrorResponse| body.error);
            bail!(
                "{address} answered with status {}: {}",
                response.status().as_u16(),
                escape_controls(&message.unwrap_or(body))
            );
        }
        serde_json::from_str(&body).with_context(|| format!("unexpected response {body:?}"))
    }

    fn call_request<T: DeserializeOwned>(&self, request: RequestBuilder<WithoutBody>) -> Result<T> {
        self.parse_response(self.add_token(request).call())
    }

    fn add_token<T>(&self, request: RequestBuilder<T>) -> RequestBuilder<T> {
        request.query_pairs(self.token.as_ref().map(|token| ("token", token)))
    }

    fn format_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }
}

/// Keeps text from another station from controlling the terminal.
pub fn escape_controls(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
