//! When an everyday mount's writes commit, and what programs see if they cannot.

use pactfs_types::Role;

use super::{Mounted, cluster, python};
use crate::namenode_disks::SmallDisks;
use crate::support::{Cluster, can_mount, eventually, small};

#[test]
fn a_synchronous_write_has_committed_when_it_returns() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        for name, flags, write_flags in ("a", os.O_SYNC, 0), ("b", os.O_DSYNC, 0), ("c", 0, os.RWF_DSYNC):
            os.pwritev(os.open(f"mount/{name}", os.O_WRONLY | os.O_CREAT | flags), [name.encode()], 0, write_flags)
        os.kill(int(sys.argv[1]), 9)"#;
    cluster.sh(&format!("{} {}", python(&cluster, program), mounted.process.id()));
    assert_eq!(cluster.sh("pactfs cat /a /b /c"), "abc");
}

#[test]
fn a_truncating_open_wipes_nothing_that_is_appended_after_it() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    cluster.put("/log", b"yesterday,");
    let program = r#"
        log = os.open("here/log", os.O_WRONLY | os.O_APPEND | os.O_TRUNC)
        with open("there/log", "ab") as other:
            other.write(b"confirmed,")
        os.write(log, b"last")
        os.close(log)"#;
    cluster.sh(&python(&cluster, program));
    assert_eq!(cluster.cat("/log"), b"confirmed,last");
}

#[test]
fn a_mount_that_is_stopped_commits_what_was_stored_through_mappings() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"old");
    let program = r#"
        pages = mmap.mmap(os.open("mount/f", os.O_RDWR), 3)
        pages[:] = b"new"
        os.kill(int(sys.argv[1]), 15)
        while "pactfs" in [line.split()[0] for line in open("/proc/mounts") if os.getcwd() in line]:
            time.sleep(0.01)"#;
    cluster.sh(&format!("{} {}", python(&cluster, program), mounted.process.id()));
    assert_eq!(cluster.cat("/f"), b"new");
}

/// Leaves each namenode's disk well inside its reserve.
fn fill_namenodes(cluster: &Cluster) {
    cluster.sh("for disk in cluster/nn{1,2,3}; do
        fallocate -l $(($(df --output=avail -m $disk | tail -1) - 6))M $disk/ballast; done");
    let is_refused = || cluster.try_sh("pactfs mkdir /probe$RANDOM$RANDOM").stderr.contains("too full");
    eventually("commits are refused", is_refused);
}

#[test]
fn a_mount_waits_for_room_on_the_namenodes() {
    let Some(SmallDisks(cluster)) = &can_mount().then(|| SmallDisks::new(small())).flatten() else { return };
    let _mounted = Mounted::with_flags(cluster, "mount", &["--timeout", "300s"]);
    cluster.put("/f", b"");
    fill_namenodes(cluster);
    // The refusals that the loop meets come after the mount's own, unless that is very slow.
    cluster.sh("echo saved | cat >> mount/f & writer=$!; mkdir mount/d & maker=$!
        for try in $(seq 20); do ! pactfs mkdir /refused 2> /dev/null; done
        rm cluster/nn{1,2,3}/ballast; wait $writer; wait $maker");
    assert_eq!(cluster.sh("pactfs stat /d > /dev/null; pactfs cat /f"), "saved\n");
}

#[test]
fn writes_that_full_namenodes_refuse_are_still_shown_and_commit_once_there_is_room() {
    let Some(SmallDisks(cluster)) = &can_mount().then(|| SmallDisks::new(small())).flatten() else { return };
    let _mounted = Mounted::with_flags(cluster, "mount", &["--timeout", "5s"]);
    cluster.put("/f", b"old");
    cluster.sh("touch mount/session");
    fill_namenodes(cluster);
    let program = r#"
        import glob
        writer, reader = os.open("mount/f", os.O_WRONLY), os.open("mount/f", os.O_RDONLY)
        os.write(writer, b"newer")
        print(attempt(os.fsync, writer), attempt(os.rename, "mount/f", "mount/g"))
        print(os.read(reader, 9), os.fstat(writer).st_size, open("mount/f").read())
        [os.unlink(ballast) for ballast in glob.glob("cluster/nn?/ballast")]
        os.fsync(writer)"#;
    assert_eq!(cluster.sh(&python(cluster, program)), "ENOSPC ENOSPC\nb'newer' 5 newer\n");
    assert_eq!(cluster.cat("/f"), b"newer");
}

#[test]
fn until_its_writer_knows_of_a_loss_a_file_cannot_be_put_in_place() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.sh("touch mount/draft; pactfs quota set --user admin --bytes 1");
    let program = r#"
        writer = os.open("mount/draft", os.O_WRONLY)
        past_quota(os.write, writer, b"newer")
        print(attempt(os.close, os.dup(writer)), attempt(os.rename, "mount/draft", "mount/final"))
        print(attempt(os.write, writer, b"!"), attempt(os.fsync, writer), os.listdir("mount"))"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "EDQUOT EDQUOT\nEDQUOT EDQUOT ['draft']\n");
}

#[test]
fn a_mount_that_is_stopped_in_an_outage_waits_for_all_its_files_at_once() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mut mounted = Mounted::with_flags(&cluster, "mount", &["--timeout", "5s"]);
    // One after another they would take over four minutes.
    let program = r#"
        files = [os.open(f"mount/{number}", os.O_WRONLY | os.O_CREAT) for number in range(50)]
        for file in files:
            os.write(file, b"x")
        for namenode in sys.argv[2:]:
            os.kill(int(namenode), 9)
        os.kill(int(sys.argv[1]), 15)
        deadline = time.monotonic() + 100
        while "pactfs" in [line.split()[0] for line in open("/proc/mounts") if os.getcwd() in line]:
            if time.monotonic() > deadline:
                os.kill(int(sys.argv[1]), 9)
                sys.exit("it is still waiting")
            time.sleep(0.01)"#;
    let namenodes = ["nn1", "nn2", "nn3"].map(|name| cluster.node(name).unwrap().pid.unwrap().to_string()).join(" ");
    cluster.sh(&format!("{} {} {namenodes}", python(&cluster, program), mounted.process.id()));
    mounted.process.wait().unwrap();
}

#[test]
fn a_write_with_flags_of_its_own_goes_where_they_say_or_is_refused() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.put("/log", b"first,");
    let program = r#"
        log, RWF_NOAPPEND = os.open("mount/log", os.O_WRONLY), 0x20
        os.pwritev(log, [b"mine,"], 0, os.RWF_APPEND)
        # It waits until this mount's writer has been idle for long enough.
        os.system("printf other, | pactfs write --append /log")
        assert attempt(os.pwritev, log, [b"late,"], 0, os.RWF_APPEND) == "ESTALE"
        log = os.open("mount/log", os.O_WRONLY | os.O_APPEND)
        try:
            os.pwritev(log, [b"F"], 0, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP, "only Linux before 6.9 may refuse it"
            os.system("printf F | pactfs write --offset 0 /log")
        os.close(log)"#;
    cluster.sh(&python(&cluster, program));
    assert_eq!(cluster.sh("pactfs cat /log"), "First,mine,other,");
}

/// Each fsync leaves a commit in doubt. The append must land once.
#[test]
fn an_outage_costs_a_writer_nothing_and_its_readers_only_that_time() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--timeout", "3s"]);
    let program = r#"
        import signal
        def until(holds):
            deadline = time.monotonic() + 60
            while not holds():
                assert time.monotonic() < deadline
                time.sleep(0.1)
        writer, appender = os.open("mount/f", os.O_WRONLY), os.open("mount/log", os.O_WRONLY | os.O_APPEND)
        reader, unread = os.open("mount/f", os.O_RDONLY), os.open("mount/unread", os.O_RDONLY)
        os.write(writer, b"new")
        os.write(appender, b"new")
        try:
            [os.kill(int(node), signal.SIGSTOP) for node in sys.argv[1:]]
            print(attempt(os.fsync, writer), attempt(os.fsync, appender), attempt(os.pread, unread, 3, 0))
            print(os.pread(reader, 3, 0))
        finally:
            [os.kill(int(node), signal.SIGCONT) for node in sys.argv[1:]]
        until(lambda: attempt(os.pread, unread, 3, 0) == b"old")
        until(lambda: attempt(os.fsync, writer) is attempt(os.fsync, appender) is None)"#;
    for role in [Role::Namenode, Role::Datanode] {
        ["/f", "/log"].into_iter().for_each(|file| cluster.put(file, b"old"));
        // A smaller file could be read whole as it is opened.
        cluster.put("/unread", &b"old".repeat(2 << 20));
        let nodes = cluster.ps().into_iter().filter(|node| node.role == role);
        let nodes = Vec::from_iter(nodes.map(|node| node.pid.unwrap().to_string())).join(" ");
        assert_eq!(cluster.sh(&format!("{} {nodes}", python(&cluster, program))), "EIO EIO EIO\nb'new'\n");
        assert_eq!(cluster.sh("pactfs cat /f /log"), "newoldnew");
    }
}

/// Its program may have done something else about them.
#[test]
fn writes_whose_close_has_failed_never_commit_later() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--timeout", "3s"]);
    cluster.put("/f", b"old");
    let program = r#"
        writer = os.open("mount/f", os.O_WRONLY)
        [os.kill(int(datanode), 9) for datanode in sys.argv[1:]]
        os.write(writer, b"newer")
        print(attempt(os.close, writer))"#;
    let datanodes = Vec::from_iter(cluster.ps().into_iter().filter(|node| node.role == Role::Datanode));
    let processes = Vec::from_iter(datanodes.iter().map(|node| node.pid.unwrap().to_string())).join(" ");
    assert_eq!(cluster.sh(&format!("{} {processes}", python(&cluster, program))), "EIO\n");
    eventually("it is shown without them", || cluster.sh("stat -c %s mount/f") == "3\n");
    datanodes.iter().for_each(|node| cluster.start(&node.name).unwrap());
    cluster.wait_until_ready().unwrap();
    assert_eq!(cluster.sh("pactfs cat /f; cat mount/f"), "oldold");
}

/// And what was written under a lock, to any file, since that has passed on.
#[test]
fn a_mount_that_was_paused_past_its_session_loses_only_what_another_has_written_meanwhile() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mounted = [Mounted::new(&cluster, "here"), Mounted::with_flags(&cluster, "there", &["--timeout", "300s"])];
    ["/kept", "/lost", "/locked", "/unread", "/written", "/stored", "/cut"]
        .into_iter()
        .for_each(|file| cluster.put(file, b"old"));
    let program = r#"
        import signal
        files = [os.open(f"here/{name}", os.O_WRONLY) for name in ("kept", "lost", "locked")]
        files += [os.open(f"here/{name}", os.O_RDWR) for name in ("written", "stored", "cut")]
        unread = os.open("here/unread", os.O_RDONLY)
        pages = mmap.mmap(files[4], 3)
        [os.write(file, b"new") for file in files[:2]]
        fcntl.flock(files[2], fcntl.LOCK_EX)
        [os.write(file, b"new") for file in files[2:4]]
        pages[:] = b"new"
        os.ftruncate(files[5], 1)
        os.kill(int(sys.argv[1]), signal.SIGSTOP)
        try:
            with open("there/locked") as locked, open("there/lost", "w") as lost:
                fcntl.flock(locked, fcntl.LOCK_EX)
                lost.write("theirs")
        finally:
            os.kill(int(sys.argv[1]), signal.SIGCONT)
        print(*[attempt(os.fsync, file) for file in files], os.read(unread, 9))"#;
    let said = cluster.sh(&format!("{} {}", python(&cluster, program), mounted[0].process.id()));
    assert_eq!(said, "None ESTALE EIO EIO EIO EIO b'old'\n");
    assert_eq!(cluster.sh("pactfs cat /kept /lost /locked /written /stored /cut"), "newtheirsoldoldoldold");
}

/// Together they are four times what the mount may hold.
#[test]
fn all_files_that_are_being_written_share_one_bound_on_memory() {
    let shape = pactfs_cluster::ClusterShape {
        layout: pactfs_types::config::Layout { block_bytes: 64 << 20, copies: 3 },
        ..small()
    };
    let Some(cluster) = super::cluster_with(shape, &["python3"]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        chunk, files = os.urandom(1 << 16), [open(f"mount/{name}", "wa"[name % 2] + "b", 0) for name in range(64)]
        for _ in range(256):
            [file.write(chunk) for file in files]
        [file.close() for file in files]
        assert all(subprocess.check_output(["pactfs", "cat", f"/{name}"]) == chunk * 256 for name in (0, 63))"#;
    cluster.sh(&python(&cluster, program));
    let peak_mib = crate::support::peak_memory_mib(mounted.process.id()).unwrap();
    assert!(peak_mib < 900, "{peak_mib} MiB");
}
