//! A free list for the buffers in which answers of 1 or 2 MiB arrive, in front of the C library's heap.
//!
//! That heap gives such buffers back to the kernel, so a stream took a page fault for most of its pages. The list is used only while
//! some file is read ahead. It takes no lock, since Python may fork at any moment.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering::SeqCst};

const BYTES_MIN: usize = 1 << 20;
/// Every object that [`suits`] gets this.
const BUFFER: Layout = Layout::new::<[u8; (2 << 20) + (64 << 10)]>();

static FREE: [AtomicPtr<u8>; 16] = [const { AtomicPtr::new(null_mut()) }; _];
static USERS: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Freed buffers are kept for as long as any of these lives.
pub struct Recycling(());

impl Recycling {
    pub fn begin() -> Self {
        USERS.fetch_add(1, SeqCst);
        Self(())
    }
}

impl Drop for Recycling {
    fn drop(&mut self) {
        USERS.fetch_sub(1, SeqCst);
        empty_if_unused();
    }
}

fn take() -> Option<*mut u8> {
    FREE.iter().map(|slot| slot.swap(null_mut(), SeqCst)).find(|buffer| !buffer.is_null())
}

fn empty_if_unused() {
    while USERS.load(SeqCst) == 0
        && let Some(buffer) = take()
    {
        // SAFETY: it came from `System` with this layout, and the swap has made it ours alone.
        unsafe { System.dealloc(buffer, BUFFER) };
    }
}

fn suits(bytes: usize, alignment: usize) -> bool {
    (BYTES_MIN..=BUFFER.size()).contains(&bytes) && alignment == BUFFER.align()
}

fn padded(layout: Layout) -> Layout {
    if suits(layout.size(), layout.align()) { BUFFER } else { layout }
}

struct Allocator;

// SAFETY: every object is `System`'s, with the layout that `padded` gives. One in the list is nobody else's.
#[expect(unsafe_op_in_unsafe_fn, reason = "each function only passes a call on")]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        suits(layout.size(), layout.align()).then(take).flatten().unwrap_or_else(|| System.alloc(padded(layout)))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        System.alloc_zeroed(padded(layout))
    }

    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        let keeps = |slot: &AtomicPtr<u8>| slot.compare_exchange(null_mut(), object, SeqCst, SeqCst).is_ok();
        if suits(layout.size(), layout.align()) && FREE.iter().any(keeps) {
            empty_if_unused();
        } else {
            System.dealloc(object, padded(layout));
        }
    }

    unsafe fn realloc(&self, object: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        System.realloc(object, padded(layout), if suits(bytes, layout.align()) { BUFFER.size() } else { bytes })
    }
}
