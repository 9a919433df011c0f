//! Refusing an update that a folder's quota will not take, before any byte is sent.
//!
//! An update's [draft](crate::update) usually lies beside its tree. So a quota on the tree, or within it, would first meet the new files
//! in the commit that shows them. We add up from listings what that commit will add. This only advises: the commit decides.

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_types::Error;
use pactfs_types::op::{Answer, Kind, Op};
use pactfs_types::quota::FolderQuotaReport;

use crate::listing::{Entries, Windows};
use crate::local::LocalTree;
use crate::stored::StoredTree;
use crate::tree::{SourceTree, TreeFolder, join};

const FOLDERS_AT_ONCE: usize = 16;

/// `holds_draft` if the draft lies in the top. Its quota must then take the new files beside those that they replace.
pub async fn check_room(source: &LocalTree, tree: &StoredTree, holds_draft: bool) -> Result<()> {
    // It is refused before an upgrade is finalized, when there are none.
    let answer = tree.files.run(vec![Op::ListFolderQuotas]).await.ok().and_then(|mut answers| answers.pop());
    let Some(Answer::FolderQuotas(reports)) = answer else { return Ok(()) };
    for FolderQuotaReport { path, quota, usage, .. } in reports {
        let Some(below) = path.below(&tree.top) else { continue };
        // The source may lack this folder. The import itself reports any other failure.
        let Ok([bytes, files]) = growth(source, tree, below, holds_draft && below.is_empty()).await else { continue };
        for (unit, limit, has, more) in
            [("bytes", quota.bytes, usage.bytes, bytes), ("files", quota.files, usage.files.into(), files)]
        {
            if let Some(most) = limit.most().filter(|&most| more > 0 && has.saturating_add_signed(more) > most.into()) {
                let why = format!(
                    "{path} may hold {most} {unit}, has {has}, and would get {more} more. Nothing was changed."
                );
                return Err(Error::over_quota(why).into());
            }
        }
    }
    Ok(())
}

/// The bytes and the names that the update adds below `top`.
async fn growth(source: &LocalTree, tree: &StoredTree, top: &str, keeps_replaced: bool) -> Result<[i128; 2]> {
    let list = async |path: String, has_copy: bool| {
        let folder = TreeFolder { path, parent: None };
        let copies = if has_copy { tree.list(&folder).await?.entries } else { Entries::default() };
        anyhow::Ok((Windows::new(source.list(&folder).await?.entries, copies)?, folder.path))
    };
    let (mut unlisted, mut listing, [mut bytes, mut files]) =
        (vec![(top.to_owned(), true)], FuturesUnordered::new(), [0; 2]);
    loop {
        while listing.len() < FOLDERS_AT_ONCE
            && let Some((path, has_copy)) = unlisted.pop()
        {
            listing.push(list(path, has_copy));
        }
        let Some((mut names, folder)) = listing.next().await.transpose()? else { return Ok([bytes, files]) };
        while !names.is_empty() {
            let [originals, copies] = names.next()?;
            for (name, original) in originals {
                let copy = copies.get(&name).filter(|copy| !keeps_replaced || copy.looks_like(&original));
                bytes += i128::from(original.size) - copy.map_or(0, |copy| i128::from(copy.size));
                files += i128::from(copy.is_none());
                let has_copy = copy.is_some_and(|copy| copy.kind == Kind::Dir);
                unlisted.extend((original.kind == Kind::Dir).then(|| (join(&folder, &name), has_copy)));
            }
        }
    }
}
