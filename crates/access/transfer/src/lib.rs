//! One-way synchronisation of trees, as rsync does it: into pactfs, out of it, and back from a named snapshot.
//!
//! There is no journal of progress. The destination is compared with the source, and a file is copied if its size,
//! time or bytes differ. A file appears whole, so running again after a kill is all that resuming takes.
//!
//! | module | owns |
//! |---|---|
//! | `tree`, `facts` | what a source and a destination must be able to do |
//! | `listing` | a folder's names, of which any number take bounded memory |
//! | `mirror` | comparing them, many folders at once |
//! | `compare` | comparing the bytes of files whose sizes and times are equal |
//! | `local`, `accounts` | a tree on this machine, and the names of its owners |
//! | `stored` | a tree in pactfs |
//! | `kept` | the files that failed jobs have kept, which a copy of the root includes |
//! | `inbound`, `outbound` | changing a tree in pactfs, and one on this machine |
//! | `drafts`, `turn`, `fence` | an export's unfinished files, and keeping two exports apart |
//! | `staging` | making a new tree appear whole |

#![forbid(unsafe_code)]

mod accounts;
mod compare;
mod drafts;
mod facts;
mod fence;
mod inbound;
mod kept;
mod listing;
mod local;
mod mirror;
mod outbound;
mod staging;
mod stored;
mod tree;
mod turn;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use pactfs_client::{Client, Files};
use pactfs_types::op::{AttributeChange, Kind, Op, SYSTEM_FOLDER, Stat};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, User};

use crate::accounts::LocalAccounts;
use crate::fence::Fence;
use crate::inbound::{Origin, StoredDestination, attribute_change, stamp_by};
use crate::kept::WithKeptFiles;
pub use crate::kept::folders_of_kept_files;
use crate::local::LocalTree;
use crate::mirror::mirror;
pub use crate::mirror::{Tally, Unchanged};
use crate::outbound::LocalDestination;
use crate::staging::StagedTree;
use crate::stored::{StoredTree, facts};
use crate::tree::{SourceTree, TreeFolder};
use crate::turn::ExportTurn;

/// Copies a local folder to `path`. If that is new, it appears whole. Otherwise what differs is replaced, file by file.
pub async fn import(
    client: &Client,
    local: &Path,
    path: &FsPath,
    unchanged: Unchanged,
    progress: &ProgressBar,
) -> Result<Tally> {
    let source = LocalTree::open(local)?;
    let kept = local.join(SYSTEM_FOLDER);
    ensure!(
        *path != FsPath::root() || kept.symlink_metadata().is_err(),
        "{} cannot be imported to /, where the cluster keeps that name for itself; rename it, and run this again",
        kept.display()
    );
    let (user, origin) = (client.whoami().await?, Origin::Local(source.clone()));
    let inbound = StoredDestination {
        tree: StoredTree::new(client, path.clone()),
        origin,
        user,
        copies_min: 0,
        possible_commits: 0.into(),
        progress: progress.clone(),
    };
    if !client.exists(path).await? {
        return stage(&source, inbound, &[], unchanged, progress).await;
    }
    match mirror(&source, &inbound, false, unchanged, progress).await {
        Err(error) if inbound.possible_commits.load(Ordering::Relaxed) > 0 => {
            // A refusal speaks of its own batch alone.
            let why = format!("{error:#}").replace(" Nothing was changed.", "");
            Err(Error::unknown(format!(
                "the import stopped, and may have copied or replaced some files in {path}: {why}"
            ))
            .into())
        }
        outcome => outcome,
    }
}

/// Copies a folder of a named snapshot to `to`, which must be new, and appears whole. No bytes move.
pub async fn revive_tree(
    client: &Client,
    snapshot: &str,
    from: &FsPath,
    to: &FsPath,
    progress: &ProgressBar,
) -> Result<Tally> {
    ensure!(!client.exists(to).await?, "{to} exists already; give a new name, or remove it first");
    let source = StoredTree::new(&client.at(snapshot), from.clone());
    let origin = Origin::Snapshot { name: snapshot.to_owned(), top: from.clone() };
    let (tree, user) = (StoredTree::new(client, to.clone()), client.whoami().await?);
    let parents = parents_as_they_were(&source.files, to, &user).await?;
    let inbound =
        StoredDestination { tree, origin, user, copies_min: 0, possible_commits: 0.into(), progress: progress.clone() };
    stage(&source, inbound, &parents, Unchanged::SameBytes, progress).await
}

/// The folders above `path` that `past` has, from the top down. Their owners and modes may be all that keeps it private.
async fn parents_as_they_were(past: &Files, path: &FsPath, user: &User) -> Result<Vec<(FsPath, AttributeChange)>> {
    let mut parents = Vec::new();
    for folder in Vec::from_iter(std::iter::successors(path.parent(), FsPath::parent)).into_iter().rev().skip(1) {
        let mut stamp = match past.stat(&folder).await {
            Ok(stat) if stat.kind == Kind::Dir => stamp_by(user, &facts(stat)),
            Err(error) if !matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::Denied) => {
                return Err(error.into());
            }
            Ok(_) | Err(_) => break,
        };
        if !user.superuser {
            // It is to be the user's own, who must be able to put the tree in it.
            stamp.mode |= 0o700;
        }
        parents.push((folder, attribute_change(stamp)));
    }
    Ok(parents)
}

/// The same for anything but a folder. It may replace a file. A link at `from` is followed, unless `original` is one.
pub async fn revive_file(client: &Client, snapshot: String, from: FsPath, to: &FsPath, original: Stat) -> Result<()> {
    let recursive = original.kind == Kind::Symlink;
    let change = attribute_change(stamp_by(&client.whoami().await?, &facts(original)));
    client
        .run(vec![
            Op::CloneAt { snapshot, from, to: to.clone(), recursive },
            Op::SetAttributes { path: to.clone(), change },
        ])
        .await?;
    Ok(())
}

/// Copies a folder, at one snapshot, to the local folder `local`. If another export is in its way, it calls `on_wait`
/// and waits for `patience` at most.
pub async fn export(
    files: &Files,
    path: &FsPath,
    local: &Path,
    keeps_owners: bool,
    unchanged: Unchanged,
    progress: &ProgressBar,
    (patience, on_wait): (std::time::Duration, impl FnOnce()),
) -> Result<Tally> {
    let top = files.lstat(path).await?;
    ensure!(top.kind == Kind::Dir, "{path} is not a folder; `get` copies one file");
    let accounts = if keeps_owners { LocalAccounts::default() } else { LocalAccounts::by_number() };
    let tree = LocalTree::open_or_make(local, accounts)?;
    // The snapshot comes after the turn, so that whoever writes last has the newest.
    let _turn =
        ExportTurn::take(local, patience, on_wait).await.with_context(|| format!("cannot lock {}", local.display()))?;
    let fence = Arc::new(Fence::raise(local).with_context(|| format!("cannot write in {}", local.display()))?);
    let copying = async {
        let source = StoredTree::new(&files.consistent().await?, path.clone());
        let outbound = LocalDestination {
            tree: tree.clone(),
            source: source.clone(),
            keeps_owners,
            progress: progress.clone(),
            filesystems: Default::default(),
            fence: fence.clone(),
            has_met_another: Default::default(),
        };
        let source = WithKeptFiles::new(source, top.inode == InodeId::ROOT).await?;
        let tally = mirror(&source, &outbound, false, unchanged, progress).await?;
        while outbound.has_met_another.swap(false, Ordering::Relaxed) {
            mirror(&source, &outbound, false, unchanged, progress).await?;
        }
        outbound.sync().with_context(|| format!("cannot sync {}", local.display()))?;
        anyhow::Ok(Tally { unknown_owners: tree.accounts.unknown(), ..tally })
    };
    let copied = copying.await;
    let lowered = fence.lower().with_context(|| format!("cannot finish {}", local.display()));
    copied.and_then(|tally| lowered.map(|()| tally))
}

async fn stage(
    source: &impl SourceTree,
    inbound: StoredDestination,
    parents: &[(FsPath, AttributeChange)],
    unchanged: Unchanged,
    progress: &ProgressBar,
) -> Result<Tally> {
    let snapshot = inbound.snapshot().await?;
    let top = source.list(&TreeFolder::TOP).await?.itself;
    let staging = StagedTree::claim(&inbound.tree.files, &inbound.tree.top, parents, &inbound.user).await?;
    let tree = StoredTree::new(&inbound.tree.files, staging.draft.clone());
    let copies_min = tree.files.stat(&tree.top).await?.copies;
    let inbound = StoredDestination { tree, copies_min, ..inbound };
    let stopped = || format!("the copy stopped, and its draft stays in {} for the next run", staging.folder);
    let tally = mirror(source, &inbound, true, unchanged, progress).await.with_context(stopped)?;
    let extras = inbound.extras_of("").await?;
    if !extras.is_empty() {
        inbound.tree.files.run(extras).await.with_context(stopped)?;
    }
    // Each request has found the snapshot by its name, so the draft may be a mixture of two.
    ensure!(inbound.snapshot().await? == snapshot, "the snapshot was deleted or replaced meanwhile; run this again");
    staging.publish(attribute_change(inbound.stamp(&top))).await?;
    Ok(tally)
}
