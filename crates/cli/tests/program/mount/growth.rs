//! A file does not grow under whoever has mapped it, wherever the kernel could then show zeros.

use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use super::everyday::check_during;
use super::{Mounted, cluster};

const CACHED: [&str; 2] = ["--sendfile-is-cached", "true"];
const DIRECT: [&str; 2] = ["--sendfile-is-cached", "false"];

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
fn where_sendfile_is_cached_only_later_opens_see_a_mapped_file_grow() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::with_flags(&cluster, "mount", &CACHED);
    cluster.put("/f", b"old");
    let earlier = File::open(mounted.path("f")).unwrap();
    assert_eq!(read_by_mapping(&earlier), b"old");

    cluster.sh("printf new | pactfs write --append /f");
    let later = File::open(mounted.path("f")).unwrap();
    assert_eq!((read_by_mapping(&earlier), read_by_mapping(&later)), (b"old".to_vec(), b"oldnew".to_vec()));
    assert_eq!(earlier.metadata().unwrap().ino(), later.metadata().unwrap().ino());

    let mut writer = File::options().append(true).open(mounted.path("f")).unwrap();
    assert_eq!(writer.write(b"!").unwrap_err().kind(), ErrorKind::ExecutableFileBusy);
    drop(later);
    writer.write_all(b"!").unwrap();
    assert_eq!(read_by_mapping(&File::open(mounted.path("f")).unwrap()), b"oldnew!");
}

/// We once waited a second instead, in the hope that the kernel had by then taken in the size that `chmod` told it.
#[test]
fn after_a_chmod_only_later_opens_see_a_mapped_file_grow() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::with_flags(&cluster, "mount", &DIRECT);
    cluster.put("/f", b"a");
    let earlier = File::open(mounted.path("f")).unwrap();
    assert_eq!(read_by_mapping(&earlier), b"a");
    cluster.sh("printf b | pactfs write --append /f");
    assert_eq!(read_by_mapping(&earlier), b"ab");

    earlier.set_permissions(Permissions::from_mode(0o600)).unwrap();
    cluster.sh("printf c | pactfs write --append /f");
    assert_eq!(read_by_mapping(&earlier), b"ab");
    assert_eq!(read_by_mapping(&File::open(mounted.path("f")).unwrap()), b"abc");
}

#[test]
fn a_growing_file_is_mapped_with_neither_zeros_nor_a_commit_missing() {
    let Some(cluster) = cluster(&[]) else { return };
    let there = Mounted::new(&cluster, "there");
    for flags in [CACHED, DIRECT] {
        let here = Mounted::with_flags(&cluster, flags[1], &flags);
        for writer in [&there, &here] {
            fs::write(writer.path("f"), "xx").unwrap();
            let (mut file, committed) =
                (File::options().append(true).open(writer.path("f")).unwrap(), AtomicU64::new(2));
            let grow = || {
                for _ in 0..60 {
                    file.write_all(&[b'x'; 100]).and_then(|()| file.sync_all()).unwrap();
                    committed.fetch_add(100, Ordering::SeqCst);
                }
            };
            check_during(grow, || {
                let least = committed.load(Ordering::SeqCst);
                let read = read_by_mapping(&File::open(here.path("f")).unwrap());
                assert!(read.iter().all(|&byte| byte == b'x'), "zeros");
                assert!(read.len() as u64 >= least, "{} bytes, after a commit of {least}", read.len());
            });
        }
    }
}

/// A second node would have locks of its own.
#[test]
fn a_file_that_only_this_mount_changes_keeps_its_locks() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::with_flags(&cluster, "mount", &DIRECT);
    let mut file = File::options().read(true).append(true).create(true).open(mounted.path("f")).unwrap();
    file.lock().unwrap();
    for bytes in [4096, 1, 7] {
        file.set_permissions(Permissions::from_mode(0o600)).unwrap();
        file.write_all(&vec![b'x'; bytes]).unwrap();
        assert!(File::open(mounted.path("f")).unwrap().try_lock().is_err());
        assert!(read_by_mapping(&file).iter().all(|&byte| byte == b'x'));
    }
}
