//! Stragglers among a block's copies: what becomes of the last ones once the block is safe.
//!
//! The writer does not wait for them, but their parts stay in its memory. When all links are full any copy may be late, and to move
//! on would only send more. So a stream judges a copy against the others that it is sending at the same time, over the same link.
//! It *leaves behind* one that gets far fewer parts, and asks for its next blocks to be placed elsewhere. Another datanode gets the
//! copy at the block's end.

use futures::FutureExt;
use pactfs_types::NodeName;
use pactfs_types::config::COPIES_MIN;

use super::BlockUpload;
use crate::data::gathering::StretchShare;

/// Connections that share a link differ by up to twice.
const LAG_FACTOR: f64 = 2.5;

impl BlockUpload {
    /// Waits for the last copies, unless the stream has no memory left for them. The cluster then makes those that are missing.
    pub async fn finish(&mut self, share: StretchShare) {
        let cluster = self.plane.cluster.clone();
        let (host, options) = (&cluster.host, &cluster.options);
        let mut room = std::pin::pin!(share.into_lagging());
        let _room = match room.as_mut().now_or_never() {
            Some(room) => room,
            None => tokio::select! {
                biased;
                room = room => room,
                () = host.sleep(options.probe_after.max(self.time_to_safety)) => {
                    return self.running.keys().for_each(|&name| self.leave_behind(name));
                }
                () = self.await_last_copies() => return,
            },
        };
        // The last may take twice as long as the others did.
        let patience = self.time_to_safety.min(options.datanode_timeout).max(options.stuck_after);
        if host.timeout(patience, self.await_last_copies()).await.is_err() {
            self.laggards().into_iter().for_each(|name| self.leave_behind(name));
            self.await_last_copies().await;
        }
    }

    /// A block that is not streamed has no pace to go by.
    fn laggards(&self) -> Vec<NodeName> {
        let Some(block) = &self.content.block else { return self.running.keys().copied().collect() };
        let taken = block.parts_taken();
        let is_laggard = |name: &NodeName| {
            let since_it_began = |other: &NodeName| taken[other] - self.taken_before[name].get(other).unwrap_or(&0);
            let mut paces = Vec::from_iter(taken.keys().map(since_it_began));
            paces.sort_unstable();
            // The quickest may be on our own machine.
            let usual = paces.into_iter().nth_back(usize::from(COPIES_MIN) - 1).unwrap_or(0);
            f64::from(since_it_began(name)) * LAG_FACTOR < f64::from(usual)
        };
        self.running.keys().copied().filter(is_laggard).collect()
    }

    /// It is avoided for a while, or blocks waiting for it would come to fill the client's memory.
    fn leave_behind(&self, name: NodeName) {
        let Some(peer) = self.plane.cluster.datanodes.peer(name) else { return };
        peer.suspect(&"it lags behind the other copies");
        if let Some(block) = &self.content.block {
            block.leave_behind(name);
            peer.note_left_behind();
        }
    }
}
