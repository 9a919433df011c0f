//! Telling the watchers of [file pins](crate::file_pins) of changes, and releasing the pins of sessions that have ended.

use std::sync::Arc;
use std::time::Duration;

use crate::coordinator::Coordinator;

/// Changes gather for this long, so that a busy file's pins are not gone through for every batch.
const TELLING_GAP: Duration = Duration::from_millis(2);

impl Coordinator {
    pub(super) async fn tell_watchers_forever(self: Arc<Self>) {
        loop {
            self.file_pins.has_changes.notified().await;
            self.file_pins.tell_watchers();
            self.host.sleep(TELLING_GAP).await;
        }
    }

    /// The batch that ends a session comes before any that prunes what its pins kept, since both go through the sequencer.
    pub(super) async fn release_orphaned_pins_forever(self: Arc<Self>) {
        loop {
            self.host.sleep(self.config.upkeep_pause).await;
            for id in self.file_pins.sessions().into_iter().filter(|&id| self.sessions.get(id).is_none()) {
                while self.file_pins.end_session(id) {
                    self.host.sleep(TELLING_GAP).await;
                }
            }
        }
    }
}
