//! Mappings, `sendfile` and sizes agree with what has been written, on one mount and between two.

use std::fs;
use std::fs::File;
use std::io::{IoSlice, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::SystemTime;

use rustix::io::{Errno, ReadWriteFlags, pwritev2};
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};

use super::everyday::check_during;
use super::{Mounted, cluster};
use crate::support::eventually;

/// A shared one, whose first page has been read.
struct Mapping {
    start: usize,
    bytes: usize,
}

impl Mapping {
    fn new(path: &Path, bytes: usize, writes: bool) -> Self {
        let file = File::options().read(true).write(writes).open(path).unwrap();
        if writes {
            // So it keeps its pages while others write.
            file.lock_shared().and_then(|()| file.unlock()).unwrap();
        }
        let access = if writes { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        // SAFETY: the mapping is new.
        let start = unsafe { mmap(std::ptr::null_mut(), bytes, access, MapFlags::SHARED, file, 0) };
        let mapping = Self { start: start.unwrap() as usize, bytes };
        mapping.load(0);
        mapping
    }

    fn at(&self, offset: usize) -> *mut u8 {
        assert!(offset < self.bytes);
        (self.start + offset) as *mut u8
    }

    fn load(&self, offset: usize) -> u8 {
        // SAFETY: the byte is mapped for as long as we last.
        unsafe { self.at(offset).read_volatile() }
    }

    fn store(&self, offset: usize, byte: u8) -> &Self {
        // SAFETY: as above.
        unsafe { self.at(offset).write_volatile(byte) };
        self
    }

    fn sync(&self) {
        self.try_sync().unwrap();
    }

    fn try_sync(&self) -> Result<(), Errno> {
        // SAFETY: as above.
        unsafe { msync(self.at(0).cast(), self.bytes, MsyncFlags::SYNC) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing refers to it any more.
        unsafe { munmap(self.at(0).cast(), self.bytes) }.unwrap();
    }
}

fn sent(file: &File, mut offset: u64, bytes: usize) -> Vec<u8> {
    let (mut copy, mut read) = (tempfile::tempfile().unwrap(), Vec::new());
    rustix::fs::sendfile(&copy, file, Some(&mut offset), bytes).unwrap();
    copy.rewind().and_then(|()| copy.read_to_end(&mut read)).unwrap();
    read
}

fn append(path: &Path, data: &[u8]) {
    let mut file = File::options().append(true).open(path).unwrap();
    file.write_all(data).and_then(|()| file.sync_all()).unwrap();
}

fn overwrite(path: &Path, offset: u64, data: &[u8]) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(data, offset).and_then(|()| file.sync_all()).unwrap();
}

#[test]
fn a_write_at_the_end_goes_to_the_true_end() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    for (appender, locks) in [(&here, false), (&there, true), (&there, false)] {
        cluster.put("/f", b"first,");
        let mut file = File::options().read(true).write(true).open(here.path("f")).unwrap();
        file.set_modified(SystemTime::now()).unwrap();
        append(&appender.path("f"), b"confirmed,");
        if locks {
            file.lock().unwrap();
        }
        file.seek(SeekFrom::End(0)).and_then(|_| file.write_all(b"mine")).and_then(|()| file.sync_all()).unwrap();
        assert_eq!(cluster.cat("/f"), b"first,confirmed,mine");
    }
    cluster.put("/g", b"");
    let writers = [b"aa", b"bb"].map(|data| (File::options().write(true).open(here.path("g")).unwrap(), data));
    for (file, data) in writers {
        pwritev2(&file, &[IoSlice::new(data)], 0, ReadWriteFlags::APPEND).unwrap();
    }
    assert_eq!(fs::read(here.path("g")).unwrap(), b"aabb");
}

#[test]
fn a_store_through_a_mapping_undoes_no_other_write_to_its_page() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    cluster.put("/f", b"....");
    let first = Mapping::new(&here.path("f"), 4, true);
    append(&here.path("f"), b"more");
    let second = Mapping::new(&here.path("f"), 4, true);
    first.store(0, b'A').sync();
    second.store(1, b'B').sync();
    assert_eq!(cluster.cat("/f"), b"AB..more");

    overwrite(&there.path("f"), 2, b"C");
    assert_eq!(first.store(3, b'D').try_sync(), Err(Errno::STALE));
    assert_eq!(cluster.cat("/f"), b"ABC.more");
}

#[test]
fn a_mapping_does_not_bring_back_what_was_truncated() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    for rewriter in [&here, &there] {
        cluster.put("/f", &[b'.'; 200_000]);
        let mapping = Mapping::new(&here.path("f"), 200_000, true);
        mapping.store(100_000, b'X');
        fs::write(rewriter.path("f"), "new").unwrap();
        mapping.sync();
        assert_eq!(cluster.cat("/f"), b"new");
    }
}

#[test]
fn writes_survive_beside_a_program_that_keeps_storing_to_their_page() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", &[0; 4096]);
    let mapping = Mapping::new(&mounted.path("f"), 4096, true);
    let file = File::options().write(true).open(mounted.path("f")).unwrap();
    let write = |offset| file.write_all_at(b"X", offset).and_then(|()| file.sync_all()).unwrap();
    let store = || {
        mapping.store(0, rand::random());
        std::thread::yield_now();
    };
    check_during(|| (1..=100).for_each(write), store);
    mapping.sync();
    assert_eq!(cluster.cat("/f")[1..=100], [b'X'; 100]);
}

/// The polling that shows the append is all that happens here: nobody asks the mount for a stat.
#[test]
fn mappings_and_sendfile_share_their_mounts_writes_and_follow_only_appends_of_others() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    cluster.put("/f", b"old");
    let (writer, reader) = (Mapping::new(&here.path("f"), 3, true), Mapping::new(&here.path("f"), 5, false));
    writer.store(0, b'A');
    assert_eq!(reader.load(0), b'A');
    writer.sync();
    drop(writer);
    let sender = File::open(here.path("f")).unwrap();
    assert_eq!(sent(&sender, 0, 9), b"Ald");
    fs::set_permissions(here.path("f"), fs::metadata(here.path("f")).unwrap().permissions()).unwrap();
    append(&there.path("f"), b"er");
    eventually("sendfile has followed", || sent(&sender, 0, 9) == b"Alder");
    assert_eq!(reader.load(4), b'r');
    overwrite(&there.path("f"), 1, b"B");
    append(&there.path("f"), b"!");
    assert_eq!(fs::read(here.path("f")).unwrap(), b"ABder!");
    assert_eq!((sender.metadata().unwrap().len(), sent(&sender, 0, 9), reader.load(1)), (5, b"Alder".to_vec(), b'l'));
}

#[test]
fn a_file_that_is_cut_and_grows_again_is_sent_without_zeros() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    for first_size in [1 << 20, 3] {
        cluster.put("/f", &vec![b'a'; first_size]);
        let earlier = File::open(here.path("f")).unwrap();
        fs::write(there.path("f"), "bbb").unwrap();
        let mut file = File::open(here.path("f")).unwrap();
        assert_eq!(sent(&file, 0, 3), b"bbb");
        append(&there.path("f"), b"ccc");
        assert_eq!(file.metadata().unwrap().len(), 6);
        assert_eq!(sent(&file, 0, 9), b"bbbccc");
        assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), 6);
        assert!(sent(&earlier, 0, 2 << 20) == vec![b'a'; first_size]);
    }
}

#[test]
fn one_who_only_reads_makes_no_writer_fail() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"old");
    let writer = File::options().read(true).write(true).open(mounted.path("f")).unwrap();
    let reader = File::open(mounted.path("f")).unwrap();
    assert_eq!(sent(&reader, 0, 9), b"old");
    writer.write_all_at(b"new", 3).unwrap();
    assert_eq!(sent(&reader, 0, 9), b"oldnew");
}

/// The mount once went by size and time, and could pair a snapshot's bytes with a later commit's time.
#[test]
fn a_change_that_keeps_size_and_time_is_seen_by_the_next_open_and_by_no_earlier_one() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    for is_cached in [false, true] {
        cluster.put("/f", b"old");
        let open = File::open(here.path("f")).unwrap();
        let time = open.metadata().unwrap().modified().unwrap();
        assert!(!is_cached || sent(&open, 0, 9) == b"old");
        overwrite(&there.path("f"), 0, b"new");
        File::open(there.path("f")).unwrap().set_modified(time).unwrap();
        assert_eq!((fs::read(here.path("f")).unwrap(), sent(&open, 0, 9)), (b"new".to_vec(), b"old".to_vec()));
    }
}

#[test]
fn the_bytes_of_a_refused_write_are_not_read_back() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"old");
    let program = r#"
        file = os.open("mount/f", os.O_RDWR)
        pages = mmap.mmap(file, 3)
        pages[0]
        fcntl.flock(file, fcntl.LOCK_SH), fcntl.flock(file, fcntl.LOCK_UN)
        subprocess.run("pactfs write --offset 0 /f".split(), input=b"new", check=True)
        print(attempt(os.pwrite, file, b"!", 1), os.pread(file, 9, 0), pages[:])"#;
    assert_eq!(cluster.sh(&super::python(&cluster, program)), "ESTALE b'old' b'old'\n");
}
