//! The requests that concern quotas, other than commits: listing them, and asking for tickets far beyond one.

use pactfs_namespace::ReadView;
use pactfs_types::coordinator::{Refusal, Response};
use pactfs_types::quota::QuotaSubject;
use pactfs_types::{Error, Identity, Position, TxnId};

use crate::coordinator::Coordinator;
use crate::quotas::{check_hoard, check_uncommitted};
use crate::rights::rights_of;

impl Coordinator {
    pub(super) async fn quotas(&self, peer: &Identity) -> Result<Response, Refusal> {
        self.leadership.confirm().await?;
        let view = ReadView::newest(&self.store);
        let user = rights_of(view, peer, None)?;
        view.check_usage_is_counted(Position::NEWEST)?;
        if user.superuser {
            return Ok(Response::Quotas(view.quota_reports()));
        }
        let own = [QuotaSubject::User(user.name.clone())].into_iter().chain(QuotaSubject::groups_of(&user));
        Ok(Response::Quotas(own.map(|subject| view.quota_report(subject)).collect()))
    }

    /// `stored_bytes` is the client's own word.
    pub(super) fn check_overdraft(&self, peer: &Identity, txn: TxnId, stored_bytes: u64) -> Result<(), Error> {
        let Some(session) = self.sessions.get_own(txn.session, peer)? else { return Ok(()) };
        let reported = self.overdrafts.read().check(txn);
        let (view, user) = (ReadView::newest(&self.store), &session.user);
        let hoarded_bytes = self.hoards.read().get(&user.name).copied();
        let checked = reported
            .and_then(|()| check_uncommitted(view, user, stored_bytes))
            .and_then(|()| hoarded_bytes.map_or(Ok(()), |bytes| check_hoard(view, user, bytes)));
        checked.inspect_err(|refusal| self.auditor.note_refusal(peer, Some(&session.user), None, refusal))
    }
}
