//! `pactfs mount`, and what two of them see of each other.

use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use super::{Mounted, cluster, has_mounts_here, said_on_two_mounts};
use crate::support::{eventually, random_bytes};

#[test]
fn what_one_mount_has_closed_another_sees_at_once() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    for round in 0..100 {
        // Every other round keeps the size.
        let data = random_bytes(round / 2 * 7919 % 20_000);
        fs::write(here.path("f"), &data).unwrap();
        assert!(fs::read(there.path("f")).unwrap() == data, "round {round}");
        if round % 10 == 9 {
            fs::remove_file(here.path("f")).unwrap();
            assert!(!there.path("f").exists());
        }
    }
    fs::write(here.path("f"), "old").unwrap();
    let (open, mut read) = (File::open(there.path("f")).unwrap(), [0; 3]);
    open.read_exact_at(&mut read, 0).unwrap();
    cluster.sh("printf new | pactfs write --offset 0 /f");
    assert_eq!(fs::read(there.path("f")).unwrap(), b"new");
    open.read_exact_at(&mut read, 0).unwrap();
    assert_eq!(read, *b"old");
}

#[test]
fn appends_from_two_mounts_all_land() {
    let Some(cluster) = cluster(&[]) else { return };
    let _mounted = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    cluster.sh("for m in here there; do for n in $(seq 50); do echo $m $n >> $m/log; done & done; wait");
    assert_eq!(cluster.sh("sort -u here/log | wc -l; wc -l < there/log"), "100\n100\n");
}

#[test]
fn a_file_that_another_mount_keeps_replacing_is_always_read_whole() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    let replace = |round: u8| {
        fs::write(here.path("next"), vec![round; 1000 * usize::from(round)]).unwrap();
        fs::rename(here.path("next"), here.path("f")).unwrap();
    };
    replace(1);
    let (mut first, done) = (File::open(there.path("f")).unwrap(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                let read = fs::read(there.path("f")).unwrap();
                assert!(read == vec![read[0]; 1000 * usize::from(read[0])], "{} bytes of {}", read.len(), read[0]);
            }
        });
        (2..200).for_each(replace);
        done.store(true, Ordering::Relaxed);
    });
    let mut read = Vec::new();
    first.read_to_end(&mut read).unwrap();
    assert_eq!(read, [1; 1000]);
}

#[test]
fn writes_to_a_file_that_another_has_replaced_fail_and_spare_the_new_one() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let mut file = File::create(mounted.path("f")).unwrap();
    cluster.sh("echo theirs | pactfs put - /next; pactfs mv /next /f");
    file.write_all(b"mine").unwrap();
    for _ in 0..2 {
        assert_eq!(file.sync_all().unwrap_err().kind(), ErrorKind::StaleNetworkFileHandle);
    }
    assert_eq!(cluster.cat("/f"), b"theirs\n");
}

#[test]
fn a_file_that_another_mount_saves_from_removal_keeps_what_is_written_to_it() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    for round in 0..200 {
        let (doomed, saved) = (format!("doomed{round}"), format!("saved{round}"));
        let _open = File::create(here.path(&doomed)).unwrap();
        fs::write(here.path("next"), "").unwrap();
        let is_saved = std::thread::scope(|scope| {
            scope.spawn(|| match round % 2 {
                0 => fs::remove_file(here.path(&doomed)).unwrap(),
                _ => fs::rename(here.path("next"), here.path(&doomed)).unwrap(),
            });
            std::thread::sleep(Duration::from_micros(round * 10));
            fs::hard_link(there.path(&doomed), there.path(&saved)).is_ok()
        });
        if is_saved {
            let mut file = File::create(here.path(&saved)).unwrap();
            file.write_all(b"confirmed").and_then(|()| file.sync_all()).unwrap();
            assert_eq!(fs::read(there.path(&saved)).unwrap(), b"confirmed", "round {round}");
        }
    }
}

/// The descriptor once went on with a private copy, because the removal took its stale count of links for the truth.
#[test]
fn a_descriptor_never_confirms_writes_that_a_file_saved_from_removal_lacks() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    for round in 0..300 {
        let (doomed, saved) = (format!("doomed{round}"), format!("saved{round}"));
        let mut open = File::create(here.path(&doomed)).unwrap();
        let is_saved = std::thread::scope(|scope| {
            scope.spawn(|| fs::remove_file(here.path(&doomed)).unwrap());
            std::thread::sleep(Duration::from_micros(round * 5));
            fs::hard_link(there.path(&doomed), there.path(&saved)).is_ok()
        });
        // Only once a mount has seen the new name can it write there.
        let is_in_reach = !is_saved || (round % 2 == 0 && here.path(&saved).exists());
        match open.write_all(b"confirmed").and_then(|()| open.sync_all()) {
            Ok(()) if is_saved => assert_eq!(fs::read(there.path(&saved)).unwrap(), b"confirmed", "round {round}"),
            Ok(()) => {}
            Err(error) => assert!(!is_in_reach, "round {round}: {error}"),
        }
    }
}

/// Calls `check` over and over, on several threads, until `work` is done.
pub fn check_during(work: impl FnOnce() + Send, check: impl Fn() + Sync) {
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| {
                while !done.load(Ordering::Relaxed) {
                    check();
                }
            });
        }
        let worked = scope.spawn(work).join();
        done.store(true, Ordering::Relaxed);
        worked.unwrap();
    });
}

/// The kernel once kept the older of two stats that were in flight together.
#[test]
fn no_stat_lacks_a_commit_that_came_before_it() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    let (mut file, committed) = (File::create(here.path("f")).unwrap(), AtomicU64::new(0));
    let grow = || {
        for size in 1..=400 {
            file.write_all(b"x").and_then(|()| file.sync_all()).unwrap();
            committed.store(size, Ordering::SeqCst);
        }
    };
    check_during(grow, || {
        let least = committed.load(Ordering::SeqCst);
        let size = match rand::random() {
            true => fs::metadata(there.path("f")).unwrap().len(),
            false => File::open(there.path("f")).unwrap().seek(SeekFrom::End(0)).unwrap(),
        };
        assert!(size >= least, "{size} bytes, after a commit of {least}");
    });
}

#[test]
fn writes_that_are_yet_to_commit_do_not_hide_anothers_size() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let theirs = "printf theirs | pactfs write --append /log";
    // Started first, since a child that closed our descriptor would commit its writes.
    cluster.sh(&format!("(until test -e go; do sleep 0.01; done; {theirs}; touch done) > /dev/null 2>&1 &"));
    let mut file = File::options().create(true).append(true).open(mounted.path("log")).unwrap();
    file.write_all(b"mine").unwrap();
    fs::write(cluster.scratch().join("go"), "").unwrap();
    eventually("the other has appended", || cluster.scratch().join("done").exists());
    assert!(matches!(fs::metadata(mounted.path("log")).unwrap().len(), 6 | 10));
    let read = fs::read(mounted.path("log")).unwrap();
    assert!(read == b"theirsmine" || read == b"minetheirs", "{read:?}");
}

/// The kernel tries an open only twice, and both tries could find their file gone.
#[test]
fn a_file_can_be_opened_however_often_it_is_replaced() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    let content = |round: usize| vec![round as u8; 1 + round % 256];
    (0..300).for_each(|round| fs::write(here.path(&round.to_string()), content(round)).unwrap());
    let replace = |round: usize| fs::rename(here.path(&round.to_string()), here.path("f")).unwrap();
    replace(0);
    check_during(
        || (1..300).for_each(replace),
        || {
            let mut file = File::options().read(true).write(rand::random()).open(there.path("f")).unwrap();
            let (size, mut read) = (file.metadata().unwrap().len(), Vec::new());
            file.read_to_end(&mut read).unwrap();
            assert_eq!((size, &read), (read.len() as u64, &content(read[0].into())));
        },
    );
}

/// The kernel refused to move its own entry for the folder while it held the lock for the rename.
#[test]
fn a_folder_that_another_has_moved_can_be_moved_again_and_keeps_its_number() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.sh("mkdir -p mount/a/d/inner mount/b mount/c; echo kept > mount/a/d/inner/f");
    let open = File::open(mounted.path("a/d/inner")).unwrap();
    let number = open.metadata().unwrap().ino();
    cluster.sh("pactfs mv /a/d /b/d");
    fs::rename(mounted.path("b/d"), mounted.path("c/d")).unwrap();
    fs::rename(mounted.path("c/d/inner"), mounted.path("a/inner")).unwrap();
    assert_eq!(fs::metadata(mounted.path("a/inner")).unwrap().ino(), number);
    assert_eq!(fs::read(mounted.path("a/inner/f")).unwrap(), b"kept\n");
    let by_descriptor = fs::read(format!("/proc/self/fd/{}/f", open.as_raw_fd()));
    assert_eq!(by_descriptor.unwrap_err().kind(), ErrorKind::StaleNetworkFileHandle);
}

#[test]
fn a_mount_has_its_users_rights_and_no_more() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.add_user("ann", "lab");
    cluster.sh("echo x | pactfs put - /secret; pactfs chmod 600 /secret; echo x | pactfs put - /public");
    cluster.sh("pactfs chmod 755 /");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--cluster", "ann.toml"]);
    for refused in ["cat mount/secret", ": >> mount/public", "touch mount/new", "rm -f mount/public"] {
        cluster.try_sh(refused).failed(1, "Permission denied");
    }
    cluster.try_sh("chmod 666 mount/public").failed(1, "not permitted");
    cluster.sh("test -r mount/public -a ! -w mount/public -a ! -r mount/secret");
}

#[test]
fn a_link_that_a_stranger_planted_in_a_shared_folder_is_not_followed() {
    let Some(cluster) = cluster(&[]) else { return };
    ["ann", "bob"].into_iter().for_each(|user| _ = cluster.add_user(user, "lab"));
    cluster.sh("echo x | pactfs put - /f; for user in ann bob; do pactfs --cluster $user.toml ln -s f /$user; done");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--cluster", "ann.toml"]);
    assert_eq!(cluster.sh("cat mount/ann"), "x\n");
    cluster.try_sh("cat mount/bob").failed(1, "Permission denied");
}

#[test]
fn it_ends_when_unmounted_and_commits_open_files_when_stopped() {
    let Some(cluster) = cluster(&[]) else { return };
    let mut mounted = Mounted::new(&cluster, "mount");
    cluster.sh("fusermount3 -u mount");
    assert!(mounted.process.wait().unwrap().success());

    let mounted = Mounted::new(&cluster, "mount");
    let mut file = File::create(mounted.path("f")).unwrap();
    file.write_all(b"still open").unwrap();
    drop(mounted);
    assert!(!has_mounts_here(cluster.scratch()));
    assert_eq!(cluster.cat("/f"), b"still open");
}

#[test]
fn a_bad_folder_or_an_unreachable_cluster_says_what_to_do() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.try_sh("pactfs mount missing").failed(1, "mkdir");
    cluster.try_sh("pactfs mount cluster").failed(1, "name an empty folder");
    cluster.down().unwrap();
    cluster.try_sh("mkdir mount; pactfs mount --timeout 200ms mount").failed(1, "pactfs status");
    assert!(!has_mounts_here(cluster.scratch()));
}

/// Through the page cache, a reader got the zeros that pad the last page whenever another's `stat` raised the size.
#[test]
fn a_file_that_another_mount_extends_never_reads_as_zeros() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    let (mut file, growing) = (File::create(here.path("growing")).unwrap(), there.path("growing"));
    std::thread::scope(|scope| {
        let writer =
            scope.spawn(move || (0..300).for_each(|_| file.write_all(b"xxxxxxxx").and(file.sync_all()).unwrap()));
        let growing = &growing;
        scope.spawn(move || (0..3000).for_each(|_| _ = fs::metadata(growing)));
        while !writer.is_finished() {
            assert!(fs::read(growing).unwrap().iter().all(|&byte| byte == b'x'));
        }
    });
}

/// sendfile(2) reads through the page cache even where read(2) does not.
#[test]
fn a_growing_file_is_copied_with_neither_zeros_nor_a_commit_missing() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    for (name, writer) in [("theirs", &there), ("ours", &here)] {
        let (mut file, committed) = (File::create(writer.path(name)).unwrap(), AtomicU64::new(0));
        let grow = || {
            for _ in 0..200 {
                file.write_all(&[b'x'; 100]).and_then(|()| file.sync_all()).unwrap();
                committed.fetch_add(100, Ordering::SeqCst);
            }
        };
        check_during(grow, || {
            let least = committed.load(Ordering::SeqCst);
            let (original, mut copy) = (File::open(here.path(name)).unwrap(), tempfile::tempfile().unwrap());
            while rustix::fs::sendfile(&copy, &original, None, 1 << 20).unwrap() > 0 {}
            let mut read = Vec::new();
            copy.rewind().and_then(|()| copy.read_to_end(&mut read)).unwrap();
            assert!(read.iter().all(|&byte| byte == b'x'), "zeros in {name}");
            assert!(read.len() as u64 >= least, "{} bytes of {name}, after a commit of {least}", read.len());
        });
    }
}

/// Has `file` grow, while `path` is asked about and its end is copied, by way of the page cache.
fn check_end_is_never_zeros(path: &Path, mut file: File, grow: impl Fn(&File) + Send, ask: impl Fn(&File) + Sync) {
    file.write_all(&[b'x'; 100]).and_then(|()| file.sync_all()).unwrap();
    let (open, size) = (File::open(path).unwrap(), &AtomicU64::new(100));
    let grow = move || {
        for _ in 0..200 {
            file.write_all(b"xxxxxxx").unwrap();
            grow(&file);
            size.fetch_add(7, Ordering::SeqCst);
        }
    };
    let copy_end = || {
        let ((mut output, input), mut read) = (std::io::pipe().unwrap(), Vec::new());
        rustix::fs::sendfile(input, &open, Some(&mut (size.load(Ordering::SeqCst) / 2)), 4096).unwrap();
        output.read_to_end(&mut read).unwrap();
        assert!(read.iter().all(|&byte| byte == b'x'), "zeros in {}", path.display());
    };
    check_during(|| check_during(grow, || ask(&open)), copy_end);
}

/// The answer to a chmod holds a size too, which the kernel took before it had dropped its padded page.
#[test]
fn changing_the_mode_of_a_growing_file_shows_no_zeros() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    let (file, commit) = (File::create(there.path("f")).unwrap(), |file: &File| file.sync_all().unwrap());
    let chmod = |open: &File| open.set_permissions(Permissions::from_mode(0o644)).unwrap();
    check_end_is_never_zeros(&here.path("f"), file, commit, chmod);
}

/// A stat that overtook a write's answer had the kernel zero what lay beyond its size, by then the next write's bytes.
#[test]
fn a_stat_that_races_with_writes_shows_no_zeros() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let file = File::create(mounted.path("f")).unwrap();
    check_end_is_never_zeros(&mounted.path("f"), file, |_| {}, |open| _ = open.metadata().unwrap());
}

#[test]
fn a_write_past_a_quota_fails_with_edquot_and_removing_still_works() {
    let Some(cluster) = cluster(&[]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.sh("mkdir mount/small; : > mount/small/f; pactfs quota set --folder /small --bytes 1");
    cluster.try_sh("LC_ALL=C dd if=/dev/zero of=mount/small/f count=1").failed(1, "Disk quota exceeded");
    cluster.sh("echo kept > mount/old; pactfs quota set --user admin --bytes 1");
    cluster.try_sh("LC_ALL=C dd if=/dev/zero of=mount/new count=1").failed(1, "Disk quota exceeded");
    cluster.sh("pactfs quota set --user admin --files 1");
    cluster.try_sh("LC_ALL=C mkdir mount/folder").failed(1, "Disk quota exceeded");
    cluster.sh("exec 3< mount/old; rm mount/old");
}

/// The reads are direct, so that they come one at a time, and of pending writes, so that they need not wait for a datanode.
#[test]
fn a_lone_readers_pieces_are_answered_by_the_thread_that_receives_them() {
    let program = "
        import glob
        PIECE = 128 << 10
        def read_and_written(path):
            return [int(line.split()[1]) for line in open(path)][:2]
        f, buffer = os.open('here/new', os.O_CREAT | os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, PIECE)
        for _ in range(100):
            data = os.urandom(PIECE)
            os.pwrite(f, data, 0)
            assert os.preadv(f, [buffer], 0) == PIECE and buffer[:] == data
        threads = [attempt(read_and_written, path) for path in glob.glob(f'/proc/{HERE}/task/*/io')]
        _, written_by_receiver = max(counts for counts in threads if isinstance(counts, list))
        print(written_by_receiver // PIECE)";
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert!(said.trim().parse::<u32>().unwrap() >= 50, "it answered {said} of 100");
}
