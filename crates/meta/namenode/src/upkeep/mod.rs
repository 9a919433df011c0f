//! The coordinator's background tasks: expiring leases, collecting garbage, doing deferred work and forgetting old
//! outcomes.
//!
//! Each round does a bounded amount of work, and goes through the sequencer like any commit.

mod collector;
mod eviction;
mod file_pins;
mod first_changes;
mod overdrafts;
mod pruning;
mod snapshot_expiry;
mod snapshot_schedules;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pactfs_host::Task;
use pactfs_replica::Deposed;

use self::collector::Collector;
use crate::coordinator::Coordinator;
use crate::silence::LEASE_ROUNDS;
use crate::txn_table::{self, Forgetting, ServedTime};

/// Into how many rounds the keeping of an outcome is divided.
const RETENTION_ROUNDS: u32 = 360;
const REVOCATIONS_LOOK_GAP: Duration = Duration::from_millis(200);

impl Coordinator {
    pub(crate) fn start_upkeep(self: &Arc<Self>) -> Vec<Task> {
        let until_deposed = |upkeep: pactfs_host::BoxFuture<'static, Result<(), Deposed>>| {
            self.host.spawn(async move { _ = upkeep.await })
        };
        let collector = Arc::new(Collector {
            host: self.host.clone(),
            config: self.config.clone(),
            store: self.store.clone(),
            pipeline: self.pipeline.clone(),
            pins: self.pins.clone(),
            file_pins: self.file_pins.clone(),
            inheritance: self.inheritance.clone(),
            reserve: self.reserve.clone(),
        });
        vec![
            until_deposed(Box::pin(collector.clone().prune_forever())),
            until_deposed(Box::pin(collector.clone().do_deferred_work_forever())),
            until_deposed(Box::pin(self.clone().forget_outcomes_forever())),
            until_deposed(Box::pin(collector.clone().forget_first_changes_forever())),
            until_deposed(Box::pin(self.clone().expire_snapshots_forever())),
            until_deposed(Box::pin(self.clone().serve_schedules_forever(collector))),
            until_deposed(Box::pin(self.clone().tidy_folder_leases_forever())),
            self.host.spawn(self.reserve.clone().measure_forever(self.leadership.clone())),
            self.host.spawn(self.clone().review_overdrafts_forever()),
            self.host.spawn(self.clone().review_hoards_forever()),
            self.host.spawn(self.clone().expire_sessions_forever()),
            self.host.spawn(self.clone().tell_watchers_forever()),
            self.host.spawn(self.clone().release_orphaned_pins_forever()),
            self.host.spawn(self.clone().make_room_forever()),
            self.host.spawn(self.clone().record_lost_revocations_forever()),
        ]
    }

    async fn record_lost_revocations_forever(self: Arc<Self>) {
        loop {
            self.host.sleep(REVOCATIONS_LOOK_GAP).await;
            _ = self.record_lost_revocations().await;
        }
    }

    async fn expire_sessions_forever(self: Arc<Self>) {
        let round = self.config.lease / LEASE_ROUNDS;
        loop {
            self.host.sleep(round).await;
            self.exports.remove_idle(self.host.now());
            // Clients are not to blame for time in which no renewal could have been taken, or in which all calls were late.
            if self.check_writable().is_err() || self.block_manager.are_reports_late() {
                continue;
            }
            self.break_overdue_leases(round).await;
            self.sweep_locks(round).await;
            self.end_sessions_of_expired_tokens().await;
            let (silent, mut others): (Vec<_>, Vec<_>) =
                self.sessions.all().into_iter().partition(|session| session.add_silence(round, &self.config));
            others.retain(|session| session.unrecorded_silence(&self.config).is_some());
            join_all(
                others
                    .into_iter()
                    .map(|session| self.change(move |this, draft| session.record_silence(draft, &this.config))),
            )
            .await;
            join_all(silent.into_iter().map(|session| {
                // An `OpenSession` that was answered late, and so repeated, leaves one that was never used.
                let (user, transactions) = (&session.user.name, session.transactions());
                tracing::info!(session = %session.id, user, transactions, "session expired");
                self.clone().end_session(session.id)
            }))
            .await;
        }
    }

    async fn forget_outcomes_forever(self: Arc<Self>) -> Result<(), Deposed> {
        let retention = self.config.outcome_retention;
        let (mut pass, mut pause) = (Forgetting::default(), retention / RETENTION_ROUNDS);
        loop {
            self.host.sleep(pause).await;
            let this = self.clone();
            let round = self.pipeline.submit(move |draft| {
                let now = this.served_time();
                txn_table::set_served_time(draft, now);
                let cutoff = ServedTime(now.0.saturating_sub(retention.as_millis() as u64));
                pass.advance(draft, cutoff, this.config.upkeep_rows, |draft, session, seq| {
                    let session = this.sessions.get(session)?;
                    let may_go = session.forget_below(draft, seq);
                    if may_go {
                        this.gate.refund_ledger_row(&session);
                    }
                    Some(may_go)
                })
            });
            pass = round.await?;
            pause = if pass.is_midway() { self.config.upkeep_pause } else { retention / RETENTION_ROUNDS };
        }
    }
}
