//! Committing layers, one at a time and in order.
//!
//! Each commit names the version that it replaces, and is refused if the file has another. Safety rests on that, and on no
//! lease or clock. Appends are then sent again for the true end, and their node is no version of the file any more. Other
//! writes are lost, and every call that writes to their node fails from then on.
//!
//! A layer is kept until its outcome is known. After an outage it is sent again, if its first try is found to have aborted.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pactfs_types::coordinator::Outcome;
use pactfs_types::op::{AttributeChange, Op, Stat};
use pactfs_types::open_files::FileVersion;
use pactfs_types::{Error, ErrorKind, FsPath, TxnId};
use tokio::sync::RwLock;

use crate::attributes::now_ns;
use crate::call::yield_before_copying;
use crate::fault::{FuseError, Result};
use crate::layer::Layer;
use crate::nodes::Node;
use crate::paths::lock_paths;
use crate::spill::Spill;
use crate::tree::{Tree, describe};

/// After a conflict, or the end of a session.
const RESENDS_MAX: u32 = 8;
/// How much older than a change its time may be. On a disk it is as much, since Linux takes it from its last tick.
const TIME_LAG_MAX: Duration = Duration::from_millis(10);

impl Tree {
    /// Commits the layers that are sealed. Fails if any of the node's writes has been lost.
    pub async fn commit(self: &Arc<Self>, node: &Arc<Node>) -> Result<()> {
        let last = node.state.lock().sealed.back().map_or(0, |layer| layer.number);
        self.commit_through(node, last).await
    }

    pub async fn commit_through(self: &Arc<Self>, node: &Arc<Node>, last: u64) -> Result<()> {
        let began = Instant::now();
        let next = || {
            let state = node.state.lock();
            state.check_no_loss()?;
            match (state.sealed.front().filter(|layer| layer.number <= last), state.setback) {
                // An outage must not cost each of a file's writers a timeout in turn.
                (Some(_), Some((at, fault))) if at > began && began.elapsed() >= self.timeout => Err(fault),
                (layer, _) => Ok(layer.cloned()),
            }
        };
        while next()?.is_some() {
            self.commit_journal(node).await?;
            self.break_off_if_unsound(node).await;
            let _turn = node.shared.turn.lock().await;
            let Some(layer) = next()? else { break };
            if !node.state.lock().is_about_to_break_off() {
                self.commit_layer(node, &layer).await?;
            }
        }
        if node.state.lock().has_misled_readers() {
            self.purge(node).await;
        }
        self.look_again_if_due(node);
        Ok(())
    }

    async fn commit_layer(self: &Arc<Self>, node: &Node, layer: &Layer) -> Result<()> {
        yield_before_copying(layer.written_bytes).await;
        let _sending = self.parking.admit_sending(layer.parked_bytes).await;
        let (is_private, doubt) = {
            let state = &mut *node.state.lock();
            if state.is_log && state.is_private && state.base.is_none() {
                // Nobody can ever read it.
                state.sealed.pop_front();
                return Ok(());
            }
            (state.is_private, state.doubt)
        };
        if is_private {
            return self.keep_for_readers(node, layer).await.inspect_err(|&fault| self.lose(node, fault));
        }
        if let Some((txn, client)) = doubt.zip(layer.author.tenant.client.as_ref()) {
            // An abort that gets no answer is unknown, as a transaction is that has been forgotten. So we ask first.
            let outcome = match client.outcome(txn).await {
                Ok(Outcome::Open) => Ok(client.abort(txn).await.unwrap_or(Outcome::Open)),
                outcome => outcome,
            };
            match outcome {
                Ok(Outcome::Committed) => return self.note_committed(node, layer, Some(txn)).await,
                Ok(Outcome::Aborted) => node.state.lock().doubt = None,
                Ok(Outcome::Open) => return Err(self.set_back(node, FuseError::IO)),
                Err(error) if error.kind == ErrorKind::Unavailable => return Err(self.set_back(node, error.into())),
                Err(error) => return Err(self.lose_to(node, error.into())),
            }
        }
        if node.state.lock().remove_withdrawn() {
            return Ok(());
        }
        let mut resends = 0;
        loop {
            let is_diverged = node.state.lock().is_diverged;
            if is_diverged && !layer.only_appends {
                return Err(self.lose_to(node, FuseError::STALE));
            }
            if is_diverged && self.is_transaction {
                // Its appends count as a command's, which the guard of a writer that has gone would refuse.
                self.lower_guards().await;
            }
            let (txn, sent) = self.send(node, layer, |_| None).await;
            let Err(error) = sent else { return self.note_committed(node, layer, txn).await };
            {
                let state = &mut *node.state.lock();
                state.check_no_loss()?;
                if !state.withdrawn.is_empty() {
                    state.doubt = txn;
                    return Ok(());
                }
            }
            if error.is_revocation() && self.withdraw_revoked(node, layer.author.tenant.number, error.clone().into()) {
                return Ok(());
            }
            let holder = node.shared.locks.holder(&layer.author.tenant);
            match error.kind {
                ErrorKind::Exists if layer.only_appends && !is_diverged => {
                    {
                        let state = &mut *node.state.lock();
                        state.diverge_at(state.settled_size);
                    }
                    return Ok(());
                }
                ErrorKind::NotFound if node.state.lock().give_up_log() => return Ok(()),
                ErrorKind::Exists | ErrorKind::NotFound => {
                    if error.kind == ErrorKind::NotFound {
                        node.state.lock().note_gone();
                    }
                    tracing::warn!("another client has changed or removed {}", describe(node));
                    return Err(self.lose_to(node, FuseError::STALE));
                }
                _ if self.is_transaction => return Err(self.lose_to(node, error.into())),
                ErrorKind::Expired if holder.is_some() && holder.expect("it is there").has_expired().await => {
                    self.lose_locks(node, layer.author.tenant.number);
                    return Err(self.lose_to(node, FuseError::IO));
                }
                ErrorKind::Expired if has_lost_fence(layer).await => {
                    tracing::warn!("{} was written by a program that has lost its lock", describe(node));
                    return Err(self.lose_to(node, FuseError::IO));
                }
                ErrorKind::Conflict | ErrorKind::Expired if resends < RESENDS_MAX => resends += 1,
                ErrorKind::Conflict | ErrorKind::Expired | ErrorKind::Unavailable | ErrorKind::Unknown => {
                    node.state.lock().doubt = txn.filter(|_| error.kind == ErrorKind::Unknown);
                    return Err(self.set_back(node, error.into()));
                }
                // Through no fault of its program's, so a script is run again.
                ErrorKind::Denied if error.is_void_handle() => return Err(self.lose_to(node, FuseError::IO)),
                ErrorKind::NoSpace if error.is_shortage() => return Err(self.set_back(node, error.into())),
                // It overwrites more extents than one commit may.
                ErrorKind::NoSpace if !error.is_over_quota() && !layer.only_appends && halve(node, layer) => {
                    return Ok(());
                }
                _ => return Err(self.lose_to(node, error.into())),
            }
        }
    }

    /// `first` may give edits to make before the layer's. Also gives its transaction, if it had one of its own.
    pub async fn send<I: IntoIterator<Item = Op>>(
        &self,
        node: &Node,
        layer: &Layer,
        first: impl Fn(&FsPath) -> I,
    ) -> (Option<TxnId>, pactfs_types::Result<()>) {
        let mut txn = None;
        if self.is_transaction {
            // A job is judged by the paths that its tasks have written, so a name comes before the held path.
            let _paths = lock_paths(&[node], &[]).await;
            if let Some(link) = node.names().into_iter().next()
                && let Ok(path) = link.path()
            {
                match self.send_to(node, layer, Vec::from_iter(first(&path)), &path, &mut txn).await {
                    Err(Error { kind: ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::Denied, .. }) => {
                        self.nodes.lock().remove_name(node, &link);
                    }
                    sent => return (txn, sent),
                }
            }
        }
        let (path, given_up) = (&layer.author.path, node.given_up.notified());
        let is_wanted = || {
            let state = node.state.lock();
            state.loss.is_none() && state.withdrawn.is_empty()
        };
        let sent = tokio::select! {
            biased;
            () = async { if is_wanted() { given_up.await } } => None,
            sent = self.send_to(node, layer, Vec::from_iter(first(path)), path, &mut txn) => Some(sent),
        };
        // A commit goes on though nobody waits for it.
        if let Some((txn, client)) = txn.zip(layer.author.tenant.client.as_ref()).filter(|_| sent.is_none()) {
            _ = client.abort(txn).await;
        }
        let sent =
            sent.unwrap_or_else(|| Err(Error::invalid(format!("the writes to {} are given up", describe(node)))));
        (txn, sent)
    }

    async fn send_to(
        &self,
        node: &Node,
        layer: &Layer,
        first: Vec<Op>,
        path: &FsPath,
        txn: &mut Option<TxnId>,
    ) -> pactfs_types::Result<()> {
        let tenant = &layer.author.tenant;
        let mut change = match layer.fence.clone().or_else(|| node.shared.locks.holder(tenant)) {
            Some(holder) => holder.change(),
            None => tenant.files.change().await?,
        };
        *txn = change.own_transaction();
        let staged = layer.stage(&change).await?;
        let (path, inode) = (path.clone(), node.inode);
        {
            let state = &mut *node.state.lock();
            txn.iter().for_each(|&txn| state.note_sending(txn));
            change.push(match state.is_diverged {
                // To a transaction's other nodes this is as a command's append.
                true if self.is_transaction => Op::Expect { path: path.clone(), inode },
                true => Op::ExpectOpen { path: path.clone(), inode, version: None },
                false => Op::ExpectOpen { path: path.clone(), inode, version: Some(state.version) },
            });
        }
        let (timed, times) = (Instant::now(), self.take_times(node, layer));
        let has_bytes = layer.written_bytes > 0 || !first.is_empty();
        change.extend(first.into_iter().chain(layer.ops(&path, staged, times)));
        change.apply().await?;
        // Whoever has read the old bytes meanwhile would take the new ones for older than that read.
        if let Some(by) = txn.filter(|_| timed.elapsed() > TIME_LAG_MAX && has_bytes && is_last(node, layer)) {
            let expect = Op::ExpectOpen { path: path.clone(), inode, version: Some(FileVersion { by, edits: 0 }) };
            _ = tenant.files.run(vec![expect, Op::SetAttributes { path, change: self.take_times(node, layer) }]).await;
        }
        Ok(())
    }

    /// Those to send with a layer now. A transaction's programs have seen it since it was written.
    fn take_times(&self, node: &Node, layer: &Layer) -> AttributeChange {
        if self.is_transaction {
            return layer.times.clone();
        }
        let time_ns = now_ns();
        let times = layer.times_if_shown_at(time_ns);
        if is_last(node, layer) {
            let stat = &mut node.state.lock().stat;
            (stat.mtime_ns, stat.ctime_ns) = (times.mtime_ns.unwrap_or(time_ns), time_ns);
        }
        times
    }

    /// Readers get a new base with the layer in it, or else keep the layer.
    async fn note_committed(&self, node: &Node, layer: &Layer, txn: Option<TxnId>) -> Result<()> {
        if layer.empties() {
            self.losses.forget(node.inode);
        }
        if !layer.only_appends {
            self.note_rewrite(node);
        }
        // The stores of a mapping that is kept by locks come without the lease.
        for other in self.versions_of(node).iter().filter(|other| other.number != node.number) {
            other.state.lock().is_secured = false;
        }
        let reader = {
            let state = &mut *node.state.lock();
            state.note_committed(layer.size, txn, self.tick());
            let Some(reader) = state.reader() else {
                (state.base, state.spill) = (None, None);
                state.sealed.pop_front();
                return Ok(());
            };
            if self.is_transaction && !state.is_diverged {
                let stat = Stat { size: layer.size, edits: state.version.edits, ..state.stat.clone() };
                state.base = Some(Arc::new(self.unpinned_base(&reader, stat)));
                state.sealed.pop_front();
                return Ok(());
            }
            Some(reader).filter(|_| !state.is_diverged)
        };
        if let Some(reader) = reader
            && let Ok(base) = self.pin(&reader).await
        {
            let state = &mut *node.state.lock();
            if state.is_version_of(&base.stat) {
                state.stat.changed = base.stat.changed;
                (state.base, state.spill) = (Some(Arc::new(base)), None);
                state.sealed.pop_front();
                return Ok(());
            }
        }
        if self.keep_for_readers(node, layer).await.is_err() {
            // It has committed, so only they must fail.
            let state = &mut *node.state.lock();
            (state.base, state.spill, state.is_retired) = (None, None, true);
            state.sealed.pop_front();
        }
        Ok(())
    }

    /// Moves the first layer to the spill.
    async fn keep_for_readers(&self, node: &Node, layer: &Layer) -> Result<()> {
        let spill = node.state.lock().spill.clone();
        let spill = if let Some(spill) = spill { spill } else { Arc::new(RwLock::new(Spill::new().await?)) };
        spill.write().await.add(layer).await?;
        let state = &mut *node.state.lock();
        state.spill = Some(spill).filter(|_| !state.files.is_empty());
        state.sealed.pop_front();
        Ok(())
    }

    pub fn set_back(&self, node: &Node, fault: FuseError) -> FuseError {
        node.state.lock().setback = Some((Instant::now(), fault));
        fault
    }

    pub fn lose_to(&self, node: &Node, fault: FuseError) -> FuseError {
        self.lose(node, fault);
        fault
    }

    /// The node's layers will never commit.
    pub fn lose(&self, node: &Node, fault: FuseError) {
        if let Some(node) = self.node(node.number).ok().filter(|node| node.state.lock().loss.is_none()) {
            self.losses.add(node, fault);
        }
        let mut state = node.state.lock();
        if state.loss.is_none() {
            state.loss = Some(fault);
            state.diverge();
            state.layers().for_each(Layer::cancel_charge);
            drop(state);
            self.note_failure("write to", node, fault);
            self.lease_news.notify_one();
        }
    }
}

fn is_last(node: &Node, layer: &Layer) -> bool {
    node.state.lock().layers().all(|other| other.number <= layer.number)
}

async fn has_lost_fence(layer: &Layer) -> bool {
    if let Some(fence) = &layer.fence { fence.has_expired().await } else { false }
}

/// Replaces the first layer by its halves, if it has any.
fn halve(node: &Node, layer: &Layer) -> bool {
    let state = &mut *node.state.lock();
    let Some([first, second]) = layer.halves(state.settled_size) else { return false };
    state.sealed.pop_front();
    state.sealed.push_front(Arc::new(second));
    state.sealed.push_front(Arc::new(first));
    true
}
