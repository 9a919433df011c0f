//! State transfer, on the sending side: answering a namenode that is catching up, or a coordinator that is comparing
//! stores.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_commit::{Event, Mark, Standing, Tail};
use pactfs_host::{Frame, Task};
use pactfs_store::{Checkpoint, FileExport, FilePart};
use pactfs_types::{NodeName, Position, wire};
use tokio::sync::mpsc;

use crate::call::{Request, Response};
use crate::log::{Hold, LogLookup};
use crate::peers::PeerNode;
use crate::shared::ReplicaState;

/// Parts of a file that are read from the disk while an earlier one crosses the network.
const PARTS_AHEAD: usize = 2;

#[derive(Default)]
pub struct Inbound {
    /// A repeated request gets the same answer: freezing twice would give two checkpoints.
    last_answer: Option<Frame>,
    frozen: Option<Arc<Checkpoint>>,
    export: Option<ReadAhead>,
    /// Keeps what the caller will want next, or a long download would end with the log after it already trimmed.
    hold: Option<Hold>,
}

impl Inbound {
    pub async fn answer(&mut self, shared: &Arc<ReplicaState>, frame: Frame) -> Option<Frame> {
        if let Some(last) = self.last_answer.as_ref().filter(|last| last.call >= frame.call) {
            return (last.call == frame.call).then(|| last.clone());
        }
        let (response, body) =
            self.respond(shared, wire::decode(&frame.head).ok()?).await.unwrap_or(plain(Response::Unable));
        let head = shared.host.blocking(move || wire::encode(&response)).await;
        self.last_answer = Some(Frame { call: frame.call, head, body });
        self.last_answer.clone()
    }

    /// The response, and the body of its frame.
    async fn respond(&mut self, shared: &Arc<ReplicaState>, request: Request) -> Option<(Response, Bytes)> {
        match request {
            Request::Fetch(theirs) => {
                self.export = None;
                self.hold = Some(shared.log.hold(theirs.decided.position));
                Some(plain(shared.blocking(move |shared| fetch(shared, &theirs)).await))
            }
            Request::Export(theirs) => {
                self.hold = Some(shared.log.hold(shared.store.flushed()));
                let (export, mark) = export(shared, theirs).await?;
                self.export = Some(ReadAhead::start(shared, Arc::new(export)));
                Some(plain(Response::Frozen(mark)))
            }
            Request::Part(offset) => {
                let next = self.export.as_mut()?.parts.recv().await;
                let (_, FilePart { data, zeros }) = next.filter(|(start, _)| *start == offset)?;
                Some((Response::Part { zeros }, data))
            }
            Request::Vouch => {
                let export = self.export.take()?.export;
                shared.host.blocking(move || export.vouch()).await;
                Some(plain(Response::Vouched))
            }
            Request::Freeze(at) => {
                self.hold = Some(shared.log.hold(shared.store.applied()));
                let (checkpoint, mark) = freeze(shared, at).await?;
                self.frozen = Some(Arc::new(checkpoint));
                Some(plain(Response::Frozen(mark)))
            }
            Request::Digest => {
                let frozen = self.frozen.take()?;
                Some(plain(Response::Digest(shared.host.blocking(move || frozen.digest()).await)))
            }
        }
    }
}

/// Reads an export from its start to its end, a little ahead of the requests.
struct ReadAhead {
    export: Arc<FileExport>,
    /// Each with its offset.
    parts: mpsc::Receiver<(u64, FilePart)>,
    _reader: Task,
}

impl ReadAhead {
    fn start(shared: &ReplicaState, export: Arc<FileExport>) -> Self {
        let (read, parts) = mpsc::channel(PARTS_AHEAD);
        let (host, bytes, file) = (shared.host.clone(), shared.config.fetch_bytes, export.clone());
        let reading = async move {
            let mut next = Some(0);
            while let Some(offset) = next {
                let file = file.clone();
                let Ok(part) = host.blocking(move || file.part(offset, bytes)).await.inspect_err(complain) else {
                    return;
                };
                next = (part.bytes() > 0).then(|| offset + part.bytes());
                let Ok(()) = read.send((offset, part)).await else { return };
            }
        };
        Self { export, parts, _reader: shared.host.spawn(reading) }
    }
}

fn plain(response: Response) -> (Response, Bytes) {
    (response, Bytes::new())
}

fn complain(error: &io::Error) {
    tracing::warn!("cannot send a checkpoint: {error}");
}

impl PeerNode for ReplicaState {
    type Inbound = Inbound;

    fn step(&self, event: Event) {
        ReplicaState::step(self, event);
    }

    fn hears(&self, peer: NodeName) -> bool {
        ReplicaState::hears(self, peer)
    }

    fn is_blank(&self) -> bool {
        self.with(|core| core.node.is_blank())
    }

    async fn answer(self: &Arc<Self>, inbound: &mut Inbound, call: Frame) -> Option<Frame> {
        inbound.answer(self, call).await
    }
}

fn fetch(shared: &ReplicaState, theirs: &Standing) -> Response {
    match shared.log.fetch(theirs.decided, shared.config.fetch_bytes) {
        LogLookup::Found(tail) => Response::Batches(tail),
        LogLookup::Gone => Response::NeedCheckpoint,
        // Their history is not ours. That takes more lost disks than we promise to survive, or a damaged log beside a
        // sound store; either way the later log epoch wins.
        LogLookup::Unknown { log_epoch } if log_epoch > theirs.log_epoch => Response::NeedCheckpoint,
        LogLookup::Unknown { .. } => Response::Batches(Tail { after: theirs.decided, entries: Vec::new() }),
    }
}

/// The store's file and the mark of its position, for a namenode that has decided up to `theirs`.
async fn export(shared: &Arc<ReplicaState>, theirs: Position) -> Option<(FileExport, Mark)> {
    let _held = shared.store_lock.lock().await;
    let exporting = shared.blocking(move |ReplicaState { store, .. }| {
        // On a full disk the last flush will do, unless it would take the other namenode backwards.
        store.flush().map(drop).or_else(|error| if store.flushed() > theirs { Ok(()) } else { Err(error) })?;
        store.export()
    });
    let export = exporting.await;
    // The applier may be waiting for a flush.
    shared.progress.notify_waiters();
    let export = export.inspect_err(complain).ok()?;
    shared.log.mark_at(export.position()).map(|mark| (export, mark))
}

/// A checkpoint of the store, and the mark of its position. `None` if it could not be taken exactly `at`.
pub async fn freeze(shared: &Arc<ReplicaState>, at: Position) -> Option<(Checkpoint, Mark)> {
    let reached = shared.until(|core| (core.applied() >= at).then_some(()));
    shared.host.timeout(shared.config.fetch_timeout, reached).await.ok()?;
    let _held = shared.store_lock.lock().await;
    let checkpoint = shared.blocking(|shared| shared.store.checkpoint()).await;
    let mark = shared.log.mark_at(checkpoint.position())?;
    (at == mark.position).then_some((checkpoint, mark))
}
