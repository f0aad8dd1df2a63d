//! Finds the user that owns the other end of a loopback TCP connection.

use std::io::Read;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP, TCP_LISTEN};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use nix::libc::{AF_NETLINK, NETLINK_SOCK_DIAG};
use nix::unistd::Uid;
use socket2::{Socket, Type};
use tokio::sync::OnceCell;

/// `INET_DIAG_NOCOOKIE`: the addresses alone select the socket.
const ANY_COOKIE: [u8; 8] = [0xff; 8];

/// The two ends of an accepted connection.
#[derive(Clone, Copy)]
pub(crate) struct Endpoints {
    pub server: SocketAddr,
    pub client: SocketAddr,
}

/// A connection, as an extension of each of its requests.
pub(crate) struct Connection {
    pub endpoints: Endpoints,
    /// The result of checking its user, which the first request does.
    pub admission: OnceCell<Result<()>>,
}

impl Connection {
    pub fn new(endpoints: Endpoints) -> Arc<Self> {
        Arc::new(Self {
            endpoints,
            admission: OnceCell::new(),
        })
    }
}

#[derive(Debug, PartialEq)]
struct SocketOwner {
    uid: u32,
    inode: u64,
}

/// Returns the owner of the client's socket, which must still be open. It blocks.
pub(crate) fn find_peer_uid(endpoints: Endpoints) -> Result<Uid> {
    let owner = query_sock_diag(endpoints).or_else(|_| search_socket_tables(endpoints))?;
    // The kernel reports a socket that no process has open as root's.
    ensure!(owner.inode != 0, "the client has closed its socket");
    Ok(Uid::from_raw(owner.uid))
}

fn query_sock_diag(Endpoints { server, client }: Endpoints) -> Result<SocketOwner> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if client.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id: SocketId {
            source_port: client.port(),
            destination_port: server.port(),
            source_address: client.ip(),
            destination_address: server.ip(),
            interface_id: 0,
            cookie: ANY_COOKIE,
        },
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut buffer = [0; 4096];
    request.serialize(&mut buffer);
    let mut socket = Socket::new(
        AF_NETLINK.into(),
        Type::DGRAM,
        Some(NETLINK_SOCK_DIAG.into()),
    )?;
    socket.send(&buffer[..request.buffer_len()])?;
    let length = socket.read(&mut buffer)?;
    match NetlinkMessage::deserialize(&buffer[..length])?.payload {
        // Without such a connection, the kernel answers with a listener on the client's port.
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response))
            if response.header.state != TCP_LISTEN =>
        {
            Ok(SocketOwner {
                uid: response.header.uid,
                inode: response.header.inode.into(),
            })
        }
        payload => bail!("sock_diag answered {payload:?}"),
    }
}

/// Serves kernels without `CONFIG_INET_DIAG`. It takes about 20 ms, because it lists every socket.
fn search_socket_tables(Endpoints { server, client }: Endpoints) -> Result<SocketOwner> {
    let path = if client.is_ipv4() {
        "/proc/net/tcp"
    } else {
        "/proc/net/tcp6"
    };
    let addresses = [client, server].map(format_table_address);
    let parse_row = |row: &str| match row.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, remote, _, _, _, _, uid, _, inode, ..] if addresses == [local, remote] => {
            Some(SocketOwner {
                uid: uid.parse().ok()?,
                inode: inode.parse().ok()?,
            })
        }
        _ => None,
    };
    (std::fs::read_to_string(path)?.lines().find_map(parse_row))
        .with_context(|| format!("{path} lists no connection from {client}"))
}

fn format_table_address(address: SocketAddr) -> String {
    let octets = match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let words = octets.as_chunks().0.iter();
    let words = words.map(|&word| format!("{:08X}", u32::from_ne_bytes(word)));
    format!("{}:{:04X}", words.collect::<String>(), address.port())
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn open_socket_names_its_owner_and_a_closed_one_does_not_pass_as_root() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.local_addr().unwrap();
        let stream = TcpStream::connect(server).unwrap();
        let (_connection, client) = listener.accept().unwrap();
        let endpoints = Endpoints { server, client };
        assert_eq!(find_peer_uid(endpoints).unwrap(), Uid::effective());
        assert_eq!(
            query_sock_diag(endpoints).unwrap(),
            search_socket_tables(endpoints).unwrap()
        );
        drop(stream);
        assert!(find_peer_uid(endpoints).is_err());
    }
}
