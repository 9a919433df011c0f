//! `/.snapshots`.

use super::{Mounted, cluster, python};

#[test]
fn a_snapshot_is_a_folder_that_no_walk_finds_and_nothing_changes() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.sh(
        "mkdir -p tree/sub/many; head -c 5000000 /dev/urandom > tree/big; echo old > tree/sub/f; ln -s sub/f tree/link
        (cd tree/sub/many; touch $(seq 4200)); pactfs import tree /tree; pactfs snapshot create monday
        pactfs rm -r /tree/sub; echo new | pactfs put - /tree/big",
    );
    for (name, flags) in [("mount", &[][..]), ("asking", &["--no-leases"])] {
        let _mounted = Mounted::with_flags(&cluster, name, flags);
        assert_eq!(cluster.sh(&format!("ls -A {name}; ls {name}/.snapshots; find {name} -name f")), "tree\nmonday\n");
        let past = format!("{name}/.snapshots/monday");
        cluster.sh(&format!(
            "diff -r tree {past}/tree; test ! {past}/tree/big -ef {name}/tree/big; test ! -e {past}/.snapshots"
        ));
        let program = r#"
        os.chdir(sys.argv[1])
        changes = [(os.open, "tree/big", os.O_WRONLY), (os.open, "tree/big", os.O_TRUNC), (os.open, "new", os.O_CREAT), (os.truncate, "tree/big", 0),
            (os.unlink, "tree/big"), (os.rmdir, "tree/sub"), (os.mkdir, "new"), (os.mkdir, "../tuesday"), (os.rmdir, "../monday"), (os.chmod, "tree", 0),
            (os.utime, "tree/big"), (os.rename, "tree/big", "../../big"), (os.rename, "../../tree/big", "big"), (os.link, "tree/big", "../../big"),
            (os.symlink, "a", "b"), (os.setxattr, "tree/big", "user.a", b"1")]
        print(*{attempt(*change) for change in changes}, os.access("tree/big", os.W_OK), attempt(os.stat, "../sunday"))
        with open("tree/link") as file:
            fcntl.flock(file, fcntl.LOCK_SH), fcntl.lockf(file, fcntl.LOCK_SH), os.fsync(file.fileno())
            print(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[:3])"#;
        assert_eq!(cluster.sh(&format!("{} {past}", python(&cluster, program))), "EROFS False ENOENT\nb'old'\n");
    }
}

#[test]
fn a_file_is_copied_back_by_sharing_blocks_and_outlasts_its_snapshot() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let blocks = || cluster.sh("pactfs blocks --json /f | grep -o '\"block\":\"[^\"]*'");
    cluster.sh("head -c 3000000 /dev/urandom > f; pactfs put f /f; pactfs snapshot create monday");
    let before = blocks();
    // As coreutils 9 does.
    let program = r#"
        os.unlink("mount/f")
        with open("mount/.snapshots/monday/f", "rb") as source, open("mount/f", "wb") as target:
            while os.copy_file_range(source.fileno(), target.fileno(), 1 << 62):
                pass"#;
    cluster.sh(&python(&cluster, program));
    assert_eq!(blocks(), before);
    cluster.sh("pactfs snapshot delete monday; pactfs admin wait-safe; cmp f mount/f; pactfs fsck");
}

#[test]
fn a_name_that_passes_to_another_snapshot_changes_no_open_file() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        def replace(data):
            subprocess.run("pactfs put - /f; pactfs snapshot delete s; pactfs snapshot create s", input=data, shell=True, check=True)
        replace(b"first")
        first = os.open("mount/.snapshots/s/f", os.O_RDONLY)
        replace(b"later")
        with open("mount/copy", "wb", 0) as copy:
            os.copy_file_range(first, copy.fileno(), 99, 0, 0)
        print(open("mount/.snapshots/s/f").read(), os.pread(first, 9, 0).decode(), open("mount/copy").read())"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "later first first\n");
    assert_eq!(
        cluster.sh("pactfs mkdir -p /.snapshots/own; sleep 0.2; ls mount/.snapshots"),
        "own\n",
        "nothing is hidden"
    );
}
