//! Aborting a transaction, and answering a request for one that has already ended.
//!
//! An abort goes through the sequencer like a commit, so the two cannot race: whichever comes first is recorded in the
//! [transaction table](crate::txn_table), and the other finds it there.

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::coordinator::{Executed, Outcome, Refusal};
use pactfs_types::{Error, Identity, TxnId};
use std::sync::Arc;

use crate::coordinator::Coordinator;
use crate::txn_table;

impl Coordinator {
    /// Aborts a transaction, unless it has ended. Returns its outcome, if that is known.
    pub(super) fn end(&self, draft: &mut Draft, txn: TxnId) -> Option<Outcome> {
        if let Some(session) = self.sessions.get(txn.session) {
            session.release(txn.seq);
            if session.allows(txn.seq) && txn_table::recorded(draft.view(), txn).is_none() {
                self.gate.charge_ledger(&session, txn_table::record(draft, txn, false, self.served_time()));
            }
        }
        txn_table::outcome(draft.view(), txn)
    }

    pub(crate) async fn abort(self: &Arc<Self>, txn: TxnId) -> Result<Outcome, Refusal> {
        self.announced(txn, self.change(move |this, draft| this.end(draft, txn)).await?)
    }

    /// As [`Self::abort`], for a request that has passed no admission.
    pub(crate) async fn abort_for(self: &Arc<Self>, peer: &Identity, txn: TxnId) -> Result<Outcome, Refusal> {
        self.announced(txn, self.change_for(peer, move |this, draft| this.end(draft, txn)).await?)
    }

    fn announced(&self, txn: TxnId, outcome: Option<Outcome>) -> Result<Outcome, Refusal> {
        let outcome = outcome.ok_or_else(|| forgotten(txn))?;
        self.announce_end(txn, outcome);
        self.vouch_for(txn, outcome)
    }

    /// Rows that were rolled back call a transaction of an earlier reign aborted that the newer ones have as committed.
    pub(crate) fn vouch_for(&self, txn: TxnId, outcome: Outcome) -> Result<Outcome, Refusal> {
        if outcome == Outcome::Aborted && txn.session <= self.last_earlier_session {
            self.check_no_rollback()?;
        }
        Ok(outcome)
    }

    /// For a session that was not open when we looked for its owner. It ends nothing: by the time this is sequenced, the
    /// id may have been given to another user.
    pub(crate) async fn outcome_without_session(
        self: &Arc<Self>,
        peer: &Identity,
        txn: TxnId,
    ) -> Result<Outcome, Refusal> {
        let outcome = self.change_for(peer, move |_, draft| txn_table::outcome(draft.view(), txn)).await?;
        self.vouch_for(txn, outcome.filter(|outcome| *outcome != Outcome::Open).ok_or_else(|| forgotten(txn))?)
    }

    /// Aborts a transaction that cannot go on, and says why; unless it turns out to have committed.
    pub(super) async fn refuse(self: &Arc<Self>, txn: TxnId, why: Error) -> Result<Executed, Refusal> {
        self.answer_for(txn, Some(self.abort(txn).await?), why)
    }

    /// The answer to a request for a transaction whose end has been decided.
    pub(super) fn answer_for(
        &self,
        txn: TxnId,
        outcome: Option<Outcome>,
        why_aborted: Error,
    ) -> Result<Executed, Refusal> {
        match outcome {
            Some(Outcome::Committed) => Ok(Executed::Committed { results: None, mark: None }),
            // The first answer may have been lost, as in a failover. "Expired" would tell the client not to try again.
            Some(Outcome::Aborted) => {
                Err(txn_table::refusal(ReadView::newest(&self.store), txn).unwrap_or(why_aborted).into())
            }
            Some(Outcome::Open) | None => Err(forgotten(txn).into()),
        }
    }
}

pub(crate) fn expired(txn: TxnId) -> Error {
    Error::expired(format!("transaction {txn} was aborted, or its client was silent for too long; run it again"))
}

pub(crate) fn forgotten(txn: TxnId) -> Error {
    Error::unknown(format!("transaction {txn} never was, or ended too long ago for its outcome to be known"))
}
