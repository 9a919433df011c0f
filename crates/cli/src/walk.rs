//! Visiting a whole tree, several folders at once.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_client::Files;
use pactfs_types::op::{Detail, Entry, Kind};
use pactfs_types::{FsPath, Result};

const PAGES_AT_ONCE: usize = 32;

/// Tells `visit` of everything below `root`, by its path from there, each folder before what it holds.
/// Symbolic links below `root` are not followed. `files` must be [consistent](Files::consistent).
pub async fn walk(files: &Files, root: &FsPath, detail: Detail, mut visit: impl FnMut(String, Entry)) -> Result<()> {
    let fetch = async |(folder, after): (String, Option<String>)| {
        files.list_page(&root.join(&folder)?, after, detail).await.map(|page| (folder, page))
    };
    let mut unlisted = vec![(String::new(), None)];
    let mut fetching = FuturesUnordered::new();
    loop {
        while fetching.len() < PAGES_AT_ONCE
            && let Some(next) = unlisted.pop()
        {
            fetching.push(fetch(next));
        }
        let Some((folder, page)) = fetching.next().await.transpose()? else { return Ok(()) };
        if page.more {
            unlisted.push((folder.clone(), page.entries.last().map(|last| last.name.clone())));
        }
        for entry in page.entries {
            let relative = format!("{folder}{}", entry.name);
            if entry.kind == Kind::Dir {
                unlisted.push((format!("{relative}/"), None));
            }
            visit(relative, entry);
        }
    }
}
