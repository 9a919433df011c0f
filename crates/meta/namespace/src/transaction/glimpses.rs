//! Reads of a size that may yet be withdrawn. See [`SizeUse`].
//!
//! A glimpse is an ordinary read, and is validated unless it is withdrawn. So a glimpse that is forgotten here, or a mount that
//! dies, can only cost a conflict.

use pactfs_types::open_files::SizeUse;

use crate::rows::key::Key;

/// Beyond this the oldest become ordinary reads.
const GLIMPSES_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Glimpses {
    /// What the running step has said of its sizes.
    pub size_use: Option<SizeUse>,
    /// Each thread's last. A row is here only if nothing but these has read it.
    by_thread: Vec<(u32, Key)>,
}

/// What becomes of a size's row in the read set.
#[derive(PartialEq)]
pub(super) enum Outcome {
    Read,
    LeftAlone,
    Withdrawn,
}

impl Glimpses {
    pub fn has(&self, size: &Key) -> bool {
        self.by_thread.iter().any(|(_, glimpsed)| glimpsed == size)
    }

    /// The running step has come to the row of a size, which the read set `has_already` or not.
    pub fn note(&mut self, size: &Key, has_already: bool) -> Outcome {
        match self.size_use {
            None => self.confirm(size),
            Some(SizeUse::Glimpsed { thread }) => {
                let is_full = self.by_thread.len() >= GLIMPSES_MAX;
                let earlier = self.by_thread.iter().find(|it| it.0 == thread);
                if let Some((_, earlier)) = earlier.or(self.by_thread.first().filter(|_| is_full)).cloned() {
                    self.confirm(&earlier);
                }
                if !has_already || self.has(size) {
                    self.by_thread.push((thread, size.clone()));
                }
            }
            Some(SizeUse::Unused { glimpsed_by }) => {
                let own = self.by_thread.iter().position(|it| Some(it.0) == glimpsed_by && it.1 == *size);
                let was_last = own.map(|own| self.by_thread.remove(own)).is_some() && !self.has(size);
                return if was_last { Outcome::Withdrawn } else { Outcome::LeftAlone };
            }
        }
        Outcome::Read
    }

    fn confirm(&mut self, size: &Key) {
        self.by_thread.retain(|(_, glimpsed)| glimpsed != size);
    }
}
