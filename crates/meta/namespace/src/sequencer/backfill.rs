//! An online backfill of usage, for the files that a cluster had before it was upgraded from format 1.
//!
//! Deferred work walks the inodes in order of id, and charges each as it then is. Meanwhile commits charge only for the inodes
//! that it has passed. The [`Tally`] is written in the same batch as the usage that it covers, so a failover keeps both or
//! neither, and the next coordinator goes on from there.

use pactfs_types::InodeId;
use pactfs_types::op::Kind;

use crate::rows::key::{Key, Table};
use crate::rows::quotas::Tally;
use crate::rows::view::decode;
use crate::rows::{Inode, InodeActivity, is_size_key};
use crate::sequencer::Draft;
use crate::sequencer::balances::Charges;
use crate::sequencer::deferred_work::DeferredWork;

impl Draft {
    /// Call this as format 1 ends.
    pub(super) fn begin_tally(&mut self) {
        if self.view().filesystem().is_none() {
            return self.set_tally(Tally::All);
        }
        self.set_tally(Tally::Below(InodeId::ROOT));
        self.defer(&DeferredWork::CountUsage);
    }

    pub(super) fn count_usage(&mut self, budget: usize) -> (usize, Option<DeferredWork>) {
        let Tally::Below(next) = self.tally else { return (0, None) };
        let view = self.view();
        let mut inodes =
            view.rows(Inode::key(next)..Key::new(Table::Inode).all().end).filter(|(key, _)| !is_size_key(key));
        let (mut charges, mut spent) = (Charges::default(), 0);
        for (key, row) in inodes.by_ref().take(budget) {
            let (id, inode): (InodeId, Inode) = (key.parts().take(), decode(&row.value));
            if view.activity(id).links > 0 {
                let size = if inode.kind == Kind::File { view.size(id) } else { 0 };
                charges.add(inode, 1, size.into());
            }
            spent += 1;
        }
        let tally = inodes.next().map_or(Tally::All, |(key, _)| Tally::Below(key.parts().take()));
        drop(inodes);
        self.charge(&charges);
        self.set_tally(tally);
        (spent, (tally != Tally::All).then_some(DeferredWork::CountUsage))
    }

    /// A file that has lost its last name keeps its rows until it is taken apart, and they do not say so. Call this whenever
    /// that work is queued. What was queued before the count began is done, or queued again, before the count's first turn.
    pub(super) fn hide_from_tally(&mut self, file: InodeId) {
        if matches!(self.tally, Tally::Below(next) if next <= file) {
            self.set_activity(file, &InodeActivity { links: 0, ..self.view().activity(file) });
        }
    }

    fn set_tally(&mut self, tally: Tally) {
        self.tally = tally;
        self.set(Tally::key(), &tally);
    }
}
