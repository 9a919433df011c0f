//! Taking, tending and breaking [leases on files](crate::file_leases).

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use pactfs_namespace::{Draft, ReadView, Transaction};
use pactfs_replica::Deposed;
use pactfs_types::coordinator::{FileLease, Occupant, Refusal, Response, Standing};
use pactfs_types::delegation::Warrant;
use pactfs_types::op::{Op, WriteAt};
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, FsPath, Identity, InodeId, SessionId, TxnId};

use crate::admission::Applicant;
use crate::coordinator::Coordinator;
use crate::file_leases::Claim;
use crate::rights::check_still_acts_for;
use crate::sessions::{Holder, Session};

impl Coordinator {
    pub(crate) async fn open_session_of(
        self: &Arc<Self>,
        peer: &Identity,
        session: SessionId,
    ) -> Result<Arc<Session>, Refusal> {
        let Some(session) = self.sessions.get_own(session, peer)? else {
            // Its end may still be on its way to the members.
            self.change_for(peer, |_, _| ()).await?;
            return Err(Error::expired(format!("session {session} has expired")).into());
        };
        Ok(session)
    }

    pub(crate) async fn session_to_lease(
        self: &Arc<Self>,
        peer: &Identity,
        session: SessionId,
        warrant: Option<&Warrant>,
    ) -> Result<Arc<Session>, Refusal> {
        let session = self.open_session_of(peer, session).await?;
        if let Err(refusal) = check_still_acts_for(ReadView::newest(&self.store), peer, &session.user, warrant) {
            self.leadership.confirm_for_client().await?;
            return Err(refusal.into());
        }
        Ok(session)
    }

    pub(crate) async fn take_lease(
        self: &Arc<Self>,
        peer: &Identity,
        applicant: Applicant<'_>,
        session: Arc<Session>,
        (path, inode): (FsPath, InodeId),
        place: Option<u64>,
        wait: Duration,
    ) -> Result<Response, Refusal> {
        let _waiter = self.gate.admit_lease_request(&session.user.name)?;
        self.gate.check_ledger_room(&session.user, 1)?;
        self.check_may_write(&session, applicant, &path, inode).await?;
        let claim = Arc::new(self.file_leases.claim([inode], Some(session.holder()), place));
        loop {
            let mut is_next = pin!(claim.is_next());
            if is_next.as_mut().now_or_never().is_none() {
                match self.host.timeout(wait, self.unless_deposed(is_next)).await {
                    Ok(waited) => waited?,
                    Err(_) => {
                        let (name, is_locked) =
                            (self.describe_holder(inode), self.file_locks.is_locked_against(inode, session.id));
                        let (since, place) = (self.file_leases.held_since(inode), claim.place);
                        return Ok(Response::Occupied(Occupant { name, is_locked, since, place }));
                    }
                }
                // Or a user who had queued many claims could keep a file long after he had lost that right.
                self.check_may_write(&session, applicant, &path, inode).await?;
            }
            if applicant.caller.has_gone() {
                return Err(Refusal::Busy("nobody waits for this lease any more".into()));
            }
            let (claim, session) = (claim.clone(), session.clone());
            if let Some(lease) = self.change_for(peer, move |this, draft| this.give(draft, &claim, &session)).await?? {
                return Ok(Response::Leased(lease));
            }
        }
    }

    async fn check_may_write(
        self: &Arc<Self>,
        session: &Session,
        applicant: Applicant<'_>,
        path: &FsPath,
        inode: InodeId,
    ) -> Result<(), Refusal> {
        let mut permit = Some(self.gate.admit_commit(applicant, &session.user.name).await?);
        let write = Op::Write { path: path.clone(), at: WriteAt::Offset(0), pieces: Vec::new() };
        let (pin, probe) = (self.pins.newest(), [vec![Op::Expect { path: path.clone(), inode }, write]]);
        let transaction = Transaction::new(TxnId::default(), session.user.clone(), pin.snapshot.clone(), 0)
            .with_handle_key(self.config.key.clone());
        let probed = self.run_steps(transaction, probe.into(), false, &mut permit).await.results.remove(0);
        drop((pin, permit));
        if probed.is_err() {
            self.leadership.confirm_for_client().await?;
        }
        Ok(probed.map(drop)?)
    }

    /// A user may have as many leases as transactions.
    fn give(&self, draft: &mut Draft, claim: &Claim, session: &Session) -> Result<Option<FileLease>, Error> {
        let given = self.file_leases.give(draft, claim, &session.user, self.config.user_transactions_max)?;
        if let Some((_, true)) = given {
            self.gate.charge_ledger(session, 1);
        }
        Ok(given.map(|(lease, _)| lease))
    }

    /// Call this in the sequencer, once the commit that makes the file is in the draft.
    pub(crate) fn lease_to_maker(&self, draft: &mut Draft, file: InodeId, session: &Session) {
        if self.file_leases.give_to_maker(draft, file, session, self.config.user_transactions_max) {
            self.gate.charge_ledger(session, 1);
        }
    }

    fn describe_holder(&self, file: InodeId) -> String {
        let Some((holder, user)) = self.file_leases.holder(file) else { return "another client".to_owned() };
        let host = self.sessions.all().into_iter().filter(|it| it.holder() == holder).find_map(|it| it.host.clone());
        host.map_or(user.clone(), |host| format!("{user} on {host}"))
    }

    pub(crate) async fn tend_leases(
        self: &Arc<Self>,
        peer: &Identity,
        kept: Vec<FileLease>,
        mut returned: Vec<FileLease>,
    ) -> Result<Vec<Standing>, Refusal> {
        if kept.len() + returned.len() > self.config.user_transactions_max {
            return Err(Error::invalid("nobody holds that many leases").into());
        }
        let opener = Bearer::of(peer);
        let standings = kept.into_iter().map(|lease| self.file_leases.tend(lease, opener)).collect();
        returned.retain(|&lease| self.file_leases.stands(lease, opener));
        if returned.is_empty() {
            self.leadership.confirm_for_client().await?;
        } else {
            self.change_for(peer, move |this, draft| {
                returned.into_iter().for_each(|lease| this.file_leases.end(draft, lease, opener));
            })
            .await?;
        }
        Ok(standings)
    }

    /// A deposed coordinator never hears that a lease has ended.
    pub(crate) async fn unless_deposed(&self, waiting: impl Future<Output = ()>) -> Result<(), Deposed> {
        tokio::select! {
            biased;
            () = waiting => Ok(()),
            _ = self.leadership.deposed() => Err(Deposed),
        }
    }

    pub(crate) async fn break_overdue_leases(self: &Arc<Self>, round: Duration) {
        self.file_leases.forget_ended_polls();
        if self.file_leases.is_empty() {
            return;
        }
        let mut live: BTreeMap<SessionId, Vec<Bearer>> = BTreeMap::new();
        for Holder { client, opener } in self.sessions.all().iter().map(|session| session.holder()) {
            live.entry(client).or_default().push(opener);
        }
        let has_session = |holder: &Holder| live.get(&holder.client).is_some_and(|it| it.contains(&holder.opener));
        let overdue = self.file_leases.age(round, has_session, &self.config);
        join_all(overdue.chunks(self.config.upkeep_rows).map(|page| {
            let page = page.to_vec();
            tracing::info!(leases = page.len(), client = %page[0].0.client, "leases on open files are broken");
            self.change(move |this, draft| {
                page.into_iter().for_each(|(it, opener)| this.file_leases.end(draft, it, opener))
            })
        }))
        .await;
    }
}
