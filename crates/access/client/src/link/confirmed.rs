//! Remembering how far this client's confirmed commits reach, so that it never builds on any that a restore has undone.
//!
//! Work of several commits, such as an import, trusts the earlier ones. So the answer to each commit brings a
//! [mark](pactfs_types::history) of the namenodes' history, and the next commit quotes it. A coordinator that lacks that
//! batch refuses the commit. A client whose commits all came before the backup goes on.

use std::cmp::{Reverse, min_by_key};

use pactfs_types::history::HistoryMark;
use parking_lot::Mutex;

#[derive(Default)]
pub struct ConfirmedCommits(Mutex<Option<HistoryMark>>);

impl ConfirmedCommits {
    /// What the next commit must quote.
    pub fn mark(&self) -> Option<HistoryMark> {
        *self.0.lock()
    }

    /// A commit that `quoted` one mark was answered with this `new` one. It vouches for no mark that came meanwhile, so one
    /// of an earlier generation stays until it has been quoted.
    pub fn note(&self, quoted: Option<HistoryMark>, new: HistoryMark) {
        let mut kept = self.0.lock();
        let unquoted = kept.filter(|_| *kept != quoted).unwrap_or(new);
        *kept = Some(min_by_key(unquoted, new, |it| (it.generation, Reverse(it.batch.position))));
    }

    pub fn forget(&self) {
        *self.0.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::Position;
    use pactfs_types::history::BatchId;

    use super::*;

    #[test]
    fn a_commit_that_was_under_way_during_a_restore_hides_no_other_that_was_undone() {
        let mark = |generation, position| {
            let batch = BatchId { position: Position(position), ..BatchId::default() };
            HistoryMark { generation, batch, wall_clock_s: 0 }
        };
        let (saved, undone, afterwards) = (mark(0, 1), mark(0, 5), mark(1, 9));
        for answers in [[undone, mark(0, 3), afterwards], [afterwards, undone, mark(0, 3)]] {
            let confirmed = ConfirmedCommits::default();
            confirmed.note(None, saved);
            answers.into_iter().for_each(|new| confirmed.note(Some(saved), new));
            assert_eq!(confirmed.mark(), Some(undone));
        }
    }
}
