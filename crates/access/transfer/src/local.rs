//! A tree on this machine, reached through a descriptor of its top.
//!
//! No symbolic link below the top is ever followed. Root may be copying a tree whose owner is changing it meanwhile.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use pactfs_types::acl::Acls;
use pactfs_types::op::Kind;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, Stat, fstat, openat, readlinkat, statat};

use crate::accounts::{Database, LocalAccounts};
use crate::facts::{Facts, FileId, Storage};
use crate::listing::{Entries, Listing};
use crate::tree::{SourceTree, TreeFolder, join, split};

pub const CAUTIOUS: OFlags = OFlags::NOFOLLOW.union(OFlags::CLOEXEC).union(OFlags::NONBLOCK);

#[derive(Clone)]
pub struct LocalTree {
    top: Arc<File>,
    top_path: Arc<PathBuf>,
    pub accounts: Arc<LocalAccounts>,
}

impl LocalTree {
    pub fn open(path: &Path) -> Result<Self> {
        let top = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        ensure!(top.metadata()?.is_dir(), "{} is not a folder; `put` and `get` copy one file", path.display());
        Ok(Self { top: top.into(), top_path: path.to_owned().into(), accounts: Arc::default() })
    }

    pub fn open_or_make(path: &Path, accounts: LocalAccounts) -> Result<Self> {
        let parents = path.parent().map_or(Ok(()), std::fs::create_dir_all);
        match parents.and_then(|()| DirBuilder::new().mode(0o700).create(path)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                bail!("cannot make {}: {error}", path.display())
            }
            _ => Ok(Self { accounts: accounts.into(), ..Self::open(path)? }),
        }
    }

    /// Those of the folder that holds the top.
    pub fn acls_above(&self) -> Result<Acls> {
        let above = openat(&self.top, "..", CAUTIOUS | OFlags::DIRECTORY | OFlags::PATH, Mode::empty());
        // Its owner may have closed the top to themselves.
        above.map_or(Ok(Acls::NONE), |above| Ok(self.accounts.acls_of(above, Kind::Dir, 0)?.1))
    }

    /// For messages.
    pub fn shown(&self, path: &str) -> String {
        self.top_path.join(path).display().to_string()
    }

    /// Runs `work` where it may block.
    pub async fn with<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> Result<T> + Send + 'static) -> Result<T> {
        let tree = self.clone();
        tokio::task::spawn_blocking(move || work(&tree)).await?
    }

    pub fn open_folder(&self, path: &str) -> Result<OwnedFd> {
        let enter = |folder: &dyn AsFd, name| openat(folder, name, CAUTIOUS | OFlags::DIRECTORY, Mode::empty());
        let mut names = path.split('/').filter(|name| !name.is_empty());
        let folder = enter(&self.top, ".").and_then(|top| names.try_fold(top, |folder, name| enter(&folder, name)));
        folder.with_context(|| format!("cannot open {}", self.shown(path)))
    }

    /// The same by `O_PATH`, which needs no right to the folder itself.
    pub fn reach_folder(&self, path: &str) -> Result<OwnedFd> {
        let flags = CAUTIOUS | OFlags::DIRECTORY | OFlags::PATH;
        let mut names = path.split('/').filter(|name| !name.is_empty());
        let folder = names.try_fold(self.top.try_clone()?.into(), |it, name| openat(it, name, flags, Mode::empty()));
        folder.with_context(|| format!("cannot open {}", self.shown(path)))
    }

    /// Fails unless it is still as it was listed.
    pub fn open_file(&self, folder: &OwnedFd, path: &str, listed: &Facts) -> Result<File> {
        let file = openat(folder, split(path).1, CAUTIOUS, Mode::empty());
        let file = File::from(file.with_context(|| format!("cannot read {}", self.shown(path)))?);
        self.check_unchanged(&file, path, listed).map(|()| file)
    }

    pub fn check_unchanged(&self, file: &File, path: &str, listed: &Facts) -> Result<()> {
        let now = self.facts(&fstat(file)?, None)?;
        let is_same = (now.id, now.ctime_ns) == (listed.id, listed.ctime_ns) && now.looks_like(listed);
        ensure!(is_same, "{} changed while it was being copied; run the command again to go on", self.shown(path));
        Ok(())
    }

    fn list_now(&self, path: &str) -> Result<Listing> {
        let (folder, mut entries) = (self.open_folder(path)?, Entries::default());
        for entry in Dir::read_from(&folder)? {
            let entry = entry?;
            let name = entry.file_name();
            if [c".", c".."].contains(&name) {
                continue;
            }
            let describe = || {
                let stat = statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW)?;
                let is_link = FileType::from_raw_mode(stat.st_mode) == FileType::Symlink;
                let target = is_link.then(|| readlinkat(&folder, name, Vec::new())).transpose()?;
                let not_utf8 = "names and links in pactfs must be UTF-8; rename it";
                let target = target.map(|target| target.into_string()).transpose().ok().context(not_utf8)?;
                let (name, mut facts) = (name.to_str().ok().context(not_utf8)?, self.facts(&stat, target)?);
                (facts.mode, facts.acls) = self.accounts.acls_in(&folder, name, facts.kind, facts.mode)?;
                anyhow::Ok((name.to_owned(), facts))
            };
            let (name, facts) = describe().with_context(|| self.shown(&join(path, &name.to_string_lossy())))?;
            entries.push(name, facts);
        }
        Ok(Listing { itself: self.facts_of_open(&folder)?, entries })
    }

    /// What is at this path now, but for a link's target.
    pub fn look_at(&self, path: &str) -> Result<Facts> {
        let (folder, name) = (self.reach_folder(split(path).0)?, if path.is_empty() { "." } else { split(path).1 });
        self.facts_of_open(&openat(folder, name, CAUTIOUS | OFlags::PATH, Mode::empty())?)
    }

    fn facts_of_open(&self, opened: &OwnedFd) -> Result<Facts> {
        let mut facts = self.facts(&fstat(opened)?, None)?;
        (facts.mode, facts.acls) = self.accounts.acls_of(opened, facts.kind, facts.mode)?;
        Ok(facts)
    }

    /// But for its ACLs.
    fn facts(&self, stat: &Stat, target: Option<String>) -> Result<Facts> {
        let kind = match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile => Kind::File,
            FileType::Directory => Kind::Dir,
            FileType::Symlink => Kind::Symlink,
            FileType::Fifo => Kind::Fifo,
            FileType::Socket => Kind::Socket,
            _ => bail!("pactfs cannot hold a device; move it out of the tree"),
        };
        Ok(Facts {
            kind,
            size: if kind == Kind::File { stat.st_size as u64 } else { 0 },
            mode: stat.st_mode as u16 & 0o7777,
            acls: Acls::NONE,
            mtime_ns: stat.st_mtime.saturating_mul(1_000_000_000).saturating_add(stat.st_mtime_nsec as i64),
            ctime_ns: stat.st_ctime.saturating_mul(1_000_000_000).saturating_add(stat.st_ctime_nsec as i64),
            owner: self.accounts.name(Database::Users, stat.st_uid)?,
            group: self.accounts.name(Database::Groups, stat.st_gid)?,
            target,
            storage: Storage::default(),
            id: FileId::Local { device: stat.st_dev, inode: stat.st_ino },
            may_have_other_names: stat.st_nlink > 1,
        })
    }
}

impl SourceTree for LocalTree {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing> {
        let path = folder.path.clone();
        self.with(move |tree| tree.list_now(&path)).await
    }
}
