//! Cases that random testing is too small to reach, or that are worth reading.

use std::io::ErrorKind;

use pactfs_store::{PageCursor, Store};
use pactfs_types::Position;
use pactfs_types::batch::RowKey;

use crate::{apply, forget, put, remove};

#[test]
fn a_removed_row_leaves_nothing_once_its_last_version_is_forgotten() {
    let store = Store::in_memory();
    apply(&store, [put("k", "v")]);
    store.flush().unwrap();
    apply(&store, [remove("k")]);
    assert_eq!(store.get(b"k", Position(1)).unwrap().value, "v");
    assert_eq!(store.superseded(None, Position::NEWEST, 9).len(), 1);
    apply(&store, [forget("k", 1)]);

    let untouched = Store::in_memory();
    (0..3).for_each(|_| apply(&untouched, []));
    assert_eq!(store.checkpoint().digest(), untouched.checkpoint().digest());
}

#[test]
fn rows_with_thousands_of_versions_are_read_at_any_of_them() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    for position in 1..=3000 {
        apply(&store, ["a", "b", "c"].map(|key| put(key, &position.to_string())));
        if position % 1100 == 0 {
            store.flush().unwrap();
        }
    }
    for at in (1..=3000).step_by(37) {
        let expected = ["a", "b", "c"].map(|key| (key.into(), at.to_string()[..].into()));
        let values = |rows: Vec<(RowKey, pactfs_store::Row)>| rows.into_iter().map(|(key, row)| (key, row.value));
        assert!(values(store.scan("a".., Position(at), 9)).eq(expected));
    }
    assert_eq!(store.superseded(None, Position::NEWEST, usize::MAX).len(), 3 * 2999);
    drop(store);
    assert_eq!(Store::open(folder.path()).unwrap().applied(), Position(2200));
}

#[test]
fn an_import_takes_only_the_next_page_of_its_own_checkpoint() {
    let source = Store::in_memory();
    apply(&source, [put("a", "1"), put("b", "1")]);
    let checkpoint = source.checkpoint();
    apply(&source, []);
    let first = checkpoint.page(&PageCursor::default(), 1);
    let second = checkpoint.page(&first.next().unwrap(), 1);
    let foreign = source.checkpoint().page(&PageCursor::default(), 1);
    let mut garbled = postcard::to_stdvec(&checkpoint.page(&PageCursor::default(), 1000)).unwrap();
    *garbled.iter_mut().find(|byte| **byte == b'a').unwrap() = b'c';

    let store = Store::in_memory();
    let mut import = store.import(checkpoint.position()).unwrap();
    for wrong in [second, foreign, postcard::from_bytes(&garbled).unwrap()] {
        assert_eq!(import.add(&wrong).unwrap_err().kind(), ErrorKind::InvalidInput);
    }
    import.add(&first).unwrap();
    assert_eq!(import.add(&first).unwrap_err().kind(), ErrorKind::InvalidInput);
    assert_eq!(import.finish().unwrap_err().kind(), ErrorKind::InvalidInput);
    assert_eq!(store.applied(), Position(0));
}
