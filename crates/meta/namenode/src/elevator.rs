//! An elevator queue for one user's commits of many scattered writes: it bounds how many writes are under way, and lets
//! those that wait through file by file.
//!
//! A flush of the store rewrites every page that gains a row. Commits to one file share their pages, while the same number
//! to many files would each have a page to a row. The elevator stays at a file only for those who waited there when it
//! came, so a busy file cannot hold it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::oneshot;
use pactfs_types::InodeId;
use parking_lot::Mutex;

/// Another user waits about 0.1 s for so many.
const WRITES_MAX: usize = 16_384;

/// A file, unless the commit makes all that it writes to, and a number in the order of arrival.
type Place = (Option<InodeId>, u64);

#[derive(Default)]
pub(crate) struct Elevator(Mutex<ElevatorState>);

#[derive(Default)]
struct ElevatorState {
    writes_under_way: usize,
    waiting: BTreeMap<Place, (usize, oneshot::Sender<()>)>,
    arrivals: u64,
    /// The file that it is at, and the first arrival that came too late for this stop.
    stop: Place,
}

/// A commit's place in the queue, and then its share of the writes under way.
pub(crate) struct Ride {
    elevator: Arc<Elevator>,
    place: Place,
    writes: usize,
}

impl Elevator {
    pub async fn admit(self: Arc<Self>, file: Option<InodeId>, writes: usize) -> Ride {
        let ((admit, admitted), writes) = (oneshot::channel(), writes.min(WRITES_MAX));
        let place = {
            let mut state = self.0.lock();
            let place = (file, state.arrivals);
            state.arrivals += 1;
            state.waiting.insert(place, (writes, admit));
            state.fill();
            place
        };
        let ride = Ride { elevator: self, place, writes };
        admitted.await.expect("only its ride takes a commit out of the queue unadmitted");
        ride
    }
}

impl ElevatorState {
    fn fill(&mut self) {
        while let Some(next) = self.next().filter(|next| self.writes_under_way + self.waiting[next].0 <= WRITES_MAX) {
            let (writes, admit) = self.waiting.remove(&next).expect("it waits");
            self.writes_under_way += writes;
            _ = admit.send(());
        }
    }

    /// Moves on to the next file, if this stop is over.
    fn next(&mut self) -> Option<Place> {
        if let Some((&here, _)) = self.waiting.range((self.stop.0, 0)..self.stop).next() {
            return Some(here);
        }
        let (&next, _) = self.waiting.range((self.stop.0, u64::MAX)..).chain(&self.waiting).next()?;
        self.stop = (next.0, self.arrivals);
        Some(next)
    }
}

impl Drop for Ride {
    fn drop(&mut self) {
        let mut state = self.elevator.0.lock();
        if state.waiting.remove(&self.place).is_none() {
            state.writes_under_way -= self.writes;
        }
        state.fill();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn those_that_wait_go_file_by_file_and_a_latecomer_waits_for_the_next_round() {
        let elevator = Arc::new(Elevator::default());
        let admit = |index| Box::pin(elevator.clone().admit(Some(InodeId { index, ..InodeId::ROOT }), usize::MAX));
        let queue = |(name, file)| {
            let mut waiter = admit(file);
            assert!((&mut waiter).now_or_never().is_none());
            (name, waiter)
        };
        let first = admit(5).now_or_never().unwrap();
        let mut waiters = Vec::from([("a", 6), ("b", 7), ("d", 5), ("late", 6), ("c", 7), ("gone", 7)].map(queue));
        drop((waiters.pop(), first));
        let mut order = Vec::new();
        for _ in 0..waiters.len() {
            order.extend(waiters.extract_if(.., |(_, it)| it.now_or_never().is_some()).map(|(name, _)| name));
        }
        assert_eq!(order, ["a", "b", "c", "d", "late"]);
        assert_eq!(elevator.0.lock().writes_under_way, 0);
    }
}
