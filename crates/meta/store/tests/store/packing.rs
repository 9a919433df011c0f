//! The real engine's packs, against a plain map, and the room that they take.

use std::collections::BTreeMap;

use pactfs_store::engine::{BtreeEngine, EngineWrite, KeyRange};
use pactfs_types::batch::{RowKey, RowValue};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::disk::FaultyDisk;
use crate::{BTREE, apply, put};

const KEYS: u32 = 20_000;

/// In two of the engine's tables. A few keys are longer than a page.
fn key(number: u32) -> RowKey {
    let padding = vec![7; if number % 3001 == 5 { 5000 } else { number as usize % 7 }];
    [&[1, u8::from(number >= KEYS / 2)], &number.to_be_bytes()[..], &padding].concat().into()
}

#[test]
fn packs_that_split_merge_and_empty_hold_what_a_map_would() {
    let mut rng = SmallRng::seed_from_u64(0);
    let mut engine = BtreeEngine::open(FaultyDisk::default().shared()).unwrap().engine;
    let mut model = BTreeMap::<RowKey, RowValue>::new();
    for _ in 0..150 {
        let (first, span) = (rng.random_range(0..KEYS), rng.random_range(1..KEYS));
        let (density, removals) = ([0.002, 0.05, 1.0][rng.random_range(0..3)], f64::from(rng.random_range(0..3)) / 2.0);
        let mut edits = Vec::new();
        for number in first.saturating_sub(span / 2)..KEYS.min(first + span / 2) {
            if rng.random_bool(density) {
                let bytes = if rng.random_ratio(1, 2000) { 9000 } else { rng.random_range(0..40) };
                let value =
                    (!rng.random_bool(removals)).then(|| Vec::from_iter((0..bytes).map(|_| rng.random())).into());
                match value.clone() {
                    Some(value) => model.insert(key(number), value),
                    None => model.remove(&key(number)),
                };
                edits.push(EngineWrite { key: key(number), value });
            }
        }
        engine.write(&edits).unwrap();
        let snapshot = engine.snapshot();
        for backwards in [false, true].repeat(5) {
            let start = rng.random_range(0..KEYS);
            assert_eq!(snapshot.get(&key(start)).unwrap().as_ref(), model.get(&key(start)));
            let (start, end) = (key(start), rng.random_bool(0.9).then(|| key(start + rng.random_range(1..600))));
            let wanted = model.range(start.clone()..).take_while(|(key, _)| end.as_ref().is_none_or(|end| *key < end));
            let mut wanted = Vec::from_iter(wanted.map(|(key, value)| (key.clone(), value.clone())));
            if backwards {
                wanted.reverse();
            }
            let span = KeyRange { start: start.to_vec(), end: end.map(|end| end.to_vec()), backwards };
            assert_eq!(Vec::from_iter(snapshot.scan(span).map(Result::unwrap)), wanted);
        }
    }
    let snapshot = engine.snapshot();
    assert!(model.iter().all(|(key, value)| snapshot.get(key).unwrap().as_ref() == Some(value)));
}

/// Each row has 46 bytes, of which four are noise. Some of the file is always pages that the last flush replaced.
#[test]
fn rows_take_three_fifths_of_their_size_in_whatever_order_they_come() {
    const ROWS: usize = 100_000;
    let mut rng = SmallRng::seed_from_u64(0);
    let mut scattered = Vec::from_iter(0..ROWS);
    scattered.chunks_mut(ROWS / 10).for_each(|region| region.shuffle(&mut rng));
    for order in [Vec::from_iter(0..ROWS), Vec::from_iter((0..ROWS).rev()), scattered] {
        let disk = FaultyDisk::default();
        let store = BTREE(disk.shared()).unwrap();
        for rows in order.chunks(1000) {
            let mut value = || format!("{:04x}, of ada in the group genomics", rng.random::<u16>());
            apply(&store, rows.iter().map(|row| put(&format!("row {row:08}"), &value())));
            store.flush().unwrap();
        }
        let bytes = disk.used_bytes("rows") / ROWS;
        assert!(bytes <= 27, "a row takes {bytes} bytes");
    }
}
