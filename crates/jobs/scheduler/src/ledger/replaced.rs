//! Outputs that publication has replaced. Each is kept for a while, so that a wrong `replace = true` can be undone.
//!
//! One lies in `/.pactfs/removed/USER/replaced/UNTIL.NAME.ID`, under its old path. The folder's name says when it goes, so
//! there is no record to keep in step, and it outlives its job's history and later jobs of that name.
//! Its [age](crate::ages) must agree, so the name also says for how long it is kept, unless that is the default.

use std::time::{Duration, UNIX_EPOCH};

use pactfs_job_api::job::{self, Job};
use pactfs_job_api::spec::KEEP_REPLACED;
use pactfs_types::op::{Answer, Detail, Kind, Op, Removal};
use pactfs_types::{ErrorKind, FsPath, Result};

use super::{Ledger, absent_as_none, stat};

/// No job's own folder has this name, since those end in a dot and an id.
const FOLDER: &str = "replaced";

/// Where the output that `job` replaces is kept, if that happens `now`, which is a time since 1970.
pub(super) fn folder_for(job: &Job, now: Duration) -> Result<FsPath> {
    let time = job.spec.replaced_is_kept_for();
    let until = humantime::format_rfc3339_seconds(UNIX_EPOCH + now + time + Duration::from_secs(1));
    let ending = if time == KEEP_REPLACED { String::new() } else { format!(".{}s", time.as_secs()) };
    // A name has at most 255 bytes, and a character may take four.
    job.users_removed()?.join(FOLDER)?.join(&format!("{until}.{:.45}.{}{ending}", job.spec.name, job.id))
}

fn has_expired(name: &str, now: Duration, age: Duration) -> bool {
    let seconds = name.rsplit_once('.').and_then(|(_, ending)| ending.strip_suffix('s')?.parse().ok());
    let until = name.split_once('.').and_then(|(until, _)| humantime::parse_rfc3339(until).ok());
    until.is_some_and(|until| until < UNIX_EPOCH + now) && age >= seconds.map_or(KEEP_REPLACED, Duration::from_secs)
}

impl Ledger {
    /// Removes the replaced outputs whose time is up.
    pub async fn prune_replaced(&self, now: Duration) -> Result<()> {
        let users = absent_as_none(self.client.list(&job::all_removed(), Detail::Names).await)?;
        for user in users.unwrap_or_default() {
            // A user can do as she likes with her folder, and that must not keep the others' from being pruned.
            match self.prune_folder(&job::all_removed().join(&user.name)?.join(FOLDER)?, now).await {
                Err(error) if error.kind == ErrorKind::Unavailable => return Err(error),
                Err(error) => {
                    tracing::warn!(user = user.name, %error, "cannot remove the outputs that jobs have replaced")
                }
                Ok(()) => {}
            }
        }
        Ok(())
    }

    async fn prune_folder(&self, folder: &FsPath, now: Duration) -> Result<()> {
        let kept = absent_as_none(self.client.list(folder, Detail::Names).await)?.unwrap_or_default();
        for entry in kept.iter().filter(|entry| has_expired(&entry.name, now, self.age_of(&(folder, &entry.name)))) {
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
