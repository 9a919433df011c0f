//! A concurrent tree walk, which lists several folders at once.

use std::fmt::Display;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_client::Files;
use pactfs_types::drafts::{is_draft_folder, is_draft_name};
use pactfs_types::op::{Detail, Entry, Fields, Kind, Listing};
use pactfs_types::{ErrorKind, FsPath, PATH_BYTES_MAX, Result};

use crate::output;

const PAGES_AT_ONCE: usize = 32;

/// Renames can nest folders without limit, so a walk knows them by number, and not by their whole paths.
pub struct Folder {
    /// The root is 0. The others count on from there, in the order in which they are visited.
    pub number: usize,
    /// It reaches the folder within this transaction, and has room for each name in it. It is the folder's own path unless that, or
    /// one above it, has no such room. Only then is it a held one, by which nothing can be changed.
    pub path: FsPath,
}

/// Tells `visit` of everything below `root`, and of the folder that holds it, each folder before what it holds.
/// Symbolic links below `root` are not followed, and a draft that is closed to the user seems empty. `files` must be [consistent](Files::consistent).
pub async fn walk(files: &Files, root: &FsPath, detail: Detail, visit: impl FnMut(&Folder, Entry)) -> Result<()> {
    walk_except(files, root, detail, |_, _| false, visit).await
}

/// As [`walk`], but it leaves out the drafts of unfinished copies, and names each on stderr.
pub async fn walk_published(
    files: &Files,
    root: &FsPath,
    fields: Fields,
    visit: impl FnMut(&Folder, Entry),
) -> Result<()> {
    let is_draft = |folder: &Folder, Entry { name, kind, stat, .. }: &Entry| {
        let is_draft = stat.as_ref().is_some_and(|stat| is_draft_folder(name, *kind, stat.mode));
        if is_draft {
            note_draft(format!("{}/{name}", folder.path.as_str().trim_end_matches('/')));
        }
        is_draft
    };
    walk_except(files, root, Detail::Fields(fields), is_draft, visit).await
}

pub fn note_draft(path: impl Display) {
    output::note(format!("Left out {path}, which is the draft of an unfinished copy"));
}

async fn walk_except(
    files: &Files,
    root: &FsPath,
    detail: Detail,
    leaves_out: impl Fn(&Folder, &Entry) -> bool,
    mut visit: impl FnMut(&Folder, Entry),
) -> Result<()> {
    let fetch = async |(mut folder, after): (Folder, Option<String>)| match files
        .list_page(&folder.path, after, detail)
        .await
    {
        Err(error)
            if error.kind == ErrorKind::Denied
                && folder.number > 0
                && folder.path.name().is_some_and(is_draft_name) =>
        {
            note_draft(&folder.path);
            Ok((folder, Listing { entries: Vec::new(), more: false }))
        }
        Err(error) => Err(error),
        Ok(page) => {
            if page.entries.iter().any(|it| folder.path.as_str().len() + 1 + it.name.len() > PATH_BYTES_MAX) {
                folder.path = files.hold_folder(&folder.path).await?;
            }
            Ok((folder, page))
        }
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
        for entry in page.entries.into_iter().filter(|entry| !leaves_out(&folder, entry)) {
            if entry.kind == Kind::Dir {
                number += 1;
                unlisted.push((Folder { number, path: folder.path.join(&entry.name)? }, None));
            }
            visit(&folder, entry);
        }
    }
}
