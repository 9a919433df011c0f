//! The programs' allocator: mimalloc behind a thread cache, except for buffers that get huge pages.

mod large;
mod pool;
mod recent;

use std::alloc::{GlobalAlloc, Layout};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use mimalloc::MiMalloc;
use parking_lot::{Condvar, Mutex};
use rustix::mm::{Advice, madvise};

pub use self::large::keep_spares;
use self::large::{HUGE_PAGE_BYTES, Large};
pub use self::pool::{pool_buffers, pool_only_parts};
use self::recent::{Class, WORD_BYTES, mi_free};

const HUGE_HEAP_BYTES: usize = 512 << 20;
const RETURN_MEMORY_EVERY: Duration = Duration::from_secs(10);
const HOLD_TIME_MAX: Duration = Duration::from_millis(10);

unsafe extern "C" {
    safe fn mi_collect(force: bool);
    safe fn mi_malloc(size: usize) -> *mut u8;
}

/// TLS and zstd use the C library's heap, which would otherwise keep a reserve for each thread that there has been.
pub fn share_one_c_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this only sets a limit, under the heap's own lock.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Keeps handing free memory back to the kernel. mimalloc does that only in a thread that allocates, so a node that
/// fell idle would keep all that it last used. It walks the heap, and so is not for a large one.
///
/// Run it beside the runtime's threads, not on one of them.
pub async fn return_unused_memory() -> Infallible {
    let threads = tokio::runtime::Handle::current().metrics().num_workers();
    loop {
        tokio::time::sleep(RETURN_MEMORY_EVERY).await;
        // A thread can return only its own pages. So one that has a turn is held until others have taken the rest.
        let turns = Arc::new((Mutex::new(threads), Condvar::new()));
        let collecting = (0..threads).map(|_| {
            let turns = turns.clone();
            tokio::spawn(async move {
                let (mut left, taken) = (turns.0.lock(), &turns.1);
                *left -= 1;
                taken.notify_all();
                taken.wait_while_for(&mut left, |left| *left > 0, HOLD_TIME_MAX);
                drop(left);
                recent::empty();
                mi_collect(true);
            })
        });
        join_all(collecting).await;
        recent::empty();
        mi_collect(true);
        #[cfg(target_env = "gnu")]
        // SAFETY: it takes the heap's own lock, and touches nothing that is in use.
        unsafe {
            libc::malloc_trim(0);
        }
    }
}

/// Asks for huge pages for the heap's next few hundred MiB, which mimalloc cuts from the range that we free here. The
/// kernel copies to and from a mount page by page, and finds those of a huge one much sooner. Refusal costs only speed.
pub fn prefer_huge_pages() {
    let range = mi_malloc(HUGE_HEAP_BYTES);
    let start = range.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    // SAFETY: this advice changes no bytes, and nothing else knows of the range.
    unsafe {
        _ = madvise(start.cast(), HUGE_HEAP_BYTES - HUGE_PAGE_BYTES, Advice::LinuxHugepage);
        mi_free(range);
    }
}

/// Every object of a class must have room for the largest.
fn padded(layout: Layout) -> usize {
    Class::of(layout).map_or(layout.size(), |class| class.bytes)
}

pub struct Allocator;

// SAFETY: a layout always leads to the same allocator, and the caller's promises are passed on.
#[expect(unsafe_op_in_unsafe_fn, reason = "each function only passes a call on")]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(class) = Class::of(layout) {
            return class.take().unwrap_or_else(|| mi_malloc(class.bytes));
        }
        match layout.align() {
            alignment if Large::suits(layout.size(), alignment) => Large.alloc(layout),
            _ if let Some(buffer) = pool::take(layout) => buffer,
            // Every object has this much, and asking for it takes a slower path.
            ..=WORD_BYTES => mi_malloc(layout.size()),
            _ => MiMalloc.alloc(layout),
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Large::suits(layout.size(), layout.align()) {
            Large.alloc_zeroed(layout)
        } else if let Some(buffer) = pool::take(layout) {
            buffer.write_bytes(0, layout.size());
            buffer
        } else {
            MiMalloc.alloc_zeroed(Layout::from_size_align_unchecked(padded(layout), layout.align()))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        if Large::suits(layout.size(), layout.align()) {
            Large.dealloc(object, layout)
        } else if !Class::of(layout).is_some_and(|class| class.keep(object)) && !pool::give_back(object, layout.size())
        {
            MiMalloc.dealloc(object, layout)
        }
    }

    #[inline]
    unsafe fn realloc(&self, object: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match (Large::suits(layout.size(), layout.align()), Large::suits(size, layout.align())) {
            (true, true) => Large.realloc(object, layout, size),
            (false, false) if pool::fits(object, layout.size(), size) => object,
            (false, false) if !pool::holds(object, layout.size()) && !pool::wants(size) => {
                MiMalloc.realloc(object, layout, padded(Layout::from_size_align_unchecked(size, layout.align())))
            }
            _ => {
                let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(object, layout.size().min(size));
                    self.dealloc(object, layout);
                }
                moved
            }
        }
    }
}
