//! The operations on folders' quotas and [totals](crate::sequencer::totals).

use pactfs_types::op::{Kind, SYSTEM_FOLDER};
use pactfs_types::quota::{FolderQuotaReport, Limit, Quota, TreeTotals};
use pactfs_types::{Error, ErrorKind, Format, FsPath, InodeId, Result};

use super::Transaction;
use super::facts::Fact;
use super::resolve::{READ, Resolution, not_a_folder};
use crate::rows::DirEntry;
use crate::rows::trees::{FolderQuota, Sums, TreeRow, folder_of};

impl Transaction {
    pub(super) fn set_folder_quota(&mut self, path: &FsPath, bytes: Option<Limit>, files: Option<Limit>) -> Result<()> {
        if !self.user.superuser {
            return Err(Error::denied(format!("only an administrator may set the quota of folder {path}")));
        }
        if !self.view().had_format(Format(4), self.snapshot()) {
            return Err(Error::before_finalize("folders' quotas"));
        }
        let place = self.resolve(path, Resolution::ThroughLinks)?;
        let entry @ DirEntry { inode: folder, kind: Kind::Dir } = place.found()? else {
            return Err(not_a_folder(path));
        };
        self.check_not_misled(&place, folder, None)?;
        let is_system = self.view().get(&DirEntry::key(InodeId::ROOT, SYSTEM_FOLDER)) == Some(entry);
        if folder == InodeId::ROOT || is_system || self.is_below_system_folder(&place) {
            return Err(Error::invalid(format!(
                "{path} cannot have a quota, since that would limit /{SYSTEM_FOLDER}, which belongs to pactfs itself"
            )));
        }
        let key = FolderQuota::key(folder);
        let old = self.read::<FolderQuota>(key.clone()).map(|row| row.quota).unwrap_or_default();
        match (Quota { bytes: bytes.unwrap_or(old.bytes), files: files.unwrap_or(old.files) }) {
            quota if quota == Quota::default() => self.delete(key),
            quota => {
                let set_at = self.find(folder, path)?;
                self.put(key, &FolderQuota { quota, set_at });
                self.keep_if_implied(folder);
            }
        }
        Ok(())
    }

    pub(super) fn list_folder_quotas(&mut self) -> Result<Vec<FolderQuotaReport>> {
        self.reads.unverifiable = Some("the usage of all folders' quotas");
        let mut reports = Vec::new();
        let snapshot = self.snapshot.clone();
        let has_carries = snapshot.view().has_carries();
        for (key, FolderQuota { quota, set_at }) in snapshot.view().scan(FolderQuota::keys()) {
            self.spend(1)?;
            let folder = folder_of(&key);
            let readable = self.find(folder, &set_at).and_then(|path| {
                let inode = self.read_inode(folder)?;
                self.require(&inode, READ, &path)?;
                self.require_still(folder, READ, &path).map(|()| path)
            });
            let path = match readable {
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Denied) => continue,
                path => path?,
            };
            let sums = snapshot.view().tree(folder).ok_or_else(|| self.snapshot_lost())?.sums;
            reports.push(FolderQuotaReport {
                path,
                quota,
                usage: sums.usage(),
                is_counting: sums.unfinished > 0 || has_carries,
            });
        }
        reports.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        Ok(reports)
    }

    /// `None` unless a walk by this user would surely succeed, and give the same.
    pub(super) fn totals(&mut self, path: &FsPath) -> Result<Option<TreeTotals>> {
        let place = self.resolve(path, Resolution::ThroughLinks)?;
        let DirEntry { inode: folder, kind: Kind::Dir } = place.found()? else { return Ok(None) };
        let may_be_misled = self.user.superuser && place.link_owners.iter().any(|owner| *owner != self.user.name);
        if self.has_writes() || may_be_misled || self.snapshot.view().has_carries() {
            return Ok(None);
        }
        let inode = self.read_inode(folder)?;
        // Whoever may remove all of a tree may list all of it.
        if !self.user.superuser && (self.rechecks_rights || !self.is_surely_removable(folder, &inode)) {
            return Ok(None);
        }
        let Some(TreeRow { sums: sums @ Sums { linked: 0, unfinished: 0, .. }, .. }) = self.read(TreeRow::key(folder))
        else {
            return Ok(None);
        };
        self.reads.fact(Fact::TotalsAreSettled(folder));
        let (files, folders) = (sums.files.unsigned_abs(), sums.folders.unsigned_abs() + 1);
        Ok(Some(TreeTotals { bytes: sums.usage().bytes_saturated(), files, folders }))
    }
}
