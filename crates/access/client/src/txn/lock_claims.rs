//! The sessions in which a client holds locks. One that [follows its locks](crate::Client::following_its_locks) does all its
//! work in such a session, so nothing that it does can come after another has been given one of them.

use std::sync::Arc;

use parking_lot::Mutex;

use super::session::ClientSession;

/// The oldest first, and once for each claim.
#[derive(Default)]
pub struct LockClaims(Mutex<Vec<Arc<ClientSession>>>);

/// Dropping it says that its locks were given up. If they were lost instead, it stays for good.
pub struct LockClaim(Arc<LockClaims>, Arc<ClientSession>);

impl LockClaims {
    pub fn add(self: &Arc<Self>, session: Arc<ClientSession>) -> LockClaim {
        self.0.lock().push(session.clone());
        LockClaim(self.clone(), session)
    }

    /// The session that all work must be done in, if there is one. It may have ended.
    pub fn session(&self) -> Option<Arc<ClientSession>> {
        let sessions = self.0.lock();
        sessions.iter().find(|session| session.has_ended()).or(sessions.first()).cloned()
    }
}

impl Drop for LockClaim {
    fn drop(&mut self) {
        let mut sessions = self.0.0.lock();
        if let Some(place) = sessions.iter().rposition(|it| Arc::ptr_eq(it, &self.1) && !it.has_ended()) {
            sessions.remove(place);
        }
    }
}
