//! Setting and sweeping [advisory locks](crate::file_locks).

use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::coordinator::Refusal;
use pactfs_types::open_files::{Handle, LOCKS_MAX, Lock, SetLocks};
use pactfs_types::{Error, Identity, InodeId, SessionId};

use crate::admission::Applicant;
use crate::coordinator::Coordinator;
use crate::file_locks::POLL_TIME;
use crate::sessions::Session;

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
            return Err(Error::void_handle(format_args!("handle of {}'s", session.user.name)).into());
        };
        if request.locks.len() > LOCKS_MAX {
            return Err(Error::no_space(format!("a client may lock at most {LOCKS_MAX} ranges of one file")).into());
        }
        if let ([lock], true) = (&request.locks[..], request.is_test && request.waits) {
            let _waiter = self.gate.admit_lock_wait(&session.user.name)?;
            let turn = self.unless_deposed(self.file_locks.await_turn(handle.inode, session.id, lock.clone()));
            return self
                .host
                .timeout(POLL_TIME, turn)
                .await
                .map_or(Ok(Some(lock.clone())), |turn| Ok(turn.map(|()| None)?));
        }
        self.gate.check_ledger_room(&session.user, request.locks.len())?;
        let _permit = self.gate.admit_commit(applicant, &session.user.name).await?;
        Ok(self
            .change_for(peer, move |this, draft| this.replace_locks(draft, &session, handle.inode, request))
            .await??)
    }

    fn replace_locks(
        &self,
        draft: &mut Draft,
        session: &Session,
        file: InodeId,
        request: SetLocks,
    ) -> Result<Option<Lock>, Error> {
        self.sessions.get(session.id).ok_or_else(|| ended(session.id))?;
        let replaced = self.file_locks.replace(draft, &self.sessions, session, file, request)?;
        Ok(replaced.map(|added| self.gate.charge_ledger(session, added)).err())
    }

    pub(crate) async fn sweep_locks(self: &Arc<Self>, round: Duration) {
        let ended = self.file_locks.age(round, self.config.lease, ReadView::newest(&self.store), &self.sessions);
        if !ended.is_empty() {
            let sweeping = self.change(move |this, draft| {
                ended.into_iter().for_each(|(file, session)| this.file_locks.remove(draft, file, session));
            });
            _ = sweeping.await;
        }
    }
}

fn ended(session: SessionId) -> Error {
    Error::expired(format!("session {session} has expired, and its locks with it"))
}
