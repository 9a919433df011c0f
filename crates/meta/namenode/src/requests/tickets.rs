//! Capabilities: signing the tickets with which a client writes blocks to datanodes, and reads them.

use pactfs_namespace::ReadView;
use pactfs_types::config::check_copies;
use pactfs_types::coordinator::{Refusal, Response};
use pactfs_types::delegation::Warrant;
use pactfs_types::history::CommitMark;
use pactfs_types::ticket::{Bearer, Signed, WriteTicket};
use pactfs_types::{BlockId, Error, FilesystemId, Format, Identity, NAME_BYTES_MAX, NodeName, Role, TxnId};
use std::sync::Arc;

use pactfs_types::op::{Answer, StepResult};

use super::end::expired;
use crate::coordinator::Coordinator;
use crate::rights::check_still_acts_for;
use crate::txn_table;

/// Placement searches this list many times over, under a lock that commits need.
const AVOIDED_MAX: usize = 2048;

impl Coordinator {
    pub(super) async fn check_may_store(
        &self,
        peer: &Identity,
        txn: TxnId,
        warrant: Option<&Warrant>,
    ) -> Result<(), Refusal> {
        if peer.role == Role::Worker
            && let Some(session) = self.sessions.get_own(txn.session, peer)?
        {
            let warranted = check_still_acts_for(ReadView::newest(&self.store), peer, &session.user, warrant);
            if let Err(refusal) = warranted {
                self.leadership.confirm_for_client().await?;
                return Err(refusal.into());
            }
        }
        Ok(())
    }

    /// Chooses datanodes for each of these blocks of `txn`, and signs a ticket to write it there.
    pub(super) async fn allocate(
        self: &Arc<Self>,
        peer: &Identity,
        txn: TxnId,
        indexes: std::ops::Range<u32>,
        copies: u8,
        near: Option<&str>,
        avoid: &[NodeName],
    ) -> Result<Response, Refusal> {
        check_copies(copies)?;
        if avoid.len() > AVOIDED_MAX || near.is_some_and(|host| host.len() > NAME_BYTES_MAX) {
            return Err(Error::invalid("a request for tickets avoids too many datanodes, or names no host").into());
        }
        let session = self.sessions.get_own(txn.session, peer)?;
        // Before the outcome is looked up, so that an end which comes in between releases it.
        session.iter().for_each(|session| session.note_upload(txn.seq, self.host.now()));
        if !session.as_ref().is_some_and(|session| session.allows(txn.seq)) || self.has_outcome(txn) {
            session.iter().for_each(|session| session.forget_upload(txn.seq));
            // Its end may still be on its way to the members.
            self.change_for(peer, |_, _| ()).await?;
            return Err(expired(txn).into());
        }
        if txn.session > txn_table::last_session(ReadView::newest(&self.store)) {
            // Its id was guessed. Were its batch lost, its blocks would look like those of a history that was rolled back.
            return Err(Refusal::Busy("the session is still being opened".into()));
        }
        self.check_no_rollback()?;
        let (bearer, validity, mark) = (Bearer::of(peer), self.validity(), self.block_manager.history_mark());
        let tickets = indexes.map(|index| {
            let datanodes = self.block_manager.place(copies, near, avoid)?;
            Ok(self.ticket_key.sign(WriteTicket { block: BlockId { txn, index }, datanodes, bearer, validity, mark }))
        });
        tickets.collect::<Result<_, _>>().map(Response::Tickets)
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
        let located = results.iter_mut().flatten().flatten().filter_map(|answer| match answer {
            Answer::Located(located) => Some(located),
            _ => None,
        });
        let mut terms = None;
        for located in located {
            let (bearer, validity) = *terms.get_or_insert_with(|| (Bearer::of(peer), self.validity()));
            located.sign_tickets(&self.ticket_key, bearer, validity);
            for block in &mut located.blocks {
                block.down = self.block_manager.down_among(&block.datanodes);
                if block.bytes > 0 {
                    block.unlisted = self.block_manager.unlisted_holders(block);
                }
            }
        }
    }
}
