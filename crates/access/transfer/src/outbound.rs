//! Changing a tree on this machine. Each file is written under a temporary name, stamped, and then renamed.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::LazyLock;

use anyhow::{Context, Result};
use bytes::Bytes;
use indicatif::ProgressBar;
use pactfs_client::{FileRange, TO_THE_END};
use pactfs_types::op::Kind;
use rustix::fs::{self, AtFlags, FileType, Gid, Mode, OFlags, Timespec, Timestamps, Uid};
use rustix::io::Errno;

use crate::accounts::Database;
use crate::compare::have_same_bytes;
use crate::facts::Facts;
use crate::listing::Listing;
use crate::local::LocalTree;
use crate::stored::StoredTree;
use crate::tree::{
    CopyAttributes, Deed, DestinationTree, Lookalike, NameChange, Seen, SourceTree, TreeFolder, join, split,
};

/// A file up to this long is fetched in one request with the others of its batch.
const SMALL_FILE_BYTES_MAX: u64 = 4 << 20;
const DRAFT_PREFIX: &str = ".pactfs-draft-";
const DRAFT_DIGITS: usize = 16;
const PRIVATE: Mode = Mode::RUSR.union(Mode::WUSR);

pub struct LocalDestination {
    pub tree: LocalTree,
    pub source: StoredTree,
    pub keeps_owners: bool,
    pub progress: ProgressBar,
}

impl DestinationTree for LocalDestination {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing> {
        self.tree.list(folder).await
    }

    fn stamp_for(&self, original: &Facts) -> CopyAttributes {
        let keeps = |database, name| self.keeps_owners && self.tree.accounts.id(database, name).is_some();
        CopyAttributes::new(original, keeps(Database::Users, &original.owner), keeps(Database::Groups, &original.group))
    }

    async fn have_same_bytes(&self, folder: &str, files: Vec<Lookalike>) -> Result<Vec<bool>> {
        let files = files.into_iter().map(|file| (file.name, file.copy)).collect();
        have_same_bytes(&self.tree, &self.source, folder, files).await
    }

    fn is_left_over(&self, name: &str, kind: Kind) -> bool {
        let is_hash = |rest: &str| rest.len() == DRAFT_DIGITS && rest.bytes().all(|digit| digit.is_ascii_hexdigit());
        kind != Kind::Dir && name.strip_prefix(DRAFT_PREFIX).is_some_and(is_hash)
    }

    async fn perform(&self, folder: &Seen, tasks: Vec<NameChange>) -> Result<()> {
        let (mut ranges, mut contents) = (Vec::new(), Vec::new());
        for task in &tasks {
            let path = join(&folder.path, &task.name);
            match task.deed {
                Deed::Copy(Facts { kind: Kind::File, size: ..=SMALL_FILE_BYTES_MAX, .. }) => {
                    ranges.push(FileRange { path: self.source.path(&path)?, offset: 0, length: SMALL_FILE_BYTES_MAX });
                    contents.push(task.name.clone());
                }
                Deed::Copy(Facts { kind: Kind::File, .. }) => self.download(path, task.clone()).await?,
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
        let perform_all = move |tree: &LocalTree| {
            let folder = tree.open_folder(&path)?;
            tasks.iter().zip(stamps).try_for_each(|(task, stamp)| {
                let performed = perform_one(tree, &folder, task, stamp, small_files.remove(&task.name));
                performed.with_context(|| format!("cannot write {}", tree.shown(&join(&path, &task.name))))
            })
        };
        self.tree.with(perform_all).await
    }

    async fn stamp_folders(&self, folders: Vec<(Seen, CopyAttributes)>) -> Result<()> {
        let stamp_all = move |tree: &LocalTree| {
            folders.iter().try_for_each(|(Seen { path, .. }, stamp)| {
                let stamped = set_stamp(tree, &tree.open_folder(path)?, ".", Kind::Dir, stamp);
                stamped.with_context(|| format!("cannot set the attributes of {}", tree.shown(path)))
            })
        };
        self.tree.with(stamp_all).await
    }
}

impl LocalDestination {
    /// Leaves a large file under its temporary name.
    async fn download(&self, path: String, task: NameChange) -> Result<()> {
        let mut reader = self.source.files.reader(&self.source.path(&path)?, 0, TO_THE_END);
        let cannot = format!("cannot write {}", self.tree.shown(&path));
        let create = move |tree: &LocalTree| create_draft(&tree.open_folder(split(&path).0)?, split(&path).1);
        let mut file = self.tree.with(create).await.context(cannot.clone())?;
        while let Some(bytes) = reader.next().await? {
            self.progress.inc(bytes.len() as u64);
            let write = move |_: &LocalTree| Ok(file.write_all(&bytes).map(|()| file)?);
            file = self.tree.with(write).await.context(cannot.clone())?;
        }
        self.tree.with(move |_| close_draft(file, &task)).await.context(cannot)
    }
}

fn perform_one(
    tree: &LocalTree,
    folder: &OwnedFd,
    task: &NameChange,
    stamp: Option<CopyAttributes>,
    bytes: Option<Bytes>,
) -> Result<()> {
    let (name, draft) = (task.name.as_str(), draft_name(&task.name));
    match &task.deed {
        Deed::Remove => {
            // Its run may have renamed it since.
            return match fs::unlinkat(folder, name, AtFlags::empty()) {
                Err(Errno::NOENT) => Ok(()),
                removed => Ok(removed?),
            };
        }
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
                close_draft(file, task)?;
            }
        }
        Deed::Copy(Facts { target: Some(target), .. }) => {
            afresh(folder, &draft, || fs::symlinkat(target, folder, &draft))?
        }
        Deed::Copy(Facts { kind, .. }) => {
            let kind = if *kind == Kind::Fifo { FileType::Fifo } else { FileType::Socket };
            afresh(folder, &draft, || fs::mknodat(folder, &draft, kind, PRIVATE, 0))?
        }
        Deed::Link(from, first) => {
            let from = tree.open_folder(&from.path)?;
            afresh(folder, &draft, || fs::linkat(&from, first, folder, &draft, AtFlags::empty()))?
        }
    }
    if let Some((original, stamp)) = task.deed.original().zip(stamp) {
        set_stamp(tree, folder, &draft, original.kind, &stamp).map_err(|error| match error.downcast_ref() {
            Some(&Errno::NOENT) => anyhow::anyhow!("its draft was removed, as another export to this folder would do"),
            _ => error,
        })?;
    }
    fs::renameat(folder, &draft, folder, name)?;
    if matches!(task.deed, Deed::Link(..)) {
        // Renaming does nothing if both names are of one file already.
        _ = fs::unlinkat(folder, &draft, AtFlags::empty());
    }
    Ok(())
}

/// No other run has it, so none can publish what another is still writing.
fn draft_name(name: &str) -> String {
    static RUN: LazyLock<[u8; 32]> = LazyLock::new(rand::random);
    format!("{DRAFT_PREFIX}{:.DRAFT_DIGITS$}", blake3::keyed_hash(&RUN, name.as_bytes()).to_hex())
}

/// The mount and NFS may refuse bytes only now. A power cut must not leave a short file in place of a whole one.
fn close_draft(file: File, task: &NameChange) -> Result<()> {
    if task.replaces.is_some() {
        file.sync_data()?;
    }
    Ok(nix::unistd::close(file)?)
}

fn create_draft(folder: &OwnedFd, name: &str) -> Result<File> {
    let (draft, flags) = (draft_name(name), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC);
    Ok(afresh(folder, &draft, || fs::openat(folder, &draft, flags, PRIVATE))?.into())
}

fn afresh<T>(folder: &OwnedFd, draft: &str, make: impl Fn() -> rustix::io::Result<T>) -> rustix::io::Result<T> {
    match make() {
        Err(Errno::EXIST) => fs::unlinkat(folder, draft, AtFlags::empty()).and_then(|()| make()),
        made => made,
    }
}

/// The folder's owner may put a link in the name's place at any time, so all is done through one descriptor.
fn set_stamp(tree: &LocalTree, folder: &OwnedFd, name: &str, kind: Kind, stamp: &CopyAttributes) -> Result<()> {
    let it = fs::openat(folder, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    let is_link = FileType::from_raw_mode(fs::fstat(&it)?.st_mode) == FileType::Symlink;
    anyhow::ensure!(is_link == (kind == Kind::Symlink), "it was replaced meanwhile");
    let id = |database, name: &Option<String>| tree.accounts.id(database, name.as_ref()?);
    let (owner, group) = (id(Database::Users, &stamp.owner), id(Database::Groups, &stamp.group));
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
    // Older kernels set neither of these through such a descriptor itself.
    let itself = format!("/proc/self/fd/{}", it.as_raw_fd());
    fs::utimensat(fs::CWD, &itself, &times, AtFlags::empty())?;
    if !is_link {
        fs::chmod(&itself, Mode::from_raw_mode(stamp.mode.into()))?;
    }
    Ok(())
}
