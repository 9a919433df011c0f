//! Leases on files, for mounts whose programs write them in place. They only spare those programs a refusal: each commit of
//! a mount names the version that it replaces.
//!
//! While a client holds one, no other's commit changes that file's bytes. Such a commit waits outside the sequencer, which
//! *recalls* the lease, and so does a client that wants the lease itself. A file has one holder, whose mount's commits never
//! wait, and leases are given in the order of [claims](Claim). So nobody starves, and no two wait for each other here.
//!
//! That is waiting for a client, so it is bounded. Only one who may write a file can take its lease, and that is broken if
//! somebody waits while its holder has no session, or has not tended it for as long as a session lasts. A long poll tells
//! the holder of a recall, and it then asks how the lease stands, so no answer rests on the clock.
//!
//! Each lease is a row, so that a successor honours it. The table here mirrors those, and changes with them in the sequencer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::coordinator::{FileLease, Standing};
use pactfs_types::file_pins::PIN_PAGE_MAX;
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, InodeId, Position, SessionId, User};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use crate::config::Config;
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
    /// By place, and then by number.
    claims: BTreeMap<(u64, u64), Option<Holder>>,
    changed: watch::Sender<()>,
}

impl File {
    fn is_leased_to_another(&self, client: Option<Holder>) -> bool {
        self.lease.as_ref().is_some_and(|lease| Some(lease.row.holder) != client)
    }

    fn is_wanted(&self) -> bool {
        self.claims.values().any(|&claimant| self.is_leased_to_another(claimant))
    }

    /// Whether this claim need wait no longer to take the lease, or to find that its client has it.
    fn is_next(&self, claim: &Claim) -> bool {
        match &self.lease {
            Some(lease) => Some(lease.row.holder) == claim.client,
            None => self.claims.keys().next() == Some(&claim.rank()),
        }
    }
}

#[derive(Default)]
struct Table {
    files: BTreeMap<InodeId, File>,
    /// Without the orphans, or a crash would keep its user from writing.
    leases_by_user: BTreeMap<String, usize>,
    claims_made: u64,
    /// By client, the files whose leases have been recalled and not tended since.
    untold: BTreeSet<(SessionId, InodeId)>,
    /// By client, for as long as it has a long poll.
    polls: BTreeMap<SessionId, Weak<Notify>>,
}

impl Table {
    /// Every change to a file goes through here.
    fn change(&mut self, inode: InodeId, change: impl FnOnce(&mut File)) {
        let file = self.files.entry(inode).or_default();
        change(file);
        file.changed.send_replace(());
        let is_wanted = file.is_wanted();
        match &mut file.lease {
            Some(lease) if is_wanted && lease.recalled.is_none() => {
                lease.recalled = Some(Duration::ZERO);
                let client = lease.row.holder.client;
                self.untold.insert((client, inode));
                self.polls.get(&client).and_then(Weak::upgrade).inspect(|poll| poll.notify_waiters());
            }
            None if file.claims.is_empty() => _ = self.files.remove(&inode),
            _ => {}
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
        self.untold.remove(&(lease.client, lease.inode));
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
    /// The number of the first claim of this wait, which may span several requests.
    pub place: u64,
    number: u64,
    /// `None` for a commit that is no mount's. A batch script's commands share a client with its mount, and must wait for that too.
    client: Option<Holder>,
    files: Vec<InodeId>,
}

impl Claim {
    fn rank(&self) -> (u64, u64) {
        (self.place, self.number)
    }

    /// An earlier claim may take one of them again, so a commit must still look in the sequencer.
    pub async fn files_are_free(&self) {
        for &inode in &self.files {
            self.wait_for(inode, |file| !file.is_leased_to_another(self.client)).await;
        }
    }

    /// The first of its files that it waits for.
    pub fn awaited_file(&self) -> Option<InodeId> {
        let table = self.leases.0.lock();
        self.files.iter().copied().find(|inode| table.files[inode].is_leased_to_another(self.client))
    }

    /// Gives up its place at all other files.
    pub fn keep_only(&mut self, kept: InodeId) {
        let files = self.files.extract_if(.., |inode| *inode != kept).collect();
        drop(Self { leases: self.leases.clone(), files, ..*self });
    }

    /// For a claim on one file: until it can take the lease, or its client has that.
    pub async fn is_next(&self) {
        self.wait_for(self.files[0], |file| file.is_next(self)).await;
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
        self.files.iter().for_each(|&inode| table.change(inode, |file| _ = file.claims.remove(&self.rank())));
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
    pub fn claim_for(self: &Arc<Self>, edited: Vec<InodeId>, client: Option<Holder>) -> Option<Claim> {
        let table = self.0.lock();
        let is_leased = |inode| table.files.get(&inode).is_some_and(|file| file.is_leased_to_another(client));
        let must_wait = edited.iter().copied().any(is_leased);
        drop(table);
        must_wait.then(|| self.claim(edited, client, None))
    }

    /// A `place` that a predecessor has given may lie beyond all of ours.
    pub fn claim(
        self: &Arc<Self>,
        files: impl IntoIterator<Item = InodeId>,
        client: Option<Holder>,
        place: Option<u64>,
    ) -> Claim {
        let (files, mut table) = (Vec::from_iter(files), self.0.lock());
        table.claims_made += 1;
        let number = table.claims_made;
        let place = place.map_or(number, |place| place.min(number));
        files.iter().for_each(|&inode| table.change(inode, |file| _ = file.claims.insert((place, number), client)));
        Claim { leases: self.clone(), place, number, client, files }
    }

    /// `None` unless it is the claim's turn. Also tells whether the lease is new. A user may have `leases_max`.
    pub fn give(
        &self,
        draft: &mut Draft,
        claim: &Claim,
        user: &User,
        leases_max: usize,
    ) -> Result<Option<(FileLease, bool)>, Error> {
        let (mut table, inode, name) = (self.0.lock(), claim.files[0], &user.name);
        let holder = claim.client.ok_or_else(|| Error::invalid("a commit takes no lease"))?;
        let lease = |since| FileLease { inode, client: holder.client, since };
        match &table.files[&inode] {
            file if !file.is_next(claim) => return Ok(None),
            File { lease: Some(own), .. } => return Ok(Some((lease(own.row.since), false))),
            File { lease: None, .. } => {}
        }
        // One user's claims may have waited for each other for hours.
        if draft.view().bars_writer(inode, user) {
            return Err(Error::denied(format!("{name} may no longer write this file")));
        }
        if table.leases_by_user.get(name).is_some_and(|&leases| leases >= leases_max) {
            return Err(Error::unavailable(format!("{name} has too many files open for writing")));
        }
        let row = LeaseRow { holder, user: name.clone(), since: draft.position() };
        draft.set(file_leases_key().with(inode), &row);
        table.add(inode, row);
        Ok(Some((lease(draft.position()), true)))
    }

    /// Returns whether it has, which it does not if the user has `leases_max`.
    pub fn give_to_maker(&self, draft: &mut Draft, file: InodeId, session: &Session, leases_max: usize) -> bool {
        let (mut table, holder, user) = (self.0.lock(), session.holder(), session.user.name.clone());
        let has_room = table.leases_by_user.get(&user).is_none_or(|&leases| leases < leases_max);
        if has_room {
            let row = LeaseRow { holder, user, since: FileLease::of_maker(file, holder.client).since };
            draft.set(file_leases_key().with(file), &row);
            table.add(file, row);
        }
        has_room
    }

    /// With the name of its user.
    pub fn holder(&self, file: InodeId) -> Option<(Holder, String)> {
        self.0.lock().files.get(&file)?.lease.as_ref().map(|it| (it.row.holder, it.row.user.clone()))
    }

    pub fn held_since(&self, file: InodeId) -> Option<Position> {
        self.0.lock().files.get(&file)?.lease.as_ref().map(|it| it.row.since)
    }

    pub fn tend(&self, lease: FileLease, opener: Bearer) -> Standing {
        self.0.lock().tend(lease, opener)
    }

    /// Waits until some of this holder's leases have been recalled and not tended since, and gives a page of their files.
    pub async fn recalled(&self, holder: Holder) -> Vec<InodeId> {
        let poll = {
            let mut table = self.0.lock();
            let known = table.polls.entry(holder.client).or_default();
            let poll = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&poll);
            poll
        };
        loop {
            let news = poll.notified();
            {
                let table = self.0.lock();
                let untold = table.untold.range((holder.client, InodeId::default())..);
                let files = untold.take_while(|(client, _)| *client == holder.client).map(|&(_, file)| file);
                let own = files.filter(|file| !table.files[file].is_leased_to_another(Some(holder)));
                let page = Vec::from_iter(own.take(PIN_PAGE_MAX));
                if !page.is_empty() {
                    return page;
                }
            }
            news.await;
        }
    }

    pub fn forget_ended_polls(&self) {
        self.0.lock().polls.retain(|_, poll| poll.strong_count() > 0);
    }

    pub fn stands(&self, lease: FileLease, opener: Bearer) -> bool {
        self.0.lock().find(lease, opener).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().files.is_empty()
    }

    /// Counts a round of upkeep, and gives the leases to break. An orphan that nobody wants is kept for long, so that a
    /// mount that was only paused has lost nothing. But a user may have no more orphans than leases.
    pub fn age(
        &self,
        round: Duration,
        has_session: impl Fn(&Holder) -> bool,
        config: &Config,
    ) -> Vec<(FileLease, Bearer)> {
        let (mut overdue, mut orphans_by_user) = (Vec::new(), BTreeMap::<&str, usize>::new());
        let Table { files, leases_by_user, .. } = &mut *self.0.lock();
        for (&inode, file) in files {
            let is_wanted = file.is_wanted();
            let Some(Lease { row: LeaseRow { holder, since, user }, recalled, orphaned }) = &mut file.lease else {
                continue;
            };
            let is_live = has_session(holder);
            if is_live != orphaned.is_zero() {
                let leases = leases_by_user.get_mut(user).expect("it was counted when it was added");
                *leases = if is_live { *leases + 1 } else { *leases - 1 };
            }
            *orphaned = if is_live { Duration::ZERO } else { *orphaned + round };
            *recalled = recalled.map(|time| time + round);
            let is_one_too_many = !is_live && {
                let orphans = orphans_by_user.entry(user).or_default();
                *orphans += 1;
                *orphans > config.user_transactions_max
            };
            let has_failed = !is_live || *recalled > Some(config.lease);
            if (is_wanted && has_failed) || is_one_too_many || *orphaned > config.outcome_retention {
                overdue.push((FileLease { inode, client: holder.client, since: *since }, holder.opener));
            }
        }
        overdue
    }

    pub fn end(&self, draft: &mut Draft, lease: FileLease, opener: Bearer) {
        let mut table = self.0.lock();
        let Some(found) = table.find(lease, opener) else { return };
        let (user, is_counted) = (found.row.user.clone(), found.orphaned.is_zero());
        draft.remove(file_leases_key().with(lease.inode));
        table.leases_by_user.entry(user).and_modify(|leases| *leases -= usize::from(is_counted));
        table.untold.remove(&(lease.client, lease.inode));
        table.change(lease.inode, |file| file.lease = None);
    }
}
