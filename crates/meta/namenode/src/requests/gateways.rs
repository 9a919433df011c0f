//! An allowlist for all that a gateway sends. A gateway faces the internet, so the namenodes do not trust it to keep a
//! token within its [scope](Scope).
//!
//! Whoever steals a gateway's key therefore gets only what the tokens that they also see would give through any gateway.

use pactfs_namespace::ReadView;
use pactfs_types::coordinator::{Execute, Refusal, Request, Start};
use pactfs_types::delegation::Delegation;
use pactfs_types::op::{AttributeChange, IfExists, Op, Removal, SYSTEM_FOLDER, Step};
use pactfs_types::tokens::{Scope, Token, UPLOADS_FOLDER};
use pactfs_types::{Error, FsPath, accounts, block_manager};

use super::tokens::snapshot_of;
use crate::coordinator::Coordinator;

/// Call this before a gateway's request is served. [`rights_of`](crate::rights::rights_of) relies on it.
pub(crate) async fn screen(coordinator: Option<&Coordinator>, request: &Request) -> Result<(), Refusal> {
    let (token, at, steps) = match request {
        Request::Query { as_user: Some(Delegation::Token(token)), at, steps } => {
            (token, at.as_deref(), Some(&steps[..]))
        }
        Request::OpenSession { as_user: Some(Delegation::Token(token)), .. }
        | Request::Accounts(accounts::Request::WhoAmI(Some(Delegation::Token(token)))) => (token, None, None),
        // Only an S3 key opens a session, and the coordinator checks that each use of it shows that key.
        Request::Execute(Execute { start, steps, replayed, warrant: None, .. })
            if !matches!(start, Start::Named(_)) =>
        {
            return Ok(check_steps(&Scope::S3, steps.iter().chain(replayed.iter().flatten()))?);
        }
        Request::AwaitReign { .. }
        | Request::Datanodes
        | Request::Renew(_)
        | Request::CloseSession { .. }
        | Request::Allocate { .. }
        | Request::Abort { .. }
        | Request::Outcome { .. }
        | Request::BlockManager(block_manager::Request::Holders(_))
        | Request::Tokens(_) => return Ok(()),
        _ => return Err(beyond_scope().into()),
    };
    let coordinator = coordinator.ok_or(Refusal::NotCoordinator)?;
    coordinator.check_witnessed()?;
    let checked = check_use(coordinator, *token, at, steps);
    if checked.is_err() {
        coordinator.leadership.confirm_for_client().await?;
    }
    Ok(checked?)
}

/// `steps` are given for a query, which is all that a link serves for.
fn check_use(coordinator: &Coordinator, token: Token, at: Option<&str>, steps: Option<&[Step]>) -> Result<(), Error> {
    let row = coordinator.redeem(token)?;
    let snapshot = match row.scope {
        Scope::S3 => None,
        Scope::Link { .. } if steps.is_none() => return Err(beyond_scope()),
        Scope::Link { pinned_at: None, .. } => None,
        Scope::Link { .. } => Some(
            snapshot_of(ReadView::newest(&coordinator.store), token.id, &row).ok_or_else(Error::unknown_token)?.name,
        ),
    };
    if at != snapshot.as_deref() {
        return Err(beyond_scope());
    }
    check_steps(&row.scope, steps.into_iter().flatten())
}

fn check_steps<'a>(scope: &Scope, mut steps: impl Iterator<Item = &'a Step>) -> Result<(), Error> {
    let is_allowed = |step: &Step| match &step[..] {
        [] => true,
        [Op::Confine { depth }, rest @ ..] => *depth == scope.depth() && rest.iter().all(|op| allows(scope, op)),
        _ => false,
    };
    if steps.all(is_allowed) { Ok(()) } else { Err(beyond_scope()) }
}

fn allows(scope: &Scope, op: &Op) -> bool {
    let reaches = |path: &FsPath| match scope {
        Scope::S3 => path.names().next() != Some(SYSTEM_FOLDER) || is_among_uploads(path),
        Scope::Link { path: top, is_folder, .. } => path.below(top).is_some_and(|rest| *is_folder || rest.is_empty()),
    };
    match op {
        Op::List { .. } if matches!(scope, Scope::Link { is_folder: false, .. }) => false,
        Op::Stat { path, .. }
        | Op::StatFields { path, .. }
        | Op::List { path, .. }
        | Op::Locate { path, .. }
        | Op::ReadNote { path }
        | Op::Arrival { path }
        | Op::CheckRights { path, .. } => reaches(path),
        _ if *scope != Scope::S3 => false,
        // A deeper one only allows less.
        Op::Confine { depth } => *depth >= scope.depth(),
        Op::Remove { path, what: Removal::Tree } => is_among_uploads(path),
        Op::WriteNote { path, .. } => reaches(path) && op.check_user_note().is_ok(),
        Op::SetAttributes { path, change } => {
            reaches(path) && *change == AttributeChange { mtime_ns: change.mtime_ns, ..AttributeChange::default() }
        }
        Op::Mkdir { path, mode: None | Some(0o700), .. }
        | Op::Create { path, mode: None, .. }
        // These leave the mode of a file that exists.
        | Op::Create { path, mode: Some(0..=0o777), if_exists: IfExists::Refuse | IfExists::Truncate }
        | Op::ImplyFolders { path }
        | Op::Detach { path, .. }
        | Op::Write { path, .. }
        | Op::ReadXattrs { path }
        | Op::ChangeXattr { path, .. }
        | Op::Remove { path, .. }
        | Op::ExpectVersion { path, .. } => reaches(path),
        Op::Imitate { from, to, .. } | Op::AppendClone { from, to } | Op::CloneRange { from, to, .. } => reaches(from) && reaches(to),
        _ => false,
    }
}

fn is_among_uploads(path: &FsPath) -> bool {
    path.names().take(2).eq([SYSTEM_FOLDER, UPLOADS_FOLDER])
}

fn beyond_scope() -> Error {
    Error::denied("a gateway may not do this")
}
