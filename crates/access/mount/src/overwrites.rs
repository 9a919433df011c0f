//! A descriptor that takes no lock writes over no change of another client's that the mount has hidden from it.
//!
//! A [live](crate::live) node moves on unasked, so each of its writers keeps what it may have missed. That is the old end, where
//! a write is meant as an append, and any change that came while the kernel could answer reads from old pages.

use std::ops::Range;

use fuser::FileHandle;
use pactfs_types::op::Stat;

use crate::fault::{FuseError, Result};
use crate::moving::Occasion;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::Opener;
use crate::processes::lineage;
use crate::read_ahead::ReadSource;
use crate::state::State;
use crate::tree::Tree;

impl State {
    /// Call this before it moves to `newest`. Its readers come along with a lock, and otherwise must not read on in a rewrite.
    pub fn note_what_files_miss(&mut self, newest: &Stat, occasion: Occasion) {
        let old_end = Some(self.stat.size).filter(|&end| end < newest.size);
        let is_rewritten = !self.is_continued_by(newest);
        let had_old_pages = self.pages.are_read && is_rewritten;
        for reader in self.files.iter_mut().filter(|it| !it.access.write && !it.takes_locks) {
            reader.is_misled |= is_rewritten && occasion != Occasion::Lock;
        }
        for writer in self.files.iter_mut().filter(|it| it.keeps_node_live()) {
            writer.missed_end = writer.missed_end.or(old_end);
            writer.has_missed_a_change |= had_old_pages && writer.access.read;
        }
    }

    /// Where the kernel may put a write with `RWF_APPEND`.
    pub fn kernels_ends(&self) -> [Option<u64>; 3] {
        [Some(self.stat.size), self.told_size, self.old_end.filter(|_| self.is_shedding)]
    }
}

impl Node {
    /// An `fstat` names no handle. It counts for its process's open files, or else for those that this may have inherited.
    pub fn note_size_told(&self, handle: Option<FileHandle>, thread: u32, size: u64) {
        if self.state.lock().files.iter().all(|it| it.missed_end.is_none()) {
            return;
        }
        let (processes, state) = (lineage(thread), &mut *self.state.lock());
        let asker = processes.into_iter().find(|&process| state.files.iter().any(|it| it.process == Some(process)));
        let has_asked = |it: &&mut Opener| handle.map_or(it.process == asker, |handle| it.handle == handle);
        for file in state.files.iter_mut().filter(has_asked) {
            file.missed_end = Some(size).filter(|_| size < state.stat.size);
        }
    }
}

impl Tree {
    /// For a write in place, once its node is the newest version. `kernels_ends` are from when it came.
    pub async fn check_overwrites_nothing_unseen(
        &self,
        file: &OpenFile,
        written: Range<u64>,
        kernels_ends: [Option<u64>; 3],
    ) -> Result<()> {
        let grip = {
            let state = &mut *file.node.state.lock();
            let (size, reader) = (state.stat.size, state.reader());
            let writer = state.files.iter_mut().find(|it| it.handle == file.handle && !it.takes_locks);
            let Some(writer) = writer else { return Ok(()) };
            if std::mem::take(&mut writer.has_missed_a_change) {
                return Err(FuseError::STALE);
            }
            // One who writes up to the old end and on is overwriting, and not appending.
            writer.missed_end.take_if(|end| written.start < *end && *end <= written.end);
            let is_at_an_end = writer.missed_end == Some(written.start) || kernels_ends.contains(&Some(written.start));
            if !is_at_an_end || written.start >= size {
                return Ok(());
            }
            reader.unwrap_or_else(|| file.grip.clone())
        };
        // Whoever has written further on has only left a hole here.
        if self.pin(&grip).await?.read(written.clone()).await?.iter().any(|&byte| byte != 0) {
            return Err(FuseError::STALE);
        }
        // What lies there from now on is its own.
        for writer in file.node.state.lock().files.iter_mut().filter(|it| it.handle == file.handle) {
            writer.missed_end.take_if(|end| *end == written.start);
        }
        Ok(())
    }
}
