//! Paths, folders and files that are in use on an everyday mount while their names change.

use std::fs;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use super::everyday::check_during;
use super::{Mounted, cluster, python, said_on_two_mounts};
use crate::support::peak_memory_mib;

fn read_all(file: &File) -> Vec<u8> {
    let mut read = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut read, 0).map(|()| read).unwrap()
}

#[test]
fn a_path_that_exists_in_every_commit_is_always_found() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.sh("for top in live new; do printf $top | pactfs put - /$top/deep/f; done");
    let swap = "pactfs mv /live /old && pactfs mv /new /live && pactfs mv /old /new";
    let swap_often = || _ = cluster.sh(&format!("for n in $(seq 40); do pactfs run -- sh -c '{swap}'; done"));
    check_during(swap_often, || {
        assert!(matches!(&*fs::read_to_string(mounted.path("live/deep/f")).unwrap(), "live" | "new"));
        assert!(matches!(fs::metadata(mounted.path("new/deep/f")).unwrap().len(), 3 | 4));
    });
}

#[test]
fn so_is_a_deep_one_whose_folders_are_swapped_or_replaced_back_to_back() {
    let program = r#"
        import concurrent.futures, json
        sh("for top in live new; do pactfs put - /$top/a/b/c/d/e/f < /dev/null; done")
        move = lambda old, new: {"op": "rename", "from": old, "to": new}
        def change(*ops):
            lines = [json.dumps({**op, "txn": "t"}) for op in ({"op": "begin"}, *ops, {"op": "commit"})]
            return subprocess.run(["pactfs", "batch"], input="\n".join(lines).encode(), capture_output=True).returncode == 0
        swap = lambda: change(move("/live", "/old"), move("/new", "/live"), move("/old", "/new"))
        replace = lambda: sh("pactfs run -- sh -ec 'pactfs rm -r /live; pactfs cp -r /new /live'") is not None
        calls = [(os.stat, "e"), (os.stat, "e/f"), *[(lambda it: os.close(os.open(it, os.O_RDONLY)), end) for end in ("e", "e/f")]]
        for work, threads in (swap, 4), (replace, 1):
            with concurrent.futures.ThreadPoolExecutor(threads) as pool:
                changes = [pool.submit(work) for _ in range(40 * threads)]
                while not changes[-1].done():
                    [call(f"here/live/a/b/c/d/{end}") for call, end in calls]
            print(any(it.result() for it in changes))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True\nTrue\n");
}

/// That room is for the writes to removed files, and may lie on the mount itself.
#[test]
fn files_that_are_only_read_take_no_room_on_the_mounts_own_disk() {
    let program = r#"
        import glob
        def nameless():
            return {it for it in glob.glob(f"/proc/{HERE}/fd/*") if attempt(os.readlink, it).endswith("(deleted)")}
        before, sizes = nameless(), {"small": 3, "removed": 5 << 20}
        [open(f"there/{name}", "wb").write(os.urandom(size)) for name, size in sizes.items()]
        files = [open(f"here/{name}", "rb") for name in sizes]
        os.unlink("here/removed")
        for _ in range(20):
            sh("echo >> there/small; pactfs stat /small")
        print([len(file.read()) >= size for file, size in zip(files, sizes.values())], len(nameless() - before))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "[True, True] 0\n");
}

#[test]
fn a_listing_of_several_pages_shows_one_commit() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    // The kernel's largest request takes fewer names than a page has, if they are long.
    cluster.sh("mkdir many; cd many; seq -f m%0250g 4200 | xargs touch z; pactfs put -r . /many");
    let mut listing = fs::read_dir(mounted.path("many")).unwrap().map(|entry| entry.unwrap().file_name());
    listing.next().unwrap();
    cluster.sh("pactfs mv /many/z /many/a");
    assert_eq!(listing.filter(|name| name.len() == 1).count(), 1);
}

#[test]
fn an_open_file_outlives_the_removal_of_another_of_its_links() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"one,");
    let mut file = File::options().read(true).append(true).open(mounted.path("f")).unwrap();
    cluster.sh("mkdir mount/backup; ln mount/f mount/backup/f; pactfs rm -r /backup");
    cluster.sh("printf two, | pactfs write --append /f");
    file.lock().unwrap();
    assert_eq!(read_all(&file), b"one,two,");
    file.write_all(b"three").and_then(|()| file.sync_all()).unwrap();
    assert_eq!(cluster.cat("/f"), b"one,two,three");
}

#[test]
fn an_open_file_keeps_its_name_however_many_other_links_come_and_go() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"one,");
    let mut file = File::options().append(true).open(mounted.path("f")).unwrap();
    cluster
        .sh("cd mount; mv f g; mkdir backup; for n in $(seq 20); do ln g backup/$n; done; cat backup/*; rm -r backup");
    file.write_all(b"two").and_then(|()| file.sync_all()).unwrap();
    assert_eq!(cluster.cat("/g"), b"one,two");
}

#[test]
fn a_reader_reads_on_if_its_own_mount_writes_and_another_then_renames() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/log", b"one,");
    let reader = File::open(mounted.path("log")).unwrap();
    cluster.sh("printf two >> mount/log; pactfs mv /log /log.1");
    assert_eq!(read_all(&reader), b"one,two");
}

#[test]
fn a_file_that_its_own_mount_keeps_replacing_can_always_be_read() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let replace = |_| fs::write(mounted.path("next"), "ok").and(fs::rename(mounted.path("next"), mounted.path("f")));
    replace(0).unwrap();
    check_during(
        || (0..100).try_for_each(replace).unwrap(),
        || assert_eq!(fs::read(mounted.path("f")).unwrap(), b"ok"),
    );
}

#[test]
fn reading_one_file_for_long_takes_bounded_memory() {
    check_memory_of_reads(":");
}

#[test]
fn so_does_reading_one_that_has_lost_its_name() {
    check_memory_of_reads("pactfs rm -r /$(pactfs ls /)");
}

fn check_memory_of_reads(after_opening: &str) {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    // Each read was remembered, with its path. Those of a hole need no datanode.
    let path = vec!["d".repeat(250); 15].join("/") + "/f";
    cluster.put(&format!("/{path}"), b"");
    cluster.sh(&format!("pactfs truncate --size 1000000000000 /{path}"));
    let file = File::open(mounted.path(&path)).unwrap();
    cluster.sh(after_opening);
    let peak_mib_after = |reads: u64| {
        (0..reads).for_each(|nth| file.read_exact_at(&mut [0], nth << 24).unwrap());
        peak_memory_mib(mounted.process.id()).unwrap()
    };
    let (early, late) = (peak_mib_after(2000), peak_mib_after(12_000));
    assert!(late < early + 25, "{early} MiB, and then {late}");
}

#[test]
fn a_removed_file_takes_more_writes_than_a_transaction_could() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        def use(path):
            file = os.open(path, os.O_RDWR | os.O_CREAT)
            os.unlink(path)
            os.pwrite(file, b"early" * 9000, 0)
            for count in range(110_000):
                os.pwrite(file, b"%06d" % count, count * 7 % 1000 * 20)
            os.ftruncate(file, 30_000)
            os.pwrite(file, b"late", 50_000)
            with mmap.mmap(file, 50_004) as pages:
                pages[29_998:30_004] = b"stored"
            os.fsync(file)
            return os.fstat(file).st_size, os.pread(file, 1 << 20, 0), os.pread(file, 9, 60_000)
        assert use("mount/f") == use("local")"#;
    cluster.sh(&python(&cluster, program));
}

/// Its transaction is rebuilt without the reads.
#[test]
fn a_removed_file_keeps_its_writes_through_a_failover() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"....");
    let file = File::options().read(true).write(true).open(mounted.path("f")).unwrap();
    fs::remove_file(mounted.path("f")).unwrap();
    for (offset, expected) in [(0, b"X..."), (2, b"X.X.")] {
        file.write_all_at(b"X", offset).unwrap();
        assert_eq!(read_all(&file), expected);
    }
    cluster.kill(cluster.json("status")["coordinator"].as_str().unwrap()).unwrap();
    file.write_all_at(b"Y", 3).unwrap();
    assert_eq!(read_all(&file), b"X.XY");
}

#[test]
fn one_who_truncated_a_file_in_opening_it_reads_on_after_another_renames_it() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"old");
    let file = File::options().read(true).write(true).truncate(true).open(mounted.path("f")).unwrap();
    cluster.sh("pactfs mv /f /g");
    assert_eq!(file.read_at(&mut [0; 9], 0).unwrap(), 0);
}

#[test]
fn a_refusal_comes_from_the_call_and_with_the_number_that_posix_names() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.add_user("ann", "lab");
    cluster.sh("echo x | pactfs put - /closed/f; pactfs chmod 711 /closed");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--cluster", "ann.toml"]);
    let program = r#"
        os.chdir(os.environ.get("PACTFS_MOUNT", "mount"))
        for call in lambda: os.utime("closed/f"), lambda: os.utime("closed/f", (1, 1)), lambda: os.open("closed", 0):
            try:
                call()
            except OSError as error:
                print(errno.errorcode[error.errno])
        print(open("closed/f").read(), end="")"#;
    for prefix in ["", "pactfs run --cluster ann.toml --mount --"] {
        assert_eq!(cluster.sh(&format!("{prefix} {}", python(&cluster, program))), "EACCES\nEPERM\nEACCES\nx\n");
    }
}

#[test]
fn a_writer_is_not_hindered_by_a_link_that_another_keeps_making_and_removing() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    let mut log = File::options().append(true).create(true).open(here.path("log")).unwrap();
    let write = || (0..200).for_each(|_| log.write_all(b"x").and_then(|()| log.sync_all()).unwrap());
    let one_at_a_time = std::sync::Mutex::new(());
    check_during(write, || {
        let _turn = one_at_a_time.lock();
        fs::hard_link(there.path("log"), there.path("backup")).unwrap();
        assert!(here.path("backup").exists());
        fs::remove_file(there.path("backup")).unwrap();
    });
    assert_eq!(cluster.cat("/log").len(), 200);
}

#[test]
fn rights_are_checked_only_when_a_file_is_opened() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.add_user("ann", "lab");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--cluster", "ann.toml"]);
    let program = r#"
        os.chdir(os.environ.get("PACTFS_MOUNT", "mount"))
        for case in "made", "file", "folder":
            os.mkdir(home := sys.argv[1] + case)
            file = os.open(f"{home}/f", os.O_RDWR | os.O_CREAT, 0 if case == "made" else 0o600)
            case == "made" or os.chmod(*((f"{home}/f", 0) if case == "file" else (home, 0o600)))
            os.write(file, b"mine")
            os.fsync(file)
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
            print(os.pread(file, 9, 0), attempt(open, f"{home}/f"))"#;
    for (name, prefix) in [("e", ""), ("t", "pactfs run --cluster ann.toml --mount --")] {
        assert_eq!(cluster.sh(&format!("{prefix} {} {name}", python(&cluster, program))), "b'mine' EACCES\n".repeat(3));
        assert_eq!(cluster.sh(&format!("pactfs cat /{name}{{made,file,folder}}/f")), "mine".repeat(3));
    }
    cluster.sh("printf old | pactfs put - /shared; pactfs chmod 666 /shared
        exec 3< mount/shared 4>> mount/shared; pactfs chmod 600 /shared; printf new >&4; test $(cat <&3) = oldnew");
    assert_eq!(cluster.cat("/shared"), b"oldnew");
}

#[test]
fn a_writer_whose_file_is_put_in_place_by_a_link_outlasts_many_other_links() {
    let Some(cluster) = cluster(&[]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.sh("exec 3> mount/draft; ln mount/draft mount/final; rm mount/draft
        for count in $(seq 10); do ln mount/final mount/$count; test -e mount/$count; pactfs rm /$count; done
        printf kept >&3");
    assert_eq!(cluster.cat("/final"), b"kept");
}

#[test]
fn a_removed_file_can_be_written_afresh_though_the_mounts_tmpdir_has_gone() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.sh("mkdir tmp; head -c 150M /dev/urandom > data");
    let _mounted =
        Mounted::by(&cluster, "m", cluster.command(["mount", "m"]).env("TMPDIR", cluster.scratch().join("tmp")));
    let rewrite = "dd if=data of=/dev/fd/3 bs=1M conv=fsync status=none; cmp data /dev/fd/3";
    cluster.sh(&format!("exec 3<> m/scratch; rm m/scratch; {rewrite}; rmdir tmp; {rewrite}"));
}

/// The kernel reads as much around each page fault as it reads ahead.
#[test]
fn a_lookup_in_a_mapped_table_brings_in_at_most_a_quarter_of_a_megabyte() {
    let program = r#"
        import ctypes
        sh("head -c 16M /dev/urandom | pactfs put - /table")
        table = mmap.mmap(os.open("here/table", os.O_RDONLY), 0, mmap.MAP_PRIVATE)
        table[8 << 20]
        pages, start = ctypes.create_string_buffer(len(table) // mmap.PAGESIZE), ctypes.c_char.from_buffer(table)
        assert ctypes.CDLL(None).mincore(ctypes.byref(start), ctypes.c_size_t(len(table)), pages) == 0
        print(0 < sum(page & 1 for page in pages.raw) * mmap.PAGESIZE <= 256 << 10)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True\n");
}
