//! Early conflict detection, by polling: a long transaction that can no longer commit ends at once, and not at its
//! commit.
//!
//! One request a second covers all of a session's watched transactions. Those that have read nothing cost nothing.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_types::SessionId;
use pactfs_types::coordinator::{Prognosis, Request, Response, Watch};
use parking_lot::Mutex;

use super::driver::Driver;
use crate::link::cluster::ClusterLink;

const POLL_GAP: Duration = Duration::from_secs(1);
const POLL_TIME_MAX: Duration = Duration::from_secs(10);

type WatchList = Vec<(Weak<Driver>, Watch)>;

/// A session's watched transactions. The polling task runs for as long as there are any.
#[derive(Clone, Default)]
pub struct ConflictWatcher(Arc<Mutex<WatchList>>);

impl ConflictWatcher {
    pub fn add(&self, driver: &Arc<Driver>, watch: Watch) {
        let mut watched = self.0.lock();
        if watched.is_empty() {
            let cluster = &driver.cluster;
            cluster.host.detach(self.clone().poll(cluster.clone(), driver.id.session));
        }
        watched.push((Arc::downgrade(driver), watch));
    }

    async fn poll(self, cluster: Arc<ClusterLink>, session: SessionId) {
        loop {
            cluster.host.sleep(POLL_GAP).await;
            let Some(drivers) = self.with_snapshots() else { return };
            if drivers.is_empty() {
                continue;
            }
            // The coordinator must hear of side reads.
            drivers.iter().for_each(|(driver, _)| driver.send_queued(false));
            let watched = drivers.iter().map(|(driver, watch)| (driver.id.seq, *watch)).collect();
            let (request, deadline) = (Request::CheckReads { session, watched }, cluster.host.now() + POLL_TIME_MAX);
            let Ok(Response::Prognoses(prognoses)) = cluster.ask_until(&request, deadline).await else { continue };
            for (seq, prognosis) in prognoses {
                let Ok(found) = drivers.binary_search_by_key(&seq, |(driver, _)| driver.id.seq) else { continue };
                match prognosis {
                    Prognosis::Doomed(conflict) => _ = drivers[found].0.note_error(conflict),
                    Prognosis::NeedsReplay => drivers[found].0.send_queued(true),
                }
            }
        }
    }

    /// The open transactions that may have read something, in order. `None` if none is open at all.
    fn with_snapshots(&self) -> Option<Vec<(Arc<Driver>, Watch)>> {
        let mut watched = self.0.lock();
        watched.retain(|(driver, _)| driver.upgrade().is_some_and(|driver| driver.is_open()));
        let mut drivers =
            Vec::from_iter(watched.iter().filter_map(|(driver, watch)| Some((driver.upgrade()?, *watch))));
        drivers.retain(|(driver, _)| driver.snapshot().is_some());
        drivers.sort_unstable_by_key(|(driver, _)| driver.id);
        (!watched.is_empty()).then_some(drivers)
    }
}
