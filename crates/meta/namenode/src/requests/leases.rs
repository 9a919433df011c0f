//! Session leases: opening, renewing and ending a client's session.
//!
//! One renewal keeps all of a client's transactions open. It lists them, and any that it leaves out is aborted. It also
//! carries their grants, which is how a new coordinator learns which snapshots are still in use.

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::coordinator::{Held, Outcome, Refusal, Renewal, Response};
use pactfs_types::delegation::Delegation;
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, Identity, Role, SessionId, TxnId, User};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::coordinator::Coordinator;
use crate::registry;
use crate::rights::rights_of;
use crate::txn_table::{self, Marks, SessionRow};

/// The kernel's limit on a machine's name.
const HOST_BYTES_MAX: usize = 64;

impl Coordinator {
    pub(crate) async fn open_session(
        self: &Arc<Self>,
        peer: &Identity,
<<<<<<< aside
        as_user: Option<Delegation>,
        host: Option<String>,
||||||| base
        as_user: Option<User>,
=======
        as_user: Option<User>,
        first: Option<SessionId>,
>>>>>>> fixes
    ) -> Result<Response, Refusal> {
<<<<<<< aside
        let peer = peer.clone();
        // It ends up in a row, and on an administrator's terminal.
        let host = host.filter(|host| host.len() <= HOST_BYTES_MAX && host.bytes().all(|byte| byte.is_ascii_graphic()));
        let id = self.change(move |this, draft| this.add_session(draft, &peer, as_user.as_ref(), host)).await??;
        Ok(Response::Session { id, layout: self.config.layout, lease_ms: self.config.lease.as_millis() as u64 })
||||||| base
        let row = SessionRow { opener: Bearer::of(peer), user: rights_of(peer, as_user)?, marks: Marks::default() };
        if self.sessions.usage_of(&row.user).sessions.load(Ordering::Relaxed) >= self.config.user_transactions_max {
            return Err(Refusal::Busy(format!("{} has too many clients connected", row.user.name)));
        }
        let id = self.change(move |this, draft| {
            let id = txn_table::new_session_id(draft);
            txn_table::put_session(draft, id, &row);
            this.sessions.add(id, row, None);
            id
        });
        Ok(Response::Session { id: id.await?, layout: self.config.layout })
=======
        let row = SessionRow {
            opener: Bearer::of(peer),
            first,
            role: peer.role,
            user: rights_of(peer, as_user)?,
            marks: Marks::default(),
        };
        if self.sessions.usage_of(&row.user).sessions.load(Ordering::Relaxed) >= self.config.user_transactions_max {
            return Err(Refusal::Busy(format!("{} has too many clients connected", row.user.name)));
        }
        self.check_ledger_room(&row.user, 1)?;
        let id = self.change(move |this, draft| {
            let first = this.sessions.leap.get_or_init(|| txn_table::leap(draft.view(), &this.host)).end;
            let id = txn_table::new_session_id(draft, first);
            txn_table::put_session(draft, id, &row);
            this.charge_ledger(&this.sessions.add(id, row, None), 1);
            id
        });
        Ok(Response::Session { id: id.await?, layout: self.config.layout })
>>>>>>> fixes
    }

    /// Runs inside the sequencer, so that a change to the registry either comes first or finds this session.
    fn add_session(
        &self,
        draft: &mut Draft,
        peer: &Identity,
        as_user: Option<&Delegation>,
        host: Option<String>,
    ) -> Result<SessionId, Refusal> {
        let user = rights_of(draft.view(), peer, as_user)?;
        if !matches!(peer.role, Role::User | Role::Admin) && registry::is_node_revoked(draft.view(), &peer.name) {
            return Err(Error::revoked(&peer.name).into());
        }
        if self.sessions.count_of(&user) >= self.config.user_transactions_max {
            return Err(Refusal::Busy(format!("{} has too many clients connected", user.name)));
        }
        let row = SessionRow { opener: Bearer::of(peer), user, marks: Marks::default(), host };
        let id = txn_table::new_session_id(draft);
        txn_table::put_session(draft, id, &row);
        self.sessions.add(id, row, None);
        Ok(id)
    }

    pub(crate) async fn renew(self: &Arc<Self>, peer: &Identity, renewal: Renewal) -> Result<Response, Refusal> {
        let expired = Error::expired(format!("session {} has expired, and its transactions with it", renewal.session));
        let Some(session) = self.sessions.get_own(renewal.session, peer)? else {
            // Its end may still be on its way to the members.
            self.change_for(peer, |_, _| ()).await?;
            return Err(expired.into());
        };
        if renewal.open.len() > self.listed_max() {
            return Err(too_many_open(&session.user));
        }
        let _renewing = session.renewing.lock().await;
        let share = self.admit_bookkeeping(&session.user.name, renewal.open.len() + session.weight()).await;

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
        let open: Vec<u64> = renewal.open.iter().map(|&(seq, _)| seq).collect();
<<<<<<< aside
        let account = registry::account(ReadView::newest(&self.store), &session.user.name);
        let is_outdated =
            account.is_some_and(|account| !session.user.superuser && account.groups != session.user.groups);
        let renewed =
            self.change(move |this, draft| session.narrow(draft, renewal.next_seq, open, complete, this.served_time()));
        let (aborted, abandoned) = renewed.await?.ok_or(expired)?;
||||||| base
        let renewed = self.change(move |this, draft| this.narrow(draft, &session, renewal.next_seq, open, complete));
        let (aborted, abandoned) = renewed.await?.ok_or(expired)?;
=======
        let renewed = session.clone();
        // The share goes with the change, which runs even if its caller hangs up.
        let narrowed =
            self.change(move |this, draft| (this.narrow(draft, &renewed, renewal.next_seq, open, complete), share));
        let Narrowed { aborted, abandoned } = narrowed.await?.0?.ok_or(expired)?;
>>>>>>> fixes
        abandoned.into_iter().for_each(|txn| self.announce_end(txn, Outcome::Aborted));
        Ok(Response::Renewed { aborted, is_outdated })
    }

    /// Ends a session, and with it all its transactions.
    pub(crate) async fn end_session(self: Arc<Self>, id: SessionId) -> Result<(), Refusal> {
<<<<<<< aside
        let ended = self.change(move |this, draft| this.sessions.end(draft, id, this.served_time()));
||||||| base
        let ended = self.change(move |this, draft| {
            let Some(session) = this.sessions.open.write().remove(&id) else { return Vec::new() };
            let mut state = session.state.lock();
            txn_table::end_session(draft, id, state.marks.forgotten_below, this.served_time());
            session.usage.sessions.fetch_sub(1, Ordering::Relaxed);
            (state.ended, state.inheritance) = (true, None);
            state.txns.drain().map(|(_, open)| open.id).collect()
        });
=======
        let ended = self.change(move |this, draft| {
            let Some(session) = this.sessions.open.write().remove(&id) else { return Vec::new() };
            let mut state = session.state.lock();
            txn_table::end_session(draft, id, state.marks.forgotten_below, this.served_time());
            this.charge_ledger(&session, 1);
            this.refund_ledger_later(&session);
            session.usage.sessions.fetch_sub(1, Ordering::Relaxed);
            session.usage.listed.fetch_sub(state.marks.still_open.len(), Ordering::Relaxed);
            (state.ended, state.inheritance) = (true, None);
            state.txns.drain().map(|(_, open)| open.id).collect()
        });
>>>>>>> fixes
        ended.await?.into_iter().for_each(|txn| self.announce_end(txn, Outcome::Aborted));
        Ok(())
    }
}
