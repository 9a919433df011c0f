//! Mappings that are made while their descriptor has no lease.

use super::said_on_two_mounts;

/// `ended` runs a function in a child, and gives its exit status.
const HELPERS: &str = r#"
        import resource
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        def ended(work, *arguments):
            if not (child := os.fork()):
                work(*arguments)
                os._exit(0)
            return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])"#;

#[test]
fn one_of_a_changed_file_gets_sigbus_though_it_follows_a_read_but_not_if_it_is_read_only() {
    let program = r#"
        def look(file):
            assert mmap.mmap(file, 1, prot=mmap.PROT_READ)[:] == b"0"
        def read_and_store(file):
            os.read(file, 1)
            mmap.mmap(file, os.fstat(file).st_size)[0] = 1
        def after_giving_way(use):
            file = os.open("here/f", os.O_RDWR)
            open("there/f", "r+b", 0).write(b"2")
            use(file)
        print(*[ended(after_giving_way, use) for use in (look, read_and_store)])"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "0 -7\n");
}

#[test]
fn one_whose_open_met_a_lock_can_be_looked_at_before_its_program_takes_its_turn() {
    let program = r#"
        def join(case):
            open(f"there/{case}", "w").write("H.")
            with open(f"there/{case}", "r+b", 0) as other:
                fcntl.flock(other, fcntl.LOCK_EX)
                other.write(b"H")
                files = [os.open(f"here/{case}", os.O_RDWR) for _ in range(1 + (case == "two"))]
                case == "reads" and os.pread(files[0], 1, 0)
                if case == "looks":
                    assert mmap.mmap(files[0], 0, access=mmap.ACCESS_READ)[:] == b"H."
                mappings = [mmap.mmap(file, 2) for file in files]
                other.write(b".2")
            assert all(pages[:1] == b"H" for pages in mappings)
            [pages.close() for pages in mappings[1:]], [os.close(file) for file in files[1:]]
            fcntl.flock(files[0], fcntl.LOCK_EX)
            mappings[0][1:] = b"1"
            fcntl.flock(files[0], fcntl.LOCK_UN)
        for case in "grows", "reads", "two", "looks":
            print(ended(join, case), sh(f"pactfs cat /{case}"), flush=True)"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "0 H12\n".repeat(4));
}

#[test]
fn a_look_does_not_wait_for_a_lock_holder_that_goes_on_writing() {
    let program = r#"
        fcntl.flock(other := os.open("there/f", os.O_RDWR), fcntl.LOCK_EX)
        os.pwrite(other, b"x", 1)
        look = "import mmap, os; print(mmap.mmap(os.open('here/f', os.O_RDWR), 1, access=mmap.ACCESS_READ)[:])"
        looker = subprocess.Popen([sys.executable, "-c", look])
        while looker.poll() is None:
            os.pwrite(other, b"y", 1), time.sleep(0.01)
        print(looker.returncode)"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "b'0'\n0\n");
}

/// As a second connection of SQLite's does, if the first maps the database.
#[test]
fn a_process_that_maps_under_locks_reads_by_a_new_descriptor_without_the_lease() {
    let program = r#"
        fcntl.flock(first := os.open("here/f", os.O_RDWR), fcntl.LOCK_SH)
        pages = mmap.mmap(first, 1, prot=mmap.PROT_READ)
        fcntl.flock(first, fcntl.LOCK_UN)
        with open("there/f", "r+b", 0) as other:
            fcntl.flock(other, fcntl.LOCK_EX)
            second = os.open("here/f", os.O_RDWR)
            other.write(b"1")
        print(attempt(os.read, second, 1))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'0'\n");
}

/// None of these programs can be told of anything: they close the file first, and then unmap it or just exit.
#[test]
fn stores_that_nobody_waits_for_are_merged_with_anothers_writes() {
    let program = r#"
        import ctypes as c
        libc = c.CDLL(None)
        libc.mmap.restype = c.c_void_p
        def store(case):
            path = f"here/{case}"
            if case == "locked":
                fcntl.flock(other := os.open(f"there/{case}", os.O_RDWR), fcntl.LOCK_EX)
                os.write(other, b"2")
                file = os.open(path, os.O_RDWR)
                os.close(other)
            else:
                file = os.open(path, os.O_RDWR | (os.O_APPEND if case == "appends" else 0))
                with open(f"there/{case}", "r+b") as other:
                    other.write(b"2..2" if case == "same" else b"2")
            case in ("reads", "exits", "same") and os.read(file, 1)
            at = c.c_void_p(libc.mmap(None, c.c_size_t(4), 1 if case == "protects" else 3, 1, file, c.c_long(0)))
            os.close(file)
            assert c.string_at(at, 4) == b"...." and libc.mprotect(at, c.c_size_t(4), 3) == 0
            c.memmove(at.value + 3, b"1", 1)
            case == "exits" or libc.munmap(at, c.c_size_t(4))
        for case in "reads", "exits", "protects", "locked", "appends", "same":
            sh(f"printf .... | pactfs put - /{case}")
            print(ended(store, case), open(f"here/{case}").read(), sh(f"pactfs cat /{case}"), flush=True)"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "0 2..1 2..1\n".repeat(5) + "0 2..2 2..2\n");
}

/// Each `close` commits. Only a page that both have changed may lack a store, so only that is reported.
#[test]
fn a_mapping_goes_on_being_merged_and_its_close_fails_once_a_page_is_in_doubt() {
    let program = r#"
        open("here/f", "wb").write(b"." * 8192)
        file = os.open("here/f", os.O_RDWR | os.O_APPEND)
        pages = mmap.mmap(file, 0)
        sh("printf 2 | pactfs write --offset 4096 /f")
        for place, byte in (0, b"a"), (0, b"b"), (4097, b"c"), (1, b"d"):
            pages[place : place + 1] = byte
            print(attempt(os.close, os.dup(file)), sh("pactfs cat /f").replace(".", ""))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "None a2\nNone b2\nESTALE b2c\nESTALE bd2c\n");
}

/// The other writes the very values that the bytes had. A refused `write` leaves its bytes in a page that is written back.
#[test]
fn a_merge_undoes_no_write_and_commits_none_that_was_refused() {
    let program = r#"
        for case, change in enumerate(["printf 2... > there/0", "printf . | pactfs write --offset 3 /1", "truncate -s 0 there/2; truncate -s 4 there/2", "printf 2 1<> there/3"]):
            sh("truncate -s 4 here/2" if case == 2 else f"printf .... > here/{case}")
            file = os.open(f"here/{case}", os.O_RDWR | os.O_APPEND)
            pages = mmap.mmap(file, 4)
            pages[0], sh(change)
            theirs = sh(f"pactfs cat /{case}")
            pages[3:] = b"1"
            if case == 3:
                fcntl.fcntl(file, fcntl.F_SETFL, 0)
                assert attempt(os.pwrite, file, b"R", 1) == "ESTALE"
            pages.close()
            print(attempt(os.close, file), sh(f"pactfs cat /{case}") == theirs)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "ESTALE True\n".repeat(4));
}

#[test]
fn a_merge_costs_a_newer_writer_of_its_mount_nothing() {
    let program = r#"
        sh("printf .... > here/f")
        older = os.open("here/f", os.O_RDWR | os.O_APPEND)
        pages = mmap.mmap(older, 0)
        sh("printf 1 | pactfs write --offset 0 /f")
        os.pwrite(newer := os.open("here/f", os.O_WRONLY), b"2", 1)
        pages[2:3] = b"3"
        attempt(os.close, os.dup(older))
        print(attempt(os.close, newer), open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&["--timeout", "120s"], program) else { return };
    assert_eq!(said, "None 123.\n");
}
