//! A station with a console, and a client that sends exactly the given headers.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::sync::Arc;

use lectern_console::{
    CertificateSource, Classroom, ClassroomConfig, Console, ConsoleConfig, start_classroom,
    start_console,
};
use lectern_generator::GeneratedSources;
use lectern_station::{Daemon, Extensions, Generator, StationOptions, generate_key_file};
use serde_json::Value;
use socket2::{Domain, Socket, Type};

pub const TOKEN: &str = "0123456789abcdef+/=";
pub const STUDENT_TOKEN: &str = "token-of-the-students";
pub const WEBSOCKET_HEADERS: [&str; 4] = [
    "Connection: Upgrade",
    "Upgrade: websocket",
    "Sec-WebSocket-Version: 13",
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
];

pub struct TestStation {
    pub console: Console,
    pub classroom: Option<Arc<Classroom>>,
    pub daemon: Daemon,
    _uplink: UdpSocket,
}

pub struct Response {
    pub status: u16,
    headers: Vec<String>,
    pub body: String,
}

impl Response {
    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers
            .iter()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }

    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap()
    }
}

impl TestStation {
    pub fn start(configure: impl FnOnce(&mut StationOptions, &mut ConsoleConfig)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let key_file = directory.path().join("network.key");
        generate_key_file(&key_file).unwrap();
        // The process ID selects a loopback address on which no other program uses the uplink ports.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let uplink = UdpSocket::bind(format!("127.{}.{middle}.{low}:0", high + 128)).unwrap();
        let mut options = StationOptions {
            name: Some("Namur".into()),
            key_file: Some(key_file),
            downlink: Some(std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()),
            uplink: uplink.local_addr().ok(),
            ..StationOptions::default()
        };
        let mut config = ConsoleConfig {
            address: "127.0.0.1:0".parse().unwrap(),
            token: None,
            frame_ancestor: None,
            classroom: None,
            archive: None,
        };
        configure(&mut options, &mut config);
        let extensions = Extensions {
            generator: Generator(Some(Arc::new(GeneratedSources::new(1)))),
            ..Extensions::default()
        };
        let daemon = Daemon::start(&options, extensions).unwrap();
        let classroom = options.classroom.map(|address| {
            let config = ClassroomConfig {
                address,
                token: STUDENT_TOKEN.into(),
                host_name: None,
                certificate: CertificateSource::Generated(directory.path().join("certificate.pem")),
            };
            start_classroom(daemon.get_handle(), config).unwrap()
        });
        config.classroom = classroom.clone();
        Self {
            classroom,
            console: start_console(daemon.get_handle(), config).unwrap(),
            daemon,
            _uplink: uplink,
        }
    }

    pub fn send_request(&self, method_and_path: &str, body: &str) -> Response {
        self.send_with_headers(method_and_path, &["Host: localhost"], body)
    }

    pub fn send_with_headers(
        &self,
        method_and_path: &str,
        headers: &[&str],
        body: &str,
    ) -> Response {
        send_request(
            Ipv4Addr::LOCALHOST,
            self.console.local_address(),
            method_and_path,
            headers,
            body,
        )
    }
}

/// Sends one request from the loopback address `source`.
pub fn send_request(
    source: Ipv4Addr,
    address: SocketAddr,
    method_and_path: &str,
    headers: &[&str],
    body: &str,
) -> Response {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((source, 0)).into()).unwrap();
    socket.connect(&address.into()).unwrap();
    let mut stream = TcpStream::from(socket);
    let headers: String = headers.iter().flat_map(|header| [header, "\r\n"]).collect();
    let request = format!(
        "{method_and_path} HTTP/1.1\r\n{headers}Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    let mut reader = BufReader::new(stream);
    let headers: Vec<_> = (&mut reader)
        .lines()
        .map(Result::unwrap)
        .take_while(|line| !line.is_empty())
        .collect();
    let mut response = Response {
        status: headers[0][9..12].parse().unwrap(),
        headers,
        body: String::new(),
    };
    let length = response
        .get_header("content-length")
        .filter(|_| !method_and_path.starts_with("HEAD"))
        .map_or(0, |length| length.parse().unwrap());
    reader
        .take(length)
        .read_to_string(&mut response.body)
        .unwrap();
    response
}
