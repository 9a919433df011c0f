//! Open folders, and the names that each has read.
//!
//! A listing is of one snapshot. A long one is fetched in the background, so its first name comes at once, and a slow reader
//! holds no snapshot open.

use std::sync::Arc;

use fuser::{Errno, FileHandle, FileType, INodeNo};
use futures::FutureExt;
use futures::future::RemoteHandle;
use pactfs_types::FsPath;
use pactfs_types::op::{Answer, Detail, Entry, Op, PAGE_MAX};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::attributes::file_type;
use crate::fault::{FuseError, Result};
use crate::long_listing::LongListing;
use crate::nodes::{Node, usual_number};
use crate::paths::lock_paths;
use crate::tenants::Tenant;
use crate::tree::{Tree, expect_folder};

/// `.` and `..` come first.
const DOTS: usize = 2;

#[derive(Default)]
pub struct Listings(Mutex<FxHashMap<FileHandle, OpenFolder>>);

#[derive(Clone)]
pub struct OpenFolder {
    tenant: Arc<Tenant>,
    node: Arc<Node>,
    /// All of one snapshot, from when the first is needed.
    entries: Option<Arc<Fetching>>,
    /// The page that is being read, after the number of entries before it.
    page: (usize, Arc<Vec<Entry>>),
}

/// Dropping it fetches no more.
struct Fetching {
    /// The pages so far, and how the fetching has ended, if it has.
    fetched: watch::Receiver<(LongListing, Option<pactfs_types::Result<()>>)>,
    _task: Option<RemoteHandle<()>>,
}

pub struct Listed<'a> {
    pub name: &'a str,
    pub number: INodeNo,
    pub kind: FileType,
    /// The offset of the one after it.
    pub next: u64,
}

impl Listings {
    pub fn open(&self, handle: FileHandle, tenant: Arc<Tenant>, node: Arc<Node>) {
        self.0.lock().insert(handle, OpenFolder { tenant, node, entries: None, page: Default::default() });
    }

    /// At offset 0 the folder is read afresh. The kernel sends one such request at a time.
    pub async fn read(&self, tree: &Tree, handle: FileHandle, offset: u64) -> Result<OpenFolder> {
        let mut folder = self.0.lock().get(&handle).cloned().ok_or(FuseError(Errno::EBADF))?;
        if offset == 0 || folder.entries.is_none() {
            folder.entries = Some(Arc::new(Fetching::begin(tree, &folder.tenant, &folder.node).await?));
            folder.page = Default::default();
        }
        let (index, (before, page)) = ((offset as usize).saturating_sub(DOTS), &folder.page);
        if let Some(entries) = folder.entries.as_ref().filter(|_| !(*before..before + page.len()).contains(&index)) {
            folder.page = entries.page_at(index).await?;
            self.0.lock().insert(handle, folder.clone());
        }
        Ok(folder)
    }

    pub fn close(&self, handle: FileHandle) {
        self.0.lock().remove(&handle);
    }
}

impl Fetching {
    async fn begin(tree: &Tree, tenant: &Tenant, folder: &Node) -> Result<Self> {
        let detail = Detail::Names;
        let list = |path: &FsPath| vec![Op::List { path: path.clone(), after: None, limit: PAGE_MAX, detail }];
        if let Some(Answer::Listing(page)) = tree.ask(tenant, folder, list).await?.pop()
            && !page.more
        {
            return Ok(Self { fetched: watch::channel((LongListing::of(page.entries), Some(Ok(())))).1, _task: None });
        }
        let files = tenant.files.consistent().await?;
        let (_paths, path) = (lock_paths(&[folder], &[]).await, folder.path()?);
        files.run(expect_folder(folder)?).await.map_err(FuseError::of_known_file)?;
        let (progress, fetched) = watch::channel((LongListing::default(), None));
        let fetching = async move {
            let take = |page| progress.send_modify(|(listing, _)| listing.push(page));
            let ended = files.list_in_pages(&path, "", detail, take).await;
            progress.send_modify(|(_, end)| *end = Some(ended));
        };
        // A transaction sees its own changes, so its program must make none between two pages.
        if tree.is_transaction {
            fetching.await;
            return Ok(Self { fetched, _task: None });
        }
        let (work, task) = fetching.remote_handle();
        tokio::spawn(work);
        Ok(Self { fetched, _task: Some(task) })
    }

    async fn page_at(&self, index: usize) -> Result<(usize, Arc<Vec<Entry>>)> {
        let mut fetched = self.fetched.clone();
        let fetched = fetched.wait_for(|(listing, end)| listing.has(index) || end.is_some()).await;
        match &*fetched.map_err(|_| FuseError::IO)? {
            (_, Some(Err(error))) => Err(FuseError::of_known_file(error.clone())),
            (listing, _) => listing.page_at(index),
        }
    }
}

impl OpenFolder {
    /// As far as the end of a page.
    pub fn from(&self, offset: u64) -> impl Iterator<Item = Listed<'_>> {
        let above = self.node.names().first().map_or(INodeNo::ROOT, |link| usual_number(link.folder.inode));
        let dots = [(".", usual_number(self.node.inode)), ("..", above)];
        (offset as usize..).map_while(move |place| {
            let next = place as u64 + 1;
            if let Some(&(name, number)) = dots.get(place) {
                return Some(Listed { name, number, kind: FileType::Directory, next });
            }
            let entry = self.page.1.get(place - DOTS - self.page.0)?;
            Some(Listed { name: &entry.name, number: usual_number(entry.inode), kind: file_type(entry.kind), next })
        })
    }
}
