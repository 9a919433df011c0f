//! Capabilities: signing the tickets with which a client writes blocks to datanodes, and reads them.

use pactfs_namespace::ReadView;
use pactfs_types::config::check_copies;
use pactfs_types::coordinator::{ALLOCATION_MAX, Refusal, TicketsWanted};
use pactfs_types::delegation::Warrant;
use pactfs_types::history::CommitMark;
use pactfs_types::ticket::{Bearer, ReadTicket, Signed, WriteTicket};
use pactfs_types::tokens::Token;
use pactfs_types::{BlockId, Error, FilesystemId, Format, Identity, NAME_BYTES_MAX, Role, TxnId};
use std::sync::Arc;

use pactfs_types::op::{Answer, StepResult};

use super::end::expired;
use crate::acting::user_within;
use crate::coordinator::Coordinator;
use crate::sessions::OpenTxn;
use crate::txn_table;

/// Placement searches this list many times over, under a lock that commits need.
const AVOIDED_MAX: usize = 2048;

impl Coordinator {
    /// Answers [`Request::Allocate`](pactfs_types::coordinator::Request::Allocate).
    pub(super) async fn allocate(
        self: &Arc<Self>,
        peer: &Identity,
        txn: TxnId,
        warrant: Option<&Warrant>,
        token: Option<Token>,
        wanted: &TicketsWanted,
    ) -> Result<Vec<Signed<WriteTicket>>, Refusal> {
        let session = self.sessions.get_own(txn.session, peer)?;
        if let Some(session) = &session {
            self.check_shows_token(session, token)?;
            let user = match user_within(ReadView::newest(&self.store), peer, session, warrant) {
                Ok(user) => user,
                Err(refusal) => {
                    self.leadership.confirm_for_client().await?;
                    return Err(refusal.into());
                }
            };
            self.check_overdraft(&user, txn, wanted.stored_bytes).inspect_err(|refusal| {
                if let Refusal::Failed(error) = refusal {
                    self.auditor.note_refusal(peer, Some(&user), None, error);
                }
            })?;
            // Before the outcome is looked up, so that an end which comes in between releases it.
            session.note_upload(txn.seq, self.host.now());
            session.note_warrant(txn.seq, warrant, &user);
            // Its blocks must count against the quota of the user who stores them.
            if session.owner_of(txn.seq).name != user.name {
                return Err(Refusal::Busy(format!("transaction {txn} is not known to be {}'s", user.name)));
            }
        }
        if !session.as_ref().is_some_and(|session| session.allows(txn.seq)) || self.has_outcome(txn) {
            session.iter().for_each(|session| session.forget_upload(txn.seq));
            // Its end may still be on its way to the members.
            self.change_for(peer, |_, _| ()).await?;
            return Err(expired(txn).into());
        }
        self.sign_write_tickets(peer, txn, wanted)
    }

    /// The tickets that go with the answer to an open transaction's steps. It gets none if they would be refused: its
    /// client then asks again when it has a block to store, and is told why.
    pub(super) fn tickets_in_advance(
        &self,
        peer: &Identity,
        open: &OpenTxn,
        wanted: &TicketsWanted,
    ) -> Vec<Signed<WriteTicket>> {
        let allowed = self.check_overdraft(&open.user, open.id, wanted.stored_bytes);
        allowed.and_then(|()| self.sign_write_tickets(peer, open.id, wanted)).unwrap_or_default()
    }

    /// Chooses datanodes for each of these blocks of `txn`, and signs a ticket to write it there.
    fn sign_write_tickets(
        &self,
        peer: &Identity,
        txn: TxnId,
        wanted: &TicketsWanted,
    ) -> Result<Vec<Signed<WriteTicket>>, Refusal> {
        let &TicketsWanted { first, count, copies, ref near, ref avoid, is_large, .. } = wanted;
        let (indexes, near) = (first..first.saturating_add(count.min(ALLOCATION_MAX)), near.as_deref());
        check_copies(copies)?;
        if avoid.len() > AVOIDED_MAX || near.is_some_and(|host| host.len() > NAME_BYTES_MAX) {
            return Err(Error::invalid("a request for tickets avoids too many datanodes, or names no host").into());
        }
        if txn.session > txn_table::last_session(ReadView::newest(&self.store)) {
            // Its id was guessed. Were its batch lost, its blocks would look like those of a history that was rolled back.
            return Err(Refusal::Busy("the session is still being opened".into()));
        }
        self.check_no_rollback()?;
        let (bearer, validity, mark) = (Bearer::of(peer), self.validity(), self.block_manager.history_mark());
        let allows_keyed_sum = ReadView::newest(&self.store).format_in_force() >= Some(Format(8));
        let tickets = indexes.map(|index| {
            let datanodes = match is_large && index == first {
                true => self.block_manager.place_large(copies, near, avoid)?,
                false => self.block_manager.place(copies, near, avoid)?,
            };
            let block = BlockId { txn, index };
            Ok(self.ticket_key.sign(WriteTicket { block, datanodes, bearer, validity, mark, allows_keyed_sum }))
        });
        tickets.collect()
    }

    /// A ticket for no bytes, which `peer` shows with its side reads. The tickets that members give for those expire with it.
    pub(super) fn ticket_for_side_reads(&self, peer: &Identity) -> Signed<ReadTicket> {
        let block = BlockId { txn: TxnId::default(), index: 0 };
        self.ticket_key.sign(ReadTicket {
            block,
            ranges: Vec::new(),
            bearer: Bearer::of(peer),
            validity: self.validity(),
        })
    }

    /// For a commit that is decided. Datanodes of an earlier format could not be told of it.
    pub(super) fn commit_mark(&self) -> Option<Box<Signed<CommitMark>>> {
        (ReadView::newest(&self.store).format_in_force() >= Some(Format(7))).then_some(())?;
        let (reign, mark) = (self.leadership.reign(), self.block_manager.history_mark()?);
        Some(Box::new(self.ticket_key.sign(CommitMark { reign, mark })))
    }

    pub(crate) fn note_allegiance(&self, peer: &Identity, filesystem: Option<FilesystemId>) {
        let mut foreign = self.foreign_datanodes.lock();
        if peer.role == Role::Datanode && filesystem.is_some_and(|theirs| theirs != self.filesystem) {
            foreign.insert(peer.name.clone());
        } else if peer.role == Role::Datanode {
            foreign.remove(&peer.name);
        }
    }

    /// Lets `peer` read the bytes that `results` locate.
    pub(crate) fn add_tickets(&self, peer: &Identity, results: &mut [StepResult]) {
        let mut terms = None;
        for answer in results.iter_mut().flatten().flatten() {
            let mut terms = || *terms.get_or_insert_with(|| (Bearer::of(peer), self.validity()));
            let blocks = match answer {
                Answer::Located(located) => {
                    let (bearer, validity) = terms();
                    located.sign_tickets(&self.ticket_key, bearer, validity);
                    &mut located.blocks
                }
                Answer::Map(Some(map)) => {
                    let (bearer, validity) = terms();
                    map.sign(&self.ticket_key, bearer, validity);
                    let Some(layout) = &mut map.layout else { continue };
                    &mut layout.blocks
                }
                _ => continue,
            };
            for block in blocks {
                block.down = self.block_manager.down_among(&block.datanodes);
                if block.bytes > 0 {
                    block.unlisted = self.block_manager.unlisted_holders(block);
                }
            }
        }
    }
}
