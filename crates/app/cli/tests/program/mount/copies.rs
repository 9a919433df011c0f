//! `copy_file_range`, which shares blocks where it can.

use super::{Mounted, cluster, python, said_on_two_mounts};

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

#[test]
fn a_copy_shares_blocks_under_a_lock_and_is_refused_once_that_is_lost() {
    let program = r#"
        sh("head -c 100000 /dev/urandom | pactfs put - /source; pactfs snapshot create v1")
        fcntl.flock(lock := os.open("here/f", os.O_RDWR), fcntl.LOCK_EX)
        sources = [os.open(path, os.O_RDONLY) for path in ["here/source", "here/.snapshots/v1/source"]]
        def targets(name):
            return [os.open(f"here/{name}{nth}", os.O_WRONLY | os.O_CREAT) for nth in range(2)]
        def copy(targets):
            return [attempt(os.copy_file_range, source, target, 100000, 0, 0) for source, target in zip(sources, targets)]
        def blocks(name):
            return sh(f"pactfs blocks --json /{name} | grep -o '\"block\":\"[^\"]*'")
        held, lost = targets("held"), targets("lost")
        print(copy(held), blocks("held0") == blocks("held1") == blocks("source"))
        # No child can start while the mount is paused, since it closes our descriptors.
        next_holder = subprocess.Popen(["flock", "there/f", "true"])
        os.kill(HERE, signal.SIGSTOP)
        try:
            assert next_holder.wait() == 0
        finally:
            os.kill(HERE, signal.SIGCONT)
        print(copy(lost))
        [attempt(os.close, target) for target in lost]
        print(sh("pactfs cat /lost0 /lost1 | wc -c"), end="")"#;
    let Some(said) = said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "[100000, 100000] True\n['EIO', 'EIO']\n0\n");
}

#[test]
fn a_copy_that_preserves_the_mode_opens_the_file_to_no_other_group() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.sh("pactfs user add dora --group our-lab --group our-patients --out dora.toml");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--cluster", "dora.toml"]);
    cluster.sh("export PACTFS_CLUSTER=dora.toml; echo secret | pactfs put - /f; pactfs chown :our-patients /f; pactfs chmod 640 /f");
    cluster.sh(
        "cp -p mount/f mount/everyday; pactfs run --cluster dora.toml --mount -- sh -c 'cd $PACTFS_MOUNT; cp -p f txn'",
    );
    cluster.add_user("eve", "our-lab");
    for copy in ["everyday", "txn"] {
        assert!(cluster.try_sh(&format!("pactfs cat --cluster eve.toml /{copy}")).stderr.contains("eve is refused"));
    }
    assert_eq!(cluster.json("stat /everyday")["group"], "our-patients");
}
