//! The coordinator's request handlers. This file routes each request to one.
//!
//! Start with [`execute`], which follows a transaction from its first request to its commit.

mod accounts;
mod backups;
mod begin;
mod early_validation;
mod end;
mod execute;
mod file_leases;
mod file_locks;
mod file_pins;
mod folder_leases;
pub(crate) mod gateways;
mod leases;
mod namenodes;
mod preparing;
mod query;
mod quotas;
mod retry;
pub(crate) mod steps;
mod tickets;
mod tokens;
mod undone;
mod uploads;

use pactfs_net::Call;
use pactfs_types::coordinator::{self as protocol, Executed, Refusal, Request, Response, TicketsWanted};
use pactfs_types::op::Op;
use pactfs_types::{Error, Identity, Role, block_manager};
use std::sync::Arc;

use self::end::forgotten;
use crate::admission::{Applicant, Class};
use crate::coordinator::Coordinator;
use crate::rights::{may_not, require_admin};
use crate::sessions::Session;
use crate::txn_table;

impl Coordinator {
    pub async fn answer(
        self: Arc<Self>,
        call: Call<protocol::CoordinatorProtocol>,
        class: Class,
    ) -> Result<Response, Refusal> {
        let (peer, applicant) = (&*call.peer, Applicant { class, caller: &call.connection });
        if matches!(call.request, Request::Quotas | Request::Accounts(_) | Request::Generation) {
            self.check_witnessed()?;
        }
        match call.request {
            Request::OpenSession { as_user, first, host } => {
                let _permit = self.gate.admit_commit(applicant, &peer.name).await?;
                self.open_session(peer, as_user, first, host).await
            }
            Request::Renew(renewal) => self.renew(peer, renewal).await,
            Request::CloseSession { session } => {
                match self.sessions.get_own(session, peer)? {
                    Some(_) => {
                        let _share = self.gate.admit_bookkeeping(&peer.name, 0).await;
                        self.end_session(session).await?
                    }
                    // It may be just ending; or just being opened, by someone else.
                    None => self.change_for(peer, |_, _| ()).await?,
                }
                Ok(Response::Done)
            }
            Request::WorkerEnded { .. } if peer.role != Role::Scheduler => {
                Err(Error::denied("only a scheduler may say").into())
            }
            Request::WorkerEnded { worker } => {
                self.sessions.presume_dead(&Identity::new(Role::Worker, &worker.to_string()));
                Ok(Response::Done)
            }
            Request::Execute(request) => {
                if matches!(peer.role, Role::User | Role::Mount) {
                    let steps = request.steps.iter().chain(request.replayed.iter().flatten());
                    steps.flatten().try_for_each(Op::check_user_note)?;
                }
                let needs_mark = !request.receipts.is_empty() || undone::builds_on_commits(peer);
                match self.execute(peer, applicant, request).await? {
                    Executed::Committed { results, .. } if needs_mark => {
                        Ok(Response::Executed(Executed::Committed { results, mark: self.commit_mark() }))
                    }
                    executed => Ok(Response::Executed(executed)),
                }
            }
            Request::Allocate { txn, first, count, copies, near, avoid, stored_bytes, is_large, warrant, token } => {
                let wanted = TicketsWanted { first, count, copies, near, avoid, stored_bytes, is_large };
                self.allocate(peer, txn, warrant.as_deref(), token, &wanted).await.map(Response::Tickets)
            }
            Request::Abort { txn } => {
                let may_abort = |session: &Session| {
                    session.was_opened_by(peer)
                        || peer.user().is_some_and(|it| it.superuser || it.name == session.owner_of(txn.seq).name)
                };
                require_client(peer)?;
                let outcome = match self.sessions.get(txn.session) {
                    Some(session) if may_abort(&session) => {
                        if session.txn(txn.seq).is_none() {
                            self.gate.check_ledger_room(peer.user().as_ref().unwrap_or(&session.user), 1)?;
                        }
                        self.abort_for(peer, txn).await?
                    }
                    Some(_) => return Err(Error::denied(format!("transaction {txn} is another user's")).into()),
                    None => self.outcome_without_session(peer, txn).await?,
                };
                Ok(Response::Outcome(outcome))
            }
            Request::Outcome { txn } => {
                require_client(peer)?;
                let _permit = self.gate.admit_commit(applicant, &peer.name).await?;
                let outcome = self.pipeline.submit(move |draft| txn_table::outcome(draft.view(), txn)).await?;
                self.vouch_for(txn, outcome.ok_or_else(|| forgotten(txn))?).map(Response::Outcome)
            }
            Request::TakeLease { session, path, inode, warrant, wait_ms, place } => {
                let session = self.session_to_lease(peer, session, warrant.as_deref()).await?;
                let wait = std::time::Duration::from_millis(wait_ms.into());
                self.take_lease(peer, applicant, session, (path, inode), place, wait).await
            }
            Request::TendLeases { kept, returned } => {
                self.tend_leases(peer, kept, returned).await.map(Response::Standings)
            }
            Request::Pins { session, request } => {
                self.serve_pins(peer, applicant, session, *request).await.map(Response::Pins)
            }
            Request::SetLocks(request) => self.set_locks(peer, applicant, request).await.map(Response::InTheWay),
            Request::Folders(request) => self.serve_folders(peer, applicant, *request).await.map(Response::Folders),
            Request::Transactions => {
                let user = peer.user().ok_or_else(|| may_not(peer))?;
                let mut open =
                    self.sessions.transactions_seen_by(&user, self.store.applied(), self.took_over, self.host.now());
                open.retain(|it| !self.has_outcome(it.txn));
                Ok(Response::Transactions(open))
            }
            Request::Quotas => self.quotas(peer).await,
            Request::Generation => {
                self.leadership.confirm_for_client().await?;
                let view = pactfs_namespace::ReadView::newest(&self.store);
                Ok(Response::Generation(pactfs_block_manager::settled_generation(view)))
            }
            Request::Datanodes => Ok(Response::Datanodes(self.block_manager.datanodes())),
            Request::Report(report) => {
                self.note_allegiance(peer, report.filesystem);
                let has_hung_up = move || call.connection.is_closed();
                Ok(Response::Orders(Box::new(self.block_manager.report(peer, *report, has_hung_up).await?)))
            }
            Request::ReportOfDisk(custody, report) => {
                self.note_allegiance(peer, report.filesystem);
                let orders =
                    self.block_manager.report_of_disk(peer, &custody, *report, move || call.connection.is_closed());
                Ok(Response::Orders(Box::new(orders.await?)))
            }
            Request::AwaitOrders { datanode } => {
                let (block_manager, leadership) = (&self.block_manager, &self.leadership);
                tokio::select! {
                    biased;
                    () = leadership.deposed() => Err(Refusal::NotCoordinator),
                    has_orders = block_manager.await_orders(peer, datanode) => {
                        Ok(if has_orders? { Response::HasOrders } else { Response::Done })
                    }
                }
            }
            Request::BlockManager(request) => {
                let accepts = matches!(request, block_manager::Request::AcceptRollback { .. });
                if accepts && peer.role == Role::Admin {
                    self.record_revocations_of_rollback().await?;
                }
                self.block_manager.serve(peer, request).await.map(Response::BlockManager)
            }
            Request::Finalize(format) => {
                require_admin(peer)?;
                let known = pactfs_net::formats::known();
                if format > known.newest {
                    return Err(Error::invalid(format!("the coordinator knows only {known}; upgrade it first")).into());
                }
                self.check_no_rollback()?;
                self.change(move |_, draft| draft.raise_format(format)).await?;
                Ok(Response::Done)
            }
            Request::CompareReplicas { id } => {
                require_admin(peer)?;
                Ok(Response::Compared(self.comparisons.poll(&self.host, &self.leadership, id).await?))
            }
            Request::Backup(request) => Ok(Response::Backup(Box::new(self.serve_backup(peer, *request).await?))),
            Request::Accounts(request) => self.serve_accounts(peer, request).await.map(Response::Accounts),
            Request::Tokens(request) => self.serve_tokens(peer, request).await.map(Response::Tokens),
            Request::ChangeNamenodes(change, version) => self.change_namenodes(peer, &change, version).await,
            Request::Query { .. }
            | Request::StoredNamenodes
            | Request::Revocations { .. }
            | Request::Audit(_)
            | Request::Room
            | Request::LoadBackup(_)
            | Request::Allegiance { .. }
            | Request::SideRead(_)
            | Request::AwaitReign { .. }
            | Request::Status
            | Request::DeclareLost { .. } => {
                unreachable!("the namenode routes these itself")
            }
        }
    }
}

/// Refuses the roles that run no transactions.
pub(crate) fn require_client(peer: &Identity) -> Result<(), Error> {
    match peer.role {
        Role::Namenode | Role::Arbiter | Role::Datanode => Err(may_not(peer)),
        _ => Ok(()),
    }
}
