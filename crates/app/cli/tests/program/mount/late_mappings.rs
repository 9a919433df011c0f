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
fn one_of_a_changed_file_shows_the_newest_version_and_takes_stores_however_it_is_made() {
    let program = r#"
        import ctypes
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        def mapped(file, rights):
            "Python's own asks for the size first."
            return ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(4), rights, mmap.MAP_SHARED, file, ctypes.c_long(0)))
        def after_a_read(file):
            assert os.read(file, 1) == b"2"
            ctypes.memmove(mapped(file, 3).value + 3, b"1", 1)
        def made_writable(file):
            assert ctypes.string_at(start := mapped(file, 1), 1) == b"2"
            libc.mprotect(start, ctypes.c_size_t(4), 3), ctypes.memmove(start.value + 3, b"1", 1)
        def at_its_new_size(file):
            os.read(file, 1)
            mmap.mmap(file, 0)[3:] = b"1" + b"." * 9000
        def after_giving_way(use, more):
            file = os.open("here/f", os.O_RDWR)
            open("there/f", "r+b", 0).write(b"2..." + b"." * more)
            use(file)
        for use, more in (after_a_read, 0), (made_writable, 0), (at_its_new_size, 9000):
            sh("printf .... | pactfs put - /f")
            status = ended(after_giving_way, use, more)
            print(status, open("here/f").read(4), flush=True)"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "0 2..1\n".repeat(3));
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
fn a_process_that_maps_under_locks_reads_the_newest_version_by_a_new_descriptor() {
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
    assert_eq!(said, "b'1'\n");
}
