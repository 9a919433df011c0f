//! Authorization by role: with whose rights a caller acts. File permissions are checked in `pactfs-namespace`.
//!
//! | key | its own rights | may act for |
//! |---|---|---|
//! | a user's | that user's, with the groups in the [registry], or else the key's | nobody |
//! | the administrator's, a scheduler's | a superuser's | anybody who is not revoked |
//! | a mount's | none | any registered user who is not revoked |
//! | a gateway's | none | the maker of an S3 key or a link that it shows, within that [token's](tokens) scope, and never as a superuser |
//! | a worker's | none | the submitter of a running job or script whose [`Warrant`] it shows |
//!
//! A scheduler shows a warrant too when it publishes a job, so that a revoked submitter's job cannot.

use pactfs_namespace::ReadView;
use pactfs_types::accounts::{GROUPS_MAX, check_account_name};
use pactfs_types::delegation::{Delegation, Warrant};
use pactfs_types::{Error, Format, FsPath, Identity, Role, User, check_name};

use crate::{registry, tokens};

/// The rights with which `peer` acts. A refusal may rest on a stale `view`, so only a confirmed coordinator may give it.
pub(crate) fn rights_of(view: ReadView, peer: &Identity, delegation: Option<&Delegation>) -> Result<User, Error> {
    match (peer.role, delegation) {
        (_, None) => own_rights(view, peer),
        (Role::Admin | Role::Scheduler, Some(Delegation::Trusted(user))) => {
            // A user goes into rows, and a batch holds only so much.
            check_group_count(&user.groups)?;
            user.groups.iter().chain([&user.name]).try_for_each(|name| check_name(name))?;
            let registered = if user.superuser { None } else { registered_rights(view, &user.name)? };
            Ok(registered.unwrap_or_else(|| user.clone()))
        }
        (Role::Admin | Role::Mount, Some(Delegation::Registered(name))) => {
            require_registry(view, "a mount for all users")?;
            let registered = if check_account_name(name).is_ok() { registered_rights(view, name)? } else { None };
            registered.ok_or_else(|| Error::denied(format!("there is no user called {name:.80}")))
        }
        (Role::Worker | Role::Scheduler, Some(Delegation::Job(warrant))) => submitter_of(view, warrant),
        // The screen of gateways' requests has checked its proof, its time and its scope. A session is opened later than that.
        (Role::Gateway, Some(Delegation::Token(token))) => {
            let row = tokens::get(view, token.id).filter(|row| !row.is_revoked).ok_or_else(Error::unknown_token)?;
            Ok(User { superuser: false, ..own_rights(view, &row.maker).map_err(|_| Error::unknown_token())? })
        }
        (_, Some(_)) => Err(may_not(peer)),
    }
}

/// Checks that the key which submitted a job still has all the rights of `user`, with which a task's transaction began.
/// Call it in the sequencer too, so that no commit follows the one that takes them away.
pub(crate) fn check_keeps_rights(view: ReadView, submitter: &Identity, user: &User) -> Result<(), Error> {
    let now = own_rights(view, submitter)?;
    if (&now.name, now.superuser) != (&user.name, user.superuser) {
        return Err(Error::denied(format!("this transaction is not {}'s", now.name)));
    }
    match now.covers(user) {
        true => Ok(()),
        false => Err(left_group(user)),
    }
}

pub(crate) fn left_group(user: &User) -> Error {
    Error::expired(format!("{} has left a group since this transaction began", user.name))
}

/// Checks that `peer` may still act for `user`. A worker needs a warrant for that, since it outlasts its jobs.
pub(crate) fn check_still_acts_for(
    view: ReadView,
    peer: &Identity,
    user: &User,
    warrant: Option<&Warrant>,
) -> Result<(), Error> {
    match (peer.role, warrant) {
        (_, Some(warrant)) => {
            let submitter = submitter_of(view, warrant)?;
            let is_same = (&submitter.name, submitter.superuser) == (&user.name, user.superuser);
            if is_same { Ok(()) } else { Err(may_not(peer)) }
        }
        (Role::Worker, None) => Err(may_not(peer)),
        (_, None) => Ok(()),
    }
}

/// Fences a script's run. Call it in the sequencer, so that no commit follows the one that ends the run.
///
/// A job's task needs no such check, since its transaction reads the job's folder.
pub(crate) fn check_run_lasts(view: ReadView, run_folder: &FsPath) -> Result<(), Error> {
    match view.owner_at(run_folder) {
        Some(owner) if User::names_a_node(&owner) => Ok(()),
        _ => Err(Error::denied("this run of a script has ended or was given up, and can do nothing more")),
    }
}

pub(crate) fn require_admin(peer: &Identity) -> Result<(), Error> {
    match peer.role {
        Role::Admin => Ok(()),
        _ => Err(Error::denied(format!("only an administrator may do this, and {} is not one", peer.name))),
    }
}

/// The first format has no registry, and its release cannot read the session of a mount.
pub(crate) fn require_registry(view: ReadView, what: &str) -> Result<(), Error> {
    if view.format_in_force() > Some(Format::FIRST) { Ok(()) } else { Err(Error::before_finalize(what)) }
}

pub(crate) fn check_group_count(groups: &[String]) -> Result<(), Error> {
    if groups.len() > GROUPS_MAX { Err(Error::invalid("a user is in too many groups")) } else { Ok(()) }
}

pub(crate) fn may_not(peer: &Identity) -> Error {
    Error::denied(format!("{} {} may not do this", peer.role.name(), peer.name))
}

/// A user who is not registered has the groups that the key states.
fn own_rights(view: ReadView, holder: &Identity) -> Result<User, Error> {
    let user = holder.user().ok_or_else(|| may_not(holder))?;
    match (!user.superuser).then(|| registry::account(view, &user.name)).flatten() {
        Some(account) if account.is_revoked || holder.generation < account.generation => {
            Err(Error::revoked(&user.name))
        }
        Some(account) => Ok(User { groups: account.groups, ..user }),
        None => Ok(user),
    }
}

fn registered_rights(view: ReadView, name: &str) -> Result<Option<User>, Error> {
    match registry::account(view, name) {
        Some(account) if account.is_revoked => Err(Error::revoked(name)),
        account => Ok(account.map(|it| User { name: name.to_owned(), groups: it.groups, superuser: false })),
    }
}

pub(crate) fn submitter_of(view: ReadView, warrant: &Warrant) -> Result<User, Error> {
    if let Some(folder) = warrant.run_folder().filter(|_| warrant.matches_pin()) {
        return check_run_lasts(view, &folder).and_then(|()| own_rights(view, &warrant.submitter));
    }
    let is_pinned = || view.named_pin(&warrant.pin).is_some_and(|pin| pin.only_for.is_some());
    let is_vouched_for =
        || warrant.voucher().and_then(|it| view.owner_at(&it)).is_some_and(|it| User::names_a_node(&it));
    if check_name(&warrant.pin).is_ok() && is_pinned() && (warrant.matches_pin() || is_vouched_for()) {
        own_rights(view, &warrant.submitter)
    } else {
        Err(Error::denied("this job has ended or its snapshot was deleted, or this worker was never handed it"))
    }
}
