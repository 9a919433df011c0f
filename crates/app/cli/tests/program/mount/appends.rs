//! Appenders whose descriptors are older than another client's append.

use super::{Mounted, cluster, python};

fn said_by(program: &str) -> Option<String> {
    let cluster = cluster(&["python3"])?;
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let overtaken = r#"
        def appender(path):
            return os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        def overtaken(name):
            log = appender(f"here/{name}")
            open(f"there/{name}", "a").write("other ")
            return log"#;
    Some(cluster.sh(&python(&cluster, &format!("{overtaken}{program}"))))
}

#[test]
fn one_mounts_appends_and_truncations_keep_their_order() {
    let program = r#"
        def write_in_a_thread(*arguments):
            (thread := threading.Thread(target=os.write, args=arguments)).start()
            thread.join()
        for name, write in ("same", os.write), ("threads", write_in_a_thread):
            logs = overtaken(name), appender(f"here/{name}")
            for count in range(6):
                write(logs[count % 2], b"%d" % count)
            [os.close(log) for log in reversed(logs)]
            print(open(f"there/{name}").read())
        for name, empty in ("path", lambda path: os.truncate(path, 0)), ("open", lambda path: open(path, "w").close()):
            os.write(log := overtaken(name), b"gone")
            empty(f"here/{name}")
            os.close(log)
            print(repr(open(f"there/{name}").read()))"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "other 012345\nother 012345\n''\n''\n");
}

#[test]
fn appenders_of_different_versions_take_turns_and_tear_nothing() {
    let program = r#"
        logs = [overtaken("f") for _ in range(3)]
        for writer, log in enumerate(logs):
            if not os.fork():
                for count in range(100):
                    os.writev(log, [b"%d%08d\n" % (writer, count)] * 900)
                os.close(log)
                os._exit(0)
        assert not any([os.wait()[1] for _ in logs])
        log = open("there/f", "rb").read().removeprefix(b"other " * 3)
        records = sorted((log[start : start + 9000] for start in range(0, len(log), 9000)), key=lambda it: it[0])
        print(records == [b"%d%08d\n" % (writer, count) * 900 for writer in range(3) for count in range(100)])"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "True\n");
}

#[test]
fn a_lock_gives_an_appender_the_true_end_and_lets_it_truncate() {
    let program = r#"
        log = overtaken("f")
        fcntl.flock(log, fcntl.LOCK_EX)
        print(os.lseek(log, 0, os.SEEK_END))
        os.ftruncate(log, 2)
        os.write(log, b"!")
        os.close(log)
        print(open("there/f").read())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "6\not!\n");
}

/// As when a program's buffer is flushed only after it has unlocked.
#[test]
fn an_append_beside_anothers_lock_lands() {
    let program = r#"
        for log, locks in [(appender(f"{folder}/f"), locks) for folder in ("here", "there") for locks in (0, 1)]:
            if not os.fork():
                for _ in range(200):
                    locks and fcntl.flock(log, fcntl.LOCK_EX)
                    os.write(log, b"line\n")
                    fcntl.flock(log, fcntl.LOCK_UN) if locks else time.sleep(0.003)
                os.close(log)
                os._exit(0)
        assert not any([os.wait()[1] for _ in range(4)])
        print(open("here/f").read() == "line\n" * 800)"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "True\n");
}

#[test]
fn a_truncation_through_an_outdated_descriptor_empties_the_newest_version() {
    let program = r#"
        print(open(f"/dev/fd/{overtaken('f')}", "w").close(), repr(open("there/f").read()))"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "None ''\n");
}

/// A remount has the kernel drop the names that it does not need, as a shortage of memory does.
#[test]
fn readers_follow_and_appenders_go_on_whatever_becomes_of_other_names() {
    let program = r#"
        import ctypes
        def lose_a_link(name):
            os.link(f"here/{name}", "here/other")
            subprocess.run("pactfs rm /other".split(), check=True)
            return name
        def move(name):
            os.renames(f"here/{name}", f"here/{name}.d/f")
            os.geteuid() or ctypes.CDLL(None).mount(None, b"here", None, 32 | 2 | 4 | 1024, None)
            return f"{name}.d/f"
        for disturb in lose_a_link, move:
            for name in f"r-{disturb.__name__}", f"w-{disturb.__name__}":
                open(f"here/{name}", "w").write("one")
                file = os.open(f"here/{name}", os.O_RDONLY) if name[0] == "r" else appender(f"here/{name}")
                open(path := f"there/{disturb(name)}", "a").write("two")
                if name[0] == "r":
                    deadline = time.monotonic() + 60
                    while os.pread(file, 9, 0) != b"onetwo":
                        assert time.monotonic() < deadline
                else:
                    os.write(file, b"three")
                os.close(file)
                print(open(path).read())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "onetwo\nonetwothree\n".repeat(2));
}

#[test]
fn an_idle_writer_on_the_same_mount_gives_way_to_an_older_appender() {
    let program = r#"
        log, idle = overtaken("f"), os.open("here/f", os.O_RDWR)
        os.write(log, b"mine")
        os.fsync(log)
        print(open("there/f").read())"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "other mine\n");
}

#[test]
fn a_rename_tears_no_append() {
    let program = r#"
        for log, letter in (appender("here/0"), b"a"), (appender("there/0"), b"b"):
            if not os.fork():
                while not os.path.exists("done"):
                    os.write(log, letter * 9999 + b"\n")
                    time.sleep(0.001)
                os.close(log)
                os._exit(0)
        try:
            for count, folder in enumerate(["here", "there"] * 150):
                os.rename(f"{folder}/{count}", f"{folder}/{count + 1}")
        finally:
            os.mknod("done")
        assert not any([os.wait()[1] for _ in range(2)])
        print(set(open("here/300")) == {letter * 9999 + "\n" for letter in "ab"})"#;
    let Some(said) = said_by(program) else { return };
    assert_eq!(said, "True\n");
}

#[test]
fn a_ledger_that_is_appended_to_after_anothers_overwrite_misses_no_entry_in_silence() {
    let program = r#"
        ledger = os.open("here/f", os.O_RDWR | os.O_APPEND)
        sh("printf X | pactfs write --offset 0 /f")
        os.write(ledger, b"1"), os.fsync(ledger)
        sh("flock there/lock sh -c 'printf 2 >> there/f'")
        fcntl.flock(lock := open("here/lock", "w"), fcntl.LOCK_EX)
        print(attempt(os.pread, ledger, 9, 1), open("there/f").read())"#;
    let Some(said) = super::said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "ESTALE X12\n");
}

/// The door once wrote another mount's line over one that a program had just appended.
#[test]
fn a_log_that_two_mounts_append_to_shows_only_whole_lines() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let program = r#"
        import multiprocessing
        line = lambda n: b"%d:" % n + b"-" * (n * 131 % 600) + b"\n"
        def append(mount, first):
            for n in range(first, first + 300):
                with open(f"{mount}/log", "ab", 0) as file: file.write(line(n))
        def read():
            while not done.is_set():
                with open("here/log", "rb", 0) as file: text = file.read()
                for found in text.split(b"\n")[:-1]:
                    assert found + b"\n" == line(int(found.split(b":")[0])), found
        open("here/log", "w").close()
        forks = multiprocessing.get_context("fork")
        done, readers = forks.Event(), [forks.Process(target=read) for _ in range(3)]
        writers = [forks.Process(target=append, args=it) for it in [("here", 0), ("here", 1000), ("there", 2000)]]
        [it.start() for it in readers + writers], [it.join() for it in writers]
        done.set(), [it.join() for it in readers]
        print([it.exitcode for it in readers + writers], len(open("there/log").readlines()))"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "[0, 0, 0, 0, 0, 0] 900\n");
}
