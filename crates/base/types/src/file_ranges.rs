//! A set of files of bounded size, as ranges of their ids. Files that were made together have neighbouring ids.

use serde::{Deserialize, Serialize};

use crate::InodeId;

/// The first and last id of each range. They are in order, and apart. Since format 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRanges(Vec<(InodeId, InodeId)>);

impl FileRanges {
    const STORED_MAX: usize = 1024;

    /// Has all of `files`. If they are many it has others too, from the narrowest gaps between them.
    pub fn covering(files: impl IntoIterator<Item = InodeId>) -> Self {
        let mut files = Vec::from_iter(files);
        files.sort_unstable();
        files.dedup();
        let width = |&at: &usize| {
            let (before, after) = (files[at - 1], files[at]);
            let sessions = after.txn.session.0 - before.txn.session.0;
            (sessions, after.txn.seq.abs_diff(before.txn.seq), after.index.abs_diff(before.index))
        };
        let mut cuts = Vec::from_iter(1..files.len());
        cuts.sort_by_key(|at| std::cmp::Reverse(width(at)));
        cuts.truncate(Self::STORED_MAX - 1);
        cuts.extend([0, files.len()]);
        cuts.sort_unstable();
        cuts.dedup();
        Self(cuts.windows(2).map(|pair| (files[pair[0]], files[pair[1] - 1])).collect())
    }

    /// Whether [`covering`](Self::covering) could have made it.
    pub fn is_valid(&self) -> bool {
        self.0.len() <= Self::STORED_MAX
            && self.0.iter().all(|(first, last)| first <= last)
            && self.0.windows(2).all(|pair| pair[0].1 < pair[1].0)
    }

    pub fn contains(&self, file: InodeId) -> bool {
        self.0.get(self.0.partition_point(|&(_, last)| last < file)).is_some_and(|&(first, _)| first <= file)
    }

    pub fn union(&self, other: &Self) -> Self {
        let mut ranges = [&self.0[..], &other.0].concat();
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let overlaps = next.0 <= kept.1;
            if overlaps {
                kept.1 = kept.1.max(next.1);
            }
            overlaps
        });
        Self(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SessionId, TxnId};

    fn file(session: u64, index: u32) -> InodeId {
        InodeId { txn: TxnId { session: SessionId(session), seq: 0 }, index }
    }

    #[test]
    fn it_has_every_file_and_bridges_only_the_narrowest_gaps() {
        let files = |sessions: u64| (0..sessions).flat_map(|it| [file(2 * it, 0), file(2 * it, 5)]);
        for sessions in [0, 1, 1000, 3000] {
            let ranges = FileRanges::covering(files(sessions));
            assert!(ranges.is_valid() && files(sessions).all(|it| ranges.contains(it)));
            assert_eq!((0..sessions).any(|it| ranges.contains(file(2 * it + 1, 0))), sessions == 3000);
            let both = ranges.union(&FileRanges::covering([file(0, 3), file(2, 5), file(9000, 0)]));
            assert!(files(sessions).chain([file(0, 3), file(9000, 0)]).all(|it| both.contains(it)));
            assert!(!both.contains(file(8000, 0)));
        }
    }
}
