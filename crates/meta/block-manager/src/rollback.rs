//! Noticing that the namenodes have been rolled back, before that costs a block.
//!
//! A copy with no row is garbage only if the rows are the newest that there ever were. The namenodes cannot know that, but
//! each datanode keeps [marks](pactfs_types::history) of their history. If a confirmed coordinator lacks one, or finds a
//! copy whose id [it leapt over](crate::takeovers), it records a [`Rollback`].
//! From then on it orders no deletion on any datanode, and hands out no mark, so the newer folders can be put
//! back as if nothing had happened. Only an administrator ends that. A new coordinator holds back in the same way until it
//! has heard from every datanode that is up, so it does not matter which reports first. A [cold](crate::takeovers) one also
//! waits until [enough](are_enough_witnesses) are up.
//!
//! No ordinary fault can look the same: a mark names a decided batch, and every later coordinator holds all of those.
//!
//! Accepting raises the *generation* above that of every mark seen. So a datanode that returns later, with another mark of
//! the history that was given up, raises no second alarm, while a second rollback does.
//!
//! The [restore] of a backup is a rollback that is pending from the start, and finishing it accepts that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::block_manager::{Orders, StoredCopy, Verdict};
use pactfs_types::coordinator::Refusal;
use pactfs_types::history::{HistoryMark, Rollback, RollbackLoss};
use pactfs_types::metadata_backup::{BackupManifest, RestoreStage};
use pactfs_types::{BlockId, Error, NodeName, Position};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::registry::{Datanode, Presence, Registry};
use crate::{restore, takeovers};

/// At 64 MiB a block, this is 128 TiB.
const COUNTED_BLOCKS_MAX: usize = 1 << 21;

/// Since format 2. It is written in format 1 too, whose program does not read its table.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct RollbackRow {
    generation: u32,
    pending: Option<Rollback>,
}

impl RollbackRow {
    fn read(view: ReadView) -> Self {
        view.get(&Key::new(Table::Rollback)).unwrap_or_default()
    }

    /// Whether a mark that the namenodes lack tells more than this row does.
    fn is_behind(&self, mark: HistoryMark) -> bool {
        let rank = |mark: HistoryMark| (mark.generation, mark.batch.position);
        mark.generation >= self.generation && self.pending.is_none_or(|known| rank(mark) > rank(known.newest))
    }
}

pub fn is_rollback_pending(view: ReadView) -> bool {
    RollbackRow::read(view).pending.is_some()
}

/// It rises with each rollback that is accepted, and each restore. There is none while one is pending.
pub fn settled_generation(view: ReadView) -> Option<u32> {
    Some(RollbackRow::read(view)).filter(|row| row.pending.is_none()).map(|row| row.generation)
}

/// Call this in the first batch of a reign that follows a break, at which commits may have been lost.
pub fn record_break(draft: &mut Draft, inherited: Position) {
    takeovers::record_break(draft, RollbackRow::read(draft.view()).generation, inherited);
}

/// Call this before a reign serves, until it returns false. It changes about `limit` rows of a backup that was just loaded.
pub fn prepare_restore(draft: &mut Draft, limit: usize) -> bool {
    let Some(loaded) = restore::last_restore(draft.view()).filter(|it| it.stage == RestoreStage::Loaded) else {
        return false;
    };
    if !restore::forget_verdicts(draft, limit) {
        let row = RollbackRow::read(draft.view());
        let newest = HistoryMark { generation: row.generation, ..HistoryMark::default() };
        let rollback = Rollback { newest, witness: NodeName::MIN, resumed_at: loaded.manifest.position };
        draft.set(Key::new(Table::Rollback), &RollbackRow { pending: row.pending.or(Some(rollback)), ..row });
        restore::set_stage(draft, RestoreStage::Unfinished);
        record_break(draft, loaded.manifest.position);
    }
    true
}

/// Gives up the history that the pending rollback has told of.
fn accept(draft: &mut Draft) {
    if let Some(Rollback { newest, .. }) = RollbackRow::read(draft.view()).pending {
        tracing::warn!(through = %newest.batch.position, "an administrator has accepted the rollback");
        let accepted = RollbackRow { generation: newest.generation.saturating_add(1), pending: None };
        draft.set(Key::new(Table::Rollback), &accepted);
    }
}

fn advice(view: ReadView, rollback: Rollback) -> String {
    let Some(BackupManifest { name, .. }) = restore::unfinished_restore(view) else { return rollback.advice() };
    format!(
        "The restore of backup {name} is unfinished. Files can be read, but writes wait and no block is deleted until \
         `pactfs admin restore --finish`."
    )
}

/// Whether those that report can speak for the silent: these are no more than half, or are all in one place that is down.
fn are_enough_witnesses<'a>(datanodes: impl Iterator<Item = &'a Datanode> + Clone) -> bool {
    let counted = datanodes.clone().filter(|it| !it.row.written_off);
    let (heard, mut silent): (Vec<_>, Vec<_>) = counted.partition(|it| it.presence == Presence::Reporting);
    // These are given no new blocks, and may have been switched off for good.
    silent.retain(|it| !it.row.draining);
    let is_one_outage = |place: fn(&Datanode) -> u64| {
        let down = place(silent[0]);
        silent.iter().all(|it| place(it) == down) && heard.iter().all(|it| place(it) != down)
    };
    if heard.is_empty() {
        return datanodes.count() == 0;
    }
    silent.len() <= heard.len() || is_one_outage(|it| it.site.host) || is_one_outage(|it| it.site.rack)
}

#[derive(Default)]
struct Rollbacks {
    /// A copy of the decided row, so that commits need not read it.
    row: RollbackRow,
    took_over_at: Position,
    has_heard_all: bool,
    /// Since when [enough](are_enough_witnesses) datanodes have been up.
    enough_since: Option<Instant>,
    /// The sizes of the blocks with no row that have been reported while a rollback is pending.
    unnamed: BTreeMap<BlockId, u32>,
    /// The datanodes that have begun to tell of those.
    telling: BTreeSet<NodeName>,
}

pub struct RollbackGuard {
    context: Arc<Context>,
    registry: Arc<Registry>,
    began_cold: bool,
    rollbacks: Mutex<Rollbacks>,
}

impl RollbackGuard {
    pub fn new(context: &Arc<Context>, registry: &Arc<Registry>) -> Arc<Self> {
        let (row, took_over_at) = (RollbackRow::read(context.view()), context.store.applied());
        let rollbacks = Rollbacks { row, took_over_at, ..Rollbacks::default() };
        let began_cold = takeovers::is_cold(context.view());
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            began_cold,
            rollbacks: Mutex::new(rollbacks),
        })
    }

    pub fn rollback(&self) -> Option<Rollback> {
        self.rollbacks.lock().row.pending
    }

    pub fn advice(&self) -> Option<String> {
        self.rollback().map(|rollback| advice(self.context.view(), rollback))
    }

    /// For datanodes to keep. There is none while a rollback is pending.
    pub fn history_mark(&self) -> Option<HistoryMark> {
        let RollbackRow { generation, pending: None } = self.rollbacks.lock().row else { return None };
        let wall_clock_s = self.context.host.wall_clock().as_secs();
        Some(HistoryMark { generation, batch: self.context.coordinator.last_batch()?, wall_clock_s })
    }

    fn reread_rollback(&self) -> RollbackRow {
        let mut rollbacks = self.rollbacks.lock();
        rollbacks.row = RollbackRow::read(self.context.view());
        if rollbacks.row.pending.is_none() {
            (rollbacks.unnamed, rollbacks.telling) = Default::default();
        }
        rollbacks.row
    }

    /// Whether the datanode has seen a commit that we lack. If nobody has accepted that, a decided row now says so.
    pub async fn hear_marks(self: &Arc<Self>, witness: NodeName, marks: &[HistoryMark]) -> Result<bool, Refusal> {
        if self.rollback().is_some() {
            // Whoever accepted it may have hung up before the batch was decided.
            self.reread_rollback();
        }
        let mut lacks_any = false;
        for &newest in marks {
            if self.context.coordinator.holds(newest.batch).await {
                continue;
            }
            // A deposed coordinator lacks its successor's commits.
            self.context.coordinator.confirm().await?;
            lacks_any = true;
            if self.reread_rollback().is_behind(newest) {
                self.record_rollback(witness, newest).await?;
            }
        }
        Ok(lacks_any)
    }

    /// Looks among the copies that are about to be deleted for one of a history that we lack.
    pub async fn hear_copies(
        self: &Arc<Self>,
        witness: NodeName,
        stored: &[StoredCopy],
        verdicts: &[Verdict],
    ) -> Result<(), Refusal> {
        let orphans = stored.iter().zip(verdicts).filter(|(_, verdict)| **verdict == Verdict::Delete);
        for txn in BTreeSet::from_iter(orphans.map(|(stored, _)| stored.copy.block.txn)) {
            if let Some(mark) = takeovers::lost_history_of(self.context.view(), txn)
                && self.reread_rollback().is_behind(mark)
            {
                self.record_rollback(witness, mark).await?;
            }
        }
        Ok(())
    }

    async fn record_rollback(self: &Arc<Self>, witness: NodeName, newest: HistoryMark) -> Result<(), Refusal> {
        self.context
            .sequence(self, move |this, draft| {
                let row = RollbackRow::read(draft.view());
                if row.is_behind(newest) {
                    let resumed_at = row.pending.map_or_else(|| this.rollbacks.lock().took_over_at, |it| it.resumed_at);
                    let rollback = Rollback { newest, witness, resumed_at };
                    tracing::error!("{}", advice(draft.view(), rollback));
                    draft.set(Key::new(Table::Rollback), &RollbackRow { pending: Some(rollback), ..row });
                }
            })
            .await?;
        self.reread_rollback();
        Ok(())
    }

    /// The last step of all orders that answer a heard report. They give a mark and delete copies only if no rollback is
    /// pending, and no datanode that may tell of one is still awaited.
    pub fn guard_orders(&self, stored: &[StoredCopy], orders: &mut Orders) {
        // In this order, since a rollback may be noticed in between.
        let (has_heard_all, mark, is_pending) = (self.has_heard_all(), self.history_mark(), self.rollback().is_some());
        if has_heard_all && !is_pending {
            orders.mark = mark;
            return;
        }
        orders.delete.clear();
        orders.abandon.clear();
        orders.discard_unreadable = false;
        for (stored, verdict) in stored.iter().zip(&mut orders.verdicts).filter(|(_, it)| **it == Verdict::Delete) {
            *verdict = Verdict::Open;
            // It is to ask again in its next report, unless an administrator is awaited.
            orders.ended.extend((!is_pending).then_some(stored.copy.block.txn));
        }
        if is_pending {
            self.count_unnamed(stored);
        }
    }

    /// No block may be made meanwhile: newer rows that are put back would take it for the sign of a rollback.
    pub fn may_rows_be_old(&self) -> bool {
        self.is_cold() || self.rollback().is_some()
    }

    pub fn is_cold(&self) -> bool {
        self.began_cold && !self.has_heard_all()
    }

    /// Whether each datanode has reported to this coordinator, or has been found silent and can be done without.
    fn has_heard_all(&self) -> bool {
        if self.rollbacks.lock().has_heard_all {
            return true;
        }
        // Once the alarm is raised there is nothing more to wait for.
        let needs_witnesses = self.began_cold && self.rollback().is_none();
        let registry = self.registry.read();
        let (are_enough, are_all_up) = (are_enough_witnesses(registry.all()), registry.all().all(Datanode::is_live));
        let are_none_awaited = registry.require_all_heard().is_ok();
        drop(registry);
        // Of datanodes that are started together, those that know nothing may report first. So the rest get a moment.
        let (now, mut rollbacks) = (self.context.host.now(), self.rollbacks.lock());
        rollbacks.enough_since = are_enough.then(|| rollbacks.enough_since.unwrap_or(now));
        let has_settled = |since| are_all_up || now >= since + self.context.config.heartbeat * 2;
        let has_heard_all = are_none_awaited && (!needs_witnesses || rollbacks.enough_since.is_some_and(has_settled));
        drop(rollbacks);
        if has_heard_all && !std::mem::replace(&mut self.rollbacks.lock().has_heard_all, true) && self.began_cold {
            drop(self.context.coordinator.sequence(Box::new(takeovers::record_all_heard)));
        }
        has_heard_all
    }

    fn count_unnamed(&self, stored: &[StoredCopy]) {
        let unnamed = Vec::from_iter(stored.iter().filter(|it| self.context.view().block(it.copy.block).is_none()));
        let mut rollbacks = self.rollbacks.lock();
        let room = COUNTED_BLOCKS_MAX - rollbacks.unnamed.len();
        rollbacks.unnamed.extend(unnamed.into_iter().take(room).map(|it| (it.copy.block, it.bytes)));
    }

    /// The datanode's inventory has begun again, since the rollback was noticed.
    pub fn note_telling(&self, name: NodeName) {
        self.rollbacks.lock().telling.insert(name);
    }

    pub fn rollback_loss(&self) -> Option<RollbackLoss> {
        let (registry, rollbacks) = (self.registry.read(), self.rollbacks.lock());
        let rollback = rollbacks.row.pending?;
        let is_full = rollbacks.unnamed.len() == COUNTED_BLOCKS_MAX;
        let uncounted =
            registry.all().filter(|it| is_full || !it.row.inventoried || !rollbacks.telling.contains(&it.name));
        Some(RollbackLoss {
            rollback,
            blocks: rollbacks.unnamed.len() as u64,
            bytes: rollbacks.unnamed.values().copied().map(u64::from).sum(),
            is_counting: !is_full && uncounted.clone().any(|it| it.is_live()),
            uncounted: uncounted.map(|it| it.name).collect(),
        })
    }

    /// Does nothing if the rollback that the caller saw, whose newest mark was of `generation`, is accepted already.
    pub async fn accept_rollback(
        self: &Arc<Self>,
        generation: u32,
        first: impl FnOnce(&mut Draft) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Refusal> {
        if restore::unfinished_restore(self.context.view()).is_some() {
            return Err(Error::invalid("a backup is being restored; use `pactfs admin restore --finish`").into());
        }
        self.context
            .sequence(self, move |_, draft| {
                let row = RollbackRow::read(draft.view());
                if generation >= row.generation && row.pending.is_some() {
                    first(draft)?;
                    accept(draft);
                }
                Ok::<_, Error>(())
            })
            .await??;
        self.reread_rollback();
        Ok(())
    }

    pub async fn finish_restore<T: Send + 'static>(
        self: &Arc<Self>,
        manifest: BackupManifest,
        first: impl FnOnce(&mut Draft) -> Result<T, Error> + Send + 'static,
    ) -> Result<(), Refusal> {
        // Their marks say which generation is to be given up.
        self.registry.read().require_all_heard()?;
        let finishing = self.context.sequence(self, move |_, draft| {
            let restore = restore::last_restore(draft.view()).filter(|it| it.manifest == manifest);
            if restore.ok_or_else(|| Error::invalid("that backup is not being restored"))?.stage
                == RestoreStage::Finished
            {
                return Ok(None);
            }
            let held = first(draft)?;
            restore::set_stage(draft, RestoreStage::Finished);
            accept(draft);
            Ok::<_, Error>(Some(held))
        });
        finishing.await??;
        self.reread_rollback();
        Ok(())
    }
}
