//! Stores to a page whose bytes another client overwrites, and the leases that keep such a page from being out of date.

use super::{Mounted, cluster, python};

/// `mapped` gives a mapping whose page is in the kernel's cache. `freeze` returns when all of a mount's threads have stopped.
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

        def overwrite(name, offset, data):
            with open(f"there/{name}", "r+b", 0) as other:
                os.pwrite(other.fileno(), data, offset)

        def freeze(mount):
            os.kill(mount, signal.SIGSTOP)
            while any(") T " not in open(stat).read() for stat in glob.glob(f"/proc/{mount}/task/*/stat")):
                time.sleep(0.01)
"#;

#[test]
fn a_store_of_bytes_that_another_has_just_overwritten_is_kept() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let program = r#"
        def by_command(name, offset, data):
            subprocess.run(["pactfs", "write", "--offset", str(offset), f"/{name}"], input=data, check=True)

        def by_transaction(name, offset, data):
            script = f"printf {data.decode()} | dd of=$PACTFS_MOUNT/{name} bs=1 seek={offset} conv=notrunc status=none"
            subprocess.run(["pactfs", "run", "--mount", "--", "sh", "-c", script], check=True)

        for write in [overwrite] * 10 + [by_command, by_transaction]:
            for stored, written in [(b"AACC", b"BB"), (b"ACAC", b"BBBB"), (b"AAAA", b"B"), (b"CCCC", b"BB")]:
                file, pages = mapped("f", b"AAAA")
                with file, pages:
                    write("f", 0, written)
                    pages[:] = stored
                    pages.flush()
                assert open("there/f", "rb").read() == stored, (write, stored)"#;
    cluster.sh(&python(&cluster, &format!("{HELPERS}{program}")));
}

#[test]
fn a_store_that_changes_nothing_is_not_refused_and_undoes_no_later_write() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let program = r#"
        for name, stored, offset in [("idle", b"AA", 2), ("overwritten", b"AAAA", 0), ("beside", b"AACC", 0)]:
            file, pages = mapped(name, b"AAAA")
            pages[: len(stored)] = stored
            overwrite(name, offset, b"BB")
            pages.flush()
            print(open(f"there/{name}").read())"#;
    assert_eq!(cluster.sh(&python(&cluster, &format!("{HELPERS}{program}"))), "AABB\nBBAA\nBBCC\n");
}

/// The kernel can write a page back between a store's fault and the store itself. An idle store stands for that here.
#[test]
fn a_page_that_comes_back_unchanged_before_its_store_is_not_in_doubt() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.put("/f", b"AAAA");
    let program = r#"
        file = os.open("here/f", os.O_RDWR)
        pages = mmap.mmap(file, 4)
        pages[3:] = b"A"
        os.pwrite(os.open("there/f", os.O_WRONLY | os.O_SYNC), b"B", 0)
        os.pwrite(os.open("here/f", os.O_WRONLY | os.O_SYNC), b"C", 1)
        pages[3:] = b"D"
        pages.flush()
        print(open("there/f").read())"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "BCAD\n");
}

/// The kernel may have dropped the page by itself, in which case the store waits for the mount and is kept.
#[test]
fn a_store_under_a_lease_that_was_broken_is_reported_once() {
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
        try:
            pages.flush()
        except OSError as error:
            assert (error.errno, open("there/f").read()) == (errno.ESTALE, "BBCC")
            pages[:] = b"AACC"
            pages.flush()
        undisturbed.flush()
        print(open("there/f").read(), open("there/g").read())"#;
    let command = python(&cluster, &format!("{HELPERS}{program}"));
    assert_eq!(cluster.sh(&format!("{command} {}", mounted[0].process.id())), "AACC KEPT\n");
}

#[test]
fn random_stores_and_writes_on_three_mounts_agree_with_a_model() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = ["a", "b", "c"].map(|name| Mounted::new(&cluster, name));
    std::fs::write(cluster.scratch().join("program.py"), include_str!("mapped_at_random.py")).unwrap();
    cluster.sh("python3 program.py 60 a b c");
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
        writer.join()
        # On a machine that is slow enough, the lease may be broken by rights.
        if time.monotonic() - began < 10:
            assert has_waited
            pages[:1] = b"A"
            pages.flush()
            assert open("there/f").read() == "ABCC"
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
