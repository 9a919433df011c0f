//! What a sort or a merge puts on the scratch disk is checked when it comes back.

use std::fs;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pactfs_records::{Error, Partition, Partitioning, SortBudget, Sorter, merge};

fn lines() -> Vec<u8> {
    (0..20_000).flat_map(|line| format!("{line:050}\n").into_bytes()).collect()
}

/// Changes one byte of the nameless file that this process has open in `folder`, if it has one that is long enough.
fn damage(folder: &Path) {
    for link in fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path()) {
        if fs::read_link(&link).is_ok_and(|target| target.starts_with(folder.canonicalize().unwrap())) {
            let file = File::options().write(true).open(link).unwrap();
            if file.metadata().unwrap().len() > 100_000 {
                file.write_all_at(b"x", 51 * 100 + 10).unwrap();
            }
        }
    }
}

#[test]
fn a_sort_fails_if_its_spill_is_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let mut sorter =
        Sorter::new(Partitioning::WHOLE, SortBudget { memory_bytes: 256 << 10, scratch: folder.path().into() });
    sorter.push(&lines()).unwrap();
    damage(folder.path());
    assert!(matches!(sorter.finish(&mut Vec::new()), Err(Error::Scratch(_))));
}

#[test]
fn a_merge_fails_if_an_earlier_pass_is_damaged() {
    let (folder, lines) = (tempfile::tempdir().unwrap(), lines());
    let runs = (0..6).map(|_| {
        damage(folder.path());
        Box::new(&lines[..]) as Box<dyn Read>
    });
    let budget = SortBudget { memory_bytes: 64 << 10, scratch: folder.path().into() };
    assert!(matches!(merge(runs, &Partition::Hash { number: 0 }, &budget, &mut Vec::new()), Err(Error::Scratch(_))));
}
