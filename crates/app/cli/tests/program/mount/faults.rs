//! Nodes, mounts and workers die while files are in use.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use pactfs_cluster::ClusterShape;
use pactfs_types::Role;
use rustix::process::Signal;

use super::{Mounted, cluster, cluster_with, has_mounts, python};
use crate::support::{Cluster, eventually, random_bytes, small};

fn coordinator(cluster: &Cluster) -> String {
    cluster.json("status")["coordinator"].as_str().unwrap().to_owned()
}

#[test]
fn failovers_and_a_lost_datanode_give_no_error_to_busy_programs() {
    let Some(cluster) = cluster(&[]) else { return };
    let (here, there) = (Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there"));
    let (rounds, done) = (AtomicUsize::new(0), AtomicBool::new(false));
    let long = random_bytes(4 << 20);
    cluster.put("/long", &long);
    let (mut reading, mut writing) = (File::open(here.path("long")).unwrap(), File::create(here.path("copy")).unwrap());
    std::io::copy(&mut (&mut reading).take(2 << 20), &mut writing).unwrap();

    std::thread::scope(|scope| {
        let work = |name: String| {
            while !done.load(Ordering::Relaxed) {
                let (data, draft) = (random_bytes(rand::random_range(0..300_000)), here.path(&format!("{name}.tmp")));
                fs::write(&draft, &data).unwrap();
                fs::rename(&draft, here.path(&name)).unwrap();
                assert!(fs::read(there.path(&name)).unwrap() == data);
                rounds.fetch_add(1, Ordering::Relaxed);
            }
        };
        let workers = [0, 1, 2, 3].map(|n| scope.spawn(move || work(format!("file{n}"))));
        let make_progress = || {
            let before = rounds.load(Ordering::Relaxed);
            let has_failed = || workers.iter().any(|worker| worker.is_finished());
            eventually("work goes on", || rounds.load(Ordering::Relaxed) > before + 20 || has_failed());
        };
        let inject = || {
            make_progress();
            let killed = coordinator(&cluster);
            cluster.kill(&killed).unwrap();
            make_progress();
            cluster.start(&killed).unwrap();
            cluster.wait_until_ready().unwrap();
            cluster.kill("dn1").unwrap();
            let paused = coordinator(&cluster);
            cluster.pause(&paused).unwrap();
            make_progress();
            cluster.resume(&paused).unwrap();
            make_progress();
        };
        let injected = std::panic::catch_unwind(std::panic::AssertUnwindSafe(inject));
        done.store(true, Ordering::Relaxed);
        injected.unwrap();
    });
    std::io::copy(&mut reading, &mut writing).unwrap();
    writing.sync_all().unwrap();
    assert!(cluster.cat("/copy") == long);
}

#[test]
fn a_mounted_transaction_survives_a_failover() {
    let Some(cluster) = cluster(&[]) else { return };
    let pid = cluster.node(&coordinator(&cluster)).unwrap().pid.unwrap();
    cluster.sh(&format!(
        "pactfs run --mount -- sh -ec 'cd $PACTFS_MOUNT; seq 100000 > before; exec 3> during; cat before >&3
            kill -9 {pid}; cat before >&3; cp during after'"
    ));
    assert_eq!(cluster.sh("pactfs cat /after"), cluster.sh("seq 100000; seq 100000"));
}

#[test]
fn fsync_fails_if_the_cluster_is_gone_and_succeeds_only_once_the_bytes_are_safe() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mounted = Mounted::with_flags(&cluster, "mount", &["--timeout", "5s"]);
    let program = r#"
        file = os.open("mount/f", os.O_WRONLY | os.O_CREAT)
        print("open", flush=True)
        input()
        print(attempt(lambda: os.write(file, b"kept") and os.fsync(file)), flush=True)
        while input():
            print(attempt(os.fsync, file), flush=True)"#;
    let mut writer = cluster.prepare("sh");
    writer.args(["-c", &python(&cluster, program)]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut writer = writer.spawn().unwrap();
    let (mut asks, mut said) = (writer.stdin.take().unwrap(), BufReader::new(writer.stdout.take().unwrap()).lines());
    assert_eq!(said.next().unwrap().unwrap(), "open");
    let mut sync = || writeln!(asks, "sync").and_then(|()| said.next().unwrap()).unwrap();
    cluster.down().unwrap();
    assert_eq!(sync(), "EIO");
    cluster.up().unwrap();
    eventually("they have been sent again", || sync() == "None");
    assert_eq!(cluster.cat("/f"), b"kept");
    writeln!(asks).and_then(|()| writer.wait()).unwrap();
    fs::write(mounted.path("f"), "saved").unwrap();
    assert_eq!(cluster.cat("/f"), b"saved");
}

#[test]
fn a_killed_mount_is_unmounted_and_keeps_what_was_synced() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let mut file = File::create(mounted.path("f")).unwrap();
    file.write_all(b"synced").and_then(|()| file.sync_all()).unwrap();
    let _removed = File::create(mounted.path("removed")).unwrap();
    fs::remove_file(mounted.path("removed")).unwrap();
    mounted.signal(Signal::KILL);
    eventually("nothing is mounted", || !has_mounts(cluster.scratch()));
    let _again = Mounted::new(&cluster, "mount");
    assert_eq!(cluster.sh("ls -A mount; cat mount/f"), "f\nsynced");
}

#[test]
fn a_hangup_ends_a_mount_with_its_writes_committed_unless_it_was_told_to_ignore_that() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let mount = |name, flag| Mounted::by(&cluster, name, cluster.prepare("env").args([flag, "pactfs", "mount", name]));
    let (mut plain, immune) = (mount("plain", "--default-signal=HUP"), mount("immune", "--ignore-signal=HUP"));
    immune.signal(Signal::HUP);
    cluster.put("/f", b"old");
    let program = "
        mapping = mmap.mmap(os.open('plain/f', os.O_RDWR), 3)
        mapping[:] = b'new'
        print(flush=True)
        sys.stdin.read()";
    let mut writer = cluster.prepare("sh");
    writer.args(["-c", &python(&cluster, program)]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut writer = writer.spawn().unwrap();
    writer.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    plain.signal(Signal::HUP);
    plain.process.wait().unwrap();
    writer.wait().unwrap();
    assert_eq!(cluster.cat("/f"), b"new");
    assert_eq!(fs::read(immune.path("f")).unwrap(), b"new");
}

/// Its door waits for a write, which waits for a read, and must not keep open the connection whose end would fail that.
#[test]
fn a_mount_that_is_killed_while_its_door_waits_dies() {
    let Some(cluster) = cluster(&[]) else { return };
    let mut mounted = Mounted::new(&cluster, "mount");
    cluster.put("/f", b"old");
    let (reading, writing) =
        (File::open(mounted.path("f")), File::options().read(true).write(true).open(mounted.path("f")));
    for datanode in cluster.ps().into_iter().filter(|node| node.role == Role::Datanode) {
        cluster.pause(&datanode.name).unwrap();
    }
    // Nothing shows when each has got stuck. If one is late, the test proves less but still passes.
    std::thread::spawn(|| rustix::fs::sendfile(tempfile::tempfile().unwrap(), reading.unwrap(), None, 3));
    std::thread::sleep(Duration::from_millis(200));
    std::thread::spawn(|| writing.unwrap().write_all_at(b"new", 1));
    std::thread::sleep(Duration::from_millis(200));
    mounted.signal(Signal::TERM);
    std::thread::sleep(Duration::from_millis(200));
    mounted.signal(Signal::KILL);
    eventually("it has died", || mounted.process.try_wait().unwrap().is_some());
    eventually("nothing is mounted", || !has_mounts(cluster.scratch()));
}

#[test]
fn a_killed_run_leaves_no_mount_and_no_change() {
    let Some(cluster) = cluster(&[]) else { return };
    let script = "echo 1 > $PACTFS_MOUNT/f; kill -9 $PPID";
    cluster.sh(&format!("! TMPDIR=$PWD pactfs run --mount -- sh -c '{script}'"));
    eventually("nothing is mounted", || !has_mounts(cluster.scratch()));
    assert_eq!(cluster.sh("pactfs ls /"), "");
}

#[test]
fn a_killed_worker_leaves_no_mount_and_its_tasks_write_once() {
    let settings = ClusterShape { schedulers: 1, workers: 1, slots: Some(4), ..small() };
    let Some(cluster) = cluster_with(settings, &[]) else { return };
    let scratch = cluster.scratch().display();
    let spec = format!(
        "name = 'job'\ninput = ['/in']\nformat = 'files'\noutput = '/out'\nduplicates = false\n[map]\nmount = true
        command = '''exec >> $PACTFS_MOUNT$PACTFS_OUT/$PACTFS_TASK; cat $PACTFS_MOUNT$PACTFS_INPUT
            touch {scratch}/began.$PACTFS_TASK; test -e {scratch}/killed || sleep 600'''"
    );
    fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    cluster.sh("for n in 0 1 2 3; do echo $n | pactfs put - /in/$n; done; pactfs job submit job.toml");
    eventually("the tasks have begun", || cluster.try_sh("ls began.{0,1,2,3}").code == Some(0));
    assert!(has_mounts(cluster.scratch()));

    let worker = cluster.ps().into_iter().find(|node| node.role == Role::Worker).unwrap().name;
    cluster.kill(&worker).unwrap();
    eventually("nothing is mounted", || !has_mounts(cluster.scratch()));
    cluster.sh("touch killed");
    cluster.start(&worker).unwrap();
    assert_eq!(cluster.sh("pactfs job wait job >&2; pactfs cat /out/{0,1,2,3}"), "0\n1\n2\n3\n");
}
