//! What the restore of a backup of the metadata means for jobs and scripts.
//!
//! The records go back in time, while schedulers, workers and users remember later terms and ids. So the commit that
//! finishes a restore moves the lease far ahead, which deposes every scheduler, and notes where to. The next one ends all
//! that is older, since any of it may have run in the history that was lost.
//!
//! Accepting a rollback does the same, but lets jobs go on, since their tasks may run more than once anyway.

use std::time::Duration;

use pactfs_client::Client;
use pactfs_types::op::{Detail, Op, Step};
use pactfs_types::{Error, ErrorKind, FsPath, Result, wire};

use crate::job::{self, Term};
use crate::scripts::ScriptId;

/// A restore skips a term for each second since 1970, so a later one of the same backup lands further on. And it skips these.
const TERMS_SKIPPED_MIN: u64 = 1000;
const SCRIPTS_PER_TERM: u64 = 1000;

/// What must commit before any other write. `note` is [`job::restored`] or [`job::rolled_back`].
pub async fn fence_lost_history(client: &Client, note: FsPath, wall_clock: Duration) -> Result<Step> {
    let skipping = |old: Term| Term(wall_clock.as_secs() + old.0 + TERMS_SKIPPED_MIN);
    let (new, mut step) = match client.list(&job::leases(), Detail::Names).await {
        // No scheduler had run before the backup, but one may have since. The next takes over from a holder that is none.
        Err(error) if error.kind == ErrorKind::NotFound => {
            (skipping(Term(0)), job::founding(skipping(Term(0)), "no-scheduler".parse()?))
        }
        leases => {
            let old = leases?.first().and_then(|lease| lease.name.parse().ok()).map(Term);
            let old = old.ok_or_else(|| Error::corrupt(format!("{} holds no lease", job::leases())))?;
            (skipping(old), vec![Op::Rename { from: job::lease(old), to: job::lease(skipping(old)), replace: false }])
        }
    };
    step.push(Op::Mkdir { path: note.clone(), parents: true, mode: Some(0o700) });
    step.push(Op::WriteNote { path: note, note: wire::encode(&new) });
    Ok(step)
}

/// Jobs of terms before this were made before a restore. It is 0 if there has been none.
pub async fn restored_term(client: &Client) -> Result<Term> {
    noted_term(client, &job::restored()).await
}

async fn noted_term(client: &Client, path: &FsPath) -> Result<Term> {
    match client.read_note(path).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(Term(0)),
        note => wire::decode(&note?).map_err(|_| Error::corrupt(format!("{path} holds no term"))),
    }
}

/// No script that is submitted after the last restore or rollback gets this id, or a lower one.
pub async fn last_lost_script(client: &Client) -> Result<ScriptId> {
    let term = restored_term(client).await?.max(noted_term(client, &job::rolled_back()).await?);
    Ok(ScriptId(term.0.saturating_mul(SCRIPTS_PER_TERM)))
}
