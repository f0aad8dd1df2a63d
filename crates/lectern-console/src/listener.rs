//! Accepts HTTP connections within fixed limits of count, memory and idle time.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use axum::Router;
use axum::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::peer::{Connection, Endpoints};
use crate::pool::ConnectionPool;
use crate::runtime::RuntimeThread;

/// Fits a hall that connects at once.
const LISTEN_BACKLOG: i32 = 4096;
/// The kernel doubles this value. It bounds the memory of a stalled client.
const SEND_BUFFER_BYTES: usize = 128 * 1024;
/// The kernel resets a connection that accepts no data for this long, even after it was closed.
const UNACKNOWLEDGED_DATA_TIMEOUT: Duration = Duration::from_secs(10);
/// Probes an idle connection, so that the same timeout ends one whose client has left the network.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(1));
/// How long a connection may take to start its next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The first byte of a TLS connection. No HTTP method starts with it.
const TLS_HANDSHAKE_RECORD: u8 = 22;
const MAX_HEADER_BYTES: usize = 32 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const OVERLOAD_RESPONSE: &str = "HTTP/1.1 503 Service Unavailable\r\n\
    content-type: application/json\r\nretry-after: 5\r\nconnection: close\r\n\r\n\
    {\"error\":\"the station has too many open connections; try again in a few seconds\"}";

/// The client's address, as an extension of every request.
#[derive(Clone, Copy)]
pub(crate) struct ClientAddress(pub IpAddr);

impl ClientAddress {
    pub fn read(request: &Parts) -> IpAddr {
        request
            .extensions
            .get::<Self>()
            .expect("the listener adds the address")
            .0
    }
}

/// A TCP port and the thread that serves it. Dropping it closes the port and its HTTP connections.
pub(crate) struct Listener {
    pub local_address: SocketAddr,
    socket: Option<TcpListener>,
    thread: RuntimeThread,
}

impl Listener {
    pub fn bind(thread_name: &str, address: SocketAddr, nice_increment: i32) -> io::Result<Self> {
        let thread = RuntimeThread::spawn(thread_name.into(), nice_increment)?;
        let _runtime = thread.handle.enter();
        let socket = bind_socket(address)?;
        Ok(Self {
            local_address: socket.local_addr()?,
            socket: Some(socket),
            thread,
        })
    }

    /// Serves `router` on at most `max_count` connections, not counting those upgraded to WebSockets.
    ///
    /// With an `acceptor`, the port serves both HTTPS and plain HTTP.
    pub fn serve_router(
        &mut self,
        router: Router,
        max_count: usize,
        acceptor: Option<TlsAcceptor>,
    ) {
        let socket = self.socket.take().expect("a listener serves one router");
        self.thread
            .handle
            .spawn(accept_connections(socket, router, max_count, acceptor));
    }
}

/// Accepted connections inherit the socket's options.
fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_DATA_TIMEOUT))?;
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

async fn accept_connections(
    listener: TcpListener,
    router: Router,
    max_count: usize,
    acceptor: Option<TlsAcceptor>,
) {
    let pool = ConnectionPool::new(max_count);
    loop {
        match listener.accept().await {
            Ok((stream, client)) => match pool.acquire_permit(client.ip()) {
                Some(permit) => {
                    let connection =
                        serve_connection(stream, client, router.clone(), acceptor.clone());
                    tokio::spawn(permit.run_connection(async {
                        if let Err(error) = connection.await {
                            tracing::debug!(%error, "an HTTP connection failed");
                        }
                    }));
                }
                None => refuse_connection(&stream),
            },
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
        // Accepted connections finish their requests before more of a burst is accepted.
        tokio::task::yield_now().await;
    }
}

fn refuse_connection(stream: &TcpStream) {
    let socket = SockRef::from(stream);
    // Closing a socket with unread data would reset it, and the client could lose the response.
    _ = io::Read::read(&mut &*socket, &mut [0; 4096]);
    _ = (&*socket).write_all(OVERLOAD_RESPONSE.as_bytes());
}

async fn serve_connection(
    stream: TcpStream,
    client: SocketAddr,
    router: Router,
    acceptor: Option<TlsAcceptor>,
) -> io::Result<()> {
    let server = stream.local_addr()?;
    let endpoints = Endpoints { server, client };
    if let Some(acceptor) = acceptor {
        let mut first_byte = [0];
        timeout(IDLE_TIMEOUT, stream.peek(&mut first_byte)).await??;
        if first_byte == [TLS_HANDSHAKE_RECORD] {
            let stream = timeout(IDLE_TIMEOUT, acceptor.accept(stream)).await??;
            return serve_http(stream, endpoints, router).await;
        }
    }
    serve_http(stream, endpoints, router).await
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    endpoints: Endpoints,
    router: Router,
) -> io::Result<()> {
    let router = TowerToHyperService::new(router);
    let extension = Connection::new(endpoints);
    let service = service_fn(|mut request: hyper::Request<_>| {
        let extensions = request.extensions_mut();
        extensions.insert(ClientAddress(endpoints.client.ip()));
        extensions.insert(extension.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    connection.await.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use socket2::SockFilter;
    use tokio::io::AsyncReadExt;

    use super::*;

    /// The classic BPF instruction `BPF_RET | BPF_K`, which drops the packet if its constant is 0.
    const RETURN_CONSTANT: u16 = 6;

    #[tokio::test]
    async fn idle_connection_ends_once_its_client_has_left_the_network() {
        let listener = bind_socket("127.0.0.1:0".parse().unwrap()).unwrap();
        let mut connections = Vec::new();
        for _ in 0..2 {
            let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            connections.push((client, listener.accept().await.unwrap().0));
        }
        let [(lost_client, lost_stream), (idle_client, idle_stream)] = &mut connections[..] else {
            unreachable!()
        };
        let filter = [SockFilter::new(RETURN_CONSTANT, 0, 0, 0)];
        SockRef::from(&*lost_client).attach_filter(&filter).unwrap();
        let result = timeout(IDLE_TIMEOUT, lost_stream.read_u8()).await;
        let error = result.expect("the connection is still open").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        idle_client.write_all(&[1]).unwrap();
        assert_eq!(idle_stream.read_u8().await.unwrap(), 1);
    }
}
