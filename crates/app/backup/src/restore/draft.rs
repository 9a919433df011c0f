//! The private folder in which a restore builds its tree.
//!
//! Its note counts the transactions that must not be repeated, so a later run goes on from there. Each run first renames the
//! draft, which fences off an earlier one that is still alive.

use anyhow::{Context, Result};
use bytes::Bytes;
use pactfs_client::{Client, Transaction};
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, Kind, Op};

use crate::stored::objects::PointId;

const OPS_PER_REQUEST: usize = 2000;
pub const PRIVATE: u16 = 0o700;

#[derive(Clone)]
pub struct Note {
    /// A hash of all that decides the stages.
    pub plan: String,
    pub stage: u64,
    /// The point, if it was taken for being the newest.
    pub newest: Option<PointId>,
}

impl Note {
    pub fn parse(note: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(note).ok()?.split(' ');
        let (plan, stage) = (words.next()?.to_owned(), words.next()?.parse().ok()?);
        Some(Self { plan, stage, newest: words.next()?.parse().ok() })
    }

    fn to_bytes(&self) -> Bytes {
        format!("{} {} {}", self.plan, self.stage, self.newest.map_or("-".to_owned(), |it| it.to_string())).into()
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
}

impl<'c> Draft<'c> {
    /// An earlier draft is discarded unless it has the same plan.
    pub async fn claim(client: &'c Client, to: &FsPath, note: Note) -> Result<Self> {
        let (parent, user) = (to.parent().unwrap_or_else(FsPath::root), client.whoami().await?);
        let folder = draft_folder(to)?;
        let top = folder.join(&format!("{:08x}", rand::random::<u32>()))?;
        let mkdir = |path: &FsPath, mode| Op::Mkdir { path: path.clone(), parents: true, mode };
        let claim = async |txn: Transaction| {
            txn.run(vec![mkdir(&parent, None), mkdir(&folder, Some(PRIVATE))]).await?;
            // Where others may write, they could have taken the name first.
            let stat = txn.lstat(&folder).await?;
            if (stat.kind, &stat.owner, stat.mode & 0o777) != (Kind::Dir, &user.name, PRIVATE) {
                return Ok(None);
            }
            let stage =
                Note::parse(&txn.read_note(&folder).await?).filter(|it| it.plan == note.plan).map(|it| it.stage);
            let earlier = txn.list(&folder, Detail::Names).await?.pop().map(|it| folder.join(&it.name)).transpose()?;
            let stage = match (earlier, stage) {
                (Some(earlier), Some(stage)) => txn.rename(&earlier, &top).await.map(|()| stage)?,
                (Some(earlier), None) => txn.remove_tree(&earlier).await.map(|()| 0)?,
                (None, _) => 0,
            };
            txn.write_note(&folder, Note { stage, ..note.clone() }.to_bytes()).await?;
            Ok(Some(stage))
        };
        let stage = client.transact(claim).await?;
        let stage =
            stage.with_context(|| format!("{folder} is needed for the draft, but is not yours alone; remove it"))?;
        Ok(Self { client, folder, top, note: Note { stage, ..note } })
    }

    /// Commits the operations that lead to `stage`, unless an earlier run has.
    pub async fn reach(&mut self, stage: u64, ops: &[Op], linked_symlinks: &[(FsPath, FsPath)]) -> Result<()> {
        if self.note.stage < stage {
            let next = Note { stage, ..self.note.clone() };
            let advance = async |txn: Transaction| {
                if txn.read_note(&self.folder).await? != self.note.to_bytes() {
                    return Err(pactfs_types::Error::exists("another restore to the same name has taken over"));
                }
                run_in_parts(&txn, ops).await?;
                for (link, path) in linked_symlinks {
                    // A link that is expected is not followed.
                    let expect = Op::Expect { path: link.clone(), inode: txn.lstat(link).await?.inode };
                    txn.run(vec![expect, Op::Link { target: link.clone(), path: path.clone() }]).await?;
                }
                txn.write_note(&self.folder, next.to_bytes()).await
            };
            self.client.transact(advance).await?;
            self.note = next;
        }
        Ok(())
    }
}

pub async fn run_in_parts(txn: &Transaction, ops: &[Op]) -> pactfs_types::Result<()> {
    for some in ops.chunks(OPS_PER_REQUEST) {
        txn.run(some.to_vec()).await?;
    }
    Ok(())
}
