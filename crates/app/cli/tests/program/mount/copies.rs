//! `copy_file_range`, which shares blocks where it can.

use super::{Mounted, cluster, python};

#[test]
fn cp_shares_blocks_on_both_kinds_of_mount() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.sh("head -c 3000000 /dev/urandom > f; pactfs put f /f; echo old | pactfs put - /replaced");
    // As coreutils 9 does.
    let program = r#"
        with open(sys.argv[1], "rb") as source, open(sys.argv[2], "wb") as target:
            while os.copy_file_range(source.fileno(), target.fileno(), 1 << 62):
                pass"#;
    let cp = python(&cluster, program);
    cluster.sh(&format!(
        "{cp} mount/f mount/new; {cp} mount/new mount/replaced
        pactfs run --mount -- sh -ec 'cd $PACTFS_MOUNT; {cp} f first; {cp} first second; cmp f second'"
    ));
    let blocks = |name| cluster.sh(&format!("pactfs blocks --json /{name} | grep -o '\"block\":\"[^\"]*'"));
    for copy in ["new", "replaced", "first", "second"] {
        assert_eq!(blocks(copy), blocks("f"), "{copy}");
    }
    cluster.sh("rm mount/f; for copy in new replaced first second; do cmp f mount/$copy; done; pactfs fsck");
}

#[test]
fn a_copy_has_the_version_that_its_source_shows_with_its_holes_and_uncommitted_writes() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        os.chdir(os.environ.get("PACTFS_MOUNT", "mount"))
        def put(data):
            subprocess.run("pactfs put - /f".split(), input=data, check=True, cwd="/")
        def copy(source, *range):
            with open("g", "wb", 0) as target:
                target.write(b"------")
                copied = os.copy_file_range(source, target.fileno(), *range)
                os.pwrite(target.fileno(), b"!", 0)
            print(copied, open("g").read().replace("\0", "0"))
        put(b"old")
        old = os.open("f", os.O_RDONLY)
        put(b"newer")
        copy(old, 9, 0, 1)
        new = os.open("f", os.O_RDWR)
        os.pwrite(new, b"N", 7)
        copy(new, 9, 3, 2)
        os.fsync(new)
        copy(new, 9, 3, 2)
        copy(new, 2, 0, 8)"#;
    let (program, expected) = (python(&cluster, program), "3 !old--\n5 !-er00N\n5 !-er00N\n2 !-----00ne\n");
    assert_eq!(cluster.sh(&program), expected);
    assert_eq!(cluster.sh(&format!("pactfs run --mount -- {program}")), expected);
}
