//! `pactfs run --mount`.

use pactfs_cluster::ClusterShape;
use pactfs_types::Role;

use super::{cluster, cluster_with, has_mounts, skip};
use crate::support::{PROGRAM, small};

#[test]
fn a_mounted_command_commits_wholly_or_not_at_all() {
    let Some(cluster) = cluster(&[]) else { return };
    let script = "cd $PACTFS_MOUNT; mkdir d; echo 1 > d/a; pactfs cp /d/a /d/b; cat d/b; PACTFS_TXN= pactfs ls /";
    let failed = cluster.try_sh(&format!("pactfs run --mount -- sh -c '{script}; exit 7'"));
    assert_eq!(failed.stdout, b"1\n");
    failed.failed(1, "changed nothing");
    assert_eq!(cluster.sh("pactfs ls /"), "");
    cluster.sh(&format!("mkdir tmp; TMPDIR=$PWD/tmp pactfs run --mount -- sh -c '{script}'; rmdir tmp"));
    assert_eq!(cluster.sh("pactfs ls /d"), "a\nb\n");
    assert!(!has_mounts(cluster.scratch()));
}

#[test]
fn different_files_in_one_folder_do_not_conflict_but_a_listing_does() {
    let Some(cluster) = cluster(&[]) else { return };
    let with_a_rival = |name: &str, also: &str| {
        cluster.try_sh(&format!(
            "pactfs run --mount -- sh -ec 'cd $PACTFS_MOUNT/d; stat . .. > /dev/null; sync .; {also}
                echo mine > tmp.{name}; mv tmp.{name} {name}
                PACTFS_TXN= pactfs run --mount -- sh -c \"echo theirs > \\$PACTFS_MOUNT/d/rival.{name}\"'"
        ))
    };
    cluster.sh("pactfs mkdir /d");
    with_a_rival("a", "true").succeeded();
    with_a_rival("b", "ls").failed(1, "conflict on /d");
    assert_eq!(cluster.sh("pactfs ls /d"), "a\nrival.a\nrival.b\n");
}

/// They are more than a transaction can hold.
#[test]
fn a_lost_write_stops_the_commit_even_if_the_command_ignores_it() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let program = r#"
        file = os.open(os.environ["PACTFS_MOUNT"] + "/f", os.O_WRONLY | os.O_CREAT)
        for offset in range(0, 300_000, 2):
            attempt(os.pwrite, file, b"x", offset)"#;
    let run = format!("pactfs run --mount -- {}", super::python(&cluster, program));
    cluster.try_sh(&run).failed(1, "could not write to /f");
    assert_eq!(cluster.sh("pactfs ls /"), "");
}

#[test]
fn a_file_that_a_command_moves_can_still_be_written() {
    let Some(cluster) = cluster(&[]) else { return };
    let script = "exec 3> $PACTFS_MOUNT/f; pactfs mv /f /g; echo other | pactfs put - /f; echo kept >&3";
    assert_eq!(cluster.sh(&format!("pactfs run --mount -- sh -ec '{script}'; pactfs cat /g /f")), "kept\nother\n");
}

#[test]
fn a_removed_file_that_a_straggler_holds_open_is_not_committed() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.sh("pactfs run --mount -- sh -c 'cd $PACTFS_MOUNT; exec 3> f; rm f; sleep 1 > /dev/null 2>&1 &'");
    assert_eq!(cluster.sh("pactfs ls /"), "");
}

#[test]
fn within_a_transaction_it_mounts_that_one_and_passes_on_the_exit_code() {
    let Some(cluster) = cluster(&[]) else { return };
    let inner = r#"pactfs run --mount --mount-at here -- sh -c "echo 1 > here/f; exit 9" || echo $?"#;
    assert_eq!(cluster.sh(&format!("mkdir here; pactfs run -- sh -c '{inner}'; pactfs cat /f")), "9\n1\n");
}

/// The submitter's name is also a local account's, which the task's user namespace lacks.
#[test]
fn a_task_under_an_account_of_its_own_has_its_mount() {
    let Some(cluster) = cluster_with(ClusterShape { schedulers: 1, workers: 1, ..small() }, &["setpriv"]) else {
        return;
    };
    if !rustix::process::geteuid().is_root() {
        return skip("only root can run tasks under other accounts");
    }
    let worker = cluster.ps().into_iter().find(|node| node.role == Role::Worker).unwrap().name;
    cluster.kill(&worker).unwrap();
    cluster.add_user("daemon", "daemon");
    cluster.put("/in", b"x\n");
    let command = "set -e; : > $PACTFS_MOUNT/top; cd $PACTFS_MOUNT$PACTFS_OUT; id -u > f; cat >> f; mv f g";
    let spec =
        format!("name = 'job'\ninput = ['/in']\noutput = '/out'\nmap = {{ mount = true, command = '{command}' }}");
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    let addr = cluster.node(&worker).unwrap().addr;
    let first = crate::support::fresh_accounts().start;
    let last = first + 9;
    // The build folder may be closed to other accounts.
    let done = cluster.try_sh(&format!(
        "chmod 755 .; cp {PROGRAM} pactfs
        ./pactfs worker --config cluster/nodes/{worker}.toml --listen {addr} \
            --data shared --task-accounts {first}-{last} &
        trap 'kill -9 $!' EXIT; pactfs --cluster daemon.toml job run job.toml"
    ));
    done.succeeded();
    assert_eq!(cluster.cat("/out/g"), format!("{first}\nx\n").as_bytes());
}

/// Its calls used to fail with `EIO` first, and only the top process was signalled.
#[test]
fn a_doomed_command_is_stopped_before_it_sees_an_error() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.put("/f", b"old");
    let reader = "while test -e $PACTFS_MOUNT/f; do touch began; done; echo saw an error";
    let command = format!("echo 1 > $PACTFS_MOUNT/own; for n in 1 2 3; do ({reader}) & done; wait");
    let changer = "until test -e began; do sleep 0.01; done; echo longer | pactfs put - /f";
    let run = format!("({changer}) & ! pactfs run --mount -- bash -c '{command}' 2> said | cat; grep -q conflict said");
    assert_eq!(cluster.sh(&format!("set -o pipefail; {run}")), "");
}

#[test]
fn a_transactions_changes_are_no_older_than_what_was_made_of_the_old_bytes_meanwhile() {
    let program = r#"
        script = "cd $PACTFS_MOUNT; echo > first; printf new > f; echo > later; echo > chosen; touch -d @5 chosen; echo; read _"
        writer = subprocess.Popen(["pactfs", "run", "--mount", "--", "sh", "-c", script], stdin=-1, stdout=-1)
        writer.stdout.readline()
        sh("cat here/f > here/target")
        writer.communicate(b"\n")
        stats = {name: os.stat(f"here/{name}") for name in os.listdir("here")}
        print(*sorted(stats, key=lambda it: stats[it].st_mtime_ns), min(stats, key=lambda it: stats[it].st_ctime_ns))"#;
    let Some(said) = super::said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "chosen first target f later target\n");
}

/// Over twice the mount's buffers, dealt out in turn.
#[test]
fn files_that_are_written_side_by_side_get_one_block_each_and_can_be_read_meanwhile() {
    let layout = pactfs_types::config::Layout { block_bytes: 4 << 20, ..crate::support::small().layout };
    let shape = pactfs_cluster::ClusterShape { layout, ..crate::support::small() };
    let Some(cluster) = super::cluster_with(shape, &["python3"]) else { return };
    let program = r#"
        files = [open(f"{os.environ['PACTFS_MOUNT']}/{n}", "w+b", 0) for n in range(300)]
        part = lambda n, turn: b"%3d %3d\n" % (n, turn) * 4096
        for turn in range(64):
            for n, file in enumerate(files):
                file.write(part(n, turn))
        os.pwrite(files[7].fileno(), b"patched!", 8), os.posix_fadvise(files[7].fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        whole = b"".join(part(7, turn) for turn in range(64))
        assert os.pread(files[7].fileno(), 4 << 20, 0) == whole[:8] + b"patched!" + whole[16:]
        open("expected", "wb").write(whole[:8] + b"patched!" + whole[16:])"#;
    cluster.sh(&format!("pactfs run --mount -- {}; pactfs cat /7 | cmp - expected", super::python(&cluster, program)));
    assert_eq!(cluster.json("df")["blocks"], 300);
}

#[test]
fn an_append_has_a_position_and_so_conflicts_with_another_clients() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let open = "import os; log = os.open('log', os.O_WRONLY | os.O_APPEND)";
    for work in [
        "echo 1 >> log",
        "exec 3>> log; echo 1 >&3; grep -q 'pos:.4' /proc/self/fdinfo/3",
        &format!("python3 -Ic \"{open}; os.write(log, b'1'); assert os.lseek(log, 0, 1) == 3\""),
        "python3 -Ic 'import os; os.write(3, b\"1\"); assert os.lseek(3, 0, 1) == 3' 3>> log",
        "test -s log; echo 1 >> log",
        "{ test -s /dev/stdout || echo header; echo 1; } >> log",
        "python3 -Ic 'import os; print(os.fstat(1).st_size)' >> log",
        "{ test -s log; echo 1 >> /dev/stdout; } >> log",
        "echo 1 >> log; cat log > /dev/null",
        "exec 3>> log; cat /proc/self/fd/3 > /dev/null; echo 1 >&3",
    ] {
        cluster.put("/log", b"0\n");
        let script = format!("cd $PACTFS_MOUNT; {work}; cd /; echo rival | PACTFS_TXN= pactfs write --append /log");
        std::fs::write(cluster.scratch().join("script"), script).unwrap();
        let ran = cluster.try_sh("pactfs run --mount -- bash -e $PWD/script");
        assert_eq!(cluster.sh("pactfs cat /log"), "0\nrival\n", "{work}");
        ran.failed(1, "conflict on /log");
    }
}

#[test]
fn an_append_to_a_file_that_the_transaction_has_made_has_a_position_and_no_rival() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let work = "cd $PACTFS_MOUNT; for n in 1 2; do python3 -Ic 'import os; os.write(1, b\"at \"); print(os.lseek(1, 0, 1))' >> $1; done";
    std::fs::write(cluster.scratch().join("script"), format!("{work}; cd /; eval \"$2\"")).unwrap();
    assert_eq!(cluster.sh("pactfs run --mount -- bash -e $PWD/script alone; pactfs cat /alone"), "at 3\nat 8\n");
    let rival = "echo rival | PACTFS_TXN= pactfs write --append /raced";
    cluster
        .try_sh(&format!("pactfs run --mount -- bash -e $PWD/script raced '{rival}'"))
        .failed(1, "conflict on /raced");
    assert_eq!(cluster.sh("pactfs cat /raced"), "rival\n");
}

/// Nothing that is made in its own folders waits for an answer, so the namenodes can be stopped meanwhile.
#[test]
fn files_are_made_in_its_own_folders_with_no_request_and_are_as_foretold() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let program = r#"
        import signal
        os.chdir(os.environ["PACTFS_MOUNT"]), os.mkdir("top"), os.chdir("top")
        def make(folder):
            os.mkdir(folder)
            for name in "abc":
                file = os.open(f"{folder}/{name}", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
                os.write(file, name.encode()), os.fchmod(file, 0o640), os.utime(file, (7, 7)), os.close(file)
        make("first")
        try:
            [os.kill(int(node), signal.SIGSTOP) for node in sys.argv[1:]]
            [make(folder) for folder in ("d", "d/e", "d/e/f")]
        finally:
            [os.kill(int(node), signal.SIGCONT) for node in sys.argv[1:]]
        os.chmod("d/e", 0o500), os.chmod("d", 0o2755)
        print(attempt(make, "d/e/closed"), attempt(os.mkdir, "d/a"))
        make("d/passed"), os.symlink("a", "d/link"), make("d/after"), os.rename("d/after", "moved"), make("moved/g")
        print(oct(os.stat("d/passed").st_mode), open("moved/g/c").read())
        subprocess.run(["pactfs", "mkdir", "/top/first/by-command"], check=True)
        print(attempt(os.mkdir, "first/by-command")), make("first/last")"#;
    let namenodes = cluster.ps().into_iter().filter(|node| node.role == Role::Namenode);
    let namenodes = Vec::from_iter(namenodes.map(|node| node.pid.unwrap().to_string())).join(" ");
    cluster.sh("pactfs chmod 777 /");
    let (key, program) = (cluster.add_user("ann", "lab"), super::python(&cluster, program));
    let said =
        cluster.sh(&format!("umask 022; PACTFS_CLUSTER={} pactfs run --mount -- {program} {namenodes}", key.display()));
    assert_eq!(said, "EACCES EEXIST\n0o42755 c\nEEXIST\n");
    let _mounted = super::Mounted::new(&cluster, "mount");
    let files = cluster.sh("cd mount/top; find . -type f -printf '%m %Ts %s\\n' | uniq -c; cat d/e/f/*");
    assert_eq!(files.trim_start(), "24 640 7 1\nabc");
}
