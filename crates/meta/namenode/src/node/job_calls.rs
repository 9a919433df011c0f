//! Counting the calls that jobs make. A large cluster is limited by the packets that its coordinator's machine can take,
//! so `pactfs bench night` reports these counts for each task, and tests hold them.

use pactfs_types::coordinator::{Execute, Request};
use pactfs_types::figures::CallKind;
use pactfs_types::folder_leases::Request as Folders;
use pactfs_types::{Identity, Role};

use super::NamenodeState;
use crate::admission::ArrivalLane;

impl NamenodeState {
    pub(super) fn count_call(&self, peer: &Identity, request: &Request, lane: ArrivalLane) {
        if !matches!(peer.role, Role::Worker | Role::Scheduler) || lane == ArrivalLane::Vital {
            return;
        }
        let kind = match request {
            Request::AwaitReign { .. } | Request::Revocations { .. } | Request::Renew(_) => return,
            _ if peer.role == Role::Scheduler => CallKind::Scheduler,
            Request::OpenSession { .. } | Request::CloseSession { .. } => CallKind::Session,
            Request::Query { .. } | Request::Accounts(_) => CallKind::Query,
            Request::SideRead(_) => CallKind::SideRead,
            Request::Execute(Execute { commit: false, .. }) => CallKind::Step,
            Request::Execute(Execute { commit: true, .. }) => CallKind::Commit,
            Request::Allocate { .. } => CallKind::Tickets,
            Request::Folders(it) if matches!(**it, Folders::List(_) | Folders::Fetch(_)) => CallKind::Query,
            Request::Folders(_) => CallKind::Lease,
            _ => CallKind::Other,
        };
        let (is_coordinator, mut calls) = (self.coordinator.read().is_some(), self.job_calls.lock());
        let counts = if is_coordinator { &mut calls.as_coordinator } else { &mut calls.as_member };
        *counts.entry(kind).or_default() += 1;
    }
}
