//! Limits a console without a token to the users that the modes of the station's files admit.

use std::ffi::CString;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::{Extension, Router};
use nix::unistd::{Gid, Group, Uid, User, getgrouplist};
use tokio::sync::Semaphore;

use crate::error::ApiError;
use crate::peer::{Connection, Endpoints, find_peer_uid};

/// The checks that are running, each on a thread. A burst of new connections waits without threads.
static USER_CHECKS: Semaphore = Semaphore::const_new(16);

/// Root, the user `uid` and the members of the group `gid`.
#[derive(Clone, Copy)]
pub(crate) struct LocalUsers {
    uid: Uid,
    gid: Gid,
}

impl LocalUsers {
    pub fn for_this_process() -> Self {
        Self {
            uid: Uid::effective(),
            gid: Gid::effective(),
        }
    }

    /// Refuses every other user on each route of `router`.
    pub fn protect(self, router: Router) -> Router {
        router.layer(middleware::from_fn_with_state(self, check_request))
    }

    /// It blocks, because the user database may be on the network.
    fn check_connection(self, endpoints: Endpoints) -> Result<()> {
        let uid = find_peer_uid(endpoints).context(
            "the user of this connection is unknown, so the station needs --console-token-file",
        )?;
        if uid.is_root() || uid == self.uid {
            return Ok(());
        }
        let (user_name, gids) = match User::from_uid(uid)? {
            Some(user) => {
                let gids = getgrouplist(&CString::new(user.name.as_str())?, user.gid)?;
                (user.name, gids)
            }
            None => (uid.to_string(), Vec::new()),
        };
        let group_name =
            Group::from_gid(self.gid)?.map_or(self.gid.to_string(), |group| group.name);
        ensure!(
            gids.contains(&self.gid),
            "the user {user_name} is not in the station's group: run `sudo usermod --append --groups {group_name} {user_name}`, or give the station a token with --console-token-file"
        );
        Ok(())
    }
}

async fn check_request(
    State(users): State<LocalUsers>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, ([(&'static str, &'static str); 1], ApiError)> {
    let endpoints = connection.endpoints;
    let check_user = async || {
        let permit = USER_CHECKS.acquire().await;
        tokio::task::spawn_blocking(move || (users.check_connection(endpoints), drop(permit)).0)
            .await?
    };
    match connection.admission.get_or_init(check_user).await {
        Ok(()) => Ok(next.run(request).await),
        // A reload after the remedy must not reuse the refused connection.
        Err(error) => Err((
            [("connection", "close")],
            ApiError::new(StatusCode::UNAUTHORIZED, format!("{error:#}")),
        )),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use nix::unistd::setfsuid;

    use super::*;
    use crate::listener::Listener;

    /// Returns the response of a server for `users` to a request of the user `client_uid`.
    fn send_request(users: LocalUsers, client_uid: Uid) -> String {
        let mut listener = Listener::bind("test", "127.0.0.1:0".parse().unwrap(), 0).unwrap();
        listener.serve_router(
            users.protect(Router::new().fallback(async || "recording")),
            1,
            None,
        );
        // A socket belongs to the file system user of the thread that creates it.
        let previous_uid = setfsuid(client_uid);
        let mut stream = TcpStream::connect(listener.local_address).unwrap();
        setfsuid(previous_uid);
        stream.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    #[test]
    fn only_the_stations_user_and_group_are_served() {
        let client = match Uid::effective() {
            uid if uid.is_root() => User::from_name("nobody"),
            uid => User::from_uid(uid),
        };
        let User { uid, gid, name, .. } = client.unwrap().unwrap();
        let others = LocalUsers {
            uid: Uid::from_raw(64_999),
            gid: Gid::from_raw(64_999),
        };
        for users in [LocalUsers { uid, ..others }, LocalUsers { gid, ..others }] {
            assert!(send_request(users, uid).ends_with("recording"));
        }
        let refusal = send_request(others, uid);
        assert!(refusal.starts_with("HTTP/1.0 401"), "{refusal}");
        assert!(refusal.contains(&format!("usermod --append --groups 64999 {name}")));
    }
}
