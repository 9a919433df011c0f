//! Processes that gather writes before they add them to the transaction, as a mount does.
//!
//! Whoever made such a write takes it for done. So before the owner serves anybody else, it has each of them settle
//! what it has gathered. Their own requests wait for nobody, or two of them could wait for each other.
//!
//! It does so again after a write, since settling also has a mount drop the pages that were mapped meanwhile.

use std::io;
use std::path::Path;

use parking_lot::Mutex;
use tokio::net::UnixStream;
use tokio::sync::{mpsc, oneshot};

use super::protocol::{JoinAction, JoinConnection, Request, ShortPath};

/// The owner's side.
#[derive(Default)]
pub struct Settlers(Mutex<Vec<Enlisted>>);

#[derive(Clone)]
struct Enlisted {
    process: Option<i32>,
    /// It has a place for each connection that waits, and so is bounded.
    asks: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

impl Settlers {
    /// Call this before serving `process`, and while holding nothing that a settler's requests may need.
    pub async fn settle_for(&self, process: Option<i32>) {
        let enlisted = {
            let mut enlisted = self.0.lock();
            enlisted.retain(|settler| !settler.asks.is_closed());
            enlisted.clone()
        };
        if enlisted.iter().any(|settler| settler.process == process) {
            return;
        }
        for settler in enlisted {
            let (done, is_done) = oneshot::channel();
            _ = settler.asks.send(done);
            _ = is_done.await;
        }
    }

    /// Takes over the connection of a process that has enlisted, until that ends. A second is turned away, since neither
    /// would see what the other has gathered.
    pub async fn serve(&self, process: Option<i32>, mut connection: JoinConnection) -> io::Result<()> {
        let (asks, mut asked) = mpsc::unbounded_channel();
        {
            let mut enlisted = self.0.lock();
            if enlisted.iter().any(|settler| !settler.asks.is_closed()) {
                return Ok(());
            }
            enlisted.push(Enlisted { process, asks });
        }
        connection.write(&[&[0]]).await?;
        loop {
            let done = tokio::select! {
                Some(done) = asked.recv() => done,
                unasked = connection.peek(1) => return unasked.map(drop),
            };
            connection.write(&[&[0]]).await?;
            connection.read(1).await?;
            _ = done.send(());
        }
    }
}

/// The side of a process that gathers writes. Each message is one byte.
pub struct Settler(JoinConnection);

impl Settler {
    /// From when this returns, other processes that [join](crate::Files::join) on `socket` wait for [`Self::serve`].
    pub async fn enlist(socket: &Path) -> io::Result<Self> {
        let mut connection = JoinConnection::new(UnixStream::connect(&ShortPath::of(socket)?.path).await?)?;
        connection.send(&Request { at: None, action: JoinAction::Enlist }, &[]).await?;
        connection.read(1).await.map(|_| Self(connection))
    }

    /// Calls `settle` before each of their requests and after each write, until the transaction is no longer shared.
    pub async fn serve<F: Future<Output = ()>>(mut self, settle: impl Fn() -> F) {
        while self.0.read(1).await.is_ok() {
            settle().await;
            _ = self.0.write(&[&[0]]).await;
        }
    }
}
