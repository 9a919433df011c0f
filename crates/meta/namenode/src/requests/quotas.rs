//! The requests that concern quotas, other than commits: listing them, and asking for tickets far beyond one.

use pactfs_namespace::ReadView;
use pactfs_types::coordinator::{Refusal, Response};
use pactfs_types::quota::QuotaSubject;
use pactfs_types::{Identity, Position, TxnId, User};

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
    pub(super) fn check_overdraft(&self, user: &User, txn: TxnId, stored_bytes: u64) -> Result<(), Refusal> {
        let (view, reported) = (ReadView::newest(&self.store), self.overdrafts.read().check(txn));
        let mut checked = reported.and_then(|()| check_uncommitted(view, user, stored_bytes));
        if let Some(hoard) = self.hoards.read().get(&user.name).filter(|_| checked.is_ok()) {
            checked = check_hoard(view, user, hoard.bytes);
            if checked.is_err() && hoard.may_fit {
                return Err(Refusal::Busy(format!(
                    "some datanodes are down or take no copies, and the rest have too little room beside the {} bytes that \
                     the snapshots or open transactions of {} keep; bring them back, or delete or end those",
                    hoard.bytes, user.name
                )));
            }
        }
        Ok(checked?)
    }
}
