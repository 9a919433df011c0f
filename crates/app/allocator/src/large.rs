//! Large buffers, such as a block or a sort's text, each in a mapping of its own that asks for huge pages.
//!
//! From the heap, each 4 KiB of such a buffer is a page fault, and growing it copies it and faults all of it in again.
//! Here a fault brings 2 MiB, and growing only moves page tables. The kernel must still zero each new page, so a process
//! that streams [keeps freed mappings](keep_spares) for a moment. Any other returns the memory at once.

use std::alloc::{GlobalAlloc, Layout};
use std::convert::Infallible;
use std::ptr::null_mut;
use std::time::Duration;

use arrayvec::ArrayVec;
use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, MremapFlags, ProtFlags, madvise, mmap_anonymous, mremap, munmap};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Above the largest ordinary message. Those come and go so often that reusing them is cheaper than zeroed pages.
const BYTES_MIN: usize = 8 << 20;
const ALIGNMENT_MAX: usize = 4096;

const SPARES_MAX: usize = 16;
const SPARE_BYTES_MAX: usize = 512 << 20;
const SPARE_TIME_MAX: Duration = Duration::from_secs(1);

/// `None` unless somebody has undertaken to free them. Nothing is allocated under this lock.
static SPARES: Mutex<Option<Spares>> = Mutex::new(None);

/// Has freed mappings used again, and frees those that nobody has wanted for a second. Keep it running once it has begun.
pub async fn keep_spares() -> Infallible {
    loop {
        SPARES.lock().get_or_insert_default().0.retain(|spare| !std::mem::replace(&mut spare.is_stale, true));
        tokio::time::sleep(SPARE_TIME_MAX).await;
    }
}

#[derive(Default)]
struct Spares(ArrayVec<Mapping, SPARES_MAX>);

impl Spares {
    /// The one nearest in size. One far too large is left for a buffer that can use its pages.
    fn take(&mut self, bytes: usize) -> Option<Mapping> {
        let fitting = self.0.iter().enumerate().filter(|(_, spare)| spare.bytes <= bytes + bytes / 2);
        let (place, _) = fitting.min_by_key(|(_, spare)| spare.bytes.abs_diff(bytes))?;
        Some(self.0.swap_remove(place))
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        !self.0.is_full() && self.0.iter().map(|spare| spare.bytes).sum::<usize>() + bytes <= SPARE_BYTES_MAX
    }
}

/// One that holds no object. It is unmapped when it is dropped.
struct Mapping {
    start: *mut u8,
    bytes: usize,
    is_stale: bool,
}

// SAFETY: nothing else points into it.
unsafe impl Send for Mapping {}

impl Mapping {
    fn into_object(self, bytes: usize) -> Option<*mut u8> {
        // SAFETY: this is the whole of a mapping of ours, which a failure leaves as it was.
        let resized = unsafe { mremap(self.start.cast(), self.bytes, bytes, MremapFlags::MAYMOVE) }.ok()?;
        std::mem::forget(self);
        Some(resized.cast())
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing else points into it.
        _ = unsafe { munmap(self.start.cast(), self.bytes) };
    }
}

pub struct Large;

impl Large {
    #[inline]
    pub fn suits(bytes: usize, alignment: usize) -> bool {
        bytes >= BYTES_MIN && alignment <= ALIGNMENT_MAX
    }
}

/// The kernel aligns a mapping for huge pages if its length is a multiple of one.
fn mapped_bytes(bytes: usize) -> usize {
    bytes.next_multiple_of(HUGE_PAGE_BYTES)
}

// SAFETY: each object is the whole of a private mapping, whose length follows from its layout. The layouts that `suits`
// admits need no more than a page's alignment.
#[expect(unsafe_op_in_unsafe_fn, reason = "each function is a call on that mapping")]
unsafe impl GlobalAlloc for Large {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let bytes = mapped_bytes(layout.size());
        let spare = SPARES.lock().as_mut().and_then(|spares| spares.take(bytes));
        spare.and_then(|spare| spare.into_object(bytes)).unwrap_or_else(|| self.alloc_zeroed(layout))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let bytes = mapped_bytes(layout.size());
        let mapped = mmap_anonymous(null_mut(), bytes, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE);
        // Refusal costs only speed.
        mapped.inspect(|&start| _ = madvise(start, bytes, Advice::LinuxHugepage)).unwrap_or(null_mut()).cast()
    }

    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        let freed = Mapping { start: object, bytes: mapped_bytes(layout.size()), is_stale: false };
        if let Some(spares) = SPARES.lock().as_mut().filter(|spares| spares.has_room_for(freed.bytes)) {
            spares.0.push(freed);
        }
    }

    unsafe fn realloc(&self, object: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let moved = mremap(object.cast(), mapped_bytes(layout.size()), mapped_bytes(size), MremapFlags::MAYMOVE);
        moved.unwrap_or(null_mut()).cast()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: crate::Allocator = crate::Allocator;

    #[test]
    fn a_spare_is_resized_for_its_next_buffer_and_never_given_for_a_zeroed_one() {
        *SPARES.lock() = Some(Spares::default());
        for bytes in [3 * BYTES_MIN, 2 * BYTES_MIN, 5 * BYTES_MIN + 1, BYTES_MIN] {
            drop(std::hint::black_box(vec![1u8; bytes]));
            assert!(std::hint::black_box(vec![0u8; bytes]).iter().all(|&byte| byte == 0));
        }
        let spares = SPARES.lock().take().unwrap();
        assert!(!spares.0.is_empty() && !spares.has_room_for(SPARE_BYTES_MAX));
    }

    #[test]
    fn a_buffer_keeps_its_bytes_as_it_grows_large_and_shrinks_again() {
        let (mut buffer, mut kept) = (vec![0u8; BYTES_MIN], 0);
        assert!(buffer.iter().all(|&byte| byte == 0));
        for bytes in [100, BYTES_MIN - 1, BYTES_MIN, 3 * BYTES_MIN + 1, BYTES_MIN + 1, 5000] {
            buffer.reserve_exact(bytes.saturating_sub(buffer.len()));
            buffer.resize(bytes, 0);
            buffer.shrink_to_fit();
            assert!(buffer.iter().enumerate().take(kept).all(|(place, &byte)| byte == (place % 251) as u8));
            buffer.iter_mut().enumerate().for_each(|(place, byte)| *byte = (place % 251) as u8);
            kept = bytes;
        }
    }
}
