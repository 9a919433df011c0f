//! The newest rows, against which a transaction's reads are validated.
//!
//! A commit is validated against the sequencer's [`Draft`](crate::Draft), which has the last word. An open transaction
//! can also be checked early against [`DecidedRows`], on any thread and at no cost to the sequencer.

use pactfs_store::Store;
use pactfs_types::Position;

use crate::rows::key::Key;
use crate::rows::recent_writes::RecentWrites;
use crate::rows::view::ReadView;

pub(crate) trait Latest {
    fn view(&self) -> ReadView<'_>;
    /// False only if the row is certainly as it was at `since`. It costs no lookup.
    fn may_have_changed(&self, key: &Key, since: Position) -> bool;
}

/// What is decided, as seen from outside the sequencer. Batches arrive while it is read, so it gives only hints.
#[derive(Clone)]
pub struct DecidedRows {
    pub(crate) store: Store,
    pub(crate) recent: RecentWrites,
    pub(crate) coded_bytes_min: u32,
}

impl Latest for DecidedRows {
    fn view(&self) -> ReadView<'_> {
        ReadView::newest(&self.store)
    }

    fn may_have_changed(&self, key: &Key, since: Position) -> bool {
        self.recent.latest_possible(key) > since
    }
}
