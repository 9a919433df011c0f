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
//! | `acl` | reading and setting the ACLs of local files |
//! | `stored` | a tree in pactfs |
//! | `kept` | the files that failed jobs have kept, which a copy of the root includes |
//! | `inbound`, `outbound` | changing a tree in pactfs, and one on this machine |
//! | `drafts`, `turn`, `fence` | an export's unfinished files, and keeping two exports apart |
//! | `history` | noticing that a restore of the metadata has undone part of a copy |
//! | `storage` | the copies and coding of what comes from a snapshot |
//! | `room` | refusing early an update that a folder's quota will not take |
//! | `staging`, `update` | making a new tree appear whole, and an import's changes to an existing one |

#![forbid(unsafe_code)]

mod accounts;
mod acl;
mod compare;
mod drafts;
mod facts;
mod fence;
mod history;
mod inbound;
mod kept;
mod listing;
mod local;
mod mirror;
mod outbound;
mod room;
mod staging;
mod storage;
mod stored;
mod tree;
mod turn;
mod update;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use pactfs_client::{Client, Files};
use pactfs_types::op::{Detail, Kind, Op, SYSTEM_FOLDER, Stat, XattrChange};
use pactfs_types::{Error, FsPath, InodeId, User};

pub use crate::accounts::LocalAccounts;
use crate::facts::Storage;
use crate::fence::Fence;
pub use crate::history::History;
use crate::inbound::{Origin, StoredDestination, attribute_change, folder_above, stamp_with_storage};
use crate::kept::WithKeptFiles;
pub use crate::kept::folders_of_kept_files;
use crate::local::LocalTree;
use crate::mirror::mirror;
pub use crate::mirror::{Tally, Unchanged};
use crate::outbound::LocalDestination;
pub use crate::staging::claim_private_folder;
use crate::staging::{DraftKind, StagedTree};
use crate::storage::{floor_in, given_since, if_seen};
use crate::stored::{StoredTree, facts};
use crate::tree::{SourceTree, TreeFolder};
use crate::turn::ExportTurn;
use crate::update::Update;

/// Copies a local folder to `path`. If that is new, it appears whole. Otherwise all that differs is replaced together.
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
        client: client.clone(),
        tree: StoredTree::new(client, path.clone()),
        origin,
        user,
        history: History::of(client).await?,
        above: folder_above(client, path).await?,
        possible_commits: 0.into(),
        progress: progress.clone(),
    };
    if !client.exists(path).await? {
        let top = source.list(&TreeFolder::TOP).await?.itself;
        let staging = StagedTree::claim(client, path, DraftKind::Import, &[], &inbound.user).await?;
        let (stamp, history) = (attribute_change(inbound.stamp(&top)), inbound.history.clone());
        let rest = async {
            let tally = fill(&source, inbound, &staging, unchanged).await?;
            staging.publish(path, stamp, &history).await.map(|()| tally)
        };
        return staging.finish(rest).await;
    }
    let update = Update::new(&inbound, &local.canonicalize()?.to_string_lossy()).await?;
    // A quota counts a draft in the tree already, and we cannot tell how much of the update that is.
    if update.has_draft_outside() || !update.has_earlier_draft().await? {
        room::check_room(&source, &inbound.tree, !update.has_draft_outside()).await?;
    }
    let updating = async {
        let tally = mirror(&source, &update, false, unchanged, progress).await?;
        anyhow::Ok(inbound.history.check_unbroken().await.map(|()| tally)?)
    };
    match updating.await {
        Err(error) if inbound.possible_commits.load(Ordering::Relaxed) > 0 => {
            // A refusal speaks of its own batch alone.
            let why = format!("{error:#}").replace(" Nothing was changed.", "");
            Err(Error::unknown(format!(
                "the import stopped, and may have copied or replaced some files in {path}: {why}"
            ))
            .into())
        }
        outcome => match update.draft_folder() {
            Some(draft) => {
                outcome.with_context(|| format!("the import stopped, and its draft stays in {draft} for the next run"))
            }
            None => outcome,
        },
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
    let (tree, user) = (StoredTree::new(client, to.clone()), client.whoami().await?);
    let named = || async { anyhow::Ok(client.snapshots().await?.into_iter().find(|it| it.name == snapshot)) };
    let (history, first_named) = (History::of(client).await?, named().await?);
    let top = source.list(&TreeFolder::TOP).await?.itself;
    let floor = given_since(client, &source.files, to).await?;
    let parents = parents_as_they_were(&source.files, to, &user, floor).await?;
    let staging = StagedTree::claim(client, to, DraftKind::Snapshot, &parents, &user).await?;
    let floor = staging.finish(async { Ok(floor_in(client, &staging.parent, &source.files, from).await?) }).await?;
    let origin = Origin::Snapshot { name: snapshot.to_owned(), top: from.clone(), floor };
    let inbound = StoredDestination {
        client: client.clone(),
        tree,
        origin,
        user,
        history: history.clone(),
        above: None,
        possible_commits: 0.into(),
        progress: progress.clone(),
    };
    let stamp = attribute_change(inbound.stamp(&top));
    let rest = async {
        let tally = fill(&source, inbound, &staging, Unchanged::SameBytes).await?;
        // Each request has found the snapshot by its name, so the draft may be a mixture of two.
        ensure!(named().await? == first_named, "the snapshot was deleted or replaced meanwhile; run this again");
        staging.publish(to, stamp, &history).await.map(|()| tally)
    };
    staging.finish(rest).await
}

/// The folders above `path` that `past` has, from the top down, each with what makes a new folder like it. Their owners
/// and modes may be all that keeps it private.
async fn parents_as_they_were(
    past: &Files,
    path: &FsPath,
    user: &User,
    floor: Storage,
) -> Result<Vec<(FsPath, Vec<Op>)>> {
    let mut parents = Vec::new();
    for folder in Vec::from_iter(std::iter::successors(path.parent(), FsPath::parent)).into_iter().rev().skip(1) {
        let Some(stat) = if_seen(past.stat(&folder).await)?.filter(|it| it.kind == Kind::Dir) else { break };
        let mut stamp = stamp_with_storage(user, &facts(stat), floor);
        if !user.superuser {
            // It is to be the user's own, who must be able to put the tree in it.
            stamp.mode |= 0o700;
        }
        let set = |(name, value)| Op::ChangeXattr { path: folder.clone(), name, change: XattrChange::Set(value) };
        let mut step = Vec::from_iter(if_seen(past.xattrs(&folder).await)?.into_iter().flatten().map(set));
        step.push(Op::SetAttributes { path: folder.clone(), change: attribute_change(stamp) });
        parents.push((folder, step));
    }
    Ok(parents)
}

/// The same for anything but a folder. It may replace a file. A link at `from` is followed, unless `original` is one.
pub async fn revive_file(client: &Client, snapshot: String, from: FsPath, to: &FsPath, original: Stat) -> Result<()> {
    let (recursive, past, user) = (original.kind == Kind::Symlink, client.at(&snapshot), client.whoami().await?);
    let parent = to.parent().unwrap_or_else(FsPath::root);
    let mut floor = floor_in(client, &parent, &past, &from).await?;
    if let Some(replaced) = if_seen(client.lstat(to).await)? {
        // The name may have been given its folder's number since.
        floor.copies = floor.copies.max(replaced.copies.min(client.stat(&parent).await?.copies));
    }
    let stamp = stamp_with_storage(&user, &facts(original), floor);
    client
        .run(vec![
            Op::CloneAt { snapshot, from, to: to.clone(), recursive },
            Op::SetAttributes { path: to.clone(), change: attribute_change(stamp) },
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
    // A refusal comes before anything is made.
    files.run(vec![Op::List { path: path.clone(), after: None, limit: 1, detail: Detail::Stats }]).await?;
    let accounts = if keeps_owners { LocalAccounts::default() } else { LocalAccounts::by_number() };
    let is_there = |path: &Path| path.symlink_metadata().is_ok();
    let to_make = Vec::from_iter(local.ancestors().take_while(|folder| !is_there(folder)));
    let has_changed = Arc::<AtomicBool>::default();
    let stopped = |error| match has_changed.load(Ordering::Relaxed) || to_make.iter().any(|folder| is_there(folder)) {
        true => Error::unknown(format!("the export stopped, and has changed {}: {error:#}", local.display())).into(),
        false => error,
    };
    let tree = LocalTree::open_or_make(local, accounts).map_err(stopped)?;
    let acls_above = tree.acls_above().map_err(stopped)?;
    // The snapshot comes after the turn, so that whoever writes last has the newest.
    let turn = ExportTurn::take(local, patience, on_wait).await;
    let _turn = turn.with_context(|| format!("cannot lock {}", local.display())).map_err(stopped)?;
    let fence = Fence::raise(&tree, local).with_context(|| format!("cannot write in {}", local.display()));
    let fence = Arc::new(fence.map_err(stopped)?);
    let pass = async || {
        fence.begin_pass()?;
        progress.set_position(0);
        progress.set_length(0);
        let source = StoredTree::new(&files.consistent().await?, path.clone());
        let outbound = LocalDestination {
            tree: tree.clone(),
            source: source.clone(),
            keeps_owners,
            acls_above: acls_above.clone(),
            progress: progress.clone(),
            filesystems: Default::default(),
            fence: fence.clone(),
            has_met_another: Default::default(),
            left_out: Default::default(),
            has_changed: has_changed.clone(),
        };
        let source = WithKeptFiles::new(source, top.inode == InodeId::ROOT).await?;
        let tally = mirror(&source, &outbound, false, unchanged, progress).await?;
        while outbound.has_met_another.swap(false, Ordering::Relaxed) && !fence.has_grown() {
            mirror(&source, &outbound, false, unchanged, progress).await?;
        }
        outbound.sync().with_context(|| format!("cannot sync {}", local.display()))?;
        if let Some(file) = outbound.left_out.into_inner() {
            bail!("all is copied but {file}, since an export needs that name for itself; rename it");
        }
        anyhow::Ok(Tally { unknown_owners: tree.accounts.unknown(), ..tally })
    };
    let mut copied = pass().await;
    while copied.is_ok() && fence.has_grown() {
        copied = pass().await;
    }
    let lowered = fence.lower().with_context(|| format!("cannot finish {}", local.display()));
    copied.and_then(|tally| lowered.map(|()| tally)).map_err(stopped)
}

/// Makes the draft like `source`, but for the stamp of its top.
async fn fill(
    source: &impl SourceTree,
    inbound: StoredDestination,
    staging: &StagedTree,
    unchanged: Unchanged,
) -> Result<Tally> {
    let inbound = StoredDestination { tree: StoredTree::new(&inbound.tree.files, staging.draft.clone()), ..inbound };
    let stopped = || format!("the copy stopped, and its draft stays in {} for the next run", staging.folder);
    let tally = mirror(source, &inbound, true, unchanged, &inbound.progress).await.with_context(stopped)?;
    let extras = inbound.extras_of("").await?;
    if !extras.is_empty() {
        inbound.tree.files.run(extras).await.with_context(stopped)?;
    }
    Ok(tally)
}
