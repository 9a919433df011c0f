//! Readers of a log that their own mount appends to.

use pactfs_types::Role;

use super::{Mounted, cluster, python, said_on_two_mounts};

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
fn an_append_lands_where_it_was_shown_though_its_reader_has_left() {
    let program = r#"
        log = os.open("here/f", os.O_WRONLY | os.O_APPEND)
        os.write(log, b"h")
        with open("here/f") as reader: print(reader.read())
        # If the mount has not heard of that close by then, there is only no race.
        time.sleep(0.3)
        with open("there/f", "a") as rival: rival.write("t")
        os.close(log), print(open("there/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0h\n0ht\n");
}

#[test]
fn they_keep_their_version_if_another_client_overwrites_it_until_their_own_mount_appends() {
    let program = r#"
        reader, log = os.open("here/f", os.O_RDONLY), os.open("here/f", os.O_WRONLY | os.O_APPEND)
        sh("printf X | pactfs write --offset 0 /f; printf 1 >> here/f")
        print(os.fstat(log).st_size, os.pread(reader, 9, 0))
        os.write(log, b"2")
        print(attempt(os.pread, reader, 9, 0), attempt(os.pread, reader, 1, 1))
        os.close(log), sh("printf Y 1<> here/f")
        print(attempt(os.pread, reader, 9, 0), open("here/f").read())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "1 b'0'\nESTALE ESTALE\nESTALE Y12\n");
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

/// The kernel puts the append over another mount's. The purge of those pages is held up by a read that waits for datanodes.
#[test]
fn beside_a_writer_in_place_they_see_no_displaced_append_however_late_its_pages_go() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    // A smaller file would be read whole as it is opened.
    cluster.put("/f", &vec![b'0'; 5 << 20]);
    let program = r#"
        import signal
        there, *datanodes = map(int, sys.argv[1:])
        seen = []
        # If a call has not reached the mount by then, there is only no race.
        def start(call, *arguments):
            (thread := threading.Thread(target=call, args=arguments)).start(), thread.join(0.3)
            return thread
        reader, writer, log = (os.open("here/f", it) for it in (os.O_RDONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND))
        other = os.open("there/f", os.O_RDWR)
        os.pwrite(other, b"t" * 8192, 5 << 20), os.fsync(other)
        try:
            [os.kill(it, signal.SIGSTOP) for it in (there, *datanodes)]
            appending = start(os.write, log, b"h" * 8192)
            reading = start(os.pread, reader, 1, 0)
            os.kill(there, signal.SIGCONT)
            appending.join(2)
            early = start(lambda: seen.append(os.pread(reader, 8192, 5 << 20))) if not appending.is_alive() else reading
        finally:
            [os.kill(it, signal.SIGCONT) for it in (there, *datanodes)]
        appending.join(), reading.join(), early.join()
        print(set(b"".join(seen) + os.pread(reader, 8192, 5 << 20)) == set(b"t"), os.pread(reader, 9000, (5 << 20) + 8192) == b"h" * 8192)"#;
    let datanodes = cluster.ps().into_iter().filter(|node| node.role == Role::Datanode);
    let datanodes = Vec::from_iter(datanodes.map(|node| node.pid.unwrap().to_string())).join(" ");
    let said = cluster.sh(&format!("{} {} {datanodes}", python(&cluster, program), mounted[1].process.id()));
    assert_eq!(said, "True True\n");
}

#[test]
fn one_that_has_outlasted_its_mounts_writers_keeps_its_version_from_later_ones() {
    let program = r#"
        reader = os.open("here/f", os.O_RDONLY)
        os.close(os.open("here/f", os.O_WRONLY | os.O_APPEND))
        sh("printf X | pactfs write --offset 0 /f; printf Y 1<> here/f")
        print(os.pread(reader, 9, 0))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "b'0'\n");
}

/// The reader has pages of its own, and would fetch the new version only at its next read.
#[test]
fn a_logs_reader_sees_its_own_mounts_rewrite_though_another_client_has_since_removed_the_file() {
    let program = r#"
        appender, reader = os.open("here/f", os.O_WRONLY | os.O_APPEND), os.open("here/f", os.O_RDONLY)
        os.write(appender, b"123"), print(os.pread(reader, 9, 0).decode())
        writer = os.open("here/f", os.O_WRONLY)
        os.pwrite(writer, b"ab", 0), os.fsync(writer), os.write(appender, b"4"), os.fsync(appender)
        os.unlink("there/f")
        print(os.pread(reader, 9, 0).decode(), os.fstat(reader).st_nlink)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0123\nab234 0\n");
}

#[test]
fn so_it_does_a_copy_that_shares_blocks() {
    let program = r#"
        sh("printf new > here/g")
        appender, reader = os.open("here/f", os.O_WRONLY | os.O_APPEND), os.open("here/f", os.O_RDONLY)
        os.write(appender, b"123"), print(os.pread(reader, 9, 0).decode())
        for flags in (0, os.O_TRUNC):
            writer = os.open("here/f", os.O_WRONLY | flags)
            os.copy_file_range(os.open("here/g", os.O_RDONLY), writer, 3), os.close(writer)
            print(os.pread(reader, 9, 0).decode())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0123\nnew3\nnew\n");
}
