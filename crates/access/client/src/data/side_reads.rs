//! Follower reads: asking a name-replica other than the coordinator where a transaction's bytes are. We call these
//! *side reads*.
//!
//! Tasks that read at random would otherwise make most of the coordinator's calls. Any member can answer from the same
//! snapshot, as long as the transaction has not itself changed what it reads. The coordinator must still validate the
//! read at the commit, so it is told of it with the transaction's next request. A job's pinned input is located
//! in the same way, and needs no validation.
//!
//! We ask the member that [should answer soonest](crate::link::members). If anything goes wrong, the read is made in the ordinary way.

use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_types::coordinator::{ReadGrant, Request, Response, SideRead};
use pactfs_types::delegation::Warrant;
use pactfs_types::file_map::MapWanted;
use pactfs_types::op::{FileMap, Located};
use pactfs_types::ticket::{ReadTicket, Signed};
use parking_lot::Mutex;

use super::range::FileRange;
use super::tickets::TICKET_AGE_MAX;
use crate::link::cluster::ClusterLink;
use crate::link::members::Saving;

/// What all of a client's transactions share.
pub struct SideReader {
    cluster: Arc<ClusterLink>,
    /// The newest read ticket from the coordinator, and when it was asked for. Each side read presents it.
    ticket: Mutex<Option<(Instant, Signed<ReadTicket>)>>,
}

impl SideReader {
    pub fn new(cluster: Arc<ClusterLink>) -> Self {
        Self { cluster, ticket: Mutex::default() }
    }

    /// Keeps a ticket from the coordinator, unless we have a newer one.
    pub fn keep_ticket(&self, asked_at: Instant, ticket: Signed<ReadTicket>) {
        let mut kept = self.ticket.lock();
        if kept
            .as_ref()
            .is_none_or(|(at, old)| *at <= asked_at || old.claim.validity.reign < ticket.claim.validity.reign)
        {
            *kept = Some((asked_at, ticket));
        }
    }

    pub fn keep_ticket_of(&self, asked_at: Instant, from_coordinator: &Located) {
        if let Some(ticket) = from_coordinator.blocks.first().and_then(|block| block.tickets.first()) {
            self.keep_ticket(asked_at, ticket.clone());
        }
    }

    /// The ticket to show a member, unless it is too old. Those that the member gives expire with it.
    pub fn fresh_ticket(&self) -> Option<Signed<ReadTicket>> {
        let (asked_at, ticket) = self.ticket.lock().clone()?;
        let is_of_this_reign = ticket.claim.validity.reign >= self.cluster.coordinator.reign();
        (is_of_this_reign && self.cluster.host.now() - asked_at < TICKET_AGE_MAX).then_some(ticket)
    }

    pub async fn locate(&self, grant: ReadGrant, warrant: Option<Warrant>, range: &FileRange) -> Option<Located> {
        Some(self.locate_and_map(grant, warrant, range, None).await?.0)
    }

    pub async fn locate_and_map(
        &self,
        grant: ReadGrant,
        warrant: Option<Warrant>,
        range: &FileRange,
        map: Option<MapWanted>,
    ) -> Option<(Located, Option<FileMap>)> {
        let (ticket, ClusterLink { host, members, options, .. }) = (self.fresh_ticket()?, &*self.cluster);
        let FileRange { path, offset, length } = range.clone();
        let request = Request::SideRead(Box::new(SideRead { grant, ticket, path, offset, length, warrant, map }));
        match members.choose(Saving::CoordinatorLoad)?.call(&request, host.sleep(options.side_read_timeout)).await? {
            Response::Located(located) => Some((located?, None)),
            Response::Mapped(both) => Some((both.0, Some(both.1))),
            _ => None,
        }
    }
}
