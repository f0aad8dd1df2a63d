//! Tells systemd that the station has started and that its protocol thread runs.

use std::io;
use std::sync::Weak;
use std::thread;
use std::time::Duration;

use sd_notify::NotifyState;

use crate::shared::Shared;

const PING_INTERVAL: Duration = Duration::from_millis(250);

/// Reports the start, and then pings the service's watchdog, if it has one, while the station exists.
pub(crate) fn start_watchdog(shared: Weak<Shared>) -> io::Result<()> {
    notify_service_manager(NotifyState::Ready);
    if sd_notify::watchdog_enabled().is_none() {
        return Ok(());
    }
    let send_pings = move || {
        while let Some(is_responsive) = shared.upgrade().map(|shared| is_responsive(&shared)) {
            if is_responsive {
                notify_service_manager(NotifyState::Watchdog);
            }
            thread::sleep(PING_INTERVAL);
        }
    };
    thread::Builder::new()
        .name("watchdog".into())
        .spawn(send_pings)
        .map(drop)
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
