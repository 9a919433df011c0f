//! Carrying out the coordinator's orders to make a block's fragments, or to prove them.
//!
//! The whole block is in memory meanwhile, with its parity. The coordinator bounds how many are.

use futures::future::{join_all, try_join_all};
use pactfs_coding::{BlockContent, Cell, Disproof};
use pactfs_net::Caller;
use pactfs_types::coding::{
    CodingOrder, CodingProgress, CodingWork, FRAGMENTS, FragmentTarget, PerFragment, StoredFragment,
};
use pactfs_types::datanode::{RUN_BYTES, ReadPurpose, Refusal};

use super::gather::Gathering;
use super::transfer::FragmentTransfer;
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
            None => to_encode.push(target),
        }
    }
    if !to_encode.is_empty() {
        let fragments = encode(transfer, order).await?;
        let sends = to_encode
            .into_iter()
            .map(|it| transfer.send(order.block, order.block_bytes, it, &fragments[usize::from(it.number)]));
        made.extend(join_all(sends).await);
    }
    made.into_iter().collect()
}

/// `None` unless some source can give all of this very fragment.
async fn copy(
    transfer: &FragmentTransfer,
    order: &CodingOrder,
    target: &FragmentTarget,
) -> Option<Result<StoredFragment, Refusal>> {
    let source = order.sources.iter().find(|source| source.number == target.number && !source.is_doubtful)?;
    let (_, cells) = transfer.read_whole(order.block, order.block_bytes, source, ReadPurpose::Whole).await.ok()?;
    Some(transfer.send(order.block, order.block_bytes, target, &cells).await)
}

async fn encode(transfer: &FragmentTransfer, order: &CodingOrder) -> Result<PerFragment<Vec<Cell>>, Refusal> {
    let &CodingOrder { block, block_bytes, checksum, .. } = order;
    let cells = match read_own_copy(transfer, order).await {
        Some(cells) => cells,
        None => Gathering::new(transfer, block, block_bytes, &order.sources).read(0..block_bytes).await?,
    };
    let encoding = move || Some(BlockContent::verified(block, block_bytes, checksum, cells)?.fragments());
    transfer.host.blocking(encoding).await.ok_or(Refusal::Corrupt)
}

async fn read_own_copy(
    transfer: &FragmentTransfer,
    &CodingOrder { block, block_bytes, .. }: &CodingOrder,
) -> Option<Vec<Cell>> {
    transfer.store.held(block).filter(|held| held.stored.fragment.is_none())?;
    let mut cells = Vec::new();
    for start in (0..block_bytes).step_by(RUN_BYTES as usize) {
        let wanted = WantedChunks { block, range: start..block_bytes.min(start + RUN_BYTES), reads_on: true };
        let ((mut tables, body), _) = transfer.store.read_for(vec![Ok(wanted)], Caller::default()).await;
        cells.extend(Cell::split(&tables.pop()?.ok()?, body));
    }
    Some(cells)
}

async fn prove(transfer: &FragmentTransfer, order: &CodingOrder) -> Result<CodingProgress, Refusal> {
    let &CodingOrder { block, block_bytes, checksum, ref sources, .. } = order;
    if !sources.iter().map(|source| source.number).eq(0..FRAGMENTS) {
        return Err(Refusal::Invalid("a proof needs each fragment once, in order".to_owned()));
    }
    let reads = sources.iter().map(|source| transfer.read_whole(block, block_bytes, source, ReadPurpose::Proof));
    let (stored, fragments): (Vec<_>, Vec<_>) = try_join_all(reads).await?.into_iter().unzip();
    let fragments = fragments.try_into().expect("there are twelve sources");
    let Err(disproof) =
        transfer.host.blocking(move || pactfs_coding::prove(block, block_bytes, checksum, &fragments)).await
    else {
        return Ok(CodingProgress::Proved(stored));
    };
    tracing::error!(%block, ?disproof, "fragments that match their sums are not their block's");
    match disproof {
        Disproof::WrongFragment(number) => Ok(CodingProgress::Disproved(stored[usize::from(number)])),
        Disproof::NotTheBlock | Disproof::DoesNotDecode => Err(Refusal::Corrupt),
    }
}
