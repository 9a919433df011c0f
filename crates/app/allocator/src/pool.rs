//! A pool for buffers of 128 KiB to 8 MiB, such as a block's parts, in one range of huge pages. It is a first-fit bitmap allocator.
//!
//! From the heap each 4 KiB of a new buffer is a page fault, and those took a tenth of a sorting worker's CPU. Huge pages for the
//! whole heap would end them too, but each small object that lives on would keep 2 MiB in an idle process. Buffers are soon freed,
//! so their pool can give all of its memory back.

use std::alloc::Layout;
use std::convert::Infallible;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use crate::large::HUGE_PAGE_BYTES;

/// A buffer is a run of units within one chunk. A chunk has a bit for each of its units.
type Units = u128;
const UNIT_BYTES: usize = 64 << 10;
const CHUNK_BYTES: usize = UNIT_BYTES * Units::BITS as usize;
const UNITS_PER_PAGE: usize = HUGE_PAGE_BYTES / UNIT_BYTES;
/// Further buffers come from the heap.
const CHUNKS: usize = 512;
const BYTES_MIN: usize = 2 * UNIT_BYTES;
/// A page goes back to the kernel when no buffer has been in it for one or two of these.
const RELEASE_GAP: Duration = Duration::from_secs(5);

/// Null until somebody has undertaken to release its pages.
static START: AtomicPtr<u8> = AtomicPtr::new(null_mut());
/// Smaller buffers come from the heap.
static TAKEN_BYTES_MIN: AtomicUsize = AtomicUsize::new(BYTES_MIN);
/// Nothing is allocated under this lock. It is not `parking_lot`'s, which allocates while it holds the queues that its own locks need.
static MAP: Mutex<[Chunk; CHUNKS]> = Mutex::new([Chunk { held: 0, recent: 0, resident: 0 }; CHUNKS]);

#[derive(Clone, Copy)]
struct Chunk {
    held: Units,
    /// Those that have been held since the last release.
    recent: Units,
    /// Those that have been held since their page was released.
    resident: Units,
}

fn map() -> MutexGuard<'static, [Chunk; CHUNKS]> {
    MAP.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Opens the pool, and keeps releasing its unused pages. Call it once, and keep it running.
pub async fn pool_buffers() -> Infallible {
    open();
    loop {
        tokio::time::sleep(RELEASE_GAP).await;
        release();
    }
}

/// As [`pool_buffers`], but only for those of over half a MiB. It is for a process that keeps hundreds of smaller ones for long.
/// Those would gain nothing, and on a virtual machine each new huge page can hold up its thread for many milliseconds.
pub async fn pool_only_parts() -> Infallible {
    TAKEN_BYTES_MIN.store(512 << 10, Ordering::Relaxed);
    pool_buffers().await
}

/// Refusal costs only speed.
fn open() {
    let (bytes, flags) = (CHUNKS * CHUNK_BYTES + HUGE_PAGE_BYTES, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: the mapping is new, and the advice changes no bytes.
    unsafe {
        let Ok(mapping) = mmap_anonymous(null_mut(), bytes, ProtFlags::READ | ProtFlags::WRITE, flags) else { return };
        _ = madvise(mapping, bytes, Advice::LinuxHugepage);
        let start = mapping.cast::<u8>().map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        _ = START.compare_exchange(null_mut(), start, Ordering::AcqRel, Ordering::Acquire);
    }
}

/// Returns how many pages it gave back.
fn release() -> usize {
    let (start, mut released) = (START.load(Ordering::Acquire), 0);
    for number in 0..CHUNKS {
        let chunk = &mut map()[number];
        for first in (0..Units::BITS as usize).step_by(UNITS_PER_PAGE) {
            let page = run(first, UNITS_PER_PAGE);
            if chunk.resident & page != 0 && chunk.recent & page == 0 {
                // SAFETY: no buffer is in this page, since `recent` includes `held`, and the lock keeps it so.
                _ = unsafe {
                    madvise(
                        start.add(number * CHUNK_BYTES + first * UNIT_BYTES).cast(),
                        HUGE_PAGE_BYTES,
                        Advice::LinuxDontNeed,
                    )
                };
                (chunk.resident, released) = (chunk.resident & !page, released + 1);
            }
        }
        chunk.recent = chunk.held;
    }
    released
}

/// Whether an object of this size may be in the pool.
#[inline]
fn suits(bytes: usize) -> bool {
    (BYTES_MIN..=CHUNK_BYTES).contains(&bytes)
}

/// Gives nothing if the pool is closed or full, or not for such an object.
#[inline]
pub fn take(layout: Layout) -> Option<*mut u8> {
    if wants(layout.size()) && layout.align() <= UNIT_BYTES {
        take_units(layout.size().div_ceil(UNIT_BYTES))
    } else {
        None
    }
}

fn take_units(count: usize) -> Option<*mut u8> {
    let start = Some(START.load(Ordering::Acquire)).filter(|start| !start.is_null())?;
    map().iter_mut().enumerate().find_map(|(number, chunk)| {
        let first = first_run(!chunk.held, count)?;
        [&mut chunk.held, &mut chunk.recent, &mut chunk.resident].into_iter().for_each(|it| *it |= run(first, count));
        Some(start.wrapping_add(number * CHUNK_BYTES + first * UNIT_BYTES))
    })
}

/// Where the object of this size lies within the pool, if it does.
#[inline]
fn offset_of(object: *mut u8, bytes: usize) -> Option<usize> {
    let start = suits(bytes).then(|| START.load(Ordering::Acquire)).filter(|start| !start.is_null())?;
    object.addr().checked_sub(start.addr()).filter(|&offset| offset < CHUNKS * CHUNK_BYTES)
}

/// Whether the object is the pool's, and has the room that one of `new_bytes` would get.
pub fn fits(object: *mut u8, bytes: usize, new_bytes: usize) -> bool {
    bytes.div_ceil(UNIT_BYTES) == new_bytes.div_ceil(UNIT_BYTES) && suits(new_bytes) && holds(object, bytes)
}

pub fn holds(object: *mut u8, bytes: usize) -> bool {
    offset_of(object, bytes).is_some()
}

/// Whether it is open, and would be asked for an object of this size.
pub fn wants(bytes: usize) -> bool {
    suits(bytes) && bytes >= TAKEN_BYTES_MIN.load(Ordering::Relaxed) && !START.load(Ordering::Acquire).is_null()
}

/// Frees the object if it is the pool's, and says whether it was.
///
/// # Safety
///
/// It must be a living object of `bytes`, which is not used again.
#[inline]
pub unsafe fn give_back(object: *mut u8, bytes: usize) -> bool {
    let Some(offset) = offset_of(object, bytes) else { return false };
    map()[offset / CHUNK_BYTES].held &= !run(offset % CHUNK_BYTES / UNIT_BYTES, bytes.div_ceil(UNIT_BYTES));
    true
}

fn run(first: usize, count: usize) -> Units {
    Units::MAX >> (Units::BITS as usize - count) << first
}

/// The lowest bit at which `count` set bits begin.
fn first_run(mut starts: Units, count: usize) -> Option<usize> {
    // Each bit that is left begins a run of `length`.
    let mut length = 1;
    while length < count && starts != 0 {
        let step = length.min(count - length);
        (starts, length) = (starts & starts >> step, length + step);
    }
    (starts != 0).then(|| starts.trailing_zeros() as usize)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::{Arc, RwLock, mpsc};
    use std::thread;

    use super::*;

    #[test]
    fn the_lowest_run_that_is_long_enough_is_found() {
        assert_eq!(
            [1, 2, 3, 4, 5].map(|count| first_run(0b1111_0110_1000, count)),
            [Some(3), Some(5), Some(8), Some(8), None]
        );
        assert_eq!([Units::MAX, Units::MAX << 1].map(|free| first_run(free, 128)), [Some(0), None]);
    }

    /// The tests' allocator is ours, so other tests' buffers come and go beside these.
    #[test]
    fn buffers_keep_their_bytes_while_others_are_resized_freed_and_released() {
        open();
        let sizes = [
            BYTES_MIN - 1,
            BYTES_MIN,
            BYTES_MIN + 1,
            BYTES_MIN + 9,
            1 << 20,
            (4 << 20) + 1,
            CHUNK_BYTES - 1,
            CHUNK_BYTES,
        ];
        let (mut buffers, mut random) = (vec![Vec::new(); 12], 1usize);
        for round in 0..400 {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let (place, bytes) = ((random >> 33) % buffers.len(), sizes[(random >> 45) % sizes.len()]);
            let buffer = &mut buffers[place];
            if round % 3 == 0 {
                *buffer = vec![0u8; bytes];
                assert!(*buffer == [0].repeat(bytes));
                buffer.fill(place as u8);
            }
            buffer.reserve_exact(bytes.saturating_sub(buffer.len()));
            buffer.resize(bytes, place as u8);
            buffer.shrink_to_fit();
            assert!(*buffer == [place as u8].repeat(bytes));
            assert_eq!(holds(buffer.as_mut_ptr(), bytes), (BYTES_MIN..CHUNK_BYTES).contains(&bytes));
            release();
        }
        buffers.clear();
        buffers.resize(10, vec![1; 4 << 20]);
        drop(buffers);
        assert!(release() + release() >= 16);
    }

    /// As the 342nd thread first parks, `parking_lot` allocates a table of 128 KiB, while it holds the locks of all its queues.
    #[test]
    fn hundreds_of_threads_can_park_while_another_holds_the_map() {
        static IS_OVER: AtomicBool = AtomicBool::new(false);
        open();
        thread::spawn(|| {
            while !IS_OVER.load(Ordering::Relaxed) {
                thread::sleep(Duration::from_micros(50));
                let _held = map();
                thread::sleep(Duration::from_millis(2));
            }
        });
        let ((parked, have_parked), stay) = (mpsc::channel(), Arc::new(RwLock::new(())));
        let _all_stay = stay.write().unwrap();
        for (parked, stay) in vec![(parked, stay.clone()); 700] {
            thread::spawn(move || {
                parking_lot::Condvar::new().wait_for(&mut parking_lot::Mutex::new(()).lock(), Duration::ZERO);
                parked.send(()).unwrap();
                drop(stay.read());
            });
        }
        let all_have_parked = (0..700).all(|_| have_parked.recv_timeout(Duration::from_secs(60)).is_ok());
        IS_OVER.store(true, Ordering::Relaxed);
        assert!(all_have_parked);
    }
}
