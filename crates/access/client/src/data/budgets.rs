//! Backpressure on writers: semaphores bound the memory that holds bytes which are not yet on datanodes.
//!
//! Small writes stay in memory until their block is sealed. If every writer waited for memory while holding a half-full
//! block, none would be freed. So a writer that has to wait first has all open blocks sealed, whichever transaction
//! they belong to.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use pactfs_types::TxnId;
use pactfs_types::datanode::SMALL_BLOCK_BYTES_MAX;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::config::Options;

/// A share of a memory budget, given back when the bytes that it stands for are freed.
pub type MemoryPermit = OwnedSemaphorePermit;

/// A transaction that keeps small writes in memory.
pub trait HoldsOpenBlocks: Send + Sync {
    /// Starts to upload them, which will give their memory back.
    fn seal_open_blocks(self: Arc<Self>);
}

/// The client's memory for block bytes. Streams have a budget of their own, or one large `put` would keep every
/// other transaction from packing its small writes.
pub struct MemoryBudgets {
    buffer: Arc<Semaphore>,
    upload: Arc<Semaphore>,
    /// Without this, a few lines of output would wait for a large block of each of the worker's other tasks.
    small_upload: Arc<Semaphore>,
    /// The most that one block counts for in either upload budget.
    block_weight_max: usize,
    /// While anyone waits for `buffer` no block stays open, since only uploading one gives its room back.
    waiting_for_buffer: AtomicUsize,
    with_open_blocks: Mutex<BTreeMap<TxnId, Weak<dyn HoldsOpenBlocks>>>,
}

impl MemoryBudgets {
    pub fn new(options: &Options) -> Self {
        Self {
            buffer: Arc::new(Semaphore::new(options.buffer_bytes_max as usize)),
            upload: Arc::new(Semaphore::new(options.upload_bytes_max as usize)),
            small_upload: Arc::new(Semaphore::new(options.upload_bytes_max as usize)),
            block_weight_max: options.upload_bytes_max as usize / 3,
            waiting_for_buffer: AtomicUsize::new(0),
            with_open_blocks: Mutex::default(),
        }
    }

    /// The holder will be asked to seal its open blocks when the buffer next runs short.
    pub fn add_holder(&self, txn: TxnId, holder: Weak<impl HoldsOpenBlocks + 'static>) {
        self.with_open_blocks.lock().insert(txn, holder);
    }

    pub fn remove_holder(&self, txn: TxnId) {
        self.with_open_blocks.lock().remove(&txn);
    }

    pub fn is_buffer_awaited(&self) -> bool {
        self.waiting_for_buffer.load(Ordering::SeqCst) > 0
    }

    pub async fn upload_room(&self, bytes: usize) -> MemoryPermit {
        let budget = if bytes <= SMALL_BLOCK_BYTES_MAX as usize { &self.small_upload } else { &self.upload };
        budget
            .clone()
            .acquire_many_owned(bytes.min(self.block_weight_max) as u32)
            .await
            .expect("budgets are never closed")
    }

    pub async fn buffer_room(&self, bytes: u32) -> MemoryPermit {
        struct CountedWaiter<'a>(&'a AtomicUsize);
        impl Drop for CountedWaiter<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::SeqCst);
            }
        }

        if let Ok(room) = self.buffer.clone().try_acquire_many_owned(bytes) {
            return room;
        }
        self.waiting_for_buffer.fetch_add(1, Ordering::SeqCst);
        let _waiting = CountedWaiter(&self.waiting_for_buffer);
        let holders = std::mem::take(&mut *self.with_open_blocks.lock());
        for holder in holders.values().filter_map(Weak::upgrade) {
            holder.seal_open_blocks();
        }
        self.buffer.clone().acquire_many_owned(bytes).await.expect("budgets are never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_small_block_does_not_wait_for_large_ones() {
        let budgets = MemoryBudgets::new(&Options::default());
        let uploading = Vec::from_iter((0..100).map_while(|_| budgets.upload_room(64 << 20).now_or_never()));
        assert_eq!(uploading.len(), 3);
        assert!(budgets.upload_room(100).now_or_never().is_some());
    }
}
