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
