//! Session leases: opening, renewing and ending a client's session.
//!
//! One renewal keeps all of a client's transactions open. It lists them, and any that it leaves out is aborted. It also
//! carries their grants, which is how a new coordinator learns which snapshots are still in use. And it asks
//! for the [early validation](super::early_validation) of those that are watched.

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::coordinator::{Held, Outcome, Refusal, Renewal, Response};
use pactfs_types::delegation::Delegation;
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, ErrorKind, Identity, Role, SessionId, TxnId, User};
use rustc_hash::FxHashSet;
use std::sync::Arc;

use crate::acting::user_within;
use crate::coordinator::Coordinator;
use crate::registry;
use crate::rights::rights_of;
use crate::sessions::{Narrowed, RenewalBounds, Session, shared_user, too_many_open};
use crate::txn_table::{self, Marks, SessionRow};

/// The kernel's limit on a machine's name.
const HOST_BYTES_MAX: usize = 64;

impl Coordinator {
    pub(crate) async fn open_session(
        self: &Arc<Self>,
        peer: &Identity,
        as_user: Option<Delegation>,
        first: Option<SessionId>,
        host: Option<String>,
    ) -> Result<Response, Refusal> {
        let opener = peer.clone();
        // It ends up in a row, and on an administrator's terminal.
        let host = host.filter(|host| host.len() <= HOST_BYTES_MAX && host.bytes().all(|byte| byte.is_ascii_graphic()));
        let opening = self.change(move |this, draft| {
            (this.add_session(draft, &opener, as_user.as_ref(), first, host), draft.view().format_in_force())
        });
        let (id, format) = opening.await?;
        let lease_ms = self.config.lease.as_millis() as u64;
        Ok(Response::Session {
            id: id?,
            layout: self.config.layout,
            lease_ms,
            ticket: self.ticket_for_side_reads(peer),
            format: format.unwrap_or(pactfs_types::Format::FIRST),
        })
    }

    /// Runs inside the sequencer, so that a change to the registry either comes first or finds this session.
    fn add_session(
        &self,
        draft: &mut Draft,
        peer: &Identity,
        as_user: Option<&Delegation>,
        first: Option<SessionId>,
        host: Option<String>,
    ) -> Result<SessionId, Refusal> {
        let user = rights_of(draft.view(), peer, as_user)?;
        let run_folder = match (peer.role, as_user) {
            (Role::Worker, Some(Delegation::Job(warrant))) => warrant.run_folder(),
            _ => None,
        };
        let user = if peer.role == Role::Worker && run_folder.is_none() { shared_user(peer) } else { user };
        if !matches!(peer.role, Role::User | Role::Admin) && registry::is_node_revoked(draft.view(), &peer.name) {
            return Err(Error::revoked(&peer.name).into());
        }
        if self.sessions.count_of(&user) >= self.config.user_transactions_max {
            return Err(Refusal::Busy(format!("{} has too many clients connected", user.name)));
        }
        self.gate.check_ledger_room(&user, 1)?;
        let row = SessionRow {
            opener: Bearer::of(peer),
            first,
            role: peer.role,
            user,
            marks: Marks::default(),
            host,
            run_folder,
            silent_rounds: 0,
            token: if let Some(Delegation::Token(token)) = as_user { Some(token.id) } else { None },
        };
        let id = txn_table::new_session_id(draft);
        txn_table::put_session(draft, id, &row);
        self.gate.charge_ledger(&self.sessions.add(id, row, None), 1);
        Ok(id)
    }

    pub(crate) async fn renew(self: &Arc<Self>, peer: &Identity, renewal: Renewal) -> Result<Response, Refusal> {
        let expired = Error::expired(format!("session {} has expired, and its transactions with it", renewal.session));
        let Some(session) = self.sessions.get_own(renewal.session, peer)? else {
            // Its end may still be on its way to the members.
            self.change_for(peer, |_, _| ()).await?;
            return Err(expired.into());
        };
        let warranted = renewal.warrants.iter().map(|(_, txns)| txns.len().max(1)).sum();
        if renewal.open.len().max(warranted) > self.gate.listed_max() {
            return Err(too_many_open(&session.user));
        }
        let renewing = session.renewing.lock().await;
        let share = self.gate.admit_bookkeeping(&session.user.name, renewal.open.len() + session.weight()).await;

        // An older renewal may lack snapshots that an earlier reign gave after it was drawn up.
        let mut complete = renewal.reign == self.leadership.reign();
        for (seq, held) in &renewal.open {
            match held {
                Held::Snapshot(grant) if grant.claim.txn == (TxnId { session: session.id, seq: *seq }) => {
                    self.resume(&session, grant);
                }
                Held::Awaited => complete = false,
                Held::Nothing | Held::Snapshot(_) => {}
            }
        }
        let mut open: Vec<u64> = renewal.open.iter().map(|&(seq, _)| seq).collect();
        let mut barred = Vec::new();
        if session.role == Role::Worker {
            // It may be cut off from the scheduler. Its next renewal is told that these were aborted.
            let view = ReadView::newest(&self.store);
            open.retain(|&seq| !session.has_outlived_warrant(view, seq));
            // An earlier reign may have been the last to see a transaction's warrant.
            let mut warranted = FxHashSet::default();
            for (warrant, txns) in &renewal.warrants {
                match user_within(view, peer, &session, Some(warrant)) {
                    Err(error) if error.kind == ErrorKind::Expired => {
                        barred.extend(txns.iter().filter(|&&seq| seq < renewal.next_seq));
                    }
                    Err(_) => {}
                    Ok(submitter) => {
                        txns.iter().for_each(|&seq| session.note_warrant(seq, Some(warrant), &submitter));
                        warranted.extend(txns.iter().filter(|&&seq| may_be_for(&session, seq, &submitter)).copied());
                    }
                }
            }
            open.retain(|seq| warranted.contains(seq));
        }
        let account = registry::account(ReadView::newest(&self.store), &session.user.name);
        let is_outdated = session.has_bars()
            || account.is_some_and(|account| !session.user.superuser && account.groups != session.user.groups);
        let renewed = session.clone();
        // The share goes with the change, which runs even if its caller hangs up.
        let narrowed =
            self.change(move |this, draft| (this.narrow(draft, &renewed, renewal.next_seq, open, complete), share));
        let Narrowed { mut aborted, abandoned, .. } = narrowed.await?.0?.ok_or(expired)?;
        aborted.append(&mut barred);
        abandoned.into_iter().for_each(|txn| self.announce_end(txn, Outcome::Aborted));
        drop(renewing);
        let prognoses = self.validate_early(&session, renewal.watched).await;
        Ok(Response::Renewed { aborted, is_outdated, prognoses, ticket: self.ticket_for_side_reads(peer) })
    }

    fn narrow(
        &self,
        draft: &mut Draft,
        session: &Session,
        next_seq: u64,
        open: Vec<u64>,
        complete: bool,
    ) -> Result<Option<Narrowed>, Refusal> {
        let check_room = &|rows| self.gate.check_ledger_room(&session.user, rows);
        let bounds = RenewalBounds { listed_max: self.gate.listed_max(), check_room };
        let narrowed = session.narrow(draft, next_seq, open, complete, self.served_time(), bounds)?;
        Ok(narrowed.inspect(|narrowed| self.gate.charge_ledger(session, narrowed.rows_added)))
    }

    /// Runs inside the sequencer. Returns the transactions that end with the session.
    pub(super) fn remove_session(&self, draft: &mut Draft, id: SessionId) -> Vec<TxnId> {
        if let Some(session) = self.sessions.get(id) {
            self.gate.charge_ledger(&session, 1);
            self.gate.refund_ledger_later(&session);
        }
        self.sessions.end(draft, id, self.served_time())
    }

    /// Ends a session, and with it all its transactions.
    pub(crate) async fn end_session(self: Arc<Self>, id: SessionId) -> Result<(), Refusal> {
        let ended = self.change(move |this, draft| this.remove_session(draft, id));
        ended.await?.into_iter().for_each(|txn| self.announce_end(txn, Outcome::Aborted));
        Ok(())
    }
}

/// False if the transaction is known to be another user's.
fn may_be_for(session: &Session, seq: u64, submitter: &User) -> bool {
    [&submitter.name, &session.user.name].contains(&&session.owner_of(seq).name)
}
