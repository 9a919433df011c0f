//! The single writer of the log of scripts. All that has come up while one batch commits goes into the next, so the commits do not
//! multiply with the load.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use pactfs_job_api::record::encode;
use pactfs_types::{Error, ErrorKind, Result};
use tokio::sync::{Mutex, OwnedMutexGuard, oneshot};

use super::script_desk::{ScriptChange, WaitingChange};
use super::{Active, now};
use crate::board::Board;
use crate::board::queue_passes::QueuePass;
use crate::config::SchedulerConfig;
use crate::ledger::script_checkpoints::ScriptCheckpoint;
use crate::ledger::script_log::{DraftBatch, LogEnd};
use crate::scripts::events::{BodyPlace, ScriptEvent};
use crate::scripts::requests::Admission;

const RETRY_GAP: Duration = Duration::from_millis(100);
const TROUBLE_GAP: Duration = Duration::from_secs(2);
const CHANGES_PER_BATCH_MAX: usize = 1024;
const BODIES_PER_BATCH_BYTES: usize = 8 << 20;
/// A checkpoint is made once the log has cost this much, and as much again as the table would.
const CHECKPOINT_COST_BYTES: u64 = 16 << 20;
const SCRIPT_COST_BYTES: u64 = 512;

type Askers = Vec<(u64, oneshot::Sender<Result<u64>>, Option<QueuePass>)>;

impl Active {
    /// Jobs do not wait for the log to be read.
    pub(super) async fn record_scripts(self: &Arc<Self>, config: &SchedulerConfig) {
        let (table, index, mut end) = loop {
            let loading = async {
                let (mut table, index, mut end) = self.ledger.load_scripts().await?;
                self.ledger.end_restored_scripts(&mut table, &mut end).await.map(|()| (table, index, end))
            };
            match loading.await {
                Ok(loaded) => break loaded,
                Err(error) => self.pause_after(error).await,
            }
        };
        *self.desk.trouble.lock() = None;
        *self.desk.history.lock() = index;
        self.step(|board| board.load_scripts(table, self.timeouts.worker_grace));
        _ = self.desk.loaded.set(());
        self.begin_indexing();
        let wake = self.read(|board| board.scripts.wake.clone());
        let (checkpointing, mut checkpointed) = (Arc::new(Mutex::new(())), now(&self.host));
        loop {
            let is_overdue = self.host.now() - checkpointed.instant >= config.checkpoint_gap;
            if self.read(|board| wants_checkpoint(board, end, is_overdue))
                && let Ok(only_one) = checkpointing.clone().try_lock_owned()
            {
                // The number between is for the bodies that the checkpoint moves.
                end = LogEnd::start_of(end.segment + 2);
                let before = std::mem::replace(&mut checkpointed, now(&self.host));
                // By the earlier of two readings, so that a clock which leaps ahead for a moment prunes nothing.
                self.begin_checkpoint(end.segment, before.wall_ms.min(checkpointed.wall_ms), config.history, only_one);
            }
            let (draft, askers) = self.draft_batch(end);
            if !draft.events.is_empty() {
                end = self.commit_batch(end, draft, askers).await;
            } else if self.desk.changes.lock().is_empty() {
                _ = self.host.timeout(TROUBLE_GAP, wake.notified()).await;
            }
        }
    }

    async fn commit_batch(self: &Arc<Self>, mut end: LogEnd, mut draft: DraftBatch, askers: Askers) -> LogEnd {
        let (mut is_repeat, mut refusal) = (false, None);
        let (batch, end) = loop {
            match self.ledger.append_batch(end, &draft, std::mem::replace(&mut is_repeat, true)).await {
                Ok(committed) => break committed,
                // Only submissions need the datanodes, and they must not hold up the rest.
                Err(error)
                    if matches!(error.kind, ErrorKind::NoSpace | ErrorKind::Unavailable)
                        && !draft.bodies.is_empty() =>
                {
                    tracing::warn!(%error, "cannot store new scripts");
                    end.bodies_bytes += std::mem::take(&mut draft.bodies).len() as u64;
                    draft.events.retain(|draft| !matches!(draft.event, ScriptEvent::Submitted { .. }));
                    // Another copy of the request may yet succeed.
                    refusal = Some(Error::unknown(format!("cannot store the script: {error}")));
                }
                Err(error) => self.pause_after(error).await,
            }
        };
        *self.desk.trouble.lock() = None;
        self.step(|board| {
            board.apply_script_batch(&batch);
            for (nonce, asker, _pass) in askers {
                let refused = || refusal.clone().expect("its event was left out");
                _ = asker.send(board.scripts.table.answer(nonce).ok_or_else(refused));
            }
        });
        end
    }

    fn draft_batch(self: &Arc<Self>, end: LogEnd) -> (DraftBatch, Askers) {
        let mut events = self.step(|board| board.draft_script_events(|| self.host.random()));
        let (at_ms, mut bodies, mut askers, mut nonces) =
            (now(&self.host).wall_ms, BytesMut::new(), Vec::new(), BTreeSet::new());
        let mut changes = self.desk.changes.lock();
        self.read(|board| {
            let mut admission = Admission::new(&board.scripts.table);
            while askers.len() < CHANGES_PER_BATCH_MAX
                && bodies.len() < BODIES_PER_BATCH_BYTES
                && !admission.has_taken_long()
                && let Some(WaitingChange { caller, nonce, change, answer }) = changes.pop_front()
            {
                if let Some(earlier) = board.scripts.table.answer(nonce) {
                    _ = answer.send(Ok(earlier));
                    continue;
                }
                let pass = if let ScriptChange::Submit(.., pass) = &change { Some(pass.clone()) } else { None };
                let event = match change {
                    _ if nonces.contains(&nonce) => Ok(None),
                    ScriptChange::Act(which, action) => admission.act(&caller, &which, action, nonce).map(Some),
                    ScriptChange::Submit(spec, body, _) => {
                        let offset = end.bodies_bytes + bodies.len() as u64;
                        let place = BodyPlace { segment: end.segment, offset, bytes: body.len() as u64 };
                        admission.submit(&caller, spec, place, nonce, at_ms).map(Some).inspect(|_| {
                            bodies.extend_from_slice(&body);
                            self.desk.bodies.lock().add(place, body);
                        })
                    }
                };
                match event {
                    Ok(event) => {
                        events.extend(event.map(Into::into));
                        nonces.insert(nonce);
                        askers.push((nonce, answer, pass));
                    }
                    Err(refusal) => _ = answer.send(Err(refusal)),
                }
            }
        });
        (DraftBatch { at_ms, events, bodies: bodies.freeze() }, askers)
    }

    /// Takes the table as it is before `segment`, and saves it while the log goes on.
    fn begin_checkpoint(
        self: &Arc<Self>,
        segment: u64,
        pruning_ms: u64,
        kept: Duration,
        only_one: OwnedMutexGuard<()>,
    ) {
        let (table, archived) = self.read(|board| board.scripts.table.checkpoint(now(&self.host).wall_ms));
        let mut checkpoint = ScriptCheckpoint { table, history: self.desk.history.lock().clone() };
        self.spawn(move |active| async move {
            let moved = active.ledger.gather_bodies(&checkpoint.table, segment - 1).await.unwrap_or_default();
            checkpoint.table.move_bodies(&moved.places);
            let encoding = active.host.blocking(move || {
                let writes = checkpoint.history.archive(&archived, pruning_ms, kept.as_millis() as u64);
                (encode(&checkpoint), checkpoint, writes, Vec::from_iter(archived.iter().map(|script| script.id)))
            });
            let (record, checkpoint, writes, archived) = encoding.await;
            while let Err(error) = active.ledger.save_checkpoint(segment, &checkpoint, &record, &writes, &moved).await {
                tracing::warn!(%error, "cannot save a checkpoint of the scripts");
                active.host.sleep(TROUBLE_GAP * 10).await;
            }
            // In this order, since a listing reads the table first.
            *active.desk.history.lock() = checkpoint.history;
            active.begin_indexing();
            for some in archived.chunks(1024) {
                active.step(|board| some.iter().for_each(|&id| board.forget_script(id)));
            }
            active.step(|board| board.scripts.table.move_bodies(&moved.places));
            _ = active.ledger.remove_old_bodies(&moved).await;
            drop(only_one);
        });
    }

    fn begin_indexing(self: &Arc<Self>) {
        let history = self.desk.history.lock().clone();
        self.spawn(|active| async move {
            if let Err(error) = active.index_history(&history).await {
                tracing::warn!(%error, "cannot index the history of scripts");
            }
        });
    }

    async fn pause_after(&self, error: Error) {
        if error.kind.ends_transaction() && error.kind != ErrorKind::NoSpace {
            return self.host.sleep(RETRY_GAP).await;
        }
        tracing::warn!(%error, "cannot use the log of scripts");
        *self.desk.trouble.lock() = Some(error);
        self.host.sleep(TROUBLE_GAP).await;
    }
}

fn wants_checkpoint(board: &Board, end: LogEnd, is_overdue: bool) -> bool {
    let table = &board.scripts.table;
    end.cost_bytes > CHECKPOINT_COST_BYTES + SCRIPT_COST_BYTES * table.len() as u64
        || table.is_crowded()
        || (is_overdue && (end.segment, end.cost_bytes) != (0, 0))
}
