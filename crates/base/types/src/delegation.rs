//! Delegation: the ways in which one key acts with another's rights.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::op::{JOB_SNAPSHOT_PREFIX, JOBS_FOLDER, SYSTEM_FOLDER};
use crate::{FsPath, Identity, User, check_name, wire};

/// Begins the `pin` of a run's warrant. No snapshot has such a name. Since format 4.
const RUN_PREFIX: &str = "scripts/running/";

/// On whose behalf a request is made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Delegation {
    /// Any user at all, on the word of an administrator or a scheduler. A registered one has the registry's groups.
    Trusted(User),
    /// The registered user of this name, for a mount that serves all of a machine's accounts.
    Registered(String),
    /// A job's submitter, for a worker that has been handed the job.
    Job(Warrant),
    /// The maker of an S3 key or a link, for a gateway that has been shown it. Since format 8.
    Token(crate::tokens::Token),
}

/// A capability that gives a worker the rights of one job's submitter, for as long as the job runs.
///
/// Nothing signs it. The name of the job's pinned snapshot ends in a hash of the submitter and a random secret, which
/// commits to both: only a superuser can make such a snapshot, and the scheduler tells the secret only to workers that
/// it hands the job's tasks. So checking a warrant takes one hash and one row, and the commit that ends the job, by
/// deleting its snapshot, ends the warrant too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Warrant {
    /// The name of the job's snapshot. A script's run has none, and this names [its folder](Self::run_folder) instead.
    pub pin: String,
    /// The key that submitted the job. Revoking it ends the warrant.
    pub submitter: Identity,
    pub secret: JobSecret,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct JobSecret(pub [u8; 16]);

impl Warrant {
    pub fn new(job: impl fmt::Display, submitter: Identity, secret: JobSecret) -> Self {
        Self {
            pin: format!("{JOB_SNAPSHOT_PREFIX}{job}-{}", &commitment(&submitter, secret).to_hex()[..32]),
            submitter,
            secret,
        }
    }

    /// For one run of a batch script.
    pub fn for_run(run: impl fmt::Display, submitter: Identity, secret: JobSecret) -> Self {
        Self { pin: format!("{RUN_PREFIX}{run}-{}", &commitment(&submitter, secret).to_hex()[..32]), submitter, secret }
    }

    /// If it is a run's: the folder that a scheduler makes to begin the warrant, and removes to end it.
    pub fn run_folder(&self) -> Option<FsPath> {
        check_name(self.pin.strip_prefix(RUN_PREFIX)?).ok()?;
        format!("/{SYSTEM_FOLDER}/{JOBS_FOLDER}/{}", self.pin).parse().ok()
    }

    /// Whether its `pin` was named for this submitter and secret. It is good while a job's snapshot has that name.
    pub fn matches_pin(&self) -> bool {
        self.pin.ends_with(&commitment(&self.submitter, self.secret).to_hex()[..32])
    }

    /// The pin of a job that release 0.1.0 recorded has no hash in its name. A scheduler vouches for such a job's warrant
    /// by making this folder, in the job's own, where only superusers write. The pin must still exist.
    pub fn voucher(&self) -> Option<FsPath> {
        let (job, _) = self.pin.strip_prefix(JOB_SNAPSHOT_PREFIX)?.rsplit_once('-')?;
        // The pin is in the hash, since a job that is resumed takes its folder along.
        let hash = blake3::hash(&wire::encode(self)).to_hex();
        format!("/{SYSTEM_FOLDER}/{JOBS_FOLDER}/active/{job}/warrant-{}", &hash[..32]).parse().ok()
    }
}

fn commitment(submitter: &Identity, secret: JobSecret) -> blake3::Hash {
    blake3::hash(&wire::encode(&("warrant", submitter, secret)))
}

impl PartialEq for JobSecret {
    /// One comparison of two integers, so the time taken does not tell how many bytes matched.
    fn eq(&self, other: &Self) -> bool {
        u128::from_le_bytes(self.0) == u128::from_le_bytes(other.0)
    }
}

impl fmt::Debug for JobSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JobSecret(..)")
    }
}
