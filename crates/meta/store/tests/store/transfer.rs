//! Checkpoints and exports that are read while the store is flushed again and again.

use std::panic::{AssertUnwindSafe, catch_unwind};

use pactfs_store::{Digest, Store};

use crate::disk::FaultyDisk;
use crate::{BTREE, IMAGE, apply, put, transfer};

/// Rewrites every page, with values that do not compress.
fn rewrite(store: &Store) -> Digest {
    let value = |row| blake3::hash(format!("{row} {}", store.applied()).as_bytes()).to_hex();
    apply(store, (0..3000).map(|row| put(&format!("row {row}"), &value(row))));
    let superseded = store.superseded(None, store.applied(), usize::MAX);
    apply(store, superseded.iter().map(|old| crate::forget(str::from_utf8(&old.key).unwrap(), old.from.0)));
    store.flush().unwrap();
    store.checkpoint().digest()
}

#[test]
fn readers_that_stay_see_their_own_position_and_do_not_grow_the_store() {
    let disk = FaultyDisk::default();
    let store = BTREE(disk.shared()).unwrap();
    let exported = [(); 5].map(|()| rewrite(&store))[4];
    let (export, bytes_before) = (store.export().unwrap(), disk.used_bytes("rows"));
    apply(&store, [put("unflushed", "row")]);
    let checkpoint = store.checkpoint();
    let frozen = checkpoint.digest();
    (0..20).for_each(|_| _ = rewrite(&store));

    assert!(disk.used_bytes("rows") < bytes_before * 5 / 4);
    assert_eq!(disk.shared().list("").unwrap(), ["rows"]);
    assert_eq!(checkpoint.digest(), frozen);
    let copy = BTREE(FaultyDisk::default().shared()).unwrap();
    transfer(&export, &copy).unwrap();
    assert_eq!(copy.checkpoint().digest(), exported);
}

#[test]
fn a_full_disk_can_export_and_a_download_that_fills_one_leaves_nothing() {
    for open in [BTREE, IMAGE] {
        for writes_left in [0, 1, 2, 10, 100] {
            let (disk, copy_disk) = (FaultyDisk::default(), FaultyDisk::default());
            let (store, copy) = (open(disk.shared()).unwrap(), open(copy_disk.shared()).unwrap());
            let (digest, names) = (rewrite(&store), copy_disk.shared().list("").unwrap());
            apply(&store, (0..3000).map(|row| put(&format!("row {row}"), "unflushed")));
            disk.fill_after(Some(writes_left));
            let digest = if store.flush().is_ok() { store.checkpoint().digest() } else { digest };
            let export = store.export().unwrap();

            copy_disk.fill_after(Some(0));
            transfer(&export, &copy).unwrap_err();
            assert_eq!(copy.applied().0, 0);
            assert!(
                copy_disk
                    .shared()
                    .list("")
                    .unwrap()
                    .iter()
                    .all(|name| names.contains(name) || !name.starts_with("rows"))
            );
            copy_disk.fill_after(None);
            transfer(&export, &copy).unwrap();
            assert_eq!(copy.checkpoint().digest(), digest);
        }
    }
}

/// The source must find the rot, whether or not anyone has read that row, and must not mind it in a free page.
#[test]
fn rot_is_never_passed_on() {
    let disk = FaultyDisk::default();
    let store = BTREE(disk.shared()).unwrap();
    let [_, digest] = [(); 2].map(|()| rewrite(&store));
    let (mut stopped, mut harmless) = (0, 0);
    for page in (2..disk.used_bytes("rows") / 4096).step_by(3) {
        let rotten = disk.wreck();
        let (source, copy) = (BTREE(rotten.shared()).unwrap(), BTREE(FaultyDisk::default().shared()).unwrap());
        let export = source.export().unwrap();
        rotten.edit("rows", |content| content[page * 4096 + 100] ^= 1);
        // Rot in redb's own pages is found when a file is opened: by the receiver, and then by the next export.
        let attempts = || transfer(&export, &copy).or_else(|_| transfer(&source.export()?, &copy)).unwrap();
        if catch_unwind(AssertUnwindSafe(attempts)).is_ok() {
            assert_eq!(copy.checkpoint().digest(), digest);
            harmless += 1;
        } else {
            assert!(BTREE(rotten.wreck().shared()).unwrap().was_damaged());
            stopped += 1;
        }
    }
    assert!(stopped > 5 && harmless > 5, "{stopped} stopped the source, and {harmless} were harmless");
}
