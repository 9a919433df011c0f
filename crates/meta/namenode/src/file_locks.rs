//! Advisory locks, which mounts take for `flock` and `fcntl`.
//!
//! A session has a list of locks on a file, which it replaces as a whole. Nobody waits here: a mount that is refused asks
//! again. Locks end with their session. A mount commits a locked file's writes in that same session, so a holder that has
//! lost its locks can commit nothing more.
//!
//! From format 2 each list is a row, so that a successor honours it. The table here changes with those in the sequencer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::coordinator::Refusal;
use pactfs_types::open_files::{Handle, LOCKS_MAX, Lock, SetLocks};
use pactfs_types::{Error, Format, Identity, InodeId, SessionId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::admission::Applicant;
use crate::coordinator::Coordinator;
use crate::sessions::Session;
use crate::txn_table::file_locks_key;

/// Of all files together.
const USER_LOCKS_MAX: usize = 1 << 16;
/// The most lists that one round of upkeep removes.
const SWEPT_MAX: usize = 4096;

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
}

impl Table {
    /// Returns whether the list that it replaces had a lock.
    fn set(&mut self, file: InodeId, session: SessionId, row: Option<LockRow>) -> bool {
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
}

impl Coordinator {
    /// Gives a lock that is in the way, if there is one.
    pub(crate) async fn set_locks(
        self: &Arc<Self>,
        peer: &Identity,
        applicant: Applicant<'_>,
        request: SetLocks,
    ) -> Result<Option<Lock>, Refusal> {
        let Some(session) = self.sessions.get_own(request.session, peer)? else {
            // Its end may still be on its way to the members.
            self.change_for(peer, |_, _| ()).await?;
            return Err(ended(request.session).into());
        };
        let Some((handle, _)) = Handle::verify(&request.handle, &self.config.key, &session.user.name) else {
            return Err(Error::denied("only a file that is open can be locked").into());
        };
        if request.locks.len() > LOCKS_MAX {
            return Err(Error::no_space(format!("a client may lock at most {LOCKS_MAX} ranges of one file")).into());
        }
        self.check_ledger_room(&session.user, request.locks.len())?;
        let _permit = self.commit_admission.admit(applicant, &session.user.name).await?;
        Ok(self
            .change_for(peer, move |this, draft| this.replace_locks(draft, &session, handle.inode, request))
            .await??)
    }

    fn replace_locks(
        &self,
        draft: &mut Draft,
        session: &Session,
        file: InodeId,
        SetLocks { number, locks, is_test, .. }: SetLocks,
    ) -> Result<Option<Lock>, Error> {
        self.sessions.get(session.id).ok_or_else(|| ended(session.id))?;
        let (mut table, user) = (self.file_locks.0.lock(), session.user.name.clone());
        let lists = || table.files.get(&file).into_iter().flatten();
        let own = lists().find(|(id, _)| **id == session.id).map(|(_, list)| &list.row);
        if own.is_some_and(|own| own.number >= number) && !is_test {
            return Ok(None);
        }
        let held = own.map_or(&[][..], |own| &own.locks);
        let new = Vec::from_iter(locks.iter().filter(|lock| !held.contains(lock)));
        let rivals = lists().filter(|(id, _)| **id != session.id && self.sessions.get(**id).is_some());
        let mut theirs = rivals.flat_map(|(_, list)| &list.row.locks);
        let in_the_way = theirs.find(|theirs| new.iter().any(|ours| ours.excludes(theirs))).cloned();
        if in_the_way.is_some() || is_test {
            return Ok(in_the_way);
        }
        let added = locks.len().saturating_sub(held.len());
        if added > 0 && table.locks_by_user.get(&user).is_some_and(|&locks| locks + added > USER_LOCKS_MAX) {
            return Err(Error::no_space(format!("{user} holds {USER_LOCKS_MAX} locks, which is the most")));
        }
        let (key, row) = (file_locks_key().with((file, session.id)), LockRow { user, number, locks });
        match draft.view().format_in_force() > Some(Format::FIRST) {
            true if row.locks.is_empty() => draft.remove(key),
            true => draft.set(key, &row),
            false => {}
        }
        table.set(file, session.id, Some(row));
        drop(table);
        self.charge_ledger(session, added);
        Ok(None)
    }

    pub(crate) fn is_locked_against(&self, file: InodeId, session: &Session) -> bool {
        let table = self.file_locks.0.lock();
        table.files.get(&file).into_iter().flatten().any(|(&id, list)| id != session.id && !list.row.locks.is_empty())
    }

    /// Removes the lists of sessions that have ended, which bind nobody any more, and those that have long been empty.
    pub(crate) async fn sweep_locks(self: &Arc<Self>, round: Duration) {
        let mut ended = Vec::new();
        self.file_locks.0.lock().files.retain(|&file, lists| {
            lists.retain(|&session, list| {
                if list.row.locks.is_empty() {
                    list.empty_for += round;
                } else if ended.len() < SWEPT_MAX && self.sessions.get(session).is_none() {
                    ended.push((file, session));
                }
                list.empty_for <= self.config.lease
            });
            !lists.is_empty()
        });
        if !ended.is_empty() {
            let sweeping = self.change(move |this, draft| {
                for (file, session) in ended {
                    let has_rows = draft.view().format_in_force() > Some(Format::FIRST);
                    if this.file_locks.0.lock().set(file, session, None) && has_rows {
                        draft.remove(file_locks_key().with((file, session)));
                    }
                }
            });
            _ = sweeping.await;
        }
    }
}

fn ended(session: SessionId) -> Error {
    Error::expired(format!("session {session} has expired, and its locks with it"))
}
