//! `/.snapshots`: the named snapshots as read-only folders, which the top folder does not list.
//!
//! These nodes and handles have numbers of their own, by which a request is routed here, and share nothing with the live tree.
//! Every lookup, listing and `open` asks the cluster with the caller's rights, just as `--at` does. A snapshot's name can pass
//! to another snapshot, and its folders are then stale. A file's node stands for one version, and is read only where that is found.

mod file;
mod nodes;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::{Errno, FileHandle, FileType, INodeNo};
use pactfs_types::op::{Detail, Entry, Kind, Op, Rights, Stat, Xattrs};
use pactfs_types::{FsPath, InodeId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub use self::file::PastFile;
pub use self::nodes::PastNode;
use self::nodes::{PastNodes, Place, position_of, shown_number};
use crate::attributes::file_type;
use crate::fault::{FuseError, Result};
use crate::long_listing::LongListing;
use crate::nodes::join;
use crate::stats::{planting_probes, shows_planting};
use crate::tenants::Tenant;

pub const SNAPSHOTS_NAME: &str = ".snapshots";
/// The live tree's numbers are far below this, and the door's is above `LAST_NUMBER`.
const FIRST_NUMBER: u64 = 3 << 62;
const LAST_NUMBER: u64 = FIRST_NUMBER + (1 << 61);
/// `/.snapshots` itself.
pub const SNAPSHOTS_FOLDER: INodeNo = INodeNo(FIRST_NUMBER);
pub const READ_ONLY: FuseError = FuseError(Errno::EROFS);

/// Whether a node or a handle with this number is one of ours.
pub fn is_past(number: u64) -> bool {
    (FIRST_NUMBER..=LAST_NUMBER).contains(&number)
}

#[derive(Default)]
pub struct Snapshots {
    nodes: Mutex<PastNodes>,
    files: Mutex<FxHashMap<FileHandle, Arc<PastFile>>>,
    /// Each with its snapshot's name, unless it is `/.snapshots`.
    folders: Mutex<FxHashMap<FileHandle, (Option<String>, LongListing)>>,
    numbers_given: AtomicU64,
}

impl Snapshots {
    fn next_number(&self) -> u64 {
        FIRST_NUMBER + 1 + self.numbers_given.fetch_add(1, Ordering::Relaxed)
    }

    pub fn node(&self, number: INodeNo) -> Result<PastNode> {
        self.nodes.lock().get(number)
    }

    /// The node counts as told to the kernel.
    pub async fn look_up(&self, tenant: &Tenant, folder: INodeNo, name: &str) -> Result<(INodeNo, Stat)> {
        let place = match folder {
            SNAPSHOTS_FOLDER => {
                Place { snapshot: name.to_owned(), position: position_of(tenant, name).await?, path: FsPath::root() }
            }
            _ => {
                let above = self.node(folder)?.place;
                Place { path: join(&above.path, name)?, ..above }
            }
        };
        let stat = place.files(tenant).lstat(&place.path).await?;
        place.check_not_replaced(tenant).await?;
        let node = PastNode { place, stat: stat.clone() };
        Ok((self.nodes.lock().remember(node, || INodeNo(self.next_number())), stat))
    }

    pub fn forget(&self, number: INodeNo, lookups: u64) {
        self.nodes.lock().forget(number, lookups);
    }

    pub async fn check_rights(&self, tenant: &Tenant, number: INodeNo, rights: Rights) -> Result<()> {
        if rights.write {
            return Err(READ_ONLY);
        } else if number == SNAPSHOTS_FOLDER {
            return Ok(());
        }
        let place = self.node(number)?.place;
        Ok(place.files(tenant).run(vec![Op::CheckRights { path: place.path.clone(), rights }]).await.map(drop)?)
    }

    /// As it is stored.
    pub async fn read_link(&self, tenant: &Tenant, number: INodeNo) -> Result<String> {
        let PastNode { place, stat } = self.node(number)?;
        if shows_planting(place.files(tenant).run_steps(planting_probes(&place.path)).await?) {
            return Err(FuseError(Errno::EACCES));
        }
        stat.target.ok_or(FuseError(Errno::EINVAL))
    }

    pub async fn xattrs(&self, tenant: &Tenant, number: INodeNo) -> Result<Xattrs> {
        match self.node(number) {
            Ok(PastNode { place, stat }) if matches!(stat.kind, Kind::File | Kind::Dir) => {
                Ok(place.files(tenant).xattrs(&place.path).await?)
            }
            _ => Ok(Xattrs::new()),
        }
    }

    pub async fn open(&self, tenant: Arc<Tenant>, number: INodeNo) -> Result<FileHandle> {
        let (file, handle) = (PastFile::open(tenant, self.node(number)?).await?, FileHandle(self.next_number()));
        self.files.lock().insert(handle, Arc::new(file));
        Ok(handle)
    }

    pub fn file(&self, handle: FileHandle) -> Result<Arc<PastFile>> {
        self.files.lock().get(&handle).cloned().ok_or(FuseError(Errno::EBADF))
    }

    pub async fn open_folder(&self, tenant: &Tenant, number: INodeNo) -> Result<FileHandle> {
        let folder = if number == SNAPSHOTS_FOLDER {
            let shown = tenant.files.snapshots().await?.into_iter().filter(|it| it.only_for.is_none());
            let entry = |name| Entry { name, kind: Kind::Dir, inode: InodeId::ROOT, stat: None, note: None };
            (None, LongListing::of(shown.map(|it| entry(it.name)).collect()))
        } else {
            let (place, mut listing) = (self.node(number)?.place, LongListing::default());
            place.files(tenant).list_in_pages(&place.path, "", Detail::Names, |page| listing.push(page)).await?;
            place.check_not_replaced(tenant).await?;
            (Some(place.snapshot), listing)
        };
        let handle = FileHandle(self.next_number());
        self.folders.lock().insert(handle, folder);
        Ok(handle)
    }

    /// Gives `add` each name from `offset` on, with its number, the next offset and its kind, until that says that it is full
    /// or a page ends.
    pub fn list(
        &self,
        handle: FileHandle,
        offset: u64,
        mut add: impl FnMut(INodeNo, u64, FileType, &str) -> bool,
    ) -> Result<()> {
        let (dots, folders) = ([".", ".."], self.folders.lock());
        let (snapshot, listing) = folders.get(&handle).ok_or(FuseError(Errno::EBADF))?;
        let (before, page) = listing.page_at((offset as usize).saturating_sub(dots.len()))?;
        for place in offset as usize.. {
            let (name, number, kind) = match place.checked_sub(dots.len()).map(|index| page.get(index - before)) {
                None => (dots[place], INodeNo::ROOT, FileType::Directory),
                Some(None) => break,
                Some(Some(Entry { name, inode, kind, .. })) => {
                    (name.as_str(), shown_number(snapshot.as_ref().unwrap_or(name), *inode), file_type(*kind))
                }
            };
            if add(number, place as u64 + 1, kind, name) {
                break;
            }
        }
        Ok(())
    }

    /// For a file or a folder.
    pub fn close(&self, handle: FileHandle) {
        self.files.lock().remove(&handle);
        self.folders.lock().remove(&handle);
    }
}
