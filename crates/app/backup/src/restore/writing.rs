//! Copying spans from the target into files, in many transactions at once. Doing any of it twice does no harm.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use pactfs_client::Client;
use pactfs_types::op::WriteAt;

use super::plan::SpanWrite;
use crate::stored::objects::{PACK_BYTES, Target};

const SPANS_PER_TRANSACTION_MAX: usize = 256;
const BYTES_AT_ONCE: usize = 256 << 20;

pub async fn write_spans(client: &Client, target: &Target, writes: Vec<SpanWrite>) -> Result<()> {
    // So that large files get whole blocks.
    let share_bytes = PACK_BYTES.next_multiple_of(client.layout().await?.block_bytes as usize);
    let (mut shares, mut filled) = (Vec::<Vec<_>>::new(), 0);
    for write in writes {
        if shares.last().is_none_or(|share| filled >= share_bytes || share.len() == SPANS_PER_TRANSACTION_MAX) {
            filled = 0;
            shares.push(Vec::new());
        }
        filled += write.span.piece.bytes as usize;
        shares.last_mut().expect("there is one").push(write);
    }
    let work = shares.into_iter().map(|share| write_share(client.clone(), target.clone(), share));
    crate::tasks::run_all(BYTES_AT_ONCE.div_ceil(share_bytes), work).await.map(drop)
}

async fn write_share(client: Client, target: Target, writes: Vec<SpanWrite>) -> Result<()> {
    let blobs = Vec::from_iter(BTreeSet::from_iter(writes.iter().map(|write| write.span.piece.blob)));
    let (pieces, mut filled) = (target.read(&blobs).await?, Vec::new());
    for write in writes {
        let piece = &pieces[blobs.partition_point(|blob| *blob < write.span.piece.blob)];
        let data = piece.get(write.span.skip as usize..).and_then(|rest| rest.get(..write.span.bytes as usize));
        filled.push((piece.slice_ref(data.context("a span of the backup is longer than its piece")?), write));
    }
    let filled = &filled;
    let commit = |txn: pactfs_client::Transaction| async move {
        let (mut change, mut spans) = (txn.change().await?, filled.iter().peekable());
        while let Some((data, first)) = spans.next() {
            let (mut stager, mut last, mut end) = (change.stager(Some(first.copies)), data, first.offset);
            loop {
                end += last.len() as u64;
                let Some((next, _)) = spans.next_if(|(_, it)| it.path == first.path && it.offset == end) else { break };
                stager.write(std::mem::replace(&mut last, next).clone()).await?;
            }
            change.push(stager.finish_with(last.clone()).await?.write_op(&first.path, WriteAt::Offset(first.offset)));
        }
        change.commit().await
    };
    Ok(client.transact(commit).await?)
}
