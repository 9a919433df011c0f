//! A merge holds the long lines of only a few runs at once. The one test has this program's allocator to itself.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use pactfs_records::{Partition, SortBudget, merge};

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;
static HELD_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

// SAFETY: it only counts what the system's allocator does.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(HELD_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        HELD_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: likewise.
        unsafe { System.dealloc(memory, layout) }
    }
}

#[test]
fn many_runs_of_long_lines_are_merged_stably_in_the_memory_of_a_few() {
    const LINE_BYTES: usize = 512 << 10;
    let long = "A".repeat(LINE_BYTES);
    // The long lines come first in one merge, and midway in the other.
    for first in ["", "a\t0\nb\t0\n"] {
        let runs = Vec::from_iter((0..41).map(|run| format!("{first}c{}\t{run} {long}\nd\t{run}\nz\t\n", run % 3)));
        let mut lines = Vec::from_iter(runs.iter().flat_map(|run| run.split_inclusive('\n')));
        lines.retain(|line| !line.starts_with(['a', 'z']));
        lines.sort_by_key(|line| line.split('\t').next());
        let expected = lines.concat();

        let budget = SortBudget { memory_bytes: 2 << 20, scratch: std::env::temp_dir() };
        let partition = Partition::Range { from: b"b"[..].into(), until: Some(b"z"[..].into()) };
        let mut merged = Vec::with_capacity(expected.len());
        let before = HELD_BYTES.load(Relaxed);
        PEAK_BYTES.store(before, Relaxed);
        let bytes = merge(runs.iter().map(String::as_bytes), &partition, &budget, &mut merged).unwrap();
        let peak_bytes = PEAK_BYTES.load(Relaxed) - before;
        assert!(merged == expected.as_bytes() && bytes == merged.len() as u64);
        assert!(peak_bytes < 20 * LINE_BYTES, "{peak_bytes}");
    }
}
