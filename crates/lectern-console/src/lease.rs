//! Ties a floor request to the browser tabs that made it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Long enough for a reloaded page to take over, and short enough that every station sees the
/// release within 10 s of a tab closing.
const LEASE_DURATION: Duration = Duration::from_secs(6);

/// The clients that made the current floor request. It lasts as long as one of them does.
#[derive(Clone, Default)]
pub(crate) struct FloorLease(Arc<Mutex<Owners>>);

#[derive(Default)]
struct Owners {
    /// The end of each lease, by client ID.
    deadlines: HashMap<String, Instant>,
    /// Whether a client without an ID, which has no lease to renew, made the request too.
    is_permanent: bool,
}

impl FloorLease {
    /// Adds an owner, and calls `release_floor` if it is the last one to stop renewing its lease.
    pub fn add_owner(
        &self,
        client_id: Option<String>,
        release_floor: impl FnOnce() + Send + 'static,
    ) {
        let mut owners = self.lock();
        let Some(client_id) = client_id else {
            owners.is_permanent = true;
            return;
        };
        owners
            .deadlines
            .insert(client_id.clone(), Instant::now() + LEASE_DURATION);
        let lease = self.clone();
        tokio::spawn(async move {
            while let Some(deadline) = lease.get_deadline(&client_id) {
                sleep_until(deadline).await;
                // If this process was paused, the client had no ping to answer in the meantime.
                tokio::time::sleep(Duration::from_secs(1)).await;
                if lease.get_deadline(&client_id) == Some(deadline)
                    && lease.remove_owner(&client_id)
                {
                    return release_floor();
                }
            }
        });
    }

    /// Extends the lease of `client_id`, if it has one.
    pub fn renew(&self, client_id: &str) {
        if let Some(deadline) = self.lock().deadlines.get_mut(client_id) {
            *deadline = Instant::now() + LEASE_DURATION;
        }
    }

    /// Ends every lease without releasing the floor.
    pub fn clear(&self) {
        *self.lock() = Owners::default();
    }

    /// Returns whether `client_id` was the last owner.
    fn remove_owner(&self, client_id: &str) -> bool {
        let mut owners = self.lock();
        owners.deadlines.remove(client_id);
        owners.deadlines.is_empty() && !owners.is_permanent
    }

    fn get_deadline(&self, client_id: &str) -> Option<Instant> {
        self.lock().deadlines.get(client_id).copied()
    }

    fn lock(&self) -> MutexGuard<'_, Owners> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::{self, Receiver};
    use tokio::time::sleep;

    use super::*;

    fn assign_lease(lease: &FloorLease, client_id: &str) -> Receiver<Instant> {
        let (sender, release_time) = oneshot::channel();
        lease.add_owner(Some(client_id.into()), move || {
            sender.send(Instant::now()).unwrap()
        });
        release_time
    }

    #[tokio::test(start_paused = true)]
    async fn expires_seven_seconds_after_the_last_renewal_by_its_owner() {
        let lease = FloorLease::default();
        let release_time = assign_lease(&lease, "owner");
        for _ in 0..30 {
            sleep(Duration::from_secs(2)).await;
            lease.renew("owner");
        }
        let renewal_time = Instant::now();
        sleep(Duration::from_secs(3)).await;
        lease.renew("other tab");
        assert_eq!(
            release_time.await.unwrap() - renewal_time,
            Duration::from_secs(7)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn floor_is_released_only_when_its_last_owner_is_gone() {
        let lease = FloorLease::default();
        let first_release = assign_lease(&lease, "lecturer");
        let second_release = assign_lease(&lease, "closed tab");
        for _ in 0..10 {
            sleep(Duration::from_secs(2)).await;
            lease.renew("lecturer");
        }
        assert!(second_release.await.is_err());
        assert!(first_release.await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn request_without_a_client_id_outlasts_every_tab_until_it_is_cleared() {
        let lease = FloorLease::default();
        lease.add_owner(None, || unreachable!());
        assert!(assign_lease(&lease, "closed tab").await.is_err());
        let cleared_release = assign_lease(&lease, "releasing tab");
        lease.clear();
        assert!(cleared_release.await.is_err());
        assert!(assign_lease(&lease, "next request").await.is_ok());
    }
}
