//! Finding the names that differ from the last point's.

use std::cmp::Ordering;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use pactfs_client::{Client, Difference, Files, Method};
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, Entry, Kind, Listing, REMOVED_FOLDER, SYSTEM_FOLDER, Stat};

use crate::stored::objects::Target;
use crate::stored::rows::{SavedName, SavedStat, name_key, offset_in, tree_at};
use crate::stored::table::{PagedTable, Row};

/// It leaves room for the folder in which a restore builds its tree.
pub const SAVED_PATH_BYTES_MAX: usize = pactfs_types::PATH_BYTES_MAX - 48;
const LISTINGS_AHEAD: usize = 16;

pub struct NameChange {
    pub key: Bytes,
    pub now: Option<SavedStat>,
    old_size: u64,
}

impl NameChange {
    /// The size of the file whose spans must be in memory to make this change.
    pub fn weight(&self) -> u64 {
        self.old_size.max(self.now.as_ref().map_or(0, |stat| stat.size))
    }
}

pub type NameChanges = BoxStream<'static, Result<NameChange>>;
type Walk = BoxStream<'static, Result<(Bytes, SavedStat)>>;

/// What the cluster says has changed between two snapshots. Its cost follows the change.
pub async fn by_asking(client: &Client, old: &str, new: &str) -> Result<NameChanges> {
    let diff = client.diff_snapshots(old, new, &FsPath::root(), Method::Quick).await?;
    let diff = diff.not_below_paths_over(SAVED_PATH_BYTES_MAX);
    let pages = stream::try_unfold(diff, |mut diff| async move {
        let page = diff.next_page().await?;
        anyhow::ensure!(diff.closed_folders() == 0, "some folders could not be listed");
        Ok(page.map(|page| (stream::iter(page).map(anyhow::Ok), diff)))
    });
    let change = |Difference { path, old, new }| NameChange {
        key: name_key(&path),
        now: new.map(SavedStat::from),
        old_size: old.map_or(0, |stat| stat.size),
    };
    Ok(pages.try_flatten().map_ok(change).boxed())
}

/// Compares every name outside the system folder.
pub async fn by_comparing(snapshot: &Files, target: &Target, names: PagedTable) -> Result<NameChanges> {
    let root = (name_key("/"), snapshot.stat(&FsPath::root()).await?.into());
    let first_page = snapshot.list_page(&FsPath::root(), None, Detail::Stats).await?;
    let news = stream::iter([Ok(root)]).chain(walk(snapshot.clone(), FsPath::root(), first_page)).boxed();
    let (all, system) = (tree_at(b""), tree_at(&name_key(&format!("/{SYSTEM_FOLDER}"))));
    let rows = names.scan(target, all.start..system.start).await?.chain(names.scan(target, system.end..all.end).await?);
    merge_join(rows.boxed(), news).await
}

/// Compares the files that jobs have removed and that the cluster keeps. It reports no changes to those.
pub async fn among_kept_files(snapshot: &Files, target: &Target, names: PagedTable) -> Result<NameChanges> {
    let system = FsPath::root().join(SYSTEM_FOLDER)?;
    let (removed, users) = (system.join(REMOVED_FOLDER)?, pactfs_transfer::folders_of_kept_files(snapshot).await?);
    let mut above = Vec::new();
    for folder in [&system, &removed].into_iter().filter(|_| !users.is_empty()) {
        above.push(Ok((name_key(folder.as_str()), snapshot.stat(folder).await?.into())));
    }
    let entry =
        |(name, stat): (String, Stat)| Entry { name, inode: stat.inode, kind: stat.kind, stat: Some(stat), note: None };
    let users = Listing { entries: users.into_iter().map(entry).collect(), more: false };
    let news = stream::iter(above).chain(walk(snapshot.clone(), removed, users)).boxed();
    merge_join(names.scan(target, tree_at(&name_key(system.as_str()))).await?, news).await
}

async fn merge_join(rows: BoxStream<'static, Result<Row>>, mut news: Walk) -> Result<NameChanges> {
    let mut olds = rows.try_filter(|(key, _)| std::future::ready(offset_in(key).is_none())).boxed();
    let heads = (olds.try_next().await?, news.try_next().await?);
    let changes = stream::try_unfold((olds, news, heads), |(mut olds, mut news, (mut old, mut new))| async move {
        loop {
            let order = match (&old, &new) {
                (Some(old), Some(new)) => old.0.cmp(&new.0),
                _ => Ordering::Equal,
            };
            let (was, is) = (old.take_if(|_| order.is_le()), new.take_if(|_| order.is_ge()));
            if was.is_some() {
                old = olds.try_next().await?;
            }
            if is.is_some() {
                new = news.try_next().await?;
            }
            let was = was.map(|(key, row)| SavedName::from_row(&row).map(|name| (key, name.stat))).transpose()?;
            let old_size = was.as_ref().map_or(0, |(_, stat)| stat.size);
            let change = match (was, is) {
                (Some((_, was)), Some((_, is))) if was == is => continue,
                (_, Some((key, is))) => NameChange { key, now: Some(is), old_size },
                (Some((key, _)), None) => NameChange { key, now: None, old_size },
                (None, None) => return Ok(None),
            };
            return Ok(Some((change, (olds, news, (old, new)))));
        }
    });
    Ok(changes.boxed())
}

/// All that is below a folder, depth first. It gives a path that is too long, but nothing below that.
fn walk(snapshot: Files, folder: FsPath, first_page: Listing) -> Walk {
    let resumption = |page: &Listing| page.entries.last().filter(|_| page.more).map(|last| last.name.clone());
    let start = (snapshot.clone(), folder.clone(), resumption(&first_page));
    let later_pages = stream::try_unfold(start, move |(snapshot, folder, after)| async move {
        let Some(after) = after else { return anyhow::Ok(None) };
        let (files, path) = (snapshot.clone(), folder.clone());
        let page = list(files, path, Some(after)).await?;
        let after = resumption(&page);
        Ok(Some((page, (snapshot, folder, after))))
    });
    let visit = move |entry: Entry| {
        let (snapshot, path) = (snapshot.clone(), format!("{}/{}", folder.as_str().trim_end_matches('/'), entry.name));
        async move {
            let stat = entry.stat.with_context(|| format!("cannot look at {path}"))?;
            let itself = stream::iter([Ok((name_key(&path), stat.into()))]);
            if entry.kind != Kind::Dir || path.len() > SAVED_PATH_BYTES_MAX {
                return anyhow::Ok(itself.boxed());
            }
            let path: FsPath = path.parse()?;
            let page = list(snapshot.clone(), path.clone(), None).await?;
            Ok(itself.chain(detach_if_deep(&path, walk(snapshot, path.clone(), page))).boxed())
        }
        .boxed()
    };
    let pages = stream::iter([Ok(first_page)]).chain(later_pages);
    let entries = pages.map_ok(|page| stream::iter(page.entries.into_iter().map(anyhow::Ok))).try_flatten();
    entries.map_ok(visit).try_buffered(LISTINGS_AHEAD).try_flatten().boxed()
}

/// As a task, since a call that is left unpolled while a round is sent would time out.
fn list(snapshot: Files, folder: FsPath, after: Option<String>) -> impl Future<Output = Result<Listing>> + Send {
    crate::tasks::spawn(async move { Ok(snapshot.list_page(&folder, after, Detail::Stats).await?) })
}

/// Each level of a walk takes stack as it is polled, so every so many levels get a task of their own.
fn detach_if_deep(folder: &FsPath, walk: Walk) -> Walk {
    if !folder.names().count().is_multiple_of(32) {
        return walk;
    }
    let (sender, receiver) = futures::channel::mpsc::channel(256);
    tokio::spawn(walk.map(Ok).forward(sender));
    receiver.boxed()
}
