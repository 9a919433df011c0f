//! Several listeners on one port. The address `HOST:PORT/NAME` reaches the one called `NAME`, which a connection's first frame names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use pactfs_host::{BoxFuture, Connection, Frame, Host, Listener, Task};
use parking_lot::Mutex;
use tokio::sync::mpsc;

/// No call has this number, and the framing has no use for it either.
const NO_CALL: u64 = 1 << 62;
const NAMING_TIME_MAX: Duration = Duration::from_secs(30);
/// Any more connections to one listener are closed, so that it holds up no other.
const UNACCEPTED_MAX: usize = 4096;

/// The port's address, and the frame with which a connection to `addr` must begin, if any.
pub(crate) fn split(addr: &str) -> (&str, Option<Frame>) {
    // A server that has its port to itself passes over a withdrawal.
    let naming = |name: &str| Frame { head: name.to_owned().into(), ..Frame::withdrawing(NO_CALL) };
    addr.split_once('/').map_or((addr, None), |(port, name)| (port, Some(naming(name))))
}

pub struct SharedPort {
    addr: String,
    listeners: Arc<Mutex<BTreeMap<Vec<u8>, mpsc::Sender<Connection>>>>,
    _sorting: Task,
}

impl SharedPort {
    pub fn new(host: &Host, mut port: Box<dyn Listener>) -> Self {
        let (addr, listeners) = (port.addr(), Arc::<Mutex<BTreeMap<Vec<u8>, mpsc::Sender<_>>>>::default());
        let (timer, by_name) = (host.clone(), listeners.clone());
        let _sorting = host.spawn(async move {
            let (mut unnamed, timer, by_name) = (FuturesUnordered::new(), &timer, &by_name);
            loop {
                tokio::select! {
                    biased;
                    Some(()) = unnamed.next() => {}
                    mut connection = port.accept() => unnamed.push(async move {
                        if let Ok(Some(naming)) = timer.timeout(NAMING_TIME_MAX, connection.receiver.receive()).await
                            && let Some(listener) = by_name.lock().get(&*naming.head)
                        {
                            _ = listener.try_send(connection);
                        }
                    }),
                }
            }
        });
        Self { addr, listeners, _sorting }
    }

    /// `None` while another has that name.
    pub fn listen(&self, name: &str) -> Option<Box<dyn Listener>> {
        let mut listeners = self.listeners.lock();
        listeners.retain(|_, listener| !listener.is_closed());
        if listeners.contains_key(name.as_bytes()) {
            return None;
        }
        let (arrivals, peers) = mpsc::channel(UNACCEPTED_MAX);
        listeners.insert(name.into(), arrivals);
        Some(Box::new(QueueListener { addr: format!("{}/{name}", self.addr), peers }))
    }
}

/// It hands out connections that another task has accepted.
pub(crate) struct QueueListener {
    pub addr: String,
    pub peers: mpsc::Receiver<Connection>,
}

impl Listener for QueueListener {
    fn addr(&self) -> String {
        self.addr.clone()
    }

    fn accept(&mut self) -> BoxFuture<'_, Connection> {
        Box::pin(async {
            match self.peers.recv().await {
                Some(connection) => connection,
                // The runtime is shutting down.
                None => std::future::pending().await,
            }
        })
    }
}
