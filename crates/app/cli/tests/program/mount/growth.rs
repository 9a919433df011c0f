//! A file grows under whoever has mapped it, and never shows the zeros that padded its last page.

use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use super::everyday::check_during;
use super::{Mounted, cluster};
use crate::support::eventually;

fn read_by_mapping(file: &File) -> Vec<u8> {
    let size = file.metadata().unwrap().len() as usize;
    // SAFETY: the mapping is new, is read within its length, and nothing refers to it when it goes.
    unsafe {
        let start = mmap(std::ptr::null_mut(), size, ProtFlags::READ, MapFlags::PRIVATE, file, 0).unwrap();
        let read = std::slice::from_raw_parts(start.cast(), size).to_vec();
        munmap(start, size).unwrap();
        read
    }
}

#[test]
fn every_descriptor_sees_a_mapped_file_grow() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    for append in ["pactfs write --append /f", "cat >> mount/f"] {
        cluster.put("/f", b"old");
        let earlier = File::open(mounted.path("f")).unwrap();
        assert_eq!(read_by_mapping(&earlier), b"old");
        cluster.sh(&format!("printf new | {append}"));
        let later = File::open(mounted.path("f")).unwrap();
        assert_eq!((read_by_mapping(&earlier), read_by_mapping(&later)), (b"oldnew".to_vec(), b"oldnew".to_vec()));

        assert_eq!(earlier.metadata().unwrap().ino(), later.metadata().unwrap().ino());
        earlier.lock().unwrap();
        assert!(later.try_lock().is_err());
        earlier.unlock().unwrap();
    }
}

#[test]
fn a_descriptor_that_has_mapped_a_padded_page_can_write_past_it() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let mut file = File::options().read(true).append(true).create(true).open(mounted.path("f")).unwrap();
    for bytes in [rustix::param::page_size(), 1] {
        file.write_all(&vec![b'x'; bytes]).unwrap();
        assert!(read_by_mapping(&file).iter().all(|&byte| byte == b'x'));
    }
    file.write_all(b"x").unwrap();
    assert_eq!(read_by_mapping(&file), vec![b'x'; rustix::param::page_size() + 2]);
    file.set_len(1 << 20).unwrap();
}

#[test]
fn one_who_follows_a_log_is_not_hindered_by_one_who_maps_it() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    for also_reads in [false, true] {
        let path = mounted.path(&also_reads.to_string());
        let mut writer = File::options().read(also_reads).append(true).create(true).open(&path).unwrap();
        writer.write_all(&[b'x'; 4090]).unwrap();
        let mut follower = File::open(&path).unwrap();
        for size in (4093..4200).step_by(4) {
            writer.write_all(&vec![b'x'; size - follower.metadata().unwrap().len() as usize]).unwrap();
            assert_eq!(read_by_mapping(&File::open(&path).unwrap()), vec![b'x'; size]);
            assert_eq!(follower.seek(SeekFrom::End(0)).unwrap(), size as u64);
        }
    }
}

/// `tail -f` once stopped for good when a copy was made between two of the log's writes.
#[test]
fn nor_by_one_who_maps_it_during_a_lull_whichever_came_first() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"old");
    let open = || File::open(mounted.path("f")).unwrap();
    let (earlier, mapper) = (open(), open());
    assert_eq!(read_by_mapping(&mapper), b"old");
    let (later, last) = (open(), open());
    assert_eq!(read_by_mapping(&last), b"old");
    cluster.sh("printf new | pactfs write --append /f");
    assert_eq!([earlier, later].map(|follower| follower.metadata().unwrap().len()), [6, 6]);

    let mapper = open();
    assert_eq!(read_by_mapping(&mapper), b"oldnew");
    let follower = open();
    cluster.sh("printf ! | pactfs write --append /f");
    assert_eq!(follower.metadata().unwrap().len(), 7);
}

#[test]
fn a_mapping_shows_what_another_descriptor_overwrites() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"old");
    let reader = File::open(mounted.path("f")).unwrap();
    // SAFETY: as in `read_by_mapping`.
    unsafe {
        let start = mmap(std::ptr::null_mut(), 3, ProtFlags::READ, MapFlags::PRIVATE, &reader, 0).unwrap();
        assert_eq!(start.cast::<[u8; 3]>().read_volatile(), *b"old");
        File::options().write(true).open(mounted.path("f")).unwrap().write_all(b"new").unwrap();
        assert_eq!(start.cast::<[u8; 3]>().read_volatile(), *b"new");
        munmap(start, 3).unwrap();
    }
}

/// Other threads once kept the old size, and so wrote over what had been appended.
#[test]
fn a_file_grows_for_all_though_a_living_thread_has_changed_its_mode() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"a");
    let file = File::open(mounted.path("f")).unwrap();
    let size_for_another =
        || std::thread::scope(|scope| scope.spawn(|| file.metadata().unwrap().len()).join().unwrap());
    file.set_permissions(Permissions::from_mode(0o600)).unwrap();
    cluster.sh("printf b | pactfs write --append /f");
    assert_eq!((size_for_another(), file.metadata().unwrap().len()), (2, 2));
}

#[test]
fn a_growing_file_is_mapped_with_neither_zeros_nor_a_commit_missing() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    [&here, &there].into_iter().for_each(|writer| map_while_it_grows(&here, writer));
}

fn map_while_it_grows(here: &Mounted, writer: &Mounted) {
    fs::write(writer.path("f"), "x").unwrap();
    let (mut file, committed) = (File::options().append(true).open(writer.path("f")).unwrap(), AtomicU64::new(1));
    let grow = || {
        for _ in 0..100 {
            file.write_all(&[b'x'; 128]).and_then(|()| file.sync_all()).unwrap();
            committed.fetch_add(128, Ordering::SeqCst);
        }
    };
    check_during(grow, || {
        let least = committed.load(Ordering::SeqCst);
        let read = read_by_mapping(&File::open(here.path("f")).unwrap());
        assert!(read.iter().all(|&byte| byte == b'x'), "zeros");
        assert!(read.len() as u64 >= least, "{} bytes, after a commit of {least}", read.len());
    });
}

#[test]
fn locks_exclude_wait_and_end_with_their_holder() {
    let Some(cluster) = cluster(&["flock", "python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let add = "n=$(cat mount/count); echo $((n + 1)) > mount/count";
    let by_range =
        "import fcntl, os, sys; f = open('mount/count', 'a'); fcntl.lockf(f, fcntl.LOCK_EX); os.system(sys.argv[1])";
    for lock in ["flock mount/count sh -c".to_owned(), format!("python3 -c \"{by_range}\"")] {
        let script =
            format!("echo 0 > mount/count; for n in $(seq 8); do {lock} '{add}' & done; wait; cat mount/count");
        assert_eq!(cluster.sh(&script), "8\n");
    }
    cluster.sh("flock mount/count sh -c '! flock --timeout 0.1 mount/count true'");
}

/// Past the size that it knows, the kernel asks nothing.
#[test]
fn sendfile_sees_the_growth_of_a_file_that_has_had_no_pages() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/d/f", b"old");
    let (file, copy) = (File::open(mounted.path("d/f")).unwrap(), tempfile::tempfile().unwrap());
    cluster.put("/d/g", b"");
    let moved = File::open(mounted.path("d/g")).unwrap();
    cluster.sh("printf new | pactfs write --append /d/f");
    eventually("it is sent", || rustix::fs::sendfile(&copy, &file, Some(&mut 3), 9) == Ok(3));
    drop(file);
    cluster.sh("pactfs mv /d /e; printf new | pactfs write --append /e/g");
    eventually("so is one whose folder has moved", || rustix::fs::sendfile(&copy, &moved, None, 9) == Ok(3));
}

#[test]
fn an_appender_that_has_missed_anothers_append_writes_after_it() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"old");
    let mut file = File::options().append(true).open(mounted.path("f")).unwrap();
    for _ in 0..2 {
        cluster.sh("printf other | pactfs write --append /f");
        file.write_all(b"!").and_then(|()| file.sync_all()).unwrap();
    }
    assert_eq!(
        (cluster.cat("/f"), fs::read(mounted.path("f")).unwrap()),
        (b"oldother!other!".into(), b"oldother!other!".into())
    );
}

#[test]
fn tail_follows_a_name_through_another_clients_truncations() {
    let Some(cluster) = cluster(&["python3", "tail"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/log", b"first\n");
    let program = r#"
        tail = subprocess.Popen(["timeout", "120", "tail", "-F", "-s", "0.05", "here/log"], stdout=-1)
        shown, log = tail.stdout.readline(), open("there/log", "ab", 0)
        for line, rotates in (b"2\n", True), (b"third\n", False), (b"longer than all before\n", True), (b"last\n", False):
            rotates and log.truncate(0)
            log.write(line)
            os.fsync(log)
            shown += tail.stdout.readline()
        tail.terminate()
        print((shown + tail.stdout.read()).decode(), end="")"#;
    assert_eq!(cluster.sh(&super::python(&cluster, program)), "first\n2\nthird\nlonger than all before\nlast\n");
}

/// A reader that had been given a page just before it was dropped copied its padding, once the file had grown again.
#[test]
fn following_an_append_drops_no_page() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/log", b"old");
    let program = r#"
        import ctypes
        pages = mmap.mmap(log := os.open("here/log", os.O_RDONLY), 3, access=mmap.ACCESS_COPY)
        pages[0]
        open("there/log", "a").write("x" * 200_000)
        while os.fstat(log).st_size < 200_003:
            pass
        is_cached = ctypes.c_ubyte()
        assert not ctypes.CDLL(None).mincore(ctypes.byref(ctypes.c_char.from_buffer(pages)), ctypes.c_size_t(1), ctypes.byref(is_cached))
        print(is_cached.value, os.read(log, 300_000) == b"old" + b"x" * 200_000)"#;
    assert_eq!(cluster.sh(&super::python(&cluster, program)), "1 True\n");
}

#[test]
fn a_hole_past_the_end_does_not_outdate_its_writer() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let mut file = File::create(mounted.path("f")).unwrap();
    let how = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
    rustix::fs::fallocate(&file, how, 0, 1).unwrap();
    file.sync_all().and_then(|()| file.write_all(b"new")).and_then(|()| file.sync_all()).unwrap();
    assert_eq!(cluster.cat("/f"), b"new");
}

#[test]
fn a_writer_that_has_filled_the_hole_at_its_old_end_can_write_there_again() {
    let program = r#"
        ours, theirs = os.open("here/f", os.O_RDWR), os.open("there/f", os.O_RDWR)
        os.pwrite(theirs, b"t", 2), os.fsync(theirs)
        print(attempt(os.pwrite, ours, b"1", 1), attempt(os.fsync, ours), attempt(os.pwrite, ours, b"2", 1))
        os.close(ours), print(open("there/f").read())"#;
    let Some(said) = super::said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "1 None 1\n02t\n");
}
