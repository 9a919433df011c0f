//! A lease that another mount wants is given up if it is idle, and only then.

use super::said_on_two_mounts;

/// The second has so many mappings that a search of them outlasts the gap between its opens.
#[test]
fn a_program_that_keeps_opening_a_file_lets_another_mount_write_it() {
    let program = r#"
        reopener = """if True:
            import mmap, os, select, sys
            many = [mmap.mmap(-1, 1) for _ in range(int(sys.argv[1]))]
            for _ in range(6):
                os.fork() or os._exit(len(os.read(0, 1)))
            held = open("there/f", "r+b", 0)
            print(flush=True)
            while not select.select([0], [], [], float(sys.argv[2]))[0]:
                held = open("there/f", "r+b", 0)"""
        for mappings, gap in ("0", "0.01"), ("10000", "0.2"):
            holder = subprocess.Popen([sys.executable, "-c", reopener, mappings, gap], stdin=-1, stdout=-1)
            holder.stdout.readline()
            with open("here/f", "r+b", 0) as file:
                file.write(mappings.encode())
            holder.communicate()
            print(holder.returncode, open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0 0\n0 10000\n");
}

#[test]
fn a_holder_that_writes_or_maps_its_file_can_open_it_again_while_another_waits() {
    let program = r#"
        for maps in False, True:
            with open("there/f", "r+b", 0) as file:
                pages = maps and mmap.mmap(file.fileno(), 1)
                maps or file.write(b"1")
                waiter = subprocess.Popen("printf 2 1<> here/f", shell=True, stderr=subprocess.DEVNULL)
                while waiter.poll() is None:
                    with open("there/f", "r+b", 0) as again:
                        maps or again.write(b"1")
                maps and (pages.write(b"3"), pages.flush(), pages.close())
            print(waiter.returncode != 0, open("here/f").read())"#;
    let Some(said) = said_on_two_mounts(&["--timeout", "5s"], program) else { return };
    assert_eq!(said, "True 1\nTrue 3\n");
}

/// A mapping whose first touch comes after the other's open is a late one, and may get `SIGBUS`.
#[test]
fn a_mapping_that_is_made_and_touched_during_a_search_for_mappings_keeps_the_lease() {
    let program = r#"
        mapper = """if True:
            import mmap, os, resource, sys
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            many = [mmap.mmap(-1, 1) for _ in range(30000)]
            ended, living = os.pipe()
            for _ in range(6):
                os.fork() or os.close(living) or os._exit(len(os.read(ended, 1)))
            file = os.open(sys.argv[1], os.O_RDWR)
            print(flush=True), input(), os.read(file, 1)
            pages = mmap.mmap(file, 1)
            pages[0], print(flush=True), input()
            pages[:] = b"1"
            pages.flush(), os._exit(0)"""
        for turn in range(4):
            sh(f"printf 0 | pactfs put - /f{turn}")
            holder = subprocess.Popen([sys.executable, "-c", mapper, f"there/f{turn}"], stdin=-1, stdout=-1, bufsize=0)
            holder.stdout.readline()
            threading.Timer(0.3 + turn * 0.15, holder.stdin.write, [b"\n"]).start()
            file = attempt(os.open, f"here/f{turn}", os.O_WRONLY)
            outcome = file if file == "EBUSY" else (attempt(os.write, file, b"2"), os.close(file))[0]
            has_touched = holder.stdout.readline()
            holder.communicate(b"\n")
            if outcome == "EBUSY":
                assert (holder.returncode, open(f"there/f{turn}").read()) == (0, "1")
            else:
                assert not has_touched, "it had the page, and lost the lease"
        print("kept")"#;
    let Some(said) = said_on_two_mounts(&["--timeout", "5s"], program) else { return };
    assert_eq!(said, "kept\n");
}

/// A descriptor that waits for long before it writes may rightly be overtaken. On a slow machine one mount's programs overlap
/// for longer than the other's timeout, and the file is rightly busy for as long as they go on writing.
#[test]
fn programs_of_two_mounts_that_open_a_file_and_write_at_once_are_not_refused() {
    let program = r#"
        import multiprocessing
        written_at = {mount: multiprocessing.RawValue("d") for mount in ("here", "there")}
        def write(mount):
            refused = 0
            for _ in range(100):
                began = time.monotonic()
                while (file := attempt(os.open, f"{mount}/f", os.O_RDWR)) == "EBUSY":
                    assert time.monotonic() - written_at["there" if mount == "here" else "here"].value < 10, "nobody writes it"
                    began = time.monotonic()
                is_prompt = time.monotonic() - began < 0.1
                assert isinstance(file, int), file
                refused += attempt(os.write, file, b"1") != 1 and is_prompt
                written_at[mount].value = time.monotonic()
                attempt(os.close, file), time.sleep(0.05)
            return refused
        print(sum(multiprocessing.get_context("fork").Pool(6).map(write, ["here", "there"] * 3, 1)))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0\n");
}

/// The other mount's mapping holds up the open and both appends, so that the open secures the newer node while its append waits.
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

/// Such a jam would end 10 s after the last write in place, so the timeout is shorter.
#[test]
fn an_open_only_for_writing_does_not_jam_appends() {
    open_beside_appends_to_two_versions("os.O_WRONLY", &["--timeout", "8s"]);
}
