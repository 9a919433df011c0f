//! Readers of a log that their own mount appends to.

use super::said_on_two_mounts;

#[test]
fn they_read_the_log_as_it_is_saved_though_both_mounts_append() {
    let program = r#"
        import concurrent.futures
        def append(mount):
            with open(f"{mount}/f", "ab", 0) as log:
                for n in range(100):
                    log.write(f"{mount} {n}\n".encode()), n % 10 or os.fsync(log)
        def follow(log):
            read = b""
            while read.count(b"\n") < 400:
                read += log.read()
            return read
        pool, early = concurrent.futures.ThreadPoolExecutor(8), open("here/f", "rb", 0)
        kept = open("there/f", "ab")
        followers = [pool.submit(follow, log) for log in (early, open("there/f", "rb", 0))]
        list(pool.map(append, ["here", "there"] * 2))
        print(*[it.result() == open("here/f", "rb").read() for it in followers])"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True True\n");
}

#[test]
fn they_keep_their_version_if_another_client_overwrites_it_and_take_their_own_mounts_overwrite() {
    let program = r#"
        reader, log = os.open("here/f", os.O_RDONLY), os.open("here/f", os.O_WRONLY | os.O_APPEND)
        sh("printf X | pactfs write --offset 0 /f")
        os.write(log, b"1"), os.fsync(log)
        print(os.pread(reader, 9, 0))
        sh("printf Y 1<> here/f")
        os.write(log, b"2")
        print(os.pread(reader, 9, 0))
        os.ftruncate(log, 0), os.write(log, b"3")
        print(os.pread(reader, 9, 0))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'0'\nb'Y12'\nb'3'\n");
}

#[test]
fn they_see_each_append_at_once_even_after_the_log_has_been_removed() {
    let program = r#"
        for name, flags in ("a", [os.O_RDONLY, os.O_WRONLY | os.O_APPEND]), ("b", [os.O_WRONLY | os.O_APPEND, os.O_RDONLY]):
            files = {it: os.open(f"here/{name}", it | os.O_CREAT) for it in flags}
            reader, log = files[os.O_RDONLY], files[os.O_WRONLY | os.O_APPEND]
            os.write(log, b"1")
            print(os.read(reader, 9), end=" ")
            os.write(log, b"2"), os.unlink(f"here/{name}"), os.write(log, b"3" * 9000), os.close(log)
            print(os.read(reader, 9999) == b"2" + b"3" * 9000)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'1' True\n".repeat(2));
}

#[test]
fn they_reach_the_end_beside_an_appender_that_never_pauses() {
    let program = r#"
        writer = subprocess.Popen(["sh", "-c", "while echo line; do :; done >> here/f"])
        try:
            while os.path.getsize("here/f") < 1000:
                pass
            print(*[sh("timeout 100 cat here/f")[:6] == "0line\n" for _ in range(3)])
        finally:
            writer.kill(), writer.wait()"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True True True\n");
}
