//! Taking one descriptor's appends back, and committing those of the others.
//!
//! The appenders of a node share its layers. One whose `close` has failed, or whose user has been revoked, must commit nothing more,
//! and that must cost the others nothing. Their appends then land earlier than the node shows them, so it is no version of the
//! file any more. That would lose writes in place, so this is only for nodes that have none, and no page that may have been stored to.

use std::sync::Arc;

use crate::fault::FuseError;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::state::State;
use crate::tree::Tree;

impl State {
    fn is_only_appended_to(&self) -> bool {
        let may_have_stores = self.pages.are_read && self.files.iter().any(|it| it.writes_in_place() && it.may_store());
        self.is_dirty() && !self.has_writes_in_place() && !may_have_stores
    }

    /// Call this with the file's turn, when no commit is in doubt. Returns whether there was anything to do.
    pub fn remove_withdrawn(&mut self) -> bool {
        let withdrawn = std::mem::take(&mut self.withdrawn);
        if withdrawn.is_empty() {
            return false;
        }
        let layers = self.sealed.iter_mut().map(Arc::make_mut).chain(&mut self.open);
        if layers.fold(false, |found, layer| layer.remove_appends_of(&withdrawn) | found) {
            self.diverge_at(self.settled_size);
        }
        true
    }
}

impl Tree {
    /// For a file that is being released after a failed `close`, beside other writers.
    pub fn withdraw_closed(&self, file: &OpenFile) {
        let fault = {
            let state = &mut *file.node.state.lock();
            let has_appends = state.layers().any(|layer| layer.appenders().any(|it| it == file.handle));
            let Some((_, fault)) = state.setback.filter(|_| has_appends && state.is_only_appended_to()) else { return };
            state.withdrawn.push(file.handle);
            state.is_secured = false;
            fault
        };
        file.node.given_up.notify_waiters();
        self.losses.add(file.node.clone(), fault);
        self.note_failure("append to", &file.node, fault);
    }

    /// Returns false, and does nothing, unless that spares another user's appends.
    pub fn withdraw_revoked(&self, node: &Node, tenant: usize, fault: FuseError) -> bool {
        {
            let state = &mut *node.state.lock();
            let writers = state.files.iter().filter(|it| it.access.write).map(|it| &it.grip);
            let has_others = writers.chain(state.layers().map(|it| &it.author)).any(|it| it.tenant.number != tenant);
            if !has_others || !state.is_only_appended_to() {
                return false;
            }
            // The layer that has been refused is the first.
            let Some(layer) = state.sealed.pop_front() else { return false };
            state.diverge_at(state.settled_size);
            (state.settled_size, state.is_broken_off) = (layer.size, true);
            let own = state.files.iter_mut().filter(|it| it.access.write && it.grip.tenant.number == tenant);
            own.for_each(|it| it.loss = Some(fault));
        }
        self.note_failure("append to", node, fault);
        true
    }
}
