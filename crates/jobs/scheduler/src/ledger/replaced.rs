//! Outputs that publication has replaced. Each is kept for a while, so that a wrong `replace = true` can be undone.
//!
//! One lies in `/.pactfs/removed/USER/replaced/UNTIL.NAME.ID`, under its old path. The folder's name says when it goes, so
//! there is no record to keep in step, and it outlives its job's history and later jobs of that name.

use std::time::{Duration, UNIX_EPOCH};

use pactfs_job_api::job::{self, Job};
use pactfs_types::op::{Answer, Detail, Kind, Op, Removal};
use pactfs_types::{FsPath, Result};

use super::{Ledger, absent_as_none, stat};

/// No job's own folder has this name, since those end in a dot and an id.
const FOLDER: &str = "replaced";

/// Where the output that `job` replaces is kept, `until` a time since 1970.
pub(super) fn folder_for(job: &Job, until: Duration) -> Result<FsPath> {
    let until = humantime::format_rfc3339_seconds(UNIX_EPOCH + until + Duration::from_secs(1));
    // A name has at most 255 bytes, and a character may take four.
    job.users_removed()?.join(FOLDER)?.join(&format!("{until}.{:.45}.{}", job.spec.name, job.id))
}

fn has_expired(name: &str, now: Duration) -> bool {
    let until = name.split_once('.').and_then(|(until, _)| humantime::parse_rfc3339(until).ok());
    until.is_some_and(|until| until < UNIX_EPOCH + now)
}

impl Ledger {
    /// Removes the replaced outputs whose time is up.
    pub async fn prune_replaced(&self, now: Duration) -> Result<()> {
        let users = absent_as_none(self.client.list(&job::all_removed(), Detail::Names).await)?;
        for user in users.unwrap_or_default() {
            // A user can do as she likes with her folder, and that must not keep the others' from being pruned.
            if let Err(error) = self.prune_folder(&job::all_removed().join(&user.name)?.join(FOLDER)?, now).await {
                tracing::warn!(user = user.name, %error, "cannot remove the outputs that jobs have replaced");
            }
        }
        Ok(())
    }

    async fn prune_folder(&self, folder: &FsPath, now: Duration) -> Result<()> {
        let kept = absent_as_none(self.client.list(folder, Detail::Names).await)?.unwrap_or_default();
        for entry in kept.iter().filter(|entry| has_expired(&entry.name, now)) {
            let path = &folder.join(&entry.name)?;
            self.transact(&self.client, |txn| async move {
                match self.look(&txn, [folder.clone(), path.clone()].map(stat)).await? {
                    // Never through a link, which could lead to anything.
                    [Some(Answer::Stat(found)), Some(_)] if found.kind == Kind::Dir => {
                        txn.commit_with(vec![Op::Remove { path: path.clone(), what: Removal::Tree }]).await
                    }
                    _ => Ok(()),
                }
            })
            .await?;
        }
        Ok(())
    }
}
