//! The sockets at one port whose peers have yet to prove who they are.
//!
//! There is room for only so many, and anybody can take it. So when it is full, the address that has the most
//! loses one: its oldest that has sent nothing, or else its newest, on which the least has been spent.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

const PLACES: usize = 4096;

/// What one process needs. If no address has more, newcomers wait.
const SHARE_MAX: usize = 4;

pub(crate) struct Lobby {
    room: Arc<Semaphore>,
    waiting: Mutex<FxHashMap<IpAddr, Guests>>,
}

/// Each in order of arrival, with the means to turn it out.
#[derive(Default)]
struct Guests {
    silent: BTreeMap<u64, Arc<Notify>>,
    heard: BTreeMap<u64, Arc<Notify>>,
}

/// One socket's, until it is dropped.
pub(crate) struct Place {
    lobby: Arc<Lobby>,
    from: IpAddr,
    number: u64,
    turned_out: Arc<Notify>,
    _room: OwnedSemaphorePermit,
}

impl Lobby {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { room: Arc::new(Semaphore::new(PLACES)), waiting: Mutex::default() })
    }

    pub fn is_crowded(&self) -> bool {
        self.room.available_permits() < PLACES / 2
    }

    /// `number` counts arrivals.
    pub async fn enter(self: &Arc<Self>, from: IpAddr, number: u64) -> Place {
        if self.room.available_permits() == 0 {
            self.turn_one_out();
        }
        let _room = self.room.clone().acquire_owned().await.expect("never closed");
        let turned_out = Arc::<Notify>::default();
        self.waiting.lock().entry(from).or_default().silent.insert(number, turned_out.clone());
        Place { lobby: self.clone(), from, number, turned_out, _room }
    }

    fn turn_one_out(&self) {
        let mut waiting = self.waiting.lock();
        let most = waiting.values_mut().max_by_key(|guests| guests.len()).filter(|guests| guests.len() > SHARE_MAX);
        if let Some((_, turned_out)) =
            most.and_then(|guests| guests.silent.pop_first().or_else(|| guests.heard.pop_last()))
        {
            turned_out.notify_one();
        }
    }
}

impl Guests {
    fn len(&self) -> usize {
        self.silent.len() + self.heard.len()
    }
}

impl Place {
    pub fn has_spoken(&self) {
        if let Some(guests) = self.lobby.waiting.lock().get_mut(&self.from) {
            guests.heard.extend(guests.silent.remove_entry(&self.number));
        }
    }

    /// Gives nothing if its place is wanted first.
    pub async fn unless_turned_out<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.turned_out.notified() => None,
            done = work => Some(done),
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut waiting = self.lobby.waiting.lock();
        let Some(guests) = waiting.get_mut(&self.from) else { return };
        guests.silent.remove(&self.number);
        guests.heard.remove(&self.number);
        if guests.len() == 0 {
            waiting.remove(&self.from);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_stranger_with_many_addresses_makes_way_too() {
        let (lobby, mut places) = (Lobby::new(), Vec::new());
        for number in 0..PLACES as u64 {
            places.push(lobby.enter([10, 0, 0, number as u8].into(), number).now_or_never().unwrap());
        }
        places.iter().for_each(Place::has_spoken);
        let mut entering = Box::pin(lobby.enter([10, 1, 0, 1].into(), PLACES as u64));
        assert!((&mut entering).now_or_never().is_none());
        places.retain(|place| place.unless_turned_out(async {}).now_or_never() != Some(None));
        assert_eq!(places.len(), PLACES - 1);
        assert!(entering.now_or_never().is_some());
    }
}
