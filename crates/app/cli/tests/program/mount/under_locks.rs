//! A lock protects all that is done under it: by children too, and to other files.

use super::said_on_two_mounts;

#[test]
fn sqlite_does_not_overwrite_a_transactions_row() {
    let program = r#"
        import sqlite3
        db = sqlite3.connect("here/db", isolation_level=None)
        db.executescript("create table rows (who); begin; select * from rows")
        insert = "import sqlite3; sqlite3.connect('db', isolation_level=None).execute('insert into rows values (1)')"
        subprocess.run(["pactfs", "run", "--mount", "--", "sh", "-c", 'cd $PACTFS_MOUNT; python3 -c "$0"', insert], check=True)
        try:
            db.execute("insert into rows values (2)"), db.execute("commit")
        except sqlite3.OperationalError:
            db.rollback()
        db.execute("insert into rows values (3)")
        print(*db.execute("select * from rows"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "(1,) (3,)\n");
}

#[test]
fn no_lock_changes_what_an_earlier_one_guards() {
    let program = r#"
        first, second = os.open("here/f", os.O_RDWR), os.open("here/f", os.O_RDWR)
        fcntl.flock(first, fcntl.LOCK_SH)
        sh("printf 1 | pactfs write --offset 0 /f")
        print(attempt(fcntl.flock, second, fcntl.LOCK_SH | fcntl.LOCK_NB), attempt(fcntl.flock, first, fcntl.LOCK_EX | fcntl.LOCK_NB))
        print(os.pread(first, 1, 0), fcntl.flock(first, fcntl.LOCK_UN), fcntl.flock(second, fcntl.LOCK_SH), os.pread(second, 1, 0))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "EAGAIN ESTALE\nb'0' None None b'1'\n");
}

#[test]
fn a_lock_on_a_record_guards_only_that() {
    let program = r#"
        open("here/f", "w").write("abc")
        fcntl.lockf(file := os.open("here/f", os.O_RDWR), fcntl.LOCK_SH, 1, 0)
        for changed, locked in (1, 1), (0, 2):
            sh(f"printf X | pactfs write --offset {changed} /f")
            print(attempt(fcntl.lockf, file, fcntl.LOCK_EX, 1, locked), os.pread(file, 3, 0))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "None b'aXc'\nESTALE b'aXc'\n");
}

#[test]
fn a_childs_lock_covers_the_readers_that_it_has_inherited_and_no_others() {
    let program = r#"
        inherited = os.open("here/f", os.O_RDONLY)
        open("there/f", "w").write("1")
        other = os.open("here/f", os.O_RDONLY)
        open("there/f", "w").write("2")
        child = f"import fcntl, os; fcntl.lockf(file := open('here/f', 'r+'), fcntl.LOCK_EX); print(os.pread({inherited}, 1, 0))"
        subprocess.run([sys.executable, "-c", child], pass_fds=[inherited], check=True)
        print(os.pread(other, 1, 0))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'2'\nb'1'\n");
}

#[test]
fn one_mount_at_a_time_uses_a_database_in_wal_mode() {
    let program = r#"
        import sqlite3
        ours, theirs = (sqlite3.connect(f"{folder}/db", isolation_level=None) for folder in ("here", "there"))
        ours.executescript("pragma journal_mode = wal; create table rows (n); insert into rows values (1)")
        try:
            theirs.execute("insert into rows values (2)")
        except sqlite3.OperationalError:
            print("refused")
        ours.execute("insert into rows values (3)")
        ours.close()
        theirs.execute("insert into rows values (4)")
        theirs.close()
        print(*sqlite3.connect("here/db").execute("select * from rows"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "refused\n(1,) (3,) (4,)\n");
}

#[test]
fn all_who_share_a_lock_that_was_lost_are_fenced() {
    let program = r#"
        work = "exec 3>> log$0 5> log${0^}; echo; read _; echo 1 > f && echo wrote; chmod 600 f && echo changed; echo late | cat >&3 && echo appended; echo late >&5 && echo overwrote"
        ways = ['flock a bash -c "$0" a', 'exec 9> b; flock 9; bash -c "$0" b', 'exec 9> c 4<&0; flock 9; bash -c "$0" c <&4 &']
        users = [subprocess.Popen(["bash", "-c", way, work], cwd="here", stdin=-1, stdout=-1) for way in ways]
        [user.stdout.readline() for user in users]
        os.kill(HERE, signal.SIGSTOP)
        try:
            sh("for lock in a b c; do flock there/$lock true; done")
        finally:
            os.kill(HERE, signal.SIGCONT)
        print(*[user.communicate(b"\n")[0] for user in users], sh("cat there/f there/log?"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'' b'' b'' 0\n");
}

#[test]
fn an_unlock_commits_what_was_written_to_other_files() {
    let program = r#"
        log, pages = open("here/log", "ab", 0), mmap.mmap(os.open("here/f", os.O_RDWR), 1)
        lock = os.open("here/lock", os.O_RDONLY | os.O_CREAT)
        for how, text in (fcntl.LOCK_EX, b"1"), (fcntl.LOCK_SH, b"2"):
            fcntl.flock(lock, how)
            log.write(text)
            pages[:] = text
            fcntl.flock(lock, fcntl.LOCK_UN)
            print(open("there/log").read(), open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "1 1\n12 2\n");
}

#[test]
fn a_lock_shows_that_its_file_has_been_removed() {
    let program = r#"
        links = set()
        for _ in range(30):
            with open("here/lock", "w+") as waiter:
                os.unlink("there/lock")
                fcntl.flock(waiter, fcntl.LOCK_EX)
                links.add(os.fstat(waiter.fileno()).st_nlink)
        print(*links)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0\n");
}

#[test]
fn a_lock_ends_the_trust_in_what_was_missing_or_empty() {
    let program = r#"
        open("there/emptied", "w").close()
        [(os.path.exists("here/new"), os.stat("here/emptied")) for _ in range(3)]
        sh("printf hot | tee there/new there/emptied")
        fcntl.flock(open("here/f"), fcntl.LOCK_SH)
        print(attempt(os.path.getsize, "here/new"), os.path.getsize("here/emptied"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "3 3\n");
}

#[test]
fn a_lock_that_only_marks_a_file_as_in_use_hinders_no_other() {
    let program = r#"
        for name, mark in ("byte", lambda it: fcntl.lockf(it, fcntl.LOCK_SH, 1, 99)), ("flock", lambda it: fcntl.flock(it, fcntl.LOCK_SH)):
            open(f"here/{name}", "w").write("0")
            mark(file := os.open(f"here/{name}", os.O_RDWR))
            open(f"there/{name}", "r+").write("1")
            print(attempt(fcntl.lockf, file, fcntl.LOCK_EX, 1, 0), os.read(file, 1))
        fcntl.flock(log := open("here/f", "a+b", 0), fcntl.LOCK_SH)
        open("there/f", "a").write("1")
        log.write(b"2")
        print(attempt(fcntl.flock, log, fcntl.LOCK_EX), attempt(os.pread, log.fileno(), 9, 0))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "None b'1'\nNone b'1'\nNone b'012'\n");
}

#[test]
fn a_log_that_has_been_removed_fails_no_commit_of_sqlites() {
    let program = r#"
        import sqlite3
        db, log = sqlite3.connect("here/db", isolation_level=None), open("here/log", "ab", 0)
        os.unlink("there/log")
        db.execute("begin"), db.execute("create table rows as select 1")
        log.write(b"made")
        db.execute("commit")
        print(*sqlite3.connect("there/db").execute("select * from rows"), attempt(log.close))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "(1,) ESTALE\n");
}

#[test]
fn an_early_wal_connection_joins_the_others_and_one_that_has_lost_its_locks_is_refused() {
    let program = r#"
        import sqlite3
        def tried(db):
            try: return db.execute("select count(*) from rows").fetchall()
            except sqlite3.OperationalError: return "refused"
        connect = "import sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.executescript(sys.argv[2]); print(flush=True); sys.stdin.read(); db.close()"
        def connected(folder, statements):
            (child := subprocess.Popen([sys.executable, "-c", connect, f"{folder}/db", statements], stdin=-1, stdout=-1)).stdout.readline()
            return child
        early = sqlite3.connect("here/db")
        connected("there", "pragma journal_mode = wal; create table rows (n)").communicate()
        other = connected("here", "insert into rows values (1)")
        print(tried(early), early.close(), tried(late := sqlite3.connect("here/db")))
        other.communicate()
        waiter = subprocess.Popen(["sh", "-c", 'read _; flock there/f "$@"', "sh", sys.executable, "-c", connect, "there/db", "delete from rows"], stdin=-1, stdout=-1)
        fcntl.flock(held := open("here/f"), fcntl.LOCK_SH)
        os.kill(HERE, signal.SIGSTOP)
        try:
            waiter.communicate(b"\n")
        finally:
            os.kill(HERE, signal.SIGCONT)
        print(waiter.returncode, tried(late), tried(late))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "[(1,)] None [(1,)]\n0 refused refused\n");
}

#[test]
fn an_exclusive_flock_guards_its_file_beside_fcntl_locks() {
    let program = r#"
        fcntl.flock(file := os.open("here/f", os.O_RDWR), fcntl.LOCK_EX)
        sh("printf 5 | pactfs write --offset 0 /f")
        print(attempt(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB), attempt(os.write, file, b"1"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "EAGAIN ESTALE\n");
}

#[test]
fn a_wal_database_can_be_made_again_beside_its_old_connection() {
    let program = r#"
        import sqlite3
        connections = []
        for _ in range(2):
            sh("rm -f here/db*")
            connections.append(db := sqlite3.connect("here/db"))
            db.executescript("pragma journal_mode = wal; create table rows as select 1")
            print(*db.execute("select * from rows"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "(1,)\n(1,)\n");
}

#[test]
fn the_unlock_of_one_byte_fails_if_another_files_writes_are_lost() {
    let program = r#"
        sh("pactfs quota set --user admin --bytes 1MiB")
        fcntl.lockf(lock := os.open("here/f", os.O_RDWR), fcntl.LOCK_EX, 1)
        past_quota(os.write, os.open("here/data", os.O_WRONLY | os.O_CREAT), bytes(2 << 20))
        print(attempt(fcntl.lockf, lock, fcntl.LOCK_UN, 1))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "EDQUOT\n");
}

#[test]
fn only_sqlites_own_locks_are_spared_another_files_loss() {
    let program = r#"
        import sqlite3
        def overfill(name):
            past_quota(os.write, os.open(f"here/{name}", os.O_WRONLY | os.O_CREAT), bytes(2 << 20))
        sh("pactfs quota set --user admin --bytes 1MiB")
        db = sqlite3.connect("here/db", isolation_level=None)
        db.executescript("pragma journal_mode = wal; create table rows (n); begin; insert into rows values (1)")
        overfill("log")
        db.execute("commit"), db.execute("insert into rows values (2)")
        print(*db.execute("select * from rows"), db.close())
        fcntl.lockf(lock := os.open("here/f", os.O_RDWR), fcntl.LOCK_EX, 4096, 1 << 30)
        overfill("data")
        print(attempt(fcntl.lockf, lock, fcntl.LOCK_UN))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "(1,) (2,) None\nEDQUOT\n");
}

#[test]
fn an_unlock_succeeds_though_another_client_has_removed_a_log_that_was_written_under_it() {
    let program = r#"
        fcntl.flock(lock := open("here/lock", "w"), fcntl.LOCK_EX)
        os.write(os.open("here/f", os.O_WRONLY | os.O_APPEND), b"1")
        os.unlink("there/f")
        print(attempt(fcntl.flock, lock, fcntl.LOCK_UN))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "None\n");
}

#[test]
fn two_programs_that_convert_a_shared_flock_and_read_again_both_write() {
    let program = r#"
        def count(path, both):
            fcntl.flock(file := os.open(path, os.O_RDWR), fcntl.LOCK_SH)
            both.wait()
            fcntl.flock(file, fcntl.LOCK_EX)
            attempt(os.pwrite, file, b"%d" % (int(os.pread(file, 9, 0)) + 1), 0)
            fcntl.flock(file, fcntl.LOCK_UN), os.close(file)
        for second in "here", "there":
            sh(f"printf 0 > here/{second}")
            both = threading.Barrier(2)
            threads = [threading.Thread(target=count, args=(f"{top}/{second}", both)) for top in ("here", second)]
            [it.start() for it in threads], [it.join() for it in threads]
            print(sh(f"pactfs cat /{second}"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "2\n2\n");
}

#[test]
fn a_program_writes_over_its_own_bytes_that_committed_while_its_conversion_waited() {
    let program = r#"
        sh("printf 000 > here/f")
        script = "import fcntl; fcntl.lockf(f := open('here/f'), fcntl.LOCK_SH, 1); print(flush=True)\nwhile open('there/f').read() == '000': pass"
        reader = subprocess.Popen([sys.executable, "-c", script], stdout=-1)
        reader.stdout.readline()
        fcntl.lockf(file := os.open("here/f", os.O_RDWR), fcntl.LOCK_SH, 1)
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 2), os.pwrite(file, b"1", 2)
        fcntl.lockf(file, fcntl.LOCK_EX, 1)
        print(attempt(os.pwrite, file, b"2", 2), os.close(file), reader.wait(), sh("pactfs cat /f"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "1 None 0 002\n");
}

#[test]
fn a_converted_lock_shows_what_was_written_beneath_it_and_lets_that_be_overwritten() {
    let program = r#"
        fcntl.flock(spool := open("here/f", "a+b", 0), fcntl.LOCK_SH)
        sh("printf 2 >> there/f")
        fcntl.flock(spool, fcntl.LOCK_EX)
        print(os.pread(spool.fileno(), 9, 0), spool.truncate(0), spool.close(), repr(open("there/f").read()))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'02' 0 None ''\n");
}

#[test]
fn a_lock_files_holder_reads_what_the_last_has_appended_to_a_ledger() {
    let program = r#"
        for name, modes in ("one", ["a+b"]), ("two", ["ab", "rb"]):
            open(f"here/{name}", "w").write("0")
            sides = [(open(f"{top}/f"), [open(f"{top}/{name}", mode, 0) for mode in modes]) for top in ("here", "there")]
            for lock, ledger in sides * 4:
                fcntl.flock(lock, fcntl.LOCK_EX)
                ledger[0].write(b"%d" % (int(os.pread(ledger[-1].fileno(), 99, 0)[-1:]) + 1))
                fcntl.flock(lock, fcntl.LOCK_UN)
            print(sh(f"pactfs cat /{name}"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "012345678\n".repeat(2));
}

#[test]
fn a_lock_does_not_fail_for_the_appends_to_another_file() {
    let program = r#"
        sh("mkdir here/q; echo x > here/q/log; pactfs quota set --folder /q --bytes 1KiB")
        log = open("here/q/log", "a+b", 0)
        sh("echo y >> there/q/log")
        log.write(b"z" * 2000)
        fcntl.flock(open("here/f"), fcntl.LOCK_SH)
        print("locked")"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "locked\n");
}

/// In the last two cases it is a checkpoint that meets the quota: at the close, or before the log begins again.
#[test]
fn a_wal_database_keeps_the_rows_that_it_has_confirmed_though_a_quota_refuses_its_writes() {
    let program = r#"
        import sqlite3
        for case, (sync, rows, pages) in enumerate([("normal", 20, 1000), ("off", 20, 1000), ("off", 7, 1000), ("off", 20, 50)]):
            sh(f"mkdir here/{case}; pactfs quota set --folder /{case} --bytes 1MiB")
            db, confirmed = sqlite3.connect(f"here/{case}/db", isolation_level=None), []
            db.executescript(f"pragma journal_mode = wal; pragma synchronous = {sync}; pragma wal_autocheckpoint = {pages}; create table t (n, b)")
            try:
                for n in range(rows):
                    db.execute("insert into t values (?, randomblob(100000))", [n]), confirmed.append((n,))
            except sqlite3.Error:
                pass
            db.close()
            sh(f"pactfs quota set --folder /{case} --bytes none")
            print(len(confirmed) > 4, sqlite3.connect(f"there/{case}/db").execute("select n from t").fetchall() == confirmed)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True True\n".repeat(4));
}

/// The change of mode commits the first pages, as five seconds would.
#[test]
fn a_load_that_syncs_nothing_and_meets_a_quota_can_be_rolled_back() {
    let program = r#"
        import sqlite3
        for mode in "delete", "truncate", "persist":
            sh(f"mkdir here/{mode}; pactfs quota set --folder /{mode} --bytes 8MiB")
            db = sqlite3.connect(f"here/{mode}/db", isolation_level=None)
            load = lambda kind, rows: db.executemany("insert into t values (randomblob(8), ?, randomblob(500))", [[kind]] * rows)
            db.executescript("create table t (k primary key, kind, b) without rowid; begin")
            load("old", 2000)
            db.executescript(f"pragma synchronous = off; pragma journal_mode = {mode}; begin")
            load("new", 6000), os.chmod(f"here/{mode}/db", 0o640), db.execute("pragma cache_size = -64000")
            try:
                load("new", 9000), db.execute("commit")
            except sqlite3.Error:
                db.close()
            sh(f"pactfs quota set --folder /{mode} --bytes none")
            print(*sqlite3.connect(f"here/{mode}/db").execute("select kind, count(*) from t group by 1"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "('old', 2000)\n".repeat(3));
}

#[test]
fn a_wal_database_confirms_no_row_whose_last_frame_is_refused_after_the_kernel_has_cut_it() {
    let program = r#"
        import sqlite3
        for cut, room in ("page", 4119), ("header", 0):
            sh(f"mkdir here/{cut}; pactfs quota set --folder /{cut} --bytes 1GiB")
            db = sqlite3.connect(f"here/{cut}/db", isolation_level=None)
            db.executescript("pragma journal_mode = wal; pragma synchronous = normal; create table t (n); insert into t values (0)")
            while cut == "header" and os.path.getsize(f"here/{cut}/db-wal") % 4096 <= 4072:
                db.execute("insert into t values (0)")
            sh(f"sync here/{cut}/*")
            used = sum(it.stat().st_size for it in os.scandir(f"here/{cut}"))
            sh(f"pactfs quota set --folder /{cut} --bytes {used + room}")
            try:
                db.execute("insert into t values (1)")
            except sqlite3.Error:
                print("refused", end=" ")
            db.close()
            sh(f"pactfs quota set --folder /{cut} --bytes none")
            print(*sqlite3.connect(f"there/{cut}/db").execute("select sum(n) from t").fetchone())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "refused 0\n".repeat(2));
}

#[test]
fn an_unlock_fails_if_a_file_that_was_written_under_it_has_been_replaced() {
    let program = r#"
        sh("mkdir here/d; touch here/d/f")
        for flags, path, first in (os.O_APPEND, "f", ""), (0, "f", ""), (os.O_APPEND, "d/f", "mv d e; cd e;"):
            fcntl.flock(lock := open("here/lock", "w"), fcntl.LOCK_EX)
            ledger = os.open(f"here/{path}", os.O_WRONLY | flags)
            sh(f"cd there; {first} printf 5 > new; mv new f")
            print(attempt(lambda: (os.write(ledger, b"1"), fcntl.flock(lock, fcntl.LOCK_UN))))
            attempt(os.close, ledger), lock.close()"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "ESTALE\n".repeat(3));
}

/// On a slow machine the remark may commit first, and the other's append is then read.
#[test]
fn a_lock_files_holder_does_not_miss_appends_beside_an_uncommitted_one() {
    let program = r##"
        ledger = open("here/f", "a+b", 0)
        ledger.write(b"#")
        with open("there/f", "ab") as other:
            other.write(b"1")
        fcntl.flock(lock := open("here/lock", "w"), fcntl.LOCK_EX)
        print(attempt(os.pread, ledger.fileno(), 9, 0) in ("ESTALE", b"0#1"), ledger.close(), *sorted(open("there/f").read()))"##;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True None # 0 1\n");
}

#[test]
fn a_wal_database_takes_new_connections_beside_an_old_one_after_a_refused_commit() {
    let program = r#"
        import sqlite3
        def fails(statement):
            program = "import sqlite3, sys; sqlite3.connect('here/q/db').executescript(sys.argv[1])"
            return subprocess.run([sys.executable, "-c", program, statement], stderr=-1).returncode != 0
        sh("mkdir here/q; pactfs quota set --folder /q --bytes 1MiB")
        idle = sqlite3.connect("here/q/db")
        idle.executescript("pragma journal_mode = wal; create table t (b)")
        print(fails("insert into t values (randomblob(2000000))"))
        sh("pactfs quota set --folder /q --bytes none")
        print(fails("insert into t values (1)"), *idle.execute("select * from t"), idle.close())
        print(*sqlite3.connect("there/q/db").execute("select * from t"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True\nFalse (1,) None\n(1,)\n");
}
