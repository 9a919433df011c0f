//! A [`Files`] that answers from its machine's [cache of folders and small files](crate::data::folders). It is for mounts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_types::op::Stat;
use pactfs_types::{FsPath, InodeId, Result};

use super::backend::{Autocommit, Backend};
use super::files::Files;
use crate::data::folder_view::opening::CachedFile;
use crate::data::folder_view::view::FolderView;
use crate::data::folders::holder::{CachedSnapshot, FolderCache};
use crate::data::folders::small_files::Version;

/// How long a read waits for the bytes around it. Those may lie on datanodes that are down, while its own do not.
const REGION_PATIENCE: Duration = Duration::from_secs(3);

impl Files {
    /// A `Files` whose stats, listings and checks of rights come from the machine's cache where they can. Those are as fresh
    /// as any, provided that this machine's clock keeps running. Nothing else changes, and nothing does for a transaction.
    #[must_use]
    pub fn with_leases(&self) -> Self {
        match &self.0 {
            Backend::Autocommit(it) if it.at.is_none() => it.through(it.login.plane.leased_folders.clone()),
            _ => self.clone(),
        }
    }

    /// As [`Self::at`] for a job's snapshot, with a new cache that the result's clones share.
    #[must_use]
    pub fn cached_at(&self, snapshot: &str) -> Self {
        match self.at(snapshot).0 {
            Backend::Autocommit(it) => {
                let snapshot = CachedSnapshot { name: snapshot.to_owned(), as_user: it.login.delegation.clone() };
                it.through(FolderCache::new(it.login.cluster.clone(), Some(snapshot)))
            }
            joined => Self(joined),
        }
    }

    /// Opens a small file for reading, with all its bytes, unless it must be opened in the ordinary way.
    pub async fn open_cached(&self, path: &FsPath) -> Result<Option<CachedFile>> {
        let Some((it, folders)) = self.folders() else { return Ok(None) };
        folders.open(path).await.map_err(|error| it.login.met(error))
    }

    /// Reads `range` of a committed version that the caller has open. It calls `fetch` only for the parts that nobody on this
    /// machine has read lately, or is reading now.
    pub async fn read_shared<F>(&self, of: &Stat, range: Range<u64>, fetch: impl Fn(Range<u64>) -> F) -> Result<Bytes>
    where
        F: Future<Output = Result<Bytes>>,
    {
        let Backend::Autocommit(it) = &self.0 else { return fetch(range).await };
        let fetch = |piece| self.read_around(of, piece, &fetch);
        it.login.plane.pieces.read(Version::of(of), range.start..range.end.min(of.size), fetch).await
    }

    /// As [`Self::read_shared`], but it keeps only the regions in which short reads have come close together.
    pub async fn read_around<F>(&self, of: &Stat, range: Range<u64>, fetch: impl Fn(Range<u64>) -> F) -> Result<Bytes>
    where
        F: Future<Output = Result<Bytes>>,
    {
        let Backend::Autocommit(it) = &self.0 else { return fetch(range).await };
        let (regions, host) = (&it.login.plane.regions, &it.login.cluster.host);
        let patience = async { host.sleep(REGION_PATIENCE).await };
        regions.read((Version::of(of), of.size), range, host.now(), patience, fetch).await
    }

    /// What has this name, and whether the user may read it, if the cache can tell. The inner error says that nothing has.
    pub async fn cached_stat(&self, path: &FsPath) -> Result<Option<Result<(Stat, bool)>>> {
        let Some((it, folders)) = self.folders() else { return Ok(None) };
        folders.stat(path).await.map_err(|error| it.login.met(error))
    }

    /// The folder at `path`, after the id of the one above, if it is cached or a cached folder lies below it. That serves to
    /// follow a path through a folder which is too busy or too large to be cached. Its times may be out of date.
    pub async fn cached_folder_on_the_way(&self, path: &FsPath) -> Result<Option<(InodeId, Stat)>> {
        let Some((it, folders)) = self.folders() else { return Ok(None) };
        folders.on_the_way(path).await.map_err(|error| it.login.met(error))
    }

    /// Has the cache hear from the coordinator before it next answers, so that no clock decides whether it shows what has
    /// committed by now.
    pub fn renew_leases_before_use(&self) {
        self.folders().into_iter().for_each(|(_, folders)| folders.cache.doubt());
    }

    /// Empties the machine's cache, so that no commit waits for this process once it has gone.
    pub async fn give_up_leases(&self) {
        if let Backend::Autocommit(it) = &self.0 {
            it.login.plane.leased_folders.leave().await;
        }
    }

    fn folders(&self) -> Option<(&Autocommit, &Arc<FolderView>)> {
        if let Backend::Autocommit(it) = &self.0 { Some((it, it.folders.as_ref()?)) } else { None }
    }
}

impl Autocommit {
    fn through(&self, cache: Arc<FolderCache>) -> Files {
        let view = FolderView::new(cache, self.login.plane.clone(), self.login.delegation.clone());
        Files(Backend::Autocommit(Self { folders: Some(view), ..self.clone() }))
    }
}
