//! A TLS tunnel: the way to the dashboard from another machine. A browser trusts no cluster's authority, so it speaks
//! plain HTTP to a port on its own machine, and we carry that to a scheduler over TLS.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pactfs_net::TlsNetwork;
use pactfs_types::Role;
use pactfs_types::config::Address;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::{VISIT_TIME_MAX, VISITORS_MAX};

struct Tunnel {
    network: TlsNetwork,
    schedulers: Vec<Address>,
    /// The one that answered last. Each keeps a history of its own, so we stay with it while we can.
    favourite: AtomicUsize,
}

pub async fn tunnel(entrance: TcpListener, network: TlsNetwork, schedulers: Vec<Address>) -> Infallible {
    let tunnel = Arc::new(Tunnel { network, schedulers, favourite: AtomicUsize::new(0) });
    let room = Arc::new(Semaphore::new(VISITORS_MAX));
    loop {
        let (tunnel, place) = (tunnel.clone(), room.clone().acquire_owned().await.expect("never closed"));
        let Ok((browser, _)) = entrance.accept().await else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        tokio::spawn(async move {
            _ = tokio::time::timeout(VISIT_TIME_MAX, tunnel.carry(browser)).await;
            drop(place);
        });
    }
}

impl Tunnel {
    async fn carry(&self, mut browser: TcpStream) {
        let (first, count) = (self.favourite.load(Ordering::Relaxed), self.schedulers.len());
        for index in (first..count).chain(0..first) {
            match self.network.tunnel_to(&self.schedulers[index].addr, Role::Scheduler).await {
                Ok(mut scheduler) => {
                    self.favourite.store(index, Ordering::Relaxed);
                    _ = tokio::io::copy_bidirectional(&mut browser, &mut scheduler).await;
                    return;
                }
                Err(error) => tracing::debug!(scheduler = %self.schedulers[index].name, %error, "cannot tunnel"),
            }
        }
    }
}
