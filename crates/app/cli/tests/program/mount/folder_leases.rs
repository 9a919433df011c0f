//! Leases on folders: a mount answers from memory, misses no commit, and a machine fetches each thing once.

use std::io::{Read, Write};
use std::net::TcpStream;

use pactfs_client::{Client, Options};
use pactfs_cluster::ClusterShape;
use pactfs_types::Role;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::figures::CallKind;
use rustix::process::Signal;

use super::{Mounted, cluster, cluster_with, python};
use crate::audit::audited;
use crate::support::{Cluster, eventually, small};

#[test]
fn a_change_shows_at_once_even_on_a_mount_that_was_stopped_meanwhile() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = [("leased", &[][..]), ("old-flag", &["--max-age", "1h"]), ("asking", &["--no-leases"])];
    let mounted = mounted.map(|(name, flags)| Mounted::with_flags(&cluster, name, flags));
    let look = |mount| cluster.sh(&format!("cd {mount}; find top -type f -printf '%p %s %m %n\\n' | sort"));
    cluster.sh("echo old | pactfs put - /top/d/f; echo old | pactfs put - /top/d/gone; pactfs mkdir /other");
    for (number, (change, seen)) in [
        ("true", "top/d/f 4 644 1\ntop/d/gone 4 644 1\n"),
        ("echo newer | pactfs put - /top/d/f; pactfs rm /top/d/gone", "top/d/f 6 644 1\n"),
        ("pactfs chmod 600 /top/d/f", "top/d/f 6 600 1\n"),
        ("mkdir asking/other/deep; ln asking/top/d/f asking/other/deep/f", "top/d/f 6 600 2\n"),
        ("pactfs rm -r /other", "top/d/f 6 600 1\n"),
        ("pactfs mv /top /was; echo 1 | pactfs put - /top/d/g", "top/d/g 2 644 1\n"),
    ]
    .into_iter()
    .enumerate()
    {
        mounted[number % 2].signal(Signal::STOP);
        cluster.sh(change);
        mounted[number % 2].signal(Signal::CONT);
        assert_eq!(["leased", "old-flag", "leased", "old-flag", "asking"].map(look), [seen; 5], "{change}");
    }
}

/// A package of 40 folders, each of which has 10 modules, their compiled forms, and tests that nobody reads.
const MAKE_PACKAGE: &str = r#"
    for part in {1..8}/{1..5}; do
        mkdir -p env/$part/{__pycache__,tests}
        for n in {1..10}; do
            echo $part $n | tee env/$part/{m$n.py,tests/t$n.py} > env/$part/__pycache__/m$n.pyc
        done
    done
    pactfs import env /lab/env > /dev/null; cat env/*/*/__pycache__/* | cksum"#;

/// As Python does, it lists each folder, stats each module, and reads its compiled form.
const IMPORT: &str = r#"for part in $top/lab/env/*/*; do
    ls $part > /dev/null; for module in $part/m*.py; do test -f $module -a ! -e ${module%y}so || exit 1; done
    cat $part/__pycache__/m*.pyc; done | cksum"#;

fn one_worker() -> Option<(Cluster, tempfile::TempDir)> {
    let site = tempfile::tempdir().unwrap();
    let shape = ClusterShape {
        site: site.path().to_str()?.parse().ok()?,
        schedulers: 1,
        workers: 1,
        slots: Some(1),
        ..small()
    };
    Some((cluster_with(shape, &[])?, site))
}

/// How many requests the worker and the scheduler make of namenodes to read, while `script` runs.
fn reads_during(cluster: &Cluster, script: &str) -> u64 {
    let count = async || {
        let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
        let mut count = 0;
        for answer in client.request_of_each_namenode(&Request::Status).await {
            let Ok(Response::Status(status)) = answer else { panic!("{answer:?}") };
            let calls = status.job_calls.as_coordinator.into_iter().chain(status.job_calls.as_member);
            let reads =
                calls.filter(|(kind, _)| matches!(kind, CallKind::Query | CallKind::SideRead | CallKind::Other));
            count += reads.map(|(_, calls)| calls).sum::<u64>();
        }
        count
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let before = runtime.block_on(count());
    cluster.sh(script);
    runtime.block_on(count()) - before
}

#[test]
fn a_jobs_tasks_fetch_a_package_from_data_once_and_by_the_folder() {
    let Some((cluster, _site)) = one_worker() else { return };
    let sum = cluster.sh(MAKE_PACKAGE);
    let reads = |name: &str, tasks: u32, work: &str| {
        let spec = format!(
            "name = '{name}'\ninput = ['/{name}.list']\noutput = '/{name}'\nformat = 'each-line'\nduplicates = false\n\
             [map]\ndata = true\ncommand = '''top=$PACTFS_DATA; {work}'''"
        );
        std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        cluster.sh(&format!("seq {tasks} | pactfs put - /{name}.list"));
        reads_during(&cluster, "pactfs job run job.toml")
    };
    let (idle, importing) = (reads("idle", 4, "true"), reads("imports", 4, IMPORT));
    assert_eq!(cluster.sh("pactfs get -r /imports parts; cat parts/part-*"), sum.repeat(4));
    assert!(importing <= idle + 100, "four tasks made {importing} requests, against {idle} with no import");
}

#[test]
fn a_workers_scripts_fetch_a_package_once_and_by_the_folder() {
    let Some((cluster, site)) = one_worker() else { return };
    let (sum, top) = (cluster.sh(MAKE_PACKAGE), site.path().display());
    cluster.sh("pactfs slurm-commands bin; pactfs mkdir /logs");
    let reads = |name: &str, work: &str| {
        std::fs::write(cluster.scratch().join("script"), format!("#!/bin/sh\ntop={top}; {work}\n")).unwrap();
        reads_during(&cluster, &format!("bin/sbatch --wait -D {top}/logs -o {name} script"))
    };
    let [_, idle] = ["warm", "idle"].map(|name| reads(name, "echo 1"));
    let [first, next] = ["first", "next"].map(|name| reads(name, IMPORT).saturating_sub(idle));
    assert_eq!(cluster.sh("pactfs cat /logs/first /logs/next"), sum.repeat(2));
    assert!(first <= 100 && next <= 10, "the first import made {first} requests, and the next {next}");
}

fn sent_by_datanodes(cluster: &Cluster) -> u64 {
    let pass = cluster.json("dashboard")["pass"].as_str().unwrap().to_owned();
    let sent_by = |addr: &str| {
        let (mut stream, mut page) = (TcpStream::connect(addr).unwrap(), String::new());
        write!(stream, "GET /metrics HTTP/1.1\r\nauthorization: Bearer {pass}\r\nconnection: close\r\n\r\n").unwrap();
        stream.read_to_string(&mut page).unwrap();
        let sent = page.lines().filter(|line| line.starts_with("pactfs_datanode_sent_bytes_total"));
        sent.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
    };
    cluster.ps().iter().filter(|it| it.role == Role::Datanode).map(|it| sent_by(&it.addr)).sum()
}

#[test]
fn a_workers_scripts_fetch_a_large_file_once() {
    let Some((cluster, site)) = one_worker() else { return };
    let sum = cluster.sh("head -c 16M /dev/urandom > index; pactfs put index /index; cksum < index");
    let sent = || sent_by_datanodes(&cluster);
    let (before, top) = (sent(), site.path().display());
    cluster.sh(&format!("pactfs slurm-commands bin; bin/sbatch -W -a 1-6 -D {top} -o sum%a --wrap 'cksum < index'"));
    // A slow datanode's reads are asked of another too.
    assert!((16..=48).contains(&((sent() - before) >> 20)), "{} bytes", sent() - before);
    assert_eq!(cluster.sh("pactfs cat /sum{1..6}"), sum.repeat(6));
}

#[test]
fn reads_that_lie_close_together_bring_their_regions_and_a_lone_one_does_not() {
    let Some((cluster, site)) = one_worker() else { return };
    let top = site.path().display();
    cluster.sh("pactfs slurm-commands bin; echo 1 | pactfs put - /list");
    // Each of six regions is read twice, or each of twelve once.
    for (name, pages, mebibytes) in [("close", "seq 64 128 1535", 6..=16), ("apart", "seq 64 256 3071", 0..=4)] {
        let read = |file: &str| {
            format!("for page in $({pages}); do dd if={file} bs=4k skip=$page count=1 status=none; done | cksum")
        };
        let spec = format!(
            "name = '{name}'\ninput = ['/list']\noutput = '/{name}'\nduplicates = false\n[map]\ndata = true\ncommand = '{}'",
            read("$PACTFS_DATA/library")
        );
        std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        let as_task = format!("pactfs job run job.toml > /dev/null; pactfs cat /{name}/part-00000");
        let as_script = format!(
            "bin/sbatch -W -D {top} -o {name}.log --wrap '{}' > /dev/null; pactfs cat /{name}.log",
            read("library")
        );
        for run in [as_task, as_script] {
            let store = "head -c 12M /dev/urandom > library; pactfs put library /library";
            let (sum, before) = (cluster.sh(&format!("{store}; {}", read("library"))), sent_by_datanodes(&cluster));
            assert_eq!(cluster.sh(&run), sum);
            let sent = sent_by_datanodes(&cluster) - before;
            assert!(mebibytes.contains(&(sent >> 20)), "{sent} bytes for {run}");
        }
    }
}

#[test]
fn a_small_file_that_came_from_memory_is_an_ordinary_open_file() {
    let program = r#"
        sh("mkdir there/d; for name in kept grown locked copied; do echo -n old > there/d/$name; done")
        os.listdir("here/d")
        kept, grown, locked, copied = [os.open(f"here/d/{it}", os.O_RDONLY) for it in ["kept", "grown", "locked", "copied"]]
        sh("rm there/d/kept; echo -n er >> there/d/grown; echo -n new | tee there/d/locked > there/d/copied")
        fcntl.flock(locked, fcntl.LOCK_SH)
        while os.fstat(grown).st_size < 5:
            time.sleep(0.01)
        with open("here/copy", "wb") as copy:
            os.copy_file_range(copied, copy.fileno(), 3)
        print(*[os.pread(it, 9, 0).decode() for it in (kept, grown, locked)], open("there/copy").read())
        print(open(f"/proc/self/fd/{kept}").read(), open(f"/proc/self/fd/{copied}").read())"#;
    let Some(said) = super::said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "old older new old\nold old\n");
}

#[test]
fn only_public_files_are_fetched_unasked_and_the_audit_log_says_so() {
    let Some((cluster, _site)) = one_worker() else { return };
    cluster.sh(
        "mkdir -p tree/{open,closed}; chmod 750 tree/closed; for name in {open,closed}/{a,b,c}; do echo $name > tree/$name; done
        chmod 640 tree/open/c; pactfs import tree /tree; echo 1 | pactfs put - /list",
    );
    let spec = "name = 'job'\ninput = ['/list']\noutput = '/out'\nduplicates = false\n[map]\ndata = true\n\
                command = 'cd $PACTFS_DATA/tree; ls -lR > /dev/null; cat open/a closed/a'";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    cluster.sh("pactfs job run job.toml");
    let mut reads = audited(&cluster, "--path /tree", &["action", "path", "detail"]);
    reads.retain(|line| line.starts_with("read "));
    reads.sort();
    assert_eq!(reads, ["read /tree/closed/a", "read /tree/open/a", "read /tree/open/b prefetched"]);
}

#[test]
fn a_scripts_read_is_in_the_audit_log_even_if_another_users_script_has_fetched_the_bytes() {
    let Some((cluster, site)) = one_worker() else { return };
    cluster.sh("head -c 5M /dev/urandom | pactfs put - /genome; pactfs chown :lab /genome; pactfs chmod 660 /genome
        pactfs slurm-commands bin");
    for (user, redirection) in [("ada", "<"), ("bob", "<>")] {
        let (key, top) = (cluster.add_user(user, "lab"), site.path().display());
        let script = format!("-D {top} -o /dev/null --wrap 'cksum {redirection} genome'");
        cluster.sh(&format!("PACTFS_CLUSTER={} bin/sbatch --wait {script}", key.display()));
        let lines = audited(&cluster, &format!("--user {user} --path /genome"), &["action"]);
        assert_eq!(lines.first().map(String::as_str), Some("read"), "{user}");
    }
}

/// What a job of ada's prints. She leaves the group that may read `/patients` once a task has made the folder `$here/read`.
fn printed_across_leaving_a_group(tasks: u32, work: &str) -> Option<String> {
    let (cluster, _site) = one_worker()?;
    let spec = format!(
        "name = 'job'\ninput = ['/list']\noutput = '/out'\nformat = 'each-line'\nduplicates = false\n\
         [map]\ndata = true\ncommand = '''here={}; cd $PACTFS_DATA; {work}'''",
        cluster.scratch().display()
    );
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    cluster.sh(&format!(
        "pactfs user add ada --group staff --group clinic --out ada.toml; pactfs chmod 777 /
        mkdir patients; for name in $(seq 0 600); do echo secret > patients/$name; done; pactfs put -r patients /patients
        pactfs chown :clinic /patients; pactfs chmod 750 /patients; seq {tasks} | pactfs put - /list
        pactfs --cluster ada.toml job submit job.toml"
    ));
    eventually("a task has read a file", || cluster.scratch().join("read").exists());
    cluster.sh("pactfs user set ada --group staff; touch left; pactfs --cluster ada.toml job wait job");
    Some(cluster.sh("pactfs get -r /out parts; cat parts/part-*"))
}

#[test]
fn a_task_that_starts_after_its_user_has_left_a_group_gets_nothing_of_that_groups_from_data() {
    let work = "if mkdir $here/first; then ls patients >&2; cat patients/0 >&2; mkdir $here/read; first=yes; fi
        until test -e $here/left; do sleep 0.1; done
        test -n \"$first\" || { cat patients/0 || echo refused; ls patients || echo closed; }";
    let Some(printed) = printed_across_leaving_a_group(2, work) else { return };
    // The first task may have been run again.
    assert!([1, 2].map(|tasks| "refused\nclosed\n".repeat(tasks)).contains(&printed), "{printed}");
}

#[test]
fn a_task_that_runs_on_soon_loses_that_groups_rights_too() {
    // It asks for a new name each time, since it remembers those that it has found.
    let work = "ls patients >&2; mkdir -p $here/read; until test -e $here/left; do sleep 0.1; done
        for name in $(seq 600); do test -e patients/$name || { echo closed; break; }; sleep 0.1; done";
    let Some(printed) = printed_across_leaving_a_group(1, work) else { return };
    assert_eq!(printed, "closed\n");
}

#[test]
fn changes_are_still_checked_and_its_own_are_never_missed() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.sh("for name in f gone log; do printf old | pactfs put - /d/$name; done");
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        folder = os.open("mount/d", os.O_RDONLY)
        def look():
            print(*[f"{name}:{os.stat(name, dir_fd=folder).st_size}" for name in os.listdir(folder)])
        look()
        theirs = "printf newer | pactfs put - /d/f; pactfs mv /d/gone /d/new; printf ! | pactfs write --append /d/log"
        subprocess.run(theirs, shell=True, check=True)
        os.fchdir(folder)
        print(open("f").read(), attempt(open, "gone"), attempt(open, "new", "x"))
        with open("log", "a") as log, open("f", "r+") as file:
            log.write("mine")
            file.write("N")
        print(open("log").read(), open("f").read())
        os.rename("f", "g")
        os.unlink("new")
        os.mkdir("made")
        os.link("g", "made/h")
        print(os.listdir("made"), os.stat("g").st_nlink)
        look()"#;
    assert_eq!(
        cluster.sh(&python(&cluster, program)),
        "f:3 gone:3 log:3\nnewer ENOENT EEXIST\nold!mine Newer\n['h'] 2\ng:5 log:8 made:0\n"
    );
}

#[test]
fn with_strict_paths_not_even_a_folders_name_is_kept() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = (Mounted::with_flags(&cluster, "here", &["--strict-paths"]), Mounted::new(&cluster, "there"));
    let program = r#"
        def after(change, name):
            os.mkdir(f"here/{name}")
            os.rmdir(f"there/{name}")
            change(f"there/{name}")
            return f"here/{name}"
        print(attempt(os.stat, after(len, "gone") + "/.."))
        print(open(after(os.mknod, "file"), "w").write("new"))
        print(os.fstat(os.open(after(os.mkdir, "folder"), os.O_PATH)).st_ino == os.stat("there/folder").st_ino)"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "ENOENT\n3\nTrue\n");
}

#[test]
fn an_open_gets_the_newest_file_of_its_name_whatever_else_is_open() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.sh("for name in read appended moved log; do printf 1 | pactfs put - /$name; done");
    let _mounted = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    let program = r#"
        kept = open("here/read"), os.stat("here/appended"), open("here/moved"), (log := open("here/log", "ab", 0))
        os.rename("there/moved", "there/elsewhere")
        for name in "read", "appended", "moved", "log":
            open(f"there/{name}", "w").write("22")
        print(open("here/read").read(), open("here/appended", "a").tell(), open("here/moved").read())
        reader = open("here/log")
        os.stat("here/log"), log.write(b"3"), os.fsync(log)
        print(os.stat("here/log").st_size, open("here/log").read(), open(f"/dev/fd/{kept[0].fileno()}").read())"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "22 2 22\n3 223 1\n");
}

#[test]
fn a_link_can_be_read_while_its_own_mount_moves_the_folders_above_it() {
    let program = r#"
        import concurrent.futures
        sh("mkdir -p here/a/b/c; ln -s target here/a/b/c/link")
        *homes, folder = [os.open(path, os.O_RDONLY) for path in ("here", "here/a", "here/a/b", "here/a/b/c")]
        def move(home, name):
            for old, new in [(name, "moved"), ("moved", name)] * 100:
                os.rename(old, new, src_dir_fd=home, dst_dir_fd=home)
        # By a descriptor, since the kernel would try a path again.
        link = os.open("link", os.O_PATH | os.O_NOFOLLOW, dir_fd=folder)
        moves, seen = list(map(concurrent.futures.ThreadPoolExecutor(3).submit, [move] * 3, homes, "abc")), set()
        while not seen or not all(it.done() for it in moves):
            seen.add(attempt(lambda: os.readlink("", dir_fd=link)))
        print(*[it.result() for it in moves], *seen)"#;
    let Some(said) = super::said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "None None None target\n");
}

#[test]
fn a_link_that_another_mount_keeps_replacing_always_leads_somewhere() {
    let program = r#"
        import concurrent.futures
        sh("echo -n 1 | tee there/one > there/two; ln -s one there/current")
        def swap():
            for target in ["two", "one"] * 100:
                os.symlink(target, "there/next")
                os.rename("there/next", "there/current")
        swaps, seen = concurrent.futures.ThreadPoolExecutor(1).submit(swap), set()
        while not seen or not swaps.done():
            seen.add(attempt(lambda: open("here/current").read()))
        print(swaps.result(), *seen)"#;
    let Some(said) = super::said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "None 1\n");
}
