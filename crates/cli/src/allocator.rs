//! The program's allocator: mimalloc, behind a small area from which the first allocations are simply cut.
//!
//! mimalloc gives each size of object pages of its own. That suits a server, but a command that lives for a
//! millisecond spends much of it touching those pages. Such a command never gets past the area, and a server loses it
//! once.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use mimalloc::MiMalloc;
use rustix::mm::{Advice, madvise};

const AREA_BYTES: usize = 512 << 10;
const AREA_OBJECT_BYTES_MAX: usize = 64 << 10;
const AREA_ALIGNMENT: usize = 4096;
const WORD_BYTES: usize = size_of::<usize>();
const HUGE_HEAP_BYTES: usize = 512 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const RETURN_MEMORY_EVERY: Duration = Duration::from_secs(10);

unsafe extern "C" {
    safe fn mi_collect(force: bool);
    safe fn mi_malloc(size: usize) -> *mut u8;
}

/// Keeps handing free memory back to the kernel. mimalloc does that only in a thread that allocates, so a node that
/// fell idle would keep all that it last used. It walks the heap, and so is not for a large one.
pub async fn return_unused_memory() {
    loop {
        tokio::time::sleep(RETURN_MEMORY_EVERY).await;
        for _ in 0..tokio::runtime::Handle::current().metrics().num_workers() {
            // A thread can return only its own pages. While this one is held, idle ones take the other turns.
            tokio::spawn(async {
                mi_collect(true);
                std::thread::sleep(Duration::from_millis(1));
            });
        }
    }
}

/// Asks for huge pages for the heap's next few hundred MiB, which mimalloc cuts from the range that we free here. The
/// kernel copies to and from a mount page by page, and finds those of a huge one much sooner. Refusal costs only speed.
pub fn prefer_huge_pages() {
    let mut range = Vec::<u8>::with_capacity(HUGE_HEAP_BYTES);
    let start = range.as_mut_ptr().map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    // SAFETY: the range lies within our own allocation, and this advice changes none of its bytes.
    _ = unsafe { madvise(start.cast(), HUGE_HEAP_BYTES - HUGE_PAGE_BYTES, Advice::LinuxHugepage) };
}

#[repr(C, align(4096))]
pub struct Allocator {
    area: UnsafeCell<[u8; AREA_BYTES]>,
    used: AtomicUsize,
}

// SAFETY: `used` hands each byte of the area to one caller at most, and the allocator itself never touches them.
unsafe impl Sync for Allocator {}

impl Allocator {
    pub const fn new() -> Self {
        Self { area: UnsafeCell::new([0; AREA_BYTES]), used: AtomicUsize::new(0) }
    }

    /// Bytes that nobody has had before, and that are therefore zero.
    #[inline]
    fn cut(&self, layout: Layout) -> Option<*mut u8> {
        if layout.size() > AREA_OBJECT_BYTES_MAX || layout.align() > AREA_ALIGNMENT {
            return None;
        }
        let start = |used: usize| used.next_multiple_of(layout.align());
        let end = |used| Some(start(used) + layout.size()).filter(|&end| end <= AREA_BYTES);
        let used = self.used.fetch_update(Relaxed, Relaxed, end).ok()?;
        Some(self.area.get().cast::<u8>().wrapping_add(start(used)))
    }

    #[inline]
    fn is_in_area(&self, object: *mut u8) -> bool {
        object.addr().wrapping_sub(self.area.get().addr()) < AREA_BYTES
    }
}

// SAFETY: objects cut from the area are aligned, disjoint and never reused. All others are mimalloc's from first to last.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.cut(layout).unwrap_or_else(|| match layout.align() {
            // Every object has this much, and asking for it takes a slower path.
            ..=WORD_BYTES => mi_malloc(layout.size()),
            // SAFETY: the caller's promises are passed on.
            _ => unsafe { MiMalloc.alloc(layout) },
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        self.cut(layout).unwrap_or_else(|| unsafe { MiMalloc.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        if !self.is_in_area(object) {
            // SAFETY: it came from mimalloc.
            unsafe { MiMalloc.dealloc(object, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, object: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that `size` makes a valid layout, and that `object` has `layout.size()` bytes.
        unsafe {
            if !self.is_in_area(object) {
                return MiMalloc.realloc(object, layout, size);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                object.copy_to_nonoverlapping(moved, layout.size().min(size));
            }
            moved
        }
    }
}
