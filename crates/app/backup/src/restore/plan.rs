//! Turning a point's rows into rounds of operations. The same rows always give the same rounds, which is what resuming rests on.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use pactfs_types::FsPath;
use pactfs_types::acl::AclChange;
use pactfs_types::op::{AttributeChange, IfExists, Kind, Op, SYSTEM_FOLDER, XattrChange};

use crate::scratch::Scratch;
use crate::stored::objects::decode;
use crate::stored::rows::{SavedName, SavedSpan, SavedStat, name_key, offset_in, path_in, tree_at};
use crate::stored::table::Row;

/// Far below the 24 MiB that a transaction may change.
pub const ROUND_ROW_BYTES: usize = 2 << 20;
pub const ROUND_FILE_BYTES: u64 = 8 << 30;

#[derive(Default)]
pub struct Round {
    /// Makes the names.
    pub before: Vec<Op>,
    /// Symbolic links, each with a further name to be given with those.
    pub linked_symlinks: Vec<(FsPath, FsPath)>,
    pub writes: Vec<SpanWrite>,
    /// Shares the bytes that are there by then, and gives finished files and folders their attributes.
    pub after: Vec<Op>,
}

pub struct SpanWrite {
    pub path: FsPath,
    pub offset: u64,
    pub copies: u8,
    pub span: SavedSpan,
}

pub struct Planner {
    /// `None` once they have ended.
    rows: Option<BoxStream<'static, Result<Row>>>,
    top_key_bytes: usize,
    /// The keys of what jobs had removed.
    kept: Range<Bytes>,
    draft: FsPath,
    /// The latest name and its ancestors. A further name of a file has no attributes to be given.
    open: Vec<(Bytes, FsPath, Option<SavedStat>)>,
    inodes: Scratch,
    spans: Scratch,
    pub files: u64,
}

impl Planner {
    pub fn new(rows: BoxStream<'static, Result<Row>>, top: &[u8], draft: FsPath) -> Result<Self> {
        let (inodes, spans) = (Scratch::new()?, Scratch::new()?);
        let kept = tree_at(&name_key(&format!("/{SYSTEM_FOLDER}")));
        Ok(Self { rows: Some(rows), top_key_bytes: top.len(), kept, draft, open: Vec::new(), inodes, spans, files: 0 })
    }

    pub async fn next_round(&mut self) -> Result<Option<Round>> {
        let Some(mut rows) = self.rows.take() else { return Ok(None) };
        let (mut round, mut row_bytes, mut file_bytes) = (Round::default(), 0, 0);
        while row_bytes < ROUND_ROW_BYTES && file_bytes < ROUND_FILE_BYTES {
            let Some((key, value)) = rows.try_next().await? else {
                self.close(&mut round, |_| true);
                return Ok(Some(round));
            };
            row_bytes += key.len() + value.len();
            if let Some(offset) = offset_in(&key) {
                let span: SavedSpan = decode(&value)?;
                file_bytes += u64::from(span.bytes);
                self.add_span(&mut round, offset, span)?;
            } else {
                let name = SavedName::from_row(&value)?;
                row_bytes += name.xattrs.len() * key.len();
                self.add_name(&mut round, key, name)?;
            }
        }
        self.rows = Some(rows);
        Ok(Some(round))
    }

    fn add_name(&mut self, round: &mut Round, key: Bytes, SavedName { stat, xattrs }: SavedName) -> Result<()> {
        self.close(round, |open| !tree_at(open).contains(&key));
        let path = self.draft.join(&path_in(&key[self.top_key_bytes..])?)?;
        self.files += u64::from(stat.kind != Kind::Dir);
        // A name that is only kept does not count among a file's links.
        let is_kept = self.kept.contains(&key);
        if stat.kind != Kind::Dir
            && let Some(target) = self.inodes.first(&(is_kept, stat.inode), &path)?
        {
            match stat.kind {
                Kind::Symlink => round.linked_symlinks.push((target, path.clone())),
                _ => round.before.push(Op::Link { target, path: path.clone() }),
            }
            self.open.push((key, path, None));
            return Ok(());
        }
        round.before.push(match (path.clone(), stat.kind, stat.target.clone()) {
            (path, _, Some(target)) => Op::Symlink { target, path },
            (path, Kind::Dir, _) => Op::Mkdir { path, parents: false, mode: Some(0o700) },
            (path, Kind::File, _) => Op::Create { path, if_exists: IfExists::Refuse, mode: Some(0o600) },
            (path, kind, _) => Op::Mknod { path, kind, mode: 0o600 },
        });
        round.before.extend(set_xattrs(&path, xattrs));
        self.open.push((key, path, Some(stat)));
        Ok(())
    }

    fn add_span(&mut self, round: &mut Round, offset: u64, span: SavedSpan) -> Result<()> {
        let (_, path, stat) = self.open.last().context("the backup has bytes that belong to no file")?;
        let Some(stat) = stat else { return Ok(()) };
        let SavedSpan { piece, skip, bytes } = span;
        let holds_it = |(_, _, its_skip, its_bytes): &(FsPath, u64, u32, u32)| {
            *its_skip <= skip && skip + bytes <= its_skip + its_bytes
        };
        let (place, blob) = ((path.clone(), offset, skip, bytes), (piece.blob.pack, piece.blob.offset));
        let earlier = match self.spans.first(&blob, &place)? {
            Some(first) if !holds_it(&first) => self.spans.first(&(blob, skip, bytes), &place)?,
            first => first,
        };
        match earlier {
            Some((from, its_offset, its_skip, _)) => {
                let start = its_offset + u64::from(skip - its_skip);
                let range = start..start + u64::from(bytes);
                round.after.push(Op::CloneRange { from, version: None, range, to: path.clone(), offset });
            }
            None => round.writes.push(SpanWrite { path: path.clone(), offset, copies: stat.copies, span }),
        }
        Ok(())
    }

    fn close(&mut self, round: &mut Round, is_finished: impl Fn(&[u8]) -> bool) {
        while let Some((_, path, stat)) = self.open.pop_if(|(key, ..)| is_finished(key)) {
            let Some(stat) = stat else { continue };
            if stat.kind == Kind::File && stat.size > 0 {
                round.after.push(Op::Extend { path: path.clone(), size: stat.size });
            }
            round.after.push(set_attributes(path, stat));
        }
    }
}

pub fn set_xattrs(path: &FsPath, xattrs: pactfs_types::op::Xattrs) -> impl Iterator<Item = Op> {
    xattrs.into_iter().map(|(name, value)| Op::ChangeXattr {
        path: path.clone(),
        name,
        change: XattrChange::Set(value),
    })
}

pub fn set_attributes(path: FsPath, stat: SavedStat) -> Op {
    let has_policy = matches!(stat.kind, Kind::File | Kind::Dir);
    let change = AttributeChange {
        mode: Some(stat.mode),
        acl: Some(Box::new(AclChange::Both(stat.acls))),
        owner: Some(stat.owner),
        group: Some(stat.group),
        mtime_ns: Some(stat.mtime_ns),
        atime_ns: Some(stat.atime_ns),
        copies: has_policy.then_some(stat.copies),
        coding: has_policy.then_some(stat.coding),
        of_link: true,
        ..AttributeChange::default()
    };
    Op::SetAttributes { path, change }
}
