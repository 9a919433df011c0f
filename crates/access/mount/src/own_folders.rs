//! The folders that a transaction's mount has made, and the names that it has put in them.
//!
//! Nobody else can see such a folder. So we know which names it lacks, and that making one will succeed if a like one has been made
//! there. Such a step is *deferred*: we foretell its answer, and do not wait for it. It ends by checking the inode's number, and
//! if it fails the transaction does not commit. All this holds only until a command joins the transaction.

use std::sync::Arc;

use pactfs_types::InodeId;
use pactfs_types::op::{Kind, Stat};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::attributes::NewMode;
use crate::nodes::Link;

const OWNER_MAY_SEARCH: u16 = 0o100;
const OWNER_MAY_ALL: u16 = 0o700;

#[derive(Default)]
pub struct OwnFolders {
    /// `None` unless it is in use.
    known: Mutex<Option<Known>>,
    /// A transaction numbers its inodes in order. So whoever foretells a number, or learns the next, must be alone.
    making: RwLock<()>,
}

#[derive(Default)]
struct Known {
    folders: FxHashMap<InodeId, Folder>,
    next_inode: Option<InodeId>,
}

#[derive(Default)]
struct Folder {
    /// None is ever taken out.
    names: FxHashSet<String>,
    /// What the cluster has made here, by whether a folder was asked for, and with which mode. A folder shares these with the one in which it was
    /// made, since it has inherited all that it passes on.
    precedents: Arc<Mutex<FxHashMap<(bool, NewMode), Stat>>>,
}

/// Keep it until the step that makes an inode has been answered or deferred.
#[expect(dead_code, reason = "they are only held")]
pub enum Making<'a> {
    Alone(RwLockWriteGuard<'a, ()>),
    BesideOthers(RwLockReadGuard<'a, ()>),
}

impl OwnFolders {
    pub fn begin(&self) {
        *self.known.lock() = Some(Known::default());
    }

    /// When it returns, all that has been deferred comes before any later step.
    pub async fn end(&self) {
        *self.known.lock() = None;
        drop(self.making.write().await);
    }

    pub fn is_in_use(&self) -> bool {
        self.known.lock().is_some()
    }

    pub fn has(&self, folder: InodeId) -> bool {
        self.known.lock().as_ref().is_some_and(|known| known.folders.contains_key(&folder))
    }

    pub fn lacks(&self, link: &Link) -> bool {
        let known = self.known.lock();
        let folder = known.as_ref().and_then(|known| known.folders.get(&link.folder.inode));
        folder.is_some_and(|folder| !folder.names.contains(&link.name))
    }

    /// Call this before the request that may make the name.
    pub fn note_name(&self, link: &Link) {
        if let Some(folder) = self.known.lock().as_mut().and_then(|known| known.folders.get_mut(&link.folder.inode)) {
            folder.names.insert(link.name.clone());
        }
    }

    /// Call this before a step that makes an inode. Gives its stat, but for the times, if that can be foretold.
    pub async fn begin_making(&self, link: &Link, (kind, mode): (Kind, NewMode)) -> (Making<'_>, Option<Stat>) {
        let making = match self.has(link.folder.inode) {
            true => Making::Alone(self.making.write().await),
            false => Making::BesideOthers(self.making.read().await),
        };
        let foretold = self.known.lock().as_mut().and_then(|known| {
            // A step that fails may use up a number too.
            let (inode, folder) = (known.next_inode.take(), known.folders.get_mut(&link.folder.inode)?);
            let is_free = folder.names.insert(link.name.clone()) && matches!(making, Making::Alone(_));
            let precedent = folder
                .precedents
                .lock()
                .get(&(kind == Kind::Dir, mode))
                .filter(|it| is_free && it.kind == kind)?
                .clone();
            Some(Stat { inode: inode?, ..precedent })
        });
        (making, foretold)
    }

    /// Call this before the kernel hears of it. `mode` is the one that was asked for.
    pub fn note_made(&self, making: &Making<'_>, link: &Link, mode: NewMode, stat: &Stat) {
        let known = &mut *self.known.lock();
        let Some(Known { folders, next_inode }) = known else { return };
        let above = folders.get(&link.folder.inode).map(|above| above.precedents.clone());
        if let (Making::Alone(_), Some(above)) = (making, &above) {
            *next_inode = stat.inode.index.checked_add(1).map(|index| InodeId { index, ..stat.inode });
            if matches!(stat.kind, Kind::File | Kind::Dir) {
                above.lock().entry((stat.kind == Kind::Dir, mode)).or_insert_with(|| stat.clone());
            }
        }
        if stat.kind == Kind::Dir {
            let precedents = above.filter(|_| stat.mode & OWNER_MAY_ALL == OWNER_MAY_ALL).unwrap_or_default();
            folders.insert(stat.inode, Folder { precedents, ..Folder::default() });
            known.take_if(|_| stat.mode & OWNER_MAY_SEARCH == 0);
        }
    }

    /// Keep the result until the change of a folder's attributes has been answered or deferred. `mode` is the one that it may get.
    pub async fn begin_changing(&self, folder: InodeId, mode: Option<u16>) -> Option<Making<'_>> {
        let making = if self.is_in_use() { Making::Alone(self.making.write().await) } else { return None };
        let known = &mut *self.known.lock();
        // A lookup must be refused below a folder that cannot be searched, which only the cluster does.
        known.take_if(|_| mode.is_some_and(|mode| mode & OWNER_MAY_SEARCH == 0));
        known.as_mut()?.folders.entry(folder).and_modify(|folder| folder.precedents = Arc::default());
        Some(making)
    }
}
