//! The reads that wait for datanodes which are down, so that a worker can say why a job stands still.

use std::sync::{Arc, Weak};

use pactfs_types::delegation::Warrant;
use parking_lot::Mutex;

/// Each is known by its warrant's pin.
#[derive(Default)]
pub struct StrandedReads(Mutex<Vec<Weak<str>>>);

impl StrandedReads {
    /// The read counts until the result is dropped.
    pub fn enter(&self, warrant: &Warrant) -> Arc<str> {
        let (entry, mut all) = (Arc::<str>::from(warrant.pin.as_str()), self.0.lock());
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&entry));
        entry
    }

    pub fn has_any_of(&self, warrant: &Warrant) -> bool {
        self.0.lock().iter().filter_map(Weak::upgrade).any(|other| *other == *warrant.pin)
    }
}
