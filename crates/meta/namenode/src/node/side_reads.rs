//! Follower reads, which we call *side reads*: any member can tell a transaction where a file's bytes are, to spare the
//! coordinator.
//!
//! Only the coordinator knows which snapshots are pinned, so a member cannot be sure that the versions of this snapshot
//! are all still there. But garbage collection only ever makes a row go missing, and a row that is found is the right
//! one. So a member gives only answers that do not rest on a row's absence: every name on the path was found, and
//! extents cover every byte. Holes, the end of the file and all errors are left to the coordinator.

use std::sync::Arc;

use pactfs_namespace::{ReadView, Snapshot, Transaction};
use pactfs_types::coordinator::{Refusal, SideRead};
use pactfs_types::op::{Answer, Located, Op};
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, Identity};

use super::NamenodeState;
use crate::auditor::Requester;
use crate::rights::check_still_acts_for;
use crate::txn_table;

impl NamenodeState {
    pub(crate) fn side_read(&self, peer: &Identity, request: &SideRead) -> Result<Option<Located>, Refusal> {
        let bearer = Bearer::of(peer);
        let ticket = self.ticket_key.verify(&request.ticket).filter(|ticket| ticket.bearer == bearer);
        let (Some(grant), Some(ticket)) = (self.config.key.verify(&request.grant), ticket) else {
            return Err(Error::denied("that grant or ticket is forged, or is somebody else's").into());
        };
        if !self.replica.is_member() {
            return Err(Refusal::Busy(format!("{} is not a member", self.name)));
        }
        // Only the coordinator is sure to have the newest permissions.
        if grant.rechecks_rights {
            return Ok(None);
        }
        // Until the snapshot's batch is applied, a version that it superseded would still look current.
        if self.store.applied() < grant.snapshot {
            return Ok(None);
        }
        let Some(session) = txn_table::session_if_open(ReadView::newest(&self.store), grant.txn) else {
            return Ok(None);
        };
        if session.opener != bearer {
            return Err(Error::denied(format!("transaction {} is somebody else's", grant.txn)).into());
        }
        if check_still_acts_for(ReadView::newest(&self.store), peer, &session.user, request.warrant.as_ref()).is_err() {
            return Ok(None);
        }

        let snapshot = Snapshot::new(self.store.clone(), grant.snapshot);
        let mut query =
            Transaction::for_query(Arc::new(session.user), snapshot).with_handle_key(self.config.key.clone());
        let locate = Op::Locate { path: request.path.clone(), offset: request.offset, length: request.length };
        let mut located = match query.run(&[locate]).map(|mut answers| answers.pop()) {
            Ok(Some(Answer::Located(located))) if located.is_solid(request.length) => located,
            _ => return Ok(None),
        };
        self.auditor.note_steps(Requester::within(peer, grant.txn), &mut query);
        located.sign_tickets(&self.ticket_key, bearer, ticket.validity);
        Ok(Some(located))
    }
}
