//! The private folder in which a restore builds its tree.
//!
//! Its note counts the transactions that must not be repeated, so a later run goes on from there. Each run first renames the
//! draft, which fences off an earlier one that is still alive.

use anyhow::{Context, Result};
use bytes::Bytes;
use pactfs_client::{Client, Transaction};
use pactfs_transfer::{History, claim_private_folder};
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, Op};

use crate::stored::objects::PointId;

const OPS_PER_REQUEST: usize = 2000;
pub const PRIVATE: u16 = 0o700;

#[derive(Clone)]
pub struct Note {
    /// A hash of all that decides the stages.
    pub plan: String,
    pub stage: u64,
    /// How many operations of the next stage have committed.
    pub done: usize,
    /// Releases before 0.7.0 left it out if it had been named.
    pub point: Option<PointId>,
}

impl Note {
    pub fn parse(note: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(note).ok()?.split(' ');
        let (plan, stage) = (words.next()?.to_owned(), words.next()?.parse().ok()?);
        let point = words.next()?.parse().ok();
        Some(Self { plan, stage, point, done: words.next().map_or(Ok(0), str::parse).ok()? })
    }

    fn to_bytes(&self) -> Bytes {
        let Self { plan, stage, done, point } = self;
        format!("{plan} {stage} {} {done}", point.map_or("-".to_owned(), |it| it.to_string())).into()
    }
}

pub fn draft_folder(to: &FsPath) -> Result<FsPath> {
    let name = format!(".pactfs-restore-{:.16}", blake3::hash(to.as_str().as_bytes()).to_hex());
    Ok(to.parent().unwrap_or_else(FsPath::root).join(&name)?)
}

pub struct Draft<'c> {
    client: &'c Client,
    pub folder: FsPath,
    pub top: FsPath,
    pub note: Note,
    /// The bytes that are written between two stages leave no trace in the note.
    pub history: History,
}

impl<'c> Draft<'c> {
    /// An earlier draft is discarded unless it has the same plan.
    pub async fn claim(client: &'c Client, to: &FsPath, note: Note) -> Result<Self> {
        let (parent, user) = (to.parent().unwrap_or_else(FsPath::root), client.whoami().await?);
        let (folder, history) = (draft_folder(to)?, History::of(client).await?);
        let top = folder.join(&format!("{:08x}", rand::random::<u32>()))?;
        let mkdir = |path: &FsPath, mode| Op::Mkdir { path: path.clone(), parents: true, mode };
        let claim = async |txn: Transaction| {
            txn.run(vec![mkdir(&parent, None), mkdir(&folder, Some(PRIVATE))]).await?;
            if !claim_private_folder(&txn, &folder, &user).await? {
                return Ok(None);
            }
            let stage = Note::parse(&txn.read_note(&folder).await?)
                .filter(|it| it.plan == note.plan)
                .map(|it| (it.stage, it.done));
            let earlier = txn.list(&folder, Detail::Names).await?.pop().map(|it| folder.join(&it.name)).transpose()?;
            let (stage, done) = match (earlier, stage) {
                (Some(earlier), Some(stage)) => txn.rename(&earlier, &top).await.map(|()| stage)?,
                (Some(earlier), None) => txn.remove_tree(&earlier).await.map(|()| (0, 0))?,
                (None, _) => (0, 0),
            };
            txn.write_note(&folder, Note { stage, done, ..note.clone() }.to_bytes()).await?;
            Ok(Some((stage, done)))
        };
        let stage = client.transact(claim).await?;
        let (stage, done) =
            stage.with_context(|| format!("{folder} is needed for the draft, but is not yours alone; remove it"))?;
        Ok(Self { client, folder, top, note: Note { stage, done, ..note }, history })
    }

    /// Commits the operations that lead to `stage`, unless an earlier run has. What they weigh depends on the cluster's
    /// block size and on the paths, so a transaction that is refused is halved.
    pub async fn reach(&mut self, stage: u64, ops: &[Op], linked_symlinks: &[(FsPath, FsPath)]) -> Result<()> {
        let all = ops.len() + linked_symlinks.len();
        let mut at_once = all;
        while self.note.stage < stage {
            let part = self.note.done..all.min(self.note.done + at_once);
            let next = match part.end == all {
                true => Note { stage, done: 0, ..self.note.clone() },
                false => Note { done: part.end, ..self.note.clone() },
            };
            let advance = async |txn: Transaction| {
                let found = txn.read_note(&self.folder).await;
                self.history.check_unbroken().await?;
                if found? != self.note.to_bytes() {
                    return Err(pactfs_types::Error::exists("another restore to the same name has taken over"));
                }
                let [first, end] = [part.start, part.end].map(|nth| nth.min(ops.len()));
                run_in_parts(&txn, &ops[first..end]).await?;
                for (link, path) in &linked_symlinks[part.start - first..part.end - end] {
                    // A link that is expected is not followed.
                    let expect = Op::Expect { path: link.clone(), inode: txn.lstat(link).await?.inode };
                    txn.run(vec![expect, Op::Link { target: link.clone(), path: path.clone() }]).await?;
                }
                txn.write_note(&self.folder, next.to_bytes()).await
            };
            match self.client.transact(advance).await {
                Ok(()) => self.note = next,
                Err(error) if part.len() > 1 && is_too_large(&error) => at_once = part.len() / 2,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// No kind of error says just this.
fn is_too_large(error: &pactfs_types::Error) -> bool {
    ["MiB of metadata", "too many operations"].iter().any(|words| error.message.contains(words))
}

pub async fn run_in_parts(txn: &Transaction, ops: &[Op]) -> pactfs_types::Result<()> {
    for some in ops.chunks(OPS_PER_REQUEST) {
        txn.run(some.to_vec()).await?;
    }
    Ok(())
}
