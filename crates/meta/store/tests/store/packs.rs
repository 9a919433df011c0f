//! Rows in packs: their layout, the conversion to it, and checkpoints that are read from a frozen file.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};

use pactfs_store::engine::{BtreeEngine, EngineSnapshot, EngineWrite, KeyRange};
use pactfs_store::{Checkpoint, Digest, PackPage, Store};
use pactfs_types::batch::RowKey;
use pactfs_types::wire;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::disk::FaultyDisk;
use crate::last_copy::{check_lost_writes, digest, scrub};
use crate::{BTREE, Open, PACKED, apply, copy, set};

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// The values are too random to shrink by much, so these are some tens of packs.
fn write_rows(store: &Store, value: &str) {
    let noise = |row| blake3::hash(format!("{row} {value}").as_bytes()).to_hex();
    apply(store, (0..2000).map(|row| set(&format!("{} row {row}", row % 3), &noise(row))));
}

fn fill(store: &Store, value: &str) -> Digest {
    write_rows(store, value);
    store.flush().unwrap();
    store.checkpoint().digest()
}

fn filled(open: Open) -> (FaultyDisk, Store, Digest) {
    let disk = FaultyDisk::default();
    let store = open(disk.shared()).unwrap();
    let written = fill(&store, "old");
    (disk, store, written)
}

fn flushed_checkpoint(store: &Store) -> Checkpoint {
    let checkpoint = store.checkpoint();
    store.flush_checkpoints().unwrap();
    checkpoint
}

fn key(kind: u8, number: u32) -> Vec<u8> {
    let padding_bytes = if number.is_multiple_of(997) { 5000 } else { number as usize % 5 };
    [&[1, kind][..], &number.to_be_bytes(), &vec![0; padding_bytes]].concat()
}

fn random_key(rng: &mut SmallRng) -> Vec<u8> {
    key(rng.random_range(0..3), rng.random_range(0..6000))
}

/// Runs of every length and density, that add, remove, or do both.
fn random_edits(rng: &mut SmallRng) -> BTreeMap<Vec<u8>, Option<Vec<u8>>> {
    let mut edits = BTreeMap::new();
    for _ in 0..1 << rng.random_range(0..5) {
        let (kind, first, removes) =
            (rng.random_range(0..3), rng.random_range(0..5000), [0.0, 0.0, 0.5, 1.0][rng.random_range(0..4)]);
        for number in (first..6000).step_by(rng.random_range(1..4)).take(1 << rng.random_range(0..13)) {
            let bytes = if rng.random_ratio(1, 300) { rng.random_range(0..10_000) } else { rng.random_range(0..40) };
            let value =
                (!rng.random_bool(removes)).then(|| (0..bytes).map(|_| rng.random_range(0..=100 * kind)).collect());
            edits.insert(key(kind, number), value);
        }
    }
    edits
}

fn check_reads(snapshot: &dyn EngineSnapshot, map: &Map, rng: &mut SmallRng) {
    for trial in 0..20 {
        let (start, end) = if trial < 2 { (vec![], None) } else { (random_key(rng), Some(random_key(rng))) };
        assert_eq!(snapshot.get(&start).unwrap().as_deref(), map.get(&start).map(|value| &value[..]));
        let (end, backwards, limit) =
            (end.filter(|end| *end > start), trial % 2 == 1, if trial < 4 { usize::MAX } else { 50 });
        let mut expected = Vec::from_iter(map.range(start.clone()..end.clone().unwrap_or(vec![2])));
        if backwards {
            expected.reverse();
        }
        let found = snapshot.scan(KeyRange { start, end, backwards }).take(limit).map(Result::unwrap);
        let expected = expected.into_iter().take(limit).map(|(key, value)| (key.clone().into(), value.clone().into()));
        assert!(found.eq(expected), "scan {trial} differs");
    }
}

/// It tries a seed for every 64 of `PROPTEST_CASES`.
#[test]
fn the_engine_is_a_plain_map_before_during_and_after_its_conversion() {
    for seed in 0..u64::from(proptest::test_runner::Config::default().cases.div_ceil(64)) {
        println!("seed {seed}");
        let (mut disk, mut map, rng) = (FaultyDisk::default(), Map::new(), &mut SmallRng::seed_from_u64(seed));
        let mut engine = BtreeEngine::open(disk.shared()).unwrap().engine;
        let mut frozen = (engine.snapshot(), Map::new());
        for round in 0..60 {
            let mut edits = Vec::new();
            for (key, value) in random_edits(rng) {
                edits.push(EngineWrite { key: key.clone().into(), value: value.clone().map(Into::into) });
                _ = if let Some(value) = value { map.insert(key, value) } else { map.remove(&key) };
            }
            disk.fill_after(rng.random_bool(0.3).then(|| rng.random_range(0..100)));
            if engine.write(&edits).is_err_and(|error| error.kind() == ErrorKind::StorageFull) {
                disk.fill_after(None);
                engine.write(&edits).unwrap();
            }
            if round >= 8 {
                assert!(
                    engine.pack(rng.random_range(0..60_000)).err().is_none_or(|it| it.kind() == ErrorKind::StorageFull)
                );
            }
            disk.fill_after(None);
            match rng.random_range(0..8) {
                0 => {
                    disk = disk.wreck();
                    engine = BtreeEngine::open(disk.shared()).unwrap().engine;
                }
                1 => frozen = (engine.freeze().unwrap().unwrap(), map.clone()),
                2 | 3 => frozen = (engine.snapshot(), map.clone()),
                _ => {}
            }
            check_reads(&*engine.snapshot(), &map, rng);
            check_reads(&*frozen.0, &frozen.1, rng);
        }
        drop(frozen);
        engine.pack(usize::MAX).unwrap();
        assert!(engine.snapshot().is_packed());
        check_reads(&*engine.snapshot(), &map, rng);
    }
}

#[test]
fn a_crash_or_a_full_disk_at_any_point_of_the_conversion_loses_nothing() {
    for writes_left in (0..8).chain((8..130).step_by(11)) {
        let (disk, store, written) = filled(BTREE);
        let wrecks = disk.wrecks_during(|| {
            disk.fill_after(Some(writes_left));
            while !store.is_packed() {
                if let Err(error) = store.pack(60_000) {
                    assert_eq!((error.kind(), digest(&store)), (ErrorKind::StorageFull, Some(written)));
                    disk.fill_after(None);
                }
            }
        });
        for wreck in wrecks {
            let restarted = BTREE(wreck.shared()).unwrap();
            assert_eq!(digest(&restarted), Some(written));
            restarted.pack(usize::MAX).unwrap();
            assert_eq!((restarted.is_packed(), digest(&restarted)), (true, Some(written)));
            scrub(&restarted).unwrap();
        }
    }
}

#[test]
fn nothing_is_packed_until_that_is_asked_for() {
    let (disk, store, _) = filled(BTREE);
    let mentions_packs = || disk.content("rows").windows(5).any(|window| window == b"packs");
    let checkpoint = flushed_checkpoint(&store);
    assert_eq!(checkpoint.packs(RowKey::default(), 1), None);
    copy(&checkpoint, &store, 1000).unwrap();
    fill(&store, "new");
    assert!(!mentions_packs());
    store.pack(0).unwrap();
    assert!(mentions_packs());
}

#[test]
fn rows_that_are_alike_take_less_than_half_the_room_in_whatever_order_they_come() {
    for order in [|row| row, |row: u32| !row, |row: u32| row.wrapping_mul(0x9e37_79b1) % 0x10000] {
        let [plain, packed] = [BTREE, PACKED].map(|open| {
            let disk = FaultyDisk::default();
            let store = open(disk.shared()).unwrap();
            for first in (0..0x10000).step_by(0x1000) {
                apply(
                    &store,
                    (first..first + 0x1000).map(|row| set(&format!("row {:08x}", order(row)), &format!("owner {row}"))),
                );
                store.flush().unwrap();
            }
            disk.content("rows").chunks(4096).filter(|page| page.iter().any(|&byte| byte != 0)).count()
        });
        assert!(2 * packed < plain, "{packed} pages against {plain}");
    }
}

#[test]
fn a_checkpoint_that_is_held_through_many_flushes_leaves_the_file_no_larger() {
    for open in [BTREE, PACKED] {
        let [without, with] = [false, true].map(|is_held| {
            let (disk, store, _) = filled(open);
            write_rows(&store, "unflushed");
            let (written, checkpoint) = (digest(&store), is_held.then(|| store.checkpoint()));
            (0..40).for_each(|round| _ = fill(&store, &round.to_string()));
            assert!(checkpoint.is_none_or(|checkpoint| Some(checkpoint.digest()) == written));
            assert_eq!(disk.shared().list("").unwrap(), ["rows"]);
            disk.content("rows").len()
        });
        assert!(with <= without, "{with} bytes against {without}");
    }
}

#[test]
fn a_checkpoint_is_copied_exactly_while_flushes_go_on() {
    let (_, store, _) = filled(PACKED);
    write_rows(&store, "unflushed");
    let (written, checkpoint) = (digest(&store), store.checkpoint());
    std::thread::scope(|scope| {
        scope.spawn(|| (0..20).for_each(|round| _ = fill(&store, &round.to_string())));
        for _ in 0..10 {
            let receiver = BTREE(FaultyDisk::default().shared()).unwrap();
            copy(&checkpoint, &receiver, 5000).unwrap();
            assert_eq!(digest(&receiver), written);
        }
    });
}

#[test]
fn a_crash_or_a_full_disk_during_an_import_of_packs_leaves_the_old_rows_or_the_new() {
    let ((_, source, _), (disk, store, old)) = (filled(PACKED), filled(BTREE));
    let (new, checkpoint) = (fill(&source, "new"), flushed_checkpoint(&source));
    for writes_left in [0, 5, 40, 80] {
        disk.fill_after(Some(writes_left));
        assert_eq!(copy(&checkpoint, &store, 10_000).unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!((digest(&store), disk.shared().list("").unwrap()), (Some(old), vec!["rows".to_owned()]));
    }
    disk.fill_after(None);
    for wreck in disk.wrecks_during(|| copy(&checkpoint, &store, 10_000).unwrap()) {
        assert!([Some(old), Some(new)].contains(&digest(&BTREE(wreck.shared()).unwrap())));
    }
    let restarted = BTREE(disk.wreck().shared()).unwrap();
    assert_eq!((restarted.is_packed(), digest(&restarted)), (true, Some(new)));
}

#[test]
fn a_pack_whose_write_was_lost_with_its_checksum_is_never_served() {
    check_lost_writes(PACKED, fill);
}

#[test]
fn damage_after_a_freeze_never_reaches_the_receiver_and_condemns_the_source() {
    let (disk, _store, written) = filled(PACKED);
    let mut noticed = 0;
    for page in 2..80 {
        let rotten = disk.wreck();
        let source = BTREE(rotten.shared()).unwrap();
        let (checkpoint, receiver) = (flushed_checkpoint(&source), BTREE(FaultyDisk::default().shared()).unwrap());
        rotten.edit("rows", |content| content.iter_mut().skip(page * 4096 + 99).take(1).for_each(|byte| *byte ^= 1));
        if catch_unwind(AssertUnwindSafe(|| copy(&checkpoint, &receiver, 10_000).unwrap())).is_ok() {
            assert_eq!(digest(&receiver), Some(written), "page {page}");
        } else {
            assert!(receiver.applied().0 == 0 && BTREE(rotten.wreck().shared()).unwrap().was_damaged(), "page {page}");
            noticed += 1;
        }
    }
    assert!(noticed > 20, "only {noticed} flips hit anything");
}

#[test]
fn a_store_that_knows_of_rot_still_gives_what_its_cache_holds() {
    let (disk, store, written) = filled(PACKED);
    disk.edit("rows", |content| content[2 * 4096..].fill(1));
    assert_eq!(scrub(&store).unwrap_err().kind(), ErrorKind::InvalidData);
    let receiver = BTREE(FaultyDisk::default().shared()).unwrap();
    copy(&flushed_checkpoint(&store), &receiver, 10_000).unwrap();
    assert_eq!(digest(&receiver), Some(written));
}

#[test]
fn packs_that_are_malformed_or_out_of_turn_are_refused() {
    let (_, store, _) = filled(PACKED);
    let checkpoint = flushed_checkpoint(&store);
    let page = checkpoint.packs(RowKey::default(), 5000).unwrap();
    let import = store.import_packs(checkpoint.position()).unwrap();
    let Ok(ControlFlow::Continue(import)) = import.take(page.clone().check().unwrap()) else { panic!("more follow") };
    assert_eq!(import.take(page.clone().check().unwrap()).err().unwrap().kind(), ErrorKind::InvalidInput);

    let (encoded, mut refused) = (wire::encode(&page), 0);
    for at in 0..encoded.len() {
        let mut mangled = encoded.to_vec();
        mangled[at] ^= 0xff;
        if let Ok(Err(error)) = wire::decode(&mangled).map(PackPage::check) {
            assert_eq!(error.kind(), ErrorKind::InvalidInput);
            refused += 1;
        }
    }
    assert!(refused > 100, "only {refused} were refused");
}
