//! Auditing of whole requests, and the search of this namenode's audit log. Steps are audited where they run.

use pactfs_namespace::ReadView;
use pactfs_net::Call;
use pactfs_types::audit::{AuditPage, AuditSearch};
use pactfs_types::block_manager::Response::{Rebalancing, Waiting};
use pactfs_types::coordinator::{CoordinatorProtocol, Execute, Refusal, Request, Response};
use pactfs_types::{Error, ErrorKind, Identity};

use super::NamenodeState;
use crate::admission::ArrivalLane;
use crate::auditor::describe_administration;
use crate::rights::require_admin;

impl NamenodeState {
    /// Records an administrator's requests, and any that is denied.
    pub(super) async fn answer_and_audit(
        &self,
        call: Call<CoordinatorProtocol>,
        lane: ArrivalLane,
    ) -> Result<Response, Refusal> {
        let (peer, described) = (call.peer.clone(), describe_administration(&call.request));
        // Such a request fails with the error of any of its steps, and that has been recorded with its path.
        let is_commit = matches!(call.request, Request::Execute(Execute { commit: true, .. }));
        let answer = self.answer(call, lane).await;
        match (&answer, described) {
            (Err(Refusal::Failed(error)), described)
                if error.is_revocation() || (error.kind == ErrorKind::Denied && !is_commit) =>
            {
                self.auditor.note_refusal(&peer, None, described, error);
            }
            (Ok(response), Some(described)) => {
                let is_polled =
                    matches!(response, Response::Waiting(_) | Response::BlockManager(Waiting(_) | Rebalancing { .. }));
                self.auditor.note_administration(&peer, described, is_polled);
            }
            _ => {}
        }
        answer
    }

    pub(super) async fn search_audit_log(&self, peer: &Identity, search: AuditSearch) -> Result<AuditPage, Refusal> {
        require_admin(peer)?;
        // A store that is still empty may have replaced one that served.
        let formatted_ms = ReadView::newest(&self.store).formatted_ms().unwrap_or(0);
        let page = self.auditor.log.search(search, formatted_ms).await;
        Ok(page.map_err(|error| Error::unavailable(format!("{} cannot open its audit log: {error}", self.name)))?)
    }
}
