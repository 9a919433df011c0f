//! Serial numbers for calls to a disk, by which a watchdog can tell that one of them hangs.

use std::collections::BTreeSet;

use parking_lot::Mutex;

/// How many have begun, and the numbers of those that have not ended.
#[derive(Default)]
pub(super) struct DiskCalls(Mutex<(u64, BTreeSet<u64>)>);

impl DiskCalls {
    pub fn oldest(&self) -> Option<u64> {
        self.0.lock().1.first().copied()
    }

    pub fn counted<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = {
            let (begun, unended) = &mut *self.0.lock();
            *begun += 1;
            unended.insert(*begun);
            *begun
        };
        let result = call();
        self.0.lock().1.remove(&number);
        result
    }
}
