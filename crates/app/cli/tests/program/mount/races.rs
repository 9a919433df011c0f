//! Races that showed wrong bytes, or lost some, while the mount still changed files behind the kernel.

use super::{Mounted, cluster, python};

/// `beside` runs `work` while children repeat each of `others`, and fails if one of those did.
const BESIDE: &str = r#"
        import random, traceback
        def beside(work, *others):
            stop, parent = mmap.mmap(-1, 1), os.getpid()
            for other in others:
                if not os.fork():
                    try:
                        while not stop[0] and os.getppid() == parent:
                            other()
                    except Exception:
                        traceback.print_exc()
                        os._exit(1)
                    os._exit(0)
            try:
                work()
            finally:
                stop[0] = 1
            assert not any([os.wait()[1] for _ in others])
"#;

fn check(program: &str) {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/f", b"");
    cluster.sh(&python(&cluster, &format!("{BESIDE}{program}")));
}

/// The kernel sends each record in several requests, and any close commits.
#[test]
fn appends_of_many_parts_from_two_mounts_land_whole() {
    check(
        r#"
        def append():
            for writer, folder in enumerate(["here", "there"] * 2):
                if not (child := os.fork()):
                    log = os.open(f"{folder}/f", os.O_WRONLY | os.O_APPEND | (os.O_DSYNC if writer > 1 else 0))
                    for count in range(100):
                        os.writev(log, [b"%d%08d\n" % (writer, count)] * 400)
                        time.sleep(0.001)
                    os.close(log)
                    os._exit(0)
                writers.append(child)
            assert not any([os.waitpid(child, 0)[1] for child in writers])
        writers = []
        beside(append, *[lambda folder=folder: open(f"{folder}/f", "ab").close() for folder in ("here", "there")])
        log = open("here/f", "rb").read()
        records = sorted(log[start : start + 4000] for start in range(0, len(log), 4000))
        assert records == [b"%d%08d\n" % (writer, count) * 400 for writer in range(4) for count in range(100)]"#,
    );
}

#[test]
fn a_log_that_both_mounts_keep_appending_to_can_always_be_opened_and_read() {
    check(
        r#"
        def append(folder):
            with open(f"{folder}/f", "ab") as log:
                log.write(b"line\n")
        def read():
            for _ in range(400):
                log = open("here/f", "rb").read()
                assert log == b"line\n" * (len(log) // 5), (len(log), log.replace(b"line\n", b""), log[-40:])
        beside(read, *[lambda folder=folder: append(folder) for folder in ("here", "here", "there")])"#,
    );
}

#[test]
fn a_reader_meets_the_end_only_between_appends() {
    check(
        r#"
        line, count = b"l" * 4098 + b"\n", 250
        if not os.fork():
            for _ in range(count):
                with open("there/f", "ab") as log:
                    log.write(line)
                time.sleep(0.02)
            os._exit(0)
        log = bytearray()
        with open("here/f", "rb", 0) as file:
            while len(log) < count * len(line):
                log += (more := file.read(65536))
                assert more or len(log) % len(line) == 0, len(log)
        assert log == line * count and not os.wait()[1]"#,
    );
}

#[test]
fn a_stat_has_every_append_while_a_lock_reloads_the_file() {
    check(
        r#"
        reader = open("here/f", "rb")
        def lock():
            fcntl.flock(reader, fcntl.LOCK_SH)
            fcntl.flock(reader, fcntl.LOCK_UN)
        committed = memoryview(mmap.mmap(-1, 8)).cast("q")
        def look():
            least = committed[0]
            assert os.stat("here/f").st_size >= least
        def append():
            for _ in range(250):
                with open("there/f", "ab") as log:
                    log.write(b"x" * 300_000)
                committed[0] += 300_000
        beside(append, lock, look, look)"#,
    );
}

#[test]
fn a_link_is_made_beside_the_removal_of_another_and_stats() {
    check(
        r#"
        def link(name):
            os.link("here/f", name)
            os.unlink(name)
        def look():
            assert 1 <= os.stat("here/f").st_nlink <= 3
        beside(lambda: [link("here/mine") for _ in range(500)], look, look, lambda: link("here/other"))
        assert os.stat("here/f").st_nlink == 1"#,
    );
}

#[test]
fn sendfile_copies_no_padding_while_one_mount_appends_and_another_truncates() {
    check(
        r#"
        open("here/f", "wb").write(b"x" * 9000)
        log, (output, pipe) = os.open("here/f", os.O_WRONLY | os.O_APPEND), os.pipe()
        def send():
            with open("here/f", "rb") as file:
                for _ in range(20):
                    sent = os.sendfile(pipe, file.fileno(), 4096, 4096)
                    assert 0 not in os.read(output, sent)
        def append():
            os.write(log, b"y" * 77)
            os.fsync(log)
        beside(lambda: [os.truncate("there/f", 5000) for _ in range(100)], send, append)"#,
    );
}

#[test]
fn a_reader_sees_one_version_of_a_file_that_another_mount_keeps_rewriting() {
    check(
        r#"
        def rewrite():
            with open("there/f", "wb", 0) as file:
                file.write(random.randbytes(1) * (1 << 20))
        def read():
            with open("here/f", "rb", 0) as file:
                parts = list(iter(lambda: file.read(65536), b""))
            assert len(parts) == 16 and len(set(parts)) == 1
        rewrite()
        beside(lambda: [rewrite() for _ in range(50)], read, read)"#,
    );
}

#[test]
fn mounts_that_take_turns_at_one_page_lose_no_store() {
    check(
        r#"
        open("here/f", "wb").write(bytes(16))
        counts = memoryview(mmap.mmap(-1, 16)).cast("q")
        def add(slot, folder):
            with open(f"{folder}/f", "r+b", 0) as file, mmap.mmap(file.fileno(), 16) as pages:
                place = slice(8 * slot, 8 * slot + 8)
                pages[place] = (int.from_bytes(pages[place], sys.byteorder) + 1).to_bytes(8, sys.byteorder)
                # On a machine that stalls it for long enough, it loses its lease before it has stored.
                refusal = attempt(pages.flush)
            counts[slot] += refusal is None
        def try_to_add(slot, folder):
            assert attempt(add, slot, folder) in (None, "ESTALE")
        beside(lambda: [try_to_add(0, "here") for _ in range(100)], lambda: try_to_add(1, "there"))
        assert open("here/f", "rb").read() == counts.tobytes() and min(counts) > 0"#,
    );
}

/// Each cut is at the end of a page, since the kernel itself zeroes the rest of one under its readers.
#[test]
fn a_read_beside_a_truncation_on_its_own_mount_gets_no_zeros() {
    check(
        r#"
        file, log = os.open("here/f", os.O_RDWR), os.open("here/f", os.O_WRONLY | os.O_APPEND)
        def read():
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
            assert 0 not in os.pread(file, 4096, 8192)
        def cut(truncate):
            os.write(log, b"x" * 16384)
            os.fsync(log)
            truncate(4096)
        ways = [lambda size: os.ftruncate(file, size), lambda size: os.ftruncate(log, size), lambda size: os.truncate("here/f", size)]
        beside(lambda: [cut(way) for way in ways * 40], read, read)"#,
    );
}

#[test]
fn a_reader_gets_no_zeros_when_anothers_lock_reloads_a_growing_file() {
    check(
        r#"
        reader, locker, log = os.open("here/f", os.O_RDONLY), os.open("here/f", os.O_RDWR), open("there/f", "ab", 0)
        def lock():
            fcntl.flock(locker, fcntl.LOCK_EX)
            fcntl.flock(locker, fcntl.LOCK_UN)
        def read():
            assert 0 not in os.pread(reader, 1 << 16, 0)
        def append():
            for _ in range(300):
                log.write(b"x" * 77)
                os.fsync(log.fileno())
        beside(append, lock, read, read)"#,
    );
}
