//! No write is lost in silence, and a loss is remembered until it has been told.

use super::said_on_two_mounts;

#[test]
fn an_idle_mapping_gives_way_and_loses_no_store_even_if_a_child_has_made_it() {
    let program = r#"
        sh("printf ... > there/f")
        file = os.open("there/f", os.O_RDWR)
        mapper = f"import mmap; pages = mmap.mmap({file}, 3); pages[:1] = b'1'; print(flush=True); input(); pages[2:] = b'3'; pages.flush()"
        child = subprocess.Popen([sys.executable, "-c", mapper], pass_fds=[file], stdin=-1, stdout=-1)
        child.stdout.readline()
        sh("printf 2 | pactfs write --offset 1 /f")
        child.communicate(b"\n")
        print(child.returncode, open("here/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0 123\n");
}

#[test]
fn a_mapping_that_is_made_after_another_has_written_takes_stores() {
    let program = r#"
        for change in "", "printf 2 >&3":
            os.read(file := os.open("here/f", os.O_RDWR), 1)
            sh(f"exec 3<> there/f; {change}")
            mapper = f"import mmap; pages = mmap.mmap({file}, 1); pages[:] = b'1'"
            print(subprocess.run([sys.executable, "-c", mapper], pass_fds=[file]).returncode)
            attempt(os.close, file)
            print(open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0\n1\n0\n1\n");
}

#[test]
fn only_emptying_a_file_that_has_lost_writes_lets_it_be_put_in_place() {
    let program = r#"
        sh("mkdir -p here/d here/e; pactfs quota set --user admin --bytes 1MiB")
        for lost, mode, moved in ("a", "a", "a"), ("d/b", "r", "d"), ("c", "r", "e"), ("g", "w", "g"):
            past_quota(os.write, file := os.open(f"here/{lost}", os.O_WRONLY | os.O_CREAT), bytes(2 << 20))
            assert attempt(os.close, file) == "EDQUOT"
            with open(f"here/{lost}", mode) as file:
                mode == "r" or file.write("end")
            print(attempt(os.rename, f"here/{moved}", f"here/{moved}.done"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "EDQUOT\nEDQUOT\nNone\nNone\n");
}

#[test]
fn an_unlock_commits_stores_on_a_mount_that_has_been_detached() {
    let program = r#"
        pages = mmap.mmap(file := os.open("here/f", os.O_RDWR), 1)
        sh("fusermount3 -uz here")
        fcntl.flock(file, fcntl.LOCK_EX)
        pages[:] = b"1"
        print(fcntl.flock(file, fcntl.LOCK_UN), open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "None 1\n");
}

#[test]
fn a_mount_that_is_stopped_confirms_no_store_that_it_loses_and_tears_no_append() {
    let program = r#"
        import itertools
        def count(name):
            os.ftruncate(file := os.open(name, os.O_RDWR | os.O_CREAT), 8)
            pages = mmap.mmap(file, 8)
            for number in itertools.count():
                fcntl.flock(file, fcntl.LOCK_EX)
                pages[:] = b"%8d" % number
                fcntl.flock(file, fcntl.LOCK_UN)
                yield number
        def append(name):
            file, record = os.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT), bytes(4_000_001)
            return (os.write(file, record) for _ in range(10))
        for turn in range(5):
            os.mkdir(top := f"mount{turn}")
            mount, confirmed, children = subprocess.Popen(["pactfs", "mount", top], stderr=-1), [], []
            mount.stderr.readline()
            try:
                for place, work in enumerate([count] * 6 + [append]):
                    confirmed.append(mmap.mmap(-1, 8))
                    children.append(os.fork())
                    if not children[-1]:
                        try:
                            for number in work(f"{top}/{turn}.{place}"):
                                confirmed[-1][:] = b"%8d" % number
                        finally:
                            os._exit(0)
                    while not confirmed[-1][0]:
                        assert not os.waitpid(children[-1], os.WNOHANG)[0]
            finally:
                mount.terminate()
                mount.communicate()
            [os.waitpid(child, 0) for child in children]
            assert all(int(open(f"there/{turn}.{place}").read()) >= int(confirmed[place][:]) for place in range(6))
            print(os.path.getsize(f"there/{turn}.6") % 4_000_001, end="")"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "00000");
}

#[test]
fn writes_whose_close_has_failed_are_not_committed_by_a_try_that_was_waiting() {
    let program = r#"
        def append():
            os.write(file := os.open("here/f", os.O_WRONLY | os.O_APPEND), b"1")
            os.close(file)
        sh("for node in dn{1..4}; do pactfs cluster kill --dir cluster $node; done")
        print(attempt(append))
        sh("for node in dn{1..4}; do pactfs cluster start --dir cluster $node; done; printf 2 | pactfs write --append /f")
        # An open waits for a commit that is under way.
        open("here/f").close()
        print(open("here/f").read())"#;
    let Some(said) = said_on_two_mounts(&["--timeout", "10s"], program) else { return };
    assert_eq!(said, "EIO\n02\n");
}

#[test]
fn a_name_that_is_trusted_misdirects_no_change() {
    let program = r#"
        sh("cd there; mkdir old new; ln -s old current; echo old > result")
        sh("ls here/current/ here/current/; cat here/result")
        sh("cd there; ln -sfn new current; mv result old/; echo new > result")
        open("here/current/made", "w").close()
        os.link("here/result", "here/kept")
        print(*os.listdir("there/new"), open("there/kept").read(), end="")"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "made new\n");
}

#[test]
fn a_reader_keeps_its_version_unless_it_shares_that_with_a_writer() {
    let program = r#"
        def mapped():
            return mmap.mmap(os.open("there/f", os.O_RDONLY), 1, prot=mmap.PROT_READ)
        idle, sharing = os.open("there/f", os.O_RDWR), os.open("there/f", os.O_RDONLY)
        open("here/f", "r+b", 0).write(b"1")
        apart = mapped()
        open("here/f", "r+b", 0).write(b"2")
        os.fstat(idle), print(attempt(os.pread, sharing, 1, 0), os.pread(idle, 1, 0), apart[:])"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "ESTALE b'2' b'1'\n");
}

#[test]
fn appends_whose_close_has_failed_are_given_up_and_those_of_others_are_not() {
    let program = r#"
        script = "import os; log = os.open('here/f', os.O_WRONLY | os.O_APPEND)\nwhile True: print(flush=True); os.write(log, it := input().encode()); it or exit(os.close(log))"
        other = subprocess.Popen([sys.executable, "-c", script], stdin=-1, stdout=-1, bufsize=0)
        ask = lambda text: (other.stdin.write(text + b"\n"), other.stdout.readline())
        other.stdout.readline()
        sh("for node in dn{1..4}; do pactfs cluster kill --dir cluster $node; done")
        file = os.open("here/f", os.O_WRONLY | os.O_APPEND)
        ask(b"a"), os.write(file, b"X"), ask(b"b"), os.write(file, b"Y")
        print(attempt(os.close, file))
        ask(b"c")
        sh("for node in dn{1..4}; do pactfs cluster start --dir cluster $node; done; echo | pactfs put - /back")
        ask(b"")
        print(other.wait(), open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&["--timeout", "10s"], program) else { return };
    assert_eq!(said, "EIO\n0 0abc\n");
}

#[test]
fn a_file_that_has_lost_writes_is_not_synced_or_put_in_place_by_a_copy() {
    let program = r#"
        import shutil
        sh("mkdir here/d; pactfs quota set --user admin --bytes 1MiB")
        for lost, moved, target, closes in ("a", "a", "f", True), ("b", "b", "f", False), ("d/c", "d", "e", True):
            past_quota(os.write, file := os.open(f"here/{lost}", os.O_WRONLY | os.O_CREAT), bytes(2 << 20))
            assert attempt(os.close, file if closes else os.dup(file)) == "EDQUOT"
            with open(f"here/{lost}") as reader:
                print(attempt(os.fsync, reader), end=" ")
            try:
                shutil.move(f"here/{moved}", f"here/{target}")
            except OSError:
                print(os.path.exists(f"here/{lost}"), open("here/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "EDQUOT True 0\n".repeat(3));
}

#[test]
fn a_file_that_has_lost_writes_can_be_read_and_synced_once_another_client_has_rewritten_it() {
    let program = r#"
        sh("pactfs quota set --user admin --bytes 1MiB")
        for name in "moved", "synced":
            past_quota(os.write, file := os.open(f"here/{name}", os.O_WRONLY | os.O_CREAT), bytes(2 << 20))
            assert attempt(os.close, file) == "EDQUOT"
        print(attempt(os.rename, "here/moved", "here/f"))
        sh("printf good > there/moved; printf good > there/synced")
        print(attempt(lambda: open("here/moved").read()), attempt(os.fsync, open("here/synced")))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "EDQUOT\ngood None\n");
}

#[test]
fn nor_is_it_put_in_place_by_a_copy_after_another_client_has_written_to_it() {
    let program = r#"
        import shutil
        sh("mkdir here/d; pactfs quota set --user admin --bytes 1MiB")
        for lost, moved, target, write in ("a", "a", "f", ">>"), ("b", "b", "f", "1<>"), ("d/c", "d", "e", ">>"):
            sh(f"printf start > here/{lost}")
            past_quota(os.pwrite, file := os.open(f"here/{lost}", os.O_WRONLY), bytes(2 << 20), 5)
            assert attempt(os.close, file) == "EDQUOT"
            sh(f"printf end {write} there/{lost}")
            try:
                shutil.move(f"here/{moved}", f"here/{target}")
            except OSError:
                print(open("here/f").read(), open(f"here/{lost}").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0 startend\n0 endrt\n0 startend\n");
}

#[test]
fn anothers_failed_close_costs_an_idle_descriptor_nothing() {
    let program = r#"
        import concurrent.futures, ctypes
        sh("for name in ledger mapped; do printf 00 > here/$name; done")
        ledger, mapped = os.open("here/ledger", os.O_RDWR | os.O_APPEND), os.open("here/mapped", os.O_RDWR)
        def write(name):
            os.write(file := os.open(f"here/{name}", os.O_WRONLY), b"X")
            return attempt(os.close, file)
        sh("for node in dn{1..4}; do pactfs cluster kill --dir cluster $node; done")
        print(*concurrent.futures.ThreadPoolExecutor(2).map(write, ["ledger", "mapped"]))
        sh("for node in dn{1..4}; do pactfs cluster start --dir cluster $node; done; echo | pactfs put - /back")
        os.fsync(ledger), os.fsync(mapped)

        sh("flock there/lock sh -c 'printf 1 >> there/ledger'")
        fcntl.flock(lock := open("here/lock", "w"), fcntl.LOCK_EX)
        print(os.pread(ledger, 9, 1))

        # Python's own mmap asks for the size first, which drops the page.
        os.read(mapped, 1)
        libc, size = ctypes.CDLL(None), ctypes.c_size_t(2)
        libc.mmap.restype = ctypes.c_void_p
        start = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, mapped, ctypes.c_long(0))
        ctypes.memmove(start + 1, b"M", 1)
        libc.munmap(ctypes.c_void_p(start), size)
        print(attempt(os.close, mapped), open("there/mapped").read()[1:])"#;
    let Some(said) = said_on_two_mounts(&["--timeout", "10s"], program) else { return };
    assert_eq!(said, "EIO EIO\nb'01'\nNone M\n");
}

#[test]
fn anothers_failed_close_costs_a_mapping_nothing() {
    let program = r#"
        sh("printf 00 > here/f")
        pages = mmap.mmap(os.open("here/f", os.O_RDWR), 2)
        pages[0]
        sh("for node in dn{1..4}; do pactfs cluster kill --dir cluster $node; done")
        os.write(file := os.open("here/f", os.O_WRONLY), b"X")
        print(attempt(os.close, file))
        sh("for node in dn{1..4}; do pactfs cluster start --dir cluster $node; done; echo | pactfs put - /back")
        pages[1:] = b"1"
        print(attempt(pages.flush), open("there/f").read()[1:])"#;
    let Some(said) = said_on_two_mounts(&["--timeout", "10s"], program) else { return };
    assert_eq!(said, "EIO\nNone 1\n");
}

#[test]
fn a_log_that_has_lost_an_append_can_be_synced_after_the_next() {
    let program = r#"
        sh("pactfs quota set --user admin --bytes 1MiB")
        past_quota(os.write, file := os.open("here/f", os.O_WRONLY | os.O_APPEND), bytes(2 << 20))
        print(attempt(os.close, file))
        sh("printf 1 >> here/f")
        print(attempt(os.fsync, open("here/f")))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "EDQUOT\nNone\n");
}

#[test]
fn a_failed_close_gives_up_its_appends_beside_an_idle_writer_in_place_which_then_goes_on() {
    let program = r#"
        idle = os.open("here/f", os.O_RDWR)
        sh("for node in dn{1..4}; do pactfs cluster kill --dir cluster $node; done")
        os.write(log := os.open("here/f", os.O_WRONLY | os.O_APPEND), b"lost")
        print(attempt(os.close, log))
        sh("for node in dn{1..4}; do pactfs cluster start --dir cluster $node; done; echo | pactfs put - /back")
        print(os.pread(idle, 9, 0), os.pwrite(idle, b"1", 1), os.close(idle), open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&["--timeout", "10s"], program) else { return };
    assert_eq!(said, "EIO\nb'0' 1 None 01\n");
}
