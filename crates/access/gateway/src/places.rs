//! The bound on connections. When all places are taken, the oldest connection that has shown no key or link gives way.
//!
//! Anybody can open a connection and keep it busy with requests that are refused. That must not keep users out.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

pub struct Places {
    room: Arc<Semaphore>,
    strangers: Arc<Mutex<BTreeMap<u64, Arc<Notify>>>>,
    given: u64,
}

/// One connection's. Each of its requests has it as an extension.
pub struct Place {
    number: u64,
    strangers: Arc<Mutex<BTreeMap<u64, Arc<Notify>>>>,
    displacement: Arc<Notify>,
    _permit: OwnedSemaphorePermit,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self { room: Arc::new(Semaphore::new(count)), strangers: Arc::default(), given: 0 }
    }

    /// For a connection that has just been accepted. It waits while users have all places.
    pub async fn take(&mut self) -> Arc<Place> {
        if self.room.available_permits() == 0
            && let Some((_, displacement)) = self.strangers.lock().pop_first()
        {
            displacement.notify_one();
        }
        let _permit = self.room.clone().acquire_owned().await.expect("never closed");
        let displacement = Arc::new(Notify::new());
        self.given += 1;
        self.strangers.lock().insert(self.given, displacement.clone());
        Arc::new(Place { number: self.given, strangers: self.strangers.clone(), displacement, _permit })
    }
}

impl Place {
    /// Call this once a request has shown a key or a link.
    pub fn keep(&self) {
        self.strangers.lock().remove(&self.number);
    }

    pub async fn displaced(&self) {
        self.displacement.notified().await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.keep();
    }
}

/// Keeps the place of a request's connection.
pub fn keep_place(request: &http::Extensions) {
    request.get::<Arc<Place>>().into_iter().for_each(|place| place.keep());
}
