//! Health checks for operators, which speak for the name-replicas as well as for the block manager.

use std::time::Duration;

use futures::future::join3;
use pactfs_types::block_manager::{Request, Response, Survey};
use pactfs_types::coordinator::{Refusal, Status};
use pactfs_types::{Identity, Role};

use super::NamenodeState;
use crate::txn_table;

/// `status` must answer just when things are broken, and its caller moves on after a second.
const CONFIRMATION_TIME_MAX: Duration = Duration::from_millis(500);

impl NamenodeState {
    pub(crate) async fn status_for(&self, peer: &Identity) -> Status {
        let of_members =
            async { if peer.role == Role::Admin { self.advice_on_members_cuts().await } else { Vec::new() } };
        let (mut status, own, of_members) = join3(self.confirmed_status(), self.advice_on_own_cuts(), of_members).await;
        status.advice.extend(own.into_iter().chain(of_members));
        if peer.role == Role::Admin {
            status.advice.extend(self.revocations.advice_on_unproved());
        }
        status
    }

    /// A coordinator that has been replaced without knowing it would say that all is well.
    async fn confirmed_status(&self) -> Status {
        let Some(coordinator) = self.coordinator() else { return self.status() };
        let confirmation = self.host.timeout(CONFIRMATION_TIME_MAX, coordinator.leadership.confirm()).await;
        let mut status = self.status();
        status.is_confirmed = matches!(confirmation, Ok(Ok(()))) && status.reign == coordinator.leadership.reign();
        if !status.is_confirmed {
            (status.under_replicated_blocks, status.lost_blocks, status.blocks_one_loss_from_lost) = (None, None, None);
            status.advice.push(format!("{} could not confirm that it is still the coordinator.", self.name));
        }
        status
    }

    /// Extends the block manager's survey of the datanodes to the namenodes and arbiters.
    pub(crate) async fn survey(&self, peer: &Identity, so_far: Option<Survey>) -> Result<Response, Refusal> {
        let coordinator = self.coordinator().ok_or(Refusal::NotCoordinator)?;
        let blocks = coordinator.block_manager.serve(peer, Request::Survey { only: None, so_far }).await?;
        let mut doubt = None;
        if matches!(blocks, Response::Done) {
            // A member stays in the view for a moment after losing its disk, but only a sound one can vote on a new batch.
            coordinator.change(|this, draft| txn_table::set_served_time(draft, this.served_time())).await?;
            // Even so, it may have voted into a file that has no name.
            doubt = coordinator.leadership.doubt_about_disks().await;
        }
        // This is told first, since it may need the operator, and blocks mostly mend themselves.
        let Some(hazard) = self.hazard_to_metadata().or(doubt) else { return Ok(blocks) };
        let so_far = if let Response::Surveying { so_far, .. } = blocks { so_far } else { None };
        Ok(Response::Surveying { hazard, so_far })
    }

    /// The replica takes a revoked peer for one that is down, and would have it started again.
    pub(crate) fn advise_on_revoked_peers(&self, advice: &mut Vec<String>) {
        let (roster, list) = (&self.config.replica.roster, self.replica.namenodes().list());
        let namenodes = list.namenodes.iter().map(|it| Identity::new(Role::Namenode, &it.name));
        let peers = namenodes.chain(roster.arbiters.iter().map(|it| Identity::new(Role::Arbiter, &it.name)));
        for Identity { name, role, .. } in peers.filter(|peer| self.revocations.check(peer).is_err()) {
            advice.retain(|sentence| !sentence.starts_with(&format!("{name} ")));
            let (remove, add) = if role == Role::Namenode { ("retire", "join") } else { ("remove", "add") };
            advice.push(format!("{name} is revoked: replace it, with `pactfs node {remove}` and `pactfs node {add}`."));
        }
    }

    fn hazard_to_metadata(&self) -> Option<String> {
        let mut replica = self.replica.status();
        self.advise_on_revoked_peers(&mut replica.advice);
        let unsteady = (!replica.is_steady).then(|| "the view has only just changed".to_owned());
        replica.advice.into_iter().next().or(unsteady)
    }
}
