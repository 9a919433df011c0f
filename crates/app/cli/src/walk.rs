//! A concurrent tree walk, which lists several folders at once.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_client::Files;
use pactfs_types::op::{Detail, Entry, Kind};
use pactfs_types::{FsPath, NAME_BYTES_MAX, PATH_BYTES_MAX, Result};

const PAGES_AT_ONCE: usize = 32;

/// Renames can nest folders without limit, so a walk knows them by number, and not by their whole paths.
pub struct Folder {
    /// The root is 0. The others count on from there, in the order in which they are visited.
    pub number: usize,
    /// It reaches the folder within this transaction, and has room for one more name.
    pub path: FsPath,
}

/// Tells `visit` of everything below `root`, and of the folder that holds it, each folder before what it holds.
/// Symbolic links below `root` are not followed. `files` must be [consistent](Files::consistent).
pub async fn walk(files: &Files, root: &FsPath, detail: Detail, mut visit: impl FnMut(&Folder, Entry)) -> Result<()> {
    let fetch = async |(mut folder, after): (Folder, Option<String>)| {
        if folder.path.as_str().len() + 1 + NAME_BYTES_MAX > PATH_BYTES_MAX {
            folder.path = files.hold_folder(&folder.path).await?;
        }
        files.list_page(&folder.path, after, detail).await.map(|page| (folder, page))
    };
    let mut unlisted = vec![(Folder { number: 0, path: root.clone() }, None)];
    let (mut fetching, mut number) = (FuturesUnordered::new(), 0);
    loop {
        while fetching.len() < PAGES_AT_ONCE
            && let Some(next) = unlisted.pop()
        {
            fetching.push(fetch(next));
        }
        let Some((folder, page)) = fetching.next().await.transpose()? else { return Ok(()) };
        if page.more {
            let after = page.entries.last().map(|last| last.name.clone());
            unlisted.push((Folder { path: folder.path.clone(), ..folder }, after));
        }
        for entry in page.entries {
            if entry.kind == Kind::Dir {
                number += 1;
                unlisted.push((Folder { number, path: folder.path.join(&entry.name)? }, None));
            }
            visit(&folder, entry);
        }
    }
}
