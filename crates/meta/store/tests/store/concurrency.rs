//! Readers, a writer and a flusher at once.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use pactfs_store::Store;
use pactfs_types::Position;
use rand::Rng;

use crate::disk::FaultyDisk;
use crate::{BTREE, apply, put, remove, set};

const BATCHES: u64 = 3000;
const QUEUE_LENGTH: u64 = 5;

fn item(position: u64) -> String {
    format!("queue {position:05}")
}

/// Every batch writes its own position into the rows, so a reader knows just what each snapshot holds.
fn write(store: &Store, position: u64) {
    let value = position.to_string();
    apply(
        store,
        [
            put("hot", &value),
            set("timeless", &value),
            put(&item(position), ""),
            remove(&item(position.saturating_sub(QUEUE_LENGTH))),
        ],
    );
}

fn check(store: &Store, at: u64, applied: Position) {
    assert_eq!(store.get(b"hot", Position(at)).unwrap().value, at.to_string());
    assert!(store.get(b"timeless", Position(at)).unwrap().written >= applied);
    let queue =
        store.scan(item(at.saturating_sub(20))..item(at + 20), Position(at), 99).into_iter().map(|(key, _)| key);
    assert!(queue.eq((at.saturating_sub(QUEUE_LENGTH) + 1..=at).map(item)));
    let superseded = store.superseded(Some((Position(at), b"")), Position(at), 99);
    assert_eq!(superseded.len(), usize::from(at > 1) + usize::from(at > QUEUE_LENGTH));
}

#[test]
fn readers_see_exact_snapshots_while_batches_are_applied_and_flushed() {
    let store = BTREE(FaultyDisk::default().shared()).unwrap();
    write(&store, 1);
    let done = AtomicBool::new(false);
    let until_done = |work: &dyn Fn()| {
        while !done.load(Ordering::Relaxed) {
            work();
            thread::yield_now();
        }
    };
    let read = || {
        let applied = store.applied();
        check(&store, applied.0, applied);
        check(&store, rand::rng().random_range(1..=applied.0), applied);
    };
    thread::scope(|scope| {
        scope.spawn(|| until_done(&|| assert!(store.applied() <= store.flush().unwrap())));
        for _ in 0..3 {
            scope.spawn(|| until_done(&read));
        }
        let writer = scope.spawn(|| {
            for position in 2..=BATCHES {
                write(&store, position);
                read();
            }
        });
        let written = writer.join();
        done.store(true, Ordering::Relaxed);
        written.unwrap();
    });
}
