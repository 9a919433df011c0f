//! Saying where a transaction's bytes are, in the coordinator's stead.
//!
//! Only the coordinator knows which snapshots are pinned, so any version that this one needs may have been dropped
//! here. But dropping a version only ever makes a row go missing, and a row that is found is the right one. So we give
//! only answers that rest on no absence: every name on the path was found, and extents cover every byte. A hole, the
//! end of the file and every error are left to the coordinator.

use std::sync::Arc;

use pactfs_namespace::{Snapshot, Transaction, View};
use pactfs_types::coordinator::{Refusal, SideRead};
use pactfs_types::op::Located;
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, Identity};

use crate::{Node, ledger};

impl Node {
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
        if grant.hindsight {
            return Ok(None);
        }
        // Until the snapshot's batch is applied, a version that it superseded would still look current.
        if self.store.applied() < grant.snapshot {
            return Ok(None);
        }
        let Some(session) = ledger::session_if_open(View::newest(&self.store), grant.txn) else { return Ok(None) };
        if session.opener != bearer {
            return Err(Error::denied(format!("transaction {} is somebody else's", grant.txn)).into());
        }

        let snapshot = Snapshot::new(self.store.clone(), grant.snapshot);
        let mut query = Transaction::for_query(Arc::new(session.user), snapshot);
        let located = query.locate(&request.path, request.offset, request.length).ok();
        let Some(mut located) = located.filter(|located| located.is_solid(request.length)) else { return Ok(None) };
        located.sign_tickets(&self.ticket_key, bearer, ticket.validity);
        Ok(Some(located))
    }
}
