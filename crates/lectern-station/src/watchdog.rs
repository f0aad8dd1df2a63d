//! Tells systemd that the station has started and that its protocol thread runs.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use sd_notify::NotifyState;

use crate::shared::Shared;
use crate::supervisor::Supervisor;

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// The least watchdog timeout while no client would resume a grant. A restart then only loses state.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Stands for a connected client that would request the floor again after a restart.
#[derive(Clone, Default)]
pub struct FloorClient(Arc<()>);

/// Reports the start, and then pings the service's watchdog, if it has one, while the station exists.
///
/// A timeout under [`IDLE_TIMEOUT`] is left to a [`Supervisor`], for as long as that runs.
pub(crate) fn start_watchdog(
    shared: Weak<Shared>,
    supervisor_program: Option<PathBuf>,
) -> io::Result<()> {
    notify_service_manager(NotifyState::Ready);
    let Some(service_timeout) = sd_notify::watchdog_enabled() else {
        return Ok(());
    };
    let send_pings = move || {
        let mut current_timeout = service_timeout;
        let warn = |error: &io::Error| tracing::warn!("continuing without a supervisor: {error}");
        let mut supervisor = supervisor_program
            .and_then(|program| Supervisor::spawn(&program).inspect_err(warn).ok());
        while let Some(shared) = shared.upgrade() {
            if is_responsive(&shared) {
                let mut timeout = select_timeout(&shared, service_timeout);
                let short_timeout = (timeout < IDLE_TIMEOUT).then_some(timeout);
                supervisor.take_if(|supervisor| {
                    supervisor
                        .send_ping(short_timeout)
                        .inspect_err(warn)
                        .is_err()
                });
                if supervisor.is_some() {
                    timeout = timeout.max(IDLE_TIMEOUT);
                }
                if std::mem::replace(&mut current_timeout, timeout) != timeout {
                    // Two timeouts differ only if both are at most `IDLE_TIMEOUT`.
                    notify_service_manager(NotifyState::WatchdogUsec(timeout.as_micros() as u32));
                }
                notify_service_manager(NotifyState::Watchdog);
            }
            drop(shared);
            thread::sleep(PING_INTERVAL);
        }
    };
    thread::Builder::new()
        .name("watchdog".into())
        .spawn(send_pings)
        .map(drop)
}

/// Returns `service_timeout` only while a quick restart would save a grant.
fn select_timeout(shared: &Shared, service_timeout: Duration) -> Duration {
    let has_grant = shared
        .lock_driver()
        .views
        .floor
        .floor_status
        .grant()
        .is_some();
    if has_grant && Arc::strong_count(&shared.floor_client.0) > 1 {
        service_timeout
    } else {
        service_timeout.max(IDLE_TIMEOUT)
    }
}

/// Blocks while another thread hangs with the driver's lock. A stopped station may wait for its disk.
fn is_responsive(shared: &Shared) -> bool {
    let driver = shared.lock_driver();
    driver.is_stopped || shared.clock.read_time() < driver.wake_time + PING_INTERVAL
}

fn notify_service_manager(state: NotifyState<'_>) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!("cannot write to NOTIFY_SOCKET: {error}");
    }
}
