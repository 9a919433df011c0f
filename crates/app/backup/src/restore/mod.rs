//! Restoring a tree: it is built as a draft in a private folder beside its final name, and published by a rename.

mod draft;
mod plan;
mod shared_root;
mod writing;

use std::future::ready;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use pactfs_client::{Client, Transaction};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{Kind, Op, Removal, SYSTEM_FOLDER};
use pactfs_types::quota::Quota;
use pactfs_types::{Error, ErrorKind, FsPath};

use self::draft::{Draft, Note, PRIVATE, draft_folder, run_in_parts};
use self::plan::{Planner, ROUND_FILE_BYTES, ROUND_ROW_BYTES, set_attributes, set_xattrs};
use self::shared_root::{admits_more_than, check_admits_no_more, is_root_empty, takes_saved_attributes};
use crate::stored::catalog::Point;
use crate::stored::objects::{PointId, Target};
use crate::stored::rows::{SavedName, name_and_spans, name_key, path_in, tree_at};
use crate::stored::table::Row;

/// The note of a folder that was made above a restored tree. It gets its quota when the first tree in it is published.
const AWAITS_QUOTA: &str = "restored, and awaits its quota";

pub struct Restored {
    pub point: Point,
    pub files: u64,
    /// What this run has written. Clones, and what an earlier run finished, do not count.
    pub bytes_written: u64,
}

/// Makes `to` what `from` was at the point. `to` must be new, or else the root, in which all of `from`'s names must be.
///
/// If no point is `named`, it is the one that an unfinished run took, or else the newest.
pub async fn restore(
    client: &Client,
    target: &Target,
    named: Option<PointId>,
    from: &FsPath,
    to: &FsPath,
    tell: impl Fn(&str),
) -> Result<Restored> {
    let mut traces = Traces::default();
    restore_noting(client, target, named, (from, to), tell, &mut traces).await.map_err(|error| {
        let is_unknown = error.downcast_ref().is_some_and(|it: &Error| it.kind == ErrorKind::Unknown);
        // A refusal speaks of its own transaction alone.
        let why = format!("{error:#}").replace(" Nothing was changed.", "");
        let why = match &traces.draft {
            Some(draft) => format!("the restore stopped, and its draft stays in {draft} for the next run: {why}"),
            None if traces.has_made_parents => why,
            None => return error,
        };
        if is_unknown || traces.has_made_parents { Error::unknown(why).into() } else { anyhow::anyhow!(why) }
    })
}

/// What a restore that fails has left.
#[derive(Default)]
struct Traces {
    has_made_parents: bool,
    draft: Option<FsPath>,
}

async fn restore_noting(
    client: &Client,
    target: &Target,
    named: Option<PointId>,
    (from, to): (&FsPath, &FsPath),
    tell: impl Fn(&str),
    traces: &mut Traces,
) -> Result<Restored> {
    ensure!(client.whoami().await?.superuser, "only an administrator may restore a backup");
    let (from, to) = (&from.clone().without_final_slash(), &to.clone().without_final_slash());
    ensure!(
        to.names().next() != Some(SYSTEM_FOLDER),
        "nothing can be restored into /{SYSTEM_FOLDER}, which the cluster keeps for itself; restore to another name"
    );
    let plan = |point: PointId| {
        let plan = format!("{} {point} {from} {ROUND_ROW_BYTES} {ROUND_FILE_BYTES}", target.id());
        blake3::hash(plan.as_bytes()).to_string()
    };
    let note = Note::parse(&client.read_note(&draft_folder(to)?).await.or_else(unless_absent)?);
    let begun = note.and_then(|it| it.point.filter(|&point| named.is_none() && it.plan == plan(point)));
    if let Some(point) = begun {
        let is_there = target.catalog().await?.points.contains(&point);
        ensure!(is_there, "an unfinished run took point {point}, which has been pruned; give --point to begin again");
    }
    let point = &target.point(named.or(begun)).await?;
    if begun.is_some() {
        tell(&format!("Resuming from point {}. To begin again from another, give --point.", point.id));
    }
    if point.lacks_deep_paths {
        tell("This point lacks some paths, which were too long.");
    }
    let (top, names) = (name_key(from.as_str()), point.tables.names);
    let saved = saved_name(target, point, from).await?;
    ensure!(!to.is_root() || saved.stat.kind == Kind::Dir, "{from} is no folder, and so cannot become /");
    let mut published = if to.is_root() { children(target, point, &top).await? } else { vec![String::new()] };
    // The point may hold the draft of a restore that was given up, under the very name that ours needs.
    let old_draft = to.is_root().then(|| draft_folder(to)).transpose()?;
    published.retain(|name| old_draft.as_ref().is_none_or(|draft| draft.name() != Some(name.trim_start_matches('/'))));
    let old_draft = old_draft.map(|draft| tree_at(&[top.clone(), name_key(draft.as_str())].concat()));
    let (system, kept) =
        (FsPath::root().join(SYSTEM_FOLDER)?, FsPath::root().join(&format!("kept-by-jobs-{}", point.id))?);
    let destination = |name: &str| to.join(name).map(|path| if path == system { kept.clone() } else { path });
    for name in &published {
        let path = destination(name)?;
        if path == kept {
            tell(&format!("What jobs had removed, and the cluster had kept in {system}, comes back in {kept}."));
        }
        ensure!(!client.exists(&path).await?, "{path} exists already, and nothing is replaced; restore to a new name");
    }
    if to.is_root() {
        takes_saved_attributes(client, from, &saved.stat).await?;
    }

    if from == to {
        traces.has_made_parents = make_parents(client, target, point, to).await?;
    }
    let note = Note { plan: plan(point.id), stage: 0, done: 0, point: Some(point.id) };
    let lacks_parent = !client.exists(&to.parent().unwrap_or_else(FsPath::root)).await?;
    let mut draft = Draft::claim(client, to, note).await?;
    traces.has_made_parents |= lacks_parent;
    traces.draft = Some(draft.folder.clone());
    let is_wanted = move |(key, _): &Row| ready(old_draft.as_ref().is_none_or(|keys| !keys.contains(key)));
    let rows = names.scan(target, tree_at(&top)).await?.try_filter(is_wanted).boxed();
    let mut planner = Planner::new(rows, &top, draft.top.clone())?;
    let (mut stage, mut bytes_written) = (0, 0);
    while let Some(round) = planner.next_round().await? {
        draft.reach(stage + 1, &round.before, &round.linked_symlinks).await?;
        stage += 2;
        // Once part of `after` has committed the bytes are there, and writing them again would undo the times that it set.
        if draft.note.stage < stage && draft.note.done == 0 {
            bytes_written += round.writes.iter().map(|write| u64::from(write.span.bytes)).sum::<u64>();
            writing::write_spans(client, target, round.writes).await?;
        }
        draft.reach(stage, &round.after, &[]).await?;
    }

    let mut last = Vec::new();
    for name in &published {
        last.push(Op::Rename { from: draft.top.join(name)?, to: destination(name)?, replace: false });
    }
    last.extend(to.is_root().then(|| Op::Remove { path: draft.top.clone(), what: Removal::EmptyFolder }));
    last.push(Op::Remove { path: draft.folder.clone(), what: Removal::EmptyFolder });
    // The root may have changed since we began.
    if to.is_root() && takes_saved_attributes(client, from, &saved.stat).await? {
        last.extend(set_xattrs(to, saved.xattrs).chain([set_attributes(to.clone(), saved.stat)]));
    }
    if to.is_root() && from.is_root() {
        last.extend(missing_quotas(client, point).await?);
    }
    if from == to {
        // No sooner, since the tree may be over them.
        let quotas = folder_quotas(point, |folder| folder.below(to).is_some() && folder.below(&system).is_none())?;
        last.extend(quotas.into_iter().map(|(_, set_quota)| set_quota));
    }
    let above = folder_quotas(point, |folder| folder != to && to.below(folder).is_some())?;
    let publish = async |txn: Transaction| {
        run_in_parts(&txn, &last).await?;
        for (folder, set_quota) in &above {
            if txn.read_note(folder).await? == AWAITS_QUOTA {
                txn.run(vec![Op::WriteNote { path: folder.clone(), note: Bytes::new() }, set_quota.clone()]).await?;
            }
        }
        draft.history.check_unbroken().await
    };
    client.transact(publish).await?;
    Ok(Restored { point: point.clone(), files: planner.files, bytes_written })
}

async fn saved_name(target: &Target, point: &Point, path: &FsPath) -> Result<SavedName> {
    let row = point.tables.names.scan(target, name_and_spans(&name_key(path.as_str()))).await?.try_next().await?;
    SavedName::from_row(&row.with_context(|| format!("point {} has no {path}", point.id))?.1)
}

/// Makes the missing folders above `path` as they were, since their owners and modes may be all that keeps it private.
/// An empty root counts as missing if it is too open. It fails if any other that stands in for one is.
/// Returns whether it changed anything.
async fn make_parents(client: &Client, target: &Target, point: &Point, path: &FsPath) -> Result<bool> {
    let (mut missing, mut of_root, mut is_saved_filesystem) = (Vec::new(), Vec::new(), false);
    for folder in std::iter::successors(path.parent(), FsPath::parent) {
        let SavedName { stat, xattrs } = saved_name(target, point, &folder).await?;
        if client.exists(&folder).await? {
            if folder.is_root() && admits_more_than(client, &folder, &stat).await? && is_root_empty(client).await? {
                of_root.extend(set_xattrs(&folder, xattrs).chain([set_attributes(folder.clone(), stat)]));
                continue;
            }
            // If it is the very folder that was saved, its owner has chosen whatever has changed. All roots have one inode, so
            // only a folder below can tell that of the root.
            let is_saved =
                if folder.is_root() { is_saved_filesystem } else { client.stat(&folder).await?.inode == stat.inode };
            is_saved_filesystem |= is_saved;
            if !is_saved {
                check_admits_no_more(client, &folder, &folder, &stat).await?;
            }
            continue;
        }
        let has_quota = point.folder_quotas.iter().any(|(path, _)| path == folder.as_str());
        let mut sets =
            Vec::from_iter(has_quota.then(|| Op::WriteNote { path: folder.clone(), note: AWAITS_QUOTA.into() }));
        sets.extend(set_xattrs(&folder, xattrs).chain([set_attributes(folder.clone(), stat)]));
        missing.push((folder, sets));
    }
    let make = async |txn: Transaction| {
        let mut sets = of_root.clone();
        for (folder, its_sets) in missing.iter().rev() {
            // Another restore may have made it meanwhile.
            if !txn.exists(folder).await? {
                txn.run(vec![Op::Mkdir { path: folder.clone(), parents: false, mode: Some(PRIVATE) }]).await?;
                sets.extend_from_slice(its_sets);
            }
        }
        run_in_parts(&txn, &sets).await.map(|()| !sets.is_empty())
    };
    Ok(client.transact(make).await?)
}

fn unless_absent(error: Error) -> Result<Bytes, Error> {
    if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) { Ok(Bytes::new()) } else { Err(error) }
}

fn folder_quotas(point: &Point, is_wanted: impl Fn(&FsPath) -> bool) -> Result<Vec<(FsPath, Op)>> {
    let mut ops = Vec::new();
    for (folder, Quota { bytes, files }) in &point.folder_quotas {
        let path: FsPath = folder.parse()?;
        if is_wanted(&path) {
            ops.push((path.clone(), Op::SetFolderQuota { path, bytes: Some(*bytes), files: Some(*files) }));
        }
    }
    Ok(ops)
}

/// The names in a folder. It leaps over what is below each.
async fn children(target: &Target, point: &Point, folder: &[u8]) -> Result<Vec<String>> {
    let (mut rest, mut names) = (name_and_spans(folder).end..tree_at(folder).end, Vec::new());
    let mut rows = point.tables.names.scan(target, rest.clone()).await?;
    while let Some((key, _)) = rows.try_next().await? {
        if rest.contains(&key) {
            names.push(path_in(&key[folder.len()..])?);
            rest.start = tree_at(&key).end;
        } else {
            rows = point.tables.names.scan(target, rest.clone()).await?;
        }
    }
    Ok(names)
}

async fn missing_quotas(client: &Client, point: &Point) -> Result<Vec<Op>> {
    let Response::Quotas(present) = client.request(&Request::Quotas).await? else {
        anyhow::bail!("the coordinator's list of quotas makes no sense");
    };
    let mut quotas = point.quotas.clone();
    quotas.retain(|(subject, _)| !present.iter().any(|it| it.subject == *subject && it.quota != Quota::default()));
    let set = |(subject, Quota { bytes, files })| Op::SetQuota { subject, bytes: Some(bytes), files: Some(files) };
    Ok(quotas.into_iter().map(set).collect())
}
