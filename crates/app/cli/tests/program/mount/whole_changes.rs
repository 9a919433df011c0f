//! Others see a change whole, where it has landed, and with no time from before they could see it.

use super::said_on_two_mounts;

#[test]
fn large_appends_side_by_side_stay_whole() {
    let program = r#"
        size = (16 << 20) - 300_001
        def append(log, record):
            log.write(record), log.write(record)
        logs = [open("here/log", "ab", 0) for _ in range(10)]
        writers = [threading.Thread(target=append, args=[log, bytes(size)]) for log in logs]
        [writer.start() for writer in writers]
        while any(writer.is_alive() for writer in writers):
            open("there/log", "a").write("-")
        [log.close() for log in logs]
        parts = [len(part) for part in open("there/log", "rb").read().split(b"-")]
        print(sum(parts) / size, {part % size for part in parts})"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "20.0 {0}\n");
}

#[test]
fn an_appender_that_also_reads_is_told_if_it_has_been_misled() {
    let program = r#"
        reader = (own := open("here/f", "a+b", 0)).fileno()
        os.pread(reader, 1, 0)
        while not open("there/f").read().endswith("23"):
            own.write(b"3")
            open("there/f", "a").write("2")
            os.fsync(own)
        print(attempt(os.pread, reader, 99, 0), attempt(os.pread, reader, 3, 0), own.write(b"4"), own.close())"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "ESTALE ESTALE 1 None\n");
}

#[test]
fn a_seek_does_not_stop_within_a_large_append() {
    let program = r#"
        ends, log = set(), open("here/f", "rb", 0)
        for _ in range(30):
            (append := threading.Thread(target=sh, args=["head -c 1100001 /dev/zero | pactfs write --append /f"])).start()
            while append.is_alive():
                ends.add(log.seek(0, os.SEEK_END) % 1_100_001)
        print(*ends)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "1\n");
}

#[test]
fn neither_a_shell_nor_cp_shows_a_file_empty_while_it_rewrites_it() {
    let program = r#"
        script = "echo 1 > g; for n in $(seq 30); do echo $n > f; cp g f; { m=$(echo $n); echo $m; } 3< f > f; done"
        writer, sizes = subprocess.Popen(["bash", "-ec", script], cwd="here"), {1}
        while writer.poll() is None:
            sizes.add(len(open("there/f").read()))
        sh(": > here/f")
        print(writer.returncode, min(sizes), os.path.getsize("there/f"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "0 1 0\n");
}

#[test]
fn a_write_has_the_time_of_its_commit_unless_its_program_chose_one() {
    let program = r#"
        for name, times in ("f", None), ("new", (1, 1)):
            with open(f"here/{name}", "wb", 0) as file:
                file.write(b"new")
                times and os.utime(file.fileno(), times)
                unseen_at = time.time_ns()
                unseen_at *= open(f"there/{name}").read() != "new"
            stat = os.stat(f"there/{name}")
            print(stat.st_mtime == 1 if times else stat.st_mtime_ns > unseen_at, stat.st_ctime_ns > unseen_at)"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "True True\nTrue True\n");
}

#[test]
fn an_open_folder_of_a_snapshot_does_not_pass_to_the_next_of_its_name() {
    let program = r#"
        sh("pactfs snapshot create nightly")
        folder = os.open("here/.snapshots/nightly", os.O_RDONLY)
        sh("echo new > here/f; pactfs snapshot delete nightly; pactfs snapshot create nightly")
        print(attempt(lambda: os.stat("f", dir_fd=folder)), open("here/.snapshots/nightly/f").read(), end="")"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "ESTALE new\n");
}

#[test]
fn no_folder_can_be_moved_over_the_snapshots() {
    let program = r#"
        os.mkdir("here/mine")
        print(attempt(os.rename, "here/mine", "here/.snapshots"))"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "EROFS\n");
}

#[test]
fn a_writer_reads_its_own_appends_after_a_file_has_vanished() {
    let program = r#"
        own = open("here/f", "ab", 0)
        open("there/ticket", "w").write("1")
        os.stat("here/ticket")
        os.unlink("there/ticket")
        own.write(b"1")
        print(attempt(open, "here/ticket"), attempt(os.stat, "here/ticket"), open("here/link").read())"#;
    // The mount has yet to hear of the link.
    let program = format!("\n        os.link('there/f', 'there/link'){program}");
    let Some(said) = said_on_two_mounts(&[], &program) else { return };
    assert_eq!(said, "ENOENT ENOENT 01\n");
}
