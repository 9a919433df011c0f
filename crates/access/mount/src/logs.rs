//! Batch scripts' logs, which anybody may remove while they are written.
//!
//! Writes to a file that another client has removed are lost, and that fails their script. A log's go nowhere instead, as they
//! would on a disk. The mount knows a log by the flags with which it is opened, since the way to it may have links.

use fuser::OpenFlags;
use nix::libc::{O_APPEND, O_ASYNC, O_NONBLOCK, O_WRONLY};

use crate::nodes::Node;
use crate::state::State;
use crate::tenants::{Grip, Tenant};
use crate::tree::Tree;

/// No program has a use for these together, since `O_ASYNC` means nothing to `open`.
pub const LOG_FLAGS: i32 = O_WRONLY | O_APPEND | O_NONBLOCK | O_ASYNC;

impl Tree {
    pub fn note_if_log(&self, node: &Node, flags: OpenFlags) {
        if flags.0 & LOG_FLAGS != LOG_FLAGS {
            return self.log_copies.note_opened(node.inode, flags.0);
        }
        self.log_copies.begin(node);
        // In a transaction, a file can seem to have gone that has not.
        if !self.is_transaction {
            node.state.lock().is_log = true;
        }
    }
}

impl State {
    /// For a file that another client has removed. Returns false, and does nothing, unless it is a log.
    pub fn give_up_log(&mut self) -> bool {
        if self.is_log {
            self.note_gone();
            self.is_private = true;
        }
        self.is_log
    }

    /// As [`Self::give_up_log`], for an open such as that of `/dev/stderr`. Gives the grip of an earlier one.
    pub fn reopen_removed_log(&mut self, tenant: &Tenant) -> Option<Grip> {
        let grip = self.files.iter().find(|it| it.access.write && it.grip.tenant.number == tenant.number)?.grip.clone();
        self.give_up_log().then_some(grip)
    }
}
