//! Beginning a transaction: pinning its snapshot, and signing the grant with which its client can resume it.
//!
//! Beginning writes no row. After a failover the client shows its grant to the new coordinator, which pins the same
//! snapshot again.

use std::sync::Arc;

use pactfs_namespace::Transaction;
use pactfs_types::coordinator::{Grant, Start};
use pactfs_types::ticket::Signed;
use pactfs_types::{Error, TxnId, User};

use super::end::expired;
use crate::coordinator::Coordinator;
use crate::pins::Pin;
use crate::reading::{named_snapshot, no_such_snapshot};
use crate::sessions::{Granted, OpenTxn, Session};

/// A snapshot, as one user may read it.
pub(crate) struct PinnedSnapshot {
    pub pin: Pin,
    /// See [`Transaction::rechecking_rights`].
    pub rechecks_rights: bool,
}

impl Coordinator {
    /// Returns the transaction, and whether it has just begun on the newest snapshot, so that nobody has seen that.
    pub(super) fn find_or_begin(
        &self,
        session: &Arc<Session>,
        user: &Arc<User>,
        txn: TxnId,
        start: &Start,
    ) -> Result<(Arc<OpenTxn>, bool), Error> {
        let name = match start {
            Start::Granted(grant) => {
                let resumed = (grant.claim.txn == txn).then(|| self.resume(session, grant)).flatten();
                return resumed.map(|open| (open, false)).ok_or_else(|| expired(txn));
            }
            Start::Named(name) => Some(name.as_str()),
            Start::Fresh | Start::Retry { .. } | Start::Reader => None,
        };
        if let Some(open) = session.txn(txn.seq) {
            return Ok((open, false));
        }
        if self.sessions.transactions_of(session, user) >= self.config.user_transactions_max {
            let (user, most) = (&user.name, self.config.user_transactions_max);
            return Err(Error::unavailable(format!("{user} has {most} transactions open, the most allowed; end some")));
        }
        let snapshot = self.grant(txn, self.pin(name, user)?, start, session.is_shared().then(|| user.clone()));
        let open = (!self.has_outcome(txn)).then(|| session.begin(&self.sessions, snapshot, self.host.now())).flatten();
        open.map(|open| (open, name.is_none())).ok_or_else(|| expired(txn))
    }

    fn grant(
        &self,
        txn: TxnId,
        PinnedSnapshot { pin, rechecks_rights }: PinnedSnapshot,
        start: &Start,
        user: Option<Arc<User>>,
    ) -> Granted {
        let (read_only, never_commits) =
            (matches!(start, Start::Named(_)), matches!(start, Start::Reader) || pin.is_narrow());
        Granted {
            grant: self.config.key.sign(Grant {
                txn,
                snapshot: pin.position(),
                read_only,
                rechecks_rights,
                never_commits,
                user,
            }),
            pin,
        }
    }

    /// The transaction that holds `grant`, which an earlier reign may have given.
    pub(super) fn resume(&self, session: &Arc<Session>, grant: &Signed<Grant>) -> Option<Arc<OpenTxn>> {
        session.resume(&self.sessions, grant, &self.host, || {
            let claim = self.config.key.verify(grant).filter(|claim| !self.has_outcome(claim.txn))?;
            if claim.is_narrow() { self.pins.share_narrow(claim.snapshot) } else { self.pins.share(claim.snapshot) }
        })
    }

    /// Pins a named snapshot for `user`, or else the newest.
    pub(crate) fn pin(&self, name: Option<&str>, user: &User) -> Result<PinnedSnapshot, Error> {
        let newest = self.pins.newest();
        let Some(name) = name else { return Ok(PinnedSnapshot { pin: newest, rechecks_rights: false }) };
        let (named, rechecks_rights) = named_snapshot(newest.snapshot.view(), name, user)?;
        // If it is no longer pinned, it has just been narrowed or deleted.
        let whole = if newest.snapshot.view().is_narrowed(name) { None } else { self.pins.share(named.position) };
        let pin = whole.or_else(|| self.pins.share_narrow(named.position)).ok_or_else(|| no_such_snapshot(name))?;
        Ok(PinnedSnapshot { pin, rechecks_rights })
    }

    /// Lets the reader of a named snapshot be judged by the newest rows, which stay whole until the pin is dropped.
    pub(crate) fn pin_present(&self, transaction: &mut Transaction) -> Option<Pin> {
        let pin = transaction.rechecks_rights().then(|| self.pins.newest())?;
        transaction.judge_by(pin.snapshot.clone());
        Some(pin)
    }

    pub(crate) fn new_transaction(&self, open: &OpenTxn) -> Transaction {
        let (granted, now_ns) = (open.snapshot.lock(), self.host.wall_clock().as_nanos() as i64);
        Transaction::new(open.id, open.user.clone(), granted.pin.snapshot.clone(), now_ns)
            .rechecking_rights(granted.grant.claim.rechecks_rights)
            .with_handle_key(self.config.key.clone())
            .opened_by(open.session.role)
            .with_thresholds(self.config.thresholds)
    }

    /// Moves a transaction whose client has seen nothing to the newest snapshot.
    pub(super) fn start_over(&self, open: &OpenTxn) -> Transaction {
        let newest = PinnedSnapshot { pin: self.pins.newest(), rechecks_rights: false };
        let user = open.session.is_shared().then(|| open.user.clone());
        *open.snapshot.lock() = self.grant(open.id, newest, &Start::Fresh, user);
        self.new_transaction(open)
    }
}
