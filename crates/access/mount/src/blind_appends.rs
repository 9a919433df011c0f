//! Appends that do not conflict, on a transaction's mount.
//!
//! The kernel takes a file's size with each lookup, but tells a program only if that asks. So a lookup only *glimpses* the size,
//! and if its thread goes on to open the file just to append, that read is [withdrawn](SizeUse). Any later question about the size
//! counts as a read again.
//!
//! The kernel tells a descriptor's position without asking us, and after an append that gives the size away. So a blind descriptor has
//! no position, as a pipe has none. Only a shell's `>>` is opened so, since what is given to a program as its output may as well be a pipe.
//! A program that opens the file itself keeps its position, and has read the size. So does any append to a file that the transaction has
//! made, where it can have no rival.
//!
//! One question does not count: the `fstat` by which the C library [chooses a buffer](crate::stdio), since that drops the size.

use pactfs_types::op::{Op, Step};
use pactfs_types::open_files::SizeUse;

use crate::fault::Result;
use crate::nodes::Node;
use crate::opener::Opening;
use crate::processes::{inspect, is_shell};
use crate::state::State;
use crate::stats::stat_op;
use crate::stdio::is_choosing_a_buffer;
use crate::tree::Tree;

/// The glimpses of further threads are not withdrawn.
const THREADS_MAX: usize = 64;

impl State {
    /// Returns whether the thread has looked the node up, and done nothing with it since.
    fn end_glimpse(&mut self, thread: u32) -> bool {
        self.glimpsed_by.iter().position(|&it| it == thread).map(|place| self.glimpsed_by.remove(place)).is_some()
    }
}

impl Tree {
    /// What goes before a lookup's stat. A thread outside our namespace has no number.
    pub fn glimpse(&self, thread: u32) -> Step {
        Vec::from_iter((self.is_transaction && thread != 0).then_some(Op::UseSizes(SizeUse::Glimpsed { thread })))
    }

    pub fn note_glimpse(&self, node: &Node, thread: u32) {
        if self.is_transaction {
            let state = &mut *node.state.lock();
            state.end_glimpse(thread);
            state.glimpsed_by.truncate(THREADS_MAX - 1);
            state.glimpsed_by.insert(0, thread);
        }
    }

    pub fn appends_blindly(&self, node: &Node, opening: Opening) -> bool {
        let only_appends = opening.appends && !opening.access.read;
        self.is_transaction && only_appends && !self.written.has_made(node.inode) && is_shell(opening.thread)
    }

    /// What goes before an open's stat.
    pub fn use_of_size_at_open(&self, node: &Node, opening: Opening) -> Step {
        let glimpsed_by = Some(opening.thread).filter(|&thread| node.state.lock().end_glimpse(thread));
        node.state.lock().is_size_unread |= opening.is_blind;
        Vec::from_iter(opening.is_blind.then_some(Op::UseSizes(SizeUse::Unused { glimpsed_by })))
    }

    /// Call this before the kernel is told a size that a program has asked for. Returns false if the question does not count, and
    /// so must not be passed on to the cluster.
    pub async fn note_size_asked(&self, node: &Node, thread: u32, is_by_handle: bool) -> Result<bool> {
        let (is_by_path, grip) = {
            let state = &mut *node.state.lock();
            (state.end_glimpse(thread), state.files.first().filter(|_| state.is_size_unread).map(|it| it.grip.clone()))
        };
        let Some(grip) = grip else { return Ok(true) };
        if !is_by_path && !is_by_handle && inspect(move || is_choosing_a_buffer(thread)).await == Some(true) {
            return Ok(false);
        }
        grip.tenant.files.run(vec![stat_op(&grip.path)]).await?;
        node.state.lock().is_size_unread = false;
        Ok(true)
    }
}
