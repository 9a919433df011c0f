//! A mounted transaction whose files are in use just as a command changes them.

use super::{cluster, python};

const COMMAND: &str = r#"
        os.chdir(os.environ["PACTFS_MOUNT"])
        def command(words, data=b""):
            done = subprocess.run(["pactfs", *words.split()], input=data, capture_output=True, cwd="/")
            assert done.returncode == 0 or b"is busy" in done.stderr, done
            return done.stdout if done.returncode == 0 else "busy"
"#;

fn said_by(files: &[(&str, &[u8])], program: &str, afterwards: &str) -> Option<String> {
    let cluster = cluster(&["python3"])?;
    files.iter().for_each(|(path, data)| cluster.put(path, data));
    Some(
        cluster
            .sh(&format!("pactfs run --mount -- {}; {afterwards}", python(&cluster, &format!("{COMMAND}{program}")))),
    )
}

#[test]
fn a_command_cannot_change_a_file_that_is_open_for_writing_until_it_is_closed() {
    let program = r#"
        changes = ["write --offset 0 /f", "write --append /f", "truncate --size 1 /f", "put - /f"]
        with open("f", "r+b", 0) as file, mmap.mmap(file.fileno(), 0) as pages:
            for count, change in enumerate(changes):
                pages[count] = ord("S")
                print(command(change, b"x"), command("cat /f").decode())
        print(command("write --offset 1 /f", b"x"), open("f").read())"#;
    let Some(said) = said_by(&[("/f", b"....")], program, "pactfs cat /f") else { return };
    assert_eq!(said, "busy S...\nbusy SS..\nbusy SSS.\nbusy SSSS\nb'' SxSS\nSxSS");
}

#[test]
fn a_command_and_a_program_can_both_append() {
    let program = r#"
        with open("log", "ab", 0) as log:
            for _ in range(3):
                log.write(b"program,")
                command("write --append /log", b"command,")
                assert open("log", "rb").read() == command("cat /log")
            print(command("truncate --size 0 /log"))
            log.write(b"last")"#;
    let Some(said) = said_by(&[], program, "pactfs cat /log") else { return };
    assert_eq!(said, format!("busy\n{}last", "program,command,".repeat(3)));
}

#[test]
fn a_reader_keeps_its_version_whatever_commands_do() {
    let program = r#"
        with open("f", "r+b", 0) as file:
            file.write(b"own")
        unread, pages = open("f", "rb"), mmap.mmap(os.open("g", os.O_RDONLY), 0, prot=mmap.PROT_READ)
        pages[0]
        for name in "fg":
            command(f"write --offset 0 /{name}", b"new")
            command(f"truncate --size 3 /{name}")
        print(unread.read(), pages[:], open("f").read(), open("g").read())"#;
    let Some(said) = said_by(&[("/f", b"oldold"), ("/g", b"oldold")], program, ":") else { return };
    assert_eq!(said, "b'ownold' b'oldold' new new\n");
}

#[test]
fn no_open_lacks_a_commands_append_beside_a_stat_and_the_removal_of_a_link() {
    let program = r#"
        for size in range(1, 201):
            os.link("f", "link")
            subprocess.run(["rm", "link"], check=True)
            (looker := threading.Thread(target=os.stat, args=["f"])).start()
            command("write --append /f", b"x")
            assert len(open("f").read()) == size
            looker.join()"#;
    said_by(&[("/f", b"")], program, ":");
}

#[test]
fn a_busy_mapping_undoes_no_write_to_its_page() {
    let program = r#"
        pages, stop, parent = mmap.mmap(os.open("f", os.O_RDWR), 0), mmap.mmap(-1, 1), os.getpid()
        def store():
            pages[4095] ^= 1
            pages.flush()
        for work in store, lambda: os.stat("f"):
            if not os.fork():
                while not stop[0] and os.getppid() == parent:
                    work()
                    time.sleep(0.0002)
                os._exit(0)
        file = os.open("f", os.O_WRONLY | os.O_SYNC)
        for offset in range(500):
            os.pwrite(file, b"x", offset)
        stop[0] = 1
        assert os.wait()[1] == os.wait()[1] == 0"#;
    let Some(said) = said_by(&[("/f", &[b'.'; 4096])], program, "pactfs cat /f") else { return };
    assert_eq!(said[..500], "x".repeat(500));
}

#[test]
fn a_store_that_puts_back_what_a_write_has_replaced_is_kept() {
    let program = r#"
        pages = mmap.mmap(file := os.open("f", os.O_RDWR), 0)
        for offset, length in (4096, 4096), (4100, 1):
            old = pages[offset]
            os.pwrite(file, bytes([old + 1]) * length, offset)
            pages[offset] = old
        pages.flush()"#;
    let Some(said) = said_by(&[("/f", &[b'.'; 8192])], program, "pactfs cat /f") else { return };
    assert_eq!(said, ".".repeat(4097) + &"/".repeat(4095));
}

#[test]
fn a_second_mount_of_the_transaction_is_the_first_in_another_place() {
    let program = r#"
        import tempfile
        script = "echo; read go; cd $PACTFS_MOUNT; cat f; printf LATER | dd of=f conv=notrunc status=none"
        run = ["pactfs", "run", "--mount", "--mount-at", second := tempfile.mkdtemp(), "--", "sh", "-ec", script]
        inner = subprocess.Popen(run, stdin=-1, stdout=-1, text=True)
        inner.stdout.readline()
        os.write(os.open("f", os.O_WRONLY), b"first")
        print(inner.communicate("\n")[0])
        os.rmdir(second)
        del os.environ["PACTFS_MOUNT"]
        third = subprocess.run("pactfs run --mount -- true".split(), capture_output=True, text=True)
        assert third.returncode == 1 and "mounted already" in third.stderr, third"#;
    let Some(said) = said_by(&[("/f", b"-old-")], program, "pactfs cat /f") else { return };
    assert_eq!(said, "first\nLATER");
}

#[test]
fn each_write_through_the_mount_gives_a_new_version() {
    let program = r#"
        import json
        version = lambda: json.loads(command("stat --json /f"))["version"]
        versions = {version(), version()}
        with open("f", "r+b", 0) as file:
            for _ in range(2):
                os.pwrite(file.fileno(), b"1", 0), versions.add(version())
        print(len(versions), open("f").read())"#;
    let Some(said) = said_by(&[("/f", b"0")], program, "pactfs cat /f") else { return };
    assert_eq!(said, "3 1\n1");
}
