//! Stores through mappings, and reads into them, beside other clients who write the same file.

use super::{Mounted, cluster, python};
use crate::support::random_bytes;

/// `mapped` gives a mapping whose page is in the kernel's cache. After `give_way` a descriptor has taken a lock, and keeps its pages while others write.
/// `freeze` returns when all of a process's threads have stopped.
const HELPERS: &str = r#"
        import ctypes, glob, signal

        def mapped(name, data):
            file = open(f"here/{name}", "w+b", 0)
            file.write(data)
            os.fsync(file.fileno())
            os.fstat(file.fileno())
            pages = mmap.mmap(file.fileno(), len(data))
            pages[0]
            return file, pages

        def give_way(file):
            fcntl.flock(file, fcntl.LOCK_SH)
            fcntl.flock(file, fcntl.LOCK_UN)
            return file

        def overwrite(name, offset, data):
            with open(f"there/{name}", "r+b", 0) as other:
                os.pwrite(other.fileno(), data, offset)

        def runs(stat):
            try:
                return ") T " not in open(stat).read()
            except (FileNotFoundError, ProcessLookupError):
                return False

        def freeze(process):
            os.kill(process, signal.SIGSTOP)
            while any(runs(stat) for stat in glob.glob(f"/proc/{process}/task/*/stat")):
                time.sleep(0.01)
"#;

#[test]
fn a_store_to_a_version_that_another_has_replaced_is_refused_unless_a_lock_was_taken_first() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let program = r#"
        def by_command(name, offset, data):
            subprocess.run(["pactfs", "write", "--offset", str(offset), f"/{name}"], input=data, check=True)

        def by_transaction(name, offset, data):
            script = f"printf {data.decode()} | dd of=$PACTFS_MOUNT/{name} bs=1 seek={offset} conv=notrunc status=none"
            subprocess.run(["pactfs", "run", "--mount", "--", "sh", "-c", script], check=True)

        for write in overwrite, by_command, by_transaction:
            for stored, written in [(b"AACC", b"BB"), (b"ACAC", b"BBBB"), (b"AAAA", b"B"), (b"CCCC", b"BBBBBB")]:
                for locks in False, True:
                    open("here/f", "wb").write(b"AAAA")
                    pages = mmap.mmap(file := give_way(os.open("here/f", os.O_RDWR)), 4)
                    pages[0]
                    write("f", 0, written)
                    theirs = written.ljust(4, b"A")
                    locks and fcntl.flock(file, fcntl.LOCK_EX)
                    assert pages[:] == (theirs[:4] if locks else b"AAAA")
                    pages[:] = stored
                    expected = (None, stored + theirs[4:]) if locks else ("ESTALE", theirs)
                    assert (attempt(pages.flush), open("there/f", "rb").read()) == expected, (write, stored)
                    pages.close()
                    attempt(os.close, file)"#;
    cluster.sh(&python(&cluster, &format!("{HELPERS}{program}")));
}

#[test]
fn descriptors_that_opened_different_versions_share_their_stores_and_writes() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/f", b"AAAA");
    let program = r#"
        older = os.open("here/f", os.O_RDWR)
        overwrite("f", 0, b"B")
        pages = mmap.mmap(newer := os.open("here/f", os.O_RDWR), 4)
        fcntl.flock(older, fcntl.LOCK_EX)
        fcntl.flock(older, fcntl.LOCK_UN)
        idle = os.open("here/f", os.O_RDWR)
        fcntl.flock(newer, fcntl.LOCK_EX)
        pages[1:2] = b"C"
        print(attempt(pages.flush), attempt(os.pwrite, idle, b"!", 2), os.fsync(idle), pages[:], open("there/f").read())"#;
    assert_eq!(cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))), "None 1 None b'BC!A' BC!A\n");
}

#[test]
fn an_open_for_writing_brings_older_mappings_up_to_date() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/f", b"....");
    let program = r#"
        older = mmap.mmap(give_way(os.open("here/f", os.O_RDWR)), 4)
        overwrite("f", 0, b"1")
        newer = mmap.mmap(give_way(os.open("here/f", os.O_RDWR)), 4)
        newer[2:3], older[1:2] = b"N", b"O"
        print(attempt(older.flush))
        open("there/f", "a").write("2")
        print(attempt(newer.flush), open("there/f").read())"#;
    assert_eq!(cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))), "None\nNone 1ON.2\n");
}

#[test]
fn a_store_that_was_not_synced_comes_before_anothers_later_write() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::with_flags(&cluster, "there", &["--timeout", "300s"])];
    let program = r#"
        import concurrent.futures
        def case(name, stored, written):
            file, pages = mapped(name, b"AAAA")
            give_way(file)
            pages[:] = stored
            overwrite(name, 0, written)
            pages.flush() if name < len(cases) else os.close(os.dup(file.fileno()))
            return open(f"there/{name}").read()
        cases = [(b"ACAC", b"BBBB"), (b"AAAA", b"B"), (b"AACC", b"BB"), (b"CCCC", b"BB"), (b"CCCC", b"BABA")]
        print(*concurrent.futures.ThreadPoolExecutor(10).map(case, range(10), *zip(*cases * 2)), end=" ")"#;
    assert_eq!(cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))), "BBBB BAAA BBCC BBCC BABA ".repeat(2));
}

#[test]
fn writers_in_place_take_turns_but_one_that_writes_under_a_lock_keeps_the_others_out() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = ["here", "there"].map(|name| Mounted::new(&cluster, name));
    let _hasty = Mounted::with_flags(&cluster, "hasty", &["--timeout", "2s"]);
    let program = r#"
        with open("here/f", "wb", 0) as file:
            file.write(b"first")
            overwrite("f", 0, b"F")
            file.write(b",more")
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"!")
            waiter = subprocess.Popen("printf X 1<> hasty/f", shell=True, stderr=-1)
            while waiter.poll() is None:
                os.pwrite(file.fileno(), b"!", 10), time.sleep(0.01)
        print(waiter.returncode, open("there/f").read())"#;
    assert_eq!(cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))), "1 First,more!\n");
}

/// Each mount commits to a file that the other has stored to, while renames and the removal of a link queue up behind that.
#[test]
fn two_mounts_that_rename_and_remove_do_not_wait_for_each_others_leases() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.sh("printf AAAA | tee here/{here,there}{0..7} > /dev/null; mkdir -p here/{here,there}.d/0");
    let program = r#"
        import concurrent.futures
        def work(own, other, pair):
            for count in range(2):
                os.link(mine := f"{own}/{own}{pair}", f"{mine}.link")
                with open(mine, "r+b", 0) as file, open(f"{own}/{other}{pair}", "ab", 0) as theirs:
                    with mmap.mmap(give_way(file.fileno()), 4) as pages:
                        pages[:] = b"%4d" % count
                        together[pair].wait()
                        theirs.write(b"B")
                        removal = pool.submit(os.unlink, f"{mine}.link")
                        os.fsync(theirs.fileno())
                        removal.result()
                together[pair].wait()
                assert open(f"{other}/{own}{pair}").read() == "%4d" % count + "B" * (count + 1)
                together[pair].wait()
        def rename(own):
            count = 0
            while not all(worker.done() for worker in workers):
                os.rename(f"{own}/{own}.d/{count}", f"{own}/{own}.d/{(count := count + 1)}")
        together, pool = [threading.Barrier(2, timeout=100) for _ in range(8)], concurrent.futures.ThreadPoolExecutor(34)
        workers = [pool.submit(work, *sides, pair) for pair in range(8) for sides in (("here", "there"), ("there", "here"))]
        for thread in workers + [pool.submit(rename, own) for own in ("here", "there")]:
            thread.result()"#;
    cluster.sh(&python(&cluster, &format!("{HELPERS}{program}")));
}

/// Each read waits for its datanodes while the mapped file is opened and asked for its stat. Just before, this mount has changed it.
#[test]
fn what_is_read_into_a_mapping_outlasts_an_open_a_stat_and_earlier_changes() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::with_flags(&cluster, "here", &["--timeout", "300s"]);
    let program = r#"
        import json
        nodes = json.loads(subprocess.check_output("pactfs cluster ps --dir cluster --json".split()))
        datanodes = [node["pid"] for node in nodes if node["role"] == "datanode"]
        for change in "none", "store", "write", "extend", "truncate":
            subprocess.run(["pactfs", "put", "-", f"/{change}.in"], input=b"DATA", check=True)
            with open(f"here/{change}.in", "rb", 0) as source, open(f"here/{change}", "w+b", 0) as copy:
                copy.truncate(8)
                pages = mmap.mmap(copy.fileno(), 8)
                pages[0]
                if change == "store":
                    pages[7:] = b"S"
                    pages.flush()
                elif change == "write":
                    os.pwrite(copy.fileno(), b"W", 7)
                elif change == "extend":
                    os.pwrite(copy.fileno(), b"E", 8)
                elif change == "truncate":
                    copy.truncate(9)
                pages[0]
                reader = threading.Thread(target=source.readinto, args=[memoryview(pages)[:4]])
                try:
                    [freeze(datanode) for datanode in datanodes]
                    reader.start()
                    while open(f"/proc/self/task/{reader.native_id}/syscall").read().split()[3:4] != ["0x4"]:
                        time.sleep(0.01)
                    os.stat(copy.name)
                    open(copy.name, "rb").close()
                finally:
                    [os.kill(datanode, signal.SIGCONT) for datanode in datanodes]
                reader.join()
                pages.flush()
                print(os.pread(copy.fileno(), 9, 0).replace(b"\0", b"-").decode())"#;
    assert_eq!(
        cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))),
        "DATA----\nDATA---S\nDATA---W\nDATA----E\nDATA-----\n"
    );
    let saved = cluster.sh("pactfs cat /{none,store,write,extend,truncate} | tr '\\0' -");
    assert_eq!(saved, "DATA----DATA---SDATA---WDATA----EDATA-----");
}

/// As NumPy makes a `memmap`. The write is yet to commit when the read takes its first page.
#[test]
fn what_is_read_into_a_mapping_outlasts_the_write_that_gave_the_file_its_size() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "here");
    let program = r#"
        data = os.urandom(8 << 20)
        with open("here/source", "wb") as source:
            source.write(data)
        for name in range(4):
            with open("here/source", "rb", 0) as source, open(f"here/{name}", "w+b", 0) as copy:
                os.pwrite(copy.fileno(), b"\0", len(data) - 1)
                with mmap.mmap(copy.fileno(), len(data)) as pages:
                    assert source.readinto(pages) == len(data)
                    pages.flush()
            assert open(f"here/{name}", "rb").read() == data"#;
    cluster.sh(&python(&cluster, program));
    assert!(["/0", "/1", "/2", "/3"].iter().all(|copy| cluster.cat(copy) == cluster.cat("/source")));
}

/// The file grows before each read. Python's own mappings cannot reach past its end.
#[test]
fn what_is_read_into_a_mapping_outlasts_the_growth_that_made_room_for_it() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "here");
    let program = r#"
        import ctypes
        data, step, libc = os.urandom(8 << 20), 1 << 20, ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        with open("here/source", "wb") as source:
            source.write(data)
        for way in "write", "truncate":
            with open("here/source", "rb", 0) as source, open(f"here/{way}", "w+b", 0) as copy:
                rights, length = mmap.PROT_READ | mmap.PROT_WRITE, ctypes.c_size_t(len(data))
                start = libc.mmap(None, length, rights, mmap.MAP_SHARED, copy.fileno(), ctypes.c_long(0))
                for end in range(step, len(data) + 1, step):
                    os.pwrite(copy.fileno(), b"\0", end - 1) if way == "write" else copy.truncate(end)
                    assert source.readinto((ctypes.c_char * step).from_address(start + end - step)) == step
                os.fsync(copy.fileno())
            print(open(f"here/{way}", "rb").read() == data)"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "True\nTrue\n");
    assert!(["/write", "/truncate"].iter().all(|copy| cluster.cat(copy) == cluster.cat("/source")));
}

/// The kernel puts what is read in the pages that the buffer had when the call began, even if they have been dropped since.
#[test]
fn what_is_read_into_a_mapping_outlasts_the_commit_of_its_earlier_stores() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "here");
    let program = r#"
        data, step = os.urandom(24 << 20), 1 << 20
        with open("here/source", "wb") as source:
            source.write(data)
        with open("here/source", "rb", 0) as source, open("here/copy", "w+b", 0) as copy:
            copy.truncate(len(data))
            pages = mmap.mmap(copy.fileno(), len(data))
            for start in range(0, len(data), step):
                assert source.readinto(memoryview(pages)[start : start + step]) == step
                if start // step % 4 == 3:
                    pages.flush()
        assert open("here/copy", "rb").read() == data"#;
    cluster.sh(&python(&cluster, program));
    assert!(cluster.cat("/copy") == cluster.cat("/source"));
}

/// The read waits for its datanodes while the mount comes to have too many of the file's pages, which are holes.
#[test]
fn what_is_read_into_a_mapping_outlasts_the_dropping_of_its_oldest_pages() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::with_flags(&cluster, "here", &["--timeout", "300s"]);
    cluster.put("/source", b"DATA");
    let program = r#"
        import json
        nodes = json.loads(subprocess.check_output("pactfs cluster ps --dir cluster --json".split()))
        datanodes, place = [node["pid"] for node in nodes if node["role"] == "datanode"], 240 << 20
        with open("here/source", "rb", 0) as source, open("here/copy", "w+b", 0) as copy:
            copy.truncate(270 << 20)
            pages = mmap.mmap(copy.fileno(), 0)
            pages[: place + 1 : mmap.PAGESIZE]
            reader = threading.Thread(target=source.readinto, args=[memoryview(pages)[place : place + 4]])
            try:
                [freeze(datanode) for datanode in datanodes]
                reader.start()
                while open(f"/proc/self/task/{reader.native_id}/syscall").read().split()[3:4] != ["0x4"]:
                    time.sleep(0.01)
                pages[place :: mmap.PAGESIZE]
                os.fstat(copy.fileno())
            finally:
                [os.kill(datanode, signal.SIGCONT) for datanode in datanodes]
            reader.join()
            pages.flush()
            print(os.pread(copy.fileno(), 4, place))"#;
    assert_eq!(cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))), "b'DATA'\n");
    assert_eq!(cluster.sh("pactfs cat /copy | tr -d '\\0'"), "DATA");
}

/// Each read has pinned its page, and waits for its datanodes, during what once dropped that.
#[test]
fn what_is_read_into_a_mapping_outlasts_another_mapping_and_a_truncation() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::with_flags(&cluster, "here", &["--timeout", "300s"]);
    let program = r#"
        import json
        nodes = json.loads(subprocess.check_output("pactfs cluster ps --dir cluster --json".split()))
        datanodes = [node["pid"] for node in nodes if node["role"] == "datanode"]
        reads = {
            "read": lambda: source.readinto(view[1:5]),
            "readv": lambda: os.readv(source.fileno(), [view[1:3], view[3:5]]),
            "pread": lambda: ctypes.CDLL(None).pread(source.fileno(), (ctypes.c_char * 7).from_buffer(view, 1), 7, ctypes.c_long(2)),
        }
        drops = {
            "mmap": lambda: mmap.mmap(copy.fileno(), 8).close(),
            "truncate": lambda: copy.truncate(9),
        }
        for (way, read), (cause, drop) in [(read, drop) for read in reads.items() for drop in drops.items()]:
            name = f"{way}-{cause}"
            subprocess.run(["pactfs", "put", "-", f"/{name}.in"], input=b"..DATA", check=True)
            with open(f"here/{name}.in", "rb", 0) as source, open(f"here/{name}", "w+b", 0) as copy:
                copy.truncate(8)
                source.seek(2)
                view = memoryview(pages := mmap.mmap(copy.fileno(), 8))
                pages[0]
                reader = threading.Thread(target=read)
                try:
                    [freeze(datanode) for datanode in datanodes]
                    reader.start()
                    while open(f"/proc/self/task/{reader.native_id}/syscall").read().split()[1:2] != [hex(source.fileno())]:
                        time.sleep(0.01)
                    drop()
                finally:
                    [os.kill(datanode, signal.SIGCONT) for datanode in datanodes]
                reader.join()
                pages.flush()
                saved = subprocess.check_output(["pactfs", "cat", f"/{name}"])
                assert pages[:] == saved[:8] == b"\0DATA\0\0\0", (name, pages[:], saved)"#;
    cluster.sh(&python(&cluster, &format!("{HELPERS}{program}")));
}

/// The other's truncation waits until the mapping has been idle for long enough, and so comes before the read's stores.
#[test]
fn what_is_read_into_a_mapping_is_refused_aloud_if_another_mount_has_truncated_the_file_meanwhile() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = ["here", "there"].map(|name| Mounted::with_flags(&cluster, name, &["--timeout", "300s"]));
    cluster.put("/source", b"DATA");
    let program = r#"
        import json
        nodes = json.loads(subprocess.check_output("pactfs cluster ps --dir cluster --json".split()))
        datanodes = [node["pid"] for node in nodes if node["role"] == "datanode"]
        source, (copy, pages) = open("here/source", "rb", 0), mapped("copy", b"........")
        give_way(copy)
        reader = threading.Thread(target=source.readinto, args=[memoryview(pages)[1:5]])
        try:
            [freeze(datanode) for datanode in datanodes]
            reader.start()
            while open(f"/proc/self/task/{reader.native_id}/syscall").read().split()[1:2] != [hex(source.fileno())]:
                time.sleep(0.01)
            os.truncate("there/copy", 9)
        finally:
            [os.kill(datanode, signal.SIGCONT) for datanode in datanodes]
        reader.join()
        print(attempt(pages.flush))"#;
    assert_eq!(cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))), "ESTALE\n");
    assert_eq!(cluster.cat("/copy"), b"........\0");
}

/// Each call makes several requests, and begins and ends within a page.
#[test]
fn what_is_read_into_a_mapping_outlasts_others_who_keep_mapping_the_file() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "here");
    cluster.put("/source", &random_bytes(8 << 20));
    let program = r#"
        with open("here/source", "rb", 0) as source, open("here/copy", "w+b", 0) as copy:
            copy.truncate(8 << 20)
            view, step = memoryview(pages := mmap.mmap(copy.fileno(), 0)), 2_500_001
            def read():
                for start in range(0, len(view), step):
                    source.readinto(view[start : start + step])
            (reader := threading.Thread(target=read)).start()
            while reader.is_alive():
                mmap.mmap(copy.fileno(), 1).close()
                reader.join(0.01)
            pages.flush()"#;
    cluster.sh(&python(&cluster, program));
    assert!(cluster.cat("/copy") == cluster.cat("/source"));
}

#[test]
fn what_is_read_into_a_mapping_outlasts_them_if_the_source_is_on_another_mount() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/source", &random_bytes(16 << 20));
    let program = r#"
        with open("there/source", "rb", 0) as source, open("here/copy", "w+b", 0) as copy:
            copy.truncate(16 << 20)
            pages = mmap.mmap(copy.fileno(), 0)
            (reader := threading.Thread(target=source.readinto, args=[pages])).start()
            while reader.is_alive():
                mmap.mmap(copy.fileno(), 1).close()
                reader.join(0.01)
            pages.flush()"#;
    cluster.sh(&python(&cluster, program));
    assert!(cluster.cat("/copy") == cluster.cat("/source"));
}

/// The file's first bytes overwrite the vector, with one that leads elsewhere.
#[test]
fn a_read_fills_a_mapping_that_cannot_be_read_and_nothing_beyond_its_buffers() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "here");
    let program = r#"
        import struct
        size, kept = 3 << 20, mapped("kept", b"AAAA")
        buffer, bystander = mmap.mmap(-1, size), mmap.mmap(-1, size)
        vector = lambda pages: struct.pack("PN", ctypes.addressof(ctypes.c_char.from_buffer(pages)), size)
        data = vector(bystander).ljust(size, b"x")
        with open("here/source", "w+b", 0) as source, open("local", "w+b", 0) as local:
            source.write(data)
            source.seek(0)
            buffer[:16] = vector(buffer)
            assert ctypes.CDLL(None).readv(source.fileno(), (ctypes.c_char * 16).from_buffer(buffer), 1) == size
            print(buffer[:] == data, bystander[:] == bytes(size))
            local.truncate(size)
            source.seek(0)
            source.readinto(mmap.mmap(local.fileno(), size, prot=mmap.PROT_WRITE))
            print(local.read() == data)"#;
    assert_eq!(cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))), "True True\nTrue\n");
}

#[test]
fn a_store_under_a_lease_that_was_broken_is_refused_and_undoes_nothing() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let program = r#"
        (file, pages), (_, undisturbed) = mapped("f", b"AAAA"), mapped("g", b"AAAA")
        undisturbed[:] = b"KEPT"
        mount = int(sys.argv[1])
        freeze(mount)
        overwrite("f", 0, b"BB")
        store = threading.Thread(target=ctypes.memmove, args=[(ctypes.c_char * 4).from_buffer(pages), b"AACC", 4])
        store.start()
        store.join(10)
        os.kill(mount, signal.SIGCONT)
        store.join()
        print(attempt(pages.flush), attempt(os.fsync, file.fileno()))
        undisturbed.flush()
        print(open("there/f").read(), open("there/g").read())"#;
    let command = python(&cluster, &format!("{HELPERS}{program}"));
    assert_eq!(cluster.sh(&format!("{command} {}", mounted[0].process.id())), "ESTALE ESTALE\nBBAA KEPT\n");
}

#[test]
fn random_stores_and_writes_on_three_mounts_agree_with_a_model() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = ["a", "b", "c"].map(|name| Mounted::new(&cluster, name));
    std::fs::write(cluster.scratch().join("program.py"), include_str!("mapped_at_random.py")).unwrap();
    cluster.sh("python3 program.py 60 a b c");
}

#[test]
fn so_do_those_of_one_mount_that_come_at_the_same_time() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "a");
    std::fs::write(cluster.scratch().join("program.py"), include_str!("mapped_at_random.py")).unwrap();
    cluster.sh("python3 program.py 60 a a a");
}

/// The holder is frozen, so only the lease's row can tell the new coordinator of it.
#[test]
fn a_lease_outlasts_its_coordinator() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let coordinator = cluster.json("status")["coordinator"].as_str().unwrap().to_owned();
    let program = r#"
        file, pages = mapped("f", b"AAAA")
        mount, coordinator = map(int, sys.argv[1:])
        pages[:] = b"AACC"
        began = time.monotonic()
        freeze(mount)
        os.kill(coordinator, signal.SIGKILL)
        writer = threading.Thread(target=overwrite, args=["f", 0, b"BB"])
        writer.start()
        os.mkdir("there/after")
        writer.join(1)
        has_waited = writer.is_alive()
        os.kill(mount, signal.SIGCONT)
        # On a machine that is slow enough, the lease may be broken by rights.
        if time.monotonic() - began < 10:
            assert has_waited
            pages.close()
            file.close()
            writer.join()
            assert open("there/f").read() == "BBCC"
    "#;
    let (mount, coordinator) = (mounted[0].process.id(), cluster.node(&coordinator).unwrap().pid.unwrap());
    cluster.sh(&format!("{} {mount} {coordinator}", python(&cluster, &format!("{HELPERS}{program}"))));
}

/// The kernel forgets a file that has lost its name as soon as it is closed, which is before its lease has been returned.
#[test]
fn a_file_that_is_forgotten_and_mapped_again_at_once_keeps_one_lease() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/0", b"AAAA");
    let program = r#"
        for name in range(30):
            with open(f"here/{name}", "r+b", 0) as file, mmap.mmap(file.fileno(), 4) as pages:
                pages[0]
                os.rename(f"there/{name}", f"there/{name + 1}")
                assert not os.path.exists(f"here/{name}")
            with open(f"here/{name + 1}", "r+b", 0) as file, mmap.mmap(file.fileno(), 4) as pages:
                for _ in range(5):
                    pages[:] = b"AAAA"
                    pages.flush()"#;
    cluster.sh(&python(&cluster, program));
}
