//! Early validation: telling a client which of its open transactions could no longer commit.
//!
//! A task may run for hours after something that it read has changed. So a client with such transactions renews its session
//! every second and names them, and we check their reads against what is decided, on another thread. Commits do nothing for this, however
//! many transactions are open. Only a transaction that looks stale goes to the sequencer, once, to have that confirmed.
//!
//! The answer is advice. The transaction stays open until its client aborts it, so a lost answer does no harm.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::try_join_all;
use pactfs_namespace::{DecidedRows, Draft};
use pactfs_types::coordinator::{Prognosis, Refusal, Watch};
use pactfs_types::{Error, TxnId, User};
use tokio::sync::OwnedMutexGuard;

use crate::coordinator::Coordinator;
use crate::progress::TxnProgress;
use crate::sessions::Session;

/// A renewal must not wait behind load. What a slower check finds goes with the answer to the next one.
const CHECK_WAIT_MAX: Duration = Duration::from_millis(200);

impl Coordinator {
    /// Begins a check of these transactions, unless one is running, and returns what the last to end has found.
    pub(super) async fn validate_early(
        self: &Arc<Self>,
        session: &Arc<Session>,
        watched: Vec<(u64, Watch)>,
    ) -> Vec<(u64, Prognosis)> {
        if !watched.is_empty()
            && self.check_witnessed().is_ok()
            && let Ok(running) = session.early_validation.running.clone().try_lock_owned()
        {
            let (this, session, (done, ended)) = (self.clone(), session.clone(), oneshot::channel::<()>());
            self.host.detach(async move {
                let found = this.check_reads(session.clone(), watched).await;
                *session.early_validation.found.lock() = found.unwrap_or_default();
                drop((running, done));
            });
            _ = self.host.timeout(CHECK_WAIT_MAX, ended).await;
        }
        std::mem::take(&mut session.early_validation.found.lock())
    }

    async fn check_reads(
        self: &Arc<Self>,
        session: Arc<Session>,
        mut watched: Vec<(u64, Watch)>,
    ) -> Result<Vec<(u64, Prognosis)>, Refusal> {
        watched.truncate(self.config.user_transactions_max);
        let admitted = self.sessions.admit_long_request(&session.user).await;
        let decided_rows = self.pipeline.decided_rows.clone();
        let find_suspects = move || {
            let suspects = watched.into_iter().filter_map(|(seq, watch)| {
                let open = session.txn(seq)?;
                // One that is serving a request is left for the next time.
                let mut progress = open.progress.clone().try_lock_owned().ok()?;
                progress.is_suspect(watch, &decided_rows).then(|| (open.user.clone(), open.id, progress))
            });
            suspects.collect::<Vec<_>>()
        };
        let suspects = self.host.blocking(find_suspects).await;
        drop(admitted);
        let prognoses =
            try_join_all(suspects.into_iter().map(|(user, txn, progress)| self.prognosis(user, txn, progress))).await?;
        Ok(prognoses.into_iter().flatten().collect())
    }

    async fn prognosis(
        self: &Arc<Self>,
        user: Arc<User>,
        txn: TxnId,
        mut progress: OwnedMutexGuard<TxnProgress>,
    ) -> Result<Option<(u64, Prognosis)>, Refusal> {
        if progress.next == 0 {
            return Ok(Some((txn.seq, Prognosis::NeedsReplay)));
        }
        // Confirming costs what validating a commit does, so a long one waits for its user's others likewise.
        let mut long_commit = None;
        while progress.doomed.is_none() {
            let confirm = move |this: &Self, draft: &mut Draft| {
                let is_long = |transaction| draft.would_take_long(transaction);
                let must_wait = long_commit.is_none() && progress.transaction.as_ref().is_some_and(is_long);
                if !must_wait {
                    progress.doomed = this.confirm_loss(txn, &progress, draft);
                }
                (must_wait, progress, long_commit)
            };
            let must_wait;
            (must_wait, progress, _) = self.change(confirm).await?;
            if !must_wait {
                break;
            }
            long_commit = Some(self.gate.admit_long_commit(&user).await);
        }
        Ok(progress.doomed.clone().map(|conflict| (txn.seq, Prognosis::Doomed(conflict))))
    }

    fn confirm_loss(&self, txn: TxnId, progress: &TxnProgress, draft: &Draft) -> Option<Error> {
        let transaction = progress.transaction.as_ref()?;
        let conflict = transaction.conflict(draft)?;
        self.turns.note_loss(txn, &progress.losses, transaction, draft);
        self.commits.lock().conflicts += 1;
        Some(conflict)
    }
}

impl TxnProgress {
    fn is_suspect(&mut self, watch: Watch, decided_rows: &DecidedRows) -> bool {
        match &mut self.transaction {
            // One that only reads never conflicts.
            Some(transaction) if watch == Watch::OnceWritten && !transaction.has_writes() => false,
            Some(transaction) => self.doomed.is_some() || transaction.looks_stale(decided_rows),
            // Advice is not worth the memory that was taken from it.
            None => self.next == 0 && !self.was_evicted,
        }
    }
}
