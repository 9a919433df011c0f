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
fn one_of_a_changed_file_gets_sigbus_though_it_is_read_only_or_follows_a_read() {
    let program = r#"
        def look(file):
            mmap.mmap(file, 1, prot=mmap.PROT_READ)[0]
        def read_and_store(file):
            os.read(file, 1)
            mmap.mmap(file, os.fstat(file).st_size)[0] = 1
        def after_giving_way(use):
            file = os.open("here/f", os.O_RDWR)
            open("there/f", "r+b", 0).write(b"2")
            use(file)
        print(*[ended(after_giving_way, use) == -signal.SIGBUS for use in (look, read_and_store)])"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "True True\n");
}

#[test]
fn one_whose_open_met_a_lock_saves_its_stores_or_gets_sigbus() {
    let program = r#"
        def store(reads):
            open("there/f", "w").write("..")
            with open("there/f", "r+b", 0) as other:
                fcntl.flock(other, fcntl.LOCK_EX)
                with open("here/f", "r+b", 0) as file:
                    reads and file.read()
                    pages = mmap.mmap(file.fileno(), 0)
                other.write(b"2")
            pages[1:] = b"1"
            pages.close()
        for reads in False, True:
            print(ended(store, reads), open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "0 21\n-7 2.\n");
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
