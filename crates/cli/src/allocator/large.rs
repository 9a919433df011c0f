//! Large buffers, such as a block or a sort's text, each in a mapping of its own that asks for huge pages.
//!
//! From the heap, each 4 KiB of such a buffer is a page fault, and growing it copies it and faults all of it in again.
//! Here a fault brings 2 MiB, growing only moves page tables, and freeing returns the memory at once.

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;

use rustix::mm::{Advice, MapFlags, MremapFlags, ProtFlags, madvise, mmap_anonymous, mremap, munmap};

use super::HUGE_PAGE_BYTES;

/// Above the largest ordinary message. Those come and go so often that reusing them is cheaper than zeroed pages.
const BYTES_MIN: usize = 8 << 20;
const ALIGNMENT_MAX: usize = 4096;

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
        let mapped = mmap_anonymous(null_mut(), bytes, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE);
        // Refusal costs only speed.
        mapped.inspect(|&start| _ = madvise(start, bytes, Advice::LinuxHugepage)).unwrap_or(null_mut()).cast()
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        self.alloc(layout)
    }

    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        _ = munmap(object.cast(), mapped_bytes(layout.size()));
    }

    unsafe fn realloc(&self, object: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let moved = mremap(object.cast(), mapped_bytes(layout.size()), mapped_bytes(size), MremapFlags::MAYMOVE);
        moved.unwrap_or(null_mut()).cast()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
