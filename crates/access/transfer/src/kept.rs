//! What failed jobs have kept of the files that their tasks removed. No listing of the root shows it, but it may be the
//! only copy, so a copy of the whole filesystem includes it.

use std::collections::BTreeMap;

use anyhow::Result;
use pactfs_client::Files;
use pactfs_types::op::{Detail, Kind, REMOVED_FOLDER, SYSTEM_FOLDER, Stat};
use pactfs_types::{Error, ErrorKind, FsPath};

use crate::facts::Facts;
use crate::listing::{Entries, Listing};
use crate::stored::{StoredTree, facts};
use crate::tree::{SourceTree, TreeFolder, join};

/// The users' folders in `/.pactfs/removed` that hold something and that `files` may read, by name.
pub async fn folders_of_kept_files(files: &Files) -> Result<Vec<(String, Stat)>> {
    let removed = FsPath::root().join(SYSTEM_FOLDER)?.join(REMOVED_FOLDER)?;
    let is_out_of_reach = |error: &Error| matches!(error.kind, ErrorKind::NotFound | ErrorKind::Denied);
    let users = match files.list(&removed, Detail::Stats).await {
        Err(error) if is_out_of_reach(&error) => return Ok(Vec::new()),
        users => users?,
    };
    let mut folders = Vec::new();
    for user in users.into_iter().filter(|user| user.kind == Kind::Dir) {
        match files.list_page(&removed.join(&user.name)?, None, Detail::Stats).await {
            Ok(page) if !page.entries.is_empty() => folders.extend(user.stat.map(|stat| (user.name, stat))),
            Err(error) if !is_out_of_reach(&error) => return Err(error.into()),
            Ok(_) | Err(_) => {}
        }
    }
    Ok(folders)
}

/// A stored tree at one snapshot, with the kept files if its top is the root.
pub struct WithKeptFiles {
    tree: StoredTree,
    /// The listings of the two folders above the users' own. Empty if nothing is kept.
    above: BTreeMap<String, (Facts, BTreeMap<String, Facts>)>,
}

impl WithKeptFiles {
    pub async fn new(tree: StoredTree, is_root: bool) -> Result<Self> {
        let users = if is_root { folders_of_kept_files(&tree.files).await? } else { Vec::new() };
        let mut entries = BTreeMap::from_iter(users.into_iter().map(|(name, stat)| (name, facts(stat))));
        let mut above = BTreeMap::new();
        if !entries.is_empty() {
            for (name, path) in
                [(REMOVED_FOLDER, join(SYSTEM_FOLDER, REMOVED_FOLDER)), (SYSTEM_FOLDER, SYSTEM_FOLDER.into())]
            {
                let itself = facts(tree.files.stat(&tree.path(&path)?).await?);
                let listing = std::mem::replace(&mut entries, [(name.to_owned(), itself.clone())].into());
                above.insert(path, (itself, listing));
            }
        }
        Ok(Self { tree, above })
    }
}

impl SourceTree for WithKeptFiles {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing> {
        if let Some((itself, held)) = self.above.get(&folder.path).cloned() {
            let mut entries = Entries::default();
            held.into_iter().for_each(|(name, facts)| entries.push(name, facts));
            return Ok(Listing { itself, entries });
        }
        let mut listing = self.tree.list(folder).await?;
        if let Some((system, _)) = self.above.get(SYSTEM_FOLDER).filter(|_| folder.path.is_empty()) {
            listing.entries.push(SYSTEM_FOLDER.to_owned(), system.clone());
        }
        Ok(listing)
    }
}
