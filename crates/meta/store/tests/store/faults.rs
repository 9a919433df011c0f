//! Loss of power, full disks and rot.

use std::panic::{AssertUnwindSafe, catch_unwind};

use pactfs_store::engine::{BtreeEngine, EngineWrite};
use pactfs_store::{Digest, Store};
use pactfs_types::Position;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::disk::FaultyDisk;
use crate::{BTREE, IMAGE, Open, PACKED, apply, copy, put};

/// Enough rows for a tree of several levels, and one that spans pages.
fn fill(store: &Store, value: &str) -> Digest {
    apply(store, (0..1000).map(|row| put(&format!("row {row}"), value)).chain([put("large", &value.repeat(3000))]));
    store.checkpoint().digest()
}

fn flushed_store(open: Open) -> (FaultyDisk, Store, Digest) {
    let disk = FaultyDisk::default();
    let store = open(disk.shared()).unwrap();
    let digest = fill(&store, "old");
    store.flush().unwrap();
    (disk, store, digest)
}

fn digest_after_restart(open: Open, disk: &FaultyDisk) -> Digest {
    let store = open(disk.shared()).unwrap();
    assert!(!store.was_damaged());
    store.checkpoint().digest()
}

/// `change` returns the digest that it should leave.
fn check_is_atomic(change: impl Fn(&FaultyDisk, &Store) -> Digest) {
    for open in [BTREE, PACKED, IMAGE] {
        let (disk, store, old) = flushed_store(open);
        let mut new = old;
        for wreck in disk.wrecks_during(|| new = change(&disk, &store)) {
            assert!([old, new].contains(&digest_after_restart(open, &wreck)));
        }
        assert_eq!(digest_after_restart(open, &disk.wreck()), new);
    }
}

#[test]
fn a_crash_during_a_flush_leaves_the_old_rows_or_the_new() {
    check_is_atomic(|_, store| {
        let new = fill(store, "new");
        store.flush().unwrap();
        new
    });
}

#[test]
fn a_crash_during_an_import_leaves_the_old_rows_or_the_new() {
    check_is_atomic(|_, store| {
        let source = Store::in_memory();
        let new = fill(&source, "imported");
        copy(&source.checkpoint(), store, 1000).unwrap();
        new
    });
}

#[test]
fn a_crash_during_a_wipe_leaves_the_old_rows_or_none() {
    check_is_atomic(|_, store| {
        store.wipe().unwrap();
        Store::in_memory().checkpoint().digest()
    });
}

#[test]
fn a_crash_during_the_first_open_leaves_an_empty_store() {
    for open in [BTREE, PACKED, IMAGE] {
        let disk = FaultyDisk::default();
        for wreck in disk.wrecks_during(|| drop(open(disk.shared()))) {
            assert_eq!(digest_after_restart(open, &wreck), Store::in_memory().checkpoint().digest());
        }
    }
}

#[test]
fn a_crash_while_closing_or_recovering_loses_nothing() {
    let (disk, store, old) = flushed_store(BTREE);
    let crashed = disk.wreck();
    let closing = disk.wrecks_during(|| drop(store));
    let recovering = crashed.wrecks_during(|| drop(BTREE(crashed.shared())));
    for wreck in closing.iter().chain(&recovering) {
        assert_eq!(digest_after_restart(BTREE, wreck), old);
    }
}

#[test]
fn a_disk_that_fills_at_any_write_of_a_flush_loses_nothing() {
    for writes_left in (0..12).chain((12..200).step_by(17)) {
        check_is_atomic(|disk, store| {
            let new = fill(store, "new");
            disk.fill_after(Some(writes_left));
            for _ in 0..2 {
                let expected = if store.flush().is_ok() { Position(2) } else { Position(1) };
                assert_eq!((store.flushed(), store.checkpoint().digest()), (expected, new));
            }
            disk.fill_after(None);
            assert_eq!(store.flush().unwrap(), Position(2));
            new
        });
    }
}

#[test]
fn a_large_flush_reaches_the_disk_a_little_at_a_time() {
    let (disk, store, _) = flushed_store(BTREE);
    let new = fill(&store, &"x".repeat(2000));
    store.flush().unwrap();
    assert!(disk.longest_queue_bytes() < 3 << 20);
    assert_eq!(digest_after_restart(BTREE, &disk.wreck()), new);
}

#[test]
fn a_store_opens_and_answers_on_a_full_disk() {
    for open in [BTREE, PACKED, IMAGE] {
        let (disk, _store, old) = flushed_store(open);
        let wreck = disk.wreck();
        wreck.fill_after(Some(0));
        assert_eq!(digest_after_restart(open, &wreck), old);
    }
}

#[test]
fn an_import_that_fills_the_disk_changes_nothing_and_leaves_no_file() {
    let (disk, store, old) = flushed_store(BTREE);
    let source = Store::in_memory();
    fill(&source, "imported");
    for writes_left in [0, 5, 40] {
        disk.fill_after(Some(writes_left));
        copy(&source.checkpoint(), &store, 1000).unwrap_err();
        assert_eq!(store.checkpoint().digest(), old);
        assert_eq!(disk.shared().list("").unwrap(), ["rows"]);
    }
}

/// Returns whether the damage was noticed. If not, it must have been harmless.
fn check_damage_is_never_served(open: Open, disk: &FaultyDisk, digest: Digest) -> bool {
    let store = open(disk.shared()).unwrap();
    let store = if store.was_damaged() {
        store
    } else if let Ok(served) = catch_unwind(AssertUnwindSafe(|| store.checkpoint().digest())) {
        assert_eq!(served, digest);
        return false;
    } else {
        open(disk.wreck().shared()).unwrap()
    };
    assert!(store.was_damaged());
    assert_eq!(store.applied(), Position(0));
    assert_eq!(fill(&store, "old"), digest);
    true
}

#[test]
fn a_flipped_bit_is_never_served_and_the_next_start_is_empty() {
    for (open, file) in [(BTREE, "rows"), (PACKED, "rows"), (IMAGE, "store.image")] {
        let (disk, _store, digest) = flushed_store(open);
        let mut rng = SmallRng::seed_from_u64(0);
        let mut noticed = 0;
        for trial in 0..300 {
            let rotten = disk.wreck();
            rotten.edit(file, |content| {
                // The first trials aim at the B-tree's header, which would seldom be hit by chance.
                let in_use: Vec<_> = (0..content.len()).filter(|&offset| content[offset] != 0).collect();
                let offset = if trial < 64 { 4096 + trial } else { in_use[rng.random_range(0..in_use.len())] };
                content[offset] ^= 1 << rng.random_range(0..8);
            });
            noticed += usize::from(check_damage_is_never_served(open, &rotten, digest));
        }
        assert!(noticed > 150, "only {noticed} flips hit anything");
    }
}

#[test]
fn a_file_cut_short_or_zeroed_is_damage() {
    for (open, file) in [(BTREE, "rows"), (PACKED, "rows"), (IMAGE, "store.image")] {
        let (disk, _store, digest) = flushed_store(open);
        for edit in [
            |content: &mut Vec<u8>| content.clear(),
            |content: &mut Vec<u8>| content.truncate(10_000),
            |content: &mut Vec<u8>| content.fill(0),
        ] {
            let rotten = disk.wreck();
            rotten.edit(file, edit);
            assert!(check_damage_is_never_served(open, &rotten, digest));
        }
    }
}

#[test]
fn a_store_of_another_format_is_refused_and_not_taken_for_damaged() {
    let disk = FaultyDisk::default();
    let (format, position) = (2, 7);
    let header = EngineWrite { key: vec![0].into(), value: Some(vec![format, position].into()) };
    BtreeEngine::open(disk.shared()).unwrap().engine.write(&[header]).unwrap();
    // Had the first try emptied it, the second would succeed.
    for _ in 0..2 {
        let refusal = BTREE(disk.shared()).err().unwrap().to_string();
        assert!(refusal.contains("format 2") && refusal.contains("run the release that wrote it"), "{refusal}");
    }
}
