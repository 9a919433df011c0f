//! Restoring a tree: it is built as a draft in a private folder beside its final name, and published by a rename.
//!
//! That folder's note counts the transactions that must not be repeated, so a later run goes on from there. Each run first
//! renames the draft, which fences off an earlier one that is still alive.

mod plan;
mod writing;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use pactfs_client::{Client, Transaction};
use pactfs_types::FsPath;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{Detail, Kind, Op, Removal};
use pactfs_types::quota::Quota;
use serde::Serialize;

use self::plan::{Planner, ROUND_FILE_BYTES, ROUND_ROW_BYTES, set_attributes, set_xattrs};
use crate::stored::catalog::Point;
use crate::stored::objects::{Target, decode};
use crate::stored::rows::{SavedName, name_and_spans, name_key, path_in, tree_at};

const OPS_PER_REQUEST: usize = 2000;
const PRIVATE: u16 = 0o700;

#[derive(Default, Serialize)]
pub struct Restored {
    pub files: u64,
    /// What this run has written. Clones, and what an earlier run finished, do not count.
    pub bytes_written: u64,
}

/// Makes `to` what `from` was at the point. `to` must be new, or else the root, in which all of `from`'s names must be.
pub async fn restore(client: &Client, target: &Target, point: &Point, from: &FsPath, to: &FsPath) -> Result<Restored> {
    ensure!(client.whoami().await?.superuser, "only an administrator may restore a backup");
    let (top, names, to) = (name_key(from.as_str()), point.tables.names, &to.clone().without_final_slash());
    let row = names.scan(target, name_and_spans(&top)).await?.try_next().await?;
    let saved: SavedName = decode(&row.with_context(|| format!("point {} has no {from}", point.id))?.1)?;
    ensure!(!to.is_root() || saved.stat.kind == Kind::Dir, "{from} is no folder, and so cannot become /");
    let published = if to.is_root() { children(target, point, &top).await? } else { vec![String::new()] };
    for name in &published {
        let path = to.join(name)?;
        ensure!(!client.exists(&path).await?, "{path} exists already, and nothing is replaced; restore to a new name");
    }

    let plan = format!("{} {} {from} {ROUND_ROW_BYTES} {ROUND_FILE_BYTES}", target.id(), point.id);
    let mut draft = Draft::claim(client, to, blake3::hash(plan.as_bytes()).to_string()).await?;
    let mut planner = Planner::new(names.scan(target, tree_at(&top)).await?, &top, draft.top.clone())?;
    let (mut stage, mut bytes_written) = (0, 0);
    while let Some(round) = planner.next_round().await? {
        draft.reach(stage + 1, &round.before).await?;
        stage += 2;
        if draft.stage < stage {
            bytes_written += round.writes.iter().map(|write| u64::from(write.span.bytes)).sum::<u64>();
            writing::write_spans(client, target, round.writes).await?;
        }
        draft.reach(stage, &round.after).await?;
    }

    let mut last = Vec::new();
    for name in &published {
        last.push(Op::Rename { from: draft.top.join(name)?, to: to.join(name)?, replace: false });
    }
    last.extend(to.is_root().then(|| Op::Remove { path: draft.top.clone(), what: Removal::EmptyFolder }));
    last.push(Op::Remove { path: draft.folder.clone(), what: Removal::EmptyFolder });
    if to.is_root() && from.is_root() {
        if client.list_page(to, None, Detail::Names).await?.entries.len() == 1 {
            last.extend(set_xattrs(to, saved.xattrs).chain([set_attributes(to.clone(), saved.stat)]));
        }
        last.extend(missing_quotas(client, point).await?);
    }
    if from == to {
        last.extend(folder_quotas(point, to)?);
    }
    client.transact(async |txn| run_in_parts(&txn, &last).await).await?;
    Ok(Restored { files: planner.files, bytes_written })
}

/// They are set as the tree is published and no sooner, since it may be over them.
fn folder_quotas(point: &Point, top: &FsPath) -> Result<Vec<Op>> {
    let mut ops = Vec::new();
    for (folder, Quota { bytes, files }) in &point.folder_quotas {
        let path: FsPath = folder.parse()?;
        if path.below(top).is_some() {
            ops.push(Op::SetFolderQuota { path, bytes: Some(*bytes), files: Some(*files) });
        }
    }
    Ok(ops)
}

/// The names in a folder. It leaps over what is below each.
async fn children(target: &Target, point: &Point, folder: &[u8]) -> Result<Vec<String>> {
    let (mut rest, mut names) = (name_and_spans(folder).end..tree_at(folder).end, Vec::new());
    while let Some((key, _)) = point.tables.names.scan(target, rest.clone()).await?.try_next().await? {
        names.push(path_in(&key[folder.len()..])?);
        rest.start = tree_at(&key).end;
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

struct Draft<'c> {
    client: &'c Client,
    folder: FsPath,
    top: FsPath,
    plan: String,
    stage: u64,
}

impl<'c> Draft<'c> {
    /// An earlier draft is discarded unless it has the same `plan`.
    async fn claim(client: &'c Client, to: &FsPath, plan: String) -> Result<Self> {
        let (parent, user) = (to.parent().unwrap_or_else(FsPath::root), client.whoami().await?);
        let folder = parent.join(&format!(".pactfs-restore-{:.16}", blake3::hash(to.as_str().as_bytes()).to_hex()))?;
        let top = folder.join(&format!("{:08x}", rand::random::<u32>()))?;
        let mkdir = |path: &FsPath, mode| Op::Mkdir { path: path.clone(), parents: true, mode };
        let claim = async |txn: Transaction| {
            txn.run(vec![mkdir(&parent, None), mkdir(&folder, Some(PRIVATE))]).await?;
            // Where others may write, they could have taken the name first.
            let stat = txn.lstat(&folder).await?;
            if (stat.kind, &stat.owner, stat.mode & 0o777) != (Kind::Dir, &user.name, PRIVATE) {
                return Ok(None);
            }
            let note = String::from_utf8_lossy(&txn.read_note(&folder).await?).into_owned();
            let stage = note.strip_prefix(&plan).and_then(|stage| stage.parse().ok());
            let earlier = txn.list(&folder, Detail::Names).await?.pop().map(|it| folder.join(&it.name)).transpose()?;
            let stage = match (earlier, stage) {
                (Some(earlier), Some(stage)) => txn.rename(&earlier, &top).await.map(|()| stage)?,
                (Some(earlier), None) => txn.remove_tree(&earlier).await.map(|()| 0)?,
                (None, _) => 0,
            };
            txn.write_note(&folder, format!("{plan}{stage}").into()).await?;
            Ok(Some(stage))
        };
        let stage = client.transact(claim).await?;
        let stage =
            stage.with_context(|| format!("{folder} is needed for the draft, but is not yours alone; remove it"))?;
        Ok(Self { client, folder, top, plan, stage })
    }

    /// Commits the operations that lead to `stage`, unless an earlier run has.
    async fn reach(&mut self, stage: u64, ops: &[Op]) -> Result<()> {
        if self.stage < stage {
            let advance = async |txn: Transaction| {
                if txn.read_note(&self.folder).await? != format!("{}{}", self.plan, self.stage) {
                    return Err(pactfs_types::Error::exists("another restore to the same name has taken over"));
                }
                run_in_parts(&txn, ops).await?;
                txn.write_note(&self.folder, format!("{}{stage}", self.plan).into()).await
            };
            self.client.transact(advance).await?;
            self.stage = stage;
        }
        Ok(())
    }
}

async fn run_in_parts(txn: &Transaction, ops: &[Op]) -> pactfs_types::Result<()> {
    for some in ops.chunks(OPS_PER_REQUEST) {
        txn.run(some.to_vec()).await?;
    }
    Ok(())
}
