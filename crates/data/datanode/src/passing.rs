//! The RPC handlers for readers in a [crowd](crate::crowds).

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_host::Host;
use pactfs_net::{Caller, formats};
use pactfs_types::checksum::{BlockSum, CHUNK_BYTES};
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::{BlockRange, CrowdRequest, PART_BYTES, ReadPermit, Refusal, Response};
use pactfs_types::ticket::Bearer;
use pactfs_types::{BlockId, Format};

use crate::crowds::{Crowds, Grant, range_sum};
use crate::redaction::Admitted;
use crate::store::BlockStore;
use crate::ticket_gate::TicketGate;

pub struct PassingService {
    pub host: Host,
    pub gate: Arc<TicketGate>,
    pub store: Arc<BlockStore>,
    pub crowds: Arc<Crowds>,
}

impl PassingService {
    /// Refuses a range of a `Get` if its reader should take a turn. Until the format is in force, its passer may not know how.
    pub fn unless_crowded(&self, asked: &BlockRange, admitted: Admitted) -> Result<Admitted, Refusal> {
        let passer = asked.passer.filter(|_| formats::in_force() >= Format(4) && admitted.chunks_to_redact() == 0);
        let is_crowded = passer.is_some_and(|passer| self.crowds.note_read(admitted.block, asked.offset, passer));
        if is_crowded { Err(Refusal::Crowded) } else { Ok(admitted) }
    }

    pub async fn answer(
        &self,
        bearer: Bearer,
        request: CrowdRequest,
        body: Bytes,
        caller: Caller,
    ) -> Result<(Response, Bytes), Refusal> {
        let response = match request {
            CrowdRequest::AwaitTurn { asked, shuns_passers } => {
                let (block, range) = self.admit(&asked, bearer)?;
                let passer = asked.passer.ok_or_else(|| Refusal::Invalid("a turn needs a passer".to_owned()))?;
                self.store.held(block).ok_or(Refusal::NoCopy)?;
                let Grant { number, from } =
                    self.crowds.await_turn((block, range.clone()), passer, shuns_passers, bearer, caller).await?;
                let from = match from {
                    Some(from) => Some((from, self.sum_of(block, range).await?)),
                    None => None,
                };
                Response::Turn { number, from }
            }
            CrowdRequest::Take { asked, sum } => {
                let (block, range) = self.admit(&asked, bearer)?;
                let (table, body) = self.crowds.cache.get(block, range, sum).ok_or(Refusal::NoCopy)?;
                return Ok((Response::Part(table), body));
            }
            CrowdRequest::Deposit { asked, chunks } => {
                let (block, range) = self.admit(&asked, bearer)?;
                // The body shares its memory with the request's head, which the cache does not count.
                let chunks = StoredChunks::verified(block, range, chunks, Bytes::copy_from_slice(&body));
                self.crowds.cache.add(block, &chunks.ok_or(Refusal::Corrupt)?, self.host.now());
                Response::PartTaken
            }
            CrowdRequest::EndTurn { block, number, end } => {
                self.crowds.end_turn(block, number, bearer, end);
                Response::PartTaken
            }
        };
        Ok((response, Bytes::new()))
    }

    /// Only a range of which the reader may see every byte is passed on, or has its hash told.
    fn admit(&self, asked: &BlockRange, bearer: Bearer) -> Result<(BlockId, Range<u32>), Refusal> {
        let &BlockRange { offset, bytes, .. } = asked;
        if !(offset.is_multiple_of(CHUNK_BYTES) && offset < BLOCK_BYTES_MAX && (1..=PART_BYTES).contains(&bytes)) {
            return Err(Refusal::Invalid(format!("{bytes} bytes at {offset} cannot be passed on")));
        }
        let admitted = self.gate.admit_read(asked, bearer, self.host.now())?;
        let is_whole = !matches!(asked.permit, ReadPermit::Writer(_)) && admitted.chunks_to_redact() == 0;
        if is_whole { Ok((admitted.block, admitted.range)) } else { Err(Refusal::BadTicket) }
    }

    async fn sum_of(&self, block: BlockId, range: Range<u32>) -> Result<BlockSum, Refusal> {
        let held = || self.store.held(block).map(|held| held.stored.copy).ok_or(Refusal::NoCopy);
        let copy = held()?;
        if let Some(sum) = self.crowds.known_sum(copy, &range) {
            return Ok(sum);
        }
        let (mut tables, body) = self.store.read(vec![Ok((block, range.clone()))]).await;
        let sum = range_sum(&tables.remove(0)?, body);
        if held()? != copy {
            return Err(Refusal::NoCopy);
        }
        self.crowds.note_sum(copy, &range, sum);
        Ok(sum)
    }
}
