//! The bytes of whole small files, by version. A version never changes, so nothing here is ever invalidated.
//!
//! Eviction is by the CLOCK algorithm. Bytes count against the bound until the last open file has let go of them too.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use pactfs_types::op::Stat;
use pactfs_types::{InodeId, TxnId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a file takes besides its bytes.
const OVERHEAD_BYTES: u64 = 256;

/// The last transaction that changed a file's bytes tells what they are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub(in crate::data) InodeId, pub(super) TxnId);

impl Version {
    pub fn of(stat: &Stat) -> Self {
        Self(stat.inode, stat.changed_by)
    }
}

pub struct SmallFiles {
    room: Arc<Semaphore>,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    /// Each with whether it has been used since the clock's hand last passed it.
    files: BTreeMap<Version, (Bytes, bool)>,
    clock: VecDeque<Version>,
}

/// Memory for one file.
pub struct Room(OwnedSemaphorePermit);

struct CountedBytes {
    bytes: Vec<u8>,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl SmallFiles {
    pub fn new(bytes_max: u32) -> Self {
        Self { room: Arc::new(Semaphore::new(bytes_max as usize)), held: Mutex::default() }
    }

    pub fn get(&self, version: Version) -> Option<Bytes> {
        let mut held = self.held.lock();
        let (bytes, is_used) = held.files.get_mut(&version)?;
        *is_used = true;
        Some(bytes.clone())
    }

    pub fn has(&self, version: Version) -> bool {
        self.held.lock().files.contains_key(&version)
    }

    /// Evicts as much as it must. There is none if open files hold all the memory.
    pub fn make_room(&self, bytes: u64) -> Option<Room> {
        let (wanted, Held { files, clock }) = (u32::try_from(bytes + OVERHEAD_BYTES).ok()?, &mut *self.held.lock());
        loop {
            if let Ok(room) = self.room.clone().try_acquire_many_owned(wanted) {
                return Some(Room(room));
            }
            let version = clock.pop_front()?;
            match files.get_mut(&version).is_some_and(|(_, is_used)| std::mem::take(is_used)) {
                true => clock.push_back(version),
                false => _ = files.remove(&version),
            }
        }
    }

    /// It copies the `parts`, each of which may keep a much larger buffer alive.
    pub fn add(&self, version: Version, Room(_room): Room, parts: &[Bytes]) {
        let bytes = Bytes::from_owner(CountedBytes { bytes: parts.concat(), _room });
        let held = &mut *self.held.lock();
        if held.files.insert(version, (bytes, true)).is_none() {
            held.clock.push_back(version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_an_open_file_holds_count_until_it_lets_go() {
        let files = SmallFiles::new(2 * (1000 + OVERHEAD_BYTES as u32));
        let version = |index| Version(InodeId { index, ..InodeId::ROOT }, TxnId::default());
        let add = |index| files.make_room(1000).map(|room| files.add(version(index), room, &[vec![7; 1000].into()]));
        assert!((1..=5).all(|index| add(index).is_some()));
        assert_eq!([3, 4, 5].map(|index| files.has(version(index))), [false, true, true]);

        let open = [4, 5].map(|index| files.get(version(index)));
        assert_eq!(add(6), None);
        drop(open);
        assert_eq!(add(6), Some(()));
    }
}
