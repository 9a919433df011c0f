//! When an everyday mount's writes commit, and what programs see if they cannot.

use pactfs_types::Role;

use super::{Mounted, cluster, python, tracing_cluster};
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
fn until_a_writer_knows_that_its_writes_are_lost_nobody_is_shown_the_file_without_them() {
    let Some(SmallDisks(cluster)) = &can_mount().then(|| SmallDisks::new(small())).flatten() else { return };
    let _mounted = Mounted::with_flags(cluster, "mount", &["--timeout", "5s"]);
    cluster.put("/f", b"old");
    cluster.sh("touch mount/session");
    fill_namenodes(cluster);
    let program = r#"
        def attempt(call):
            try:
                return call()
            except OSError as error:
                return errno.errorcode[error.errno]
        writer, reader = os.open("mount/f", os.O_WRONLY), os.open("mount/f", os.O_RDONLY)
        os.write(writer, b"newer")
        print(attempt(lambda: os.read(reader, 9)), attempt(lambda: os.fstat(writer).st_size))
        subprocess.run("rm cluster/nn?/ballast", shell=True, check=True)
        print(attempt(lambda: open("mount/f").read()), attempt(lambda: os.rename("mount/f", "mount/g")))
        print(attempt(lambda: os.ftruncate(writer, 1)), attempt(lambda: open("mount/f").read()))"#;
    assert_eq!(cluster.sh(&python(cluster, program)), "ENOSPC ENOSPC\nENOSPC ENOSPC\nENOSPC old\n");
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
fn a_write_with_flags_of_its_own_goes_where_they_say() {
    let Some(cluster) = tracing_cluster() else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.put("/log", b"first,");
    let program = r#"
        log, RWF_NOAPPEND = os.open("mount/log", os.O_WRONLY), 0x20
        for _ in range(2):
            os.system("printf other, | pactfs write --append /log")
            os.pwritev(log, [b"mine,"], 0, os.RWF_APPEND)
            os.fsync(log)
        log = os.open("mount/log", os.O_WRONLY | os.O_APPEND)
        try:
            os.pwritev(log, [b"F"], 0, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP, "only Linux before 6.9 may refuse it"
            os.system("printf F | pactfs write --offset 0 /log")
        os.close(log)"#;
    cluster.sh(&python(&cluster, program));
    assert_eq!(cluster.sh("pactfs cat /log"), "First,other,mine,other,mine,");
}

/// The read takes longer to fail than writes wait to be committed, so that too has been tried by its second failure.
#[test]
fn an_outage_costs_an_idle_writer_nothing_and_its_readers_only_that_time() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--timeout", "10s"]);
    cluster.put("/f", b"old");
    let program = r#"
        import signal
        def read():
            try:
                return os.pread(reader, 9, 0)
            except OSError as error:
                assert error.errno == errno.EIO
        def until(holds):
            deadline = time.monotonic() + 60
            while not holds():
                assert time.monotonic() < deadline
                time.sleep(0.1)
        writer, reader = os.open("mount/f", os.O_WRONLY), os.open("mount/f", os.O_RDONLY)
        os.write(writer, b"new")
        try:
            [os.kill(int(namenode), signal.SIGSTOP) for namenode in sys.argv[1:]]
            [until(lambda: read() is None) for _ in range(2)]
        finally:
            [os.kill(int(namenode), signal.SIGCONT) for namenode in sys.argv[1:]]
        until(lambda: read() == b"new")
        os.close(writer)"#;
    let namenodes = ["nn1", "nn2", "nn3"].map(|name| cluster.node(name).unwrap().pid.unwrap().to_string()).join(" ");
    cluster.sh(&format!("{} {namenodes}", python(&cluster, program)));
    assert_eq!(cluster.cat("/f"), b"new");
}

/// To close a copy of the descriptor loses the writes, and does not count as being told.
#[test]
fn after_a_loss_others_wait_for_the_writer_to_close() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--timeout", "10s"]);
    cluster.put("/f", b"old");
    let program = r#"
        import concurrent.futures, contextlib
        writer, reader = os.open("mount/f", os.O_WRONLY), os.open("mount/f", os.O_RDONLY)
        [os.kill(int(datanode), 9) for datanode in sys.argv[1:]]
        os.write(writer, b"newer")
        with contextlib.suppress(OSError):
            os.close(os.dup(writer))
            sys.exit("nothing was lost")
        looks = [lambda: os.fstat(reader), lambda: os.fstat(os.open("mount/f", os.O_RDONLY))]
        looks = [concurrent.futures.ThreadPoolExecutor().submit(look) for look in looks]
        # If they have yet to begin, the test proves less but still passes.
        concurrent.futures.wait(looks, 1)
        with contextlib.suppress(OSError):
            os.close(writer)
        print([look.result().st_size for look in looks])"#;
    let datanodes = cluster.ps().into_iter().filter(|node| node.role == Role::Datanode);
    let datanodes = Vec::from_iter(datanodes.map(|node| node.pid.unwrap().to_string())).join(" ");
    assert_eq!(cluster.sh(&format!("{} {datanodes}", python(&cluster, program))), "[3, 3]\n");
}
