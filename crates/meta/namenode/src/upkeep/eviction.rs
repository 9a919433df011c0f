//! Making room for the transactions that wait for [memory](crate::memory).

use std::sync::Arc;

use crate::coordinator::Coordinator;
use crate::memory::make_room;
use crate::sessions::OpenTxn;

impl Coordinator {
    pub(super) async fn make_room_forever(self: Arc<Self>) {
        loop {
            self.host.sleep(self.config.upkeep_pause).await;
            if self.sessions.memory.waiting() > 0 {
                let (this, idle, now) = (self.clone(), self.config.idle_before_eviction, self.host.now());
                let round = move || {
                    make_room(this.sessions.transactions(), |it| &it.charge, |it| this.evict_at_rest(it), idle, now);
                };
                self.host.blocking(round).await;
            }
        }
    }

    fn evict_at_rest(&self, open: &OpenTxn) {
        // Once we are deposed, the audit log may have yet to hear of a commit that is in doubt.
        if let Ok(mut progress) = open.progress.try_lock()
            && progress.is_between_requests()
            && !self.leadership.is_deposed()
        {
            open.evict(progress.next, &mut progress);
        }
    }
}
