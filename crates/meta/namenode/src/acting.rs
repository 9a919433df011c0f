//! For whom a request acts.

use std::sync::Arc;

use pactfs_namespace::ReadView;
use pactfs_types::delegation::Warrant;
use pactfs_types::{Error, Identity, User};

use crate::rights::{check_still_acts_for, left_group, may_not, submitter_of};
use crate::sessions::Session;

/// With whose rights a request runs, within a session that `peer` has opened.
///
/// Opening a session costs a commit, so a worker has one [shared](Session::is_shared) session for all of its jobs. That
/// gives no rights over files. Each request that runs steps or asks for tickets shows a warrant, and acts for its submitter.
pub(crate) fn user_within(
    view: ReadView,
    peer: &Identity,
    session: &Session,
    warrant: Option<&Warrant>,
) -> Result<Arc<User>, Error> {
    if !session.is_shared() {
        return check_still_acts_for(view, peer, &session.user, warrant).map(|()| session.user.clone());
    }
    let warrant = warrant.filter(|warrant| warrant.run_folder().is_none()).ok_or_else(|| may_not(peer))?;
    // In this order, since a session is barred before any view shows the groups that are left.
    let user = submitter_of(view, warrant)?;
    if session.is_closed_to(&warrant.submitter, &user) { Err(left_group(&user)) } else { Ok(Arc::new(user)) }
}
