//! Hiding a resumed job's own changes must not hide anybody else's.
//!
//! So whatever is shown from an earlier snapshot is first compared with the present one, wherever the job has moved it or keeps
//! it. So is the folder that has its folder's path now, since that is where a user would mend it. Any difference that is not
//! known to be the job's own fails the lookup: no snapshot has the one change without the other.

use std::collections::BTreeSet;
use std::num::Wrapping;

use pactfs_types::op::{Answer, Detail, Kind, Op, SYSTEM_FOLDER, Stat};
use pactfs_types::site::link_destination;
use pactfs_types::used_rows::InodeChange;
use pactfs_types::{Error, FsPath, InodeId, Result};

use super::{Folder, TrackedSnapshot};

/// As on Linux.
const LINKS_FOLLOWED_MAX: usize = 40;

impl TrackedSnapshot {
    /// For a name that is read at the earlier snapshot of `folder`. If it is a link now, every name on that link's way counts too.
    pub(super) async fn check_name(&self, folder: Folder, above: &FsPath, name: &str) -> Result<()> {
        let (path, present) = (above.join(name)?, self.files.at(&self.pin));
        for inode in self.with_successor(folder, above).await? {
            let mut at = self.place_of(self.present(), inode, above).await?.unwrap_or_else(|| above.clone());
            let (mut inode, mut unwalked, mut links) = (inode, vec![name.to_owned()], 0);
            while let Some(name) = unwalked.pop().filter(|_| links <= LINKS_FOLLOWED_MAX) {
                match &name[..] {
                    "" | "." => continue,
                    ".." => at = at.parent().unwrap_or(at),
                    name => match self.check_row(Folder { inode, ..folder }, &at, name, &path).await? {
                        Some(Stat { target: Some(target), .. }) => {
                            let site = present.site().await?;
                            let target = link_destination(site.as_ref(), &target);
                            unwalked.extend(target.rsplit('/').map(str::to_owned));
                            (at, links) = (if target.starts_with('/') { FsPath::root() } else { at }, links + 1);
                        }
                        Some(_) if !unwalked.is_empty() => at = at.join(name)?,
                        _ => break,
                    },
                }
                inode = present.lstat(&at).await?.inode;
            }
        }
        Ok(())
    }

    /// Gives what has the name now. `shown` is the path that a task has asked for.
    async fn check_row(&self, folder: Folder, seen_at: &FsPath, name: &str, shown: &FsPath) -> Result<Option<Stat>> {
        let now = self.stat_in(self.present(), folder.inode, seen_at, name).await?;
        let then = self.stat_in(folder.round, folder.inode, seen_at, name).await?;
        let is_same = then.map(|then| then.inode) == now.as_ref().map(|now| now.inode);
        if !(is_same || self.has_job_written(folder.inode, name)) || self.replaced_in(folder).any(|it| it == name) {
            return Err(changed_by_both(shown));
        }
        now.as_ref().map_or(Ok(()), |now| self.check_bytes(folder.round, shown, now)).map(|()| now)
    }

    fn replaced_in(&self, folder: Folder) -> impl Iterator<Item = &String> {
        self.earlier[folder.round..].iter().filter_map(move |round| round.replaced.get(&folder.inode)).flatten()
    }

    /// For the listing of a folder that is read at an earlier snapshot.
    pub(super) async fn check_listing(&self, folder: Folder, path: &FsPath) -> Result<()> {
        for inode in self.with_successor(folder, path).await? {
            let mut sums = [Wrapping(0); 2];
            for (sum, round) in sums.iter_mut().zip([folder.round, self.present()]) {
                if let Some(place) = self.place_of(round, inode, path).await? {
                    *sum = self.sum_names(round, &place, |name| !self.has_job_written(inode, name)).await?;
                }
            }
            if sums[0] != sums[1] || self.replaced_in(Folder { inode, ..folder }).next().is_some() {
                return Err(changed_by_both(path));
            }
        }
        Ok(())
    }

    /// For a folder that is shown as missing, since `round` made it. That must not hide what others have put below it.
    pub(super) async fn check_new_folder(&self, round: usize, path: &FsPath, top: InodeId) -> Result<()> {
        let Some(place) = self.place_of(self.present(), top, path).await? else { return Ok(()) };
        let (present, mut unlisted) = (self.files.at(&self.pin), vec![(top, place, None)]);
        while let Some((folder, place, after)) = unlisted.pop() {
            // One that the job has moved is shown, and checked, under its old path.
            if after.is_none() && self.place_of(round, folder, &place).await?.is_some() {
                continue;
            }
            let Some(page) = if_there(present.list_page(&place, after, Detail::Stats).await)? else { continue };
            let last = page.entries.last().filter(|_| page.more);
            unlisted.extend(last.map(|last| (folder, place.clone(), Some(last.name.clone()))));
            for entry in page.entries {
                if !self.has_job_written(folder, &entry.name) {
                    return Err(changed_by_both(path));
                }
                entry.stat.iter().try_for_each(|now| self.check_bytes(round, path, now))?;
                if entry.kind == Kind::Dir {
                    unlisted.push((entry.inode, place.join(&entry.name)?, None));
                }
            }
        }
        Ok(())
    }

    /// For what is read at the snapshot of `round`, where `folder` has it under `path`.
    pub(super) async fn check_inode(&self, round: usize, folder: InodeId, path: &FsPath, old: &Stat) -> Result<()> {
        let (Some(above), Some(name)) = (path.parent(), path.name()) else { return Ok(()) };
        let mut now = self.stat_in(self.present(), folder, &above, name).await?.filter(|now| now.inode == old.inode);
        if now.is_none()
            && let Some(place) = self.place_of(self.present(), old.inode, path).await?
        {
            now = if_there(self.files.at(&self.pin).lstat(&place).await)?;
        }
        // A file that the job removes is kept, but an empty folder is not.
        let Some(now) = now else { return if old.kind == Kind::File { Err(changed_by_both(path)) } else { Ok(()) } };
        let is_own = self.earlier.iter().any(|round| round.inodes.get(&now.inode) == Some(&InodeChange::Permissions));
        if !is_own && now.permissions() != old.permissions() {
            return Err(changed_by_both(path));
        }
        self.check_bytes(round, path, &now)
    }

    /// For a `path` that is shown as `old`, and may lead to something else now. A difference counts whoever has made it.
    ///
    /// No record has the permissions with which the job left a replacement. And the kernel follows an old link by itself, so we
    /// never learn which names a task wants in the folder that has that path now.
    pub(super) async fn check_replacement(&self, round: usize, path: &FsPath, old: &Stat) -> Result<()> {
        let now = if_there(self.files.at(&self.pin).stat(path).await)?;
        let Some(now) = now.filter(|now| now.inode != old.inode) else { return Ok(()) };
        let then = if_there(self.files.at(self.pin_of(round)).stat(path).await)?;
        let what = match then {
            Some(then) if then.inode == now.inode => return Ok(()),
            _ if old.kind == Kind::Symlink && now.kind == Kind::Dir => "another folder",
            Some(then) if then.kind == now.kind && then.permissions() != now.permissions() => {
                "something with another mode, owner or group"
            }
            _ => return Ok(()),
        };
        Err(Error::invalid(format!(
            "the job itself changed {path:.200}, or a folder above it, before it was resumed, and that path now leads to {what}; \
             `data` cannot tell whether somebody else has changed that, so submit the job with --again"
        )))
    }

    /// Showing `path` as it was before `round` must not undo what others have written to the file that `now` describes.
    pub(super) fn check_bytes(&self, round: usize, path: &FsPath, now: &Stat) -> Result<()> {
        let is_own = self.earlier.iter().any(|round| round.inodes.get(&now.inode) == Some(&InodeChange::Bytes));
        let by_others = if is_own { now.changed_before_job } else { now.changed };
        let round = &self.earlier[round];
        if round.pin.is_some() && now.kind == Kind::File && by_others > round.pinned_at {
            return Err(changed_by_both(path));
        }
        Ok(())
    }

    fn has_job_written(&self, folder: InodeId, name: &str) -> bool {
        self.earlier.iter().any(|round| round.names.get(&folder).is_some_and(|names| names.contains_key(name)))
    }

    /// `folder`, and the one to which its `path` leads now.
    async fn with_successor(&self, folder: Folder, path: &FsPath) -> Result<BTreeSet<InodeId>> {
        let now = if_there(self.files.at(&self.pin).stat(path).await)?.filter(|now| now.kind == Kind::Dir);
        Ok(now.map(|now| now.inode).into_iter().chain([folder.inode]).collect())
    }

    async fn stat_in(&self, round: usize, folder: InodeId, seen_at: &FsPath, name: &str) -> Result<Option<Stat>> {
        let Some(place) = self.place_of(round, folder, seen_at).await? else { return Ok(None) };
        if_there(self.files.at(self.pin_of(round)).lstat(&place.join(name)?).await)
    }

    async fn place_of(&self, round: usize, inode: InodeId, seen_at: &FsPath) -> Result<Option<FsPath>> {
        // No listing leads to where removed files are kept.
        let system = FsPath::root().join(SYSTEM_FOLDER)?;
        let kept = system.join(seen_at.as_str().trim_start_matches('/')).unwrap_or(system);
        for seen_at in [seen_at.clone(), kept] {
            let found = if_there(self.files.at(self.pin_of(round)).run(vec![Op::Find { inode, seen_at }]).await)?;
            if let Some(Answer::Path(place)) = found.and_then(|mut answers| answers.pop()) {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }
}

fn if_there<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind.ends_transaction() => Err(error),
        result => Ok(result.ok()),
    }
}

fn changed_by_both(path: &FsPath) -> Error {
    Error::invalid(format!(
        "the job itself changed {path:.200}, or a folder above it, before it was resumed, and so has somebody else; \
         `data` cannot show one change without the other, so submit the job with --again"
    ))
}
