//! Carrying out the coordinator's orders to make a block's fragments, or to prove them.
//!
//! A stripe is in memory at a time, and in a rebuild the new fragments too. The coordinator bounds how many orders run.

use std::ops::Range;

use futures::future::{join_all, try_join_all};
use pactfs_coding::{Cell, Disproof, Encoder, Prover, stripes};
use pactfs_net::Caller;
use pactfs_types::checksum::CHUNK_BYTES;
use pactfs_types::coding::{
    CodingOrder, CodingProgress, CodingWork, DATA_FRAGMENTS, FRAGMENTS, Fragment, FragmentTarget, PerFragment,
    StoredFragment, rows_of,
};
use pactfs_types::datanode::{ReadPurpose, Refusal};

use super::gather::Gathering;
use super::transfer::{FragmentReader, FragmentTransfer, FragmentWriter};
use crate::store::WantedChunks;

pub async fn carry_out(transfer: &FragmentTransfer, order: &CodingOrder) -> CodingProgress {
    let outcome = match &order.work {
        CodingWork::Make(targets) => make(transfer, order, targets).await.map(CodingProgress::Made),
        CodingWork::Prove => prove(transfer, order).await,
    };
    outcome.unwrap_or_else(|why| {
        tracing::info!(block = %order.block, %why, "gave up work on fragments");
        CodingProgress::Failed
    })
}

async fn make(
    transfer: &FragmentTransfer,
    order: &CodingOrder,
    targets: &[FragmentTarget],
) -> Result<Vec<StoredFragment>, Refusal> {
    let (mut made, mut to_encode) = (Vec::new(), Vec::new());
    for (target, copied) in targets.iter().zip(join_all(targets.iter().map(|it| copy(transfer, order, it))).await) {
        match copied {
            Some(sent) => made.push(sent),
            None => to_encode.push(FragmentWriter::new(transfer, order.block, order.block_bytes, target)),
        }
    }
    if !to_encode.is_empty() {
        encode(transfer, order, &mut to_encode).await?;
        made.extend(join_all(to_encode.into_iter().map(FragmentWriter::finish)).await);
    }
    made.into_iter().collect()
}

/// `None` unless some source can give all of this very fragment.
async fn copy(
    transfer: &FragmentTransfer,
    &CodingOrder { block, block_bytes, ref sources, .. }: &CodingOrder,
    target: &FragmentTarget,
) -> Option<Result<StoredFragment, Refusal>> {
    let source = sources.iter().find(|source| source.number == target.number && !source.is_doubtful)?;
    let mut reader = FragmentReader { transfer, block, block_bytes, source, purpose: ReadPurpose::Whole, stored: None };
    let mut writer = FragmentWriter::new(transfer, block, block_bytes, target);
    for rows in stripes(block_bytes) {
        writer.push(&reader.read(&rows).await.ok()?);
    }
    Some(writer.finish().await)
}

async fn encode(
    transfer: &FragmentTransfer,
    order: &CodingOrder,
    writers: &mut [FragmentWriter<'_>],
) -> Result<(), Refusal> {
    let &CodingOrder { block, block_bytes, checksum, .. } = order;
    let gathering = Gathering::new(transfer, block, block_bytes, &order.sources);
    let mut encoder = Encoder::new(block, block_bytes, checksum);
    for rows in stripes(block_bytes) {
        let own = read_own_copy(transfer, order, &rows).await;
        let is_own = own.is_some();
        let mut stripe = match own {
            Some(data) => data,
            None => gathering.read_data(rows.clone()).await?,
        };
        (stripe, encoder) = transfer.host.blocking(move || (encoder.add(&rows, stripe), encoder)).await;
        writers.iter_mut().for_each(|writer| writer.push(&stripe[writer.number()]));
        // Gathering the next stripe over a slow link could take longer than a target waits for its next part.
        if is_own {
            join_all(writers.iter_mut().map(FragmentWriter::send_whole_parts)).await;
        }
    }
    let labels = encoder.labels().ok_or(Refusal::Corrupt)?;
    writers.iter_mut().for_each(|writer| writer.push(std::slice::from_ref(&labels[writer.number()])));
    Ok(())
}

async fn read_own_copy(
    transfer: &FragmentTransfer,
    &CodingOrder { block, block_bytes, checksum, .. }: &CodingOrder,
    rows: &Range<u32>,
) -> Option<PerFragment<Vec<Cell>>> {
    let copy = transfer.store.copy_with(block, checksum)?;
    let mut stripe = PerFragment::<Vec<Cell>>::default();
    for (number, cells) in (0..DATA_FRAGMENTS).zip(&mut stripe) {
        let Range { start, end } = Fragment { number, block_bytes }.data_range();
        let range = start + rows.start * CHUNK_BYTES..end.min(start + rows.end * CHUNK_BYTES);
        if !range.is_empty() {
            // So the first stripe has the disk read the block in order, and the others come from the page cache.
            let wanted = WantedChunks { block, range, reads_on: true };
            let ((mut tables, body), _) = transfer.store.read_for(vec![Ok(wanted)], Caller::default()).await;
            *cells = Cell::split(&tables.pop()?.ok()?, &body);
        }
    }
    (transfer.store.copy_with(block, checksum) == Some(copy)).then_some(stripe)
}

async fn prove(transfer: &FragmentTransfer, order: &CodingOrder) -> Result<CodingProgress, Refusal> {
    let &CodingOrder { block, block_bytes, checksum, ref sources, .. } = order;
    if !sources.iter().map(|source| source.number).eq(0..FRAGMENTS) || block_bytes == 0 {
        return Err(Refusal::Invalid("a proof needs each fragment once, in order".to_owned()));
    }
    let reader =
        |source| FragmentReader { transfer, block, block_bytes, source, purpose: ReadPurpose::Proof, stored: None };
    let mut readers = Vec::from_iter(sources.iter().map(reader));
    let (mut prover, mut labels) = (Prover::new(block, block_bytes, checksum), Vec::new());
    for rows in stripes(block_bytes) {
        let mut found = try_join_all(readers.iter_mut().map(|reader| reader.read(&rows))).await?;
        if rows.end == rows_of(block_bytes) {
            labels.extend(found.iter_mut().filter_map(Vec::pop));
        }
        let add = move || {
            prover.add(&rows, &found.try_into().expect("there are twelve sources"));
            prover
        };
        prover = transfer.host.blocking(add).await;
    }
    let stored = Vec::from_iter(readers.iter().filter_map(|reader| reader.stored));
    let Err(disproof) = prover.finish(&labels.try_into().expect("each fragment has a label")) else {
        return Ok(CodingProgress::Proved(stored));
    };
    tracing::error!(%block, ?disproof, "fragments that match their sums are not their block's");
    match disproof {
        Disproof::WrongFragment(number) => Ok(CodingProgress::Disproved(stored[usize::from(number)])),
        Disproof::NotTheBlock | Disproof::DoesNotDecode => Err(Refusal::Corrupt),
    }
}
