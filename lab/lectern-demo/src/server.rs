//! The demo page and its API.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use lectern_console::AccessGuard;
use lectern_harness::Interrupt;
use serde::Serialize;

use crate::supervisor::{Fault, StationControl, StationStatus};

const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Site {
    pub stations: Vec<StationControl>,
    pub join_command: String,
}

#[derive(Serialize)]
struct DemoResponse {
    stations: Vec<StationStatus>,
    join_command: String,
}

/// Serves `site` until `interrupt`, and drops it before returning.
pub fn serve_site(listener: TcpListener, site: Site, interrupt: &Interrupt) -> Result<()> {
    let router = Router::new()
        .route("/", get(get_page))
        .route(
            "/demo.css",
            serve_asset("text/css", include_str!("../web/demo.css")),
        )
        .route(
            "/demo.js",
            serve_asset("text/javascript", include_str!("../web/demo.js")),
        )
        .route("/api/demo", get(get_status))
        .route("/api/stations/{index}/{fault}", post(cause_fault))
        .with_state(Arc::new(site));
    let router = AccessGuard::new(listener.local_addr()?, None)?.protect(router);
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        tokio::spawn(
            axum::serve(tokio::net::TcpListener::from_std(listener)?, router).into_future(),
        );
        while !interrupt.is_requested() {
            tokio::time::sleep(INTERRUPT_POLL_INTERVAL).await;
        }
        Ok(())
    })
}

async fn get_page(State(site): State<Arc<Site>>) -> impl IntoResponse {
    let console_urls: Vec<_> = site
        .stations
        .iter()
        .map(|station| station.status.borrow().console_url.clone())
        .collect();
    let policy = format!(
        "default-src 'self'; img-src data:; frame-ancestors 'none'; frame-src {}",
        console_urls.join(" ")
    );
    (
        [(header::CONTENT_SECURITY_POLICY, policy)],
        Html(include_str!("../web/index.html")),
    )
}

fn serve_asset(content_type: &'static str, body: &'static str) -> MethodRouter<Arc<Site>> {
    get(([(header::CONTENT_TYPE, content_type)], body))
}

async fn get_status(State(site): State<Arc<Site>>) -> Json<DemoResponse> {
    Json(DemoResponse {
        stations: site
            .stations
            .iter()
            .map(|station| station.status.borrow().clone())
            .collect(),
        join_command: site.join_command.clone(),
    })
}

async fn cause_fault(
    State(site): State<Arc<Site>>,
    Path((index, fault)): Path<(usize, Fault)>,
) -> StatusCode {
    match site
        .stations
        .get(index)
        .map(|station| station.faults.send(fault))
    {
        Some(Ok(())) => StatusCode::ACCEPTED,
        Some(Err(_)) => StatusCode::SERVICE_UNAVAILABLE,
        None => StatusCode::NOT_FOUND,
    }
}
