//! Advisory locks, which mounts take for `flock` and `fcntl`.
//!
//! A session has a list of locks on a file, which it replaces as a whole. Locks end with their session, or its script's run. A mount commits a locked file's writes in that same session, so
//! a holder that has lost its locks can commit nothing more.
//!
//! A mount that is refused can wait in the file's queue, and asks again when its turn has come. It gives way only to earlier waiters
//! that could have their locks now, so the queue causes no deadlock. That is only in memory, and nothing but fairness rests on it.
//!
//! From format 2 each list is a row, so that a successor honours it. The table here changes with those in the sequencer.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::open_files::{Lock, SetLocks};
use pactfs_types::{Error, Format, InodeId, SessionId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::sessions::{Session, Sessions};
use crate::txn_table::file_locks_key;

/// The bound for all files together.
const USER_LOCKS_MAX: usize = 1 << 16;
/// The most lists that one round of upkeep removes.
const SWEPT_MAX: usize = 4096;
/// How long one request waits in a queue.
pub(crate) const POLL_TIME: Duration = Duration::from_secs(1);
/// How long after its last request began a waiter keeps its place.
const PLACE_TIME: Duration = Duration::from_secs(2);
/// Later ones get no place.
const WAITERS_MAX: usize = 4096;

struct Waiter {
    session: SessionId,
    lock: Lock,
    silent_for: Duration,
}

#[derive(Default)]
struct Queue {
    waiters: Vec<Waiter>,
    changed: watch::Sender<()>,
}

#[derive(Default, Serialize, Deserialize)]
struct LockRow {
    user: String,
    number: u64,
    locks: Vec<Lock>,
}

struct LockList {
    row: LockRow,
    /// An empty one has no row. It is kept for a while, so that a late copy of a request takes no lock again.
    empty_for: Duration,
}

#[derive(Default)]
struct Table {
    files: BTreeMap<InodeId, BTreeMap<SessionId, LockList>>,
    locks_by_user: BTreeMap<String, usize>,
    queues: BTreeMap<InodeId, Queue>,
}

impl Table {
    fn is_free(&self, file: InodeId, session: SessionId, lock: &Lock) -> bool {
        let others = self.files.get(&file).into_iter().flatten().filter(|(id, _)| **id != session);
        !others.flat_map(|(_, list)| &list.row.locks).any(|theirs| theirs.excludes(lock))
    }

    /// The lock of an earlier waiter that could have it now, and that excludes this one.
    fn waiter_before(&self, file: InodeId, session: SessionId, lock: &Lock) -> Option<&Lock> {
        let earlier = self.queues.get(&file)?.waiters.iter().take_while(|it| it.session != session);
        earlier
            .filter(|it| it.lock.excludes(lock))
            .find(|it| self.is_free(file, it.session, &it.lock))
            .map(|it| &it.lock)
    }

    /// Returns whether the list that it replaces had a lock.
    fn set(&mut self, file: InodeId, session: SessionId, row: Option<LockRow>) -> bool {
        self.queues.get(&file).inspect(|queue| queue.changed.send_replace(()));
        let lists = self.files.entry(file).or_default();
        let old = lists.remove(&session).map(|list| list.row).unwrap_or_default();
        self.locks_by_user.entry(old.user).and_modify(|locks| *locks -= old.locks.len());
        match row {
            Some(row) => {
                *self.locks_by_user.entry(row.user.clone()).or_default() += row.locks.len();
                lists.insert(session, LockList { row, empty_for: Duration::ZERO });
            }
            None if lists.is_empty() => _ = self.files.remove(&file),
            None => {}
        }
        !old.locks.is_empty()
    }
}

pub(crate) struct FileLocks(Mutex<Table>);

impl FileLocks {
    pub fn inherit(view: ReadView) -> Self {
        let mut table = Table::default();
        for (key, row) in view.scan(file_locks_key().all()) {
            let (file, session) = key.parts().skip::<u8>().take();
            table.set(file, session, Some(row));
        }
        Self(table.into())
    }

    /// Gives a lock of a live session that is in the way, or else how many the session has gained.
    pub fn replace(
        &self,
        draft: &mut Draft,
        sessions: &Sessions,
        session: &Session,
        file: InodeId,
        SetLocks { number, locks, is_test, waits, .. }: SetLocks,
    ) -> Result<Result<usize, Lock>, Error> {
        let (mut table, user) = (self.0.lock(), session.user.name.clone());
        let lists = || table.files.get(&file).into_iter().flatten();
        let own = lists().find(|(id, _)| **id == session.id).map(|(_, list)| &list.row);
        if own.is_some_and(|own| own.number >= number) && !is_test {
            return Ok(Ok(0));
        }
        let held = own.map_or(&[][..], |own| &own.locks);
        let new = Vec::from_iter(locks.iter().filter(|lock| !held.contains(lock)));
        let rivals = lists().filter(|(id, list)| {
            **id != session.id && !list.row.locks.is_empty() && binds(draft.view(), sessions, **id)
        });
        let mut theirs = rivals.flat_map(|(_, list)| &list.row.locks);
        let in_the_way = theirs.find(|theirs| new.iter().any(|ours| ours.excludes(theirs)));
        let before = || new.iter().filter(|_| waits).find_map(|ours| table.waiter_before(file, session.id, ours));
        let in_the_way = in_the_way.or_else(before).cloned();
        if in_the_way.is_some() || is_test {
            return Ok(in_the_way.map_or(Ok(0), Err));
        }
        let added = locks.len().saturating_sub(held.len());
        if added > 0 && table.locks_by_user.get(&user).is_some_and(|&locks| locks + added > USER_LOCKS_MAX) {
            return Err(Error::no_space(format!("{user} holds {USER_LOCKS_MAX} locks, which is the most")));
        }
        if let Some(queue) = table.queues.get_mut(&file) {
            let is_given = |wanted: &Lock| locks.iter().any(|it| it.covers(wanted));
            queue.waiters.retain(|it| it.session != session.id || !is_given(&it.lock));
        }
        let (key, row) = (file_locks_key().with((file, session.id)), LockRow { user, number, locks });
        match has_rows(draft) {
            true if row.locks.is_empty() => draft.remove(key),
            true => draft.set(key, &row),
            false => {}
        }
        table.set(file, session.id, Some(row));
        Ok(Ok(added))
    }

    /// Takes a place in the file's queue, or keeps that, and resolves when the lock is free for this session.
    pub async fn await_turn(&self, file: InodeId, session: SessionId, lock: Lock) {
        let mut changed = {
            let mut table = self.0.lock();
            let Queue { waiters, changed } = table.queues.entry(file).or_default();
            match waiters.iter().position(|it| it.session == session && it.lock == lock) {
                Some(place) => waiters[place].silent_for = Duration::ZERO,
                None if waiters.len() < WAITERS_MAX => {
                    waiters.push(Waiter { session, lock: lock.clone(), silent_for: Duration::ZERO })
                }
                None => {}
            }
            changed.subscribe()
        };
        let is_next = || {
            let table = self.0.lock();
            table.is_free(file, session, &lock) && table.waiter_before(file, session, &lock).is_none()
        };
        while !is_next() && changed.changed().await.is_ok() {}
    }

    pub fn is_locked_against(&self, file: InodeId, session: SessionId) -> bool {
        let table = self.0.lock();
        table.files.get(&file).into_iter().flatten().any(|(&id, list)| id != session && !list.row.locks.is_empty())
    }

    /// Counts a round of upkeep, and drops the lists that have been empty for `lease`. Gives those of sessions that have
    /// ended, which bind nobody any more.
    pub fn age(
        &self,
        round: Duration,
        lease: Duration,
        view: ReadView,
        sessions: &Sessions,
    ) -> Vec<(InodeId, SessionId)> {
        self.0.lock().queues.retain(|_, Queue { waiters, changed }| {
            waiters.iter_mut().for_each(|it| it.silent_for += round);
            if waiters.extract_if(.., |it| it.silent_for > PLACE_TIME).count() > 0 {
                changed.send_replace(());
            }
            !waiters.is_empty()
        });
        let mut ended = Vec::new();
        self.0.lock().files.retain(|&file, lists| {
            lists.retain(|&session, list| {
                if list.row.locks.is_empty() {
                    list.empty_for += round;
                } else if ended.len() < SWEPT_MAX && !binds(view, sessions, session) {
                    ended.push((file, session));
                }
                list.empty_for <= lease
            });
            !lists.is_empty()
        });
        ended
    }

    pub fn remove(&self, draft: &mut Draft, file: InodeId, session: SessionId) {
        if self.0.lock().set(file, session, None) && has_rows(draft) {
            draft.remove(file_locks_key().with((file, session)));
        }
    }
}

fn binds(view: ReadView, sessions: &Sessions, holder: SessionId) -> bool {
    sessions.get(holder).is_some_and(|session| !session.has_outlived_run(view))
}

fn has_rows(draft: &Draft) -> bool {
    draft.view().format_in_force() > Some(Format::FIRST)
}
