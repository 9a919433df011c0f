//! What not even an administrator may take from the job system.
//!
//! Jobs' ids are unique only while the lease lasts, and a job trusts that what its tasks have committed is still there.
//! A tree may be removed at once or a name at a time, so every name in it is guarded. What could not be removed
//! must not be made, since schedulers cannot read a stranger among their records.

use pactfs_types::op::{JOBS_FOLDER, SYSTEM_FOLDER};
use pactfs_types::{Error, Result, Role};

use crate::rows::DirEntry;
use crate::transaction::Transaction;
use crate::transaction::resolve::{Resolved, is_system_folder};

/// How many ancestors a name in a running job's own folder has.
const IN_JOBS_OWN_FOLDER: usize = 5;
const LEASES: &str = "lease";

impl Transaction {
    /// Says whose client it is.
    pub fn opened_by(self, role: Role) -> Self {
        Self { superuser_of: self.user.superuser.then_some(role), ..self }
    }

    /// Only schedulers make names there, so a link that is there misleads nobody.
    pub(super) fn is_beside_running_jobs(&self, place: &Resolved<'_>) -> bool {
        place.ancestors.len() == IN_JOBS_OWN_FOLDER - 1 && self.is_in_system(JOBS_FOLDER, place)
    }

    /// Call this for a name that is made.
    pub(super) fn check_jobs_can_take(&self, place: &Resolved<'_>) -> Result<()> {
        let is_among_records = || match place.ancestors[..] {
            [_, _, jobs, folder, _, ..] => {
                self.view().get::<DirEntry>(&DirEntry::key(jobs, LEASES)).is_some_and(|leases| leases.inode == folder)
            }
            _ => true,
        };
        let is_stranger = matches!(self.superuser_of, Some(Role::Admin | Role::Worker));
        if is_stranger && self.is_in_system(JOBS_FOLDER, place) && is_among_records() {
            return Err(Error::denied(format!("{} would lie among the schedulers' own records", place.path)));
        }
        Ok(())
    }

    /// Call this for a name that is removed or replaced, or moved to `target`.
    pub(super) fn check_jobs_can_spare(&self, place: &Resolved<'_>, target: Option<&Resolved<'_>>) -> Result<()> {
        let name = place.name.as_deref().unwrap_or_default();
        let is_needed = match place.ancestors.len() {
            1 => is_system_folder(place.folder_id(), name),
            2 => name == JOBS_FOLDER && self.is_below_system_folder(place),
            3 => self.is_in_system(JOBS_FOLDER, place),
            // An administrator's task works further down.
            ..=IN_JOBS_OWN_FOLDER if self.superuser_of == Some(Role::Worker) => self.is_in_system(JOBS_FOLDER, place),
            // That is how an administrator cancels a job while no scheduler runs.
            IN_JOBS_OWN_FOLDER if target.is_some_and(|target| target.folder_id() == place.folder_id()) => false,
            _ => self.superuser_of == Some(Role::Admin) && self.is_in_system(JOBS_FOLDER, place),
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
