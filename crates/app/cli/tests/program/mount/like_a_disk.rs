//! Until another client changes a file, a mount is a local disk. After that, a descriptor that cannot be one gets an error.

use super::{Mounted, cluster, python, said_on_two_mounts};

fn comparison(sequences: u32, mounts: &str) -> String {
    let (script, seed) = ("../../../verify/mount-model/like_a_disk.py", std::env::var("PACTFS_SEED"));
    format!(
        "python3 -B {}/{script} {} {sequences} {mounts}",
        env!("CARGO_MANIFEST_DIR"),
        seed.as_deref().unwrap_or("1")
    )
}

#[test]
fn random_calls_on_one_mount_are_answered_as_by_a_disk() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "here");
    assert_eq!(cluster.sh(&comparison(25, "here")), "alike\n");
}

#[test]
fn so_they_are_in_a_transaction() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    assert_eq!(cluster.sh(&format!("pactfs run --mount -- sh -c '{}'", comparison(25, "$PACTFS_MOUNT"))), "alike\n");
}

#[test]
fn writable_descriptors_on_two_mounts_come_to_show_a_disks_bytes_unasked() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    assert_eq!(cluster.sh(&comparison(3, "here there")), "alike\n");
}

#[test]
fn a_reader_that_opens_beside_a_writers_open_or_close_shares_its_pages() {
    let program = r#"
        import concurrent.futures
        pool, missed = concurrent.futures.ThreadPoolExecutor(1), 0
        def open_later(name, delay):
            return time.sleep(delay) or os.open(name, os.O_RDONLY)
        for n in range(60):
            with open(f"there/{n}", "wb") as file:
                file.write(b"old")
            opening = pool.submit(open_later, f"here/{n}", n % 10 / 2000)
            writer = os.open(f"here/{n}", os.O_WRONLY | os.O_APPEND * (n % 2))
            os.write(writer, b"new"), n % 4 == 1 and os.close(writer)
            missed += os.pread(reader := opening.result(), 3, n % 2 * 3) != b"new"
            if n % 4 != 1:
                os.write(writer, b"!"), os.ftruncate(writer, 1), os.close(writer)
                missed += os.pread(reader, 2, 0) != b"no"[n % 2 : n % 2 + 1]
        print(missed)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0\n");
}

#[test]
fn any_descriptors_fsync_commits_an_append() {
    let program = r#"
        late = os.open("here/f", os.O_RDONLY)
        sh("printf 1 >> there/f")
        log, reader = os.open("here/f", os.O_WRONLY | os.O_APPEND), os.open("here/f", os.O_RDONLY)
        for syncer in reader, late:
            os.write(log, b"2"), os.fsync(syncer)
            print(open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "012\n0122\n");
}

#[test]
fn a_write_at_an_old_end_is_refused_whatever_has_moved_the_file_on() {
    let program = r#"
        steps = [lambda: os.pread(mine, 1, 0), lambda: os.pwrite(mine, b"H", 0), lambda: sh("printf more >> here/f")]
        for between in steps:
            sh("printf head > here/f")
            end = os.lseek(mine := os.open("here/f", os.O_RDWR), 0, os.SEEK_END)
            sh("printf theirs >> there/f"), between()
            print(attempt(os.write, mine, b"mine"), end=" ")
            attempt(os.pwritev, mine, [b"last"], 0, os.RWF_APPEND), os.fsync(mine)
            print("theirs" in sh("pactfs cat /f"), end=" ")
            os.fstat(mine), print(os.pwrite(mine, b"T", end)), os.close(mine)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "ESTALE True 1\n".repeat(3));
}

#[test]
fn a_mapping_that_shows_a_new_versions_bytes_has_its_size() {
    let program = r#"
        import ctypes
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        pages = libc.mmap(None, ctypes.c_size_t(1 << 20), 3, 1, mine := os.open("here/f", os.O_RDWR), ctypes.c_long(0))
        for n in range(1, 30):
            with open("there/f", "r+b", 0) as file:
                os.pwrite(file.fileno(), b"." * 100, n * 4096), os.pwrite(file.fileno(), bytes([n]), 0)
            assert ctypes.string_at(pages, 1)[0] == n
            ctypes.memmove(pages + n * 4096 + 50, b"X", 1), os.fsync(mine)
        print(open("there/f", "rb").read().count(b"X"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "29\n");
}

#[test]
fn a_descriptor_whose_user_may_no_longer_take_the_lease_sees_every_change() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.add_user("ann", "lab");
    cluster.put("/f", b"0.");
    cluster.sh("pactfs chmod 666 /f");
    let _mounted = Mounted::with_flags(&cluster, "here", &["--cluster", "ann.toml"]);
    let program = r#"
        hers, deadline = os.open("here/f", os.O_RDWR), time.monotonic() + 60
        subprocess.run("pactfs chmod 644 /f", shell=True, check=True)
        for byte in b"1", b"2", b"3":
            subprocess.run("pactfs write --offset 0 /f", shell=True, check=True, input=byte)
            while os.pread(hers, 1, 0) != byte and time.monotonic() < deadline:
                time.sleep(0.01)
        print(os.pread(hers, 1, 0), os.pwrite(hers, b"!", 1)), os.close(hers)"#;
    assert_eq!((cluster.sh(&python(&cluster, program)), cluster.cat("/f")), ("b'3' 1\n".into(), b"3!".into()));
}

#[test]
fn a_mount_that_has_lost_its_lease_undoes_no_change_that_its_old_pages_hid() {
    let program = r#"
        # A child that began later would close the descriptor, and so wait for the paused mount.
        helper = subprocess.Popen("pactfs --timeout 120s write --offset 0 /f".split(), stdin=-1)
        mine = os.open("here/f", os.O_RDWR)
        os.pread(mine, 1, 0), os.kill(HERE, signal.SIGSTOP)
        try:
            helper.communicate(b"5")
        finally:
            os.kill(HERE, signal.SIGCONT)
        deadline = time.monotonic() + 60
        while os.pread(mine, 1, 0) != b"5" and time.monotonic() < deadline:
            time.sleep(0.01)
        os.pwrite(mine, b"%d" % (int(os.pread(mine, 1, 0)) + 1), 0), os.close(mine)
        print(open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "6\n");
}

#[test]
fn a_transactions_stat_counts_its_own_appends_after_a_commands() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.put("/log", b"1");
    let program = r#"
        os.chdir(os.environ["PACTFS_MOUNT"])
        log = os.open("log", os.O_WRONLY | os.O_APPEND)
        subprocess.run("printf 2 | pactfs write --append /log", shell=True, check=True)
        os.write(log, b"3"), print(os.path.getsize("log"))
        with open("log", "w") as afresh:
            afresh.write("4")
        os.write(log, b"5")"#;
    assert_eq!(cluster.sh(&format!("pactfs run --mount -- {}; pactfs cat /log", python(&cluster, program))), "3\n45");
}

/// There are more than the runtime's pool has threads.
#[test]
fn one_commit_can_recall_the_leases_of_many_files_that_have_pages() {
    let program = r#"
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
        sh("mkdir local; cd local; for n in $(seq 1200); do printf old > $n; done; pactfs put -r . /many")
        files = [os.open(f"here/many/{n + 1}", os.O_RDWR) for n in range(1200)]
        assert {os.pread(it, 3, 0) for it in files} == {b"old"}
        sh("pactfs --timeout 200s run --mount -- sh -c 'for it in $PACTFS_MOUNT/many/*; do printf new 1<> $it; done'")
        print({os.pread(it, 3, 0) for it in files[::50]})"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "{b'new'}\n");
}

/// The line takes longer than the timeout, and no turn does.
#[test]
fn an_open_waits_for_a_lease_for_as_long_as_that_changes_hands() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.put("/f", &[b'.'; 24]);
    let _mounted =
        Vec::from_iter((0..24).map(|n| Mounted::with_flags(&cluster, &format!("m{n}"), &["--timeout", "20s"])));
    let program = r#"
        import concurrent.futures
        def write(n):
            file, end = os.open(f"m{n}/f", os.O_WRONLY), time.monotonic() + 1.1
            while time.monotonic() < end:
                os.pwrite(file, b"x", n), time.sleep(0.02)
            os.close(file)
        list(concurrent.futures.ThreadPoolExecutor(24).map(write, range(24)))"#;
    cluster.sh(&python(&cluster, program));
    assert_eq!(cluster.cat("/f"), [b'x'; 24]);
}

#[test]
fn the_write_that_passes_a_quota_fails() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.add_user("ann", "lab");
    cluster.sh("pactfs mkdir /tight; pactfs chmod 777 /tight; pactfs quota set --folder /tight --bytes 10");
    cluster.sh("pactfs quota set --user ann --bytes 100");
    let _mounted = Mounted::with_flags(&cluster, "here", &["--cluster", "ann.toml"]);
    let program = r#"
        def write(name, flags, size):
            file = os.open(name, os.O_WRONLY | os.O_CREAT | flags)
            return attempt(os.write, file, b"x" * size), attempt(os.close, file)
        print(write("here/a", 0, 60), write("here/b", os.O_APPEND, 60)[0], write("here/tight/c", 0, 11)[0])
        print(os.truncate("here/a", 0), write("here/d", 0, 100))"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "(60, None) EDQUOT EDQUOT\nNone (100, None)\n");
}

#[test]
fn a_stat_by_path_shows_one_commit() {
    let program = r#"
        for name, mode, size in ("a", 0o644, 1), ("b", 0o444, 50):
            sh(f"truncate -s {size} {name}; chmod {mode:o} {name}")
        sh("pactfs put a /g")
        puts, seen = subprocess.Popen("for n in $(seq 30); do pactfs put b /g; pactfs put a /g; done", shell=True), set()
        while puts.poll() is None:
            seen.add(((found := os.stat("here/g")).st_mode & 0o777, found.st_size))
        print(puts.returncode, seen - {(0o644, 1), (0o444, 50)})"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0 set()\n");
}

#[test]
fn a_reader_does_not_read_on_in_another_clients_rewrite_to_which_a_writer_has_moved() {
    let program = r#"
        put = lambda byte: subprocess.run(["pactfs", "put", "-", "/f"], input=byte * (2 << 20), check=True)
        put(b"A")
        reader, writer = os.open("here/f", os.O_RDONLY), os.open("here/f", os.O_RDWR)
        print(os.read(reader, 1)), put(b"B")
        print(os.read(writer, 1), attempt(os.pread, reader, 1, 1 << 20), open("here/f").read(1))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'A'\nb'B' ESTALE B\n");
}

#[test]
fn a_file_that_was_open_before_the_cluster_got_new_secrets_can_be_opened_again() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.put("/f", &vec![b'x'; 5 << 20]);
    let _mounted = Mounted::new(&cluster, "here");
    let program = r#"
        old = os.open("here/f", os.O_RDONLY)
        down, up = (f"pactfs cluster {verb} --dir cluster" for verb in ("down", "up"))
        subprocess.run(f"{down}; pactfs node rewrite --dir cluster --new-secrets; {up}", shell=True, check=True, stdout=2)
        print(len(open("here/f").read()), attempt(os.pread, old, 1, 3 << 20) in (b"x", "ESTALE"))
        with open("here/f", "a") as file:
            file.write("!")
        print(os.path.getsize("here/f"))"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "5242880 True\n5242881\n");
}

#[test]
fn a_reader_of_the_newest_version_sees_its_mounts_rewrites_though_an_older_writer_is_open() {
    let program = r#"
        older = os.open("here/f", os.O_WRONLY | os.O_APPEND)
        sh("printf theirs > there/f")
        reader = os.open("here/f", os.O_RDONLY)
        os.read(reader, 9), sh("printf ours > here/f")
        print(os.pread(reader, 2, 0))
        os.pwrite(os.open("here/f", os.O_WRONLY), b"O", 0)
        print(os.pread(reader, 9, 0))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'ou'\nb'Ours'\n");
}

#[test]
fn a_new_appender_gets_the_newest_version_beside_a_reader_and_a_locker_of_an_older_one() {
    let program = r#"
        reader, locker = os.open("here/f", os.O_RDONLY), os.open("here/f", os.O_WRONLY)
        fcntl.flock(locker, fcntl.LOCK_EX), fcntl.flock(locker, fcntl.LOCK_UN)
        sh("printf theirs > there/f")
        os.write(os.open("here/f", os.O_WRONLY | os.O_APPEND), b"!")
        print(os.path.getsize("here/f"), attempt(os.pread, reader, 9, 0) in (b"0", "ESTALE"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "7 True\n");
}
