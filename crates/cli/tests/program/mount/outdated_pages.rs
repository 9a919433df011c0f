//! Stores to a page whose bytes another mount has overwritten, before this one has noticed.

use super::{Mounted, cluster, python};

/// The mount cannot tell whether the store or the other's commit came first, so to store first shows the same, and needs no pause.
#[test]
fn a_store_that_may_have_been_missed_is_reported() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let program = r#"
        import contextlib

        def check(name, stored, offset, written, ending):
            with open(f"here/{name}", "w+b", 0) as file:
                file.write(b"AAAA")
                os.fsync(file.fileno())
                os.fstat(file.fileno())
                pages = mmap.mmap(file.fileno(), 4)
                pages[:] = stored
                with open(f"there/{name}", "r+b", 0) as other:
                    os.pwrite(other.fileno(), written, offset)
                try:
                    os.close(os.dup(file.fileno())) if ending == "close" else pages.flush()
                    print("saved")
                except OSError as error:
                    print(errno.errorcode[error.errno], open(f"there/{name}").read(), end=" ")
                    # It is told once, and can then store again.
                    with contextlib.suppress(OSError):
                        ending == "close" and pages.flush()
                    pages[:] = b"DONE"
                    pages.flush()
                    print(open(f"there/{name}").read())

        check("same-bytes", b"ACAC", 0, b"BBBB", "msync")
        check("closed", b"ACAC", 0, b"BBBB", "close")
        check("no-difference", b"AAAA", 0, b"B", "msync")
        check("other-bytes", b"AACC", 0, b"BB", "msync")
        check("all-differ", b"CCCC", 0, b"BB", "msync")"#;
    assert_eq!(
        cluster.sh(&python(&cluster, program)),
        "ESTALE BCBC DONE\nESTALE BCBC DONE\nESTALE BAAA DONE\nsaved\nsaved\n"
    );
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
