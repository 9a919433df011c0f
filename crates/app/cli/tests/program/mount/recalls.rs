//! A lease that another mount wants is given up in turn.

use super::said_on_two_mounts;

#[test]
fn a_program_that_keeps_opening_mapping_or_writing_a_file_lets_another_mount_write_it() {
    let program = r#"
        busy = """if True:
            import mmap, os, select, sys
            held = open("there/f", "r+b", 0)
            print(flush=True)
            while not select.select([0], [], [], 0.01)[0]:
                exec(sys.argv[1])"""
        works = 'held = open("there/f", "r+b", 0)', "mmap.mmap(held.fileno(), 0)[0]", "os.pwrite(held.fileno(), b'.', 1)"
        sh("printf .. > here/f")
        for number, work in enumerate(works):
            holder = subprocess.Popen([sys.executable, "-c", busy, work], stdin=-1, stdout=-1)
            holder.stdout.readline()
            with open("here/f", "r+b", 0) as file:
                file.write(b"%d" % number)
            holder.communicate()
            print(holder.returncode, open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0 0.\n0 1.\n0 2.\n");
}

#[test]
fn programs_that_open_a_file_and_write_are_not_refused_though_both_mounts_write_and_append() {
    let program = r#"
        import multiprocessing
        def write(mount):
            for _ in range(30):
                with open(f"{mount}/f", "r+b", 0) as file:
                    file.write(b"1")
                time.sleep(0.02)
        def append(mount):
            with open(f"{mount}/f", "ab", 0) as log:
                for _ in range(30):
                    log.write(b"a"), os.fsync(log), time.sleep(0.02)
        forks = multiprocessing.get_context("fork")
        workers = [forks.Process(target=work, args=[mount]) for work in (write, append) for mount in ["here", "there"] * 2]
        [it.start() for it in workers], [it.join() for it in workers]
        print(any(it.exitcode for it in workers), open("here/f").read() == "1" + "a" * 120)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "False True\n");
}

#[test]
fn one_threads_edits_keep_their_order_through_descriptors_of_different_versions_beside_an_opener() {
    let program = r#"
        def overwrite(path, data):
            os.write(file := os.open(path, os.O_WRONLY), data), os.close(file)
        for access in os.O_RDWR, os.O_WRONLY:
            for second in (lambda it: os.write(it, b"n")), (lambda it: os.ftruncate(it, 0)):
                sh("printf 00 > here/f")
                reader, older = os.open("here/f", os.O_RDONLY), os.open("here/f", os.O_WRONLY | os.O_APPEND)
                overwrite("there/f", b"11")
                newer = os.open("here/f", os.O_WRONLY | os.O_APPEND)
                overwrite("here/f", b"2")
                opener = os.open("here/f", access)
                os.write(older, b"o"), second(newer)
                [os.close(it) for it in (opener, newer, older, reader)]
                print(repr(open("there/f").read()))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "'21on'\n''\n".repeat(2));
}

/// The other mount's mapping holds up the open and both appends, which wait side by side for its lease.
fn open_beside_appends_to_two_versions(access: &str, flags: &[&str]) {
    let program = r#"
        import concurrent.futures, mmap
        def write(file, data):
            return attempt(os.write, file, data), attempt(os.close, file)
        reader, older = os.open("here/f", os.O_RDONLY), os.open("here/f", os.O_WRONLY | os.O_APPEND)
        write(os.open("there/f", os.O_WRONLY), b"11111111")
        newer = os.open("here/f", os.O_WRONLY | os.O_APPEND)
        write(os.open("here/f", os.O_WRONLY), b"2")
        holder = open("there/f", "r+b")
        pages = mmap.mmap(holder.fileno(), 0)
        pool, calls = concurrent.futures.ThreadPoolExecutor(3), []
        for call in [lambda: write(os.open("here/f", ACCESS), b"w"), lambda: write(older, b"o"), lambda: write(newer, b"n")]:
            calls.append(pool.submit(call))
            time.sleep(0.4)
        pages.close(), holder.close()
        concurrent.futures.wait(calls)
        print([call.result() for call in calls[1:]], sorted(open("there/f").read()[8:]))"#;
    let Some(said) = said_on_two_mounts(flags, &program.replace("ACCESS", access)) else { return };
    assert_eq!(said, "[(1, None), (1, None)] ['n', 'o']\n");
}

#[test]
fn an_open_that_could_map_its_file_does_not_jam_appends() {
    open_beside_appends_to_two_versions("os.O_RDWR", &[]);
}

#[test]
fn an_open_only_for_writing_does_not_jam_appends() {
    open_beside_appends_to_two_versions("os.O_WRONLY", &["--timeout", "8s"]);
}
