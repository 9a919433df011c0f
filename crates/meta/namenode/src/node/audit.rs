//! Auditing of whole requests, and the search of this namenode's audit log. Steps are audited where they run.

use pactfs_namespace::ReadView;
use pactfs_net::Call;
use pactfs_types::audit::{AuditPage, AuditSearch};
use pactfs_types::block_manager::Response::{Rebalancing, Waiting};
use pactfs_types::coordinator::{CoordinatorProtocol, Execute, Refusal, Request, Response};
use pactfs_types::{Error, ErrorKind, Identity, Role};

use super::NamenodeState;
use crate::admission::ArrivalLane;
use crate::auditor::{Auditor, describe_administration};
use crate::rights::require_admin;
use crate::txn_table;

/// An administrator's request that a coordinator is working on. Its batch goes on if the caller hangs up, which drops this, and
/// may be decided by a successor.
struct Unanswered<'a> {
    auditor: &'a Auditor,
    peer: &'a Identity,
    described: Option<String>,
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(described) = self.described.take() {
            self.auditor.note_administration_in_doubt(self.peer, described);
        }
    }
}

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
        let under_way = described.clone().filter(|_| peer.role == Role::Admin && self.coordinator().is_some());
        let mut unanswered = Unanswered { auditor: &self.auditor, peer: &peer, described: under_way };
        let answer = self.answer(call, lane).await;
        unanswered.described.take_if(|_| !matches!(answer, Err(Refusal::NotCoordinator)));
        match (&answer, described) {
            (Err(Refusal::Failed(error)), described)
                if error.is_revocation() || (error.kind == ErrorKind::Denied && !is_commit) =>
            {
                self.auditor.note_refusal(&peer, None, described, error);
            }
            // It has only been told which list to quote.
            (Ok(Response::Namenodes(_)), _) => {}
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
        let page =
            page.map_err(|error| Error::unavailable(format!("{} cannot open its audit log: {error}", self.name)))?;
        Ok(AuditPage { retired: txn_table::retired_namenodes(ReadView::newest(&self.store)), ..page })
    }
}
