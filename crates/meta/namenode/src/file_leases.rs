//! Leases on files, for mounts whose programs write them in place. They only spare those programs a refusal: each commit of
//! a mount names the version that it replaces.
//!
//! While a client holds one, no other's commit changes that file's bytes. Such a commit waits outside the sequencer, which
//! *recalls* the lease, and so does a client that wants the lease itself. A file has one holder, whose own commits never
//! wait, and leases are given in the order of [claims](Claim). So nobody starves, and no two wait for each other here.
//!
//! That is waiting for a client, so it is bounded. Only one who may write a file can take its lease, and that is broken if
//! somebody waits while its holder has no session, or has not tended it for as long as a session lasts. The holder
//! finds that out by asking, so no answer rests on the clock.
//!
//! Each lease is a row, so that a successor honours it. The table here mirrors those, and changes with them in the sequencer.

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
use pactfs_types::{Error, FsPath, Identity, InodeId, Position, SessionId, TxnId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::admission::Applicant;
use crate::coordinator::Coordinator;
use crate::rights::check_still_acts_for;
use crate::sessions::{Holder, Session};
use crate::txn_table::file_leases_key;

#[derive(Serialize, Deserialize)]
struct LeaseRow {
    holder: Holder,
    user: String,
    since: Position,
}

struct Lease {
    row: LeaseRow,
    /// For how long. Both are counted in rounds of upkeep, as a session's silence is.
    recalled: Option<Duration>,
    /// For how long its holder has had no session.
    orphaned: Duration,
}

/// One that is leased or claimed.
#[derive(Default)]
struct File {
    lease: Option<Lease>,
    /// By number.
    claims: BTreeMap<u64, Holder>,
    changed: watch::Sender<()>,
}

impl File {
    fn is_leased_to_another(&self, client: Holder) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.row.holder != client)
    }

    fn is_wanted(&self) -> bool {
        self.claims.values().any(|&claimant| self.is_leased_to_another(claimant))
    }

    /// Whether this claim need wait no longer to take the lease, or to find that its client has it.
    fn is_next(&self, claim: &Claim) -> bool {
        match &self.lease {
            Some(lease) => lease.row.holder == claim.client,
            None => self.claims.keys().next() == Some(&claim.number),
        }
    }
}

#[derive(Default)]
struct Table {
    files: BTreeMap<InodeId, File>,
    leases_by_user: BTreeMap<String, usize>,
    claims_made: u64,
}

impl Table {
    /// Every change to a file goes through here.
    fn change(&mut self, inode: InodeId, change: impl FnOnce(&mut File)) {
        let file = self.files.entry(inode).or_default();
        change(file);
        file.changed.send_replace(());
        let is_wanted = file.is_wanted();
        match &mut file.lease {
            Some(lease) => lease.recalled = lease.recalled.or(is_wanted.then_some(Duration::ZERO)),
            None if file.claims.is_empty() => _ = self.files.remove(&inode),
            None => {}
        }
    }

    fn add(&mut self, inode: InodeId, row: LeaseRow) {
        *self.leases_by_user.entry(row.user.clone()).or_default() += 1;
        self.change(inode, |file| file.lease = Some(Lease { row, recalled: None, orphaned: Duration::ZERO }));
    }

    fn tend(&mut self, lease: FileLease, opener: Bearer) -> Standing {
        let is_held = self.find(lease, opener).is_some();
        let Some(file) = self.files.get_mut(&lease.inode).filter(|_| is_held) else { return Standing::Ended };
        let (is_wanted, was_recalled) = (file.is_wanted(), file.lease.as_ref().is_some_and(|it| it.recalled.is_some()));
        file.lease.iter_mut().for_each(|lease| lease.recalled = is_wanted.then_some(Duration::ZERO));
        if was_recalled { Standing::Recalled } else { Standing::Held }
    }

    fn find(&self, lease: FileLease, opener: Bearer) -> Option<&Lease> {
        let holder = Holder { client: lease.client, opener };
        self.files.get(&lease.inode)?.lease.as_ref().filter(|it| (it.row.holder, it.row.since) == (holder, lease.since))
    }
}

#[derive(Default)]
pub(crate) struct FileLeases(Mutex<Table>);

/// A place in the queues of some files. While it lasts others' leases on them are recalled, and no later claim gets one.
pub(crate) struct Claim {
    leases: Arc<FileLeases>,
    number: u64,
    client: Holder,
    files: Vec<InodeId>,
}

impl Claim {
    /// An earlier claim may take one of them again, so a commit must still look in the sequencer.
    pub async fn files_are_free(&self) {
        for &inode in &self.files {
            self.wait_for(inode, |file| !file.is_leased_to_another(self.client)).await;
        }
    }

    async fn wait_for(&self, inode: InodeId, is_ready: impl Fn(&File) -> bool) {
        let mut changed = self.leases.0.lock().files[&inode].changed.subscribe();
        while !is_ready(&self.leases.0.lock().files[&inode]) {
            _ = changed.changed().await;
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut table = self.leases.0.lock();
        self.files.iter().for_each(|&inode| table.change(inode, |file| _ = file.claims.remove(&self.number)));
    }
}

impl FileLeases {
    pub fn inherit(view: ReadView) -> Arc<Self> {
        let mut table = Table::default();
        for (key, row) in view.scan(file_leases_key().all()) {
            table.add(key.parts().skip::<u8>().take(), row);
        }
        Arc::new(Self(table.into()))
    }

    /// Whether a commit must wait. Call this in the sequencer.
    pub fn claim_for(self: &Arc<Self>, transaction: &Transaction, client: Holder) -> Option<Claim> {
        let table = self.0.lock();
        let is_leased = |inode| table.files.get(&inode).is_some_and(|file| file.is_leased_to_another(client));
        let must_wait = transaction.edited_files().any(is_leased);
        drop(table);
        must_wait.then(|| self.claim(transaction.edited_files(), client))
    }

    pub fn claim(self: &Arc<Self>, files: impl IntoIterator<Item = InodeId>, client: Holder) -> Claim {
        let (files, mut table) = (Vec::from_iter(files), self.0.lock());
        table.claims_made += 1;
        let number = table.claims_made;
        files.iter().for_each(|&inode| table.change(inode, |file| _ = file.claims.insert(number, client)));
        Claim { leases: self.clone(), number, client, files }
    }

    fn end(&self, draft: &mut Draft, lease: FileLease, opener: Bearer) {
        let mut table = self.0.lock();
        let Some(user) = table.find(lease, opener).map(|found| found.row.user.clone()) else { return };
        draft.remove(file_leases_key().with(lease.inode));
        table.leases_by_user.entry(user).and_modify(|leases| *leases -= 1);
        table.change(lease.inode, |file| file.lease = None);
    }
}

impl Coordinator {
    pub(crate) async fn session_to_lease(
        self: &Arc<Self>,
        peer: &Identity,
        session: SessionId,
        warrant: Option<&Warrant>,
    ) -> Result<Arc<Session>, Refusal> {
        let Some(session) = self.sessions.get_own(session, peer)? else {
            // Its end may still be on its way to the members.
            self.change_for(peer, |_, _| ()).await?;
            return Err(Error::expired(format!("session {session} has expired")).into());
        };
        if let Err(refusal) = check_still_acts_for(ReadView::newest(&self.store), peer, &session.user, warrant) {
            self.leadership.confirm().await?;
            return Err(refusal.into());
        }
        Ok(session)
    }

    pub(crate) async fn take_lease(
        self: &Arc<Self>,
        peer: &Identity,
        applicant: Applicant<'_>,
        session: Arc<Session>,
        path: FsPath,
        inode: InodeId,
        wait: Duration,
    ) -> Result<Response, Refusal> {
        let _waiter = self.admit_lease_request(&session.user.name)?;
        self.check_ledger_room(&session.user, 1)?;
        self.check_may_write(&session, applicant, &path, inode).await?;
        let claim = Arc::new(self.file_leases.claim([inode], session.holder()));
        loop {
            let mut is_next = pin!(claim.wait_for(inode, |file| file.is_next(&claim)));
            if is_next.as_mut().now_or_never().is_none() {
                match self.host.timeout(wait, self.unless_deposed(is_next)).await {
                    Ok(waited) => waited?,
                    Err(_) => {
                        let (name, is_locked) = (self.describe_holder(inode), self.is_locked_against(inode, &session));
                        return Ok(Response::Occupied(Occupant { name, is_locked }));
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
        let mut permit = Some(self.commit_admission.admit(applicant, &session.user.name).await?);
        let write = Op::Write { path: path.clone(), at: WriteAt::Offset(0), pieces: Vec::new() };
        let (pin, probe) = (self.pins.newest(), [vec![Op::Expect { path: path.clone(), inode }, write]]);
        let transaction = Transaction::new(TxnId::default(), session.user.clone(), pin.snapshot.clone(), 0)
            .with_handle_key(self.config.key.clone());
        let probed = self.run_steps(transaction, probe.into(), false, &mut permit).await.results.remove(0);
        drop((pin, permit));
        if probed.is_err() {
            self.leadership.confirm().await?;
        }
        Ok(probed.map(drop)?)
    }

    fn give(&self, draft: &mut Draft, claim: &Claim, session: &Session) -> Result<Option<FileLease>, Error> {
        let (mut table, inode, user) = (self.file_leases.0.lock(), claim.files[0], &session.user.name);
        let lease = |since| Ok(Some(FileLease { inode, client: claim.client.client, since }));
        match &table.files[&inode] {
            file if !file.is_next(claim) => return Ok(None),
            File { lease: Some(own), .. } => return lease(own.row.since),
            File { lease: None, .. } => {}
        }
        // One user's claims may have waited for each other for hours.
        if draft.view().bars_writer(inode, &session.user) {
            return Err(Error::denied(format!("{user} may no longer write this file")));
        }
        // As many as there can be open files, each of which has a transaction.
        if table.leases_by_user.get(user).is_some_and(|&leases| leases >= self.config.user_transactions_max) {
            return Err(Error::unavailable(format!("{user} has too many files open for writing")));
        }
        let row = LeaseRow { holder: claim.client, user: user.clone(), since: draft.position() };
        draft.set(file_leases_key().with(inode), &row);
        table.add(inode, row);
        drop(table);
        self.charge_ledger(session, 1);
        lease(draft.position())
    }

    /// Call this in the sequencer, once the commit that makes the file is in the draft.
    pub(crate) fn lease_to_maker(&self, draft: &mut Draft, file: InodeId, session: &Session) {
        let (mut table, holder, user) = (self.file_leases.0.lock(), session.holder(), session.user.name.clone());
        if table.leases_by_user.get(&user).is_none_or(|&leases| leases < self.config.user_transactions_max) {
            let row = LeaseRow { holder, user, since: FileLease::of_maker(file, holder.client).since };
            draft.set(file_leases_key().with(file), &row);
            table.add(file, row);
            drop(table);
            self.charge_ledger(session, 1);
        }
    }

    fn describe_holder(&self, file: InodeId) -> String {
        let table = self.file_leases.0.lock();
        let lease = table.files.get(&file).and_then(|file| file.lease.as_ref());
        let Some((holder, user)) = lease.map(|it| (it.row.holder, it.row.user.clone())) else {
            return "another client".to_owned();
        };
        drop(table);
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
        let standings = kept.into_iter().map(|lease| self.file_leases.0.lock().tend(lease, opener)).collect();
        returned.retain(|&lease| self.file_leases.0.lock().find(lease, opener).is_some());
        if returned.is_empty() {
            self.leadership.confirm().await?;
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

    /// An orphan that nobody wants is kept for long, so that a mount that was only paused has lost nothing.
    pub(crate) async fn break_overdue_leases(self: &Arc<Self>, round: Duration) {
        if self.file_leases.0.lock().files.is_empty() {
            return;
        }
        let mut live: BTreeMap<SessionId, Vec<Bearer>> = BTreeMap::new();
        for Holder { client, opener } in self.sessions.all().iter().map(|session| session.holder()) {
            live.entry(client).or_default().push(opener);
        }
        let mut overdue = Vec::new();
        for (&inode, file) in &mut self.file_leases.0.lock().files {
            let is_wanted = file.is_wanted();
            let Some(Lease { row: LeaseRow { holder, since, .. }, recalled, orphaned }) = &mut file.lease else {
                continue;
            };
            let is_live = live.get(&holder.client).is_some_and(|openers| openers.contains(&holder.opener));
            *orphaned = if is_live { Duration::ZERO } else { *orphaned + round };
            *recalled = recalled.map(|time| time + round);
            let has_failed = !is_live || *recalled > Some(self.config.lease);
            if (is_wanted && has_failed) || *orphaned > self.config.outcome_retention {
                overdue.push((FileLease { inode, client: holder.client, since: *since }, holder.opener));
            }
        }
        join_all(overdue.into_iter().map(|(lease, opener)| {
            tracing::info!(client = %lease.client, "the lease on an open file is broken");
            self.change(move |this, draft| this.file_leases.end(draft, lease, opener))
        }))
        .await;
    }
}
