//! `flock` and `fcntl` locks, across mounts.

use super::{Mounted, cluster, python};

fn said_by(program: &str) -> Option<String> {
    let cluster = cluster(&["python3"])?;
    let mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/f", b"0");
    let coordinator = cluster.node(cluster.json("status")["coordinator"].as_str().unwrap()).unwrap();
    Some(cluster.sh(&format!("{} {} {}", python(&cluster, program), mounted[0].process.id(), coordinator.pid.unwrap())))
}

#[test]
fn a_flock_excludes_other_mounts_and_other_versions_and_outlasts_its_coordinator() {
    let program = r#"
        def tried(folder, how):
            with open(f"{folder}/f") as file:
                return attempt(fcntl.flock, file, how | fcntl.LOCK_NB) or "got"
        holder = open("here/f")
        for held in fcntl.LOCK_SH, fcntl.LOCK_EX:
            fcntl.flock(holder, held)
            open("there/f", "w").write("a new version")
            print(*[tried(folder, how) for folder in ("here", "there") for how in (fcntl.LOCK_SH, fcntl.LOCK_EX)])
        os.kill(int(sys.argv[2]), 9)
        print(tried("there", fcntl.LOCK_SH))
        holder.close()
        print(tried("here", fcntl.LOCK_EX), fcntl.flock(open("there/f"), fcntl.LOCK_EX))"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "got EAGAIN got EAGAIN\nEAGAIN EAGAIN EAGAIN EAGAIN\nEAGAIN\ngot None\n");
}

#[test]
fn fcntl_locks_go_by_range_and_end_with_any_close_or_with_their_open_file() {
    let program = r#"
        import struct
        here, there = (os.open(f"{folder}/f", os.O_RDWR) for folder in ("here", "there"))
        def free():
            def is_free(start):
                asked = struct.pack("hhqqi", fcntl.F_WRLCK, 0, start, 1, 0)
                return struct.unpack("hhqqi", fcntl.fcntl(there, fcntl.F_GETLK, asked))[0] == fcntl.F_UNLCK
            return "".join(".x"[not is_free(start)] for start in range(8))
        fcntl.lockf(here, fcntl.LOCK_EX, 5, 1)
        fcntl.lockf(here, fcntl.LOCK_UN, 1, 3)
        print(free(), attempt(fcntl.lockf, there, fcntl.LOCK_SH | fcntl.LOCK_NB, 2, 3), fcntl.lockf(there, fcntl.LOCK_EX, 1, 3))
        fcntl.flock(there, fcntl.LOCK_EX | fcntl.LOCK_NB)
        open("here/f").close()
        print(free())
        fcntl.fcntl(here, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 6, 0, 0))
        open("here/f").close()
        print(free())
        os.close(here)
        fcntl.lockf(there, fcntl.LOCK_EX)"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, ".xx.xx.. EAGAIN None\n........\n......xx\n");
}

/// Each keeps the file open, so only the lock makes it commit its write and see the others'.
#[test]
fn whoever_gets_a_lock_sees_what_its_last_holder_wrote() {
    let program = r#"
        for lock in fcntl.flock, fcntl.lockf:
            for folder in ["here", "there"] * 2:
                if not os.fork():
                    file = os.open(f"{folder}/f", os.O_RDWR)
                    for _ in range(30):
                        lock(file, fcntl.LOCK_EX)
                        os.pwrite(file, b"%d" % (int(os.pread(file, 9, 0)) + 1), 0)
                        lock(file, fcntl.LOCK_UN)
                    os._exit(0)
            assert not any([os.wait()[1] for _ in range(4)])
            print(open("here/f").read())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "120\n240\n");
}

#[test]
fn sqlite_on_two_mounts_loses_no_row() {
    let program = r#"
        import sqlite3
        with sqlite3.connect("here/db") as setup:
            setup.execute("create table rows (writer, count)")
        setup.close()
        for writer, folder in enumerate(["here", "there"] * 2):
            if not os.fork():
                db = sqlite3.connect(f"{folder}/db", timeout=200)
                for count in range(25):
                    with db:
                        db.execute("insert into rows values (?, ?)", (writer, count))
                os._exit(0)
        assert not any([os.wait()[1] for _ in range(4)])
        db = sqlite3.connect("there/db")
        print(*db.execute("select count(*) from rows").fetchone(), *db.execute("pragma integrity_check").fetchone())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "100 ok\n");
}

/// As Python's `filelock` does.
#[test]
fn those_who_keep_opening_a_lock_file_to_try_it_do_not_hinder_its_holder() {
    let program = r#"
        holder = os.open("here/lock", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
        fcntl.flock(holder, fcntl.LOCK_EX)
        for _ in range(5):
            with open("there/lock", "w+") as file:
                assert attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
        os.write(holder, b"mine")
        os.close(holder)
        print(open("there/lock").read())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "mine\n");
}

#[test]
fn a_wait_for_a_lock_can_be_interrupted_and_ends_when_the_holders_mount_dies() {
    let program = r#"
        import signal
        holder, waiter = open("here/f"), open("there/f")
        fcntl.flock(holder, fcntl.LOCK_EX)
        signal.signal(signal.SIGALRM, lambda *_: os.close(-1))
        signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
        print(attempt(fcntl.flock, waiter, fcntl.LOCK_EX), signal.setitimer(signal.ITIMER_REAL, 0) and "")
        os.kill(int(sys.argv[1]), 9)
        print(fcntl.flock(waiter, fcntl.LOCK_EX), flush=True)
        os._exit(0)"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "EBADF \nNone\n");
}

/// HDF5 overwrites a file that it saw empty before it had the lock.
#[test]
fn a_first_try_at_a_flock_is_refused_if_the_size_has_changed_since_the_open() {
    let program = r#"
        for name, before, after in ("new", "", "theirs"), ("grown", "old", "older"), ("same", "old", "new"):
            open(f"here/{name}", "w").write(before)
            file = os.open(f"here/{name}", os.O_RDWR)
            open(f"there/{name}", "w").write(after)
            first = attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            first and fcntl.flock(open(f"there/{name}"), fcntl.LOCK_EX)
            fcntl.flock(file, fcntl.LOCK_EX | (0 if first else fcntl.LOCK_NB))
            print(first, os.fstat(file).st_size, os.read(file, 9).decode())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "EAGAIN 6 theirs\nEAGAIN 5 older\nNone 3 new\n");
}

/// SQLite commits by removing its journal, which by then was the next holder's.
#[test]
fn a_program_that_has_lost_its_lock_can_change_no_name_until_it_has_unlocked() {
    let program = r#"
        import concurrent.futures, signal
        stranger = subprocess.Popen("exec 3<&0; (read _ <&3; mkdir here/by-another) &", shell=True, stdin=-1, stdout=-1)
        stranger.wait()
        fcntl.lockf(lock := os.open("here/f", os.O_RDWR), fcntl.LOCK_EX)
        open("here/journal", "w").write("mine")
        os.kill(int(sys.argv[1]), signal.SIGSTOP)
        try:
            fcntl.lockf(theirs := os.open("there/f", os.O_RDONLY), fcntl.LOCK_SH)
            open("there/journal", "w").write("theirs")
        finally:
            os.kill(int(sys.argv[1]), signal.SIGCONT)
        calls = [os.unlink, "here/journal"], [os.rename, "here/journal", "here/g"], [open, "here/journal", "w"], [open, "here/new", "w"]
        print(*concurrent.futures.ThreadPoolExecutor(1).map(lambda call: attempt(*call), calls), open("here/journal").read())
        assert subprocess.run(["mkdir", "here/by-a-child"]).returncode
        stranger.communicate(b"\n")
        fcntl.lockf(lock, fcntl.LOCK_UN)
        os.unlink("here/journal")
        print(*os.listdir("there"))"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "EIO EIO EIO EIO theirs\nby-another f\n");
}

#[test]
fn an_unlock_fails_if_its_writes_were_lost_even_when_another_has_noticed_first() {
    let program = r#"
        import signal
        fcntl.flock(writer := os.open("here/f", os.O_RDWR), fcntl.LOCK_EX)
        other = os.open("here/f", os.O_RDONLY)
        os.write(writer, b"1")
        os.kill(int(sys.argv[1]), signal.SIGSTOP)
        try:
            fcntl.flock(open("there/f"), fcntl.LOCK_EX)
        finally:
            os.kill(int(sys.argv[1]), signal.SIGCONT)
        attempt(fcntl.lockf, other, fcntl.LOCK_SH | fcntl.LOCK_NB)
        print(attempt(fcntl.flock, writer, fcntl.LOCK_UN), open("there/f").read())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "EIO 0\n");
}

#[test]
fn a_reader_that_has_lost_its_lock_keeps_its_version_until_the_file_is_locked_again() {
    let program = r#"
        import signal
        readers = {}
        for name, lock in ("f", fcntl.flock), ("g", fcntl.lockf):
            open(f"there/{name}", "w").write("old")
            lock(reader := os.open(f"here/{name}", os.O_RDONLY), fcntl.LOCK_SH)
            os.read(reader, 3)
            readers[reader] = lock
        other = os.open("here/f", os.O_RDONLY)
        os.kill(int(sys.argv[1]), signal.SIGSTOP)
        try:
            for name, lock in zip("fg", readers.values()):
                with open(f"there/{name}", "r+") as theirs:
                    lock(theirs, fcntl.LOCK_EX)
                    theirs.write("new")
        finally:
            os.kill(int(sys.argv[1]), signal.SIGCONT)
        print(*[attempt(fcntl.flock, other, fcntl.LOCK_SH | fcntl.LOCK_NB) for _ in range(2)])
        print(attempt(open, "here/g"), open("here/g").read())
        for reader, lock in readers.items():
            print(os.pread(reader, 3, 0), lock(reader, fcntl.LOCK_SH), os.pread(reader, 3, 0))"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "ENOLCK None\nENOLCK new\nb'new' None b'new'\nb'old' None b'new'\n");
}

#[test]
fn a_lock_does_not_wait_for_a_reader_of_the_same_version_and_brings_it_along() {
    let program = r#"
        open("there/f", "wb").write(b"A" * 2**20)
        reader, locker = os.open("here/f", os.O_RDONLY), os.open("here/f", os.O_RDONLY)
        os.read(reader, 2**19)
        open("there/f", "wb").write(b"B" * 2**20)
        print(os.pread(reader, 1, 0), fcntl.flock(locker, fcntl.LOCK_SH | fcntl.LOCK_NB))
        print(*[bytes(set(os.pread(it, 2**20, 0))) for it in (locker, reader)])"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "b'A' None\nb'B' b'B'\n");
}

#[test]
fn a_reader_sees_the_growth_that_anothers_lock_brings() {
    let program = r#"
        for name, before, mode in ("empty", "", "w"), ("log", "old,", "a"):
            open(f"there/{name}", "w").write(before)
            reader, locker = open(f"here/{name}"), open(f"here/{name}", "r+")
            open(f"there/{name}", mode).write("new")
            fcntl.flock(locker, fcntl.LOCK_EX)
            print(reader.read(), locker.read())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "new new\nold,new old,new\n");
}

/// While one connection has a shared lock, the others of its process ask for none.
#[test]
fn an_fcntl_lock_brings_every_sqlite_connection_of_its_process_up_to_date() {
    let program = r#"
        import sqlite3
        theirs = sqlite3.connect("there/db", isolation_level=None, timeout=200)
        theirs.execute("create table rows (count)")
        ours = []
        for count in range(3):
            ours += [sqlite3.connect("here/db", timeout=200) for _ in range(2)]
            theirs.execute("insert into rows values (?)", (count,))
        unfinished = ours[0].execute("select * from rows")
        print(*[db.execute("select count(*) from rows").fetchone()[0] for db in ours])"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "3 3 3 3 3 3\n");
}

#[test]
fn two_descriptors_that_opened_different_versions_write_under_their_locks() {
    let program = r#"
        older = os.open("here/f", os.O_RDWR)
        open("there/f", "w").write("....")
        newer = os.open("here/f", os.O_RDWR)
        fcntl.lockf(newer, fcntl.LOCK_EX, 1, 0), fcntl.lockf(older, fcntl.LOCK_EX, 1, 1)
        print(os.pwrite(newer, b"N", 0), attempt(os.pwrite, older, b"O", 1))
        fcntl.lockf(older, fcntl.LOCK_EX, 1, 1)
        os.pwrite(older, b"O", 1), os.close(older), os.close(newer)
        print(open("there/f").read())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "1 1\nNO..\n");
}

/// Nothing shows when a waiter has taken its place, so each is given a second for that.
#[test]
fn mounts_get_a_lock_in_the_order_in_which_they_asked() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = ["0", "1", "2", "3", "4", "5"].map(|name| Mounted::new(&cluster, name));
    cluster.put("/f", b"");
    let program = r#"
        def take(mount):
            fcntl.flock(files[mount], fcntl.LOCK_EX)
            order.append(mount)
            fcntl.flock(files[mount], fcntl.LOCK_UN)
        files, orders = [open(f"{mount}/f") for mount in range(6)], []
        # A machine that stalls for a second may swap two. By chance, one round in 120 is in order.
        while [1, 2, 3, 4, 5] not in orders and len(orders) < 4:
            orders.append(order := [])
            fcntl.flock(files[0], fcntl.LOCK_EX)
            waiters = [threading.Thread(target=take, args=[mount]) for mount in range(1, 6)]
            [(it.start(), time.sleep(1)) for it in waiters]
            fcntl.flock(files[0], fcntl.LOCK_UN), [it.join() for it in waiters]
        print(*order)"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "1 2 3 4 5\n");
}

/// The calls are SQLite's: a writer has its reserved byte, and another connection is refused that and starts again.
#[test]
fn sqlites_retry_waits_for_the_lock_that_it_was_refused_but_not_behind_an_idle_holder() {
    let program = r#"
        PENDING, RESERVED = 1 << 30, (1 << 30) + 1
        def lock(file, how, byte):
            return attempt(fcntl.lockf, file, how | fcntl.LOCK_NB, 1, byte)
        holder, other = os.open("here/f", os.O_RDWR), os.open("there/f", os.O_RDWR)
        lock(holder, fcntl.LOCK_EX, RESERVED)
        def retry_seconds():
            began = time.monotonic()
            assert lock(other, fcntl.LOCK_EX, RESERVED) == "EAGAIN" and lock(other, fcntl.LOCK_SH, PENDING) is None
            fcntl.lockf(other, fcntl.LOCK_UN, 1, PENDING)
            return time.monotonic() - began
        print(retry_seconds() >= 2)
        fcntl.lockf(holder, fcntl.LOCK_UN, 1, RESERVED)
        print(lock(other, fcntl.LOCK_EX, RESERVED))"#;
    let Some(said) = super::said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True\nNone\n");
}
