//! The programs of one mount share a file's pages. So, as on a disk, a read can get parts of a write that is under way.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use super::everyday::check_during;
use super::{Mounted, cluster};

const BYTES: usize = 3 * 4096;
const VALUES: u64 = 251;

/// Never zero, and not the same a page further on.
fn byte_of(write: u64, offset: usize) -> u8 {
    1 + ((write + offset as u64) % VALUES) as u8
}

#[test]
fn each_byte_that_is_read_beside_a_write_is_of_that_write_or_the_last() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let content = |write| Vec::from_iter((0..BYTES).map(|offset| byte_of(write, offset)));
    fs::write(mounted.path("f"), content(0)).unwrap();
    let writer = File::options().write(true).open(mounted.path("f")).unwrap();
    let (reader, done) = (File::open(mounted.path("f")).unwrap(), AtomicU64::new(0));
    let rewrite = || {
        for write in 1..=5000 {
            writer.write_all_at(&content(write), 0).unwrap();
            done.store(write, SeqCst);
            if write % 100 == 0 {
                writer.sync_all().unwrap();
            }
        }
    };
    check_during(rewrite, || {
        let (oldest, mut read) = (done.load(SeqCst), [0; BYTES]);
        reader.read_exact_at(&mut read, 0).unwrap();
        let writes = oldest..=done.load(SeqCst) + 1;
        for (offset, byte) in read.into_iter().enumerate() {
            assert!(writes.clone().any(|it| byte_of(it, offset) == byte), "{byte} at {offset}, beside {writes:?}");
        }
    });
}
