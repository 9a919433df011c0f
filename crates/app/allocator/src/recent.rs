//! A thread cache: each thread keeps the small objects that it has freed last, and uses them first.
//!
//! mimalloc sends a freed object back to its page, and so to the thread that made it, which comes to it once the rest of
//! that page is used. Tasks move between threads, so by then it is in another core's cache or in none.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

pub const WORD_BYTES: usize = size_of::<usize>();
/// Sizes go by words up to here, and then by coarse steps. No step is larger than mimalloc's own.
const FINE_BYTES_MAX: usize = 1 << 10;
const COARSE_STEP_BYTES: usize = 256;
const BYTES_MAX: usize = 8 << 10;
const CLASSES: usize = FINE_BYTES_MAX / WORD_BYTES + BYTES_MAX / COARSE_STEP_BYTES + 1;
const KEPT_MAX: usize = 64;

unsafe extern "C" {
    pub fn mi_free(object: *mut u8);
}

/// A stack of free objects, each of which begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    depth: Cell<usize>,
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Stack { top: Cell::new(null_mut()), depth: Cell::new(0) } }; CLASSES]) };
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.depth.set(self.depth.get().checked_sub(1)?);
        // SAFETY: the stack owns its top, into which `Class::keep` wrote this address.
        Some(self.top.replace(unsafe { self.top.get().cast::<*mut u8>().read() }))
    }
}

impl Stacks {
    fn empty(&self) {
        for object in self.0.iter().flat_map(|stack| std::iter::from_fn(|| stack.pop())) {
            // SAFETY: it is mimalloc's, and was ours alone.
            unsafe { mi_free(object) }
        }
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        self.empty();
    }
}

pub fn empty() {
    _ = STACKS.try_with(Stacks::empty);
}

/// Objects that can stand in for one another.
#[derive(Clone, Copy)]
pub struct Class {
    index: usize,
    pub bytes: usize,
}

impl Class {
    #[inline]
    pub fn of(layout: Layout) -> Option<Self> {
        let (first, step) = match layout.size() {
            _ if layout.align() > WORD_BYTES => return None,
            size if size <= FINE_BYTES_MAX => (0, WORD_BYTES),
            ..=BYTES_MAX => (FINE_BYTES_MAX / WORD_BYTES, COARSE_STEP_BYTES),
            _ => return None,
        };
        let steps = (layout.size() + step - 1) >> step.trailing_zeros();
        Some(Self { index: first + steps, bytes: steps * step })
    }

    #[inline]
    pub fn take(self) -> Option<*mut u8> {
        STACKS.try_with(|stacks| stacks.0[self.index].pop()).ok()?
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    ///
    /// `object` is mimalloc's, has [`Self::bytes`], and is used no more.
    #[inline]
    pub unsafe fn keep(self, object: *mut u8) -> bool {
        let push = |stacks: &Stacks| {
            let Stack { top, depth } = &stacks.0[self.index];
            let has_room = depth.get() < KEPT_MAX;
            if has_room {
                depth.set(depth.get() + 1);
                // SAFETY: it has a word's size and alignment, and is now ours.
                unsafe { object.cast::<*mut u8>().write(top.replace(object)) };
            }
            has_room
        };
        STACKS.try_with(push).unwrap_or(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    unsafe extern "C" {
        fn mi_usable_size(object: *const u8) -> usize;
    }

    #[test]
    fn however_an_object_was_made_it_is_used_again_at_once_and_has_room_for_its_whole_class() {
        let makers: [fn(usize) -> Vec<u8>; 4] = [
            |bytes| vec![1; bytes],
            |bytes| vec![0; bytes],
            |bytes| {
                let mut grown = vec![1];
                grown.reserve_exact(bytes - 1);
                grown
            },
            |bytes| {
                let mut shrunk = Vec::with_capacity(3 * BYTES_MAX);
                shrunk.shrink_to(bytes);
                shrunk
            },
        ];
        for (bytes, make) in (1..=BYTES_MAX).flat_map(|bytes| makers.map(|make| (bytes, make))) {
            empty();
            let class = Class::of(Layout::array::<u8>(bytes).unwrap()).unwrap();
            let object = std::hint::black_box(make(bytes));
            let freed = object.as_ptr().addr();
            drop(object);
            let next = std::hint::black_box(vec![2u8; class.bytes]);
            assert_eq!(next.as_ptr().addr(), freed);
            // SAFETY: it is mimalloc's, and alive.
            assert!(bytes <= class.bytes && class.bytes <= unsafe { mi_usable_size(next.as_ptr()) });
        }
    }
}
