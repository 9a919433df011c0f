//! Telling a client which inodes have changed since a named snapshot.
//!
//! The answer has only numbers, which give no right. The client learns their names by listing folders, as far as it may.

use pactfs_types::snapshots::{ChangeCursor, ChangedInodes};
use pactfs_types::{Error, Result, check_name};

use super::Transaction;

impl Transaction {
    pub(super) fn changed_since(&mut self, name: &str, cursor: &ChangeCursor) -> Result<ChangedInodes> {
        check_name(name)?;
        self.reads.unverifiable = Some("the changes since a snapshot");
        let missing = || Error::not_found(format!("no snapshot is named {name}"));
        let since = self.snapshot.newest().named_pin(name).ok_or_else(missing)?;
        since.check_open_to(&self.user)?;
        let is_bad_cursor = matches!(cursor, ChangeCursor::Versions(_, key) if key.len() > pactfs_store::KEY_BYTES_MAX);
        if since.position > self.snapshot() || is_bad_cursor {
            return Err(Error::invalid(format!(
                "snapshot {name} is the later one, or the cursor is not of this search"
            )));
        }
        // A page is as long as a round of staging, which tests make short.
        let limit = self.unborrowed_extents_max;
        self.spend(limit)?;
        let page = self.snapshot.changed_since(since.position, cursor, limit);
        // Nothing that it needs is dropped before it is deleted, so if it is still there the page is whole.
        self.snapshot.newest().named_pin(name).filter(|still| *still == since).map(|_| page).ok_or_else(missing)
    }
}
