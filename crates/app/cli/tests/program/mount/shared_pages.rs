//! A user's batch scripts on one worker hold a large read-only file in memory once.

use pactfs_cluster::ClusterShape;

use super::{cluster_with, python, skip};
use crate::audit::audited;
use crate::support::{Cluster, small};

/// `/index` has 16 MiB of `1`, and nobody may write it.
fn site_with_index() -> Option<(Cluster, tempfile::TempDir)> {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let release = Vec::from_iter(release.split('.').take(2).map(|it| it.parse::<u32>().unwrap_or(0)));
    if release < vec![6, 9] || !rustix::process::geteuid().is_root() {
        skip("sharing pages takes Linux 6.9 and root");
        return None;
    }
    let site = tempfile::tempdir().unwrap();
    let path = site.path().to_str()?.parse().ok()?;
    let shape = ClusterShape { site: path, schedulers: 1, workers: 1, slots: Some(2), ..small() };
    let cluster = cluster_with(shape, &["python3"])?;
    cluster.put("/index", &vec![b'1'; 16 << 20]);
    cluster.sh("pactfs chmod 444 /index; pactfs slurm-commands bin");
    Some((cluster, site))
}

/// What an array of Python scripts prints.
fn said_by_scripts(cluster: &Cluster, site: &tempfile::TempDir, count: u32, program: &str) -> String {
    let command = python(cluster, program);
    cluster.sh(&format!(
        "(echo '#!/usr/bin/env python3'; cat {}) > script; bin/sbatch -W -a 1-{count} -D {} -o out%a script >&2 || :
        pactfs cat /out{{1..{count}}}",
        command.trim_start_matches("python3 "),
        site.path().display()
    ))
}

#[test]
fn two_scripts_map_the_same_pages_and_keep_them_when_the_file_is_closed_and_removed() {
    let Some((cluster, site)) = site_with_index() else { return };
    let program = r#"
        import ctypes
        own = os.environ["SLURM_ARRAY_TASK_ID"]
        def meet(name):
            open(name + own, "w").close()
            while not os.path.exists(name + "1") or not os.path.exists(name + "2"):
                time.sleep(0.02)
        libc, file = ctypes.CDLL(None), os.open("index", os.O_RDONLY)
        libc.mmap.restype = ctypes.c_void_p
        start = libc.mmap(None, ctypes.c_size_t(16 << 20), mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0))
        os.close(file), meet("mapped"), attempt(os.unlink, "index"), meet("removed")
        is_right = ctypes.string_at(start, 16 << 20) == b"1" * (16 << 20)
        meet("read")
        fields = open("/proc/self/smaps").read().split(f"{start:x}-")[1]
        print(is_right, *[int(fields.split(it)[1].split()[0]) > 0 for it in ("Shared_Clean:", "Private_Clean:")])
        meet("counted")"#;
    assert_eq!(said_by_scripts(&cluster, &site, 2, program), "True True False\n".repeat(2));
    assert!(audited(&cluster, "--path /index", &["action"]).contains(&"read".to_owned()));
}

#[test]
fn a_reader_keeps_its_version_if_the_file_is_written_after_all_and_its_lock_is_then_refused() {
    let Some((cluster, site)) = site_with_index() else { return };
    let program = r#"
        old = os.open("index", os.O_RDONLY)
        print(attempt(fcntl.flock, old, fcntl.LOCK_SH), attempt(fcntl.flock, old, fcntl.LOCK_UN))
        os.chmod("index", 0o644)
        with open("index", "r+b") as writer:
            writer.write(b"2")
        with open("index", "ab") as appender:
            appender.write(b"3")
        os.truncate("index", (16 << 20) + 2), os.chmod("index", 0o444)
        for file in old, os.open("index", os.O_RDONLY):
            print(os.pread(file, 2, 0), os.pread(file, 9, (16 << 20) - 1), attempt(fcntl.flock, file, fcntl.LOCK_SH))"#;
    let said = said_by_scripts(&cluster, &site, 1, program);
    assert_eq!(said, "None None\nb'11' b'1' ESTALE\nb'21' b'13\\x00' None\n");
}

#[test]
fn a_reader_does_not_take_its_versions_end_for_that_of_a_file_that_has_grown() {
    let Some((cluster, site)) = site_with_index() else { return };
    let program = r#"
        reader = os.open("index", os.O_RDONLY)
        os.chmod("index", 0o644)
        print(os.pread(reader, 9, (16 << 20) - 1))
        log = os.open("index", os.O_WRONLY | os.O_APPEND)
        os.write(log, b"2")
        print(attempt(os.pread, reader, 9, 16 << 20))
        os.close(log)
        # The news of a commit is pushed.
        deadline = time.monotonic() + 60
        while (end := attempt(os.pread, reader, 9, 16 << 20)) == b"" and time.monotonic() < deadline:
            time.sleep(0.02)
        print(end, os.pread(reader, 2, 0))"#;
    assert_eq!(said_by_scripts(&cluster, &site, 1, program), "b'1'\nESTALE\nESTALE b'11'\n");
}

/// `cp` gives the copy of a read-only file that mode from the start.
#[test]
fn a_reader_follows_a_read_only_file_that_its_own_script_is_still_writing() {
    let Some((cluster, site)) = site_with_index() else { return };
    let program = r#"
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o444)
        os.write(log, b"1" * (16 << 20)), os.fsync(log)
        reader = os.open("log", os.O_RDONLY)
        os.write(log, b"2")
        print(attempt(os.pread, reader, 9, 16 << 20))"#;
    assert_eq!(said_by_scripts(&cluster, &site, 1, program), "b'2'\n");
}
