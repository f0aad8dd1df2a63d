//! A lossy network between one relay and the hub.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use rand::{Rng, SeedableRng};

use crate::support::get_any_port;

/// The largest UDP payload within an MTU of 1,500 bytes over IPv6. The proxy truncates larger ones.
const MAX_PAYLOAD_BYTES: usize = 1452;

pub struct Proxy {
    pub address: SocketAddr,
    loss_percent: Arc<AtomicU32>,
}

impl Proxy {
    pub fn start(hub: SocketAddr) -> Self {
        let socket = UdpSocket::bind(get_any_port()).unwrap();
        socket
            .set_read_timeout(Some(Duration::from_millis(100)))
            .unwrap();
        let proxy = Self {
            address: socket.local_addr().unwrap(),
            loss_percent: Arc::default(),
        };
        let loss_percent = Arc::downgrade(&proxy.loss_percent);
        std::thread::spawn(move || {
            let (mut rng, mut relay, mut buffer) = (
                rand_chacha::ChaCha8Rng::seed_from_u64(1),
                hub,
                [0; MAX_PAYLOAD_BYTES],
            );
            while let Some(loss_percent) = loss_percent.upgrade() {
                let Ok((length, source)) = socket.recv_from(&mut buffer) else {
                    continue;
                };
                if source != hub {
                    relay = source;
                }
                if !rng.random_ratio(loss_percent.load(Ordering::Relaxed), 100) {
                    socket
                        .send_to(&buffer[..length], if source == hub { relay } else { hub })
                        .unwrap();
                }
            }
        });
        proxy
    }

    pub fn set_loss_percent(&self, percent: u32) {
        self.loss_percent.store(percent, Ordering::Relaxed);
    }
}
