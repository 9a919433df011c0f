//! `ChangedSince` against a walk of both snapshots. The random tests call it, with whatever they have done.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_namespace::{FirstChange, Snapshot};
use pactfs_types::op::{Answer, Detail, Kind, NamedSnapshot, Op, PAGE_MAX, Stat};
use pactfs_types::snapshots::ChangeCursor;
use pactfs_types::{InodeId, Position};

use crate::harness::Filesystem;
use crate::script::parse;

/// Each path's stat, and the folders above it.
fn walk(fs: &mut Filesystem, at: Position) -> BTreeMap<String, (Stat, Vec<InodeId>)> {
    let (mut reader, mut found) = (fs.begin_at("admin", at), BTreeMap::new());
    let mut unlisted = vec![(String::new(), vec![InodeId::ROOT])];
    while let Some((folder, above)) = unlisted.pop() {
        let path = format!("{folder}/").parse().unwrap();
        let list = Op::List { path, after: None, limit: PAGE_MAX, detail: Detail::Stats };
        let Answer::Listing(listing) = reader.run(&[list]).unwrap().remove(0) else { unreachable!() };
        for entry in listing.entries {
            let path = format!("{folder}/{}", entry.name);
            unlisted.extend((entry.kind == Kind::Dir).then(|| (path.clone(), [&above[..], &[entry.inode]].concat())));
            found.insert(path, (entry.stat.unwrap(), above.clone()));
        }
    }
    found
}

/// `None` if the namespace says that it cannot tell all.
fn changed(fs: &mut Filesystem, old: &NamedSnapshot, at: Position) -> Option<BTreeSet<InodeId>> {
    let (mut reader, mut inodes, mut next) = (fs.begin_at("admin", at), BTreeSet::new(), Some(ChangeCursor::Start));
    while let Some(cursor) = next {
        let answer = reader.run(&[Op::ChangedSince { snapshot: old.name.clone(), cursor }]).unwrap().remove(0);
        let Answer::Changed(page) = answer else { unreachable!() };
        if page.is_unknown || page.lacks_folders {
            return None;
        }
        inodes.extend(page.inodes);
        next = page.next;
    }
    Some(inodes)
}

/// As the coordinator does, in the open batch.
pub fn forget_useless_marks(fs: &mut Filesystem, open: &[Position]) {
    let pins = Vec::from_iter(fs.draft().view().named_pins().map(|pin| pin.position).chain(open.iter().copied()));
    let pins = [pins, fs.view().named_pins().map(|pin| pin.position).collect()].concat();
    for mark in Vec::<FirstChange>::from_iter(fs.view().first_changes(None, fs.store.applied())) {
        let earlier = pins.iter().filter(|&&pin| pin < mark.position).max();
        if earlier.is_none_or(|&pin| !mark.matters_to(&Snapshot::new(fs.store.clone(), pin))) {
            fs.draft().remove(mark.key());
        }
    }
}

/// Compares each named snapshot with every later position that is pinned, and gives how many paths have differed.
pub fn compare_with_a_walk(fs: &mut Filesystem, open: &[Position], is_upgraded: bool) -> u32 {
    let (named, mut differing) = (Vec::from_iter(fs.view().named_pins()), 0);
    let pins =
        Vec::from_iter(named.iter().map(|it| it.position).chain(open.iter().copied()).chain([fs.store.applied()]));
    for (old, &at) in
        named.iter().flat_map(|old| pins.iter().filter(|&&at| at >= old.position).map(move |at| (old, at)))
    {
        let Some(changed) = changed(fs, old, at) else {
            assert!(is_upgraded, "from format 4 on, every change is known and so is its folder");
            continue;
        };
        let (before, after) = (walk(fs, old.position), walk(fs, at));
        let was = BTreeMap::from_iter(before.values().map(|(stat, _)| (stat.inode, stat)));
        for (path, (stat, above)) in &after {
            if was.get(&stat.inode).is_some_and(|was| *was != stat) {
                let missed = Vec::from_iter(above.iter().chain([&stat.inode]).filter(|it| !changed.contains(it)));
                assert!(missed.is_empty(), "{path} changed from {} to {at}, but not {missed:?}", old.position);
                differing += 1;
            }
        }
    }
    differing
}

#[test]
fn only_what_has_changed_is_named_and_only_the_marks_that_matter_stay() {
    let mut fs = Filesystem::new();
    let run = |fs: &mut Filesystem, lines: &[&str]| {
        for line in lines {
            let mut txn = fs.begin("admin");
            fs.run(&mut txn, &parse(line)).unwrap();
            fs.commit(&txn).unwrap();
            fs.tidy(&[]);
        }
    };
    run(&mut fs, &["mkdirs /a/b", "mkdir /calm", "put /a/b/f x", "put /a/b/g x", "put /calm/f x", "snapshot old"]);
    run(&mut fs, &["append /a/b/f y", "create /a/passing", "append /a/passing y", "rm /a/passing"]);
    let (old, now) = (fs.view().named_pin("old").unwrap(), fs.store.applied());
    forget_useless_marks(&mut fs, &[]);
    fs.decide_all();
    let marked = Vec::from_iter(fs.view().first_changes(None, now).map(|mark| mark.inode));
    assert!(marked.contains(&fs.inode("/a/b/f")) && marked.len() <= 2, "{marked:?}");
    let now = fs.store.applied();
    assert_eq!(changed(&mut fs, &old, now), Some(["/", "/a", "/a/b", "/a/b/f"].map(|path| fs.inode(path)).into()));
    assert_eq!(compare_with_a_walk(&mut fs, &[], false), 2);
}
