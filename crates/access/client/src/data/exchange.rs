//! Swarming, as in BitTorrent: a writer sends each part to one datanode, and has the others take it from there.
//!
//! A machine outside the cluster, such as an instrument, would otherwise send every byte three times over its one link.
//! A chain would spare that too, but would go at the pace of its slowest datanode. Here a copy first takes the parts that
//! others have, and only then is sent new ones. So a slow datanode falls behind, and nobody waits for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pactfs_types::datanode::PartSet;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::link::peer::DatanodePeer;

/// Shared by the copies of one upload.
#[derive(Default)]
pub struct PartExchange {
    state: Mutex<State>,
    news: Notify,
}

#[derive(Default)]
struct State {
    /// The parts that have left for some datanode.
    claimed: PartSet,
    /// The first datanode that took each part.
    sources: BTreeMap<u32, Arc<DatanodePeer>>,
    /// How long each part took that went directly, in rising order.
    send_times: Vec<Duration>,
}

/// How a part is to reach a datanode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Direct,
    ByAnother,
}

impl PartExchange {
    /// Which of the parts that a copy `lacks` it should get next.
    pub fn choose(&self, lacks: PartSet) -> Option<(u32, Route)> {
        let mut state = self.state.lock();
        let is_stored = |number: &u32| state.sources.contains_key(number);
        match (lacks.numbers().find(is_stored), lacks.without(state.claimed).numbers().next()) {
            (None, Some(new)) => {
                state.claimed = state.claimed.with(new);
                Some((new, Route::Direct))
            }
            (stored, _) => Some((stored.or(lacks.numbers().next())?, Route::ByAnother)),
        }
    }

    pub fn claimed(&self) -> PartSet {
        self.state.lock().claimed
    }

    pub fn note_taken(&self, number: u32, by: &Arc<DatanodePeer>, took: Duration) {
        let mut state = self.state.lock();
        state.sources.entry(number).or_insert_with(|| by.clone());
        state.send_times.push(took);
        state.send_times.sort_unstable();
        self.news.notify_waiters();
    }

    /// The median, which one slow datanode does not move.
    pub fn usual_send_time(&self) -> Duration {
        let times = &self.state.lock().send_times;
        times.get(times.len() / 2).copied().unwrap_or_default()
    }

    /// Waits until some datanode has the part.
    pub async fn source_of(&self, number: u32) -> Arc<DatanodePeer> {
        loop {
            let news = self.news.notified();
            if let Some(source) = self.state.lock().sources.get(&number) {
                return source.clone();
            }
            news.await;
        }
    }
}
