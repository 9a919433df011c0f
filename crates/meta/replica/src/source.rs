//! Answering another namenode that is catching up, or a coordinator that is comparing stores.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use pactfs_commit::{Damage, Epoch, Event, Mark, Standing, Tail};
use pactfs_host::Frame;
use pactfs_store::{Checkpoint, PackPage};
use pactfs_types::batch::RowKey;
use pactfs_types::{NodeName, Position, wire};

use crate::call::{Request, Response};
use crate::lineage::{Kinship, kinship};
use crate::log::{Hold, LogLookup};
use crate::peers::Node;
use crate::scrub;
use crate::shared::ReplicaState;

const STALL_TIME: Duration = Duration::from_secs(3);

/// An encoded response, and what the next request should ask for.
type PacksAnswer = (Bytes, Option<RowKey>);

#[derive(Default)]
pub struct Inbound {
    /// A repeated request gets the same answer: freezing twice would give two checkpoints.
    last_answer: Option<Frame>,
    frozen: Option<Arc<Checkpoint>>,
    /// The answer to the request for packs that should come next. It is made while the last one is on its way.
    ahead: Option<(RowKey, Shared<BoxFuture<'static, PacksAnswer>>)>,
    /// Keeps what the caller will want next, or a long download would end with the log after it already trimmed.
    hold: Option<Hold>,
}

impl Inbound {
    /// While a checkpoint is held, the pages that the store overwrites take room twice. So one whose receiver has
    /// stalled is given up if the receiver is silent, or the disk is short of room.
    pub async fn outstays(&self, shared: &Arc<ReplicaState>, peer: NodeName) {
        if self.frozen.is_none() {
            return std::future::pending().await;
        }
        loop {
            shared.host.sleep(STALL_TIME).await;
            if !shared.with(|core| core.node.hears(peer)) || shared.blocking(|shared| shared.log.is_nearly_full()).await
            {
                return tracing::warn!(%peer, "giving up a checkpoint whose receiver has stalled");
            }
        }
    }

    pub async fn answer(&mut self, shared: &Arc<ReplicaState>, frame: Frame) -> Option<Frame> {
        if let Some(last) = self.last_answer.as_ref().filter(|last| last.call >= frame.call) {
            return (last.call == frame.call).then(|| last.clone());
        }
        let ahead = self.ahead.take();
        let work: Box<dyn FnOnce(&ReplicaState) -> Response + Send> =
            match (wire::decode(&frame.head).ok()?, &self.frozen) {
                (Request::Fetch { standing: theirs, backlog_bytes_max }, _) => {
                    self.frozen = None;
                    self.hold = Some(shared.log.hold(theirs.decided.position));
                    Box::new(move |shared| fetch(shared, &theirs, backlog_bytes_max))
                }
                (Request::Freeze(at), _) => {
                    let response = self.freeze(shared, at).await;
                    Box::new(move |_| response)
                }
                (Request::FreezeToReplace(theirs), _) => {
                    let response = match shared.blocking(move |shared| kinship(shared, theirs)).await {
                        Kinship::Held => self.freeze(shared, None).await,
                        Kinship::Ahead => Response::Unable,
                        Kinship::Apart => Response::Apart,
                    };
                    Box::new(move |_| response)
                }
                (Request::Kinship(theirs), _) => Box::new(move |shared| Response::Kinship(kinship(shared, theirs))),
                (Request::Page(cursor), Some(frozen)) => {
                    let frozen = frozen.clone();
                    Box::new(move |shared| Response::Page(frozen.page(&cursor, shared.config.fetch_bytes)))
                }
                (Request::Packs(after), Some(frozen)) => {
                    let ahead = ahead.filter(|(expected, _)| *expected == after);
                    let (head, next) = ahead.map_or_else(|| packs(shared, frozen, after), |(_, answer)| answer).await;
                    self.ahead = next.map(|next| (next.clone(), packs(shared, frozen, next)));
                    return self.remember(&frame, head);
                }
                (Request::Digest, Some(frozen)) => {
                    let frozen = frozen.clone();
                    Box::new(move |_| Response::Digest(frozen.digest()))
                }
                (Request::Scrub, _) => {
                    let condition = scrub::scrub_now(shared).await;
                    Box::new(move |_| condition.map_or(Response::Unable, Response::Condition))
                }
                (Request::Look, _) => {
                    let condition = scrub::look(shared).await;
                    Box::new(move |_| Response::Condition(condition))
                }
                (Request::Page(_) | Request::Packs(_) | Request::Digest, None) => Box::new(|_| Response::Unable),
            };
        let head = shared.blocking(|shared| wire::encode(&work(shared))).await;
        self.remember(&frame, head)
    }

    fn remember(&mut self, request: &Frame, head: Bytes) -> Option<Frame> {
        self.last_answer = Some(Frame { call: request.call, head, ..Frame::default() });
        self.last_answer.clone()
    }

    async fn freeze(&mut self, shared: &Arc<ReplicaState>, at: Option<Position>) -> Response {
        self.hold = Some(shared.log.hold(shared.store.applied()));
        let (checkpoint, mark) = freeze(shared, at).await.unzip();
        self.frozen = checkpoint.map(Arc::new);
        mark.map_or(Response::Unable, Response::Frozen)
    }
}

impl Node for ReplicaState {
    type Inbound = Inbound;

    fn step(&self, event: Event) {
        ReplicaState::step(self, event);
    }

    fn hears(&self, peer: NodeName) -> bool {
        self.with(|core| core.node.hears(peer))
    }

    fn outstays(self: &Arc<Self>, session: &Inbound, peer: NodeName) -> impl Future<Output = ()> + Send {
        session.outstays(self, peer)
    }

    async fn answer(self: &Arc<Self>, session: &mut Inbound, call: Frame) -> Option<Frame> {
        session.answer(self, call).await
    }
}

fn fetch(shared: &ReplicaState, theirs: &Standing, backlog_bytes_max: Option<u64>) -> Response {
    // A checkpoint would meet the bad page, and so stop this namenode.
    let is_sound = || shared.with(|core| core.node.damage() < Some(Damage::Store));
    if backlog_bytes_max.is_some_and(|max| shared.log.decided_bytes_after(theirs.decided.position) > max) && is_sound()
    {
        return Response::NeedCheckpoint;
    }
    match shared.log.fetch(theirs.decided, shared.config.fetch_bytes) {
        LogLookup::Found(tail) => Response::Batches(tail),
        // A restart forgets that the last few batches were decided, and we may have trimmed on its word that they were.
        LogLookup::Gone => match shared.log.fetch(theirs.last, shared.config.fetch_bytes) {
            LogLookup::Found(tail) if !tail.entries.is_empty() => Response::Batches(tail),
            _ => Response::NeedCheckpoint,
        },
        // Their store has lost its log. Any other that we do not know holds commits that we lack, and must keep them.
        LogLookup::Unknown { log_epoch } if log_epoch > theirs.log_epoch && theirs.decided.born == Epoch::default() => {
            Response::NeedCheckpoint
        }
        LogLookup::Unknown { .. }
            if theirs.decided.born != Epoch::default() && kinship(shared, theirs.decided) == Kinship::Apart =>
        {
            Response::Apart
        }
        LogLookup::Unknown { .. } => Response::Batches(Tail { after: theirs.decided, entries: Vec::new() }),
    }
}

/// Begins at once.
fn packs(
    shared: &Arc<ReplicaState>,
    frozen: &Arc<Checkpoint>,
    after: RowKey,
) -> Shared<BoxFuture<'static, PacksAnswer>> {
    let (host, shared, frozen) = (&shared.host, shared.clone(), frozen.clone());
    let answering = host.blocking(move || {
        if after.is_empty() && shared.store.is_packed() {
            // After an error the caller takes rows instead, and the next flush meets it again.
            _ = shared.store.flush_checkpoints();
            shared.progress.notify_waiters();
        }
        let page = frozen.packs(after, shared.config.fetch_bytes);
        let next = page.as_ref().and_then(PackPage::next);
        (wire::encode(&page.map_or(Response::Unable, Response::Packs)), next)
    });
    answering.boxed().shared()
}

/// A checkpoint of the store, and the mark of its position. `None` if it could not be taken exactly `at`.
pub async fn freeze(shared: &Arc<ReplicaState>, at: Option<Position>) -> Option<(Checkpoint, Mark)> {
    let reached = shared.until(|core| at.is_none_or(|at| core.applied() >= at).then_some(()));
    shared.host.timeout(shared.config.fetch_timeout, reached).await.ok()?;
    let _held = shared.store_lock.lock().await;
    let checkpoint = shared.blocking(|shared| shared.store.checkpoint()).await;
    let mark = shared.log.mark_at(checkpoint.position())?;
    at.is_none_or(|at| at == mark.position).then_some((checkpoint, mark))
}
