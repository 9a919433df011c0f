//! Changing a tree on this machine. Each file is written under a temporary name, synced, stamped, and then renamed.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use bytes::Bytes;
use indicatif::ProgressBar;
use pactfs_client::{FileRange, TO_THE_END};
use pactfs_types::acl::Acls;
use pactfs_types::drafts::is_draft_name;
use pactfs_types::op::Kind;
use parking_lot::Mutex;
use rustix::fs::{self, AtFlags, FileType, Gid, Mode, OFlags, Timespec, Timestamps, Uid};
use rustix::io::Errno;

use crate::accounts::Database;
use crate::compare::have_same_bytes;
use crate::drafts::{PRIVATE, Unfinished, close_draft, create_draft, draft_name, remove_draft, sweep};
use crate::facts::{Facts, FileId};
use crate::fence::Fence;
use crate::listing::Listing;
use crate::local::LocalTree;
use crate::stored::StoredTree;
use crate::tree::{
    CopyAttributes, Deed, DestinationTree, Lookalike, NameChange, Seen, SourceTree, TreeFolder, join, split,
};

/// A file up to this long is fetched in one request with the others of its batch.
const SMALL_FILE_BYTES_MAX: u64 = 4 << 20;

pub struct LocalDestination {
    pub tree: LocalTree,
    pub source: StoredTree,
    pub keeps_owners: bool,
    /// Those of the folder that holds the tree.
    pub acls_above: Acls,
    pub progress: ProgressBar,
    /// A folder on each of the filesystems that the copy lies on, by device.
    pub filesystems: Mutex<BTreeMap<u64, OwnedFd>>,
    pub fence: Arc<Fence>,
    /// Whether a listing had another export's token or draft. That export may have written there after the listing.
    pub has_met_another: AtomicBool,
    /// An original that was not copied, since a token has its name.
    pub left_out: Mutex<Option<String>>,
    /// Whether a name of the copy has been made, replaced or stamped.
    pub has_changed: Arc<AtomicBool>,
}

impl DestinationTree for LocalDestination {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing> {
        let listing = self.tree.list(folder).await?;
        let FileId::Local { device, .. } = listing.itself.id else { unreachable!("it was listed here") };
        if !self.filesystems.lock().contains_key(&device) {
            let path = folder.path.clone();
            let opened = self.tree.with(move |tree| tree.open_folder(&path)).await?;
            self.filesystems.lock().entry(device).or_insert(opened);
        }
        Ok(listing)
    }

    fn stamp_for(&self, original: &Facts) -> Result<CopyAttributes> {
        let keeps = |database, name| anyhow::Ok(self.keeps_owners && self.tree.accounts.id(database, name)?.is_some());
        let keeps_owner = keeps(Database::Users, &original.owner)?;
        let mut stamp = CopyAttributes::new(original, keeps_owner, keeps(Database::Groups, &original.group)?);
        if !self.keeps_owners && original.has_groups_rights() {
            stamp.group = self.tree.accounts.own_group(&original.group)?;
        }
        let (mode, acls) = self.tree.accounts.known_part(stamp.mode, &stamp.acls)?;
        Ok(CopyAttributes { mode, acls, ..stamp }.below(&self.acls_above, original.kind))
    }

    fn is_anothers(&self, copy: &Facts) -> bool {
        let us = rustix::process::geteuid();
        !us.is_root() && self.tree.accounts.name(Database::Users, us.as_raw()).is_ok_and(|us| us != copy.owner)
    }

    async fn have_same_bytes(&self, folder: &str, files: Vec<Lookalike>) -> Result<Vec<bool>> {
        let files = files.into_iter().map(|file| (file.name, file.copy)).collect();
        have_same_bytes(&self.tree, &self.source, folder, files, async |outage| Err(outage.into())).await
    }

    fn is_left_over(&self, name: &str, kind: Kind) -> bool {
        kind != Kind::Dir && is_draft_name(name)
    }

    async fn sweep(&self, folder: String) -> Result<()> {
        let fence = self.fence.clone();
        self.tree.with(move |tree| fence.check(&folder).and_then(|()| sweep(tree, folder))).await
    }

    async fn prepare_to_change(&self, folder: &str) -> Result<bool> {
        let (fence, path) = (self.fence.clone(), folder.to_owned());
        let extended = self.tree.with(move |_| fence.extend_to(&path)).await;
        extended.with_context(|| format!("cannot write in {}", self.tree.shown(folder)))?;
        Ok(!self.fence.has_grown())
    }

    async fn perform(&self, folder: &Seen, mut tasks: Vec<NameChange>) -> Result<()> {
        for task in tasks.extract_if(.., |task| self.fence.may_stay(&folder.path, &task.name)) {
            if !matches!(task.deed, Deed::Remove) {
                *self.left_out.lock() = Some(self.source.path(&join(&folder.path, &task.name))?.to_string());
            }
        }
        // The file may be in a folder that is left for the next pass.
        tasks.retain(|task| !(matches!(task.deed, Deed::Link(..)) && self.fence.has_grown()));
        self.has_met_another.fetch_or(tasks.iter().any(|task| matches!(task.deed, Deed::Remove)), Ordering::Relaxed);
        let (path, names) = (folder.path.clone(), tasks.iter().map(|task| task.name.clone()).collect());
        let mut drafts = Unfinished { folder: self.tree.with(move |tree| tree.open_folder(&path)).await?, names };
        let (mut ranges, mut contents) = (Vec::new(), Vec::new());
        for task in &tasks {
            let path = join(&folder.path, &task.name);
            match task.deed {
                Deed::Copy(Facts { kind: Kind::File, size: ..=SMALL_FILE_BYTES_MAX, .. }) => {
                    ranges.push(FileRange { path: self.source.path(&path)?, offset: 0, length: SMALL_FILE_BYTES_MAX });
                    contents.push(task.name.clone());
                }
                Deed::Copy(Facts { kind: Kind::File, .. }) => self.download(path).await?,
                _ => {}
            }
        }
        let read = if ranges.is_empty() { Vec::new() } else { self.source.files.read_many(&ranges).await? };
        let mut small_files = BTreeMap::new();
        for (name, bytes) in contents.into_iter().zip(read) {
            small_files.insert(name, bytes.inspect(|bytes| self.progress.inc(bytes.len() as u64))?);
        }
        let stamp_of = |task: &NameChange| task.deed.original().map(|original| self.stamp_for(original));
        let (stamps, path) = (Vec::from_iter(tasks.iter().map(stamp_of)), folder.path.clone());
        let (fence, has_changed) = (self.fence.clone(), self.has_changed.clone());
        let perform_all = move |tree: &LocalTree| {
            tasks.iter().zip(stamps).try_for_each(|(task, stamp)| {
                let (stamp, bytes) = (stamp.transpose()?, small_files.remove(&task.name));
                let performed = perform_one(tree, &fence, (&path, &drafts.folder), task, stamp, bytes);
                has_changed.fetch_or(performed.is_ok() && !matches!(task.deed, Deed::Remove), Ordering::Relaxed);
                performed.with_context(|| format!("cannot write {}", tree.shown(&join(&path, &task.name))))
            })?;
            drafts.names.clear();
            Ok(())
        };
        self.tree.with(perform_all).await
    }

    async fn stamp_folders(&self, folders: Vec<(Seen, CopyAttributes)>) -> Result<()> {
        let (fence, has_changed) = (self.fence.clone(), self.has_changed.clone());
        let stamp_all = move |tree: &LocalTree| {
            folders.iter().try_for_each(|(Seen { path, .. }, stamp)| {
                fence.check(path)?;
                let stamped = set_stamp(tree, &tree.open_folder(path)?, ".", Kind::Dir, stamp);
                has_changed.fetch_or(stamped.is_ok(), Ordering::Relaxed);
                stamped.with_context(|| format!("cannot set the attributes of {}", tree.shown(path)))
            })
        };
        self.tree.with(stamp_all).await
    }
}

impl LocalDestination {
    /// Makes names and attributes durable, with those that a killed run has left.
    pub fn sync(&self) -> Result<()> {
        Ok(self.filesystems.lock().values().try_for_each(fs::syncfs)?)
    }

    /// Leaves a large file under its temporary name.
    async fn download(&self, path: String) -> Result<()> {
        let mut reader = self.source.files.reader(&self.source.path(&path)?, 0, TO_THE_END);
        let cannot = format!("cannot write {}", self.tree.shown(&path));
        let create = move |tree: &LocalTree| create_draft(&tree.open_folder(split(&path).0)?, split(&path).1);
        let mut file = self.tree.with(create).await.context(cannot.clone())?;
        while let Some(bytes) = reader.next().await? {
            self.progress.inc(bytes.len() as u64);
            let write = move |_: &LocalTree| Ok(file.write_all(&bytes).map(|()| file)?);
            file = self.tree.with(write).await.context(cannot.clone())?;
        }
        self.tree.with(move |_| close_draft(file)).await.context(cannot)
    }
}

fn perform_one(
    tree: &LocalTree,
    fence: &Fence,
    (path, folder): (&str, &OwnedFd),
    task: &NameChange,
    stamp: Option<CopyAttributes>,
    bytes: Option<Bytes>,
) -> Result<()> {
    let (name, draft) = (task.name.as_str(), draft_name(&task.name));
    fence.check(path)?;
    match &task.deed {
        Deed::Remove => return remove_draft(folder, name),
        Deed::Restamp(original, _) => {
            return stamp.map_or(Ok(()), |it| set_stamp(tree, folder, name, original.kind, &it));
        }
        Deed::Copy(Facts { kind: Kind::Dir, .. }) => {
            if task.replaces.is_some() {
                fs::unlinkat(folder, name, AtFlags::empty())?;
            }
            return Ok(fs::mkdirat(folder, name, Mode::RWXU)?);
        }
        Deed::Copy(Facts { kind: Kind::File, .. }) => {
            if let Some(bytes) = bytes {
                let mut file = create_draft(folder, name)?;
                file.write_all(&bytes)?;
                close_draft(file)?;
            }
        }
        Deed::Copy(Facts { target: Some(target), .. }) => fs::symlinkat(target, folder, &draft)?,
        Deed::Copy(Facts { kind, .. }) => {
            let kind = if *kind == Kind::Fifo { FileType::Fifo } else { FileType::Socket };
            fs::mknodat(folder, &draft, kind, PRIVATE, 0)?
        }
        Deed::Link(from, first, _) => {
            let from = tree.open_folder(&from.path)?;
            fs::linkat(&from, first, folder, &draft, AtFlags::empty())?
        }
    }
    if let Some((original, stamp)) = task.deed.original().zip(stamp) {
        set_stamp(tree, folder, &draft, original.kind, &stamp).map_err(|error| match error.downcast_ref() {
            Some(&Errno::NOENT) => anyhow::anyhow!("its draft was removed, as an export from another machine would do"),
            _ => error,
        })?;
    }
    fence.check_for_rename(path)?;
    fs::renameat(folder, &draft, folder, name)?;
    if matches!(task.deed, Deed::Link(..)) {
        // Renaming does nothing if both names are of one file already.
        _ = fs::unlinkat(folder, &draft, AtFlags::empty());
    }
    Ok(())
}

/// The folder's owner may put a link in the name's place at any time, so all is done through one descriptor.
fn set_stamp(tree: &LocalTree, folder: &OwnedFd, name: &str, kind: Kind, stamp: &CopyAttributes) -> Result<()> {
    let it = fs::openat(folder, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    // Older kernels set no time or mode through such a descriptor itself.
    let (before, itself) = (fs::fstat(&it)?, format!("/proc/self/fd/{}", it.as_raw_fd()));
    let is_link = FileType::from_raw_mode(before.st_mode) == FileType::Symlink;
    anyhow::ensure!(is_link == (kind == Kind::Symlink), "it was replaced meanwhile");
    let id = |database, name: &Option<String>| name.as_ref().map_or(Ok(None), |it| tree.accounts.id(database, it));
    let (owner, group) = (id(Database::Users, &stamp.owner)?, id(Database::Groups, &stamp.group)?);
    // The new group must not have the old one's rights meanwhile.
    let group = group.filter(|&group| group != before.st_gid);
    if !is_link && before.st_mode & 0o077 != 0 && group.is_some() {
        fs::chmod(&itself, Mode::from_raw_mode(before.st_mode & 0o700))?;
    }
    if owner.or(group).is_some() {
        fs::chownat(&it, "", owner.map(Uid::from_raw), group.map(Gid::from_raw), AtFlags::EMPTY_PATH)?;
    }
    const SECOND_NS: i64 = 1_000_000_000;
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        last_modification: Timespec {
            tv_sec: stamp.mtime_ns.div_euclid(SECOND_NS),
            tv_nsec: stamp.mtime_ns.rem_euclid(SECOND_NS),
        },
    };
    fs::utimensat(fs::CWD, &itself, &times, AtFlags::empty())?;
    if !is_link {
        tree.accounts.set_mode_and_acls(&it, kind, stamp.mode, &stamp.acls)?;
    }
    Ok(())
}
