//! Requests for `fcntl` and `flock` locks.

use fuser::asynchronous::Result;
use fuser::{FileHandle, LockOwner, LockType};
use pactfs_types::open_files::LockKind;

use super::KernelRequests;
use crate::call::Call;
use crate::locks::{Locking, WHOLE_FILE};
use crate::snapshots::is_past;

impl KernelRequests {
    /// Gives the first and last byte, type and process of a lock that is in the way.
    pub async fn getlk(
        &self,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        how: LockType,
    ) -> Result<Option<(u64, u64, LockType, u32)>> {
        if is_past(handle.0) {
            return Ok(None);
        }
        let file = self.tree.file(handle)?;
        let asked = Locking { file: &file, owner, kind: LockKind::Fcntl, range: start..end.saturating_add(1) };
        Ok(self.tree.test_lock(&asked, how == LockType::Write).await?.map(|(lock, process)| {
            let how = if lock.is_exclusive { LockType::Write } else { LockType::Read };
            (lock.range.start, (lock.range.end - 1).min(i64::MAX as u64), how, process)
        }))
    }

    #[expect(clippy::too_many_arguments, reason = "they are those of the request")]
    pub async fn setlk(
        &self,
        request: &Call,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        how: LockType,
        process: u32,
        waits: bool,
    ) -> Result<()> {
        // Nobody can write a snapshot, so no lock is in the way. HDF5 and SQLite take one even to read.
        if is_past(handle.0) {
            return Ok(());
        }
        let file = self.tree.file(handle)?;
        let asked = Locking { file: &file, owner, kind: LockKind::Fcntl, range: start..end.saturating_add(1) };
        if how != LockType::Unlock {
            file.note_lock_owner(owner);
        }
        self.set_lock(request, asked, how, process, waits).await
    }

    pub async fn flock(
        &self,
        request: &Call,
        handle: FileHandle,
        owner: LockOwner,
        how: LockType,
        process: u32,
        waits: bool,
    ) -> Result<()> {
        if is_past(handle.0) {
            return Ok(());
        }
        let file = self.tree.file(handle)?;
        let asked = Locking { file: &file, owner, kind: LockKind::Flock, range: WHOLE_FILE };
        self.set_lock(request, asked, how, process, waits).await
    }

    async fn set_lock(
        &self,
        request: &Call,
        asked: Locking<'_>,
        how: LockType,
        process: u32,
        waits: bool,
    ) -> Result<()> {
        match how {
            LockType::Unlock => self.tell(asked.file, self.tree.unlock(&asked).await),
            _ => Ok(self.tree.lock(request, &asked, how == LockType::Write, process, waits).await?),
        }
    }
}
