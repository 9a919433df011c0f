//! What not even an administrator may take from the job system.
//!
//! Jobs' ids are unique only while the lease lasts, and a job trusts that what its tasks have committed is still there.
//! A tree may be removed at once or a name at a time, so every name in it is guarded.

use pactfs_types::op::{JOBS_FOLDER, SYSTEM_FOLDER};
use pactfs_types::{Error, Result};

use super::Transaction;
use super::resolve::{Place, is_system_folder};

/// How many ancestors a name in a running job's own folder has.
const IN_JOBS_OWN_FOLDER: usize = 5;

impl Transaction {
    /// Says whether the client is an administrator's own.
    pub fn of_administrator(self, is_so: bool) -> Self {
        Self { is_administrators: is_so && self.user.superuser, ..self }
    }

    /// Call this for a name that is removed or replaced, or moved to `target`.
    pub(super) fn check_jobs_can_spare(&self, place: &Place<'_>, target: Option<&Place<'_>>) -> Result<()> {
        let name = place.name.as_deref().unwrap_or_default();
        let is_needed = match place.ancestors.len() {
            1 => is_system_folder(place.folder_id(), name),
            2 => name == JOBS_FOLDER && self.is_below_system_folder(place),
            3 => self.is_in_system(JOBS_FOLDER, place),
            // That is how an administrator cancels a job while no scheduler runs.
            IN_JOBS_OWN_FOLDER if target.is_some_and(|target| target.folder_id() == place.folder_id()) => false,
            _ => self.is_administrators && self.is_in_system(JOBS_FOLDER, place),
        };
        if is_needed {
            return Err(Error::denied(format!(
                "jobs need {}; `pactfs job cancel` frees what a job holds in /{SYSTEM_FOLDER}/{JOBS_FOLDER}",
                place.path
            )));
        }
        Ok(())
    }
}
