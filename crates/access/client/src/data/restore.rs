//! Repairing a block before its commit, when the coordinator no longer accepts its receipts.
//!
//! A receipt stops counting when its datanode restarts or leaves. The coordinator then answers the commit by naming the
//! blocks that need copies, and the client gets new receipts for them and commits again.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_net::backoff;
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::datanode::{ReadPermit, Request, Response};
use pactfs_types::ticket::{Receipt, Signed, WriteTicket};
use pactfs_types::{BlockId, Error, NodeName, Result};

use super::absence::AbsenceWait;
use super::fetch::{BlockMiss, BlockSource, Kept, WantedRange, fetch, spans_of};
use super::plane::DataPlane;
use super::range::concatenate;
use super::tickets::Tickets;
use super::upload::BlockUpload;
use crate::link::errors::unexpected;
use crate::link::hedging::{CallProgress, HedgedCalls};
use crate::link::peer::{DataLane, DatanodePeer};

/// New receipts for a block whose `old` ones no longer count, because their datanodes restarted or left. Copies
/// that are still there are signed again; others are made from `data`, or from what can be read back.
pub async fn restore_block(
    plane: &Arc<DataPlane>,
    tickets: &Arc<Tickets>,
    id: BlockId,
    copies: u8,
    old: &[Signed<Receipt>],
    data: Option<Bytes>,
) -> Result<Vec<Signed<Receipt>>> {
    let cluster = &plane.cluster;
    let Receipt { bytes, checksum, .. } = old.first().ok_or_else(unexpected)?.claim;
    let (mut deadline, mut tries, mut kept) = (cluster.deadline(), 0, Kept::default());
    let mut holders: Vec<NodeName> = old.iter().map(|receipt| receipt.claim.datanode).collect();
    let absence = AbsenceWait::new(cluster.clone(), tickets.began);
    loop {
        cluster.datanodes.refresh(deadline).await?;
        if data.is_none() {
            cluster.add_holders(id, &mut holders).await?;
        }
        let ticket = tickets.get_new(id.index, copies, deadline).await?;
        let mut signed = sign_again(holders.iter().filter_map(|&name| cluster.datanodes.peer(name)), &ticket).await;
        signed.retain(|Signed { claim, .. }| (claim.copy.block, claim.bytes, claim.checksum) == (id, bytes, checksum));
        let any_new = signed.iter().any(|receipt| !old.contains(receipt));
        if any_new && signed.len() >= COPIES_MIN.into() {
            return Ok(signed);
        }
        let read_back = match data.clone() {
            Some(data) => Ok(data),
            None => {
                let source = BlockSource {
                    routed: None,
                    bytes,
                    datanodes: holders.clone(),
                    unlikely: Vec::new(),
                    fragments: Vec::new(),
                    permit: ReadPermit::Writer(ticket),
                };
                let wants = Vec::from_iter(spans_of(0..bytes).map(|range| WantedRange { block: id, range }));
                let spans = fetch(plane, &[(id, source)].into(), &wants, &mut kept).await?;
                deadline = deadline + kept.time_well_spent();
                spans.into_iter().collect::<Result<Vec<_>, _>>().map(|spans| concatenate(spans.concat()))
            }
        };
        match read_back {
            Ok(data) => {
                let content = plane.codec.compress(id, checksum.kind(), data).await;
                // Compression repeats itself. Should it ever not, a block must still not get copies that differ.
                if !content.checksum.agrees_with(checksum) {
                    return Err(lost(id, &"it cannot be made again as it was"));
                }
                // If the datanodes stand by receipts that the coordinator will not count, only another copy helps.
                let copies = copies.max(signed.len() as u8 + 1).min(COPIES_MAX);
                let mut upload = BlockUpload::new(plane.clone(), tickets.clone(), id, content.into(), copies, signed);
                upload.until_settled().await?;
                upload.finish(Default::default()).await;
                return Ok(upload.receipts().to_vec());
            }
            Err(BlockMiss::Queued) => deadline = cluster.deadline(),
            Err(BlockMiss::NotNow(_)) if absence.excuses(&holders) => {
                if absence.is_long() {
                    absence.rest(&holders).await?;
                }
                (deadline, tries) = (cluster.deadline(), tries + 1);
            }
            Err(BlockMiss::NotNow(_)) if !cluster.is_past(deadline) => tries += 1,
            Err(miss) => return Err(lost(id, &miss)),
        }
        cluster.host.sleep(backoff::pause(&cluster.host, tries + 2)).await;
    }
}

fn lost(block: BlockId, why: &dyn fmt::Display) -> Error {
    Error::unavailable(format!("block {block} was lost before its commit ({why}); run the transaction again"))
}

async fn sign_again(
    holders: impl Iterator<Item = Arc<DatanodePeer>>,
    ticket: &Signed<WriteTicket>,
) -> Vec<Signed<Receipt>> {
    let (mut calls, mut awaited, mut signed) = (HedgedCalls::new(), Vec::new(), Vec::new());
    for peer in holders {
        let request = Request::SignAgain(ticket.clone());
        awaited.push(peer.name);
        let (name, stalled) = (peer.name, peer.clone().stalled(DataLane::Read));
        calls.start(name, async move { peer.call(DataLane::Read, &request, Bytes::new()).await }, stalled);
    }
    while !awaited.is_empty()
        && let Some((name, progress)) = calls.next().await
    {
        awaited.retain(|&other| other != name);
        if let CallProgress::Ended(Ok((Response::Stored(receipt), _))) = progress {
            signed.push(receipt);
        }
    }
    signed
}
