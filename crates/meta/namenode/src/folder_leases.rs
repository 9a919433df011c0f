//! The coordinator's table of [read leases on folders](pactfs_types::folder_leases).
//!
//! A lease stands for a set of rows that have not changed since some position. The sequencer checks that when it makes the
//! lease, and from then on lets no commit write one of them until the lease has gone. So a further machine that has listed the
//! same rows joins the lease without the sequencer's help.
//!
//! A commit that meets a lease is taken back, and gets a [`Recall`]. It waits outside the sequencer for the holders whose terms
//! run. Any other holder costs it nothing, and hears of the recall with its next renewal.
//!
//! No lease is stored. One row says whether any term may be running. If it does, a successor lets no file change for one term.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Instant};
use pactfs_namespace::{Draft, ReadView, RowHash};
use pactfs_types::folder_leases::{HolderId, LeaseId, Response, TERM_AT_COORDINATOR};
use pactfs_types::ticket::Bearer;
use pactfs_types::{InodeId, Position};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;

use crate::kept_listings::KeptListings;
use crate::txn_table::folder_leases_key;

/// The most covered rows and holdings together, each of which takes about 60 bytes. A full table gives no more leases.
const WEIGHT_MAX: usize = 4 << 20;
/// A client starts afresh long before its leases cover so many rows. One that does not is made to.
const HOLDER_ROWS_MAX: usize = 1 << 20;
/// So is one that has left so many recalls unacknowledged.
const HOLDER_RECALLS_MAX: usize = 1 << 16;
const HOLDERS_MAX: usize = 1 << 16;
/// A holder that has been idle for this long is forgotten, and must list its folders again.
const IDLE_TIME_MAX: Duration = Duration::from_secs(900);
/// The row that makes a successor wait is removed once no term has run for this long. The same goes for idle holders while
/// the table is short of room.
const CALM_TIME: Duration = Duration::from_secs(2);
/// A folder that has changed once, as by a script's new log, need only be quiet for this fraction of the usual time.
const LULLS_PER_QUIET_TIME: u32 = 16;
/// If that has cost a recall it must be quiet for the whole time, until it has not been found busy for so many of those.
const RESTLESS_QUIET_TIMES: u32 = 8;

/// Every lease also covers the rights with which it was taken.
#[derive(Hash)]
pub(crate) enum Rights<'a> {
    OfUser(&'a str),
    OfAll,
}

impl Rights<'_> {
    pub fn hash(self) -> RowHash {
        RowHash::of(self)
    }
}

pub(crate) struct FolderLeases {
    host: Host,
    pub listings: KeptListings,
    table: Mutex<Table>,
    /// Told when a lease that was recalled has gone.
    released: Notify,
}

#[derive(Default)]
struct Table {
    leases: FxHashMap<LeaseId, Lease>,
    /// Those that have not been recalled.
    standing: FxHashMap<Arc<[RowHash]>, LeaseId>,
    covers: BTreeSet<(RowHash, LeaseId)>,
    /// How many leases cover each row. A commit seldom needs more than to miss here.
    cover_counts: FxHashMap<RowHash, u32>,
    /// How many waiting commits will write each row. No new lease may cover it.
    claims: FxHashMap<RowHash, u32>,
    holders: BTreeMap<HolderId, Holder>,
    holdings: usize,
    leases_made: u64,
    /// For how long a folder or a file must usually have been unchanged to be leased.
    quiet_time: Duration,
    /// When each folder was last found busy, if an early lease on it has been recalled.
    restless: FxHashMap<InodeId, Instant>,
    /// The batch that wrote the row by which a successor knows to wait, while there is one.
    announced_at: Option<Position>,
    /// When the terms that earlier coordinators gave are over, until that has been seen to pass.
    inherited_until: Option<Instant>,
    /// When the last term ends, whoever gave it.
    last_term_ends: Instant,
}

struct Lease {
    /// In order.
    rows: Arc<[RowHash]>,
    /// Every snapshot from here on has the same rows.
    since: Position,
    folder: InodeId,
    /// When the folder will have been quiet for the usual time.
    quiet_at: Instant,
    holders: FxHashSet<HolderId>,
    /// Once it is recalled: when the terms that were running then are over. Any later term begins with news of the recall.
    recalled_until: Option<Instant>,
}

struct Holder {
    key: Bearer,
    term_ends: Instant,
    leases: FxHashSet<LeaseId>,
    rows: usize,
    /// Those that it has yet to acknowledge, and how many came before them.
    recalls: VecDeque<LeaseId>,
    heard: u64,
    news: Arc<Notify>,
}

/// A commit's wait for the leases on what it writes. While it lasts, those rows are not leased again.
pub(crate) struct Recall {
    leases: Arc<FolderLeases>,
    rows: Vec<RowHash>,
    awaited: Vec<LeaseId>,
    inherited_until: Option<Instant>,
}

/// Why a renewal has given no term.
pub(crate) struct NotAnnounced;

impl FolderLeases {
    /// Call it once this reign has begun, when no earlier one can give another term.
    pub fn inherit(host: &Host, view: ReadView, quiet_time: Duration) -> Arc<Self> {
        let announced_at = view.row(&folder_leases_key()).map(|_| Position(0));
        let inherited_until = announced_at.map(|_| host.now() + TERM_AT_COORDINATOR);
        let last_term_ends = inherited_until.unwrap_or_default();
        let table = Table { announced_at, inherited_until, last_term_ends, quiet_time, ..Table::default() };
        let (listings, released) = Default::default();
        Arc::new(Self { host: host.clone(), listings, table: table.into(), released })
    }

    /// Whether a lease on a folder that has been unchanged for this long is likely to last.
    pub fn is_worth_leasing(&self, folder: InodeId, unchanged_for: Duration) -> bool {
        let table = &mut *self.table.lock();
        match table.restless.get_mut(&folder) {
            _ if unchanged_for >= table.quiet_time => true,
            Some(found_busy_at) => {
                *found_busy_at = self.host.now();
                false
            }
            None => unchanged_for >= table.quiet_time / LULLS_PER_QUIET_TIME,
        }
    }

    /// If not, a commit need not say what it writes. Call it in the sequencer.
    pub fn may_be_out(&self) -> bool {
        let table = self.table.lock();
        !table.leases.is_empty() || table.inherited_until.is_some()
    }

    /// Recalls the leases that cover these rows. Gives nothing if they may be written at once. Call it in the sequencer.
    pub fn recall(self: &Arc<Self>, rows: Vec<RowHash>) -> Option<Recall> {
        let table = &mut *self.table.lock();
        table.inherited_until.take_if(|until| *until <= self.host.now());
        let covered = rows.iter().filter(|row| table.cover_counts.contains_key(row));
        let met = covered.flat_map(|&row| table.covers.range((row, LeaseId(0))..=(row, LeaseId(u64::MAX))));
        let met = BTreeSet::from_iter(met.map(|&(_, lease)| lease));
        let awaited = Vec::from_iter(met.into_iter().filter(|&lease| table.recall(lease, self.host.now())));
        let inherited_until = table.inherited_until.filter(|_| !rows.is_empty());
        if awaited.is_empty() && inherited_until.is_none() {
            return None;
        }
        rows.iter().for_each(|&row| *table.claims.entry(row).or_default() += 1);
        Some(Recall { leases: self.clone(), rows, awaited, inherited_until })
    }

    /// Adds `holder` to a lease on these very rows, if one has stood since `snapshot`. `rows` are in order.
    pub fn join(&self, holder: HolderId, rows: &[RowHash], snapshot: Position) -> Option<LeaseId> {
        let table = &mut *self.table.lock();
        let lease = table.standing.get(rows).copied().filter(|lease| table.leases[lease].since <= snapshot)?;
        table.has_room_for(holder, 1).then(|| table.hold(holder, lease))
    }

    /// Adds `holder` to this very lease. Returns false if that no longer stands.
    pub fn join_if_standing(&self, holder: HolderId, id: LeaseId) -> bool {
        let table = &mut *self.table.lock();
        let joins =
            table.leases.get(&id).is_some_and(|it| it.recalled_until.is_none()) && table.has_room_for(holder, 1);
        joins.then(|| table.hold(holder, id)).is_some()
    }

    /// As `join`, but makes the lease if need be. The caller has just found the rows unchanged in `draft`.
    pub fn grant(
        &self,
        draft: &Draft,
        holder: HolderId,
        (folder, unchanged_for): (InodeId, Duration),
        rows: Arc<[RowHash]>,
    ) -> Option<LeaseId> {
        let table = &mut *self.table.lock();
        if !table.has_room_for(holder, rows.len()) || rows.iter().any(|row| table.claims.contains_key(row)) {
            return None;
        }
        let lease = table.standing.get(&rows).copied().unwrap_or_else(|| {
            // An empty batch may never be sent, and so never be part of a snapshot.
            let since = Position(draft.position().0 - u64::from(draft.is_empty()));
            let (holders, quiet_at) =
                (FxHashSet::default(), self.host.now() + table.quiet_time.saturating_sub(unchanged_for));
            table.add_lease(Lease { rows, since, folder, quiet_at, holders, recalled_until: None })
        });
        Some(table.hold(holder, lease))
    }

    pub fn enrol(&self, key: Bearer) -> Option<HolderId> {
        let (table, id) = (&mut *self.table.lock(), HolderId(self.host.random()));
        if table.holders.len() >= HOLDERS_MAX || table.holders.contains_key(&id) {
            return None;
        }
        let (leases, recalls, news) = Default::default();
        table.holders.insert(id, Holder { key, term_ends: self.host.now(), leases, rows: 0, recalls, heard: 0, news });
        Some(id)
    }

    /// False too for one that must start afresh, because it has too many leases or recalls.
    pub fn knows(&self, holder: HolderId, key: Bearer) -> bool {
        let is_within_bounds = |it: &Holder| it.rows <= HOLDER_ROWS_MAX && it.recalls.len() <= HOLDER_RECALLS_MAX;
        self.table.lock().holders.get(&holder).is_some_and(|it| it.key == key && is_within_bounds(it))
    }

    /// Begins another term. The caller must then confirm the reign, before it answers with [`Self::recalls_of`].
    pub fn renew(&self, holder: HolderId, decided: Position) -> Result<(), NotAnnounced> {
        let table = &mut *self.table.lock();
        table.announced_at.filter(|&at| at <= decided).ok_or(NotAnnounced)?;
        table.last_term_ends = self.host.now() + TERM_AT_COORDINATOR;
        table.holders.get_mut(&holder).into_iter().for_each(|it| it.term_ends = table.last_term_ends);
        Ok(())
    }

    /// Writes the row by which a successor knows to wait.
    pub fn announce(&self, draft: &mut Draft) {
        let table = &mut *self.table.lock();
        table.last_term_ends = table.last_term_ends.max(self.host.now());
        table.announced_at.get_or_insert_with(|| {
            draft.set(folder_leases_key(), &());
            draft.position()
        });
    }

    pub fn is_announced_needlessly(&self) -> bool {
        self.table.lock().is_announced_needlessly(self.host.now())
    }

    pub fn withdraw_announcement(&self, draft: &mut Draft) {
        let table = &mut *self.table.lock();
        if table.is_announced_needlessly(self.host.now()) {
            (table.announced_at, table.inherited_until) = (None, None);
            draft.remove(folder_leases_key());
        }
    }

    /// The holder has applied so many of its recalls.
    pub fn acknowledge(&self, holder: HolderId, heard: u64) {
        let table = &mut *self.table.lock();
        let Some(known) = table.holders.get_mut(&holder) else { return };
        let count = (heard.saturating_sub(known.heard)).min(known.recalls.len() as u64);
        known.heard += count;
        for lease in Vec::from_iter(known.recalls.drain(..count as usize)) {
            if table.release(holder, lease) {
                self.released.notify_waiters();
            }
        }
    }

    pub fn recalls_of(&self, holder: HolderId) -> Response {
        match self.table.lock().holders.get(&holder) {
            Some(it) => Response::Recalls { holder, after: it.heard, leases: it.recalls.iter().copied().collect() },
            None => Response::Ended,
        }
    }

    /// Resolves once `holder` has a recall to hear of.
    pub async fn await_recall(&self, holder: HolderId) {
        let Some(news) = self.table.lock().holders.get(&holder).map(|it| it.news.clone()) else { return };
        let told = news.notified();
        if self.table.lock().holders.get(&holder).is_some_and(|it| it.recalls.is_empty()) {
            told.await;
        }
    }

    /// The holder has said that it uses no lease any more.
    pub fn leave(&self, holder: HolderId, key: Bearer) {
        let table = &mut *self.table.lock();
        if table.holders.get(&holder).is_some_and(|it| it.key == key) {
            table.remove_holder(holder);
            self.released.notify_waiters();
        }
    }

    pub fn forget_idle_holders(&self) {
        let (now, mut table) = (self.host.now(), self.table.lock());
        let restless_time = table.quiet_time.saturating_mul(RESTLESS_QUIET_TIMES).min(IDLE_TIME_MAX);
        table.restless.retain(|_, found_busy_at| now - *found_busy_at < restless_time);
        let is_short = table.weight() > WEIGHT_MAX / 4 * 3 || table.holders.len() > HOLDERS_MAX / 4 * 3;
        let idle_max = if is_short { CALM_TIME } else { IDLE_TIME_MAX };
        let is_idle = |holder: &Holder| now - holder.term_ends > idle_max;
        for id in Vec::from_iter(table.holders.iter().filter(|(_, it)| is_idle(it)).map(|(&id, _)| id)) {
            if table.holders.get(&id).is_some_and(is_idle) {
                table.remove_holder(id);
            }
            // Commits wait for this lock.
            parking_lot::MutexGuard::bump(&mut table);
        }
    }
}

impl Table {
    fn weight(&self) -> usize {
        self.covers.len() + self.holdings
    }

    fn has_room_for(&self, holder: HolderId, weight: usize) -> bool {
        self.holders.contains_key(&holder) && self.weight() + weight <= WEIGHT_MAX
    }

    fn is_announced_needlessly(&self, now: Instant) -> bool {
        self.announced_at.is_some() && now > self.last_term_ends + CALM_TIME
    }

    fn add_lease(&mut self, lease: Lease) -> LeaseId {
        self.leases_made += 1;
        let id = LeaseId(self.leases_made);
        for &row in lease.rows.iter() {
            self.covers.insert((row, id));
            *self.cover_counts.entry(row).or_default() += 1;
        }
        self.standing.insert(lease.rows.clone(), id);
        self.leases.insert(id, lease);
        id
    }

    fn hold(&mut self, holder: HolderId, id: LeaseId) -> LeaseId {
        let (lease, known) = (self.leases.get_mut(&id), self.holders.get_mut(&holder));
        let (lease, known) = lease.zip(known).expect("the caller has just found both");
        if lease.holders.insert(holder) {
            known.leases.insert(id);
            known.rows += lease.rows.len();
            self.holdings += 1;
        }
        id
    }

    /// Tells the lease's holders, unless that has been done. Returns whether any of them may still use it.
    fn recall(&mut self, id: LeaseId, now: Instant) -> bool {
        let lease = self.leases.get_mut(&id).expect("it covers a row");
        let is_new = lease.recalled_until.is_none();
        if is_new {
            self.standing.remove(&lease.rows);
            if now < lease.quiet_at {
                self.restless.insert(lease.folder, now);
            }
            for holder in &lease.holders {
                let holder = self.holders.get_mut(holder).expect("it holds a lease");
                holder.recalls.push_back(id);
                holder.news.notify_waiters();
                lease.recalled_until = lease.recalled_until.max(Some(holder.term_ends));
            }
        }
        let is_over = lease.recalled_until <= Some(now);
        let is_done = |holder: &HolderId| is_over || self.holders[holder].term_ends <= now;
        for holder in Vec::from_iter(lease.holders.iter().copied().filter(is_done)) {
            self.release(holder, id);
        }
        self.leases.contains_key(&id)
    }

    /// Returns whether that was the lease's last holder.
    fn release(&mut self, holder: HolderId, id: LeaseId) -> bool {
        let Some(lease) = self.leases.get_mut(&id) else { return false };
        if lease.holders.remove(&holder) {
            self.holdings -= 1;
            let known = self.holders.get_mut(&holder).expect("it held a lease");
            known.leases.remove(&id);
            known.rows -= lease.rows.len();
        }
        if !lease.holders.is_empty() {
            return false;
        }
        let Lease { rows, recalled_until, .. } = self.leases.remove(&id).expect("just found");
        if recalled_until.is_none() {
            self.standing.remove(&rows);
        }
        for &row in rows.iter() {
            self.covers.remove(&(row, id));
            count_down(&mut self.cover_counts, row);
        }
        true
    }

    fn remove_holder(&mut self, holder: HolderId) {
        for lease in Vec::from_iter(self.holders[&holder].leases.iter().copied()) {
            self.release(holder, lease);
        }
        self.holders.remove(&holder).into_iter().for_each(|it| it.news.notify_waiters());
    }
}

impl Recall {
    /// Resolves once nobody answers from what the commit will change.
    pub async fn complete(&self) {
        let FolderLeases { host, table, released, .. } = &*self.leases;
        if let Some(until) = self.inherited_until {
            host.sleep_until(until).await;
        }
        for lease in &self.awaited {
            loop {
                let told = released.notified();
                let Some(until) = table.lock().leases.get(lease).and_then(|it| it.recalled_until) else { break };
                if until <= host.now() || host.timeout(until - host.now(), told).await.is_err() {
                    break;
                }
            }
        }
    }
}

impl Drop for Recall {
    fn drop(&mut self) {
        let claims = &mut self.leases.table.lock().claims;
        self.rows.iter().for_each(|&row| count_down(claims, row));
    }
}

fn count_down(counts: &mut FxHashMap<RowHash, u32>, row: RowHash) {
    let count = counts.get_mut(&row).expect("it was counted");
    *count -= 1;
    if *count == 0 {
        counts.remove(&row);
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::{Identity, Role};

    use super::*;

    #[tokio::test]
    async fn a_holder_that_acknowledges_no_recalls_is_made_to_start_afresh() {
        let (table, listings, released) = Default::default();
        let leases = FolderLeases { host: Host::current(), table, listings, released };
        let key = Bearer::of(&Identity::new(Role::User, "ann"));
        let (holder, now) = (leases.enrol(key).unwrap(), leases.host.now());
        let recalled = (0..1 << 17).take_while(|_| leases.knows(holder, key)).inspect(|nth| {
            let (rows, since, folder, holders) =
                ([RowHash::of(nth)].into(), Position(0), Default::default(), Default::default());
            let table = &mut *leases.table.lock();
            let lease = table.add_lease(Lease { rows, since, folder, quiet_at: now, holders, recalled_until: None });
            table.hold(holder, lease);
            table.recall(lease, now);
        });
        assert_eq!(recalled.count(), (1 << 16) + 1);
    }
}
