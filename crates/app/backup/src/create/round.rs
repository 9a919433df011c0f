//! One round of a run: it takes a bounded number of changed names, sends the bytes that they need, and edits the tables.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use pactfs_client::{Files, TO_THE_END};
use pactfs_types::op::{Answer, Kind, Located, Op, Xattrs};
use pactfs_types::{BlockId, FsPath};

use super::changes::NameChange;
use super::sending::{Sender, WantedPiece};
use crate::stored::catalog::PointTables;
use crate::stored::objects::{Blob, decode, encode};
use crate::stored::rows::{
    CountedPiece, SavedName, SavedPiece, SavedSpan, SavedStat, name_and_spans, offset_in, path_in, pieces_of, span_key,
};
use crate::stored::table::{Edits, PagedTable};

const PIECE_BYTES_MAX: u32 = 4 << 20;
const NAMES_PER_REQUEST: usize = 256;
const REQUESTS_AT_ONCE: usize = 4;

struct InspectedName {
    key: Bytes,
    path: FsPath,
    name: SavedName,
    /// Each after its offset in the file.
    extents: Vec<(u64, BlockId, Range<u32>)>,
}

#[derive(Clone, Copy)]
enum PieceSource {
    Stored(Blob),
    /// An index into what this round sends.
    Wanted(usize),
}

/// `published` are the pieces of the newest point. An earlier round may have dropped some, with the old name of a moved file.
pub async fn run_round(
    sender: &mut Sender,
    mut tables: PointTables,
    published: PagedTable,
    changes: Vec<NameChange>,
) -> Result<PointTables> {
    let (target, changes) =
        (&sender.target.clone(), BTreeMap::from_iter(changes.into_iter().map(|it| (it.key, it.now))));
    let ranges = Vec::from_iter(changes.keys().map(|key| name_and_spans(key)));
    let present = Vec::from_iter(changes.into_iter().filter_map(|(key, stat)| Some((key, stat?))));
    let inspections = present.chunks(NAMES_PER_REQUEST).map(|some| inspect(sender.snapshot(), some.to_vec()));
    let (old_rows, inspected) =
        tokio::try_join!(tables.names.select(target, &ranges), crate::tasks::run_all(REQUESTS_AT_ONCE, inspections))?;
    let inspected = Vec::from_iter(inspected.into_iter().flatten());

    let mut old_spans: Vec<SavedSpan> = Vec::new();
    for (key, value) in &old_rows {
        match offset_in(key) {
            Some(_) => old_spans.push(decode(value)?),
            None => tables.files -= u64::from(SavedName::from_row(value)?.stat.kind != Kind::Dir),
        }
    }
    let blocks = inspected.iter().flat_map(|it| &it.extents).map(|extent| extent.1);
    let blocks = BTreeSet::from_iter(blocks.chain(old_spans.iter().map(|span| span.piece.block)));
    let ranges = Vec::from_iter(blocks.into_iter().map(pieces_of));
    let counted = tables.pieces.select(target, &ranges).await?;
    let earlier = if published == tables.pieces { Vec::new() } else { published.select(target, &ranges).await? };
    let mut known = BTreeMap::new();
    for (_, value) in earlier.iter().chain(&counted) {
        let SavedPiece { block, start, bytes, blob } = decode::<CountedPiece>(value)?.piece;
        known.insert((block, start), (bytes, PieceSource::Stored(blob)));
    }

    let (mut wanted, mut planned, mut names) = (Vec::new(), Vec::new(), Edits::new());
    for InspectedName { key, path, name, extents } in inspected {
        for (mut offset, block, mut rest) in extents {
            while !rest.is_empty() {
                let (start, piece_bytes, source) = cover(&mut known, block, &rest, |bytes| {
                    wanted.push(WantedPiece { path: path.clone(), offset, bytes });
                    PieceSource::Wanted(wanted.len() - 1)
                });
                let bytes = rest.end.min(start + piece_bytes) - rest.start;
                planned.push((span_key(&key, offset), (block, start, piece_bytes, source), rest.start - start, bytes));
                (offset, rest.start) = (offset + u64::from(bytes), rest.start + bytes);
            }
        }
        tables.files += u64::from(name.stat.kind != Kind::Dir);
        names.insert(key, Some(name.into_row()));
    }
    let sent = sender.send(wanted, tables).await?;

    let mut counts = BTreeMap::new();
    for (key, value) in &counted {
        counts.insert(key.clone(), decode::<CountedPiece>(value)?);
    }
    let mut count = |SavedSpan { piece, bytes, .. }, by: i64| {
        counts.entry(piece.key()).or_insert(CountedPiece { piece, spans: 0 }).spans += by;
        tables.bytes = tables.bytes.wrapping_add_signed(by * i64::from(bytes));
    };
    old_spans.into_iter().for_each(|span| count(span, -1));
    for (key, (block, start, piece_bytes, source), skip, bytes) in planned {
        let blob = match source {
            PieceSource::Stored(blob) => blob,
            PieceSource::Wanted(index) => sent[index],
        };
        let span = SavedSpan { piece: SavedPiece { block, start, bytes: piece_bytes, blob }, skip, bytes };
        count(span, 1);
        names.insert(key, Some(encode(&span)));
    }
    let pieces = counts.into_iter().filter(|(_, it)| it.spans > 0).map(|(key, it)| (key, Some(encode(&it)))).collect();
    (tables.names, tables.pieces) = tokio::try_join!(
        tables.names.edit(target, sender.run, replacing(old_rows, names)),
        tables.pieces.edit(target, sender.run, replacing(counted, pieces))
    )?;
    Ok(tables)
}

/// The piece that holds the first byte of `range`: its start, length and source. If there is none, one is made by `want`.
fn cover(
    known: &mut BTreeMap<(BlockId, u32), (u32, PieceSource)>,
    block: BlockId,
    range: &Range<u32>,
    want: impl FnOnce(u32) -> PieceSource,
) -> (u32, u32, PieceSource) {
    let before = known.range((block, 0)..=(block, range.start)).next_back();
    if let Some((&(_, start), &(bytes, source))) = before.filter(|((_, start), (bytes, _))| start + bytes > range.start)
    {
        return (start, bytes, source);
    }
    let next = known.range((block, range.start)..(block, range.end)).next();
    let bytes = (next.map_or(range.end, |((_, start), _)| *start) - range.start).min(PIECE_BYTES_MAX);
    let source = want(bytes);
    known.insert((block, range.start), (bytes, source));
    (range.start, bytes, source)
}

/// The fewest edits that leave the `new` rows in place of the `old`.
fn replacing(old: Vec<(Bytes, Bytes)>, mut new: Edits) -> Edits {
    for (key, value) in old {
        if *new.entry(key.clone()).or_default() == Some(value) {
            new.remove(&key);
        }
    }
    new
}

async fn inspect(snapshot: Files, names: Vec<(Bytes, SavedStat)>) -> Result<Vec<InspectedName>> {
    let (mut inspected, mut steps, mut askers) = (Vec::new(), Vec::new(), Vec::new());
    for (key, stat) in names {
        let path = FsPath::root().join(&path_in(&key)?)?;
        let xattrs = matches!(stat.kind, Kind::File | Kind::Dir).then(|| Op::ReadXattrs { path: path.clone() });
        let extents = (stat.kind == Kind::File && stat.size > 0).then(|| locate(&path, 0));
        for op in xattrs.into_iter().chain(extents) {
            askers.push(inspected.len());
            steps.push(vec![op]);
        }
        inspected.push(InspectedName {
            key,
            path,
            name: SavedName { stat, xattrs: Xattrs::new() },
            extents: Vec::new(),
        });
    }
    let mut results = snapshot.run_steps(steps.clone()).await?.into_iter();
    for (asker, step) in askers.into_iter().zip(steps) {
        let InspectedName { path, name, extents, .. } = &mut inspected[asker];
        // The answers before it may have been all that fit.
        let mut answers = if let Some(Ok(answers)) = results.next() { answers } else { snapshot.run(step).await? };
        loop {
            match answers.pop() {
                Some(Answer::Xattrs(xattrs)) => name.xattrs = xattrs,
                Some(Answer::Located(Located { end, end_of_file, extents: found, blocks, .. })) => {
                    for it in found {
                        let block = blocks.get(it.block as usize).context("an extent names no block")?;
                        extents.push((it.file_offset, block.id, it.block_offset..it.block_offset + it.bytes));
                    }
                    if !end_of_file && end < name.stat.size {
                        answers = snapshot.run(vec![locate(path, end)]).await?;
                        continue;
                    }
                }
                _ => bail!("the coordinator's answer about {path} makes no sense"),
            }
            break;
        }
    }
    Ok(inspected)
}

fn locate(path: &FsPath, offset: u64) -> Op {
    Op::Locate { path: path.clone(), offset, length: TO_THE_END }
}
