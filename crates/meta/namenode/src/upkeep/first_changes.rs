//! Garbage collection of the marks of [first changes](FirstChange), which serve only to compare snapshots.
//!
//! Most are of files that were made and written between two snapshots, and go at the first pass. The others go with the last
//! pin that shows their file unchanged. A new pin is of the newest position or shares another, so it needs none that has gone.

use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{FirstChange, ReadView};
use pactfs_replica::Deposed;

use super::collector::Collector;

const PASS_PAUSE: Duration = Duration::from_secs(10);

impl Collector {
    pub async fn forget_first_changes_forever(self: Arc<Self>) -> Result<(), Deposed> {
        let mut after = None;
        loop {
            if after.is_none() {
                self.host.sleep(PASS_PAUSE).await;
            }
            let this = self.clone();
            let (useless, last) = self.host.blocking(move || this.find_useless_first_changes(after)).await;
            after = last;
            if useless.is_empty() {
                self.host.sleep(self.config.upkeep_pause).await;
            } else {
                self.pipeline.submit(move |draft| useless.into_iter().for_each(|it| draft.remove(it.key()))).await?;
            }
        }
    }

    /// Looks through one page, and gives its last if another follows.
    fn find_useless_first_changes(&self, after: Option<FirstChange>) -> (Vec<FirstChange>, Option<FirstChange>) {
        if self.inheritance.strong_count() > 0 {
            return (Vec::new(), None);
        }
        let (limit, view) = (self.config.upkeep_rows, ReadView::newest(&self.store));
        let mut page = Vec::from_iter(view.first_changes(after, self.store.applied()).take(limit));
        let last = page.get(limit - 1).copied();
        page.retain(|it| self.pins.share_newest_before(it.position).is_none_or(|pin| !it.matters_to(&pin.snapshot)));
        (page, last)
    }
}
