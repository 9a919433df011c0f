//! The real engine's file may be the last good copy, and may hold pages that are sound but stale.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use pactfs_store::engine::{BtreeEngine, EngineWrite, Scrub};
use pactfs_store::{Digest, Store};

use crate::disk::FaultyDisk;
use crate::{BTREE, Open, apply, put, set};

const PAGE: usize = 4096;

fn fill(store: &Store, value: &str) -> Digest {
    apply(store, (0..2000).map(|row| set(&format!("row {row}"), value)).chain([set("large", &value.repeat(3000))]));
    store.flush().unwrap();
    store.checkpoint().digest()
}

pub fn digest(store: &Store) -> Option<Digest> {
    catch_unwind(AssertUnwindSafe(|| store.checkpoint().digest())).ok()
}

pub fn scrub(store: &Store) -> io::Result<()> {
    let mut next = Some(Scrub::default());
    while let Some(scrub) = next {
        next = store.scrub(scrub)?;
    }
    Ok(())
}

#[test]
fn a_read_that_fails_condemns_nothing() {
    let disk = FaultyDisk::default();
    let store = BTREE(disk.shared()).unwrap();
    let written = fill(&store, "old");
    for reads in 0..60 {
        let flaky = disk.wreck();
        flaky.fail_reads_after(Some(reads));
        _ = BTREE(flaky.shared()).map(|store| digest(&store));
        flaky.fail_reads_after(None);
        assert_eq!(digest(&BTREE(flaky.shared()).unwrap()), Some(written), "after {reads} reads");
    }
}

#[test]
fn a_damaged_database_is_kept_until_it_is_discarded() {
    let disk = FaultyDisk::default();
    let mut damaged = Vec::new();
    for value in ["first", "second"] {
        fill(&BTREE(disk.shared()).unwrap(), value);
        disk.edit("rows", |content| content[PAGE] ^= 1);
        damaged.push(disk.content("rows"));
    }
    drop(BTREE(disk.shared()));
    let store = BTREE(disk.shared()).unwrap();
    assert!(store.was_damaged());
    assert!(damaged == ["rows.aside-0", "rows.aside-1"].map(|name| disk.content(name)));
    store.discard_damaged().unwrap();
    assert_eq!(disk.shared().list("").unwrap(), ["rows"]);
}

#[test]
fn a_database_of_another_format_is_not_written_to() {
    let disk = FaultyDisk::default();
    let mut engine = BtreeEngine::open(disk.shared()).unwrap().engine;
    engine.write(&[EngineWrite { key: vec![0].into(), value: Some(vec![2, 7].into()) }]).unwrap();
    let crashed = disk.wreck();
    let before = crashed.content("rows");
    assert_eq!(BTREE(crashed.shared()).err().unwrap().kind(), io::ErrorKind::Unsupported);
    assert!(crashed.content("rows") == before);
}

#[test]
fn a_database_that_a_newer_redb_wrote_is_refused_and_not_set_aside() {
    let disk = FaultyDisk::default();
    fill(&BTREE(disk.shared()).unwrap(), "value");
    for slots in [&[64][..], &[192], &[64, 192]] {
        let newer = disk.wreck();
        newer.edit("rows", |content| {
            let (header, sum) = content[PAGE..][..512].split_at_mut(508);
            slots.iter().for_each(|&slot| header[slot] += 1);
            sum.copy_from_slice(&crc32fast::hash(header).to_le_bytes());
        });
        let before = newer.content("rows");
        let refusal = BTREE(newer.shared()).err().expect("it is refused").to_string();
        assert!(refusal.contains("file format 4"), "{refusal}");
        assert_eq!(newer.shared().list("").unwrap(), ["rows"]);
        assert!(newer.content("rows") == before);
    }
}

#[test]
fn a_page_whose_write_was_lost_with_its_checksum_is_never_served() {
    check_lost_writes(BTREE, fill);
}

/// `fill` writes the same rows each time, flushes them and returns the digest.
pub fn check_lost_writes(open: Open, fill: fn(&Store, &str) -> Digest) {
    let disk = FaultyDisk::default();
    let store = open(disk.shared()).unwrap();
    (0..4).for_each(|round| _ = fill(&store, &format!("old {round}")));
    let old = disk.content("rows");
    let written = fill(&store, "new 4");
    let new = disk.content("rows");
    let mut noticed = 0;
    for page in 1..(old.len().min(new.len()) / PAGE).min(1024) - 1 {
        let places = [(page + 1) * PAGE..(page + 2) * PAGE, 4 * page..4 * page + 4];
        if old[places[0].clone()] == new[places[0].clone()] {
            continue;
        }
        let reopened = || {
            let stale = disk.wreck();
            stale.edit("rows", |content| {
                places.iter().for_each(|at| content[at.clone()].copy_from_slice(&old[at.clone()]))
            });
            Some(BTREE(stale.shared()).unwrap()).filter(|store| !store.was_damaged())
        };
        match reopened().and_then(|store| digest(&store)) {
            Some(served) => assert_eq!(served, written, "page {page}"),
            None => {
                let finds_damage = |store| scrub(&store).is_err_and(|error| error.kind() == io::ErrorKind::InvalidData);
                assert!(reopened().is_none_or(finds_damage), "a scrub passes page {page}");
                noticed += 1;
            }
        }
    }
    assert!(noticed > 10, "only {noticed} lost writes hit anything");
}

#[test]
fn a_scrub_finds_rot_that_the_caches_hide_and_stops_nothing() {
    let disk = FaultyDisk::default();
    let store = BTREE(disk.shared()).unwrap();
    // Only a superseded version holds this, so no digest of current rows would.
    apply(&store, [put("key", "superseded")]);
    apply(&store, [put("key", "current")]);
    let written = fill(&store, "old");
    scrub(&store).unwrap();
    disk.edit("rows", |content| {
        let at = content.windows(10).position(|window| window == b"superseded").unwrap();
        content[at] ^= 1;
    });
    assert!(scrub(&store).unwrap_err().to_string().contains("fails its checksum"));
    assert_eq!(digest(&store), Some(written));
}

#[test]
fn a_scrub_leaves_the_store_in_the_kernels_cache() {
    const STORE_BYTES: usize = 16 << 20;
    let disk = FaultyDisk::default();
    fill(&BTREE(disk.shared()).unwrap(), &"x".repeat(STORE_BYTES / 5000));
    let store = BTREE(disk.shared()).unwrap();
    // The cache may have pages whose fsync failed in an earlier process.
    assert!(disk.take_forgotten_pages("rows").len() >= STORE_BYTES / PAGE, "it was opened from the cache");
    scrub(&store).unwrap();
    let pages = disk.take_forgotten_pages("rows");
    assert!(pages.len() >= STORE_BYTES / PAGE, "only {} pages came from the disk", pages.len());
    assert_eq!(pages.iter().filter(|is_read| !**is_read).count(), 0, "of {} pages", pages.len());
}

#[test]
fn a_scrub_beside_flushes_accuses_no_sound_page() {
    let disk = FaultyDisk::default();
    fill(&BTREE(disk.shared()).unwrap(), &"large".repeat(1000));
    let store = BTREE(disk.shared()).unwrap();
    std::thread::scope(|scope| {
        let flushing = scope.spawn(|| (0..12).for_each(|round| _ = fill(&store, &"x".repeat(1 << round))));
        while !flushing.is_finished() {
            scrub(&store).unwrap();
        }
    });
    scrub(&store).unwrap();
}

#[test]
fn a_database_that_was_cut_short_is_set_aside() {
    let disk = FaultyDisk::default();
    let store = BTREE(disk.shared()).unwrap();
    (0..3).for_each(|round| _ = fill(&store, &format!("round {round}")));
    for pages in 1..40 {
        let short = disk.wreck();
        short.edit("rows", |content| content.truncate(content.len() - pages * PAGE));
        assert!(BTREE(short.shared()).unwrap().was_damaged(), "{pages} pages short");
    }
}

#[test]
fn a_scrub_finds_rot_that_the_next_open_would_take_for_a_condemnation() {
    let disk = FaultyDisk::default();
    let store = BTREE(disk.shared()).unwrap();
    fill(&store, "old");
    disk.edit("rows", |content| content[2] ^= 1);
    assert!(scrub(&store).unwrap_err().to_string().contains("marked as damaged"));
}

#[test]
fn a_database_stays_in_place_while_it_grows_shrinks_and_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    std::thread::scope(|scope| {
        let changing = scope.spawn(|| {
            for _ in 0..5 {
                for bytes in [2000, 1, 1, 1] {
                    fill(&store, &"x".repeat(bytes));
                }
                store.wipe().unwrap();
            }
        });
        while !changing.is_finished() {
            assert!(store.is_in_place());
        }
    });
}

#[test]
fn a_peek_at_what_was_set_aside_is_right_or_silent_and_changes_nothing() {
    let disk = FaultyDisk::default();
    let store = BTREE(disk.shared()).unwrap();
    (0..3).for_each(|round| _ = fill(&store, &format!("round {round}")));
    let mut told = 0;
    for page in 1..disk.content("rows").len() / PAGE {
        let rotten = disk.wreck();
        rotten.edit("rows", |content| [0, page * PAGE + 9].into_iter().for_each(|at| content[at] ^= 1));
        let (before, fresh) = (rotten.content("rows"), BTREE(rotten.shared()).unwrap());
        let [relic] = &fresh.peek_damaged(b"row 7".to_vec()..).unwrap()[..] else { panic!("one was set aside") };
        if let Some(relic) = relic {
            assert_eq!((relic.position, &relic.row), (store.applied(), &store.get(b"row 7", store.applied())));
            told += 1;
        }
        assert!(rotten.content("rows.aside-0") == before, "page {page}");
    }
    assert!(told > 10, "only {told} could tell");
}

#[test]
fn a_damaged_database_that_is_kept_for_good_outlasts_later_ones() {
    let disk = FaultyDisk::default();
    for is_kept in [true, true, false] {
        fill(&BTREE(disk.shared()).unwrap(), "value");
        disk.edit("rows", |content| content[0] ^= 1);
        let store = BTREE(disk.shared()).unwrap();
        if is_kept { store.keep_damaged().unwrap() } else { assert!(store.discard_damaged().unwrap()) }
    }
    assert_eq!(disk.shared().list("").unwrap(), ["rows", "rows.aside-0.kept", "rows.aside-1.kept"]);
}
